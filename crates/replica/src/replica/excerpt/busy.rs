//! Finding or making the [blocks](super::blocks) of one busy lane: for an answer, or before any tablet asks.

use super::blocks::{BLOCK_RUNS, BUSY_RUNS, Block, Blocks, END_RUNS_MIN, LATER_RUNS, Named, Setting, Span};
use super::chunk::Cutter;
use super::loading::Loading;
use super::wanted::Wanted;
use crate::{Code, Error, Replica, Result};
use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use twinlaw_exchange::LaneRequest;
use twinlaw_history::Run;
use twinlaw_history::compact::Body;
use twinlaw_store::{LogPosition, RunPlace, Snapshot};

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

/// A body, and the place up to which all wanted runs have come by its end, if there is one.
pub(super) type Sent<'a> = (&'a Body, Option<RunPlace>);

/// A block, with the index of its first run among those that are sent.
pub(super) type Made = (usize, Block);

/// Blocks that are kept are sent at once. A gap between them is made from its end backwards, so that each run is read once.
pub(super) struct BusyLane {
    pub wanted: Wanted,
    /// In the order in which they are sent, which is a causal one.
    places: Vec<RunPlace>,
    /// For each of those, the highest place up to which none is sent later.
    reached: Vec<Option<RunPlace>>,
    /// Those after the gap.
    stretches: VecDeque<Stretch>,
    /// What is left to make of the gap, and what has been made of it, the last first.
    gap: Vec<Stretch>,
    made: Vec<Made>,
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
    /// A block that is nearly all wanted goes whole. The tablet has the rest, but taking that again costs less than making the
    /// block anew without it.
    ///
    /// An answer that `is_resumed` may break again, and must get further each time. So it sends the runs in the order of their
    /// places, and repeats none in a lane that it had begun.
    pub fn new(replica: &Replica, snapshot: &Snapshot, wanted: Wanted, is_resumed: bool) -> Result<BusyLane> {
        let (part, may_repeat) = (&wanted.request.part, !is_resumed || wanted.request.after == LogPosition::default());
        let (mut all, handle) = (snapshot.distinct_lane(part, LogPosition::default())?, replica.blocks.handle(part));
        if !is_resumed {
            replica.blocks.with(part, &handle, |blocks| blocks.arrange(&mut all, snapshot));
        }
        let (mut runs, mut stretches, setting) = (Vec::new(), VecDeque::new(), Setting::of(snapshot));
        let mut add = |range: &[Named]| {
            let start = runs.len();
            runs.extend(range.iter().filter(|(place, _)| wanted.places.binary_search(place).is_ok()));
            if may_repeat && runs.len() - start + range.len() / SPARE_ONE_IN >= range.len() {
                runs.truncate(start);
                runs.extend(range);
            }
            start..runs.len()
        };
        let (in_blocks, end) = all.split_at(runs_in_blocks(&all));
        let ranges = Vec::from_iter(in_blocks.chunks(BLOCK_RUNS).map(&mut add));
        let own = add(end);
        for (first, places) in (0..).step_by(BLOCK_RUNS).zip(ranges) {
            let is_whole = runs[places.start..].get(..BUSY_RUNS) == Some(&all[first..first + BUSY_RUNS]);
            stretches.push_back(Stretch {
                places,
                span: is_whole.then(|| Span::of(first, &all[first..], setting)).flatten(),
            });
        }
        // An end that has doubled is made again, for the next tablets too.
        let shared = match handle.lock().kept_of_end(in_blocks.len(), end, setting) {
            _ if own.len() < end.len() => 0,
            kept if 2 * kept >= end.len() => kept,
            _ => end.len(),
        };
        let span = Span::of_end(in_blocks.len(), &end[..shared], setting);
        stretches.push_back(Stretch { places: own.start..own.start + shared, span });
        stretches.push_back(Stretch { places: own.start + shared..own.end, span: None });
        stretches.retain(|stretch| !stretch.places.is_empty());
        Ok(BusyLane::of(wanted, &runs, stretches))
    }

    fn of(wanted: Wanted, runs: &[Named], stretches: VecDeque<Stretch>) -> BusyLane {
        let places = Vec::from_iter(runs.iter().map(|(place, _)| *place));
        let (gap, made, later, has_sent, cutter) = Default::default();
        BusyLane { wanted, reached: reached(&places), places, stretches, gap, made, later, has_sent, cutter }
    }

