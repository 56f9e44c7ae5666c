//! When `revoke` is refused for the sake of the archives.

use crate::eras::{archive, await_ready, fleet, fleet_with, work};
use twinlaw_runtime::Archiving;
use twinlaw_runtime::folder::Archived;
use twinlaw_sim::{NodeId, World};

/// It asks as `revoke` does: a census, and then the status.
pub fn refusal(world: &mut World, plant: NodeId) -> Option<String> {
    let census = world.begin(plant, |core, reply| core.census(None, reply));
    world.wait(census).unwrap();
    let status = world.status(plant).unwrap();
    status.unasked_archives.or(status.archive.and_then(|it| it.lacks))
}

#[track_caller]
fn assert_refuses(world: &mut World, plant: NodeId, why: &str) {
    let refusal = refusal(world, plant);
    assert!(refusal.as_ref().is_some_and(|it| it.contains(why)), "{refusal:?}");
}

fn restart_with(world: &mut World, plant: NodeId, places: &[usize]) {
    world.options(plant).archive = None;
    world.give_archive(plant, places, Archiving { budget_bytes: 64 << 10, ..Archiving::default() });
    world.restart(plant);
    world.run_for(20_000);
}

pub fn retire(world: &mut World, plant: NodeId, gone: &[NodeId]) {
    gone.iter().for_each(|it| world.kill(*it));
    world.run_for(20_000);
    let names = Vec::from_iter(gone.iter().map(|it| world.identity(*it).enrolment().name().to_owned()));
    let retiring = world.begin(plant, move |core, reply| core.retire(&names, true, reply));
    world.wait(retiring).unwrap();
}

#[test]
fn each_archive_must_answer_the_census_itself() {
    let (mut world, plants @ [first, ..]) = fleet::<3>();
    work(&mut world, first, "A", 5);
    assert_eq!(plants.map(|plant| refusal(&mut world, plant)), [None, None, None]);
    world.hang_place(1, true);
    assert_refuses(&mut world, first, "not every archive answers");
    world.hang_place(1, false);
    assert_eq!(refusal(&mut world, first), None);
    let share = world.places()[0].edit(std::mem::take);
    assert_refuses(&mut world, first, "no sound file `id`");
    world.places()[0].edit(|objects| *objects = share);
    assert_eq!(refusal(&mut world, first), None);
}

#[test]
fn a_fleets_only_plant_that_may_be_put_back_knows_that_its_archives_may_have_more() {
    let (mut world, [plant]) = fleet_with(&[0, 1], 1 << 20);
    work(&mut world, plant, "A", 5);
    world.cut_off_from_archive(plant, true);
    world.restart(plant);
    world.run_for(40_000);
    assert_refuses(&mut world, plant, "not every archive answers");
}

#[test]
fn a_survivor_says_that_it_lacks_eras_until_it_has_merged_them() {
    let (mut world, [lost @ .., survivor]) = fleet::<4>();
    work(&mut world, lost[0], "A", 5);
    assert_eq!(refusal(&mut world, survivor), None);
    world.isolate(&[survivor]);
    world.run_for(20_000);
    work(&mut world, lost[0], "B", 10);
    lost.iter().for_each(|plant| world.kill(*plant));
    assert_refuses(&mut world, survivor, "lacks era");
    world.cut_off_from_archive(survivor, true);
    assert_refuses(&mut world, survivor, "not every archive answers");
    world.cut_off_from_archive(survivor, false);
    world.config(survivor).start_alone = true;
    world.restart(survivor);
    await_ready(&mut world, survivor);
    assert_eq!(refusal(&mut world, survivor), None);
    assert_eq!(world.read(survivor, "B-0").unwrap()["status"], "held");
}

#[test]
fn a_plant_that_has_heard_of_an_era_refuses_while_it_has_no_archive_and_founds_none() {
    let (mut world, plants @ [bare, others @ ..]) = fleet_with::<4>(&[], 8 << 30);
    for plant in others {
        world.give_archive(plant, &[0, 1], Archiving { budget_bytes: 1 << 20, ..Archiving::default() });
        world.restart(plant);
        world.run_for(20_000);
    }
    work(&mut world, others[0], "A", 100);
    assert!(archive(&mut world, others[0]).era > 0);
    assert_refuses(&mut world, bare, "cannot ask the archives of plant-1");
    plants.iter().rev().for_each(|plant| restart_with(&mut world, *plant, &[]));
    plants.iter().for_each(|plant| assert_refuses(&mut world, *plant, "has made eras"));
    restart_with(&mut world, bare, &[2, 3]);
    assert_refuses(&mut world, bare, "no sound file `id`");
    restart_with(&mut world, bare, &[0, 1]);
    assert_eq!(refusal(&mut world, bare), None);
}

#[test]
fn a_plant_that_never_met_an_archive_refuses_once_enough_plants_to_make_an_era_are_lost() {
    let (mut world, [lost @ .., survivor]) = fleet_with::<4>(&[], 8 << 30);
    assert_eq!(refusal(&mut world, survivor), None);
    world.isolate(&[survivor]);
    lost.iter().for_each(|plant| restart_with(&mut world, *plant, &[0, 1]));
    work(&mut world, lost[0], "A", 10);
    assert!(archive(&mut world, lost[0]).era > 0);
    retire(&mut world, survivor, &lost);
    assert_refuses(&mut world, survivor, "could have made eras");
    restart_with(&mut world, survivor, &[2, 3]);
    assert_refuses(&mut world, survivor, "archive accept");
    let unused = world.places()[2..].iter().map(|place| place.clone() as _).collect();
    Archived::accept(unused, world.root().fleet()).unwrap();
    assert_eq!(refusal(&mut world, survivor), None);
}

#[test]
fn a_plant_that_tried_an_archive_is_no_reason_to_refuse_once_it_is_retired() {
    let (mut world, [plant, _, _, tried]) = fleet_with::<4>(&[], 8 << 30);
    restart_with(&mut world, tried, &[0, 1]);
    assert_refuses(&mut world, plant, "cannot ask the archives of plant-3");
    retire(&mut world, plant, &[tried]);
    assert_eq!(refusal(&mut world, plant), None);
}

/// A limit: this plant has the same bytes as one whose fleet never had an archive. See journal/revoking-beside-archives.md.
#[test]
#[should_panic(expected = "the archives have more")]
fn a_fleet_that_lost_every_disk_and_has_no_archive_option_knows_of_its_eras() {
    let (mut world, [plant]) = fleet();
    work(&mut world, plant, "A", 10);
    assert!(archive(&mut world, plant).era > 0);
    world.wipe(plant);
    world.options(plant).archive = None;
    world.config(plant).start_alone = true;
    world.start(plant).unwrap();
    await_ready(&mut world, plant);
    assert!(refusal(&mut world, plant).is_some(), "the archives have more");
}
