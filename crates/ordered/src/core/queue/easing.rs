//! How far to space the shifts that a plant pulls, so that they give way before any order is refused.
//!
//! Only verifying a shift has a low priority. Its packets, its commit and the reads that it ends have none, and together they
//! take as much. So the space between shifts grows while every tick is late, and fades otherwise. Single ticks are late for
//! other reasons, such as a busy part or a host that takes the cores away.

/// A tick is late if it ends this much longer after it was due than the quickest lately did. So a slow disk alone is not lateness.
const LATE_MS: f64 = 30.0;
/// The quickest is forgotten at this rate.
const FORGOTTEN_MS_PER_MS: f64 = 0.001;
/// The space changes once in this time.
const STEP_MS: u64 = 100;
const FIRST_MS_PER_MIB: f64 = 10.0;
const GROWTH: f64 = 1.5;
const FADING: f64 = 0.85;
/// Late ticks may have another cause, so they leave 60 ordinary shifts a second. A plant that is about to refuse orders leaves 15.
const LATE_MS_PER_MIB_MAX: f64 = 90.0;
const PRESSED_MS_PER_MIB_MAX: f64 = 360.0;

#[derive(Debug, Default)]
pub(in crate::core) struct Easing {
    quickest_ms: Option<f64>,
    /// None if this step has had no tick.
    are_all_late: Option<bool>,
    were_all_late: bool,
    stepped_ms: u64,
    ms_per_mib: f64,
}

impl Easing {
    pub fn on_tick(&mut self, taken_ms: u64) {
        let quickest_ms = self.quickest_ms.unwrap_or(f64::MAX).min(taken_ms as f64);
        self.quickest_ms = Some(quickest_ms);
        self.are_all_late = Some(self.are_all_late != Some(false) && taken_ms as f64 > quickest_ms + LATE_MS);
    }

    /// The time to leave after each MiB of shifts.
    pub fn ms_per_mib(&mut self, now_ms: u64, is_pressed: bool) -> u64 {
        let passed_ms = now_ms - self.stepped_ms;
        if passed_ms >= STEP_MS {
            let are_late = self.are_all_late.take();
            let most = match are_late.is_some_and(|now| std::mem::replace(&mut self.were_all_late, now) && now) {
                _ if is_pressed => PRESSED_MS_PER_MIB_MAX,
                true => LATE_MS_PER_MIB_MAX,
                false => 0.0,
            };
            let faded = (0..(passed_ms / STEP_MS).min(100)).fold(self.ms_per_mib, |space, _| space * FADING);
            self.ms_per_mib = faded.max(most.min(self.ms_per_mib * GROWTH + FIRST_MS_PER_MIB));
            self.quickest_ms = self.quickest_ms.map(|it| it + passed_ms as f64 * FORGOTTEN_MS_PER_MS);
            self.stepped_ms = now_ms;
        }
        self.ms_per_mib as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The space at the end of each of these spans of ten seconds, in which every tick takes so long.
    fn spaces<const N: usize>(spans: [(u64, bool); N]) -> [u64; N] {
        let (mut easing, mut times) = (Easing::default(), (0..).step_by(20));
        spans.map(|(taken_ms, is_pressed)| {
            times.by_ref().take(500).fold(0, |_, now_ms| {
                easing.on_tick(taken_ms);
                easing.ms_per_mib(now_ms, is_pressed)
            })
        })
    }

    #[test]
    fn shifts_are_spaced_for_as_long_as_ticks_are_late_and_further_if_orders_queue() {
        assert_eq!(spaces([(5, false), (80, false), (80, true), (5, false)]), [0, 90, 360, 0]);
    }

    #[test]
    fn late_ticks_among_prompt_ones_space_nothing() {
        let mut easing = Easing::default();
        for now_ms in (0..10_000).step_by(20) {
            easing.on_tick(if now_ms % 60 == 0 { 5 } else { 200 });
            assert_eq!(easing.ms_per_mib(now_ms, false), 0);
        }
    }

    #[test]
    fn a_disk_that_is_always_slow_spaces_nothing() {
        assert_eq!(spaces([(200, false), (220, false)]), [0, 0]);
    }
}
