//! Looking at struck values before a release, so that no part is released on a second load of a voided row.

use super::{Bench, Judged, OpenLane};
use crate::WaitingOrder;
use crate::plant::folded::Moment;
use crate::plant::voids::rests_on_its_own_strike;
use std::collections::BTreeSet;
use twinlaw_history::entry::Action;
use twinlaw_laws::{Judgement, State, Status};
use twinlaw_replica::Result;
use twinlaw_replica::recall::{Void, has_a_hold};

/// What the lanes of a release need first.
pub(super) enum ForStruckValues {
    Write(Vec<Void>),
    /// History that no tick can build on yet would change the steps.
    Wait(Judged),
    Nothing,
}

impl Bench<'_> {
    pub(super) fn for_struck_values(&self, waiting: &WaitingOrder, judgement: &Judgement) -> Result<ForStruckValues> {
        let (mut owed, mut unsettled, mut deferred) = (Vec::new(), BTreeSet::new(), BTreeSet::new());
        for part in &judgement.read {
            let lane @ OpenLane { settled, widest, .. } = &self.lanes[part];
            let steps = self.struck_steps(part, &settled.state)?;
            let widest = widest.as_ref().map(|it| self.struck_steps(part, &it.state)).transpose()?;
            match widest.filter(|widest| *widest != steps) {
                // What may never be read stops only a release, and only if it speaks against it.
                Some(widest)
                    if !lane.is_stuck
                        || (steps.is_empty() && has_a_hold(&widest) && judgement.answer.is_accepted()) =>
                {
                    unsettled.extend(&lane.unsettled);
                    deferred.extend(&lane.deferred);
                }
                _ => owed.extend(steps.into_iter().map(|step| (part.clone(), step))),
            }
        }
        if !owed.is_empty() {
            return Ok(ForStruckValues::Write(owed));
        }
        if !unsettled.is_empty() || !deferred.is_empty() {
            let (unsettled, deferred) = (Vec::from_iter(unsettled), Vec::from_iter(deferred));
            return Ok(ForStruckValues::Wait(Judged::Waits { unsettled, deferred }));
        }
        self.check_own_strikes(waiting, judgement).map(|()| ForStruckValues::Nothing)
    }

    fn struck_steps(&self, part: &str, state: &State) -> Result<Vec<Action>> {
        let Moment { replica, snapshot, budget, .. } = &self.moment;
        replica.steps_for_struck_values(snapshot, (part, state), || budget.spend_any())
    }

    /// Fails if an accepted order's own steps leave a part that it releases on values in question.
    fn check_own_strikes(&self, waiting: &WaitingOrder, judgement: &Judgement) -> Result<()> {
        let replica = self.moment.replica;
        for write in judgement.writes.iter().filter(|_| judgement.answer.is_accepted()) {
            let lane = &self.lanes[&write.part];
            let may_raise_a_question = |action: &Action| match action {
                Action::Void { .. } => true,
                Action::Revise { .. } | Action::Dispose { .. } | Action::Resolve { .. } | Action::Lift { .. } => {
                    lane.fullest().has_a_file_and_a_strike()
                }
                _ => false,
            };
            if write.submission.steps.iter().any(|step| may_raise_a_question(&step.action)) {
                let run = write.clone().into_run(replica.identity.id(), replica.nonce)?;
                for mut after in [&lane.settled].into_iter().chain(&lane.widest).cloned() {
                    after.add_own(&run, Some(&waiting.order));
                    if after.state.status() == Status::Released
                        && has_a_hold(&self.struck_steps(&write.part, &after.state)?)
                    {
                        return Err(rests_on_its_own_strike(&write.part));
                    }
                }
            }
        }
        Ok(())
    }
}
