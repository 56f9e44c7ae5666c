//! Several faults at once, each time around a hold that a majority has.

use super::handover::{retire, revoke};
use super::*;

/// Has these plants take a hold on A.
fn hold_at(world: &mut World, holders: &[NodeId]) {
    world.order(holders[0], &hold("A")).unwrap();
    world.run_for(30_000);
    holders.iter().for_each(|plant| assert_eq!(world.read(*plant, "A").unwrap()["status"], "held"));
}

fn assert_is_withheld(world: &mut World, plant: NodeId, release: &serde_json::Value) {
    world.run_for(30_000);
    let answer = world.order(plant, &release.to_string());
    assert!(!answer.is_ok_and(|it| it.decision.answer.is_accepted()), "released over a hold");
}

/// A limit: each side sees one plant that went away and came back.
#[test]
#[should_panic(expected = "released over a hold")]
fn a_plant_and_its_image_that_were_linked_to_the_fleet_in_turn_count_once() {
    let (mut world, original, [a, b, c, d, e, f]) = fleet::<6>();
    let release = releasable(&mut world, a, "A");
    world.run_until_quiet();
    let image = world.clone_node(original);
    world.isolate(&[original]);
    world.run_for(30_000);
    world.start(image).unwrap();
    world.run_for(30_000);
    world.isolate(&[image, a, b, c]);
    world.run_for(30_000);
    [d, e, f].into_iter().for_each(|plant| world.heal_between(original, plant));
    hold_at(&mut world, &[d, e, f, original]);
    assert_is_withheld(&mut world, a, &release);
}

/// A limit: the side has the bytes of a restart beside a dead plant.
#[test]
#[should_panic(expected = "released over a hold")]
fn an_image_that_starts_beside_its_keeper_in_a_small_fleet_counts_for_no_release() {
    let (mut world, east, [original, west]) = fleet::<2>();
    let release = releasable(&mut world, east, "A");
    world.run_until_quiet();
    world.isolate(&[west]);
    world.run_for(30_000);
    let image = world.clone_node(original);
    world.isolate(&[image, east]);
    world.heal_between(original, west);
    hold_at(&mut world, &[west, original]);
    world.start(image).unwrap();
    assert_is_withheld(&mut world, east, &release);
}

/// A limit: the side has the bytes of a power cut at three plants, from which one returns.
#[test]
#[should_panic(expected = "released over a hold")]
fn an_image_of_a_running_plant_helps_to_retire_no_holder() {
    let (mut world, east, [mate, original, a, b]) = fleet::<4>();
    let release = releasable(&mut world, east, "A");
    world.run_until_quiet();
    let image = world.clone_node(original);
    world.isolate(&[image, east, mate]);
    hold_at(&mut world, &[a, b, original]);
    [a, b].into_iter().for_each(|plant| world.kill(plant));
    world.start(image).unwrap();
    world.run_for(10_000);
    _ = retire(&mut world, east, &[a, b], false);
    assert_is_withheld(&mut world, east, &release);
}

#[test]
fn a_wiped_plant_does_not_release_with_one_that_has_left_unawares() {
    let (mut world, plant, [left]) = fleet::<1>();
    let release = releasable(&mut world, plant, "A");
    world.run_until_quiet();
    world.kill(left);
    revoke(&mut world, plant, &[left]);
    world.found(plant, true).unwrap();
    let [a, b] = ["a", "b"].map(|name| world.add_plant(name, &[plant]));
    world.run_for(30_000);
    assert!([a, b].into_iter().all(|it| world.status(it).unwrap().counts));
    hold_at(&mut world, &[a, b, plant]);
    world.isolate(&[plant, left]);
    world.wipe(plant);
    [left, plant].into_iter().for_each(|it| world.start(it).unwrap());
    assert_is_withheld(&mut world, plant, &release);
}

/// A limit: the plant has the bytes of a fleet of one that has restarted.
#[test]
#[should_panic(expected = "released over a hold")]
fn a_snapshot_of_a_founder_that_was_alone_does_not_release() {
    let mut world = World::new(1);
    let founder = world.add_plant("founder", &[]);
    let release = releasable(&mut world, founder, "A");
    world.run_until_quiet();
    let snapshot = world.backup(founder);
    let [a, b] = ["a", "b"].map(|name| world.add_plant(name, &[founder]));
    world.run_until_quiet();
    hold_at(&mut world, &[a, b, founder]);
    world.isolate(&[founder]);
    world.restore(founder, &snapshot);
    world.start(founder).unwrap();
    assert_is_withheld(&mut world, founder, &release);
}
