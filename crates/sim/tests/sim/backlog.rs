//! Plants that fall far behind, on ticks or on shifts. All times are virtual.

use crate::delivery::fleet;
use serde_json::json;
use twinlaw_sim::{NodeId, Site, World};

fn hold(part: &str, key: usize) -> String {
    let step = json!({"kind": "hold", "part": part, "ref": format!("H{key}"), "text": "check"});
    json!({"key": key.to_string(), "by": "quality", "steps": [step]}).to_string()
}

#[test]
fn after_a_long_split_each_missing_tick_is_sent_about_once() {
    let (mut world, plants) = fleet::<4>();
    let (mut key, mut orders) = (0, Vec::new());
    // The plants take turns on each part, so that no chain can be admitted far without the others.
    let mut take_orders = |world: &mut World, rounds| {
        for plant in (0..rounds).flat_map(|_| &plants[..3]) {
            key += 1;
            orders.push(world.begin_order(*plant, &hold(&format!("P{}", key % 100), key)));
            world.run_for(5);
        }
    };
    take_orders(&mut world, 10);
    world.isolate(&plants[3..]);
    take_orders(&mut world, 2_000);
    let entries = |world: &World, plant| world.replica(plant).store().snapshot().entries();
    let traffic = |world: &World| -> u64 {
        let both_ways = |other| world.bytes_sent_between(other, plants[3]) + world.bytes_sent_between(plants[3], other);
        plants[..3].iter().copied().map(both_ways).sum()
    };
    let (held_bytes, sent_bytes) = (world.replica(plants[0]).store().snapshot().position().0, traffic(&world));
    let missed = entries(&world, plants[0]);
    assert!(entries(&world, plants[3]) < missed / 10);

    world.heal();
    take_orders(&mut world, 100);
    assert!(world.run_until(5_000, |world| entries(world, plants[3]) >= missed));
    let sent_bytes = traffic(&world) - sent_bytes;
    assert!(sent_bytes < held_bytes * 5 / 4, "{sent_bytes} bytes were sent for a log of {held_bytes}");
    orders.into_iter().for_each(|order| assert!(world.wait(order).unwrap().decision.answer.is_accepted()));
    world.run_until_quiet();
    assert_eq!(world.replica(plants[3]).history_hash(), world.replica(plants[0]).history_hash());
}

#[test]
fn a_backlog_of_ticks_is_compressed_only_for_a_long_link() {
    let bytes_of_one_transfer = |one_way_ms, pause_ms| {
        let (mut world, plants) = fleet::<4>();
        plants[..3].iter().for_each(|plant| world.set_distance(*plant, plants[3], one_way_ms));
        world.isolate(&plants[3..]);
        world.run_for(20_000);
        for key in 0..1_500 {
            world.begin_order(plants[key % 3], &hold(&format!("P{}", key % 100), key));
            world.run_for(5);
        }
        world.run_for(pause_ms);
        world.take_traffic();
        world.heal();
        let hash = |world: &World, plant| world.replica(plant).history_hash();
        assert!(world.run_until(30_000, |world| hash(world, plants[3]) == hash(world, plants[0])));
        let traffic = &world.take_traffic()[&plants[3]];
        assert_eq!(traffic.contains_key("SqueezedData"), one_way_ms > 25, "{traffic:?}");
        let bytes =
            ["bytes of Data", "bytes of SqueezedData"].iter().filter_map(|kind| traffic.get(*kind)).sum::<u64>();
        let is_sent_once = traffic["Want"] == 1;
        assert!(is_sent_once || traffic.contains_key("Bye"), "{traffic:?}");
        is_sent_once.then_some(bytes)
    };
    // A known issue: plants that dial each other at once can send the backlog twice. So the split ends at another moment then.
    let [near_bytes, far_bytes] = [5, 100].map(|one_way_ms| {
        [2_000, 3_000, 4_500, 6_000, 9_000]
            .into_iter()
            .find_map(|pause_ms| bytes_of_one_transfer(one_way_ms, pause_ms))
            .expect("always sent twice")
    });
    println!("{far_bytes} bytes in place of {near_bytes}");
    assert!(far_bytes < near_bytes * 4 / 5);
}

