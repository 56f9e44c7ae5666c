//! A plant behind a slow line holds up no other. All times are virtual.

use crate::keepers::{hold, is_ready};
use serde_json::json;
use twinlaw_sim::{NodeId, Site, World};

/// 20 kB a second.
const SLOW: u64 = 20;

/// Records a shift of about 750 kB on a part.
fn record_shift(world: &mut World, tablet: NodeId, part: &str) {
    let mut rng = fastrand::Rng::with_seed(world.now_ms());
    let text = |_| String::from_iter((0..1_000).map(|_| rng.alphanumeric()));
    let notes = (0..1_000).map(text).map(|text| json!({"kind": "note", "part": part, "text": text}).to_string() + "\n");
    world.record(tablet, &String::from_iter(notes)).unwrap();
}

fn save_shift(world: &mut World, plant: NodeId, part: &str) {
    let tablet = world.add_tablet(part, &[]);
    record_shift(world, tablet, part);
    world.sync(tablet, plant).unwrap();
}

/// A fleet, of which the last plant is cut off and lacks 3 MB of shifts and 300 ticks.
fn one_behind(seed: u64, size: usize) -> (World, Vec<NodeId>, NodeId) {
    let mut world = World::new(seed);
    world.tuning.lag_ticks = 100;
    let mut plants = world.add_sites(&[(Site(0), size)]);
    world.run_until_quiet();
    let behind = plants.pop().unwrap();
    plants.iter().for_each(|plant| world.cut(*plant, behind));
    world.run_for(10_000);
    (0..4).for_each(|shift| save_shift(&mut world, plants[1], &format!("S{shift}")));
    (0..300).for_each(|order| _ = world.order(plants[order % 4], &hold(&format!("P{order}"))).unwrap());
    world.run_until_quiet();
    (world, plants, behind)
}

fn is_held(world: &World, plant: NodeId, part: &str) -> bool {
    world.read(plant, part).is_ok_and(|reading| reading["status"] == "held")
}

#[test]
fn a_backlog_that_a_slow_peer_began_to_send_comes_from_a_quick_one() {
    for (seed, restarts, slow) in [(1, false, 1), (2, true, 1), (3, false, 2), (4, true, 2)] {
        let (mut world, plants, behind) = one_behind(seed, 5);
        if restarts {
            world.restart(behind);
        }
        for plant in &plants[..slow] {
            world.set_rate(*plant, behind, SLOW);
            world.heal_between(*plant, behind);
        }
        world.run_for(5_000);
        world.heal();
        world.order(plants[3], &hold("Q")).unwrap();
        let has_all = |world: &World| is_ready(world, behind) && is_held(world, behind, "Q");
        assert!(world.run_until(15_000, |world| has_all(world) && world.read(behind, "S3").is_ok()), "seed {seed}");
        for part in (0..20).map(|order| format!("R{order}")) {
            world.order(plants[3], &hold(&part)).unwrap();
            assert!(world.run_until(3_000, |world| is_held(world, behind, &part)), "seed {seed}, {part}");
            world.run_for(2_000);
        }
    }
}

#[test]
fn a_shift_that_is_routed_over_a_slow_line_comes_from_a_quick_peer() {
    for slow in 0..4 {
        let mut world = World::new(1);
        let plants = world.add_sites(&[(Site(0), 5)]);
        world.run_until_quiet();
        world.set_rate(plants[slow], plants[4], SLOW);
        save_shift(&mut world, plants[0], "S");
        assert!(world.run_until(10_000, |world| world.read(plants[4], "S").is_ok()), "plant {slow} is slow");
    }
}

