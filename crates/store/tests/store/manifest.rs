//! The manifest, and the way to it from format 1.

use crate::fixtures::*;
use bytes::Bytes;
use twinlaw_history::cbor::Codec;

fn notes() -> Notes {
    [("standing".to_owned(), Bytes::from_static(b"kept"))].into()
}

/// With two batches, notes, a sign, a loss that is heeded, and one that is accepted but not heeded.
fn of_format_1() -> MemoryDisk {
    let disk = MemoryDisk::new(1);
    let store = Store::open(Arc::new(disk.clone()), Options { has_heads: false, ..options() }).unwrap();
    (0..2).for_each(|key| try_log_memo(&store, key, 700).unwrap());
    drop(store);
    ["manifest", "log.format.3"].iter().for_each(|name| disk.remove(name).unwrap());
    replace_file(&disk, "notes", &Vec::from_iter(notes()).to_cbor()).unwrap();
    let [heeded, accepted] = [1, 2].map(|position| Loss::at("shelf", position).file);
    for name in ["has-notes", "offered", &heeded, &format!("heeded-{heeded}"), &format!("unheeded-{accepted}")] {
        disk.create(name).unwrap();
    }
    disk.sync_folder().unwrap();
    disk
}

#[track_caller]
fn assert_whole(store: &Store) {
    assert_eq!((store.manifest().notes(), store.losses_found(), store.recovery().cut_at), (notes(), 1, None));
    assert!(store.manifest().has_sign(Sign::Offered) && has_memo(store, 0) && has_memo(store, 1));
}

#[test]
fn a_crash_at_any_operation_of_the_upgrade_and_of_the_next_loses_nothing() {
    let earlier = of_format_1();
    let upgrade = |disk: &MemoryDisk, operations| {
        disk.fail_after(operations);
        let has_finished =
            Store::open(Arc::new(disk.clone()), options()).and_then(|it| try_log_memo(&it, 2, 9)).is_ok();
        disk.power_loss();
        // An earlier release either refuses the folder, or finds all that it left.
        if names(disk, "log.format.").is_empty() {
            assert!(names(disk, "log.v2").is_empty() && names(&earlier, "").iter().all(|name| disk.open(name).is_ok()));
        }
        has_finished
    };
    for first in 0.. {
        let crashed = earlier.snapshot();
        let has_finished = upgrade(&crashed, first);
        for second in 0..40 {
            let disk = crashed.snapshot();
            upgrade(&disk, second);
            assert_whole(&open(&disk));
            assert!(
                ["notes", "has-notes", "offered", "heeded-", "unheeded-"].iter().all(|it| names(&disk, it).is_empty())
            );
        }
        if has_finished {
            assert!(has_memo(&open(&crashed), 2) && names(&crashed, "log.v2").len() == 1);
            break;
        }
    }
}

#[test]
fn a_folder_with_no_room_for_a_manifest_opens_and_is_upgraded_later() {
    let disk = of_format_1();
    disk.set_capacity(Some(disk.used_bytes()));
    let store = open(&disk);
    assert_whole(&store);
    store.manifest().set_sign(Sign::Offered, false).unwrap();
    assert!(!open(&disk.snapshot()).manifest().has_sign(Sign::Offered));
    store.manifest().set_sign(Sign::Offered, true).unwrap();
    assert!(names(&disk, "log.format.").is_empty());
    disk.heal();
    store.manifest().set_notes(&notes()).unwrap();
    assert_eq!((names(&disk, "log.format.").len(), names(&disk, "notes").len()), (1, 0));
    drop(store);
    assert_whole(&open(&disk));
}

#[test]
fn a_sign_is_set_on_a_full_disk_and_no_crash_in_that_costs_the_notes() {
    let (sound, store) = fresh();
    store.manifest().set_notes(&notes()).unwrap();
    for operations in (0..12).flat_map(|operations| [operations; 8]) {
        let disk = sound.snapshot();
        let manifest = Manifest::read(Arc::new(disk.clone())).unwrap();
        disk.set_capacity(Some(disk.used_bytes()));
        disk.fail_after(operations);
        let is_set = manifest.set_sign(Sign::Offered, true).is_ok();
        assert!(is_set || operations < 11);
        disk.power_loss();
        let manifest = Manifest::read(Arc::new(disk.clone())).unwrap();
        assert!(manifest.notes() == notes() && (manifest.has_sign(Sign::Offered) || !is_set));
    }
}

#[test]
fn a_manifest_that_is_lost_is_reported_and_costs_no_history() {
    let (sound, store) = fresh();
    store.manifest().set_notes(&notes()).unwrap();
    try_log_memo(&store, 0, 700).and_then(|()| store.close()).and_then(|_| try_log_memo(&store, 1, 700)).unwrap();
    for is_removed in [false, true] {
        let disk = sound.snapshot();
        if is_removed {
            disk.remove("manifest").unwrap()
        } else {
            disk.lose("manifest", 0..usize::MAX, false)
        }
        for _ in 0..2 {
            let store = open(&disk);
            assert_eq!((Loss::all(&disk).unwrap(), store.manifest().notes().len()), (vec![Loss::at("notes", 0)], 0));
            assert!([Sign::NotesLost, Sign::Offered].into_iter().all(|sign| store.manifest().has_sign(sign)));
            assert!(has_memo(&store, 0) && has_memo(&store, 1));
        }
    }
}

#[test]
fn a_change_that_could_not_be_undone_is_written_over_by_the_next() {
    let (sound, store) = fresh();
    store.manifest().set_notes(&notes()).unwrap();
    for operations in 0..5 {
        let disk = sound.snapshot();
        let read = || Manifest::read(Arc::new(disk.clone())).unwrap();
        let manifest = read();
        disk.fail_after(operations);
        manifest.set_notes(&Notes::new()).unwrap_err();
        disk.heal();
        manifest.set_notes(&notes()).unwrap();
        assert_eq!(read().notes(), notes(), "{operations}");
    }
}

#[test]
fn a_change_of_nothing_needs_no_working_disk_after_one_that_left_no_trace() {
    let (disk, store) = fresh();
    disk.fail_after(0);
    store.manifest().set_notes(&notes()).unwrap_err();
    store.manifest().set_notes(&Notes::new()).unwrap();
}
