//! The orders that a plant holds, in its log and on its shelf.

use twinlaw_history::{Hash, SealNumber, Tip, WriterId, cbor_struct};

/// Ticks of one chain, each following the one before: those up to `last` whose numbers are above `after`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Span {
    pub writer: WriterId,
    pub after: u64,
    pub last: Tip,
}
cbor_struct!(Span { writer, after, last });

impl Span {
    /// The whole chain up to this tip.
    pub fn through(writer: WriterId, last: Tip) -> Span {
        Span { writer, after: 0, last }
    }
}

/// A *bundle* is loose lanes that came together.
pub(crate) trait Holdings {
    fn admitted_tips(&self, writer: WriterId) -> Vec<Tip>;
    fn has_admitted(&self, writer: WriterId, tip: Tip) -> bool;
    /// The ticks on the shelf, whatever comes before them, but for those whose runs are all in the log. Each of them
    /// reaches every other plant in the end.
    fn shelved(&self) -> Vec<Span>;
    /// The ticks with this number that wait, on the shelf or in memory.
    fn waiting(&self, writer: WriterId, number: SealNumber) -> Vec<Tip>;
    /// Whether each of these ticks is admitted or waits, so that orders are judged against it.
    fn has_all(&self, span: Span) -> bool;
    fn bundles(&self) -> Vec<Hash>;
    /// The first of a bundle's runs, from this index on, that is an order which the log lacks.
    fn unlogged_order(&self, bundle: Hash, from: usize) -> Option<usize>;
    /// Whether the bundle is here, or was until the log had its entries.
    fn has_had(&self, bundle: Hash) -> bool;
}
