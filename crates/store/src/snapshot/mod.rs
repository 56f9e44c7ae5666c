//! Reading history as it stood at one commit.

mod chains;
mod damage;
mod feed;
mod holes;
mod lanes;
mod photos;
mod reader;
mod slices;
mod things;

pub use chains::LoggedPack;
pub use feed::{Changes, Cursor, NotACursor};
pub use lanes::{RunName, RunPlace};
pub(crate) use lanes::{inside, spans};
pub(crate) use photos::ARCHIVED_PHOTO;
pub use reader::RunReader;
pub use slices::{SLICE_RUNS_MIN, Slice};
pub use things::Witnessed;

use crate::admit::{Epoch, Plan};
use crate::floor::Floor;
use crate::index::{Bucket, Keys, Row, Topic};
use crate::packs::{Opened, Packs};
use crate::state::State;
use crate::successor::Stump;
use crate::{Disk, Error, Holding, LogPosition, Lookup, Missing, Outcome, Result, Verified};
use foldhash::HashMap;
use parking_lot::Mutex;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use twinlaw_archive::Blocks;
use twinlaw_history::{FleetId, Frame, PackHead, Position, Refusal, Seal, Signers, Tip, WriterId};

/// What all snapshots of one store have in common.
pub(crate) struct Shared {
    pub fleet: FleetId,
    pub is_tablet: bool,
    pub keys: Keys,
    pub packs: Packs,
    pub blocks: Arc<Blocks>,
    pub photos: Arc<crate::PhotoFiles>,
    /// With the log's floor, if this is a tablet that has let go of history.
    pub stump: Option<(crate::log::End, Stump)>,
    pub signers: Signers,
    pub holding: Mutex<Holding>,
    pub damage: Mutex<holes::Damages>,
    /// How many times the index has been rebuilt, and whether the latest has been found damaged.
    pub rebuilds: Mutex<u64>,
    pub index_damaged: AtomicBool,
    /// Entries that were looked for in vain, each with the position before which no run has it.
    pub absent: Mutex<HashMap<(u64, Position), LogPosition>>,
    /// Entries that were asked for at a false height.
    pub false_heights: Mutex<std::collections::BTreeSet<Position>>,
}

impl Shared {
    pub fn new(
        log: &Arc<crate::log::Log>,
        options: &crate::Options,
        keys: Keys,
        blocks: Arc<Blocks>,
        photos: Arc<crate::PhotoFiles>,
    ) -> Arc<Shared> {
        Arc::new(Shared {
            fleet: options.fleet,
            is_tablet: options.is_tablet,
            keys,
            packs: Packs::new(log.clone(), options),
            blocks,
            photos,
            stump: Stump::of(log).map(|stump| (log.floor(), stump)),
            signers: twinlaw_history::Signers::new(options.signers),
            holding: Mutex::new(options.holding),
            damage: Mutex::default(),
            rebuilds: Mutex::default(),
            index_damaged: false.into(),
            absent: Mutex::default(),
            false_heights: Mutex::default(),
        })
    }
}

/// A consistent view of a store. It is cheap to take and to clone, and holds no lock. While it lives, it keeps the
/// disk space of index segments that have since been merged.
#[derive(Clone)]
pub struct Snapshot {
    pub(crate) shared: Arc<Shared>,
    state: Arc<State>,
    rebuilds: u64,
    pub(crate) epoch: Arc<Epoch>,
    /// Read from in place of the store's.
    own_packs: Option<Arc<Packs>>,
    pub(crate) floor: Option<Arc<Floor>>,
    /// The log is being indexed again, which never asks the archive.
    pub(crate) is_replaying: bool,
    /// The open batch has added something that such a replay would have to guess.
    pub(crate) needs_amendment: bool,
}

impl Snapshot {
    pub(crate) fn new(shared: Arc<Shared>, state: State, floor: Option<Arc<Floor>>) -> Snapshot {
        let rebuilds = *shared.rebuilds.lock();
        Snapshot {
            shared,
            epoch: Epoch::new(state.position),
            state: Arc::new(state),
            rebuilds,
            own_packs: None,
            floor,
            is_replaying: false,
            needs_amendment: false,
        }
    }

