//! Making the answer to a work list, in steps of a few milliseconds.
//!
//! Lanes go in the order of their names. Short ones are read and sent in batches, and a busy one in
//! [blocks](super::blocks). But lanes whose blocks are ready go before all others: they cost the tablet much and the plant
//! little, so the two then work side by side. Each chunk says how far the answer has come, so that it can go on from there.

use super::batch::{Batch, Cut};
use super::blocks::{BUSY_RUNS, END_RUNS_MIN};
use super::busy::{BusyLane, Progress};
use super::chunk::{Cutter, Sender};
use super::loading::Loading;
use super::mark::{Mark, Spot, cursor_of, spot};
use super::wanted::Wanted;
use crate::replica::Cached;
use crate::{Replica, Result};
use foldhash::HashMap;
use std::collections::{BTreeSet, VecDeque};
use twinlaw_exchange::{Kept, LaneRequest, Step};
use twinlaw_history::Role;
use twinlaw_history::cbor::Codec;
use twinlaw_history::compact::Proven;
use twinlaw_store::{LogPosition, RunPlace, SLICE_RUNS_MIN, Slice, Snapshot};

/// The work of one step, in the units of [`Loading::read`].
const STEP_UNITS: usize = 512;
const FEW_LANES: usize = 32;
/// A batch ends at either of these, which make about one step.
const BATCH_RUNS: usize = 512;
const BATCH_ENTRIES: usize = 16 << 10;
/// A run that will most likely go in a slice counts only as this fraction of one.
const SLICED_ONE_IN: usize = 16;
/// But where many writers have each touched many of its lanes, it goes on until it has this many runs from each of their
/// packs. Otherwise every run would cost the plant a frame to decode, and the tablet a signature to check.
const RUNS_A_PACK: usize = 64;
const CROWDED_RUNS_MAX: usize = 64 << 10;
const CROWDED_ENTRIES_MAX: usize = 256 << 10;
/// A batch that turns out to be larger than this is begun again with half its lanes.
const BATCH_BYTES_MAX: usize = 48 << 20;
/// Lanes that are ready are looked for among this many, and so many of them go first.
const SEARCHED_LANES_MAX: usize = 4_096;
const READY_LANES_MAX: usize = 16;
/// News that starts above this height is taken to be a small part of its lane, for which a kept end is of no use.
const NEAR_START_HEIGHT: u64 = 1_024;

/// What a batch has so far of one pack.
struct Met {
    /// None once it has touched a second.
    only_lane: Option<usize>,
    /// The latest that are consecutive.
    items: std::ops::Range<u32>,
}

enum Work {
    /// With the runs that go as they are stored.
    Loading(Loading, Vec<Slice>),
    Encoding(Batch),
    /// With its index among the requests, if it goes out of turn.
    Busy(BusyLane, Option<usize>),
}

pub struct LaneAnswer {
    snapshot: Snapshot,
    pub(super) requests: VecDeque<LaneRequest>,
    /// The indexes of those that may go first, the largest last. None before the first step.
    ready: Option<Vec<usize>>,
    /// Lanes that come before those, and that have been looked up.
    found: VecDeque<Wanted>,
    /// How far earlier answers came.
    kept: Vec<Mark>,
    cutter: Cutter,
    work: Option<Work>,
    batch_lanes_max: usize,
    pub(super) sender: Sender,
    /// A lane has been left out or put off, so no later chunk may say that all before it has come.
    has_gap: bool,
    /// It reads through caches of its own. A few lanes' news does not, since other tablets will ask for that too.
    is_long: bool,
    /// Runs that are not in the log.
    pub(super) rest: Vec<Proven>,
}

impl LaneAnswer {
    /// `requests` ascend by part. None if what the tablet has `kept` came from another log than this one.
    pub fn new(snapshot: Snapshot, requests: Vec<LaneRequest>, kept: Vec<Kept>) -> Result<Option<LaneAnswer>> {
        let Ok(kept) = kept.iter().map(|kept| Mark::from_cbor(&kept.0)).collect::<Result<Vec<_>, _>>() else {
            return Ok(None);
        };
        for mark in &kept {
            if !mark.is_good_for(&snapshot)? {
                return Ok(None);
            }
        }
        let sender = Sender::after(&kept);
        let (found, work, cutter, has_gap) = Default::default();
        let is_long = requests.len() > FEW_LANES || requests.iter().any(|lane| lane.after == LogPosition::default());
        let snapshot = if is_long { snapshot.for_one_pass() } else { snapshot };
        let (requests, batch_lanes_max) = (requests.into(), usize::MAX);
        Ok(Some(LaneAnswer {
            snapshot,
            requests,
            ready: None,
            found,
            kept,
            cutter,
            work,
            batch_lanes_max,
            sender,
            has_gap,
            is_long,
            rest: Vec::new(),
        }))
    }

