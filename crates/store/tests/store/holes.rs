//! Wide damage in a plant's log is refilled in place.

use crate::fixtures::*;
use std::ops::Range;

const PACKS: usize = 240;

fn try_open(disk: &MemoryDisk) -> Result<Store> {
    Store::open(Arc::new(disk.clone()), Options { file_bytes: 30_000, ..options() })
}

/// Ticks of three plants, some of which share a batch, and perhaps a memo among them. Also gives each tick's position.
fn scene(memo_after: Option<usize>) -> (MemoryDisk, Vec<Pack>, Vec<u64>) {
    let (disk, mut plants, mut rng) = (MemoryDisk::new(1), [1, 2, 3].map(plant), fastrand::Rng::with_seed(1));
    let (store, mut packs) = (try_open(&disk).unwrap(), Vec::new());
    for plant in &mut plants {
        packs.push(plant.seal([]));
        admit(&store, packs.last().unwrap());
    }
    while packs.len() < PACKS {
        let mut writer = store.writer();
        for _ in 0..rng.usize(1..4) {
            let (plant, name) = (&mut plants[rng.usize(..3)], packs.len().to_string());
            packs.push(plant.seal([plant.order(&name, &name, &[], None, Vec::new())]));
            let suffix = store.verify_packs(packs.last(), Source::Peer).unwrap();
            assert_eq!(writer.add(&suffix).unwrap(), Outcome::Ready);
            (memo_after == Some(packs.len())).then(|| writer.memo(b"k", b"").unwrap());
        }
        writer.commit().unwrap();
    }
    settle(&store);
    let positions = store.snapshot().scan().map(|pack| pack.unwrap().0.0).collect();
    (disk, packs, positions)
}

fn lose(disk: &MemoryDisk, positions: Range<u64>) {
    disk.lose_parity();
    for (name, offset) in positions.map(|position| disk.locate("log", position)) {
        disk.lose(&name, offset as usize..offset as usize + 1, false);
    }
}

fn records(disk: &MemoryDisk) -> Vec<u8> {
    names(disk, "log.v").iter().flat_map(|name| records_in(disk, name)).collect()
}

/// Reads the log, and answers each request as a peer would. Returns how many there were.
fn refill(store: &Store, packs: &[Pack]) -> Result<usize> {
    let _ = store.snapshot().scan().count();
    for requests in 0.. {
        try_settle(store)?;
        let Some(pack @ (writer, last)) = store.damage().iter().find_map(|damage| damage.pack) else {
            return Ok(requests);
        };
        let numbers = last.number.0 - store.lost_before(pack)..=last.number.0;
        let is_asked = |it: &&Pack| it.seal().is_some_and(|it| it.writer == writer && numbers.contains(&it.number.0));
        assert_eq!(try_offer(store, packs.iter().filter(is_asked))?, Outcome::Known);
    }
    unreachable!()
}

#[test]
fn a_hole_gets_its_very_bytes_back_with_one_request_for_each_writer_and_no_cut() {
    let (sound, packs, positions) = scene(None);
    let whole = records(&{
        let disk = sound.snapshot();
        drop(try_open(&disk));
        disk
    });
    // Between them these begin and end in every part of a record, a commit and a mark, and some cross into another file.
    for shift in 0..60 {
        for size_bytes in [3, 20, 512, 40_000] {
            let (disk, start) = (sound.snapshot(), positions[20 + shift % 7] + 5 - shift as u64);
            let store = try_open(&disk).unwrap();
            lose(&disk, start..start + size_bytes);
            assert!(refill(&store, &packs).unwrap() <= 3);
            assert!(store.damage().is_empty() && !store.is_stuck(), "{size_bytes} bytes at {start}");
            drop(store);
            disk.power_loss();
            assert!(try_open(&disk).unwrap().recovery().replayed_bytes < 3000 && records(&disk) == whole);
            assert!(Loss::all(&disk).unwrap().is_empty());
        }
    }
}

#[test]
fn a_refilled_hole_has_its_parity_again() {
    let (disk, packs, positions) = scene(None);
    let store = try_open(&disk).unwrap();
    lose(&disk, positions[10]..positions[40]);
    refill(&store, &packs).unwrap();
    let (name, offset) = disk.locate("log", positions[20]);
    disk.lose(&name, offset as usize..offset as usize + 4096, false);
    assert_eq!(store.snapshot().scan().map(Result::unwrap).count(), packs.len());
}

#[test]
fn a_crash_at_any_operation_of_a_refill_leaves_a_hole_that_is_refilled() {
    let (damaged, packs, positions) = scene(None);
    lose(&damaged, positions[50]..positions[62]);
    for operations in 0.. {
        let disk = damaged.snapshot();
        let store = try_open(&disk).unwrap();
        disk.fail_after(operations);
        let has_finished = refill(&store, &packs).is_ok() && store.snapshot().scan().all(|pack| pack.is_ok());
        drop(store);
        disk.power_loss();
        let store = try_open(&disk).unwrap();
        // A crash may leave several holes, and a scan ends at the first.
        (0..12).for_each(|_| _ = refill(&store, &packs).unwrap());
        assert!(store.snapshot().scan().map(|pack| pack.unwrap().1).eq(packs.iter().map(Pack::bytes).cloned()));
        assert_eq!(store.recovery().cut_at, None);
        if has_finished {
            break;
        }
    }
}

#[test]
fn a_hole_that_had_more_than_sealed_packs_is_never_taken_for_whole() {
    for memo_after in 50..56 {
        let (disk, packs, positions) = scene(Some(memo_after));
        let store = try_open(&disk).unwrap();
        lose(&disk, positions[45]..positions[60]);
        (0..2).for_each(|_| _ = refill(&store, &packs).unwrap());
        assert!(store.damage().iter().any(|damage| damage.pack.is_none()));
        drop(store);
        assert!(try_open(&disk).unwrap().recovery().cut_at.is_some());
    }
}

/// A read that fails just before a mend may say so just after it, and the plant then finds that the copy did not help.
#[test]
fn a_pack_that_can_be_read_by_now_is_not_cut_out() {
    let (disk, _, positions) = scene(None);
    let store = try_open(&disk).unwrap();
    let flip = || disk.scribble("log", positions[50] + 20..positions[50] + 28);
    flip();
    assert!(store.snapshot().scan().any(|pack| pack.is_err()));
    settle(&store);
    flip();
    store.give_up_on(store.damage()[0].pack.unwrap());
    settle(&store);
    assert!(store.damage().is_empty() && !store.is_stuck());
}
