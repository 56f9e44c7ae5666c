//! How much loading a tick does for orders that have not been warmed.
//!
//! Nearly every order needs a few short lanes, and loading those in the tick costs less than a job and a trial run of
//! its own. An order that turns out to need more is sent back to be warmed, so that it holds up no other.

use std::cell::Cell;
use twinlaw_replica::{Code, Error, Result};
use twinlaw_store::RunPlace;

/// Work is counted in runs. Opening a lane counts as one, and so do this many entries.
const ENTRIES_PER_RUN: u64 = 16;
/// A few milliseconds for an order, and a few times that for all of a tick's orders.
const ORDER_RUNS_MAX: u64 = 1_024;
const TICK_RUNS_MAX: u64 = 4_096;

#[derive(Default)]
pub(super) struct Budget {
    /// What the present order may still use. None if it has no limit.
    left: Cell<Option<u64>>,
    spent: Cell<u64>,
}

pub(super) fn needs_warming() -> Error {
    Error::new(Code::Busy, "the order must be warmed")
}

/// Nothing else that judging calls gives this kind of error.
pub(super) fn is_cold(error: &Error) -> bool {
    error.kind() == Code::Busy
}

impl Budget {
    pub fn begin_order(&self, is_limited: bool) {
        self.left.set(is_limited.then(|| ORDER_RUNS_MAX.min(TICK_RUNS_MAX - self.spent.get())));
    }

    pub fn is_limited(&self) -> bool {
        self.left.get().is_some()
    }

    pub fn spend(&self, runs: u64) -> Result<()> {
        let Some(left) = self.left.get() else { return Ok(()) };
        let left = left.checked_sub(runs).ok_or_else(needs_warming)?;
        self.left.set(Some(left));
        self.spent.set(self.spent.get() + runs);
        Ok(())
    }

    pub fn spend_on(&self, places: &[RunPlace]) -> Result<()> {
        self.spend(places.len() as u64 + places.iter().map(|it| u64::from(it.entries)).sum::<u64>() / ENTRIES_PER_RUN)
    }

    /// For work whose size is not known beforehand.
    pub fn spend_any(&self) -> Result<()> {
        self.spend(u64::MAX)
    }
}
