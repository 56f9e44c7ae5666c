//! The top of the exchange, which owns the parts and routes between them.

mod arrears;
#[cfg(test)]
pub(crate) mod bench;
mod jobs;
mod node;
mod offers;
mod photos;
mod status;
mod tablet;
mod transfers;

pub(crate) use jobs::Part;
pub(crate) use node::Node;
