//! The merge law: adds entries to a state, in any order.
//!
//! In causal order an entry refers only to what is already here, and the assessment is kept up at the cost of the rows
//! that the entry is about. An entry that something here already refers to drops the assessment instead.

use super::assessment::{Assessment, Share};
use super::decisions::is_of_a_revocation;
use super::decisions::{Decisions, Effect};
use super::examiner::Examiner;
use super::patches::{Patches, RunHead, patches_of};
use super::sieve::{Derived, Sifted};
use super::{Life, State, Subject, ascending};
use crate::Laws;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use twinlaw_history::entry::{
    Action, Body, Characteristic, Entry, Law, Outcome, Patch, Plan, Receipt, Step, Submission, Time, Voided, effect_id,
};
use twinlaw_history::{Basis, EffectId, Height, Lane, LaneRun, PLAIN_SCHEMA, PlanId, Position, Run};

/// Finds a plan by its id.
pub trait Plans: Fn(&PlanId) -> Option<Arc<Plan>> {}

impl<F: Fn(&PlanId) -> Option<Arc<Plan>>> Plans for F {}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("plan {0} is not held")]
pub struct MissingPlan(pub PlanId);

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum ReplayError {
    #[error("entry {} of the basis is not held", .0.id)]
    NotHeld(Position),
    #[error(transparent)]
    MissingPlan(#[from] MissingPlan),
}

/// Folds a whole lane.
pub fn replay(lane: &Lane, plans: &impl Plans) -> Result<State, MissingPlan> {
    let mut state = State::default();
    state.reserve(lane.runs());
    for held in lane.runs() {
        state.fold_next(held, plans)?;
    }
    Ok(state)
}

/// Folds the entries under `basis`, and returns their heads too: the basis that their reading names.
pub fn replay_at(lane: &Lane, basis: &Basis, plans: &impl Plans) -> Result<(State, Basis), ReplayError> {
    let lane = lane.at(basis).map_err(ReplayError::NotHeld)?;
    Ok((replay(&lane, plans)?, lane.heads()))
}

/// The submission and receipt of an order's run.
pub fn order_of(run: &Run) -> Option<(Box<Submission>, Box<Receipt>)> {
    let mut entries = run.is_order().then(|| run.decoded().map(|(entry, _)| entry))?;
    match (entries.next(), entries.next()) {
        (Some(Entry::Submission(submission)), Some(Entry::Receipt(receipt))) => Some((submission, receipt)),
        _ => unreachable!("an order's run is a submission and its receipt"),
    }
}

/// The steps at `places`, which passed, each with its index in the order, whether or not the order was accepted.
pub(crate) fn effects_of(
    (lane, laws): (&str, Laws),
    submission: &Submission,
    receipt: &Receipt,
    plans: &impl Plans,
    places: impl Iterator<Item = usize>,
) -> Result<Vec<(u32, Effect)>, MissingPlan> {
    let order = submission.order_id(lane);
    let effect = |place| {
        let (index, step, outcome) = (submission.index(place), &submission.steps[place], &receipt.outcomes[place]);
        let name = (&*submission.key, effect_id(&order, index));
        let effect = effect(lane, name, step.clone(), outcome.clone(), (receipt.at, laws), plans)?;
        Ok((index, Effect { stamps: receipt.stamps_of(index), ..effect }))
    };
    places.map(effect).collect()
}

fn effect(
    lane: &str,
    (key, id): (&str, EffectId),
    mut step: Step,
    outcome: Outcome,
    (at, laws): (Time, Laws),
    plans: &impl Plans,
) -> Result<Effect, MissingPlan> {
    let plan = match &step.action {
        Action::Revise { plan, .. } => Some(plans(plan).ok_or(MissingPlan(*plan))?),
        _ => None,
    };
    step.part.take_if(|part| part == lane);
    Ok(Effect {
        id,
        step,
        outcome,
        plan,
        at,
        laws,
        is_blind: false,
        is_of_a_revocation: is_of_a_revocation(key),
        is_owed: key.starts_with(super::OWED_KEY),
        chains: Vec::new(),
        stamps: Vec::new(),
    })
}

impl State {
    /// Prepares for folding these runs. It only saves time.
    pub fn reserve(&mut self, runs: &[LaneRun]) {
        let of_tablets = runs.iter().filter(|held| held.run.law() == Law::Merge);
        Patches::reserve(&mut self.evidence, of_tablets.map(|held| held.run.count() as usize).sum());
    }

    /// As [`State::fold`] of what a lane's run adds to the earlier ones. Patches may wait until they are asked about.
    pub fn fold_next(&mut self, LaneRun { run, held, .. }: &LaneRun, plans: &impl Plans) -> Result<(), MissingPlan> {
        let range = *held as usize..run.count() as usize;
        self.note_local_name(&RunHead::of(run));
        if run.law() == Law::Merge && Patches::put_off(&mut self.evidence, run, range.clone()) {
            self.entries += range.len() as u64;
            let sifted = self.take_derived().sifted.into_inner().flatten();
            self.keep_sifted(sifted.and_then(|sifted| sifted.add(&self.decisions, run, range)));
            return Ok(());
        }
        self.fold(run, *held..run.count(), plans)
    }

    /// Folds the entries of `run` at `range`, counted from 0. Each entry must be given once. An order takes effect
    /// with its receipt. After an error the state is as it was.
    pub fn fold(&mut self, run: &Run, range: Range<u32>, plans: &impl Plans) -> Result<(), MissingPlan> {
        let range = range.start as usize..range.end.min(run.count()) as usize;
        if range.is_empty() {
            return Ok(());
        }
        if run.law() == Law::Merge {
            Patches::to_mut(&mut self.evidence).rows.reserve(range.len());
            self.fold_run(&RunHead::of(run), patches_of(run, range));
            return Ok(());
        }
        if let Some((mut submission, mut receipt)) = order_of(run)
            && range.contains(&1)
            && receipt.rejection.is_none()
        {
            let (lane, order, seen) = (run.part(), submission.order_id(run.part()), &run.header().seen);
            let steps = std::mem::take(&mut submission.steps)
                .into_iter()
                .zip(std::mem::take(&mut receipt.outcomes))
                .enumerate();
            let effects = steps.map(|(place, (step, outcome))| {
                effect(
                    lane,
                    (&submission.key, effect_id(&order, submission.index(place))),
                    step,
                    outcome,
                    (receipt.at, Laws::of(run)),
                    plans,
                )
                .map(|effect| Effect {
                    is_blind: seen.contains(&super::BLIND),
                    chains: super::marks::chain_marks(seen),
                    stamps: receipt.stamps_of(submission.index(place)),
                    ..effect
                })
            });
            let effects = effects.collect::<Result<Vec<_>, _>>()?;
            effects.iter().for_each(|effect| self.apply(lane, effect));
            self.decisions_bytes += run.entry_bytes().len() + effects.len() * 128;
        } else {
            self.idle_entries += range.len() as u64;
        }
        self.entries += range.len() as u64;
        Ok(())
    }

    /// Folds patches of a tablet's run that is still open: one by `life` that has `seen`, and starts at `first_height`.
    pub fn fold_patches<'a>(
        &mut self,
        life: &Life,
        seen: &[EffectId],
        first_height: Height,
        patches: impl IntoIterator<Item = (Position, Patch<'a>)>,
    ) {
        self.fold_run(&RunHead { life: *life, seen, first_height, schema: PLAIN_SCHEMA }, patches);
    }

    pub(super) fn fold_run<'a>(
        &mut self,
        head: &RunHead<'_>,
        patches: impl IntoIterator<Item = (Position, Patch<'a>)>,
    ) {
        self.note_local_name(head);
        let mut assessment = self.take_derived().assessment.into_inner();
        let (evidence, decisions) = (Patches::to_mut(&mut self.evidence), &*self.decisions);
        let (repeats, origin) = (evidence.calls.repeats(), evidence.begin(head));
        // A run's header alone can make copies of earlier patches.
        assessment.take_if(|_| evidence.calls.repeats() > repeats);
        // Rows from here on are weighed at the end, with the earlier ones that a correction or a neighbour took out.
        let first_new = evidence.rows.len() as u32;
        let (mut corrected, mut touched) = (std::collections::BTreeSet::new(), Vec::new());
        for (position, patch) in patches {
            self.entries += 1;
            let id = &position.id;
            assessment.take_if(|_| evidence.amendments.contains_key(id) || decisions.dispositions.contains_key(id));
            if let Body::Correct(correction) = &patch.body {
                assessment.take_if(|_| evidence.flags.contains_key(&correction.target));
                assessment.take_if(|_| !evidence.copies_of(decisions.laws, &correction.target).is_empty());
            }
            let had_companions = !evidence.companions.is_empty();
            let is_tied = matches!(&patch.body, Body::Measure(it) if it.tie.is_some() || it.further_count > 0);
            if assessment.is_some() && (had_companions || is_tied || matches!(patch.body, Body::Correct(_))) {
                let mut rows = match &patch.body {
                    Body::Correct(it) => {
                        let near = |row| evidence.near_row(row).chain(evidence.extremes_above_row(row));
                        evidence.row_of(&it.target).into_iter().flat_map(near).collect()
                    }
                    Body::Measure(measure) => {
                        let (writer, height) = (head.life.0, position.height.0);
                        let near = evidence.near(writer, height).chain(evidence.extremes_above(writer, height));
                        near.chain(evidence.kin_of_new(origin.spot(position, patch.row_mark), measure)).collect()
                    }
                    _ => Vec::new(),
                };
                let has_copies =
                    |row: &u32| !evidence.copies_of(decisions.laws, &evidence.row(*row).position.id).is_empty();
                // A new tie changes which sample answers a rework.
                let may_be_reworked = |row: &u32| {
                    let id = &evidence.row(*row).position.id;
                    matches!(patch.body, Body::Measure(_))
                        && (decisions.dispositions.contains_key(id) || evidence.amendments.contains_key(id))
                };
                assessment.take_if(|_| rows.iter().any(|row| has_copies(row) || may_be_reworked(row)));
                rows.retain(|row| *row < first_new && corrected.insert(*row));
                if let Some(assessment) = assessment.as_mut().filter(|_| !rows.is_empty()) {
                    assessment.weigh(
                        &mut Examiner::new(evidence, decisions),
                        rows.into_iter(),
                        Share::Remove,
                        &mut touched,
                    );
                }
            }
            let subject = evidence.add(position, &patch, &origin);
            // A copy changes what the earlier ones mean, and so may a lane's first companion.
            assessment
                .take_if(|_| evidence.calls.repeats() > repeats || had_companions == evidence.companions.is_empty());
            if assessment.is_some() && !matches!(patch.body, Body::Measure(_)) {
                touched.extend(subject);
            }
        }
        if let Some(mut assessment) = assessment {
            let examiner = &mut Examiner::new(evidence, decisions);
            assessment.weigh(examiner, corrected.into_iter(), Share::Add, &mut touched);
            assessment.weigh(examiner, first_new..evidence.rows.len() as u32, Share::Add, &mut touched);
            assessment.review(examiner, touched);
            self.keep_assessment(assessment);
        }
    }

    /// Puts one step's effect in force in the lane of part `lane`.
    pub(crate) fn apply(&mut self, lane: &str, effect: &Effect) {
        let shipments = |decisions: &Decisions| Vec::from_iter(decisions.shipments().map(|(shipment, _)| shipment));
        let may_ship = matches!(effect.outcome, Outcome::Released { .. } | Outcome::Moved { .. });
        let shipped = may_ship.then(|| shipments(&self.decisions));
        let may_bear = effect.bears_on_evidence() || shipped.as_ref().is_some_and(|shipped| !shipped.is_empty());
        let has_derived = self.derived.assessment.get().is_some() || self.derived.sifted.get().is_some();
        let before = (may_bear && has_derived).then(|| self.decisions.clone());
        Arc::make_mut(&mut self.decisions).apply(lane, effect);
        if !effect.bears_on_evidence() && shipped.is_none_or(|shipped| shipped == shipments(&self.decisions)) {
            return;
        }
        let derived = self.take_derived();
        let (assessment, sifted) = (derived.assessment.into_inner(), derived.sifted.into_inner().flatten());
        match (assessment, sifted, before) {
            (Some(assessment), _, Some(before)) => self.reassess(assessment, effect, &before),
            (_, Some(sifted), Some(before)) => self.keep_sifted(sifted.after(effect, &before, &self.decisions)),
            _ => {}
        }
    }

    /// Brings the assessment from before an effect up to date and keeps it, unless starting again is as cheap.
    pub(super) fn reassess(&mut self, mut assessment: Assessment, effect: &Effect, before: &Decisions) {
        let Some(rows) = self.rows_affected(effect, before, &mut assessment) else { return };
        // Starting again when it is next asked for costs no more, and several revisions may come before that.
        if rows.len() > self.evidence.rows.len() / 2 {
            return;
        }
        let mut touched = match &effect.outcome {
            Outcome::Disposed { finding, .. } => self.evidence.subject(finding).into_iter().collect(),
            _ => Vec::new(),
        };
        // Only an order can change what an earlier fix means. Another correction cannot.
        let amendments =
            rows.iter().filter_map(|row| self.evidence.amendments.get(&self.evidence.row(*row).position.id));
        touched.extend(amendments.flat_map(|amendment| &amendment.fixes).map(|fix| Subject::Fix(*fix)));
        assessment.weigh(&mut Examiner::new(&self.evidence, before), rows.iter().copied(), Share::Remove, &mut touched);
        let examiner = &mut self.examiner();
        assessment.weigh(examiner, rows.into_iter(), Share::Add, &mut touched);
        assessment.review(examiner, touched);
        self.keep_assessment(assessment);
    }

    /// The rows whose meaning an effect just changed, or `None` if any may have, as when runs that saw it came before it.
    fn rows_affected(&self, effect: &Effect, before: &Decisions, assessment: &mut Assessment) -> Option<Vec<u32>> {
        let (evidence, after, id) = (&*self.evidence, &*self.decisions, &effect.id);
        let plan_of = |decisions: &Decisions| decisions.revisions.get(id).map(|revision| revision.plan_id);
        let is_news = plan_of(before) != plan_of(after) || before.reworks.get(id) != after.reworks.get(id);
        // What bears on one copy of a patch bears on the others, and one copy of a disposition on another's finding.
        let may_reach_copies = match &effect.outcome {
            Outcome::Disposed { finding, .. } => {
                after.is_split(id) || !evidence.copies_of(after.laws, finding).is_empty()
            }
            _ => evidence.calls.repeats() > 0,
        };
        if may_reach_copies || !after.resolutions.is_empty() || (is_news && evidence.mentioned.contains(id)) {
            return None;
        }
        if evidence.has_flagged_values && !matches!(effect.outcome, Outcome::Disposed { .. }) {
            return None;
        }
        let in_force = after.plans_in_force();
        let mut rows = match &effect.step.action {
            // Its demands can change which values answer a rework.
            Action::Revise { .. } if evidence.statements.has_measurements() && !after.reworks.is_empty() => {
                return None;
            }
            Action::Revise { .. } => self.rows_between(assessment, [&before.plans_in_force(), &in_force]),
            Action::Void { what: Voided::Measurements(ids), .. } => {
                ids.iter().filter_map(|id| evidence.row_of(id)).collect()
            }
            // The end of a recall can make measurements count again.
            Action::Void { what: Voided::Recalled { gauge, .. }, .. } => evidence
                .gauges
                .get_index_of(&**gauge)
                .map_or(Vec::new(), |gauge| evidence.gauge_uses[gauge].rows.clone()),
            Action::Void { what: Voided::Gauge(name), .. } => {
                let firm = twinlaw_history::entry::firm_gauge(name);
                if evidence.spellings.get(&firm).is_some_and(|all| all.iter().any(|it| *evidence.gauges[*it] != **name))
                {
                    return None;
                }
                let mark = |decisions: &Decisions| decisions.voided_gauges.get(name)?.mark(decisions.laws);
                let gauge = evidence.gauges.get_index_of(name.as_str());
                let Some(gauge) = gauge.filter(|_| mark(before) != mark(after)) else {
                    return Some(Vec::new());
                };
                // An earlier copy of a void can make measurements count again, if they saw the mark.
                if mark(after).is_some_and(|(mark, _)| evidence.mentioned.contains(&mark)) {
                    return None;
                }
                // A companion that does not count may still strike a value that does.
                if evidence.has_ties() {
                    let rows = evidence.gauge_uses[gauge].rows.iter();
                    return Some(ascending(rows.flat_map(|row| evidence.near_row(*row))).collect());
                }
                // From the newest back, since those that still count came after the gauge's last void.
                let (examiner, rows) =
                    (Examiner::new(evidence, before), evidence.gauge_uses[gauge].rows.iter().copied());
                let counting = rows.rev().filter(|index| examiner.counts(evidence.row(*index)));
                counting.take(assessment.counting_by_gauge(gauge as u32) as usize).collect()
            }
            _ => Vec::new(),
        };
        for (one, other) in [(before, after), (after, before)] {
            for (shipment, revision) in one.shipments() {
                if other.shipments().all(|(kept, _)| kept != shipment) {
                    rows.extend(self.rows_between(assessment, [&[&revision.plan], &in_force]));
                }
            }
        }
        Some(ascending(rows.into_iter().flat_map(|row| evidence.near_row(row))).collect())
    }

    /// The rows that two sets of plans may judge differently.
    fn rows_between(&self, assessment: &mut Assessment, plans: [&[&Plan]; 2]) -> Vec<u32> {
        let names = plans.into_iter().flatten().flat_map(|plan| plan.characteristics()).map(|line| &*line.name);
        let measured = ascending(names.filter_map(|name| self.evidence.characteristics.get_index_of(name)));
        let revised = measured.flat_map(|index| {
            let [old, new] = plans.map(|plans| lines(plans, self.evidence.name(index as u32)));
            assessment.rows_revised(&self.examiner(), index as u32, [&old, &new])
        });
        revised.collect()
    }

    /// Leaves the state with nothing derived, and no share in a clone's.
    pub(super) fn take_derived(&mut self) -> Derived {
        std::mem::take(Arc::make_mut(&mut self.derived))
    }

    fn keep_sifted(&mut self, sifted: Option<Sifted>) {
        if sifted.is_some() {
            Arc::make_mut(&mut self.derived).sifted = OnceLock::from(sifted);
        }
    }

    fn keep_assessment(&mut self, assessment: Assessment) {
        Arc::make_mut(&mut self.derived).assessment = OnceLock::from(assessment);
    }
}

fn lines<'a>(plans: &[&'a Plan], name: &str) -> Vec<&'a Characteristic> {
    plans.iter().filter_map(|plan| plan.get(name)).collect()
}

