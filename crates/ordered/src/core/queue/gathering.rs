//! The time in which orders gather for the next tick.
//!
//! It counts from the first of them, also while the last tick is still running, so a slow tick does not put off the
//! next. Shortly before it ends, a job loads the lanes of the orders that have come, which would be half of the tick's time.

use crate::core::PlantCore;
use twinlaw_exchange::Class;

/// Lanes are loaded when this fraction of the wait is left. A wait of fewer milliseconds has no such job.
const AHEAD_DIVISOR: u64 = 4;

#[derive(Debug, Default)]
pub(in crate::core) struct Gathering {
    /// When the next tick is to start, once it has something to do.
    due_ms: Option<u64>,
    /// When its lanes are to be loaded, until that has begun.
    ahead_ms: Option<u64>,
    is_loading: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub(in crate::core) enum Next {
    WaitUntil(u64),
    Load,
    Tick,
}

impl Gathering {
    /// There is work for a tick. Only the first such call since the last tick counts.
    pub fn begin(&mut self, now_ms: u64, wait_ms: u64) {
        if self.due_ms.is_none() {
            self.due_ms = Some(now_ms + wait_ms);
            self.ahead_ms = (wait_ms >= AHEAD_DIVISOR).then(|| now_ms + wait_ms - wait_ms / AHEAD_DIVISOR);
        }
    }

    /// Lets the next tick start as soon as it can.
    pub fn cut_short(&mut self, now_ms: u64) {
        (self.due_ms, self.ahead_ms) = (Some(now_ms), None);
    }

    /// A tick has started. Returns since when it has been due.
    pub fn end(&mut self, now_ms: u64) -> u64 {
        self.ahead_ms = None;
        self.due_ms.take().map_or(now_ms, |due_ms| due_ms.min(now_ms))
    }

    /// No tick may start meanwhile, since it would find its lanes locked.
    pub fn is_loading(&self) -> bool {
        self.is_loading
    }

    pub fn wake_ms(&self) -> Option<u64> {
        self.ahead_ms.or(self.due_ms)
    }

    /// True once for each tick, when the time to load its lanes has come.
    pub fn takes_load(&mut self, now_ms: u64) -> bool {
        self.ahead_ms.take_if(|ahead_ms| *ahead_ms <= now_ms).is_some()
    }

    pub fn next(&mut self, now_ms: u64, has_orders: bool) -> Next {
        let Some(due_ms) = self.due_ms.filter(|due_ms| now_ms < *due_ms) else { return Next::Tick };
        if self.takes_load(now_ms) && has_orders {
            return Next::Load;
        }
        Next::WaitUntil(self.ahead_ms.unwrap_or(due_ms))
    }
}

impl PlantCore {
    pub(in crate::core) fn load_ahead(&mut self) {
        let queue = &self.plant.queue;
        let unwarmed = queue.due.iter().map(|ticket| &queue.entries[ticket].submitted).filter(|it| it.warmed.is_none());
        let orders = unwarmed.map(|submitted| submitted.order.for_tick(false)).collect();
        let (trial, clock) = (self.trial(orders, Vec::new()), self.clock.clone());
        self.plant.gathering.is_loading = true;
        self.job(
            Class::Urgent,
            move |replica| super::preload(replica, &trial, &clock).1,
            |core, was_slow_disk| {
                core.plant.gathering.is_loading = false;
                core.note_loading(was_slow_disk);
            },
        );
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_wait_counts_from_the_first_order_and_lanes_are_loaded_once_before_it_ends() {
        let mut gathering = Gathering::default();
        gathering.begin(100, 20);
        gathering.begin(110, 20);
        let steps = [110, 115, 116, 120].map(|now_ms| gathering.next(now_ms, true));
        assert_eq!(steps, [Next::WaitUntil(115), Next::Load, Next::WaitUntil(120), Next::Tick]);
    }

    #[test]
    fn nothing_is_loaded_ahead_of_a_tick_that_is_near_or_late_or_has_no_orders() {
        for (wait_ms, now_ms, has_orders, next) in
            [(3, 2, true, Next::WaitUntil(3)), (20, 21, true, Next::Tick), (20, 16, false, Next::WaitUntil(20))]
        {
            let mut gathering = Gathering::default();
            gathering.begin(0, wait_ms);
            assert_eq!(gathering.next(now_ms, has_orders), next);
        }
    }
}
