//! All that a replica asks of its role.
//!
//! A plant and a tablet each keep state of their own beside the store. That state is the replica's *overlay*. A plant's overlay has
//! the scheduler's folded lanes. A tablet's has the journal, and knows which parts the tablet may show.

use crate::read::{Following, Reader, Withheld};
use crate::{Options, Replica, Result};
use bytes::Bytes;
use parking_lot::MappedMutexGuard;
use std::any::Any;
use std::collections::{BTreeMap, VecDeque};
use std::marker::PhantomData;
use std::ops::{Deref, Range};
use std::sync::Arc;
use twinlaw_exchange::Commit;
use twinlaw_history::{Basis, Identity, PhotoId, Position, Run};
use twinlaw_laws::State;
use twinlaw_store::{Disk, LogPosition, Snapshot, Verified};

/// A role's state. Each default is right for a role that has nothing of that kind.
pub trait Overlay: Any + Send + Sync {
    /// Opens a node of the same role in a backup's folder.
    fn open_copy(&self, disk: Arc<dyn Disk>, identity: Identity, options: Options) -> Result<Replica>;

    /// Is told of a batch just before the batch ends. `after` is the store with the batch. The answer says whether the batch must
    /// be durable before the store's writer is let go.
    fn prepare_commit(&self, replica: &Replica, added: &[Arc<Verified>], after: &Snapshot) -> bool;

    /// Is told of each commit in the order of the log, once the commit is durable. The ledger's lock is held.
    fn on_durable(&self, commit: &Commit, after: &Snapshot);

    /// Whether [`Overlay::with_latest`] has this lane in memory.
    fn is_folded(&self, _part: &str) -> bool {
        false
    }

    /// Calls `show` with all of a lane, under the lane's lock, if the lane is folded already or is long. The answer says whether
    /// what `show` saw may be used.
    ///
    /// A `passing` caller may run at low priority, so such a caller shares no lane with the scheduler until the lane is loaded.
    fn with_latest(
        &self,
        _replica: &Replica,
        _lane: (&str, &Snapshot),
        _passing: bool,
        _show: &mut dyn FnMut(Latest<'_>),
    ) -> Result<bool> {
        Ok(false)
    }

    /// One of these parts, or the lane of the recalls, in which a plant has yet to write what a revocation calls for.
    fn part_owed_for_a_revocation(
        &self,
        _replica: &Replica,
        _log: &Snapshot,
        _parts: &[String],
    ) -> Result<Option<String>> {
        Ok(None)
    }

    /// Frees the lanes that have not been used within this range of the log.
    fn retire_lanes(&self, _log: Range<LogPosition>) {}

    /// A tablet's side of reads and backups. None at a plant.
    fn offline(&self) -> Option<&dyn Offline> {
        None
    }
}

/// What a node has because it records while offline, and may hold only some lanes.
pub trait Offline {
    /// While the journal is locked, no patch is recorded, and none moves to the store.
    fn lock_journal(&self) -> MappedMutexGuard<'_, dyn Unsealed>;

    fn following(&self, replica: &Replica) -> Following;

