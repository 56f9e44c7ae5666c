//! Blocks of a busy lane, each read, proven and encoded once for all the tablets that fetch it.
//!
//! A block is a fixed range of a lane's runs, in the order in which this cache first met them. That order outlasts a drop, which
//! gives the runs other places and another order. A block relies on the runs just after it to vouch for its plants'
//! runs, so it is sent only together with all of those.
//!
//! The runs after the last block are the lane's *end*. That is kept too, as it last stood. It relies on nothing, so it has a
//! proof for each of its writers, though later runs may by now vouch for some.
//!
//! Invariant: a kept block is sent only for the very runs that it was made from, by their names. The order only makes that likely.

use super::chunk;
use crate::replica::Cached;
use foldhash::HashMap;
use std::collections::BTreeMap;
use std::hash::Hash;
use std::sync::Arc;
use twinlaw_history::compact::Body;
use twinlaw_store::{LogPosition, RunName, RunPlace, Snapshot};
use xxhash_rust::xxh3::Xxh3Default;

/// Longer blocks compress better, but leave more of a lane's end to be encoded for each tablet.
pub(super) const BLOCK_RUNS: usize = 512;
/// The runs that a block relies on. They are enough that each of 40 plants has most likely written one.
pub(super) const LATER_RUNS: usize = 256;
/// A lane with fewer wanted runs has no block.
pub const BUSY_RUNS: usize = BLOCK_RUNS + LATER_RUNS;
/// A shorter end is not kept.
pub(super) const END_RUNS_MIN: usize = 48;
/// A larger block is not kept.
const KEPT_BYTES_MAX: usize = 4 << 20;

pub(super) type Named = (RunPlace, RunName);

/// All that a block's bytes depend on.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Span {
    /// The index of its first run in the lane.
    first: usize,
    /// With those that it relies on. An end has fewer than [`BUSY_RUNS`].
    runs: usize,
    /// Of their names, in order.
    digest: u128,
    setting: Setting,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Setting {
    /// How many writers were revoked when its proofs were chosen. None is ever restored.
    revocations: usize,
}

impl Setting {
    pub fn of(snapshot: &Snapshot) -> Setting {
        Setting { revocations: snapshot.revoked().count() }
    }
}

impl Span {
    fn new(first: usize, runs: &[Named], setting: Setting) -> Span {
        let mut hasher = Xxh3Default::new();
        runs.iter().for_each(|(_, name)| name.hash(&mut hasher));
        Span { first, runs: runs.len(), digest: hasher.digest128(), setting }
    }

    /// Of an end that has these `runs`, if they are enough for one. The first of them has the index `first` in its lane.
    pub fn of_end(first: usize, runs: &[Named], setting: Setting) -> Option<Span> {
        (END_RUNS_MIN..BUSY_RUNS).contains(&runs.len()).then(|| Span::new(first, runs, setting))
    }

    pub fn is_end(&self) -> bool {
        self.runs < BUSY_RUNS
    }

    /// Of the block that these `runs` start with, if they are enough for one.
    pub fn of(first: usize, runs: &[Named], setting: Setting) -> Option<Span> {
        Some(Span::new(first, runs.get(..BUSY_RUNS)?, setting))
    }
}

/// Bodies, each with how many of the block's first runs have all come by its end. There is one, unless the runs are long.
pub type Block = Arc<Vec<(Body, usize)>>;

fn size_bytes(block: &Block) -> usize {
    block.iter().map(|(body, _)| chunk::size_bytes(body)).sum()
}

/// The blocks of one lane that the next tablet will want too.
#[derive(Default)]
pub(crate) struct Blocks {
    /// All the runs that the lane had when the log ended at `through`, in a causal order.
    order: Vec<RunName>,
    through: LogPosition,
    by_first: BTreeMap<usize, (Span, Block)>,
    /// An index in the order from which it is the log's own, with that run's place. No block starts there or later.
    next: Option<(usize, RunPlace)>,
    end: Option<(Span, Block)>,
    size_bytes: usize,
}

