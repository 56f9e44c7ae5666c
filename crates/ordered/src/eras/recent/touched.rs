//! The parts of the latest commits, so that the log need not be read back for them.

use parking_lot::Mutex;
use std::collections::VecDeque;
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
        let mut touched = self.0.lock();
        let Some(Latest { runs, lost_before }) = touched.as_mut() else { return };
        let mut parts = commit.suffix.parts();
        runs.extend(parts.by_ref().take(RUNS_MAX / 2).map(|part| (commit.range.start, part.into())));
        if runs.len() > RUNS_MAX {
            let last_lost = runs[runs.len() - RUNS_MAX - 1].0;
            runs.drain(..runs.partition_point(|(position, _)| *position <= last_lost));
            *lost_before = (*lost_before).max(Some(runs.front().map_or(commit.range.end, |(position, _)| *position)));
        }
        if parts.next().is_some() {
            *lost_before = Some(commit.range.end);
        }
    }

    /// The runs since the last call, if there was one.
    pub(super) fn take(&self) -> Option<Latest> {
        self.0.lock().replace(Latest::default())
    }
}
