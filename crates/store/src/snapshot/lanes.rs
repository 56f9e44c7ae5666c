//! Finding and loading runs.

use crate::floor::{listed_place, place_of};
use crate::index::{ALL_NUMBERS, Keys, Row, Topic};
use crate::{Error, LogPosition, Lookup, Result, Snapshot};
use foldhash::HashSet;
use std::collections::BTreeMap;
use twinlaw_archive::{BookRun, ItemAt};
use twinlaw_history::{Frame, Height, Position, Proof, Run, limits};

const MAX_ABSENT_ENTRIES: usize = 4096;
/// How far from its claimed height a tick's missing entry is looked for, to tell a false height from a late cause. Ticks
/// often come before their causes, and their lanes may be long. A shift's is looked for in the whole lane. Both are
/// looked for only at the ends of runs, and [`Snapshot::find_false_heights`] does the rest once they have waited.
const FALSE_HEIGHT_REACH: u64 = 4096;

/// Where a run is in the log. Places order as the log does, which is a causal order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Default)]
pub struct RunPlace {
    /// The position of its pack.
    pub position: LogPosition,
    pub item: u32,
    pub last_height: Height,
    pub entries: u32,
}

/// Tells a run from the others of its lane. Unlike its place, it stays the same when the run is dropped.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct RunName {
    last_height: Height,
    print: u64,
}

/// Whether a run has the height of one of these ascending entries before its end.
pub(crate) fn spans(run: &Row, sought: &[Position]) -> bool {
    let first = sought.get(sought.partition_point(|entry| entry.height.0 < run.first_height()));
    first.is_some_and(|entry| entry.height.0 < run.number())
}

/// Those of these ascending entries that a run has before its end.
pub(crate) fn inside(run: &Run, sought: &[Position]) -> impl Iterator<Item = Position> {
    let entries = run.entries().map(|(entry, _)| entry);
    entries.filter(|entry| *entry != run.last() && sought.binary_search(entry).is_ok())
}

impl RunPlace {
    pub(super) fn archived(&self) -> Option<ItemAt> {
        self.position.archived().map(|pack| ItemAt { pack, item: self.item })
    }

    fn first_height(&self) -> u64 {
        (self.last_height.0 + 1).saturating_sub(self.entries.into())
    }

    pub(crate) fn of(row: &Row) -> RunPlace {
        RunPlace {
            position: row.position(),
            item: row.item(),
            last_height: Height(row.number()),
            entries: row.count().into(),
        }
    }
}

impl Snapshot {
    /// The places of a lane's runs at or after a position, in log order, from the index alone. A restored writer's
    /// twins and prefixes are all there. So are the runs of any part whose name has the same 64-bit hash, which
    /// [`Snapshot::load`] leaves out.
    ///
    /// Position 0 is the start of history, and so takes in what is below the floor. A position in the dropped log is an error.
    pub fn lane(&self, part: &str, after: LogPosition) -> Result<Vec<RunPlace>> {
        self.list_lane(part, after, |_| false, |place, _| place)
    }

    /// The same, with `make` given each place and the [print](Keys::print) of its run's last id. A dropped run may have to be loaded
    /// for that, so it has a print only if its last height `is_compared`.
    fn list_lane<T>(
        &self,
        part: &str,
        after: LogPosition,
        is_compared: impl Fn(Height) -> bool,
        make: impl Fn(RunPlace, Option<u64>) -> T,
    ) -> Result<Vec<T>> {
        let mut listed = Vec::new();
        if after < self.floor_position() {
            if after > LogPosition(0) {
                return Err(Error::BelowFloor(after));
            }
            self.list_old(part, Height(0)..=Height(u64::MAX), |old| {
                let place = listed_place(old);
                if after == LogPosition(0) || place.position >= after {
                    let id = is_compared(old.last_height).then(|| self.old_last_id(part, old)).transpose()?;
                    listed.push(make(place, id.map(|id| self.keys().print(&id.0))));
                }
                Ok(())
            })?;
        }
        let rows = self.rows(Topic::Run, part.as_bytes(), ALL_NUMBERS, after)?;
        listed.extend(rows.iter().map(|row| make(RunPlace::of(row), Some(Keys::id_print(row.print())))));
        Ok(listed)
    }

