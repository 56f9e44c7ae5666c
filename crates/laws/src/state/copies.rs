//! What the copies of one measurement, fix or flag amount to.
//!
//! A copy is *late* if it was saved from a later backup than another, and is dated no earlier. It is then the repeat, and what
//! its writer had or had not seen says nothing of the patch. A wrong clock alone makes no copy late.

use super::calls::Saved;
use super::decisions::Decisions;
use super::evidence::{Evidence, Row, Subject};
use super::numbers::Birth;
use crate::Laws;
use twinlaw_history::EntryId;
use twinlaw_history::entry::Time;

impl super::State {
    /// Whether a void that is no revocation's lists any copy of a measurement.
    pub fn is_voided_by_id(&self, id: &EntryId) -> bool {
        let Decisions { voided, distrusted, .. } = &*self.decisions;
        let copies = || self.evidence.copies(self.laws(), id).map(|copy| self.evidence.origin(copy).0.id);
        !voided.is_empty() && copies().chain([*id]).any(|id| voided.contains(&id) && !distrusted.contains(&id))
    }
}

impl Evidence {
    /// A subject's copies, with itself among them, or none if it was saved once. Fixes are copies only if their targets are.
    pub fn copies(&self, laws: Laws, id: &EntryId) -> impl Iterator<Item = Subject> + Clone + use<'_> {
        let saved = self.copies_of(laws, id);
        let target = saved.first().and_then(|_| self.fixes.get(id)).map(|fix| fix.target);
        saved.iter().filter_map(Saved::subject).filter(move |copy| {
            let (Some(target), Subject::Fix(index)) = (target, copy) else { return true };
            let other = self.fixes[*index as usize].target;
            let mut of_target = self.copies_of(laws, &target).iter().filter_map(Saved::subject);
            other == target || of_target.any(|copy| self.origin(copy).0.id == other)
        })
    }

    /// Whether only revocations have voided it, and a copy that no void lists says the same. What it saw then counts for nothing.
    #[cold]
    pub(super) fn is_restated(&self, decisions: &Decisions, row: &Row) -> bool {
        let mut copies = self.originals(decisions.laws, &row.position.id).filter_map(|copy| self.measurement(copy));
        decisions.laws >= Laws::Five
            && decisions.distrusted.contains(&row.position.id)
            && copies.any(|copy| !decisions.voided.contains(&copy.position.id) && self.restates(copy, row))
    }

    fn restates(&self, copy: &Row, row: &Row) -> bool {
        let said = |it: &Row| {
            let texts = [it.characteristic, it.sample, it.unit, it.gauge, it.limits, it.fields];
            (texts, it.value, it.verdict, it.at, self.ties.stated_by(it.tied))
        };
        self.writer_of(copy) != self.writer_of(row) && said(copy) == said(row)
    }

    /// Those that are not late.
    pub fn originals(&self, laws: Laws, id: &EntryId) -> impl Iterator<Item = Subject> + Clone + use<'_> {
        self.copies(laws, id).filter(move |copy| !self.is_late(laws, *copy))
    }

    pub fn is_late(&self, laws: Laws, subject: Subject) -> bool {
        let generation = |subject| self.calls.generation(laws, &self.origin(subject).0.id);
        let is_earlier = |copy| generation(copy) < generation(subject) && self.date(copy) <= self.date(subject);
        generation(subject) != Default::default() && self.copies(laws, &self.origin(subject).0.id).any(is_earlier)
    }

    pub fn date(&self, subject: Subject) -> Time {
        match subject {
            Subject::Measurement(index) => self.row(index).at,
            Subject::Fix(index) => self.fixes[index as usize].at,
            Subject::Flag(index) => self.flags[index as usize].at,
        }
    }

    /// The copy of a measurement that stands for all: the first that is not late.
    #[inline]
    pub fn standing<'a>(&'a self, laws: Laws, row: &'a Row) -> &'a Row {
        if self.calls.repeats() == 0 {
            return row;
        }
        let index = |copy| if let Subject::Measurement(index) = copy { Some(index) } else { None };
        let is_misread = |it| laws >= Laws::Five && self.reread(&self.row(it).position.id).is_some_and(|it| it.1);
        let originals = self.originals(laws, &row.position.id).filter_map(index).filter(|it| !is_misread(*it));
        // No copy of a row that any tablet may load is late, but those of one tablet have an order.
        let (birth, writer) =
            (|it| Birth::of(&self.views[self.row(it).view as usize]), |it| self.companions.writer_of(it));
        let is_repeat = |copy| {
            let mut others = originals.clone();
            laws >= Laws::Five
                && birth(copy).0 > 0
                && others.any(|it| birth(it) < birth(copy) && writer(it) == writer(copy))
        };
        originals
            .clone()
            .filter(|copy| !is_repeat(*copy))
            .map(|copy| self.row(copy))
            .min_by_key(|copy| self.rank(laws, copy))
            .unwrap_or(row)
    }

    /// The view that says which ends of releases a subject follows. A fix is about the part as it was when its target was
    /// measured, and its own writer may not have held that.
    pub fn view_of_releases(&self, laws: Laws, subject: Subject) -> u32 {
        match (subject, self.measurement(subject).filter(|_| laws >= Laws::Three)) {
            (Subject::Fix(_), Some(target)) => self.standing(laws, target).view,
            _ => self.origin(subject).1,
        }
    }
}
