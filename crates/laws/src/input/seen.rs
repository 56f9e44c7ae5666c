//! Where a tablet begins a run, and what that run's header says it saw.

use super::Draft;
use crate::State;
use crate::state::{SEEN_MAX, ascending};
use twinlaw_history::EffectId;
use twinlaw_history::entry::Body;

/// A new run also lists what the drafts after its first need: of at most this many, until it has this many ids for them.
const DRAFTS_AHEAD_MAX: usize = 1024;
const IDS_AHEAD_MAX: usize = 64;

/// The `seen` of a run that is begun on `state` for the first of `drafts`. The others are those that will follow it.
pub fn seen_for<'a>(state: &State, drafts: impl IntoIterator<Item = &'a Draft>) -> Vec<EffectId> {
    let mut seen = state.seen();
    if !state.has_long_list() {
        return seen;
    }
    let mut needs = drafts.into_iter().take(DRAFTS_AHEAD_MAX).map(|draft| draft.needs(state));
    seen.extend(needs.next().unwrap_or_default());
    let mut ahead = std::collections::BTreeSet::new();
    for ids in needs {
        if ahead.len() + ids.len() > IDS_AHEAD_MAX {
            break;
        }
        ahead.extend(ids);
    }
    seen.extend(ahead);
    seen.truncate(SEEN_MAX);
    ascending(seen).collect()
}

impl Draft {
    /// Whether it can go on in a run that has `seen`, if no order has been folded since that run began.
    pub fn fits(&self, state: &State, seen: &[EffectId]) -> bool {
        // Each patch costs a look at its run's `seen`, so a list that was long for one measurement is not kept on.
        let is_needlessly_long =
            || seen.len() > 4 * IDS_AHEAD_MAX && seen.len() > state.seen().len() + 4 * IDS_AHEAD_MAX;
        !state.has_long_list()
            || (self.needs(state).iter().all(|id| seen.binary_search(id).is_ok()) && !is_needlessly_long())
    }

    fn needs(&self, state: &State) -> Vec<EffectId> {
        let patch = self.decoded();
        match &patch.body {
            Body::Measure(measure) => state.bearing_on(measure, self.has_time.then_some(patch.at)),
            _ => Vec::new(),
        }
    }
}
