//! Plants that were all restored do not take themselves for the whole fleet.

use super::*;

fn assert_releases(world: &mut World, plant: NodeId, release: &serde_json::Value) {
    assert!(world.order(plant, &release.to_string()).unwrap().decision.answer.is_accepted());
}

/// The founder is cut off, and back at when it was alone. The first tablet has not synced since then, and the second has.
fn restored_founder(later_plants: &[&str]) -> (World, NodeId, [NodeId; 2], serde_json::Value) {
    let mut world = World::new(1);
    let founder = world.add_plant("founder", &[]);
    let release = releasable(&mut world, founder, "A");
    let (early, backup) = (world.add_tablet("early", &[]), world.run_backup(founder));
    world.sync(early, founder).unwrap();
    later_plants.iter().for_each(|name| _ = world.add_plant(name, &[founder]));
    world.run_until_quiet();
    let late = world.add_tablet("late", &[]);
    world.sync(late, founder).unwrap();
    world.isolate(&[founder, early, late]);
    world.restore(founder, &backup);
    world.start(founder).unwrap();
    world.run_for(10_000);
    assert_is_not_released(&mut world, founder, &release);
    (world, founder, [early, late], release)
}

#[test]
fn a_restart_does_not_end_a_restored_plants_refusal_and_an_operators_word_does() {
    let (mut world, plant, _, release) = restored_founder(&[]);
    world.order(plant, &hold("B")).unwrap();
    world.restart(plant);
    world.run_for(10_000);
    assert_is_not_released(&mut world, plant, &release);
    assert!(world.status(plant).unwrap().counting_problem.unwrap().contains("found --force"));
    world.config(plant).start_alone = true;
    world.restart(plant);
    assert_is_not_released(&mut world, plant, &release);
    assert_eq!(world.found(plant, false).unwrap_err().kind(), Code::NeedsForce);
    world.found(plant, true).unwrap();
    world.restart(plant);
    world.run_for(10_000);
    assert_releases(&mut world, plant, &release);
}

#[test]
fn no_tablet_ends_a_restored_founders_refusal_and_its_fleet_does() {
    let (mut world, founder, [early, late], release) = restored_founder(&["a", "b"]);
    for tablet in [early, late] {
        world.sync(tablet, founder).unwrap();
        assert_is_not_released(&mut world, founder, &release);
        world.restart(founder);
        world.run_for(10_000);
    }
    assert!(world.status(founder).unwrap().counting_problem.unwrap().contains("Give it a --peer"));
    world.heal();
    world.run_for(10_000);
    assert_releases(&mut world, founder, &release);
}

/// The new plant cannot count while all the others are in doubt, and it may have counted since the backup.
#[test]
fn a_fleet_that_is_restored_during_a_join_asks_for_an_operator() {
    let (mut world, plant, [away]) = fleet::<1>();
    let release = releasable(&mut world, plant, "A");
    world.run_until_quiet();
    world.kill(away);
    let new = world.enrol("new", Role::Plant);
    world.set_peers(new, &[plant]);
    world.config(new).start_alone = true;
    world.start(new).unwrap();
    world.run_for(10_000);
    world.config(new).start_alone = false;
    world.isolate(&[away]);
    world.start(away).unwrap();
    for node in [plant, away, new] {
        let backup = world.run_backup(node);
        world.restore(node, &backup);
    }
    world.heal();
    [plant, away, new].into_iter().for_each(|it| world.start(it).unwrap());
    world.run_for(30_000);
    assert!(world.status(plant).unwrap().counting_problem.unwrap().contains("found --force"));
    assert_eq!(world.found(plant, true).unwrap().plants.len(), 3);
    assert_releases(&mut world, plant, &release);
}

#[test]
fn a_wiped_plant_that_cannot_start_does_not_keep_asking_one_that_it_meets_late() {
    let (mut world, plant, others) = fleet::<8>();
    world.order(plant, &hold("A")).unwrap();
    world.run_until_quiet();
    let keepers = world.status(plant).unwrap().keepers;
    let (keepers, rest): (Vec<_>, Vec<_>) =
        others.into_iter().partition(|it| keepers.iter().any(|name| name == world.identity(*it).enrolment().name()));
    let late = rest[0];
    keepers[..2].iter().for_each(|keeper| world.kill(*keeper));
    world.isolate(&[late]);
    world.wipe(plant);
    world.set_peers(plant, &[rest[1]]);
    world.config(plant).peers.push("silent:1".to_owned());
    world.heal_between(plant, late);
    world.kill(late);
    world.start(plant).unwrap();
    // It has claimed its disk by then, and still waits to learn who is at the silent address.
    world.run_for(1_000);
    let before_bytes = world.bytes_sent_between(late, plant);
    world.start(late).unwrap();
    world.run_for(2_000);
    let sent_bytes = world.bytes_sent_between(late, plant) - before_bytes;
    assert!(!is_ready(&world, plant) && (1..30_000).contains(&sent_bytes), "{sent_bytes} bytes");
}
