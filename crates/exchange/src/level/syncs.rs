//! Syncs that somebody has asked for, each of which is one exchange on a link of its own.

use crate::{LinkId, Node, Problem, Reply};
use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

/// Syncs that may be under way at once.
pub(super) const SYNCS_MAX: usize = 64;
/// How long the first address is dialled alone, and the gap between the dials that then join it.
const HEAD_START_MS: u64 = 1_000;
const STAGGER_MS: u64 = 250;
/// A node that serves a sync pings this often, so that silence means that it has gone.
pub(crate) const SYNC_PING_MS: u64 = 700;
/// How long a sync on a quick link bears silence while it has other addresses. That doubles each time.
const SILENT_MS: u64 = 2_500;
/// A sync that this many more peers than the `--peer`s have put off is not helped by asking on.
const FURTHER_DEFERRALS_MAX: usize = 2;

/// The nodes that a sync may go to.
#[derive(Debug, Clone)]
pub enum SyncWith {
    /// Any `--peer` or other known plant.
    Any,
    /// This address, or any of those if it cannot serve the sync.
    First(String),
    Only(String),
}

impl From<Option<String>> for SyncWith {
    fn from(peer: Option<String>) -> SyncWith {
        peer.map_or(SyncWith::Any, SyncWith::Only)
    }
}

/// A request for a sync.
#[derive(Debug)]
pub struct SyncCall {
    pub(crate) with: SyncWith,
    pub(crate) caller: Option<Weak<()>>,
}

impl SyncCall {
    /// For a caller that may stop waiting. The sync ends once the second value is dropped.
    pub fn while_awaited(with: SyncWith) -> (SyncCall, impl Send + 'static) {
        let caller = Arc::new(());
        (SyncCall { with, caller: Some(Arc::downgrade(&caller)) }, caller)
    }

    pub fn with(&self) -> &SyncWith {
        &self.with
    }
}

impl<T: Into<SyncWith>> From<T> for SyncCall {
    fn from(with: T) -> SyncCall {
        SyncCall { with: with.into(), caller: None }
    }
}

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

impl Synced {
    fn then(self, next: Synced) -> Synced {
        Synced {
            sent: self.sent + next.sent,
            received: self.received + next.received,
            bytes_sent: self.bytes_sent + next.bytes_sent,
            bytes_received: self.bytes_received + next.bytes_received,
            round_trips: self.round_trips + next.round_trips,
            ..next
        }
    }
}

pub(crate) struct Sync {
    pub address: String,
    /// The addresses to try if this one cannot be reached or cannot serve it now, the next one last.
    pub spares: Vec<String>,
    /// Why those before it could not.
    pub failures: Vec<Problem>,
    pub reply: Reply<Synced>,
    /// None if the caller waits to the end.
    caller: Option<Weak<()>>,
    pub called_ms: u64,
    /// How long its last link took to open.
    pub dial_ms: u64,
    /// How many of its links have fallen silent.
    silences: u32,
    pub saved_ms: Option<u64>,
    /// The tablet was suspended during this exchange, so another must follow.
    pub is_stale: bool,
    /// What such exchanges have moved.
    earlier: Option<Synced>,
}

impl Sync {
    fn is_abandoned(&self) -> bool {
        self.caller.as_ref().is_some_and(|caller| caller.strong_count() == 0)
    }
}

impl std::fmt::Debug for Sync {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "sync with {}", self.address)
    }
}

/// Those whose link has yet to open. After that, a sync is in its link's [`Opening`](super::Opening).
#[derive(Debug, Default)]
pub(crate) struct Syncs(Vec<Race>);

/// The first of a sync's dials to be answered gets it.
#[derive(Debug)]
struct Race {
    sync: Sync,
    /// Each with its address and its start.
    dials: BTreeMap<LinkId, (String, u64)>,
    next_ms: u64,
}