    /// For each part, the most runs that the log can have of it. It is much quicker than listing each lane.
    pub fn logged_runs_max(&self, parts: &[String]) -> Result<Vec<usize>> {
        let mut keys = Vec::from_iter(parts.iter().map(|part| self.keys().key(Topic::Run, part.as_bytes())).zip(0..));
        keys.sort_unstable_by_key(|(key, _)| *key);
        let ((keys, places), mut counts): ((Vec<_>, Vec<usize>), _) = (keys.into_iter().unzip(), vec![0; parts.len()]);
        self.probe(&keys, |index, bucket| bucket.rows(ALL_NUMBERS).map(|rows| counts[places[index]] += rows.len()))?;
        Ok(counts)
    }

    /// Whether [`Snapshot::lane`] has any place for this part.
    pub fn holds_lane(&self, part: &str) -> Lookup {
        Lookup::of(self.lane(part, LogPosition(0)), |places| !places.is_empty())
    }

    /// As [`Snapshot::lane`], with only the first place of a run that is in the log twice.
    pub fn distinct_lane(&self, part: &str, after: LogPosition) -> Result<Vec<(RunPlace, RunName)>> {
        let named = |place: RunPlace, print: Option<u64>| {
            (place, RunName { last_height: place.last_height, print: print.expect("each run is compared") })
        };
        let (mut runs, mut seen) = (self.list_lane(part, after, |_| true, named)?, HashSet::default());
        runs.retain(|(_, name)| seen.insert(*name));
        Ok(runs)
    }

    /// As [`Snapshot::lane`] from the start, less the first runs as far as the index alone shows that a holder of
    /// `theirs` (ascending) has them. An entry has an ancestor at every lower height. So while the lane has one entry at each
    /// height, whoever holds one holds all below it.
    pub fn lane_beyond(&self, part: &str, theirs: &[Position]) -> Result<Vec<RunPlace>> {
        let is_stated = |height| theirs.binary_search_by_key(&height, |held| held.height).is_ok();
        let runs = self.list_lane(part, LogPosition(0), is_stated, |place, print| (place, print))?;
        let top = theirs.last().map_or(0, |held| held.height.0);
        let mut rising: Vec<_> = runs.iter().filter(|(place, _)| place.first_height() <= top).collect();
        rising.sort_unstable_by_key(|(place, _)| place.first_height());
        let mut shared_height = Height(0);
        for (index, &&(RunPlace { last_height, .. }, print)) in rising.iter().enumerate() {
            if rising.get(index + 1).is_some_and(|(next, _)| next.first_height() <= last_height.0) {
                break;
            }
            let level = &theirs[theirs.partition_point(|held| held.height < last_height)..];
            let mut level = level.iter().take_while(|held| held.height == last_height);
            if level.any(|held| print == Some(self.keys().print(&held.id.0))) {
                shared_height = last_height;
            }
        }
        Ok(runs.iter().map(|(place, _)| *place).filter(|place| place.last_height > shared_height).collect())
    }

    /// The part's runs at these places, in their order.
    pub fn load(&self, part: &str, places: &[RunPlace]) -> Result<Vec<Run>> {
        let (mut reader, mut runs) = (self.run_reader(), Vec::with_capacity(places.len()));
        for place in places {
            runs.extend(reader.run(part, place)?);
        }
        Ok(runs)
    }

    pub(super) fn run_in(&self, frame: &Frame, place: &RunPlace) -> Result<Run> {
        let run = frame.has(place.item).then(|| frame.item(place.item).ok()?.into_run()).flatten();
        self.watch(run.filter(|run| run.last().height == place.last_height).ok_or(Error::IndexDamaged))
    }

