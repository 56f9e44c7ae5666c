//! Whether this plant is a hub on a line that is too slow for its site's ticks, and should leave that to a mate.
//!
//! A hub's pings wait behind the ticks that it relays. If they are late from most other hubs, the trouble is at this end.

/// The gap between a hub's pings to each other hub, while it has ticks to relay.
pub(super) const PING_MS: u64 = 250;
/// A round trip is late if it takes this much longer than the least.
pub(super) const LATE_MS: u64 = 100;
const PATIENCE_MS: u64 = 700;
/// Only a hub can tell whether its line has recovered, so it is slow to offer itself again.
const LINGER_MS: u64 = 120_000;

#[derive(Debug, Default)]
pub(super) struct Clog {
    late_since_ms: Option<u64>,
    until_ms: u64,
}

impl Clog {
    /// `are_late` has one item for each other hub. `may_yield` is false if a mate would do no better.
    pub fn is_clogged(&mut self, are_late: impl Iterator<Item = bool>, may_yield: bool, now_ms: u64) -> bool {
        let is_late = may_yield && are_late.map(|is_late| if is_late { 1 } else { -1 }).sum::<i64>() > 0;
        self.late_since_ms = is_late.then(|| self.late_since_ms.unwrap_or(now_ms));
        if self.late_since_ms.is_some_and(|since_ms| now_ms >= since_ms + PATIENCE_MS) {
            self.until_ms = now_ms + LINGER_MS;
        }
        now_ms < self.until_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_lasting_lateness_from_most_hubs_is_this_ones_own() {
        let first_ms = |late: usize, late_ms: u64| {
            let mut clog = Clog::default();
            (0..5_000)
                .find(|now_ms| clog.is_clogged((0..4).map(|hub| hub < late && now_ms % 1_000 < late_ms), true, *now_ms))
        };
        assert_eq!([first_ms(3, 1_000), first_ms(2, 1_000), first_ms(4, 600)], [Some(PATIENCE_MS), None, None]);
    }
}
