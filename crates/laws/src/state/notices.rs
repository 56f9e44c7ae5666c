//! What orders have put on the record about the history itself: pieces and cleared suffixes.
//!
//! None of it bears on a status.

use super::{SortedSet, State};
use twinlaw_history::entry::Action;
use twinlaw_history::{EntryId, Hash, WriterId};

#[derive(Debug, Clone, Default)]
pub(crate) struct Notices {
    pieces: SortedSet<(EntryId, WriterId)>,
    cleared: SortedSet<Hash>,
}

impl Notices {
    pub fn apply(&mut self, action: &Action) {
        match action {
            Action::Piece { writer, runs, .. } => runs.iter().for_each(|run| self.pieces.insert((*run, *writer))),
            Action::Clear { suffix, .. } => self.cleared.insert(*suffix),
            _ => unreachable!("no other step is a notice"),
        }
    }
}

impl State {
    /// The runs that are marked as pieces of a lost shift or order: each one's last id and writer, ascending.
    pub fn pieces(&self) -> impl Iterator<Item = (EntryId, WriterId)> {
        self.decisions.notices.pieces.iter().copied()
    }

    /// Whether an order said that this suffix no longer stops the part's release.
    pub fn has_cleared(&self, suffix: &Hash) -> bool {
        self.decisions.notices.cleared.contains(suffix)
    }

    /// The suffixes of [`State::has_cleared`], ascending.
    pub fn cleared(&self) -> impl Iterator<Item = Hash> {
        self.decisions.notices.cleared.iter().copied()
    }
}
