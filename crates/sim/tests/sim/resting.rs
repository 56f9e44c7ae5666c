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
    assert!(linked < 300 && offline < 300, "{linked} and {offline}");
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
    assert!(answer.copies >= 3 && answer.sites >= 2 && world.now_ms() < began_ms + 60, "{answer:?}");
}