impl Syncs {
    /// With the first of these addresses that can serve it. False if the call has been refused.
    pub fn begin(
        &mut self,
        node: &mut Node,
        mut addresses: Vec<String>,
        caller: Option<Weak<()>>,
        reply: Reply<Synced>,
    ) -> bool {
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
                caller,
                called_ms,
                dial_ms: 0,
                silences: 0,
                saved_ms: None,
                is_stale: false,
                earlier: None,
            },
        );
        true
    }

    /// Dials the sync's address and no other, however long that takes.
    pub fn dial_alone(&mut self, node: &mut Node, sync: Sync) -> LinkId {
        self.dial_with(node, sync, u64::MAX)
    }

    pub fn dial(&mut self, node: &mut Node, sync: Sync) {
        let head_start_ms = if sync.failures.is_empty() { HEAD_START_MS } else { STAGGER_MS };
        self.dial_with(node, sync, head_start_ms);
    }

    fn dial_with(&mut self, node: &mut Node, sync: Sync, head_start_ms: u64) -> LinkId {
        let (link, now_ms) = (node.dial(&sync.address), node.now_ms());
        let dials = [(link, (sync.address.clone(), now_ms))].into();
        self.0.push(Race { sync, dials, next_ms: now_ms.saturating_add(head_start_ms) });
        link
    }

    /// Dials further addresses where that is due. Returns the links that must give way, since their peers are silent.
    pub fn sweep(&mut self, node: &mut Node) -> Vec<LinkId> {
        let now_ms = node.now_ms();
        for race in self.0.iter_mut().filter(|race| now_ms >= race.next_ms) {
            race.next_ms = now_ms + STAGGER_MS;
            race.dials.extend(race.sync.spares.pop().map(|address| (node.dial(&address), (address, now_ms))));
        }
        let heard = Vec::from_iter(node.links().iter().map(|(id, link)| (*id, link.pulse.heard_ms())));
        let give_way = |(id, heard_ms): (LinkId, u64)| {
            let sync = node.opening_mut(id)?.sync.as_mut().filter(|sync| !sync.spares.is_empty())?;
            let patience_ms = (SILENT_MS + 4 * sync.dial_ms) << sync.silences;
            (now_ms > heard_ms + patience_ms).then(|| {
                // The tablet's own network may have paused, and this peer has the start of its shift.
                sync.spares.push(sync.address.clone());
                sync.silences += 1;
                id
            })
        };
        heard.into_iter().filter_map(give_way).collect()
    }

    /// The dials and links of the syncs whose callers have gone. Each would otherwise keep its peer at work for nobody.
    pub fn abandoned(&self, node: &Node) -> Vec<LinkId> {
        let dials = self.0.iter().filter(|race| race.sync.is_abandoned()).flat_map(|race| race.dials.keys().copied());
        dials.chain(node.link_ids(|link| link.opening.sync.as_ref().is_some_and(Sync::is_abandoned))).collect()
    }

    pub fn on_waking(&mut self) {
        self.0.iter_mut().for_each(|race| race.sync.is_stale = true);
    }

    pub fn is_idle(&self) -> bool {
        self.0.is_empty()
    }

    fn end_dial(&mut self, link: LinkId) -> Option<(usize, (String, u64))> {
        self.0.iter_mut().enumerate().find_map(|(index, race)| Some((index, race.dials.remove(&link)?)))
    }

    /// The sync for which this link was dialled. Its other dials end, and their addresses are spares again.
    pub fn on_answered(&mut self, node: &mut Node, link: LinkId) -> Option<Sync> {
        let (index, (address, dialled_ms)) = self.end_dial(link)?;
        let Race { mut sync, dials, .. } = self.0.swap_remove(index);
        for (other, (address, _)) in dials.into_iter().rev() {
            node.end_dial(other);
            sync.spares.push(address);
        }
        Some(Sync { address, dial_ms: node.now_ms() - dialled_ms, ..sync })
    }

    /// Gives the sync back if that was its last dial.
    pub fn on_failed(&mut self, link: LinkId, reason: &str) -> Option<(Sync, Problem)> {
        let (index, (address, _)) = self.end_dial(link)?;
        let problem = Problem::Unreachable(format!("{address}: {reason}"));
        if self.0[index].dials.is_empty() {
            return Some((self.0.swap_remove(index).sync, problem));
        }
        self.0[index].sync.failures.push(problem);
        None
    }

    /// Answers the call, unless it has failed where another peer may do better, and there is one to try. A stale sync begins again.
    pub fn answer(&mut self, node: &mut Node, mut sync: Sync, outcome: Result<Synced, Problem>) {
        let outcome = outcome.map(|synced| match sync.earlier.take() {
            Some(earlier) => earlier.then(synced),
            None => synced,
        });
        if sync.is_abandoned() {
            return (sync.reply)(outcome);
        }
        if sync.is_stale && !matches!(outcome, Err(Problem::Refused(_))) {
            let earlier = outcome.ok().or(sync.earlier.take());
            return self.dial(node, Sync { is_stale: false, earlier, saved_ms: None, ..sync });
        }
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
