//! Sectors that are lost, and made again with no peer.

use crate::fixtures::*;

const PAGE: usize = 4096;

fn journal(disk: &MemoryDisk) -> (RecordFile, Vec<Vec<u8>>) {
    RecordFile::open(Arc::new(disk.clone()), "journal").unwrap()
}

/// One batch for each size.
fn written(sizes: &[usize]) -> (MemoryDisk, Vec<Vec<u8>>) {
    let (disk, mut rng) = (MemoryDisk::new(1), fastrand::Rng::with_seed(1));
    let records = Vec::from_iter(sizes.iter().map(|size| Vec::from_iter((0..*size).map(|_| rng.u8(..)))));
    let mut file = journal(&disk).0;
    records.iter().for_each(|record| file.append(&[record]).unwrap());
    (disk, records)
}

fn file(disk: &MemoryDisk) -> String {
    names(disk, "journal.").remove(0)
}

#[track_caller]
fn assert_whole(disk: &MemoryDisk, records: &[Vec<u8>]) {
    let (file, found) = journal(disk);
    assert!(file.gaps().is_empty() && found == records);
}

#[test]
fn eight_pages_in_a_row_are_restored_on_a_full_disk_also_across_stripes() {
    let (sound, records) = written(&[100, 2_000_000, 30, 150_000, 5000]);
    for first in [0, 3, 485, 508, 512, 519] {
        for is_unreadable in [false, true] {
            let disk = sound.snapshot();
            disk.lose(&file(&disk), first * PAGE..(first + 8) * PAGE, is_unreadable);
            disk.set_capacity(Some(disk.used_bytes()));
            assert_whole(&disk, &records);
            disk.lose_parity();
            disk.power_loss();
            assert_whole(&disk, &records);
        }
    }
}

#[test]
fn a_sector_that_cannot_be_written_back_is_an_error_and_no_loss() {
    let (disk, records) = written(&[100, 5000, 100]);
    disk.lose(&file(&disk), 512..1024, false);
    disk.fail_after(0);
    assert!(RecordFile::open(Arc::new(disk.clone()), "journal").is_err());
    disk.heal();
    assert_whole(&disk, &records);
}

#[test]
fn the_last_batch_outlives_a_power_loss_and_a_sector() {
    let (sound, records) = written(&[100, 1500]);
    for _ in 0..20 {
        let disk = sound.snapshot();
        disk.power_loss();
        disk.lose(&file(&disk), 512..1024, false);
        assert_whole(&disk, &records);
    }
}

#[test]
fn a_last_page_that_is_lost_while_the_log_is_open_leaves_no_hole_before_the_next_batch() {
    for (sizes, is_unreadable) in [(&[][..], false), (&[100], false), (&[100, 5000], false), (&[100], true)] {
        let (disk, mut records) = written(sizes);
        let (mut open, name) = (journal(&disk).0, file(&disk));
        let last_page = disk.map(&name).unwrap().len() / PAGE * PAGE;
        disk.lose(&name, last_page..last_page + PAGE, is_unreadable);
        records.push(b"later".to_vec());
        open.append(&[b"later"]).unwrap();
        drop(open);
        assert_whole(&disk, &records);
    }
}

#[test]
fn a_last_batch_that_cannot_be_restored_is_reported_after_a_power_loss() {
    let (disk, records) = written(&[100, 60_000]);
    // Nothing is left of what was not synced: the note of the end, and the last mark.
    disk.remove("end-of-journal").unwrap();
    disk.lose(&file(&disk), PAGE..usize::MAX, false);
    let (file, found) = journal(&disk);
    assert_eq!((file.gaps().len(), &found[..]), (1, &records[..1]));
}

#[test]
fn a_log_of_an_earlier_release_gets_its_parity_at_the_first_start() {
    let (disk, records) = written(&[100, 50_000]);
    names(&disk, "parity-").iter().for_each(|name| disk.remove(name).unwrap());
    drop(journal(&disk));
    disk.lose(&file(&disk), PAGE..2 * PAGE, false);
    assert_whole(&disk, &records);
}

#[test]
fn parity_catches_up_after_any_failure() {
    for operations in 0..8 {
        let (disk, mut records) = written(&[100]);
        let mut open = journal(&disk).0;
        disk.fail_after(operations);
        records.extend(open.append(&[vec![1; 9000]]).ok().map(|()| vec![1; 9000]));
        disk.heal();
        open.append(&[[2]]).unwrap();
        records.push(vec![2]);
        disk.lose(&file(&disk), 0..3 * PAGE, false);
        assert_whole(&disk, &records);
    }
}

