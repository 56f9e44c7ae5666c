//! A sync with a carrier succeeds only if the carrier has all that a plant will need.

use super::*;
use crate::split_fleet::{count, cycles, hold};
use twinlaw_runtime::Roles;

#[test]
fn a_carrier_takes_the_photo_of_a_pack_that_it_got_without_it() {
    let (mut world, [plant]) = fleet();
    let [writer, whole, carrier, next] = tablets(&mut world);
    let photo = photograph(&mut world, writer, 1);
    world.set_work_list(whole, WorkList::All).unwrap();
    world.begin_sync(writer, whole);
    assert!(world.run_until(10_000, |world| world.read(whole, "A").is_ok()));
    world.restart(writer);
    world.sync(whole, carrier).unwrap();
    assert!(carried(&world, carrier) == 1 && !has_photo(&world, whole, photo));

    world.sync(writer, carrier).unwrap();
    let mut file = Vec::new();
    twinlaw_runtime::write_suffix(world.replica(carrier), &Contents::Everything, &mut file).unwrap();
    world.import(whole, &file).unwrap();
    assert!(has_photo(&world, whole, photo), "the carrier's file has it");
    world.sync(carrier, next).unwrap();
    world.sync(next, plant).unwrap();
    assert!(has_photo(&world, plant, photo));
}

/// An open bug. Before it lets go, a carrier asks the plant to make sure of the copies, and its sync waits for that.
#[test]
#[should_panic(expected = "a sync with nothing missing takes one round trip")]
fn a_carrier_lets_go_of_a_delivered_shift_with_no_further_round_trip() {
    let (mut world, [plant, _]) = fleet();
    let [writer, carrier] = tablets(&mut world);
    world.sync(carrier, plant).unwrap();
    count(&mut world, writer, "A");
    world.sync(writer, carrier).unwrap();
    world.sync(writer, plant).unwrap();
    world.run_for(10_000);
    let synced = world.sync(carrier, plant).unwrap();
    world.run_for(10_000);
    assert_eq!((synced.sent + synced.received, carried(&world, carrier)), (0, 0));
    assert_eq!(synced.round_trips, 1, "a sync with nothing missing takes one round trip");
}

#[test]
fn a_plant_takes_the_photo_of_a_shift_that_it_defers() {
    let (mut world, [north, south]) = fleet();
    let [writer] = tablets(&mut world);
    world.cut(north, south);
    world.order(north, HOLD).unwrap();
    world.follow(writer, &["A"]).unwrap();
    world.sync(writer, north).unwrap();
    let photo = photograph(&mut world, writer, 1);
    assert!(world.sync(writer, south).is_err(), "it lacks the hold");
    assert!(has_photo(&world, south, photo));
}

#[test]
fn a_carrier_takes_the_causes_in_a_lane_that_it_has_dropped() {
    let (mut world, [plant]) = fleet();
    let [writer, carrier] = tablets(&mut world);
    world.follow(writer, &["A"]).unwrap();
    world.follow(carrier, &["A", "X"]).unwrap();
    world.sync(carrier, writer).unwrap();
    world.follow(carrier, &["X"]).unwrap();
    world.order(plant, &hold("A")).unwrap();
    world.sync(writer, plant).unwrap();
    count(&mut world, writer, "A");
    world.sync(carrier, writer).unwrap();
    assert_eq!(world.read(carrier, "A").unwrap()["status"], "held");
}

#[test]
fn a_carrier_asks_the_writer_for_causes_that_another_carrier_lacked() {
    let (mut world, _) = fleet::<1>();
    let [writer, first, second] = tablets(&mut world);
    count(&mut world, writer, "A");
    let mut file = Vec::new();
    twinlaw_runtime::write_suffix(world.replica(writer), &Contents::Everything, &mut file).unwrap();
    world.import(first, &file).unwrap();
    world.sync(first, second).unwrap();
    world.run_until_quiet();
    assert_eq!(cycles(&world, second, "A"), "");
    world.sync(writer, second).unwrap();
    assert_eq!(cycles(&world, second, "A"), "1");
}

#[test]
fn a_shift_that_a_carrier_had_no_room_for_is_asked_for_again_though_it_has_the_next() {
    let (mut world, [plant]) = fleet();
    let [writer, carrier] = tablets(&mut world);
    let (photo, disk) = (photograph(&mut world, writer, 1), world.disk(carrier).clone());
    world.replica(writer).as_tablet().seal(Vec::new()).unwrap();
    count(&mut world, writer, "B");
    disk.set_capacity(Some(disk.used_bytes() + 100_000));
    for _ in 0..2 {
        assert!(world.sync(writer, carrier).is_err());
    }
    assert_eq!(carried(&world, carrier), 1);
    world.heal_disk(carrier);
    world.sync(writer, carrier).unwrap();
    world.sync(carrier, plant).unwrap();
    assert!(has_photo(&world, plant, photo) && cycles(&world, plant, "B") == "1");
}

