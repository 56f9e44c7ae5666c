//! Keeping what is derived from the log small, saved and right: checkpoints, merges, replay and salvage.

mod aside;
mod checkpoint;
mod dropping;
mod maintainer;
mod remains;
mod replay;
mod salvage;
mod survey;
mod writers;

pub(crate) use aside::after_earlier_losses;
pub(crate) use checkpoint::Checkpoint;
pub(crate) use maintainer::{Maintainer, is_due, unflushed_share};
pub(crate) use replay::{Group, replay};
pub(crate) use salvage::Salvage;
pub use salvage::TOKENS_MEMO;
pub(crate) use survey::Survey;
pub(crate) use writers::Writers;

use crate::LogPosition;

/// What opening a store had to do.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Default)]
pub struct Recovery {
    /// Bytes of the log that were indexed again: all of it, if there was no usable checkpoint.
    pub replayed_bytes: u64,
    /// Bytes after the last readable commit that were dropped as a torn tail. The file `torn-log` has a copy.
    pub torn_bytes: u64,
    /// Where committed bytes were found damaged or missing. What was readable after that was admitted again or is on
    /// the shelf, and the node is like one that was restored from a backup: it must catch up.
    pub cut_at: Option<LogPosition>,
    /// That was done on a [`StandIn`](crate::StandIn), which had no memory for the readable runs of a damaged pack.
    pub has_left_runs: bool,
}