    pub fn bodies<'a>(&'a self, (first, block): &'a Made) -> impl Iterator<Item = Sent<'a>> {
        block
            .iter()
            .map(move |(body, count)| (body, (first + count).checked_sub(1).and_then(|last| self.reached[last])))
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
        out: &mut Vec<Made>,
    ) -> Result<Progress> {
        let (cache, part) = (&replica.blocks, self.wanted.request.part.clone());
        let handle = cache.handle(&part);
        let kept = |stretch: &Stretch| cache.with(&part, &handle, |blocks| blocks.get(stretch.span?));
        while *units > 0 {
            if let Some(Stretch { places, span }) = self.gap.pop() {
                *units = units.saturating_sub(places.len());
                let Some(block) = self.make(snapshot, places.clone(), span.is_some_and(|span| span.is_end()))? else {
                    if !self.has_sent {
                        return Ok(Progress::Unproven);
                    }
                    // With no block kept, the next answer sends none until it has them all.
                    cache.with(&part, &handle, |blocks| *blocks = Blocks::default());
                    return Err(Error::new(Code::Deferred, format!("a proof in the lane of {part:?} is not held")));
                };
                span.into_iter().for_each(|span| cache.with(&part, &handle, |blocks| blocks.keep(span, &block)));
                self.made.push((places.start, block));
            } else if let Some(block) = self.stretches.front().and_then(kept) {
                *units = units.saturating_sub(KEPT_BLOCK_UNITS);
                self.made.extend(self.stretches.pop_front().map(|stretch| (stretch.places.start, block)));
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
        let mut places = self.places[own.clone()].to_vec();
        places.sort_unstable();
        let wanted = Wanted { request: LaneRequest { part, ..LaneRequest::default() }, places };
        let lane = Loading::before(wanted, later).finish(snapshot, &BTreeSet::new())?.pop();
        let Some((_, Some(loaded))) = lane else { return Ok(None) };
        let ((places, runs), mut bodies, mut done): ((Vec<_>, Vec<_>), _, _) =
            (loaded.into_iter().unzip(), Vec::new(), 0);
        while done < runs.len() {
            let (body, count) = self.cutter.cut(&runs[done..]);
            done += count;
            let has_come = |place: &&RunPlace| places.get(done).is_none_or(|next| *place < next);
            bodies.push((body, self.places[own.clone()].iter().take_while(has_come).count()));
        }
        let first = self.places[own].iter().take(LATER_RUNS).filter_map(|place| places.binary_search(place).ok());
        self.later = first.map(|index| runs[index].0.clone()).collect();
        Ok(Some(bodies.into()))
    }
}

fn runs_in_blocks(runs: &[Named]) -> usize {
    runs.len().saturating_sub(LATER_RUNS) / BLOCK_RUNS * BLOCK_RUNS
}

/// For each of these places, the highest among it and the earlier ones that is below all the later ones.
fn reached(places: &[RunPlace]) -> Vec<Option<RunPlace>> {
    let mut ascending = places.to_vec();
    ascending.sort();
    let mut reached = Vec::with_capacity(places.len());
    for place in places.iter().rev() {
        reached.push(ascending.last().copied());
        while ascending.pop_if(|last| *last >= *place).is_some() {}
    }
    reached.reverse();
    reached
}

impl Replica {
    /// Makes the newest blocks of a lane, if it is busy, so that no tablet has to wait for that. It then looks only at the runs
    /// after those. It makes the end only `with_end`, since that is soon out of date.
    pub fn prepare_lane(&self, part: &str, with_end: bool) -> Result<()> {
        // Most parts come up once, and the archive is not to be asked for those.
        let (snapshot, known) = (self.store.snapshot(), self.blocks.peek(part));
        if known.is_none() && snapshot.lane(part, snapshot.floor_position())?.len() < END_RUNS_MIN {
            return Ok(());
        }
        let next = known.as_ref().and_then(|blocks| blocks.lock().next(&snapshot));
        let (first, after) = next.map_or((0, LogPosition::default()), |(first, place)| (first, place.position));
        let (mut runs, handle) = (snapshot.distinct_lane(part, after)?, self.blocks.handle(part));
        runs.retain(|(place, _)| next.is_none_or(|(_, start)| *place >= start));
        self.blocks.with(part, &handle, |blocks| {
            if next.is_none() {
                blocks.arrange(&mut runs, &snapshot);
            }
            blocks.follow((first, &runs), runs_in_blocks(&runs), &snapshot);
        });
        let passed = runs_in_blocks(&runs).saturating_sub(PREPARED_BLOCKS_MAX * BLOCK_RUNS);
        let (first, runs, setting) = (first + passed, &runs[passed..], Setting::of(&snapshot));
        let block = |index| {
            let span = Span::of(first + index, runs.get(index..)?, setting)?;
            Some(Stretch { places: index..index + BLOCK_RUNS, span: Some(span) })
        };
        let mut stretches: VecDeque<_> = (0..).step_by(BLOCK_RUNS).map_while(block).collect();
        let end = runs_in_blocks(runs)..runs.len();
        let kept = handle.lock().kept_of_end(first + end.start, &runs[end.clone()], setting);
        if with_end && end.len() >= kept + END_RUNS_MIN {
            stretches
                .push_back(Stretch { span: Span::of_end(first + end.start, &runs[end.clone()], setting), places: end });
        }
        if stretches.is_empty() || runs.iter().map(|(it, _)| u64::from(it.entries)).sum::<u64>() > PREPARED_ENTRIES_MAX
        {
            return Ok(());
        }
        let wanted =
            Wanted { request: LaneRequest { part: part.to_owned(), ..LaneRequest::default() }, places: vec![] };
        let (mut lane, mut units) = (BusyLane::of(wanted, runs, stretches), usize::MAX);
        lane.advance(self, &snapshot.for_one_pass(), &mut units, &mut Vec::new()).map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mark_covers_all_that_has_come_below_the_lowest_run_that_has_not() {
        for seed in 0..200 {
            let mut places = Vec::from_iter((0..seed % 12).map(|item| RunPlace { item, ..RunPlace::default() }));
            fastrand::Rng::with_seed(seed.into()).shuffle(&mut places);
            for (index, reached) in reached(&places).into_iter().enumerate() {
                let (sent, later) = places.split_at(index + 1);
                assert_eq!(reached, sent.iter().copied().filter(|it| later.iter().all(|other| it < other)).max());
            }
        }
    }
}
