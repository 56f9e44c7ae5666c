//! The survivors of a split, when the other side is lost and its eras have no certificate.

use crate::eras::{archive, await_ready, fleet, run_for, work};
use crate::eras_and_revoking::{refusal, retire};
use crate::split_fleet::{hold, lose_disk};
use crate::stray_lines::{remove, swell};
use twinlaw_archive::Archive;
use twinlaw_runtime::Code;
use twinlaw_sim::{NodeId, World};

const RELEASE: &str = r#"{"key":"r","by":"quality","steps":[{"kind":"release","part":"B-0"}]}"#;

/// Seven plants. The last three have held `B-0` and so on in eras of their own, and are dead.
fn with_a_lost_side() -> (World, [NodeId; 4], [NodeId; 3]) {
    let (mut world, [kept @ .., a, b, c]) = fleet::<7>();
    work(&mut world, kept[0], "A", 10);
    world.isolate(&kept);
    world.run_for(20_000);
    work(&mut world, kept[0], "C", 60);
    work(&mut world, a, "B", 20);
    lose(&mut world, &[a, b, c]);
    (world, kept, [a, b, c])
}

fn lose(world: &mut World, plants: &[NodeId]) {
    plants.iter().for_each(|plant| world.kill(*plant));
    remove(world, |name| name.starts_with("lines/"));
}

#[track_caller]
fn assert_held(world: &World, plants: &[NodeId], part: &str) {
    plants.iter().for_each(|plant| assert_eq!(world.read(*plant, part).unwrap()["status"], "held"));
}

#[track_caller]
fn assert_in_doubt(world: &mut World, plant: NodeId) {
    assert_eq!(world.read(plant, "A-0").unwrap_err().kind(), Code::ArchiveStalled);
    assert_eq!(world.order(plant, RELEASE).unwrap_err().kind(), Code::ArchiveStalled);
    assert!(refusal(world, plant).is_some());
}

#[test]
fn a_survivor_of_a_split_finds_the_other_sides_line_with_no_certificate() {
    let (mut world, kept, lost) = with_a_lost_side();
    retire(&mut world, kept[0], &lost);
    assert_held(&world, &kept[..1], "B-0");
    run_for(&mut world, 5_000);
    assert_held(&world, &kept, "B-0");
}

#[test]
fn a_retirement_that_awaits_its_search_is_answered_before_the_plant_restarts_for_a_leap() {
    let (mut world, [plant, ..], lost) = with_a_lost_side();
    world.run_for(20_000);
    let latest = archive(&mut world, plant).manifest.unwrap();
    let latest = Archive::new(vec![world.places()[0].clone()]).manifest(latest).unwrap();
    world.cut_off_from_archive(plant, true);
    let names = lost.map(|it| world.identity(it).enrolment().name().to_owned());
    let retiring = world.begin(plant, move |core, reply| core.retire(&names, true, reply));
    world.run_for(2_000);
    assert!(retiring.poll().is_none());
    world.replica(plant).store().request_leap(&latest).unwrap();
    // A real node lets its requests finish for five seconds.
    world.run_for(1_000);
    assert_eq!(retiring.poll().expect("it is answered").unwrap().len(), 4);
}

#[test]
fn each_survivor_takes_only_holds_until_it_has_searched_and_no_restart_changes_that() {
    let (mut world, kept @ [first, .., last], lost) = with_a_lost_side();
    kept.iter().for_each(|plant| world.cut_off_from_archive(*plant, true));
    retire(&mut world, first, &lost);
    world.restart(last);
    await_ready(&mut world, last);
    for plant in [first, last] {
        assert_in_doubt(&mut world, plant);
        world.order(plant, &hold(&format!("NEW-{plant}"))).unwrap();
    }
    kept.iter().for_each(|plant| world.cut_off_from_archive(*plant, false));
    run_for(&mut world, 30_000);
    assert_held(&world, &kept, "B-0");

    world.cut_off_from_archive(last, true);
    world.restart(last);
    await_ready(&mut world, last);
    assert_eq!(world.replica(last).require_no_doubt().ok(), Some(()));
}

#[test]
fn a_release_that_waits_for_the_lost_plants_is_not_let_through_by_their_retirement() {
    let (mut world, [kept, lost @ ..]) = fleet::<4>();
    work(&mut world, kept, "A", 10);
    lose(&mut world, &lost);
    world.cut_off_from_archive(kept, true);
    world.run_for(10_000);
    let release = world.begin_order(kept, RELEASE);
    retire(&mut world, kept, &lost);
    assert_eq!(world.wait(release).unwrap_err().kind(), Code::ArchiveStalled);
}

