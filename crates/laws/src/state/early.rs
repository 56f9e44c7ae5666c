//! Runs that are folded ahead of their causes.

use super::calls::Marked;
use super::numbers::is_a_number;
use super::patches::RunHead;
use super::{BEHIND, GaugeVoids, Moved, STAMPED, State, UNDATED, UNSURE, ascending, complement, span_ms};
use twinlaw_history::entry::{Body, Correction, Entry, Measure, Patch};
use twinlaw_history::{EffectId, EntryId, Run};

impl State {
    /// For a run that was folded into it, the ids that are not here and by which one of its values may fail: a measurement that
    /// it corrects, or what its writer saw. Nothing here tells a revision's id from a recall's.
    pub fn missing_grounds(&self, run: &Run) -> Vec<EffectId> {
        let mut has_value = false;
        for (entry, _) in run.decoded() {
            match entry {
                Entry::Patch(Patch { body: Body::Measure(Measure { value, unit, .. }), .. }) => {
                    has_value |= value.is_some() || unit.is_some();
                }
                Entry::Patch(Patch { body: Body::Correct(Correction { target, value: Some(_), .. }), .. }) => {
                    if self.evidence.row_of(&target).is_none() {
                        return vec![EffectId(target.0)];
                    }
                    has_value = true;
                }
                _ => {}
            }
        }
        let (decisions, seen) = (&*self.decisions, &run.header().seen);
        let call_mark = Marked::find(&RunHead::of(run)).map(|marked| seen[marked.index]);
        let marks = Vec::from_iter(ascending(decisions.voided_gauges.values().flat_map(GaugeVoids::marks)));
        let is_known = |id: &EffectId| {
            decisions.changes.contains(id)
                || decisions.releases.get(id).is_some()
                || marks.binary_search(id).is_ok()
                || call_mark == Some(*id)
                || Moved::of_mark(id).is_some()
                || self.evidence.fixes.contains_key(&EntryId(id.0))
        };
        let is_mark = |id: &EffectId| {
            [UNDATED, UNSURE, STAMPED, BEHIND].contains(id)
                || span_ms(id).is_some()
                || is_a_number(id)
                || is_known(&complement(id))
        };
        seen.iter().filter(|id| has_value && !is_known(id) && !is_mark(id)).copied().collect()
    }
}
