//! What is on a shelf twice or only in part, and what waits for room on a disk.

use crate::regressions::{file_beyond, file_of, hold_step, order, under_many_timers};
use crate::split_fleet::*;
use base64::{Engine, engine::general_purpose::STANDARD};
use serde_json::json;
use twinlaw_runtime::{Code, Contents, WorkList};
use twinlaw_sim::{NodeId, World};
use twinlaw_store::Disk;

fn shelved(world: &World, node: NodeId) -> usize {
    world.replica(node).store().shelf().list().len()
}

fn record_photo(world: &mut World, tablet: NodeId, part: &str, size_bytes: usize) {
    let mut bytes = vec![0; size_bytes];
    fastrand::Rng::with_seed(1).fill(&mut bytes);
    let attachment = json!({"name": "view.jpg", "type": "image/jpeg", "base64": STANDARD.encode(bytes)});
    let note = json!({"kind": "note", "part": part, "text": "see the photo", "attachment": attachment});
    world.record(tablet, &note.to_string()).unwrap();
}

#[test]
fn a_plant_that_has_copied_only_the_end_of_a_lane_asks_a_tablet_for_the_rest() {
    let mut world = World::new(1);
    // So that a tick which one plant gets by file stays there.
    (world.tuning.probe_ms, world.tuning.lone_ask_ms) = (LONG_MS, LONG_MS);
    let Fleet { mut world, north, south, west, tablet } = split(world);
    world.order(north, &order("first", &[hold_step("A", "H1")])).unwrap();
    world.import(south, &file_of(&world, north, &Contents::Everything)).unwrap();
    // So many that the tablet's locator does not name the first.
    for later in ["H2", "H3", "H4", "H5", "H6"] {
        world.order(north, &order(later, &[hold_step("A", later)])).unwrap();
    }
    world.sync(tablet, north).unwrap();
    world.sync(tablet, south).unwrap();
    assert!(world.run_until(10_000, |world| shelved(world, west) == 1));
    world.cut(south, west);
    world.run_for(10_000);
    assert!(world.read(west, "A").is_err());

    world.sync(tablet, west).unwrap();
    [north, south, tablet].into_iter().for_each(|node| world.wipe(node));
    world.run_for(10_000);
    give_up(&mut world, west, "north");
    assert_eq!(world.read(west, "A").unwrap()["holds"].as_array().unwrap().len(), 6);
}

#[test]
fn a_carrier_lets_go_of_every_copy_of_a_pack() {
    under_many_timers(|world| {
        let Fleet { mut world, south, tablet, .. } = split(world);
        let carrier = world.add_tablet("carrier", &[]);
        record_photo(&mut world, tablet, "A", 10);
        world.sync(tablet, carrier).unwrap();
        // A tablet that follows everything has the pack without its photo.
        let whole = world.add_tablet("whole", &[]);
        world.set_work_list(whole, WorkList::All).unwrap();
        world.sync(tablet, south).unwrap();
        world.sync(whole, south).unwrap();
        world.import(carrier, &file_of(&world, whole, &Contents::Everything)).unwrap();
        assert_eq!(shelved(&world, carrier), world.status(carrier).unwrap().exchange.shelved + 1, "one is there twice");

        for _ in 0..3 {
            world.sync(carrier, south).unwrap();
            world.run_for(5_000);
        }
        assert_eq!(shelved(&world, carrier), 0);
    });
}

#[test]
fn a_plant_lets_go_of_every_copy_of_a_suffix_that_it_has_admitted() {
    let mut fleet = with_orphans();
    let Fleet { south, tablet, .. } = fleet;
    record_photo(&mut fleet.world, tablet, "A", 10);
    fleet.hand_over(tablet, south);
    let (before, world) = (shelved(&fleet.world, south), &mut fleet.world);
    world.import(south, &file_of(world, tablet, &Contents::Everything)).unwrap_err();
    assert_eq!(shelved(world, south), before + 1);
    world.heal();
    world.run_until_quiet();
    assert_eq!(shelved(world, south), 0);
}

#[test]
fn a_carrier_compares_a_restored_writers_run_with_its_log_in_a_job() {
    let mut world = World::new(1);
    let plant = world.add_plant("plant", &[]);
    let (writer, carrier) = (world.add_tablet("writer", &[]), world.add_tablet("carrier", &[]));
    world.follow(carrier, &["A"]).unwrap();
    count(&mut world, writer, "A");
    let image = world.backup(writer);
    count(&mut world, writer, "A");
    world.sync(writer, plant).unwrap();
    world.sync(carrier, plant).unwrap();
    world.restore(writer, &image);
    world.start(writer).unwrap();
    let shorter = file_of(&world, writer, &Contents::Everything);
    world.options(carrier).store.frame_cache_bytes = 0;
    world.restart(carrier);

    // The simulator panics if the core's thread reads the disk.
    assert_eq!(world.import(carrier, &shorter).unwrap().outcome, "carried");
    assert_eq!(cycles(&world, carrier, "A"), "2");
}

