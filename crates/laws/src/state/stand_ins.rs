//! Flags that stand in for the failures of a refused file. From laws 5 on, they alone among flags can be withdrawn.

use super::evidence::{Evidence, Subject};
use crate::Laws;
use twinlaw_history::EntryId;

/// The code of such a flag.
pub const STAND_IN: &str = "refused-file";

impl super::State {
    /// Whether any copy of a finding has a disposition.
    pub fn is_disposed_of(&self, id: &EntryId) -> bool {
        let copies = self.evidence.copies(self.laws(), id).map(|copy| self.evidence.origin(copy).0.id);
        copies.chain([*id]).any(|id| self.decisions.dispositions.contains_key(&id))
    }
}

impl Evidence {
    pub fn is_a_stand_in(&self, subject: Subject) -> bool {
        matches!(subject, Subject::Flag(index) if self.flags[index as usize].is_a_stand_in)
    }

    pub fn is_a_withdrawn_stand_in(&self, laws: Laws, subject: Subject) -> bool {
        laws >= Laws::Five
            && self.is_a_stand_in(subject)
            && self.amendments_of(laws, &self.origin(subject).0.id).any(|it| it.withdrawn)
    }
}
