//! Tablets' catch-ups, for the status: how long the latest took, and since when one has been due.

use serde::Serialize;
use std::collections::VecDeque;

const REMEMBERED_MAX: usize = 1_000;

/// Since when a linked tablet has had something on its work list to fetch.
#[derive(Debug)]
pub(crate) struct Unserved {
    unasked_ms: Option<u64>,
    /// The same for what its latest request covers.
    asked_ms: Option<u64>,
    /// What the link's `hops` was when the peer last asked for lanes.
    pub asked_hops: u64,
}

impl Unserved {
    pub fn new(now_ms: u64) -> Unserved {
        Unserved { unasked_ms: Some(now_ms), asked_ms: None, asked_hops: 0 }
    }

    pub fn on_changed(&mut self, now_ms: u64) {
        self.unasked_ms.get_or_insert(now_ms);
    }

    pub fn on_asked(&mut self) {
        self.asked_ms = self.asked_ms.or(self.unasked_ms.take());
    }

    pub fn on_answered(&mut self) {
        self.asked_ms = None;
    }

    pub fn since_ms(&self) -> Option<u64> {
        self.asked_ms.or(self.unasked_ms)
    }
}

/// Each is timed from the link's opening until both ends were level.
#[derive(Debug, Default)]
pub(crate) struct CatchUps {
    count: u64,
    latest_ms: VecDeque<u64>,
}

/// The times are of the last 1,000, and 0 if there has been none.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct CatchUpStatus {
    /// Since this node started.
    pub count: u64,
    pub median_ms: u64,
    pub p99_ms: u64,
    pub max_ms: u64,
}

impl CatchUps {
    pub fn note(&mut self, took_ms: u64) {
        self.count += 1;
        self.latest_ms.truncate(REMEMBERED_MAX - 1);
        self.latest_ms.push_front(took_ms);
    }

    pub fn status(&self) -> CatchUpStatus {
        let mut sorted = Vec::from(self.latest_ms.clone());
        sorted.sort_unstable();
        let at = |percent: usize| (sorted.len() * percent).div_ceil(100).checked_sub(1).map_or(0, |rank| sorted[rank]);
        CatchUpStatus { count: self.count, median_ms: at(50), p99_ms: at(99), max_ms: at(100) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_latest_catch_ups_are_summed_up() {
        let mut catch_ups = CatchUps::default();
        (1..=3_000).rev().for_each(|took_ms| catch_ups.note(took_ms));
        assert_eq!(catch_ups.status(), CatchUpStatus { count: 3_000, median_ms: 500, p99_ms: 990, max_ms: 1_000 });
    }
}
