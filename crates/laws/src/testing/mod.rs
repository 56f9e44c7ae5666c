//! Writers that live in memory, and seeded random histories. They are for tests, and panic on bad input.

mod doubting;
mod people;
mod random;
mod site;

pub use doubting::doubting;
pub use people::{Person, meaning_of, warrant};
pub use random::{Circumstances, History, PARTS};
pub use site::Site;
