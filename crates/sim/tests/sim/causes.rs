//! A cause's pack is destroyed, or is only late.

use crate::split_fleet::*;
use twinlaw_runtime::{Code, Contents, SyncCall, SyncWith, WorkList};
use twinlaw_sim::World;

#[test]
fn a_saved_shift_is_read_though_its_cause_and_its_tablet_are_destroyed_and_its_plant_loses_power() {
    let mut fleet = with_orphans();
    fleet.hand_over(fleet.tablet, fleet.south);
    assert!(fleet.world.status(fleet.tablet).unwrap().exchange.at_plant.is_some());
    fleet.world.wipe(fleet.tablet);
    fleet.world.crash(fleet.south);
    fleet.world.start(fleet.south).unwrap();
    fleet.destroy_north();
    fleet.world.run_for(ADOPTED_MS);
    fleet.assert_shift_is_read();
    assert_eq!(fleet.adopted(), 2, "only the hold's submission and receipt");
}

#[test]
fn what_a_tablet_seals_later_follows_and_one_plant_adopts_for_all() {
    let mut fleet = with_orphans();
    fleet.destroy_north();
    fleet.world.run_for(3_000);
    for plant in [fleet.south, fleet.west, fleet.north] {
        fleet.hand_over(fleet.tablet, plant);
        count(&mut fleet.world, fleet.tablet, "A");
    }
    fleet.world.run_for(ADOPTED_MS);
    fleet.world.sync(fleet.tablet, fleet.west).unwrap();
    fleet.world.run_until_quiet();
    fleet.assert_settled("4");
    assert_eq!(fleet.adopted(), 2);
}

#[test]
fn nothing_is_adopted_however_long_a_plant_is_out_of_reach_and_the_status_names_it() {
    let mut fleet = with_orphans();
    fleet.hand_over(fleet.tablet, fleet.south);
    fleet.world.run_for(LONG_MS);
    for plant in [fleet.south, fleet.west] {
        let deferred = fleet.world.status(plant).unwrap().exchange.deferred;
        let listed = deferred.iter().map(|it| (it.writer.as_str(), it.loose, it.causes_held, it.awaits.join(" ")));
        assert_eq!(
            Vec::from_iter(listed),
            [("tablet", false, true, "north".into()), ("north", true, true, "north".into())]
        );
        assert_eq!(cycles(&fleet.world, plant, "B"), "");
    }
    fleet.world.heal();
    fleet.world.run_for(ADOPTED_MS);
    fleet.assert_shift_is_read();
    assert_eq!(fleet.adopted(), 0);
}

#[test]
fn an_operator_can_give_up_on_a_plant_and_its_pack_then_counts_once_if_it_comes() {
    let mut fleet = with_orphans();
    fleet.hand_over(fleet.tablet, fleet.south);
    assert_eq!(give_up(&mut fleet.world, fleet.south, "north"), 2);
    fleet.world.run_for(ADOPTED_MS);
    assert_eq!(cycles(&fleet.world, fleet.west, "A"), "1");
    let reading = fleet.world.read(fleet.west, "A");
    fleet.world.heal();
    fleet.world.run_for(ADOPTED_MS);
    fleet.assert_shift_is_read();
    assert_eq!(fleet.world.read(fleet.north, "A"), reading);
}

#[test]
fn a_carrier_brings_the_causes_too() {
    for list in [WorkList::Parts(Default::default()), WorkList::All] {
        let mut fleet = with_orphans();
        let carrier = fleet.world.add_tablet("carrier", &[]);
        fleet.world.set_work_list(carrier, list).unwrap();
        drop(fleet.world.sync(fleet.tablet, carrier));
        fleet.world.wipe(fleet.tablet);
        fleet.destroy_north();
        fleet.world.sync(carrier, fleet.south).unwrap();
        fleet.world.run_for(ADOPTED_MS);
        fleet.assert_shift_is_read();
        fleet.world.sync(carrier, fleet.south).unwrap();
    }
}

#[test]
fn any_tablet_with_the_lane_can_rescue_a_file() {
    let mut fleet = with_orphans();
    let (reader, mut file) = (fleet.world.add_tablet("reader", &[]), Vec::new());
    fleet.world.follow(reader, &["A"]).unwrap();
    fleet.world.sync(reader, fleet.north).unwrap();
    twinlaw_runtime::write_suffix(fleet.world.replica(fleet.tablet), &Contents::Everything, &mut file).unwrap();
    assert_eq!(fleet.world.import(fleet.south, &file).unwrap_err().kind(), Code::Deferred);
    fleet.world.wipe(fleet.tablet);
    fleet.destroy_north();
    fleet.world.run_for(ADOPTED_MS);
    assert!(!fleet.world.status(fleet.south).unwrap().exchange.deferred[0].causes_held);
    assert_eq!(cycles(&fleet.world, fleet.south, "B"), "", "no piece of a shift is adopted");
    fleet.world.sync(reader, fleet.west).unwrap();
    fleet.world.run_for(ADOPTED_MS);
    fleet.assert_shift_is_read();
}

