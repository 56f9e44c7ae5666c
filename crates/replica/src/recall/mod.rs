//! Questions about many parts: which ones match a filter, and where they are used.
//!
//! Listings come from the *catalogue*, which has a row for each part. Imports never touch it. It follows the log
//! afterwards in two stages: a skim finds each run's part, writer, gauges, tags and fields, and a fold finds a lane's status.
//! A listing finishes the skim first, and folds whichever of its candidates are out of date. So how far the catalogue
//! has come changes the time of an answer and never its content.

pub mod archived;
pub mod awaited;
pub mod bookmark;
mod catalogue;
mod components;
mod counts;
pub mod layers;
mod leaving;
mod list;
mod listings;
pub mod old_ends;
mod owed;
pub mod row;
mod segment;
mod slow_clocks;
mod struck;
mod survey;
mod unwritten;
mod upkeep;
mod uses;
mod withdrawals;

pub(crate) use catalogue::Catalogue;
pub use components::Component;
pub use counts::{Count, Counts};
pub use list::{Filter, Listed, PartsPage};
pub(crate) use listings::Listings;
pub use owed::{Void, has_a_hold, voids_owed};
pub use slow_clocks::SlowClocks;
pub(crate) use struck::{DROPPED_NOTE, Marked};
pub use survey::{Survey, Surveyed};
pub use unwritten::Unwritten;
pub use upkeep::Upkeep;
pub use uses::{Use, Uses};
pub use withdrawals::may_have_backdated_stamps;

use crate::read::Reader;
use crate::read::Withheld;
use crate::{At, Replica, Result};
use std::collections::BTreeMap;
use std::sync::Arc;
use twinlaw_history::entry::Fields;
use twinlaw_history::{Hash, PlanId, Run};
use twinlaw_laws::State;
use twinlaw_store::{LogPosition, Snapshot};

/// The history at one frontier. It holds no lock, so a long question holds up no write.
pub struct Moment<'a> {
    pub replica: &'a Replica,
    /// It is at `end` or further.
    pub snapshot: Snapshot,
    pub end: LogPosition,
    /// A copy of a tablet's journal.
    pub unsealed: BTreeMap<String, Vec<Arc<Run>>>,
    /// They count as not held.
    pub withheld: Withheld,
    /// If the log no longer has the moment's own end, its frontier, at which each lane is then read.
    pub dropped: Option<Arc<At>>,
}

impl Replica {
    /// All that it holds now, with its history hash, and the feed's cursor for what follows.
    fn moment(&self) -> Result<(Moment<'_>, Hash, String)> {
        self.require_current()?;
        let mut reader = self.reader();
        let frontier = self.name_frontier(&mut reader)?;
        let changes = reader.cursor_at_end()?;
        Ok((reader.moment()?, frontier, changes))
    }

    /// The fields of a plan's lines. None if it cannot be read without a fetch, and then it may have any.
    pub fn line_fields(&self, plan: PlanId) -> Option<Arc<[Fields]>> {
        Some(twinlaw_archive::noting(|| self.plan(plan)).0.ok()??.line_fields().clone())
    }

    /// It has nothing of a tablet's journal.
    pub fn moment_of(&self, snapshot: Snapshot) -> Moment<'_> {
        Moment {
            dropped: None,
            replica: self,
            end: snapshot.position(),
            snapshot,
            unsealed: Default::default(),
            withheld: Default::default(),
        }
    }
}

impl<'a> Reader<'a> {
    fn moment(self) -> Result<Moment<'a>> {
        let unsealed = self.unsealed_parts(0).map(|part| Ok((part.to_owned(), self.unsealed_runs(part)?)));
        let (unsealed, snapshot) = (unsealed.collect::<Result<_>>()?, self.snapshot.clone());
        Ok(Moment {
            replica: self.replica,
            end: snapshot.position(),
            snapshot,
            unsealed,
            withheld: self.withheld()?,
            dropped: None,
        })
    }
}

impl Moment<'_> {
    /// Calls `show` with a part's state, unless it had no entry.
    pub fn state<T>(&self, part: &str, show: impl Fn(&State) -> T) -> Result<Option<T>> {
        if self.withheld.has(part)? {
            return Ok(None);
        }
        if let Some(at) = &self.dropped {
            return Ok(self.state_at(part, at)?.as_ref().map(show));
        }
        match self.folded_state(part, &show)? {
            Some(Ok(shown)) => Ok(Some(shown)),
            _ => self.loaded_state(part, show),
        }
    }

    /// From a plant's folded lane. If that has gone past this moment, it says where its last run is.
    fn folded_state<T>(&self, part: &str, show: impl Fn(&State) -> T) -> Result<Option<Result<T, LogPosition>>> {
        self.replica.with_latest(part, &self.snapshot, true, |latest| {
            if latest.last < self.end { Ok(show(latest.state)) } else { Err(latest.last) }
        })
    }

    /// The fold is outside the lane's lock, where it holds up no reader.
    pub fn loaded_state<T>(&self, part: &str, show: impl Fn(&State) -> T) -> Result<Option<T>> {
        let Moment { replica, snapshot, end, unsealed, .. } = self;
        let mut view = replica.with_passing_lane(part, snapshot, |lane| Ok(lane.all.prefix(lane.runs_before(*end))))?;
        unsealed.get(part).into_iter().flatten().for_each(|run| _ = view.add(run.clone()));
        Ok(Some(view.stored_state(replica)?).filter(|state| state.entries() > 0).map(show))
    }

    /// As [`Moment::state`], but it may be later. So a busy lane is never loaded again.
    pub fn state_or_later<T>(&self, part: &str, show: impl Fn(&State) -> T) -> Result<Option<T>> {
        match self.replica.with_latest(part, &self.snapshot, true, |latest| show(latest.state))? {
            None => self.loaded_state(part, show),
            shown => Ok(shown),
        }
    }
}
