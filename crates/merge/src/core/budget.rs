//! When a tablet looks at its disk budget, and which plants stand surety for what it would let go of.

use super::TabletCore;
use crate::tablet::budget::{Draft, LOOKS_IN_A_BUDGET, Look, Obstacle};
use serde::Serialize;
use std::sync::Arc;
use twinlaw_exchange::{Class, Thing, WorkList};
use twinlaw_history::Hash;
use twinlaw_replica::{Machine, Result};

/// After a failure, it waits this long, and twice as long after each further one.
const RETRY_MS: u64 = 1_000;
const DOUBLINGS_MAX: u32 = 9;
/// After a look it waits this many times as long as that took, since a look may read the whole log.
const REST_FACTOR: u64 = 4;

#[derive(Debug, Clone, Serialize)]
pub struct BudgetStatus {
    pub budget_bytes: u64,
    pub used_bytes: u64,
    /// Why the tablet is over its budget, if it is.
    pub over: Option<String>,
}

#[derive(Default)]
pub(super) struct Budget {
    /// What has been assured since the last look began.
    pub assured: Vec<Thing>,
    /// The log's end and the work list at that time. None if a look is due whatever they are.
    looked: Option<(u64, Arc<WorkList>)>,
    /// The suffixes on the shelf at that time. Each keeps its lanes from going.
    shelved: Vec<Hash>,
    /// The budget that the last look went by.
    fitted_bytes: Option<u64>,
    has_asked: bool,
    is_in_job: bool,
    /// It waits for the syncs that are under way.
    draft: Option<Box<Draft>>,
    obstacle: Option<Obstacle>,
    failures: u32,
    rested_ms: u64,
}

impl TabletCore {
    /// Its `used_bytes` is still to be filled in, and its `over` holds only if that is over the budget.
    pub fn budget_status(&self) -> BudgetStatus {
        let why = self.budget.obstacle.as_ref().map_or("it is about to free room".to_owned(), Obstacle::to_string);
        BudgetStatus { budget_bytes: self.budget_bytes, used_bytes: 0, over: Some(why) }
    }

    pub(super) fn advance_budget(&mut self) {
        if self.budget.is_in_job {
            return;
        }
        if let Some(draft) = self.budget.draft.take_if(|_| self.exchange.fall_silent()) {
            self.budget.is_in_job = true;
            self.job(Class::Commit, |replica| replica.go_on_in(*draft), TabletCore::on_room_freed);
            return self.take_from_exchange();
        }
        let (budget_bytes, began_ms) = (self.budget_bytes, self.now.steady_ms);
        let (budget, end, list) =
            (&mut self.budget, self.replica.store().snapshot().position().0, self.replica.work_list());
        let step_bytes = budget.fitted_bytes.unwrap_or(budget_bytes) / LOOKS_IN_A_BUDGET;
        let is_same = |(at, of): &(u64, _)| end < at + step_bytes && Arc::ptr_eq(of, &list);
        let shelf = self.replica.store().shelf();
        let has_shrunk = budget.obstacle.is_some() && !budget.shelved.iter().all(|id| shelf.contains(*id));
        let has_news = !budget.looked.as_ref().is_some_and(is_same) || !budget.assured.is_empty() || has_shrunk;
        if has_news && budget.draft.is_none() && began_ms >= budget.rested_ms {
            (budget.looked, budget.is_in_job) = (Some((end, list)), true);
            budget.shelved = shelf.list().iter().map(|it| it.id).collect();
            let (assured, is_first) = (std::mem::take(&mut budget.assured), !budget.has_asked);
            let look = move |replica: &crate::Tablet| replica.look_at_budget(budget_bytes, &assured, is_first);
            self.job(Class::Upkeep, look, move |core, look| core.on_looked(look, began_ms));
        }
    }

    fn on_looked(&mut self, look: Result<Look>, began_ms: u64) {
        self.budget.is_in_job = false;
        let Ok(Look { budget_bytes, things, draft }) = look.inspect_err(|error| self.on_budget_failed(error)) else {
            return;
        };
        self.budget.fitted_bytes = Some(budget_bytes);
        if let Some(things) = things {
            self.budget.has_asked = !things.is_empty();
            self.exchange.seek_assurance(things);
        }
        match draft.transpose() {
            Ok(draft) => (self.budget.draft, self.budget.obstacle) = (draft, None),
            Err(obstacle) => {
                self.budget.looked.take_if(|_| obstacle == Obstacle::LastShift);
                self.budget.obstacle = Some(obstacle);
                self.budget.rested_ms = self.now.steady_ms + REST_FACTOR * (self.now.steady_ms - began_ms);
            }
        }
    }

    fn on_room_freed(&mut self, freed: Result<()>) {
        self.budget = Budget { failures: if freed.is_ok() { 0 } else { self.budget.failures }, ..Budget::default() };
        self.exchange.seek_assurance(Vec::new());
        self.exchange.speak_again();
        match freed {
            Ok(()) => tracing::info!("let go of old history, to stay within the disk budget"),
            Err(error) => self.on_budget_failed(&error),
        }
    }

    fn on_budget_failed(&mut self, error: &twinlaw_replica::Error) {
        tracing::warn!(%error, "could not free room on the disk");
        let budget = &mut self.budget;
        budget.rested_ms = self.now.steady_ms + (RETRY_MS << budget.failures.min(DOUBLINGS_MAX));
        (budget.looked, budget.has_asked, budget.failures) = (None, false, budget.failures + 1);
        budget.obstacle = Some(Obstacle::Failed(error.to_string()));
    }
}
