//! The orders that a plant holds, in its log and on its shelf.

use crate::held::Held;
use twinlaw_history::{Hash, SealNumber, Tip, WriterId, cbor_struct};
use twinlaw_store::Snapshot;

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

/// A *bundle* is held history that is not one tick: loose lanes, or a file of several ticks or shifts.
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

/// The log and the shelf of a real plant.
pub(crate) struct Stock<'a> {
    pub log: &'a Snapshot,
    pub held: &'a Held,
}

impl Holdings for Stock<'_> {
    fn admitted_tips(&self, writer: WriterId) -> Vec<Tip> {
        self.log.tips(writer)
    }

    fn has_admitted(&self, writer: WriterId, tip: Tip) -> bool {
        self.log.holds_seal(writer, tip).unwrap_or(false)
    }

    fn shelved(&self) -> Vec<Span> {
        let span = |(before, (writer, last)): (Option<Tip>, _)| Span {
            writer,
            after: before.map_or(0, |tip| tip.number.0),
            last,
        };
        self.held.shelved_ticks().map(span).collect()
    }

    fn waiting(&self, writer: WriterId, number: SealNumber) -> Vec<Tip> {
        self.held.waiting_at(writer, number).collect()
    }

    fn has_all(&self, Span { writer, after, last }: Span) -> bool {
        let mut wanted = Some(last);
        while let Some(tip) = wanted.filter(|tip| tip.number.0 > after && !self.has_admitted(writer, *tip)) {
            let Some(before) = self.held.before_stretch((writer, tip)) else { return false };
            wanted = before;
        }
        true
    }

    fn bundles(&self) -> Vec<Hash> {
        self.held.bundles().collect()
    }

    fn unlogged_order(&self, bundle: Hash, from: usize) -> Option<usize> {
        self.log.first_lacked_order(self.held.bundle(bundle)?, from)
    }

    fn has_had(&self, bundle: Hash) -> bool {
        self.held.has_had(bundle)
    }
}
