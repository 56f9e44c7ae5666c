//! Only `found` begins a list, and only over half of the plants or force give a lost disk its seat back.

use super::*;

fn assert_releases(world: &mut World, plant: NodeId, part: &str) {
    let release = releasable(world, plant, part).to_string();
    assert!(world.order(plant, &release).unwrap().decision.answer.is_accepted());
}

fn assert_asks_for(world: &mut World, plant: NodeId, remedy: &str) {
    let release = releasable(world, plant, "withheld");
    assert_is_not_released(world, plant, &release);
    let problem = world.status(plant).unwrap().counting_problem.unwrap();
    assert!(problem.contains(remedy), "{problem}");
}

#[test]
fn a_new_plant_founds_a_fleet_only_if_it_is_told_to_and_has_no_silent_peer() {
    let (mut world, plant, _) = fleet::<2>();
    let new = world.enrol("new", Role::Plant);
    world.isolate(&[new]);
    world.config(new).start_alone = true;
    world.set_peers(new, &[plant]);
    world.start(new).unwrap();
    assert_eq!(world.found(new, false).unwrap_err().kind(), Code::Unreachable);
    world.set_peers(new, &[]);
    world.restart(new);
    world.run_for(10_000);
    assert_asks_for(&mut world, new, "`twinlaw found`");
    assert_eq!([(); 2].map(|()| world.found(new, false).unwrap().founded), [true, false]);
    world.restart(new);
    world.run_for(10_000);
    assert_releases(&mut world, new, "A");
}

#[test]
fn a_plant_that_meets_a_fleet_while_it_is_told_to_found_one_joins_that() {
    let (mut world, plant, _) = fleet::<2>();
    let new = world.add_plant("new", &[plant]);
    assert!(!world.found(new, false).unwrap().founded);
    world.run_for(10_000);
    assert_eq!(world.status(new).unwrap().counted_plants.len(), 4);
}

#[test]
fn a_new_plant_founds_nothing_beside_a_wiped_one() {
    let (mut world, wiped, _) = fleet::<2>();
    world.wipe(wiped);
    let new = world.add_plant("new", &[wiped]);
    world.isolate(&[wiped, new]);
    world.set_peers(wiped, &[]);
    world.start(wiped).unwrap();
    assert_eq!([new, wiped].map(|it| world.found(it, false).unwrap_err().kind()), [Code::NeedsForce; 2]);
}

#[test]
fn a_wiped_plant_of_two_counts_again_only_by_force_at_either() {
    for at in 0..2 {
        let (mut world, plant, [wiped]) = fleet::<1>();
        let release = releasable(&mut world, plant, "A").to_string();
        world.order(plant, &hold("A")).unwrap();
        world.wipe(wiped);
        world.start(wiped).unwrap();
        world.run_for(30_000);
        assert_asks_for(&mut world, wiped, "found --force");
        assert_asks_for(&mut world, plant, "found --force");
        assert_eq!(world.found([plant, wiped][at], true).unwrap().plants.len(), 2);
        assert!(!world.order(wiped, &release).unwrap().decision.answer.is_accepted());
        assert_releases(&mut world, plant, "B");
    }
}

#[test]
fn force_gives_a_seat_to_one_start_and_not_to_the_next_lost_disk() {
    let (mut world, plant, [wiped]) = fleet::<1>();
    for _ in 0..2 {
        world.wipe(wiped);
        world.start(wiped).unwrap();
        world.run_for(30_000);
        assert!(!world.status(plant).unwrap().out_of_touch_with.is_empty());
        world.found(plant, true).unwrap();
        world.run_for(5_000);
        assert!(world.status(plant).unwrap().out_of_touch_with.is_empty());
    }
}

#[test]
fn the_only_plant_that_was_forced_out_joins_again_with_an_empty_disk() {
    let (mut world, plant, [wiped]) = fleet::<1>();
    world.wipe(wiped);
    assert_eq!(world.found(plant, true).unwrap().plants.len(), 1);
    world.start(wiped).unwrap();
    world.run_for(30_000);
    assert_eq!(world.status(plant).unwrap().counted_plants.len(), 2);
    assert_releases(&mut world, wiped, "A");
}

#[test]
fn force_starts_plants_that_have_all_lost_their_stores() {
    let (mut world, plant, [mate, gone]) = fleet::<2>();
    [plant, mate, gone].into_iter().for_each(|it| world.wipe(it));
    world.set_peers(plant, &[mate, gone]);
    [plant, mate].into_iter().for_each(|it| world.start(it).unwrap());
    assert!(!world.run_until(30_000, |world| is_ready(world, plant)));
    assert_eq!(world.found(plant, true).unwrap().plants.len(), 2);
    assert!(world.run_until(30_000, |world| is_ready(world, plant) && is_ready(world, mate)));
    assert_releases(&mut world, mate, "A");
}

#[test]
fn an_old_machine_and_its_mate_give_a_wiped_plant_no_seat() {
    let (mut world, first, [second, old, mate]) = fleet::<3>();
    let release = releasable(&mut world, mate, "A");
    world.run_until_quiet();
    let (copy, backup) = (world.clone_node(old), world.run_backup(old));
    world.isolate(&[old, mate]);
    world.restore(copy, &backup);
    world.set_peers(copy, &[first, second]);
    world.start(copy).unwrap();
    world.run_for(30_000);
    assert!(world.status(copy).unwrap().counting_problem.is_some(), "two plants of four gave it a seat");
    world.order(first, &hold("A")).unwrap();
    world.run_for(10_000);
    world.wipe(second);
    world.heal();
    world.isolate(&[second, old, mate]);
    world.set_peers(second, &[old, mate]);
    world.start(second).unwrap();
    world.run_for(30_000);
    assert_is_not_released(&mut world, mate, &release);
}

#[test]
fn a_wiped_plant_gets_its_seat_beside_a_plant_that_runs_twice() {
    for slow in 0..2 {
        let (mut world, _, [wiped, original]) = fleet::<2>();
        let clone = world.clone_node(original);
        world.start(clone).unwrap();
        world.run_for(20_000);
        world.wipe(wiped);
        world.set_distance(wiped, [original, clone][slow], 100);
        world.set_peers(wiped, &[original, clone]);
        world.start(wiped).unwrap();
        world.run_for(30_000);
        assert_eq!(world.status(wiped).unwrap().counting_problem, None);
    }
}
