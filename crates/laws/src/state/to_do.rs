//! What an inspector has still to measure before a part can be released.

use super::{State, ascending};
use serde::Serialize;
use std::collections::BTreeSet;

/// Why a value is wanted.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Lack {
    /// A rework or a repair waits for a value that passes.
    Rework,
    /// A void has struck what was measured.
    Voided,
    /// What was measured states another text for a field than the plan demands.
    Mismatched,
    Unmeasured,
    /// A value has neither limits nor a verdict. A correction can give it a verdict.
    Unjudged,
}

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct ToDo {
    pub characteristic: String,
    /// The sample that the new value must state.
    pub sample: Option<String>,
    pub why: Lack,
}

impl State {
    /// The names of the revisions in force, ascending. There are several only in a contest.
    pub fn revision_names(&self) -> impl Iterator<Item = &str> {
        ascending(self.decisions.revisions.groups().flatten().map(|(_, revision)| &*revision.name))
    }

    /// A field of a characteristic's line, in the first plan in force that has it.
    pub fn field_of_line(&self, characteristic: &str, field: &str) -> Option<&str> {
        self.decisions.revisions.groups().flatten().find_map(|(_, it)| it.plan.get(characteristic)?.fields.get(field))
    }

    pub fn voided_measurements(&self) -> u64 {
        self.characteristics().map(|(_, index)| u64::from(self.assessment().tally(index).counts.voided)).sum()
    }

    /// Each characteristic and sample once, ascending. A scrapped part has none.
    pub fn to_do(&self) -> Vec<ToDo> {
        if self.is_scrapped() {
            return Vec::new();
        }
        let (evidence, mut examiner, mut wanted) = (&**self.evidence, self.examiner(), Vec::new());
        let mut want = |characteristic: &str, sample: Option<&str>, why| {
            wanted.push(ToDo { characteristic: characteristic.to_owned(), sample: sample.map(str::to_owned), why });
        };
        for (characteristic, sample) in self.assessment().awaited() {
            want(evidence.name(characteristic), sample.and_then(|sample| evidence.label(sample)), Lack::Rework);
        }
        let unrefuted = self.unrefuted(&self.decisions.revisions.standing_ids());
        for name in ascending(self.unmeasured(&self.decisions.revisions.standing_ids())) {
            let (mut lost, is_mismatched) = self.lacks_of(name);
            lost.extend(unrefuted.iter().filter(|(own, _)| *own == name).map(|(_, sample)| *sample));
            lost.iter().for_each(|sample| want(name, *sample, Lack::Voided));
            if lost.is_empty() {
                want(name, None, if is_mismatched { Lack::Mismatched } else { Lack::Unmeasured });
            }
        }
        // With no plan, every value waits for one.
        for (name, index) in self.revision_names().next().into_iter().flat_map(|_| self.unjudged()) {
            for row in evidence.rows_of(index).map(|row| evidence.row(row)) {
                if examiner.counts(row) && examiner.examine_corrected(row).is_unjudged(self.laws()) {
                    want(name, evidence.label(row.sample), Lack::Unjudged);
                }
            }
        }
        wanted.sort_unstable();
        wanted.dedup_by(|later, first| later.characteristic == first.characteristic && later.sample == first.sample);
        wanted
    }

    /// The samples of an unmeasured characteristic that a void has left with nothing, and whether a value misses a demand.
    fn lacks_of(&self, name: &str) -> (BTreeSet<Option<&str>>, bool) {
        let (evidence, examiner) = (&**self.evidence, self.examiner());
        let Some(index) = evidence.characteristics.get_index_of(name).map(|index| index as u32) else {
            return Default::default();
        };
        let lost =
            self.decisions.revisions.groups().flatten().flat_map(|(_, revision)| self.shortfall(revision, index).lost);
        let mut counting = evidence.rows_of(index).map(|row| evidence.row(row)).filter(|row| examiner.counts(row));
        (
            lost.collect(),
            counting.any(|row| self.decisions.mismatch(name, evidence.statements.get(row.fields)).is_some()),
        )
    }
}
