//! Recalls of lots. Each is one hold in every lane that has its fields, so any plant may write it, and a lift answers every copy.

use super::{Recall, join};
use crate::State;
use crate::state::decisions::update;
use crate::state::{Key, SortedMap, SortedSet, ascending};
use std::collections::BTreeSet;
use twinlaw_history::EffectId;
use twinlaw_history::entry::{Fields, FieldsRef, PlainField, RecallEnd, STAMP_FIELD, Suspect};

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

    pub fn has(&self, recall: &EffectId) -> bool {
        self.0.contains_key(recall)
    }

    pub fn has_ended(&self, recall: &EffectId) -> bool {
        self.0.get(recall).is_some_and(|(_, end)| end.is_some())
    }

    pub fn iter(&self) -> impl Iterator<Item = Recall<'_>> {
        self.0.iter().map(|(id, ((of, text), end))| Recall {
            id: *id,
            of,
            since: None,
            text,
            end: *end,
            is_exact: false,
        })
    }
}

type Index<K> = SortedMap<K, SortedSet<EffectId>>;

fn listed<'a, K: Key + Clone + 'static>(index: &'a Index<K>, key: &K) -> impl Iterator<Item = EffectId> + use<'a, K> {
    index.get(key).into_iter().flat_map(SortedSet::iter).copied()
}

/// Finds recalls by the lot of any copy. It may find more than are sought.
#[derive(Debug, Clone, Default)]
pub(super) struct RecalledLots {
    by_lot: Index<Fields>,
    /// The open ones, under each of their fields.
    by_field: Index<PlainField>,
    /// The same, each only under the field that the fewest shared when it began. Thousands of heats may share an alloy.
    by_rarest: Index<PlainField>,
    has_withdrawals: bool,
}

impl RecalledLots {
    pub fn begin(&mut self, id: EffectId, lot: &Fields, is_open: bool) {
        self.has_withdrawals |= lot.get(STAMP_FIELD).is_some();
        update(&mut self.by_lot, lot, |ids| ids.insert(id));
        let fields = Vec::from_iter(lot.iter().filter(|_| is_open).map(PlainField::of));
        if let Some(rarest) = fields.iter().min_by_key(|field| self.by_field.get(*field).map_or(0, SortedSet::size)) {
            update(&mut self.by_rarest, rarest, |ids| ids.insert(id));
        }
        fields.iter().for_each(|field| update(&mut self.by_field, field, |ids| ids.insert(id)));
    }

    pub fn end(&mut self, id: &EffectId, lot: &Fields) {
        for field in lot.iter().map(PlainField::of) {
            let lists = [&mut self.by_field, &mut self.by_rarest].into_iter().filter_map(|index| index.get_mut(&field));
            lists.for_each(|ids| _ = ids.remove(id));
        }
    }

    /// Those of exactly this lot, ascending.
    pub fn of(&self, lot: &Fields) -> impl Iterator<Item = EffectId> + use<'_> {
        listed(&self.by_lot, lot)
    }
}

impl State {
    /// All that its reading can show as fields: those of its patches, its accepted steps and its plans' lines.
    pub fn sought_field_sets(&self) -> impl Iterator<Item = &Fields> {
        self.field_sets().chain(self.decisions.revisions.values().flat_map(|it| it.plan.line_fields().iter()))
    }
}

/// These are for the state of [`RECALLS`](crate::RECALLS).
impl State {
    /// Open or ended.
    pub fn has_recalled_lots(&self) -> bool {
        !self.decisions.recalls.lots.by_lot.is_empty()
    }

    /// Whether an open recall has one of these fields.
    pub fn recalls_any_of(&self, fields: FieldsRef<'_>) -> bool {
        self.has_recalled_lots() && fields.iter().any(|field| self.recalls_field(&PlainField::of(field)))
    }

    /// Whether it has any [withdrawal](crate::Withdrawal).
    pub fn has_withdrawals(&self) -> bool {
        self.decisions.recalls.lots.has_withdrawals
    }

    /// The open recalls that have this field, in any spelling.
    pub(crate) fn open_recalls_with(&self, field: (&str, &str)) -> Vec<Recall<'_>> {
        let ids = listed(&self.decisions.recalls.lots.by_field, &PlainField::of(field));
        ids.filter_map(|id| self.recall(&id)).filter(|recall| recall.end.is_none()).collect()
    }

    fn recalls_field(&self, field: &PlainField) -> bool {
        let recalls = &self.decisions.recalls;
        listed(&recalls.lots.by_field, field).any(|id| !recalls.ends.contains_key(&id))
    }

    /// The open recalls that `lane` has no hold for, and whose fields are all among its own and `more`.
    pub(super) fn lots_that_reach(&self, lane: &State, more: &[&Fields]) -> Vec<Recall<'_>> {
        let sifted = lane.sifted();
        let fields = sifted.sought_field_sets().chain(more.iter().copied()).flat_map(|set| set.iter());
        let recalled = BTreeSet::from_iter(fields.map(PlainField::of).filter(|field| self.recalls_field(field)));
        let has_all = |lot: &Fields| lot.iter().all(|field| recalled.contains(&PlainField::of(field)));
        let ids = ascending(recalled.iter().flat_map(|field| listed(&self.decisions.recalls.lots.by_rarest, field)));
        let unnamed = ids.filter(|id| !lane.decisions.held_lots.has(id)).filter_map(|id| self.recall(&id));
        unnamed.filter(|recall| recall.end.is_none() && recall.of.lot().is_some_and(has_all)).collect()
    }
}
