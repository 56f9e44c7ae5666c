//! A lane's folded state.
//!
//! `evidence` holds what patches say and `decisions` what orders put in force. Both are plain unions, so the order of
//! folding cannot matter. `assessment` is derived from the two: when it is first asked for, and from then on in step
//! with each fold. `patches` puts off making the evidence, and `sieve` answers some questions without it.

mod assessment;
mod calls;
mod collections;
mod companions;
mod copies;
mod decisions;
mod demands;
mod doubted;
mod doubts;
mod early;
mod evidence;
mod examiner;
mod fixes;
mod fold;
mod grounds;
mod layers;
mod marks;
mod moved;
mod notices;
mod numbers;
mod patches;
mod recalls;
mod register;
mod rereads;
mod rezoned;
mod samples;
mod shipped;
mod sieve;
mod sight;
mod stamps;
mod stand_ins;
mod statements;
mod status;
mod struck;
mod support;
mod tags;
mod ties;
mod to_do;
mod trial;
mod values;
mod voids;
mod written;

pub(crate) use calls::{CallKind, CallMark, Saving};
pub use calls::{is_of_a_load, place_in_call};
pub(crate) use decisions::{Effect, Release};
pub use decisions::{REVOCATION, is_of_a_revocation};
pub(crate) use demands::Mismatch;
pub(crate) use evidence::{Evidence, Limits, Subject};
pub(crate) use examiner::{Examiner, Fate};
pub(crate) use fixes::LISTED_FIXES_MAX;
pub(crate) use fold::effects_of;
pub use fold::{MissingPlan, Plans, ReplayError, order_of, replay, replay_at};
pub use grounds::Ground;
pub(crate) use marks::{
    BEHIND, BLIND, STAMPED, UNDATED, UNSURE, chain_mark, complement, longest_span_ms, span_mark, span_ms,
};
pub use moved::Moved;
pub use numbers::{Birth, Round, Stated, Zone};
pub use recalls::{RECALLS, Recall, end_mark};
pub(crate) use recalls::{Span, covers};
pub use rezoned::LocalName;
pub(crate) use sight::{SEEN_MAX, SHORT_LIST_MAX};
pub(crate) use stamps::Check;
pub use stamps::{CLOCK_TOLERANCE_MS, NeedState, Occasion, ShownNeed, ShownStamp, UNSTAMPED_HOLD, Withdrawal};
pub use stand_ins::{STAND_IN, VALUE_STAND_IN};
pub use status::Status;
pub use struck::{LoadOption, Loading, OWED_KEY, REPLACED, RowTime, STRUCK_HOLD};
pub use tags::Life;
pub use to_do::{Lack, ToDo};
pub(crate) use trial::{Trial, breaks, has_other_unit};
pub(crate) use voids::GaugeVoids;

use crate::Laws;
use assessment::Assessment;
use collections::{Key, Map, Set, SortedMap, SortedSet};
use decisions::Decisions;
use patches::Patches;
use rezoned::LocalNames;
use sieve::{Derived, Sifted};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use twinlaw_history::entry::{Fields, STAMP_FIELD};

/// What a set of one lane's entries amounts to.
///
/// A clone is a few reference counts, and so is folding an order into one. Folding patches into a state that shares
/// its measurements with a clone copies them first.
#[derive(Debug, Clone, Default)]
pub struct State {
    pub(crate) evidence: Arc<Patches>,
    pub(crate) decisions: Arc<Decisions>,
    /// The `decisions` go by these too, or by [`Laws::OF_STATUSES`] if those are earlier.
    laws: Laws,
    local_names: LocalNames,
    /// Shared by clones until one of them changes, so that it is worked out once for all of them.
    derived: Arc<Derived>,
    entries: u64,
    /// How many of those are joins, or are of rejected orders.
    idle_entries: u64,
    /// About how much memory `decisions` holds.
    decisions_bytes: usize,
}

impl State {
    /// What it is read by: [`Laws::OF_STATUSES`], unless [`State::under`] said otherwise.
    pub fn laws(&self) -> Laws {
        self.laws
    }

    /// The same entries, read by `laws`. Nothing is folded again.
    pub fn under(mut self, laws: Laws) -> State {
        let of_statuses = laws.min(Laws::OF_STATUSES);
        if of_statuses != self.decisions.laws {
            Arc::make_mut(&mut self.decisions).read_by(of_statuses);
            self.derived = Arc::default();
        }
        self.ignore_local_names(laws < Laws::Six);
        self.laws = laws;
        self
    }

    /// How many entries were folded.
    pub fn entries(&self) -> u64 {
        self.entries
    }

    /// Whether it has no patch and no accepted order, as when someone has only mistyped a part's name.
    pub fn is_blank(&self) -> bool {
        self.entries == self.idle_entries
    }

    /// Counts patches that are not folded. The state is then good only for drafts that [read none](crate::Draft::reads_patches).
    pub fn pass_over(&mut self, patches: u64) {
        self.entries += patches;
    }

    /// About how much memory it holds, apart from its plans, and counting all that it shares with clones.
    pub fn size_bytes(&self) -> usize {
        let assessment = self.derived.assessment.get().map_or(0, Assessment::size_bytes);
        let sifted = self.derived.sifted.get().and_then(Option::as_ref).map_or(0, Sifted::size_bytes);
        1536 + assessment + sifted + self.derived.stances_bytes() + self.evidence.size_bytes() + self.decisions_bytes
    }

