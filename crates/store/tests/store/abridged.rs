//! Small ticks are logged abridged, and a dictionary that thousands of them need is no new way to lose them.

use crate::fixtures::*;
use std::ops::Range;

const DICTIONARY_RECORD_BYTES: u64 = 4 + 4 * 8200;

fn open(disk: &MemoryDisk) -> Result<Store> {
    Store::open(Arc::new(disk.clone()), Options { first_dictionary_packs: 6, checkpoint_bytes: 1, ..options() })
}

/// Two plants take turns, each order in a lane of its own.
fn ticks(count: usize) -> Vec<Pack> {
    let mut plants = [plant(1), plant(2)];
    let tick = |number: usize| {
        let plant = &mut plants[number % 2];
        plant.seal([plant.order(&format!("co-{number}"), &format!("part-{number}"), &[], None, Vec::new())])
    };
    (0..count).map(tick).collect()
}

fn check(store: &Store, ticks: &[Pack]) -> Result<()> {
    let held = store.snapshot();
    for (number, tick) in ticks.iter().enumerate() {
        assert_eq!(lane(&held, &format!("part-{number}"))?, [tick.items()?.pop().unwrap().run().unwrap().last()]);
        assert_eq!(held.pack(tick.seal().unwrap().writer, tip(tick))?.unwrap().bytes, tick.bytes());
    }
    assert_eq!(held.scan().collect::<Result<Vec<_>>>()?.len(), ticks.len());
    Ok(())
}

struct Scene {
    disk: MemoryDisk,
    ticks: Vec<Pack>,
    records: Vec<Range<u64>>,
}

/// The first dictionary follows tick 5, and the second tick 29.
fn scene() -> Scene {
    let (disk, ticks) = (MemoryDisk::new(1), ticks(40));
    let store = open(&disk).unwrap();
    let admit = |tick| {
        let (_, commit) = store.admit(&store.verify_packs([tick], Source::Peer).unwrap()).unwrap();
        settle(&store);
        commit.suffixes[0].range.start.0..commit.suffixes[0].range.end.0
    };
    let records = ticks.iter().map(admit).collect();
    Scene { disk, ticks, records }
}

fn without_index(disk: &MemoryDisk) -> MemoryDisk {
    let disk = disk.snapshot();
    names(&disk, "index.").iter().for_each(|name| disk.remove(name).unwrap());
    disk
}

#[test]
fn ticks_take_less_room_and_read_back_as_they_came() {
    let Scene { disk, ticks, records } = scene();
    for (tick, record) in ticks.iter().zip(&records).skip(6) {
        assert!(record.end - record.start + 80 < tick.bytes().len() as u64);
    }
    for disk in [without_index(&disk), disk] {
        check(&open(&disk).unwrap(), &ticks).unwrap();
    }
}

#[test]
fn so_do_those_of_a_suffix_that_is_staged() {
    let (disk, ticks) = (MemoryDisk::new(1), ticks(100));
    let store = open(&disk).unwrap();
    assert_eq!(offer(&store, &ticks[..20]), Outcome::Ready);
    let before_bytes = store.snapshot().log_bytes();
    assert_eq!(offer(&store, &ticks[20..]), Outcome::Ready);
    assert_eq!(names(&disk, "log.v").len(), 3);
    let raw_bytes: u64 = ticks[20..].iter().map(|tick| tick.bytes().len() as u64).sum();
    assert!(store.snapshot().log_bytes() - before_bytes - DICTIONARY_RECORD_BYTES < raw_bytes * 3 / 4);
    check(&store, &ticks).unwrap();
    check(&open(&without_index(&disk)).unwrap(), &ticks).unwrap();
}

