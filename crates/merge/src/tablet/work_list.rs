//! The parts whose history a node fetches.

use super::joined;
use crate::Tablet;
use parking_lot::MutexGuard;
use std::collections::BTreeSet;
use std::sync::Arc;
use twinlaw_exchange::WorkList;
use twinlaw_history::cbor::Codec;
use twinlaw_history::limits;
use twinlaw_replica::replica::holding;
use twinlaw_replica::{Code, Error, Result};
use twinlaw_store::{Disk, Loss, read_file, replace_file};

const FILE: &str = "work-list";
/// An empty file, which is made once the list is durable. It tells a list that is lost from one that was never given.
const SIGN_FILE: &str = "work-list-given";
pub const WORK_LIST_PARTS_MAX: usize = 1_000_000;

/// A new tablet follows nothing, and so does one whose list is lost: it may still have patches to deliver.
pub(crate) fn read(disk: &dyn Disk) -> Result<WorkList> {
    let bytes = match read_file(disk, FILE) {
        Ok(None) if disk.open(SIGN_FILE).is_err() => None,
        Ok(None) | Err(twinlaw_store::Error::DamagedFile(_)) => {
            Loss::at("worklist", 0).record(disk)?;
            tracing::error!("the work list is lost, so this tablet follows nothing until it is given that again");
            // If this fails, the next start records the loss again.
            [SIGN_FILE, FILE].iter().for_each(|name| drop(disk.remove(name)));
            None
        }
        read => read?.inspect(|_| leave_sign(disk)),
    };
    let Some(bytes) = bytes else { return Ok(WorkList::Parts(BTreeSet::new())) };
    let parts = Option::<Vec<String>>::from_cbor(&bytes).map_err(|cause| Error::unreadable(FILE, cause))?;
    Ok(parts.map_or(WorkList::All, |parts| WorkList::Parts(parts.into_iter().collect())))
}

/// If that fails, the next start tries again.
fn leave_sign(disk: &dyn Disk) {
    let _ = disk.open(SIGN_FILE).or_else(|_| disk.sync_folder().and_then(|()| disk.create(SIGN_FILE)));
}

fn encode(list: &WorkList) -> Result<Vec<u8>> {
    let WorkList::Parts(parts) = list else { return Ok(None::<Vec<String>>.to_cbor()) };
    if parts.len() > WORK_LIST_PARTS_MAX {
        let detail = format!("a work list has at most {WORK_LIST_PARTS_MAX} parts: follow everything instead");
        return Err(Error::new(Code::TooLarge, detail));
    }
    if let Some(part) = parts.iter().find(|part| !(1..=limits::PART_BYTES).contains(&part.len())) {
        let detail = format!("a part's name has 1 to {} bytes, not {}", limits::PART_BYTES, part.len());
        return Err(Error::new(if part.is_empty() { Code::BadInput } else { Code::TooLarge }, detail));
    }
    Ok(Vec::from_iter(parts.iter().cloned()).to_cbor())
}

impl Tablet {
    /// Durably replaces the work list. Lanes that are no longer followed stay readable as they last stood, until
    /// the tablet needs their room.
    pub fn set_work_list(&self, list: WorkList) -> Result<()> {
        let tablet = self.state();
        let _turn = tablet.following.lock();
        if *self.work_list() == list {
            return Ok(());
        }
        self.prepare_budget_for(&list)?;
        if list == WorkList::All {
            self.expect_loose_heads()?;
        }
        let bytes = encode(&list)?;
        let grow = || {
            let before = self.joined();
            let waits = self.reader().withheld().map_or(true, |withheld| withheld.is_of_all_joined());
            let after = joined::after(before.clone(), &self.work_list(), &list, &self.store().snapshot(), waits);
            after.map(|after| (before, after))
        };
        let (mut before, mut joined) = grow()?;
        let served = || self.served().after(&self.work_list(), &list);
        joined::write(&*self.disk, &joined, &served())?;
        replace_file(&*self.disk, FILE, &bytes)?;
        leave_sign(&*self.disk);
        self.store().set_holding(holding(&list));
        let mut known = tablet.joined.lock();
        // A sync may have served the old list meanwhile, and has promised its parts to its caller.
        while known.as_ref().map(Arc::as_ptr) != before.as_ref().map(Arc::as_ptr) {
            let Ok(grown) = MutexGuard::unlocked(&mut known, grow) else { break };
            (before, joined) = grown;
        }
        let served = served();
        *tablet.served.lock() = served;
        (*known, *self.work_list.lock()) = (joined, Arc::new(list));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io;
    use std::sync::{OnceLock, Weak};
    use twinlaw_history::{Identity, Role, SecretKey};
    use twinlaw_replica::{Replica, Shared};
    use twinlaw_store::{File, MemoryDisk};

    /// A plant's answer for the list in memory comes whenever a new list is being written.
    struct Served(MemoryDisk, OnceLock<Weak<Replica>>);

    impl Disk for Served {
        fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
            self.0.open(name)
        }

        fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
            self.0.create(name)
        }

        fn rename(&self, from: &str, to: &str) -> io::Result<()> {
            let tablet = self.1.get().and_then(Weak::upgrade).filter(|_| to == FILE);
            tablet.as_deref().map(Tablet::cast).inspect(|tablet| _ = tablet.on_list_fetched(&tablet.followed()));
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
    fn a_reader_keeps_a_part_stale_that_a_plant_serves_meanwhile() {
        let tablet = tablet_on(Arc::new(MemoryDisk::new(1)));
        tablet.set_work_list(WorkList::Parts(["A".to_owned()].into())).unwrap();
        let reader = tablet.reader();
        assert!(tablet.on_served_by_plant(&tablet.followed()));
        assert_eq!(reader.withheld().unwrap().showing("A").unwrap(), twinlaw_replica::Showing::Stale);
        drop(reader);
        assert_eq!(tablet.showing("A").unwrap(), twinlaw_replica::Showing::Current);
    }

    fn tablet_on(disk: Arc<dyn Disk>) -> Shared<Tablet> {
        let root = Identity::found(SecretKey::from_seed([1; 32]));
        let identity = root.enrol_with_secret(SecretKey::from_seed([2; 32]), "tablet", Role::Tablet).unwrap();
        let options = twinlaw_replica::Options::new(&identity, 1);
        Shared::new(&Arc::new(Tablet::open(disk, identity, 1, options).unwrap())).unwrap()
    }

    #[test]
    fn a_part_that_is_served_while_the_next_list_is_written_stays_served() {
        let disk = Arc::new(Served(MemoryDisk::new(1), OnceLock::new()));
        let tablet = tablet_on(disk.clone());
        disk.1.set(Arc::downgrade(tablet.replica())).unwrap();
        for parts in [&["A"][..], &["A", "B"]] {
            tablet.set_work_list(WorkList::Parts(parts.iter().map(|it| it.to_string()).collect())).unwrap();
        }
        assert_eq!(Vec::from_iter(&tablet.joined().unwrap().settled), ["A"]);
    }
}
