//! Syncs that somebody has asked for, each of which is one exchange on a link of its own.

use crate::{LinkId, Node, Problem, Reply};
use std::collections::BTreeMap;

/// Syncs that may be under way at once.
pub(super) const SYNCS_MAX: usize = 64;

/// The outcome of one exchange, both ways. Bytes are those of messages, without TLS.
#[derive(Debug, Clone, PartialEq, Eq, serde::Serialize)]
pub struct Synced {
    pub peer: String,
    /// Entries that were new to the peer.
    pub sent: u64,
    /// Entries that were new here.
    pub received: u64,
    pub bytes_sent: u64,
    pub bytes_received: u64,
    pub round_trips: u64,
    /// How long after the call the peer had this node's own suffix on its disk.
    pub saved_ms: u64,
}

pub(crate) struct Sync {
    pub address: String,
    /// The addresses to try if this one cannot be reached or cannot serve it now, the next one last.
    pub spares: Vec<String>,
    /// Why those before it could not.
    pub failures: Vec<Problem>,
    pub reply: Reply<Synced>,
    pub called_ms: u64,
    pub saved_ms: Option<u64>,
}

impl std::fmt::Debug for Sync {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "sync with {}", self.address)
    }
}

/// Those whose link has yet to open. After that, a sync is in its link's [`Opening`](super::Opening).
#[derive(Debug, Default)]
pub(crate) struct Syncs(BTreeMap<LinkId, Sync>);

impl Syncs {
    /// With the first of these addresses that can serve it. False if the call has been refused.
    pub fn begin(&mut self, node: &mut Node, mut addresses: Vec<String>, reply: Reply<Synced>) -> bool {
        addresses.reverse();
        let Some(address) = addresses.pop() else {
            reply(Err(Problem::Unreachable("no peer was named, and this node has no --peer".to_owned())));
            return false;
        };
        if self.0.len() + node.link_ids(|link| link.opening.sync.is_some()).len() >= SYNCS_MAX {
            reply(Err(Problem::deferred(format!("{SYNCS_MAX} syncs are under way already"))));
            return false;
        }
        let called_ms = node.now_ms();
        self.dial(node, Sync { address, spares: addresses, failures: Vec::new(), reply, called_ms, saved_ms: None });
        true
    }

    pub fn dial(&mut self, node: &mut Node, sync: Sync) -> LinkId {
        let link = node.dial(&sync.address);
        self.0.insert(link, sync);
        link
    }

    /// The dial has been answered, or has failed.
    pub fn take(&mut self, link: LinkId) -> Option<Sync> {
        self.0.remove(&link)
    }

    /// Answers the call, unless it has failed where another peer may do better, and there is one to try.
    pub fn answer(&mut self, node: &mut Node, mut sync: Sync, outcome: Result<Synced, Problem>) {
        let Err(problem @ (Problem::Unreachable(_) | Problem::Deferred(_))) = outcome else {
            return (sync.reply)(outcome);
        };
        sync.failures.push(problem);
        if let Some(address) = sync.spares.pop() {
            self.dial(node, Sync { address, saved_ms: None, ..sync });
            return;
        }
        let reason = Vec::from_iter(sync.failures.iter_mut().map(|it| std::mem::take(it.reason_mut()))).join("; ");
        // A peer that answered says more than one that did not.
        let mut problem = sync.failures.into_iter().max_by_key(|it| it.delay().is_some()).expect("one was just added");
        *problem.reason_mut() = reason;
        (sync.reply)(Err(problem));
    }
}
