//! Files are bounded, do not change once they are closed, and can be dropped.

use crate::fixtures::*;
use bytes::Bytes;
use std::collections::BTreeMap;

const FILE_BYTES: u64 = 50_000;

fn try_open(disk: &MemoryDisk, file_bytes: u64) -> Result<Store> {
    Store::open(Arc::new(disk.clone()), Options { file_bytes, first_dictionary_packs: 4, ..options() })
}

fn tick(plant: &mut Author, number: usize) -> Pack {
    plant.seal([plant.order(&format!("co-{number}"), &format!("part-{number}"), &[], None, Vec::new())])
}

/// Small ticks, with memo 0 early on and memo 1 both early and late.
fn scene(file_bytes: u64) -> (MemoryDisk, Store, Vec<Pack>) {
    let (disk, mut plant) = (MemoryDisk::new(1), plant(1));
    let (store, ticks) =
        (try_open(&disk, file_bytes).unwrap(), Vec::from_iter((0..120).map(|it| tick(&mut plant, it))));
    [0, 1].into_iter().for_each(|key| try_log_memo(&store, key, 10).unwrap());
    for (number, tick) in ticks.iter().enumerate() {
        admit(&store, tick);
        if number % 30 == 29 {
            store.close().unwrap();
        }
    }
    try_log_memo(&store, 1, 20).unwrap();
    try_log_memo(&store, 2, 3000).unwrap();
    settle(&store);
    (disk, store, ticks)
}

#[test]
fn a_file_ends_within_a_batch_of_its_bound_and_is_not_written_again() {
    for has_heads in [false, true] {
        let (disk, mut closed) = (MemoryDisk::new(1), BTreeMap::new());
        let open = || Store::open(Arc::new(disk.clone()), Options { file_bytes: FILE_BYTES, has_heads, ..options() });
        for life in 0..10 {
            let store = open().unwrap();
            for key in 10 * life..10 * life + 10 {
                try_log_memo(&store, key, 7000).unwrap();
                for name in names(&disk, "log.v").into_iter().rev().skip(1) {
                    let bytes = disk.map(&name).unwrap();
                    assert!((FILE_BYTES..FILE_BYTES + 7100).contains(&(records_in(&disk, &name).len() as u64)));
                    assert!(*closed.entry(name).or_insert(bytes.clone()) == bytes);
                }
            }
        }
        let starts = Vec::from_iter(closed.keys().map(|name| u64::from_str_radix(&name[7..], 16).unwrap()));
        assert!(starts.len() > 10 && open().unwrap().closed().iter().map(|stretch| stretch.start.0).eq(starts));
    }
}

/// The store has what is above its floor, and says so of what is below.
fn check(store: &Store, ticks: &[Pack], floors: [LogPosition; 2]) -> bool {
    let (held, (floor, value)) = (store.snapshot(), store.floor());
    let is_dropped = floor == floors[1];
    assert_eq!((floor, &value[..]), if is_dropped { (floors[1], &b"era"[..]) } else { (floors[0], &b""[..]) });
    for (number, tick) in ticks.iter().enumerate() {
        match held.pack(tick.seal().unwrap().writer, tip(tick)) {
            Err(Error::BelowFloor(_)) => assert!(is_dropped && number < 60),
            found => assert!(found.unwrap().unwrap().bytes == tick.bytes()),
        }
    }
    let sizes = [0usize, 1].map(|key| held.memo(&key.to_le_bytes()).unwrap().unwrap().len());
    assert_eq!((sizes, store.damage(), store.recovery().cut_at), ([10, 20], vec![], None));
    is_dropped
}

#[test]
fn a_crash_at_any_operation_of_a_drop_leaves_the_old_floor_or_the_new_with_every_memo_and_dictionary() {
    // Only the larger files get the dictionary again.
    for file_bytes in [900_000, 1 << 20] {
        let (sound, store, ticks) = scene(file_bytes);
        let floors = [START, store.closed()[1].end];
        let last = store.snapshot().scan().map(|pack| pack.unwrap().0.0).skip(118).collect::<Vec<_>>();
        assert!(last[1] - last[0] < ticks[118].bytes().len() as u64, "ticks are abridged after each close");
        for operations in 0.. {
            let disk = sound.snapshot();
            let store = try_open(&disk, file_bytes).unwrap();
            disk.fail_after(operations);
            let has_finished = store.drop_below(floors[1], Bytes::from_static(b"era")).is_ok_and(|it| it);
            check(&store, &ticks, floors);
            drop(store);
            disk.power_loss();
            let store = try_open(&disk, file_bytes).unwrap();
            let is_dropped = check(&store, &ticks, floors);
            assert_eq!(store.snapshot().pack(plant(1).id(), tip(&ticks[59])).is_err(), is_dropped);
            assert_eq!(names(&disk, "log.v").len(), if is_dropped { 3 } else { 5 });
            if has_finished {
                assert!(is_dropped && store.closed()[0].start == floors[1]);
                break;
            }
        }
    }
}

