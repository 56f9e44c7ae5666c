//! The parts of the latest commits. Reading them back from the log would expand every shift again.

use parking_lot::Mutex;
use twinlaw_exchange::Commit;
use twinlaw_store::LogPosition;

/// About half a minute of a shift change.
const RUNS_MAX: usize = 128 << 10;

/// Each part comes with a position in the commit that has its run.
pub(super) type Runs = Vec<(LogPosition, Box<str>)>;

/// None until somebody asks, and after it has overflowed.
#[derive(Default)]
pub(crate) struct Touched(Mutex<Option<Runs>>);

impl Touched {
    pub fn on_commit(&self, commit: &Commit) {
        let mut touched = self.0.lock();
        let Some(runs) = touched.as_mut() else { return };
        let room = RUNS_MAX + 1 - runs.len();
        runs.extend(commit.suffix.parts().take(room).map(|part| (commit.range.start, part.into())));
        touched.take_if(|runs| runs.len() > RUNS_MAX);
    }

    /// All since the last call, unless some are missing.
    pub(super) fn take(&self) -> Option<Runs> {
        self.0.lock().replace(Vec::new())
    }
}