/// Two plants had the tablet's first pack, so the carrier took only its second. Then both lost their disks.
#[test]
fn a_wiped_tablet_that_carries_its_own_packs_from_after_a_gap_syncs_again() {
    let mut world = World::new(1);
    let north = world.add_plant("north", &[]);
    let south = world.add_plant("south", &[north]);
    world.set_peers(north, &[south]);
    let (tablet, carrier) = (world.add_tablet("tablet", &[]), world.add_tablet("carrier", &[]));
    count(&mut world, tablet, "A");
    world.run_for(5_000);
    for _ in 0..3 {
        world.sync(tablet, north).unwrap();
        world.run_for(1_000);
    }
    assert!(world.status(tablet).unwrap().exchange.at_two_plants.is_some());
    count(&mut world, tablet, "A");
    world.sync(tablet, carrier).unwrap();
    [north, south, tablet].into_iter().for_each(|node| world.wipe(node));
    world.config(north).start_alone = true; // No plant has kept its disk.
    [north, south, tablet].into_iter().for_each(|node| world.start(node).unwrap());
    world.sync(tablet, carrier).unwrap();
    assert!(world.sync(tablet, north).unwrap_err().to_string().contains("pack 1 of writer"));

    world.run_for(ADOPTED_MS);
    drop(world.sync(tablet, south));
    world.run_for(ADOPTED_MS);
    assert_eq!(cycles(&world, south, "A"), "2");
    count(&mut world, tablet, "A");
    for plant in [north, north, south] {
        world.sync(tablet, plant).unwrap();
    }
    world.run_until_quiet();
    assert_eq!(cycles(&world, south, "A"), "3");
}

#[test]
fn a_suffix_whose_cause_is_on_no_disk_does_not_hold_up_its_carrier_and_is_shown_in_part_only_for_an_operator() {
    let mut fleet = with_orphans();
    let (carrier, mut file) = (fleet.world.add_tablet("carrier", &[]), Vec::new());
    twinlaw_runtime::write_suffix(fleet.world.replica(fleet.tablet), &Contents::Everything, &mut file).unwrap();
    fleet.world.import(carrier, &file).unwrap();
    fleet.world.wipe(fleet.tablet);
    fleet.destroy_north();
    fleet.world.sync(carrier, fleet.south).unwrap();
    fleet.world.run_for(LONG_MS);
    assert_eq!(cycles(&fleet.world, fleet.south, "B"), "");
    assert_eq!(fleet.world.status(fleet.west).unwrap().exchange.deferred[0].awaits, ["tablet"]);
    assert_eq!(give_up(&mut fleet.world, fleet.south, "tablet"), 1);
    fleet.world.run_for(ADOPTED_MS);
    assert_eq!([cycles(&fleet.world, fleet.west, "A"), cycles(&fleet.world, fleet.west, "B")], ["", "1"]);
    fleet.world.sync(carrier, fleet.south).unwrap();
    let status = fleet.world.status(fleet.south).unwrap().exchange;
    assert_eq!((status.deferred.len(), status.stranded.len()), (0, 1));
}