#[test]
fn a_sync_fails_if_the_carriers_disk_takes_no_copy_of_a_large_shift() {
    let (mut world, [plant]) = fleet();
    let [writer, carrier] = tablets(&mut world);
    let photos = Vec::from_iter((1..=6).map(|seed| photograph(&mut world, writer, seed)));
    world.sync(writer, carrier).unwrap();
    world.sync(carrier, writer).unwrap();
    assert!(world.replica(carrier).store().shelf().list().iter().any(|it| it.size_bytes > 1 << 20));
    world.restart(carrier);
    world.disk(carrier).fail_after(0);
    assert!(world.sync(carrier, plant).is_err() || has_photo(&world, plant, photos[0]));
    world.heal_disk(carrier);
    world.run_for(60_000);
    world.sync(carrier, plant).unwrap();
    assert!(has_photo(&world, plant, photos[0]));
}

#[test]
fn a_gap_is_filled_by_a_carrier_that_lacked_the_pack_when_it_was_first_asked() {
    let (mut world, [plant]) = fleet();
    let [writer, carrier, next] = tablets(&mut world);
    count(&mut world, writer, "A");
    world.replica(writer).as_tablet().seal(Vec::new()).unwrap();
    let mut after = world.replica(plant).frontier().unwrap();
    let id = world.identity(writer).id();
    after.chains.insert(id, world.replica(writer).store().snapshot().tips(id));
    count(&mut world, writer, "B");
    let mut second = Vec::new();
    twinlaw_runtime::write_suffix(world.replica(writer), &Contents::Beyond(after), &mut second).unwrap();
    world.import(carrier, &second).unwrap();
    for source in [None, Some(writer)] {
        source.inspect(|writer| _ = world.sync(*writer, carrier).unwrap());
        [next, plant].iter().for_each(|peer| _ = world.sync(carrier, *peer).unwrap());
        assert_eq!(carried(&world, next), 1 + usize::from(source.is_some()));
    }
    assert_eq!(["A", "B"].map(|part| cycles(&world, plant, part)), ["1"; 2]);
}

#[test]
fn what_two_plants_have_is_no_gap() {
    let (mut world, [plant, _]) = fleet();
    let [writer, carrier] = tablets(&mut world);
    count(&mut world, writer, "A");
    for _ in 0..2 {
        world.sync(writer, plant).unwrap();
        world.run_until_quiet();
    }
    photograph(&mut world, writer, 1);
    world.sync(writer, carrier).unwrap();
    count(&mut world, writer, "A");
    assert!(world.sync(writer, carrier).unwrap().bytes_sent < 10_000, "the photo went again");
    assert_eq!(carried(&world, carrier), 2);
}

#[test]
fn a_whole_history_carrier_that_stops_at_once_still_passes_the_shift_on() {
    let (mut world, [plant]) = fleet();
    let [writer, carrier] = tablets(&mut world);
    world.set_work_list(carrier, WorkList::All).unwrap();
    count(&mut world, writer, "A");
    world.sync(writer, plant).unwrap();
    world.sync(carrier, plant).unwrap();
    world.run_until_quiet();
    let photo = photograph(&mut world, writer, 1);
    world.sync(writer, carrier).unwrap();
    world.restart(carrier);
    assert_eq!(unsent(&mut world, carrier), 2);
    world.follow(carrier, &["B"]).unwrap();
    world.sync(carrier, plant).unwrap();
    assert!(has_photo(&world, plant, photo));
}

#[test]
fn what_is_carried_is_unsent_until_a_plant_has_it() {
    for list in [WorkList::All, WorkList::Parts(Default::default())] {
        let (mut world, [plant]) = fleet();
        let [writer, carrier] = tablets(&mut world);
        world.set_work_list(carrier, list).unwrap();
        for seed in 0..2 {
            count(&mut world, writer, "A");
            photograph(&mut world, writer, seed);
            world.sync(writer, carrier).unwrap();
            for expected in [3, 0] {
                assert_eq!(unsent(&mut world, carrier), expected);
                world.run_until_quiet();
                world.restart(carrier);
                assert_eq!(unsent(&mut world, carrier), expected);
                world.sync(carrier, plant).unwrap();
            }
        }
    }
}

#[test]
fn a_whole_history_tablets_file_has_the_shifts_that_it_has_deferred() {
    let (mut world, [plant]) = fleet();
    let [writer, whole] = tablets(&mut world);
    world.set_work_list(whole, WorkList::All).unwrap();
    world.order(plant, HOLD).unwrap();
    world.follow(writer, &["A"]).unwrap();
    world.sync(writer, plant).unwrap();
    count(&mut world, writer, "A");
    assert!(world.sync(writer, whole).is_err(), "it lacks the hold's tick");
    world.import(plant, &file_for(&world, whole, plant)).unwrap();
    assert_eq!(cycles(&world, plant, "A"), "1");
}

