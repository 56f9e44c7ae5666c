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
