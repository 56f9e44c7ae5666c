//! Sorted rows of bytes, as a tree of blocks. Each block has the hashes of those below it, so its root checks them all.

mod ahead;
mod merge;
mod node;
mod read;
mod row_list;
mod write;

pub(crate) use ahead::Step;
pub(crate) use merge::{Combine, merge};
pub(crate) use node::Node;
pub(crate) use read::Table;
pub(crate) use row_list::RowList;
pub(crate) use write::TableWriter;

#[cfg(test)]
mod tests;
