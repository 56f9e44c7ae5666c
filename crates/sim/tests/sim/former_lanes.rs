//! A tablet gives a plant what only it has, also in lanes that it no longer follows, and pays little to find that out.

use crate::split_fleet::{ADOPTED_MS, count, hold, lose_disk};
use twinlaw_runtime::WorkList;
use twinlaw_sim::{NodeId, World};

/// Two plants that reach each other, and a tablet.
fn fleet() -> (World, [NodeId; 2], NodeId) {
    let mut world = World::new(1);
    let north = world.add_plant("north", &[]);
    let south = world.add_plant("south", &[north]);
    world.set_peers(north, &[south]);
    world.run_until_quiet();
    let tablet = world.add_tablet("tablet", &[]);
    (world, [north, south], tablet)
}

/// Both plants lose all that `work` does.
fn then_roll_back(world: &mut World, plants: [NodeId; 2], work: impl FnOnce(&mut World)) {
    let backups = plants.map(|plant| world.backup(plant));
    work(world);
    world.run_until_quiet();
    plants.iter().zip(&backups).for_each(|(plant, backup)| world.restore(*plant, backup));
    plants.iter().for_each(|plant| world.start(*plant).unwrap());
    assert!(world.run_until(60_000, |world| plants.iter().all(|plant| world.replica(*plant).is_ready())));
}

fn work_on(world: &mut World, tablet: NodeId, plant: NodeId, part: &str) -> twinlaw_runtime::Synced {
    world.follow(tablet, &[part]).unwrap();
    world.sync(tablet, plant).unwrap()
}

fn assert_held(world: &mut World, plants: [NodeId; 2], part: &str) {
    world.run_for(ADOPTED_MS);
    for plant in plants {
        assert_eq!(world.read(plant, part).map(|it| it["status"].clone()), Ok("held".into()));
    }
}

#[test]
fn a_hold_that_every_plant_has_lost_comes_back_from_a_lane_that_was_dropped_many_shifts_ago() {
    for is_restored in [false, true] {
        let (mut world, plants @ [north, south], tablet) = fleet();
        then_roll_back(&mut world, plants, |world| {
            for part in ["A", "B", "C", "D"] {
                world.order(north, &hold(part)).unwrap();
                work_on(world, tablet, north, part);
            }
            work_on(world, tablet, south, "E");
        });
        // North's new branch grows past the lost one.
        (0..20).for_each(|n| _ = world.order(north, &hold(&format!("N{n}"))).unwrap());
        if is_restored {
            let backup = world.run_backup(tablet);
            world.restore(tablet, &backup);
            world.start(tablet).unwrap();
        }
        work_on(&mut world, tablet, south, "N19");
        lose_disk(&mut world, tablet);
        ["A", "B", "C", "D"].iter().for_each(|part| assert_held(&mut world, plants, part));
    }
}

#[test]
fn the_shorter_branch_of_a_forked_chain_is_not_taken_to_be_under_the_longer() {
    let (mut world, plants @ [north, _], tablet) = fleet();
    let writer = world.add_tablet("writer", &[]);
    let clone = world.clone_node(writer);
    world.start(clone).unwrap();
    for _ in 0..3 {
        count(&mut world, writer, "A");
        world.sync(writer, north).unwrap();
    }
    world.run_until_quiet();
    then_roll_back(&mut world, plants, |world| {
        count(world, clone, "A");
        world.sync(clone, north).unwrap();
        ["A", "B"].iter().for_each(|part| _ = work_on(world, tablet, north, part));
    });
    world.sync(tablet, north).unwrap();
    assert_eq!(world.replica(north).store().shelf().list().len(), 1, "the clone's run is saved");
}

#[test]
fn a_tablet_that_once_followed_everything_gives_what_it_got_then() {
    let (mut world, plants @ [north, south], tablet) = fleet();
    then_roll_back(&mut world, plants, |world| {
        world.order(north, &hold("A")).unwrap();
        world.set_work_list(tablet, WorkList::All).unwrap();
        world.sync(tablet, north).unwrap();
    });
    work_on(&mut world, tablet, south, "B");
    assert_held(&mut world, plants, "A");
}

#[test]
fn a_connected_tablet_gives_a_dropped_lane_by_itself() {
    let (mut world, plants @ [north, south], tablet) = fleet();
    then_roll_back(&mut world, plants, |world| {
        world.order(north, &hold("A")).unwrap();
        ["A", "B"].iter().for_each(|part| _ = work_on(world, tablet, north, part));
    });
    world.set_peers(tablet, &[south]);
    world.restart(tablet);
    assert_held(&mut world, plants, "A");
}

#[test]
fn the_cost_does_not_grow_with_the_shifts_and_an_idle_sync_has_none() {
    let (mut world, [north, south], tablet) = fleet();
    let mut first_contacts = Vec::new();
    for shift in 0..30 {
        let parts = Vec::from_iter((0..20).map(|n| format!("P{shift:02}-{n:02}")));
        parts.iter().for_each(|part| _ = world.order(north, &hold(part)).unwrap());
        world.follow(tablet, &Vec::from_iter(parts.iter().map(String::as_str))).unwrap();
        world.sync(tablet, north).unwrap();
        if [1, 3, 29].contains(&shift) {
            world.restart(south);
            world.run_until_quiet();
            first_contacts.push(world.sync(tablet, south).unwrap().bytes_sent);
        }
    }
    assert!(first_contacts[2] < first_contacts[1] + 20, "{first_contacts:?}");
    world.run_until_quiet();
    world.restart(tablet);
    let idle = world.sync(tablet, south).unwrap();
    assert!(idle.round_trips == 1 && idle.bytes_sent < 250, "{idle:?}");
}
