//! Copies of a sheet whose time is only in its head, and that tablets loaded in two time zones. This is from laws 6 on.
//!
//! Every release names such a load by its instants, so its loads in one zone are one call. A run may also state the
//! [`LocalName`] of its load, and calls with one local name are copies of each other. Each call has one local name, so no
//! chain of likenesses can join two sheets.
//!
//! This is the only rule of status that laws 6 add. A state goes by it unless [`State::under`] names earlier laws.

use super::State;
use super::calls::{Call, CallKind, Marked, Saved};
use super::collections::Map;
use super::evidence::{Evidence, IndexMap};
use super::numbers::Stated;
use super::patches::{Patches, RunHead};
use std::sync::{Arc, OnceLock};
use twinlaw_history::EntryId;

/// A hash of a file as a tablet in UTC reads it, which a tablet in any zone can work out.
pub type LocalName = Stated<244>;

impl LocalName {
    pub fn of_hash(hash: [u8; 8]) -> LocalName {
        Stated((u64::from_be_bytes(hash) >> 8).max(1))
    }
}

/// The call and the local name of a shared load's run, if it states one.
fn named_call(head: &RunHead<'_>) -> Option<(Call, u64)> {
    let name = Some(LocalName::of(head.seen).0).filter(|name| *name > 0)?;
    Marked::find(head).filter(|marked| marked.call.1 == CallKind::SharedLoad).map(|marked| (marked.call, name))
}

/// What a state knows of local names, even while its patches wait to be folded.
#[derive(Debug, Clone, Default)]
pub(super) struct LocalNames {
    first_calls: Map<u64, [u8; 16]>,
    has_a_name_of_two_calls: bool,
    are_ignored: bool,
}

#[derive(Debug, Clone, Default)]
struct Sets {
    by_id: IndexMap<EntryId, usize>,
    sets: Vec<Vec<Saved>>,
}

#[derive(Debug, Clone, Default)]
pub(crate) struct Rezoned {
    /// The least local name of each call that has one.
    names: IndexMap<Call, u64>,
    /// None while the copies are those of laws 5.
    sets: Option<OnceLock<Sets>>,
}

impl Rezoned {
    pub fn size_bytes(&self) -> usize {
        self.names.len() * 80
    }
}

impl State {
    /// Whether laws 5 and 6 may count its measurements differently. A verdict on it then needs a run of schema 6.
    pub fn has_a_load_of_two_zones(&self) -> bool {
        self.local_names.has_a_name_of_two_calls
    }

    /// Comes before each run's patches.
    #[inline]
    pub(super) fn note_local_name(&mut self, head: &RunHead<'_>) {
        let Some(((.., call), name)) = named_call(head) else { return };
        match self.local_names.first_calls.get(&name) {
            None => self.local_names.first_calls.insert(name, call),
            Some(first) => self.local_names.has_a_name_of_two_calls |= *first != call,
        }
        self.ignore_local_names(self.local_names.are_ignored);
    }

    pub(super) fn ignore_local_names(&mut self, are_ignored: bool) {
        self.local_names.are_ignored = are_ignored;
        if self.has_a_load_of_two_zones() && self.evidence.rezoned.sets.is_some() == are_ignored {
            let evidence = Patches::to_mut(&mut self.evidence);
            evidence.rezoned.sets = (!are_ignored).then(OnceLock::new);
            evidence.calls.note_repeat();
            self.derived = Arc::default();
        }
    }
}

impl Evidence {
    pub(super) fn place_among_rezoned(&mut self, head: &RunHead<'_>) {
        if let Some((call, name)) = named_call(head) {
            self.rezoned.names.entry(call).and_modify(|least| *least = name.min(*least)).or_insert(name);
            self.forget_rezoned_sets();
        }
    }

    #[inline]
    pub(super) fn forget_rezoned_sets(&mut self) {
        if let Some(sets) = &mut self.rezoned.sets {
            sets.take();
            self.calls.note_repeat();
        }
    }

    /// A patch's copies, with itself among them. None unless they are of several calls, since laws 5 then have the same answer.
    #[inline]
    pub(super) fn rezoned_copies(&self, id: &EntryId) -> Option<&[Saved]> {
        let Sets { by_id, sets } = self.rezoned.sets.as_ref()?.get_or_init(|| self.sort_rezoned());
        by_id.get(id).map(|set| &sets[*set][..])
    }

    #[cold]
    fn sort_rezoned(&self) -> Sets {
        let mut groups = IndexMap::<_, Vec<&[Saved]>>::default();
        for (call, place, copies) in self.calls.results_by_place() {
            let kind = copies[0].subject().as_ref().map(std::mem::discriminant);
            if let Some(name) = self.rezoned.names.get(call) {
                groups.entry((*name, place, kind)).or_default().push(copies);
            }
        }
        let sets = Vec::from_iter(groups.into_values().filter(|calls| calls.len() > 1).map(|calls| calls.concat()));
        let members = sets.iter().enumerate().flat_map(|(index, set)| set.iter().map(move |copy| (copy, index)));
        Sets { by_id: members.filter_map(|(copy, set)| Some((self.origin(copy.subject()?).0.id, set))).collect(), sets }
    }
}