    /// These runs go after all the lanes, and again in each answer that goes on from this one.
    pub fn ending_with(self, rest: Vec<Proven>) -> LaneAnswer {
        LaneAnswer { rest, ..self }
    }

    pub fn step(&mut self, replica: &Replica) -> Result<Step> {
        let (mut step, mut units) = (Step::default(), STEP_UNITS);
        while units > 0 && !step.is_last {
            self.work = match self.work.take() {
                None => self.begin(replica, &mut units)?,
                Some(Work::Loading(loading, slices)) => self.load(replica, loading, slices, &mut units, &mut step)?,
                Some(Work::Encoding(batch)) => self.encode(replica, batch, &mut units, &mut step)?,
                Some(Work::Busy(lane, index)) => self.in_blocks(replica, lane, index, &mut units, &mut step)?,
            };
            step.is_last = self.work.is_none() && self.found.is_empty() && self.requests.is_empty();
            if step.is_last && !self.rest.is_empty() {
                self.work = Some(Work::Encoding(Batch::of_loose(std::mem::take(&mut self.rest))));
                (step.is_last, self.has_gap) = (false, true);
            }
        }
        step.is_midway = self.work.as_ref().is_some_and(|it| !matches!(it, Work::Busy(lane, _) if !lane.is_midway()));
        // The next step may be long in coming, so this frees the caches.
        if self.is_long && !step.is_midway {
            self.snapshot = self.snapshot.for_one_pass();
        }
        Ok(step)
    }

    fn mark(&self, first: &str, last: &str, through: Option<&RunPlace>) -> Option<Mark> {
        let (cursor, first, last) = (cursor_of(&self.snapshot), first.to_owned(), last.to_owned());
        (!self.has_gap).then_some(Mark::Lanes { cursor, first, last, through: through.map(spot) })
    }

    fn encode(
        &mut self,
        replica: &Replica,
        mut batch: Batch,
        units: &mut usize,
        step: &mut Step,
    ) -> Result<Option<Work>> {
        let Cut { body, through, units: spent } = batch.cut(&self.snapshot, &mut self.cutter)?;
        let mark = match (batch.is_sent(), batch.is_in_log_order) {
            (true, _) => self.mark(&batch.last, &batch.last, None),
            (false, true) => self.mark(&batch.first, &batch.last, through.as_ref()),
            (false, false) => self.mark(batch.part_reached(), batch.part_reached(), through.as_ref()),
        };
        self.sender.send(replica, &self.snapshot, &body, batch.is_scattered, mark, &mut step.chunks)?;
        *units = units.saturating_sub(spent);
        Ok((!batch.is_sent()).then_some(Work::Encoding(batch)))
    }

    fn next_lane(&mut self, replica: &Replica) -> Result<Option<Wanted>> {
        match self.requests.pop_front_if(|_| self.found.is_empty()) {
            Some(request) => self.find(replica, request).map(Some),
            None => Ok(self.found.pop_front()),
        }
    }

    fn next_spot(&self, part: &str) -> Option<Spot> {
        self.kept.iter().filter_map(|mark| mark.next_spot(part)).max()
    }

    /// Where a lane is read from.
    pub(super) fn start_of(&self, request: &LaneRequest) -> LogPosition {
        self.next_spot(&request.part).map_or(request.after, |(next, _)| next.max(request.after))
    }

    /// Leaves out what the tablet has kept.
    fn find(&self, replica: &Replica, mut request: LaneRequest) -> Result<Wanted> {
        let next = self.next_spot(&request.part);
        request.after = self.start_of(&request);
        let mut wanted = Wanted::find(replica, &self.snapshot, request)?;
        wanted.places.retain(|place| Some(spot(place)) >= next);
        Ok(wanted)
    }

    fn busy(&self, replica: &Replica, lane: Wanted, index: Option<usize>) -> Result<Work> {
        Ok(Work::Busy(BusyLane::new(replica, &self.snapshot, lane, !self.kept.is_empty())?, index))
    }

