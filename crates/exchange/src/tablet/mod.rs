//! A tablet's own packs, and those that it carries for others.

mod carry;
mod enclosed;
mod marks;
mod parcel;
mod sealing;
#[cfg(test)]
mod tests;

pub(crate) use carry::Carrier;
pub(crate) use enclosed::Enclosed;
pub use marks::{Delivered, Reached, Stretch};
pub(crate) use parcel::carry;
pub(crate) use sealing::Sealer;
