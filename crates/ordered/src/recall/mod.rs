//! Carrying recalls into the lanes that they cover, and showing what an order would do.

mod dry_run;
mod struck_sweep;
mod sweep;

pub use dry_run::{Blocking, DryRun, DryRunRest, DryRunShare, Reached, StatusChange};
pub use sweep::{ListedRecall, Sweep, Swept};