#[test]
fn a_retry_is_not_answered_from_one_adopted_side_of_its_order() {
    let mut fleet = split_fleet();
    let steps = ["A", "C"].map(|part| format!(r#"{{"kind":"hold","part":"{part}","ref":"H","text":"check"}}"#));
    let order = format!(r#"{{"key":"both","by":"quality","steps":[{}]}}"#, steps.join(","));
    let answer = fleet.world.order(fleet.north, &order).unwrap();
    fleet.world.sync(fleet.tablet, fleet.north).unwrap();
    count(&mut fleet.world, fleet.tablet, "A");
    fleet.hand_over(fleet.tablet, fleet.south);
    give_up(&mut fleet.world, fleet.south, "north");
    let error = fleet.world.order(fleet.south, &order).unwrap_err();
    assert!(error.to_string().contains(r#"its receipt for part "C" is not held"#), "{error}");
    fleet.world.heal();
    fleet.world.run_for(ADOPTED_MS);
    assert_eq!(fleet.world.order(fleet.south, &order).unwrap().decision.bases, answer.decision.bases);
}

#[test]
fn a_suffix_without_its_causes_does_not_hold_up_another_in_the_same_lane() {
    let mut fleet = with_orphans();
    let (other, mut file) = (fleet.world.add_tablet("other", &[]), Vec::new());
    fleet.world.follow(other, &["A"]).unwrap();
    fleet.world.sync(other, fleet.north).unwrap();
    count(&mut fleet.world, other, "A");
    fleet.world.order(fleet.north, &hold("A").replace(r#""key":"A""#, r#""key":"later""#)).unwrap();
    fleet.world.sync(fleet.tablet, fleet.north).unwrap();
    count(&mut fleet.world, fleet.tablet, "A");
    twinlaw_runtime::write_suffix(fleet.world.replica(fleet.tablet), &Contents::Everything, &mut file).unwrap();
    fleet.world.import(other, &file).unwrap();
    fleet.world.wipe(fleet.tablet);
    fleet.destroy_north();
    fleet.hand_over(other, fleet.south);
    fleet.world.run_for(ADOPTED_MS);
    assert_eq!(cycles(&fleet.world, fleet.west, "A"), "2", "all but the patch that builds on the later order");
}

#[test]
fn a_shift_is_stranded_whole_once_its_writer_turns_out_to_have_lost_the_cause_too() {
    let (mut fleet, mut file) = (with_orphans(), Vec::new());
    twinlaw_runtime::write_suffix(fleet.world.replica(fleet.tablet), &Contents::Everything, &mut file).unwrap();
    fleet.world.import(fleet.south, &file).unwrap_err();
    lose_disk(&mut fleet.world, fleet.tablet);
    fleet.destroy_north();
    fleet.world.run_for(5_000);
    fleet.world.sync(fleet.tablet, fleet.west).unwrap();
    fleet.world.run_for(LONG_MS);
    assert_eq!([cycles(&fleet.world, fleet.west, "A"), cycles(&fleet.world, fleet.west, "B")], ["", ""]);
    fleet.world.restart(fleet.north);
    fleet.world.run_for(ADOPTED_MS);
    for plant in [fleet.west, fleet.south, fleet.north] {
        let status = fleet.world.status(plant).unwrap().exchange;
        assert_eq!((status.deferred.len(), status.stranded.len()), (0, 1), "also where the tablet has not been");
    }
}

/// A carrier offers only the end of a chain, and here the plant has that end already.
#[test]
fn a_carrier_is_asked_for_the_packs_before_an_adopted_suffix() {
    let mut world = World::new(1);
    let north = world.add_plant("north", &[]);
    let south = world.add_plant("south", &[north]);
    let [tablet, has_both, has_second] = ["tablet", "both", "second"].map(|name| world.add_tablet(name, &[]));
    count(&mut world, tablet, "A");
    world.sync(tablet, has_both).unwrap();
    for _ in 0..3 {
        world.run_for(2_000);
        world.sync(tablet, north).unwrap();
    }
    count(&mut world, tablet, "B");
    for carrier in [has_second, has_both] {
        world.sync(tablet, carrier).unwrap();
    }
    [north, south, tablet].into_iter().for_each(|node| world.wipe(node));
    world.config(north).start_alone = true; // No plant has kept its disk.
    [north, south].into_iter().for_each(|node| world.start(node).unwrap());
    world.sync(has_second, north).unwrap();
    world.run_for(ADOPTED_MS);
    give_up(&mut world, north, "tablet");
    world.run_for(ADOPTED_MS);
    assert_eq!([cycles(&world, south, "A"), cycles(&world, south, "B")], ["", "1"]);
    world.sync(has_both, north).unwrap();
    world.run_until_quiet();
    assert_eq!(cycles(&world, south, "A"), "1");
}

#[test]
fn suffixes_that_wait_on_one_branch_of_a_fork_do_not_hold_up_the_other() {
    let Fleet { mut world, north, south, west, tablet } = split_fleet();
    let backup = world.backup(tablet);
    world.order(north, &hold("A")).unwrap();
    world.sync(tablet, north).unwrap();
    for _ in 0..20 {
        count(&mut world, tablet, "A");
        world.sync(tablet, south).unwrap_err();
    }
    world.restore(tablet, &backup);
    world.start(tablet).unwrap();
    for _ in 0..30 {
        count(&mut world, tablet, "B");
        world.sync(tablet, south).unwrap();
    }
    world.cut(south, west);
    world.run_for(10_000);
    world.order(west, &hold("B")).unwrap();
    world.sync(tablet, west).unwrap();
    count(&mut world, tablet, "B");
    world.sync(tablet, south).unwrap_err();
    world.heal_between(south, west);
    world.run_for(10_000);
    assert_eq!(cycles(&world, south, "B"), "31");
}

/// The carrier has an old part of the lane, which the plant's locator is too sparse to rule out.
#[test]
fn a_connected_carrier_of_a_suffix_whose_cause_is_on_no_disk_falls_quiet() {
    let [usual, carrying] = [false, true].map(|carries| {
        let mut fleet = with_orphans();
        let Fleet { ref mut world, south, tablet, .. } = fleet;
        let (carrier, mut file) = (world.add_tablet("carrier", &[south]), Vec::new());
        twinlaw_runtime::write_suffix(world.replica(tablet), &Contents::Everything, &mut file).unwrap();
        world.wipe(tablet);
        let (writer, mut rng) = (world.add_tablet("writer", &[]), fastrand::Rng::with_seed(1));
        world.follow(carrier, &["A"]).unwrap();
        for number in 0..100 {
            let text = String::from_iter((0..2_000).map(|_| rng.alphanumeric()));
            world.record(writer, &format!(r#"{{"kind":"note","part":"A","text":"{text}"}}"#)).unwrap();
            world.sync(writer, south).unwrap();
            if number == 30 {
                world.run_for(1_000);
                world.follow(carrier, &["C"]).unwrap();
            }
        }
        if carries {
            world.import(carrier, &file).unwrap();
        }
        fleet.destroy_north();
        fleet.world.run_for(400_000);
        assert_eq!(fleet.world.status(south).unwrap().exchange.shelved > 0, carries);
        let before = fleet.world.bytes_sent_between(carrier, south);
        fleet.world.run_for(100_000);
        (fleet.world.bytes_sent_between(carrier, south) - before) / 100
    });
    assert!(carrying <= usual + 300, "it goes on asking: the carrier sends {carrying} B/s, and else {usual}");
}

#[test]
fn many_syncs_at_once_ask_their_tablet_for_its_causes_as_often_as_one_does() {
    let wants = |syncs| {
        let Fleet { mut world, south, tablet, .. } = with_orphans();
        // The shift is on the shelf, and nobody has been asked about it.
        let mut file = Vec::new();
        twinlaw_runtime::write_suffix(world.replica(tablet), &Contents::Everything, &mut file).unwrap();
        assert_eq!(world.import(south, &file).unwrap_err().kind(), Code::Deferred);
        world.set_distance(tablet, south, 100);
        world.take_traffic();
        for pending in Vec::from_iter((0..syncs).map(|_| world.begin_sync(tablet, south))) {
            assert_eq!(world.wait(pending).unwrap_err().kind(), Code::Deferred);
        }
        world.take_traffic()[&tablet]["Want"]
    };
    assert_eq!(wants(10), wants(1));
}

#[test]
fn a_sync_whose_caller_has_gone_ends_and_leaves_its_causes_to_the_next() {
    for gone_after_ms in (0..).step_by(100) {
        let mut fleet = with_orphans();
        let Fleet { ref mut world, south, tablet, .. } = fleet;
        world.set_distance(tablet, south, 200);
        let (call, caller) = SyncCall::while_awaited(SyncWith::First(world.address(south)));
        let abandoned = world.begin(tablet, |core, reply| core.sync(call, reply));
        world.run_for(50);
        let next = world.begin_sync(tablet, south);
        world.run_for(gone_after_ms);
        if abandoned.poll().is_some() {
            return assert!(gone_after_ms > 1_000, "the caller has gone at each step of the sync");
        }
        drop(caller);
        world.run_for(300);
        assert!(abandoned.poll().is_some_and(|answer| answer.is_err()), "after {gone_after_ms} ms");
        assert_eq!(world.wait(next).unwrap_err().kind(), Code::Deferred);
        world.wipe(tablet);
        fleet.destroy_north();
        fleet.world.run_for(ADOPTED_MS);
        fleet.assert_shift_is_read();
    }
}

#[test]
fn a_sync_that_waited_for_a_round_which_failed_has_a_round_of_its_own() {
    let wants = |syncs| {
        let Fleet { mut world, south, tablet, .. } = with_orphans();
        let mut file = Vec::new();
        twinlaw_runtime::write_suffix(world.replica(tablet), &Contents::Everything, &mut file).unwrap();
        assert_eq!(world.import(south, &file).unwrap_err().kind(), Code::Deferred);
        world.set_distance(tablet, south, 100);
        // No answer can be saved, though its link lasts.
        world.disk(south).set_capacity(Some(0));
        world.take_traffic();
        for pending in Vec::from_iter((0..syncs).map(|_| world.begin_sync(tablet, south))) {
            assert_eq!(world.wait(pending).unwrap_err().kind(), Code::Deferred);
        }
        world.take_traffic()[&tablet]["Want"]
    };
    assert_eq!(wants(5), wants(1) + 4);
}
