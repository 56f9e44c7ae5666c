//! Runs that are folded ahead of their causes.

use super::calls::Marked;
use super::patches::life_of;
use super::{GaugeVoids, Moved, State, ascending};
use twinlaw_history::entry::{Body, Correction, Entry, Measure, Patch};
use twinlaw_history::{EffectId, EntryId, Run};

impl State {
    /// Whether a run that was folded into it may have a value that fails by something that is not here: the measurement
    /// that it corrects, or a revision that its writer saw.
    pub fn may_hide_a_failure(&self, run: &Run) -> bool {
        let (mut has_value, mut has_gauge) = (false, false);
        for (entry, _) in run.decoded() {
            match entry {
                Entry::Patch(Patch { body: Body::Measure(Measure { value, unit, gauge, .. }), .. }) => {
                    has_value |= value.is_some() || unit.is_some();
                    has_gauge |= gauge.is_some();
                }
                Entry::Patch(Patch { body: Body::Correct(Correction { target, value: Some(_), .. }), .. }) => {
                    if self.evidence.row_of(&target).is_none() {
                        return true;
                    }
                    has_value = true;
                }
                _ => {}
            }
        }
        let (decisions, seen) = (&*self.decisions, &run.header().seen);
        let call_mark = Marked::find(&life_of(run), seen).map(|marked| seen[marked.index]);
        let marks = Vec::from_iter(ascending(decisions.voided_gauges.values().flat_map(GaugeVoids::marks)));
        let is_known = |id: &EffectId| {
            decisions.changes.contains(id)
                || decisions.releases.get(id).is_some()
                || marks.binary_search(id).is_ok()
                || call_mark == Some(*id)
                || Moved::of_mark(id).is_some()
                || self.evidence.fixes.contains_key(&EntryId(id.0))
        };
        // Nothing tells a revision's id from a recall's. Where a revision is named and held, the rest are taken for those.
        let is_explained = has_gauge && seen.iter().any(|id| decisions.revisions.get(id).is_some());
        has_value && !is_explained && !seen.iter().all(is_known)
    }
}
