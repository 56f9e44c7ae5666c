//! The ordered law. `steps` decides one step, `judge` a new order, `rejudge` a stored one, and `rehearse` a dry run.

mod answer;
mod cycle;
mod judge;
mod kept;
mod meaning;
mod objections;
mod rehearse;
mod rejudge;
mod steps;
mod turn;

pub use answer::{Answer, explain};
pub use judge::{JudgeError, Judgement, LaneWrite, Lanes, Sitting, judge, judge_by};
pub use rehearse::{Rehearsal, rehearse};
pub use rejudge::{Archive, Check, Rejudge};
pub use turn::{Turn, turn_of};

use crate::State;
use crate::state::Effect;
use std::collections::VecDeque;

/// One lane while an order is judged. Effects are applied only when a later step reads the lane, so an order of one
/// step never changes a state.
struct Progress {
    state: State,
    /// Each with its step's index, ascending.
    effects: VecDeque<(u32, Effect)>,
}

impl Progress {
    /// The state of the lane of `part` as the step at `index` finds it.
    fn before(&mut self, part: &str, index: u32) -> State {
        while let Some((_, effect)) = self.effects.pop_front_if(|(earlier, _)| *earlier < index) {
            // Worked out while it is still shared with the caller's state, so that the next order finds it there.
            if effect.bears_on_evidence() && self.state.evidence.is_folded() {
                self.state.assessment();
            }
            self.state.apply(part, &effect);
        }
        self.state.clone()
    }
}