#[test]
fn a_plant_that_stalls_in_a_flood_of_shifts_gets_holds_before_the_shifts() {
    const SHIFTS: usize = 600;
    let ((mut world, plants), mut rng) = (fleet::<3>(), fastrand::Rng::with_seed(1));
    let mut tablets = Vec::new();
    for index in 0..SHIFTS {
        tablets.push(world.add_tablet(&format!("tablet-{index}"), &[]));
        // Large enough to be pulled, with no slot of the small ones.
        let text = |_| String::from_iter((0..30_000).map(|_| rng.alphanumeric()));
        let notes = (0..3).map(text).map(|text| json!({"kind": "note", "part": "A", "text": text}).to_string() + "\n");
        world.record(tablets[index], &String::from_iter(notes)).unwrap();
    }
    let syncs: Vec<_> = tablets.iter().map(|tablet| world.begin_sync(*tablet, plants[0])).collect();
    assert!(world.run_until(60_000, |world| world.read(plants[1], "A").is_ok()));
    world.pause(plants[2], 12_000);
    world.run_for(11_900);
    syncs.into_iter().for_each(|sync| _ = world.wait(sync).unwrap());

    world.order(plants[0], &hold("A", 0)).unwrap();
    let is_held = |world: &World| world.read(plants[2], "A").is_ok_and(|reading| reading["status"] == "held");
    assert!(world.run_until(60_000, is_held));
    let entries = world.replica(plants[2]).store().snapshot().entries();
    assert!(entries < 3 * SHIFTS as u64 / 2, "the hold came after {entries} entries");
}

/// A site of four that has been cut off from a site of three, which has made 1,500 ticks meanwhile.
fn split_sites() -> (World, Vec<NodeId>) {
    let mut world = World::new(1);
    world.tuning.lag_ticks = 100;
    let plants = world.add_sites(&[(Site(0), 3), (Site(50), 4)]);
    world.run_for(30_000);
    world.isolate(&plants[3..]);
    world.run_for(30_000);
    for key in 0..1_500 {
        world.order(plants[key % 3], &hold(&format!("P{}", key % 100), key)).unwrap();
    }
    world.run_for(5_000);
    (world, plants)
}

fn are_level(world: &World, plants: &[NodeId]) -> bool {
    plants.iter().all(|plant| world.replica(*plant).store().snapshot().entries() >= 3_000)
}

#[test]
fn a_backlog_crosses_to_a_site_once() {
    let (mut world, plants) = split_sites();
    let (from, to) = plants.split_at(3);
    let received = |world: &World, plant| from.iter().map(|it| world.bytes_sent_between(*it, plant)).sum::<u64>();
    let before = Vec::from_iter(to.iter().map(|plant| received(&world, *plant)));
    world.heal();
    assert!(world.run_until(5_000, |world| are_level(world, to)));
    let crossed = Vec::from_iter(to.iter().zip(before).map(|(plant, before)| received(&world, *plant) - before));
    assert!(crossed.iter().sum::<u64>() < crossed.iter().max().unwrap() * 3 / 2, "{crossed:?}");
}

#[test]
fn mates_that_wait_for_their_hub_probe_it_only_a_few_times_a_second() {
    let (mut world, plants) = split_sites();
    let (from, to) = plants.split_at(3);
    from.iter().for_each(|from| to.iter().for_each(|to| world.set_rate(*from, *to, 20)));
    world.heal();
    world.run_for(1_500);
    world.take_traffic();
    world.run_for(3_000);
    let traffic = world.take_traffic();
    let probes = Vec::from_iter(to.iter().map(|plant| traffic[plant]["Probe"]));
    println!("{probes:?} probes");
    assert!(!are_level(&world, to) && probes.iter().all(|count| *count < 80), "{probes:?}");
    assert!(world.run_until(60_000, |world| are_level(world, &plants)));
}

#[test]
fn any_plant_that_alone_can_reach_a_backlog_fetches_it_for_its_site() {
    for reaching in 3..7 {
        let (mut world, plants) = split_sites();
        world.heal_between(plants[0], plants[reaching]);
        assert!(world.run_until(15_000, |world| are_level(world, &plants)), "{reaching}");
    }
}

#[test]
fn a_backlog_comes_from_the_nearer_of_two_sites_though_the_other_answers_first() {
    let mut world = World::new(1);
    world.tuning.lag_ticks = 100;
    let plants = world.add_sites(&[(Site(0), 1), (Site(60), 1), (Site(100), 1)]);
    world.run_for(30_000);
    world.isolate(&plants[2..]);
    world.run_for(30_000);
    (0..500).for_each(|key| _ = world.order(plants[key % 2], &hold(&format!("P{key}"), key)).unwrap());
    world.run_for(5_000);
    let received = |world: &World| [0, 1].map(|from| world.bytes_sent_between(plants[from], plants[2]));
    let before = received(&world);
    world.kill(plants[1]);
    world.heal();
    assert!(world.run_until(9_000, |world| received(world)[0] > before[0]));
    world.run_for(250);
    world.start(plants[1]).unwrap();
    assert!(world.run_until(5_000, |world| world.replica(plants[2]).entries() >= 1_000));
    let [far, near] = [0, 1].map(|from| received(&world)[from] - before[from]);
    assert!(near > 5 * far, "{near} bytes came from the nearer site, and {far} from the other");
}

