//! What is larger than a link carries between two breaks still arrives.

use super::*;

/// Text that takes about this many bytes once it is compressed.
fn noise(rng: &mut fastrand::Rng, size_bytes: usize) -> String {
    std::iter::repeat_with(|| rng.alphanumeric()).take(size_bytes * 4 / 3).collect()
}

/// Syncs over a link that breaks once it has had the time for 150 kB, until that has been `done`.
fn sync_through_breaks(world: &mut World, tablet: NodeId, plant: NodeId, done: impl Fn(&World) -> bool) {
    world.timing.bytes_per_ms = 50;
    for tries in 1..=40 {
        let sync = world.begin_sync(tablet, plant);
        world.run_for(3_000);
        world.drop_connections(tablet, plant);
        _ = world.wait(sync);
        world.run_for(1_000);
        if done(world) {
            return assert!(tries > 2, "the link hardly broke");
        }
    }
    panic!("it began again each time");
}

#[test]
fn a_long_statement_goes_on_after_a_break() {
    let ((mut world, [plant]), mut rng) = (fleet(), fastrand::Rng::with_seed(1));
    let tablet = world.add_tablet("tablet", &[]);
    world.order(plant, HOLD).unwrap();
    let parts = std::iter::repeat_with(|| noise(&mut rng, 100)).take(10_000).chain(["A".to_owned()]);
    world.set_work_list(tablet, WorkList::Parts(parts.collect())).unwrap();
    sync_through_breaks(&mut world, tablet, plant, |world| world.read(tablet, "A").is_ok());
}

#[test]
fn causes_go_on_after_a_break() {
    let ((mut world, [gone, plant]), mut rng) = (fleet(), fastrand::Rng::with_seed(1));
    let tablet = world.add_tablet("tablet", &[]);
    world.cut(gone, plant);
    for n in 0..80 {
        let step = json!({"kind": "hold", "part": "A", "ref": n.to_string(), "text": noise(&mut rng, 10_000)});
        world.order(gone, &json!({"key": n.to_string(), "by": "quality", "steps": [step]}).to_string()).unwrap();
    }
    world.follow(tablet, &["A"]).unwrap();
    world.sync(tablet, gone).unwrap();
    world.record(tablet, COUNT).unwrap();
    sync_through_breaks(&mut world, tablet, plant, |world| carried(world, plant) == 2);
}

#[test]
fn fingerprints_go_on_after_a_break() {
    let (mut world, [plant]) = fleet();
    let tablet = world.add_tablet("tablet", &[]);
    let parts = Vec::from_iter((0..6_000).map(|serial| format!("SN-{serial:05}")));
    let counts = parts.iter().map(|part| json!({"kind": "count", "part": part, "counter": "n", "delta": 1}));
    world.record(tablet, &String::from_iter(counts.map(|count| format!("{count}\n")))).unwrap();
    world.set_work_list(tablet, WorkList::Parts(parts.iter().cloned().collect())).unwrap();
    world.sync(tablet, plant).unwrap();
    let held = Vec::from_iter(parts.iter().step_by(32));
    let steps = Vec::from_iter(held.iter().map(|part| json!({"kind": "hold", "part": part, "ref": "H", "text": "x"})));
    world.order(plant, &json!({"key": "k", "by": "quality", "steps": steps}).to_string()).unwrap();
    world.restart(plant);
    world.run_until_quiet();
    // The fingerprints take 48 kB, and the link has the time for 18.
    world.set_rate(plant, tablet, 6);
    let is_level = |_: &u8| {
        let sync = world.begin_sync(tablet, plant);
        world.run_for(3_000);
        // What is on its way never comes.
        world.cut(tablet, plant);
        let is_level = world.wait(sync).is_ok();
        world.run_for(30_000);
        world.heal();
        is_level
    };
    assert!(matches!((1..=10).find(is_level), Some(3..)));
    assert!(held.iter().all(|part| world.read(tablet, part).unwrap()["status"] == "held"));
}
