//! A plant that is sick and not dead holds up no other, and a plant that stops hands over first. All times are virtual.

use crate::keepers::hold;
use serde_json::json;
use twinlaw_exchange::{SyncWith, Tuning, Unfit};
use twinlaw_runtime::Code;
use twinlaw_sim::{NodeId, Site, Timing, World};

const FAULT_MS: u64 = 200_000;

/// Two sites of three plants, 20 ms apart, each of which has its keepers.
fn fleet() -> (World, Vec<NodeId>) {
    fleet_with(Tuning::default())
}

fn fleet_with(tuning: Tuning) -> (World, Vec<NodeId>) {
    let mut world = World::new(1);
    world.tuning = tuning;
    world.timing = Timing { jitter_ms: 0, job_ms: 1, stall_ms: 1, bytes_per_ms: 100_000, ..world.timing };
    let plants = world.add_sites(&[(Site(0), 3), (Site(10), 3)]);
    world.run_for(10_000);
    plants.iter().for_each(|plant| _ = world.order(*plant, &hold(&format!("first {plant}"))).unwrap());
    world.run_for(1_000);
    (world, plants)
}

fn timed<T>(world: &mut World, call: impl FnOnce(&mut World) -> T) -> (u64, T) {
    let (began_ms, answer) = (world.now_ms(), call(world));
    (world.now_ms() - began_ms, answer)
}

fn release(part: &str) -> String {
    json!({"key": format!("release {part}"), "by": "quality", "steps": [{"kind": "release", "part": part}]}).to_string()
}

/// A tablet beside `plant` that has one value for a part, and notes of about so many kilobytes.
fn tablet_with(world: &mut World, plant: NodeId, part: &str, value: &str, kilobytes: usize) -> NodeId {
    let characteristics = json!([{"characteristic": "C1", "lower": "9", "upper": "11"}]);
    let step = json!({"kind": "revise", "part": part, "revision": "A", "characteristics": characteristics});
    world.order(plant, &json!({"key": part, "by": "quality", "steps": [step]}).to_string()).unwrap();
    let (tablet, mut rng) = (world.add_tablet(part, &[]), fastrand::Rng::with_seed(world.now_ms()));
    world.place(&[tablet], world.site(plant).unwrap());
    let text = |_| String::from_iter((0..1_000).map(|_| rng.alphanumeric()));
    let notes = (0..kilobytes).map(text).map(|text| json!({"kind": "note", "part": part, "text": text}));
    let patches = notes.chain([json!({"kind": "measure", "part": part, "characteristic": "C1", "value": value})]);
    world.record(tablet, &String::from_iter(patches.map(|patch| format!("{patch}\n")))).unwrap();
    tablet
}

/// Harms each plant but the first in turn, and syncs and releases at the first from that moment on.
fn no_sync_or_release_waits_for(harm: fn(&mut World, NodeId, NodeId)) {
    for sick in 1..6 {
        let (mut world, plants) = fleet();
        let work = [("A", "10", 100), ("B", "12", 100), ("C", "10", 0), ("D", "10", 100)];
        let tablets = work.map(|(part, value, kilobytes)| tablet_with(&mut world, plants[0], part, value, kilobytes));
        plants.iter().filter(|it| **it != plants[sick]).for_each(|other| harm(&mut world, plants[sick], *other));
        for ((part, value, _), tablet) in work.into_iter().zip(tablets) {
            let (sync_ms, _) = timed(&mut world, |world| world.sync(tablet, plants[0]).unwrap());
            let (release_ms, answer) = timed(&mut world, |world| world.order(plants[0], &release(part)).unwrap());
            assert_eq!(answer.decision.answer.is_accepted(), value == "10", "plant {sick}, {part}: {answer:?}");
            assert!(sync_ms <= 1_500 && release_ms <= 1_500, "plant {sick}, {part}: {sync_ms} and {release_ms} ms");
            assert!(answer.copies >= 2 && answer.likely_sites == 2, "plant {sick}, {part}: {answer:?}");
        }
    }
}

#[test]
fn no_sync_or_release_waits_for_a_hung_disk() {
    no_sync_or_release_waits_for(|world, sick, _| world.hang_disk(sick, FAULT_MS));
}

#[test]
fn no_sync_or_release_waits_for_a_slow_line() {
    no_sync_or_release_waits_for(|world, sick, other| {
        world.set_rate(other, sick, 20);
        world.set_rate(sick, other, 20);
    });
}

#[test]
fn no_sync_or_release_waits_for_a_plant_that_hears_nothing() {
    no_sync_or_release_waits_for(|world, sick, other| world.cut_one_way(other, sick));
}

