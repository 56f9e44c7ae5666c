//! A hold that a majority had is met after every change in who counts, however slowly it travels.

use super::*;
use std::collections::BTreeSet;
use twinlaw_history::{Decree, Item};

/// Lets rosters through, and takes minutes over the backlog.
const SLOW_BYTES_PER_MS: u64 = 8;
const FAST_BYTES_PER_MS: u64 = 100_000;

fn name(world: &World, plant: NodeId) -> String {
    world.identity(plant).enrolment().name().to_owned()
}

/// Puts A on hold at the end of a backlog.
fn hold_behind_a_backlog(world: &mut World, plant: NodeId) {
    let mut rng = fastrand::Rng::with_seed(1);
    for index in 0..40 {
        let text: String = std::iter::repeat_with(|| rng.alphanumeric()).take(60_000).collect();
        let step = json!({"kind": "hold", "part": format!("other-{index}"), "ref": "H", "text": text});
        world.order(plant, &json!({"key": index.to_string(), "by": "quality", "steps": [step]}).to_string()).unwrap();
    }
    world.order(plant, &hold("A")).unwrap();
    world.run_for(10_000);
}

/// Four plants that share the line with `mates`. They are started alone, so they take orders while they fetch.
fn enrol_behind_a_slow_line(world: &mut World, peer: NodeId, mates: &[NodeId]) -> [NodeId; 4] {
    let new = ["a", "b", "c", "d"].map(|name| world.enrol(name, Role::Plant));
    link_at(world, &[&new, mates].concat(), SLOW_BYTES_PER_MS);
    for joiner in new {
        world.set_peers(joiner, &[peer]);
        world.config(joiner).start_alone = true;
        world.start(joiner).unwrap();
    }
    new
}

/// Heals all cuts, and sets the rate from every other plant to these.
fn link_at(world: &mut World, side: &[NodeId], bytes_per_ms: u64) {
    for from in world.nodes().filter(|it| !side.contains(it)) {
        side.iter().for_each(|to| world.set_rate(from, *to, bytes_per_ms));
    }
    world.heal();
}

pub(super) fn retire(
    world: &mut World,
    at: NodeId,
    plants: &[NodeId],
    may_force: bool,
) -> Result<BTreeSet<String>, Code> {
    let names = Vec::from_iter(plants.iter().map(|plant| name(world, *plant)));
    let pending = world.begin(at, move |core, reply| core.retire(&names, may_force, reply));
    world.wait(pending).map_err(|error| error.kind())
}

pub(super) fn revoke(world: &mut World, at: NodeId, plants: &[NodeId]) {
    let decree = |plant: &NodeId| Item::Decree(Decree::Revoke { writer: world.identity(*plant).id(), last: None });
    let packs = twinlaw_history::seal_suffix(world.root(), None, plants.iter().map(decree), false).unwrap();
    let mut file = Vec::new();
    packs[0].append_to(&mut file);
    world.import(at, &file).unwrap();
}

/// The side does not release while it is cut off. Once the line is good, every wait ends by itself.
fn assert_meets_the_hold(world: &mut World, side: &[NodeId], release: &serde_json::Value, counted: usize) {
    world.isolate(side);
    assert_ne!(world.read(side[0], "A").unwrap()["status"], "held");
    assert_is_not_released(world, side[0], release);
    link_at(world, side, FAST_BYTES_PER_MS);
    world.run_for(60_000);
    let status = world.status(side[0]).unwrap();
    assert_eq!((status.counted_plants.len(), status.counting_problem), (counted, None));
    assert!(!world.order(side[0], &release.to_string()).unwrap().decision.answer.is_accepted());
}

/// West and east have the hold, and south is cut off.
fn five_plants() -> (World, NodeId, [NodeId; 2], [NodeId; 2], serde_json::Value) {
    let (mut world, west, [a, b, c, d]) = fleet::<4>();
    let release = releasable(&mut world, west, "A");
    world.run_until_quiet();
    world.isolate(&[c, d]);
    world.run_for(10_000);
    hold_behind_a_backlog(&mut world, west);
    (world, west, [a, b], [c, d], release)
}