#[test]
fn a_connected_tablets_photo_is_fetched_as_soon_as_the_rest_after_a_full_disk_has_ended() {
    /// The longest rest, and a moment.
    const LIMIT_MS: u64 = 32_000;
    for full_ms in (100_000..160_000).step_by(10_000) {
        let mut world = World::new(1);
        let plant = world.add_plant("plant", &[]);
        let tablet = world.add_tablet("tablet", &[plant]);
        world.run_until_quiet();
        world.disk(plant).set_capacity(Some(world.disk(plant).used_bytes() + 300_000));
        record_photo(&mut world, tablet, "A", 600_000);
        world.run_for(full_ms);
        assert_eq!(world.status(plant).unwrap().photos_missing, 1);
        world.heal_disk(plant);
        world.run_for(LIMIT_MS);
        assert_eq!(world.status(plant).unwrap().photos_missing, 0, "after {full_ms} ms");
    }
}

#[test]
fn a_lane_that_leaves_the_list_before_it_is_stated_again_is_still_given_to_the_plant() {
    let Fleet { mut world, north, south, tablet, .. } = split_fleet();
    world.set_peers(tablet, &[south]);
    world.config(tablet).tuning.list_refresh_ms = LONG_MS;
    world.restart(tablet);
    world.run_for(1_000);
    world.order(north, &hold("A")).unwrap();
    world.sync(tablet, north).unwrap();
    for list in [&["A", "B", "C"][..], &["A"], &["C"]] {
        world.follow(tablet, list).unwrap();
        world.run_for(1_000);
    }
    world.sync(tablet, south).unwrap();
    assert_eq!(shelved(&world, south), 1);
}

/// A carrier whose file has the only copy of a photo, and a plant that gets that photo's pack in any case.
fn with_a_last_photo(test: impl Fn(&mut World, NodeId, &[u8], &[u8])) {
    under_many_timers(|mut world| {
        let (tablet, carrier) = (world.add_tablet("tablet", &[]), world.add_tablet("carrier", &[]));
        let (plant, whole) = (world.add_plant("plant", &[]), world.add_tablet("whole", &[]));
        world.set_work_list(whole, WorkList::All).unwrap();
        record_photo(&mut world, tablet, "A", 10);
        let with_photo = file_of(&world, tablet, &Contents::Everything);
        world.sync(tablet, plant).unwrap();
        world.sync(whole, plant).unwrap();
        let without = file_of(&world, whole, &Contents::Everything);
        test(&mut world, carrier, &with_photo, &without);
        world.run_until_quiet();

        let other = world.add_plant("other", &[]);
        world.import(other, &without).unwrap();
        assert_eq!(world.status(other).unwrap().photos_missing, 1);
        world.sync(carrier, other).unwrap();
        assert_eq!((world.status(other).unwrap().photos_missing, shelved(&world, carrier)), (0, 0));
    });
}

#[test]
fn a_carrier_that_turns_to_following_everything_keeps_the_photo_of_either_copy_of_a_pack() {
    for is_first in [true, false] {
        with_a_last_photo(|world, carrier, with_photo, without| {
            let files = if is_first { [with_photo, without] } else { [without, with_photo] };
            files.into_iter().for_each(|file| _ = world.import(carrier, file).unwrap());
            world.set_work_list(carrier, WorkList::All).unwrap();
            // The reading of the shelf is slow, so that a copy can be removed before its turn.
            world.slow_down(carrier, 500);
        });
    }
}

#[test]
fn a_file_that_is_being_shelved_as_its_carrier_turns_to_following_everything_is_admitted() {
    with_a_last_photo(|world, carrier, with_photo, _| {
        world.run_for(1_000);
        let pending = world.begin_import(carrier, with_photo);
        assert!(world.run_until(1_000, |world| !world.has_no_jobs(carrier)));
        world.set_work_list(carrier, WorkList::All).unwrap();
        world.wait(pending).unwrap();
    });
}

#[test]
fn a_repair_whose_sync_failed_does_not_fail_a_later_order() {
    let mut world = World::new(1);
    let plant = world.add_plant("plant", &[]);
    world.order(plant, &hold("A")).unwrap();
    world.run_until_quiet();
    let disk = world.disk(plant).clone();
    let (log, offset) = disk.locate("log", 200);
    disk.flip_bit(&log, 8 * offset);
    disk.fail_next_sync();
    world.replica(plant).verify(&mut |_| {}).unwrap();
    assert!(world.replica(plant).store().repaired_bits() > 0);
    world.heal_disk(plant);
    world.order(plant, &hold("B")).unwrap();
}