#[test]
fn a_carrier_takes_the_causes_that_a_whole_history_tablet_has_not_admitted() {
    for (list, is_taken) in [(&[][..], true), (&["A"], true), (&["A", "B"], false)] {
        let (mut world, [gone, plant]) = fleet();
        let [writer, whole, carrier] = tablets(&mut world);
        world.cut(gone, plant);
        world.set_work_list(whole, WorkList::All).unwrap();
        world.order(gone, HOLD).unwrap();
        world.follow(writer, &["A"]).unwrap();
        world.follow(carrier, list).unwrap();
        world.sync(writer, gone).unwrap();
        count(&mut world, writer, "A");
        _ = world.sync(writer, whole);
        for (from, to) in [(whole, carrier), (carrier, whole)] {
            assert_eq!(world.sync(from, to).is_ok(), is_taken, "{list:?}");
        }
        world.sync(carrier, plant).unwrap();
        assert_eq!(carried(&world, plant), 1 + usize::from(is_taken), "{list:?}");
    }
}

#[test]
fn the_photo_of_a_repeated_call_goes_with_a_carrier() {
    for (has_patches, is_whole) in [(false, false), (true, false), (false, true)] {
        let (mut world, [plant]) = fleet();
        let [writer, carrier] = tablets(&mut world);
        if is_whole {
            world.set_work_list(carrier, WorkList::All).unwrap();
        }
        world.follow(writer, &["A"]).unwrap();
        let (backup, (patch, photo)) = (world.run_backup(writer), photo_patch(1));
        world.record_with_key(writer, &patch, Some("crack")).unwrap();
        world.begin_sync(writer, plant);
        assert!(world.run_until(10_000, |world| world.read(plant, "A").is_ok()));
        world.restore(writer, &backup);
        world.start(writer).unwrap();
        world.sync(writer, plant).unwrap();
        assert!(!has_photo(&world, plant, photo));
        assert!(world.record_with_key(writer, &patch, Some("crack")).unwrap().repeated);
        if has_patches {
            count(&mut world, writer, "B");
        }
        world.sync(writer, carrier).unwrap();
        for tablet in [writer, carrier].into_iter().filter(|_| !is_whole) {
            assert_eq!(unsent(&mut world, tablet), 1 + u64::from(has_patches));
        }
        world.sync(carrier, plant).unwrap();
        assert!(has_photo(&world, plant, photo));
    }
}

#[test]
fn the_photo_of_a_shift_that_a_plant_cannot_admit_is_unsent_just_until_that_plant_has_it() {
    use crate::split_fleet::{ADOPTED_MS, with_orphans};
    for is_carried in [false, true] {
        let mut fleet = with_orphans();
        let (writer, plant) = (fleet.tablet, fleet.south);
        let (photo, mut tablet) = (photograph(&mut fleet.world, writer, 1), writer);
        fleet.destroy_north();
        let world = &mut fleet.world;
        if is_carried {
            tablet = world.add_tablet("carrier", &[]);
            world.sync(tablet, writer).unwrap();
            world.wipe(writer);
        }
        let disk = world.disk(plant).clone();
        disk.set_capacity(Some(disk.used_bytes() + 100_000));
        _ = world.sync(tablet, plant);
        assert!(!has_photo(world, plant, photo) && unsent(world, tablet) > 0);
        disk.set_capacity(None);
        world.run_for(ADOPTED_MS);
        _ = world.sync(tablet, plant);
        assert!(has_photo(world, plant, photo));
        assert_eq!(unsent(world, tablet), 0);
        world.run_for(ADOPTED_MS);
        world.sync(tablet, plant).unwrap();
        assert_eq!(unsent(world, tablet), 0);
        assert!(has_photo(world, fleet.west, photo));
    }
}

