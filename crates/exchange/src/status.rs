//! What the exchange shows of itself.

use crate::held::{DeferredStatus, HeldStatus};
use crate::{CatchUpStatus, Exchange, LinkId};
use serde::Serialize;
use twinlaw_history::{Role, Tip, WriterId};

const REFUSALS_MAX: usize = 32;
const PEERS_MAX: usize = 1_000;
const REASON_CHARS_MAX: usize = 500;

#[derive(Debug, Clone, Serialize)]
pub struct Status {
    /// The version of the peer protocol. Nodes that differ in it refuse each other.
    pub protocol: u64,
    /// Linked peers, plants first, and then addresses that do not answer and plants that count.
    pub peers: Vec<PeerStatus>,
    /// The latest refusals, by this node and of it.
    pub refusals: Vec<RefusalStatus>,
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
    /// What plants have saved of a tablet's own chain, on each of its branches.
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

#[derive(Debug, Clone, Serialize)]
pub struct RefusalStatus {
    /// None for a file.
    pub peer: Option<String>,
    /// The peer refused this node's history, and not the other way round.
    pub by_peer: bool,
    pub reason: String,
    pub count: u64,
    pub last_at_ms: i64,
}

/// Bounds text that a peer sent.
pub(crate) fn shorten(reason: &str) -> String {
    reason.chars().take(REASON_CHARS_MAX).collect()
}

impl Exchange {
    pub(crate) fn note_refusal(&mut self, link: Option<LinkId>, by_peer: bool, reason: &str) {
        let peer = link.and_then(|link| self.node.links.get(&link)).map(|link| link.peer.name().to_owned());
        let reason = shorten(reason);
        let same =
            |earlier: &RefusalStatus| (&earlier.peer, earlier.by_peer, &earlier.reason) == (&peer, by_peer, &reason);
        let earlier = self.refusals.iter().position(same).and_then(|index| self.refusals.remove(index));
        if earlier.is_none() {
            tracing::warn!(?peer, by_peer, ?reason, "history was refused");
        }
        let count = earlier.map_or(0, |earlier| earlier.count) + 1;
        self.refusals.truncate(REFUSALS_MAX - 1);
        self.refusals.push_front(RefusalStatus { peer, by_peer, reason, count, last_at_ms: self.node.now.wall_ms });
    }

    /// Why this node last refused history from the peer on this link.
    pub(crate) fn refusal_of(&self, link: LinkId) -> Option<&str> {
        let name = self.node.links.get(&link)?.peer.name();
        let refusal = self.refusals.iter().find(|it| !it.by_peer && it.peer.as_deref() == Some(name))?;
        Some(&refusal.reason)
    }

    /// A peer that is not connected, with what it lacks if both it and this node are plants.
    fn absent_peer(&self, writer: Option<WriterId>) -> PeerStatus {
        let enrolment = writer.and_then(|writer| self.node.view.enrolment(writer));
        let plant = writer.filter(|writer| self.arrears.is_some() && self.plant_name(*writer).is_some());
        let name = writer.and_then(|writer| self.plant_name(writer)).or(enrolment.as_ref().map(|it| it.name()));
        let mut peer = PeerStatus {
            name: name.map(str::to_owned),
            role: plant.map(|_| Role::Plant).or(enrolment.as_ref().map(|it| it.role())),
            ..PeerStatus::default()
        };
        if let Some(lack) = plant.filter(|plant| !self.is_gone(*plant)).map(|plant| self.lack_of(plant)) {
            let since_ms = lack.map(|lack| self.node.now.wall_ms - lack.age_ms as i64);
            peer.set_behind(since_ms, Some(lack.map_or(0, |lack| lack.entries)), self.node.now.wall_ms);
        }
        peer
    }

    /// The time now, and when this node started.
    pub fn wall_times_ms(&self) -> (i64, i64) {
        (self.node.now.wall_ms, self.wall_ms_at(self.started_ms))
    }

    fn wall_ms_at(&self, steady_ms: u64) -> i64 {
        self.node.now.wall_ms - (self.node.now.steady_ms - steady_ms) as i64
    }

    fn peer_statuses(&self) -> Vec<PeerStatus> {
        let now_ms = self.node.now.steady_ms;
        let mut links: Vec<_> = self.node.links.values().filter(|link| link.greeted).collect();
        links.sort_by_key(|link| (link.peer.role(), link.peer.name()));
        let linked = links.iter().take(PEERS_MAX).map(|link| {
            let mut peer = self.absent_peer(Some(link.peer.id()));
            if !link.peer_whole {
                let since_ms = link.unserved.since_ms().map(|since_ms| self.wall_ms_at(since_ms));
                peer.set_behind(since_ms, None, self.node.now.wall_ms);
            }
            PeerStatus {
                name: Some(link.peer.name().to_owned()),
                role: Some(link.peer.role()),
                address: link.address.clone().or_else(|| link.remote_ip.clone()),
                connected: true,
                level: link.opening.level_sent && link.is_responsive(now_ms) && peer.behind_since_ms.is_none(),
                round_trip_ms: link.pulse.round_trip_ms(),
                silent_ms: Some(now_ms - link.pulse.heard_ms()),
                problem: link.opening.problem.as_ref().map(ToString::to_string),
                ..peer
            }
        });
        let answers = |writer: WriterId| writer == self.node.me || links.iter().any(|link| link.peer.id() == writer);
        let silent =
            self.dialler.targets.iter().filter(|(_, it)| it.guess.is_none() && !it.writer.is_some_and(answers));
        let silent = silent.map(|(address, target)| PeerStatus {
            address: Some(address.clone()),
            problem: target.error.clone(),
            ..self.absent_peer(target.writer)
        });
        let is_dialled =
            |plant: WriterId| self.dialler.targets.values().any(|it| it.guess.is_none() && it.writer == Some(plant));
        let undialled = self.counted_plants().keys().copied().filter(|plant| !answers(*plant) && !is_dialled(*plant));
        linked.chain(silent).chain(undialled.map(|plant| self.absent_peer(Some(plant)))).collect()
    }

    /// Ticks do not wait for a plant that is out of reach, but an operator should see what it lacks.
    fn spreading(&self) -> usize {
        let is_in_reach = |plant: &WriterId| self.plants().any(|it| it.enrolment.id() == *plant && it.responsive);
        let lacks = self.counted_plants().keys().filter(|it| !is_in_reach(it)).filter_map(|it| self.lack_of(*it));
        lacks.map(|lack| lack.suffixes as usize).fold(self.holders.len(), usize::max)
    }

    pub fn status(&self) -> Status {
        let HeldStatus { deferred, stranded, adopted, adopted_parts, shelved } = self.held_status();
        Status {
            protocol: crate::message::PROTOCOL_VERSION,
            peers: self.peer_statuses(),
            refusals: self.refusals.iter().cloned().collect(),
            deferred,
            stranded,
            adopted,
            adopted_parts,
            shelved,
            queued: self.pulls.len(),
            spreading: self.spreading(),
            catch_up: self.catch_ups.status(),
            at_plant: self.carrier.saved(),
            at_two_plants: self.carrier.safe(self.node.me).max(),
            delivered: self.carrier.delivered().clone(),
            problem: self.carrier.problem.as_ref().map(ToString::to_string),
        }
    }
}
