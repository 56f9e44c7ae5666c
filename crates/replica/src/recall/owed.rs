//! The steps that plants owe a lane: a recall's voids, a lot's hold, and a hold for struck values. Only a plant writes them.

use super::Moment;
use crate::Result;
use twinlaw_history::entry::{Action, Fields};
use twinlaw_laws::State;

/// A step that a part is owed.
pub type Void = (String, Action);

/// The voids that a part, whose state is `lane`, and the lane of the recalls owe each other. An order is about to give the part `fields`.
pub fn voids_owed(recalls: &State, part: &str, lane: &State, fields: &[&Fields]) -> Vec<Void> {
    recalls.steps_owed_before(part, lane, fields).into_iter().map(|(to, void)| (to.to_owned(), void)).collect()
}

pub fn has_a_hold(steps: &[Action]) -> bool {
    steps.iter().any(|step| matches!(step, Action::Hold { .. }))
}

impl Moment<'_> {
    pub fn struck_steps(&self, part: &str, state: &State) -> Result<Vec<Action>> {
        self.replica.steps_for_struck_values(&self.snapshot, (part, state), || Ok(()))
    }

    /// What plants would write in a part's own lane for `recalls`, if an order gave it `fields`.
    pub fn steps_owed(&self, recalls: &State, part: &str, lane: &State, fields: &[&Fields]) -> Result<Vec<Action>> {
        let mut owed = voids_owed(recalls, part, lane, fields);
        owed.extend(self.replica.voids_of_early_values(&self.snapshot, recalls, (part, lane), || Ok(()))?);
        Ok(owed.into_iter().filter(|(lane, _)| lane == part).map(|(_, step)| step).collect())
    }
}
