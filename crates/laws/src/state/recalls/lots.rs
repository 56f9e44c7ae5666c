//! Recalls of lots. Each is one hold in every lane that has its fields, so any plant may write it, and a lift answers every copy.

use super::{Recall, join};
use crate::State;
use crate::state::{SortedMap, SortedSet, ascending};
use std::collections::BTreeSet;
use twinlaw_history::EffectId;
use twinlaw_history::entry::{Fields, FieldsRef, RecallEnd, Suspect};

/// The recalls that a lane has holds for. Where copies differ, the least lot and text win.
#[derive(Debug, Clone, Default)]
pub(crate) struct HeldLots(SortedMap<EffectId, ((Suspect, String), Option<RecallEnd>)>);

impl HeldLots {
    pub fn add(&mut self, recall: EffectId, of: Suspect, end: Option<RecallEnd>, text: &str) {
        let new = (of, text.to_owned());
        let merged = match self.0.get(&recall).cloned() {
            Some((known, known_end)) => (known.min(new), join(end, known_end)),
            None => (new, end),
        };
        self.0.insert(recall, merged);
    }

    pub fn has_ended(&self, recall: &EffectId) -> bool {
        self.0.get(recall).is_some_and(|(_, end)| end.is_some())
    }

    pub fn iter(&self) -> impl Iterator<Item = Recall<'_>> {
        self.0.iter().map(|(id, ((of, text), end))| Recall { id: *id, of, since: None, text, end: *end })
    }
}

/// These are for the state of [`RECALLS`](crate::RECALLS).
impl State {
    /// Open or ended.
    pub fn has_recalled_lots(&self) -> bool {
        !self.decisions.recalls.by_field.is_empty()
    }

    /// Whether an open recall has one of these fields.
    pub fn recalls_any_of(&self, fields: FieldsRef<'_>) -> bool {
        self.has_recalled_lots() && fields.iter().any(|field| self.recalls_with(field).any(|it| it.end.is_none()))
    }

    /// By id.
    pub(super) fn recalls_with(&self, (name, text): (&str, &str)) -> impl Iterator<Item = Recall<'_>> + use<'_> {
        let ids = self.decisions.recalls.by_field.get(name).and_then(|texts| texts.get(text.trim_ascii()));
        ids.into_iter().flat_map(SortedSet::iter).filter_map(|id| self.recall(id))
    }

    /// The open recalls that `lane` has no hold for, and whose fields are all among its own and `more`.
    pub(super) fn lots_that_reach(&self, lane: &State, more: &[&Fields]) -> Vec<Recall<'_>> {
        let sifted = lane.sifted();
        let fields = sifted.field_sets().chain(more.iter().copied()).flat_map(|set| set.iter());
        let recalled = fields.filter(|field| self.recalls_with(*field).next().is_some());
        let recalled = BTreeSet::from_iter(recalled.map(|(name, text)| (name, text.trim_ascii())));
        let has_all = |lot: &Fields| lot.iter().all(|(name, text)| recalled.contains(&(name, text.trim_ascii())));
        let ids = ascending(recalled.iter().flat_map(|field| self.recalls_with(*field)).map(|recall| recall.id));
        let unnamed = ids.filter(|id| !lane.decisions.held_lots.0.contains_key(id)).filter_map(|id| self.recall(&id));
        unnamed.filter(|recall| recall.end.is_none() && recall.of.lot().is_some_and(has_all)).collect()
    }
}
