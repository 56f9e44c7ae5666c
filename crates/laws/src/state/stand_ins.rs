//! Flags that stand in for the failures of a refused file. From laws 5 on, they alone among flags can be withdrawn.

use super::decisions::Decisions;
use super::evidence::{Evidence, Subject};
use super::trial::breaks;
use crate::Laws;
use twinlaw_history::EntryId;
use twinlaw_history::entry::Decimal;

/// The code of such a flag.
pub const STAND_IN: &str = "refused-file";
/// The code of one for a value whose plan the tablet lacked. It is a finding only while a plan fails that value.
pub const VALUE_STAND_IN: &str = "refused-value";

/// The first word of a flag's text, if that is a decimal as a reading writes it.
pub(super) fn stated_value(text: &str) -> Option<Decimal> {
    let word = text.split(' ').next()?;
    word.parse().ok().filter(|value: &Decimal| value.to_string() == word)
}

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

    /// Whether it stands in for a value that no plan fails.
    pub fn is_a_passing_stand_in(&self, decisions: &Decisions, subject: Subject) -> bool {
        let Subject::Flag(index) = subject else { return false };
        self.flags[index as usize].value.zip(self.characteristic_of(subject)).is_some_and(|(value, characteristic)| {
            let followed = self.followed(decisions, subject).ids;
            let revisions = decisions.revisions_that_can_fail(&[], &followed);
            let mut lines = revisions.filter_map(|it| it.plan.get(self.name(characteristic)));
            !lines.any(|line| breaks(decisions.laws, line, Some(value), None)) && decisions.laws >= Laws::Five
        })
    }

    pub fn is_a_withdrawn_stand_in(&self, laws: Laws, subject: Subject) -> bool {
        laws >= Laws::Five
            && self.is_a_stand_in(subject)
            && self.amendments_of(laws, &self.origin(subject).0.id).any(|it| it.withdrawn)
    }
}
