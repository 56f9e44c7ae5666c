//! A whole fleet in virtual time on one thread: the real store, exchange and runtimes, over simulated disks and links.
//!
//! A [`World`] is for scripted tests. [`run`] draws a fleet, its work and its faults from a seed, and checks every
//! promise as it goes. `README.md` describes both.

mod check;
mod members;
mod seeded;
mod tally;
mod world;

pub use seeded::{Report, Theme, run};
pub use tally::Tally;
pub use world::{NodeId, Pending, Site, Timing, World, draw_tuning};

/// Prints every action, fault and message from now on. A scripted test does so if `TWINLAW_TRACE` is set.
pub fn trace() {
    let printer = tracing_subscriber::fmt().with_max_level(tracing::Level::TRACE).without_time().with_target(false);
    drop(printer.try_init());
}
