//! Where a tablet begins a run, and what that run's header says it saw.

use super::Draft;
use super::timing::Sight;
use crate::state::{
    BEHIND, CallKind, CallMark, SEEN_MAX, SHORT_LIST_MAX, STAMPED, Saving, UNDATED, Zone, ascending, longest_span_ms,
};
use crate::{Loading, RowTime, State};
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::cbor::Writer;
use twinlaw_history::entry::{Body, Time};
use twinlaw_history::{Domain, EffectId, Nonce};

/// A new run also lists what the drafts after its first need: of at most this many, until it has this many ids for them.
const DRAFTS_AHEAD_MAX: usize = 1024;
const IDS_AHEAD_MAX: usize = 64;

/// Makes `drafts` those of one keyed call, whose runs have `nonce` and no other call's patches. If another life of the
/// tablet saves the same call, the laws then count it once.
///
/// It is saved at `now`, in a folder that is `generation` backups away from the tablet's first.
pub fn mark_as_keyed(drafts: &mut [Draft], nonce: Nonce, generation: u16, now: Time) {
    mark(drafts, CallKind::Keyed, nonce, generation, now);
}

/// The same for all the drafts of a file, whose name and whose loader make no difference. If it `is_shared`, the laws count
/// it once whichever tablets load it. Whole results may be dropped from the drafts afterwards.
pub fn mark_as_loaded(drafts: &mut [Draft], nonce: Nonce, is_shared: bool, generation: u16, now: Time) {
    // The generations of two tablets do not say which was first.
    let (kind, generation) = if is_shared { (CallKind::SharedLoad, 0) } else { (CallKind::Load, generation) };
    mark(drafts, kind, nonce, generation, now);
}

fn mark(drafts: &mut [Draft], kind: CallKind, nonce: Nonce, generation: u16, now: Time) {
    let mut parts = BTreeMap::<_, Vec<_>>::new();
    (0..).zip(&*drafts).for_each(|(index, draft)| parts.entry(&draft.part).or_default().push(index));
    for indexes in Vec::from_iter(parts.into_values()) {
        let mut content = Vec::new();
        indexes.iter().for_each(|index: &usize| drafts[*index].write_for_digest(kind, &mut content));
        let digest = *Domain::Key.hash(&content).first_chunk().expect("8 of 32 bytes");
        // Only an `untag` needs the time. Without it, two lives that write the same on one basis give the same ids.
        let is_untag = |draft: &Draft| draft.reads_state() && matches!(draft.decoded().body, Body::Untag { .. });
        let saving = Saving::new(generation, indexes.iter().any(|index| is_untag(&drafts[*index])).then_some(now));
        for (place, index) in (0..).zip(indexes) {
            drafts[index].call = Some(CallMark { nonce, digest, saving, kind, place });
        }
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
    seen.retain(|id| !barred.contains(id) && !first.precedes_rework(id, state));
    seen.truncate(SEEN_MAX);
    seen.extend((first.follows_no_end() && first.is_by_a_gauge()).then_some(UNDATED));
    seen.extend(first.is_stamped(state).then_some(STAMPED));
    seen.extend(first.is_behind(state).then_some(BEHIND));
    seen.extend(first.span_mark(state));
    seen.extend(first.zone.mark());
    seen.extend(first.stated_loading().and_then(Loading::mark));
    seen.extend(first.call.map(CallMark::id));
    ascending(seen).collect()
}

impl Draft {
    /// A correction goes without its target, which has another id if its own call was repeated too.
    fn write_for_digest(&self, kind: CallKind, out: &mut Vec<u8>) {
        if kind == CallKind::Keyed && !self.reads_state() {
            return out.extend(&self.encoded);
        }
        let mut patch = self.decoded();
        if let Body::Correct(correction) = &mut patch.body {
            correction.target = Default::default();
        }
        if kind != CallKind::Keyed {
            (patch.by, patch.source) = (None, None);
        }
        patch.encode(&mut Writer::new(out));
    }

    /// A date that has not come says no more than none.
    fn stated_loading(&self) -> Option<Loading> {
        self.loading.map(|it| if self.is_ahead { Loading { time: RowTime::Undated, ..it } } else { it })
    }

    /// Whether it would have its place in its call, after `count` patches in a run that has `seen`.
    pub fn is_next(&self, seen: &[EffectId], count: u32) -> bool {
        self.call.is_none_or(|mark| {
            let first = mark.place.checked_sub(count).map(|place| CallMark { place, ..mark });
            first.is_some_and(|first| seen.binary_search(&first.id()).is_ok())
        })
    }

    /// Whether it can go on in a run that has `seen`, if no order has been folded since that run began.
    pub fn fits(&self, state: &State, seen: &[EffectId]) -> bool {
        // Each patch costs a look at its run's `seen`, so a list that was long for one measurement is not kept on.
        let is_needlessly_long = |needed: usize| {
            let spare = 4 * IDS_AHEAD_MAX + needed;
            seen.len() > spare && seen.len() > state.seen().len() + spare
        };
        let (Sight { follows, barred }, has) = (self.needs(state), |id| seen.binary_search(id).is_ok());
        let is_dated_alike = self.follows_no_end() == seen.binary_search(&UNDATED).is_ok() || !self.is_by_a_gauge();
        is_dated_alike
            && self.zone == Zone::of(seen)
            && (self.stated_loading() == Loading::of(seen) || !matches!(self.decoded().body, Body::Measure(_)))
            && if self.is_stamped(state) { has(&STAMPED) } else { !has(&STAMPED) || !self.is_dated() }
            && ((self.is_behind(state), self.span_ms(state)) == (has(&BEHIND), longest_span_ms(seen))
                || !self.is_by_a_gauge())
            && follows.iter().all(has)
            && !barred.iter().any(has)
            && !is_needlessly_long(follows.len())
            && !(state.has_long_list() && seen.iter().any(|id| self.precedes_rework(id, state)))
    }

    /// Apart from what every run on `state` has.
    fn needs(&self, state: &State) -> Sight {
        let mut sight = self.needs_to_count(state);
        for release in state.decisions.standing_releases(true) {
            sight.add(release, self.against_end_of(&release, state));
        }
        sight
    }

    /// What decides whether it counts, and which reworks it answers.
    fn needs_to_count(&self, state: &State) -> Sight {
        if self.reads_state()
            && let Body::Correct(fix) = self.decoded().body
            && !fix.is_withdrawal()
        {
            let follows = state.evidence.fixes_to_replace(state.laws(), &fix.target, self.call.is_some());
            return Sight { follows, barred: Vec::new() };
        }
        if state.decisions.reworks.is_empty() && !self.may_meet_a_void(state) {
            return Sight::default();
        }
        let Body::Measure(measure) = &self.decoded().body else { return Sight::default() };
        let mut sight = self.sight(measure, state);
        self.add_end_marks(&mut sight);
        let mut reworks = Vec::from_iter(state.listed_reworks());
        if reworks.len() < state.decisions.reworks.size() {
            // One that cannot answer them would list them again and again. It gets a few, since a fix may make it pass.
            let can_answer =
                state.trial_of(measure).can_answer(state.laws()) && self.why_void(measure, state).is_none();
            reworks.extend(state.reworks_awaiting(measure).take(if can_answer {
                SEEN_MAX / 2
            } else {
                SHORT_LIST_MAX
            }));
        }
        for rework in reworks {
            sight.add(rework, self.against_rework(&rework, state));
        }
        sight
    }
}
