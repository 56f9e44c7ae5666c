//! How fast a plant that is taking orders may import large suffixes and answer long work lists.
//!
//! A low priority is not enough. Each import also brings work that has none: its packets, its write, its turn at the
//! commit lock. So imports are spaced, further while ticks are slow and less far while they are quick.

/// A tick is slow if it takes this much longer than twice the quickest of late.
const SLOW_MS: f64 = 10.0;
/// The least and the most time for a reference shift's worth of work. At the most, the reference storm takes 150 s.
const GAP_MS_MIN: f64 = 8.0;
const GAP_MS_MAX: f64 = 52.0;
/// A plant that is busy with orders has more tablets to answer in that time too.
const BUSY_GAP_MS_MAX: f64 = 38.0;
/// A plant whose orders take this much longer than its quickest tick is about to fall behind for good, and goes further.
const LATE_MS: f64 = 150.0;
const LATE_GAP_MS_MAX: f64 = 100.0;
/// These balance when about one tick in thirty is slow.
const AFTER_SLOW: f64 = 1.25;
const AFTER_QUICK: f64 = 0.992;
/// With no orders for this long, nothing is held back.
const IDLE_MS: u64 = 2_000;

#[derive(Default)]
pub(super) struct Pace {
    gap_ms: f64,
    /// It creeps up, so that it follows a disk that has become slower.
    quickest_ms: Option<f64>,
    until_ms: u64,
    is_busy: bool,
}

impl Pace {
    /// A tick with orders has ended. Half of them had been in the plant for `waited_ms`.
    pub fn on_tick(&mut self, took_ms: u64, waited_ms: u64, is_busy: bool, now_ms: u64) {
        self.is_busy = is_busy;
        let took_ms = took_ms as f64;
        let quickest_ms = self.quickest_ms.map_or(took_ms, |quickest_ms| took_ms.min(quickest_ms + 0.005));
        let most_ms = if waited_ms as f64 > 2.0 * quickest_ms + LATE_MS {
            LATE_GAP_MS_MAX
        } else if took_ms > 2.0 * quickest_ms + SLOW_MS {
            if is_busy { BUSY_GAP_MS_MAX } else { GAP_MS_MAX }
        } else {
            GAP_MS_MIN
        };
        self.gap_ms = most_ms.clamp(self.gap_ms * AFTER_QUICK, self.gap_ms * AFTER_SLOW).max(GAP_MS_MIN);
        (self.quickest_ms, self.until_ms) = (Some(quickest_ms), now_ms + IDLE_MS);
    }

    pub fn is_busy(&self, now_ms: u64) -> bool {
        self.is_busy && now_ms < self.until_ms
    }

    pub fn gap_ms(&self, now_ms: u64) -> u64 {
        if now_ms < self.until_ms { self.gap_ms as u64 } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn gap_after(ticks_ms: impl IntoIterator<Item = u64>) -> u64 {
        let mut pace = Pace::default();
        ticks_ms.into_iter().for_each(|took_ms| pace.on_tick(took_ms, took_ms, false, 0));
        assert_eq!(pace.gap_ms(IDLE_MS), 0);
        pace.gap_ms(0)
    }

    #[test]
    fn only_ticks_that_became_slow_hold_imports_back() {
        assert_eq!(gap_after([3].into_iter().chain([40; 20])), GAP_MS_MAX as u64);
        assert_eq!(gap_after([3].into_iter().chain([200; 20])), LATE_GAP_MS_MAX as u64);
        assert_eq!(gap_after([40; 20]), GAP_MS_MIN as u64);
        assert_eq!(gap_after([3].into_iter().chain([40; 20]).chain([3; 300])), GAP_MS_MIN as u64);
    }
}
