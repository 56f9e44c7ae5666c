//! The little that a tablet must know of a lane to add most patches to it: its heads, and what its orders put in force.
//!
//! The lane's patches are left out, so a brief stays small however much has been measured, and a tablet can work on any
//! number of busy parts in turn.

use super::arrivals::Arrivals;
use crate::Tablet;
use foldhash::HashSet;
use foldhash::fast::FixedState;
use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::Arc;
use twinlaw_history::entry::Law;
use twinlaw_history::{Basis, LaneRun, Nonce, Position, Run};
use twinlaw_laws::{Round, State};
use twinlaw_replica::Result;
use twinlaw_replica::replica::{Cached, load_in_batches};
use twinlaw_store::{LogPosition, RunPlace, Snapshot};

/// The brief of a lane with fewer entries is made again in about the time that saving a patch takes.
const SHORT_ENTRIES: u64 = 2_000;

#[derive(Default)]
pub(crate) struct Brief {
    /// It covers all of the lane's runs that are before this position.
    through: LogPosition,
    /// Each with a hash of its run's writer and header.
    heads: BTreeMap<Position, u64>,
    /// The last run that brought an entry.
    pub last: Option<RunPlace>,
    /// The orders are folded into it, and the patches only counted.
    pub state: State,
    /// Where each of its [turning points](State::turning_points) first is in the log.
    pub arrivals: Arc<Arrivals>,
    /// The greatest of any run.
    pub round: Round,
    /// The nonces of this tablet's own runs, from any of its lives.
    own_nonces: HashSet<Nonce>,
}

impl Brief {
    pub fn heads(&self) -> Basis {
        self.heads.keys().copied().collect()
    }

    pub fn has_own_run(&self, nonce: &Nonce) -> bool {
        self.own_nonces.contains(nonce)
    }

    fn refresh(&mut self, replica: &Tablet, part: &str, snapshot: &Snapshot) -> Result<()> {
        if self.through > LogPosition::default() && snapshot.has_dropped(self.through) {
            *self = Brief::default();
        }
        if self.through < snapshot.position() {
            let places = snapshot.lane(part, self.through)?;
            load_in_batches(snapshot, part, &places, |place, run| self.add(replica, snapshot, place, run))?;
            self.through = snapshot.position();
        }
        Ok(())
    }

    fn add(&mut self, replica: &Tablet, snapshot: &Snapshot, place: RunPlace, run: Arc<Run>) -> Result<()> {
        let header = FixedState::default().hash_one((run.writer(), run.header_bytes()));
        // A copy or a twin of the run would have taken its parents off the heads.
        if !run.parents().iter().any(|parent| self.heads.contains_key(parent)) {
            if snapshot.find(run.part(), run.last())?.is_some_and(|first| first < place) {
                return Ok(());
            }
            // A restored writer's run may go on from where its twin ended.
            let span = Position { height: run.first_height(), id: Default::default() }..run.last();
            let twins =
                self.heads.range(span).filter(|(head, it)| **it == header && run.count_through(**head).is_some());
            for head in Vec::from_iter(twins.map(|(head, _)| *head)) {
                self.heads.remove(&head);
            }
        }
        run.parents().iter().for_each(|parent| _ = self.heads.remove(parent));
        self.heads.insert(run.last(), header);
        self.last = Some(place);
        self.own_nonces.extend((run.writer() == replica.identity.id()).then(|| run.header().nonce));
        if run.summary().law == Law::Merge {
            self.round = self.round.max(Round::of(&run.header().seen));
            self.state.pass_over(run.count().into());
            return Ok(());
        }
        replica.fold(&mut self.state, &LaneRun { run: run.clone(), held: 0, parents: Box::default() })?;
        for point in self.state.turning_points(&run) {
            Arc::make_mut(&mut self.arrivals).add(point, place.position, run.last().id);
        }
        Ok(())
    }
}

impl Cached for Brief {
    fn size_bytes(&self) -> usize {
        self.state.size_bytes() + self.heads.len() * 96 + self.own_nonces.capacity() * 9 + self.arrivals.size_bytes()
    }

    fn is_short(&self, _: usize) -> bool {
        self.state.entries() < SHORT_ENTRIES
    }
}

impl Tablet {
    /// Calls `work` on a lane's brief as of `snapshot`. Callers hold the journal's lock, so no brief is further.
    pub(crate) fn with_brief<T>(
        &self,
        part: &str,
        snapshot: &Snapshot,
        work: impl FnOnce(&Brief) -> Result<T>,
    ) -> Result<T> {
        self.state().briefs.with(part, &self.state().briefs.handle(part), |brief| {
            brief.refresh(self, part, snapshot).inspect_err(|_| *brief = Brief::default())?;
            work(brief)
        })
    }
}
