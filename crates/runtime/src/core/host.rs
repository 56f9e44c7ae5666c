//! The replica, as the exchange sees it.

use crate::{IncomingLanes, Replica, Roles, Tablet};
use bytes::Bytes;
use std::sync::Arc;
use twinlaw_exchange::{
    Admit, Answer, Commit, Deferral, Given, Incoming, Introduced, Kept, LaneRequest, Problem, Step, WorkList,
};
use twinlaw_history::{ChainFrontier, EntryId, Hash, Identity, Position, Witness, WriterId};
use twinlaw_replica::replica::Windows;
use twinlaw_store::{Disk, RunPlace, Snapshot, Spool, Store, Verified};

pub(super) struct Host(pub Arc<Replica>);

impl Host {
    /// None at a plant, which follows everything, has no journal, and has the pack of each run.
    fn tablet(&self) -> Option<&Tablet> {
        self.0.tablet()
    }
}

/// Some work in steps, with the replica that it is done at.
struct At<T>(Arc<Replica>, T);

impl Answer for At<Windows> {
    fn touch(&mut self) -> Result<(), Deferral> {
        self.1.touch(&self.0).map_err(Deferral::from)
    }

    fn step(&mut self) -> Result<Step, Deferral> {
        self.1.step(&self.0).map_err(Deferral::from)
    }
}

impl Incoming for At<IncomingLanes> {
    fn kept(&self) -> &[Kept] {
        self.1.kept()
    }

    fn take(&mut self, chunks: &[Bytes]) -> Result<(), Problem> {
        self.1.take(&self.0, chunks).map_err(|error| Problem::of_store(&error))
    }

    fn admit(&mut self) -> Result<Option<(Hash, u64)>, Problem> {
        let Some(suffix) = self.1.finish(&self.0).map_err(|error| Problem::of_store(&error))? else { return Ok(None) };
        let id = suffix.id();
        let admission = self.0.admit(&[Arc::new(suffix)]).map_err(|error| Problem::Deferred(error.into()))?;
        match &admission.outcomes[0] {
            Admit::Admitted { new_entries, .. } => Ok(Some((id, *new_entries))),
            Admit::Known => Ok(Some((id, 0))),
            Admit::Deferred(missing) => Err(Problem::missing(missing)),
            Admit::Refused(refusal) => Err(Problem::Refused(refusal.to_string())),
        }
    }

    fn forget(&self, is_level: bool) {
        self.1.forget(is_level);
    }
}

impl twinlaw_exchange::Host for Host {
    fn identity(&self) -> &Identity {
        self.0.identity()
    }

    fn store(&self) -> &Store {
        self.0.store()
    }

    fn disk(&self) -> Arc<dyn Disk> {
        self.0.disk.clone()
    }

    fn archive(&self) -> Option<&twinlaw_archive::Archive> {
        self.0.archive()
    }

    fn keep_photos(&self, photos: Vec<(twinlaw_history::PhotoId, Bytes)>) -> Result<(), Deferral> {
        Ok(self.0.keep_photos(photos)?)
    }

    fn touch_lanes(&self, snapshot: &Snapshot, parts: &[&str]) -> Result<(), Deferral> {
        Ok(self.0.touch_lanes(snapshot, parts.iter().copied())?)
    }

    fn is_ready(&self) -> bool {
        self.0.is_ready()
    }

    fn work_list(&self) -> Arc<WorkList> {
        self.tablet().map_or_else(|| self.0.work_list(), Tablet::followed)
    }

    fn has_list_grown(&self) -> bool {
        self.tablet().is_some_and(|tablet| tablet.joined().is_some())
    }

    fn list_before_growth(&self) -> Option<WorkList> {
        self.tablet()?.list_before_growth()
    }

    fn on_list_fetched(&self, list: &Arc<WorkList>) -> bool {
        self.tablet().is_some_and(|tablet| tablet.on_list_fetched(list))
    }

    fn on_served_by_plant(&self, lanes: &Arc<WorkList>) -> bool {
        self.tablet().is_some_and(|tablet| tablet.on_served_by_plant(lanes))
    }

    fn on_rest_fetched(&self, list: &Arc<WorkList>, rest: &WorkList) -> bool {
        self.tablet().is_some_and(|tablet| tablet.on_rest_fetched(list, rest))
    }

    fn past(&self) -> Option<twinlaw_exchange::Past> {
        self.tablet()?.past()
    }

    fn on_past_regained(&self, wall_ms: i64) -> Result<bool, Deferral> {
        Ok(self.tablet().map_or(Ok(false), |tablet| tablet.withdraw_flags_of_regained_loads(wall_ms))?)
    }

    fn bears_on_loads(&self, run: &twinlaw_history::Run) -> bool {
        twinlaw_merge::bears_on_loads(run)
    }

