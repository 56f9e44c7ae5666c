//! Whether a plant's store is a new one, or stands in for one that was lost. Both are empty, so a note says which.

use super::Replica;
use crate::Result;
use twinlaw_exchange::{Provenance, SEAT_NOTE, STANDING_NOTE};
use twinlaw_history::Role;

/// The store was made at the plant's first start.
const NEW_NOTE: &str = "new";
/// The same, in a folder that may be a copy.
const COPIED_NOTE: &str = "copied";
/// It was made at a later one, and the plant has not been ready since.
const LOST_NOTE: &str = "lost";
/// A tablet has started with an empty store in place of a lost one.
const WIPED_NOTE: &str = "wiped";
/// Earlier releases wrote this at any plant but the first. It says nothing of the store.
const JOINS_NOTE: &str = "joins";
/// The notes that are true only of the very disk that they were written on.
pub const UNCOPIED_NOTES: [&str; 4] = [STANDING_NOTE, SEAT_NOTE, NEW_NOTE, COPIED_NOTE];

impl Replica {
    /// Call this first at each opening of a plant's store. `mark` is what the plant's enrolment has left, if no start
    /// has used that up yet. A store that is empty without one has been lost.
    pub fn settle_provenance(&self, mark: Option<Provenance>) -> Result<()> {
        if self.role() != Role::Plant || self.notes.lock().keys().any(|key| key != JOINS_NOTE) {
            return Ok(());
        }
        match mark {
            Some(Provenance::New) => self.set_note(NEW_NOTE, Some(&[])),
            Some(Provenance::Copied) => self.set_note(COPIED_NOTE, Some(&[])),
            None | Some(Provenance::Lost) if !self.store.snapshot().has_history() => {
                self.set_note(LOST_NOTE, Some(&[]))
            }
            _ => Ok(()),
        }
    }

    /// A tablet must start whatever is wrong with its disk.
    pub fn note_wipe(&self) {
        if let Some(Err(error)) = (self.role() == Role::Tablet).then(|| self.set_note(WIPED_NOTE, Some(&[]))) {
            tracing::warn!(%error, "cannot note that this tablet has lost its store");
        }
    }

    pub(crate) fn is_empty_since_a_wipe(&self) -> bool {
        self.note(WIPED_NOTE).is_some() && self.entries() == 0 && self.store.shelf().list().is_empty()
    }

    /// Whether this is the very store that the folder's first start made.
    pub(crate) fn has_first_store(&self) -> bool {
        [NEW_NOTE, COPIED_NOTE].into_iter().any(|note| self.note(note).is_some())
    }

    pub fn provenance(&self) -> Provenance {
        match [LOST_NOTE, NEW_NOTE].map(|note| self.note(note).is_some()) {
            [true, _] => Provenance::Lost,
            [_, true] if !self.had_losses => Provenance::New,
            _ => Provenance::Copied,
        }
    }

    /// The plant has been ready, so a copy of this store knows of its fleet.
    pub fn forget_loss(&self) -> Result<()> {
        self.set_note(LOST_NOTE, None)
    }
}
