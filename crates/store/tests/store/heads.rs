//! A plant's log, whose files have the note of its end and their latest parity inside them.

use crate::fixtures::*;

const PAGE: usize = 4096;
const HEAD: usize = 20 * PAGE;
const STRIPE: usize = 2 << 20;

/// It makes no checkpoint, so that each start reads all of the log.
fn try_open(disk: &MemoryDisk, file_bytes: u64) -> Result<Store> {
    Store::open(Arc::new(disk.clone()), Options { checkpoint_bytes: 1 << 30, file_bytes, ..options() })
}

fn open(disk: &MemoryDisk) -> Store {
    try_open(disk, u64::MAX).unwrap()
}

/// One batch for each size, and then a power loss. Also gives the offset at which each ends.
fn written(sizes: &[usize]) -> (MemoryDisk, Vec<usize>) {
    let disk = MemoryDisk::new(1);
    let store = open(&disk);
    let log = |(key, size): (usize, &usize)| try_log_memo(&store, key, *size).map(|()| store.snapshot().position());
    let ends = Vec::from_iter(sizes.iter().enumerate().map(log).map(|end| HEAD + end.unwrap().0 as usize));
    drop(store);
    disk.power_loss();
    (disk, ends)
}

fn last_file(disk: &MemoryDisk) -> String {
    names(disk, "log.v").pop().unwrap()
}

#[track_caller]
fn assert_whole(disk: &MemoryDisk, batches: usize) {
    let store = open(disk);
    assert_eq!((Loss::all(disk).unwrap(), (0..batches).find(|key| !has_memo(&store, *key))), (vec![], None));
}

#[test]
fn a_batch_is_synced_in_one_file_twice() {
    let (disk, _) = written(&[100]);
    let (store, before) = (open(&disk), disk.syncs());
    (1..=50).for_each(|key| try_log_memo(&store, key, 700).unwrap());
    assert_eq!(disk.syncs() - before, 100);
    assert_eq!(names(&disk, ""), ["log.format.3", "log.v2.000000000000", "manifest", "shelf.v2.000000000000"]);
}

#[test]
fn any_eight_pages_in_a_row_are_restored_on_a_full_disk_whether_or_not_the_head_is_among_them() {
    for sizes in [&[100, 70_000, 300][..], &[100, STRIPE - 20_000, 30, 19_000, 700, 50_000]] {
        let (sound, ends) = written(sizes);
        let last_page = ends[ends.len() - 1] / PAGE;
        for first in (0..30).chain(last_page.saturating_sub(24).max(30)..=last_page) {
            for is_unreadable in [false, true] {
                let disk = sound.snapshot();
                disk.lose(&last_file(&disk), first * PAGE..(first + 8) * PAGE, is_unreadable);
                disk.set_capacity(Some(disk.used_bytes()));
                assert_whole(&disk, sizes.len());
                // The start has also made the head whole again.
                disk.power_loss();
                disk.lose(&last_file(&disk), HEAD..HEAD + 8 * PAGE, false);
                assert_whole(&disk, sizes.len());
            }
        }
    }
}

#[test]
fn a_stripe_that_a_batch_fills_to_the_byte_keeps_its_parity() {
    let overhead = written(&[100, STRIPE - 5000]).1[1] - HEAD - (STRIPE - 5000);
    for size in STRIPE - overhead - 9..STRIPE - overhead + 2 {
        let (disk, _) = written(&[100, size, 40_000]);
        disk.lose(&last_file(&disk), HEAD + 8 * PAGE..HEAD + 16 * PAGE, false);
        assert_whole(&disk, 3);
    }
}

#[test]
fn a_power_loss_at_any_operation_loses_nothing_and_raises_no_alarm() {
    // These fill a stripe, and then a file.
    let (sound, sizes) = (written(&[STRIPE - 9000]).0, [700, 5000, 9000, 700, 30_000, 700]);
    for operations in 0.. {
        let disk = sound.snapshot();
        let store = try_open(&disk, STRIPE as u64 + 5000).unwrap();
        disk.fail_after(operations);
        let saved = (1..).zip(sizes).take_while(|(key, size)| try_log_memo(&store, *key, *size).is_ok()).count();
        drop(store);
        for _ in 0..6 {
            let disk = disk.snapshot();
            disk.power_loss();
            assert_whole(&disk, 1 + saved);
        }
        if saved == sizes.len() {
            assert_eq!(names(&disk, "log.v").len(), 2);
            break;
        }
    }
}

#[test]
fn a_lost_last_batch_is_a_loss_while_either_note_is_left_and_a_possible_one_with_neither() {
    let (sound, ends) = written(&[700, 5000]);
    for notes in [&[][..], &[0], &[HEAD - 512], &[0, HEAD - 512]] {
        for first in [ends[0].next_multiple_of(512), ends[1] / 512 * 512] {
            let (disk, name) = (sound.snapshot(), last_file(&sound));
            disk.lose_parity();
            notes.iter().for_each(|note| disk.lose(&name, *note..note + 512, false));
            disk.lose(&name, first..usize::MAX, false);
            let store = open(&disk);
            assert!(store.recovery().cut_at.is_some() && has_memo(&store, 0) && !has_memo(&store, 1));
            assert_eq!(Loss::all(&disk).unwrap()[0].is_in_doubt(), notes.len() == 2);
        }
    }
}

#[test]
fn a_lost_last_batch_is_a_loss_though_a_crash_has_left_a_new_file_after_it() {
    let (sound, ends) = written(&[700, 5000]);
    for operations in 0.. {
        let disk = sound.snapshot();
        let store = open(&disk);
        disk.fail_after(operations);
        let has_closed = store.close().is_ok();
        drop(store);
        disk.power_loss();
        disk.lose_parity();
        names(&disk, "log.v").iter().skip(1).for_each(|name| disk.lose(name, HEAD..usize::MAX, false));
        disk.lose("log.v2.000000000000", ends[0] + 8..usize::MAX, false);
        assert!(open(&disk).recovery().cut_at.is_some(), "{operations}");
        if has_closed {
            break;
        }
    }
}

