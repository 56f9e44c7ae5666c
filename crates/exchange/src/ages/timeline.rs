//! When each stretch of a plant's log was committed, in bounded memory.

use super::Age;
use twinlaw_store::LogPosition;

/// Commits that are this close share a stretch.
const STRETCH_MS_MIN: u64 = 20;
/// Older stretches are joined, as long as each spans no more than this fraction of its age.
const PRECISION: u64 = 1_024;
/// That is done whenever there are this many, which take 2 MiB. It leaves under two thirds of them, even after a century.
const STRETCHES_MAX: usize = 65_536;

/// The commits between the end of the stretch before it and its own.
#[derive(Debug, Clone, Copy)]
struct Stretch {
    end: LogPosition,
    /// None for those that may have been held in an earlier life.
    first_ms: Option<u64>,
    last_ms: u64,
}

pub(super) struct Timeline(Vec<Stretch>);

impl Timeline {
    /// The log had reached `end` by the time of this start.
    pub fn new(end: LogPosition, now_ms: u64) -> Timeline {
        Timeline(vec![Stretch { end, first_ms: None, last_ms: now_ms }])
    }

    /// A commit that `is_news` has not been held before, as one may that a plant fetches to catch up.
    pub fn add(&mut self, end: LogPosition, now_ms: u64, is_news: bool) {
        let new = Stretch { end, first_ms: is_news.then_some(now_ms), last_ms: now_ms };
        if !self.0.last_mut().is_some_and(|last| last.absorb(&new, now_ms)) {
            self.0.push(new);
        }
        if self.0.len() >= STRETCHES_MAX {
            self.0.dedup_by(|next, kept| kept.absorb(next, now_ms));
        }
    }

    /// Of a commit that has been added.
    pub fn age(&self, position: LogPosition, now_ms: u64) -> Option<Age> {
        let stretch = self.0.get(self.0.partition_point(|stretch| stretch.end <= position))?;
        Some(Age { least_ms: now_ms - stretch.last_ms, most_ms: stretch.first_ms.map(|first_ms| now_ms - first_ms) })
    }
}

impl Stretch {
    /// Takes in the next, unless that would say too much less of either.
    fn absorb(&mut self, next: &Stretch, now_ms: u64) -> bool {
        let span_ms_max = STRETCH_MS_MIN.max((now_ms - next.last_ms) / PRECISION);
        let fits = match (self.first_ms, next.first_ms) {
            (None, None) => true,
            (Some(first_ms), _) => next.last_ms - first_ms <= span_ms_max,
            (None, Some(_)) => next.last_ms - self.last_ms <= span_ms_max && now_ms > next.last_ms,
        };
        if fits {
            *self = Stretch { first_ms: next.first_ms.and(self.first_ms), ..*next };
        }
        fits
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_true_age_lies_within_narrow_bounds_and_the_memory_is_bounded() {
        let (commits, gap_ms) = (1_000_000, 30);
        let mut timeline = Timeline::new(LogPosition(0), 0);
        for commit in 1..=commits {
            timeline.add(LogPosition(commit), 60_000 + commit * gap_ms, true);
            assert!(timeline.0.len() < STRETCHES_MAX);
        }
        for commit in 1..=commits {
            let age = timeline.age(LogPosition(commit - 1), 60_000 + commits * gap_ms).unwrap();
            let (true_ms, most_ms) = ((commits - commit) * gap_ms, age.most_ms.unwrap());
            assert!((age.least_ms..=most_ms).contains(&true_ms) && most_ms - age.least_ms <= true_ms / PRECISION);
        }
    }

    #[test]
    fn what_it_started_with_or_caught_up_on_has_no_upper_bound() {
        let mut timeline = Timeline::new(LogPosition(10), 0);
        timeline.add(LogPosition(20), 100, false);
        timeline.add(LogPosition(30), 101, true);
        let ages = [5, 15, 25, 30].map(|position| timeline.age(LogPosition(position), 1_000));
        let old = Some(Age { least_ms: 900, most_ms: None });
        assert_eq!(ages, [old, old, Some(Age { least_ms: 899, most_ms: Some(899) }), None]);
    }
}
