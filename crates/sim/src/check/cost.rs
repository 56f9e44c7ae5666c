//! P7: an exchange costs what is missing, and a fleet that is level says next to nothing.

use super::{Checker, demand};
use crate::NodeId;
use foldhash::HashSet;
use twinlaw_runtime::Synced;

const LEVEL_BYTES_MAX: u64 = 500;
/// Each further branch of a tablet's own chain, and the root's chain, is offered and answered both ways.
const TIP_BYTES_MAX: u64 = 400;
/// A tablet names each branch of its chain that only the plant has, when it asks what it has lost.
const LOST_BRANCH_BYTES_MAX: u64 = 40;
/// A plant asks for each photo that it lacks, in one more round trip.
const PHOTO_BYTES_MAX: u64 = 34;
const PHOTO_QUESTION_BYTES_MAX: u64 = 300;
const ONE_RUN_BYTES_MAX: u64 = 8_000;
const ONE_RUN_ROUND_TRIPS_MAX: u64 = 4;
/// Heartbeats, comparisons that find nothing, and offers to a fleet with no second plant.
const IDLE_LINK_BYTES_PER_S: u64 = 150;
const IDLE_NODE_BYTES_PER_S: u64 = 300;

impl Checker {
    /// Whether a tablet has packs on its shelf, though each of several plants has them all in its log.
    pub fn carries_in_vain(&self, tablet: NodeId, plants: &[NodeId]) -> bool {
        let mut carried = self.machines[&tablet].holdings.shelved().filter_map(|pack| pack.seal.as_ref()).peekable();
        let is_delivered = |seal| plants.iter().all(|plant| self.machines[plant].holdings.seals.contains(seal));
        // A plant's clone is no second plant.
        let writers = HashSet::from_iter(plants.iter().map(|plant| self.machines[plant].writer));
        writers.len() > 1 && carried.peek().is_some() && carried.all(|seal| is_delivered(&seal.id))
    }

    /// The photos that a plant's log or shelf cites and that it lacks, as when their last copy was destroyed.
    pub fn lacked_photos(&self, plant: NodeId) -> usize {
        let held = &self.machines[&plant].holdings;
        let cited = held.runs().chain(held.shelved().flat_map(|pack| &pack.runs)).flat_map(|run| &run.photos);
        let lacked = cited.filter(|photo| {
            !held.things.contains(*photo)
                && !held.archived.contains(*photo)
                && !held.shelved().any(|pack| pack.has(photo))
        });
        HashSet::from_iter(lacked).len()
    }
}

pub(crate) fn check_no_entry_missing(
    tablet: NodeId,
    synced: &Synced,
    (further_tips, lost_branches): (usize, usize),
    (lacked_photos, is_whole): (usize, bool),
) {
    // A plant asks for the photos of the chains that are handed to it, and then asks a whole-history tablet for all.
    let (further_tips, questions) = (further_tips as u64, u64::from(lacked_photos > 0) * (1 + u64::from(is_whole)));
    let photo_bytes = questions * PHOTO_QUESTION_BYTES_MAX + PHOTO_BYTES_MAX * lacked_photos as u64;
    let tip_bytes = TIP_BYTES_MAX * further_tips + LOST_BRANCH_BYTES_MAX * lost_branches as u64;
    let bytes_max = LEVEL_BYTES_MAX + tip_bytes + photo_bytes * (1 + further_tips);
    let cheap = synced.round_trips <= 1 + questions && synced.bytes_sent + synced.bytes_received <= bytes_max;
    demand!("P7", cheap && synced.sent + synced.received == 0, "{tablet} lacked nothing, and had {synced:?}");
}

pub(crate) fn check_one_order_missing(tablet: NodeId, synced: &Synced) {
    let cheap =
        synced.round_trips <= ONE_RUN_ROUND_TRIPS_MAX && synced.bytes_sent + synced.bytes_received <= ONE_RUN_BYTES_MAX;
    demand!("P7", cheap && synced.received == 2, "{tablet} lacked one order, and had {synced:?}");
}

pub(crate) fn idle_bytes_max(plants: usize, tablets: usize, duration_ms: u64) -> u64 {
    let (links, nodes) = ((plants * plants / 2 + 2 * tablets) as u64, (plants + tablets) as u64);
    (links * IDLE_LINK_BYTES_PER_S + nodes * IDLE_NODE_BYTES_PER_S) * duration_ms / 1_000
}
