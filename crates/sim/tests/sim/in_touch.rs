//! No plant releases a part blind.

mod counting;
mod handover;
mod missed;
mod restored;
mod seats;

use crate::keepers::{fleet, hold, is_ready};
use serde_json::json;
use twinlaw_history::Role;
use twinlaw_runtime::{Code, Contents};
use twinlaw_sim::{NodeId, World};

/// Makes a part that can be released, and returns the order that does it.
fn releasable(world: &mut World, plant: NodeId, part: &str) -> serde_json::Value {
    let revise = json!({"kind": "revise", "part": part, "revision": "1", "characteristics": []});
    world
        .order(plant, &json!({"key": format!("plan-{part}"), "by": "quality", "steps": [revise]}).to_string())
        .unwrap();
    json!({"key": format!("release-{part}"), "by": "quality", "steps": [{"kind": "release", "part": part}]})
}

#[test]
fn a_plant_that_is_cut_off_refuses_only_releases_and_those_only_unless_they_allow_it() {
    let (mut world, plant, [near, ..]) = fleet::<4>();
    let [mut release, done] = ["A", "B"].map(|part| releasable(&mut world, plant, part));
    let first = world.order(plant, &done.to_string()).unwrap();
    world.isolate(&[plant, near]);
    world.run_for(10_000);
    let (began_ms, pending) = (world.now_ms(), world.begin_order(plant, &release.to_string()));
    world.order(plant, &hold("C")).unwrap();
    assert_eq!(world.order(plant, &done.to_string()).unwrap().decision, first.decision, "a retry has its receipt");
    assert!(world.now_ms() < began_ms + 1_000);
    let refusal = world.wait(pending).unwrap_err();
    assert_eq!((refusal.kind(), (world.now_ms() - began_ms) / 1_000), (Code::OutOfTouch, 30));
    assert!(refusal.detail().contains("other-1, other-2, other-3"), "{refusal}");
    assert_eq!(world.status(plant).unwrap().out_of_touch_with.len(), 3);
    release["allow_stale"] = true.into();
    assert!(world.order(plant, &release.to_string()).unwrap().decision.answer.is_accepted());
}

#[test]
fn a_retried_release_soon_has_its_receipt_at_a_plant_that_has_only_just_been_cut_off() {
    let (mut world, plant, _) = fleet::<4>();
    let release = releasable(&mut world, plant, "A").to_string();
    let first = world.order(plant, &release).unwrap();
    world.isolate(&[plant]);
    let began_ms = world.now_ms();
    assert_eq!(world.order(plant, &release).unwrap().decision, first.decision);
    assert!(world.now_ms() < began_ms + 1_000);
}

#[test]
fn a_release_that_came_before_or_during_a_pause_meets_the_hold_that_the_fleet_took_meanwhile() {
    for lead_ms in 0..12 {
        let (mut world, plant, [other, ..]) = fleet::<4>();
        let release = releasable(&mut world, plant, "A");
        world.run_for(1_000);
        let entries = world.replica(plant).entries();
        let pending = world.begin_order(plant, &release.to_string());
        world.run_for(lead_ms);
        let was_committed = world.replica(plant).entries() > entries;
        world.pause(plant, 20_000);
        world.run_for(8_000);
        world.order(other, &hold("A")).unwrap();
        let answer = world.wait(pending).unwrap();
        assert_eq!((answer.decision.answer.is_accepted(), answer.waited_for_touch), (was_committed, !was_committed));
    }
}

#[test]
fn with_no_fault_or_with_under_half_of_the_plants_dead_no_release_waits() {
    let (mut world, plant, others) = fleet::<7>();
    for index in 0..200 {
        if index == 100 {
            others[..3].iter().for_each(|other| world.crash(*other));
        }
        world.begin_order(others[4 + index % 3], &hold(&format!("H{index}")));
        let release = releasable(&mut world, plant, &format!("P{index}"));
        assert!(!world.order(plant, &release.to_string()).unwrap().waited_for_touch, "{index}");
        world.run_for(130);
    }
}

