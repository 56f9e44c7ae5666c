//! A new fleet is told from plants that have lost their stores.

use crate::keepers::{hold, is_ready};
use twinlaw_history::Role;
use twinlaw_runtime::{Code, WorkList};
use twinlaw_sim::{NodeId, World};
use twinlaw_store::MemoryDisk;

/// Five plants, of which the first has no peer and has put part A on hold. With them, its backup from when it was alone.
fn founded() -> (World, [NodeId; 5], MemoryDisk) {
    let mut world = World::new(1);
    let first = world.add_plant("p0", &[]);
    assert!(world.run_until(100, |world| is_ready(world, first)), "a new plant does not wait");
    world.order(first, &hold("early")).unwrap();
    let backup = world.run_backup(first);
    let plants = [0, 1, 2, 3, 4].map(|it| if it == 0 { first } else { world.add_plant(&format!("p{it}"), &[first]) });
    world.run_until_quiet();
    assert!(world.order(first, &hold("A")).unwrap().copies >= 3);
    world.run_until_quiet();
    (world, plants, backup)
}

fn assert_waits_until_healed(world: &mut World, waiting: &[NodeId]) {
    waiting.iter().for_each(|plant| world.start(*plant).unwrap());
    world.isolate(waiting);
    for _ in 0..2 {
        world.run_for(60_000);
        for plant in waiting {
            let reason = world.status(*plant).unwrap().waiting_for.expect("it is not ready");
            assert!(reason.contains("has lost its store") && reason.contains("found --force"), "{reason}");
            world.restart(*plant);
        }
    }
    world.heal();
    assert!(world.run_until(30_000, |world| is_ready(world, waiting[0])));
    assert_eq!(world.read(waiting[0], "A").unwrap()["status"], "held");
}

#[test]
fn a_wiped_plant_with_no_peer_waits_until_the_fleet_finds_it() {
    let (mut world, [first, ..], _) = founded();
    world.wipe(first);
    assert_waits_until_healed(&mut world, &[first]);
}

#[test]
fn a_wiped_plant_does_not_found_a_fleet_with_another_wiped_one_or_a_new_one() {
    for is_new in [false, true] {
        let (mut world, [first, second, ..], _) = founded();
        world.wipe(first);
        world.wipe(second);
        let other = if is_new { world.enrol("new", Role::Plant) } else { second };
        world.set_peers(first, &[other]);
        world.set_peers(other, &[first]);
        assert_waits_until_healed(&mut world, &[first, other]);
    }
}

#[test]
fn a_backup_from_before_the_fleet_grew_waits_to_be_dialled() {
    let (mut world, [first, ..], backup) = founded();
    world.restore(first, &backup);
    world.run_for(30_000);
    world.start(first).unwrap();
    assert!(world.run_until(20_000, |world| is_ready(world, first)));
    assert_eq!(world.read(first, "A").unwrap()["status"], "held");
}

#[test]
fn a_fleet_of_one_starts_from_its_backup_and_from_nothing_only_when_told_to() {
    let mut world = World::new(1);
    let plant = world.add_plant("only", &[]);
    world.run_for(100);
    world.wipe(plant);
    world.config(plant).start_alone = true;
    world.start(plant).unwrap();
    world.run_for(100);
    world.order(plant, &hold("A")).unwrap();
    world.config(plant).start_alone = false;
    world.restart(plant);
    assert!(!world.run_until(3_400, |world| is_ready(world, plant)), "it gives a fleet the time to dial it");
    assert!(world.run_until(700, |world| is_ready(world, plant)));
    let backup = world.run_backup(plant);
    world.restore(plant, &backup);
    world.start(plant).unwrap();
    assert!(world.run_until(5_000, |world| is_ready(world, plant)));
}

#[test]
fn a_wiped_plant_that_first_meets_one_which_died_before_the_fleet_grew_waits_to_be_dialled() {
    let mut world = World::new(1);
    let first = world.enrol("p0", Role::Plant);
    world.config(first).keepers = vec!["p2".to_owned(), "p3".to_owned()];
    world.start(first).unwrap();
    let early = world.add_plant("p1", &[first]);
    world.run_until_quiet();
    world.kill(early);
    ["p2", "p3"].into_iter().for_each(|name| _ = world.add_plant(name, &[first]));
    world.run_until_quiet();
    assert!(world.order(first, &hold("A")).unwrap().copies >= 2);
    world.wipe(first);
    world.isolate(&[first, early]);
    [first, early].into_iter().for_each(|plant| world.start(plant).unwrap());
    world.run_for(1_000);
    world.heal();
    assert!(world.run_until(20_000, |world| is_ready(world, first)));
    assert_eq!(world.read(first, "A").unwrap()["status"], "held");
}

#[test]
fn an_image_from_when_the_plant_was_alone_waits_to_be_dialled() {
    let mut world = World::new(1);
    let first = world.add_plant("p0", &[]);
    world.run_until_quiet();
    let image = world.backup(first);
    ["p1", "p2", "p3"].into_iter().for_each(|name| _ = world.add_plant(name, &[first]));
    world.run_until_quiet();
    assert!(world.order(first, &hold("A")).unwrap().copies >= 2);
    world.restore(first, &image);
    world.run_for(30_000);
    world.start(first).unwrap();
    assert!(world.run_until(20_000, |world| is_ready(world, first)));
    assert_eq!(world.read(first, "A").unwrap()["status"], "held");
}

