//! One lane in memory, which follows the store's index.

use super::{Cached, Handle, Replica, View};
use crate::Result;
use std::collections::BTreeSet;
use std::sync::Arc;
use twinlaw_history::{Basis, Position, Role, Run};
use twinlaw_store::{LogPosition, RunPlace, Snapshot};

/// A lane with this many runs is worth keeping whoever asked for it. Smaller ones are cheap to load again.
pub const BUSY_RUNS: usize = 64;
const LONG_RUNS: usize = 4 * BUSY_RUNS;
const BATCH_RUNS: usize = 4096;
const BATCHES_AHEAD_MAX: usize = 4;

#[derive(Default)]
pub struct CachedLane {
    /// It has all of the lane's runs that are before this position.
    through: LogPosition,
    /// The floor under which its places hold.
    floor: LogPosition,
    /// All that the store has of the lane.
    pub all: View,
    /// Where each run of `all` is. They ascend.
    pub places: Vec<RunPlace>,
}

impl CachedLane {
    /// Calls `work` on the lane at `snapshot` or further. Readers share it, so runs that are not yet durable go into a copy.
    fn at<T>(&mut self, part: &str, snapshot: &Snapshot, work: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let pending = self.refresh(part, snapshot)?;
        if pending.is_empty() {
            return work(self);
        }
        let mut copy = CachedLane { all: self.all.lane().clone().into(), places: self.places.clone(), ..*self };
        copy.load(part, snapshot, &pending).and_then(|()| work(&mut copy))
    }

    /// Brings the lane up to what is durable of `snapshot`, unless it is already further, and returns the places of the rest.
    fn refresh(&mut self, part: &str, snapshot: &Snapshot) -> Result<Vec<RunPlace>> {
        let floor = snapshot.floor_position();
        // It outlasts a rise, unless some of its runs have other places now.
        let has_moved = || self.through < floor || self.places.iter().any(|it| snapshot.has_dropped(it.position));
        if floor < self.floor || (floor > self.floor && has_moved()) {
            *self = CachedLane::default();
        }
        self.floor = floor;
        if self.through >= snapshot.position() {
            return Ok(Vec::new());
        }
        let (mut places, durable) = (snapshot.lane(part, self.through)?, snapshot.durable_position());
        let pending = places.split_off(places.partition_point(|place| place.position < durable));
        self.load(part, snapshot, &places)?;
        self.through = self.through.max(durable);
        Ok(pending)
    }

    fn load(&mut self, part: &str, snapshot: &Snapshot, places: &[RunPlace]) -> Result<()> {
        self.all.reserve(places.len());
        // Runs that it has already, as after a load that failed halfway, change nothing.
        load_in_batches(snapshot, part, places, |place, run| {
            self.places.extend(self.all.add(run).then_some(place));
            Ok(())
        })
    }

    /// How many of its runs are before `position`.
    pub fn runs_before(&self, position: LogPosition) -> usize {
        self.places.partition_point(|place| place.position < position)
    }
}

impl Cached for CachedLane {
    fn size_bytes(&self) -> usize {
        self.all.size_bytes() + self.places.capacity() * size_of::<RunPlace>()
    }

    /// On a plant that is an ordinary part, which is seldom read twice. A tablet's bound is so low that few are short.
    fn is_short(&self, bound_bytes: usize) -> bool {
        self.size_bytes() < bound_bytes / 1024
    }
}

