//! When each stretch of a plant's log was committed, in bounded memory.

use super::Age;
use std::ops::Range;
use twinlaw_store::LogPosition;

/// Commits that are this close share a stretch.
const STRETCH_MS_MIN: u64 = 20;
/// Older stretches are joined, as long as each spans no more than this fraction of its age.
const PRECISION: u64 = 1_024;
/// That is done whenever there are this many, which take 2.5 MiB. It leaves under two thirds of them, even after a century.
const STRETCHES_MAX: usize = 65_536;

/// The commits between the end of the stretch before it and its own.
#[derive(Debug, Clone, Copy)]
struct Stretch {
    /// Where the first of them with an order starts.
    start: LogPosition,
    end: LogPosition,
    /// None of their orders was given before this time, if that is known.
    not_before_ms: Option<u64>,
    first_ms: u64,
    last_ms: u64,
}

pub(super) struct Timeline(Vec<Stretch>);

impl Timeline {
    /// The log had reached `end` by the time of this start.
    pub fn new(end: LogPosition, now_ms: u64) -> Timeline {
        Timeline(vec![Stretch { start: LogPosition(0), end, not_before_ms: None, first_ms: now_ms, last_ms: now_ms }])
    }

    pub fn add(&mut self, Range { start, end }: Range<LogPosition>, now_ms: u64, not_before_ms: Option<u64>) {
        let new = Stretch { start, end, not_before_ms, first_ms: now_ms, last_ms: now_ms };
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
        Some(Age { least_ms: now_ms - stretch.last_ms, most_ms: stretch.not_before_ms.map(|it| now_ms - it) })
    }

    /// Of an order that came at some position below `floor`. It is no newer than the last order there.
    pub fn age_below(&self, floor: LogPosition, now_ms: u64) -> Option<Age> {
        let stretch = self.0[..self.0.partition_point(|stretch| stretch.start < floor)].last()?;
        Some(Age { least_ms: now_ms - stretch.last_ms, most_ms: None })
    }
}

impl Stretch {
    /// Takes in the next, unless that would say too much less of either.
    fn absorb(&mut self, next: &Stretch, now_ms: u64) -> bool {
        let span_ms_max = STRETCH_MS_MIN.max((now_ms - next.last_ms) / PRECISION);
        let is_alike = self.not_before_ms.is_some() == next.not_before_ms.is_some();
        let fits = next.last_ms - self.first_ms <= span_ms_max && (is_alike || now_ms > next.last_ms);
        if fits {
            let not_before_ms = self.not_before_ms.min(next.not_before_ms);
            *self = Stretch { start: self.start, not_before_ms, first_ms: self.first_ms, ..*next };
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
            timeline.add(
                LogPosition(commit - 1)..LogPosition(commit),
                60_000 + commit * gap_ms,
                Some(60_000 + commit * gap_ms),
            );
            assert!(timeline.0.len() < STRETCHES_MAX);
        }
        for commit in 1..=commits {
            let age = timeline.age(LogPosition(commit - 1), 60_000 + commits * gap_ms).unwrap();
            let (true_ms, most_ms) = ((commits - commit) * gap_ms, age.most_ms.unwrap());
            assert!((age.least_ms..=most_ms).contains(&true_ms) && most_ms - age.least_ms <= true_ms / PRECISION);
        }
    }

    #[test]
    fn an_order_with_no_upper_bound_keeps_its_lower_one_and_leaves_the_next_its_own() {
        let mut timeline = Timeline::new(LogPosition(10), 0);
        timeline.add(LogPosition(10)..LogPosition(20), 100, None);
        timeline.add(LogPosition(20)..LogPosition(30), 101, Some(101));
        timeline.add(LogPosition(30)..LogPosition(40), 500, Some(200));
        let ages = [5, 15, 25, 35, 40].map(|position| timeline.age(LogPosition(position), 1_000));
        let age = |least_ms, most_ms| Some(Age { least_ms, most_ms });
        assert_eq!(ages, [age(1_000, None), age(900, None), age(899, Some(899)), age(500, Some(800)), None]);
    }

    #[test]
    fn a_dropped_order_is_as_old_as_the_last_order_below_the_floor() {
        let mut timeline = Timeline::new(LogPosition(10), 0);
        timeline.add(LogPosition(20)..LogPosition(30), 100, Some(100));
        timeline.add(LogPosition(50)..LogPosition(60), 900, Some(900));
        let ages = [5, 20, 30, 50, 60].map(|floor| timeline.age_below(LogPosition(floor), 1_000));
        assert_eq!(ages, [1_000, 1_000, 900, 900, 100].map(|least_ms| Some(Age { least_ms, most_ms: None })));
    }
}