#[test]
fn damage_to_the_last_page_is_not_taken_into_the_parity_of_a_later_batch() {
    let (disk, mut records) = written(&[1000]);
    let mut open = journal(&disk).0;
    disk.lose(&file(&disk), 0..512, false);
    open.append(&[[2]]).unwrap();
    records.push(vec![2]);
    assert_whole(&disk, &records);
}

#[test]
fn what_was_cut_off_never_comes_back_over_later_batches() {
    let (disk, mut records) = written(&[100, 60_000]);
    disk.lose(&file(&disk), PAGE..usize::MAX, false);
    journal(&disk).0.replace(&[&records[..1]]).unwrap();
    journal(&disk).0.append(&[vec![7; 9000]]).unwrap();
    records[1] = vec![7; 9000];
    disk.lose(&file(&disk), 0..PAGE, false);
    assert_whole(&disk, &records);
}

#[test]
fn a_file_that_cannot_be_read_at_all_is_an_error_and_is_left_alone() {
    let (disk, _) = written(&[50_000]);
    disk.lose(&file(&disk), 0..usize::MAX, true);
    let before = disk.operations();
    assert!(matches!(RecordFile::open(Arc::new(disk.clone()), "journal"), Err(Error::Io(_))));
    assert_eq!(disk.operations(), before);
}

#[test]
fn a_refused_batch_is_not_found_after_a_kill_though_its_file_could_not_be_cut() {
    let (disk, records) = written(&[100]);
    let mut file = journal(&disk).0;
    disk.fail_next_sync();
    disk.fail_cuts();
    assert!(file.append(&[b"refused"]).is_err());
    disk.heal();
    assert_whole(&disk, &records);
}

/// Release 0.1.0 kept no parity, and no note of its logs' ends.
fn as_of_the_first_release(disk: &MemoryDisk) -> MemoryDisk {
    let disk = disk.snapshot();
    ["parity-", "end-of-"].iter().flat_map(|prefix| names(&disk, prefix)).for_each(|name| disk.remove(&name).unwrap());
    disk
}

#[test]
fn a_lost_last_sector_is_reported_where_nothing_says_how_far_the_log_went_and_a_kill_is_not() {
    for size in (1000..1600).step_by(7) {
        let (sound, records) = written(&[700, size]);
        let end = sound.map(&file(&sound)).unwrap().iter().rposition(|byte| *byte != 0).unwrap();
        let disk = as_of_the_first_release(&sound);
        disk.lose(&file(&disk), end / 512 * 512..usize::MAX, false);
        let (opened, found) = journal(&disk);
        assert!(found == records || (found == records[..1] && opened.gaps().len() == 1), "{size}");

        // Killed within the last record, and before its commit.
        for written_bytes in [800, 8 + 712 + 24 + size as u64 + 12] {
            let disk = as_of_the_first_release(&sound);
            disk.open(&file(&disk)).unwrap().truncate(written_bytes).unwrap();
            assert_whole(&disk, &records[..1]);
        }
    }
}

#[test]
fn lost_parity_is_made_again_also_for_a_file_that_is_no_longer_written_to() {
    for (is_unreadable, has_heads) in [(false, false), (true, false), (false, true), (true, true)] {
        let disk = MemoryDisk::new(1);
        let store = Store::open(Arc::new(disk.clone()), Options { has_heads, ..options() }).unwrap();
        let mut tablet = tablet(1);
        ["a", "b", "c"].iter().for_each(|part| {
            let run = tablet.patches(part, &[], 3000);
            admit(&store, &tablet.seal([run]))
        });
        let name = names(&disk, "log.v").remove(1);
        let (slots, first) = if has_heads { (name.clone(), PAGE) } else { (format!("parity-{name}"), 0) };
        disk.lose(&slots, first..first + 512, is_unreadable);
        store.renew_parity(&store.snapshot()).unwrap();
        let first = records_offset(&name) as usize;
        disk.lose(&name, first..first + 512, false);
        assert_eq!(store.snapshot().scan().map(Result::unwrap).count(), 3);
    }
}

#[test]
fn a_last_batch_that_had_no_room_for_its_parity_is_not_lost_in_silence() {
    let (sound, _) = written(&[100]);
    for _ in 0..20 {
        let disk = sound.snapshot();
        // With more room, the first slot's second place would leave room for the next slot too.
        disk.set_capacity(Some(disk.used_bytes() + 100_000));
        let mut opened = journal(&disk).0;
        // The first batch fills the page whose slot is there.
        opened.append(&[[1; 3916]]).unwrap();
        assert_eq!(disk.map(&file(&disk)).unwrap().len(), PAGE);
        disk.set_capacity(Some(disk.used_bytes() + 600));
        opened.append(&[[2; 500]]).unwrap();
        disk.power_loss();
        disk.lose(&file(&disk), PAGE..usize::MAX, false);
        assert_eq!(journal(&disk).0.gaps().len(), 1);
    }
}

