//! A plant's own state, and how its replica sees that.

use super::{FoldedLane, Revoking};
use crate::eras::{Recent, Touched, leap_if_asked};
use parking_lot::Mutex;
use ref_cast::{RefCastCustom, ref_cast_custom};
use std::ops::{Deref, Range};
use std::sync::Arc;
use twinlaw_exchange::{Commit, WorkList};
use twinlaw_history::{Identity, Role};
use twinlaw_replica::replica::LaneCache;
use twinlaw_replica::{InRole, Latest, Opening, Options, Overlay, Replica, Result};
use twinlaw_store::{Disk, LogPosition, Share, Snapshot, Verified};

/// The scheduler has this many times [`Options::cache_bytes`] for its folded lanes.
const FOLDED_CACHE_FACTOR: usize = 9;

/// A plant's replica. A plant holds every lane, judges orders, and commits them in ticks.
#[derive(RefCastCustom)]
#[repr(transparent)]
pub struct Plant(Replica);

/// What a plant has and a tablet does not.
pub(crate) struct PlantState {
    pub folded: LaneCache<FoldedLane>,
    pub recent: Mutex<Recent>,
    pub touched: Touched,
    /// Why this start did not make the leap that the last life asked for.
    pub leap_failure: Option<String>,
    revoking: Revoking,
}

impl Plant {
    /// Opens or makes a plant's data on `disk`, whatever the role of `identity` is. `seed` must be [new at each start](Opening::finish).
    pub fn open(disk: Arc<dyn Disk>, identity: Identity, seed: u64, options: Options) -> Result<Replica> {
        let opening = Opening::begin(disk, Role::Plant, identity, options)?;
        let loan = opening.disk.lend(Share::Urgent);
        let (store, leap_failure) = leap_if_asked(opening.open_store()?, &opening)?;
        drop(loan);
        opening.finish((store, WorkList::All), seed, |opening, _, _| {
            let folded = LaneCache::new(opening.options.cache_bytes * FOLDED_CACHE_FACTOR);
            let (recent, touched, revoking) = Default::default();
            Ok(PlantState { folded, recent, touched, leap_failure, revoking })
        })
    }

    /// For a replica that is known to be a plant's.
    #[ref_cast_custom]
    pub(crate) fn cast(replica: &Replica) -> &Plant;

    pub(crate) fn state(&self) -> &PlantState {
        self.overlay().expect("a plant's replica has a plant's overlay")
    }

    /// The answer has taken in each commit that is durable.
    pub(crate) fn revoking(&self) -> &Revoking {
        self.tell_overlay_of_commits();
        &self.state().revoking
    }
}

impl InRole for Plant {
    fn of(replica: &Replica) -> Option<&Plant> {
        replica.overlay::<PlantState>().map(|_| Plant::cast(replica))
    }
}

impl Deref for Plant {
    type Target = Replica;

    fn deref(&self) -> &Replica {
        &self.0
    }
}

impl Overlay for PlantState {
    fn open_copy(&self, disk: Arc<dyn Disk>, identity: Identity, options: Options) -> Result<Replica> {
        Plant::open(disk, identity, 0, options)
    }

    fn prepare_commit(&self, replica: &Replica, added: &[Arc<Verified>], after: &Snapshot) -> bool {
        if added.iter().any(|suffix| suffix.has_voids_of_recalls()) {
            Plant::cast(replica).sweep_from(&replica.store().snapshot());
        }
        // A tick learns of decrees and of what they revoke from the ledger, which has only what is durable.
        added.iter().any(|suffix| Revoking::is_news(suffix, after))
    }

    fn on_durable(&self, commit: &Commit, after: &Snapshot) {
        self.revoking.on_commit(commit, after);
        self.touched.on_commit(commit);
    }

    fn is_folded(&self, part: &str) -> bool {
        self.folded.peek(part).is_some()
    }

    fn with_latest(
        &self,
        replica: &Replica,
        (part, snapshot): (&str, &Snapshot),
        passing: bool,
        show: &mut dyn FnMut(Latest<'_>),
    ) -> Result<bool> {
        Ok(Plant::cast(replica).with_folded(part, snapshot, passing, show)?.is_some())
    }

    fn part_owed_for_a_revocation(
        &self,
        replica: &Replica,
        log: &Snapshot,
        parts: &[String],
    ) -> Result<Option<String>> {
        let orders = Plant::cast(replica).revocation_orders_in(log, parts.iter().map(String::as_str))?;
        Ok(orders.first().and_then(|it| it.order().parts().next()).map(str::to_owned))
    }

    fn retire_lanes(&self, log: Range<LogPosition>) {
        self.folded.retire(log);
    }
}