    /// The ids of its open findings, ascending.
    pub fn open_findings(&self) -> Vec<twinlaw_history::EntryId> {
        self.assessment().open.keys().copied().collect()
    }

    /// Its tags, ascending.
    pub fn has_open_hold(&self, id: &twinlaw_history::EffectId) -> bool {
        self.decisions.open_holds.contains_key(id)
    }

    pub fn tags(&self) -> impl Iterator<Item = &str> {
        let (evidence, tags) = (&**self.evidence, self.evidence.tags_by(self.laws()));
        // A move mark counts as a repeat.
        let has_copies = self.laws() >= Laws::Three && evidence.calls.repeats() > 0;
        let removed = if has_copies { tags.removed() } else { Default::default() };
        let is_untagged = |id: &_| {
            let copies = evidence.copies_of(self.laws(), id).iter().filter_map(|copy| copy.tag_id());
            copies.chain([*id]).any(|id| removed.contains(&id))
        };
        ascending(tags.present(self.laws(), is_untagged).map(|tag| evidence.tags.name(tag)))
    }

    /// Each counter's total, by name.
    pub(crate) fn counters(&self) -> BTreeMap<&str, i128> {
        let mut totals: BTreeMap<_, _> = self.evidence.counters.iter().map(|(name, total)| (&**name, *total)).collect();
        for (counter, delta) in self.evidence.calls.repeated_counts(self.laws()) {
            totals.entry(counter).and_modify(|total| *total -= i128::from(delta));
        }
        totals
    }

    /// Each text that its patches and its own accepted steps give a field, by the field's name.
    pub fn fields(&self) -> BTreeMap<&str, BTreeSet<&str>> {
        let mut texts = BTreeMap::<_, BTreeSet<_>>::new();
        for (name, text) in self.field_sets().flat_map(|set| set.iter()) {
            texts.entry(name).or_default().insert(text.trim_ascii());
        }
        texts
    }

    /// Whether it has each of these in some spelling, among [`State::fields`] or on the lines of its plans. A stamp gives it [`STAMP_FIELD`].
    pub fn has_fields(&self, sought: &Fields) -> bool {
        sought.is_empty() || {
            let sifted = self.sifted();
            sought.iter().all(|field| sifted.states(field))
        }
    }

    pub(crate) fn states(&self, field @ (name, text): (&str, &str)) -> bool {
        self.sought_field_sets().any(|set| set.borrowed().states(field))
            || (name == STAMP_FIELD && self.has_stamp_by(text))
    }

    /// Whether it was ever measured with this gauge, in any spelling.
    pub fn has_gauge(&self, gauge: &str) -> bool {
        self.evidence.gauges.iter().any(|own| twinlaw_history::entry::is_same_gauge(own, gauge))
    }

    pub(crate) fn field_sets(&self) -> impl Iterator<Item = &Fields> {
        self.decisions.fields.values().chain(self.evidence.statements.sets())
    }

    /// Both, for less than asking for each.
    pub fn status_and_tags(&self) -> (Status, Vec<String>) {
        let state = self.sifted();
        (state.status(), state.tags().map(str::to_owned).collect())
    }

    /// The gauge of any measurement, counting or not, ascending.
    pub fn gauges(&self) -> impl Iterator<Item = &str> {
        ascending(self.evidence.gauges.iter().map(|gauge| &**gauge))
    }

    /// The assemblies that it is in, ascending. Each lists it among its components.
    pub(crate) fn surely_installed_in(&self) -> impl Iterator<Item = &str> {
        let installs = self.decisions.placement.groups().flatten().filter(|(id, _)| !self.decisions.is_undone(id));
        ascending(installs.filter_map(|(_, assembly)| assembly.as_deref()))
    }

    /// The assemblies that it is in or, on some side of a contest, may be in, ascending.
    pub fn installed_in(&self) -> impl Iterator<Item = &str> {
        ascending(self.decisions.placement.groups().flatten().filter_map(|(_, assembly)| assembly.as_deref()))
    }

    /// The parts installed in it, ascending.
    pub fn components(&self) -> impl Iterator<Item = &str> {
        self.decisions.components.iter().map(String::as_str)
    }

    pub(crate) fn examiner(&self) -> Examiner<'_> {
        Examiner::new(&self.evidence, &self.decisions)
    }

    pub(crate) fn assessment(&self) -> &Assessment {
        self.derived.assessment.get_or_init(|| Assessment::of(&mut self.examiner()))
    }
}

/// Each value once, in ascending order.
pub(crate) fn ascending<T: Ord>(values: impl IntoIterator<Item = T>) -> std::vec::IntoIter<T> {
    let mut values: Vec<_> = values.into_iter().collect();
    values.sort_unstable();
    values.dedup();
    values.into_iter()
}

/// Adds `step` to the count at `key`, and returns it. A count of 0 is not kept.
fn adjust<K: Key + Clone + 'static>(counts: &mut SortedMap<K, u32>, key: K, step: i32) -> u32 {
    let count = counts.get(&key).copied().unwrap_or(0).checked_add_signed(step);
    let count = count.expect("only what was counted is taken off");
    if count == 0 {
        counts.remove(&key);
    } else {
        counts.insert(key, count);
    }
    count
}