#[test]
fn a_last_batch_that_is_damaged_along_with_its_parity_is_reported_after_a_power_loss() {
    let (sound, _) = written(&[100, 5000]);
    for _ in 0..20 {
        let disk = sound.snapshot();
        disk.power_loss();
        disk.lose_parity();
        disk.lose(&file(&disk), 1024..1536, false);
        assert_eq!(journal(&disk).0.gaps().len(), 1);
    }
}

#[test]
fn a_last_batch_is_reported_after_a_power_loss_whatever_else_is_lost_with_its_commit() {
    let (sound, records) = written(&[700, 5000]);
    for lost in [&["parity-"][..], &["parity-", "end-of-"]] {
        for is_removed in [false, true].repeat(10) {
            let disk = sound.snapshot();
            disk.power_loss();
            for name in lost.iter().flat_map(|prefix| names(&disk, prefix)) {
                if is_removed { disk.remove(&name).unwrap() } else { disk.lose(&name, 0..usize::MAX, false) }
            }
            disk.lose(&file(&disk), 5632..6144, false);
            let (opened, found) = journal(&disk);
            assert_eq!((opened.gaps().len(), &found[..]), (1, &records[..1]));
            assert_eq!(Loss::all(&disk).unwrap()[0].is_in_doubt(), lost.len() == 2);
        }
    }
}

#[test]
fn a_last_batch_of_an_earlier_release_is_reported_though_it_began_with_the_sector_that_is_lost() {
    // The first commit ends at each place from 14 bytes before a sector to its start.
    for size in 462..=476 {
        let (sound, records) = written(&[size, 100]);
        for has_stale_note in [false, true] {
            let disk = as_of_the_first_release(&sound);
            if has_stale_note {
                // As release 0.2.0-dev wrote it, with no sync.
                let end = size as u64 + 36;
                let sum = [xxhash_rust::xxh3::xxh3_64(&[]), end, 0].map(u64::to_le_bytes).concat();
                let note = [end, xxhash_rust::xxh3::xxh3_64(&sum)].map(u64::to_le_bytes).concat();
                disk.create("end-of-journal").unwrap().write_at(0, &note).unwrap();
            }
            disk.lose(&file(&disk), 512..1024, false);
            let (opened, found) = journal(&disk);
            assert_eq!((opened.gaps().len(), &found[..]), (1, &records[..1]), "{size}");
        }
    }
}

#[test]
fn room_in_an_earlier_release_is_a_possible_loss_only_where_a_lost_sector_leaves_the_same_bytes() {
    let (sound, _) = written(&[20_000]);
    let doubted = (1..=512).filter_map(|size| {
        let disk = sound.snapshot();
        let (mut opened, end) = (journal(&disk).0, sound.map(&file(&sound)).unwrap().len() + size + 36);
        opened.append(&[vec![1; size]]).unwrap();
        let (old, lossy) = (as_of_the_first_release(&disk), (512 - end % 512) % 512);
        if journal(&old.snapshot()).0.gaps().is_empty() {
            return None;
        }
        opened.append(&[[2; 256]]).unwrap();
        disk.lose(&file(&disk), end + lossy..end + lossy + 512, false);
        assert_eq!(disk.map(&file(&disk)).unwrap(), old.map(&file(&old)).unwrap());
        Some(lossy)
    });
    assert_eq!(Vec::from_iter(doubted), [1, 0]);
}

#[test]
fn a_batch_is_refused_or_its_loss_is_reported_though_the_disk_fails_before_its_end_is_noted() {
    let (sound, records) = written(&[476]);
    for (operations, heals) in (0..20).flat_map(|it| [(it, false), (it, true)]).flat_map(|it| [it; 8]) {
        let disk = sound.snapshot();
        let mut opened = journal(&disk).0;
        disk.fail_after(operations);
        let is_saved = opened.append(&[[1; 100]]).is_ok();
        heals.then(|| (disk.heal(), opened.undo_refused().unwrap()));
        disk.power_loss();
        if is_saved {
            disk.lose_parity();
            disk.lose(&file(&disk), 512..1024, false);
            assert_eq!(journal(&disk).0.gaps().len(), 1, "{operations}");
        } else if heals {
            assert_whole(&disk, &records);
        }
    }
}