    /// As [`Snapshot::load`], each with its [`Snapshot::proof`].
    pub fn load_proven(&self, part: &str, places: &[RunPlace]) -> Result<Vec<(Run, Option<Proof>)>> {
        let (mut runs, mut reader) = (Vec::with_capacity(places.len()), self.run_reader());
        for place in places {
            if place.archived().is_some() {
                let proof = reader.proof(part, place)?;
                runs.extend(reader.run(part, place)?.map(|run| (run, proof)));
                continue;
            }
            // In this order the pack is read once.
            let proof = self.proof(place)?;
            runs.extend(self.load(part, &[*place])?.pop().map(|run| (run, proof)));
        }
        Ok(runs)
    }

    /// A run's proof, with its writer's seal: made from its pack or, for a run that came without its pack, the one
    /// that it came with, if any.
    pub fn proof(&self, place: &RunPlace) -> Result<Option<Proof>> {
        if let Some(at) = place.archived() {
            return Ok(self.old_item(at)?.proof);
        }
        let pack = self.open(place.position)?;
        Ok(pack.head.proof(&*self.frame_in(&pack, place.item)?, place.item))
    }

    /// A run that holds an entry: the first that ends with it, or else the first that has it at all.
    pub fn find(&self, part: &str, entry: Position) -> Result<Option<RunPlace>> {
        if let Some(place) = self.run_ending_with(part, entry)? {
            return Ok(Some(place));
        }
        Ok(self.find_inside(part, &[entry])?.remove(&entry).map(|(place, _)| place))
    }

    /// For each of these ascending entries that is in the middle of a run: the first such run, and whether it is an order's.
    pub(crate) fn find_inside(&self, part: &str, sought: &[Position]) -> Result<BTreeMap<Position, (RunPlace, bool)>> {
        let (higher, mut reader, mut found) = (self.unsearched(part, sought)?, self.run_reader(), BTreeMap::new());
        self.visit_old_at(part, sought.iter().map(|entry| entry.height), |old: &BookRun| {
            let (first, last) = (old.run.first_height(), old.run.last().height);
            if sought.get(sought.partition_point(|entry| entry.height < first)).is_some_and(|it| it.height < last) {
                for entry in inside(&old.run, sought) {
                    found.entry(entry).or_insert((place_of(old), old.run.summary().key.is_some()));
                }
            }
        })?;
        for place in higher.iter().filter(|row| spans(row, sought)).map(RunPlace::of) {
            if found.len() == sought.len() {
                break;
            }
            if let Some(run) = reader.run(part, &place)? {
                for entry in inside(&run, sought) {
                    found.entry(entry).or_insert((place, run.summary().key.is_some()));
                }
            }
        }
        if !higher.is_empty() && (self.floor.is_none() || !self.is_replaying) {
            let (key, mut absent) = (self.keys().key(Topic::Run, part.as_bytes()), self.shared.absent.lock());
            if absent.len() >= MAX_ABSENT_ENTRIES {
                absent.clear();
            }
            let lacked = sought.iter().filter(|entry| !found.contains_key(entry)).take(MAX_ABSENT_ENTRIES);
            lacked.for_each(|entry| _ = absent.insert((key, *entry), self.position()));
        }
        Ok(found)
    }

    /// Only a run's bytes can show an entry in its middle. A deferred suffix asks for the same entry again and again, so
    /// each run is loaded for it once. These runs end above one of the ascending entries, and have not been.
    fn unsearched(&self, part: &str, sought: &[Position]) -> Result<Vec<Row>> {
        let (key, absent) = (self.keys().key(Topic::Run, part.as_bytes()), self.shared.absent.lock());
        let searched = sought.iter().map(|entry| absent.get(&(key, *entry)).copied().unwrap_or_default()).min();
        drop(absent);
        let (reach, mut rows) = (limits::RUN_ENTRIES as u64, Vec::new());
        for near in sought.chunk_by(|a, b| b.height.0 - a.height.0 <= reach) {
            let heights = near[0].height.0 + 1..=near[near.len() - 1].height.0 + reach;
            rows.extend(self.rows(Topic::Run, part.as_bytes(), heights, searched.unwrap_or_default())?);
        }
        Ok(rows)
    }

