//! The ends of recalls that go by dates alone, as those of laws 2 do.
//!
//! A plant with a slow clock dated such an end too early, so values from before it seem to follow it. Nothing need show that, so
//! the end is *in doubt* until a person resolves it. Only a value that a plant is on record as holding before the end is known to be old.

use super::Recall;
use crate::state::ascending;
use crate::{State, order_of};
use std::collections::BTreeSet;
use twinlaw_history::entry::limits::MAX_IDS;
use twinlaw_history::entry::{Action, Body, Entry, Patch, Time, Voided};
use twinlaw_history::{EffectId, EntryId, Lane, Run, Within, WriterId};

impl State {
    /// For the state of [`RECALLS`](crate::RECALLS): the recalls that spare some value in `lane` for its date alone.
    pub fn old_ends<'a>(&'a self, lane: &'a State) -> Vec<Recall<'a>> {
        if !self.decisions.recalls.has_old_ends() {
            return Vec::new();
        }
        let evidence = &*lane.evidence;
        let recalls = evidence.gauges.iter().zip(&evidence.gauge_uses).flat_map(|(gauge, used)| {
            self.recalls_of(gauge).filter(|recall| {
                used.stretches
                    .iter()
                    .any(|(view, latest)| recall.spares_by_date(*latest, &evidence.views[*view as usize]))
            })
        });
        recalls.collect()
    }

    /// For the same state: the voids that `lane` is owed before its release is judged. They strike nothing, and tell the lane
    /// which ends are in doubt.
    pub fn doubts_owed(&self, lane: &State) -> Vec<Action> {
        let is_named = |it: &Recall<'_>| lane.decisions.voided_gauges.get(it.of.gauge()?)?.of_recall(&it.id);
        let in_doubt = self.old_ends(lane).into_iter().filter(|it| it.end.is_some_and(|end| end.is_in_doubt()));
        in_doubt.filter(|it| is_named(it).is_none()).map(|it| it.step()).collect()
    }
}

impl Recall<'_> {
    fn spares_by_date(&self, at: Time, seen: &[EffectId]) -> bool {
        !self.covers(at, seen) && seen.binary_search(&self.id).is_err()
    }

    /// The void of the values in `lane`, whose state is `state`, that it spares for their dates although they were held before its end.
    ///
    /// `enders` are the plants that ended it. `was_witnessed` says whether one of them took the run with this index from its
    /// tablet before it did so. It is not asked about a tablet's later runs once it has said no.
    pub fn void_of_early_values<E>(
        &self,
        (lane, state): (&Lane, &State),
        enders: &[WriterId],
        mut was_witnessed: impl FnMut(usize) -> Result<bool, E>,
    ) -> Result<Option<Action>, E> {
        let whole = |run: usize| Within { run, count: lane.runs()[run].run.count() };
        let proofs = (0..lane.runs().len()).filter(|run| self.was_open_for(&lane.runs()[*run].run, enders));
        let (mut early, mut passed_writers) = (Vec::new(), BTreeSet::new());
        for (index, (held, built_on)) in lane.runs().iter().zip(lane.covered(proofs.map(whole))).enumerate() {
            if built_on == 0 && passed_writers.contains(&held.run.writer()) {
                continue;
            }
            let spared =
                Vec::from_iter(self.spared_in(&held.run).filter(|(_, id)| !state.decisions.voided.contains(id)));
            let is_whole = spared.iter().any(|(place, _)| *place >= built_on) && was_witnessed(index)?;
            passed_writers.extend((!is_whole && built_on == 0 && !spared.is_empty()).then(|| held.run.writer()));
            early.extend(spared.into_iter().filter(|(place, _)| is_whole || *place < built_on).map(|(_, id)| id));
        }
        let early = Vec::from_iter(ascending(early).take(MAX_IDS));
        let text = format!("a plant held this value before recall {} of its gauge ended", self.id);
        Ok((!early.is_empty()).then_some(Action::Void { what: Voided::Measurements(early), text }))
    }

    /// Whether `run` is a void that has it open, from before its end: by the word of a plant that ended it, or by the dates.
    /// Any other such void may be from a plant that was cut off, and had not heard of the end.
    fn was_open_for(&self, run: &Run, enders: &[WriterId]) -> bool {
        let order = run.is_order().then(|| order_of(run)).flatten().filter(|(_, receipt)| receipt.rejection.is_none());
        order.zip(self.end).is_some_and(|((submission, receipt), end)| {
            let has_it_open = |action: &Action| {
                matches!(action, Action::Void { what: Voided::Recalled { recall, end: None, .. }, .. } if *recall == self.id)
            };
            (enders.contains(&run.writer()) || receipt.at <= end.at)
                && submission.steps.iter().any(|step| has_it_open(&step.action))
        })
    }

    /// Each with its place in the run.
    fn spared_in<'a>(&'a self, run: &'a Run) -> impl Iterator<Item = (u32, EntryId)> + use<'a> {
        (0..).zip(run.entries()).filter_map(|(place, (position, entry))| match entry {
            Entry::Patch(Patch { at, body: Body::Measure(it), .. }) if it.gauge == self.of.gauge() => {
                self.spares_by_date(at, &run.header().seen).then_some((place, position.id))
            }
            _ => None,
        })
    }
}
