//! Ticks that have started, and whose results have yet to be acted on.
//!
//! On a slow disk a tick mostly waits for its syncs. The next is judged meanwhile and shares them, and leaves alone the parts
//! on which an earlier tick has put an order off. Results are acted on in the order of the ticks, however the jobs end.

use std::collections::{BTreeSet, VecDeque};
use std::sync::{Arc, OnceLock};

/// They are spread over the time that one takes, so each sync finds a new one.
const TICKS_MAX: usize = 8;
/// A tick that has put off orders on more parts than this lets no other start.
const PUT_OFF_MAX: usize = 64;

/// Lets a tick's job say that the next tick may start.
#[derive(Clone)]
pub(super) struct Baton {
    started_ms: u64,
    put_off: Arc<OnceLock<BTreeSet<u64>>>,
}

impl Baton {
    pub fn pass(&self, put_off: &BTreeSet<u64>) {
        if put_off.len() <= PUT_OFF_MAX {
            self.put_off.get_or_init(|| put_off.clone());
        }
    }
}

pub(super) struct UnderWay<T> {
    /// Each with its result, once its job has ended.
    ticks: VecDeque<(Baton, Option<T>)>,
    /// A quick disk ends a tick before this, and fewer ticks cost less.
    overlap_ms: u64,
    /// How long the last job took.
    taken_ms: u64,
}

impl<T> Default for UnderWay<T> {
    fn default() -> Self {
        UnderWay { ticks: VecDeque::new(), overlap_ms: 0, taken_ms: 0 }
    }
}

impl<T> UnderWay<T> {
    pub fn is_empty(&self) -> bool {
        self.ticks.is_empty()
    }

    pub fn has_room(&self) -> bool {
        self.ticks.len() < TICKS_MAX
    }

    pub fn may_start(&self, now_ms: u64) -> bool {
        let allows = |baton: &Baton| self.has_room() && now_ms >= self.overlap_ms && baton.put_off.get().is_some();
        self.ticks.back().is_none_or(|(baton, _)| allows(baton))
    }

    /// When to ask [`UnderWay::may_start`] again.
    pub fn look_ms(&self, now_ms: u64, least_gap_ms: u64) -> u64 {
        if now_ms < self.overlap_ms { self.overlap_ms } else { now_ms + least_gap_ms }
    }

    /// The parts that the next tick must leave alone. They are all known once it may start.
    pub fn put_off(&self) -> BTreeSet<u64> {
        self.ticks.iter().filter_map(|(baton, _)| baton.put_off.get()).flatten().copied().collect()
    }

    pub fn start(&mut self, now_ms: u64, least_gap_ms: u64) -> Baton {
        let baton = Baton { started_ms: now_ms, put_off: Arc::default() };
        self.ticks.push_back((baton.clone(), None));
        self.overlap_ms = now_ms + least_gap_ms.max(self.taken_ms / TICKS_MAX as u64);
        baton
    }

    pub fn end(&mut self, baton: &Baton, result: T, now_ms: u64) {
        let tick = self.ticks.iter_mut().find(|(own, _)| Arc::ptr_eq(&own.put_off, &baton.put_off));
        tick.expect("a tick stays until it has ended").1 = Some(result);
        self.taken_ms = now_ms - baton.started_ms;
    }

    pub fn take_ended(&mut self) -> Option<T> {
        self.ticks.pop_front_if(|(_, result)| result.is_some())?.1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tick_overlaps_only_a_slow_one_that_allows_it_and_results_keep_their_order() {
        let mut ticks = UnderWay::default();
        let first = ticks.start(0, 2);
        assert!(!ticks.may_start(9));
        first.pass(&[7].into());
        assert!(!ticks.may_start(1) && ticks.may_start(2));
        let second = ticks.start(2, 2);
        ticks.end(&second, 'b', 3);
        assert_eq!((ticks.take_ended(), ticks.put_off()), (None, [7].into()));
        ticks.end(&first, 'a', 80);
        assert_eq!([(); 3].map(|()| ticks.take_ended()), [Some('a'), Some('b'), None]);
        ticks.start(80, 2).pass(&ticks.put_off());
        assert!(!ticks.may_start(89) && ticks.may_start(90));
    }
}
