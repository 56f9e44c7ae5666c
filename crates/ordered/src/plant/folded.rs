//! What the scheduler keeps of a lane. It lets go of each run once that is folded, so the busiest thousands of lanes
//! fit in memory, and an order there costs only the runs since the last.
//!
//! The *settled* standing lacks the runs that other plants may not hold yet, and ticks build on it. The *widest* has
//! those and the deferred runs too, and only says whether an order must wait.

mod reading;
mod recent;
mod unread;

use super::budget::{Budget, is_cold};
use super::repeats::Repeats;
use super::standing::{Standing, is_tablets};
use crate::Plant;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use twinlaw_history::{EffectId, EntryId, Hash, KeyId, LaneRun, Position, Run};
use twinlaw_replica::replica::{Cached, load_in_batches};
use twinlaw_replica::{Error, Result};
use twinlaw_store::{Appended, LogPosition, RunPlace, Snapshot, Verified};

/// A lane with this many entries keeps two standings even while they are the same. To part them again would copy every
/// measurement.
const KEPT_APART_ENTRIES: u64 = 32_000;
/// A lane with this many runs is costly to load again.
const LONG_RUNS: usize = 32;
/// A lane with this many entries has its patches folded once this many orders have asked about them. Each revision or void
/// would otherwise have them all sifted again.
const FOLDED_ENTRIES_MIN: u64 = 512;
const FOLDED_AFTER_ASKS: u32 = 4;
/// Past this many deferred suffixes on a lane, a plant is so far behind that folding them for each order would keep it so.
pub(super) const DEFERRED_SUFFIXES_MAX: usize = 16;
/// Finding an entry by its id means hashing those before it.
const SEARCHED_ENTRIES_MAX: usize = 20_000;
/// A state holds on to tablets' runs until it folds them, which it does by this size.
const UNFOLDED_BYTES_MAX: usize = 512 << 10;

/// The most that a lane keeps of a tick's runs until it is next used. The cache does not count them.
const OWN_BYTES_MAX: usize = 4 << 10;

/// Ranges of the log whose tablets' runs are still spreading.
pub(super) struct Unsettled(Vec<(Range<LogPosition>, usize)>);

impl Unsettled {
    pub fn new(ranges: &[Range<LogPosition>]) -> Self {
        let mut ranges: Vec<_> = ranges.iter().cloned().zip(0..).filter(|(range, _)| !range.is_empty()).collect();
        ranges.sort_unstable_by_key(|(range, _)| range.start);
        Unsettled(ranges)
    }

    fn starts_by(&self, position: LogPosition) -> bool {
        self.0.first().is_some_and(|(range, _)| range.start <= position)
    }

    /// The caller's index for the range that has this position.
    fn of(&self, position: LogPosition) -> Option<usize> {
        let (range, given) = self.0.get(self.0.partition_point(|(range, _)| range.end <= position))?;
        range.contains(&position).then_some(*given)
    }
}

/// A run starts higher than each run that has one of its parents.
pub(super) fn in_causal_order(runs: impl IntoIterator<Item = Arc<Run>>) -> Vec<Arc<Run>> {
    let mut runs = Vec::from_iter(runs);
    runs.sort_by_key(|run| run.first_height());
    runs
}

fn short_key(key: KeyId) -> u64 {
    u64::from_be_bytes(*key.0.first_chunk().expect("an id has 32 bytes"))
}

/// A tablet's run that is not settled.
struct Pending {
    run: LaneRun,
    /// The pending runs that it descends from directly, or shares entries with.
    causes: Vec<RunPlace>,
}

