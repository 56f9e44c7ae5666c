//! The records of a long gathering are written before it is admitted, and no fault in that may reach the log.

use crate::fixtures::*;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// A disk whose files can sync behind, as real ones do, and that has faults which come only once.
#[derive(Clone)]
struct Flaky {
    disk: MemoryDisk,
    /// The number of the sync behind that fails, and how many there have been.
    failing_sync: u64,
    syncs: Arc<AtomicU64>,
    /// Reads of temporary files give a wrong bit.
    garbles: bool,
}

struct FlakyFile(Arc<dyn File>, Flaky);

impl Disk for Flaky {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.disk.open(name)
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(FlakyFile(self.disk.create(name)?, self.clone())))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.disk.remove(name)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.disk.list()
    }

    fn sync_folder(&self) -> io::Result<()> {
        self.disk.sync_folder()
    }

    fn map(&self, name: &str) -> io::Result<bytes::Bytes> {
        self.disk.map(name)
    }
}

impl File for FlakyFile {
    fn size_bytes(&self) -> io::Result<u64> {
        self.0.size_bytes()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_at(offset, buffer)?;
        buffer.get_mut(100).into_iter().for_each(|byte| *byte ^= u8::from(self.1.garbles));
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write_at(offset, bytes)
    }

    fn truncate(&self, size_bytes: u64) -> io::Result<()> {
        self.0.truncate(size_bytes)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }

    fn sync_behind(self: Arc<Self>) -> Option<std::thread::JoinHandle<io::Result<()>>> {
        if self.1.syncs.fetch_add(1, Relaxed) == self.1.failing_sync {
            self.1.disk.fail_next_sync();
        }
        let result = self.sync();
        Some(std::thread::spawn(|| result))
    }
}

/// A tablet's enrolment and its runs with their proofs.
fn items() -> Vec<Item> {
    let ((_, plant), mut tablet) = (fresh(), tablet(1));
    let runs = Vec::from_iter((0..8).map(|part| tablet.patches(&part.to_string(), &[], 100)));
    admit(&plant, &tablet.seal(runs));
    let held = plant.snapshot();
    let proven = |part: &String| held.load_proven(part, &held.lane(part, START).unwrap()).unwrap();
    let runs = held.all_parts().unwrap().into_iter().flat_map(|part| proven(&part));
    let runs = runs.map(|(run, proof)| Item::Foreign { run, proof: proof.map(Box::new) });
    [Item::Enrolment(tablet.identity.enrolment().clone())].into_iter().chain(runs).collect()
}

/// An empty store on a disk that is `flaky`.
fn follower(flaky: impl FnOnce(&mut Flaky)) -> (MemoryDisk, Store) {
    let disk = fresh().0.snapshot();
    let mut wrapped = Flaky { disk: disk.clone(), failing_sync: u64::MAX, syncs: Arc::default(), garbles: false };
    flaky(&mut wrapped);
    (disk, Store::open(Arc::new(wrapped), Options { holding: Holding::WorkList, ..options() }).unwrap())
}

fn gather(store: &Store, items: &[Item]) -> Result<()> {
    let (held, mut gathering) = (store.snapshot(), Gathering::new(store));
    for item in items {
        gathering.add(&held, chunk(item, tablet(1).identity.enrolment(), false).check(&held, &Signers::new(0))?)?;
    }
    assert_eq!(store.admit(&gathering.finish()?.unwrap())?.0, Outcome::Ready);
    Ok(())
}

/// Whether a start after a power loss finds them all. It fails if it finds only some, or others.
fn survive(disk: &MemoryDisk, items: &[Item]) -> bool {
    let disk = disk.snapshot();
    disk.power_loss();
    let store = open(&disk);
    assert_eq!(store.recovery().cut_at, None);
    let packs = store.snapshot().scan().map(|pack| Pack::parse(pack.unwrap().1, root().fleet()).unwrap());
    let logged = Vec::from_iter(packs.flat_map(|pack| pack.items().unwrap()));
    assert!(logged.is_empty() || unsealed(logged.clone()).bytes() == unsealed(items.to_vec()).bytes());
    !logged.is_empty()
}

#[test]
fn a_gathering_is_all_or_nothing_wherever_the_disk_stops() {
    let items = items();
    for operations in 0.. {
        let (disk, store) = follower(|_| {});
        disk.fail_after(operations);
        let is_saved = gather(&store, &items).is_ok();
        assert!((0..4).all(|_| survive(&disk, &items) || !is_saved), "at operation {operations}");
        if is_saved {
            break;
        }
        disk.heal();
        gather(&store, &items).unwrap();
        assert!(survive(&disk, &items), "at operation {operations}");
    }
}

/// A later sync of that file succeeds, though some of its bytes will never reach the disk.
#[test]
fn records_whose_sync_behind_failed_are_written_again() {
    let items = items();
    for seed in 0..32 {
        let syncs = Arc::<AtomicU64>::default();
        let (disk, store) = follower(|it| (it.failing_sync, it.syncs) = (0, syncs.clone()));
        // Each of these moves the disk's random choices on.
        (0..seed).for_each(|_| drop(disk.snapshot()));
        gather(&store, &items).unwrap();
        assert!(syncs.load(Relaxed) > 0 && survive(&disk, &items));
    }
}

/// A spool's file has no checksums of its own.
#[test]
fn no_bytes_that_were_read_back_unchecked_are_logged() {
    let (items, (disk, store)) = (items(), follower(|it| it.garbles = true));
    gather(&store, &items).unwrap();
    assert!(survive(&disk, &items));
}