impl Cached for Blocks {
    fn size_bytes(&self) -> usize {
        self.size_bytes + self.order.capacity() * size_of::<RunName>()
    }
}

impl Blocks {
    /// Puts all of a lane's `runs` at a snapshot into this cache's order. Runs that are new to that stay last, as they are.
    pub(super) fn arrange(&mut self, runs: &mut Vec<Named>, snapshot: &Snapshot) {
        let mut known = self.order.iter().zip(&*runs).take_while(|(name, (_, own))| *name == own).count();
        if known < self.order.len().min(runs.len()) {
            let rest = runs.split_off(known);
            let mut places = HashMap::from_iter(rest.iter().map(|(place, name)| (*name, *place)));
            runs.extend(self.order[known..].iter().map_while(|name| Some((places.remove(name)?, *name))));
            known = runs.len();
            runs.extend(rest.into_iter().filter(|(_, name)| places.contains_key(name)));
        }
        if snapshot.position() >= self.through {
            self.next.take_if(|_| known < self.order.len());
            self.order.truncate(known);
            self.order.extend(runs[known..].iter().map(|(_, name)| *name));
            self.through = snapshot.position();
        }
    }

    /// Where [`Blocks::follow`] goes on, unless that has been dropped.
    pub(super) fn next(&self, snapshot: &Snapshot) -> Option<(usize, RunPlace)> {
        self.next.filter(|(_, next)| !snapshot.has_dropped(next.position))
    }

    /// Takes in a lane's last `runs` at a snapshot, of which the first has the index `first`. From their index `unmade` on, no
    /// block can be made yet.
    pub(super) fn follow(&mut self, (first, runs): (usize, &[Named]), unmade: usize, snapshot: &Snapshot) {
        let names = || runs.iter().map(|(_, name)| name);
        let Some(known) = self.order.get(first..).filter(|known| names().take(known.len()).eq(*known)) else {
            return self.next = None;
        };
        self.order.extend(names().skip(known.len()));
        self.through = self.through.max(snapshot.position());
        let (before, rest) = runs.split_at(unmade);
        let is_in_log_order = |(start, _): &&Named| {
            start.position >= snapshot.floor_position()
                && before.iter().all(|(place, _)| place < start)
                && rest.is_sorted_by_key(|(place, _)| place)
        };
        self.next = rest.first().filter(is_in_log_order).map(|(start, _)| (first + unmade, *start));
    }

    pub(super) fn get(&self, span: Span) -> Option<Block> {
        let kept = if span.is_end() { self.end.as_ref() } else { self.by_first.get(&span.first) };
        kept.filter(|(kept, _)| *kept == span).map(|(_, block)| block.clone())
    }

    pub(super) fn has_more_than_end(&self) -> bool {
        !self.by_first.is_empty()
    }

    /// How many of the first `runs` of the lane's end are kept.
    pub(super) fn kept_of_end(&self, first: usize, runs: &[Named], setting: Setting) -> usize {
        let is_same =
            |span: &&Span| runs.get(..span.runs).and_then(|it| Span::of_end(first, it, setting)) == Some(**span);
        self.end.as_ref().map(|(span, _)| span).filter(is_same).map_or(0, |span| span.runs)
    }

    pub(super) fn keep(&mut self, span: Span, block: &Block) {
        if let Some((_, old)) = self.end.take_if(|(end, _)| span.is_end() || end.first <= span.first) {
            self.size_bytes -= size_bytes(&old);
        }
        if size_bytes(block) > KEPT_BYTES_MAX {
            return;
        }
        self.size_bytes += size_bytes(block);
        if span.is_end() {
            self.end = Some((span, block.clone()));
        } else if let Some((_, old)) = self.by_first.insert(span.first, (span, block.clone())) {
            self.size_bytes -= size_bytes(&old);
        }
    }
}