/// Hands a lane's runs to `take` in order. A long lane's are decoded on a second thread meanwhile.
pub fn load_in_batches(
    snapshot: &Snapshot,
    part: &str,
    places: &[RunPlace],
    mut take: impl FnMut(RunPlace, Arc<Run>) -> Result<()>,
) -> Result<()> {
    // Each was checked when it was admitted, and the log's checksums show that it has not changed.
    let load = |places: &[RunPlace]| {
        let (mut reader, mut runs) = (snapshot.run_reader(), Vec::with_capacity(places.len()));
        for place in places {
            runs.extend(reader.run_to_send(part, place)?.map(Arc::new));
        }
        Result::<_>::Ok(runs)
    };
    let mut take_all = |places: &[RunPlace], runs: Vec<Arc<Run>>| {
        let mut places = places.iter().copied();
        runs.into_iter().try_for_each(|run| {
            // Loading leaves out the places of another part whose name has the same hash.
            let place = places.find(|place| (place.last_height, place.entries) == (run.last().height, run.count()));
            take(place.expect("each run was loaded from one of the places"), run)
        })
    };
    if places.len() <= BATCH_RUNS {
        return take_all(places, load(places)?);
    }
    std::thread::scope(|scope| {
        let (sender, loaded) = std::sync::mpsc::sync_channel(BATCHES_AHEAD_MAX);
        scope.spawn(move || places.chunks(BATCH_RUNS).all(|places| sender.send(load(places)).is_ok()));
        places.chunks(BATCH_RUNS).zip(loaded).try_for_each(|(places, runs)| take_all(places, runs?))
    })
}

/// Those of a lane's places whose runs begin at the same height as `run`. No other can share an entry with it.
pub fn possible_twins(places: &[RunPlace], run: &Run) -> Vec<RunPlace> {
    let is_level = |place: &RunPlace| place.last_height.0 + 1 == run.first_height().0 + u64::from(place.entries);
    places.iter().copied().filter(is_level).collect()
}

impl Replica {
    /// Calls `work` on a lane that is at `snapshot` or further, under that lane's lock alone.
    pub fn with_lane<T>(
        &self,
        part: &str,
        snapshot: &Snapshot,
        work: impl FnOnce(&mut CachedLane) -> Result<T>,
    ) -> Result<T> {
        self.with_handle(part, &self.lanes.handle(part), snapshot, work)
    }

    pub(crate) fn with_handle<T>(
        &self,
        part: &str,
        handle: &Handle<CachedLane>,
        snapshot: &Snapshot,
        work: impl FnOnce(&mut CachedLane) -> Result<T>,
    ) -> Result<T> {
        self.lanes.with(part, handle, |lane| lane.at(part, snapshot, work))
    }

    /// [`Replica::with_lane`] for a sweep over many lanes: a small one that was not in the cache stays out of it.
    pub fn with_passing_lane<T>(
        &self,
        part: &str,
        snapshot: &Snapshot,
        work: impl FnOnce(&mut CachedLane) -> Result<T>,
    ) -> Result<T> {
        if let Some(handle) = self.lanes.peek(part) {
            return self.with_handle(part, &handle, snapshot, work);
        }
        let mut lane = CachedLane::default();
        lane.refresh(part, snapshot)?;
        if lane.places.len() < BUSY_RUNS {
            return lane.at(part, snapshot, work);
        }
        self.with_handle(part, &Handle::new(lane.into()), snapshot, work)
    }

    /// Positions from which a peer can tell what this node lacks of a lane. Unsealed runs play no part.
    pub fn locator(&self, part: &str) -> Result<Vec<Position>> {
        let snapshot = self.store.snapshot();
        if self.role() == Role::Plant {
            // A plant asks only for missing causes, and may as well get some that it has as load a long lane.
            let places = snapshot.lane(part, LogPosition::default())?;
            if places.len() > LONG_RUNS {
                let behind = (1..BUSY_RUNS).chain(std::iter::successors(Some(BUSY_RUNS), |behind| Some(2 * behind)));
                let some: Vec<_> = behind.map_while(|behind| Some(places[places.len().checked_sub(behind)?])).collect();
                let ends: BTreeSet<_> = snapshot.load(part, &some)?.iter().map(Run::last).collect();
                return Ok(Vec::from_iter(ends));
            }
        }
        self.with_passing_lane(part, &snapshot, |lane| Ok(lane.all.lane().locator()))
    }

    /// A lane's heads, leaving unsealed runs out.
    pub fn sealed_heads(&self, part: &str) -> Result<Basis> {
        self.with_passing_lane(part, &self.store.snapshot(), |lane| Ok(lane.all.lane().heads()))
    }
}
