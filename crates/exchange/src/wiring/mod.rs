//! The top of the exchange, which owns the parts and routes between them.

mod answers;
mod arrears;
#[cfg(test)]
pub(crate) mod bench;
mod fates;
mod fetches;
mod fleet;
mod held;
mod imports;
mod jobs;
mod node;
mod offers;
mod openings;
mod photos;
mod status;
mod tablet;
mod touch;
mod transfers;
mod watches;

pub(crate) use jobs::Part;
pub(crate) use node::Node;
