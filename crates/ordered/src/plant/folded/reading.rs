//! Answering readers from the scheduler's folded lanes. Busy lanes fit in memory only in that form.
//!
//! A reader wants every run, and does not know which are still spreading. In a lane that the scheduler uses, it leaves
//! each new tablet's run pending. In any other it *presumes* them settled, which saves folding them twice.
//!
//! The scheduler also folds runs that are not yet durable. A reader's answer from such a lane counts only once they are.

use super::recent::ENTRIES_LEAST;
use super::{FoldedLane, Moment, Unsettled};
use crate::Plant;
use twinlaw_replica::replica::{BUSY_RUNS, Handle};
use twinlaw_replica::{Latest, Result};
use twinlaw_store::{Appended, LogPosition, Snapshot};

impl FoldedLane {
    /// Makes it the scheduler's. It starts again if a run that a reader presumed settled may not be.
    pub(super) fn schedule(&mut self, unsettled: &Unsettled) {
        if !self.is_scheduled && self.last_tablets.is_some_and(|last| unsettled.starts_by(last)) {
            *self = FoldedLane::default();
        }
        self.is_scheduled = true;
    }

    fn entries(&self) -> u64 {
        self.whole.as_ref().unwrap_or(&self.settled).state.entries()
    }

    /// What must become durable before its runs may be shown.
    fn awaited(&self) -> Option<Appended> {
        Some(self.appended.as_ref()?.through(self.last?)).filter(|it| !it.is_durable() && !it.is_undone())
    }

    fn latest(&mut self, part: &str, replica: &Plant, snapshot: &Snapshot) -> Result<Option<Latest<'_>>> {
        if self.through < snapshot.position() || !self.unread.is_empty() || self.is_undone() {
            let unsettled = self.is_scheduled.then_some(LogPosition(0)..LogPosition(u64::MAX));
            let moment = Moment {
                replica,
                snapshot: snapshot.clone(),
                unsettled: Unsettled::new(unsettled.as_slice()),
                budget: Default::default(),
                skips_patches: false,
            };
            self.load(part, &moment).inspect_err(|_| *self = FoldedLane::default())?;
        }
        self.recent.want();
        let whole = self.whole.as_ref().unwrap_or(&self.settled);
        Ok(self.last.map(|last| Latest {
            state: &whole.state,
            heads: whole.heads(),
            recent: &self.recent.states,
            last,
        }))
    }
}

impl Plant {
    /// As [`Overlay::with_latest`](twinlaw_replica::Overlay::with_latest).
    pub(in crate::plant) fn with_folded<T>(
        &self,
        part: &str,
        snapshot: &Snapshot,
        passing: bool,
        show: impl FnOnce(Latest<'_>) -> T,
    ) -> Result<Option<T>> {
        let handle = match self.state().folded.peek(part) {
            Some(handle) => handle,
            None if snapshot.lane(part, LogPosition::default())?.len() < BUSY_RUNS => return Ok(None),
            None if passing => Handle::default(),
            None => self.state().folded.handle(part),
        };
        let (shown, awaited) = self.state().folded.with(part, &handle, |lane| match lane.awaited() {
            // To read the rest could take it to runs that are being undone.
            Some(_) if lane.entries() < ENTRIES_LEAST || !lane.unread.is_empty() => Result::<_>::Ok((None, None)),
            awaited => Ok((lane.latest(part, self, snapshot)?.map(show), awaited)),
        })?;
        Ok(shown.filter(|_| awaited.is_none_or(|awaited| self.store().is_durable_soon(&awaited))))
    }
}