#[test]
fn a_retired_plant_does_not_count_after_a_restart_or_a_wipe_until_it_is_linked_again() {
    let (mut world, plant, [near, first, second, third, mate]) = fleet::<5>();
    let retire = |world: &mut World, name: &str| {
        let names = [name.to_owned()];
        let pending = world.begin(near, move |core, reply| core.retire(&names, true, reply));
        world.wait(pending).map(|counted| counted.len()).map_err(|error| error.kind())
    };
    assert_eq!([retire(&mut world, "other-1"), retire(&mut world, "nobody")], [Err(Code::BadInput); 2]);
    [first, second, third].into_iter().for_each(|other| world.kill(other));
    world.run_for(6_000);
    assert!(!world.status(plant).unwrap().out_of_touch_with.is_empty());
    assert_eq!(["other-1", "other-2", "other-3"].map(|name| retire(&mut world, name)), [Ok(5), Ok(4), Ok(3)]);
    world.run_for(3_000);
    world.restart(near);
    world.run_for(5_000);
    world.wipe(plant);
    world.set_peers(plant, &[near]);
    world.start(plant).unwrap();
    world.run_for(10_000);
    let release = releasable(&mut world, plant, "A");
    assert!(!world.order(plant, &release.to_string()).unwrap().waited_for_touch);

    [first, second, third].into_iter().for_each(|other| world.start(other).unwrap());
    world.run_until_quiet();
    world.isolate(&[plant, near, mate]);
    world.run_for(6_000);
    assert_eq!(world.status(plant).unwrap().out_of_touch_with.len(), 3);
}

/// A file with the ticks of these orders.
fn file_of(world: &mut World, plant: NodeId, orders: &[String]) -> Vec<u8> {
    let (before, mut file) = (world.replica(plant).frontier().unwrap(), Vec::new());
    orders.iter().for_each(|order| drop(world.order(plant, order).unwrap()));
    twinlaw_runtime::write_suffix(world.replica(plant), &Contents::Beyond(before), &mut file).unwrap();
    file
}

/// Three plants are cut off from each other. `share` has the first put A on hold, and gives that to the second in a
/// form that it cannot admit. The third is then asked to release A, and meets only the second.
fn assert_release_meets_hold(share: impl Fn(&mut World, [NodeId; 3])) {
    let (mut world, plant, [writer, holder]) = fleet::<2>();
    let release = releasable(&mut world, plant, "A");
    world.run_until_quiet();
    [writer, holder].into_iter().for_each(|other| world.isolate(&[other]));
    world.run_for(10_000);
    world.order(writer, &hold("gap")).unwrap();
    share(&mut world, [writer, holder, plant]);
    world.run_for(10_000);
    assert_ne!(world.read(holder, "A").unwrap()["status"], "held");
    let pending = world.begin_order(plant, &release.to_string());
    world.heal_between(plant, holder);
    assert_eq!(world.wait(pending).map(drop).map_err(|error| error.kind()), Err(Code::Deferred));

    let release = releasable(&mut world, plant, "B");
    let answer = world.order(plant, &release.to_string()).unwrap();
    assert!(answer.decision.answer.is_accepted() && !answer.waited_for_touch, "the hold stops only its own part");
}

#[test]
fn a_release_meets_a_hold_that_another_plant_has_only_behind_a_gap() {
    assert_release_meets_hold(|world, [writer, holder, _]| {
        let file = file_of(world, writer, &[hold("A")]);
        world.import(holder, &file).unwrap_err();
    });
}

#[test]
fn a_release_meets_a_shelved_hold_though_both_plants_have_the_tick_after_it() {
    assert_release_meets_hold(|world, [writer, holder, plant]| {
        let files = ["A", "later"].map(|part| file_of(world, writer, &[hold(part)]));
        for (node, file) in [(holder, &files[0]), (holder, &files[1]), (plant, &files[1])] {
            world.import(node, file).unwrap_err();
        }
    });
}

#[test]
fn a_release_meets_a_hold_that_another_plant_has_only_in_a_file_of_several_ticks() {
    assert_release_meets_hold(|world, [writer, holder, _]| {
        let file = file_of(world, writer, &[hold("A"), hold("later")]);
        world.import(holder, &file).unwrap_err();
    });
}

#[test]
fn a_release_meets_a_hold_that_another_plant_has_only_from_a_tablets_lane() {
    assert_release_meets_hold(|world, [writer, holder, _]| {
        let tablet = world.add_tablet("tablet", &[]);
        world.follow(tablet, &["A"]).unwrap();
        for index in 0..50 {
            let step = json!({"kind": "hold", "part": "A", "ref": format!("H-{index}"), "text": "check"});
            world
                .order(writer, &json!({"key": index.to_string(), "by": "quality", "steps": [step]}).to_string())
                .unwrap();
        }
        [writer, holder].into_iter().for_each(|plant| drop(world.sync(tablet, plant).unwrap()));
        // The lane now takes seconds to copy.
        world.timing.bytes_per_ms = 10;
    });
}

