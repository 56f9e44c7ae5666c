//! Holds evidence against decisions: which measurements count, and what fails.

use super::decisions::Decisions;
use super::doubts::Followed;
use super::evidence::{Evidence, IndexMap, IndexSet, NONE, Row, Subject};
use super::trial::{Trial, breaks};
use crate::Laws;
use std::borrow::Cow;
use twinlaw_history::entry::{Characteristic, Decimal, Plan, Verdict};
use twinlaw_history::{EffectId, EntryId, Position};

/// It remembers what it looked up, so that a pass over many rows looks each thing up once.
pub(crate) struct Examiner<'a> {
    pub evidence: &'a Evidence,
    pub decisions: &'a Decisions,
    sights: IndexMap<u32, Sight<'a>>,
    /// What patches [follow](Evidence::followed) where that is not what one run saw. These are numbered after the views.
    pooled_views: IndexSet<Vec<EffectId>>,
    /// By the plan's address and the characteristic.
    lines: IndexMap<(usize, u32), Option<&'a Characteristic>>,
}

/// What one view means under the present decisions.
struct Sight<'a> {
    /// The plans that it names and those in force, each with whether it is in force.
    plans: Vec<(&'a Plan, bool)>,
    /// Those that can only fail a value, since the part was released under them.
    shipped: Vec<&'a Plan>,
    /// By characteristic.
    reworks: IndexMap<u32, Vec<Rework>>,
}

/// A rework that calls for a measurement.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Rework {
    pub effect: EffectId,
    pub finding: EntryId,
    pub subject: Subject,
    /// `None` for a flag, which any sample answers.
    sample: Option<u32>,
}

/// Whether a measurement counts, or else the first reason why not.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Fate {
    /// Another copy stands for it, or it is the companion of a value that does not count.
    Repeat,
    Withdrawn,
    VoidedById,
    VoidedByGauge,
    /// Its result lacks a measurement, which may have failed or have rested on a voided gauge.
    Incomplete,
    Counts,
}

impl<'a> Examiner<'a> {
    pub fn new(evidence: &'a Evidence, decisions: &'a Decisions) -> Self {
        Examiner {
            evidence,
            decisions,
            sights: IndexMap::default(),
            pooled_views: IndexSet::default(),
            lines: IndexMap::default(),
        }
    }

    #[inline]
    pub fn counts(&self, row: &Row) -> bool {
        self.fate(row) == Fate::Counts
    }

    #[inline]
    pub fn is_companion(&self, row: &Row) -> bool {
        self.evidence.is_companion(self.decisions.laws, row)
    }

    #[inline]
    pub fn fate(&self, row: &Row) -> Fate {
        if !self.decisions.supposed.is_empty()
            && let Some(fate) = self.decisions.supposed.get(&row.position.id)
        {
            return *fate;
        }
        let fate = self.fate_of_copies(row);
        if !self.evidence.has_ties() || fate <= Fate::Withdrawn { fate } else { self.tied_fate(row, fate) }
    }

    /// A value is void if one of its companions is, and they count only while it does. An extreme is withdrawn with its result.
    fn tied_fate(&self, row: &Row, own: Fate) -> Fate {
        let (evidence, laws) = (self.evidence, self.decisions.laws);
        let is_withdrawn = |result| self.fate_of_copies(evidence.standing(laws, result)) == Fate::Withdrawn;
        let is_taken_back = |row| evidence.results_of(laws, row).into_iter().any(is_withdrawn);
        if is_taken_back(row) {
            return Fate::Withdrawn;
        }
        let of_all = |row| self.fate_of_copies(evidence.standing(laws, row));
        let if_whole = |row, own: Fate| if evidence.is_incomplete(laws, row) { own.min(Fate::Incomplete) } else { own };
        let with_companions = |value, own| {
            evidence
                .companions_of(laws, value)
                .into_iter()
                .map(of_all)
                .filter(|fate| *fate > Fate::Withdrawn)
                .fold(if_whole(value, own), Fate::min)
        };
        match evidence.value_of(laws, row).map(|value| evidence.standing(laws, value)) {
            Some(value) if is_taken_back(value) || with_companions(value, of_all(value)) != Fate::Counts => {
                Fate::Repeat
            }
            Some(_) => if_whole(row, own),
            None => with_companions(row, own),
        }
    }

    #[inline]
    fn fate_of_copies(&self, row: &Row) -> Fate {
        if self.evidence.calls.repeats() == 0 { self.own_fate(row) } else { self.shared_fate(row) }
    }

