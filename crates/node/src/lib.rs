//! A node: one runtime, with peers over mutual TLS and clients over HTTP.

mod address;
mod api;
mod listener;
mod node;
mod running;
mod tasks;
pub mod tokens;
pub mod transport;
mod watched;

pub use address::address;
pub use api::{ApiSecurity, OPENAPI, Progress};
pub use node::{NodeError, Settings, serve};
pub use running::Running;
