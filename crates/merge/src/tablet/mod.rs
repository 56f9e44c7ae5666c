//! What a tablet does alone: recording, loading files, sealing, and staying within its budget.

mod ages;
mod arrivals;
mod birth;
mod brief;
pub(crate) mod budget;
mod desk;
mod group;
mod hearing;
mod joined;
mod journal;
mod keys;
mod lives;
mod load;
mod loose;
mod moving;
mod opening;
mod overlay;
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

pub use load::{Load, Loaded, Mode, OriginalFile, RawFile};
pub use record::{RECORD_BYTES_MAX, Recorded};
pub use work::{Work, WorkPage, WorkQuery};
pub use work_list::WORK_LIST_PARTS_MAX;

pub(crate) use brief::Brief;
pub(crate) use journal::Journal;
pub use load::bears_on_loads;
pub(crate) use unsealed::UnsealedLane;

use parking_lot::Mutex;
use ref_cast::{RefCastCustom, ref_cast_custom};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use twinlaw_history::{Identity, Tip};
use twinlaw_replica::read::{Joined, Served};
use twinlaw_replica::replica::{BUSY_CACHE_FACTOR, LaneCache};
use twinlaw_replica::{Code, InRole, Opening, Replica, Result};
use twinlaw_store::{Disk, Loss, Store};

/// Other programs free less than this all the time.
const GAINED_BYTES_MIN: u64 = 1 << 20;

/// A tablet's replica. A tablet records patches, and holds the lanes of its work list.
#[derive(RefCastCustom)]
#[repr(transparent)]
pub struct Tablet(Replica);

/// What a tablet has and a plant does not.
pub(crate) struct TabletState {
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
    joined: Mutex<Joined>,
    /// It changes only under that lock.
    served: Mutex<Served>,
    turns: Mutex<turns::Turns>,
    briefs: LaneCache<Brief>,
    /// The last seal that the tablet has made in this life. Its lock is held from choosing a seal's number until the seal is committed.
    chain: Mutex<Option<Tip>>,
    loose: Mutex<loose::LooseHeads>,
    hearing: hearing::Hearing,
}

/// What a tablet does with its shelf, before it reads its journal.
pub(crate) type Rescue = fn(&Store, &Identity) -> Result<()>;

impl TabletState {
    pub fn open(
        Opening { disk, identity, options, .. }: &Opening,
        store: &Store,
        list: &twinlaw_exchange::WorkList,
        rescue: Rescue,
    ) -> Result<TabletState> {
        let disk: Arc<dyn Disk> = disk.clone();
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
        Ok(TabletState {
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
            briefs: LaneCache::new(options.cache_bytes).while_busy(options.cache_bytes * BUSY_CACHE_FACTOR),
            chain: Mutex::default(),
            loose: Mutex::default(),
            hearing: Default::default(),
        })
    }

    pub fn has_refused_batch(&self) -> bool {
        self.has_refused_batch.load(Ordering::Relaxed)
    }
}

impl InRole for Tablet {
    fn of(replica: &Replica) -> Option<&Tablet> {
        replica.overlay::<TabletState>().map(|_| Tablet::cast(replica))
    }
}

impl std::ops::Deref for Tablet {
    type Target = Replica;

    fn deref(&self) -> &Replica {
        &self.0
    }
}

impl Tablet {
    /// For a replica that is known to be a tablet's.
    #[ref_cast_custom]
    fn cast(replica: &Replica) -> &Tablet;

    fn state(&self) -> &TabletState {
        self.overlay().expect("a tablet's replica has a tablet's overlay")
    }

    /// Says that the caller seals and sends what is recorded, so that `record` need not seal at its size limit.
    pub fn set_connected(&self, connected: bool) {
        self.state().connected.store(connected, Ordering::Relaxed);
    }

    /// Makes a small write outside the store that a start needs. If that fails, it is tried again with the
    /// room that is kept for sealing, since a tablet that cannot start cannot deliver.
    pub fn with_reserve<T, E>(&self, write: impl Fn() -> Result<T, E>) -> Result<T, E> {
        write().or_else(|_error| {
            let tablet = self.state();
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
        let changes = self.state().changes.clone();
        Ok(lost.map(|loss| twinlaw_replica::replica::describe_loss(&loss)).chain(changes).collect())
    }

    /// From a write that found no room, until another finds some or the disk has gained some.
    pub(crate) fn tablets_want_of_room(&self) -> Option<String> {
        let full_at_bytes = (*self.state().full_at_bytes.lock())?;
        let has_gained = self.disk.free_bytes().is_some_and(|free| free > full_at_bytes + GAINED_BYTES_MIN);
        (!has_gained).then(|| "the disk is full, so the latest patches were refused".to_owned())
    }
}
