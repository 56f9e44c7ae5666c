//! All that an order is judged on: a lane's folded state and its heads, without its runs.

use crate::Plant;
use std::collections::BTreeMap;
use twinlaw_history::entry::Law;
use twinlaw_history::{Basis, LaneRun, PlanId, Position, Run};
use twinlaw_laws::{Order, State};
use twinlaw_replica::Result;

/// A clone costs its heads and a few reference counts.
#[derive(Clone, Default)]
pub(super) struct Standing {
    pub state: State,
    /// With whether each is a join.
    heads: BTreeMap<Position, bool>,
}

pub(super) fn is_tablets(run: &Run) -> bool {
    run.law() == Law::Merge
}

impl Standing {
    pub fn heads(&self) -> Basis {
        self.heads.keys().copied().collect()
    }

    pub fn forget_heads(&mut self) {
        self.heads.clear();
    }

    pub fn head_count(&self) -> usize {
        self.heads.len()
    }

    pub fn heads_but_joins(&self) -> usize {
        self.heads.values().filter(|is_join| !**is_join).count()
    }

    /// Adds a run after its ancestors. It must have an entry that is not held.
    pub fn add(&mut self, replica: &Plant, new: &LaneRun) -> Result<()> {
        replica.fold(&mut self.state, new)?;
        // A twin may have ended among the entries that it shares.
        new.run.entries().take(new.held as usize).for_each(|(position, _)| _ = self.heads.remove(&position));
        self.advance(&new.run);
        Ok(())
    }

    /// Adds a run of the tick that is being made, whose plans the store may not have yet.
    pub fn add_own(&mut self, run: &Run, order: Option<&Order>) {
        let folded = self.state.fold(run, 0..run.count(), &|id: &PlanId| order?.plan(id));
        folded.expect("an order brings the plans that it cites");
        self.advance(run);
    }

    fn advance(&mut self, run: &Run) {
        run.parents().iter().for_each(|parent| _ = self.heads.remove(parent));
        let is_join = !is_tablets(run) && !run.is_order();
        self.heads.insert(run.last(), is_join);
    }
}