#[derive(Default)]
pub(crate) struct FoldedLane {
    /// It has all of the lane's runs that are before this position.
    through: LogPosition,
    /// The log up to there, unless that was durable. No reader may see the rest, and a failed sync takes it back.
    appended: Option<Appended>,
    /// The highest floor under which it has been loaded.
    floor: LogPosition,
    /// The first bytes of its orders' keys, at a plant with an archive.
    keys: foldhash::HashSet<u64>,
    /// Where its last run is, and its last one by a tablet.
    last: Option<LogPosition>,
    last_tablets: Option<LogPosition>,
    /// Otherwise only readers have used it.
    is_scheduled: bool,
    repeats: Repeats,
    recent: recent::Recent,
    settled: Standing,
    pending: BTreeMap<RunPlace, Pending>,
    pending_ends: BTreeMap<Position, RunPlace>,
    /// With the pending runs. If there is none, that is `settled`.
    whole: Option<Standing>,
    /// By suffix.
    deferred: BTreeMap<Hash, Vec<Arc<Run>>>,
    /// With the deferred runs too, until either they or the lane change.
    widest: Option<Standing>,
    /// What those runs name and the lane lacks, if that could fail one of their values.
    missing_grounds: BTreeSet<EffectId>,
    tablets_bytes: usize,
    /// How often it has been [prepared](FoldedLane::prepare).
    asks: u32,
    /// Settled runs of tablets that are in neither standing yet. Only a caller that looks at no patch finds any.
    unread: Vec<RunPlace>,
    /// The runs that this plant's last tick wrote here, with that tick's place in the log. They are not yet folded.
    own: Option<(Appended, Range<LogPosition>, Vec<Arc<Run>>)>,
}

impl Cached for FoldedLane {
    fn size_bytes(&self) -> usize {
        let states = self.settled.state.size_bytes() + self.whole.as_ref().map_or(0, |whole| whole.state.size_bytes());
        states + self.keys.capacity() * 9 + self.repeats.size_bytes() + self.tablets_bytes.min(UNFOLDED_BYTES_MAX)
    }

    /// A few runs can hold a million patches, which would not fit among the short lanes even for one order.
    fn is_short(&self, bound_bytes: usize) -> bool {
        self.repeats.runs() < LONG_RUNS && self.size_bytes() < bound_bytes / 256
    }
}

/// What the lanes of one tick are brought up to.
pub(super) struct Moment<'a> {
    pub replica: &'a Plant,
    pub snapshot: Snapshot,
    pub unsettled: Unsettled,
    pub budget: Budget,
    /// Nothing will look at the lanes' patches, so some may be left out.
    pub skips_patches: bool,
}

impl FoldedLane {
    /// Brings the lane up to the moment, unless it is already further, and returns the ranges that its unsettled runs
    /// wait for.
    ///
    /// A run is settled if it is a plant's, if a plant's run descends from it, or if neither it nor an ancestor is in
    /// an unsettled range.
    pub(super) fn refresh(&mut self, part: &str, moment: &Moment<'_>) -> Result<BTreeSet<usize>> {
        self.schedule(&moment.unsettled);
        let refreshed = self.load(part, moment).and_then(|()| self.settle(moment));
        refreshed.inspect_err(|error| self.drop_after(error))
    }

    /// An error may have left it half folded.
    fn drop_after(&mut self, error: &Error) {
        if !is_cold(error) {
            *self = FoldedLane::default();
        }
    }

    /// Keeps a tick's runs, so that they need not be read back. Many lanes are not used again, and never fold them.
    pub(super) fn keep_own(&mut self, tick: &Range<LogPosition>, appended: &Appended, runs: Vec<Arc<Run>>) {
        let size_bytes: usize = runs.iter().map(|run| run.bytes().len()).sum();
        self.own = (size_bytes <= OWN_BYTES_MAX).then(|| (appended.clone(), tick.clone(), runs));
    }

    fn is_undone(&self) -> bool {
        self.appended.as_ref().is_some_and(Appended::is_undone)
    }

    fn load(&mut self, part: &str, moment: &Moment<'_>) -> Result<()> {
        let snapshot = &moment.snapshot;
        // It outlasts a rise, unless runs that it has yet to read are no longer where they were.
        let floor = snapshot.floor_position();
        let has_moved = || self.through < floor || self.unread.iter().any(|it| snapshot.has_dropped(it.position));
        if self.is_undone() || floor < self.floor || (floor > self.floor && has_moved()) {
            *self = FoldedLane { is_scheduled: self.is_scheduled, ..<_>::default() };
        }
        self.floor = floor;
        if !moment.skips_patches {
            self.read_unread(part, moment)?;
        }
        if self.through >= snapshot.position() {
            return Ok(());
        }
        let places = snapshot.lane(part, self.through)?;
        if self.may_repeat_unread(&places) {
            self.read_unread(part, moment)?;
        }
        moment.budget.spend_on(&places)?;
        let is_new = self.through == LogPosition::default();
        let places = if is_new && moment.skips_patches { self.load_line(part, moment, &places)? } else { &places };
        let own = self.own.take().filter(|(appended, ..)| !appended.is_undone());
        let (tick, own) = own.map(|(_, tick, runs)| (tick, runs)).unwrap_or_default();
        let [start, end] = [tick.start, tick.end].map(|at| places.partition_point(|place| place.position < at));
        // Another part's name may have the same hash, and a reader may have folded the runs already.
        let (start, end, own) = if end - start == own.len() { (start, end, own) } else { (0, 0, Vec::new()) };
        load_in_batches(snapshot, part, &places[..start], |place, run| self.add(moment, place, run))?;
        places[start..end].iter().zip(own).try_for_each(|(place, run)| self.add(moment, *place, run))?;
        load_in_batches(snapshot, part, &places[end..], |place, run| self.add(moment, place, run))?;
        self.through = snapshot.position();
        self.appended = Some(snapshot.appended()).filter(|appended| !appended.is_durable());
        Ok(())
    }

