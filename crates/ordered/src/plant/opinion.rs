//! An *opinion* is a mate's judgement of an order, with the lanes that it rests on. The mate writes nothing.
//!
//! # Invariants
//!
//! - An opinion gives only outcomes. What was ordered, by whom and under which token comes from the asker's own order.
//! - Any opinion may be dropped at any time, and the order is then judged as if nobody had been asked.

use super::WaitingOrder;
use bytes::Bytes;
use twinlaw_history::cbor::Reader;
use twinlaw_history::entry::{Entry, Named, Receipt, Share, Step, Submission, Time};
use twinlaw_history::{Basis, OrderId, SealNumber, cbor_struct};
use twinlaw_laws::{Answer, Judgement, LaneWrite, Laws, Order};

/// A larger order is judged at its own plant.
pub(crate) const SHARED_ORDER_BYTES_MAX: usize = 4 << 10;
/// A larger opinion is neither given nor read.
pub(crate) const OPINION_BYTES_MAX: usize = 8 << 10;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Opinion {
    order: OrderId,
    laws: u64,
    /// Every lane that the mate opened, ascending.
    pub(super) lanes: Vec<SeenLane>,
    /// Ascending by lane.
    writes: Vec<OpinedWrite>,
}
cbor_struct!(Opinion { order, laws, lanes, writes });

#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) struct SeenLane {
    pub part: String,
    pub heads: Basis,
    pub entries: u64,
}
cbor_struct!(SeenLane { part, heads, entries });

#[derive(Debug, Clone, PartialEq, Eq)]
struct OpinedWrite {
    /// Its place among the opinion's lanes.
    lane: u32,
    /// The order's steps that write there.
    steps: Vec<u32>,
    least_schema: u64,
    receipt: Bytes,
}
cbor_struct!(OpinedWrite { lane, steps, least_schema, receipt });

/// What a judgement rests on, apart from lanes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Terms {
    pub laws: Laws,
    pub root: Option<SealNumber>,
}

impl Opinion {
    pub(super) fn new(judgement: Judgement, laws: Laws, lanes: Vec<SeenLane>) -> Option<Opinion> {
        let write = |write: LaneWrite| {
            Some(OpinedWrite {
                lane: lanes.iter().position(|lane| lane.part == write.part)? as u32,
                steps: write.submission.indexed_steps().map(|(index, _)| index).collect(),
                least_schema: write.least_schema,
                receipt: Entry::Receipt(Box::new(write.receipt)).to_cbor().into(),
            })
        };
        let writes = judgement.writes.into_iter().map(write).collect::<Option<_>>()?;
        Some(Opinion { order: judgement.answer.order, laws: laws.number(), lanes, writes })
    }

    /// The judgement that this plant would make on the opinion's lanes. None unless the opinion is of this order, on these
    /// terms and at this time, and writes all of the order and names only those lanes.
    pub(super) fn judgement(&self, waiting: &WaitingOrder, terms: Terms, at: Time) -> Option<Judgement> {
        let order = &*waiting.order;
        let write = |opined: &OpinedWrite| {
            let lane = self.lanes.get(opined.lane as usize)?;
            let Entry::Receipt(receipt) = Entry::decode(&mut Reader::new(&opined.receipt)).ok()? else { return None };
            let is_seen = |named: &Named| self.lanes.iter().any(|it| it.part == named.part && it.heads == named.basis);
            let is_sound = (receipt.at, receipt.root, receipt.allow_stale) == (at, terms.root, order.allow_stale())
                && receipt.named.iter().all(is_seen);
            is_sound.then_some(LaneWrite {
                submission: submission(order, &lane.part, &opined.steps, self.writes.len() > 1)?,
                receipt: Receipt { token: waiting.token_name.to_string(), ..*receipt },
                part: lane.part.clone(),
                parents: lane.heads.clone(),
                laws: terms.laws,
                least_schema: opined.least_schema,
                is_blind: false,
            })
        };
        let writes = self.writes.iter().map(write).collect::<Option<Vec<_>>>()?;
        let rejection = writes.first()?.receipt.rejection.clone();
        let is_written = |(index, (part, step)): (u32, (&str, &Step))| {
            let has_step = |lane| writes.iter().any(|it| it.part == lane && it.submission.has_step(index));
            [part].into_iter().chain(step.action.assembly()).all(has_step)
        };
        let is_whole = (self.order, self.laws) == (order.id(), terms.laws.number())
            && writes.is_sorted_by(|a, b| a.part < b.part && a.receipt.rejection == b.receipt.rejection)
            && (0..).zip(order.steps()).all(is_written);
        let read = self.lanes.iter().map(|lane| lane.part.clone()).collect();
        is_whole.then_some(Judgement { answer: Answer { order: order.id(), rejection }, writes, read, reads: 0 })
    }
}

/// The order as one lane holds it. None unless the `indexes` are ascending steps of the order.
fn submission(order: &Order, lane: &str, indexes: &[u32], has_other_lanes: bool) -> Option<Submission> {
    let step = |index: &u32| {
        let (part, step) = order.steps().nth(*index as usize)?;
        Some(Step { part: (lane != part).then(|| part.to_owned()), ..step.clone() })
    };
    indexes.is_sorted_by(|a, b| a < b).then_some(Submission {
        key: order.key().to_owned(),
        by: order.by().to_owned(),
        steps: indexes.iter().map(step).collect::<Option<_>>()?,
        share: has_other_lanes.then(|| Share { order: order.id(), indexes: indexes.to_vec() }),
    })
}
