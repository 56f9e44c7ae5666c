//! Loose lanes: runs with proofs, held without their packs until the log has all their entries.
//!
//! A tablet that goes from the whole history to a work list keeps them so, since they may be half of an order or a shift.

use super::Held;
use super::survey::is_loose;
use crate::{Host, Node};
use std::collections::BTreeMap;
use std::sync::Arc;
use twinlaw_history::{Hash, Pack};
use twinlaw_store::{Error, Spool, Verified};

#[derive(Default)]
pub(super) struct Loose {
    /// Each with the time that it came. Each has all the ancestors of its runs that its first holder's log lacked.
    lanes: BTreeMap<Hash, (Arc<Verified>, u64)>,
    size_bytes: u64,
}

/// Whether a suffix from the shelf is loose lanes, and not packs.
pub(crate) fn is_causes(host: &dyn Host, spool: &Spool) -> bool {
    let mut has_runs = false;
    let mut is_unsealed =
        |pack: Pack| pack.seal().is_none() && (has_runs || pack.skim(|_, _, _| has_runs = true).is_ok());
    let mut packs = spool.packs().map(|bytes| Pack::parse(bytes.ok()?, host.identity().fleet()).ok());
    packs.all(|pack| pack.is_some_and(&mut is_unsealed)) && has_runs
}

/// Shelves those of the loose lanes that have an entry which the log lacks, and returns them.
pub(super) fn shelve_loose(host: &dyn Host, mut lanes: Vec<Arc<Verified>>) -> Result<Vec<Arc<Verified>>, Error> {
    let log = host.store().snapshot();
    lanes.retain(|lanes| is_loose(lanes) && !log.holds_entries(lanes).is_yes());
    host.store().shelf().put(&Vec::from_iter(lanes.iter().map(|lanes| &**lanes)))?;
    Ok(lanes)
}

fn weight(lanes: &Verified) -> u64 {
    lanes.size_bytes() + lanes.fact_bytes()
}

impl Loose {
    /// Those that have been here since this time or longer.
    pub fn since(&self, latest_ms: u64) -> impl Iterator<Item = &Arc<Verified>> {
        self.lanes.values().filter(move |(_, since_ms)| *since_ms <= latest_ms).map(|(lanes, _)| lanes)
    }

    pub fn all(&self) -> impl Iterator<Item = &Arc<Verified>> {
        self.since(u64::MAX)
    }

    pub fn get(&self, id: Hash) -> Option<&Arc<Verified>> {
        self.lanes.get(&id).map(|(lanes, _)| lanes)
    }

    pub fn since_ms(&self, id: Hash) -> Option<u64> {
        self.lanes.get(&id).map(|(_, since_ms)| *since_ms)
    }

    /// It changes when they do, and is 0 with none.
    pub fn digest(&self) -> u64 {
        self.lanes.keys().fold(0, |digest, id| xxhash_rust::xxh3::xxh3_64_with_seed(&id.0, digest))
    }

    pub fn size_bytes(&self) -> u64 {
        self.size_bytes
    }
}

impl Held {
    pub(super) fn drop_loose(&mut self, id: Hash) {
        if let Some((lanes, _)) = self.loose.lanes.remove(&id) {
            self.loose.size_bytes -= weight(&lanes);
            self.room.by_part.remove(&lanes);
        }
    }

    /// Ticks are judged against loose lanes too, so a plant releases no part while they show a failure for it.
    pub(super) fn hold_loose(&mut self, node: &Node, lanes: Arc<Verified>) {
        if let Some((held, _)) = self.loose.lanes.get_mut(&lanes.id()) {
            // The copy that was staged first may have been damaged since. Ticks must never find neither.
            self.room.by_part.add(&lanes);
            self.room.by_part.remove(&std::mem::replace(held, lanes));
        } else {
            self.room.by_part.add(&lanes);
            self.loose.size_bytes += weight(&lanes);
            self.loose.lanes.insert(lanes.id(), (lanes, node.now_ms()));
        }
    }
}
