//! What a measurement's fixes make of it.
//!
//! The last by position wins. But a keyed call that is repeated after a restore saves an old fix again, perhaps above
//! the one that replaced it. So a fix's run lists the fixes that it replaces, and it comes after all of their copies.
//! A fix that damage has moved goes by the height that it had, since what was lost below it may come back. One of a keyed
//! call cannot, so it always lists those that it replaces.

use super::evidence::{Amendment, Evidence, Fix, IndexMap, Row};
use crate::Laws;
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::entry::{Decimal, Verdict};
use twinlaw_history::{EffectId, EntryId, Position};

/// The most fixes of one measurement that a new one lists. Only writers that are apart leave more than one to list.
const REPLACED_MAX: usize = 32;
/// It also lists this many of the first and of the latest, since damage may take those that have listed them.
const LISTED_AGAIN: usize = 8;

#[derive(Debug, Clone, Copy)]
pub(crate) struct LastFixes {
    /// Of the last that has a value.
    value: Option<(Position, Decimal)>,
    /// Of the last.
    verdict: (Position, Option<Verdict>),
}

impl LastFixes {
    fn with(known: Option<LastFixes>, fix: &Fix) -> Option<LastFixes> {
        let (value, verdict) = (fix.value.map(|value| (fix.position, value)), (fix.position, fix.verdict));
        let known = known.unwrap_or(LastFixes { value, verdict });
        Some(LastFixes { value: known.value.max(value), verdict: known.verdict.max(verdict) })
    }
}

impl Amendment {
    /// Whether a new fix, whose run has `seen`, lists one of these that is above it.
    pub(super) fn has_any_above(&self, position: Position, seen: &[EffectId], all: &IndexMap<EntryId, Fix>) -> bool {
        let is_above = |id: &EffectId| all.get(&EntryId(id.0)).is_some_and(|fix| fix.position > position);
        self.last.is_some_and(|last| last.verdict.0 > position) && seen.iter().any(is_above)
    }

    /// Takes in the fix with this index, whose run has `seen`.
    pub(super) fn add(&mut self, index: u32, fix: &Fix, seen: &[EffectId], is_keyed: bool) {
        self.fixes.push(index);
        self.greatest_number = self.greatest_number.max(fix.number);
        self.last = LastFixes::with(self.last, fix);
        self.has_keyed_fix |= is_keyed;
        self.unlisted.retain(|id| seen.binary_search(id).is_err());
        self.unlisted.drain(..self.unlisted.len().saturating_sub(REPLACED_MAX - 1));
        self.unlisted.push(EffectId(fix.position.id.0));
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
        let row =
            if self.fixes.is_empty() { row } else { self.value_of(laws, row).filter(|_| has_no_fix()).unwrap_or(row) };
        let uncorrected = (row.value, row.verdict);
        if self.calls.repeats() > 0 {
            let fixes = self.fixes_in_order(laws, &row.position.id).into_iter();
            return fixes.fold(uncorrected, |(value, _), fix| (fix.value.or(value), fix.verdict));
        }
        let last = self.amendments.get(&row.position.id).and_then(|amendment| amendment.last);
        last.map_or(uncorrected, |last| (last.value.map(|(_, value)| value).or(row.value), last.verdict.1))
    }

    /// The fixes of a measurement and its copies, each once.
    #[cold]
    fn fixes_in_order(&self, laws: Laws, target: &EntryId) -> Vec<&Fix> {
        let all = self.amendments_of(laws, target).flat_map(|it| &it.fixes).map(|index| &self.fixes[*index as usize]);
        let rank = |fix: &Fix| match laws >= Laws::Three {
            true => Position { height: fix.first_height, ..fix.position },
            false => fix.position,
        };
        // Copies go by the last of them that is not late.
        let last_original = |fix: &Fix| {
            self.originals(laws, &fix.position.id)
                .map(|copy| rank(&self.fixes[&self.origin(copy).0.id]))
                .max()
                .unwrap_or(rank(fix))
        };
        let places: BTreeMap<_, _> = all.map(|fix| (fix.position.id, last_original(fix))).collect();
        let mut replaced: BTreeMap<_, _> = places.values().map(|place| (*place, BTreeSet::new())).collect();
        if laws >= Laws::Three && replaced.len() > 1 {
            for (id, place) in &places {
                let fix = self.subject(id).filter(|fix| !self.is_late(laws, *fix));
                let seen = fix.into_iter().flat_map(|fix| &self.views[self.origin(fix).1 as usize]);
                let others = seen.filter_map(|id| places.get(&EntryId(id.0))).filter(|other| *other != place);
                replaced.entry(*place).or_default().extend(others);
            }
        }
        Vec::from_iter(in_order(replaced).into_iter().map(|place| &self.fixes[&place.id]))
    }

    /// What the run of a new fix of `target` must list. It is nothing unless it or one of them is keyed or was moved.
    pub fn fixes_to_replace(&self, laws: Laws, target: &EntryId, is_keyed: bool) -> Vec<EffectId> {
        let is_needed = is_keyed || self.amendments_of(laws, target).any(|it| it.has_keyed_fix);
        let mut ids = BTreeSet::new();
        for amendment in self.amendments_of(laws, target).filter(|_| is_needed) {
            let again =
                amendment.fixes.iter().take(LISTED_AGAIN).chain(amendment.fixes.iter().rev().take(LISTED_AGAIN));
            ids.extend(again.map(|index| EffectId(self.fixes[*index as usize].position.id.0)));
            ids.extend(&amendment.unlisted);
        }
        Vec::from_iter(ids)
    }
}

/// Takes the least that waits for none of the rest, again and again. If all wait, it takes the least.
fn in_order(mut waiting: BTreeMap<Position, BTreeSet<Position>>) -> Vec<Position> {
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