#[test]
fn plants_that_were_started_alone_count_only_once_they_have_caught_up() {
    let (mut world, plant, _) = fleet::<2>();
    hold_behind_a_backlog(&mut world, plant);
    let new = enrol_behind_a_slow_line(&mut world, plant, &[]);
    world.run_for(15_000);
    let release = releasable(&mut world, new[0], "A");
    assert_meets_the_hold(&mut world, &new, &release, 7);
}

#[test]
fn retired_plants_count_until_those_that_stay_have_caught_up() {
    let (mut world, west, east, south, release) = five_plants();
    east.into_iter().for_each(|plant| world.kill(plant));
    link_at(&mut world, &south, SLOW_BYTES_PER_MS);
    world.run_for(8_000);
    let answer = retire(&mut world, west, &east, false);
    assert_meets_the_hold(&mut world, &south, &release, 3);
    assert_eq!(answer, Err(Code::OutOfTouch));
}

#[test]
fn revoked_plants_count_until_those_that_stay_have_caught_up() {
    let (mut world, _, east, south, release) = five_plants();
    revoke(&mut world, south[0], &east);
    link_at(&mut world, &south, SLOW_BYTES_PER_MS);
    world.run_for(15_000);
    assert_meets_the_hold(&mut world, &south, &release, 3);
}

#[test]
fn a_revocation_of_half_of_a_fleet_is_handed_over_only_by_force() {
    let (mut world, plant, lost) = fleet::<1>();
    revoke(&mut world, plant, &lost);
    world.run_for(10_000);
    assert_eq!(world.status(plant).unwrap().counted_plants.len(), 2);
    assert_eq!(world.found(plant, true).unwrap().plants.len(), 1);

    let (mut world, plant, [_, lost @ ..]) = fleet::<3>();
    revoke(&mut world, plant, &lost);
    world.run_for(10_000);
    assert_eq!(world.status(plant).unwrap().counted_plants.len(), 4, "the other half could end a wiped plant's doubt");
    let release = releasable(&mut world, plant, "A");
    assert!(world.order(plant, &release.to_string()).unwrap().decision.answer.is_accepted());

    let (mut world, plant, lost) = fleet::<2>();
    let release = releasable(&mut world, plant, "A");
    revoke(&mut world, plant, &lost);
    assert_is_not_released(&mut world, plant, &release);
    assert!(world.status(plant).unwrap().counting_problem.unwrap().contains("--force"));
    assert_eq!(retire(&mut world, plant, &lost, false), Err(Code::NoMajority));
    assert_eq!(retire(&mut world, plant, &lost, true).unwrap().len(), 1);
    assert!(world.order(plant, &release.to_string()).unwrap().decision.answer.is_accepted());
}

#[test]
fn a_retirement_just_after_a_split_needs_answers_from_a_majority() {
    let (mut world, plant, [near, _, _, _, closed @ ..]) = fleet::<6>();
    closed.into_iter().for_each(|plant| world.kill(plant));
    world.run_for(10_000);
    world.isolate(&[plant, near]);
    assert_eq!(retire(&mut world, plant, &closed, false), Err(Code::NoMajority));
    assert!(!world.knows_gone(plant, closed[0]));
}

#[test]
fn a_wiped_plant_is_in_doubt_until_it_has_caught_up() {
    let (mut world, wiped, others) = fleet::<6>();
    let release = releasable(&mut world, wiped, "A");
    world.run_until_quiet();
    let mates = keepers_of(&world, wiped)[..3].to_vec();
    world.isolate(&mates);
    hold_behind_a_backlog(&mut world, others.into_iter().find(|it| !mates.contains(it)).unwrap());
    world.wipe(wiped);
    let east = [&mates[..], &[wiped]].concat();
    world.heal();
    world.isolate(&east);
    world.set_peers(wiped, &mates);
    world.start(wiped).unwrap();
    assert!(world.run_until(60_000, |world| is_ready(world, wiped)));
    link_at(&mut world, &east, SLOW_BYTES_PER_MS);
    world.run_for(15_000);
    assert_meets_the_hold(&mut world, &east, &release, 7);
}

