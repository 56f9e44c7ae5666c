//! Record files, small files, spools and the real disk.

use crate::fixtures::*;

fn journal(disk: &MemoryDisk) -> Result<(RecordFile, Vec<Vec<u8>>)> {
    RecordFile::open(Arc::new(disk.clone()), "journal")
}

#[test]
fn a_record_file_keeps_whole_batches_across_crashes() {
    let mut rng = fastrand::Rng::with_seed(1);
    let (disk, mut saved, mut attempted) = (MemoryDisk::new(1), Vec::new(), Vec::new());
    for _ in 0..300 {
        let (mut file, records) = journal(&disk).unwrap();
        assert!(records == saved || records == attempted);
        saved = records;
        disk.fail_after(rng.u64(..30));
        loop {
            let batch: Vec<Vec<u8>> = (0..rng.usize(..3)).map(|_| vec![rng.u8(..); rng.usize(..1500)]).collect();
            let replace = rng.u8(..4) == 0;
            attempted = if replace { batch.clone() } else { [saved.clone(), batch.clone()].concat() };
            if if replace { file.replace(&Vec::from_iter(batch.chunks(1))) } else { file.append(&batch) }.is_err() {
                break;
            }
            saved.clone_from(&attempted);
            assert_eq!(file.size_bytes(), saved.concat().len() as u64);
        }
        disk.power_loss();
    }
    assert!(bytes_without_parity(&disk) < 50_000);
}

#[test]
fn a_record_file_repairs_a_bit_and_reports_more() {
    let (disk, records) = (MemoryDisk::new(1), [vec![1; 20_000], vec![]]);
    journal(&disk).unwrap().0.append(&records).unwrap();
    disk.flip_bit(&names(&disk, "journal")[0], 100_000);
    assert_eq!(journal(&disk).unwrap().1, records);
    scribble(&disk, "journal", 9000);
    let (mut file, found) = journal(&disk).unwrap();
    assert_eq!((found.len(), &file.gaps()[0].copy), (0, &names(&disk, "damaged")[0]));
    file.append(&[b"later"]).unwrap();
    assert_eq!(journal(&disk).unwrap().1, [b"later"]);

    disk.lose_parity();
    disk.create(&names(&disk, "journal")[0]).unwrap().write_at(0, &[0xff; 100]).unwrap();
    assert_eq!(disk.map(&journal(&disk).unwrap().0.gaps()[0].copy).unwrap()[..], [0xff; 100]);
}

#[test]
fn a_record_file_that_cannot_be_read_for_a_while_is_kept_as_it_was() {
    for lost in [1, 3] {
        let (disk, records) = (MemoryDisk::new(1), [1, 2, 3, 4].map(|byte| vec![byte; 20_000]));
        let mut file = journal(&disk).unwrap().0;
        records.chunks(1).for_each(|batch| file.append(batch).unwrap());
        let (name, at) = (names(&disk, "journal").remove(0), lost * 20_000 + 5000);
        let before = disk.map(&name).unwrap();
        disk.lose_parity();
        disk.fail_reads(&name, at..at + 512, std::time::Duration::MAX);
        let (mut file, found) = journal(&disk).unwrap();
        assert_eq!((found.len(), file.gaps().len()), (3, 1));
        file.replace(&[found]).unwrap();
        disk.power_loss();
        // The mark after the last commit was never synced.
        assert!(disk.map(&names(&disk, "unread-")[0]).unwrap()[..80_000] == before[..80_000]);
        assert_eq!(journal(&disk).unwrap().1.len(), 3);
    }
}

#[test]
fn a_small_file_is_old_or_new() {
    for seed in 0..60 {
        let disk = MemoryDisk::new(seed);
        assert_eq!(read_file(&disk, "list").unwrap(), None);
        replace_file(&disk, "list", b"old").unwrap();
        disk.fail_after(seed % 6);
        let replaced = replace_file(&disk, "list", &[9; 2000]).is_ok();
        disk.power_loss();
        let bytes = read_file(&disk, "list").unwrap().unwrap();
        assert!(bytes == [9; 2000] || (bytes == b"old" && !replaced));
        disk.flip_bit("list", seed);
        assert_eq!(read_file(&disk, "list").unwrap().unwrap(), bytes);
        let twin = 4 * disk.map("list").unwrap().len() as u64 + seed;
        disk.flip_bit("list", twin);
        assert_eq!(read_file(&disk, "list").unwrap().unwrap(), bytes, "the first read has mended its copy");
        [seed, twin].into_iter().for_each(|bit| disk.flip_bit("list", bit));
        assert!(matches!(read_file(&disk, "list"), Err(Error::DamagedFile(_))));
    }
}

#[test]
fn a_small_file_of_an_earlier_release_is_read_and_then_outlives_any_page() {
    for (page, is_unreadable) in [(0, false), (0, true), (4096, false), (4096, true)] {
        let (disk, sum) = (MemoryDisk::new(1), xxhash_rust::xxh3::xxh3_64(b"old").to_le_bytes());
        disk.create("list").unwrap().write_at(0, &[&b"old"[..], &sum].concat().repeat(2)).unwrap();
        assert_eq!(read_file(&disk, "list").unwrap().unwrap(), b"old");
        disk.lose("list", page..page + 4096, is_unreadable);
        assert_eq!(read_file(&disk, "list").unwrap().unwrap(), b"old");
    }
}