    /// What strikes any copy strikes the one that stands for all, unless it only missed a void because it is late.
    #[cold]
    fn shared_fate(&self, row: &Row) -> Fate {
        let (evidence, laws) = (self.evidence, self.decisions.laws);
        if evidence.standing(laws, row).position != row.position {
            return Fate::Repeat;
        }
        let fates = evidence.copies(laws, &row.position.id).filter_map(|copy| {
            let fate = self.own_fate(evidence.measurement(copy)?);
            (fate != Fate::VoidedByGauge || !evidence.is_late(laws, copy)).then_some(fate)
        });
        fates.fold(self.own_fate(row), Fate::min)
    }

    /// Whether a finding is left to another of its copies: it is late, or another was disposed of or is an earlier finding.
    pub fn is_left_to_a_copy(&mut self, position: Position) -> bool {
        let (evidence, decisions, laws) = (self.evidence, self.decisions, self.decisions.laws);
        let is_disposed = |position: Position| decisions.dispositions.contains_key(&position.id);
        evidence.copies(laws, &position.id).any(|copy| {
            let (other, is_late) = (evidence.origin(copy).0, evidence.is_late(laws, copy));
            let takes_it = if is_late { other == position } else { other < position && self.is_finding(copy) };
            !is_disposed(position) && (is_disposed(other) || takes_it)
        })
    }

    #[inline]
    fn own_fate(&self, row: &Row) -> Fate {
        let (Examiner { evidence, decisions, .. }, id) = (self, &row.position.id);
        if evidence.amendments.get(id).is_some_and(|amendment| amendment.withdrawn) {
            Fate::Withdrawn
        } else if !decisions.voided.is_empty() && decisions.voided.contains(id) && !evidence.is_restated(decisions, row)
        {
            Fate::VoidedById
        } else if row.gauge != NONE
            && !decisions.voided_gauges.is_empty()
            && let Followed { ids, at } = evidence.followed_by(decisions, row)
            && decisions.voids(&evidence.gauges[row.gauge as usize], &ids, at)
        {
            Fate::VoidedByGauge
        } else {
            Fate::Counts
        }
    }

    /// Judges a value and verdict that a writer with `view` gave for the measurement `row`.
    #[inline]
    pub fn examine(&mut self, row: &Row, value: Option<Decimal>, verdict: Option<Verdict>, view: u32) -> Trial {
        let followed = self.view_followed(row);
        self.examine_as(row, (value, verdict), [view, followed])
    }

    /// The view that says which orders a measurement follows.
    #[inline]
    fn view_followed(&mut self, row: &Row) -> u32 {
        match self.evidence.followed_by(self.decisions, row).ids {
            Cow::Borrowed(_) => row.view,
            Cow::Owned(ids) => self.pooled_view(ids),
        }
    }

    fn pooled_view(&mut self, ids: Vec<EffectId>) -> u32 {
        (self.evidence.views.len() + self.pooled_views.insert_full(ids).0) as u32
    }

    /// The second view says which releases it saw end.
    #[inline]
    fn examine_as(
        &mut self,
        row: &Row,
        (value, verdict): (Option<Decimal>, Option<Verdict>),
        [view, of_releases]: [u32; 2],
    ) -> Trial {
        let view = self.evidence.renamed(self.decisions, row, view).map_or(view, |ids| self.pooled_view(ids));
        let (evidence, laws, sight) = (self.evidence, self.decisions.laws, self.sight(view));
        let bound = if of_releases == view { sight } else { self.sight(of_releases) };
        let mut trial = Trial::new(value, verdict, evidence.limits_of(row));
        for (plan, is_in_force) in &self.sights[sight].plans {
            let key = (std::ptr::from_ref(*plan).addr(), row.characteristic);
            if let Some(line) = *self.lines.entry(key).or_insert_with(|| plan.get(evidence.name(row.characteristic))) {
                let unit = evidence.label(row.unit).map(str::as_bytes);
                if *is_in_force { trial.put(laws, line, unit) } else { trial.put_replaced(laws, line, unit) }
            }
        }
        let mut shipped =
            self.sights[bound].shipped.iter().filter_map(|plan| plan.get(evidence.name(row.characteristic)));
        trial.fails |= shipped.any(|line| breaks(laws, line, value, evidence.label(row.unit).map(str::as_bytes)));
        trial
    }

    /// Judges a measurement as its corrections left it.
    pub fn examine_corrected(&mut self, row: &Row) -> Trial {
        let (value, verdict) = self.evidence.corrected(self.decisions.laws, row);
        self.examine(row, value, verdict, row.view)
    }