#[test]
fn a_plant_does_not_count_beside_its_replacement() {
    for is_retired in [true, false] {
        let (mut world, west, [_, old, a, b]) = fleet::<4>();
        let release = releasable(&mut world, west, "A");
        world.kill(old);
        world.run_for(10_000);
        if is_retired {
            retire(&mut world, west, &[old], false).unwrap();
        }
        let new = world.add_plant(&name(&world, old), &[west]);
        world.run_for(20_000);
        world.start(old).unwrap();
        world.run_for(20_000);
        world.isolate(&[a, b, old]);
        world.order(new, &hold("A")).unwrap();
        assert_meets_the_hold(&mut world, &[a, b, old], &release, 5);
        assert_eq!([old, new].map(|plant| world.status(plant).unwrap().counts), [false, true]);
    }
}

#[test]
fn a_plant_that_was_seen_to_run_twice_counts_on_one_side_at_most_and_again_once_it_runs_once() {
    for stopped in 0..2 {
        let (mut world, west, [mate, original, a, b]) = fleet::<4>();
        let releases = ["A", "B", "C"].map(|part| releasable(&mut world, west, part).to_string());
        let clone = world.clone_node(original);
        world.start(clone).unwrap();
        world.run_for(20_000);
        world.isolate(&[a, b, clone]);
        let sides = [west, a].into_iter().zip(&releases);
        assert_eq!(sides.filter(|(plant, release)| world.order(*plant, release).is_ok()).count(), 1);
        world.kill([original, clone][stopped]);
        world.heal();
        world.run_for(30_000);
        [mate, b].into_iter().for_each(|plant| world.kill(plant));
        world.order(west, &releases[2]).unwrap();
    }
}

#[test]
fn a_fleet_that_goes_over_to_a_longer_list_brings_its_holds() {
    let (mut world, plant, [a, b, c]) = fleet::<3>();
    let release = releasable(&mut world, plant, "A");
    let first = world.add_plant("first", &[]);
    world.add_plant("second", &[first]);
    world.run_until_quiet();
    hold_behind_a_backlog(&mut world, first);
    link_at(&mut world, &[plant, a, b, c], SLOW_BYTES_PER_MS);
    world.set_peers(first, &[plant]);
    world.restart(first);
    world.run_for(15_000);
    assert_eq!(world.status(first).unwrap().joining_awaits.len(), 4);
    link_at(&mut world, &[plant, a, b, c], FAST_BYTES_PER_MS);
    world.run_for(120_000);
    assert!(world.status(first).unwrap().counts);
    assert!(!world.order(plant, &release.to_string()).unwrap().decision.answer.is_accepted());
}

#[test]
fn plants_that_join_fetch_a_hold_that_was_taken_after_they_had_heard_its_plants() {
    let (mut world, plant, [mate, last]) = fleet::<2>();
    world.config(plant).keepers = vec![name(&world, mate)];
    world.restart(plant);
    world.run_until_quiet();
    let new = enrol_behind_a_slow_line(&mut world, plant, &[last]);
    world.isolate(&[last]);
    world.run_for(15_000);
    hold_behind_a_backlog(&mut world, plant);
    assert_eq!(world.status(plant).unwrap().counted_plants.len(), 3);
    new.iter().for_each(|joiner| world.heal_between(*joiner, last));
    world.run_for(8_000);
    assert_eq!(world.status(plant).unwrap().counted_plants.len(), 7);
    let release = releasable(&mut world, new[0], "A");
    assert_meets_the_hold(&mut world, &new, &release, 7);
}

/// The first is cut off with the last copy of a hold, which the second had until it was wiped.
fn last_holder() -> (World, [NodeId; 3], serde_json::Value) {
    let (mut world, holder, [wiped, behind]) = fleet::<2>();
    let release = releasable(&mut world, behind, "A");
    world.run_until_quiet();
    world.isolate(&[behind]);
    world.run_for(20_000);
    assert_eq!(world.order(holder, &hold("A")).unwrap().copies, 2);
    world.wipe(wiped);
    world.heal();
    world.isolate(&[holder]);
    world.set_peers(wiped, &[holder, behind]);
    world.start(wiped).unwrap();
    world.run_for(20_000);
    (world, [holder, wiped, behind], release)
}

#[test]
fn a_wiped_plant_does_not_help_to_retire_the_last_holder() {
    let (mut world, [holder, wiped, behind], release) = last_holder();
    let answer = retire(&mut world, behind, &[holder], false);
    assert_meets_the_hold(&mut world, &[behind, wiped], &release, 3);
    assert_eq!(answer, Err(Code::NoMajority));
}