#[test]
fn a_tick_that_was_prepared_before_a_close_does_not_need_an_earlier_dictionary() {
    let (disk, mut plant) = (MemoryDisk::new(1), plant(1));
    let store = try_open(&disk, 1 << 20).unwrap();
    (0..10).for_each(|number| admit(&store, &tick(&mut plant, number)));
    let late = tick(&mut plant, 10);
    let prepared = store.prepare(&store.verify_packs([&late], Source::Peer).unwrap()).unwrap();
    let floor = store.close().unwrap();
    let mut writer = store.writer();
    writer.add_prepared(prepared).and_then(|_| writer.commit()).unwrap();
    drop(writer);
    settle(&store);
    assert!(store.drop_below(floor, Bytes::new()).unwrap());
    drop(store);
    let held = try_open(&disk, 1 << 20).unwrap().snapshot();
    assert_eq!(held.pack(plant.id(), tip(&late)).unwrap().unwrap().bytes, late.bytes());
}

#[test]
fn nothing_is_dropped_within_a_stretch_or_beyond_the_checkpoint() {
    let (disk, store, _) = scene(1 << 20);
    try_log_memo(&store, 3, 10).unwrap();
    let (within, beyond) = (LogPosition(store.closed()[0].end.0 + 8), store.close().unwrap());
    assert!([within, beyond].into_iter().all(|floor| !store.drop_below(floor, Bytes::new()).unwrap()));
    assert_eq!((store.floor().0, names(&disk, "log.v").len()), (START, 6));
}

#[test]
fn a_copy_has_the_floor_and_the_stretches() {
    let (_, store, _) = scene(1 << 20);
    let (whole, dropped) = (MemoryDisk::new(1), MemoryDisk::new(1));
    store.snapshot().copy_to(&whole).unwrap();
    assert_eq!(open(&whole).closed(), store.closed());
    assert!(store.drop_below(store.closed()[1].end, Bytes::new()).unwrap());
    store.snapshot().copy_to(&dropped).unwrap();
    // Nothing there stands for what was dropped, so it must not pass for a whole history.
    assert!(matches!(try_open(&dropped, 1 << 20), Err(Error::BelowFloor(_))));
}

#[test]
fn a_shelf_that_has_lost_its_first_or_last_file_says_so() {
    let sound = MemoryDisk::new(1);
    let store = try_open(&sound, 100).unwrap();
    for number in 0..3 {
        let pack = tablet(number).seal([tablet(number).patches("a", &[], 1)]);
        store.shelf().put(&[&store.verify_packs([&pack], Source::Peer).unwrap()]).unwrap();
    }
    assert_eq!(names(&sound, "shelf.").len(), 3);
    for name in names(&sound, "shelf.") {
        let disk = sound.snapshot();
        disk.remove(&name).unwrap();
        let store = open(&disk);
        assert_eq!((store.shelf().list().len(), Loss::all(&disk).unwrap().len()), (2, 1), "{name}");
        assert!(store.losses_found() > 0);
    }
}

#[test]
fn a_batch_that_goes_on_in_a_new_file_is_durable_in_both() {
    let pack = tablet(1).seal([tablet(1).patches("a", &[], 3000)]);
    for seed in 0..20 {
        let disk = MemoryDisk::new(seed);
        let store = Store::open(Arc::new(disk.clone()), Options { has_heads: seed < 10, ..options() }).unwrap();
        let mut writer = store.writer();
        writer.memo(&0usize.to_le_bytes(), &[1; 900]).unwrap();
        writer.add(&store.verify_packs([&pack], Source::Peer).unwrap()).and_then(|_| writer.commit()).unwrap();
        drop(writer);
        drop(store);
        disk.power_loss();
        // Parity could hide a missing sync.
        disk.lose_parity();
        let store = open(&disk);
        assert!(names(&disk, "log.v").len() >= 2 && has_memo(&store, 0) && store.snapshot().entries() == 3000);
    }
}

/// A new file lacks even its mark if the disk had no room for that.
#[test]
fn a_staged_shift_is_read_where_it_lies_whatever_a_start_could_not_write() {
    let (disk, store) = fresh();
    admit(&store, &tick(&mut plant(1), 0));
    store.close().unwrap();
    drop(store);
    let mut tablet = tablet(1);
    let runs = Vec::from_iter((0..40).map(|part| tablet.patches(&format!("shift-{part}"), &[], 100)));
    let (last, shift) = (runs[0].last(), tablet.seal(runs));
    let mut starts = 0;
    for operations in 0..60 {
        let disk = disk.snapshot();
        disk.fail_after(operations);
        let Ok(store) = Store::open(Arc::new(disk.clone()), options()) else { continue };
        disk.heal();
        admit(&store, &shift);
        assert_eq!(lane(&store.snapshot(), "shift-0").unwrap(), [last], "after {operations} operations");
        starts += 1;
    }
    assert!(starts > 0);
}
