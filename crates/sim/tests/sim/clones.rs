//! Nodes that run twice.

use crate::keepers::{fleet, is_ready};
use crate::regressions::{file_of, hold_step, order, under_many_timers};
use crate::split_fleet::{ADOPTED_MS, Fleet, count, hold, split_fleet, with_orphans};
use serde_json::json;
use twinlaw_runtime::{Code, Contents, WorkList};

#[test]
fn empty_clones_that_have_met_each_other_still_find_the_plants_that_have_their_disks() {
    for is_named in [true, false] {
        under_many_timers(|mut world| {
            let north = world.add_plant("north", &[]);
            let south = world.add_plant("south", &[north]);
            world.run_until_quiet();
            let [north_clone, south_clone] = [north, south].map(|plant| world.clone_node(plant));
            world.cut(north_clone, south_clone);
            for (clone, twin, other, others_clone) in
                [(north_clone, north, south, south_clone), (south_clone, south, north, north_clone)]
            {
                world.set_peers(clone, &[twin, others_clone, if is_named { other } else { twin }]);
                world.cut(clone, other);
                world.wipe(clone);
                world.start(clone).unwrap();
            }
            world.run_for(10_000);
            world.heal_between(north_clone, south_clone);
            world.run_for(20_000);
            assert!(!world.replica(north_clone).is_ready() && !world.replica(south_clone).is_ready());

            world.heal();
            world.run_for(20_000);
            assert!(world.replica(north_clone).is_ready() && world.replica(south_clone).is_ready(), "{is_named}");
        });
    }
}

#[test]
fn plants_that_lose_their_disks_are_found_by_clones_that_are_linked_to_each_other() {
    under_many_timers(|mut world| {
        let north = world.add_plant("north", &[]);
        let south = world.add_plant("south", &[north]);
        world.set_peers(north, &[south]);
        world.run_until_quiet();
        let clones = [north, south].map(|plant| world.clone_node(plant));
        for clone in clones {
            world.set_peers(clone, &[north, south]);
            world.start(clone).unwrap();
        }
        world.run_until_quiet();
        // The clones find each other while the plants are away.
        world.set_peers(clones[0], &[north, south, clones[1]]);
        [north, south].into_iter().for_each(|plant| world.kill(plant));
        world.restart(clones[0]);
        world.run_until_quiet();
        // Each clone last hears of the other plant at that one's own address.
        for plant in [north, south] {
            world.set_peers(plant, &clones);
            world.start(plant).unwrap();
        }
        world.run_until_quiet();
        for plant in [north, south] {
            world.wipe(plant);
            world.set_peers(plant, &[north, south]);
        }
        [north, south].into_iter().for_each(|plant| world.start(plant).unwrap());
        world.run_for(30_000);
        assert!(world.replica(north).is_ready() && world.replica(south).is_ready());
    });
}

#[test]
fn a_connected_tablet_tells_its_plant_of_what_it_has_fetched_from_that_plants_clone() {
    under_many_timers(|mut world| {
        let plant = world.add_plant("plant", &[]);
        let tablet = world.add_tablet("tablet", &[plant]);
        world.follow(tablet, &["A"]).unwrap();
        world.run_until_quiet();
        let clone = world.clone_node(plant);
        world.start(clone).unwrap();
        world.run_until_quiet();
        world.order(clone, &hold("A")).unwrap();
        world.sync(tablet, clone).unwrap();
        world.wipe(clone);
        world.run_for(ADOPTED_MS);
        assert_eq!(world.read(plant, "A").unwrap()["status"], "held");
    });
}

/// The tablet syncs with the clone before its next sweep, which would have told the plant.
#[test]
fn a_connected_tablet_tells_its_plant_of_runs_from_elsewhere_though_it_has_told_that_plants_clone() {
    let is_read_by_itself = |has_told_clone: bool| {
        let Fleet { mut world, north, south, tablet, .. } = split_fleet();
        let clone = world.clone_node(south);
        world.set_peers(clone, &[]);
        world.config(clone).start_alone = true;
        world.set_peers(tablet, &[south]);
        world.config(tablet).tuning.sweep_ms = 1_000;
        world.restart(tablet);
        world.isolate(&[clone]);
        world.heal_between(tablet, clone);
        world.start(clone).unwrap();
        world.run_for(10_500);
        world.order(north, &hold("A")).unwrap();
        world.sync(tablet, north).unwrap();
        if has_told_clone {
            world.sync(tablet, clone).unwrap();
        }
        world.kill(clone);
        world.wipe(north);
        world.heal();
        world.start(north).unwrap();
        world.run_for(ADOPTED_MS);
        let is_read = world.read(south, "A").is_ok();
        world.sync(tablet, south).unwrap();
        world.run_for(ADOPTED_MS);
        assert_eq!(world.read(south, "A").unwrap()["status"], "held");
        is_read
    };
    assert!(is_read_by_itself(false));
    assert!(is_read_by_itself(true), "the plant is not told until a sync");
}