/// A tick whose runs are all in the log is copied to no other plant, so none may wait for it.
#[test]
fn a_plant_stays_in_touch_with_those_that_have_shelved_a_tick_which_was_adopted() {
    let (mut world, plant, [writer, holder]) = fleet::<2>();
    let image = world.backup(plant);
    world.isolate(&[writer]);
    world.run_for(10_000);
    world.order(writer, &hold("gap")).unwrap();
    let file = file_of(&mut world, writer, &[hold("A")]);
    world.import(holder, &file).unwrap_err();
    world.wipe(writer);
    world.start(writer).unwrap();
    world.heal();
    assert!(world.run_until(60_000, |world| world.read(plant, "A").is_ok()));
    world.run_until_quiet();
    world.restore(plant, &image);
    world.start(plant).unwrap();
    world.run_until_quiet();
    let shelves = [plant, writer, holder].map(|it| world.replica(it).store().shelf().list().len());
    assert_eq!(shelves, [0, 1, 1]);
    assert_eq!(world.status(plant).unwrap().out_of_touch_with, [""; 0]);
}

fn keepers_of(world: &World, plant: NodeId) -> Vec<NodeId> {
    let log = world.replica(plant).store().snapshot();
    let keepers = log.keepers(world.identity(plant).id()).unwrap();
    world.nodes().filter(|node| keepers.contains(&world.identity(*node).id())).collect()
}

/// The plant itself was one of the majority that had the hold.
#[test]
fn a_plant_that_has_just_been_wiped_or_rolled_back_releases_nothing_on_the_word_of_those_that_were_cut_off() {
    [true, false].into_iter().for_each(assert_waits_until_the_hold_is_with_a_minority);
}

fn assert_waits_until_the_hold_is_with_a_minority(is_wiped: bool) {
    let (mut world, plant, mut others) = fleet::<6>();
    let release = releasable(&mut world, plant, "A");
    world.run_until_quiet();
    let (keepers, image) = (keepers_of(&world, plant), world.backup(plant));
    others.sort_by_key(|other| !keepers.contains(other));
    let (behind, holders) = others.split_at(3);
    world.isolate(behind);
    world.run_for(10_000);
    world.order(holders[0], &hold("A")).unwrap();
    world.run_for(10_000);
    holders.iter().for_each(|holder| world.kill(*holder));
    match is_wiped {
        true => world.wipe(plant),
        false => world.restore(plant, &image),
    }
    world.heal();
    let wiped_ms = world.now_ms();
    world.start(plant).unwrap();
    let elsewhere = world.begin_order(behind[0], &release.to_string());
    assert!(world.run_until(10_000, |world| is_ready(world, plant) || elsewhere.poll().is_some()));
    assert!((5_000..5_500).contains(&(world.now_ms() - wiped_ms)), "after 5 s the hold is with a minority");
}

/// The next orders on A at this plant build on a shift that takes the others half a minute to fetch.
fn give_slow_shift(world: &mut World, writer: NodeId) {
    let tablet = world.add_tablet("tablet", &[]);
    let mut rng = fastrand::Rng::with_seed(1);
    for _ in 0..500 {
        let text: String = std::iter::repeat_with(|| rng.alphanumeric()).take(1_000).collect();
        world.record(tablet, &json!({"kind": "note", "part": "A", "text": text}).to_string()).unwrap();
    }
    world.run_until_quiet();
    world.isolate(&[writer, tablet]);
    world.run_for(2_000);
    world.sync(tablet, writer).unwrap();
    world.run_for(1_000);
    world.timing.bytes_per_ms = 10;
    world.heal();
    world.run_for(2_500);
}

