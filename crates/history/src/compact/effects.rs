//! The effects of an order, which later runs of its lane name by its place.

use crate::cbor::Reader;
use crate::entry::{self, Entry, effect_id};
use crate::{EffectId, OrderId};

/// The effects of an order's later steps are sent whole, so that a long order costs no more hashing than a short one.
const DERIVED_STEPS_MAX: usize = 4;

#[derive(Clone, Copy)]
pub(super) struct Effects {
    order: OrderId,
    /// In the whole order, of this lane's first steps.
    indexes: [Option<u32>; DERIVED_STEPS_MAX],
}

impl Effects {
    /// None unless the entry is a submission. `part` is its lane's, as CBOR.
    pub fn of(entry: &[u8], part: &[u8]) -> Option<Effects> {
        if let Some(order) = entry::usual_order_id(entry, part) {
            return Some(Effects { order, indexes: [Some(0), None, None, None] });
        }
        let Entry::Submission(submission) =
            entry::is_order(entry).then(|| Entry::decode(&mut Reader::new(entry)))?.ok()?
        else {
            return None;
        };
        let indexes = std::array::from_fn(|step| (step < submission.steps.len()).then(|| submission.index(step)));
        Some(Effects { order: submission.order_id(Reader::new(part).text().ok()?), indexes })
    }

    pub fn get(&self, step: usize) -> Option<EffectId> {
        Some(effect_id(&self.order, (*self.indexes.get(step)?)?))
    }
}