    fn find_ready(&self, replica: &Replica) -> Vec<usize> {
        let searched = if self.is_long && self.requests.len() > 1 { SEARCHED_LANES_MAX } else { 0 };
        let size = |(index, lane): (usize, &LaneRequest)| {
            let handle = replica.blocks.peek(&lane.part)?;
            Some(handle.lock()).filter(|blocks| blocks.has_more_than_end()).map(|blocks| (blocks.size_bytes(), index))
        };
        let mut ready = Vec::from_iter(self.requests.iter().take(searched).enumerate().filter_map(size));
        ready.sort_unstable();
        ready.iter().skip(ready.len().saturating_sub(READY_LANES_MAX)).map(|(_, index)| *index).collect()
    }

    fn next_ready(&mut self, replica: &Replica) -> Result<Option<Work>> {
        if self.ready.is_none() {
            self.ready = Some(self.find_ready(replica));
        }
        while let Some(index) = self.ready.as_mut().and_then(Vec::pop) {
            let lane = self.find(replica, self.requests[index].clone())?;
            let neighbour = &self.requests[index.checked_sub(1).unwrap_or(1)];
            if lane.places.len() >= BUSY_RUNS
                && !shares_packs(&lane, &self.snapshot.lane(&neighbour.part, neighbour.after)?)
            {
                return self.busy(replica, lane, Some(index)).map(Some);
            }
        }
        Ok(None)
    }

    /// Whether a long lane shares most of its packs with the one before or after it, and so is better read with that.
    fn is_crowded(&mut self, replica: &Replica, lane: &Wanted, batch: &[Wanted]) -> Result<bool> {
        if batch.is_empty() && self.found.is_empty() {
            let next = self.next_lane(replica)?;
            self.found.extend(next);
        }
        Ok(batch.last().or(self.found.front()).is_some_and(|other| shares_packs(lane, &other.places)))
    }

    /// Whether a lane is sent from its blocks and its end, and not in a batch.
    fn goes_alone(&mut self, replica: &Replica, lane: &mut Wanted, batch: &[Wanted]) -> Result<bool> {
        let is_busy = lane.places.len() >= BUSY_RUNS;
        let has_end = lane.places.len() >= END_RUNS_MIN && lane.places[0].last_height.0 <= NEAR_START_HEIGHT;
        Ok((is_busy || has_end)
            && !self.is_crowded(replica, lane, batch)?
            && (is_busy || lane.leave_out_few(&self.snapshot)?))
    }

    fn begin(&mut self, replica: &Replica, units: &mut usize) -> Result<Option<Work>> {
        if let Some(work) = self.next_ready(replica)? {
            return Ok(Some(work));
        }
        let (mut batch, mut runs, mut entries, mut all_runs, mut shared_packs) = (Vec::new(), 0, 0, 0, 0);
        let (mut packs, has_packs) = (HashMap::<LogPosition, Met>::default(), replica.role() == Role::Plant);
        loop {
            let has_room = (runs < BATCH_RUNS && entries < BATCH_ENTRIES)
                || (all_runs < CROWDED_RUNS_MAX.min(RUNS_A_PACK * shared_packs) && entries < CROWDED_ENTRIES_MAX)
                || (batch.len() == 1 && entries < BATCH_ENTRIES);
            let may_go_on = has_room && batch.len() < self.batch_lanes_max && (*units > 0 || shared_packs > 0);
            let Some(mut lane) = may_go_on.then(|| self.next_lane(replica)).transpose()?.flatten() else { break };
            if lane.places.is_empty() {
                *units = units.saturating_sub(1);
                continue;
            }
            if self.goes_alone(replica, &mut lane, &batch)? {
                if batch.is_empty() {
                    return self.busy(replica, lane, None).map(Some);
                }
                self.found.push_front(lane);
                break;
            }
            for place in &lane.places {
                let Met { only_lane, items } =
                    packs.entry(place.position).or_insert(Met { only_lane: Some(batch.len()), items: 0..0 });
                shared_packs += usize::from(only_lane.take_if(|only| *only != batch.len()).is_some());
                *items = if items.end == place.item { items.start } else { place.item }..place.item + 1;
                // Of the archive's packs only shifts are sliced, and a plant's run has two entries at most.
                let may_be_sliced = place.position >= self.snapshot.floor_position() || place.entries > 2;
                let is_sliced = has_packs && items.len() > SLICE_RUNS_MIN && may_be_sliced;
                if !is_sliced || items.len().is_multiple_of(SLICED_ONE_IN) {
                    (runs, entries) = (runs + 1, entries + place.entries as usize);
                }
            }
            all_runs += lane.places.len();
            batch.push(lane);
        }
        let mut loading = Loading::new(batch);
        let slices = loading.take_slices(&self.snapshot)?;
        Ok((loading.lanes() > 0).then_some(Work::Loading(loading, slices)))
    }