    /// The word that a reading has for that.
    pub fn result(&mut self, row: &Row) -> &'static str {
        let (trial, stated) = (self.examine_corrected(row), self.evidence.statements.get(row.fields));
        let mismatch = || self.decisions.mismatch(self.evidence.name(row.characteristic), stated);
        if !trial.fails && !stated.is_empty() && mismatch().is_some() { "mismatched" } else { trial.result() }
    }

    /// The lines that can fail a value for `row` which came in a run with `view`.
    pub fn lines_for(&mut self, row: &Row, view: u32) -> impl Iterator<Item = &'a Characteristic> {
        let followed = self.view_followed(row);
        let view = self.evidence.renamed(self.decisions, row, view).map_or(view, |ids| self.pooled_view(ids));
        let (sight, bound) = (self.sight(view), self.sight(followed));
        let plans = self.sights[sight].plans.iter().map(|(plan, _)| plan).chain(&self.sights[bound].shipped);
        let name = self.evidence.name(row.characteristic);
        plans.filter_map(move |plan| plan.get(name))
    }

    pub fn is_finding(&mut self, subject: Subject) -> bool {
        let evidence = self.evidence;
        // Once disposed of, it stays a finding: a looser revision must not cancel a rework.
        if self.decisions.dispositions.contains_key(&evidence.origin(subject).0.id) {
            return true;
        }
        match (subject, evidence.measurement(subject)) {
            (Subject::Flag(_), _) => {
                !evidence.is_a_withdrawn_stand_in(self.decisions.laws, subject)
                    && !evidence.is_a_passing_stand_in(self.decisions, subject)
            }
            (Subject::Measurement(_), row) => {
                row.is_some_and(|row| self.examine(row, row.value, row.verdict, row.view).fails)
            }
            (Subject::Fix(index), row) => {
                let fix = &evidence.fixes[index as usize];
                let target = row.filter(|_| self.decisions.laws >= Laws::Three);
                let target = target.map(|row| evidence.standing(self.decisions.laws, row));
                let views = [fix.view, target.map_or(fix.view, |row| self.view_followed(row))];
                fix.verdict == Some(Verdict::Fail)
                    || row.is_some_and(|row| self.examine_as(row, (fix.value, fix.verdict), views).fails)
            }
        }
    }

    /// The reworks that `row` answers, if it counts and passes.
    #[inline]
    pub fn reworks_seen_by(&mut self, row: &Row) -> impl Iterator<Item = &Rework> {
        let followed = self.view_followed(row);
        let (sight, sample, answers_a_flag) = (self.sight(followed), row.sample, !self.is_companion(row));
        let (evidence, copies) = (self.evidence, self.evidence.originals(self.decisions.laws, &row.position.id));
        // A copy that was saved after a rework was measured before it, if another copy was. Laws 4 have pooled the copies.
        let copies = copies.take(if self.decisions.laws >= Laws::Four { 0 } else { usize::MAX });
        let all_saw = move |effect| {
            copies.clone().all(|copy| evidence.views[evidence.origin(copy).1 as usize].binary_search(effect).is_ok())
        };
        let reworks = self.sights[sight].reworks.get(&row.characteristic).into_iter().flatten();
        let (decisions, Row { characteristic, fields, view, .. }) = (self.decisions, *row);
        let named = evidence.named(decisions, row, view);
        let matches =
            move || decisions.lets_answer(evidence.name(characteristic), evidence.statements.get(fields), &named);
        reworks.filter(move |rework| {
            rework.sample.map_or(answers_a_flag, |wanted| wanted == sample) && matches() && all_saw(&rework.effect)
        })
    }

    #[inline]
    fn sight(&mut self, view: u32) -> usize {
        self.sights.get_index_of(&view).unwrap_or_else(|| self.sights.insert_full(view, self.work_out(view)).0)
    }

    #[cold]
    fn work_out(&self, view: u32) -> Sight<'a> {
        let Examiner { evidence, decisions, .. } = self;
        let pooled = || &self.pooled_views[view as usize - evidence.views.len()][..];
        let seen = evidence.views.get_index(view as usize).map_or_else(pooled, Box::as_ref);
        let plans =
            decisions.revisions_that_judge(seen).map(|it| (&*it.plan, decisions.is_in_force(it.plan_id))).collect();
        let shipped = decisions.revisions_shipped(seen).map(|it| &*it.plan).collect();
        let mut reworks = IndexMap::<_, Vec<_>>::default();
        for effect in seen {
            for finding in decisions.reworks.get(effect).into_iter().flatten() {
                let Some(subject) = evidence.subject(finding) else { continue };
                let Some(characteristic) = evidence.characteristic_of(subject) else { continue };
                let sample = evidence.sample_to_answer(decisions.laws, subject);
                reworks.entry(characteristic).or_default().push(Rework {
                    effect: *effect,
                    finding: *finding,
                    subject,
                    sample,
                });
            }
        }
        Sight { plans, shipped, reworks }
    }
}
