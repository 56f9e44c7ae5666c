//! What a measurement's fixes make of it.
//!
//! The last by position wins. But a keyed call that is repeated after a restore saves an old fix again, perhaps above
//! the one that replaced it. So a fix's run lists the keyed fix that it replaces, and later copies of that change nothing.

use super::calls::Saved;
use super::evidence::{Evidence, Fix, Row, Subject};
use crate::Laws;
use twinlaw_history::entry::{Decimal, Verdict};
use twinlaw_history::{EffectId, EntryId, Position};

#[derive(Debug, Clone, Copy)]
pub(crate) struct LastFixes {
    /// Of the last that has a value.
    value: Option<(Position, Decimal)>,
    /// Of the last.
    pub verdict: (Position, Option<Verdict>),
}

impl LastFixes {
    pub(super) fn with(known: Option<LastFixes>, fix: &Fix) -> Option<LastFixes> {
        let (value, verdict) = (fix.value.map(|value| (fix.position, value)), (fix.position, fix.verdict));
        let known = known.unwrap_or(LastFixes { value, verdict });
        Some(LastFixes { value: known.value.max(value), verdict: known.verdict.max(verdict) })
    }
}

impl Evidence {
    /// A subject's copies, with itself among them, or none if it was saved once. Fixes are copies only if their targets are.
    pub fn copies(&self, laws: Laws, id: &EntryId) -> impl Iterator<Item = Subject> + Clone + use<'_> {
        let saved = self.calls.copies_of(laws, id);
        let target = saved.first().and_then(|_| self.fixes.get(id)).map(|fix| fix.target);
        saved.iter().filter_map(Saved::subject).filter(move |copy| {
            let (Some(target), Subject::Fix(index)) = (target, copy) else { return true };
            let other = self.fixes[*index as usize].target;
            let mut of_target = self.calls.copies_of(laws, &target).iter().filter_map(Saved::subject);
            other == target || of_target.any(|copy| self.origin(copy).0.id == other)
        })
    }

    #[inline]
    pub fn last_fixes(&self, laws: Laws, target: &EntryId) -> Option<LastFixes> {
        let amendment = self.amendments.get(target)?;
        if self.calls.repeats() == 0 {
            return amendment.last;
        }
        let is_spent = |fix: &Fix| {
            let mut copies = self.copies(laws, &fix.position.id).map(|copy| self.origin(copy).0);
            copies.any(|copy| copy < fix.position && self.mentioned.contains(&EffectId(copy.id.0)))
        };
        let fixes = amendment.fixes.iter().map(|index| &self.fixes[*index as usize]);
        fixes.filter(|fix| !is_spent(fix)).fold(None, LastFixes::with)
    }

    /// A measurement's value and verdict after its corrections.
    #[inline]
    pub fn corrected(&self, laws: Laws, row: &Row) -> (Option<Decimal>, Option<Verdict>) {
        match self.last_fixes(laws, &row.position.id) {
            Some(last) => (last.value.map(|(_, value)| value).or(row.value), last.verdict.1),
            None => (row.value, row.verdict),
        }
    }

    /// What the run of a new fix of `target` must list.
    pub fn keyed_fix_to_replace(&self, target: &EntryId) -> Option<EffectId> {
        let last = self.amendments.get(target)?.last?.verdict.0.id;
        self.fixes[&last].is_keyed.then_some(EffectId(last.0))
    }
}
