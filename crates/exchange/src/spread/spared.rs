//! Whether a plant is *busy*, and so is spared what its site mates can do: relaying, keeping and serving tablets.
//!
//! Every shift and hold must reach every plant, so the plant with the least time to spare sets the fleet's slowest
//! times. That may be one with far more orders than the others, or one on a slow machine.

const WINDOW_MS: u64 = 500;
/// A change of mind moves the tree, so it is slow.
const LINGER_MS: u64 = 30_000;
/// Fewer entries than this in a window are no load, and say little.
const ENTRIES_MIN: u64 = 200;
const TIMES_THE_MEAN: u64 = 3;

/// What a plant knows of the others.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Company {
    pub plants: usize,
    pub mates: usize,
    pub busy_mates: usize,
    /// By [`is_slower`].
    pub is_slower: bool,
    pub is_hub: bool,
    /// A flood or a backlog is straining all plants alike.
    pub is_pressed: bool,
}

/// Whether a plant's commits take over twice as long as those of half of its mates.
pub(crate) fn is_slower(commit_ms: u64, mates_ms: &mut [u64]) -> bool {
    mates_ms.sort_unstable();
    mates_ms.get(mates_ms.len().saturating_sub(1) / 2).is_some_and(|mate_ms| commit_ms > 2 * mate_ms)
}

#[derive(Debug, Default)]
pub(crate) struct Spared {
    own_entries: u64,
    other_entries: u64,
    since_ms: u64,
    busy_until_ms: u64,
}

impl Spared {
    pub fn on_tick(&mut self, is_own: bool, entries: u64) {
        *if is_own { &mut self.own_entries } else { &mut self.other_entries } += entries;
    }

    pub fn is_busy(&mut self, company: Company, now_ms: u64) -> bool {
        if now_ms >= self.since_ms + WINDOW_MS {
            let is_large = self.own_entries * company.plants as u64 > TIMES_THE_MEAN * self.other_entries;
            // Someone must do the work, so at most half of a site is spared for being slow. But a slow hub holds up all.
            let may_be_spared = !company.is_pressed && (company.is_hub || 2 * company.busy_mates < company.mates);
            let is_slow = company.is_slower && (may_be_spared || now_ms < self.busy_until_ms);
            if is_slow || (is_large && self.own_entries >= ENTRIES_MIN) {
                self.busy_until_ms = now_ms + LINGER_MS;
            }
            (self.own_entries, self.other_entries, self.since_ms) = (0, 0, now_ms);
        }
        now_ms < self.busy_until_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const COMPANY: Company =
        Company { plants: 39, mates: 4, busy_mates: 1, is_slower: false, is_hub: false, is_pressed: false };

    #[test]
    fn only_a_plant_with_several_times_the_mean_is_busy() {
        for (own, others, is_busy) in [(800, 3_200, true), (200, 3_800, false), (20, 0, false)] {
            let mut spared = Spared::default();
            spared.on_tick(true, own);
            spared.on_tick(false, others);
            assert_eq!(spared.is_busy(COMPANY, WINDOW_MS), is_busy);
        }
    }

    #[test]
    fn a_slow_plant_is_busy_unless_the_others_are_no_better_off() {
        assert_eq!(
            [&mut [3, 30, 4, 9][..], &mut [3, 8, 9, 9], &mut []].map(|it| is_slower(9, it)),
            [true, false, false]
        );
        let slow = Company { is_slower: true, ..COMPANY };
        let (crowded, pressed) = (Company { busy_mates: 2, ..slow }, Company { is_pressed: true, ..slow });
        let mut spared = Spared::default();
        let companies = [crowded, pressed, slow, pressed, pressed].into_iter().zip((1..).map(|n| n * 20_000));
        let busy = Vec::from_iter(companies.map(|(company, now_ms)| spared.is_busy(company, now_ms)));
        assert_eq!(busy, [false, false, true, true, true]);
        assert!(!spared.is_busy(COMPANY, 100_000 + LINGER_MS));
        assert!(spared.is_busy(Company { is_hub: true, ..crowded }, 200_000));
    }
}