#[test]
fn two_sides_that_force_each_other_out_need_no_three_plants_for_a_line() {
    let (mut world, [kept, lost]) = fleet::<2>();
    work(&mut world, kept, "A", 10);
    let certificates = Vec::from_iter(world.places().iter().map(|place| place.objects()));
    world.isolate(&[kept]);
    world.cut_off_from_archive(kept, true);
    world.run_for(20_000);
    world.found(lost, true).unwrap();
    work(&mut world, lost, "B", 20);
    lose(&mut world, &[lost]);
    for (place, before) in world.places().iter().zip(certificates) {
        place.edit(|all| {
            all.retain(|name, _| !name.starts_with("eras/"));
            all.extend(before);
        });
    }
    world.found(kept, true).unwrap();
    assert_in_doubt(&mut world, kept);
    world.cut_off_from_archive(kept, false);
    run_for(&mut world, 10_000);
    assert_held(&world, &[kept], "B-0");
}

#[test]
fn a_census_searches_for_the_eras_of_the_plants_that_it_has_not_heard() {
    let (mut world, [kept, ..], _) = with_a_lost_side();
    assert_eq!(refusal(&mut world, kept), None);
    assert_held(&world, &[kept], "B-0");
}

#[test]
fn a_search_that_outlasts_its_census_counts_for_the_next() {
    let (mut world, [kept, ..], _) = with_a_lost_side();
    swell(&world, 60_000);
    world.slow_down(kept, 3_000);
    let reads = |world: &World| world.places().iter().map(|place| place.reads()).sum::<u64>();
    assert!(refusal(&mut world, kept).is_some());
    while archive(&mut world, kept).lacks.is_some() {
        assert!(world.now_ms() < 900_000);
        run_for(&mut world, 1_000);
    }
    // At such a slow plant, two rounds with no search may outlast a census too. So the reads show that no search is made.
    world.slow_down(kept, 0);
    let before = reads(&world);
    assert_eq!(refusal(&mut world, kept), None);
    assert!(before > 60_000 && reads(&world) - before < 4_000, "{before} reads, and then {}", reads(&world));
    assert_held(&world, &[kept], "B-0");
}

#[test]
fn a_census_searches_for_what_retired_plants_have_written_since() {
    let (mut world, [kept @ .., a, b, c]) = fleet::<7>();
    work(&mut world, kept[0], "A", 10);
    world.isolate(&kept);
    world.run_for(20_000);
    work(&mut world, kept[0], "C", 60);
    let names = [4, 5, 6].map(|index| format!("plant-{index}"));
    let retiring = world.begin(kept[0], move |core, reply| core.retire(&names, false, reply));
    world.wait(retiring).unwrap();
    run_for(&mut world, 5_000);
    kept.iter().for_each(|plant| world.cut_off_from_archive(*plant, true));
    work(&mut world, a, "B", 20);
    lose(&mut world, &[a, b, c]);
    kept.iter().for_each(|plant| world.cut_off_from_archive(*plant, false));
    assert_eq!(refusal(&mut world, kept[0]), None);
    assert_held(&world, &kept[..1], "B-0");
}

#[test]
fn a_side_that_comes_back_with_empty_disks_gets_its_line_merged() {
    let (mut world, kept, lost) = with_a_lost_side();
    world.heal();
    lost.iter().for_each(|plant| lose_disk(&mut world, *plant));
    run_for(&mut world, 60_000);
    assert_held(&world, &[&kept[..], &lost].concat(), "B-0");
}

#[test]
fn an_era_that_one_lost_plant_wrote_and_nobody_attested_is_merged() {
    let (mut world, plants) = fleet::<4>();
    work(&mut world, plants[0], "A", 10);
    // Each plant in turn is cut off and held busy, until it is the writer's turn.
    let wrote_alone = |lost: &NodeId| {
        let objects = world.places()[0].objects().len();
        world.isolate(&[*lost]);
        let holds = Vec::from_iter((0..20).map(|it| world.begin_order(*lost, &hold(&format!("B-{lost}-{it}")))));
        world.run_for(3_000);
        drop(holds);
        let has_written = world.places()[0].objects().len() > objects;
        if !has_written {
            world.heal();
            run_for(&mut world, 30_000);
        }
        has_written
    };
    let lost = plants.into_iter().find(wrote_alone).expect("some plant is the writer");
    let kept = Vec::from_iter(plants.into_iter().filter(|plant| *plant != lost));
    retire(&mut world, kept[0], &[lost]);
    run_for(&mut world, 5_000);
    assert_held(&world, &kept, &format!("B-{lost}-0"));
}

#[test]
fn an_ordinary_retirement_waits_for_no_archive_and_only_revoke_waits_for_its_search() {
    let (mut world, [kept @ .., lost]) = fleet::<4>();
    work(&mut world, kept[0], "A", 10);
    kept.iter().for_each(|plant| world.cut_off_from_archive(*plant, true));
    let began_ms = world.now_ms();
    retire(&mut world, kept[0], &[lost]);
    assert!(world.now_ms() < began_ms + 21_000, "`retire` first lets 20 s pass");
    assert!(world.replica(kept[0]).require_no_doubt().is_ok() && refusal(&mut world, kept[0]).is_some());
    world.cut_off_from_archive(kept[0], false);
    assert_eq!(refusal(&mut world, kept[0]), None);
}
