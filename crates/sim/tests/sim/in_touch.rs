//! No plant releases a part blind.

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
    let (mut world, plant, [near, first, second, third]) = fleet::<4>();
    let retire = |world: &mut World, name: &str| {
        let names = [name.to_owned()];
        let pending = world.begin(near, move |core, reply| core.retire(&names, true, reply));
        world.wait(pending).map(|counted| counted.len()).map_err(|error| error.kind())
    };
    assert_eq!([retire(&mut world, "other-1"), retire(&mut world, "nobody")], [Err(Code::BadInput); 2]);
    [first, second, third].into_iter().for_each(|other| world.kill(other));
    world.run_for(6_000);
    assert!(!world.status(plant).unwrap().out_of_touch_with.is_empty());
    assert_eq!(["other-1", "other-2", "other-3"].map(|name| retire(&mut world, name)), [Ok(4), Ok(3), Ok(2)]);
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
    world.isolate(&[plant, near]);
    world.run_for(6_000);
    assert_eq!(world.status(plant).unwrap().out_of_touch_with.len(), 3);
}

/// A file with the ticks of these orders.
fn file_of(world: &mut World, plant: NodeId, orders: &[String]) -> Vec<u8> {
    let (before, mut file) = (world.replica(plant).frontier().unwrap(), Vec::new());
    orders.iter().for_each(|order| drop(world.order(plant, order).unwrap()));
    world.replica(plant).write_suffix(&Contents::Beyond(before), &mut file).unwrap();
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
fn no_plant_joins_one_half_of_a_split_fleet() {
    let (mut world, east, [_, west, west_too]) = fleet::<3>();
    let fifth = world.enrol("fifth", twinlaw_history::Role::Plant);
    world.set_peers(fifth, &[east]);
    world.isolate(&[west, west_too]);
    world.start(fifth).unwrap();
    world.run_for(60_000);
    assert!(world.status(fifth).unwrap().waiting_for.is_some_and(|reason| reason.contains("other-1, other-2")));
    world.heal();
    assert!(world.run_until(20_000, |world| is_ready(world, fifth)));
}

#[test]
fn a_plant_that_went_on_alone_retires_nobody_where_it_returns() {
    for was_retired in [true, false] {
        let (mut world, lyon, [graz, writer, ..]) = fleet::<4>();
        let release = releasable(&mut world, lyon, "A");
        world.run_until_quiet();
        world.isolate(&[graz]);
        world.run_for(10_000);
        if was_retired {
            retire(&mut world, lyon, "other-0");
        }
        ["other-1", "other-2", "other-3", "plant"].into_iter().for_each(|name| retire(&mut world, graz, name));
        world.run_for(1_000);
        world.isolate(&[lyon]);
        world.order(writer, &hold("A")).unwrap();
        world.run_for(10_000);
        world.heal_between(lyon, graz);
        world.run_for(10_000);
        [lyon, graz].into_iter().for_each(|plant| assert_is_not_released(&mut world, plant, &release));
    }
}

fn retire(world: &mut World, plant: NodeId, name: &str) {
    let names = [name.to_owned()];
    let pending = world.begin(plant, move |core, reply| core.retire(&names, true, reply));
    world.wait(pending).unwrap();
}

fn assert_releases(world: &mut World, plant: NodeId, part: &str) {
    let release = releasable(world, plant, part);
    assert!(!world.order(plant, &release.to_string()).unwrap().waited_for_touch);
}

#[test]
fn a_plant_that_went_on_alone_retires_nobody_in_a_fleet_that_has_grown() {
    let (mut world, lyon, [graz, turin]) = fleet::<2>();
    let release = releasable(&mut world, lyon, "A");
    world.isolate(&[graz]);
    world.run_for(10_000);
    retire(&mut world, lyon, "other-0");
    ["plant", "other-1"].into_iter().for_each(|name| retire(&mut world, graz, name));
    world.kill(graz);
    ["new-0", "new-1"].into_iter().for_each(|name| _ = world.add_plant(name, &[lyon]));
    world.run_for(20_000);
    [lyon, graz].into_iter().for_each(|plant| world.isolate(&[plant]));
    world.order(turin, &hold("A")).unwrap();
    world.heal_between(lyon, graz);
    world.start(graz).unwrap();
    world.run_for(20_000);
    let unheard = world.status(lyon).unwrap().out_of_touch_with;
    assert!(unheard.contains(&"other-1".to_owned()), "{unheard:?}");
    assert_is_not_released(&mut world, lyon, &release);
}

#[test]
fn a_plant_that_returns_to_a_minority_makes_no_half_of_it() {
    let (mut world, lyon, [graz, writer, _]) = fleet::<3>();
    let release = releasable(&mut world, lyon, "A");
    world.run_until_quiet();
    world.isolate(&[graz]);
    world.run_for(10_000);
    retire(&mut world, lyon, "other-0");
    world.run_for(1_000);
    world.isolate(&[lyon]);
    world.order(writer, &hold("A")).unwrap();
    world.run_for(10_000);
    world.heal_between(lyon, graz);
    world.run_for(10_000);
    [lyon, graz].into_iter().for_each(|plant| assert_is_not_released(&mut world, plant, &release));
    world.heal();
    world.run_for(20_000);
    world.isolate(&[lyon, graz, writer]);
    world.run_for(10_000);
    assert_releases(&mut world, graz, "B");
}

/// All but three plants have been retired, have gone on alone and have retired all others. They then return to one
/// plant of three, which is cut off from the two that have put A on hold.
fn return_to_a_minority<const N: usize>() -> (World, Vec<NodeId>, serde_json::Value) {
    let (mut world, lyon, others) = fleet::<N>();
    let release = releasable(&mut world, lyon, "A");
    world.run_until_quiet();
    let (name, sites) = (|world: &World, it| world.identity(it).enrolment().name().to_owned(), &others[2..]);
    sites.iter().for_each(|site| world.isolate(&[*site]));
    world.run_for(10_000);
    for site in sites.iter().copied() {
        for (at, gone) in world.nodes().filter(|it| *it != site).map(|it| (site, it)).chain([(lyon, site)]) {
            let gone = name(&world, gone);
            retire(&mut world, at, &gone);
        }
    }
    world.run_for(1_000);
    world.isolate(&[lyon]);
    world.order(others[0], &hold("A")).unwrap();
    world.run_for(10_000);
    let mut side = vec![lyon];
    for site in sites.iter().copied() {
        side.iter().for_each(|plant| world.heal_between(*plant, site));
        side.push(site);
        world.run_for(10_000);
    }
    (world, side, release)
}

#[test]
fn sites_that_went_on_alone_make_no_half_of_the_minority_to_which_they_return() {
    for (mut world, side, release) in [return_to_a_minority::<3>(), return_to_a_minority::<4>()] {
        side.iter().for_each(|plant| assert_is_not_released(&mut world, *plant, &release));
        world.heal();
        world.run_for(20_000);
        let away = world.nodes().find(|plant| !side.contains(plant)).unwrap();
        world.isolate(&[away]);
        world.run_for(10_000);
        side.iter().zip(["B", "C", "D"]).for_each(|(plant, part)| assert_releases(&mut world, *plant, part));
    }
}

#[test]
fn a_restart_does_not_forget_that_the_other_side_has_not_heard_of_a_return() {
    let (mut world, side, release) = return_to_a_minority::<4>();
    for plant in side.iter().copied() {
        world.config(plant).start_alone = true;
        world.restart(plant);
    }
    world.run_for(20_000);
    side.iter().for_each(|plant| assert_is_not_released(&mut world, *plant, &release));
}

#[test]
fn a_retirement_at_a_plant_with_an_old_list_outlasts_a_return_that_the_list_had_missed() {
    let (mut world, plant, [gone, other, _]) = fleet::<3>();
    let image = world.backup(plant);
    world.kill(gone);
    world.run_for(1_000);
    retire(&mut world, other, "other-0");
    world.start(gone).unwrap();
    world.run_for(20_000);
    world.kill(gone);
    world.isolate(&[plant]);
    world.restore(plant, &image);
    world.start(plant).unwrap();
    retire(&mut world, plant, "other-0");
    world.heal();
    world.run_for(20_000);
    world.isolate(&[plant]);
    world.run_for(10_000);
    assert_eq!(world.status(plant).unwrap().out_of_touch_with, ["other-1", "other-2"]);
}

#[test]
fn a_plant_that_returns_with_an_empty_disk_brings_back_no_plant_that_was_closed() {
    let (mut world, lyon, [graz, first, second]) = fleet::<3>();
    for (plant, name) in [(first, "other-1"), (second, "other-2"), (graz, "other-0")] {
        world.kill(plant);
        world.run_for(10_000);
        retire(&mut world, lyon, name);
    }
    world.wipe(graz);
    world.start(graz).unwrap();
    assert!(world.run_until(20_000, |world| is_ready(world, graz)));
    world.run_for(2_000);
    assert_releases(&mut world, lyon, "A");
}

/// The last plant looks just like a site that has gone on alone.
#[test]
fn plants_that_the_last_one_retired_together_are_awaited_until_they_are_retired_again() {
    let (mut world, lyon, [graz, first, second]) = fleet::<3>();
    [graz, first, second].into_iter().for_each(|plant| world.kill(plant));
    world.run_for(10_000);
    ["other-0", "other-1", "other-2"].into_iter().for_each(|name| retire(&mut world, lyon, name));
    world.wipe(graz);
    world.start(graz).unwrap();
    assert!(!world.run_until(20_000, |world| is_ready(world, graz)));
    let reason = world.status(graz).unwrap().waiting_for.unwrap();
    assert!(["other-1", "other-2", "retire"].iter().all(|word| reason.contains(word)), "{reason}");
    let release = releasable(&mut world, lyon, "B");
    assert_is_not_released(&mut world, lyon, &release);
    ["other-1", "other-2"].into_iter().for_each(|name| retire(&mut world, lyon, name));
    assert!(world.run_until(20_000, |world| is_ready(world, graz)));
    world.run_for(2_000);
    assert_releases(&mut world, lyon, "A");
}

#[test]
fn plants_that_wait_to_join_stop_no_release_and_allow_none() {
    let (mut world, plant, [dead, _]) = fleet::<2>();
    world.kill(dead);
    ["new-0", "new-1"].into_iter().for_each(|name| _ = world.add_plant(name, &[plant]));
    world.run_for(20_000);
    assert_releases(&mut world, plant, "A");

    let (mut world, plant, others) = fleet::<2>();
    let release = releasable(&mut world, plant, "A");
    others.into_iter().for_each(|other| world.kill(other));
    ["new-0", "new-1"].into_iter().for_each(|name| _ = world.add_plant(name, &[plant]));
    world.run_for(20_000);
    assert_is_not_released(&mut world, plant, &release);
}

#[test]
fn two_plants_wait_beside_a_dead_one_of_three_and_join_once_it_is_retired() {
    let (mut world, plant, [dead, _]) = fleet::<2>();
    world.kill(dead);
    let joiners = ["new-0", "new-1"].map(|name| world.add_plant(name, &[plant]));
    assert!(!world.run_until(20_000, |world| joiners.iter().any(|it| is_ready(world, *it))));
    assert!(world.status(joiners[0]).unwrap().waiting_for.unwrap().starts_with("waiting for other-0, since"));
    retire(&mut world, plant, "other-0");
    world.run_for(5_000);
    assert_eq!(world.status(plant).unwrap().counted_plants.len(), 4);
    assert_releases(&mut world, plant, "A");
}

/// One plant of three is cut off, and the other two hold a part.
fn minority_of_three() -> (World, NodeId, [NodeId; 2], serde_json::Value) {
    let (mut world, lyon, others) = fleet::<2>();
    let release = releasable(&mut world, lyon, "A");
    world.run_until_quiet();
    world.isolate(&[lyon]);
    world.order(others[0], &hold("A")).unwrap();
    (world, lyon, others, release)
}

fn enrol_apart(world: &mut World, name: &str, peers: &[NodeId], apart_from: [NodeId; 2]) -> NodeId {
    let plant = world.enrol(name, Role::Plant);
    apart_from.into_iter().for_each(|other| world.cut(plant, other));
    world.set_peers(plant, peers);
    plant
}

#[test]
fn a_site_that_is_first_heard_of_through_an_empty_plant_makes_no_half_of_a_minority() {
    // The empty plant meets either of the two first, or both at once.
    for late in [None, Some(0), Some(1)] {
        let (mut world, lyon, others, release) = minority_of_three();
        let site = enrol_apart(&mut world, "site", &[], others);
        world.start(site).unwrap();
        world.order(site, &hold("B")).unwrap();
        let new = enrol_apart(&mut world, "new", &[lyon, site], others);
        world.cut(lyon, site);
        late.iter().for_each(|late| world.cut(new, [lyon, site][*late]));
        world.start(new).unwrap();
        for (one, other) in late.map(|late| (new, [lyon, site][late])).into_iter().chain([(lyon, site)]) {
            world.run_for(2_000);
            world.heal_between(one, other);
        }
        world.run_for(60_000);
        assert!(world.knows_of(lyon, site));
        [lyon, site].into_iter().for_each(|plant| assert_is_not_released(&mut world, plant, &release));
        world.heal();
        world.run_for(60_000);
        assert_releases(&mut world, site, "C");
    }
}

#[test]
fn a_plant_that_is_started_alone_beside_a_minority_makes_no_half_of_it() {
    let (mut world, lyon, others, release) = minority_of_three();
    let new = enrol_apart(&mut world, "new", &[lyon], others);
    world.start(new).unwrap();
    world.run_for(10_000);
    world.kill(new);
    world.config(new).start_alone = true;
    world.start(new).unwrap();
    world.order(new, &hold("B")).unwrap();
    world.run_for(10_000);
    [lyon, new].into_iter().for_each(|plant| assert_is_not_released(&mut world, plant, &release));
    world.heal();
    world.run_for(60_000);
    assert_releases(&mut world, new, "C");
}

fn name_of(world: &World, plant: NodeId) -> String {
    world.identity(plant).enrolment().name().to_owned()
}

/// The last of five plants has no link. The fleet retires it, and it retires the fleet.
fn fleet_and_site() -> (World, [NodeId; 4], NodeId, serde_json::Value) {
    let (mut world, lyon, [a, b, c, site]) = fleet::<4>();
    let release = releasable(&mut world, lyon, "A");
    world.run_until_quiet();
    world.isolate(&[site]);
    world.run_for(10_000);
    for (at, gone) in [(lyon, site), (site, lyon), (site, a), (site, b), (site, c)] {
        let gone = name_of(&world, gone);
        retire(&mut world, at, &gone);
    }
    world.run_for(2_000);
    (world, [lyon, a, b, c], site, release)
}

#[test]
fn a_wiped_plant_does_not_believe_a_site_that_has_retired_the_fleet() {
    let (mut world, [lyon, others @ ..], site, _) = fleet_and_site();
    world.order(lyon, &hold("A")).unwrap();
    world.wipe(lyon);
    world.heal();
    world.isolate(&others);
    world.set_peers(lyon, &[others[0], site]);
    world.start(lyon).unwrap();
    world.run_for(60_000);
    assert!(world.knows_of(lyon, site) && !is_ready(&world, lyon));
    world.heal();
    assert!(world.run_until(60_000, |world| is_ready(world, lyon)));
    assert_eq!(world.read(lyon, "A").unwrap()["status"], "held");
}

#[test]
fn two_sides_that_meet_through_newcomers_do_not_retire_each_other() {
    let (mut world, old, site, release) = fleet_and_site();
    let [second, new] = [("second", site), ("new", old[0])].map(|(name, peer)| {
        let plant = world.enrol(name, Role::Plant);
        world.set_peers(plant, &[peer]);
        plant
    });
    world.isolate(&[site, second]);
    for (plant, part) in [(second, "B"), (new, "C")] {
        world.start(plant).unwrap();
        assert!(world.run_until(60_000, |world| is_ready(world, plant)));
        world.order(plant, &hold(part)).unwrap();
    }
    world.run_for(10_000);
    world.isolate(&old);
    world.order(old[0], &hold("A")).unwrap();
    world.heal_between(new, second);
    world.set_peers(second, &[site, new]);
    world.restart(second);
    world.run_for(60_000);
    assert!(world.knows_of(new, second));
    assert_is_not_released(&mut world, new, &release);
}

#[test]
fn a_site_that_returns_to_one_plant_stops_no_release_at_the_others() {
    let (mut world, plants, site, _) = fleet_and_site();
    world.heal_between(plants[0], site);
    world.run_for(60_000);
    assert_eq!(world.replica(site).entries(), world.replica(plants[0]).entries());
    plants.into_iter().zip(["B", "C", "D", "E"]).for_each(|(plant, part)| assert_releases(&mut world, plant, part));
}

#[test]
fn a_plant_that_returns_to_one_half_takes_holds_and_does_not_count_and_neither_half_releases() {
    let (mut world, [a, b, c, d], site, release) = fleet_and_site();
    world.heal();
    world.isolate(&[c, d]);
    world.order(a, &hold("A")).unwrap();
    world.run_for(20_000);
    world.order(site, &hold("B")).unwrap();
    let status = world.status(site).unwrap();
    assert_eq!((status.counts, status.joining_awaits), (false, [c, d].map(|it| name_of(&world, it)).into()));
    [b, c, site].into_iter().for_each(|plant| assert_is_not_released(&mut world, plant, &release));
    world.heal();
    assert!(world.run_until(20_000, |world| world.replica(c).entries() == world.replica(site).entries()));
    world.run_for(5_000);
    assert_eq!(world.status(d).unwrap().counted_plants.len(), 5);
}

#[test]
fn a_closed_plant_that_is_switched_on_brings_back_none_that_a_majority_has_retired() {
    let (mut world, lyon, [_, closed @ ..]) = fleet::<4>();
    for gone in closed {
        world.kill(gone);
        world.run_for(10_000);
        let gone = name_of(&world, gone);
        retire(&mut world, lyon, &gone);
    }
    world.start(closed[0]).unwrap();
    world.run_for(20_000);
    assert_releases(&mut world, lyon, "A");
}

#[test]
fn a_wiped_plant_that_let_others_join_makes_no_majority_of_those_that_missed_it() {
    let (mut world, mover, others) = fleet::<6>();
    let release = releasable(&mut world, mover, "A");
    world.run_until_quiet();
    let few = keepers_of(&world, mover)[..3].to_vec();
    let holder = others.into_iter().find(|it| !few.contains(it)).unwrap();
    for name in ["first", "second"] {
        let new = world.enrol(name, Role::Plant);
        world.isolate(&few);
        world.set_peers(new, &[holder]);
        world.config(new).start_alone = true;
        world.start(new).unwrap();
        assert!(world.run_until(60_000, |world| is_ready(world, new)));
        world.run_for(5_000);
        world.order(new, &hold(name)).unwrap();
    }
    world.wipe(mover);
    world.run_for(60_000);
    few.iter().for_each(|it| world.heal_between(*it, mover));
    world.isolate(&[&few[..], &[mover]].concat());
    world.order(holder, &hold("A")).unwrap();
    world.set_peers(mover, &few);
    world.start(mover).unwrap();
    for _ in 0..2 {
        assert!(world.run_until(60_000, |world| is_ready(world, mover)));
        [few[0], mover].into_iter().for_each(|plant| assert_is_not_released(&mut world, plant, &release));
        world.restart(mover);
    }
    let late = world.enrol("late", Role::Plant);
    world.isolate(&[&few[..], &[mover, late]].concat());
    world.set_peers(late, &few);
    world.start(late).unwrap();
    assert!(!world.run_until(60_000, |world| is_ready(world, late)), "it has joined on the wiped plant's word");
    world.heal();
    world.run_for(60_000);
    assert!(is_ready(&world, late));
    assert_releases(&mut world, mover, "B");
}

#[test]
fn two_wiped_plants_do_not_end_each_others_doubt_of_who_joined() {
    let (mut world, first, others) = fleet::<6>();
    let release = releasable(&mut world, first, "A");
    world.run_until_quiet();
    let few = keepers_of(&world, first)[..3].to_vec();
    let mut most = Vec::from_iter(others.into_iter().filter(|it| !few.contains(it)));
    most.sort_by_key(|it| keepers_of(&world, *it).iter().filter(|keeper| few.contains(keeper)).count());
    let (holder, movers) = (most[0], [first, most[2]]);
    for name in ["first", "second", "third", "fourth"] {
        let new = world.enrol(name, Role::Plant);
        world.isolate(&few);
        world.set_peers(new, &[holder]);
        world.config(new).start_alone = true;
        world.start(new).unwrap();
        assert!(world.run_until(60_000, |world| is_ready(world, new)));
        world.run_for(5_000);
        world.order(new, &hold(name)).unwrap();
    }
    movers.into_iter().for_each(|it| world.wipe(it));
    world.run_for(60_000);
    world.heal();
    world.isolate(&[&few[..], &movers].concat());
    // Six plants of eleven have this hold.
    world.order(holder, &hold("A")).unwrap();
    for mover in movers {
        world.set_peers(mover, &few);
        world.start(mover).unwrap();
    }
    assert!(world.run_until(60_000, |world| movers.iter().all(|it| is_ready(world, *it))));
    [few[0], first].into_iter().for_each(|plant| assert_is_not_released(&mut world, plant, &release));
    world.heal();
    world.run_for(60_000);
    assert_releases(&mut world, first, "B");
}

#[test]
fn no_plant_joins_on_a_consent_that_a_snapshot_could_take_back() {
    let (mut world, mover, others) = fleet::<6>();
    let release = releasable(&mut world, mover, "A");
    world.run_until_quiet();
    let (image, few) = (world.backup(mover), keepers_of(&world, mover)[..3].to_vec());
    let holder = others.into_iter().find(|it| !few.contains(it)).unwrap();
    let joiners = ["first", "second"].map(|name| world.enrol(name, Role::Plant));
    world.isolate(&few);
    for new in joiners {
        world.set_peers(new, &[holder]);
        world.start(new).unwrap();
    }
    assert!(!world.run_until(60_000, |world| joiners.iter().any(|new| is_ready(world, *new))));

    world.heal();
    assert!(world.run_until(60_000, |world| joiners.iter().all(|new| is_ready(world, *new))));
    world.crash(mover);
    world.heal();
    world.isolate(&[&few[..], &[mover]].concat());
    world.restore(mover, &image);
    world.order(holder, &hold("A")).unwrap();
    world.start(mover).unwrap();
    world.run_for(60_000);
    assert_is_not_released(&mut world, few[1], &release);
}
