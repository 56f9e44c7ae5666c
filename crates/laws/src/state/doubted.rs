//! What a part's [doubts](super::doubts), and the recalls that are in doubt, amount to.
//!
//! The laws are run on the lane a second time, from another [`Stance`]. A doubt matters if the two results differ.

use super::decisions::Stance;
use super::doubts::Open;
use super::evidence::Subject;
use super::status::Contest;
use super::{State, ascending};
use crate::Laws;
use std::collections::BTreeSet;
use std::sync::Arc;
use twinlaw_history::entry::{Doubt, Taken};
use twinlaw_history::{EffectId, EntryId};

/// Something that counts against a part, with the release that it makes an escape if it does.
type Fault<'a> = (Cause<'a>, Option<EffectId>);

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Cause<'a> {
    Finding(EntryId),
    /// It is unmeasured, or has a value that stands unjudged.
    Characteristic(&'a str),
}

impl State {
    /// What is derived from it is kept for as long as what is derived from this state.
    fn taking(&self, stance: Stance) -> State {
        let mut other = State { derived: self.derived.of_stance(stance), ..self.clone() };
        Arc::make_mut(&mut other.decisions).stance = stance;
        other
    }

    fn faults(&self) -> BTreeSet<Fault<'_>> {
        let (decisions, open) = (&*self.decisions, &self.assessment().open);
        let in_force = decisions.revisions.standing_ids();
        let unmeasured = self.unmeasured(&in_force).map(Cause::Characteristic);
        let mut faults =
            BTreeSet::from_iter(open.keys().map(|id| Cause::Finding(*id)).chain(unmeasured).map(|it| (it, None)));
        for (id, release) in decisions.releases.standing() {
            let against =
                open.iter().filter(|(_, it)| self.counts_against(&id, &self.evidence.followed(decisions, **it).ids));
            let names = self.unmeasured(&release.revisions).chain(self.unjudged_against(id, release));
            let causes = against.map(|(finding, _)| Cause::Finding(*finding)).chain(names.map(Cause::Characteristic));
            faults.extend(causes.map(|cause| (cause, Some(id))));
        }
        faults
    }

    /// The characteristics of the faults that `other` has and this state lacks. Both have the same patches.
    pub(super) fn characteristics_worse_in(&self, other: &State) -> BTreeSet<u32> {
        let (evidence, known) = (&**self.evidence, self.faults());
        let characteristic = |(cause, _): Fault<'_>| match cause {
            Cause::Characteristic(name) => evidence.characteristics.get_index_of(name).map(|index| index as u32),
            Cause::Finding(id) => evidence.characteristic_of(evidence.subject(&id)?),
        };
        other.faults().into_iter().filter(|fault| !known.contains(fault)).filter_map(characteristic).collect()
    }

    /// The unresolved doubts of the patches that are about some fault which the hopeful reading lacks.
    fn doubts_that_matter(&self, hopeful: &State) -> Vec<(EntryId, Open)> {
        let (evidence, laws, faults) = (&**self.evidence, self.laws(), self.faults());
        let kept = if faults.is_empty() { BTreeSet::new() } else { hopeful.faults() };
        let (mut subjects, mut characteristics) = (Vec::new(), BTreeSet::new());
        for (cause, _) in faults.difference(&kept) {
            characteristics.extend(match cause {
                Cause::Characteristic(name) => evidence.characteristics.get_index_of(*name).map(|index| index as u32),
                Cause::Finding(id) => {
                    let finding = self.assessment().open[id];
                    subjects.extend(matches!(finding, Subject::Flag(_)).then_some(finding));
                    evidence.characteristic_of(finding)
                }
            });
        }
        let stands =
            |index: &u32| evidence.standing(laws, evidence.row(*index)).position == evidence.row(*index).position;
        subjects.extend(
            characteristics.into_iter().flat_map(|it| evidence.rows_of(it)).filter(stands).map(Subject::Measurement),
        );
        let doubts = subjects.into_iter().flat_map(|subject| {
            let unresolved = evidence.doubts(&self.decisions, subject).into_iter().filter(|it| it.resolved.is_none());
            unresolved.map(move |open| (evidence.origin(subject).0.id, open))
        });
        doubts.collect()
    }

    /// The doubts that make it contested, and whether they alone make it an escape.
    fn contesting_doubts(&self) -> (Vec<(EntryId, Open)>, bool) {
        let may_contest = self.evidence.may_have_doubts(self.laws());
        if !may_contest || (self.evidence.calls.repeats() == 0 && !self.is_escape()) {
            return Default::default();
        }
        let hopeful = self.taking(Stance::Hopeful);
        let mut doubts = self.doubts_that_matter(&hopeful);
        let decide_escape = !doubts.is_empty() && self.is_escape() && !hopeful.is_escape();
        doubts.retain(|(_, open)| open.is_between_copies || decide_escape);
        (doubts, decide_escape)
    }

    pub(super) fn is_escape_in_doubt(&self) -> bool {
        self.contesting_doubts().1
    }

    pub(super) fn contests_of_doubts(&self) -> Vec<Contest> {
        let (doubts, _) = self.contesting_doubts();
        let contest = |(kind, is_between_copies)| {
            let its = || doubts.iter().filter(|(_, open)| open.is_between_copies == is_between_copies);
            let (sides, entries) =
                (ascending(its().map(|(_, open)| open.id)), ascending(its().map(|(entry, _)| *entry)));
            (sides.len() > 0).then(|| Contest {
                kind,
                finding: None,
                sides: sides.collect(),
                entries: entries.collect(),
            })
        };
        [("copies", true), ("age", false)].into_iter().filter_map(contest).collect()
    }

    /// The doubts of its contests.
    pub(crate) fn contested_doubts(&self) -> Vec<Doubt> {
        self.contesting_doubts().0.into_iter().map(|(entry, open)| (entry, open.id)).collect()
    }

    /// The doubts of one entry that a `resolve` would change. `before` can overrule `after`.
    pub(crate) fn resolvable(&self, entry: EntryId, taken: Taken) -> Vec<Doubt> {
        let doubts = self.evidence.subject(&entry).into_iter().flat_map(|it| self.evidence.doubts(&self.decisions, it));
        let changed = doubts.filter(|it| it.resolved.is_none_or(|said| (said, taken) == (Taken::After, Taken::Before)));
        changed.map(|open| (entry, open.id)).collect()
    }

    /// For a part with no open finding and nothing unmeasured: the recalls in doubt whose ends' dates alone make it so.
    pub(crate) fn doubted_recalls_relied_on(&self) -> Vec<EffectId> {
        let decisions = &*self.decisions;
        if self.laws() < Laws::Four || !decisions.has_old_ends {
            return Vec::new();
        }
        let wary = self.taking(Stance::Wary);
        let (wary, in_force) = (wary.sifted(), decisions.revisions.standing_ids());
        if wary.assessment().open.is_empty() && wary.unmeasured(&in_force).next().is_none() {
            return Vec::new();
        }
        let (evidence, examiner) = (&**self.evidence, self.examiner());
        let relied_on = evidence.gauges.iter().zip(&evidence.gauge_uses).flat_map(|(gauge, used)| {
            let in_doubt = decisions.voided_gauges.get(&**gauge).into_iter().flat_map(|voids| voids.ends_in_doubt());
            in_doubt.filter(|recall| {
                let mut counting = used.rows.iter().map(|row| evidence.row(*row)).filter(|row| examiner.counts(row));
                counting.any(|row| evidence.followed_by(decisions, row).ids.binary_search(recall).is_err())
            })
        });
        relied_on.collect()
    }
}