#[test]
fn a_plant_whose_every_line_is_slow_does_not_fetch_its_backlog_from_each_peer() {
    let (mut world, plants, behind) = one_behind(1, 20);
    plants.iter().for_each(|plant| world.set_rate(*plant, behind, SLOW));
    world.heal();
    assert!(world.run_until(300_000, |world| is_held(world, behind, "P299") && world.read(behind, "S3").is_ok()));
    // Comparisons alone cost each peer over half of that in this time.
    let senders = plants.iter().filter(|plant| world.bytes_sent_between(**plant, behind) > 1_000_000).count();
    assert!(senders <= 6, "{senders} of 19 peers sent part of the backlog");
    let total_bytes: u64 = plants.iter().map(|plant| world.bytes_sent_between(*plant, behind)).sum();
    assert!(total_bytes < 20_000_000, "{total_bytes}");
}

#[test]
fn a_plant_of_five_whose_every_line_is_slow_is_sent_its_backlog_under_three_times() {
    let (mut world, plants, behind) = one_behind(1, 5);
    let received = |world: &World| plants.iter().map(|it| world.bytes_sent_between(*it, behind)).sum::<u64>();
    let (before, backlog) = (received(&world), world.replica(plants[0]).store().snapshot().position().0);
    plants.iter().for_each(|plant| world.set_rate(*plant, behind, SLOW));
    world.heal();
    assert!(world.run_until(300_000, |world| is_held(world, behind, "P299") && world.read(behind, "S3").is_ok()));
    let received = received(&world) - before;
    assert!(received < 3 * backlog, "{received} bytes were sent for a log of {backlog}");
}

#[test]
fn a_start_does_not_wait_for_a_slow_peers_copy_of_what_is_stuck() {
    for seed in 0..8 {
        let mut world = World::new(seed);
        let plants = world.add_sites(&[(Site(0), 4)]);
        let (apart, tablet) = (world.add_plant("apart", &[]), world.add_tablet("tablet", &[]));
        world.run_until_quiet();
        world.order(apart, &hold("S")).unwrap();
        world.follow(tablet, &["S"]).unwrap();
        world.sync(tablet, apart).unwrap();
        record_shift(&mut world, tablet, "S");
        world.sync(tablet, plants[0]).unwrap_err();
        world.run_for(10_000);
        world.wipe(plants[3]);
        world.set_rate(plants[seed as usize % 3], plants[3], SLOW);
        world.start(plants[3]).unwrap();
        assert!(world.run_until(15_000, |world| is_ready(world, plants[3])), "seed {seed}");
    }
}

#[test]
fn a_photo_that_a_slow_peer_began_to_send_comes_from_a_quick_one() {
    use base64::Engine;
    let mut world = World::new(1);
    let mut plants = world.add_sites(&[(Site(0), 4)]);
    world.run_until_quiet();
    let (behind, tablet) = (plants.pop().unwrap(), world.add_tablet("tablet", &[]));
    plants.iter().for_each(|plant| world.cut(*plant, behind));
    let mut bytes = vec![0; 2_000_000];
    fastrand::Rng::with_seed(1).fill(&mut bytes);
    let attachment =
        json!({"name": "a.jpg", "type": "image/jpeg", "base64": base64::prelude::BASE64_STANDARD.encode(bytes)});
    let note = json!({"kind": "note", "part": "P", "text": "see", "attachment": attachment});
    world.record(tablet, &note.to_string()).unwrap();
    world.sync(tablet, plants[0]).unwrap();
    world.run_for(10_000);
    world.set_rate(plants[0], behind, SLOW);
    world.heal_between(plants[0], behind);
    assert!(world.run_until(30_000, |world| world.read(behind, "P").is_ok()));
    world.run_for(5_000);
    world.heal();
    let lacks = |world: &World| world.replica(behind).store().snapshot().wanted_photos(Default::default()).count();
    assert_eq!(lacks(&world), 1);
    assert!(world.run_until(15_000, |world| lacks(world) == 0));
    world.run_for(15_000);
    let before = world.bytes_sent_between(plants[0], behind);
    world.run_for(10_000);
    assert!(world.bytes_sent_between(plants[0], behind) - before < 50_000, "the slow peer still sends it");
}
