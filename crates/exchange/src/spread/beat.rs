//! The beat of a busy site.
//!
//! Its hub sends each mate one bundle for each beat, and says in it when the next will go. A plant starts its tick so that
//! the tick is ready just before then. So an order waits once, for the tick and the relay together.

/// A hub that gathers for less than this keeps no beat.
const PERIOD_MS_MIN: u64 = 6;
/// A beat that is this many periods overdue has stopped.
const OVERDUE_PERIODS: u64 = 2;
/// Half of all ticks should be ready this long before their beat, so that few miss it.
const MARGIN_MS: u64 = 4;
/// Each tick moves the next one's start by a millisecond over this.
const STEPS_PER_MS: u64 = 4;

#[derive(Debug, Default)]
pub(super) struct Beat {
    period_ms: u64,
    next_ms: u64,
    /// How long a tick takes, in steps.
    tick_steps: u64,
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

    /// The time from then until some beat.
    fn until_ms(&self, at_ms: u64) -> u64 {
        (self.next_ms as i64 - at_ms as i64).rem_euclid(self.period_ms as i64) as u64
    }

    fn margin_ms(&self) -> u64 {
        MARGIN_MS.min(self.period_ms / 3)
    }

    /// It is never 0, since a tick may just have started.
    pub fn tick_wait_ms(&self, now_ms: u64) -> Option<u64> {
        self.next_ms(now_ms)?;
        Some(1 + self.until_ms(now_ms + 1 + self.tick_steps / STEPS_PER_MS + self.margin_ms()))
    }

    /// This plant's tick is ready.
    pub fn on_tick(&mut self, now_ms: u64) {
        if self.next_ms(now_ms).is_some() {
            self.tick_steps = match self.until_ms(now_ms + self.margin_ms()) {
                0 => self.tick_steps,
                early_ms if 2 * early_ms < self.period_ms => self.tick_steps.saturating_sub(1),
                _ => (self.tick_steps + 1) % (2 * self.period_ms * STEPS_PER_MS),
            };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ticks_of_any_length_come_to_end_just_before_a_beat() {
        let mut beat = Beat::default();
        for tick_ms in [0, 7, 13, 22, 15, 6, 2] {
            let mut ready_ms = 0;
            for round in 1..100 {
                beat.on_beat(20, round * 100);
                let came_ms = round * 100 + round % 20;
                ready_ms = came_ms + beat.tick_wait_ms(came_ms).unwrap() + tick_ms;
                beat.on_tick(ready_ms);
            }
            assert_eq!(ready_ms % 20, 20 - MARGIN_MS, "{tick_ms}");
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
