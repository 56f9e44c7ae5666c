//! Judging an order that releases a part, and whose own steps put parts into a recalled lot.
//!
//! A receipt is judged again from its lanes, so those parts need their holds before it. But if the order is rejected, they are in
//! no such lot, and a recall's own hold cannot be taken back without answering that recall for good. So a rejected order is
//! written between plain holds and their lifts, all in one tick.

use super::{Bench, Judged, OpenLane};
use crate::WaitingOrder;
use crate::plant::voids::{ORDER_VOIDS_MAX, Occasion};
use std::collections::BTreeMap;
use twinlaw_history::entry::{Action, Suspect, effect_id};
use twinlaw_replica::Result;
use twinlaw_replica::recall::Void;

/// Holds that are in the tick for an order that is not yet.
pub(super) struct Provisional {
    /// Their lanes as they were, when the tick had this many runs.
    before: (BTreeMap<String, OpenLane>, usize),
    lifts: Vec<Void>,
}

impl Bench<'_> {
    /// Judges an order after the `holds` that its parts are owed only if it is accepted. The caller then either writes it and calls
    /// [`Bench::settle_provisional`], or calls [`Bench::undo_provisional`].
    pub(super) fn judge_after_stated(&mut self, waiting: &WaitingOrder, holds: &[Void]) -> Result<Judged> {
        self.hold_provisionally(Occasion::Release, holds)?;
        match self.judge(waiting)? {
            Judged::Now(judgement) if !judgement.answer.is_accepted() => self.undo_provisional(),
            judged => return Ok(judged),
        }
        let text = format!("order {} would put this part into a lot that is recalled", waiting.order.id());
        let plain = holds.iter().filter_map(|(part, hold)| {
            let Action::HoldLot { lot, .. } = hold else { return None };
            Some((part.clone(), Action::Hold { reference: Suspect::Lot(lot.clone()).label(), text: text.clone() }))
        });
        self.hold_provisionally(Occasion::Rejection, &Vec::from_iter(plain))?;
        self.judge(waiting)
    }

    fn hold_provisionally(&mut self, occasion: Occasion, holds: &[Void]) -> Result<()> {
        let lanes = holds.iter().map(|(part, _)| (part.clone(), self.lanes[part].clone()));
        let mut lifts = Vec::new();
        for chunk in holds.chunks(ORDER_VOIDS_MAX) {
            let order = self.moment.replica.voiding_order(occasion, chunk).order.id();
            let plain = (0..).zip(chunk).filter(|(_, (_, hold))| matches!(hold, Action::Hold { .. }));
            let lift = |index| Action::Lift { hold: effect_id(&order, index).to_string() };
            lifts.extend(plain.map(|(index, (part, _))| (part.clone(), lift(index))));
        }
        self.provisional = Some(Provisional { before: (lanes.collect(), self.runs.len()), lifts });
        self.write_voids(occasion, holds)
    }

    /// Follows the writing of an order.
    pub fn settle_provisional(&mut self) {
        if let Some(Provisional { lifts, .. }) = self.provisional.take()
            && let Err(error) = self.write_voids(Occasion::Rejection, &lifts)
        {
            tracing::warn!(%error, "parts stay held for a lot that only a rejected order has stated");
        }
    }

    /// Takes out the holds of an order that was not written.
    pub fn undo_provisional(&mut self) {
        let Some(Provisional { before: (lanes, runs), .. }) = self.provisional.take() else { return };
        self.runs.extract_if(runs.., |run| lanes.contains_key(run.part())).for_each(drop);
        self.lanes.extend(lanes);
    }
}
