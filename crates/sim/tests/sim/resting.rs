//! A node with nothing to do seldom wakes, and is as quick as ever when something happens.

use crate::keepers::hold;
use twinlaw_sim::{NodeId, Site, World};

/// How often a node wakes or gets a message in 100 s.
fn steps(world: &mut World, node: NodeId) -> usize {
    world.run_for(30_000);
    let until_ms = world.now_ms() + 100_000;
    std::iter::from_fn(|| world.step(until_ms)).filter(|it| *it == node).count()
}

#[test]
fn an_idle_tablet_seldom_wakes_in_or_out_of_reach_and_still_finds_its_plant_again() {
    let mut world = World::new(1);
    let plant = world.add_plant("north", &[]);
    let tablet = world.add_tablet("t", &[plant]);
    world.follow(tablet, &["A"]).unwrap();
    let linked = steps(&mut world, tablet);
    world.kill(plant);
    let offline = steps(&mut world, tablet);
    assert!(linked < 60 && offline < 300, "{linked} and {offline}");
    world.start(plant).unwrap();
    world.run_for(5_000);
    world.order(plant, &hold("A")).unwrap();
    world.run_for(300);
    assert_eq!(world.read(tablet, "A").unwrap()["status"], "held");
}

#[test]
fn a_resting_tablet_leaves_a_plant_that_falls_silent() {
    let mut world = World::new(1);
    let north = world.add_plant("north", &[]);
    let south = world.add_plant("south", &[north]);
    world.run_for(5_000);
    let tablet = world.add_tablet("t", &[north]);
    world.follow(tablet, &["A"]).unwrap();
    world.run_for(30_000);
    world.cut(tablet, north);
    world.order(south, &hold("A")).unwrap();
    world.run_for(13_000);
    assert_eq!(world.read(tablet, "A").unwrap()["status"], "held");
}

#[test]
fn an_idle_fleet_says_little_and_its_first_order_gets_all_its_copies() {
    let mut world = World::new(1);
    let plants = world.add_sites(&[(Site(0), 5), (Site(6), 5), (Site(40), 5)]);
    let steps = steps(&mut world, plants[3]);
    assert!(steps < 8_500, "{steps}");
    let began_ms = world.now_ms();
    let answer = world.order(plants[3], &hold("A")).unwrap();
    assert!(answer.copies >= 3 && answer.likely_sites >= 2 && world.now_ms() < began_ms + 60, "{answer:?}");
}

#[test]
fn a_tablet_seldom_wakes_to_offer_again_what_only_one_plant_has() {
    let mut world = World::new(1);
    let plant = world.add_plant("north", &[]);
    let tablet = world.add_tablet("t", &[plant]);
    world.record(tablet, r#"{"kind":"note","part":"A","text":"burr"}"#).unwrap();
    let steps = steps(&mut world, tablet);
    assert!(steps < 100, "{steps}");
}

#[test]
fn a_tablet_with_no_peer_wakes_every_five_seconds() {
    let mut world = World::new(1);
    let tablet = world.add_tablet("t", &[]);
    assert_eq!(steps(&mut world, tablet), 20);
}

#[test]
fn a_sync_that_is_suspended_at_any_point_brings_what_was_ordered_meanwhile() {
    for (after_ms, suspended_ms) in (10..).step_by(10).flat_map(|ms| [(ms, 3_000), (ms, 60_000)]) {
        let mut world = World::new(1);
        let plant = world.add_plant("north", &[]);
        let tablet = world.add_tablet("t", &[]);
        world.set_distance(plant, tablet, 20);
        world.follow(tablet, &["A"]).unwrap();
        world.record(tablet, r#"{"kind":"count","part":"A","counter":"cycles","delta":1}"#).unwrap();
        world.run_for(5_000);
        let sync = world.begin_sync(tablet, plant);
        world.run_for(after_ms);
        if sync.poll().is_some() {
            return assert!(after_ms > 50);
        }
        world.pause(tablet, suspended_ms);
        world.run_for(2_000);
        world.order(plant, &hold("A")).unwrap();
        world.wait(sync).unwrap();
        let reading = world.read(tablet, "A").unwrap();
        assert_eq!((&reading["status"], &reading["counters"]["cycles"]), (&"held".into(), &"1".into()), "{after_ms}");
    }
}

#[test]
fn a_linked_tablet_that_wakes_is_level_only_once_it_has_what_it_missed() {
    for suspended_ms in [8_000, 60_000] {
        let mut world = World::new(1);
        let plant = world.add_plant("north", &[]);
        let tablet = world.add_tablet("t", &[plant]);
        world.set_distance(plant, tablet, 20);
        world.follow(tablet, &["A"]).unwrap();
        world.run_for(30_000);
        world.pause(tablet, suspended_ms);
        let woken_ms = world.now_ms() + suspended_ms;
        world.order(plant, &hold("A")).unwrap();
        while !world.status(tablet).unwrap().exchange.peers.iter().any(|peer| peer.level) {
            assert!(world.now_ms() < woken_ms + 1_000);
            world.run_for(1);
        }
        assert_eq!(world.read(tablet, "A").unwrap()["status"], "held");
    }
}