    fn add(&mut self, moment: &Moment<'_>, place: RunPlace, run: Arc<Run>) -> Result<()> {
        self.keys.extend(moment.replica.archive().and_then(|_| run.summary().key).map(short_key));
        self.last = Some(place.position);
        self.last_tablets = if is_tablets(&run) { self.last } else { self.last_tablets };
        let repeated = self.repeats.add(&moment.snapshot, &run, place)?;
        if repeated == Some(run.count()) {
            return Ok(());
        }
        let mut causes: Vec<_> = run.parents().iter().filter_map(|parent| self.pending_with(*parent)).collect();
        let is_twin = |other: &Run| (other.writer(), other.header_bytes()) == (run.writer(), run.header_bytes());
        let twin = || self.pending.iter().rfind(|(_, other)| is_twin(&other.run.run)).map(|(place, _)| *place);
        causes.extend(repeated.and_then(|_| twin()));
        let waits = is_tablets(&run) && (!causes.is_empty() || moment.unsettled.of(place.position).is_some());
        self.tablets_bytes += if is_tablets(&run) { run.bytes().len() } else { 0 };
        let run = LaneRun { run, held: repeated.unwrap_or(0), parents: Box::default() };

        self.widest = None;
        self.recent.before(&run.run, self.whole.as_ref().unwrap_or(&self.settled));
        if waits && self.whole.is_none() {
            self.whole = Some(self.settled.clone());
        }
        self.whole.iter_mut().try_for_each(|whole| whole.add(moment.replica, &run))?;
        if waits {
            self.pending_ends.insert(run.run.last(), place);
            self.pending.insert(place, Pending { run, causes });
            return Ok(());
        }
        let mut ancestors = BTreeSet::new();
        while let Some(cause) = causes.pop() {
            if let Some(pending) = self.pending.get(&cause).filter(|_| ancestors.insert(cause)) {
                causes.extend(&pending.causes);
            }
        }
        ancestors.into_iter().try_for_each(|place| self.promote(moment.replica, place))?;
        self.settled.add(moment.replica, &run)
    }

    /// The pending run that has an entry.
    fn pending_with(&self, entry: Position) -> Option<RunPlace> {
        if let Some(place) = self.pending_ends.get(&entry) {
            return Some(*place);
        }
        // Only hashing a run shows an entry in its middle, and nearly every parent is the end of a run.
        if self.repeats.is_end(&entry.id) {
            return None;
        }
        let mut pending = self.pending.iter();
        pending.find(|(_, pending)| pending.run.run.count_through(entry).is_some()).map(|(place, _)| *place)
    }

    fn promote(&mut self, replica: &Plant, place: RunPlace) -> Result<()> {
        let pending = self.pending.remove(&place).expect("the caller found it");
        self.pending_ends.remove(&pending.run.run.last());
        self.settled.add(replica, &pending.run)
    }

    fn settle(&mut self, moment: &Moment<'_>) -> Result<BTreeSet<usize>> {
        let (mut waits_for, mut settled) = (BTreeSet::new(), BTreeSet::new());
        for (place, pending) in &self.pending {
            let range = moment.unsettled.of(place.position);
            let stays = |cause: &RunPlace| self.pending.contains_key(cause) && !settled.contains(cause);
            if range.is_none() && !pending.causes.iter().any(stays) {
                settled.insert(*place);
            }
            waits_for.extend(range);
        }
        let is_all = settled.len() == self.pending.len();
        match self.whole.take_if(|whole| is_all && whole.state.entries() < KEPT_APART_ENTRIES) {
            Some(whole) => (self.settled, self.pending, self.pending_ends) = (whole, BTreeMap::new(), BTreeMap::new()),
            None => {
                moment.budget.spend_on(&Vec::from_iter(settled.iter().copied()))?;
                settled.into_iter().try_for_each(|place| self.promote(moment.replica, place))?;
            }
        }
        Ok(waits_for)
    }

