//! Which waiting suffixes go on from the log with no gap, found without walking along them.
//!
//! A *stretch* is a row of neighbours in the room, each following the seal of the one before, that are all on the shelf
//! or all off it. After a split, a chain may have thousands of waiting ticks, in two or three stretches.

use super::{Room, Waiting};
use crate::level::{FIRST_TIP, LAST_TIP};
use crate::message::ChainTip;
use crate::shelf::previous_of;
use std::ops::Bound::{Excluded, Included};
use twinlaw_history::{Tip, WriterId};

/// One writer's waiting suffixes that go on from its chain in the log.
pub(crate) struct Gapless<'a> {
    room: &'a Room,
    writer: WriterId,
    /// The first and last tips of their stretches, in order.
    stretches: Vec<(Tip, Tip)>,
}

impl<'a> Gapless<'a> {
    pub fn contains(&self, tip: Tip) -> bool {
        let stretch = self.stretches.get(self.stretches.partition_point(|(_, last)| *last < tip));
        stretch.is_some_and(|(first, _)| *first <= tip) && self.room.get(&(self.writer, tip)).is_some()
    }

    pub fn tips(self) -> impl DoubleEndedIterator<Item = Tip> + use<'a> {
        let Gapless { room, writer, stretches } = self;
        let all =
            stretches.into_iter().flat_map(move |(first, last)| room.waiting.range((writer, first)..=(writer, last)));
        all.map(|((_, tip), _)| *tip)
    }
}

impl Room {
    /// With `durable`, a suffix that is only in memory is a gap.
    pub fn gapless(&self, writer: WriterId, durable: bool, is_logged: impl Fn(Tip) -> bool) -> Gapless<'_> {
        let mut found = Gapless { room: self, writer, stretches: Vec::new() };
        let mut starts = self.starts.range((writer, FIRST_TIP)..=(writer, LAST_TIP)).peekable();
        while let Some(start) = starts.next() {
            let first = &self.waiting[start];
            let follows = |before: Tip| found.contains(before) || is_logged(before);
            if (first.shelved || !durable) && previous_of(&first.suffix, writer).is_none_or(follows) {
                let end = starts.peek().map_or(Included((writer, LAST_TIP)), |next| Excluded(**next));
                let last = self.waiting.range((Included(*start), end)).next_back().expect("it has its start").0;
                found.stretches.push((start.1, last.1));
            }
        }
        found
    }

    /// A suffix has come, gone or been shelved. That can only change whether it and the next one start a stretch.
    pub(super) fn mend_stretches(&mut self, changed: ChainTip) {
        self.starts.remove(&changed);
        let mut before = self.waiting.range(..changed).next_back();
        for (key, waiting) in self.waiting.range(changed..).take(2) {
            let goes_on = |((writer, tip), earlier): (&ChainTip, &Waiting)| {
                *writer == key.0
                    && earlier.shelved == waiting.shelved
                    && previous_of(&waiting.suffix, key.0) == Some(*tip)
            };
            match before.is_some_and(goes_on) {
                true => self.starts.remove(key),
                false => self.starts.insert(*key),
            };
            before = Some((key, waiting));
        }
    }
}
