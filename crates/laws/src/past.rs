//! Reading one lane at earlier bases, again and again, without folding it from the start each time.

use crate::ancestry::{Stretch, advance, gained};
use crate::{MissingPlan, Plans, State};
use std::collections::BTreeSet;
use twinlaw_history::entry::Law;
use twinlaw_history::{Basis, Lane, PlanId, Position, Within};

/// It stays up to this many orders behind the last basis that was read, since readers do not come in order.
const ORDERS_BEHIND_MAX: usize = 64;

/// A state that trails a lane's readers. A read at a later basis costs only the entries between the two.
#[derive(Debug, Clone, Default)]
pub struct Past {
    heads: BTreeSet<Position>,
    state: State,
}

/// The way from a [`Past`] to a basis. It needs no lane, so it can be gone without holding one's lock.
pub struct Way {
    from: Past,
    stretches: Vec<Stretch>,
}

impl Past {
    /// It starts afresh if it is not under `basis`. `None` if the lane does not hold the basis, or if that names a
    /// submission, whose receipts only [`Lane::at`] finds.
    pub fn way_to(&self, lane: &Lane, basis: &Basis) -> Option<Way> {
        let is_plain = |Within { run, count }| count > 1 || lane.runs()[run].run.summary().key.is_none();
        basis.positions().iter().try_for_each(|top| lane.find(*top).filter(|it| is_plain(*it)).map(drop))?;
        [self.clone(), Past::default()].into_iter().find_map(|mut from| {
            let stretches = gained(lane, basis, &from.heads.iter().copied().collect())?;
            if from.heads.is_empty() {
                from.state.reserve(lane.runs());
            }
            Some(Way { from, stretches })
        })
    }

    pub fn size_bytes(&self) -> usize {
        if self.heads.is_empty() { 0 } else { self.state.size_bytes() }
    }

    fn fold(&mut self, stretches: &[Stretch], plans: &impl Plans) -> Result<(), MissingPlan> {
        stretches.iter().try_for_each(|stretch| {
            advance(&mut self.heads, stretch);
            self.state.fold(&stretch.0, stretch.1.clone(), plans)
        })
    }
}

impl Way {
    /// How many entries it must fold.
    pub fn entries(&self) -> u64 {
        self.stretches.iter().map(|(_, range)| u64::from(range.end - range.start)).sum()
    }

    /// The plans that it needs. One may come more than once.
    pub fn plans(&self) -> impl Iterator<Item = PlanId> {
        self.stretches.iter().flat_map(|(run, _)| run.summary().plans.iter().copied())
    }

    /// The state at the basis and its heads, and what to keep for the next read.
    pub fn go(self, plans: &impl Plans) -> Result<(State, Basis, Past), MissingPlan> {
        let Way { from: mut kept, stretches } = self;
        // Only orders are left to the clone: a patch would make it copy every measurement.
        let last = stretches.iter().rev().take(ORDERS_BEHIND_MAX);
        let orders = last.take_while(|(run, _)| run.summary().law == Law::Ordered).count();
        let (before, after) = stretches.split_at(stretches.len() - orders);
        kept.fold(before, plans)?;
        kept.state.assessment();
        let mut there = kept.clone();
        there.fold(after, plans)?;
        Ok((there.state, there.heads.into_iter().collect(), kept))
    }
}