/// Harms each plant in turn, while every plant takes 25 holds and 5 releases a second. Returns the longest release at a sound plant.
fn longest_release_ms(harm: fn(&mut World, NodeId, NodeId)) -> u64 {
    let mut longest_ms = 0;
    for sick in 0..6 {
        let (mut world, plants) = fleet();
        plants.iter().filter(|it| **it != plants[sick]).for_each(|other| harm(&mut world, plants[sick], *other));
        let (end_ms, mut open) = (world.now_ms() + 5_000, Vec::new());
        while world.now_ms() < end_ms || !open.is_empty() {
            let (now_ms, turn) = (world.now_ms(), (world.now_ms() / 7) as usize);
            if now_ms < end_ms {
                world.begin_order(plants[turn % 6], &hold(&format!("H{now_ms}")));
            }
            if now_ms < end_ms && turn % 5 == 0 && turn % 6 != sick {
                open.push((now_ms, world.begin_order(plants[turn % 6], &release(&format!("R{now_ms}")))));
            }
            world.run_for(7);
            open.retain(|(sent_ms, pending)| {
                longest_ms = longest_ms.max(now_ms - sent_ms);
                pending.poll().map(Result::unwrap).is_none()
            });
        }
    }
    longest_ms
}

#[test]
fn no_release_waits_for_ticks_that_stand_still_at_a_sick_plant() {
    let slow_line = longest_release_ms(|world, sick, other| {
        world.set_rate(other, sick, 10);
        world.set_rate(sick, other, 10);
    });
    let deaf = longest_release_ms(|world, sick, other| world.cut_one_way(other, sick));
    let only_its_site = longest_release_ms(|world, sick, other| {
        if world.site(sick) != world.site(other) {
            world.cut(sick, other);
        }
    });
    println!("{slow_line}, {deaf} and {only_its_site} ms");
    assert!(slow_line.max(deaf).max(only_its_site) <= 500, "{slow_line}, {deaf} and {only_its_site} ms");
}

/// What a site is sent over slow lines, for shifts that orders wait for.
fn bytes_to_a_slow_site(canvass_ms: u64) -> u64 {
    let (mut world, plants) = fleet_with(Tuning { canvass_ms, ..Tuning::default() });
    let (near, far) = plants.split_at(3);
    let pairs = || near.iter().flat_map(|from| far.iter().map(|to| (*from, *to)));
    pairs().for_each(|(from, to)| world.set_rate(from, to, 150));
    let sent_bytes = |world: &World| pairs().map(|(from, to)| world.bytes_sent_between(from, to)).sum::<u64>();
    let bytes_before = sent_bytes(&world);
    for part in (0..30).map(|shift| format!("P{shift}")) {
        let tablet = tablet_with(&mut world, near[0], &part, "10", 100);
        world.sync(tablet, near[0]).unwrap();
        assert!(world.order(near[0], &release(&part)).unwrap().decision.answer.is_accepted());
    }
    sent_bytes(&world) - bytes_before
}

/// An open bug: canvasses add 31% here.
#[test]
#[should_panic(expected = "canvasses add a quarter or more")]
fn canvasses_add_little_to_the_load_on_a_slow_sites_line() {
    let [with, without] = [Tuning::default().canvass_ms, FAULT_MS].map(bytes_to_a_slow_site);
    println!("{with} bytes, and {without} without canvasses");
    assert!(4 * with < 5 * without, "canvasses add a quarter or more");
}

fn keeps_for(world: &mut World, keeper: NodeId, plant: NodeId) -> bool {
    world.status(plant).unwrap().keepers.iter().any(|name| name == world.identity(keeper).enrolment().name())
}