    /// The same view with small caches of its own, for one pass over thousands of packs. It pushes nothing out of the
    /// store's caches and takes none of their locks, so a tick cannot wait for a thread of low priority there.
    pub fn for_one_pass(&self) -> Snapshot {
        Snapshot { own_packs: Some(Arc::new(self.shared.packs.apart())), ..self.clone() }
    }

    fn packs(&self) -> &Packs {
        self.own_packs.as_deref().unwrap_or(&self.shared.packs)
    }

    pub(crate) fn state(&self) -> &State {
        &self.state
    }

    pub(crate) fn state_mut(&mut self) -> &mut State {
        Arc::make_mut(&mut self.state)
    }

    pub(crate) fn keys(&self) -> Keys {
        self.shared.keys
    }

    pub fn fleet(&self) -> FleetId {
        self.shared.fleet
    }

    pub fn holding(&self) -> Holding {
        *self.shared.holding.lock()
    }

    /// Everything held lies before this position, and everything admitted later at or after it.
    pub fn position(&self) -> LogPosition {
        LogPosition(self.state.position)
    }

    /// How many distinct entries are held.
    pub fn entries(&self) -> u64 {
        self.state.entries
    }

    pub fn log_bytes(&self) -> u64 {
        self.state.position - self.succeeded_at().unwrap_or_default().0
    }

    /// The index's size on disk, with what is still in memory counted as it will be written.
    pub fn index_bytes(&self) -> u64 {
        self.state.index.size_bytes()
    }

    /// Reads all of the index that is on disk. If some of it is damaged, it is rebuilt.
    pub fn check_index(&self) -> Result<()> {
        self.watch(self.state.index.check())
    }

    pub fn holds(&self, cause: &Missing) -> Lookup {
        match cause {
            Missing::Seal { writer, tip } => self.holds_seal(*writer, *tip),
            Missing::Entry { part, position } => Lookup::of(self.find(part, *position), |place| place.is_some()),
            Missing::Plan(plan) => Lookup::of(self.plan_at(*plan), |found| found.is_some()),
            Missing::Enrolment(writer) => Ok(self.enrolment(*writer).is_some()).into(),
            Missing::Unfetched => Lookup::Unknown(Error::Missing(Missing::Unfetched)),
        }
    }

    /// The sealed pack that brought a cause here: none if the cause is not held, or came without a seal. For an
    /// enrolment it is the writer's own first pack.
    pub fn holder(&self, cause: &Missing) -> Result<Option<(WriterId, Tip)>> {
        let position = match cause {
            Missing::Seal { writer, tip } => self.seal_position(*writer, *tip)?,
            Missing::Entry { part, position } => self.find(part, *position)?.map(|place| place.position),
            Missing::Plan(plan) => self.plan_at(*plan)?.map(|(position, _)| position),
            Missing::Unfetched => return Err(Error::Missing(Missing::Unfetched)),
            Missing::Enrolment(writer) if self.stump_tip(*writer, 0).is_some() => None,
            Missing::Enrolment(writer) => {
                self.chain(*writer).map(|_| self.branch_positions(*writer, 0, 1, 1)).transpose()?.map(|first| first[0])
            }
        };
        Ok(position.map(|position| self.seal_at(position)).transpose()?.flatten().map(|seal| (seal.writer, seal.tip())))
    }

    /// Whether every entry of a suffix is held, in whatever pack.
    pub fn holds_entries(&self, suffix: &Verified) -> Lookup {
        Lookup::of(Plan::replayed(self, suffix), |plan| plan.new_entries() == 0)
    }

    /// What admitting a suffix now would give. History only grows, so `Ready` can later become only `Known`.
    pub fn check(&self, suffix: &Verified) -> Result<Outcome> {
        Ok(Plan::checked(self, suffix, self.holding())?.0.remove(0))
    }

    /// The seal of the pack at a position that this store gave out; none if it is unsealed.
    pub fn seal_at(&self, pack: LogPosition) -> Result<Option<Seal>> {
        match pack.archived() {
            Some(at) => Ok(PackHead::parse(&self.old_pack(at)?, self.fleet()).map_err(Refusal::from)?.seal().cloned()),
            None => Ok(self.open(pack)?.head.seal().cloned()),
        }
    }

