//! What a plant does around an order that has stamps, or rests on any.

use super::{Bench, Judged};
use crate::WaitingOrder;
use crate::plant::voids::Occasion;
use twinlaw_laws::{Order, RECALLS};
use twinlaw_replica::Result;

impl Bench<'_> {
    /// Whether the order's lanes may be opened without their patches. A stamp is a patch, so that depends on their needs.
    pub(super) fn may_skip_patches(&mut self, order: &Order) -> Result<bool> {
        if order.reads_patches() {
            return Ok(false);
        }
        self.moment.skips_patches = true;
        for part in order.guarded_parts() {
            if self.open(part)?.fullest().has_had_needs() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Refuses an order that the fleet's formats cannot state, or that brings a stamp or a warrant which could never count.
    pub(super) fn check_stamps(&mut self, waiting: &WaitingOrder) -> Result<()> {
        if !waiting.is_of_a_later_schema() {
            return Ok(());
        }
        self.moment.budget.begin_order(waiting.is_unwarmed);
        let recalls = self.open(RECALLS)?.fullest().clone();
        waiting.check_stamps(&self.moment.snapshot, &recalls, self.input.now_ms)
    }

    /// For an order with no release. If it rests on stamps, its lanes first get the holds of the withdrawals that cover them.
    pub(super) fn after_withdrawals(&mut self, waiting: &WaitingOrder, mut judged: Judged) -> Result<Judged> {
        while let Judged::Now(judgement) = &judged
            && judgement.listed_stamps() > 0
        {
            let recalls = self.open(RECALLS)?.settled.state.clone();
            let stamped = judgement.writes.iter().filter(|write| !write.receipt.stamps.is_empty());
            let stamped = Vec::from_iter(stamped.map(|write| write.part.clone()));
            let owed =
                if recalls.has_withdrawals() { self.owed_whatever_the_order(&recalls, &stamped)? } else { Vec::new() };
            if owed.is_empty() {
                break;
            }
            self.write_voids(Occasion::Release, &owed)?;
            judged = self.judge(waiting)?;
        }
        Ok(judged)
    }
}
