//! `twinlaw fleet` and `twinlaw demo`: a seeded shift change, played on real processes through the public API.
//!
//! A [`workload`] says what is sent and when, and a [`plan`] which host runs which nodes. Each host plays its share
//! and writes [`records`]; the report merges them, checks them and gives the figures. One machine is a plan with
//! one host.

mod archives;
mod capacity;
mod commands;
mod days;
mod demo;
pub mod earlier;
mod host;
pub mod keys;
pub mod plan;
pub mod records;
mod report;
mod rig;
mod scratch;
pub mod workload;

pub use commands::{FleetArgs, fleet};
pub use demo::{DemoArgs, demo};
pub use host::api::Api;
pub use host::folders::copy_durably;
pub use host::process::{Launch, Process};
