//! What a plant does alone: judging orders, and committing them with their receipts as one tick.

mod bench;
mod budget;
mod copies;
mod culprit;
mod folded;
mod half_moves;
mod order;
mod overlay;
mod pieces;
mod repeats;
mod revocation;
mod stamps;
mod standing;
mod stream;
#[cfg(test)]
mod tests;
mod tick;
mod undone;
pub(crate) mod voids;

pub use copies::{Copies, SiteCount};
pub use order::{Answer, Authority, Decision, ORDER_BYTES_MAX, WaitingOrder};
pub use overlay::Plant;
pub use stream::OrderStream;
pub use tick::{TickInput, TickOutput, Touch, Warmed};

pub(crate) use folded::FoldedLane;
pub(crate) use order::Authorities;
pub(crate) use revocation::Revoking;
