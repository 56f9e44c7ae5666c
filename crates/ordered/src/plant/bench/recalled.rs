//! Looking at recalls and revocations before a release, so that none slips in ahead of the voids that they call for.

use super::struck::ForStruckValues;
use super::{Bench, Judged, OpenLane};
use crate::WaitingOrder;
use crate::plant::folded::Moment;
use crate::plant::voids::{ORDER_VOIDS_MAX, Occasion, expect_in_a_recalled_lot};
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::entry::Fields;
use twinlaw_laws::{RECALLS, State};
use twinlaw_replica::Result;
use twinlaw_replica::recall::{Void, voids_owed};

impl OpenLane {
    /// With all that the plant holds of the lane.
    pub(super) fn fullest(&self) -> &State {
        &self.widest.as_ref().unwrap_or(&self.settled).state
    }
}

impl Bench<'_> {
    /// As [`Bench::judge`]. But each lane that a release reads first gets the voids that it is owed for recalls and its steps for
    /// struck values, in this tick. For the orders that a revocation calls for there, the release waits.
    pub fn judge_after_recalls(&mut self, waiting: &WaitingOrder) -> Result<Judged> {
        waiting.check_since(self.input.now_ms)?;
        self.check_stamps(waiting)?;
        loop {
            let mut judged = self.judge(waiting)?;
            let (Judged::Now(judgement), true) = (&judged, waiting.releases()) else {
                return self.after_withdrawals(waiting, judged);
            };
            let lane = self.open(RECALLS)?;
            let (admitted, held) = (lane.settled.state.clone(), lane.fullest().clone());
            let (is_unknown, deferred) = (lane.is_unknown, lane.deferred.clone());
            let fields = if held.has_recalled_lots() { waiting.fields_by_part() } else { BTreeMap::new() };
            let mut owed = self.owed_whatever_the_order(&admitted, &judgement.read)?;
            let stated = self.owed(&admitted, &Vec::from_iter(fields.keys().map(|part| (*part).to_owned())), &fields);
            if owed.is_empty() && !stated.is_empty() {
                let expected = waiting.expected_parts();
                if let Some((part, _)) = stated.iter().find(|(part, _)| expected.contains(&**part)) {
                    return Err(expect_in_a_recalled_lot(part));
                }
                judged = self.judge_after_stated(waiting, &stated)?;
                // A lift of such a hold lets the order reach steps, and so lanes, that it did not before.
                if let Judged::Now(judgement) = &judged {
                    owed = self.owed_whatever_the_order(&admitted, &judgement.read)?;
                }
            }
            if !owed.is_empty() {
                self.undo_provisional();
                self.write_voids(Occasion::Release, &owed)?;
                continue;
            }
            let Judged::Now(judgement) = &judged else { return Ok(judged) };
            match self.for_struck_values(waiting, judgement)? {
                ForStruckValues::Write(owed) => {
                    self.undo_provisional();
                    self.write_voids(Occasion::Release, &owed)?;
                    continue;
                }
                ForStruckValues::Wait(waits) => return Ok(waits),
                ForStruckValues::Nothing => {}
            }
            // A tick builds on nothing that is only deferred, so no void names such a recall or its end.
            let mut awaited = BTreeSet::new();
            for part in judgement.read.iter().filter(|_| !deferred.is_empty()) {
                if is_unknown || !self.owed(&held, std::slice::from_ref(part), &fields).is_empty() {
                    awaited.extend(deferred.iter().filter(|it| !self.lanes[part].settled.state.has_cleared(it)));
                }
            }
            let waits =
                judgement.answer.is_accepted() && (!awaited.is_empty() || self.awaits_a_revocation(&judgement.read)?);
            return Ok(if waits {
                Judged::Waits { unsettled: Vec::new(), deferred: Vec::from_iter(awaited) }
            } else {
                judged
            });
        }
    }

    pub(super) fn write_voids(&mut self, occasion: Occasion, owed: &[Void]) -> Result<()> {
        owed.chunks(ORDER_VOIDS_MAX).try_for_each(|voids| {
            let voiding = self.moment.replica.voiding_order(occasion, voids);
            let Judged::Now(judgement) = self.judge(&voiding)? else { unreachable!("voids wait for nothing") };
            self.write(&voiding.order, judgement).map(drop)
        })
    }

    fn awaits_a_revocation(&self, parts: &[String]) -> Result<bool> {
        let Moment { replica, snapshot, budget, .. } = &self.moment;
        if !replica.may_be_revoking(snapshot) {
            return Ok(false);
        }
        budget.spend_any()?;
        Ok(!replica.revocation_orders_in(snapshot, parts.iter().map(String::as_str))?.is_empty())
    }

    pub(super) fn owed_whatever_the_order(&self, recalls: &State, parts: &[String]) -> Result<Vec<Void>> {
        let owed = self.owed(recalls, parts, &BTreeMap::new());
        if owed.is_empty() { self.owed_for_old_ends(recalls, parts) } else { Ok(owed) }
    }

    /// What these lanes are owed for the ends that go by dates: the voids of values that came before those, and word of the doubt.
    fn owed_for_old_ends(&self, recalls: &State, parts: &[String]) -> Result<Vec<Void>> {
        let (Moment { replica, snapshot, budget, .. }, mut owed) = (&self.moment, Vec::new());
        for part in parts {
            let lane = &self.lanes[part];
            owed.extend(recalls.doubts_owed(&lane.settled.state).into_iter().map(|void| (part.clone(), void)));
            owed.extend(
                replica.voids_of_early_values(snapshot, recalls, (part, lane.fullest()), || budget.spend_any())?,
            );
        }
        Ok(owed)
    }

    /// What these lanes, which have just been read, are owed for the recalls in `recalls`. The order gives them `fields`.
    fn owed(&self, recalls: &State, parts: &[String], fields: &BTreeMap<&str, Vec<&Fields>>) -> Vec<Void> {
        let owed = |part: &String| {
            let OpenLane { settled, widest, .. } = &self.lanes[part];
            let fields = fields.get(&**part).map_or(&[][..], Vec::as_slice);
            // The release is judged on the settled lane, so a void that is only deferred does not count as written.
            let mut owed = voids_owed(recalls, part, &settled.state, fields);
            if let Some(widest) = widest.as_ref().filter(|_| owed.is_empty()) {
                owed = voids_owed(recalls, part, &widest.state, fields);
                owed.retain(|(lane, _)| lane == part);
            }
            owed
        };
        let mut all = Vec::new();
        for void in parts.iter().flat_map(owed) {
            // Many parts may put the same recall back.
            if void.0 != RECALLS || !all.contains(&void) {
                all.push(void);
            }
        }
        all
    }
}