    /// The range of the earliest unsettled run that has one of these entries. It gives up on a long search.
    pub(super) fn unsettled_with(&self, entries: &BTreeSet<EntryId>, unsettled: &Unsettled) -> Option<usize> {
        let runs = self.pending.iter().filter_map(|(place, it)| Some((unsettled.of(place.position)?, &it.run.run)));
        let ids = runs.flat_map(|(range, run)| run.entries().map(move |(position, _)| (range, position.id)));
        ids.take(SEARCHED_ENTRIES_MAX).find(|(_, id)| entries.contains(id)).map(|(range, _)| range)
    }

    /// Works out now what judging an order on its patches would.
    pub(super) fn prepare(&mut self, is_for_release: bool) {
        self.asks = self.asks.saturating_add(1);
        for Standing { state, .. } in [&self.settled].into_iter().chain(&self.whole) {
            if self.asks > FOLDED_AFTER_ASKS && state.entries() >= FOLDED_ENTRIES_MIN {
                state.fold_waiting_patches();
            }
            state.prepare(is_for_release);
            if is_for_release && state.has_a_file_and_a_strike() {
                state.fold_waiting_patches();
            }
        }
    }

    /// Whether it is known that no order before this position has the key.
    pub(super) fn lacks_key_before(&self, key: KeyId, position: LogPosition) -> bool {
        self.through >= position && !self.keys.contains(&short_key(key))
    }

    pub(super) fn settled(&self) -> &Standing {
        &self.settled
    }

    /// What the last [`FoldedLane::widest`] lacks, and might fail a deferred value by.
    pub(super) fn missing_grounds(&self) -> Vec<EffectId> {
        self.missing_grounds.iter().filter(|_| self.widest.is_some()).copied().collect()
    }

    /// The standing with the pending runs and those of `deferred`. It is none if they are too many, or one cites a plan
    /// that is not held, so that what they would change is not known.
    pub(super) fn widest(
        &mut self,
        part: &str,
        moment: &Moment<'_>,
        deferred: &[Arc<Verified>],
    ) -> Result<Option<&Standing>> {
        if deferred.len() > DEFERRED_SUFFIXES_MAX {
            return Ok(None);
        }
        // A deferred run may be the twin of one of them.
        if !deferred.is_empty() {
            self.read_unread(part, moment).inspect_err(|error| self.drop_after(error))?;
        }
        let ids: BTreeSet<_> = deferred.iter().map(|suffix| suffix.id()).collect();
        if !self.deferred.keys().eq(&ids) {
            self.widest = None;
            self.deferred.retain(|id, _| ids.contains(id));
        }
        for suffix in deferred {
            if let Entry::Vacant(new) = self.deferred.entry(suffix.id()) {
                new.insert(suffix.runs(part)?.into_iter().map(Arc::new).collect());
            }
        }
        let whole = self.whole.as_ref().unwrap_or(&self.settled);
        if deferred.is_empty() {
            return Ok(Some(whole));
        }
        if self.widest.is_none() {
            let (mut widest, mut folded) = (whole.clone(), BTreeSet::new());
            for run in in_causal_order(self.deferred.values().flatten().cloned()) {
                for id in &run.summary().plans {
                    if moment.replica.plan(*id)?.is_none() {
                        return Ok(None);
                    }
                }
                let logged = self.repeats.held(&moment.snapshot, &run)?.unwrap_or(0);
                let held = run.entries().filter(|(position, _)| !folded.insert(position.id)).count() as u32;
                if logged.max(held) < run.count() {
                    widest.add(moment.replica, &LaneRun { run, held: logged.max(held), parents: Box::default() })?;
                }
            }
            self.missing_grounds =
                self.deferred.values().flatten().flat_map(|run| widest.state.missing_grounds(run)).collect();
            self.widest = Some(widest);
        }
        Ok(self.widest.as_ref())
    }
}