#[test]
fn a_wiped_plant_does_not_help_to_hand_over_the_last_holder_once_that_is_revoked() {
    let (mut world, [holder, wiped, behind], release) = last_holder();
    revoke(&mut world, behind, &[holder]);
    world.run_for(20_000);
    for plant in [behind, wiped] {
        assert_is_not_released(&mut world, plant, &release);
        assert!(world.status(plant).unwrap().counting_problem.unwrap().contains("--force"));
    }
    assert_eq!(retire(&mut world, behind, &[holder], true).unwrap().len(), 2);
    let release = releasable(&mut world, behind, "B");
    assert!(world.order(behind, &release.to_string()).unwrap().decision.answer.is_accepted());
}

#[test]
fn a_wiped_plant_does_not_help_to_replace_the_last_holder() {
    let (mut world, [holder, wiped, behind], release) = last_holder();
    let new = world.enrol(&name(&world, holder), Role::Plant);
    world.isolate(&[holder]);
    world.set_peers(new, &[behind]);
    world.config(new).start_alone = true;
    world.start(new).unwrap();
    world.run_for(20_000);
    assert_meets_the_hold(&mut world, &[behind, wiped, new], &release, 3);
}

#[test]
fn a_plant_that_has_been_restored_elsewhere_counts_for_no_release_though_no_plant_has_reached_both() {
    let (mut world, west, [mate, original, a, b]) = fleet::<4>();
    let release = releasable(&mut world, west, "A");
    world.run_until_quiet();
    let (copy, backup) = (world.clone_node(original), world.run_backup(original));
    world.kill(original);
    world.restore(copy, &backup);
    world.isolate(&[west]);
    world.set_peers(copy, &[a]);
    world.start(copy).unwrap();
    world.run_for(30_000);
    world.heal();
    world.isolate(&[a, b, copy]);
    world.order(a, &hold("A")).unwrap();
    world.run_for(30_000);
    world.start(original).unwrap();
    assert_is_not_released(&mut world, west, &release);
    assert!(world.status(original).unwrap().counting_problem.is_some());
    let sound = releasable(&mut world, a, "B").to_string();
    assert!(world.order(a, &sound).unwrap().decision.answer.is_accepted());
    assert_meets_the_hold(&mut world, &[west, mate, original], &release, 5);
}

