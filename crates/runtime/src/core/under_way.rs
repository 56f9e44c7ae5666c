//! Ticks that have started, and whose results have yet to be acted on.
//!
//! On a slow disk a tick mostly waits for its syncs. The next is judged meanwhile and shares them, but only if it need know
//! nothing of how the last one ends. Results are acted on in the order of the ticks, however the jobs end.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

/// One for each of a commit's two syncs, and one that waits for the next.
const TICKS_MAX: usize = 3;

/// Lets a tick's job say that the next tick may start.
#[derive(Clone, Default)]
pub(super) struct Baton(Arc<AtomicBool>);

impl Baton {
    pub fn pass(&self) {
        self.0.store(true, SeqCst);
    }
}

pub(super) struct UnderWay<T> {
    /// Each with its result, once its job has ended.
    ticks: VecDeque<(Baton, Option<T>)>,
    /// A quick disk ends a tick before this, and fewer ticks cost less.
    overlap_ms: u64,
}

impl<T> Default for UnderWay<T> {
    fn default() -> Self {
        UnderWay { ticks: VecDeque::new(), overlap_ms: 0 }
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
        self.ticks.back().is_none_or(|(baton, _)| self.has_room() && now_ms >= self.overlap_ms && baton.0.load(SeqCst))
    }

    pub fn start(&mut self, overlap_ms: u64) -> Baton {
        let baton = Baton::default();
        self.ticks.push_back((baton.clone(), None));
        self.overlap_ms = overlap_ms;
        baton
    }

    pub fn end(&mut self, baton: &Baton, result: T) {
        let tick = self.ticks.iter_mut().find(|(own, _)| Arc::ptr_eq(&own.0, &baton.0));
        tick.expect("a tick stays until it has ended").1 = Some(result);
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
        let first = ticks.start(2);
        assert!(!ticks.may_start(9));
        first.pass();
        assert!(!ticks.may_start(1) && ticks.may_start(2));
        let second = ticks.start(4);
        ticks.end(&second, 'b');
        assert_eq!(ticks.take_ended(), None);
        ticks.end(&first, 'a');
        assert_eq!([(); 3].map(|()| ticks.take_ended()), [Some('a'), Some('b'), None]);
    }
}
