//! What a tablet lists in a run's `seen`. Leaving an id out can only make a part read worse.
//!
//! Short lists go into every run. Of a long one, a run has only the ids that bear on its own measurements, so that
//! what is written grows with the work and not with its square.

use super::evidence::Subject;
use super::trial::Trial;
use super::voids::GaugeVoids;
use super::{State, UNDATED, ascending};
use twinlaw_history::EffectId;
use twinlaw_history::entry::{Measure, Time};

/// The most ids in a run's `seen`.
pub(crate) const SEEN_MAX: usize = 65_536;
/// Up to this many voided gauges, or reworks, every run lists them all. That includes the reworks that are answered,
/// in case their answers are voided later.
pub(crate) const SHORT_LIST_MAX: usize = 32;

impl State {
    /// What every run that a tablet begins on this state has in its `seen`. It changes only with an order.
    ///
    /// In a lane with many reworks or voided gauges, measurements need more: see [`seen_for`](crate::seen_for).
    pub fn seen(&self) -> Vec<EffectId> {
        let decisions = &self.decisions;
        let mut seen = decisions.revisions.standing_ids();
        seen.extend(decisions.standing_releases(true));
        if decisions.voided_gauges.size() <= SHORT_LIST_MAX {
            seen.extend(decisions.voided_gauges.values().flat_map(GaugeVoids::marks));
        }
        seen.extend(self.listed_reworks());
        seen.truncate(SEEN_MAX);
        ascending(seen).collect()
    }

    /// Whether [`State::seen`] leaves a list out.
    pub(crate) fn has_long_list(&self) -> bool {
        self.decisions.voided_gauges.size().max(self.decisions.reworks.size()) > SHORT_LIST_MAX
    }

    /// The voids of a new measurement's gauge.
    pub(crate) fn voids_of(&self, measure: &Measure<'_>) -> Option<&GaugeVoids> {
        measure.gauge.and_then(|gauge| self.decisions.voided_gauges.get(gauge))
    }

    pub(crate) fn marks_of_other_spellings(&self, measure: &Measure<'_>) -> impl Iterator<Item = (EffectId, Time)> {
        measure.gauge.into_iter().flat_map(|gauge| self.decisions.marks_of_other_spellings(gauge))
    }

    /// Whether a value of a new measurement's gauge, in any spelling, did not see `mark` and has a true date from `at` on.
    pub(crate) fn has_voided_since(&self, measure: &Measure<'_>, mark: EffectId, at: Time) -> bool {
        let evidence = &*self.evidence;
        let spellings = measure.gauge.and_then(|it| evidence.spellings.get(&twinlaw_history::entry::firm_gauge(it)));
        let uses = || spellings.into_iter().flatten().map(|gauge| &evidence.gauge_uses[*gauge]);
        let saw = |view: u32, id| evidence.views[view as usize].binary_search(id).is_ok();
        let fits = |view: u32, date: Time| date >= at && !saw(view, &mark) && !saw(view, &UNDATED);
        // A late copy may be dated when its call was repeated.
        let is_an_original = |&index: &u32| {
            let row = evidence.row(index);
            fits(row.view, row.at) && !evidence.is_late(self.laws(), Subject::Measurement(index))
        };
        uses().flat_map(|it| &it.stretches).any(|&(view, latest)| fits(view, latest))
            && (evidence.calls.repeats() == 0 || uses().flat_map(|it| it.rows.iter().rev()).any(is_an_original))
    }

    /// The reworks that every run lists, unless their list is long.
    pub(crate) fn listed_reworks(&self) -> impl Iterator<Item = EffectId> {
        let reworks = &self.decisions.reworks;
        (reworks.size() <= SHORT_LIST_MAX).then(|| reworks.keys().copied()).into_iter().flatten()
    }

    /// The reworks that wait for a measurement of this characteristic and sample.
    pub(crate) fn reworks_awaiting(&self, measure: &Measure<'_>) -> impl Iterator<Item = EffectId> + use<'_> {
        let (evidence, decisions) = (&*self.evidence, &self.decisions);
        let characteristic = evidence.characteristics.get_index_of(measure.characteristic);
        let samples = evidence.sample(measure.sample).map(Some).into_iter().chain([None]);
        let wanted = samples.filter_map(move |sample| Some((characteristic? as u32, sample)));
        let findings = wanted.flat_map(|(characteristic, sample)| self.assessment().awaiting(characteristic, sample));
        let standing = findings.flat_map(|finding| decisions.dispositions[finding].groups().flatten());
        standing.filter(|(_, verdict)| verdict.is_rework()).map(|(effect, _)| effect)
    }

    /// When a rework was ordered, or the value that it is about was taken if that is later, as it is after a slow clock.
    pub(crate) fn time_of_rework(&self, rework: &EffectId) -> Time {
        let (evidence, decisions) = (&*self.evidence, &self.decisions);
        let failed =
            decisions.reworks[rework].iter().filter_map(|finding| evidence.measurement(evidence.subject(finding)?));
        failed.map(|row| row.at).fold(decisions.reworked_at[rework], Time::max)
    }

    /// Holds a new measurement against the plans in force.
    pub(crate) fn trial_of(&self, measure: &Measure<'_>) -> Trial {
        let mut trial = Trial::new(measure.value, measure.verdict, (measure.lower, measure.upper));
        let revisions = self.decisions.revisions.groups().flatten();
        let lines = revisions.filter_map(|(_, revision)| revision.plan.get(measure.characteristic));
        lines.for_each(|line| trial.put(self.laws(), line, measure.unit.map(str::as_bytes)));
        trial
    }
}
