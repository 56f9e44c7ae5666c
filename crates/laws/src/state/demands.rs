//! What a revision demands of a value's fields, and what is unmeasured once the values that state others are left out.

use super::decisions::{Decisions, Revision};
use super::samples::{Counts, Demand};
use super::{State, ascending};
use crate::Laws;
use std::collections::BTreeMap;
use twinlaw_history::EffectId;
use twinlaw_history::entry::FieldsRef;

/// The field for which a revision demands its own name, unless its plan says otherwise.
const REVISION: &str = "revision";

/// A value states another text for a field than a revision demands. Both texts are trimmed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Mismatch<'a> {
    pub characteristic: &'a str,
    pub field: &'a str,
    pub stated: &'a str,
    pub demanded: &'a str,
}

impl std::fmt::Display for Mismatch<'_> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Mismatch { characteristic, field, stated, demanded } = self;
        write!(f, "{characteristic}: {field} is \"{stated}\", not \"{demanded}\"")
    }
}

/// What one revision lacks of one characteristic.
#[derive(Default)]
pub(super) struct Shortfall<'a> {
    /// The samples that a void has left with no value that matches.
    pub lost: Vec<Option<&'a str>>,
    is_unmet: bool,
}

impl Revision {
    /// What it demands of each field, for a value of this characteristic.
    fn demands<'a>(&'a self, characteristic: &str) -> impl Fn(&str) -> Option<&'a str> + use<'a> {
        let line = self.plan.has_demanding_lines().then(|| self.plan.get(characteristic)).flatten();
        move |field| {
            let demanded = line.and_then(|line| line.demands.get(field)).or_else(|| self.plan.demands().get(field));
            demanded.or((field == REVISION).then_some(&self.name)).map(str::trim_ascii)
        }
    }

    /// Of a value of `characteristic` that has `fields`.
    pub fn mismatches<'a>(
        &'a self,
        characteristic: &'a str,
        fields: FieldsRef<'a>,
    ) -> impl Iterator<Item = Mismatch<'a>> {
        let demand = self.demands(characteristic);
        fields.iter().filter_map(move |(field, stated)| {
            let (stated, demanded) = (stated.trim_ascii(), demand(field)?);
            (stated != demanded).then_some(Mismatch { characteristic, field, stated, demanded })
        })
    }

    pub fn is_matched_by(&self, characteristic: &str, fields: FieldsRef<'_>) -> bool {
        self.mismatches(characteristic, fields).next().is_none()
    }
}

impl Decisions {
    /// The first by which a value misses a revision in force. Earlier laws know of none.
    #[inline]
    pub fn mismatch<'a>(&'a self, characteristic: &'a str, fields: FieldsRef<'a>) -> Option<Mismatch<'a>> {
        if self.laws < Laws::Four || fields.is_empty() {
            return None;
        }
        self.revisions.groups().flatten().flat_map(|(_, it)| it.mismatches(characteristic, fields)).min()
    }

    /// Whether a value's fields let it answer a rework. A later revision does not take back an answer to the one that it saw.
    #[inline]
    pub fn lets_answer(&self, characteristic: &str, fields: FieldsRef<'_>, seen: &[EffectId]) -> bool {
        self.mismatch(characteristic, fields).is_none() || {
            let mut named = seen.iter().filter_map(|id| self.revisions.get(id)).peekable();
            named.peek().is_some() && named.all(|revision| revision.is_matched_by(characteristic, fields))
        }
    }
}

impl State {
    /// Each of `revisions` with each characteristic that is unmeasured for it, among those that have a value which misses it.
    pub(super) fn unmeasured_by_fields<'a>(&'a self, revisions: &[EffectId]) -> Vec<(&'a Revision, u32)> {
        let (evidence, mut found) = (&**self.evidence, Vec::new());
        let revisions = revisions.iter().filter(|_| self.laws() >= Laws::Four);
        for revision in revisions.filter_map(|id| self.decisions.revisions.get(id)) {
            for (index, mut texts) in evidence.statements.by_characteristic() {
                let demand = revision.demands(evidence.name(index));
                let may_miss = texts.any(|(field, text)| demand(field).is_some_and(|demanded| text != Some(demanded)));
                found.extend((may_miss && self.lacks_a_match(revision, index)).then_some((revision, index)));
            }
        }
        found
    }

    fn lacks_a_match(&self, revision: &Revision, characteristic: u32) -> bool {
        let Shortfall { lost, is_unmet } = self.shortfall(revision, characteristic);
        is_unmet || !lost.is_empty()
    }

    /// The tallies know nothing of revisions, so this looks at each of the characteristic's rows.
    pub(super) fn shortfall(&self, revision: &Revision, characteristic: u32) -> Shortfall<'_> {
        let (evidence, mut examiner) = (&**self.evidence, self.examiner());
        let name = evidence.name(characteristic);
        let demand = match revision.plan.get(name) {
            Some(line) if !line.required => return Shortfall::default(),
            line => line.map_or(Demand::Replacement, Demand::of),
        };
        let (mut samples, mut is_met) = (BTreeMap::<_, Counts>::new(), false);
        for row in evidence.rows_of(characteristic).map(|index| evidence.row(index)) {
            let trial = examiner.examine_corrected(row);
            let mut counts = Counts::of(examiner.fate(row), &trial);
            if !revision.is_matched_by(name, evidence.statements.get(row.fields)) {
                (counts.counting, counts.valued) = (0, 0);
            }
            is_met |= counts.meet(demand) && !examiner.is_companion(row);
            samples.entry(evidence.label(row.sample)).or_default().adjust(counts, 1);
        }
        // What was sifted out matches every revision, and has no sample if anything is voided.
        let has_passed = evidence.passed.contains(name);
        samples.retain(|sample, counts| counts.lost(demand) && !(sample.is_none() && has_passed));
        Shortfall {
            lost: samples.into_keys().collect(),
            is_unmet: !(is_met || has_passed || demand == Demand::Replacement),
        }
    }

    /// How the counting values miss the revisions in force, of each characteristic that is unmeasured for one. Ascending.
    pub(crate) fn mismatched(&self) -> Vec<Mismatch<'_>> {
        let (evidence, examiner) = (&**self.evidence, self.examiner());
        let mut found = Vec::new();
        for (revision, index) in self.unmeasured_by_fields(&self.decisions.revisions.standing_ids()) {
            let rows = evidence.rows_of(index).map(|row| evidence.row(row));
            for set in ascending(rows.filter(|row| examiner.counts(row)).map(|row| row.fields)) {
                found.extend(revision.mismatches(evidence.name(index), evidence.statements.get(set)));
            }
        }
        ascending(found).collect()
    }
}