#[test]
fn a_whole_history_tablet_is_asked_for_the_loose_run_under_a_tick_that_only_a_comparison_showed() {
    under_many_timers(|world| {
        let Fleet { mut world, north, south, tablet, .. } = split(world);
        let (writer, witness) = (world.add_tablet("writer", &[]), world.add_tablet("witness", &[]));
        count(&mut world, writer, "A");
        world.sync(writer, north).unwrap();
        world.sync(tablet, north).unwrap();
        world.order(north, &hold("A")).unwrap();
        let [earlier, shift] = [south, writer].map(|node| file_of(&world, node, &Contents::Everything));
        for (node, files) in [(witness, &[&earlier, &shift][..]), (tablet, &[&earlier])] {
            world.set_work_list(node, WorkList::All).unwrap();
            world.run_for(1_000);
            files.iter().for_each(|file| _ = world.import(node, file).unwrap());
        }
        world.import(tablet, &file_beyond(&world, north, witness)).unwrap();

        drop(world.sync(tablet, south));
        world.run_for(ADOPTED_MS);
        assert!(world.status(south).unwrap().exchange.deferred.iter().any(|it| it.loose));
    });
}

#[test]
fn verify_finds_any_damage_in_the_index_that_a_later_look_up_could_meet() {
    let mut world = World::new(1);
    let plant = world.enrol("plant", twinlaw_history::Role::Plant);
    world.options(plant).store.checkpoint_bytes = 2_000;
    world.start(plant).unwrap();
    // One lane, so that most of the index's directory leads to no row.
    let tablet = world.add_tablet("tablet", &[]);
    for _ in 0..400 {
        count(&mut world, tablet, "A");
        world.sync(tablet, plant).unwrap();
    }
    world.run_until_quiet();
    let (image, disk) = (world.backup(plant), world.disk(plant).clone());
    let size_bytes = |name: &String| disk.open(name).unwrap().size_bytes().unwrap();
    let segments = disk.list().unwrap().into_iter().filter(|name| name.starts_with("index.segment"));
    let segment = segments.max_by_key(size_bytes).unwrap();
    for byte in (size_bytes(&segment) / 2..size_bytes(&segment)).step_by(64) {
        world.restore(plant, &image);
        disk.flip_bit(&segment, 8 * byte);
        world.start(plant).unwrap();
        assert!(world.run_until(10_000, |world| world.replica(plant).is_ready()));
        if !world.replica(plant).verify(&mut |_| {}).unwrap().is_sound() {
            continue;
        }
        for part in 0..100 {
            assert_eq!(world.read(plant, &format!("B{part}")).unwrap_err().kind(), Code::NoSuchPart, "byte {byte}");
        }
    }
}

#[test]
fn two_syncs_are_both_answered_when_their_suffix_waits_in_memory_and_the_disk_fails() {
    let mut world = World::new(1);
    // So that a cause which one plant gets by file stays there.
    (world.tuning.probe_ms, world.tuning.lone_ask_ms, world.tuning.cause_ask_ms) = (LONG_MS, LONG_MS, LONG_MS);
    let Fleet { mut world, north, south, west, tablet } = split(world);
    let other = world.add_plant("other", &[west]);
    world.cut(other, north);
    world.set_distance(other, west, 0);
    world.set_distance(south, west, 50);
    world.run_until_quiet();
    world.order(north, &hold("A")).unwrap();
    world.import(west, &file_of(&world, north, &Contents::Everything)).unwrap();
    world.sync(tablet, north).unwrap();
    count(&mut world, tablet, "A");
    world.import(west, &file_of(&world, tablet, &Contents::Everything)).unwrap();
    world.run_for(500);
    world.isolate(&[south, tablet]);
    assert!(world.status(south).unwrap().exchange.deferred.iter().any(|it| !it.durable));

    world.disk(south).fail_after(0);
    let syncs = [world.begin_sync(tablet, south), world.begin_sync(tablet, south)];
    world.run_for(5_000);
    assert_eq!(syncs.map(|sync| sync.poll().map(|answer| answer.is_err())), [Some(true); 2]);
}

/// A start could take about one such end in 250 for a loss. A running tablet knows where its journal ends.
#[test]
fn verify_passes_a_sound_journal_though_the_note_of_its_end_has_a_flipped_bit() {
    let (mut world, mut rng) = (World::new(1), fastrand::Rng::with_seed(1));
    let tablet = world.add_tablet("tablet", &[]);
    for _ in 0..2000 {
        let text = String::from_iter((0..rng.usize(1..100)).map(|_| rng.alphanumeric()));
        world.record(tablet, &format!(r#"{{"kind":"note","part":"A","text":"{text}"}}"#)).unwrap();
        assert!(world.replica(tablet).verify(&mut |_| {}).unwrap().is_sound());
        world.disk(tablet).flip_bit("end-of-journal", 96);
        let report = world.replica(tablet).verify(&mut |_| {}).unwrap();
        assert!(report.is_sound(), "a sound journal is called damaged: {report:?}");
    }
}