    fn may_withhold(&self) -> bool {
        match *self.0.work_list() {
            WorkList::All => self.tablet().is_some_and(|tablet| !tablet.is_known_to_have_all_packs()),
            WorkList::Parts(_) => self.0.store().snapshot().succeeded_at().is_some(),
        }
    }

    fn require_all_shown(&self) -> Result<(), Deferral> {
        let Some(tablet) = self.tablet() else { return Ok(()) };
        // A part that has joined a list during the sync may still wait.
        Ok(if *self.0.work_list() == WorkList::All { tablet.require_all_shown() } else { tablet.require_none_gone() }?)
    }

    fn save_list_fetched(&self) {
        self.tablet().inspect(|tablet| tablet.save_joined());
    }

    fn wanted(&self, snapshot: &Snapshot, lane: &LaneRequest) -> Result<Vec<RunPlace>, Deferral> {
        self.0.wanted(snapshot, lane).map_err(Deferral::from)
    }

    fn with_chains(&self, visit: &mut dyn FnMut(&mut ChainFrontier)) {
        self.0.with_chains(visit);
    }

    fn take_commits(&self) -> (Vec<Commit>, Snapshot) {
        self.0.take_commits()
    }

    fn is_syncing(&self, spool: &Spool) -> bool {
        self.0.is_syncing(spool)
    }

    fn admit(&self, suffixes: &[Arc<Verified>]) -> Result<Vec<Admit>, Deferral> {
        Ok(self.0.admit(suffixes)?.outcomes)
    }

    fn require_room_for_handed(&self, suffix: &Verified) -> Result<(), Deferral> {
        Ok(self.0.require_room_for_handed(suffix)?)
    }

    fn excerpt(
        &self,
        snapshot: &Snapshot,
        lanes: &[LaneRequest],
        introduced: &mut Introduced,
    ) -> Result<(Spool, Vec<String>), Deferral> {
        self.tablet().map_or(Ok(()), |tablet| tablet.end_open_shift(snapshot))?;
        let excerpt = self.0.causes(snapshot, lanes, introduced)?;
        Ok((excerpt.spool, excerpt.unproven))
    }

    fn answer(
        &self,
        snapshot: Snapshot,
        lanes: Vec<LaneRequest>,
        kept: Vec<Kept>,
        rest: Vec<twinlaw_history::compact::Proven>,
    ) -> Result<Option<Box<dyn Answer>>, Deferral> {
        self.0.require_no_doubt_of(&snapshot, lanes.iter().map(|lane| lane.part.as_str()))?;
        self.tablet().map_or(Ok(()), |tablet| tablet.end_open_shift(&snapshot))?;
        Ok(Windows::new(snapshot, lanes, kept, rest)?.map(|answer| Box::new(At(self.0.clone(), answer)) as _))
    }

    fn prepare_lane(&self, part: &str, with_end: bool) -> Result<(), Deferral> {
        self.0.prepare_lane(part, with_end).map_err(Deferral::from)
    }

    fn incoming(&self, peer: WriterId, digest: u64) -> Box<dyn Incoming> {
        Box::new(At(self.0.clone(), IncomingLanes::new(&self.0, peer, digest)))
    }

    fn locator(&self, part: &str) -> Result<Vec<Position>, Deferral> {
        self.0.locator(part).map_err(Deferral::from)
    }

    fn loose_heads(&self, earlier: &Snapshot) -> Result<Vec<(String, Vec<Position>)>, Deferral> {
        let Some(tablet) = self.tablet() else { return Ok(Vec::new()) };
        let lanes = tablet.loose_heads_since(earlier)?;
        Ok(lanes.into_iter().map(|(part, heads)| (part, heads.positions().to_vec())).collect())
    }

    fn is_seal_pressing(&self) -> bool {
        self.tablet().is_some_and(Tablet::is_seal_pressing)
    }

    fn needs_seal(&self) -> bool {
        self.tablet().is_some_and(Tablet::needs_seal)
    }

    fn seal(&self, witnesses: Vec<Witness>) -> Result<(), Deferral> {
        self.0
            .tablet_or("a plant seals its ticks as it commits them")?
            .seal(witnesses)
            .map_err(Deferral::from)
            .map(drop)
    }

    fn set_connected(&self, connected: bool) {
        self.tablet().inspect(|tablet| tablet.set_connected(connected));
    }

    fn set_memo(&self, key: &[u8], value: &[u8]) -> Result<(), Deferral> {
        self.0.set_memo(key, value).map_err(Deferral::from)
    }

    fn date_orders(&self, orders: &[(EntryId, Given)]) -> Result<(), Deferral> {
        self.0.tablet_or("only a tablet is told the ages of orders")?.date_orders(orders).map_err(Deferral::from)
    }

    fn note(&self, key: &str) -> Option<Bytes> {
        self.0.note(key)
    }

    fn set_note(&self, key: &str, value: &[u8]) -> Result<(), Deferral> {
        self.0.set_note(key, Some(value)).map_err(Deferral::from)
    }
}
