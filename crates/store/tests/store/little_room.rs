//! Damage is cut out of a log that takes up most of its disk.

use crate::fixtures::*;
use std::collections::BTreeSet;

const ROOM_BYTES: u64 = 420_000;

fn open(disk: &MemoryDisk) -> Result<Store> {
    Store::open(Arc::new(disk.clone()), Options { first_dictionary_packs: 6, checkpoint_bytes: 160_000, ..options() })
}

fn photo(seed: u64) -> Pack {
    let mut rng = fastrand::Rng::with_seed(seed);
    unsealed([Item::Photo(Vec::from_iter((0..20_000).map(|_| rng.u8(..))).into())])
}

/// A shift that is damaged, and the other packs: first one that builds on it, and then photos and abridged ticks.
fn scene() -> (MemoryDisk, Store, Pack, Vec<Pack>) {
    let (disk, mut tablet, mut plant) = (MemoryDisk::new(1), tablet(1), plant(1));
    let store = open(&disk).unwrap();
    let [lost, next] = ["a", "b"].map(|part| {
        let run = tablet.patches(part, &[], 500);
        tablet.seal([run])
    });
    let mut packs = vec![next];
    for number in 0..40 {
        let tick = plant.seal([plant.order(&format!("co-{number}"), &format!("part-{number}"), &[], None, Vec::new())]);
        packs.extend([photo(number), tick]);
    }
    [&lost].into_iter().chain(&packs).for_each(|pack| admit(&store, pack));
    settle(&store);
    drop(store);
    scribble(&disk, "log", 500);
    disk.set_capacity(Some(disk.used_bytes() + ROOM_BYTES));
    let store = open(&disk).unwrap();
    assert!(store.snapshot().log_bytes() > 2 * ROOM_BYTES && lane(&store.snapshot(), "a").is_err());
    store.give_up_on(store.damage()[0].pack.unwrap());
    settle(&store);
    (disk, store, lost, packs)
}

fn assert_kept(store: &Store, packs: &[Pack]) {
    let mut kept = BTreeSet::from_iter(store.snapshot().scan().map(|pack| pack.unwrap().1));
    for shelved in store.shelf().list() {
        kept.extend(store.shelf().load(shelved.id).unwrap().unwrap().packs().map(Result::unwrap));
    }
    assert_eq!(packs.iter().position(|pack| !kept.contains(pack.bytes())), None);
}

#[test]
fn the_rest_of_the_log_is_admitted_again_with_no_room_for_a_copy_of_it() {
    let (disk, store, lost, packs) = scene();
    assert!(store.is_stuck());
    drop(store);
    let store = open(&disk).unwrap();
    assert_kept(&store, &packs);
    assert_eq!((store.snapshot().scan().count(), store.shelf().list().len()), (packs.len() - 1, 1));
    [&lost, &packs[0]].into_iter().for_each(|pack| admit(&store, pack));
}

#[test]
fn a_crash_at_any_step_of_that_loses_nothing_more() {
    let (damaged, store, _, packs) = scene();
    drop(store);
    let capacity_bytes = damaged.free_bytes().map(|free| free + damaged.used_bytes());
    for operations in (0..).step_by(61) {
        let disk = damaged.snapshot();
        disk.set_capacity(capacity_bytes);
        disk.fail_after(operations);
        let has_finished = open(&disk).is_ok();
        disk.power_loss();
        assert_kept(&open(&disk).unwrap(), &packs);
        if has_finished {
            break;
        }
    }
}

#[test]
fn a_pack_is_not_given_up_without_room_for_the_large_shifts_that_would_wait_for_it() {
    let (disk, mut tablet) = (MemoryDisk::new(1), tablet(1));
    let store = open(&disk).unwrap();
    while store.snapshot().log_bytes() < 2 * ROOM_BYTES {
        let run = tablet.patches(&store.snapshot().log_bytes().to_string(), &[], 3000);
        admit(&store, &tablet.seal([run]));
    }
    settle(&store);
    drop(store);
    scribble(&disk, "log", 500);
    disk.set_capacity(Some(disk.used_bytes() + ROOM_BYTES));
    let store = open(&disk).unwrap();
    assert!(store.snapshot().scan().any(|pack| pack.is_err()));
    store.give_up_on(store.damage()[0].pack.unwrap());
    settle(&store);
    assert!(!store.is_stuck());
}
