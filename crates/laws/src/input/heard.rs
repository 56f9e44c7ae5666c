//! When a tablet heard of the orders that part old values from new ones.
//!
//! A receipt's time is from a plant's clock, which may be slow. But an order was given before a tablet held it, so a value
//! that is dated after that, by the tablet's own clock, follows the order.

use crate::state::end_mark;
use crate::{State, order_of};
use std::sync::Arc;
use twinlaw_history::entry::{Action, Outcome, Time, Voided, effect_id};
use twinlaw_history::{EffectId, Run};

/// Gives the time at which the tablet first held one of a lane's [turning points](State::turning_points).
#[derive(Clone)]
pub struct Heard(Arc<dyn Fn(&EffectId) -> Time + Send + Sync>);

impl Heard {
    pub fn new(when: impl Fn(&EffectId) -> Time + Send + Sync + 'static) -> Heard {
        Heard(Arc::new(when))
    }

    pub fn of(&self, turning_point: &EffectId) -> Time {
        (self.0)(turning_point)
    }
}

impl std::fmt::Debug for Heard {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Heard")
    }
}

impl State {
    /// The ids by which a value can say that it follows something in `run`, which has just been folded: a rework, the end
    /// of a release or of a recall, or a void of a gauge.
    pub fn turning_points(&self, run: &Run) -> Vec<EffectId> {
        let accepted = order_of(run).filter(|(_, receipt)| receipt.rejection.is_none());
        let Some((submission, receipt)) = accepted else { return Vec::new() };
        let (order, mut ids) = (submission.order_id(run.part()), Vec::new());
        for ((index, step), outcome) in submission.indexed_steps().zip(&receipt.outcomes) {
            match (&step.action, outcome) {
                (Action::Void { what: Voided::Gauge(gauge), .. }, _) => {
                    ids.extend(self.decisions.voided_gauges.get(gauge).into_iter().flat_map(|voids| voids.marks()));
                }
                (Action::Void { what: Voided::Recalled { recall, end: Some(_), .. }, .. }, _) => ids.push(*recall),
                (_, Outcome::RecallEnded { recalls }) => {
                    ids.extend(recalls.iter().copied().chain([end_mark(effect_id(&order, index), receipt.at)]));
                }
                (Action::Dispose { verdict, .. }, Outcome::Disposed { ends, .. }) if verdict.is_rework() => {
                    ids.extend(ends.iter().copied().chain([effect_id(&order, index)]));
                }
                (_, Outcome::Revised { ends, .. } | Outcome::Moved { ends, .. }) => ids.extend(ends),
                _ => {}
            }
        }
        ids
    }
}
