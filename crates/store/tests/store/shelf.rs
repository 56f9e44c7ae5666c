use crate::fixtures::*;

/// Alternately small and large.
fn suffixes(store: &Store, count: u16) -> Vec<Verified> {
    let pack = |number| tablet(number).seal([tablet(number).patches("a", &[], 1 + usize::from(number % 2) * 600)]);
    (0..count).map(|number| store.verify_packs([&pack(number)], Source::Peer).unwrap()).collect()
}

fn ids(store: &Store) -> Vec<Hash> {
    let ids: Vec<Hash> = store.shelf().list().iter().map(|shelved| shelved.id).collect();
    for &id in &ids {
        assert_eq!(store.verify(store.shelf().load(id).unwrap().unwrap(), Source::Peer).unwrap().id(), id);
    }
    ids
}

#[test]
fn putting_removing_and_compacting_are_each_atomic() {
    let suffixes = suffixes(&fresh().1, 12);
    let all: Vec<Hash> = suffixes.iter().map(Verified::id).collect();
    for operations in 0.. {
        let disk = MemoryDisk::new(operations);
        let store = open(&disk);
        disk.fail_after(operations);
        let put = store.shelf().put(&suffixes.iter().collect::<Vec<_>>()).is_ok();
        let removed = put && store.shelf().remove(&all[2..]).is_ok();
        let finished = removed && store.needs_maintenance() && try_settle(&store).is_ok();
        drop(store);
        disk.power_loss();
        let store = open(&disk);
        let held = ids(&store);
        assert!((held.is_empty() && !put) || (held == all && !removed) || (held == all[..2] && put));
        if finished {
            assert!(bytes_without_parity(&disk) < 2 * store.shelf().size_bytes());
            assert_eq!(store.snapshot().entries(), 0);
            break;
        }
    }
}

#[test]
fn the_shelf_has_a_limit_and_holds_each_suffix_once() {
    let store = Store::open(Arc::new(MemoryDisk::new(1)), Options { shelf_bytes: 2000, ..options() }).unwrap();
    let suffixes = suffixes(&store, 2);
    (0..9).for_each(|_| store.shelf().put(&[&suffixes[0]]).unwrap());
    assert!(matches!(store.shelf().put(&[&suffixes[1]]), Err(Error::Limit { .. })));
    assert_eq!(ids(&store), [suffixes[0].id()]);
}

#[test]
fn a_damaged_suffix_does_not_take_the_others_with_it() {
    for restart in [false, true] {
        let (disk, mut store) = fresh();
        let suffixes = suffixes(&fresh().1, 3);
        suffixes.iter().for_each(|suffix| store.shelf().put(&[suffix]).unwrap());
        scribble(&disk, "shelf", 100);
        if restart {
            drop(store);
            store = open(&disk);
        } else {
            assert!(matches!(store.shelf().load(suffixes[0].id()), Err(Error::DamagedFile(_))));
        }
        assert_eq!(ids(&store), [suffixes[1].id(), suffixes[2].id()]);
        store.shelf().put(&[&suffixes[0]]).unwrap();
        assert_eq!(ids(&store).len(), 3);
    }
}
