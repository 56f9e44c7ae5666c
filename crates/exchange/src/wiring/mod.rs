//! The top of the exchange, which owns the parts and routes between them.

#[cfg(test)]
pub(crate) mod bench;
mod jobs;
mod node;
mod transfers;

pub(crate) use node::Node;
