//! How a plant's keepers change, and what a start without its disk then waits for.

use twinlaw_history::Role;
use twinlaw_runtime::{Code, Contents};
use twinlaw_sim::{NodeId, Site, World};
use twinlaw_store::Disk;

pub fn hold(key: &str) -> String {
    format!(r#"{{"key":"{key}","by":"quality","steps":[{{"kind":"hold","part":"{key}","ref":"H","text":"check"}}]}}"#)
}

/// A plant that has declared keepers, and the others.
pub fn fleet<const N: usize>() -> (World, NodeId, [NodeId; N]) {
    let mut world = World::new(1);
    let plant = world.add_plant("plant", &[]);
    let others = std::array::from_fn(|index| world.add_plant(&format!("other-{index}"), &[plant]));
    world.set_peers(plant, &others);
    world.run_until_quiet();
    assert!(world.order(plant, &hold("first")).unwrap().copies >= 2);
    world.run_until_quiet();
    (world, plant, others)
}

pub fn is_ready(world: &World, plant: NodeId) -> bool {
    world.replica(plant).is_ready()
}

fn start_and_settle(world: &mut World, plants: &[NodeId]) {
    plants.iter().for_each(|plant| world.start(*plant).unwrap());
    world.run_for(20_000);
}

/// The plant waits, naming `awaited`, and has the order once the fleet is whole again.
fn assert_waits_for(world: &mut World, plant: NodeId, awaited: NodeId, key: &str) {
    let reason = world.status(plant).unwrap().waiting_for.expect("the plant is not ready");
    assert!(reason.contains(world.identity(awaited).enrolment().name()), "{reason}");
    assert!(reason.contains("--start-alone"), "{reason}");
    for refusal in [world.read(plant, key).unwrap_err(), world.order(plant, &hold("refused")).unwrap_err()] {
        assert!(refusal.to_string().ends_with(&reason), "{refusal}");
    }
    world.heal();
    if !world.is_running(awaited) {
        world.start(awaited).unwrap();
    }
    assert!(world.run_until(20_000, |world| is_ready(world, plant)));
    assert_eq!(world.read(plant, key).unwrap()["status"], "held");
}

#[test]
fn an_old_disk_is_not_satisfied_by_a_keeper_that_was_dropped() {
    let (mut world, plant, [dropped, holder]) = fleet();
    let backup = world.backup(plant);
    world.kill(dropped);
    assert_eq!(world.order(plant, &hold("second")).unwrap().copies, 2);
    world.isolate(&[holder]);
    world.restore(plant, &backup);
    world.start(plant).unwrap();
    world.start(dropped).unwrap();
    world.run_for(30_000);
    assert_eq!(world.read(plant, "first").unwrap_err().kind(), Code::CatchingUp);
    world.heal();
    world.run_until_quiet();
    assert_eq!(world.read(plant, "second").unwrap()["status"], "held");
}

#[test]
fn an_idle_plant_starts_again_without_each_neighbour_that_died_in_turn() {
    let (mut world, plant, others) = fleet::<2>();
    for dead in others {
        world.kill(dead);
        world.run_for(3_000);
        world.restart(plant);
        world.run_for(5_000);
        assert!(world.status(plant).unwrap().ready);
        world.start(dead).unwrap();
        world.run_until_quiet();
    }
}

#[test]
fn a_tick_is_not_called_copied_while_an_old_disk_could_miss_it() {
    let (mut world, plant, [near, far, further]) = fleet();
    world.isolate(&[far, further]);
    world.run_for(3_000);
    assert_eq!(world.order(plant, &hold("second")).unwrap().copies, 1);
    world.run_for(1_000);
    assert_eq!(world.read(near, "second").unwrap()["status"], "held");
    world.heal();
    world.run_until_quiet();
    assert!(world.order(plant, &hold("second")).unwrap().copies >= 3);
}

#[test]
fn a_retry_counts_the_keepers_of_the_plant_that_answers_it() {
    let (mut world, plant, [near, far, further]) = fleet();
    assert!(world.order(near, &hold("second")).unwrap().copies >= 2);
    world.run_until_quiet();
    assert!(world.order(plant, &hold("second")).unwrap().copies >= 3);
    world.isolate(&[far, further]);
    world.order(near, &hold("third")).unwrap();
    world.run_for(3_000);
    assert_eq!(world.order(plant, &hold("third")).unwrap().copies, 1);
}

#[test]
fn a_keeper_that_lost_its_disk_does_not_count_as_heard() {
    for from_backup in [false, true] {
        let (mut world, plant, [emptied, holder, behind]) = fleet();
        let (image, backup) = (world.backup(plant), world.run_backup(emptied));
        world.isolate(&[behind]);
        assert_eq!(world.order(plant, &hold("second")).unwrap().copies, 3);
        world.kill(holder);
        world.restore(plant, &image);
        if from_backup {
            world.restore(emptied, &backup)
        } else {
            world.wipe(emptied)
        }
        world.heal();
        start_and_settle(&mut world, &[emptied, plant]);
        assert_waits_for(&mut world, plant, holder, "second");
    }
}

#[test]
fn a_keeper_that_lost_part_of_its_disk_does_not_count_as_heard_though_another_process_found_that() {
    for (place, is_accepted) in [("log", false), ("shelf", false), ("log", true), ("shelf", true)] {
        let (mut world, plant, [damaged, holder, behind]) = fleet();
        let (image, earlier) = (world.backup(plant), world.backup(damaged));
        world.isolate(&[behind]);
        assert_eq!(world.order(plant, &hold("second")).unwrap().copies, 3);
        world.kill(holder);
        world.restore(plant, &image);
        // All that shows of the tick is that a file is gone, as if the tick had been in that one.
        world.restore(damaged, &earlier);
        let disk = world.disk(damaged).clone();
        disk.list().unwrap().iter().filter(|name| name.contains(place)).for_each(|name| disk.remove(name).unwrap());
        let (identity, options) = (world.identity(damaged).clone(), world.options(damaged).clone());
        drop(twinlaw_runtime::open_replica(std::sync::Arc::new(disk.clone()), identity, 7, options).unwrap());
        for loss in twinlaw_store::Loss::all(&disk).unwrap().iter().filter(|_| is_accepted) {
            disk.remove(&loss.file).unwrap();
        }
        world.heal();
        start_and_settle(&mut world, &[damaged, plant]);
        assert_waits_for(&mut world, plant, holder, "second");

        // Once it has caught up, the loss is still on record and no longer counts against it.
        world.run_until_quiet();
        world.restart(damaged);
        let replica = world.replica(damaged);
        assert_eq!((replica.losses().unwrap().len(), replica.store().losses_found()), (usize::from(!is_accepted), 0));
    }
}

#[test]
fn two_empty_plants_do_not_vouch_for_each_other() {
    let (mut world, plant, [emptied, holder, _, _]) = fleet();
    world.isolate(&[plant, emptied]);
    world.wipe(plant);
    world.wipe(emptied);
    start_and_settle(&mut world, &[emptied, plant]);
    assert!(!is_ready(&world, emptied));
    let reason = world.status(plant).unwrap().waiting_for.unwrap();
    assert!(reason.contains(&world.address(holder)), "{reason}");
    world.heal();
    assert!(world.run_until(20_000, |world| is_ready(world, plant)));
    assert_eq!(world.read(plant, "first").unwrap()["status"], "held");
}

#[test]
fn a_new_plant_joins_beside_a_dead_one_of_three_once_that_is_retired() {
    let (mut world, first, [dead, _]) = fleet();
    world.kill(dead);
    let new = world.add_plant("new", &[first]);
    assert!(!world.run_until(60_000, |world| is_ready(world, new)));
    crate::leaving::retire(&mut world, new, &["other-0"]);
    world.run_until_quiet();
    assert!(world.order(new, &hold("second")).unwrap().copies >= 2);
}

#[test]
fn a_new_plant_waits_for_a_dead_one_of_two_and_counts_no_copy_that_an_empty_disk_could_miss() {
    let (mut world, first, [dead]) = fleet();
    world.kill(dead);
    let new = world.add_plant("new", &[first]);
    world.run_for(60_000);
    assert!(world.status(new).unwrap().waiting_for.is_some_and(|reason| reason.contains("other-0")));
    world.start(dead).unwrap();
    assert!(world.run_until(20_000, |world| is_ready(world, new)));
    world.kill(dead);
    world.run_until_quiet();
    assert_eq!(world.order(new, &hold("second")).unwrap().copies, 1);
    start_and_settle(&mut world, &[dead]);
    assert!(world.order(new, &hold("second")).unwrap().copies >= 2);
}

#[test]
fn a_fleet_starts_from_empty_disks_in_any_order() {
    for seed in 0..8 {
        let mut world = World::new(seed);
        let mut plants: Vec<_> = (0..2 + seed / 2).map(|it| world.enrol(&format!("p{it}"), Role::Plant)).collect();
        plants.iter().for_each(|plant| world.set_peers(*plant, &plants));
        fastrand::Rng::with_seed(seed).shuffle(&mut plants);
        for plant in &plants {
            world.run_for(seed % 2 * 3_000);
            world.start(*plant).unwrap();
        }
        assert!(world.run_until(10_000, |world| plants.iter().all(|plant| is_ready(world, *plant))));
        for (index, plant) in plants.iter().enumerate() {
            assert!(world.order(*plant, &hold(&format!("order-{index}"))).unwrap().copies >= 2, "seed {seed}");
        }
    }
}

#[test]
fn three_plants_of_four_start_cold_once_the_fourth_is_back_or_retired_though_the_others_had_died_in_turn() {
    for (dead, returns) in (0..4).flat_map(|dead| [(dead, true), (dead, false)]) {
        let (mut world, plant, others) = fleet::<3>();
        for other in &others[1..] {
            world.kill(*other);
            world.run_for(3_000);
        }
        world.order(plant, &hold("second")).unwrap();
        world.kill(plant);
        world.kill(others[0]);
        let mut living: Vec<_> = world.nodes().collect();
        let gone = living.remove(dead);
        start_and_settle(&mut world, &living);
        for plant in &living {
            let reason = world.status(*plant).unwrap().waiting_for.unwrap();
            assert!(reason.contains(&format!("keeper {}, since", world.identity(gone).enrolment().name())), "{reason}");
            assert!(reason.contains("retire"), "{reason}");
        }
        match returns {
            true => world.start(gone).unwrap(),
            false => retire(&mut world, living[0], gone),
        }
        world.run_for(20_000);
        for plant in living {
            assert_eq!(world.read(plant, "second").unwrap()["status"], "held", "without plant {dead}");
        }
    }
}

#[test]
fn plants_restart_in_turn_beside_a_dead_one() {
    let (mut world, plant, [dead, second, third]) = fleet();
    world.kill(dead);
    for plant in [plant, second, third, plant] {
        world.restart(plant);
        assert!(world.run_until(7_000, |world| is_ready(world, plant)));
        world.run_for(1_000);
    }
}

#[test]
fn a_keeper_that_was_rolled_back_too_does_not_stand_in_for_a_dead_one() {
    let (mut world, plant, [keeper, holder, behind]) = fleet();
    let images = [plant, keeper].map(|it| (it, world.backup(it)));
    world.isolate(&[behind]);
    assert_eq!(world.order(plant, &hold("second")).unwrap().copies, 3);
    world.kill(holder);
    images.iter().for_each(|(it, image)| world.restore(*it, image));
    world.heal();
    start_and_settle(&mut world, &[keeper, plant]);
    assert_waits_for(&mut world, plant, holder, "second");
}

#[test]
fn a_keeper_that_was_rolled_back_too_does_not_stand_in_for_a_wiped_one() {
    let mut world = World::new(1);
    let plants = world.add_sites(&[(Site(0), 6)]);
    let [plant, keeper, wiped, behind, further, holder] = plants[..] else { unreachable!() };
    let names = [keeper, wiped, behind, further].map(|it| world.identity(it).enrolment().name().to_owned());
    world.config(plant).keepers = names.to_vec();
    world.restart(plant);
    world.run_until_quiet();
    world.order(plant, &hold("first")).unwrap();
    world.run_until_quiet();
    let images = [plant, keeper].map(|it| (it, world.backup(it)));
    world.isolate(&[behind, further]);
    assert_eq!(world.order(plant, &hold("second")).unwrap().copies, 3);
    assert!(world.run_until(10_000, |world| world.read(holder, "second").is_ok()));
    world.kill(holder);
    images.iter().for_each(|(it, image)| world.restore(*it, image));
    world.wipe(wiped);
    [behind, further].into_iter().for_each(|it| world.drop_connections(it, holder));
    world.heal();
    start_and_settle(&mut world, &[keeper, wiped, plant]);
    assert_waits_for(&mut world, plant, holder, "second");
}

#[test]
fn one_of_three_plants_starts_again_if_it_outlived_its_neighbour_and_else_names_it() {
    let (mut world, plant, [dead, _]) = fleet();
    world.kill(dead);
    world.run_for(100);
    world.kill(plant);
    start_and_settle(&mut world, &[plant]);
    assert_eq!(world.order(plant, &hold("second")).unwrap().copies, 2);
    world.wipe(plant);
    start_and_settle(&mut world, &[plant]);
    assert_eq!(world.read(plant, "second").unwrap()["status"], "held");
    start_and_settle(&mut world, &[dead]);

    world.kill(plant);
    world.kill(dead);
    start_and_settle(&mut world, &[plant]);
    assert_waits_for(&mut world, plant, dead, "second");
}

#[test]
fn a_plant_that_loses_two_keepers_at_once_goes_on_with_others() {
    let (mut world, plant, others) = fleet::<6>();
    let keepers = world.replica(plant).store().snapshot().keepers(world.identity(plant).id()).unwrap().to_vec();
    let lost: Vec<_> = others.into_iter().filter(|it| keepers[..2].contains(&world.identity(*it).id())).collect();
    lost.iter().for_each(|keeper| world.crash(*keeper));
    assert!(world.order(plant, &hold("second")).unwrap().copies >= 3);
    world.run_for(5_000);
    world.restart(plant);
    assert!(world.run_until(10_000, |world| is_ready(world, plant)));
}

#[test]
fn a_plant_starts_with_damaged_notes_and_keeps_them_if_one_copy_was_sound_each_time() {
    use twinlaw_store::Disk;
    let (mut world, plant, [_, _]) = fleet();
    let has_notes_after_flips = |world: &mut World, halves: &[u64]| {
        world.kill(plant);
        let size_bytes = world.disk(plant).open("manifest").unwrap().size_bytes().unwrap();
        halves.iter().for_each(|half| world.disk(plant).flip_bit("manifest", 4 * size_bytes * half));
        world.start(plant).unwrap();
        world.replica(plant).note("plants").is_some()
    };
    assert!(has_notes_after_flips(&mut world, &[0]) && has_notes_after_flips(&mut world, &[1]));
    assert!(!has_notes_after_flips(&mut world, &[0, 1]));
    assert!(world.run_until(10_000, |world| is_ready(world, plant)));
}

/// Two of the plants are slow to vouch, so at first only one could be a keeper.
#[test]
fn one_of_four_plants_that_dies_just_after_the_founding_costs_no_copies_and_stops_no_start() {
    for lived_ms in (0..600).step_by(40) {
        let mut world = World::new(lived_ms);
        let plants @ [plant, dead, ..] = [0, 1, 2, 3].map(|it| world.enrol(&format!("p{it}"), Role::Plant));
        plants.iter().for_each(|it| world.set_peers(*it, &plants));
        plants.iter().for_each(|it| world.start(*it).unwrap());
        assert!(world.run_until(10_000, |world| is_ready(world, plant)));
        plants[2..].iter().for_each(|slow| world.slow_down(*slow, 400));
        world.run_for(lived_ms);
        world.kill(dead);
        plants[2..].iter().for_each(|slow| world.slow_down(*slow, 0));
        world.run_for(20_000);
        assert!(world.order(plant, &hold("first")).unwrap().copies >= 2, "{lived_ms}");
        world.restart(plant);
        assert!(world.run_until(10_000, |world| is_ready(world, plant)), "{lived_ms}");
    }
}

#[test]
fn a_keeper_of_which_a_restored_plant_knows_only_the_id_can_be_retired() {
    let mut world = World::new(1);
    let plant = world.add_plant("plant", &[]);
    world.run_until_quiet();
    world.order(plant, &hold("first")).unwrap();
    let (backup, keeper) = (world.run_backup(plant), world.enrol("keeper", Role::Plant));
    // It declares no keepers of its own, so no history has its name.
    world.config(keeper).keepers = vec!["nobody".to_owned()];
    world.set_peers(keeper, &[plant]);
    start_and_settle(&mut world, &[keeper]);
    let mut file = Vec::new();
    twinlaw_runtime::write_suffix(world.replica(plant), &Contents::Everything, &mut file).unwrap();
    world.kill(keeper);
    world.restore(plant, &backup);
    world.start(plant).unwrap();
    world.import(plant, &file).unwrap();
    world.run_for(20_000);
    let names = [format!("{:.12}", world.identity(keeper).id())];
    assert!(world.status(plant).unwrap().waiting_for.unwrap().contains(&names[0]));
    let pending = world.begin(plant, move |core, reply| core.retire(&names, true, reply));
    world.wait(pending).unwrap();
    world.run_for(1_000);
    assert_eq!(world.status(plant).unwrap().waiting_for, None);
}

fn kill_and_retire(world: &mut World, plant: NodeId, gone: NodeId) {
    world.kill(gone);
    world.run_for(1_000);
    retire(world, plant, gone);
}

fn retire(world: &mut World, plant: NodeId, gone: NodeId) {
    let names = [world.identity(gone).enrolment().name().to_owned()];
    let pending = world.begin(plant, move |core, reply| core.retire(&names, true, reply));
    world.wait(pending).unwrap();
}

#[test]
fn an_old_disk_whose_keepers_are_all_retired_must_hear_the_fleet() {
    let (mut world, plant, [retired, holder]) = fleet();
    world.kill(holder);
    world.run_for(3_000);
    kill_and_retire(&mut world, plant, retired);
    let image = world.backup(plant);
    start_and_settle(&mut world, &[holder]);
    assert_eq!(world.order(plant, &hold("second")).unwrap().copies, 2);
    world.isolate(&[holder]);
    world.restore(plant, &image);
    start_and_settle(&mut world, &[plant]);
    assert_waits_for(&mut world, plant, holder, "second");
}

#[test]
fn retired_keepers_alone_do_not_hand_over_to_a_list_that_an_old_disk_would_miss() {
    let (mut world, plant, others) = fleet::<6>();
    let list = world.replica(plant).store().snapshot().keepers(world.identity(plant).id()).unwrap().to_vec();
    let keepers = Vec::from_iter(others.into_iter().filter(|it| list.contains(&world.identity(*it).id())));
    world.isolate(&keepers);
    world.run_for(10_000);
    keepers[..2].iter().for_each(|gone| kill_and_retire(&mut world, plant, *gone));
    assert_eq!(world.order(plant, &hold("second")).unwrap().copies, 1);
    keepers[2..].iter().for_each(|gone| kill_and_retire(&mut world, plant, *gone));
    assert!(world.order(plant, &hold("second")).unwrap().copies >= 2);
}

fn keepers_of(world: &World, plant: NodeId) -> Vec<NodeId> {
    let list = world.replica(plant).store().snapshot().keepers(world.identity(plant).id()).unwrap().to_vec();
    world.nodes().filter(|it| list.contains(&world.identity(*it).id())).collect()
}

/// The plant keeps one keeper in reach, and the others are cut off.
fn assert_no_copy_rests_on_retired_keepers<const N: usize>() {
    for (retired, is_wiped) in (1..N - 1).flat_map(|count| [(count, true), (count, false)]) {
        let (mut world, plant, others) = fleet::<N>();
        let (image, near, away) = (world.backup(plant), others[0], &others[1..]);
        world.isolate(away);
        world.run_for(10_000);
        away[..retired].iter().for_each(|it| retire(&mut world, plant, *it));
        world.run_for(3_000);
        let copies = world.order(plant, &hold("second")).unwrap().copies;
        world.kill(near);
        if is_wiped {
            world.wipe(plant)
        } else {
            world.restore(plant, &image)
        }
        world.heal();
        start_and_settle(&mut world, &[plant]);
        assert!(copies == 1 || !is_ready(&world, plant), "{retired} retired, and {copies} copies");
    }
}

#[test]
fn a_retired_keeper_that_may_return_is_no_part_of_a_quorum() {
    assert_no_copy_rests_on_retired_keepers::<3>();
    assert_no_copy_rests_on_retired_keepers::<4>();
}

#[test]
fn orders_go_on_while_three_lost_keepers_are_retired_in_turn_and_then_have_copies_again() {
    let (mut world, plant, [near, lost @ ..]) = fleet::<4>();
    lost.iter().for_each(|it| world.kill(*it));
    for (gone, copies) in lost.into_iter().zip([1, 1, 2]) {
        world.run_for(3_000);
        retire(&mut world, plant, gone);
        let sent_ms = world.now_ms();
        assert_eq!(world.order(plant, &hold(&format!("at-{sent_ms}"))).unwrap().copies, copies);
        assert!(world.now_ms() < sent_ms + 1_000, "an order waits for no quorum that cannot be had");
    }
    world.run_until_quiet();
    assert_eq!(keepers_of(&world, plant), [near]);
}

#[test]
fn a_keepers_replacement_is_part_of_a_quorum_only_if_it_has_the_list() {
    for is_cut_off in [true, false] {
        let (mut world, plant, [near, replaced, far]) = fleet();
        world.isolate(&[replaced, far]);
        world.kill(replaced);
        world.run_for(10_000);
        let name = world.identity(replaced).enrolment().name().to_owned();
        let new = world.enrol(&name, Role::Plant);
        world.set_peers(new, &[plant]);
        world.cut(new, far);
        if is_cut_off {
            // It is linked, and saves nothing.
            world.start(new).unwrap();
            world.slow_down(new, 600_000);
            world.run_for(3_000);
            assert_eq!(world.order(plant, &hold("second")).map_or(1, |it| it.copies), 1);
        } else {
            start_and_settle(&mut world, &[new]);
            assert_eq!(world.order(plant, &hold("second")).unwrap().copies, 3);
            assert!([near, new].iter().all(|it| keepers_of(&world, plant).contains(it)));
        }
    }
}

#[test]
fn an_old_disk_hears_every_plant_if_the_keepers_that_had_its_next_list_are_retired() {
    let (mut world, plant, others) = fleet::<7>();
    let (image, old) = (world.backup(plant), keepers_of(&world, plant));
    let fresh = Vec::from_iter(others.into_iter().filter(|it| !old.contains(it)));
    world.isolate(&old[2..]);
    world.run_for(10_000);
    old[..2].iter().for_each(|it| world.kill(*it));
    world.run_for(10_000);
    assert!(world.order(plant, &hold("second")).unwrap().copies >= 3);
    fresh.iter().for_each(|it| world.kill(*it));
    world.restore(plant, &image);
    world.heal();
    start_and_settle(&mut world, &[plant]);
    old[..2].iter().for_each(|it| retire(&mut world, plant, *it));
    world.run_for(20_000);
    assert!(!is_ready(&world, plant));
    fresh.iter().for_each(|it| world.start(*it).unwrap());
    assert!(world.run_until(20_000, |world| is_ready(world, plant)));
    assert_eq!(world.read(plant, "second").unwrap()["status"], "held");
}

#[test]
fn a_wiped_plant_that_finds_no_list_does_not_go_by_a_plant_that_was_rolled_back() {
    let (mut world, rolled_back, [holder, behind]) = fleet();
    let image = world.backup(rolled_back);
    let plant = world.enrol("new", Role::Plant);
    world.set_peers(plant, &[rolled_back]);
    world.start(plant).unwrap();
    assert!(world.run_until(20_000, |world| is_ready(world, plant)));
    world.isolate(&[behind]);
    world.run_for(20_000);
    assert_eq!(world.order(plant, &hold("second")).unwrap().copies, 3);
    world.kill(holder);
    world.wipe(plant);
    world.restore(rolled_back, &image);
    world.heal();
    start_and_settle(&mut world, &[rolled_back, plant]);
    assert_waits_for(&mut world, plant, holder, "second");
}

/// The keeper comes to vouch through a link to the plant's last start, whose end it has yet to notice.
#[test]
fn a_keeper_that_vouches_late_does_not_count_for_what_it_held_before() {
    for seen_ms in [600, 1_000, 1_500] {
        let (mut world, plant, [keeper, holder]) = fleet();
        world.config(plant).keepers = vec![world.identity(keeper).enrolment().name().to_owned()];
        world.restart(plant);
        world.run_until_quiet();
        let (image, backup) = (world.backup(plant), world.run_backup(keeper));
        for number in 0..100 {
            assert_eq!(world.order(plant, &hold(&format!("part-{number}"))).unwrap().copies, 2);
        }
        world.run_until_quiet();
        world.restore(keeper, &backup);
        world.isolate(&[holder]);
        world.set_rate(plant, keeper, 5);
        world.config(keeper).start_alone = true;
        world.start(keeper).unwrap();
        world.run_for(seen_ms);
        world.crash(plant);
        world.set_rate(plant, keeper, 100_000);
        world.restore(plant, &image);
        world.start(plant).unwrap();
        world.run_for(3_000);
        world.set_rate(keeper, plant, 1);
        world.heal_between(keeper, holder);
        if !world.run_until(20_000, |world| is_ready(world, plant)) {
            world.heal();
            assert!(world.run_until(120_000, |world| is_ready(world, plant)));
        }
        assert_eq!(world.read(plant, "part-99").unwrap()["status"], "held", "{seen_ms}");
    }
}

/// A copy of its folder from before its first tick would ask only those keepers and half of the fleet.
#[test]
fn a_replacement_counts_no_copies_until_the_keepers_of_the_plant_that_it_replaces_have_its_first_list() {
    let (mut world, old, others) = fleet::<8>();
    let names = world.status(old).unwrap().keepers;
    let is_keeper = |it: &NodeId| names.iter().any(|name| name == world.identity(*it).enrolment().name());
    let (keepers, rest): (Vec<_>, Vec<_>) = others.into_iter().partition(is_keeper);
    world.kill(old);
    let new = world.add_plant("plant", &rest);
    assert!(world.run_until(20_000, |world| is_ready(world, new)));
    world.isolate(&keepers[..3]);
    world.run_for(10_000);
    assert_eq!(world.order(new, &hold("second")).unwrap().copies, 1);
    world.heal();
    world.run_for(10_000);
    assert!(world.order(new, &hold("third")).unwrap().copies >= 2);
}

#[test]
fn a_start_fetches_its_tick_from_beyond_a_gap_on_a_keepers_shelf() {
    // The slower the plant, the likelier it is that the keeper admits the tick between naming it and being asked for it.
    for (has_the_gap, slowed_ms) in [(false, 0)].into_iter().chain((0..20).map(|step| (true, 30 * step))) {
        let (mut world, plant, [keeper]) = fleet();
        let before_the_gap = [plant, keeper].map(|it| world.backup(it));
        world.order(plant, &hold("second")).unwrap();
        let with_the_gap = world.backup(plant);
        assert_eq!(world.order(plant, &hold("third")).unwrap().copies, 2);
        let (_, tick) = world.replica(plant).store().snapshot().scan().last().unwrap().unwrap();

        world.restore(plant, if has_the_gap { &with_the_gap } else { &before_the_gap[0] });
        world.restore(keeper, &before_the_gap[1]);
        world.config(keeper).start_alone = true;
        start_and_settle(&mut world, &[keeper]);
        drop(world.import(keeper, &[&(tick.len() as u32).to_be_bytes()[..], &tick].concat()));
        assert_eq!(world.status(keeper).unwrap().exchange.shelved, 1);

        world.config(plant).tuning.sweep_ms += slowed_ms;
        world.start(plant).unwrap();
        assert!(world.run_until(20_000, |world| is_ready(world, plant)));
        assert_eq!(world.read(plant, "third").is_ok(), has_the_gap, "{slowed_ms}");
    }
}
