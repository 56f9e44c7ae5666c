//! Syncing, and how far the tablet is from its peers.

use crate::host::Open;
use crate::tablet::address;
use crate::{Result, Tablet, TabletError};
use twinlaw_history::Role;
pub use twinlaw_runtime::Synced;

/// What one sync moved. Its counts are of entries that were new to the other side.
#[uniffi::remote(Record)]
pub struct Synced {
    pub peer: String,
    pub sent: u64,
    pub received: u64,
    pub bytes_sent: u64,
    pub bytes_received: u64,
    pub round_trips: u64,
    /// How long after the call the peer had this tablet's patches on its disk.
    pub saved_ms: u64,
}

#[derive(Debug, Clone, PartialEq, uniffi::Record)]
pub struct Status {
    pub name: String,
    pub fleet: String,
    /// A plant is linked, and neither it nor this tablet is known to lack anything of the other's.
    pub level: bool,
    /// Entries and photos that no plant is known to have saved. They would be lost with the device.
    pub unsent: u64,
    pub peers: Vec<Peer>,
    pub listening_at: Option<String>,
    pub disk_budget_bytes: u64,
    pub disk_used_bytes: u64,
    /// What a person should know of, such as damage, a full disk or a shift that was refused.
    pub problems: Vec<String>,
}

#[derive(Debug, Clone, PartialEq, uniffi::Record)]
pub struct Peer {
    pub name: Option<String>,
    pub address: Option<String>,
    pub is_plant: bool,
    pub connected: bool,
    pub level: bool,
    pub problem: Option<String>,
}

impl Status {
    pub(crate) fn of(open: &Open) -> twinlaw_runtime::Result<Status> {
        let status = open.runtime.status()?;
        let peers = Vec::from_iter(status.exchange.peers.into_iter().map(|peer| Peer {
            name: peer.name,
            address: peer.address,
            is_plant: peer.role == Some(Role::Plant),
            connected: peer.connected,
            level: peer.level,
            problem: peer.problem,
        }));
        let budget = status.budget.expect("a tablet has one");
        let lasting = [status.damage, status.recovery.journal, status.recovery.losses].into_iter().flatten();
        Ok(Status {
            name: status.name,
            fleet: status.fleet.to_string(),
            level: peers.iter().any(|peer| peer.is_plant && peer.level),
            unsent: status.unsent,
            peers,
            listening_at: open.listening_at.map(|address| address.to_string()),
            disk_budget_bytes: budget.budget_bytes,
            disk_used_bytes: budget.used_bytes,
            problems: [status.exchange.problem, status.disk_problem, budget.over]
                .into_iter()
                .flatten()
                .chain(lasting)
                .collect(),
        })
    }
}

#[uniffi::export]
impl Tablet {
    /// Returns once the peer has saved this tablet's patches, and the tablet has all that the peer holds of its work list.
    ///
    /// `peer` is a plant or a tablet, as `HOST:PORT`. By default the tablet tries its peers, and then the plants that it knows.
    #[uniffi::method(default(peer))]
    pub fn sync(&self, peer: Option<String>) -> Result<Synced, TabletError> {
        let peer = peer.as_deref().map(address).transpose()?;
        let synced = self.host.call(|open| twinlaw_runtime::wait(|reply| open.runtime.sync(peer, reply)));
        // Parts that were withheld may show now, though nothing was committed.
        self.host.bell.ring();
        synced
    }

    pub fn status(&self) -> Result<Status, TabletError> {
        self.host.read(Status::of)
    }
}