    /// Those of a writer's tips whose seals say that more follows.
    pub fn open_tips(&self, writer: WriterId) -> Result<Vec<Tip>> {
        let mut open = Vec::new();
        // No era ends with such a seal.
        let is_logged = |tip: &Tip| {
            self.chain(writer)
                .and_then(|chain| chain.branch_ending_at(*tip))
                .and_then(|branch| self.dropped_tip(writer, branch))
                != Some(*tip)
        };
        for tip in self.tips(writer).into_iter().filter(is_logged) {
            let row = self.watch(self.seal_row(writer, tip)?.ok_or(Error::IndexDamaged))?;
            open.extend(self.seal_at(row.position())?.is_some_and(|seal| seal.more).then_some(tip));
        }
        Ok(open)
    }

    /// Copies the log as of this snapshot into an empty folder, while the store runs. The copy opens as a store.
    pub fn copy_to(&self, target: &dyn Disk) -> Result<()> {
        Floor::copy_log(self, target)
    }

    /// Has the index rebuilt if `result` says that it is damaged, unless that has been done since this snapshot.
    pub(crate) fn watch<T>(&self, result: Result<T>) -> Result<T> {
        if matches!(result, Err(Error::IndexDamaged)) && *self.shared.rebuilds.lock() == self.rebuilds {
            self.shared.index_damaged.store(true, Ordering::Relaxed);
        }
        result
    }

    pub(crate) fn probe(&self, keys: &[u64], visit: impl FnMut(usize, &Bucket<'_>) -> Result<()>) -> Result<()> {
        self.watch(self.state.index.probe(keys, visit))
    }

    /// The rows of all runs in a range of the log, sorted.
    pub(crate) fn run_rows(&self, range: std::ops::Range<LogPosition>) -> Result<Vec<Row>> {
        self.watch(self.state.index.runs_between(range))
    }

    /// 0 if there is no floor.
    pub fn floor_position(&self) -> LogPosition {
        self.floor.as_ref().map(|floor| floor.position()).or(self.succeeded_at()).unwrap_or_default()
    }

    /// In log order, from the floor up.
    fn rows(&self, topic: Topic, name: &[u8], numbers: RangeInclusive<u64>, after: LogPosition) -> Result<Vec<Row>> {
        // The archive does not have these, so they count until the log has really been dropped.
        let is_own = matches!(topic, Topic::Memo | Topic::Dictionary);
        let after = after.max(if is_own { LogPosition(self.state.index.floor) } else { self.floor_position() });
        let mut rows = self.watch(self.state.index.find(self.keys().key(topic, name), numbers, after))?;
        rows.sort_by_key(|row| u128::from(row.position().0) << 64 | u128::from(row.item()));
        Ok(rows)
    }

    fn rows_of(&self, topic: Topic, id: &[u8; 32]) -> Result<Vec<Row>> {
        let mut rows = self.rows(topic, id, 0..=0, LogPosition(0))?;
        rows.retain(|row| row.print() == self.keys().print(id));
        Ok(rows)
    }

    fn open(&self, pack: LogPosition) -> Result<Arc<Opened>> {
        self.packs().open(in_log(pack)?)?.ok_or_else(|| self.damaged(pack))
    }

    /// The frame that holds an item.
    fn frame_in(&self, pack: &Opened, item: u32) -> Result<Arc<Frame>> {
        let index = self.watch(pack.head.frame_of(item).ok_or(Error::IndexDamaged))?;
        self.packs().frame(pack, index)?.ok_or_else(|| self.damaged(pack.position))
    }

    pub(crate) fn forget_cached(&self) {
        self.shared.packs.forget();
        self.shared.absent.lock().clear();
    }
}

/// For a read that only the log can serve.
fn in_log(position: LogPosition) -> Result<LogPosition> {
    if position.archived().is_some() { Err(Error::BelowFloor(position)) } else { Ok(position) }
}

impl std::fmt::Debug for Snapshot {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Snapshot({} entries before byte {})", self.entries(), self.state.position)
    }
}
