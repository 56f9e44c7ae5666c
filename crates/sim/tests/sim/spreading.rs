//! How ticks and shifts get round a fleet with several sites. All times are virtual.

use twinlaw_sim::{NodeId, Site, World};

/// One way, between any two sites.
const FAR_MS: u64 = 100;

/// Three sites of four plants.
fn fleet() -> (World, [NodeId; 12]) {
    let mut world = World::new(1);
    let first = world.add_plant("plant-0", &[]);
    let plants = std::array::from_fn(|n| if n == 0 { first } else { world.add_plant(&format!("plant-{n}"), &[first]) });
    for (a, b) in (0..12).flat_map(|a| (0..a).map(move |b| (a, b))) {
        world.set_distance(plants[a], plants[b], if a / 4 == b / 4 { 0 } else { FAR_MS });
    }
    world.timing.jitter_ms = 0;
    world.run_for(30_000);
    // Links that opened before the distances were set have been measured at another length.
    plants.iter().for_each(|plant| world.restart(*plant));
    world.run_for(30_000);
    (world, plants)
}

/// A tablet with a shift on part A, of this many kilobytes.
fn with_shift(world: &mut World, kilobytes: usize) -> NodeId {
    let (tablet, mut rng) = (world.add_tablet("tablet", &[]), fastrand::Rng::with_seed(1));
    let note = |_| {
        let text: String = (0..1000).map(|_| rng.alphanumeric()).collect();
        format!("{{\"kind\":\"note\",\"part\":\"A\",\"text\":\"{text}\"}}\n")
    };
    world.record(tablet, &(0..kilobytes).map(note).collect::<String>()).unwrap();
    tablet
}

