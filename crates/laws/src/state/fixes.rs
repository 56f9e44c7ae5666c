//! What a measurement's fixes make of it.
//!
//! The one with the greatest number wins, and then the last by position. Before laws 4 and schema 4 there are no numbers, and a
//! fix that damage has moved goes by the height that it had, since what was lost below it may come back.
//!
//! A keyed call that is repeated at a clone saves a fix again, with a number and a height that may be too low or too high. Those
//! cannot say which copy to believe. So where keys are used, a fix's run lists the fixes that it replaces, and it comes after all
//! of their copies.

use super::evidence::{Amendment, Evidence, Fix, IndexMap, Row};
use crate::Laws;
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::entry::{Decimal, Verdict};
use twinlaw_history::{EffectId, EntryId, Position};

/// The most fixes of one measurement that a new one can list. Damage may leave any two fixes with none between them, so a
/// list must be whole, and a tablet refuses a fix whose list would be longer.
pub(crate) const LISTED_FIXES_MAX: usize = 1024;

/// A number and a position.
type Rank = (u32, Position);

#[derive(Debug, Clone, Copy)]
pub(crate) struct LastFixes {
    /// Of the last that has a value.
    value: Option<(Rank, Decimal)>,
    /// Of the last.
    verdict: (Rank, Option<Verdict>),
}

/// The laws that each of an [`Amendment`]'s last fixes go by.
const RANKINGS: [Laws; 2] = [Laws::Three, Laws::Four];

impl Fix {
    fn rank(&self, laws: Laws) -> Rank {
        (if laws >= Laws::Four { self.number } else { 0 }, self.position)
    }
}

impl LastFixes {
    fn with(known: Option<LastFixes>, laws: Laws, fix: &Fix) -> Option<LastFixes> {
        let rank = fix.rank(laws);
        let (value, verdict) = (fix.value.map(|value| (rank, value)), (rank, fix.verdict));
        let known = known.unwrap_or(LastFixes { value, verdict });
        Some(LastFixes { value: known.value.max(value), verdict: known.verdict.max(verdict) })
    }
}

impl Amendment {
    /// Whether a new fix, whose run has `seen`, lists one of these that is above it.
    pub(super) fn has_any_above(&self, new: &Fix, seen: &[EffectId], all: &IndexMap<EntryId, Fix>) -> bool {
        RANKINGS.into_iter().zip(self.last).any(|(laws, last)| {
            let is_above = |id: &EffectId| all.get(&EntryId(id.0)).is_some_and(|fix| fix.rank(laws) > new.rank(laws));
            last.is_some_and(|last| last.verdict.0 > new.rank(laws)) && seen.iter().any(is_above)
        })
    }

    /// Takes in the fix with this index.
    pub(super) fn add(&mut self, index: u32, fix: &Fix, needs_lists: bool) {
        self.fixes.push(index);
        self.greatest_number = self.greatest_number.max(fix.number);
        self.last = std::array::from_fn(|at| LastFixes::with(self.last[at], RANKINGS[at], fix));
        self.needs_lists |= needs_lists;
    }
}

