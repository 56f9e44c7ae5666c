//! A node: one runtime, with peers over mutual TLS. The feature `server` adds clients over HTTP, and signals.

mod address;
#[cfg(feature = "server")]
mod api;
pub mod life;
mod listener;
#[cfg(feature = "server")]
mod node;
#[cfg(feature = "server")]
mod open_files;
#[cfg(feature = "server")]
mod running;
mod tasks;
#[cfg(feature = "server")]
pub mod tokens;
pub mod transport;
mod watched;

pub use address::address;
#[cfg(feature = "server")]
pub use {
    api::{ApiSecurity, OPENAPI, Progress},
    node::{NodeError, Settings, serve},
    running::Running,
};
