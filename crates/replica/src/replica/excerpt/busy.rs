//! Finding or making the [blocks](super::blocks) of one busy lane: for an answer, or before any tablet asks.

use super::blocks::{BLOCK_RUNS, Block, Blocks, END_RUNS_MIN, LATER_RUNS, Setting, Span};
use super::chunk::Cutter;
use super::loading::Loading;
use super::wanted::Wanted;
use crate::{Code, Error, Replica, Result};
use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use twinlaw_exchange::LaneRequest;
use twinlaw_history::Run;
use twinlaw_store::{RunPlace, Snapshot};

/// Up to one run in this many of a block or an end is sent though it is not wanted.
const SPARE_ONE_IN: usize = 8;
/// A step sends only so many kept blocks, so that the first are on their way while it finds the rest.
const KEPT_BLOCK_UNITS: usize = 16;
/// The most blocks of a lane, and the most entries in them, that one call makes before they are asked for.
const PREPARED_BLOCKS_MAX: usize = 4;
const PREPARED_ENTRIES_MAX: u64 = 128 << 10;

/// Some of the places that are sent of a lane.
struct Stretch {
    places: Range<usize>,
    /// None unless it is a block or an end that other tablets can share.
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
    pub fn new(replica: &Replica, snapshot: &Snapshot, wanted: Wanted, may_repeat: bool) -> Result<BusyLane> {
        let all = snapshot.distinct_lane(&wanted.request.part)?;
        let (mut places, mut stretches) = (Vec::with_capacity(wanted.places.len()), VecDeque::new());
        let (mut rest, setting) = (wanted.places.iter().peekable(), Setting::of(snapshot));
        let mut add = |range: &[RunPlace]| {
            let start = places.len();
            for place in range {
                while rest.next_if(|next| *next < place).is_some() {}
                places.extend(rest.next_if_eq(&place).copied());
            }
            if may_repeat && places.len() - start + range.len() / SPARE_ONE_IN >= range.len() {
                places.truncate(start);
                places.extend(range);
            }
            start..places.len()
        };
        let (in_blocks, end) = all.split_at(runs_in_blocks(&all));
        for (first, range) in (0..).step_by(BLOCK_RUNS).zip(in_blocks.chunks(BLOCK_RUNS)) {
            stretches.push_back(Stretch { places: add(range), span: Span::of(&all[first..], setting) });
        }
        let own = add(end);
        // An end that has doubled is made again, for the next tablets too.
        let shared = match replica.kept_of_end(&wanted.request.part, end, setting) {
            _ if own.len() < end.len() => 0,
            kept if 2 * kept >= end.len() => kept,
            _ => end.len(),
        };
        stretches
            .push_back(Stretch { places: own.start..own.start + shared, span: Span::of_end(&end[..shared], setting) });
        stretches.push_back(Stretch { places: own.start + shared..own.end, span: None });
        stretches.retain_mut(|Stretch { places: own, span }| {
            span.take_if(|span| !span.is_end() && Span::of(&places[own.start..], setting) != Some(*span));
            own.start < own.end
        });
        Ok(BusyLane::of(wanted, places, stretches))
    }

    fn of(wanted: Wanted, places: Vec<RunPlace>, stretches: VecDeque<Stretch>) -> BusyLane {
        let (gap, made, later, has_sent, cutter) = Default::default();
        BusyLane { wanted, places, stretches, gap, made, later, has_sent, cutter }
    }

    /// Whether it has blocks that it cannot send yet.
    pub fn is_midway(&self) -> bool {
        !self.gap.is_empty()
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
                let Some(block) = self.make(snapshot, places, span.is_some_and(|span| span.is_end()))? else {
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

    fn make(&mut self, snapshot: &Snapshot, own: Range<usize>, is_end: bool) -> Result<Option<Block>> {
        let (part, after) = (self.wanted.request.part.clone(), &self.places[own.end..]);
        let mut later = std::mem::take(&mut self.later);
        if is_end {
            later.clear();
        } else if later.len() < LATER_RUNS.min(after.len()) {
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

fn runs_in_blocks(places: &[RunPlace]) -> usize {
    places.len().saturating_sub(LATER_RUNS) / BLOCK_RUNS * BLOCK_RUNS
}

impl Replica {
    fn kept_of_end(&self, part: &str, end: &[RunPlace], setting: Setting) -> usize {
        self.blocks.peek(part).map_or(0, |blocks| blocks.lock().kept_of_end(end, setting))
    }

    /// Makes the newest blocks of a lane, if it is busy, so that no tablet has to wait for that. Once it has made one, it
    /// looks only at the runs after it. It makes the end only `with_end`, since that is soon out of date.
    pub fn prepare_lane(&self, part: &str, with_end: bool) -> Result<()> {
        let snapshot = self.store.snapshot();
        let mut places = match self.blocks.peek(part).and_then(|blocks| blocks.lock().next(&snapshot)) {
            Some(next) => {
                let mut places = snapshot.lane(part, next.position)?;
                places.retain(|place| *place >= next);
                places
            }
            None if snapshot.lane(part, Default::default())?.len() < END_RUNS_MIN => return Ok(()),
            None => snapshot.distinct_lane(part)?,
        };
        places.drain(..runs_in_blocks(&places).saturating_sub(PREPARED_BLOCKS_MAX * BLOCK_RUNS));
        let setting = Setting::of(&snapshot);
        let block = |first| {
            let span = Span::of(places.get(first..)?, setting)?;
            Some(Stretch { places: first..first + BLOCK_RUNS, span: Some(span) })
        };
        let mut stretches: VecDeque<_> = (0..).step_by(BLOCK_RUNS).map_while(block).collect();
        let end = runs_in_blocks(&places)..places.len();
        if with_end && end.len() >= self.kept_of_end(part, &places[end.clone()], setting) + END_RUNS_MIN {
            stretches.push_back(Stretch { span: Span::of_end(&places[end.clone()], setting), places: end });
        }
        if stretches.is_empty() || places.iter().map(|it| u64::from(it.entries)).sum::<u64>() > PREPARED_ENTRIES_MAX {
            return Ok(());
        }
        let wanted =
            Wanted { request: LaneRequest { part: part.to_owned(), ..LaneRequest::default() }, places: vec![] };
        let (mut lane, mut units) = (BusyLane::of(wanted, places, stretches), usize::MAX);
        lane.advance(self, &snapshot.for_one_pass(), &mut units, &mut Vec::new()).map(drop)
    }
}