#[test]
fn room_that_begins_with_a_sector_is_no_loss_where_the_end_is_noted() {
    let (disk, records) = written(&[20_000]);
    for size in 0..512 {
        let (disk, mut records) = (disk.snapshot(), records.clone());
        records.push(vec![1; size]);
        journal(&disk).0.append(&records[1..]).unwrap();
        disk.power_loss();
        assert_whole(&disk, &records);
    }
}

#[test]
fn damage_to_records_that_were_dropped_is_no_loss_and_does_not_stay() {
    let (disk, _) = written(&[5000]);
    let (mut open, name) = (journal(&disk).0, file(&disk));
    open.clear().and_then(|()| open.append(&[b"later"])).unwrap();
    disk.lose_parity();
    disk.lose(&name, 1024..1536, false);
    assert_whole(&disk, &[b"later".to_vec()]);
    assert!(Loss::all(&disk).unwrap().is_empty() && file(&disk) != name);
}

#[test]
fn a_lost_sector_among_the_zeros_ahead_fails_no_batch() {
    let (sound, records) = written(&[20_000, 100]);
    for size in (0..5000).step_by(97) {
        let (disk, mut records) = (sound.snapshot(), records.clone());
        let mut opened = journal(&disk).0;
        records.extend([vec![1; 100], vec![2; size]]);
        opened.append(&records[2..3]).unwrap();
        assert!(disk.map(&file(&disk)).unwrap()[20_480..].iter().take(2 * PAGE / 3).eq(&[0; 2 * PAGE / 3]));
        disk.lose(&file(&disk), 20_992..21_504, true);
        opened.append(&records[3..]).unwrap();
        disk.power_loss();
        assert_whole(&disk, &records);
    }
}

#[test]
fn a_lost_sector_of_a_journal_outlives_a_power_loss_that_tears_its_slot() {
    const STRIPE: usize = 2 << 20;
    // The last batch extends the first page's slot. In a long journal it fills that slot, and goes on into the next stripe.
    let (short, long) = ([&[33_500][..], &[33_000, 500]], [&[STRIPE - 40_000][..], &[9_000, STRIPE - 50_000]]);
    for (sizes, last) in short.map(|it| (it, 700)).into_iter().chain(long.map(|it| (it, 60_000))) {
        let (sound, open) =
            (MemoryDisk::new(1), |disk: &MemoryDisk| RecordFile::open(Arc::new(disk.clone()), "journal"));
        let (mut journal, _) = open(&sound).unwrap();
        sizes.iter().for_each(|size| journal.append(&[vec![7; *size]]).unwrap());
        let (mut operations, mut rounds) = (0, 0);
        while rounds < if last < PAGE { 10 } else { 2 } {
            let disk = sound.snapshot();
            let (mut journal, _) = open(&disk).unwrap();
            disk.lose(&names(&disk, "journal.v")[0], 512..1024, false);
            disk.fail_after(operations);
            let (before, is_saved) = (disk.operations(), journal.append(&[vec![8; last]]).is_ok());
            let has_failed = disk.operations() - before > operations;
            disk.power_loss();
            let (journal, records) = open(&disk).unwrap();
            assert!(
                journal.gaps().is_empty() && records.len() >= sizes.len() + usize::from(is_saved),
                "{sizes:?} {operations}"
            );
            (operations, rounds) = if has_failed { (operations + 1, rounds) } else { (0, rounds + 1) };
        }
    }
}

#[test]
fn a_check_that_changes_nothing_names_damaged_parity_until_a_start_has_mended_it() {
    let named = |disk: &MemoryDisk| {
        let overlay = Arc::new(twinlaw_store::Overlay::new(Arc::new(disk.clone())));
        RecordFile::open(overlay.clone(), "journal").unwrap();
        Vec::from_iter(overlay.mended())
    };
    for (sizes, slots) in [(&[3000][..], 1), (&[3000; 40], 16), (&[2_000_000, 150_000, 5000], 16)] {
        let (sound, records) = written(sizes);
        let parity = names(&sound, "parity-").remove(0);
        assert!(named(&sound).is_empty());
        for slot in 0..slots {
            let disk = sound.snapshot();
            disk.flip_bit(&parity, 8 * (slot * 4368 + 100));
            assert_eq!(named(&disk), [&*parity], "slot {slot} of {slots}");
            assert_whole(&disk, &records);
            assert!(named(&disk).is_empty(), "slot {slot} of {slots}");
        }
    }
}
