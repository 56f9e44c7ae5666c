//! Patches that were saved more than once, because a keyed call was repeated after a restore or at a clone.
//!
//! A tablet that is offline cannot know that another of its lives took the call, and the patches get new ids. So each run
//! of a keyed call has a *call mark* in its `seen`, which names the call and the place in it of the run's first patch.
//! Patches at one place of one call are *copies*, and under laws 3 they count as one.

use super::evidence::{IndexMap, IndexSet, Subject};
use super::tags::{Life, Tags};
use crate::Laws;
use indexmap::map::Entry;
use std::mem::{Discriminant, discriminant};
use twinlaw_history::{EffectId, EntryId, Height, Nonce, WriterId};

/// A writer, with a key's nonce and the digest of what that call wrote to the lane.
pub(super) type Call = (WriterId, [u8; 16]);

/// The mark of a run whose first patch is at `place` among those that its call wrote to the lane.
pub(crate) fn call_mark(nonce: Nonce, digest: [u8; 8], place: u32) -> EffectId {
    EffectId([&nonce[..], &digest, &[0; 12], &place.to_be_bytes()].concat().try_into().expect("these are 32 bytes"))
}

/// A run's place in a keyed call.
#[derive(Debug, Clone, Copy)]
pub(super) struct Marked {
    /// Where the mark is in `seen`.
    pub index: usize,
    pub call: Call,
    /// Of the run's first patch.
    pub place: u64,
}

impl Marked {
    pub fn find((writer, nonce): &Life, seen: &[EffectId]) -> Option<Marked> {
        let index = seen.iter().position(|id| id.0[..8] == *nonce && id.0[16..28] == [0; 12])?;
        let (call, place) = (seen[index].0.first_chunk()?, seen[index].0.last_chunk()?);
        Some(Marked { index, call: (*writer, *call), place: u32::from_be_bytes(*place).into() })
    }
}

/// A patch of a kind that must not count twice.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Saved {
    Subject(Subject),
    /// With the tag's index.
    Tag(u32, EntryId),
    /// With the counter's index.
    Count(u32, i64),
}

impl Saved {
    pub fn subject(&self) -> Option<Subject> {
        if let Saved::Subject(subject) = self { Some(*subject) } else { None }
    }

    pub fn tag_id(&self) -> Option<EntryId> {
        if let Saved::Tag(_, id) = self { Some(*id) } else { None }
    }

    pub fn is_listed_in(&self, tags: &Tags) -> bool {
        matches!(self, Saved::Tag(tag, id) if tags.is_listed(*tag, *id))
    }
}

/// A call's index, a place in it, and a kind of patch.
type Slot = (u32, u64, Discriminant<Saved>, Option<Discriminant<Subject>>);

/// A keyed run's call by its index, and the place in that of a patch at some height.
#[derive(Debug, Clone, Copy)]
pub(super) struct Placed {
    call: u32,
    place: u64,
    height: Height,
}

#[derive(Debug, Clone, Default)]
pub(crate) struct Calls {
    calls: IndexSet<Call>,
    counters: IndexSet<Box<str>>,
    /// The patch that was folded first at each slot.
    firsts: IndexMap<Slot, Saved>,
    /// All the patches of each slot that has several.
    copies: IndexMap<Slot, Vec<Saved>>,
    /// The index among those of each that is not a count.
    by_id: IndexMap<EntryId, u32>,
    /// How many patches were not the first at their slots.
    repeats: usize,
}

impl Calls {
    /// `height` is that of the run's first patch.
    pub(super) fn begin(&mut self, marked: Marked, height: Height) -> Placed {
        Placed { call: self.calls.insert_full(marked.call).0 as u32, place: marked.place, height }
    }

    pub(super) fn count(&mut self, counter: &str, delta: i64) -> Saved {
        let known = self.counters.get_index_of(counter);
        Saved::Count(known.unwrap_or_else(|| self.counters.insert_full(counter.into()).0) as u32, delta)
    }

    /// Takes in a keyed run's patch at `height`. If it is a copy, returns the index of their set and the first of them.
    #[inline]
    pub(super) fn add(&mut self, run: Placed, height: Height, new: Saved) -> Option<(u32, Saved)> {
        let place = run.place + (height.0 - run.height.0);
        let slot = (run.call, place, discriminant(&new), new.subject().as_ref().map(discriminant));
        let first = match self.firsts.entry(slot) {
            Entry::Occupied(first) => *first.get(),
            Entry::Vacant(vacant) => {
                vacant.insert(new);
                return None;
            }
        };
        let set = self.copies.entry(slot);
        let index = set.index() as u32;
        set.or_insert_with(|| vec![first]).push(new);
        self.repeats += 1;
        Some((index, first))
    }

    /// Says that the patch with this id is in the set at `index`.
    pub(super) fn name(&mut self, id: EntryId, index: u32) {
        self.by_id.insert(id, index);
    }

    pub fn repeats(&self) -> usize {
        self.repeats
    }

    /// A patch's copies, with itself among them, or none if it is the only one. Laws 1 and 2 know of none.
    #[inline]
    pub fn copies_of(&self, laws: Laws, id: &EntryId) -> &[Saved] {
        let index = if self.repeats > 0 && laws >= Laws::Three { self.by_id.get(id) } else { None };
        index.map_or(&[], |index| &self.copies[*index as usize])
    }

    /// The counts that add nothing: of each set of copies, all but the least.
    pub fn repeated_counts(&self, laws: Laws) -> impl Iterator<Item = (&str, i64)> {
        self.copies.values().filter(move |_| laws >= Laws::Three).flat_map(|copies| {
            let count = |copy: &Saved| match copy {
                Saved::Count(counter, delta) => Some((&*self.counters[*counter as usize], *delta)),
                _ => None,
            };
            let mut counts: Vec<_> = copies.iter().filter_map(count).collect();
            counts.sort_unstable();
            counts.into_iter().skip(1)
        })
    }

    pub fn size_bytes(&self) -> usize {
        self.calls.len() * 72 + self.counters.len() * 64 + self.firsts.len() * 96 + self.repeats * 192
    }
}
