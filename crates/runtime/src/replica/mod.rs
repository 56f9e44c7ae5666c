//! One node's data: its identity, its store, and the lanes that it keeps in memory.
//!
//! Locks are taken in this order: the journal, the chain, the store's writer, one lane. The others are leaves.

mod backup;
mod cache;
mod cached_lane;
mod commit;
mod decree_file;
mod disk_problem;
mod excerpt;
mod floor;
mod heads_file;
mod history_hash;
mod lane_heads;
mod ledger;
mod lives;
mod loose;
mod losses;
mod notes;
mod plans;
mod provenance;
mod recent;
pub(crate) mod room;
mod verify;
mod view;

pub use backup::BackedUp;
pub use commit::{Admission, Sealed};
pub use decree_file::unused_revocation;
pub use excerpt::{Excerpt, IncomingLanes, LaneAnswer};

pub use verify::{Verification, VerifyProgress};

pub(crate) use cache::{Cached, Handle};
pub(crate) use cached_lane::{BUSY_RUNS, CachedLane, load_in_batches, possible_twins};
pub(crate) use excerpt::Windows;
pub(crate) use losses::describe_loss;
pub(crate) use provenance::UNCOPIED_NOTES;
pub(crate) use view::View;

use crate::plant::FoldedLane;
use crate::recall::Catalogue;
use crate::tablet::{Brief, Rescue, Tablet, rescue, work_list};
use crate::{Code, Error, Result, WorkList};
use parking_lot::Mutex;
use sha2::Digest;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use twinlaw_history::{Domain, Identity, Nonce, Role, Tip};
use twinlaw_store::{Disk, Loss, Reserving, Share, Store};

#[derive(Debug, Clone)]
pub struct Options {
    /// The bound on the lane cache.
    pub cache_bytes: usize,
    /// The size at which a tablet that is offline seals its journal.
    pub journal_bytes: u64,
    /// The size at which it also ends its shift there. That is far past any real shift, and keeps each suffix of a long
    /// backlog within what a plant admits at once.
    pub shift_bytes: u64,
    /// Whether a running plant catalogues its parts in the background. If not, the first listing does it.
    pub catalogue_ahead: bool,
    /// The room that a plant keeps on its disk for holds.
    pub hold_reserve_bytes: u64,
    pub store: twinlaw_store::Options,
    /// Where a plant finds what is below its floor.
    pub archive: Option<twinlaw_archive::Archive>,
}

impl Options {
    /// The defaults for the role of `identity`.
    pub fn new(identity: &Identity, seed: u64) -> Options {
        // The seed shows in every run as its nonce, and the index's salt must stay secret.
        let salt = Domain::Key.hasher().chain_update(identity.secret().seed()).chain_update(seed.to_be_bytes());
        let seed = u64::from_be_bytes(*salt.finalize().first_chunk().expect("a hash has 32 bytes"));
        let (cache_bytes, store) = match identity.role() {
            Role::Tablet => (4 << 20, twinlaw_store::Options::tablet(identity.fleet(), seed)),
            _ => (128 << 20, twinlaw_store::Options::plant(identity.fleet(), seed)),
        };
        Options {
            cache_bytes,
            journal_bytes: 4 << 20,
            shift_bytes: 256 << 20,
            catalogue_ahead: true,
            hold_reserve_bytes: 4 << 20,
            store,
            archive: None,
        }
    }
}

/// While a tablet uses very large lanes, it may keep this many times [`Options::cache_bytes`] of them.
const BUSY_CACHE_FACTOR: usize = 64;
/// A plant's scheduler has this many times [`Options::cache_bytes`] for its folded lanes.
const FOLDED_CACHE_FACTOR: usize = 9;

