//! What comparing costs the plants of a site that catches up, while its hub is slow.
//!
//! Every tablet's chain moves while the site is cut off. The arguments are the number of tablets, a seed, and the
//! longest wait of each of the hub's jobs in milliseconds.

use serde_json::json;
use twinlaw_sim::{NodeId, Site, World};

const ORDERS: usize = 1_500;
const MEASURED_MS: u64 = 15_000;

fn main() {
    let argument = |index, default| std::env::args().nth(index).map_or(default, |it| it.parse().expect("a number"));
    let mut world = World::new(argument(2, 1));
    (world.checks_invariants, world.tuning.lag_ticks) = (false, 100);
    let plants = world.add_sites(&[(Site(0), 4), (Site(50), 4)]);
    for plant in &plants {
        // So that the index has several segments.
        world.options(*plant).store.checkpoint_bytes = 128 << 10;
        world.restart(*plant);
    }
    world.run_for(30_000);
    let (ahead, behind) = plants.split_at(4);
    let tablets = Vec::from_iter((0..argument(1, 1_000)).map(|number| world.add_tablet(&format!("T{number}"), &[])));
    world.place(&tablets, Site(0));
    let shift_change = |world: &mut World| {
        let mut syncs = Vec::new();
        for (number, tablet) in tablets.iter().enumerate() {
            let value = json!({"kind": "count", "part": format!("P{number}"), "counter": "cycles", "delta": 1});
            world.record(*tablet, &value.to_string()).expect("the value is well formed");
            syncs.push(world.begin_sync(*tablet, ahead[number % 4]));
            world.run_for(2);
        }
        syncs.into_iter().for_each(|sync| _ = world.wait(sync).expect("the plant is in reach"));
    };
    shift_change(&mut world);
    world.run_for(5_000);
    world.isolate(behind);
    world.run_for(15_000);
    for round in 0..3 {
        shift_change(&mut world);
        for key in round * ORDERS / 3..(round + 1) * ORDERS / 3 {
            let step = json!({"kind": "hold", "part": format!("H{key}"), "ref": "1", "text": "check"});
            world.begin_order(
                ahead[key % 4],
                &json!({"key": key.to_string(), "by": "quality", "steps": [step]}).to_string(),
            );
            world.run_for(5);
        }
    }
    world.run_for(5_000);
    // The hub is the plant that the backlog first comes to. It then gets hardly any time for its imports.
    let entries = world.replica(behind[0]).entries();
    for (from, to) in ahead.iter().flat_map(|from| behind.iter().map(move |to| (*from, *to))) {
        world.set_rate(from, to, 200);
    }
    world.heal();
    world.take_traffic();
    let began_ms = world.now_ms();
    let hub = loop {
        world.run_for(1);
        if let Some(hub) = behind.iter().find(|plant| world.replica(**plant).entries() > entries) {
            break *hub;
        }
    };
    world.slow_down(hub, argument(3, 5_000));
    let hash = |world: &World, plant: &NodeId| world.replica(*plant).history_hash();
    let mut level_ms = None;
    while world.now_ms() < began_ms + MEASURED_MS {
        world.run_for(100);
        let is_level = behind.iter().all(|plant| *plant == hub || hash(&world, plant) == hash(&world, &ahead[0]));
        level_ms = level_ms.or(is_level.then_some(world.now_ms() - began_ms));
    }
    println!("the mates were level after {level_ms:?} ms\nprobes, kB of comparisons, and ms of the state machine");
    let traffic = world.take_traffic();
    let mates = Vec::from_iter(behind.iter().copied().filter(|plant| *plant != hub));
    for (name, group) in [("ahead", ahead), ("hub", &[hub]), ("mates", &mates)] {
        let sum = |what| group.iter().filter_map(|plant| traffic[plant].get(what)).sum::<u64>();
        let (probes, bytes, ns) = (sum("Probe"), sum("bytes of Compare"), sum("ns in the core"));
        println!("{name:>6} {probes:>6} {:>7} {:>6}", bytes / 1_000, ns / 1_000_000);
    }
}