fn hold(part: &str) -> String {
    let step = format!(r#"{{"kind":"hold","part":"{part}","ref":"H","text":"check"}}"#);
    format!(r#"{{"key":"{part}","by":"quality","steps":[{step}]}}"#)
}

fn all_read(world: &World, plants: &[NodeId], part: &str) -> bool {
    plants.iter().all(|plant| world.read(*plant, part).is_ok())
}

#[test]
fn the_last_tick_of_a_burst_reaches_every_plant_in_one_crossing() {
    let (mut world, plants) = fleet();
    for part in ["A", "B", "C"] {
        world.order(plants[0], &hold(part)).unwrap();
    }
    assert!(world.run_until(2 * FAR_MS - 10, |world| all_read(world, &plants, "C")));
}

#[test]
fn a_shift_reaches_every_plant_in_one_crossing_and_is_sent_to_each_once() {
    let (mut world, plants) = fleet();
    let tablet = with_shift(&mut world, 200);
    let (sent_bytes, held) = (world.bytes_sent(), world.replica(plants[0]).store().snapshot().position());
    world.sync(tablet, plants[0]).unwrap();
    assert!(world.run_until(2 * FAR_MS - 10, |world| all_read(world, &plants, "A")));
    world.run_for(2_000);
    let size_bytes = world.replica(plants[0]).store().snapshot().position().0 - held.0;
    assert_eq!((world.bytes_sent() - sent_bytes) / size_bytes, 12);
    assert!(plants.iter().all(|plant| world.status(*plant).unwrap().exchange.spreading == 0));
}

#[test]
fn a_hold_and_a_shift_go_round_any_plant_that_is_paused() {
    for paused in 1..8 {
        let (mut world, plants) = fleet();
        let tablet = with_shift(&mut world, 200);
        let others = Vec::from_iter(plants.into_iter().filter(|plant| *plant != plants[paused]));
        world.pause(plants[paused], 60_000);
        world.begin_sync(tablet, plants[0]);
        world.begin_order(plants[0], &hold("B"));
        let has_both = |world: &World| all_read(world, &others, "A") && all_read(world, &others, "B");
        assert!(world.run_until(1_500, has_both), "with plant {paused} paused");
    }
}

/// Whichever plant of a site is left, its hub and all that could have taken the hub's place are gone at once.
#[test]
fn a_hold_and_a_shift_reach_the_last_plant_of_a_site_from_the_last_of_another() {
    for last in 0..4 {
        let (mut world, plants) = fleet();
        let (tablet, source) = (with_shift(&mut world, 200), plants[last]);
        let (awake, paused): (Vec<_>, Vec<_>) = (0..12).partition(|n| n % 4 == last || *n >= 8);
        let awake = Vec::from_iter(awake.into_iter().map(|n| plants[n]));
        paused.into_iter().for_each(|n| world.pause(plants[n], 60_000));
        world.begin_sync(tablet, source);
        world.begin_order(source, &hold("B"));
        let has_both = |world: &World| all_read(world, &awake, "A") && all_read(world, &awake, "B");
        assert!(world.run_until(2_200, has_both), "with plant {last} of each site left");
    }
}

#[test]
fn a_sync_returns_only_once_a_second_plant_has_the_shift() {
    for kilobytes in [1, 200] {
        let (mut world, plants) = fleet();
        let tablet = with_shift(&mut world, kilobytes);
        plants[1..4].iter().for_each(|near| world.pause(*near, 60_000));
        world.run_for(2_000);
        world.sync(tablet, plants[0]).unwrap();
        assert!(plants[4..].iter().any(|plant| world.read(*plant, "A").is_ok()), "{kilobytes} kB");
    }
}

#[test]
fn a_slow_hub_hands_its_work_to_a_mate_and_is_asked_to_keep_no_ticks() {
    let mut world = World::new(1);
    let plants = world.add_sites(&[(Site(0), 5), (Site(FAR_MS), 5)]);
    world.run_for(30_000);
    let mut orders = 0;
    let mut bytes_sent = |world: &mut World| {
        let sent = |world: &World, from| plants.iter().map(|to| world.bytes_sent_between(from, *to)).sum::<u64>();
        let before = Vec::from_iter(plants.iter().map(|plant| sent(world, *plant)));
        // A receipt waits for the other site, and heartbeats must not outweigh the ticks meanwhile.
        let begin = |plant: &NodeId| {
            orders += 1;
            world.run_for(10);
            world.begin_order(*plant, &hold(&format!("P{orders}")))
        };
        let pending = Vec::from_iter((0..20).flat_map(|_| &plants).map(begin));
        assert!(pending.into_iter().all(|it| world.wait(it).unwrap().copies >= 3));
        Vec::from_iter(plants.iter().zip(before).map(|(plant, before)| sent(world, *plant) - before))
    };
    bytes_sent(&mut world);
    let before = bytes_sent(&mut world);
    let hub = (0..5).max_by_key(|n| before[*n]).unwrap();
    world.slow_syncs(plants[hub], 20);
    bytes_sent(&mut world);
    let between =
        |world: &World| Vec::from_iter(plants.iter().map(|from| world.bytes_sent_between(*from, plants[hub])));
    let (to_hub, after) = (between(&world), bytes_sent(&mut world));
    assert!(3 * after[hub] < before[hub], "{before:?} {after:?}");
    // Twenty ticks take over 4 kB. Of its mates, only the new hub sends it any.
    let to_hub = Vec::from_iter(between(&world).into_iter().zip(to_hub).map(|(now, then)| now - then));
    assert_eq!(to_hub[..5].iter().filter(|bytes| **bytes > 4_000).count(), 1, "{to_hub:?}");
}

/// How many copies of a shift leave the first three plants for the others.
fn crossings(world: &mut World, plants: &[NodeId]) -> u64 {
    let pairs = || plants[..3].iter().flat_map(|from| plants[3..].iter().map(|to| (*from, *to)));
    let crossed = |world: &World| pairs().map(|(from, to)| world.bytes_sent_between(from, to)).sum::<u64>();
    let (before, tablet) = (crossed(world), with_shift(world, 200));
    world.sync(tablet, plants[0]).unwrap();
    assert!(world.run_until(5_000, |world| all_read(world, plants, "A")));
    (crossed(world) - before) / 140_000
}

#[test]
fn plants_whose_route_has_become_long_are_no_longer_mates() {
    let mut world = World::new(1);
    let plants = world.add_sites(&[(Site(0), 6)]);
    world.run_for(5_000);
    world.place(&plants[3..], Site(40));
    world.run_for(20_000);
    assert_eq!(crossings(&mut world, &plants), 1);
}

#[test]
fn plants_whose_sites_have_other_names_are_no_mates_however_near() {
    let mut world = World::new(1);
    let plants = world.add_sites(&[(Site(0), 6)]);
    for (index, plant) in plants.iter().enumerate() {
        world.config(*plant).site = Some(format!("site-{}", index / 3));
        world.restart(*plant);
    }
    world.run_for(10_000);
    assert_eq!(crossings(&mut world, &plants), 1);
}
