//! One node's data: its identity, its store, and the lanes that it keeps in memory.

mod backup;
mod cache;
mod cached_lane;
mod commit;
mod decree_file;
mod disk_problem;
mod excerpt;
mod feed_lives;
mod floor;
mod heads_file;
mod history_hash;
mod lane_heads;
mod ledger;
mod losses;
mod notes;
mod opening;
pub(crate) mod photos;
mod plans;
mod provenance;
pub mod room;
mod verify;
mod view;

pub use backup::BackedUp;
pub use commit::{Admission, Sealed};
pub use decree_file::unused_revocation;
pub use excerpt::{Excerpt, IncomingLanes, LaneAnswer};
pub use feed_lives::FeedLives;
pub use notes::LOOSE_HEADS_NOTE;
pub use opening::{Opening, holding};

pub use verify::{Verification, VerifyProgress};

pub use cache::{Cached, Handle, LaneCache};
pub use cached_lane::{BUSY_RUNS, CachedLane, load_in_batches, possible_twins};
pub use excerpt::Windows;
pub use losses::describe_loss;
pub use provenance::UNCOPIED_NOTES;
pub use view::View;

use crate::overlay::Overlay;
use crate::recall::Catalogue;
use crate::{Code, Error, Result};
use parking_lot::Mutex;
use sha2::Digest;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use twinlaw_exchange::WorkList;
use twinlaw_history::{Domain, Identity, Nonce, Role};
use twinlaw_store::{Disk, Store};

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
    /// The most that a plant with an archive keeps besides, for its drops.
    pub drop_reserve_bytes_max: u64,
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
            drop_reserve_bytes_max: u64::MAX,
            store,
            archive: None,
        }
    }
}

/// While a tablet uses very large lanes, it may keep this many times [`Options::cache_bytes`] of them.
pub const BUSY_CACHE_FACTOR: usize = 64;

/// A plant's or a tablet's copy of the history, and all that it can do alone.
///
/// Its methods block. It has no threads, sockets or clock, and given the same calls it does the same things.
pub struct Replica {
    pub identity: Identity,
    pub nonce: Nonce,
    pub options: Options,
    pub disk: Arc<dyn Disk>,
    pub store: Store,
    /// Some loss was on record once it had been opened.
    pub had_losses: bool,
    hold_reserve: room::HoldReserve,
    ready: AtomicBool,
    reason_to_wait: Mutex<String>,
    /// Why an archive may have history that this plant has lost.
    doubt: parking_lot::RwLock<Option<String>>,
    unsaved_history: Mutex<Option<disk_problem::Unsaved>>,
    pub lanes: cache::LaneCache<CachedLane>,
    blocks: cache::LaneCache<excerpt::Blocks>,
    pub(crate) catalogue: Mutex<Catalogue>,
    pub(crate) marked: Mutex<crate::recall::Marked>,
    pub(crate) listings: crate::recall::Listings,
    plans: Mutex<plans::PlanCache>,
    ledger: Mutex<ledger::Ledger>,
    lane_heads: Mutex<lane_heads::LaneHeads>,
    notes: Mutex<notes::Notes>,
    feed_lives: FeedLives,
    /// The floor does not rise while this is shared.
    pub floor_lock: parking_lot::RwLock<()>,
    pub work_list: Mutex<Arc<WorkList>>,
    pub(crate) overlay: Box<dyn Overlay>,
    /// It is the last field, so that it is dropped after all that have the store open.
    openness: Arc<()>,
}

impl Replica {
    /// It has no strong count once the store is closed. That of the replica itself is 0 as soon as the closing begins.
    pub fn openness(&self) -> std::sync::Weak<()> {
        Arc::downgrade(&self.openness)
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

    pub fn set_reason_to_wait(&self, reason: String) {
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
        self.offline().inspect(|tablet| tablet.save_seals(self));
        let of_store = if self.store.has_refused_batch() { self.store.undo_refused() } else { Ok(()) };
        if let Err(error) = self.offline().map_or(Ok(()), |tablet| tablet.undo_refused()).and(of_store) {
            tracing::warn!(%error, "a refused write is not undone yet, and may take effect if the node ends now");
        }
    }

    /// Whether there is such a write, or a tablet holds more in memory than it should while it is idle, or may have a
    /// journal to seal early.
    pub fn can_rest(&self) -> bool {
        let has_spare = || self.lanes.can_rest() || self.blocks.can_rest() || self.store.snapshot().can_release_packs();
        let tablet_can = |tablet: &dyn crate::Offline| tablet.can_rest(self) || self.store.has_unsaved() || has_spare();
        self.store.has_refused_batch() || self.can_grow_reserve() || self.offline().is_some_and(tablet_can)
    }

    /// Deals with those, unless they have been used since the last call.
    pub fn rest(&self) {
        self.undo_refused();
        self.grow_reserve();
        let Some(tablet) = self.offline() else { return };
        tablet.rest(self);
        self.lanes.rest();
        self.blocks.rest();
        self.store.snapshot().release_packs();
    }

    /// How many lanes are in memory, and about how many bytes they take.
    pub fn cached_lanes(&self) -> (usize, usize) {
        self.lanes.load()
    }

    pub fn life(&self) -> String {
        hex::encode(self.nonce)
    }

    /// The same `Arc` for as long as the list is the same. A plant follows everything.
    pub fn work_list(&self) -> Arc<WorkList> {
        self.work_list.lock().clone()
    }

    /// The size of all files of the store.
    pub fn used_bytes(&self) -> Result<u64> {
        self.bytes_of_files(&[""])
    }

    pub fn bytes_of_files(&self, prefixes: &[&str]) -> Result<u64> {
        self.bytes_of_files_if(|name| prefixes.iter().any(|prefix| name.starts_with(prefix)))
    }

    pub fn bytes_of_files_if(&self, is_counted: impl Fn(&str) -> bool) -> Result<u64> {
        let mut names = match self.disk.list() {
            // The status of a node whose folder has gone must still show that, and what is unsent.
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => Vec::new(),
            names => names.map_err(twinlaw_store::Error::from)?,
        };
        names.retain(|name| is_counted(name));
        // A file may have been removed since it was listed.
        Ok(names.iter().filter_map(|name| self.disk.open(name).and_then(|file| file.size_bytes()).ok()).sum())
    }

    /// Whether the fleet has switched on a schema that this build cannot read.
    pub fn releases_stopped(&self) -> bool {
        self.store.snapshot().formats().is_beyond_this_build()
    }
}
