//! One connection's life: its start, its heartbeats and its end.

mod greeting;
mod places;
mod pulse;
mod traffic;

pub(crate) use traffic::{channel, encode};

use crate::fetch::Behind;
use crate::level::Opening;
use crate::message::Message;
use crate::sites::Place;
use crate::status::Unserved;
use crate::vouch::{Standing, Vouch};
use crate::{Command, Exchange, LinkId, Output, Problem};
use pulse::Pulse;
use twinlaw_history::Enrolment;

/// How long a ping to a plant may go unanswered before the plant is out of reach, and before its link is ended.
const PLANT_SILENT_MS: u64 = 1_000;
const PLANT_DEAD_MS: u64 = 5_500;
/// A tablet's link may be slow, and a plant has thousands of them.
const TABLET_DEAD_MS: u64 = 20_000;

#[derive(Debug)]
pub(crate) struct Link {
    pub peer: Enrolment,
    pub remote_ip: Option<String>,
    /// Where this node dialled it.
    pub address: Option<String>,
    pub once: bool,
    /// The peer's hello has come, and been answered.
    pub greeted: bool,
    /// This node's hello has gone.
    pub spoke: bool,
    /// A hello that waits for this node to be able to answer it, or bulk that came before the hello.
    early: Vec<Message>,
    pub peer_start: u64,
    pub peer_whole: bool,
    pub peer_ready: bool,
    /// Both ends are plants, and the link is not for one exchange only.
    pub mesh: bool,
    pub opened_ms: u64,
    greeted_ms: u64,
    pub pulse: Pulse,
    place: Option<Place>,
    is_warm: bool,
    /// The longest chain of messages, each sent after the one before arrived, that has reached this end.
    pub hops: u64,
    pub bytes_sent: u64,
    pub bytes_received: u64,
    pub opening: Opening,
    pub behind: Behind,
    pub unserved: Unserved,
    /// What `hops` was when the peer last asked for lanes.
    pub asked_hops: u64,
    /// This node's hello said that it would follow a referral.
    pub may_be_referred: bool,
    /// The peer has been referred, so all else that it has sent is ignored.
    pub is_referred: bool,
    pub vouch: Vouch,
}

impl Link {
    pub fn is_responsive(&self, now_ms: u64) -> bool {
        if self.mesh { self.pulse.unanswered_ms(now_ms) < PLANT_SILENT_MS } else { !self.is_dead(now_ms) }
    }

    /// Its peer may have given up on the handshake, and then neither end would dial again until it timed out.
    pub fn is_half_open(&self, now_ms: u64) -> bool {
        !self.greeted && now_ms > self.opened_ms + PLANT_DEAD_MS
    }

    fn is_dead(&self, now_ms: u64) -> bool {
        match self.mesh {
            true => self.pulse.unanswered_ms(now_ms) > PLANT_DEAD_MS,
            false => now_ms - self.pulse.heard_ms() > TABLET_DEAD_MS,
        }
    }
}

/// Another plant that this one has a standing link to.
#[derive(Debug, Clone, Copy)]
pub struct PlantLink<'a> {
    pub enrolment: &'a Enrolment,
    /// Tells it from its other starts, and from its clones.
    pub start: u64,
    pub round_trip_ms: Option<u64>,
    pub heard_ms: u64,
    pub responsive: bool,
    /// It has caught up since it started.
    pub ready: bool,
    /// It is short of time, and should be spared what others can do.
    pub busy: bool,
    /// This node has admitted all that the plant held when the link opened, and knows the plants that it knew.
    pub caught_up: bool,
    pub standing: Standing,
    /// When the link opened, it held ticks of this very plant that are still missing here.
    pub has_ours: bool,
    /// When it was greeted.
    pub greeted_ms: u64,
}

/// Ends the last words to a revoked peer. A tablet shows them in its status, since no retry will help.
const IS_REVOKED: &str = " is revoked";

impl Exchange {
    /// A link has opened, and TLS has shown that the other end holds the key of `peer`.
    pub fn link_up(&mut self, id: LinkId, peer: Enrolment, remote_ip: Option<String>) {
        let mut opening = Opening::default();
        opening.sync = self.syncs.take(id);
        let address = opening.sync.as_ref().map(|sync| sync.address.clone());
        let once = address.is_some();
        let link = Link {
            address: address.or_else(|| self.dialler.on_answered(id, peer.id())),
            peer,
            remote_ip,
            once,
            greeted: false,
            spoke: false,
            early: Vec::new(),
            peer_start: 0,
            peer_whole: false,
            peer_ready: false,
            mesh: false,
            opened_ms: self.node.now.steady_ms,
            greeted_ms: 0,
            pulse: Pulse::new(self.node.now.steady_ms),
            place: None,
            is_warm: false,
            hops: 0,
            bytes_sent: 0,
            bytes_received: 0,
            opening,
            behind: Behind::default(),
            unserved: Unserved::new(self.node.now.steady_ms),
            asked_hops: 0,
            may_be_referred: false,
            is_referred: false,
            vouch: Vouch::default(),
        };
        self.node.links.insert(id, link);
        self.node.stir(id);
        self.on_link_opened();
        self.close_if_revoked(id);
        self.close_if_not_mate(id);
    }