#[test]
fn a_plant_serves_no_tablet_from_an_old_log_but_saves_what_it_brings() {
    for list in [WorkList::All, WorkList::Parts(["A".to_owned()].into())] {
        let (mut world, [first, ..], _) = founded();
        let (tablet, connected) = (world.add_tablet("tablet", &[]), world.enrol("connected", Role::Tablet));
        world.set_peers(connected, &[first]);
        world.wipe(first);
        world.isolate(&[first, tablet, connected]);
        for node in [first, connected] {
            world.start(node).unwrap();
        }
        [tablet, connected].into_iter().for_each(|it| world.set_work_list(it, list.clone()).unwrap());
        world.record(tablet, r#"{"kind":"note","part":"B","text":"seen"}"#).unwrap();
        let refusal = world.sync(tablet, first).unwrap_err();
        assert!(refusal.kind() == Code::Deferred && refusal.detail().contains("has not caught up"), "{refusal}");
        assert_eq!(world.status(tablet).unwrap().unsent, 0);
        assert!(!world.status(connected).unwrap().exchange.peers.iter().any(|peer| peer.level));

        let pending = world.begin_sync(tablet, first);
        world.run_for(1_000);
        world.heal();
        world.wait(pending).unwrap();
        assert_eq!(world.read(tablet, "A").unwrap()["status"], "held");
        assert!(world.run_until(40_000, |world| world.read(connected, "A").is_ok_and(|it| it["status"] == "held")));
    }
}

#[test]
fn a_sync_goes_on_to_the_next_peer_if_the_first_cannot_serve_it() {
    let (mut world, [first, second, ..], _) = founded();
    world.wipe(first);
    world.isolate(&[first]);
    world.start(first).unwrap();
    let tablet = world.add_tablet("tablet", &[first, second]);
    world.follow(tablet, &["A"]).unwrap();
    let pending = world.begin(tablet, |core, reply| core.sync(None, reply));
    assert_eq!(world.wait(pending).unwrap().peer, "p1");
}

#[test]
fn a_wiped_plant_waits_for_the_keepers_that_it_is_given_though_a_straggler_knows_of_none() {
    let mut world = World::new(1);
    let first = world.enrol("p0", Role::Plant);
    world.config(first).keepers = vec!["p2".to_owned(), "p3".to_owned()];
    world.start(first).unwrap();
    let straggler = world.add_plant("p1", &[first]);
    world.run_until_quiet();
    let image = world.backup(straggler);
    ["p2", "p3"].into_iter().for_each(|name| _ = world.add_plant(name, &[first]));
    world.run_until_quiet();
    assert!(world.order(first, &hold("A")).unwrap().copies >= 2);
    world.wipe(first);
    world.restore(straggler, &image);
    world.isolate(&[first, straggler]);
    [first, straggler].into_iter().for_each(|plant| world.start(plant).unwrap());
    world.run_for(60_000);
    assert!(world.status(first).unwrap().waiting_for.is_some_and(|reason| reason.contains("p2, p3")));
    world.heal();
    assert!(world.run_until(20_000, |world| is_ready(world, first)));
    assert_eq!(world.read(first, "A").unwrap()["status"], "held");
}

/// The plant looks like one that joins beside a dead plant.
#[test]
fn an_image_from_before_the_first_tick_waits_though_images_have_taken_its_first_list_from_keepers() {
    let (mut world, holder, [behind, keeper, other]) = crate::keepers::fleet();
    let plant = world.add_plant("new", &[behind, keeper]);
    let images = [plant, keeper, other].map(|it| (it, world.backup(it)));
    assert!(world.run_until(30_000, |world| is_ready(world, plant)));
    world.isolate(&[behind]);
    assert!(world.order(plant, &hold("A")).unwrap().copies >= 2);
    world.run_for(30_000);
    world.kill(holder);
    images.iter().for_each(|(it, image)| world.restore(*it, image));
    world.heal();
    images.iter().for_each(|(it, _)| world.start(*it).unwrap());
    world.run_for(30_000);
    let was_wrong = is_ready(&world, plant) && world.read(plant, "A").is_err();
    world.start(holder).unwrap();
    assert!(world.run_until(30_000, |world| world.read(plant, "A").is_ok()));
    assert!(!was_wrong, "it is ready without its order");
}

#[test]
fn a_roll_call_is_put_to_a_plant_that_links_during_it() {
    let (mut world, [first, far, _, _, late], _) = founded();
    world.set_distance(first, far, 700);
    let (began_ms, founding) = (world.now_ms(), world.begin(first, |core, reply| core.found(true, reply)));
    world.restart(late);
    assert_eq!(world.wait(founding).unwrap().plants.len(), 5);
    assert!(world.now_ms() < began_ms + 4_000);
}

#[test]
fn a_new_plant_that_falls_silent_as_it_is_linked_does_not_pass_for_a_wiped_one() {
    for linked_ms in (0..1_000).step_by(25) {
        let mut world = World::new(1);
        let plants @ [first, second] = ["p0", "p1"].map(|name| world.enrol(name, Role::Plant));
        // On so slow a line, its hello comes well before its list of plants.
        world.set_rate(second, first, 1);
        world.set_peers(first, &[second]);
        plants.iter().for_each(|plant| world.start(*plant).unwrap());
        world.run_for(linked_ms);
        world.cut(first, second);
        world.run_for(20_000);
        world.unset_rate(second, first);
        world.heal();
        // The operator repeats `found` for as long as it says that a plant gave no answer.
        world.run_for(40_000);
        assert_eq!(world.status(first).unwrap().counted_plants.len(), 2, "after {linked_ms} ms");
    }
}