/// A plant's or a tablet's copy of the history, and all that it can do alone.
///
/// Its methods block. It has no threads, sockets or clock, and given the same calls it does the same things.
pub struct Replica {
    pub(crate) identity: Identity,
    pub(crate) nonce: Nonce,
    pub(crate) options: Options,
    pub(crate) disk: Arc<dyn Disk>,
    store: Store,
    /// Some loss was on record once it had been opened.
    had_losses: bool,
    /// Why this start did not make the leap that the last life asked for.
    pub(crate) leap_failure: Option<String>,
    hold_reserve: room::HoldReserve,
    ready: AtomicBool,
    reason_to_wait: Mutex<String>,
    /// Why an archive may have history that this plant has lost.
    doubt: parking_lot::RwLock<Option<String>>,
    unsaved_history: Mutex<Option<disk_problem::Unsaved>>,
    pub(crate) lanes: cache::LaneCache<CachedLane>,
    pub(crate) briefs: cache::LaneCache<Brief>,
    pub(crate) folded: cache::LaneCache<FoldedLane>,
    blocks: cache::LaneCache<excerpt::Blocks>,
    pub(crate) catalogue: Mutex<Catalogue>,
    pub(crate) marked: Mutex<crate::recall::Marked>,
    pub(crate) listings: crate::recall::Listings,
    plans: Mutex<plans::PlanCache>,
    ledger: Mutex<ledger::Ledger>,
    /// The last seal that a tablet has made in this life. Its lock is held from choosing a seal's number until the seal is committed.
    pub(crate) chain: Mutex<Option<Tip>>,
    lane_heads: Mutex<lane_heads::LaneHeads>,
    loose: Mutex<loose::LooseHeads>,
    notes: Mutex<notes::Notes>,
    recent: Mutex<recent::Recent>,
    /// The floor does not rise while this is shared.
    pub(crate) floor_lock: parking_lot::RwLock<()>,
    pub(crate) work_list: Mutex<Arc<WorkList>>,
    pub(crate) tablet: Option<Tablet>,
    /// It is the last field, so that it is dropped after all that have the store open.
    openness: Arc<()>,
}

impl Replica {
    /// It has no strong count once the store is closed. That of the replica itself is 0 as soon as the closing begins.
    pub fn openness(&self) -> std::sync::Weak<()> {
        Arc::downgrade(&self.openness)
    }

    /// Opens or makes a node's data on `disk`. `seed` must be new at each start: it keeps a restored or cloned node's
    /// entries apart from those of its other lives.
    pub fn open(disk: Arc<dyn Disk>, identity: Identity, seed: u64, options: Options) -> Result<Replica> {
        Replica::open_and(rescue, identity.role(), disk, identity, seed, options)
    }

    /// Opens a copy of a backup in order to check it, and fails unless it has the history that was backed up. So a tablet
    /// leaves its own shifts on its shelf, which a start would admit.
    pub fn open_backup(disk: Arc<dyn Disk>, identity: Identity, options: Options, held: &BackedUp) -> Result<Replica> {
        let copy = Replica::open_and(|_, _| Ok(()), identity.role(), disk, identity, 0, options)?;
        if (copy.entries(), copy.history_hash()?) != (held.entries, held.history_hash) {
            return Err(Error::new(Code::Damaged, "the backup does not hold the history that its manifest names"));
        }
        Ok(copy)
    }

    /// Opens a plant's store to read it, whatever the role of `identity` is.
    pub(crate) fn open_as_plant(disk: Arc<dyn Disk>, identity: Identity, options: Options) -> Result<Replica> {
        Replica::open_and(rescue, Role::Plant, disk, identity, 0, options)
    }

    fn open_and(
        rescue: Rescue,
        role: Role,
        disk: Arc<dyn Disk>,
        identity: Identity,
        seed: u64,
        options: Options,
    ) -> Result<Replica> {
        let work_list = match role {
            Role::Plant => WorkList::All,
            Role::Tablet => work_list::read(&*disk)?,
            Role::Root => {
                return Err(Error::new(Code::WrongRole, "a root key runs no node: enrol a plant or a tablet"));
            }
        };
        let reserving = Reserving::new(disk, role == Role::Plant);
        let disk: Arc<dyn Disk> = reserving.clone();
        losses::record_missing_logs(&disk, role)?;
        losses::forget_unreadable_indexes(&*disk)?;
        let open_store = || Store::open(disk.clone(), options.store.clone());
        let loan = (role == Role::Plant).then(|| reserving.lend(Share::Urgent));
        let store = match open_store() {
            // A tablet that cannot start cannot deliver, so it uses the room that it keeps for sealing.
            Err(twinlaw_store::Error::Full(_)) if role == Role::Tablet && disk.reserve(0).is_ok() => open_store(),
            store => store,
        }?;
        let (store, leap_failure) = crate::eras::leap_if_asked(store, options.archive.as_ref(), open_store)?;
        drop(loan);
        let reserved_bytes = disk.reserved_bytes();
        store.set_holding(work_list::holding(&work_list));
        let is_tablet = role == Role::Tablet;
        let open_tablet = || Tablet::open(disk.clone(), &identity, &store, &work_list, rescue);
        // Reading the journal may be what finds that the index is damaged.
        let open_tablet =
            || open_tablet().or_else(|_| store.maintain().map_err(Error::from).and_then(|()| open_tablet()));
        let (tablet, snapshot) = (is_tablet.then(open_tablet).transpose()?, store.snapshot());
        let (notes, losses) = (notes::read(store.manifest()), Loss::all(&*disk)?);
        losses.iter().for_each(|loss| tracing::error!("{}", describe_loss(loss)));
        let busy_bytes = if is_tablet { options.cache_bytes * BUSY_CACHE_FACTOR } else { 0 };
        let replica = Replica {
            tablet,
            leap_failure,
            hold_reserve: room::HoldReserve::take(reserving, reserved_bytes, role, &options, &snapshot),
            nonce: seed.to_be_bytes(),
            ready: AtomicBool::new(is_tablet),
            reason_to_wait: Mutex::new("starting".to_owned()),
            doubt: Default::default(),
            unsaved_history: Mutex::default(),
            lanes: cache::LaneCache::new(options.cache_bytes).while_busy(busy_bytes),
            briefs: cache::LaneCache::new(options.cache_bytes).while_busy(busy_bytes),
            folded: cache::LaneCache::new(options.cache_bytes * FOLDED_CACHE_FACTOR),
            blocks: cache::LaneCache::new(options.cache_bytes),
            marked: Mutex::default(),
            catalogue: Mutex::new(Catalogue::new(disk.clone(), options.cache_bytes / 32)),
            listings: Default::default(),
            plans: Mutex::new(plans::PlanCache::new(options.cache_bytes / 8)),
            ledger: Mutex::new(ledger::Ledger::new(snapshot)),
            chain: Mutex::default(),
            lane_heads: Mutex::default(),
            loose: Mutex::default(),
            notes: Mutex::new(notes),
            recent: Mutex::default(),
            floor_lock: Default::default(),
            openness: Arc::default(),
            had_losses: !losses.is_empty(),
            work_list: Mutex::new(Arc::new(work_list)),
            identity,
            options,
            disk,
            store,
        };
        replica.end_earlier_lives();
        Ok(replica)
    }

