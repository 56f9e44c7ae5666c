//! Syncs that somebody has asked for, each of which is one exchange on a link of its own.

use crate::{LinkId, Node, Problem, Reply};
use std::collections::BTreeMap;

/// Syncs that may be under way at once.
pub(super) const SYNCS_MAX: usize = 64;
/// How long a dial has while there are other addresses to try. The first address gets its full time last.
const PATIENCE_MS: u64 = 2_500;
/// A sync that this many more peers than the `--peer`s have put off is not helped by asking on.
const FURTHER_DEFERRALS_MAX: usize = 2;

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
    pub dialled_ms: u64,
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
        self.dial(
            node,
            Sync {
                address,
                spares: addresses,
                failures: Vec::new(),
                reply,
                called_ms,
                dialled_ms: called_ms,
                saved_ms: None,
            },
        );
        true
    }

    pub fn dial(&mut self, node: &mut Node, sync: Sync) -> LinkId {
        let link = node.dial(&sync.address);
        self.0.insert(link, Sync { dialled_ms: node.now_ms(), ..sync });
        link
    }

    /// The dials that must give way to the next address.
    pub fn overdue(&mut self, now_ms: u64) -> Vec<LinkId> {
        let is_overdue = |sync: &Sync| !sync.spares.is_empty() && now_ms >= sync.dialled_ms + PATIENCE_MS;
        let overdue = self.0.iter_mut().filter(|(_, sync)| is_overdue(sync)).map(|(link, sync)| {
            // Its link may only be slow.
            if sync.failures.is_empty() {
                sync.spares.insert(0, sync.address.clone());
            }
            *link
        });
        overdue.collect()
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
        let deferrals = sync.failures.iter().filter(|it| it.delay().is_some()).count();
        let may_ask_on = deferrals <= node.config().peers.len() + FURTHER_DEFERRALS_MAX;
        if let Some(address) = sync.spares.pop().filter(|_| may_ask_on) {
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