#[test]
fn a_lost_sector_of_a_dictionary_is_written_again_from_its_twin() {
    let scene = scene();
    let (name, start) = (&names(&scene.disk, "log.v")[0], scene.records[5].end);
    // Any start cuts off the zeros after the last record.
    let undamaged = scene.disk.snapshot();
    open(&undamaged).unwrap();
    for offset in [0, 4100, 7000, 15_000, 20_000, DICTIONARY_RECORD_BYTES - 4096] {
        for disk in [without_index(&scene.disk), scene.disk.snapshot()] {
            disk.open(name).unwrap().write_at(start + offset, &[0x5a; 4096]).unwrap();
            let store = open(&disk).unwrap();
            assert_eq!(store.recovery().cut_at, None);
            check(&store, &scene.ticks).unwrap();
            // A repair may also bring a spare slot of the head up to date.
            let records = |disk: &MemoryDisk| disk.map(name).unwrap().slice(records_offset(name) as usize..);
            assert!(records(&disk) == records(&undamaged));
        }
    }
}

#[test]
fn a_flipped_bit_in_each_copy_of_a_dictionary_is_repaired() {
    let Scene { disk, ticks, records } = scene();
    [100, 100 + 2 * 8200]
        .iter()
        .for_each(|offset| disk.flip_bit(&names(&disk, "log.v")[0], 8 * (records[5].end + offset)));
    check(&open(&disk).unwrap(), &ticks).unwrap();
}

/// A start that reads the whole log meets the record before it knows it for a dictionary.
#[test]
fn a_dictionary_with_one_copy_lost_and_a_flipped_bit_in_the_other_is_repaired() {
    let Scene { disk, ticks, records } = scene();
    for lost in [0, 100] {
        let disk = without_index(&disk);
        scribble(&disk, "log", records[5].end + lost);
        disk.flip_bit(&names(&disk, "log.v")[0], 8 * (records[5].end + 100 + 2 * 8200));
        let store = open(&disk).unwrap();
        assert_eq!(store.recovery().cut_at, None);
        check(&store, &ticks).unwrap();
    }
}

#[test]
fn a_damaged_tick_is_mended_by_a_copy() {
    for victim in [6, 29, 30] {
        let Scene { disk, ticks, records } = scene();
        scribble(&disk, "log", records[victim].start);
        let store = open(&disk).unwrap();
        assert!(matches!(check(&store, &ticks), Err(Error::Damaged(Damage { pack: Some(_), .. }))));
        assert_eq!(offer(&store, [&ticks[victim]]), Outcome::Known);
        check(&store, &ticks).unwrap();
        check(&open(&without_index(&disk)).unwrap(), &ticks).unwrap();
    }
}

#[test]
fn the_ticks_of_a_dictionary_that_is_lost_twice_must_come_from_a_peer() {
    let Scene { disk, ticks, records } = scene();
    [100, 100 + 2 * 8200].iter().for_each(|offset| scribble(&disk, "log", records[5].end + offset));
    let store = open(&disk).unwrap();
    assert!(matches!(check(&store, &ticks), Err(Error::Damaged(_))));
    assert_eq!(offer(&store, &ticks), Outcome::Known);
    settle(&store);
    drop(store);

    let store = open(&disk).unwrap();
    assert!(store.recovery().cut_at.is_some());
    assert_eq!((store.snapshot().entries(), store.shelf().list().len(), names(&disk, "damaged-").len()), (12, 10, 1));
    ticks[6..].iter().for_each(|tick| admit(&store, tick));
    check(&store, &ticks).unwrap();
}

#[test]
fn a_failure_at_any_operation_around_a_new_dictionary_loses_no_acknowledged_tick() {
    let ticks = ticks(16);
    for operations in 0.. {
        let disk = MemoryDisk::new(operations);
        let store = open(&disk).unwrap();
        disk.fail_after(operations);
        let saved = ticks.iter().take_while(|tick| try_offer(&store, [*tick]).is_ok()).count();

        let crashed = disk.snapshot();
        crashed.power_loss();
        let recovered = open(&crashed).unwrap();
        let held = recovered.snapshot().entries() as usize / 2;
        assert!(held >= saved && recovered.recovery().cut_at.is_none());
        disk.heal();
        for (store, held) in [(recovered, held), (store, saved)] {
            ticks[held..].iter().for_each(|tick| admit(&store, tick));
            check(&store, &ticks).unwrap();
        }
        if saved == ticks.len() {
            break;
        }
    }
}
