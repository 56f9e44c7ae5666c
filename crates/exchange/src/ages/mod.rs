//! How long a plant has held an order, which it tells the tablets that ask.
//!
//! A value with a date of its own follows a rework, a void or the end of a release only if it was taken after that order was
//! given. A receipt's time may be from a slow clock, and a tablet may hear of the order hours later. An age needs neither.

mod asking;
mod lags;
mod recent;
mod telling;
mod timeline;

pub(crate) use asking::Asking;
pub use lags::Lag;
pub(crate) use telling::Telling;

use twinlaw_history::{Position, cbor_struct};

/// The most orders in one question. It fits in a message however long their parts' names are.
const QUESTION_RUNS_MAX: usize = 4_096;

/// A tablet's clock is slow if it is further behind a plant's than this.
const CLOCK_LAG_MS_MAX: i64 = 5 * 60_000;

/// An order in one lane, by its part and its last entry.
type OrderRun = (String, Position);

/// By the plant's steady clock.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Age {
    least_ms: u64,
    /// None if the plant has had the order since its start or since it caught up, has never heard the plant that took it,
    /// or dropped the order long ago.
    most_ms: Option<u64>,
}
cbor_struct!(Age { least_ms, most_ms });
