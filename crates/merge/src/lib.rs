//! The merge runtime: a tablet saves patches in its journal while offline, and seals them into packs for an exchange.
//!
//! [`Tablet`] is what a tablet can do alone, and [`TabletCore`] decides when.
//!
//! # Invariants
//!
//! The code asserts each of these:
//!
//! - Each seal extends the tablet's last seal.
//! - A lane has at most one open run.
//! - A reader holds the journal's lock, so no reader sees a patch before the patch is durable.
//! - The steady clock never goes back.
//!
//! The simulator checks the invariants that span nodes: each acknowledged patch counts once, and a tablet lets go only of history
//! that plants have.

mod core;
mod tablet;

pub use core::{BudgetStatus, TabletCore};
pub use tablet::budget::{TABLET_BUDGET_BYTES, TABLET_BUDGET_BYTES_MIN};
pub use tablet::{
    Load, Loaded, Mode, OriginalFile, RECORD_BYTES_MAX, RawFile, Recorded, Tablet, WORK_LIST_PARTS_MAX, Work, WorkPage,
    WorkQuery, bears_on_loads,
};
