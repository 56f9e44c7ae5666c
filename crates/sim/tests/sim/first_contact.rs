//! A tablet that holds much of a long list meets a plant that does not know it.

use serde_json::json;
use twinlaw_runtime::Roles;
use twinlaw_sim::{NodeId, World};

const PARTS: usize = 2_000;

fn count(part: &str) -> String {
    json!({"kind": "count", "part": part, "counter": "n", "delta": 1}).to_string() + "\n"
}

/// A tablet that has written on each part of its list, one of which has forked, and a plant that has all of that.
fn strangers() -> (World, NodeId, NodeId, Vec<String>) {
    let mut world = World::new(5);
    let north = world.add_plant("north", &[]);
    let south = world.add_plant("south", &[north]);
    world.run_until_quiet();
    let names = Vec::from_iter((0..PARTS).map(|index| format!("PN-1/SN-{index:05}")));
    let [tablet, other] = ["tablet", "other"].map(|name| world.add_tablet(name, &[]));
    world.follow(tablet, &Vec::from_iter(names.iter().map(String::as_str))).unwrap();
    world.record(tablet, &String::from_iter(names.iter().map(|part| count(part)))).unwrap();
    world.record(other, &count(&names[7])).unwrap();
    [other, tablet].into_iter().for_each(|node| _ = world.sync(node, north).unwrap());
    world.run_until_quiet();
    (world, tablet, south, names)
}

#[test]
fn nothing_missing_takes_one_round_trip_and_about_a_byte_a_part() {
    let (mut world, tablet, plant, _) = strangers();
    let synced = world.sync(tablet, plant).unwrap();
    assert!(synced.bytes_sent + synced.bytes_received < 2 * PARTS as u64, "{synced:?}");
    assert_eq!((synced.sent, synced.received, synced.round_trips), (0, 0, 1));
}

#[test]
fn each_lane_that_differs_is_found_and_costs_only_its_group() {
    let (mut world, tablet, plant, names) = strangers();
    let writer = world.add_tablet("writer", &[]);
    // A lane that goes on, a fork that forks again, and one in which each end has an entry that the other lacks.
    world.follow(writer, &[&names[1_999]]).unwrap();
    world.sync(writer, plant).unwrap();
    world.record(writer, &String::from_iter([1_999, 7, 500].map(|index| count(&names[index])))).unwrap();
    world.sync(writer, plant).unwrap();
    world.record(tablet, &count(&names[500])).unwrap();
    let synced = world.sync(tablet, plant).unwrap();
    assert!(synced.bytes_sent + synced.bytes_received < 4 * PARTS as u64, "{synced:?}");
    assert_eq!((synced.sent, synced.received), (1, 3));
    names.iter().for_each(|part| assert_eq!(world.read(tablet, part), world.read(plant, part)));
}

#[test]
fn a_sync_settles_the_parts_that_joined_before_it_though_another_link_asks_for_a_later_list() {
    for gap_ms in (80..360).step_by(4) {
        let mut world = World::new(gap_ms);
        let north = world.add_plant("north", &[]);
        let south = world.add_plant("south", &[north]);
        world.run_until_quiet();
        let [tablet, writer] = ["tablet", "writer"].map(|name| world.add_tablet(name, &[]));
        for list in [&["A", "B"][..], &["A"]] {
            world.record(writer, &count("B")).unwrap();
            world.follow(tablet, list).unwrap();
            [writer, tablet].into_iter().for_each(|node| _ = world.sync(node, north).unwrap());
        }
        world.set_distance(tablet, north, 20);
        world.slow_down(tablet, 60);
        world.slow_down(south, 500);
        world.follow(tablet, &["A", "B"]).unwrap();
        assert_eq!(world.replica(tablet).as_tablet().unsynced_parts().unwrap(), ["B"]);
        let sync = world.begin_sync(tablet, north);
        world.run_for(gap_ms);
        world.follow(tablet, &["A", "B", "C"]).unwrap();
        let _later = world.begin_sync(tablet, south);
        world.wait(sync).unwrap();
        assert_eq!(world.replica(tablet).as_tablet().unsynced_parts().unwrap(), [""; 0], "after {gap_ms} ms");
    }
}