#[test]
fn a_release_is_not_judged_without_a_hold_that_is_dropped_from_memory_after_its_tick_was_started() {
    let (mut world, writer, [_, _, plant]) = fleet();
    // A keeper would shelve the tick.
    world.config(writer).keepers = vec!["other-0".to_owned(), "other-1".to_owned()];
    world.config(plant).tuning.waiting_expiry_ms = 8_000;
    [writer, plant].into_iter().for_each(|it| world.restart(it));
    world.run_until_quiet();
    let mut release = releasable(&mut world, writer, "A");
    give_slow_shift(&mut world, writer);
    world.begin_order(writer, &hold("A"));
    world.run_for(6_000);
    let deferred = world.status(plant).unwrap().exchange.deferred;
    assert!(!deferred[0].durable, "{deferred:?}");
    world.slow_down(plant, 1_000);
    for index in 0..50 {
        release["key"] = index.to_string().into();
        world.begin_order(plant, &release.to_string());
        world.run_for(100);
        assert_ne!(world.read(plant, "A").unwrap()["status"], "released");
    }
}

#[test]
fn a_release_builds_on_an_order_that_another_plant_has_admitted_though_it_would_not_change_the_verdict() {
    let (mut world, writer, [plant, _]) = fleet();
    let [release, other] = ["A", "B"].map(|part| releasable(&mut world, writer, part));
    give_slow_shift(&mut world, writer);
    let remove = json!({"kind": "remove", "part": "A", "assembly": "A-1"});
    world.begin_order(writer, &json!({"key": "rejected", "by": "quality", "steps": [remove]}).to_string());
    world.run_for(15_000);
    assert!(world.order(plant, &other.to_string()).unwrap().decision.answer.is_accepted());
    let entries = |world: &World| world.read(plant, "A").unwrap()["entries"].as_u64().unwrap();
    assert_eq!(entries(&world), 2, "the plant has admitted only the revision");
    assert!(world.order(plant, &release.to_string()).unwrap().decision.answer.is_accepted());
    assert_eq!(entries(&world), 2 + 500 + 2 + 2);
}

fn assert_is_not_released(world: &mut World, plant: NodeId, release: &serde_json::Value) {
    assert_eq!(world.order(plant, &release.to_string()).map(drop).map_err(|error| error.kind()), Err(Code::OutOfTouch));
}

/// To a plant, a cut looks the same as the end of a pause in which its clocks stood still.
#[test]
fn a_release_does_not_count_on_what_the_plant_heard_before_it_came() {
    let (mut world, plant, _) = fleet::<4>();
    let release = releasable(&mut world, plant, "A");
    world.run_until_quiet();
    world.isolate(&[plant]);
    assert_is_not_released(&mut world, plant, &release);
}

#[test]
fn releases_that_come_together_share_their_questions() {
    let (mut world, plant, _) = fleet::<4>();
    let releases: Vec<_> = (0..100).map(|index| releasable(&mut world, plant, &format!("P{index}"))).collect();
    let began_ms = world.now_ms();
    let pending: Vec<_> = releases.iter().map(|release| world.begin_order(plant, &release.to_string())).collect();
    assert!(pending.into_iter().all(|it| world.wait(it).is_ok_and(|answer| !answer.waited_for_touch)));
    assert!(world.now_ms() - began_ms < 500);
}

#[test]
fn a_plant_that_is_not_ready_puts_no_other_in_touch() {
    let (mut world, alone, [writer, moved, _]) = fleet::<3>();
    let release = releasable(&mut world, alone, "A");
    world.run_until_quiet();
    let image = world.backup(moved);
    world.isolate(&[alone]);
    world.order(writer, &hold("A")).unwrap();
    world.run_for(10_000);
    world.restore(moved, &image);
    world.heal();
    world.isolate(&[alone, moved]);
    world.start(moved).unwrap();
    assert_is_not_released(&mut world, alone, &release);
}

#[test]
fn a_retry_is_not_rejected_while_its_accepted_receipt_is_on_the_shelf() {
    let (mut world, plant, [writer, _]) = fleet::<2>();
    world.isolate(&[writer]);
    world.run_for(10_000);
    let order = |key, step| json!({"key": key, "by": "quality", "steps": [step]}).to_string();
    world.order(writer, &order("hold", json!({"kind": "hold", "part": "A", "ref": "H", "text": "check"}))).unwrap();
    let lift = [order("lift", json!({"kind": "lift", "part": "A", "hold": "H"}))];
    let file = file_of(&mut world, writer, &lift);
    world.import(plant, &file).unwrap_err();
    world.run_for(60_000);
    assert_eq!(world.order(plant, &lift[0]).map(drop).map_err(|error| error.kind()), Err(Code::Deferred));
    world.heal();
    world.run_for(20_000);
    assert!(world.order(plant, &lift[0]).unwrap().decision.answer.is_accepted());
}
