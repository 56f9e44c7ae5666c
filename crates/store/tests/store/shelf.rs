use crate::fixtures::*;
use std::io;
use std::sync::mpsc::{Sender, channel};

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

#[test]
fn damage_after_a_compaction_leaves_most_suffixes() {
    let (disk, store) = fresh();
    let suffixes = suffixes(&store, 150);
    suffixes.iter().for_each(|suffix| store.shelf().put(&[suffix]).unwrap());
    drop(store);
    scribble(&disk, "shelf", 100);
    let store = open(&disk);
    assert!(store.needs_maintenance() && try_settle(&store).is_ok());
    drop(store);
    let start = u64::from_str_radix(names(&disk, "shelf.")[0].rsplit('.').next().unwrap(), 16).unwrap();
    scribble(&disk, "shelf", start + 100);
    let left = ids(&open(&disk)).len();
    assert!((100..149).contains(&left), "{left} are left");
}

#[test]
fn a_compaction_that_does_not_fit_gives_its_room_back() {
    let (disk, store) = fresh();
    // Small ones share a file.
    let pack = |number| tablet(number).seal([tablet(number).patches("a", &[], 1)]);
    let suffixes = Vec::from_iter((0..500).map(|number| store.verify_packs([&pack(number)], Source::Peer).unwrap()));
    store.shelf().put(&[&suffixes[0]]).unwrap();
    store.shelf().put(&Vec::from_iter(&suffixes[1..])).unwrap();
    drop(store);
    scribble(&disk, "shelf", 100);
    let store = open(&disk);
    let (held, used_bytes) = (ids(&store), disk.used_bytes());
    let room_bytes = store.shelf().list().iter().map(|shelved| shelved.size_bytes).sum::<u64>() / 2;
    disk.set_capacity(Some(used_bytes + room_bytes));
    assert!(try_settle(&store).is_err());
    assert!(disk.used_bytes() < used_bytes + room_bytes / 4, "it keeps a part of its copy");
    disk.set_capacity(None);
    assert!(try_settle(&store).is_ok() && !store.needs_maintenance());
    assert_eq!(ids(&store), held);
}

/// Holds up the first thread named "reader" that opens a file of the shelf, for as long as a compaction could take.
struct SlowToOpen(MemoryDisk, std::sync::Mutex<Option<Sender<()>>>);

impl Disk for SlowToOpen {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let file = self.0.open(name);
        let is_reader = std::thread::current().name() == Some("reader");
        let opened = self.1.lock().unwrap().take_if(|_| is_reader);
        if let Some(opened) = opened {
            opened.send(()).unwrap();
            std::thread::sleep(std::time::Duration::from_millis(300));
        }
        file
    }
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.0.create(name)
    }
    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }
    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }
    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }
    fn sync_folder(&self) -> io::Result<()> {
        self.0.sync_folder()
    }
    fn map(&self, name: &str) -> io::Result<bytes::Bytes> {
        self.0.map(name)
    }
}

#[test]
fn a_reader_does_not_bring_back_a_file_that_a_compaction_drops() {
    let (opened, is_open) = channel();
    let store = Store::open(Arc::new(SlowToOpen(MemoryDisk::new(1), Some(opened).into())), options()).unwrap();
    // More files than stay open.
    let suffixes = suffixes(&store, 150);
    let all = Vec::from_iter(suffixes.iter().map(Verified::id));
    let put_all = || suffixes.iter().for_each(|suffix| store.shelf().put(&[suffix]).unwrap());
    let remove_all = || store.shelf().remove(&all).and_then(|()| try_settle(&store));
    put_all();
    std::thread::scope(|scope| {
        let read = || store.shelf().load(all[1]).unwrap();
        std::thread::Builder::new().name("reader".into()).spawn_scoped(scope, read).unwrap();
        is_open.recv().unwrap();
        remove_all().unwrap();
    });
    put_all();
    remove_all().unwrap();
}
