//! Many ticks at once: each has its own outcome, and together they cost the disk no more than one does.

use crate::fixtures::*;

/// A store that knows three plants, and their later ticks, each of which builds on the one before.
fn scene(count: usize) -> (MemoryDisk, Store, Vec<Vec<u8>>) {
    let (disk, mut plants) = (MemoryDisk::new(1), [1, 2, 3].map(plant));
    let store = Store::open(Arc::new(disk.clone()), Options::plant(root().fleet(), 7)).unwrap();
    plants.iter_mut().for_each(|plant| admit(&store, &plant.seal([])));
    let mut head = None;
    let tick = |index: usize| {
        let (plant, mut suffix) = (&mut plants[index % 3], Vec::new());
        let run = plant.order(&format!("key-{index}"), "rotor", head.as_slice(), None, Vec::new());
        head = Some(run.last());
        plant.seal([run]).append_to(&mut suffix);
        suffix
    };
    (disk, store, (0..count).map(tick).collect())
}

fn verify_all(store: &Store, suffixes: Vec<Vec<u8>>) -> Vec<Result<Verified>> {
    store.verify_all(suffixes.into_iter().map(|bytes| Arc::new(bytes.into())).collect())
}

#[test]
fn ticks_in_any_order_are_logged_in_a_causal_one_with_one_write() {
    let (disk, store, ticks) = scene(200);
    let ticks: Vec<_> = verify_all(&store, ticks).into_iter().map(Result::unwrap).collect();
    let mut numbers = Vec::from_iter((0..200).filter(|number| *number != 150));
    fastrand::Rng::with_seed(1).shuffle(&mut numbers);
    let before = disk.operations();
    let mut batch = store.batch(&Vec::from_iter(numbers.iter().map(|number| &ticks[*number]))).unwrap();
    assert_eq!(disk.operations(), before);
    assert!(batch.added.iter().map(|index| numbers[*index]).eq(0..150));
    for (number, outcome) in numbers.iter().zip(&batch.outcomes) {
        assert_eq!(matches!(outcome, Outcome::Deferred(_)), *number > 150);
    }
    let commit = batch.writer.commit().unwrap();
    // The records, their commit, eight slots, two notes and two syncs.
    assert!(disk.operations() - before <= 14);
    for (admitted, tick) in commit.suffixes.iter().zip(&ticks) {
        let logged = commit.snapshot.packs_between(admitted.range.clone()).map(|pack| pack.unwrap().1);
        assert!(logged.eq([tick.pack_bytes(0).unwrap()]) && admitted.new_entries == 2);
    }
    assert_eq!(lane(&commit.snapshot, "rotor").unwrap().len(), 150);
}

/// After the first hundred, each plant's signatures are checked from its table.
#[test]
fn a_tick_with_any_bit_changed_is_refused_among_good_ones() {
    let (_, store, mut ticks) = scene(900);
    for (index, tick) in ticks.iter_mut().enumerate().filter(|(index, _)| index % 2 == 1) {
        let at = 4 + (index / 2) % (tick.len() - 4);
        tick[at] ^= 1 << (index / 2 % 8);
    }
    for (index, verified) in verify_all(&store, ticks).into_iter().enumerate() {
        assert_eq!(verified.is_ok(), index % 2 == 0, "tick {index}");
    }
}

#[test]
fn in_a_long_log_a_busy_fleets_batches_mostly_overwrite_zeros_that_are_no_torn_tail() {
    let (disk, store, _) = scene(0);
    (0..60).for_each(|key| try_log_memo(&store, key, 1 << 20).unwrap());
    let file_bytes = |key| {
        try_log_memo(&store, key, 60_000).unwrap();
        records_in(&disk, &names(&disk, "log.v")[0]).len() as u64
    };
    let sizes = std::collections::BTreeSet::from_iter((60..110).map(file_bytes));
    assert!(sizes.len() < 12, "{} of 50 syncs lengthened the file", sizes.len());
    assert!(sizes.last() > Some(&(store.snapshot().log_bytes() + (128 << 10))), "there are few zeros to mistake");
    drop(store);
    disk.power_loss();
    let store = Store::open(Arc::new(disk), Options::plant(root().fleet(), 7)).unwrap();
    assert!(store.recovery().torn_bytes == 0 && has_memo(&store, 109));
}

#[test]
fn no_zeros_are_written_ahead_for_shifts_to_overwrite() {
    let (disk, store, ticks) = scene(9);
    for (tick, number) in verify_all(&store, ticks).into_iter().zip(0..) {
        let mut tablet = tablet(number).noisy();
        let runs: Vec<_> = (0..200).map(|part| tablet.patches(&format!("{number}-{part}"), &[], 125)).collect();
        admit(&store, &tablet.seal(runs));
        store.admit(&tick.unwrap()).unwrap();
        let ahead_bytes = records_in(&disk, &names(&disk, "log.v")[0]).len() as u64 - store.snapshot().log_bytes();
        assert!(number < 2 || ahead_bytes < 100, "{ahead_bytes} after shift {number}");
    }
}