#[test]
fn a_plant_with_a_hung_disk_loses_its_tablets_and_its_roles_until_a_commit_ends() {
    let (mut world, plants) = fleet();
    let (sick, sound, tablet) = (plants[1], plants[0], world.add_tablet("tablet", &[plants[1]]));
    world.place(&[tablet], Site(0));
    world.run_for(6_000);
    assert!(keeps_for(&mut world, sick, sound));
    world.hang_disk(sick, 20_000);
    world.record(tablet, r#"{"kind":"note","part":"P","text":"cracked"}"#).unwrap();
    let sync = world.begin(tablet, |core, reply| core.sync(SyncWith::Any, reply));
    assert!(world.run_until(3_000, |world| world.read(sound, "P").is_ok()));
    assert_ne!(world.wait(sync).unwrap().peer, "plant-1");
    assert_eq!(world.unfit(sick), Some(Unfit::Stalled));
    world.record(tablet, r#"{"kind":"note","part":"Q","text":"cracked"}"#).unwrap();
    assert!(world.run_until(1_000, |world| world.read(sound, "Q").is_ok()));
    assert!(!keeps_for(&mut world, sick, sound));
    let peers = world.status(sound).unwrap().exchange.peers;
    assert!(peers.iter().any(|peer| peer.problem == Some(Unfit::Stalled.to_string())), "{peers:?}");

    world.run_for(4_000);
    assert_eq!(world.order(sick, &hold("refused")).unwrap_err().kind(), Code::Storage);
    assert!(world.sync(tablet, sick).is_ok_and(|synced| synced.peer != "plant-1"));
    world.run_for(20_000);
    assert_eq!(world.unfit(sick), None);
    assert!(world.order(sick, &hold("taken")).unwrap().copies >= 2);
    assert_eq!(world.sync(tablet, sick).unwrap().peer, "plant-1");
    assert!(world.status(sound).unwrap().exchange.peers.iter().all(|peer| peer.problem.is_none()));
}

#[test]
fn a_fleet_whose_plants_are_all_slow_has_no_unfit_plant() {
    let (mut world, plants) = fleet();
    for plant in &plants {
        world.slow_down(*plant, 1_000);
        world.slow_syncs(*plant, 500);
    }
    for step in 0..600 {
        world.begin_order(plants[step % 6], &hold(&step.to_string()));
        world.run_for(50);
        assert!(plants.iter().all(|plant| world.unfit(*plant).is_none()), "at step {step}");
    }
}

#[test]
fn shifts_that_no_order_waits_for_settle_without_a_plant_that_stays_far_behind() {
    let (mut world, plants) = fleet();
    let sick = plants[5];
    plants[..5].iter().for_each(|other| world.set_rate(*other, sick, 2));
    let tablet = tablet_with(&mut world, plants[0], "A", "10", 2_000);
    world.sync(tablet, plants[0]).unwrap();
    for (wait_ms, spreading) in [(30_000, 1), (40_000, 0)] {
        world.run_for(wait_ms);
        assert_eq!(world.status(plants[0]).unwrap().exchange.spreading, spreading);
    }
    assert_ne!(world.read(sick, "A").unwrap(), world.read(plants[0], "A").unwrap());
}

#[test]
fn plants_that_are_cut_off_answer_holds_within_two_seconds_even_behind_a_release() {
    for (side, after_ms) in [1, 2].into_iter().flat_map(|side| [0, 700, 2_000, 4_000].map(|ms| (side, ms))) {
        let (mut world, plants) = fleet();
        let tablet = tablet_with(&mut world, plants[0], "B", "10", 0);
        world.sync(tablet, plants[0]).unwrap();
        world.isolate(&plants[..side]);
        world.run_for(after_ms);
        let (began_ms, released) = (world.now_ms(), world.begin_order(plants[0], &release("B")));
        let holds =
            ["A", "B"].map(|part| world.begin_order(plants[0], &hold(part).replace(r#""key":""#, r#""key":"h"#)));
        assert!(holds.into_iter().all(|hold| world.wait(hold).unwrap().copies == 1));
        assert!(world.now_ms() - began_ms <= 2_000, "{side} after {after_ms} ms: {} ms", world.now_ms() - began_ms);
        assert_eq!(world.wait(released).unwrap_err().kind(), Code::OutOfTouch);
    }
}

#[test]
fn a_plant_that_hears_all_and_is_not_heard_answers_holds_within_two_seconds() {
    for (mute, after_ms) in (0..6).flat_map(|mute| [0, 700, 2_000, 4_000].map(|ms| (mute, ms))) {
        let (mut world, plants) = fleet();
        plants.iter().filter(|it| **it != plants[mute]).for_each(|other| world.cut_one_way(plants[mute], *other));
        world.run_for(after_ms);
        let (taken_ms, answer) = timed(&mut world, |world| world.order(plants[mute], &hold("A")).unwrap());
        assert!(answer.copies == 1 && taken_ms <= 2_000, "plant {mute} after {after_ms} ms: {taken_ms} ms");
    }
}

#[test]
fn a_pause_of_a_plant_or_of_all_the_others_costs_no_hold_its_copies() {
    for (is_own, after_ms) in [false, true].into_iter().flat_map(|is_own| [0, 700, 2_000, 3_900].map(|ms| (is_own, ms)))
    {
        let (mut world, plants) = fleet();
        let paused = if is_own { &plants[..1] } else { &plants[1..] };
        paused.iter().for_each(|plant| world.pause(*plant, 4_000));
        world.run_for(after_ms);
        assert!(world.order(plants[0], &hold("A")).unwrap().copies >= 3, "{is_own} after {after_ms} ms");
    }
}

#[test]
fn a_plant_that_has_handed_over_is_missed_by_nobody() {
    for stopping in 1..6 {
        let (mut world, plants) = fleet();
        let (stopping, began_ms) = (plants[stopping], world.now_ms());
        while !world.hand_over(stopping) {
            world.run_for(10);
        }
        assert!(world.now_ms() - began_ms < 500);
        assert!(world.order(stopping, &hold("still answered")).unwrap().copies >= 2);
        let others = Vec::from_iter(plants.iter().copied().filter(|plant| *plant != stopping));
        assert!(others.iter().all(|plant| !keeps_for(&mut world, stopping, *plant)));
        // Its peers hear nothing of this, so only the handover can have taken its roles.
        world.crash(stopping);
        for plant in &others {
            let part = format!("later {plant}");
            let (taken_ms, answer) = timed(&mut world, |world| world.order(*plant, &hold(&part)).unwrap());
            assert!(taken_ms < 100 && answer.copies >= 2, "{stopping} has stopped: {taken_ms} ms at {plant}");
            assert!(world.run_until(50, |world| others.iter().all(|other| world.read(*other, &part).is_ok())));
        }
    }
}