#[test]
fn nothing_stays_unsent_after_a_tablet_has_gone_from_the_whole_history_to_a_list() {
    for n in 0..64 {
        let [from_plant, from_writer, is_deferred, restarts, has_two, is_listed] =
            [0, 1, 2, 3, 4, 5].map(|bit| n >> bit & 1 > 0);
        let (mut world, [plant, other]) = fleet();
        let [writer, whole] = tablets(&mut world);
        if !has_two {
            world.kill(other);
        }
        world.set_work_list(whole, WorkList::All).unwrap();
        world.follow(writer, &["A"]).unwrap();
        if is_deferred {
            world.order(plant, HOLD).unwrap();
            world.sync(writer, plant).unwrap();
        }
        photograph(&mut world, writer, 1);
        if from_writer {
            _ = world.sync(writer, whole);
        }
        if from_plant {
            [writer, whole].iter().for_each(|tablet| _ = world.sync(*tablet, plant).unwrap());
        }
        if restarts {
            world.restart(whole);
        }
        world.follow(whole, if is_listed { &["A", "B"] } else { &["B"] }).unwrap();
        world.run_for(1_000);
        world.sync(whole, plant).unwrap();
        assert_eq!(unsent(&mut world, whole), 0, "{n:06b}");
        world.sync(writer, whole).unwrap();
        world.sync(whole, plant).unwrap();
        assert_eq!(unsent(&mut world, whole), 0, "{n:06b}, handed again");
    }
}

#[test]
fn a_carrier_is_not_asked_at_each_sync_for_causes_that_it_lacks_too() {
    let mut fleet = crate::split_fleet::with_orphans();
    let (writer, north, south, world) = (fleet.tablet, fleet.north, fleet.south, &mut fleet.world);
    let [carrier] = tablets(world);
    let mut file = Vec::new();
    twinlaw_runtime::write_suffix(world.replica(writer), &Contents::Everything, &mut file).unwrap();
    world.import(carrier, &file).unwrap();
    world.sync(carrier, south).unwrap();
    for wait_ms in [1_000, 60_000] {
        world.run_for(wait_ms);
        assert_eq!(world.sync(carrier, south).unwrap().round_trips, 1);
    }
    // The plant still gets them once the carrier has them.
    world.cut(carrier, north);
    world.sync(carrier, writer).unwrap();
    world.sync(carrier, south).unwrap();
    assert_eq!(carried(world, south), 2);
}

#[test]
fn loose_lanes_are_passed_on_by_a_tablet_that_has_gone_to_a_list() {
    let mut fleet = crate::split_fleet::with_orphans();
    let (writer, south, world) = (fleet.tablet, fleet.south, &mut fleet.world);
    let [whole, carrier] = tablets(world);
    world.set_work_list(whole, WorkList::All).unwrap();
    _ = world.sync(writer, whole);
    world.follow(whole, &["A", "B"]).unwrap();
    world.sync(whole, carrier).unwrap();
    assert_eq!(world.read(carrier, "A").unwrap()["status"], "held");
    world.sync(whole, south).unwrap();
    assert_eq!(carried(world, south), 2);
}

#[test]
fn loose_lanes_that_are_off_the_list_leave_the_shelf_once_a_plant_has_admitted_them() {
    let (mut world, [plant, _]) = fleet();
    let [writer, whole] = tablets(&mut world);
    world.follow(writer, &["A"]).unwrap();
    world.order(plant, HOLD).unwrap();
    world.sync(writer, plant).unwrap();
    world.record(writer, COUNT).unwrap();
    world.set_work_list(whole, WorkList::All).unwrap();
    _ = world.sync(writer, whole);
    assert_eq!(carried(&world, whole), 2);
    world.sync(writer, plant).unwrap();
    world.run_until_quiet();
    world.follow(whole, &["B"]).unwrap();
    for _ in 0..2 {
        world.sync(whole, plant).unwrap();
        world.run_for(10_000);
    }
    assert_eq!(carried(&world, whole), 0, "{:?}", world.status(whole).unwrap().exchange.deferred);
}

#[test]
fn a_branch_that_a_carrier_is_letting_go_is_not_unsent_again() {
    let (mut world, [plant, _]) = fleet();
    let [writer, carrier] = tablets(&mut world);
    for _ in 0..2 {
        crate::split_fleet::lose_disk(&mut world, writer);
        world.record(writer, COUNT).unwrap();
        [carrier, plant].iter().for_each(|peer| _ = world.sync(writer, *peer).unwrap());
    }
    world.run_until_quiet();
    assert_eq!(unsent(&mut world, carrier), 2);
    // It cannot take them off its shelf.
    world.disk(carrier).fail_after(0);
    _ = world.sync(carrier, plant);
    assert_eq!((carried(&world, carrier), unsent(&mut world, carrier)), (2, 0));
}

#[test]
fn a_new_branch_from_a_tablet_does_not_make_the_branch_from_a_plant_unsent() {
    let (mut world, [plant]) = fleet();
    let [writer, whole] = tablets(&mut world);
    world.set_work_list(whole, WorkList::All).unwrap();
    world.record(writer, COUNT).unwrap();
    world.sync(writer, plant).and_then(|_| world.sync(whole, plant)).unwrap();
    world.wipe(writer);
    world.start(writer).unwrap();
    world.record(writer, COUNT).unwrap();
    world.sync(writer, whole).unwrap();
    assert_eq!(unsent(&mut world, whole), 1);
}