#[test]
fn a_last_file_that_is_cut_short_or_gone_is_a_loss() {
    let (sound, _) = written(&[700]);
    let store = open(&sound);
    store.close().and_then(|_| try_log_memo(&store, 1, 700)).unwrap();
    drop(store);
    for size_bytes in [None, Some(0), Some(100), Some(HEAD - 1), Some(HEAD), Some(HEAD + 8), Some(HEAD + 300)] {
        let (disk, name) = (sound.snapshot(), last_file(&sound));
        disk.lose_parity();
        size_bytes.map_or_else(|| disk.remove(&name), |it| disk.open(&name)?.truncate(it as u64)).unwrap();
        let store = open(&disk);
        assert!(store.recovery().cut_at.is_some() && has_memo(&store, 0), "{size_bytes:?}");
        try_log_memo(&store, 1, 700).unwrap();
        drop(store);
        disk.remove(&Loss::all(&disk).unwrap()[0].file).and_then(|()| disk.sync_folder()).unwrap();
        disk.power_loss();
        assert_whole(&disk, 2);
    }
}

#[test]
fn the_parity_of_a_refused_batch_never_comes_back_over_a_later_one() {
    // The second refused batch fills a stripe.
    for (first_size, syncs) in [100, STRIPE - 5000].into_iter().flat_map(|size| (0..5).map(move |syncs| (size, syncs)))
    {
        let (disk, _) = written(&[first_size]);
        let store = open(&disk);
        disk.fail_sync_after(syncs);
        let is_saved = try_log_memo(&store, 9, 20_000).is_ok();
        disk.heal();
        try_log_memo(&store, 1, 9000).unwrap();
        let end = HEAD + store.snapshot().position().0 as usize;
        drop(store);
        disk.power_loss();
        disk.lose(&last_file(&disk), (end - 9000) / PAGE * PAGE..end, false);
        assert_whole(&disk, 2);
        assert_eq!(has_memo(&open(&disk), 9), is_saved);
    }
}

#[test]
fn a_refused_batch_is_not_found_after_a_kill_though_its_note_was_written_and_its_file_could_not_be_cut() {
    let (disk, _) = written(&[100]);
    let store = open(&disk);
    disk.fail_sync_after(1);
    disk.fail_cuts();
    assert!(try_log_memo(&store, 1, 700).is_err());
    drop(store);
    disk.heal();
    assert_whole(&disk, 1);
    assert!(!has_memo(&open(&disk), 1));
}

#[test]
fn a_page_of_the_head_that_is_lost_while_the_log_is_open_fails_no_batch() {
    for page in 0..HEAD / PAGE {
        let (disk, _) = written(&[100]);
        let store = open(&disk);
        disk.lose(&last_file(&disk), page * PAGE..(page + 1) * PAGE, true);
        try_log_memo(&store, 1, 40_000).unwrap();
        drop(store);
        disk.power_loss();
        disk.lose(&last_file(&disk), HEAD..HEAD + 8 * PAGE, false);
        assert_whole(&disk, 2);
    }
}

#[test]
fn a_plant_with_little_room_goes_on_in_plain_files_and_misses_no_lost_batch() {
    let (disk, _) = written(&[700]);
    disk.set_capacity(Some(disk.used_bytes() + 30_000));
    let store = try_open(&disk, 100).unwrap();
    try_log_memo(&store, 1, 700).unwrap();
    assert_eq!(names(&disk, "log.v1").len(), 1);

    let damaged = disk.snapshot();
    damaged.lose_parity();
    damaged.lose(&names(&damaged, "log.v1")[0], 8..usize::MAX, false);
    assert!(open(&damaged).recovery().cut_at.is_some());

    disk.heal();
    try_log_memo(&store, 2, 700).unwrap();
    assert_eq!((names(&disk, "log.v2").len(), names(&disk, "end-of-log").len()), (2, 0));
    drop(store);
    disk.power_loss();
    assert_whole(&disk, 3);
}

#[test]
fn a_lost_sector_of_the_last_page_outlives_a_power_loss_that_tears_the_next_batchs_parity() {
    let (sound, _) = written(&[5500]);
    for operations in (0..10).flat_map(|operations| [operations; 20]) {
        let disk = sound.snapshot();
        let store = open(&disk);
        disk.lose(&last_file(&disk), HEAD + PAGE..HEAD + PAGE + 512, operations % 2 == 0);
        disk.fail_after(operations);
        let is_saved = try_log_memo(&store, 1, 700).is_ok();
        drop(store);
        disk.power_loss();
        assert_whole(&disk, 1 + usize::from(is_saved));
    }
}

#[test]
fn a_lost_sector_that_nothing_has_read_outlives_a_power_loss_that_tears_its_slot() {
    // The log ends in its ninth page, which shares a slot with the first.
    let logs = [&[33_500][..], &[33_000, 500]].map(|sizes| (written(sizes).0, sizes));
    for ((sound, sizes), operations) in logs.iter().flat_map(|log| (0..80).map(move |operations| (log, operations))) {
        let disk = sound.snapshot();
        let store = open(&disk);
        disk.lose(&last_file(&disk), HEAD + 512..HEAD + 1024, false);
        disk.fail_after(operations % 8);
        let is_saved = try_log_memo(&store, sizes.len(), 700).is_ok();
        drop(store);
        disk.power_loss();
        assert_whole(&disk, sizes.len() + usize::from(is_saved));
    }
}
