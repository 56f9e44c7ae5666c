//! Ticks and small suffixes that came unasked, and wait unchecked in the order of their coming.
//!
//! That order is nearly a causal one. So a plant that is fetching a backlog leaves them here, and goes on from them when
//! it has caught up. Dropping them would leave it a gap behind again each time.

use crate::LinkId;
use bytes::Bytes;
use std::collections::VecDeque;

/// Past this, the oldest of a line are dropped, and found again by comparison.
const BYTES_MAX: usize = 64 << 20;
/// Relayed suffixes in one batch. A tick that is to be kept waits for the batch under way and for its own. A plant that
/// is far behind takes half of what waits, up to a limit, since each batch may wait long for the commit lock.
const BATCH_SUFFIXES: usize = 96;
const BATCH_SUFFIXES_MAX: usize = 1_024;
const BATCH_BYTES: usize = 1 << 20;

pub(crate) struct Pushed {
    pub bytes: Bytes,
    /// The link to a plant that has it in its log.
    pub link: Option<LinkId>,
    /// That plant waits to hear that it is durable here.
    pub keep: bool,
    /// It has only a tablet's values that are known to pass.
    pub is_passing: bool,
}

/// How soon a suffix is to be imported. Only one that is to be kept passes others.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Turn {
    Last,
    NextCommit,
    /// That commit does not wait for company.
    Now,
}

#[derive(Default)]
struct Line {
    /// With when each came.
    suffixes: VecDeque<(u64, Pushed)>,
    bytes: usize,
}

/// It is never nothing, so that empty ones cannot come without end.
fn cost(pushed: &Pushed) -> usize {
    pushed.bytes.len() + size_of::<Pushed>()
}

impl Line {
    fn pop(&mut self) -> Option<Pushed> {
        self.suffixes.pop_front().map(|(_, pushed)| pushed).inspect(|pushed| self.bytes -= cost(pushed))
    }

    fn take_into(&mut self, batch: &mut Vec<Pushed>) {
        let count = (self.suffixes.len() / 2).clamp(BATCH_SUFFIXES, BATCH_SUFFIXES_MAX);
        let (count, bytes) = (batch.len() + count, self.bytes.saturating_sub(BATCH_BYTES));
        while batch.len() < count && self.bytes > bytes {
            batch.extend(self.pop());
        }
    }
}

#[derive(Default)]
pub(crate) struct Inbox {
    relayed: Line,
    kept: Line,
    due_ms: u64,
    /// The same while only passing values wait, which is none once anything else has come.
    passing_due_ms: Option<u64>,
    is_paused: bool,
    /// Some of those that wait may have come by another way meanwhile.
    is_stale: bool,
}

impl Inbox {
    /// With `jumps`, it does not wait behind those that were relayed, though it may build on them.
    pub fn push(&mut self, pushed: Pushed, jumps: bool, now_ms: u64) {
        self.passing_due_ms.take_if(|_| !pushed.is_passing);
        let line = if jumps { &mut self.kept } else { &mut self.relayed };
        line.bytes += cost(&pushed);
        line.suffixes.push_back((now_ms, pushed));
        while line.bytes > BYTES_MAX {
            line.pop();
        }
    }

    /// What has come is not to wait for company.
    pub fn rush(&mut self) {
        (self.due_ms, self.passing_due_ms) = (0, None);
    }

    /// While it is paused, only the suffixes that are to be kept are taken.
    pub fn set_paused(&mut self, is_paused: bool) {
        (self.is_paused, self.is_stale) = (is_paused, self.is_stale || is_paused);
    }

    pub fn is_stale(&self) -> bool {
        self.is_stale
    }

    /// Whether it is being worked off, and has more than the next batch takes.
    pub fn is_behind(&self) -> bool {
        !self.is_paused && self.relayed.suffixes.len() > BATCH_SUFFIXES
    }

    /// How long the oldest has waited for no reason but that this plant is too busy.
    pub fn lag_ms(&self, now_ms: u64) -> u64 {
        let oldest = self.relayed.suffixes.front().filter(|_| self.is_behind() && !self.is_stale);
        oldest.map_or(0, |(came_ms, _)| now_ms.saturating_sub(*came_ms))
    }

    /// When the next batch should be taken, if there is one.
    pub fn due_ms(&self) -> Option<u64> {
        let due_ms = self.due_ms.max(self.passing_due_ms.unwrap_or(0));
        (self.kept.bytes > 0 || (self.relayed.bytes > 0 && !self.is_paused)).then_some(due_ms)
    }

    /// The relayed ones come first, since the others may build on them. They share an fsync with all that come in the
    /// next `gather_ms`, or in the next `passing_ms` if those are all passing values.
    pub fn take(&mut self, now_ms: u64, gather_ms: u64, passing_ms: u64) -> Vec<Pushed> {
        let mut batch = Vec::new();
        if self.due_ms().is_some_and(|due_ms| due_ms <= now_ms) {
            if !self.is_paused {
                self.relayed.take_into(&mut batch);
                self.is_stale &= self.relayed.bytes > 0;
            }
            self.kept.take_into(&mut batch);
            self.due_ms = if self.due_ms().is_some() { 0 } else { now_ms + gather_ms };
            self.passing_due_ms = (self.relayed.bytes + self.kept.bytes == 0).then_some(now_ms + passing_ms);
        }
        batch
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn push(inbox: &mut Inbox, numbers: std::ops::Range<u64>, keep: bool) {
        numbers.for_each(|n| {
            inbox.push(Pushed { bytes: Bytes::new(), link: Some(LinkId(n)), keep, is_passing: false }, keep, 0)
        });
    }

    fn take(inbox: &mut Inbox, now_ms: u64) -> Vec<u64> {
        inbox.take(now_ms, 10, 30).into_iter().filter_map(|pushed| Some(pushed.link?.0)).collect()
    }

    #[test]
    fn a_pause_loses_nothing_and_no_backlog_holds_up_a_tick_that_is_to_be_kept() {
        let mut inbox = Inbox::default();
        inbox.set_paused(true);
        push(&mut inbox, 0..200, false);
        push(&mut inbox, 900..901, true);
        assert_eq!((take(&mut inbox, 0), inbox.due_ms()), (vec![900], None));
        inbox.set_paused(false);
        push(&mut inbox, 901..902, true);
        assert!(inbox.is_behind() && take(&mut inbox, 9).is_empty());
        assert_eq!(take(&mut inbox, 10), Vec::from_iter((0..100).chain([901])));
        assert_eq!([take(&mut inbox, 10), take(&mut inbox, 10)].concat(), Vec::from_iter(100..200));
        assert!(!inbox.is_stale());
    }

    #[test]
    fn only_a_queue_that_no_pause_made_is_lag() {
        let mut inbox = Inbox::default();
        push(&mut inbox, 0..200, false);
        assert_eq!(inbox.lag_ms(700), 700);
        inbox.set_paused(true);
        inbox.set_paused(false);
        assert_eq!(inbox.lag_ms(700), 0);
    }
}
