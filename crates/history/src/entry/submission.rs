use super::limits::MAX_STEPS;
use super::record::{self, Maybe, Record, owned_name, set};
use super::{Step, order_id};
use crate::OrderId;
use crate::cbor::{Codec, Malformed, Writer};

/// An order as one lane holds it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Submission {
    pub key: String,
    pub by: String,
    /// The steps that write to this lane, in order. There is at least one.
    pub steps: Vec<Step>,
    /// Present when the order touches other lanes too. Otherwise `steps` is all of it, and its id is derived.
    pub share: Option<Share>,
}

/// Places one lane's steps in their order.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Share {
    pub order: OrderId,
    /// Each step's index in the whole order, ascending.
    pub indexes: Vec<u32>,
}

impl Submission {
    /// The order's id, given the part of the lane that holds this submission.
    pub fn order_id(&self, lane: &str) -> OrderId {
        match &self.share {
            Some(share) => share.order,
            None => order_id(&self.key, &self.by, self.steps.iter().map(|step| (step.part_in(lane), step))),
        }
    }

    /// The index in the whole order of the step at `place` in `steps`.
    pub fn index(&self, place: usize) -> u32 {
        self.share.as_ref().map_or(place as u32, |share| share.indexes[place])
    }

    /// Whether it has the step with this index in the whole order.
    pub fn has_step(&self, index: u32) -> bool {
        self.share.as_ref().map_or((index as usize) < self.steps.len(), |it| it.indexes.binary_search(&index).is_ok())
    }

    /// Each step, with its index in the whole order.
    pub fn indexed_steps(&self) -> impl Iterator<Item = (u32, &Step)> {
        self.steps.iter().enumerate().map(|(place, step)| (self.index(place), step))
    }

    /// Writes the submission as an entry.
    pub fn encode(&self, w: &mut Writer<'_>) {
        let share = self.share.as_ref();
        let (order, indexes) = (Maybe(share.map(|share| &share.order)), Maybe(share.map(|share| &share.indexes)));
        record::write(w, &[&super::SUBMISSION, &self.key, &self.by, &self.steps, &order, &indexes]);
    }

    #[inline(never)]
    pub(super) fn read(f: &mut Record<'_, '_>) -> Result<Self, Malformed> {
        let (key, by) = (f.required(owned_name)?, f.required(owned_name)?);
        let steps = f.required(|r| match r.clone().array()? {
            1..=MAX_STEPS => Vec::<Step>::decode(r),
            _ => Err(r.expected("from 1 to 100,000 steps")),
        })?;
        let share = match f.optional(OrderId::decode)? {
            Some(order) => Some(Share { order, indexes: f.required(|r| set(r, MAX_STEPS))? }),
            None => None,
        };
        match &share {
            Some(Share { indexes, .. }) => {
                let in_range = indexes.iter().all(|index| *index < MAX_STEPS as u32);
                f.check(in_range && indexes.len() == steps.len(), "an index below 100,000 for each step")?;
            }
            None => f.check(steps.iter().all(|step| step.part.is_none()), "no other part in an order on one lane")?,
        }
        Ok(Submission { key, by, steps, share })
    }
}