    /// With `only`, the answer is right for that part alone, and costs no more for a long work list.
    fn withheld(&self, reader: &Reader<'_>, only: Option<&str>) -> Result<Withheld>;

    /// Whether the tablet has let go of this part for its disk budget, and has not been served the part since.
    fn has_let_go_of(&self, reader: &Reader<'_>, part: &str) -> Result<bool>;

    /// By name, the parts that the tablet has ever let go of. None if damage has taken some of the names.
    fn names_let_go(&self, reader: &Reader<'_>, from: &str, limit: usize) -> Result<Option<Vec<String>>>;

    /// By part, the heads that end no run of a sealed pack.
    fn loose_heads(&self, reader: &Reader<'_>) -> Result<BTreeMap<String, Basis>>;

    /// A digest that changes whenever a part may have become stale, current or readable.
    fn turn_of(&self, following: &Following) -> u64;

    /// The parts that have turned between a cursor's digest and `now`. None if the tablet no longer knows.
    fn turned(&self, digest: Option<u64>, now: &Following) -> Option<Vec<String>>;

    /// Saves that a cursor of this life has shown unsealed patches.
    fn remember_life(&self, reader: &Reader<'_>);

    /// Whether the tablet has all that an earlier life had when that life had so many entries.
    fn has_kept(&self, reader: &Reader<'_>, life: &str, entries: u64) -> bool;

    /// Gives a new backup the original's work list.
    fn take_work_list(&self, copy: &Replica, original: &Following) -> Result<()>;

    /// Fails if another program has cut the journal short. Unless the call `may_wait`, it passes over a journal that is in use.
    fn look_for_cut(&self, may_wait: bool) -> Result<()>;

    /// Why the latest patches were refused, until the disk has gained room.
    fn want_of_room(&self, replica: &Replica) -> Option<String>;

    /// Seals what the journal has, if anything.
    fn seal_journal(&self, replica: &Replica) -> Result<()>;

    /// Writes any seal that had found no room.
    fn save_seals(&self, replica: &Replica);

    /// Takes a refused batch off the journal's file.
    fn undo_refused(&self) -> twinlaw_store::Result<()>;

    /// Whether [`Offline::rest`], or one of the two calls before it, has anything to do.
    fn can_rest(&self, replica: &Replica) -> bool;

    /// Seals ahead, and frees the lanes that have not been used since the last call.
    fn rest(&self, replica: &Replica);
}

/// Writes a copy of a journal into a folder.
pub type JournalCopy = Box<dyn FnOnce(Arc<dyn Disk>) -> Result<()>>;

/// A tablet's patches that are durable in its journal, and are not yet in the store.
pub trait Unsealed: Any {
    fn lane(&self, part: &str) -> Option<&dyn UnsealedRuns>;

    fn photo(&self, id: PhotoId) -> Option<Bytes>;

    fn entries(&self) -> u64;

    /// How many of those entries the store has too, from another life.
    fn entries_in(&self, snapshot: &Snapshot) -> Result<u64>;

    /// The number of the journal's latest write.
    fn writes(&self) -> u64;

    /// The parts whose runs changed after the write with this number.
    fn parts_after(&self, write: u64) -> Box<dyn Iterator<Item = &str> + '_>;

    fn copy(&self) -> Result<JournalCopy>;

    /// Mends what can be mended of the journal's file, and then reads the file as the next start would.
    fn check(&self, disk: &Arc<dyn Disk>) -> Result<()>;
}

/// One lane's unsealed runs.
pub trait UnsealedRuns {
    /// In the order of writing.
    fn runs(&self) -> Result<Vec<Arc<Run>>>;

    fn last(&self) -> Option<Position>;
}

/// All of a lane, at some snapshot or further.
pub struct Latest<'a> {
    pub state: &'a State,
    pub heads: Basis,
    /// The lane's states from just before its last few orders.
    pub recent: &'a VecDeque<(Basis, State)>,
    /// Where the lane's last run is.
    pub last: LogPosition,
}

impl Latest<'_> {
    pub fn recent_at(&self, basis: &Basis) -> Option<&State> {
        self.recent.iter().find(|(heads, _)| heads == basis).map(|(_, state)| state)
    }
}

/// A replica as a plant or as a tablet, with the methods that only that role has.
pub trait InRole: Deref<Target = Replica> {
    /// None if the replica has the other role.
    fn of(replica: &Replica) -> Option<&Self>;
}

/// A shared replica that is known to have the role `R`.
pub struct Shared<R>(Arc<Replica>, PhantomData<R>);

impl<R: InRole> Shared<R> {
    /// None if the replica has the other role.
    pub fn new(replica: &Arc<Replica>) -> Option<Self> {
        R::of(replica).map(|_| Shared(replica.clone(), PhantomData))
    }

    pub fn replica(&self) -> &Arc<Replica> {
        &self.0
    }
}

impl<R> Clone for Shared<R> {
    fn clone(&self) -> Self {
        Shared(self.0.clone(), PhantomData)
    }
}

impl<R: InRole> Deref for Shared<R> {
    type Target = R;

    fn deref(&self) -> &R {
        R::of(&self.0).expect("a replica's role never changes")
    }
}

impl Replica {
    /// The role's state, if that is a `T`.
    pub fn overlay<T: Overlay>(&self) -> Option<&T> {
        (&*self.overlay as &dyn Any).downcast_ref()
    }

    pub(crate) fn offline(&self) -> Option<&dyn Offline> {
        self.overlay.offline()
    }

    /// Whether the data is a tablet's. An archive is read as a plant's data, whatever the role of the reader's key is.
    pub(crate) fn is_tablet(&self) -> bool {
        self.offline().is_some()
    }

    pub fn is_folded(&self, part: &str) -> bool {
        self.overlay.is_folded(part)
    }

    /// As [`Overlay::with_latest`]. With no answer, the caller must load the lane's runs.
    pub fn with_latest<T>(
        &self,
        part: &str,
        snapshot: &Snapshot,
        passing: bool,
        show: impl FnOnce(Latest<'_>) -> T,
    ) -> Result<Option<T>> {
        let (mut show, mut shown) = (Some(show), None);
        let mut once = |latest: Latest<'_>| shown = show.take().map(|show| show(latest));
        let counts = self.overlay.with_latest(self, (part, snapshot), passing, &mut once)?;
        Ok(shown.filter(|_| counts))
    }
}
