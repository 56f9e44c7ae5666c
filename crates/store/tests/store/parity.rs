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
    journal(&disk).0.replace(&records[..1]).unwrap();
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
