//! A plant is known by its identity, and an address is only a hint.

use crate::keepers::{hold, is_ready};
use crate::leaving::retire;
use twinlaw_history::Role;
use twinlaw_sim::{NodeId, Site, World};

const SILENT: &str = "closed.example:7420";

fn fleet(size: usize) -> (World, Vec<NodeId>) {
    let mut world = World::new(1);
    let plants = world.add_sites(&[(Site(0), size)]);
    world.run_until_quiet();
    world.order(plants[0], &hold("A")).unwrap();
    world.run_until_quiet();
    (world, plants)
}

fn assert_starts(world: &mut World, plants: &[NodeId]) {
    for plant in plants {
        world.config(*plant).peers.push(SILENT.to_owned());
        world.start(*plant).unwrap();
    }
    world.run_for(10_000);
    for plant in plants {
        assert_eq!(world.status(*plant).unwrap().waiting_for, None);
        assert_eq!(world.read(*plant, "A").unwrap()["status"], "held");
    }
}

#[test]
fn no_start_in_a_whole_fleet_waits_for_a_silent_address() {
    for size in [3, 4, 6] {
        let (mut world, plants) = fleet(size);
        let backup = world.run_backup(plants[0]);
        world.restore(plants[0], &backup);
        assert_starts(&mut world, &plants[..1]);
        world.wipe(plants[0]);
        assert_starts(&mut world, &plants[..1]);
        let joiner = world.enrol("joiner", Role::Plant);
        world.set_peers(joiner, &plants[..1]);
        assert_starts(&mut world, &[joiner]);
    }
}

#[test]
fn no_start_waits_for_another_name_of_a_retired_plant() {
    let (mut world, plants) = fleet(5);
    world.kill(plants[4]);
    world.run_for(10_000);
    retire(&mut world, plants[0], &["plant-4"]);
    world.run_until_quiet();
    plants[..3].iter().for_each(|plant| world.wipe(*plant));
    assert_starts(&mut world, &plants[..3]);

    plants[1..4].iter().for_each(|plant| world.kill(*plant));
    world.run_for(10_000);
    retire(&mut world, plants[0], &["plant-1", "plant-2", "plant-3"]);
    world.run_until_quiet();
    world.kill(plants[0]);
    assert_starts(&mut world, &plants[..1]);
}

#[test]
fn a_wiped_plant_that_hears_only_one_from_before_the_fleet_grew_waits_for_its_silent_peer() {
    let (mut world, plants) = fleet(2);
    let image = world.backup(plants[1]);
    let late = ["p2", "p3"].map(|name| world.add_plant(name, &plants));
    world.run_until_quiet();
    assert!(world.order(plants[0], &hold("B")).unwrap().copies >= 2);
    world.wipe(plants[0]);
    world.restore(plants[1], &image);
    world.set_peers(plants[0], &[plants[1], late[0]]);
    world.isolate(&plants);
    plants.iter().for_each(|plant| world.start(*plant).unwrap());
    world.run_for(60_000);
    let reason = world.status(plants[0]).unwrap().waiting_for.unwrap();
    assert!(reason.contains(&world.address(late[0])) && reason.contains("take that --peer out"), "{reason}");
    world.heal();
    assert!(world.run_until(20_000, |world| is_ready(world, plants[0])));
    assert_eq!(world.read(plants[0], "B").unwrap()["status"], "held");
}

#[test]
fn a_plant_that_is_known_only_from_a_list_of_addresses_can_be_retired() {
    let mut stories = 0;
    // The teller dies between passing on the newcomer's address and passing on the roster.
    for lived_ms in (0..120).step_by(4) {
        let (mut world, plants) = fleet(2);
        let new = ["early", "late"].map(|name| world.enrol(name, Role::Plant));
        for plant in new {
            world.cut(plant, plants[0]);
            world.set_peers(plant, &plants[1..]);
            world.start(plant).unwrap();
            world.run_for(lived_ms);
        }
        [new[0], new[1], plants[1]].into_iter().for_each(|plant| world.kill(plant));
        world.run_for(10_000);
        let id = format!("{:.12}", world.identity(new[1]).id());
        if world.knows_of(plants[0], new[1]) && !retire(&mut world, plants[0], &[]).contains("late") {
            retire(&mut world, plants[0], &[&id]);
            assert!(!world.knows_of(plants[0], new[1]));
            stories += 1;
        }
    }
    assert!(stories > 0, "the roster always came with the address");
}
