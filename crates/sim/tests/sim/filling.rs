//! Plants with no archive fill their disks.

use crate::split_fleet::{count, hold};
use twinlaw_runtime::Code;
use twinlaw_sim::{NodeId, Site, World};
use twinlaw_store::Disk;

fn revise(part: &str) -> String {
    let step = format!(r#"{{"kind":"revise","part":"{part}","revision":"A","characteristics":[]}}"#);
    format!(r#"{{"key":"r{part}","by":"quality","steps":[{step}]}}"#)
}

/// It takes over 2 KB of the log.
fn long_hold(rng: &mut fastrand::Rng) -> String {
    let text = String::from_iter(std::iter::repeat_with(|| rng.alphanumeric()).take(3_000));
    crate::keepers::hold(&text[..9]).replace("check", &text)
}

/// Another program takes all the free room.
fn fill(world: &World, plant: NodeId) {
    world.disk(plant).set_capacity(Some(world.disk(plant).used_bytes()));
}

#[test]
fn a_program_that_keeps_writing_gets_none_of_the_room_for_holds_nor_does_a_restart_give_it_any() {
    let mut world = World::new(1);
    let plant = world.add_plant("plant", &[]);
    for number in 0..60 {
        fill(&world, plant);
        if number % 20 == 10 {
            world.restart(plant);
            world.run_for(10_000);
            fill(&world, plant);
        }
        world.order(plant, &hold(&format!("P{number}"))).unwrap();
    }
}

#[test]
fn a_full_plant_takes_a_hold_whose_chain_builds_on_a_small_shift() {
    let mut world = World::new(1);
    let plants = world.add_sites(&[(Site(0), 3)]);
    let tablet = world.add_tablet("bay", &[]);
    world.run_until_quiet();
    fill(&world, plants[2]);
    count(&mut world, tablet, "A");
    world.sync(tablet, plants[0]).unwrap();
    world.run_for(30_000);
    world.order(plants[0], &revise("A")).unwrap();
    world.order(plants[0], &hold("B")).unwrap();
    world.run_for(10_000);
    assert_eq!(world.read(plants[2], "B").unwrap()["status"], "held");
}

#[test]
fn a_plant_with_no_room_for_a_hold_shows_no_release_and_fetches_the_hold_as_soon_as_it_has_room() {
    let (mut world, mut rng) = (World::new(1), fastrand::Rng::with_seed(1));
    let plants = world.add_sites(&[(Site(0), 3)]);
    world.order(plants[0], &revise("A")).unwrap();
    world.order(plants[0], r#"{"key":"ship","by":"quality","steps":[{"kind":"release","part":"A"}]}"#).unwrap();
    world.run_until_quiet();
    fill(&world, plants[2]);
    assert_eq!(world.read(plants[2], "A").unwrap()["status"], "released");
    (0..100).for_each(|_| _ = world.order(plants[0], &long_hold(&mut rng)).unwrap());
    world.order(plants[0], &hold("A")).unwrap();
    world.run_for(70_000);
    assert_eq!(world.read(plants[2], "A").unwrap_err().kind(), Code::DiskFull);
    world.order(plants[2], &hold("B")).unwrap();
    assert_eq!(world.read(plants[2], "B").unwrap()["status"], "held");
    world.disk(plants[2]).set_capacity(Some(1 << 30));
    world.run_for(1_500);
    assert_eq!(world.read(plants[2], "A").unwrap(), world.read(plants[0], "A").unwrap());
}

#[test]
fn a_shift_whose_tablet_has_left_is_no_problem_of_a_disk_that_has_room_again() {
    let mut world = World::new(1);
    let (plant, tablet) = (world.add_plant("plant", &[]), world.add_tablet("bay", &[]));
    world.run_until_quiet();
    fill(&world, plant);
    count(&mut world, tablet, "A");
    world.sync(tablet, plant).unwrap_err();
    world.disk(plant).set_capacity(Some(1 << 30));
    world.run_for(1_000);
    assert_eq!(world.status(plant).unwrap().disk_problem, None);
}

#[test]
fn full_plants_take_only_holds_until_they_have_room_again() {
    let mut world = World::new(1);
    let plants = world.add_sites(&[(Site(0), 3)]);
    let tablet = world.add_tablet("bay", &[]);
    world.run_until_quiet();
    world.order(plants[0], &revise("old")).unwrap();
    world.run_until_quiet();
    plants.iter().for_each(|plant| fill(&world, *plant));

    for part in (0..50).map(|number| format!("P{number}")) {
        assert!(world.order(plants[0], &hold(&part)).unwrap().copies >= 2);
    }
    assert_eq!(world.order(plants[0], &revise("new")).unwrap_err().kind(), Code::DiskFull);
    world.order(plants[0], &revise("old")).unwrap();
    count(&mut world, tablet, "A");
    assert!(world.sync(tablet, plants[0]).unwrap_err().detail().contains("keeps for holds"));
    assert!(world.status(plants[1]).unwrap().disk_problem.unwrap().contains("keeps for holds"));

    plants.iter().for_each(|plant| world.heal_disk(*plant));
    world.order(plants[0], &revise("new")).unwrap();
    assert_eq!(world.status(plants[1]).unwrap().disk_problem, None);
}

#[test]
fn no_hold_takes_much_of_a_full_plants_reserve_for_the_zeros_ahead_of_its_log() {
    let (mut world, mut rng) = (World::new(1), fastrand::Rng::with_seed(1));
    let plant = world.add_plant("plant", &[]);
    let mut free_after_hold = |world: &mut World| {
        world.order(plant, &long_hold(&mut rng)).unwrap();
        world.disk(plant).free_bytes().map(|free| free + world.disk(plant).reserved_bytes())
    };
    (0..300).for_each(|_| _ = free_after_hold(&mut world));
    fill(&world, plant);
    let free = Vec::from_iter((0..70).map(|_| free_after_hold(&mut world).unwrap()));
    assert!(free[69] < free[0] && free.windows(2).all(|it| it[1] > it[0] / 4 * 3), "{free:?}");
}

#[test]
fn a_plant_says_how_long_its_disk_will_last() {
    let mut world = World::new(1);
    let plant = world.add_sites(&[(Site(0), 1)])[0];
    world.order(plant, &hold("first")).unwrap();
    let (before, began_ms) = (world.status(plant).unwrap(), world.now_ms());
    for number in 0..100 {
        world.order(plant, &hold(&format!("P{number}"))).unwrap();
        world.run_for(1_000);
    }
    let day_bytes =
        (world.status(plant).unwrap().log_bytes - before.log_bytes) * 86_400_000 / (world.now_ms() - began_ms);
    world.disk(plant).set_capacity(Some(world.disk(plant).used_bytes() + 30 * day_bytes));
    let days = world.status(plant).unwrap().disk_days_left.unwrap();
    assert!((28.0..32.0).contains(&days), "{days}");
}

#[test]
fn a_plant_that_started_on_a_full_disk_keeps_room_for_holds_once_it_has_room() {
    assert_gets_its_reserve(|world, other| drop(world.order(other, &hold("A")).unwrap()));
}

#[test]
fn an_idle_plant_that_started_on_a_full_disk_gets_its_room_for_holds_too() {
    assert_gets_its_reserve(|_, _| {});
}

/// `meanwhile` is given another plant, while the disk has room.
fn assert_gets_its_reserve(meanwhile: impl FnOnce(&mut World, NodeId)) {
    let mut world = World::new(1);
    let plants = world.add_sites(&[(Site(0), 3)]);
    world.run_until_quiet();
    world.kill(plants[2]);
    world.disk(plants[2]).reserve(0).unwrap();
    world.disk(plants[2]).set_capacity(Some(world.disk(plants[2]).used_bytes() + (16 << 10)));
    world.start(plants[2]).unwrap();
    world.run_for(10_000);
    world.disk(plants[2]).set_capacity(Some(1 << 30));
    meanwhile(&mut world, plants[0]);
    world.run_until_quiet();
    fill(&world, plants[2]);
    for number in 0..20 {
        world.order(plants[0], &hold(&format!("P{number}"))).unwrap();
    }
    world.run_for(10_000);
    assert_eq!(world.read(plants[2], "P19").unwrap()["status"], "held");
}

#[test]
fn a_plant_whose_disk_failed_for_long_catches_up_soon_after_it_has_saved_a_tick() {
    for failing_ms in [35_000, 45_000, 55_000] {
        let mut world = World::new(1);
        let plants = world.add_sites(&[(Site(0), 3)]);
        world.run_until_quiet();
        world.disk(plants[2]).fail_after(0);
        world.order(plants[0], &hold("A")).unwrap();
        world.kill(plants[0]);
        world.run_for(failing_ms);
        world.heal_disk(plants[2]);
        world.begin_order(plants[2], &hold("B"));
        assert!(world.run_until(6_000, |world| world.read(plants[2], "A").is_ok()), "after {failing_ms} ms");
    }
}