#[test]
fn a_spool_reads_back_what_was_appended_and_leaves_nothing() {
    let ((disk, store), mut rng) = (fresh(), fastrand::Rng::with_seed(1));
    let (mut spool, mut all) = (store.spool(), Vec::new());
    for _ in 0..200 {
        let bytes: Vec<u8> = (0..rng.usize(..2000)).map(|_| rng.u8(..)).collect();
        disk.fail_after(rng.u64(..8));
        if spool.append(&bytes).is_ok() {
            all.extend(bytes);
        }
        let (offset, len) = (all.len().saturating_sub(rng.usize(..4000)), rng.usize(..4000));
        assert_eq!(spool.read(offset as u64, len).unwrap(), all[offset..all.len().min(offset + len)]);
    }
    disk.heal();
    assert_eq!(names(&disk, "temporary").len(), 1);
    drop(spool);
    settle(&store);
    assert_eq!(names(&disk, "temporary").len(), 0);
}

#[test]
fn a_later_format_is_refused_untouched() {
    for name in ["log.v3.000000000000", "log.format.5"] {
        let disk = MemoryDisk::new(1);
        disk.create(name).unwrap();
        assert!(matches!(Store::open(Arc::new(disk.clone()), options()), Err(Error::Format(_))));
        assert_eq!(disk.operations(), 1);
    }
}

#[test]
fn a_real_folder_is_locked_and_opens_again() {
    let (scratch, mut tablet) = (tempfile::tempdir().unwrap(), tablet(1));
    let folder = scratch.path().join("data/store");
    let open = || Store::open(Arc::new(RealDisk::open(&folder)?), options());
    let store = open().unwrap();
    assert!(matches!(open(), Err(Error::Locked(_))));
    // Each is staged, so this makes more log files than are kept open.
    for part in 0..70 {
        let run = tablet.patches(&part.to_string(), &[], 300);
        admit(&store, &tablet.seal([run]));
        settle(&store);
    }
    drop(store);
    let held = open().unwrap().snapshot();
    assert_eq!(held.entries(), 21_000);
    (0..70).for_each(|part| assert_eq!(lane(&held, &part.to_string()).unwrap().len(), 1));
}

/// Checksums of short inputs are the weakest, and a repair must not take one flip for another.
#[test]
fn each_single_bit_of_short_records_is_repaired_exactly() {
    let (disk, records) = (MemoryDisk::new(1), (0..18).map(|len| vec![len; len.into()]).collect::<Vec<_>>());
    let mut file = journal(&disk).unwrap().0;
    records.iter().for_each(|record| file.append(&[record]).unwrap());
    let name = &names(&disk, "journal")[0];
    let good = disk.map(name).unwrap();
    for bit in 0..good.len() as u64 * 8 {
        disk.flip_bit(name, bit);
        assert_eq!(journal(&disk).unwrap().1, records);
        assert!(disk.map(name).unwrap() == good, "bit {bit}");
    }
}

#[test]
fn small_batches_mostly_overwrite_zeros_that_are_no_torn_tail() {
    let disk = MemoryDisk::new(1);
    let (mut file, _) = journal(&disk).unwrap();
    let mut sizes = std::collections::BTreeSet::new();
    for _ in 0..1_000 {
        file.append(&[[7; 500]]).unwrap();
        sizes.insert(disk.used_bytes());
    }
    assert!(sizes.len() < 100, "{} syncs lengthened the file", sizes.len());
    assert!(disk.used_bytes() > 1_000 * 536 + 100, "there are no zeros to mistake");
    disk.power_loss();
    assert_eq!(journal(&disk).unwrap().1, vec![[7; 500]; 1_000]);
    assert!(names(&disk, "torn").is_empty());
}

/// The sync that follows each rename fails.
struct Unsure(MemoryDisk);

impl Disk for Unsure {
    fn open(&self, name: &str) -> std::io::Result<Arc<dyn File>> {
        self.0.open(name)
    }

    fn create(&self, name: &str) -> std::io::Result<Arc<dyn File>> {
        self.0.create(name)
    }

    fn rename(&self, from: &str, to: &str) -> std::io::Result<()> {
        self.0.rename(from, to).map(|()| self.0.fail_next_sync())
    }

    fn remove(&self, name: &str) -> std::io::Result<()> {
        self.0.remove(name)
    }

    fn list(&self) -> std::io::Result<Vec<String>> {
        self.0.list()
    }

    fn sync_folder(&self) -> std::io::Result<()> {
        self.0.sync_folder()
    }

    fn map(&self, name: &str) -> std::io::Result<bytes::Bytes> {
        self.0.map(name)
    }
}

#[test]
fn a_small_file_whose_replacement_was_refused_reads_as_before() {
    let disk = MemoryDisk::new(1);
    for before in [None, Some(b"old".to_vec())] {
        before.iter().for_each(|bytes| replace_file(&disk, "list", bytes).unwrap());
        assert!(replace_file(&Unsure(disk.clone()), "list", b"new").is_err());
        assert_eq!(read_file(&disk, "list").unwrap(), before);
    }
}
