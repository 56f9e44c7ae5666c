//! What the exchange shows of itself.

mod catch_up;
mod refusals;

pub use catch_up::CatchUpStatus;
pub(crate) use catch_up::{CatchUps, Unserved};
pub use refusals::RefusalStatus;
pub(crate) use refusals::Refusals;

use crate::DeferredStatus;
use serde::Serialize;
use twinlaw_history::{Role, Tip};

const REASON_CHARS_MAX: usize = 500;

#[derive(Debug, Clone, Serialize)]
pub struct Status {
    /// The version of the peer protocol. Nodes that differ in it refuse each other.
    pub protocol: u64,
    /// Linked peers, plants first, and then addresses that do not answer and plants that count.
    pub peers: Vec<PeerStatus>,
    /// The latest refusals, by this node and of it.
    pub refusals: Vec<RefusalStatus>,
    /// How many there have been since the start. Only the metrics show this.
    #[serde(skip)]
    pub refusals_total: u64,
    /// The first waiting suffix of each chain, and loose lanes whose packs have not come.
    pub deferred: Vec<DeferredStatus>,
    /// Suffixes with a cause that their writer and every plant lack. Nothing of them is shown until an operator acts.
    pub stranded: Vec<DeferredStatus>,
    /// Entries that this plant has adopted from its shelf since it started.
    pub adopted: u64,
    /// Their parts, up to 1,000. Each may show a piece of a shift or an order.
    pub adopted_parts: Vec<String>,
    /// Suffixes on the shelf: carried for others, or deferred.
    pub shelved: usize,
    /// Suffixes that peers have offered and this node has yet to fetch.
    pub queued: usize,
    /// Suffixes that this plant has and some other does not: large ones on their way, and all that one out of reach lacks.
    pub spreading: usize,
    pub catch_up: CatchUpStatus,
    /// The latest of a tablet's own seals that one plant is known to have saved, and that two are.
    pub at_plant: Option<Tip>,
    pub at_two_plants: Option<Tip>,
    /// What plants have saved of all that a tablet must deliver.
    #[serde(skip)]
    pub delivered: crate::Delivered,
    /// Why a tablet's latest suffix was not admitted.
    pub problem: Option<String>,
}

#[derive(Debug, Clone, Default, Serialize)]
pub struct PeerStatus {
    pub name: Option<String>,
    pub role: Option<Role>,
    pub address: Option<String>,
    pub connected: bool,
    /// This node has dealt with all that the peer held when the link opened, and the peer answers and is not behind.
    /// At a tablet it is false while later history cannot be fetched or saved.
    pub level: bool,
    /// The age of the oldest history that this node holds and the peer is not known to. None if that is not tracked.
    pub behind_s: Option<f64>,
    /// When that history came here, by this node's clock.
    pub behind_since_ms: Option<i64>,
    /// The entries that have come here since then.
    pub behind_entries: Option<u64>,
    pub round_trip_ms: Option<u64>,
    pub silent_ms: Option<u64>,
    pub problem: Option<String>,
}

impl PeerStatus {
    pub fn set_behind(&mut self, since_ms: Option<i64>, entries: Option<u64>, now_ms: i64) {
        self.behind_s = Some(since_ms.map_or(0.0, |since_ms| (now_ms - since_ms).max(1) as f64 / 1e3));
        (self.behind_since_ms, self.behind_entries) = (since_ms, entries);
        self.level &= since_ms.is_none();
    }
}

/// Bounds text that a peer sent.
pub(crate) fn shorten(reason: &str) -> String {
    reason.chars().take(REASON_CHARS_MAX).collect()
}
