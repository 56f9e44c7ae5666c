//! Plants with no archive fill their disks.

use crate::split_fleet::{count, hold};
use twinlaw_runtime::Code;
use twinlaw_sim::{Site, World};

fn revise(part: &str) -> String {
    let step = format!(r#"{{"kind":"revise","part":"{part}","revision":"A","characteristics":[]}}"#);
    format!(r#"{{"key":"r{part}","by":"quality","steps":[{step}]}}"#)
}

#[test]
fn full_plants_take_only_holds_until_they_have_room_again() {
    let mut world = World::new(1);
    let plants = world.add_sites(&[(Site(0), 3)]);
    let tablet = world.add_tablet("bay", &[]);
    world.run_until_quiet();
    world.order(plants[0], &revise("old")).unwrap();
    world.run_until_quiet();
    plants.iter().for_each(|plant| world.disk(*plant).set_capacity(Some(world.disk(*plant).used_bytes())));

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
        let text = String::from_iter(std::iter::repeat_with(|| rng.alphanumeric()).take(3_000));
        world.order(plant, &crate::keepers::hold(&text[..9]).replace("check", &text)).unwrap();
        world.status(plant).unwrap().disk_free_bytes
    };
    (0..300).for_each(|_| _ = free_after_hold(&mut world));
    world.disk(plant).set_capacity(Some(world.disk(plant).used_bytes()));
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
