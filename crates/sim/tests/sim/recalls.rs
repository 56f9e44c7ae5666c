//! A gauge's recall reaches every part, through one plant at a time.

use crate::keepers::{fleet, hold};
use serde_json::{Value, json};
use twinlaw_runtime::At;
use twinlaw_runtime::Roles;
use twinlaw_sim::{NodeId, World};

fn recall(kind: &str) -> String {
    json!({"key": kind, "by": "quality", "steps": [{"kind": kind, "gauge": "G", "text": "dropped"}]}).to_string()
}

/// A new tablet that has measured the parts with these numbers, and has not delivered them.
fn measured(world: &mut World, parts: std::ops::Range<usize>) -> NodeId {
    let tablet = world.add_tablet(&format!("tablet-{}", parts.start), &[]);
    measure(world, tablet, parts);
    tablet
}

fn measure(world: &mut World, tablet: NodeId, parts: std::ops::Range<usize>) {
    let patch =
        |n| json!({"kind": "measure", "part": format!("P{n}"), "characteristic": "C", "verdict": "pass", "gauge": "G"});
    world.record(tablet, &parts.map(|n| format!("{}\n", patch(n))).collect::<String>()).unwrap();
}

/// Asserts that no value counts on the first parts, and says how many voids they have in all.
fn voids(world: &World, plant: NodeId, parts: usize) -> usize {
    let in_part = |part: String| {
        assert_eq!(world.read(plant, &part).unwrap()["measurements"], json!({}), "{part}");
        let trail = world.replica(plant).trail(&part, &At::Latest).unwrap();
        let entries = serde_json::Deserializer::from_slice(&trail).into_iter::<Value>();
        entries.filter(|entry| entry.as_ref().unwrap()["kind"] == "submission").count()
    };
    (0..parts).map(|n| in_part(format!("P{n}"))).sum()
}

/// Eight plants that hold this many measured parts, the first to write voids first.
fn fleet_with(parts: usize) -> (World, Vec<NodeId>) {
    let (mut world, plant, others) = fleet::<7>();
    let tablet = measured(&mut world, 0..parts);
    world.sync(tablet, plant).unwrap();
    world.run_until_quiet();
    let mut plants: Vec<_> = others.into_iter().chain([plant]).collect();
    plants.sort_by_key(|plant| world.identity(*plant).id());
    (world, plants)
}

#[test]
fn each_part_gets_one_void_whenever_its_value_comes_and_other_orders_do_not_wait() {
    let (mut world, plants) = fleet_with(3_000);
    let offline = measured(&mut world, 3_000..3_200);
    world.order(plants[5], &recall("recall")).unwrap();
    world.run_for(150);
    world.order(plants[0], &hold("other")).unwrap();
    assert!(
        !world.replica(plants[0]).as_plant().recalls().unwrap()[0].applied,
        "the hold was answered during the sweep"
    );
    world.run_until_quiet();
    assert!(plants.iter().all(|plant| world.replica(*plant).as_plant().recalls().unwrap()[0].applied));
    assert_eq!(voids(&world, plants[7], 3_000), 3_000);

    plants.iter().for_each(|plant| world.restart(*plant));
    world.run_until_quiet();
    world.sync(offline, plants[3]).unwrap();
    world.run_until_quiet();
    assert_eq!(voids(&world, plants[7], 3_200), 3_200);
}

#[test]
fn one_other_plant_takes_over_from_the_one_that_dies_in_the_middle() {
    let (mut world, plants) = fleet_with(3_000);
    world.order(plants[0], &recall("recall")).unwrap();
    let entries = world.replica(plants[1]).entries();
    assert!(world.run_until(10_000, |world| world.replica(plants[1]).entries() > entries + 1_000));
    world.crash(plants[0]);
    assert!(!world.replica(plants[1]).as_plant().recalls().unwrap()[0].applied);
    world.run_for(60_000);
    assert_eq!(voids(&world, plants[7], 3_000), 3_000);
}

#[test]
fn a_value_that_was_offline_until_after_the_end_is_voided_too() {
    let (mut world, plants) = fleet_with(10);
    let offline = measured(&mut world, 10..20);
    for kind in ["recall", "end-recall"] {
        world.run_for(1_000);
        world.order(plants[2], &recall(kind)).unwrap();
    }
    world.run_until_quiet();
    let later = world.add_tablet("later", &[]);
    world.sync(later, plants[4]).unwrap();
    measure(&mut world, later, 20..21);
    for tablet in [offline, later] {
        world.sync(tablet, plants[4]).unwrap();
    }
    world.run_until_quiet();
    assert_eq!(voids(&world, plants[7], 20), 30, "the first ten have a void for the recall, and one for its end");
    assert_eq!(world.read(plants[7], "P20").unwrap()["entries"], 1);
}
