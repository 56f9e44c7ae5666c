//! Whether this plant is *fit* for work that others wait on: as a hub, a keeper, a second copy or a tablet's plant.
//!
//! A plant is judged by whether its commits end, since one whose disk hangs still answers pings. A plant that is stopping is
//! unfit too. Fitness decides only who does some work, and never whether an answer is right.

use twinlaw_history::cbor_enum;
use twinlaw_store::Standstill;

/// A disk that has lately been slow is given this many times its longest standstill, up to a limit.
const TIMES_THE_LONGEST: u64 = 3;
const PATIENCE_MS_MAX: u64 = 8_000;
const REMEMBERED_MS: u64 = 60_000;
/// A caller that can go nowhere else loses by being turned away, so that comes this much later than the loss of roles.
const TURNING_AWAY_MS: u64 = 3_000;

/// Why a plant is unfit.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Unfit {
    /// Its disk has stopped answering.
    Stalled,
    Stopping,
}
cbor_enum!(Unfit, "a kind of unfitness" { 0 => Stalled, 1 => Stopping });

impl std::fmt::Display for Unfit {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match self {
            Unfit::Stalled => "the plant's disk has stopped answering, so no commit ends there",
            Unfit::Stopping => "the plant is stopping",
        })
    }
}

#[derive(Debug, Default)]
pub(crate) struct Fitness {
    /// What the disk showed at the last look, and since when.
    standstill: Option<(Standstill, u64)>,
    /// The longest recent standstill, and when that ended.
    longest: (u64, u64),
    stalled_ms: Option<u64>,
    stopping_ms: Option<u64>,
    /// What the peers have been told.
    pub told: Option<Unfit>,
}

impl Fitness {
    pub fn look(&mut self, standstill: Option<Standstill>, least_patience_ms: u64, now_ms: u64) {
        if now_ms >= self.longest.1 + REMEMBERED_MS {
            self.longest = (0, now_ms);
        }
        if let Some((_, since_ms)) = self.standstill.take_if(|(was, _)| Some(*was) != standstill) {
            self.longest = self.longest.max((now_ms - since_ms, now_ms));
        }
        self.standstill = self.standstill.or(standstill.map(|it| (it, now_ms)));
        let patience_ms = (TIMES_THE_LONGEST * self.longest.0).min(PATIENCE_MS_MAX).max(least_patience_ms);
        let is_stalled = self.standstill.is_some_and(|(_, since_ms)| now_ms >= since_ms + patience_ms);
        self.stalled_ms = is_stalled.then(|| self.stalled_ms.unwrap_or(now_ms));
    }

    /// This process stood still for `gap_ms`, so the disk may not have.
    pub fn on_pause(&mut self, gap_ms: u64, now_ms: u64) {
        if let Some((_, since_ms)) = self.standstill.as_mut().filter(|_| self.stalled_ms.is_none()) {
            *since_ms = (*since_ms + gap_ms).min(now_ms);
        }
    }

    /// Returns when the stop began.
    pub fn begin_stopping(&mut self, now_ms: u64) -> u64 {
        *self.stopping_ms.get_or_insert(now_ms)
    }

    pub fn unfit(&self) -> Option<Unfit> {
        self.stalled_ms.map(|_| Unfit::Stalled).or(self.stopping_ms.map(|_| Unfit::Stopping))
    }

    pub fn has_long_stalled(&self, now_ms: u64) -> bool {
        self.stalled_ms.is_some_and(|since_ms| now_ms >= since_ms + TURNING_AWAY_MS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Plays calls that take so long each, and says how far into each the plant was stalled.
    fn stalls(calls_ms: &[u64]) -> Vec<Option<u64>> {
        let (mut fitness, mut now_ms) = (Fitness::default(), 0);
        let play = |(call, taken_ms): (u64, &u64)| {
            let mut first_ms = None;
            for waited_ms in (0..*taken_ms).step_by(50) {
                fitness.look(Some(Standstill { call, commit_syncs: call }), 2_000, now_ms);
                first_ms = first_ms.or(fitness.unfit().map(|_| waited_ms));
                now_ms += 50;
            }
            first_ms
        };
        (0..).zip(calls_ms).map(play).collect()
    }

    #[test]
    fn a_disk_that_hangs_is_stalled_until_a_call_ends_and_one_that_is_only_slow_never_is() {
        assert_eq!(stalls(&[50, 30_000, 50, 30_000]), [None, Some(2_000), None, Some(PATIENCE_MS_MAX)]);
        assert_eq!(stalls(&[1_000, 2_500, 6_000, 7_000, 7_000]), [None; 5]);
    }

    #[test]
    fn a_pause_of_the_process_is_no_stall() {
        let (mut fitness, standstill) = (Fitness::default(), Some(Standstill { call: 1, commit_syncs: 0 }));
        fitness.look(standstill, 2_000, 0);
        fitness.on_pause(9_000, 9_000);
        fitness.look(standstill, 2_000, 9_000);
        assert_eq!(fitness.unfit(), None);
    }
}
