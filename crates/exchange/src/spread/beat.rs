//! The beat of a busy site.
//!
//! Its hub sends each mate one bundle for each beat, and says in it when the next will go. A plant starts its tick so that
//! the tick reaches the hub just before then. So an order waits once, for the tick and the relay together.

/// A hub that gathers for less than this keeps no beat.
const PERIOD_MS_MIN: u64 = 6;
/// A beat that is this many periods overdue has stopped.
const OVERDUE_PERIODS: u64 = 2;
/// Each tick starts a step later than the last, and this many earlier after a miss. So one in this many misses its beat.
const TICKS_PER_MISS: i64 = 20;
const STEPS_PER_MS: i64 = 10;

#[derive(Debug, Default)]
pub(super) struct Beat {
    period_ms: u64,
    next_ms: u64,
    /// How long before a beat a tick starts.
    lead_steps: i64,
}

impl Beat {
    pub fn on_beat(&mut self, period_ms: u64, now_ms: u64) {
        (self.period_ms, self.next_ms) = (period_ms, now_ms + period_ms);
    }

    /// None unless the site keeps a beat. It may be a little in the past.
    pub fn next_ms(&self, now_ms: u64) -> Option<u64> {
        let is_kept = self.period_ms >= PERIOD_MS_MIN && now_ms < self.next_ms + OVERDUE_PERIODS * self.period_ms;
        is_kept.then_some(self.next_ms)
    }

    /// Whether what comes to the hub now has just missed a beat.
    pub fn is_missed(&self, now_ms: u64) -> bool {
        self.next_ms(now_ms).is_some_and(|next_ms| 3 * next_ms.saturating_sub(now_ms) > 2 * self.period_ms)
    }

    /// It is never 0, since a tick may just have started.
    pub fn tick_wait_ms(&self, now_ms: u64) -> Option<u64> {
        let start_ms = self.next_ms(now_ms)? as i64 - self.lead_steps / STEPS_PER_MS;
        Some(1 + (start_ms - now_ms as i64 - 1).rem_euclid(self.period_ms as i64) as u64)
    }

    pub fn on_own_tick(&mut self) {
        self.shift(-1);
    }

    /// One of this plant's ticks has missed its beat.
    pub fn on_missed(&mut self) {
        self.shift(TICKS_PER_MISS);
    }

    /// A tick that takes longer than a period is in time for the beat after.
    fn shift(&mut self, steps: i64) {
        if self.period_ms >= PERIOD_MS_MIN {
            self.lead_steps = (self.lead_steps + steps).rem_euclid(self.period_ms as i64 * STEPS_PER_MS);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ticks_of_any_length_come_to_reach_the_hub_just_before_a_beat() {
        let mut beat = Beat::default();
        for tick_ms in [1, 7, 13, 22, 15, 6, 2] {
            let wait_at_hub_ms = |round: u64| {
                beat.on_beat(20, round * 100);
                let came_ms = round * 100 + round % 20;
                let ready_ms = came_ms + beat.tick_wait_ms(came_ms).unwrap() + tick_ms;
                beat.on_beat(20, ready_ms / 20 * 20);
                beat.on_own_tick();
                if beat.is_missed(ready_ms) {
                    beat.on_missed();
                }
                20 - ready_ms % 20
            };
            let prompt = (1..=300).map(wait_at_hub_ms).skip(200).filter(|wait_ms| *wait_ms <= 3).count();
            assert!(prompt > 90, "{tick_ms} {prompt}");
        }
    }

    #[test]
    fn a_quiet_or_silent_hub_keeps_no_beat() {
        let mut beat = Beat::default();
        beat.on_beat(4, 100);
        assert_eq!(beat.tick_wait_ms(100), None);
        beat.on_beat(20, 100);
        assert_eq!([159, 160].map(|now_ms| beat.next_ms(now_ms)), [Some(120), None]);
    }
}