impl Evidence {
    /// Those of a measurement and its copies.
    pub fn amendments_of(&self, laws: Laws, target: &EntryId) -> impl Iterator<Item = &Amendment> + use<'_> {
        let target = *target;
        let others = self.copies(laws, &target).map(|copy| self.origin(copy).0.id).filter(move |id| *id != target);
        others.chain([target]).filter_map(|id| self.amendments.get(&id))
    }

    /// The number of a new fix of `target`.
    pub fn next_number(&self, target: &EntryId) -> u32 {
        self.amendments_of(Laws::Four, target).map(|it| it.greatest_number).max().unwrap_or(0).saturating_add(1)
    }

    /// A measurement's value and verdict after its corrections. A companion with no fix has those of its value.
    #[inline]
    pub fn corrected(&self, laws: Laws, row: &Row) -> (Option<Decimal>, Option<Verdict>) {
        let has_no_fix = || self.amendments_of(laws, &row.position.id).all(|it| it.fixes.is_empty());
        let own = row;
        let row =
            if self.fixes.is_empty() { row } else { self.value_of(laws, row).filter(|_| has_no_fix()).unwrap_or(row) };
        // Only a stated tie can be to another value.
        let said = if self.states_its_ties(laws, own) { own } else { row };
        let uncorrected = (said.value, said.verdict);
        if self.calls.repeats() > 0 {
            let fixes = self.fixes_in_order(laws, &row.position.id).into_iter();
            return fixes.fold(uncorrected, |(value, _), fix| (fix.value.or(value), fix.verdict));
        }
        let last = self.amendments.get(&row.position.id).and_then(|it| it.last[usize::from(laws >= Laws::Four)]);
        last.map_or(uncorrected, |last| (last.value.map(|(_, value)| value).or(said.value), last.verdict.1))
    }

    /// The fixes of a measurement and its copies, each once.
    #[cold]
    fn fixes_in_order(&self, laws: Laws, target: &EntryId) -> Vec<&Fix> {
        let all = self.amendments_of(laws, target).flat_map(|it| &it.fixes).map(|index| &self.fixes[*index as usize]);
        let first_position = |fix: &Fix| match laws >= Laws::Three {
            true => Position { height: fix.first_height, ..fix.position },
            false => fix.position,
        };
        // Copies have the least number and the last position of those that are not late.
        let rank = |fix: &Fix| {
            let originals = self.originals(laws, &fix.position.id).map(|copy| &self.fixes[&self.origin(copy).0.id]);
            let number = originals.clone().map(|copy| copy.rank(laws).0).min();
            number.zip(originals.map(first_position).max()).unwrap_or((fix.rank(laws).0, first_position(fix)))
        };
        let places: BTreeMap<_, _> = all.map(|fix| (fix.position.id, rank(fix))).collect();
        let mut replaced: BTreeMap<_, _> = places.values().map(|place| (*place, BTreeSet::new())).collect();
        if laws >= Laws::Three && replaced.len() > 1 {
            for (id, place) in &places {
                let fix = self.subject(id).filter(|fix| !self.is_late(laws, *fix));
                let seen = fix.into_iter().flat_map(|fix| &self.views[self.origin(fix).1 as usize]);
                let others = seen.filter_map(|id| places.get(&EntryId(id.0))).filter(|other| *other != place);
                replaced.entry(*place).or_default().extend(others);
            }
        }
        Vec::from_iter(in_order(replaced).into_iter().map(|(_, place)| &self.fixes[&place.id]))
    }

    /// Those whose fixes a new fix of `target` must list.
    fn amendments_to_list(&self, laws: Laws, target: &EntryId, is_keyed: bool) -> impl Iterator<Item = &Amendment> {
        let is_needed = is_keyed || self.amendments_of(laws, target).any(|it| it.needs_lists);
        self.amendments_of(laws, target).filter(move |_| is_needed)
    }

    pub fn can_list_fixes(&self, laws: Laws, target: &EntryId, is_keyed: bool) -> bool {
        self.amendments_to_list(laws, target, is_keyed).map(|it| it.fixes.len()).sum::<usize>() <= LISTED_FIXES_MAX
    }

    /// What the run of a new fix of `target` must list.
    ///
    /// A fix with no key lists the target too. That asks later fixes for lists, even if damage takes every keyed one.
    pub fn fixes_to_replace(&self, laws: Laws, target: &EntryId, is_keyed: bool) -> Vec<EffectId> {
        let fixes = self.amendments_to_list(laws, target, is_keyed).flat_map(|it| &it.fixes);
        let mut ids = Vec::from_iter(fixes.map(|index| EffectId(self.fixes[*index as usize].position.id.0)));
        ids.extend((!is_keyed && !ids.is_empty()).then_some(EffectId(target.0)));
        ids
    }
}

/// Takes the least that waits for none of the rest, again and again. If all wait, it takes the least.
fn in_order(mut waiting: BTreeMap<Rank, BTreeSet<Rank>>) -> Vec<Rank> {
    let (mut order, mut waiters) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
    for (later, earlier) in &waiting {
        earlier.iter().for_each(|earlier| waiters.entry(*earlier).or_default().push(*later));
    }
    let mut free: BTreeSet<_> = waiting.iter().filter(|(_, earlier)| earlier.is_empty()).map(|(it, _)| *it).collect();
    while let Some(next) = free.pop_first().or_else(|| waiting.keys().next().copied()) {
        waiting.remove(&next);
        order.push(next);
        for later in waiters.remove(&next).unwrap_or_default() {
            if waiting.get_mut(&later).is_some_and(|earlier| earlier.remove(&next) && earlier.is_empty()) {
                free.insert(later);
            }
        }
    }
    order
}
