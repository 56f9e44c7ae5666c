//! Whether a plant's store is a new one, or stands in for one that was lost. Both are empty, so a note says which.

use super::Replica;
use crate::{Code, Result};
use std::collections::BTreeSet;
use twinlaw_exchange::{FOUNDS_IN_DOUBT, FOUNDS_WITH_ANOTHER, JOINS_NOTE, Provenance, STANDING_NOTE, was_outdated};
use twinlaw_history::{Role, WriterId};

/// The store was made at the plant's first start.
const NEW_NOTE: &str = "new";
/// The same, in a folder that may be a copy.
const COPIED_NOTE: &str = "copied";
/// It was made at a later one, and the plant has not been ready since.
const LOST_NOTE: &str = "lost";
/// A tablet has started with an empty store in place of a lost one.
const WIPED_NOTE: &str = "wiped";
/// The notes that are true only of the very disk that they were written on.
pub(crate) const UNCOPIED_NOTES: [&str; 3] = [STANDING_NOTE, NEW_NOTE, COPIED_NOTE];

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
    pub(crate) fn note_wipe(&self) {
        if let Some(Err(error)) = (self.role() == Role::Tablet).then(|| self.set_note(WIPED_NOTE, Some(&[]))) {
            tracing::warn!(%error, "cannot note that this tablet has lost its store");
        }
    }

    pub(crate) fn is_empty_since_a_wipe(&self) -> bool {
        self.note(WIPED_NOTE).is_some() && self.entries() == 0 && self.store.shelf().list().is_empty()
    }

    /// Call this once a copy has been told from its original. A fleet is founded unasked only by its first plant with its first
    /// store, or by a disk that has been ready under an earlier release, which may have kept no list of the plants that count.
    /// A first plant that is known to have later ones does not found it alone, since those may have founded it already.
    pub(crate) fn settle_founding(&self, is_first_plant: bool, has_later_plants: impl FnOnce() -> bool) -> Result<()> {
        let is_restored = !self.has_first_store() && self.provenance() != Provenance::Lost;
        if self.role() != Role::Plant || self.note(STANDING_NOTE).is_some() {
            Ok(())
        } else if is_restored && self.note(JOINS_NOTE).is_none_or(|note| note == FOUNDS_IN_DOUBT) {
            self.note_that_it_joins(FOUNDS_IN_DOUBT)
        } else if !is_first_plant || !self.has_first_store() {
            self.forbid_founding()
        } else if has_later_plants() {
            self.note_that_it_joins(FOUNDS_WITH_ANOTHER)
        } else {
            Ok(())
        }
    }

    /// Whether this is a plant whose list of plants may be from before its fleet grew.
    pub(crate) fn may_be_outdated(&self) -> bool {
        let is_put_back = self.note(STANDING_NOTE).is_none() && self.provenance() != Provenance::New;
        self.role() == Role::Plant && (is_put_back || was_outdated(|note| self.note(note)))
    }

    /// The fleet has enrolled no other plant than these. Call this before the core starts.
    pub fn take_for_all_plants(&self, plants: BTreeSet<WriterId>) {
        self.enrolled_plants.get_or_init(|| plants);
    }

    /// Whether this is the very store that the folder's first start made.
    pub(crate) fn has_first_store(&self) -> bool {
        [NEW_NOTE, COPIED_NOTE].into_iter().any(|note| self.note(note).is_some())
    }

    /// This plant's fleet may exist already. A note says so, since a backup takes that along.
    pub fn forbid_founding(&self) -> Result<()> {
        self.note_that_it_joins(&[])
    }

    /// A full disk must not keep the plant from starting.
    fn note_that_it_joins(&self, note: &[u8]) -> Result<()> {
        match self.set_note_at_least_in_memory(JOINS_NOTE, note) {
            Err(error) if error.kind() == Code::DiskFull => Ok(()),
            saved => saved,
        }
    }

    pub(crate) fn provenance(&self) -> Provenance {
        match [LOST_NOTE, NEW_NOTE].map(|note| self.note(note).is_some()) {
            [true, _] => Provenance::Lost,
            [_, true] if !self.had_losses => Provenance::New,
            _ => Provenance::Copied,
        }
    }

    /// The plant has been ready, so a copy of this store knows of its fleet.
    pub(crate) fn forget_loss(&self) -> Result<()> {
        self.set_note(LOST_NOTE, None)
    }
}
