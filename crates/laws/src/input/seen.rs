//! Where a tablet begins a run, and what that run's header says it saw.

use super::Draft;
use super::timing::Sight;
use crate::State;
use crate::state::{SEEN_MAX, UNDATED, ascending, call_mark};
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::entry::Body;
use twinlaw_history::{Domain, EffectId, Nonce};

/// A new run also lists what the drafts after its first need: of at most this many, until it has this many ids for them.
const DRAFTS_AHEAD_MAX: usize = 1024;
const IDS_AHEAD_MAX: usize = 64;

/// Makes `drafts` those of one keyed call, whose runs have `nonce` and no other call's patches. If another life of the
/// tablet saves the same call, the laws then count it once.
pub fn mark_as_keyed(drafts: &mut [Draft], nonce: Nonce) {
    let mut parts = BTreeMap::<_, Vec<_>>::new();
    (0..).zip(&*drafts).for_each(|(index, draft)| parts.entry(&draft.part).or_default().push(index));
    for indexes in Vec::from_iter(parts.into_values()) {
        let content: Vec<u8> = indexes.iter().flat_map(|index: &usize| &drafts[*index].encoded).copied().collect();
        let digest = *Domain::Key.hash(&content).first_chunk().expect("8 of 32 bytes");
        (0..).zip(indexes).for_each(|(place, index)| drafts[index].call = Some((nonce, digest, place)));
    }
}

/// The `seen` of a run that is begun on `state` for the first of `drafts`. The others are those that will follow it.
pub fn seen_for<'a>(state: &State, drafts: impl IntoIterator<Item = &'a Draft>) -> Vec<EffectId> {
    let (mut seen, mut drafts) = (state.seen(), drafts.into_iter().take(DRAFTS_AHEAD_MAX));
    let Some(first) = drafts.next() else { return seen };
    let Sight { follows, barred } = first.needs(state);
    seen.extend(follows);
    let mut ahead = BTreeSet::new();
    for Sight { follows, .. } in drafts.map(|draft| draft.needs(state)) {
        if ahead.len() + follows.len() > IDS_AHEAD_MAX {
            break;
        }
        ahead.extend(follows);
    }
    seen.extend(ahead);
    let barred = BTreeSet::from_iter(barred);
    seen.retain(|id| !barred.contains(id));
    seen.truncate(SEEN_MAX);
    seen.extend((first.is_undated() && first.is_by_a_gauge()).then_some(UNDATED));
    seen.extend(first.call.map(|(nonce, digest, place)| call_mark(nonce, digest, place)));
    ascending(seen).collect()
}

impl Draft {
    /// Whether it can go on in a run that has `seen`, if no order has been folded since that run began.
    pub fn fits(&self, state: &State, seen: &[EffectId]) -> bool {
        // Each patch costs a look at its run's `seen`, so a list that was long for one measurement is not kept on.
        let is_needlessly_long = |needed: usize| {
            let spare = 4 * IDS_AHEAD_MAX + needed;
            seen.len() > spare && seen.len() > state.seen().len() + spare
        };
        let (Sight { follows, barred }, has) = (self.needs(state), |id| seen.binary_search(id).is_ok());
        let is_dated_alike = self.is_undated() == seen.binary_search(&UNDATED).is_ok() || !self.is_by_a_gauge();
        is_dated_alike && follows.iter().all(has) && !barred.iter().any(has) && !is_needlessly_long(follows.len())
    }

    /// Apart from what every run on `state` has.
    fn needs(&self, state: &State) -> Sight {
        if !state.has_long_list() && !self.may_meet_a_void(state) {
            return Sight::default();
        }
        let Body::Measure(measure) = &self.decoded().body else { return Sight::default() };
        let mut sight = self.sight(measure, state);
        // The open run may have left out its gauge's marks for another value's sake.
        let more = match state.has_long_list() {
            true => state.bearing_on(measure, self.why_void(measure, state).is_some()),
            false => state.voids_of(measure).into_iter().flat_map(|voids| voids.marks()).collect(),
        };
        sight.follows.extend(more.into_iter().filter(|id| !sight.barred.contains(id)));
        sight
    }
}
