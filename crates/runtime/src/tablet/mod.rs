//! The merge runtime: a tablet saves patches in its journal, and seals them into packs for an exchange.

mod ages;
mod birth;
mod brief;
pub(crate) mod budget;
mod desk;
mod group;
mod joined;
mod journal;
mod keys;
mod load;
mod moving;
mod pieces;
mod record;
mod recover;
mod report;
mod rescue;
mod reserve;
mod seal;
mod served;
mod stage;
pub(crate) mod turns;
mod unproved;
mod unsealed;
mod unsent;
pub(crate) mod withheld;
mod work;
pub(crate) mod work_list;

pub use load::{Load, Loaded, Mode, RawFile};
pub use record::{RECORD_BYTES_MAX, Recorded};
pub use work::{Work, WorkPage, WorkQuery};
pub use work_list::WORK_LIST_PARTS_MAX;

pub(crate) use brief::Brief;
pub(crate) use journal::Journal;
pub(crate) use load::bears_on_loads;
pub(crate) use rescue::rescue;
pub(crate) use unsealed::UnsealedLane;

use crate::{Code, Error, Replica, Result};
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use twinlaw_history::Identity;
use twinlaw_store::{Disk, Loss, Store};

/// Other programs free less than this all the time.
const GAINED_BYTES_MIN: u64 = 1 << 20;

/// What a tablet has and a plant does not.
pub(crate) struct Tablet {
    pub journal: Mutex<Journal>,
    /// What this start had to change in the journal, or could not rescue.
    changes: Vec<String>,
    /// Whether the journal's file may have a batch that was refused. It is read without the journal's lock.
    has_refused_batch: Arc<AtomicBool>,
    /// The disk's free bytes just after the latest write, if that found no room.
    full_at_bytes: Mutex<Option<u64>>,
    calls: group::Group<record::Call, Result<Recorded>>,
    /// Its lock is taken before the journal's.
    backlog: Mutex<unsent::Backlog>,
    ages: Mutex<ages::Ages>,
    budget: budget::Budget,
    connected: AtomicBool,
    /// Changed under the journal's lock, and read without it.
    needs_seal: AtomicBool,
    /// Likewise. All that needs a seal was recorded since this start, and is known to pass.
    has_only_passes: AtomicBool,
    /// Likewise. The journal may be worth sealing early, and no rest has tried that since it was last written to.
    is_unrested: AtomicBool,
    /// Held while the work list is written, so that its readers need not wait for the disk.
    following: Mutex<()>,
    /// Its lock is held while the list in memory is replaced.
    joined: Mutex<joined::Joined>,
    /// It changes only under that lock.
    served: Mutex<served::Served>,
    turns: Mutex<turns::Turns>,
}

/// What a tablet does with its shelf, before it reads its journal.
pub(crate) type Rescue = fn(&Store, &Identity) -> Result<()>;

impl Tablet {
    pub fn open(
        disk: Arc<dyn Disk>,
        identity: &Identity,
        store: &Store,
        list: &crate::WorkList,
        rescue: Rescue,
    ) -> Result<Tablet> {
        // A tablet that cannot start cannot deliver the rest.
        let unrescued = match rescue(store, identity) {
            Err(error) if error.kind() == Code::DiskFull => Some(rescue::NO_ROOM.to_owned()),
            rescued => rescued.map(|()| None)?,
        };
        // The causes of a patch may be among what has not been rescued yet.
        let (journal, mut changes) = Journal::open(disk.clone(), identity, store, unrescued.is_none())?;
        let snapshot = store.snapshot();
        let (joined, served) = joined::read(&*disk, &snapshot, list);
        // With no loss, the shelf has only whole shifts of another life, which travel from there.
        let is_cut = Loss::all(&*disk)?.iter().any(|loss| loss.place() == "log");
        changes.extend(unrescued.filter(|_| is_cut));
        Ok(Tablet {
            // If the store cannot tell, sealing will report why.
            needs_seal: AtomicBool::new(seal::has_work(&journal, identity.id(), &snapshot).unwrap_or(true)),
            has_only_passes: AtomicBool::new(false),
            is_unrested: AtomicBool::new(!journal.unsealed.is_empty()),
            has_refused_batch: journal.file.has_refused_batch(),
            journal: Mutex::new(journal),
            changes,
            full_at_bytes: Mutex::default(),
            calls: group::Group::new(),
            backlog: Mutex::default(),
            ages: Mutex::default(),
            budget: Default::default(),
            connected: AtomicBool::new(false),
            following: Mutex::default(),
            joined: Mutex::new(joined),
            served: Mutex::new(served),
            turns: Mutex::default(),
        })
    }

    pub fn has_refused_batch(&self) -> bool {
        self.has_refused_batch.load(Ordering::Relaxed)
    }

    /// Unless it `may_wait`, it passes over a journal that is in use.
    pub fn look_for_cut(&self, may_wait: bool) -> Result<()> {
        let journal = if may_wait { Some(self.journal.lock()) } else { self.journal.try_lock() };
        journal.map_or(Ok(()), |mut journal| journal.look_for_cut())
    }

    pub fn undo_refused(&self) -> twinlaw_store::Result<()> {
        if self.has_refused_batch() { self.journal.lock().file.undo_refused() } else { Ok(()) }
    }
}

impl Replica {
    fn tablet(&self, refusal: &str) -> Result<&Tablet> {
        self.tablet.as_ref().ok_or_else(|| Error::new(Code::WrongRole, refusal))
    }

    /// Says that the caller seals and sends what is recorded, so that `record` need not seal at its size limit.
    pub fn set_connected(&self, connected: bool) {
        if let Some(tablet) = &self.tablet {
            tablet.connected.store(connected, Ordering::Relaxed);
        }
    }

    /// Makes a small write outside the store that a start needs. If that fails on a tablet, it is tried again with the
    /// room that is kept for sealing, since a tablet that cannot start cannot deliver.
    pub fn with_reserve<T, E>(&self, write: impl Fn() -> Result<T, E>) -> Result<T, E> {
        write().or_else(|error| {
            let Some(tablet) = &self.tablet else { return Err(error) };
            let mut journal = tablet.journal.lock();
            journal.reserve.release();
            let written = write();
            journal.fit_reserve();
            written
        })
    }

    /// What a tablet could not read of its journal at any start, or had to change in it at this one.
    pub fn journal_losses(&self) -> Result<Vec<String>> {
        let lost = self.losses()?.into_iter().filter(|loss| loss.place() == "journal");
        let changes = self.tablet.iter().flat_map(|tablet| tablet.changes.clone());
        Ok(lost.map(|loss| crate::replica::describe_loss(&loss)).chain(changes).collect())
    }

    /// From a write that found no room, until another finds some or the disk has gained some.
    pub(crate) fn tablets_want_of_room(&self) -> Option<String> {
        let full_at_bytes = (*self.tablet.as_ref()?.full_at_bytes.lock())?;
        let has_gained = self.disk.free_bytes().is_some_and(|free| free > full_at_bytes + GAINED_BYTES_MIN);
        (!has_gained).then(|| "the disk is full, so the latest patches were refused".to_owned())
    }

    pub fn unsealed_entries(&self) -> u64 {
        self.reader().unsealed_entries()
    }
}
