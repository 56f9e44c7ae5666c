//! The product as its users meet it: real processes, sockets and disks, through the commands and the API.
//!
//! Every answer that the harness gets is also checked against `openapi.json`.

mod access;
mod archive_commands;
mod archiving;
mod auditing;
mod bad_input;
mod brokers;
mod dating;
mod decrees;
#[path = "../../examples/embedded_tablet.rs"]
#[expect(dead_code, reason = "the example has a `main` of its own")]
mod embedded_tablet;
mod exchange;
mod files;
mod gauges;
#[cfg(target_os = "linux")]
mod guards;
mod harness;
mod large_orders;
mod leaving;
mod lifecycle;
mod links;
mod mistakes;
mod openapi;
mod operating;
mod order_streams;
mod originals;
mod paging;
mod parts;
mod recalls;
mod relaying;
mod reloading;
mod repeats;
mod resuming;
mod roaming;
mod short_ids;
mod stamps;
mod stored;
mod thefts;
mod tutorial;
mod upgrading;
mod upgrading_a_fleet;
mod views;
mod watching;
mod work;