    fn load(
        &mut self,
        replica: &Replica,
        mut loading: Loading,
        slices: Vec<Slice>,
        units: &mut usize,
        step: &mut Step,
    ) -> Result<Option<Work>> {
        let is_read = loading.read(&self.snapshot, units)?;
        if loading.size_bytes() > BATCH_BYTES_MAX && loading.lanes() > 1 {
            self.batch_lanes_max = loading.lanes() / 2;
            loading.abandon().into_iter().rev().for_each(|lane| self.found.push_front(lane));
            return Ok(None);
        }
        if !is_read {
            return Ok(Some(Work::Loading(loading, slices)));
        }
        if loading.size_bytes() < BATCH_BYTES_MAX / 2 {
            self.batch_lanes_max = self.batch_lanes_max.saturating_mul(2);
        }
        let (mut runs, mut first, mut last) = (Vec::new(), None, String::new());
        let (lanes, mut begun_lanes) = (loading.finish(&self.snapshot, &BTreeSet::new())?, 0);
        // A lane that is left out must be in no slice, and may yet be proven by way of the runs in them.
        if !slices.is_empty() && lanes.iter().any(|(_, loaded)| loaded.is_none()) {
            let loading = Loading::new(lanes.into_iter().map(|(wanted, _)| wanted).collect());
            return Ok(Some(Work::Loading(loading, Vec::new())));
        }
        for (wanted, loaded) in lanes {
            begun_lanes += usize::from(!wanted.request.theirs.is_empty() || wanted.whole_lane().is_some());
            self.has_gap |= loaded.is_none();
            match (loaded, wanted.whole_lane()) {
                (Some(loaded), _) => runs.extend(loaded),
                (None, Some(whole)) => self.found.push_back(Wanted::find(replica, &self.snapshot, whole)?),
                (None, None) => step.unproven.push(wanted.request.part.clone()),
            }
            last = wanted.request.part;
            first.get_or_insert_with(|| last.clone());
        }
        // What is ready to be encoded does not wait for the next step.
        *units = (*units).max(1);
        let mut batch = Batch::new(runs, slices, first.unwrap_or_default(), last);
        batch.is_scattered |= begun_lanes > FEW_LANES;
        Ok((!batch.is_sent()).then_some(Work::Encoding(batch)))
    }

    fn in_blocks(
        &mut self,
        replica: &Replica,
        mut lane: BusyLane,
        index: Option<usize>,
        units: &mut usize,
        step: &mut Step,
    ) -> Result<Option<Work>> {
        let mut blocks = Vec::new();
        let progress = lane.advance(replica, &self.snapshot, units, &mut blocks)?;
        let part = &lane.wanted.request.part;
        for (body, through) in blocks.iter().flat_map(|block| lane.bodies(block)) {
            let mark = through.as_ref().and_then(|through| match index {
                Some(_) => {
                    Some(Mark::Lane { cursor: cursor_of(&self.snapshot), part: part.clone(), through: spot(through) })
                }
                None => self.mark(part, part, Some(through)),
            });
            self.sender.send(replica, &self.snapshot, body, false, mark, &mut step.chunks)?;
        }
        Ok(match (progress, index) {
            (Progress::Unfinished, _) => Some(Work::Busy(lane, index)),
            (Progress::Unproven, None) => Some(Work::Loading(Loading::new(vec![lane.wanted]), Vec::new())),
            (Progress::Done, Some(index)) => {
                // Nothing is left of it when its turn comes.
                self.requests[index].after = self.snapshot.position();
                None
            }
            (Progress::Done, None) | (Progress::Unproven, Some(_)) => None,
        })
    }
}

/// Whether most of a long lane's packs also touch the lane that has the `other` places.
fn shares_packs(lane: &Wanted, other: &[RunPlace]) -> bool {
    let is_shared = |place: &&RunPlace| lane.places.binary_search_by_key(&place.position, |it| it.position).is_ok();
    lane.places.len() <= CROWDED_RUNS_MAX / 8 && other.iter().filter(is_shared).count() > lane.places.len() / 2
}
