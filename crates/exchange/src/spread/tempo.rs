//! How long an order waits for others to share its tick.
//!
//! Every plant checks a signature for each tick of every other and indexes it, whether it has one order or twenty. So
//! the wait grows with the ticks that the whole fleet is making. That settles by itself at any size and load: a quiet
//! fleet's orders do not wait, and a busy one's ticks get fuller instead of more. A fleet with few orders has time to spare for
//! more ticks, so the wait grows with its orders as well.

/// This many ticks a second cost a plant too little to be worth any wait.
const FREE_TICKS: f64 = 1_000.0;
/// The wait for each further tick that the fleet makes in a second.
const WAIT_US_PER_TICK: f64 = 30.0;
/// That is so once ticks bring this many entries a second. With half as many it is a quarter.
const FULL_ENTRIES: f64 = 24_000.0;
/// A tick counts this many times in a flood of shifts, which needs the processor time.
const IN_A_FLOOD: f64 = 6.0;
/// And up to this many times again while plants are out of reach or catching up, since they must check all those
/// ticks at once.
const IN_A_SPLIT: f64 = 12.0;
const WAIT_MS_MAX: u64 = 40;
const WINDOW_MS: u64 = 250;
/// The weight of the latest window. A greater one would make the wait swing.
const WEIGHT: f64 = 0.2;

#[derive(Debug, Default)]
pub(crate) struct Tempo {
    ticks: u64,
    entries: u64,
    since_ms: u64,
    ticks_a_second: f64,
    entries_a_second: f64,
    wait_ms: u64,
}

impl Tempo {
    /// A tick has just been made, here or at another plant.
    pub fn on_tick(&mut self) {
        self.ticks += 1;
    }

    /// Ticks with this many entries have just been committed here.
    pub fn on_entries(&mut self, entries: u64) {
        self.entries += entries;
    }

    /// `away` is the share of the fleet that is out of reach or catching up.
    pub fn sweep(&mut self, now_ms: u64, is_flooded: bool, away: f64) {
        let span_ms = now_ms - self.since_ms;
        if span_ms >= WINDOW_MS {
            for (count, mean) in
                [(&mut self.ticks, &mut self.ticks_a_second), (&mut self.entries, &mut self.entries_a_second)]
            {
                *mean += WEIGHT * (std::mem::take(count) as f64 * 1_000.0 / span_ms as f64 - *mean);
            }
            let (flood, split) = (if is_flooded { IN_A_FLOOD } else { 1.0 }, 1.0 + IN_A_SPLIT * away);
            let load = (self.entries_a_second * split / FULL_ENTRIES).min(1.0);
            let costly_ticks = self.ticks_a_second * flood * split - FREE_TICKS;
            let wait_ms = (costly_ticks * WAIT_US_PER_TICK * load * load / 1_000.0) as u64;
            (self.wait_ms, self.since_ms) = (wait_ms.min(WAIT_MS_MAX), now_ms);
        }
    }

    pub fn wait_ms(&self) -> u64 {
        self.wait_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The wait that like plants settle on, and the ticks a second that they then make.
    fn settled(plants: f64, orders_a_second: f64) -> (u64, u64) {
        let (mut tempo, mut rate) = (Tempo::default(), 0.0);
        for window in 1..100 {
            rate = plants / (tempo.wait_ms() as f64 / 1_000.0 + plants / orders_a_second);
            tempo.ticks = (rate * WINDOW_MS as f64 / 1_000.0) as u64;
            tempo.on_entries((2.0 * orders_a_second * WINDOW_MS as f64 / 1_000.0) as u64);
            tempo.sweep(window * WINDOW_MS, false, 0.0);
        }
        (tempo.wait_ms(), rate as u64)
    }

    #[test]
    fn a_quiet_fleet_does_not_wait_and_a_hundred_times_the_orders_do_not_double_a_busy_ones_ticks() {
        assert_eq!(settled(200.0, 400.0), (0, 400));
        assert!(settled(40.0, 4_000.0).0 <= 6);
        let (busy, busier) = (settled(30.0, 3_000.0), settled(30.0, 300_000.0));
        assert!(busier.1 < 2 * busy.1 && busier.0 < 20, "{busy:?} {busier:?}");
    }
}
