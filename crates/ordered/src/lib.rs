//! The ordered runtime: a plant's scheduler decides waiting orders, and commits them with their receipts as one tick.
//!
//! [`Plant`] is what a plant can do alone, and [`PlantCore`] decides when.
//!
//! # Invariants
//!
//! The code asserts each of these:
//!
//! - A plant starts no tick until it is ready.
//! - Each tick extends the plant's last tick, and has each order that it decides.
//! - The steady clock never goes back.
//!
//! The simulator checks the invariants that span nodes: no verdict is told before its tick is durable, no part is released against
//! a failure that the plant holds, and no history is dropped before enough archives have it.

mod core;
mod eras;
mod order_lines;
mod plant;
mod recall;

pub use core::{
    Adoption, ArchiveStatus, Founded, OrderAnswer, PlantConfig, PlantCore, PlantStatus, RepeatHearing, fold_site_name,
};
pub use eras::{
    Archiving, DISK_BUDGET_BYTES, DISK_BUDGET_BYTES_MIN, DOUBT_NOTE, PlaceStatus, STAND_IN, first_lacked,
    why_it_may_cover,
};
pub use order_lines::OrderLines;
pub use plant::{
    Answer, Authority, Copies, Decision, ORDER_BYTES_MAX, OrderStream, Plant, SiteCount, TickInput, TickOutput, Touch,
    WaitingOrder, Warmed,
};
pub use recall::{Blocking, DryRun, DryRunRest, DryRunShare, ListedRecall, Reached, StatusChange, Sweep, Swept};
