//! Slow keepers cost time and not copies.

use crate::keepers::{fleet, hold};
use twinlaw_runtime::Code;
use twinlaw_sim::{Site, World};

#[test]
fn an_order_waits_for_keepers_that_stall() {
    let (mut world, plant, others) = fleet::<4>();
    others.iter().for_each(|other| world.pause(*other, 4_000));
    world.run_for(2_000);
    assert!(world.order(plant, &hold("second")).unwrap().copies >= 3);
}

#[test]
fn keepers_that_answer_but_do_not_save_in_thirty_seconds_give_an_error_and_the_retry_has_its_copies() {
    let (mut world, plant, _) = fleet::<3>();
    // The tick is too large to be pushed, and takes minutes to fetch.
    let mut rng = fastrand::Rng::with_seed(1);
    let step = |index| {
        let text: String = std::iter::repeat_with(|| rng.alphanumeric()).take(1_000).collect();
        serde_json::json!({"kind": "hold", "part": format!("P{index}"), "ref": "H", "text": text})
    };
    let order = serde_json::json!({"key": "large", "by": "quality", "steps": Vec::from_iter((0..2_000).map(step))});
    world.timing.bytes_per_ms = 20;
    let began_ms = world.now_ms();
    assert_eq!(world.order(plant, &order.to_string()).unwrap_err().kind(), Code::TooFewCopies);
    assert!((30_000..31_000).contains(&(world.now_ms() - began_ms)));
    world.run_for(200_000);
    assert!(world.order(plant, &order.to_string()).unwrap().copies >= 3);
}

#[test]
fn keepers_that_cannot_write_hold_up_no_order() {
    let (mut world, plant, others) = fleet::<3>();
    others.iter().for_each(|other| world.disk(*other).fail_after(0));
    for key in ["second", "third"] {
        let began_ms = world.now_ms();
        assert_eq!(world.order(plant, &hold(key)).unwrap().copies, 1);
        assert!(world.now_ms() - began_ms < 1_000);
    }
    others.iter().for_each(|other| world.heal_disk(*other));
    world.run_for(5_000);
    assert!(world.order(plant, &hold("fourth")).unwrap().copies >= 3);
}

#[test]
fn with_no_quorum_an_order_is_on_some_other_plant_before_its_answer() {
    let (mut world, plant, others) = fleet::<7>();
    let keepers = world.replica(plant).store().snapshot().keepers(world.identity(plant).id()).unwrap().to_vec();
    let spare = others.into_iter().find(|other| !keepers.contains(&world.identity(*other).id())).unwrap();
    world.isolate(&[plant, spare]);
    world.run_for(10_000);
    world.pause(spare, 1_000);
    assert_eq!(world.order(plant, &hold("second")).unwrap().copies, 1);
    assert_eq!(world.read(spare, "second").unwrap()["status"], "held");
}

#[test]
fn a_keeper_that_cannot_write_does_not_rule_out_its_clone() {
    for is_clone_full in [false, true] {
        let (mut world, plant, [keeper]) = fleet();
        let clone = world.clone_node(keeper);
        world.start(clone).unwrap();
        world.run_until_quiet();
        let (full, sound) = if is_clone_full { (clone, keeper) } else { (keeper, clone) };
        world.disk(full).fail_after(0);
        for key in ["second", "third"] {
            world.pause(sound, 800);
            assert_eq!(world.order(plant, &hold(key)).unwrap().copies, 2);
            assert_eq!(world.read(sound, key).unwrap()["status"], "held");
            world.run_for(1_000);
        }
    }
}

/// The longer a disk has failed, the longer its plant rests before it fetches again.
#[test]
fn a_keeper_whose_disk_has_long_failed_is_back_within_seconds_of_its_healing() {
    for failed_ms in [40_000, 55_000] {
        let (mut world, plant, [keeper]) = fleet();
        world.disk(keeper).fail_after(0);
        for key in ["second", "third"] {
            assert_eq!(world.order(plant, &hold(key)).unwrap().copies, 1);
        }
        world.run_for(failed_ms);
        world.heal_disk(keeper);
        world.run_for(6_000);
        assert_eq!(world.order(plant, &hold("fourth")).unwrap().copies, 2);
    }
}

#[test]
fn two_mates_that_are_far_behind_hold_up_only_the_first_order_and_count_again_once_they_are_level() {
    let mut world = World::new(1);
    world.tuning.lag_ticks = 100;
    let plants = world.add_sites(&[(Site(0), 5), (Site(20), 3)]);
    world.run_for(30_000);
    assert!(world.order(plants[0], &hold("first")).unwrap().copies >= 4);
    world.isolate(&plants[3..5]);
    world.run_for(10_000);
    (0..600).for_each(|key| _ = world.order(plants[0], &hold(&format!("missed-{key}"))).unwrap());
    let bytes_per_ms = std::mem::replace(&mut world.timing.bytes_per_ms, 5);
    world.heal();
    world.run_for(5_000);
    for (key, wait_ms) in [("second", 3_000), ("third", 500), ("fourth", 500)] {
        let (began_ms, answer) = (world.now_ms(), world.order(plants[0], &hold(key)).unwrap());
        assert_eq!((answer.copies, answer.likely_sites), (1, 2));
        assert!(world.now_ms() - began_ms < wait_ms, "{key}");
        world.run_for(1_000);
    }
    world.timing.bytes_per_ms = bytes_per_ms;
    assert!(world.run_until(300_000, |world| plants[3..5].iter().all(|it| world.read(*it, "fourth").is_ok())));
    world.run_for(2_000);
    assert!(world.order(plants[0], &hold("last")).unwrap().copies >= 4);
}

#[test]
fn an_idle_plant_gives_up_far_keepers_once_near_plants_are_back() {
    let mut world = World::new(1);
    let plants = world.add_sites(&[(Site(0), 2), (Site(10), 2), (Site(100), 2), (Site(120), 2)]);
    world.run_for(30_000);
    plants[1..4].iter().for_each(|near| world.kill(*near));
    world.run_for(60_000);
    plants[1..4].iter().for_each(|near| world.start(*near).unwrap());
    world.run_for(60_000);
    let began_ms = world.now_ms();
    assert!(world.order(plants[0], &hold("first")).unwrap().copies >= 3);
    let took_ms = world.now_ms() - began_ms;
    assert!(took_ms < 60, "{took_ms} ms");
}
