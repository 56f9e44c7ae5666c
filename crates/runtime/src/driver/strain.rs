//! Whether a plant is short of processor time for its ticks, as on a machine whose host takes its cores away.
//!
//! An urgent job goes before all other work, so it is late to start only if there is no core for it.

use super::pool::Work;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

const LATE: Duration = Duration::from_millis(5);
/// A window is crowded if several of its urgent jobs were late, and more than one in this many.
const WINDOW: Duration = Duration::from_secs(1);
const ONE_IN: u64 = 20;
/// This many crowded windows in a row are strain.
const CROWDED_WINDOWS: u64 = 3;

#[derive(Default)]
struct Starts {
    all: AtomicU64,
    late: AtomicU64,
}

impl Starts {
    fn add(&self, waited: Duration) {
        self.all.fetch_add(1, Relaxed);
        self.late.fetch_add((waited > LATE).into(), Relaxed);
    }
}

pub(super) struct Strain {
    starts: Arc<Starts>,
    since: Instant,
    crowded_windows: u64,
}

impl Strain {
    pub fn new(now: Instant) -> Strain {
        Strain { starts: Arc::default(), since: now, crowded_windows: 0 }
    }

    /// The same urgent job, which also notes how long it waited to start.
    pub fn watched(&self, work: Work) -> Work {
        let (starts, made) = (self.starts.clone(), Instant::now());
        Box::new(move || {
            starts.add(made.elapsed());
            work();
        })
    }

    /// True if the plant is strained.
    pub fn judge(&mut self, now: Instant) -> bool {
        if now >= self.since + WINDOW {
            let (all, late) = (self.starts.all.swap(0, Relaxed), self.starts.late.swap(0, Relaxed));
            self.crowded_windows = if late > 2 && late * ONE_IN > all { self.crowded_windows + 1 } else { 0 };
            self.since = now;
        }
        self.crowded_windows >= CROWDED_WINDOWS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_many_late_jobs_over_some_seconds_are_strain() {
        for (late_ms, every_ms, is_strained) in [(1_500, 10, false), (9_000, 500, false), (4_000, 50, true)] {
            let began = Instant::now();
            let mut strain = Strain::new(began);
            let after = |ms: u64| {
                strain.starts.add(if ms < late_ms && ms.is_multiple_of(every_ms) { 2 * LATE } else { LATE / 9 });
                strain.judge(began + Duration::from_millis(ms))
            };
            let strained = Vec::from_iter((0..10_000).step_by(10).map(after));
            assert_eq!((strained.contains(&true), strained.last()), (is_strained, Some(&false)));
        }
    }
}
