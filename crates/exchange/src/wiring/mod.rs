//! The top of the exchange, which owns the parts and routes between them.

mod node;

pub(crate) use node::Node;
