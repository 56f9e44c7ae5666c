//! Small stories, which also show how a [`World`] is used.

use twinlaw_runtime::Code;
use twinlaw_sim::{NodeId, World};

const HOLD: &str = r#"{"key":"h1","by":"quality","steps":[{"kind":"hold","part":"A","ref":"H-1","text":"check"}]}"#;
const COUNT: &str = r#"{"kind":"count","part":"A","counter":"cycles","delta":1}"#;

fn two_plants() -> (World, NodeId, NodeId) {
    let mut world = World::new(1);
    let north = world.add_plant("north", &[]);
    let south = world.add_plant("south", &[north]);
    world.set_peers(north, &[south]);
    world.run_until_quiet();
    (world, north, south)
}

#[test]
fn a_patch_reaches_a_far_plant_and_a_hold_comes_back() {
    let (mut world, north, south) = two_plants();
    let tablet = world.add_tablet("tablet", &[]);
    world.follow(tablet, &["A"]).unwrap();
    world.record(tablet, COUNT).unwrap();
    assert_eq!(world.order(south, HOLD).unwrap().copies, 2);
    let synced = world.sync(tablet, north).unwrap();
    assert_eq!((synced.sent, synced.received), (1, 2));
    world.run_until_quiet();
    assert_eq!(world.read(south, "A").unwrap()["status"], "held");
    assert_eq!(world.read(south, "A"), world.read(tablet, "A"));
}

#[test]
fn a_wiped_plant_does_not_answer_until_it_has_its_order_back() {
    let (mut world, north, south) = two_plants();
    let answer = world.order(north, HOLD).unwrap();
    world.wipe(north);
    world.cut(north, south);
    world.start(north).unwrap();
    world.run_until_quiet();
    assert_eq!(world.read(north, "A").unwrap_err().kind(), Code::CatchingUp);
    world.heal();
    world.run_until_quiet();
    assert_eq!(world.order(north, HOLD).unwrap().decision, answer.decision);
}

#[test]
fn a_cloned_tablet_counts_what_it_shares_once_and_the_rest_apart() {
    let (mut world, north, south) = two_plants();
    let tablet = world.add_tablet("tablet", &[]);
    world.record(tablet, COUNT).unwrap();
    let clone = world.clone_node(tablet);
    world.start(clone).unwrap();
    for (node, plant) in [(tablet, north), (clone, south)] {
        world.record(node, COUNT).unwrap();
        world.sync(node, plant).unwrap();
    }
    world.run_until_quiet();
    assert_eq!(world.read(north, "A").unwrap()["counters"]["cycles"], "3");
    assert_eq!(world.status(south).unwrap().forks.len(), 1);
}

#[test]
fn a_plant_that_cannot_read_a_schema_refuses_it_and_catches_up_by_itself_once_upgraded() {
    let (mut world, north, south) = two_plants();
    world.cannot_read(south, Some("A"));
    let tablet = world.add_tablet("tablet", &[]);
    world.record(tablet, COUNT).unwrap();
    world.sync(tablet, north).unwrap();
    world.kill(tablet);
    world.order(north, &HOLD.replace(r#""A""#, r#""B""#)).unwrap();
    world.order(north, &HOLD.replace("h1", "h2")).unwrap();
    world.run_for(600_000);
    assert_eq!(world.read(south, "A").unwrap_err().kind(), Code::NoSuchPart);
    assert_eq!(world.read(south, "B"), world.read(north, "B"), "what does not descend from it still comes");
    let refusals = world.status(south).unwrap().exchange.refusals;
    assert!(refusals[0].reason.contains("schema 7"), "{refusals:?}");

    world.cannot_read(south, None);
    world.restart(south);
    world.run_until_quiet();
    assert_eq!(world.read(south, "A").unwrap()["counters"]["cycles"], "1");
    assert_eq!(world.replica(south).history_hash(), world.replica(north).history_hash());
}
