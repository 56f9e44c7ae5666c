//! The parts of the latest commits, so that the log need not be read back for them.

use parking_lot::Mutex;
use std::collections::VecDeque;
use std::ops::Range;
use twinlaw_exchange::Commit;
use twinlaw_store::LogPosition;

/// About 20 s of a shift change.
const RUNS_MAX: usize = 128 << 10;

#[derive(Default)]
pub(super) struct Latest {
    /// In the log's order. Each part comes with the start of the commit that has its run.
    pub runs: VecDeque<(LogPosition, Box<str>)>,
    /// The end of the last commit whose runs have made room for later ones.
    pub lost_before: Option<LogPosition>,
}

/// None until somebody asks.
#[derive(Default)]
pub(crate) struct Touched(Mutex<Option<Latest>>);

impl Touched {
    pub fn on_commit(&self, commit: &Commit) {
        self.add(&commit.range, commit.suffix.parts());
    }

    fn add<'a>(&self, commit: &Range<LogPosition>, mut parts: impl Iterator<Item = &'a str>) {
        let mut touched = self.0.lock();
        let Some(Latest { runs, lost_before }) = touched.as_mut() else { return };
        runs.extend(parts.by_ref().take(RUNS_MAX / 2).map(|part| (commit.start, part.into())));
        if runs.len() > RUNS_MAX {
            let last_lost = runs[runs.len() - RUNS_MAX - 1].0;
            runs.drain(..runs.partition_point(|(position, _)| *position <= last_lost));
            *lost_before = (*lost_before).max(Some(runs.front().map_or(commit.end, |(position, _)| *position)));
        }
        if parts.next().is_some() {
            *lost_before = Some(commit.end);
        }
    }

    /// The runs since the last call, if there was one.
    pub(super) fn take(&self) -> Option<Latest> {
        self.0.lock().replace(Latest::default())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_commit_is_listed_whole_or_lies_where_the_log_is_to_be_read() {
        let (mut rng, touched, mut overflows) = (fastrand::Rng::with_seed(1), Touched::default(), 0);
        touched.take();
        for _ in 0..20 {
            let counts = Vec::from_iter((0..rng.usize(1..8)).map(|_| rng.usize(..RUNS_MAX * 5 / 8)));
            let range = |index: usize| LogPosition(10 * index as u64)..LogPosition(10 * index as u64 + 10);
            for (index, count) in counts.iter().enumerate() {
                touched.add(&range(index), std::iter::repeat_n("", *count));
            }
            let Latest { runs, lost_before } = touched.take().unwrap();
            for (index, count) in counts.iter().enumerate() {
                let listed = runs.iter().filter(|(position, _)| *position == range(index).start).count();
                assert!(listed == *count || Some(range(index).end) <= lost_before, "{counts:?}");
            }
            let fits = counts.iter().sum::<usize>() <= RUNS_MAX && counts.iter().all(|count| *count <= RUNS_MAX / 2);
            assert!(runs.len() <= RUNS_MAX && lost_before.is_none() == fits, "{counts:?}");
            overflows += usize::from(!fits);
        }
        assert!((5..20).contains(&overflows), "{overflows}");
    }
}
