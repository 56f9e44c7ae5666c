//! Writing the holds for struck values at the parts that the catalogue has marked.

use crate::plant::voids::ORDER_VOIDS_MAX;
use std::collections::VecDeque;
use twinlaw_replica::Code;
use twinlaw_replica::recall::{Moment, Void};

/// One step looks at this many lanes, some tens of milliseconds.
const STEP_LANES: usize = 256;

/// A plant's way through the marked parts. A part stays until it is seen to be owed nothing, whichever plant wrote its steps.
#[derive(Default)]
pub(super) struct StruckSweep {
    waiting: VecDeque<String>,
}

impl StruckSweep {
    pub fn is_done(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Some steps that are owed, and whether another call has work to do at once. A part that stays goes to the back.
    pub fn step(&mut self, moment: &Moment<'_>) -> (Vec<Void>, bool) {
        let mut marked = moment.replica.take_marked_parts();
        if !marked.is_empty() {
            let since = moment.struck_since();
            marked.retain(|_, last| *last >= since.0);
            self.waiting.retain(|part| !marked.contains_key(part));
            marked.into_keys().rev().for_each(|part| self.waiting.push_front(part));
        }
        let (mut owed, mut kept, mut has_passed_any) = (Vec::new(), Vec::new(), false);
        for _ in 0..STEP_LANES {
            let Some(part) = self.waiting.pop_front_if(|_| owed.len() < ORDER_VOIDS_MAX) else { break };
            match moment.owed_for_struck_values(&part) {
                Ok(steps) if steps.is_empty() => {
                    has_passed_any = true;
                    continue;
                }
                Ok(steps) => owed.extend(steps),
                Err(error) if error.kind() == Code::ArchiveStalled || error.unfetched().is_some() => {}
                Err(error) => {
                    tracing::warn!(%error, part, "cannot look at this part's struck values, and will try again")
                }
            }
            kept.push(part);
        }
        self.waiting.extend(kept);
        (owed, has_passed_any && !self.is_done())
    }
}
