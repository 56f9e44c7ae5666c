//! Finding or making the [blocks](super::blocks) of one busy lane: for an answer, or before any tablet asks.

use super::blocks::{BLOCK_RUNS, BUSY_RUNS, Block, Blocks, LATER_RUNS, Setting, Span};
use super::chunk::Cutter;
use super::loading::Loading;
use super::wanted::Wanted;
use crate::{Code, Error, LaneRequest, Replica, Result};
use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use twinlaw_history::Run;
use twinlaw_store::{RunPlace, Snapshot};

/// The most runs of a block that are sent though they are not wanted.
const SPARE_RUNS_MAX: usize = BLOCK_RUNS / 8;
/// A step sends only so many kept blocks, so that the first are on their way while it finds the rest.
const KEPT_BLOCK_UNITS: usize = 16;
/// The most blocks of a lane, and the most entries in them, that one call makes before they are asked for.
const PREPARED_BLOCKS_MAX: usize = 4;
const PREPARED_ENTRIES_MAX: u64 = 128 << 10;

/// Some of the places that are sent of a lane.
struct Stretch {
    places: Range<usize>,
    /// None unless it is a block that other tablets can share.
    span: Option<Span>,
}

/// Blocks that are kept are sent at once. A gap between them is made from its end backwards, so that each run is read once.
pub(super) struct BusyLane {
    pub wanted: Wanted,
    places: Vec<RunPlace>,
    /// Those after the gap.
    stretches: VecDeque<Stretch>,
    /// What is left to make of the gap, and what has been made of it, the last first.
    gap: Vec<Stretch>,
    made: Vec<Block>,
    /// The first runs of the stretch that was made last.
    later: Vec<Run>,
    has_sent: bool,
    cutter: Cutter,
}

pub(super) enum Progress {
    Unfinished,
    Done,
    /// A block needs a proof that is not held, and none has been sent. The lane as a whole may do without it.
    Unproven,
}

impl BusyLane {
    /// With `may_repeat`, a block that is nearly all wanted goes whole. The tablet has the rest, but taking that again
    /// costs less than making the block anew without it.
    pub fn new(snapshot: &Snapshot, wanted: Wanted, may_repeat: bool) -> Result<BusyLane> {
        let all = snapshot.distinct_lane(&wanted.request.part)?;
        let (mut places, mut stretches) = (Vec::with_capacity(wanted.places.len()), Vec::new());
        let (mut rest, setting) = (wanted.places.iter().peekable(), Setting::of(snapshot));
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
            let span = Span::of(&all[first..], setting);
            stretches.extend((start < places.len()).then_some(Stretch { places: start..places.len(), span }));
        }
        for Stretch { places: own, span } in &mut stretches {
            span.take_if(|span| Span::of(&places[own.start..], setting) != Some(*span));
        }
        // The end of the lane compresses better in one piece.
        if let [.., before @ Stretch { span: None, .. }, last] = &mut stretches[..] {
            before.places.end = last.places.end;
            stretches.pop();
        }
        Ok(BusyLane::of(wanted, places, stretches.into()))
    }

    fn of(wanted: Wanted, places: Vec<RunPlace>, stretches: VecDeque<Stretch>) -> BusyLane {
        let (gap, made, later, has_sent, cutter) = Default::default();
        BusyLane { wanted, places, stretches, gap, made, later, has_sent, cutter }
    }

    /// Adds blocks to `out` in the lane's order, until `units` of work are used up.
    pub fn advance(
        &mut self,
        replica: &Replica,
        snapshot: &Snapshot,
        units: &mut usize,
        out: &mut Vec<Block>,
    ) -> Result<Progress> {
        let (cache, part) = (&replica.blocks, self.wanted.request.part.clone());
        let handle = cache.handle(&part);
        let kept = |stretch: &Stretch| cache.with(&part, &handle, |blocks| blocks.get(stretch.span?));
        while *units > 0 {
            if let Some(Stretch { places, span }) = self.gap.pop() {
                *units = units.saturating_sub(places.len());
                let Some(block) = self.make(snapshot, places)? else {
                    if !self.has_sent {
                        return Ok(Progress::Unproven);
                    }
                    // With no block kept, the next answer sends none until it has them all.
                    cache.with(&part, &handle, |blocks| *blocks = Blocks::default());
                    return Err(Error::new(Code::Deferred, format!("a proof in the lane of {part:?} is not held")));
                };
                span.into_iter().for_each(|span| cache.with(&part, &handle, |blocks| blocks.keep(span, &block)));
                self.made.push(block);
            } else if let Some(block) = self.stretches.front().and_then(kept) {
                self.stretches.pop_front();
                *units = units.saturating_sub(KEPT_BLOCK_UNITS);
                self.made.push(block);
            } else if let Some(first) = self.stretches.pop_front() {
                self.later.clear();
                self.gap.push(first);
                self.gap.extend(std::iter::from_fn(|| self.stretches.pop_front_if(|next| kept(next).is_none())));
            } else {
                break;
            }
            if self.gap.is_empty() {
                self.has_sent = true;
                out.extend(self.made.drain(..).rev());
            }
        }
        Ok(if self.gap.is_empty() && self.stretches.is_empty() { Progress::Done } else { Progress::Unfinished })
    }

    fn make(&mut self, snapshot: &Snapshot, own: Range<usize>) -> Result<Option<Block>> {
        let (part, after) = (self.wanted.request.part.clone(), &self.places[own.end..]);
        let mut later = std::mem::take(&mut self.later);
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
        Ok(Some(bodies.into()))
    }
}

impl Replica {
    /// Makes the newest blocks of a lane, if it is busy, so that no tablet has to wait for that. Once it has made one, it
    /// looks only at the runs after it.
    pub fn prepare_lane(&self, part: &str) -> Result<()> {
        let snapshot = self.store.snapshot();
        let mut places = match self.blocks.peek(part).and_then(|blocks| blocks.lock().next(&snapshot)) {
            Some(next) => {
                let mut places = snapshot.lane(part, next.position)?;
                places.retain(|place| *place >= next);
                places
            }
            None if snapshot.lane(part, Default::default())?.len() < BUSY_RUNS => return Ok(()),
            None => snapshot.distinct_lane(part)?,
        };
        let count = places.len().saturating_sub(LATER_RUNS) / BLOCK_RUNS;
        places.drain(..count.saturating_sub(PREPARED_BLOCKS_MAX) * BLOCK_RUNS);
        let setting = Setting::of(&snapshot);
        let block = |first| {
            let span = Span::of(places.get(first..)?, setting)?;
            Some(Stretch { places: first..first + BLOCK_RUNS, span: Some(span) })
        };
        let stretches: VecDeque<_> = (0..).step_by(BLOCK_RUNS).map_while(block).collect();
        if stretches.is_empty() || places.iter().map(|it| u64::from(it.entries)).sum::<u64>() > PREPARED_ENTRIES_MAX {
            return Ok(());
        }
        let wanted =
            Wanted { request: LaneRequest { part: part.to_owned(), ..LaneRequest::default() }, places: vec![] };
        let (mut lane, mut units) = (BusyLane::of(wanted, places, stretches), usize::MAX);
        lane.advance(self, &snapshot.for_one_pass(), &mut units, &mut Vec::new()).map(drop)
    }
}