#[cfg(all(test, feature = "testing"))]
mod tests {
    use super::*;
    use crate::Archive;
    use crate::testing::Site;
    use serde_json::json;

    #[test]
    fn a_moved_limit_touches_only_the_values_that_it_passes_over() {
        let revise = |upper: &str| {
            let line = json!({"characteristic": "C", "lower": "0", "upper": upper});
            let step = json!({"kind": "revise", "part": "P", "revision": upper, "characteristics": [line]});
            json!({"key": upper, "by": "quality", "steps": [step]}).to_string()
        };
        let mut site = Site::default();
        site.order(&revise("2000"));
        let measure = |n: u32| json!({"kind": "measure", "part": "P", "characteristic": "C", "value": n.to_string()});
        (0..1000).for_each(|n| _ = site.record(&measure(n).to_string()));
        let before = site.state("P");
        site.order(&revise("996.5"));
        let (submission, receipt) = order_of(site.log.last().unwrap()).unwrap();
        let (_, effect) =
            effects_of(("P", Laws::NEWEST), &submission, &receipt, &|id: &_| site.plan(id), 0..1).unwrap().remove(0);
        let rows = site.state("P").rows_affected(&effect, &before.decisions, &mut before.assessment().clone());
        assert_eq!(rows, Some(vec![997, 998, 999]));
    }
}
