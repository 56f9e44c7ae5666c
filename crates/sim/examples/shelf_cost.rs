//! What a plant's state machine costs as its shelf grows.
//!
//! Connected tablets go on recording on parts whose last order only a plant that is cut off has. So each value is shelved, at
//! every plant in reach. The argument is the number of tablets.

use serde_json::json;
use twinlaw_sim::{Timing, World};

const VALUE_GAP_MS: u64 = 1_000;
const ROUNDS_A_LINE: u64 = 10;
const LINES: u64 = 6;
const ORDER_GAP_MS: u64 = 20;

fn main() {
    let count: u64 = std::env::args().nth(1).map_or(300, |it| it.parse().expect("a number"));
    let mut world = World::new(1);
    world.timing = Timing { latency_ms: 1, jitter_ms: 0, job_ms: 1, stall_ms: 1, ..Timing::default() };
    world.checks_invariants = false;
    let mut plants = vec![world.add_plant("plant-0", &[])];
    (1..4).for_each(|index| plants.push(world.add_plant(&format!("plant-{index}"), &plants[..1])));
    world.run_for(5_000);
    let tablets = Vec::from_iter((0..count).map(|number| world.add_tablet(&format!("tablet-{number}"), &[])));
    let lost = plants.pop().expect("there are four");
    plants.iter().for_each(|plant| world.cut(lost, *plant));
    world.run_for(8_000);
    for (number, tablet) in tablets.iter().enumerate() {
        let part = format!("P{number}");
        let hold = json!({"key": part, "by": "quality", "steps": [{"kind": "hold", "part": part, "ref": "1", "text": "check"}]});
        world.order(lost, &hold.to_string()).expect("a lone plant takes holds");
        world.follow(*tablet, &[&part]).expect("a new tablet has room");
        world.sync(*tablet, lost).expect("the plant is in reach");
    }
    world.crash(lost);
    for tablet in &tablets {
        world.set_peers(*tablet, &plants[..1]);
        world.restart(*tablet);
    }
    println!("shelved; ms of the state machine a second at the tablets' plant, and at another");
    world.take_traffic();
    for _ in 0..LINES {
        for now_ms in 0..ROUNDS_A_LINE * VALUE_GAP_MS {
            for number in (now_ms * count / VALUE_GAP_MS..(now_ms + 1) * count / VALUE_GAP_MS).map(|it| it % count) {
                let value = json!({"kind": "count", "part": format!("P{number}"), "counter": "cycles", "delta": 1});
                world.record(tablets[number as usize], &value.to_string()).expect("the value is well formed");
            }
            if now_ms % ORDER_GAP_MS == 0 {
                let key = world.now_ms().to_string();
                let release = json!({"key": key, "by": "quality", "steps": [{"kind": "release", "part": key}]});
                world.begin_order(plants[0], &release.to_string());
            }
            world.run_for(1);
        }
        let (traffic, shelved) = (world.take_traffic(), world.replica(plants[0]).store().shelf().list().len());
        let [own, other] =
            [0, 1].map(|it| traffic[&plants[it]]["ns in the core"] / (ROUNDS_A_LINE * VALUE_GAP_MS * 1_000));
        println!("{shelved:>7} {own:>5} {other:>5}");
    }
}