    /// A link has ended, or a dial has failed.
    pub fn link_down(&mut self, id: LinkId, reason: &str) {
        let link = self.node.links.remove(&id);
        self.dialler.on_ended(&mut self.node, id, reason, link.as_ref());
        let sync = self.syncs.take(id);
        let Some(mut link) = link else {
            if let Some(sync) = sync {
                let problem = Problem::Unreachable(format!("{}: {reason}", sync.address));
                self.end_sync(id, sync, Err(problem));
            }
            return;
        };
        if !link.once && !link.is_referred {
            tracing::info!(peer = link.peer.name(), reason, "link ended");
        }
        if let Some(sync) = link.opening.sync.take() {
            let problem = Problem::Unreachable(format!("the link to {} ended early: {reason}", sync.address));
            self.end_sync(id, sync, Err(link.opening.problem.take().unwrap_or(problem)));
        }
        self.node.mesh.retain(|other| *other != id);
        self.is_place_stale |= link.mesh;
        self.owed.forget_link(id);
        self.touch.iter_mut().for_each(|touch| touch.on_link_down(id));
        self.arrears.iter_mut().for_each(|arrears| arrears.on_link_down(id));
        self.fetch.wants.forget_link(id);
        self.abandon_downloads(id);
        self.uploads.forget_link(id);
        self.follower.on_link_down(&self.node, id);
        self.watches.forget_link(id);
        self.loads.forget_link(id);
        self.node.host.set_connected(!self.node.links.is_empty());
    }

    pub(crate) fn close(&mut self, id: LinkId, reason: &str) {
        self.node.send(id, &Message::Bye(reason.to_owned()));
        self.hang_up(id, reason);
    }

    pub(crate) fn hang_up(&mut self, id: LinkId, reason: &str) {
        self.node.out.push_back(Output::Network(Command::Close(id)));
        self.link_down(id, reason);
    }

    /// Ends the links on which this node has said what it is.
    pub(crate) fn restart_links(&mut self, reason: &str) {
        for id in self.node.link_ids(|link| link.spoke) {
            self.close(id, reason);
        }
    }

    pub(crate) fn close_if_revoked(&mut self, id: LinkId) {
        let peer = &self.node.links[&id].peer;
        if self.node.host.store().snapshot().is_revoked(peer.id()) {
            self.close(id, &format!("{}{IS_REVOKED}", peer.name()));
        }
    }

    /// The standing links to other plants.
    pub fn plants(&self) -> impl Iterator<Item = PlantLink<'_>> {
        let mesh = self.node.mesh.iter().filter_map(|id| self.node.links.get_key_value(id));
        mesh.filter(|(_, link)| link.peer.id() != self.node.me).map(|(id, link)| PlantLink {
            has_ours: !link.opening.caught_up
                && (self.owed.has(self.node.me, *id) || link.behind.has_unadmitted(self.node.me)),
            greeted_ms: link.greeted_ms,
            busy: link.place.is_some_and(|place| place.busy),
            enrolment: &link.peer,
            start: link.peer_start,
            round_trip_ms: link.pulse.round_trip_ms(),
            heard_ms: link.pulse.heard_ms(),
            responsive: link.is_responsive(self.node.now.steady_ms),
            ready: link.peer_ready,
            caught_up: link.opening.caught_up && link.vouch.introduced && self.held.has_copied(*id),
            standing: link.vouch.theirs,
        })
    }

    fn ping(&mut self, id: LinkId) {
        self.node.links.entry(id).and_modify(|link| link.pulse.on_ping(self.node.now.steady_ms));
        self.node.send(id, &Message::Ping { sent_ms: self.node.now.steady_ms, ready: self.node.host.is_ready() });
    }

    pub(crate) fn sweep_links(&mut self) {
        let now_ms = self.node.now.steady_ms;
        for id in self.node.link_ids(|link| link.is_dead(now_ms)) {
            self.hang_up(id, "the peer fell silent");
        }
        self.ping_quiet_links();
        self.warm_a_link();
        self.is_place_stale = self.node.role == twinlaw_history::Role::Plant;
    }
}
