//! Ticks that overlap on a slow disk.

use crate::keepers::hold;
use serde_json::json;
use twinlaw_sim::{NodeId, Pending, Timing, World};

const SYNC_MS: u64 = 400;

/// A plant that has just started, and whose part L has too many patches for a tick to load.
fn plant_with_a_cold_lane(seed: u64) -> (World, NodeId) {
    let mut world = World::new(seed);
    let (plant, tablet) = (world.add_plant("plant", &[]), world.add_tablet("tablet", &[]));
    let count = json!({"kind": "count", "part": "L", "counter": "n", "delta": 1});
    world.record(tablet, &format!("{count}\n").repeat(20_000)).unwrap();
    world.sync(tablet, plant).unwrap();
    world.restart(plant);
    world.run_for(10_000);
    world.timing = Timing { job_ms: 0, stall_ms: 0, ..world.timing };
    world.slow_syncs(plant, SYNC_MS);
    (world, plant)
}

#[test]
fn a_cold_order_holds_up_only_its_own_part_while_its_tick_syncs() {
    for seed in 1..4 {
        let (mut world, plant) = plant_with_a_cold_lane(seed);
        let ticks = |world: &World| world.replica(plant).store().ahead().tips(world.identity(plant).id())[0].number.0;
        let step = |part| json!({"kind": "hold", "part": part, "ref": "H", "text": "check"});
        let cold = json!({"key": "cold", "by": "q", "steps": [step("A"), step("L")]});
        let lift = json!({"key": "lift", "by": "q", "steps": [{"kind": "lift", "part": "A", "hold": "H"}]});
        let (before, mut pending) = (ticks(&world), Vec::<Pending<_>>::new());
        for orders in [[hold("B"), cold.to_string()], [lift.to_string(), hold("C")]] {
            pending.extend(orders.map(|order| world.begin_order(plant, &order)));
            world.run_for(5);
        }
        assert_eq!(ticks(&world), before + 2, "seed {seed}");
        assert!(pending.into_iter().all(|it| world.wait(it).unwrap().decision.answer.is_accepted()), "seed {seed}");
    }
}