    pub fn identity(&self) -> &Identity {
        &self.identity
    }

    pub fn role(&self) -> Role {
        self.identity.role()
    }

    /// For snapshots, staging, the shelf and maintenance. History must be committed through [`Replica::admit`].
    pub fn store(&self) -> &Store {
        &self.store
    }

    /// Whether it takes orders and serves latest readings. A tablet starts ready, and a plant does not.
    pub fn is_ready(&self) -> bool {
        self.ready.load(Ordering::Acquire)
    }

    pub fn set_ready(&self, ready: bool) {
        self.ready.store(ready, Ordering::Release);
    }

    pub(crate) fn set_reason_to_wait(&self, reason: String) {
        *self.reason_to_wait.lock() = reason;
    }

    /// Why it is not ready, for whom it waits, and what an operator can do.
    pub fn waiting_for(&self) -> Option<String> {
        (!self.is_ready()).then(|| self.reason_to_wait.lock().clone())
    }

    pub fn require_ready(&self) -> Result<()> {
        let refuse = |reason| Err(Error::new(Code::CatchingUp, format!("this plant is catching up: {reason}")));
        self.waiting_for().map_or(Ok(()), refuse)
    }

    /// Takes off the disk any write that was refused and could not be undone at once, and writes any seal that had
    /// found no room. Call it last before a stop.
    pub fn undo_refused(&self) {
        self.save_seals_at_rest();
        let of_store = if self.store.has_refused_batch() { self.store.undo_refused() } else { Ok(()) };
        if let Err(error) = self.tablet.as_ref().map_or(Ok(()), Tablet::undo_refused).and(of_store) {
            tracing::warn!(%error, "a refused write is not undone yet, and may take effect if the node ends now");
        }
    }

    /// Whether there is such a write, or a tablet holds more in memory than it should while it is idle, or may have a
    /// journal to seal early.
    pub fn can_rest(&self) -> bool {
        let has_spare = || {
            self.lanes.can_rest()
                || self.briefs.can_rest()
                || self.blocks.can_rest()
                || self.store.snapshot().can_release_packs()
        };
        let tablet_can = |tablet: &Tablet| tablet.has_refused_batch() || self.store.has_unsaved() || has_spare();
        self.store.has_refused_batch()
            || self.can_grow_reserve()
            || self.may_seal_at_rest()
            || self.tablet.as_ref().is_some_and(tablet_can)
    }

    /// Deals with those, unless they have been used since the last call.
    pub fn rest(&self) {
        self.undo_refused();
        self.grow_reserve();
        if self.tablet.is_none() {
            return;
        }
        self.seal_at_rest();
        self.lanes.rest();
        self.briefs.rest();
        self.blocks.rest();
        self.store.snapshot().release_packs();
    }

    /// How many lanes are in memory, and about how many bytes they take.
    pub fn cached_lanes(&self) -> (usize, usize) {
        self.lanes.load()
    }
}
