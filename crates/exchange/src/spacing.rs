//! Spacing a plant's bulk work, so that a flood of it leaves room for ticks.
//!
//! The unit of work is the import of a reference shift. The runtime sets the time that one is given.

use crate::Exchange;

const SHIFT_BYTES: u64 = 400 << 10;
/// An answer is charged as much for this many lanes. It costs more, but charging that would make a storm too long.
const SHIFT_LANES: u64 = 200;
/// No one piece of work puts the next off by more than this many units.
const UNITS_MAX: u64 = 5;
/// Time that was not used is saved up for this long, so that only a flood is held back.
const BURST_MS: u64 = 500;

#[derive(Debug, Clone, Copy)]
pub(crate) enum Work {
    /// Importing a large suffix, counted in bytes.
    Import,
    /// Answering a long work list, counted in lanes.
    Answer,
}

#[derive(Debug, Default)]
pub(crate) struct Spacing {
    gap_ms: u64,
    /// The plant has many orders of its own.
    pub is_busy: bool,
    /// For each kind of work: when the next may start, and whether any waits for that.
    next_ms: [u64; 2],
    is_held_back: [bool; 2],
}

impl Spacing {
    /// Call this before each round of [`Spacing::may_start`] for a kind of work.
    pub fn begin(&mut self, work: Work) {
        self.is_held_back[work as usize] = false;
    }

    pub fn may_start(&mut self, work: Work, now_ms: u64) -> bool {
        self.is_held_back[work as usize] = now_ms < self.next_ms[work as usize];
        !self.is_held_back[work as usize]
    }

    /// While both kinds wait, answers get four fifths of the time, since each import lengthens the lanes of later ones.
    pub fn started(&mut self, work: Work, amount: u64, now_ms: u64) {
        let (unit, fifths, other) = match work {
            Work::Import => (SHIFT_BYTES, 1, Work::Answer),
            Work::Answer => (SHIFT_LANES, 4, Work::Import),
        };
        let fifths = if self.is_held_back[other as usize] { fifths } else { 5 };
        let cost_ms = (5 * self.gap_ms * amount.min(UNITS_MAX * unit)).div_ceil(fifths * unit);
        let next_ms = &mut self.next_ms[work as usize];
        *next_ms = now_ms.saturating_sub(BURST_MS).max(*next_ms) + cost_ms;
    }

    pub fn wake_ms(&self) -> Option<u64> {
        self.next_ms.into_iter().zip(self.is_held_back).filter_map(|(next_ms, waits)| waits.then_some(next_ms)).min()
    }
}

impl Exchange {
    /// Gives each reference shift's worth of bulk work this long. A plant that `is_busy` with its own orders also commits
    /// others' ticks less often.
    pub fn set_pace(&mut self, gap_ms: u64, is_busy: bool) {
        (self.spacing.gap_ms, self.spacing.is_busy) = (gap_ms, is_busy);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many units of each kind start in ten seconds, if those kinds always have more.
    fn started(kinds: &[(Work, u64)]) -> [u64; 2] {
        let (mut spacing, mut counts) = (Spacing { gap_ms: 20, ..Spacing::default() }, [0; 2]);
        for (now_ms, (work, unit)) in (0..10_000).flat_map(|now_ms| kinds.iter().map(move |kind| (now_ms, *kind))) {
            spacing.begin(work);
            while spacing.may_start(work, now_ms) {
                spacing.started(work, unit, now_ms);
                counts[work as usize] += 1;
            }
        }
        counts
    }

    #[test]
    fn two_floods_share_the_time_that_one_would_have() {
        assert_eq!(started(&[(Work::Import, SHIFT_BYTES)]), [500, 0]);
        assert_eq!(started(&[(Work::Import, SHIFT_BYTES), (Work::Answer, SHIFT_LANES)]), [101, 400]);
    }
}