#[test]
fn a_slow_keeper_takes_the_shifts_of_a_backlog_with_the_ticks_that_rest_on_them() {
    let mut world = World::new(1);
    // No shift is pulled off its route, so only a stream can bring one that the route has missed.
    (world.tuning.lag_ticks, world.tuning.flood_suffixes, world.tuning.spare_ms) = (100, 8, 60_000);
    let plants = world.add_sites(&[(Site(0), 3), (Site(50), 4)]);
    let tablets = Vec::from_iter((0..70).map(|index| world.add_tablet(&format!("tablet-{index}"), &[])));
    world.run_for(30_000);
    world.isolate(&plants[3..]);
    world.run_for(30_000);
    let mut key = 0;
    for (round, tablet) in tablets.into_iter().enumerate() {
        if round == 40 {
            plants[5..].iter().for_each(|plant| world.slow_down(*plant, 30));
            world.heal();
        }
        world
            .record(tablet, &json!({"kind": "note", "part": format!("P{round}"), "text": "seen"}).to_string())
            .unwrap();
        world.sync(tablet, plants[0]).unwrap();
        for plant in plants.repeat(10) {
            key += 1;
            world.begin_order(plant, &hold(&format!("P{round}"), key));
            world.run_for(5);
        }
    }
    let behind = Vec::from_iter(plants.iter().filter(|plant| world.read(**plant, "P60").is_err()));
    assert!(behind.is_empty(), "{behind:?} are over 3 s behind, 10 s after the split");
}

#[test]
fn mates_get_a_backlog_once_though_its_ticks_build_on_shifts_that_their_hub_gets_meanwhile() {
    let percents = Vec::from_iter((1..=4).flat_map(catch_up_on_ticks_that_build_on_shifts));
    assert!(percents.iter().all(|it| *it < 110), "{percents:?} percent of the log came");
}

fn catch_up_on_ticks_that_build_on_shifts(seed: u64) -> [u64; 4] {
    let (mut world, mut rng) = (World::new(seed), fastrand::Rng::with_seed(1));
    (world.tuning.lag_ticks, world.tuning.flood_suffixes) = (50, 8);
    let plants = world.add_sites(&[(Site(0), 2), (Site(50), 4)]);
    world.run_for(30_000);
    let tablets = Vec::from_iter((0..150).map(|n| world.add_tablet(&format!("T{n}"), &[])));
    world.place(&tablets, Site(0));
    world.isolate(&plants[2..]);
    world.run_for(30_000);
    let mut text = |size| String::from_iter((0..size).map(|_| rng.alphanumeric()));
    for (n, tablet) in tablets.into_iter().enumerate() {
        let part = format!("P{n}");
        world.follow(tablet, &[&part]).unwrap();
        world.record(tablet, &json!({"kind": "note", "part": part, "text": text(30_000)}).to_string()).unwrap();
        world.sync(tablet, plants[0]).unwrap();
        world.run_for(100);
        for key in 16 * n..16 * (n + 1) {
            world.order(plants[key % 2], &hold(&part, key).replace("check", &text(3_000))).unwrap();
        }
    }
    world.run_for(5_000);
    let received = |world: &World, plant| plants.iter().map(|it| world.bytes_sent_between(*it, plant)).sum::<u64>();
    let before = Vec::from_iter(plants.iter().map(|plant| received(&world, *plant)));
    let (log, began_ms) = (world.replica(plants[0]).store().snapshot(), world.now_ms());
    world.heal();
    while plants.iter().any(|plant| world.replica(*plant).entries() < log.entries()) {
        assert!(world.now_ms() < began_ms + 120_000);
        // As on machines whose hosts take their cores away.
        world.pause(plants[rng.usize(2..6)], 150);
        world.run_for(160);
    }
    let percent = |n: usize| 100 * (received(&world, plants[n]) - before[n]) / log.position().0;
    [2, 3, 4, 5].map(percent)
}

#[test]
fn the_shifts_of_a_backlog_soon_stop_spreading_in_a_quiet_fleet() {
    for absent in 0..3 {
        let (mut world, mut rng) = (World::new(1), fastrand::Rng::with_seed(1));
        world.tuning.lag_ticks = 50;
        let plants = world.add_sites(&[(Site(0), 3)]);
        let (absent, other) = (plants[absent], plants[(absent + 1) % 3]);
        world.run_for(30_000);
        world.kill(absent);
        for n in 0..20 {
            let (tablet, part) = (world.add_tablet(&format!("T{n}"), &[]), format!("P{n}"));
            let text = String::from_iter((0..30_000).map(|_| rng.alphanumeric()));
            world.record(tablet, &json!({"kind": "note", "part": part, "text": text}).to_string()).unwrap();
            world.sync(tablet, other).unwrap();
            world.run_for(2_000);
            (16 * n..16 * (n + 1)).for_each(|key| _ = world.order(other, &hold(&part, key)).unwrap());
        }
        world.start(absent).unwrap();
        world.run_for(40_000);
        assert_eq!(world.replica(absent).history_hash(), world.replica(other).history_hash());
        assert_eq!(world.status(absent).unwrap().exchange.spreading, 0);
    }
}