/// Both carry a shift whose cause is lost. Only the one that follows everything has that cause, and its turn comes later.
#[test]
fn each_of_two_clones_that_sync_at_once_is_asked_for_a_missing_cause() {
    for distance_ms in [2, 4, 6, 8, 10, 13, 16, 20] {
        let Fleet { mut world, south, tablet, .. } = with_orphans();
        let listed = world.add_tablet("carrier", &[]);
        let whole = world.clone_node(listed);
        world.start(whole).unwrap();
        world.set_work_list(whole, WorkList::All).unwrap();
        world.sync(whole, south).unwrap();
        world.import(listed, &file_of(&world, tablet, &Contents::Everything)).unwrap();
        drop(world.sync(tablet, whole));
        assert!(world.status(whole).unwrap().exchange.deferred.iter().any(|it| it.causes_held));

        // So that its chains must be compared first.
        count(&mut world, whole, "C");
        world.order(south, &hold("D")).unwrap();
        world.set_distance(listed, south, 5);
        world.set_distance(whole, south, distance_ms);
        for sync in [listed, whole].map(|clone| world.begin_sync(clone, south)) {
            world.wait(sync).unwrap();
        }
        world.run_for(5_000);
        let deferred = world.status(south).unwrap().exchange.deferred;
        assert!(deferred.iter().any(|it| !it.loose && it.causes_held), "at {distance_ms} ms: {deferred:?}");
    }
}

/// The clone's list is then the last of a chain that has not forked, so it is the only one that an old disk believes.
#[test]
fn a_plant_says_two_copies_only_once_the_keepers_that_its_clone_has_declared_can_lead_to_them() {
    for (has_declared, is_cut) in [(true, true), (false, true), (true, false)] {
        let (mut world, plant, [keeper, clones_keeper, other]) = fleet();
        world.config(plant).keepers = vec!["other-0".to_owned()];
        world.restart(plant);
        world.run_until_quiet();
        world.order(plant, &hold("A")).unwrap();
        world.run_until_quiet();
        if !has_declared {
            world.restart(plant);
            world.run_until_quiet();
        }
        let clone = world.clone_node(plant);
        world.config(clone).keepers = vec!["other-1".to_owned()];
        world.set_peers(clone, &[keeper, clones_keeper, other]);
        world.start(clone).unwrap();
        world.run_until_quiet();
        world.order(clone, &hold("B")).unwrap();
        world.run_until_quiet();
        world.kill(clone);
        world.run_until_quiet();
        assert_eq!(world.read(plant, "B").unwrap()["status"], "held");
        let image = world.backup(plant);

        if is_cut {
            world.isolate(&[plant, keeper]);
            world.run_for(30_000);
        }
        let copies = world.order(plant, &hold("C")).unwrap().copies;
        world.restore(plant, &image);
        world.config(plant).keepers.clear();
        world.heal();
        world.isolate(&[keeper]);
        world.start(plant).unwrap();
        world.run_for(20_000);
        assert!(copies == 1 || !is_ready(&world, plant) || world.read(plant, "C").is_ok());
        assert_eq!(copies, if is_cut { 1 } else { 2 }, "{has_declared}");
    }
}

/// Only the clone's twin has the tick, and the clone cannot hear that twin.
#[test]
fn a_plant_that_is_catching_up_denies_no_pack() {
    let (mut world, writer, [twin, other]) = fleet();
    let clone = world.clone_node(twin);
    world.set_peers(clone, &[writer, other]);
    world.isolate(&[writer, twin]);
    world.order(writer, &order("both", &[hold_step("A", "H"), hold_step("B", "H")])).unwrap();
    let tablet = world.add_tablet("tablet", &[]);
    world.follow(tablet, &["A"]).unwrap();
    world.sync(tablet, twin).unwrap();

    world.heal();
    world.isolate(&[twin]);
    world.wipe(writer);
    world.cut(writer, other);
    world.config(clone).start_alone = true;
    [clone, writer].into_iter().for_each(|plant| world.start(plant).unwrap());
    world.run_for(10_000);
    drop(world.sync(tablet, clone));
    world.run_for(ADOPTED_MS);
    assert!(!is_ready(&world, writer));
    assert_eq!(world.read(clone, "A").unwrap_err().kind(), Code::NoSuchPart);
    assert_eq!(world.status(clone).unwrap().exchange.deferred[0].awaits, ["plant"]);

    world.heal_between(writer, twin);
    world.run_for(ADOPTED_MS);
    for part in ["A", "B"] {
        let reading = world.read(clone, part).unwrap();
        assert_eq!((&reading["status"], &reading["pieces"]), (&json!("held"), &json!([])));
    }
}
