//! Tablets that stay connected, and send each patch as it is recorded.

use serde_json::json;
use twinlaw_sim::{NodeId, World};

const TABLETS: usize = 200;

fn count(world: &mut World, tablet: NodeId, part: &str) {
    world.record(tablet, &json!({"kind": "count", "part": part, "counter": "n", "delta": 1}).to_string()).unwrap();
}

#[test]
fn patches_that_come_together_share_commits_and_reach_whoever_follows_them() {
    let mut world = World::new(3);
    let plant = world.add_plant("plant", &[]);
    let tablets: Vec<_> = (0..TABLETS).map(|index| world.add_tablet(&format!("tablet-{index}"), &[plant])).collect();
    // Two tablets to a part, so each must hear of the other's patch though it is not told of its own.
    let part = |index: usize| format!("P{}", index / 2);
    tablets.iter().enumerate().for_each(|(index, tablet)| world.follow(*tablet, &[&part(index)]).unwrap());
    world.run_until_quiet();

    let before = world.disk(plant).operations();
    tablets.iter().enumerate().for_each(|(index, tablet)| count(&mut world, *tablet, &part(index)));
    world.run_until_quiet();
    let operations = world.disk(plant).operations() - before;
    // Each patch is one write, and a commit of its own would be three more operations.
    assert!(operations < 3 * TABLETS as u64, "{operations} disk operations for {TABLETS} patches");
    assert_eq!(world.replica(plant).entries(), TABLETS as u64);
    for (index, tablet) in tablets.iter().enumerate() {
        assert_eq!(world.replica(*tablet).entries(), 2);
        assert_eq!(world.read(*tablet, &part(index)).unwrap(), world.read(plant, &part(index)).unwrap());
    }
}

#[test]
fn a_tablet_with_two_links_to_a_plant_hears_of_changes_whichever_ends() {
    for (lost, seed) in [(0, 1), (1, 1), (0, 2), (1, 2)] {
        let mut world = World::new(seed);
        let plant = world.add_plant("plant", &[]);
        let [tablet, writer] = ["tablet", "writer"].map(|name| world.add_tablet(name, &[]));
        world.follow(tablet, &["A"]).unwrap();
        world.move_to(plant, "wireless:1");
        world.config(tablet).peers = vec![world.address(plant), "wireless:1".to_owned()];
        world.restart(tablet);
        world.run_until_quiet();
        world.drop_one_connection(tablet, lost);
        world.run_until_quiet();
        count(&mut world, writer, "A");
        world.sync(writer, plant).unwrap();
        world.run_until_quiet();
        assert_eq!(world.read(tablet, "A"), world.read(plant, "A"));
    }
}

#[test]
fn values_that_pass_share_a_seal_and_anything_else_takes_them_along_at_once() {
    let value = |value: &str| json!({"kind": "measure", "part": "A", "characteristic": "C", "value": value});
    let with_limit = |mut patch: serde_json::Value| {
        patch["upper"] = "10".into();
        patch
    };
    let mut world = World::new(1);
    let plant = world.add_plant("plant", &[]);
    let tablet = world.add_tablet("tablet", &[plant]);
    world.run_until_quiet();
    let seals = |world: &World| world.replica(plant).store().snapshot().tips(world.identity(tablet).id())[0].number.0;
    let is_delivered = |world: &World| world.read(plant, "A") == world.read(tablet, "A");
    for _ in 0..40 {
        world.run_for(250);
        world.record(tablet, &with_limit(value("9")).to_string()).unwrap();
    }
    assert!(world.run_until(2_100, is_delivered));
    assert!(seals(&world) <= 7, "{} seals", seals(&world));

    // A failure, a value that nothing judges, and a patch of another kind.
    for other in [with_limit(value("11")), value("9"), json!({"kind": "note", "part": "A", "text": "burr"})] {
        world.record(tablet, &with_limit(value("9")).to_string()).unwrap();
        assert!(!world.run_until(500, is_delivered));
        world.record(tablet, &other.to_string()).unwrap();
        world.record(tablet, &with_limit(value("9")).to_string()).unwrap();
        let before = seals(&world);
        assert!(world.run_until(200, |world| seals(world) > before), "{other}");
    }
}