#[test]
fn a_plant_whose_only_keeper_is_cut_off_has_copies_again_once_that_is_back() {
    let (mut world, plant, [near, far]) = fleet::<2>();
    world.kill(near);
    world.run_for(30_000);
    assert_eq!(keepers_of(&world, plant), [far]);
    world.isolate(&[far]);
    world.start(near).unwrap();
    world.run_for(30_000);
    let order = hold("A").replacen('{', r#"{"min_copies":2,"#, 1);
    assert_eq!(world.order(plant, &order).unwrap_err().kind(), Code::TooFewCopies);
    world.heal();
    world.run_for(10_000);
    assert!(world.order(plant, &order).unwrap().copies >= 2);
}

#[test]
fn a_census_hears_a_plant_whose_link_opens_while_it_waits() {
    let (mut world, plant, [slow, late]) = fleet::<2>();
    world.kill(late);
    world.run_for(10_000);
    world.pause(slow, 2_000);
    let census = world.begin(plant, |core, reply| core.census(None, reply));
    world.start(late).unwrap();
    assert_eq!(world.wait(census).unwrap(), [].into());
}

#[test]
fn a_replaced_plant_keeps_no_copy_in_place_of_its_replacement() {
    let (mut world, plant, [old]) = fleet::<1>();
    world.kill(old);
    let new = world.add_plant(&name(&world, old), &[plant]);
    world.found(plant, true).unwrap();
    world.run_for(30_000);
    assert_eq!(world.order(plant, &hold("A")).unwrap().copies, 2);
    world.kill(new);
    world.start(old).unwrap();
    world.run_for(30_000);
    assert_eq!(world.order(plant, &hold("B")).unwrap().copies, 1, "a start would not ask the old plant");
}

#[test]
fn a_plant_that_has_forced_the_others_out_of_a_wiped_fleet_awaits_no_silent_peer() {
    let (mut world, plant, gone) = fleet::<2>();
    releasable(&mut world, plant, "A");
    world.run_until_quiet();
    let tablet = world.add_tablet("tablet", &[]);
    world.set_work_list(tablet, twinlaw_runtime::WorkList::All).unwrap();
    world.sync(tablet, plant).unwrap();
    gone.into_iter().chain([plant]).for_each(|plant| world.wipe(plant));
    world.set_peers(plant, &gone);
    world.config(plant).start_alone = true;
    world.start(plant).unwrap();
    world.sync(tablet, plant).unwrap();
    world.run_for(10_000);
    assert_eq!(retire(&mut world, plant, &gone, true).unwrap().len(), 1);
}

/// Three plants of seven are rebuilt without the others, and one of the three then gets a backup from before that.
fn restored_to_before_a_rebuild() -> (World, [NodeId; 3]) {
    let (mut world, plant, [restored, mate, gone @ ..]) = fleet::<6>();
    let (backup, tablet) = (world.run_backup(restored), world.add_tablet("tablet", &[]));
    gone.into_iter().for_each(|it| _ = world.order(it, &hold(&name(&world, it))).unwrap());
    world.run_until_quiet();
    world.set_work_list(tablet, twinlaw_runtime::WorkList::All).unwrap();
    world.sync(tablet, plant).unwrap();
    world.isolate(&gone);
    [plant, restored, mate].into_iter().for_each(|it| world.wipe(it));
    world.set_peers(plant, &[]);
    world.config(plant).start_alone = true;
    world.start(plant).unwrap();
    world.sync(tablet, plant).unwrap();
    world.run_for(10_000);
    retire(&mut world, plant, &gone, true).unwrap();
    [restored, mate].into_iter().for_each(|it| world.start(it).unwrap());
    world.run_for(30_000);
    assert!(world.status(restored).unwrap().counts);
    world.restore(restored, &backup);
    world.start(restored).unwrap();
    world.run_for(30_000);
    (world, [plant, restored, mate])
}

#[test]
fn a_backup_from_before_a_rebuild_stops_no_release() {
    let (mut world, plants) = restored_to_before_a_rebuild();
    for (plant, part) in plants.into_iter().zip(["A", "B", "C"]) {
        let release = releasable(&mut world, plant, part).to_string();
        assert!(world.order(plant, &release).unwrap().decision.answer.is_accepted());
    }
}

#[test]
fn plants_that_a_rebuild_has_left_out_bring_back_the_list_of_its_backups() {
    let (mut world, rebuilt) = restored_to_before_a_rebuild();
    let release = releasable(&mut world, rebuilt[0], "A");
    let left_out = world.nodes().find(|it| !rebuilt.contains(it)).unwrap();
    hold_behind_a_backlog(&mut world, left_out);
    link_at(&mut world, &rebuilt, SLOW_BYTES_PER_MS);
    world.run_for(15_000);
    assert_meets_the_hold(&mut world, &rebuilt, &release, 7);
}

#[test]
fn an_image_that_is_first_started_in_a_split_counts_for_no_release() {
    let (mut world, west, [original, east]) = fleet::<2>();
    let release = releasable(&mut world, west, "A").to_string();
    world.run_until_quiet();
    let image = world.clone_node(original);
    world.isolate(&[image, east]);
    world.order(west, &hold("A")).unwrap();
    world.run_for(30_000);
    world.config(image).start_alone = true;
    world.start(image).unwrap();
    assert!(world.order(east, &release).is_err(), "released over a hold");
}

#[test]
fn an_image_that_starts_beside_its_keepers_in_a_split_counts_for_no_release() {
    let (mut world, original, others) = fleet::<6>();
    let release = releasable(&mut world, original, "A");
    world.run_until_quiet();
    let image = world.clone_node(original);
    let east = [&[image], &keepers_of(&world, original)[..3]].concat();
    world.isolate(&east);
    world.order(others.into_iter().find(|it| !east.contains(it)).unwrap(), &hold("A")).unwrap();
    world.start(image).unwrap();
    assert!(world.run_until(60_000, |world| is_ready(world, image)));
    east[..2].iter().for_each(|plant| assert_is_not_released(&mut world, *plant, &release));
    assert!(world.status(image).unwrap().counting_problem.unwrap().contains("retire"));
}

#[test]
fn three_plants_of_five_go_on_releasing_after_a_restart() {
    let (mut world, plant, [mate, _, lost @ ..]) = fleet::<4>();
    let release = releasable(&mut world, plant, "A");
    lost.into_iter().for_each(|plant| world.kill(plant));
    world.run_for(30_000);
    world.restart(mate);
    assert!(world.order(plant, &release.to_string()).unwrap().decision.answer.is_accepted());
}

/// A limit: the restart has the bytes of an image that is started beside its keepers in a split.
#[test]
#[should_panic(expected = "a majority goes on unaided")]
fn four_plants_of_seven_go_on_releasing_after_a_restart() {
    let (mut world, plant, _) = fleet::<6>();
    let release = releasable(&mut world, plant, "A");
    let keepers = keepers_of(&world, plant);
    world.isolate(&[&[plant], &keepers[..3]].concat());
    world.run_for(30_000);
    world.restart(plant);
    assert!(world.run_until(60_000, |world| is_ready(world, plant)));
    assert!(world.order(plant, &release.to_string()).is_ok(), "a majority goes on unaided");
}

/// The image and its side have the bytes of the four plants in the test above.
#[test]
fn an_image_of_a_plant_that_has_changed_sides_counts_for_no_release() {
    let (mut world, original, others) = fleet::<6>();
    let release = releasable(&mut world, original, "A");
    let keepers = keepers_of(&world, original)[..3].to_vec();
    world.isolate(&[&[original], &keepers[..]].concat());
    world.run_for(30_000);
    let image = world.clone_node(original);
    world.isolate(&[&[image], &keepers[..]].concat());
    let west = Vec::from_iter(others.into_iter().filter(|it| !keepers.contains(it)));
    west.iter().for_each(|plant| world.heal_between(original, *plant));
    world.order(west[0], &hold("A")).unwrap();
    world.start(image).unwrap();
    world.run_for(60_000);
    assert_eq!(world.read(original, "A").unwrap()["status"], "held");
    assert_is_not_released(&mut world, image, &release);
}

#[test]
fn a_bare_majority_that_has_restarted_releases_once_it_has_retired_a_plant() {
    let (mut world, plant, [mate, dead]) = fleet::<2>();
    let release = releasable(&mut world, plant, "A");
    world.kill(dead);
    world.config(mate).start_alone = true;
    world.restart(mate);
    assert_is_not_released(&mut world, plant, &release);
    retire(&mut world, plant, &[dead], false).unwrap();
    assert!(world.order(plant, &release.to_string()).unwrap().decision.answer.is_accepted());
}

#[test]
fn an_old_plant_adds_nothing_to_a_holds_majority_once_its_replacement_has_entered() {
    let (mut world, plant, [mate, old, _, last]) = fleet::<4>();
    let new = world.enrol(&name(&world, old), Role::Plant);
    world.set_distance(new, last, 500);
    world.set_peers(new, &[plant]);
    world.start(new).unwrap();
    for awaits_only_last in [true, false, true] {
        let is_there = |_| {
            world.run_for(1);
            (world.status(new).unwrap().joining_awaits == [name(&world, last)].into()) == awaits_only_last
        };
        assert!((0..30_000).any(is_there));
    }
    world.isolate(&[plant, mate, old]);
    assert!(
        world.order(plant, &hold("A")).unwrap().copies < 3,
        "the replacement's side is a majority without the hold"
    );
    let sure = hold("B").replacen('{', r#"{"min_copies":3,"min_sites":1,"#, 1);
    assert_eq!(world.order(plant, &sure).unwrap_err().kind(), Code::TooFewCopies);
    assert!(!world.status(old).unwrap().counts);
}

#[test]
fn a_carrier_asks_for_no_assurance_that_the_last_plant_cannot_give() {
    let (mut world, plant, closed) = fleet::<1>();
    let [writer, carrier] = ["writer", "carrier"].map(|name| world.add_tablet(name, &[]));
    world.record(writer, r#"{"kind":"count","part":"A","counter":"cycles","delta":1}"#).unwrap();
    world.sync(writer, carrier).unwrap();
    world.sync(carrier, plant).unwrap();
    world.run_for(30_000);
    world.kill(closed[0]);
    world.run_for(10_000);
    retire(&mut world, plant, &closed, true).unwrap();
    world.sync(carrier, plant).unwrap();
    assert_eq!(world.sync(carrier, plant).unwrap().round_trips, 1, "an empty sync takes one round trip");
}
