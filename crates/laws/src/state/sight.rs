//! What a tablet lists in a run's `seen`. Leaving an id out can only make a part read worse.
//!
//! Short lists go into every run. Of a long one, a run has only the ids that bear on its own measurements, so that
//! what is written grows with the work and not with its square.

use super::trial::Trial;
use super::voids::GaugeVoids;
use super::{State, ascending};
use twinlaw_history::EffectId;
use twinlaw_history::entry::Measure;

/// The most ids in a run's `seen`.
pub(crate) const SEEN_MAX: usize = 65_536;
/// Up to this many voided gauges, or reworks, every run lists them all. That includes the reworks that are answered,
/// in case their answers are voided later.
const SHORT_LIST_MAX: usize = 32;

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
        if decisions.reworks.size() <= SHORT_LIST_MAX {
            seen.extend(decisions.reworks.keys());
        }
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

    /// The marks of a new measurement's gauge, and the waiting reworks that it may answer.
    pub(crate) fn bearing_on(&self, measure: &Measure<'_>, is_void: bool) -> Vec<EffectId> {
        let (evidence, decisions) = (&*self.evidence, &self.decisions);
        let mut ids = Vec::from_iter(self.voids_of(measure).into_iter().flat_map(GaugeVoids::marks));
        let Some(characteristic) = evidence.characteristics.get_index_of(measure.characteristic) else { return ids };
        let samples = evidence.sample(measure.sample).map(Some).into_iter().chain([None]);
        let findings = samples.flat_map(|sample| self.assessment().awaiting(characteristic as u32, sample));
        let standing = findings.flat_map(|finding| decisions.dispositions[finding].groups().flatten());
        // One that cannot answer them would list them again and again. It gets a few, since a fix may make it pass.
        let can_answer = self.trial_of(measure).can_answer(self.laws()) && !is_void;
        let reworks = standing.filter(|(_, verdict)| verdict.is_rework()).map(|(effect, _)| effect);
        ids.extend(reworks.take(if can_answer { SEEN_MAX / 2 } else { SHORT_LIST_MAX }));
        ids
    }

    /// Holds a new measurement against the plans in force.
    pub(crate) fn trial_of(&self, measure: &Measure<'_>) -> Trial {
        let mut trial = Trial::new(measure.value, measure.verdict, (measure.lower, measure.upper));
        let revisions = self.decisions.revisions.groups().flatten();
        let lines = revisions.filter_map(|(_, revision)| revision.plan.get(measure.characteristic));
        lines.for_each(|line| trial.put(line, measure.unit.map(str::as_bytes)));
        trial
    }
}
