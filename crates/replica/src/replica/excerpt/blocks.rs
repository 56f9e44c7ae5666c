//! Blocks of a busy lane, each read, proven and encoded once for all the tablets that fetch it.
//!
//! A block is a fixed range of a lane's places in the log. It relies on the runs just after it to vouch for its plants'
//! runs, so it is sent only together with all of those.
//!
//! The runs after the last block are the lane's *end*. That is kept too, as it last stood. It relies on nothing, so it has a
//! proof for each of its writers, though later runs may by now vouch for some.

use super::chunk;
use crate::replica::Cached;
use std::collections::BTreeMap;
use std::sync::Arc;
use twinlaw_history::compact::Body;
use twinlaw_store::{LogPosition, RunPlace, Snapshot};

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

/// All that a block's bytes depend on.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Span {
    first: RunPlace,
    /// The first and the last of the runs that it relies on. For an end, both are its own last.
    next: RunPlace,
    last: RunPlace,
    setting: Setting,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Setting {
    /// How many writers were revoked when its proofs were chosen. None is ever restored.
    revocations: usize,
    /// A rise can reorder the runs of a block that lies across it.
    floor: LogPosition,
}

impl Setting {
    pub fn of(snapshot: &Snapshot) -> Setting {
        Setting { revocations: snapshot.revoked().count(), floor: snapshot.floor_position() }
    }
}

impl Span {
    /// Of an end that has these `places`, if they are enough for one.
    pub fn of_end(places: &[RunPlace], setting: Setting) -> Option<Span> {
        let last = *places.last().filter(|_| places.len() >= END_RUNS_MIN)?;
        Some(Span { first: places[0], next: last, last, setting })
    }

    pub fn is_end(&self) -> bool {
        self.next == self.last
    }

    /// Of the block that a lane's `places` start with, if they are enough for one.
    pub fn of(places: &[RunPlace], mut setting: Setting) -> Option<Span> {
        let last = *places.get(BUSY_RUNS - 1)?;
        if places[0].position >= setting.floor || last.position < setting.floor {
            setting.floor = LogPosition::default();
        }
        Some(Span { first: places[0], next: places[BLOCK_RUNS], last, setting })
    }
}

/// Bodies, each with its last place. There is one, unless the runs are long.
pub type Block = Arc<Vec<(Body, RunPlace)>>;

fn size_bytes(block: &Block) -> usize {
    block.iter().map(|(body, _)| chunk::size_bytes(body)).sum()
}

/// The blocks of one lane that the next tablet will want too.
#[derive(Default)]
pub(crate) struct Blocks {
    by_first: BTreeMap<RunPlace, (Span, Block)>,
    /// Where the block after the newest that was made starts.
    next: Option<RunPlace>,
    end: Option<(Span, Block)>,
    size_bytes: usize,
}

impl Cached for Blocks {
    fn size_bytes(&self) -> usize {
        self.size_bytes
    }
}

impl Blocks {
    pub(super) fn get(&self, span: Span) -> Option<Block> {
        let kept = if span.is_end() { self.end.as_ref() } else { self.by_first.get(&span.first) };
        kept.filter(|(kept, _)| *kept == span).map(|(_, block)| block.clone())
    }

    pub(super) fn has_more_than_end(&self) -> bool {
        !self.by_first.is_empty()
    }

    /// How many of the first `places` of the lane's end are kept.
    pub(super) fn kept_of_end(&self, places: &[RunPlace], setting: Setting) -> usize {
        let Some((span, _)) = &self.end else { return 0 };
        let count = places.partition_point(|place| *place <= span.last);
        if Span::of_end(&places[..count], setting) == Some(*span) { count } else { 0 }
    }

    pub(super) fn next(&self, snapshot: &Snapshot) -> Option<RunPlace> {
        self.next.filter(|next| !snapshot.has_dropped(next.position))
    }

    /// It takes the place of any that start within it.
    pub(super) fn keep(&mut self, span: Span, block: &Block) {
        if let Some((_, old)) = self.end.take_if(|(end, _)| span.is_end() || end.first < span.next) {
            self.size_bytes -= size_bytes(&old);
        }
        if span.is_end() {
            self.end = (size_bytes(block) <= KEPT_BYTES_MAX).then(|| (span, block.clone()));
            return self.size_bytes += self.end.as_ref().map_or(0, |(_, block)| size_bytes(block));
        }
        let replaced = self.by_first.extract_if(span.first..span.next, |_, _| true);
        self.size_bytes -= replaced.map(|(_, (_, old))| size_bytes(&old)).sum::<usize>();
        self.next = self.next.max(Some(span.next));
        if size_bytes(block) <= KEPT_BYTES_MAX {
            self.size_bytes += size_bytes(block);
            self.by_first.insert(span.first, (span, block.clone()));
        }
    }
}
