//! A busy lane in blocks, each read, proven and encoded once for all the tablets that fetch it.
//!
//! A block is a fixed range of a lane's places in the log. It relies on the runs just after it to vouch for its plants'
//! runs, so it is sent only together with all of those.

use super::chunk::{self, Cutter};
use super::loading::Loading;
use super::wanted::Wanted;
use crate::replica::Cached;
use crate::{LaneRequest, Replica, Result};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use twinlaw_history::Run;
use twinlaw_history::compact::Body;
use twinlaw_store::{RunPlace, Snapshot};

/// Longer blocks compress better, but leave more of a lane's end to be encoded for each tablet.
const BLOCK_RUNS: usize = 512;
/// The runs that a block relies on. They are enough that each of 40 plants has most likely written one.
const LATER_RUNS: usize = 256;
/// A lane with fewer wanted runs has no block.
pub(super) const BUSY_RUNS: usize = BLOCK_RUNS + LATER_RUNS;
/// The most runs of a block that are sent though they are not wanted.
const SPARE_RUNS_MAX: usize = BLOCK_RUNS / 8;
/// A larger block is not kept.
const KEPT_BYTES_MAX: usize = 4 << 20;

pub(super) struct Block {
    /// Each with its last place. It has one, unless its runs are long.
    pub bodies: Vec<(Body, RunPlace)>,
    /// How many writers were revoked when its proofs were chosen. None is ever restored.
    revocations: usize,
}

impl Block {
    fn size_bytes(&self) -> usize {
        self.bodies.iter().map(|(body, _)| chunk::size_bytes(body)).sum()
    }
}

/// The blocks of one lane that the next tablet will want too, by the index of their first place.
#[derive(Default)]
pub(crate) struct Blocks {
    by_first: BTreeMap<usize, Arc<Block>>,
    size_bytes: usize,
}

impl Cached for Blocks {
    fn size_bytes(&self) -> usize {
        self.size_bytes
    }
}

impl Blocks {
    fn get(&self, first: usize, revocations: usize) -> Option<Arc<Block>> {
        self.by_first.get(&first).filter(|block| block.revocations == revocations).cloned()
    }

    fn keep(&mut self, first: usize, block: Arc<Block>) {
        self.size_bytes += block.size_bytes();
        self.size_bytes -= self.by_first.insert(first, block).map_or(0, |old| old.size_bytes());
    }
}

/// Some of the places that are sent of a lane.
struct Stretch {
    places: Range<usize>,
    /// Where it starts among all the lane's places, if it is a block that other tablets can share.
    first: Option<usize>,
}

/// One lane whose blocks are being found or made, from its end backwards.
pub(super) struct BusyLane {
    pub wanted: Wanted,
    places: Vec<RunPlace>,
    stretches: Vec<Stretch>,
    /// The first runs of the stretch that was dealt with last, if it had to be read.
    later: Vec<Run>,
    blocks: Vec<Arc<Block>>,
    cutter: Cutter,
}

pub(super) enum Progress {
    Unfinished,
    /// In the lane's order.
    Done(Vec<Arc<Block>>),
    /// A block needs a proof that is not held. The lane as a whole may do without it.
    Unproven,
}

impl BusyLane {
    /// With `may_repeat`, a block that is nearly all wanted goes whole. The tablet has the rest, but taking that again
    /// costs less than making the block anew without it.
    pub fn new(snapshot: &Snapshot, wanted: Wanted, may_repeat: bool) -> Result<BusyLane> {
        let all = snapshot.distinct_lane(&wanted.request.part)?;
        let (mut places, mut stretches) = (Vec::with_capacity(wanted.places.len()), Vec::new());
        let mut rest = wanted.places.iter().peekable();
        for (first, range) in (0..).step_by(BLOCK_RUNS).zip(all.chunks(BLOCK_RUNS)) {
            let start = places.len();
            for place in range {
                while rest.next_if(|next| *next < place).is_some() {}
                places.extend(rest.next_if_eq(&place).copied());
            }
            if may_repeat && places.len() - start + SPARE_RUNS_MAX >= BLOCK_RUNS {
                places.truncate(start);
                places.extend(range);
            }
            stretches
                .extend((start < places.len()).then_some(Stretch { places: start..places.len(), first: Some(first) }));
        }
        for Stretch { places: own, first } in &mut stretches {
            let last = places.get(own.start + BUSY_RUNS - 1);
            first.take_if(|first| own.len() < BLOCK_RUNS || last.is_none() || last != all.get(*first + BUSY_RUNS - 1));
        }
        // The end of the lane compresses better in one piece.
        if let [.., before @ Stretch { first: None, .. }, last] = &mut stretches[..] {
            before.places.end = last.places.end;
            stretches.pop();
        }
        Ok(BusyLane { wanted, places, stretches, later: Vec::new(), blocks: Vec::new(), cutter: Cutter::default() })
    }

    /// Goes on until `units` of work are used up.
    pub fn advance(&mut self, replica: &Replica, snapshot: &Snapshot, units: &mut usize) -> Result<Progress> {
        let (part, revocations) = (self.wanted.request.part.clone(), snapshot.revoked().count());
        let (cache, handle) = (&replica.blocks, replica.blocks.handle(&part));
        while let Some(Stretch { places, first }) = self.stretches.pop_if(|_| *units > 0) {
            let kept = first.and_then(|first| cache.with(&part, &handle, |blocks| blocks.get(first, revocations)));
            let later = std::mem::take(&mut self.later);
            if let Some(block) = kept {
                self.blocks.push(block);
                continue;
            }
            *units = units.saturating_sub(places.len());
            let Some(bodies) = self.make(snapshot, places, later)? else { return Ok(Progress::Unproven) };
            let block = Arc::new(Block { bodies, revocations });
            if let Some(first) = first.filter(|_| block.size_bytes() <= KEPT_BYTES_MAX) {
                cache.with(&part, &handle, |blocks| blocks.keep(first, block.clone()));
            }
            self.blocks.push(block);
        }
        Ok(if self.stretches.is_empty() {
            Progress::Done(self.blocks.drain(..).rev().collect())
        } else {
            Progress::Unfinished
        })
    }

    fn make(
        &mut self,
        snapshot: &Snapshot,
        own: Range<usize>,
        mut later: Vec<Run>,
    ) -> Result<Option<Vec<(Body, RunPlace)>>> {
        let (part, after) = (self.wanted.request.part.clone(), &self.places[own.end..]);
        if later.len() < LATER_RUNS.min(after.len()) {
            let mut reader = snapshot.run_reader();
            let runs = after.iter().take(LATER_RUNS).filter_map(|place| reader.run_to_send(&part, place).transpose());
            later = runs.collect::<Result<_, _>>()?;
        }
        let wanted =
            Wanted { request: LaneRequest { part, ..LaneRequest::default() }, places: self.places[own].to_vec() };
        let lane = Loading::before(wanted, later).finish(snapshot, &BTreeSet::new())?.pop();
        let Some((_, Some(loaded))) = lane else { return Ok(None) };
        let ((places, runs), mut bodies, mut done): ((Vec<_>, Vec<_>), _, _) =
            (loaded.into_iter().unzip(), Vec::new(), 0);
        while done < runs.len() {
            let (body, count) = self.cutter.cut(&runs[done..]);
            done += count;
            bodies.push((body, places[done - 1]));
        }
        self.later = runs.into_iter().take(LATER_RUNS).map(|(run, _)| run).collect();
        Ok(Some(bodies))
    }
}