    /// As [`Snapshot::holds`], but from the index alone. It is also true of an entry that may be in the middle of a run,
    /// until a search or an admission has looked there, and of one that an admission would refuse for its height.
    ///
    /// It is for a cause that an admission has lacked, which can only have come by way of the log. So it is never cold, and
    /// misses a cause that has come and been dropped since.
    pub fn may_hold(&self, cause: &crate::Missing) -> Lookup {
        match cause {
            _ if self.floor.is_some() && !self.is_replaying => self.log_alone().may_hold(cause),
            crate::Missing::Entry { part, position } => self.may_hold_entry(part, *position).into(),
            crate::Missing::Unfetched => Lookup::No,
            _ => self.holds(cause),
        }
    }

    fn may_hold_entry(&self, part: &str, entry: Position) -> Result<bool> {
        Ok(self.run_ending_with(part, entry)?.is_some()
            || self.is_known_false(entry)
            || self.unsearched(part, &[entry])?.iter().any(|row| spans(row, &[entry])))
    }

    /// The index of the first of a suffix's runs, from `from` on, that is an order which is not known to be held. It
    /// reads nothing from the log.
    pub fn first_lacked_order(&self, suffix: &crate::Verified, from: usize) -> Option<usize> {
        let facts = suffix.facts();
        (from..facts.runs.len()).filter(|index| facts.runs[*index].is_ordered()).find(|index| {
            let (part, own) = (facts.part(&facts.runs[*index]), facts.runs[*index].row);
            !Lookup::from(self.has_run_like(part, own)).is_yes()
        })
    }

    fn has_run_like(&self, part: &str, own: Row) -> Result<bool> {
        let rows = self.rows(Topic::Run, part.as_bytes(), own.number()..=own.number(), LogPosition(0))?;
        let mut is_held = rows.iter().any(|row| Keys::same_id(row.print(), own.print()));
        let heights = (!is_held).then_some(Height(own.number())).into_iter();
        self.visit_old_at(part, heights, |old| is_held |= Keys::same_id(self.keys().print_of(&old.run), own.print()))?;
        Ok(is_held)
    }

    /// Reads a lane's runs at or after a position, and looks for these missing entries at other heights. An id covers its
    /// height, so such a cause can never come. From then on, a suffix that needs one is refused.
    pub fn find_false_heights(&self, part: &str, sought: &[Position], after: LogPosition) -> Result<()> {
        let (mut reader, mut by_id) = (self.run_reader(), BTreeMap::<_, Vec<_>>::new());
        sought.iter().for_each(|entry| by_id.entry(entry.id).or_default().push(*entry));
        for place in self.lane(part, after)? {
            for (held, _) in reader.run(part, &place)?.iter().flat_map(Run::entries) {
                for entry in by_id.get(&held.id).into_iter().flatten().filter(|entry| **entry != held) {
                    let mut known = self.shared.false_heights.lock();
                    if known.len() >= MAX_ABSENT_ENTRIES {
                        known.pop_first();
                    }
                    known.insert(*entry);
                }
            }
        }
        Ok(())
    }

    pub(crate) fn is_known_false(&self, entry: Position) -> bool {
        self.shared.false_heights.lock().contains(&entry)
    }

    pub(crate) fn ends_run_at_another_height(&self, part: &str, entry: Position, is_for_tick: bool) -> Result<bool> {
        let (height, print) = (entry.height.0, self.keys().print(&entry.id.0));
        let near = height.saturating_sub(FALSE_HEIGHT_REACH)..=height + FALSE_HEIGHT_REACH;
        let heights = if is_for_tick { near } else { ALL_NUMBERS };
        let rows = self.rows(Topic::Run, part.as_bytes(), heights, LogPosition(0))?;
        Ok(rows.iter().any(|row| Keys::same_id(row.print(), print) && row.number() != height))
    }
}
