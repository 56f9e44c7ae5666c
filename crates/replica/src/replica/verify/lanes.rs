//! What one lane must be: closed under its causes, with receipts that the ordered law gives again.

use super::{Fetch, Tally, Verification, list};
use crate::{Code, Error, Result};
use foldhash::HashMap;
use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::sync::Arc;
use twinlaw_archive::{Pins, noting};
use twinlaw_history::cbor::Codec;
use twinlaw_history::entry::Plan;
use twinlaw_history::{Invalid, Lane, LaneRun, Outline, PlanId, Run, vouch};
use twinlaw_laws::{Archive, Check, Rejudge, Turn, turn_of};
use twinlaw_store::{LogPosition, RunPlace, Snapshot};

/// The lanes that receipts named are let go once this many bytes of them were loaded. An assembly that many components
/// name is loaded once in that time, and not once for each.
const KEPT_BYTES_MAX: usize = 128 << 20;
/// Receipts that wait for their [`Turn`] are checked once they have this many bytes.
const WAITING_BYTES_MAX: usize = 32 << 20;

pub(super) struct Lanes<'a> {
    archive: Log<'a>,
    rejudge: Rejudge,
    /// The most that was loaded for one receipt since `rejudge` was made.
    needed_bytes: usize,
    waiting: Vec<(Turn, Arc<Run>)>,
    waiting_bytes: usize,
    pub tally: Tally,
}

/// Lanes and plans straight from the store.
struct Log<'a> {
    snapshot: &'a Snapshot,
    /// The lane that is being checked.
    current: (String, Arc<Lane>),
    /// Those that receipts have named. Each release of an assembly names all its components again.
    loaded: RefCell<HashMap<String, Arc<Lane>>>,
    loaded_bytes: Cell<usize>,
    /// An error that [`Archive`] had no way to return.
    error: RefCell<Option<Error>>,
    fetch: Fetch<'a>,
    /// What has been fetched for the present lanes, or why the archive is asked no more.
    pins: RefCell<Result<Pins>>,
}

fn lacks_archive(error: &Error) -> bool {
    error.kind() == Code::ArchiveStalled && !error.is_below_floor()
}

impl Log<'_> {
    fn fetching<T>(&self, mut read: impl FnMut() -> Result<T>) -> Result<T> {
        loop {
            let (result, missed) = noting(&mut read);
            let Some(cold) = result.as_ref().err().and_then(Error::unfetched) else { return result };
            let pins = &mut *self.pins.borrow_mut();
            let held = pins.as_mut().map_err(|error| error.clone())?;
            match (self.fetch)(cold.clone().and(missed)) {
                Ok(more) => held.add(&more),
                Err(error) => *pins = Err(error),
            }
        }
    }

    fn whole(&self, part: &str) -> Result<Arc<Lane>> {
        self.fetching(|| self.load(part, &self.snapshot.lane(part, LogPosition::default())?))
    }

    fn load(&self, part: &str, places: &[RunPlace]) -> Result<Arc<Lane>> {
        Ok(Arc::new(self.snapshot.load(part, places)?.into_iter().map(Arc::new).collect()))
    }

    fn or_keep_error<T>(&self, load: impl FnOnce() -> Result<Option<T>>) -> Option<T> {
        load().unwrap_or_else(|error| self.error.replace(Some(error)).and(None))
    }
}

impl Archive for Log<'_> {
    fn fleet(&self) -> twinlaw_history::FleetId {
        self.snapshot.fleet()
    }

    fn lane(&self, part: &str) -> Option<Arc<Lane>> {
        if let Some(lane) = self.loaded.borrow().get(part) {
            return Some(lane.clone());
        }
        let lane = match &self.current {
            (current, lane) if current == part => lane.clone(),
            _ => self.or_keep_error(|| self.whole(part).map(Some))?,
        };
        self.loaded_bytes.update(|bytes| bytes + lane.size_bytes() + part.len() + size_of::<(String, Lane)>());
        self.loaded.borrow_mut().insert(part.to_owned(), lane.clone());
        Some(lane)
    }

    fn plan(&self, id: &PlanId) -> Option<Arc<Plan>> {
        let bytes = self.or_keep_error(|| self.fetching(|| Ok(self.snapshot.plan(*id)?)))?;
        Plan::from_cbor(&bytes).ok().map(Arc::new)
    }
}

fn note_receipt(run: &Run, check: Check, report: &mut Verification) {
    report.receipts += 1;
    let (count, listed, why) = match check {
        Check::True => return,
        Check::False(why) => (&mut report.false_receipt_count, &mut report.false_receipts, why),
        Check::Unchecked(why) => (&mut report.unchecked_receipt_count, &mut report.unchecked_receipts, why),
    };
    list(count, listed, format_args!("receipt {} of part {:?}: {why}", run.last().id, run.part()));
}

impl<'a> Lanes<'a> {
    pub fn new(snapshot: &'a Snapshot, fetch: Fetch<'a>) -> Self {
        let archive = Log {
            snapshot,
            current: Default::default(),
            loaded: RefCell::default(),
            loaded_bytes: Cell::new(0),
            error: RefCell::new(None),
            fetch,
            pins: RefCell::new(Ok(Pins::default())),
        };
        let (rejudge, needed_bytes, waiting, waiting_bytes, tally) = Default::default();
        Lanes { archive, rejudge, needed_bytes, waiting, waiting_bytes, tally }
    }

