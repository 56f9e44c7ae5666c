//! How long this plant takes to commit other plants' ticks.
//!
//! That one figure covers a slow disk, full cores and a host that takes the cores away. Each plant tells the others its own,
//! so that they can choose quick hubs and keepers.

const WINDOW_MS: u64 = 500;
/// Fewer commits than this in a window say little.
const COMMITS_MIN: u64 = 3;
/// Any shorter time counts as this, so a quick plant never has news.
pub(crate) const QUICK_MS: u64 = 3;

#[derive(Debug, Default)]
pub(crate) struct Timing {
    since_ms: u64,
    commits: u64,
    total_ms: u64,
    last_mean_ms: u64,
    usual_ms: u64,
}

impl Timing {
    pub fn on_commit(&mut self, taken_ms: u64) {
        (self.commits, self.total_ms) = (self.commits + 1, self.total_ms + taken_ms);
    }

    /// One stall does not raise the figure, and it moves only by more than a third, since each move is told to every plant.
    pub fn sweep(&mut self, now_ms: u64) {
        if now_ms >= self.since_ms + WINDOW_MS {
            let is_telling = self.commits >= COMMITS_MIN || self.total_ms >= WINDOW_MS / 2;
            let mean_ms = if is_telling { self.total_ms / self.commits } else { 0 };
            let lasting_ms = mean_ms.min(self.last_mean_ms).max(QUICK_MS);
            let has_moved = 3 * lasting_ms.abs_diff(self.usual_ms()) > lasting_ms.max(self.usual_ms());
            let usual_ms = if has_moved { lasting_ms } else { self.usual_ms };
            *self = Timing { since_ms: now_ms, commits: 0, total_ms: 0, last_mean_ms: mean_ms, usual_ms };
        }
    }

    pub fn usual_ms(&self) -> u64 {
        self.usual_ms.max(QUICK_MS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lasting_and_large_change_moves_the_figure() {
        let (mut timing, mut now_ms) = (Timing::default(), 0);
        let figures = [1, 4, 90, 2, 20, 24, 16, 25, 9, 1].map(|taken_ms| {
            (0..10).for_each(|_| timing.on_commit(taken_ms));
            now_ms += WINDOW_MS;
            timing.sweep(now_ms);
            timing.usual_ms()
        });
        assert_eq!(figures, [3, 3, 3, 3, 3, 20, 20, 20, 9, 3]);
    }
}