    pub fn check_all(&mut self, roots: Vec<(String, RunPlace)>, report: &mut Verification) -> Result<()> {
        self.archive.pins.get_mut().iter_mut().for_each(|pins| *pins = Pins::default());
        // It only saves round trips. Each lane meets any error again.
        let _ =
            self.archive.fetching(|| Ok(self.archive.snapshot.touch_lanes(roots.iter().map(|(part, _)| &**part))?));
        for (part, root) in roots {
            let checked = self.check(&part, root, report);
            report.unless_fault(format_args!("part {part:?}"), checked)?;
        }
        Ok(())
    }

    /// Checks the lane if `root` is its first run in the log, so that each is checked once.
    fn check(&mut self, part: &str, root: RunPlace, report: &mut Verification) -> Result<()> {
        let snapshot = self.archive.snapshot;
        let places = snapshot.lane(part, snapshot.floor_position())?;
        if places.first() != Some(&root) {
            return Ok(());
        }
        places.iter().for_each(|place| self.tally.add(place));
        let (logged, mut lane) = (snapshot.load(part, &places)?, Lane::default());
        report.lanes += 1;
        match self.archive.fetching(|| Ok(snapshot.visit_dropped(part, |run| _ = lane.add(Arc::new(run.clone())))?)) {
            Err(error) if lacks_archive(&error) => {
                report.entries += logged.iter().map(|run| u64::from(run.count())).sum::<u64>();
                let receipts = logged.iter().filter(|run| run.summary().key.is_some());
                receipts.for_each(|run| note_receipt(run, Check::Unchecked(error.to_string()), report));
                return Ok(());
            }
            read => read?,
        }
        let (dropped_runs, dropped_entries) = (lane.runs().len(), lane.entries());
        lane.reserve(logged.len());
        logged.into_iter().for_each(|run| _ = lane.add(Arc::new(run)));
        let lane = Arc::new(lane);
        report.entries += lane.entries() - dropped_entries;
        if let Some(orphan) = lane.runs().iter().find(|held| held.parents.len() < held.run.parents().len()) {
            let detail = format!("a parent of entry {:.12} does not come before it", orphan.run.last().id);
            return Err(Error::new(Code::Damaged, detail));
        }
        self.let_go_if_full();
        self.archive.current = (part.to_owned(), lane.clone());
        for run in lane.runs()[dropped_runs..].iter().map(|held| &held.run).filter(|run| run.summary().key.is_some()) {
            let Some(turn) = turn_of(run) else {
                self.check_receipt(run, report)?;
                continue;
            };
            self.waiting.push((turn, run.clone()));
            self.waiting_bytes += run.bytes().len();
        }
        if self.waiting_bytes > WAITING_BYTES_MAX { self.check_waiting(report) } else { Ok(()) }
    }

    /// Checks the receipts that [`Lanes::check`] has put off.
    pub fn check_waiting(&mut self, report: &mut Verification) -> Result<()> {
        let mut waiting = std::mem::take(&mut self.waiting);
        waiting.sort_by_key(|(turn, _)| *turn);
        self.waiting_bytes = 0;
        for (_, run) in waiting {
            self.let_go_if_full();
            let checked = self.check_receipt(&run, report);
            report.unless_fault(format_args!("part {:?}", run.part()), checked)?;
        }
        Ok(())
    }

    /// What one receipt needs must not count as full, or it would all be loaded again for the next.
    fn let_go_if_full(&mut self) {
        if self.archive.loaded_bytes.get() > KEPT_BYTES_MAX + self.needed_bytes {
            (self.rejudge, self.archive.loaded, self.archive.loaded_bytes, self.needed_bytes) = Default::default();
        }
    }

    fn check_receipt(&mut self, run: &Run, report: &mut Verification) -> Result<()> {
        let before_bytes = self.archive.loaded_bytes.get();
        let check = self.rejudge.check(run, &self.archive);
        self.needed_bytes = self.needed_bytes.max(self.archive.loaded_bytes.get() - before_bytes);
        match self.archive.error.take() {
            None => note_receipt(run, check, report),
            Some(error) if lacks_archive(&error) => {
                // It has taken a lane for one that is not held.
                self.rejudge = Rejudge::default();
                note_receipt(run, Check::Unchecked(error.to_string()), report);
            }
            Some(error) => return Err(error),
        }
        Ok(())
    }

    /// Checks that each of a lane's runs has a proof or is vouched for.
    ///
    /// A peer that is behind may send runs that are held already, and the packs that vouch for them are then not logged
    /// again. So a run is judged where it first stands, and one that brings no entry needs nothing.
    pub fn check_vouching(&self, part: &str) -> Result<()> {
        let snapshot = self.archive.snapshot;
        let (mut lane, mut proven) = (Lane::default(), BTreeSet::new());
        let runs = match self
            .archive
            .fetching(|| Ok(snapshot.load_proven(part, &snapshot.lane(part, LogPosition::default())?)?))
        {
            Err(error) if lacks_archive(&error) => return Ok(()),
            runs => runs?,
        };
        for (run, proof) in runs {
            proven.extend(proof.map(|_| run.last()));
            lane.add(Arc::new(run));
        }
        let outlines: Vec<_> = lane.runs().iter().map(|held| Outline::from(&*held.run)).collect();
        vouch(&outlines, |index, vouched| {
            let LaneRun { run, held, .. } = &lane.runs()[index];
            match proven.contains(&run.last()) {
                false if !vouched && *held < run.count() => Err(Invalid::Unproven.into()),
                has_proof => Ok(has_proof),
            }
        })
    }
}
