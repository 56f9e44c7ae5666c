//! What every part is handed: this node's facts and links, which it may read, and the outbox.

use crate::fetch::Behind;
use crate::level::Opening;
use crate::link::{Link, channel, encode};
use crate::message::{ChainTip, Message};
use crate::status::Unserved;
use crate::{Channel, Command, Config, Host, LinkId, Notice, Now, Output, Problem, Tuning, WorkList};
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use twinlaw_history::{ChainFrontier, Role, Tip, WriterId};
use twinlaw_store::{Lookup, Snapshot};

/// It holds no part, so one part cannot reach another through it.
pub(crate) struct Node {
    pub(super) host: Arc<dyn Host>,
    pub(super) config: Config,
    pub(super) me: WriterId,
    pub(super) role: Role,
    /// New at each start of the process.
    pub(super) start: u64,
    pub(super) rng: fastrand::Rng,
    pub(super) now: Now,
    /// The history as of the last commit that has been dealt with here.
    pub(super) view: Snapshot,
    pub(super) list: Arc<WorkList>,
    pub(super) roots: BTreeSet<WriterId>,
    pub(super) links: BTreeMap<LinkId, Link>,
    /// The standing links to other plants.
    pub(super) mesh: Vec<LinkId>,
    /// The links whose opening may be able to go on.
    pub(super) stirred: BTreeSet<LinkId>,
    pub(super) out: VecDeque<Output>,
    /// The fetches that have been asked for, and not yet begun.
    pub(super) cold: Vec<(twinlaw_archive::Cold, crate::Patience, Option<crate::cold::Then>)>,
    pub(super) is_archive_down: bool,
    /// When anything but a heartbeat last happened.
    pub(super) active_ms: u64,
    dials: u64,
}

/// This node and its history.
impl Node {
    pub(super) fn new(host: Arc<dyn Host>, config: Config, seed: u64, now: Now) -> Node {
        let (mut rng, view) = (fastrand::Rng::with_seed(seed), host.take_commits().1);
        Node {
            me: host.identity().id(),
            role: host.identity().role(),
            start: rng.u64(..),
            rng,
            now,
            roots: view.enrolments().filter(|it| it.role() == Role::Root).map(|root| root.id()).collect(),
            view,
            list: host.work_list(),
            links: BTreeMap::new(),
            mesh: Vec::new(),
            stirred: BTreeSet::new(),
            out: VecDeque::new(),
            cold: Vec::new(),
            is_archive_down: false,
            active_ms: now.steady_ms,
            dials: 0,
            host,
            config,
        }
    }

    pub fn host(&self) -> &Arc<dyn Host> {
        &self.host
    }

    pub fn config(&self) -> &Config {
        &self.config
    }

    pub fn tuning(&self) -> &Tuning {
        &self.config.tuning
    }

    pub fn me(&self) -> WriterId {
        self.me
    }

    pub fn role(&self) -> Role {
        self.role
    }

    /// Tells this start of the process from others, and from its clones.
    pub fn start(&self) -> u64 {
        self.start
    }

    /// By the steady clock.
    pub fn now_ms(&self) -> u64 {
        self.now.steady_ms
    }

    /// Since 1970, for claimed times.
    pub fn wall_ms(&self) -> i64 {
        self.now.wall_ms
    }

    pub fn list(&self) -> &Arc<WorkList> {
        &self.list
    }

    /// The history as of the last commit that the parts have heard of.
    pub fn view(&self) -> &Snapshot {
        &self.view
    }

    /// The history as it is now, with commits that the parts have yet to hear of.
    pub fn snapshot(&self) -> Snapshot {
        self.host.store().snapshot()
    }

    /// As [`Node::holds`], but as of the [view](Node::view).
    pub fn has_seen(&self, (writer, tip): ChainTip) -> Lookup {
        self.view.holds_seal(writer, tip)
    }

    /// Whether this writer is the fleet's root.
    pub fn is_root(&self, writer: WriterId) -> bool {
        self.roots.contains(&writer)
    }

    pub fn is_whole(&self) -> bool {
        *self.list == WorkList::All
    }

    pub fn holds(&self, writer: WriterId, tip: Tip) -> Lookup {
        self.host.store().snapshot().holds_seal(writer, tip)
    }

    pub fn is_plant(&self, writer: WriterId) -> bool {
        self.view.enrolment(writer).is_some_and(|enrolment| enrolment.role() == Role::Plant)
    }

    pub fn chains<T>(&self, visit: impl FnOnce(&mut ChainFrontier) -> T) -> T {
        let (mut visit, mut result) = (Some(visit), None);
        self.host.with_chains(&mut |chains| result = visit.take().map(|visit| visit(chains)));
        result.expect("the host calls the visitor once")
    }
}

/// The links.
impl Node {
    pub fn links(&self) -> &BTreeMap<LinkId, Link> {
        &self.links
    }

    pub fn link(&self, id: LinkId) -> Option<&Link> {
        self.links.get(&id)
    }

    pub fn link_ids(&self, wanted: impl Fn(&Link) -> bool) -> Vec<LinkId> {
        self.links.iter().filter(|(_, link)| wanted(link)).map(|(id, _)| *id).collect()
    }

    /// The standing links to other plants.
    pub fn mesh(&self) -> &[LinkId] {
        &self.mesh
    }

    /// The standing links to other plants, but for this plant's clones.
    pub fn plants(&self) -> impl Iterator<Item = &Link> + Clone {
        self.mesh.iter().filter_map(|id| self.links.get(id)).filter(|link| link.peer.id() != self.me)
    }

    /// The plants in reach, nearest first. Those that are unfit come last.
    pub fn nearest_plants(&self) -> Vec<LinkId> {
        let near = self.mesh.iter().filter_map(|id| Some((*id, self.links.get(id)?)));
        let near = near
            .filter(|(_, link)| link.peer.id() != self.me && link.peer_ready && link.is_responsive(self.now.steady_ms));
        let cost = |link: &Link| (link.unfit.is_some(), link.pulse.round_trip_ms().unwrap_or(u64::MAX));
        let near: BTreeSet<_> = near.map(|(id, link)| (cost(link), id)).collect();
        near.into_iter().map(|(_, id)| id).collect()
    }

    /// The peer on a link, if it is a tablet.
    pub fn tablet_at(&self, link: LinkId) -> Option<WriterId> {
        self.links.get(&link).map(|link| &link.peer).filter(|peer| peer.role() == Role::Tablet).map(|peer| peer.id())
    }
}

/// The outbox. A message for a link that has ended is dropped.
impl Node {
    pub fn send(&mut self, id: LinkId, message: &Message) {
        let Some(link) = self.links.get(&id) else { return };
        // Nothing in an exchange waits for a sign of life, or for the last word of the node that syncs.
        let hops = match message {
            Message::Ping { .. } | Message::Pong { .. } => 0,
            Message::Level { .. } if link.opening.sync.is_some() => 0,
            _ => link.hops + 1,
        };
        let is_answer = matches!(message, Message::Pong { .. })
            || (matches!(message, Message::Echo { .. } | Message::Tally(_) | Message::Confirm(_))
                && !link.pulse.is_used());
        if !message.is_heartbeat() {
            self.end_rest();
        }
        self.post(id, channel(message), encode(hops, message));
        if is_answer {
            self.links.entry(id).and_modify(|link| link.pulse.on_answered());
        }
    }

    pub fn send_bytes(&mut self, id: LinkId, channel: Channel, message: Bytes) {
        self.end_rest();
        self.post(id, channel, message);
    }

    pub fn end_rest(&mut self) {
        self.active_ms = self.now.steady_ms;
    }

    fn post(&mut self, id: LinkId, channel: Channel, message: Bytes) {
        let Some(link) = self.links.get_mut(&id) else { return };
        link.pulse.on_sent();
        link.bytes_sent += message.len() as u64 + 4;
        self.out.push_back(Output::Network(Command::Send { link: id, channel, message }));
    }

    pub fn send_to_plants(&mut self, message: &Message) {
        let bytes = encode(0, message);
        for id in self.mesh.clone() {
            self.send_bytes(id, Channel::Urgent, bytes.clone());
        }
    }

    pub fn dial(&mut self, address: &str) -> LinkId {
        self.dials += 1;
        let link = LinkId(self.dials * 2 - 1);
        self.out.push_back(Output::Network(Command::Dial { link, address: address.to_owned() }));
        link
    }

    pub fn end_dial(&mut self, id: LinkId) {
        self.out.push_back(Output::Network(Command::Close(id)));
    }

    pub fn notify(&mut self, notice: Notice) {
        self.end_rest();
        self.out.push_back(Output::Notice(notice));
    }

    pub fn rng(&mut self) -> &mut fastrand::Rng {
        &mut self.rng
    }

    /// Something that the opening of this link may wait for has happened.
    pub fn stir(&mut self, id: LinkId) {
        self.stirred.insert(id);
    }

    /// Something that this node's hello waited for is done.
    pub fn stir_silent_links(&mut self) {
        self.stirred.extend(self.links.iter().filter(|(_, link)| !link.spoke).map(|(id, _)| *id));
    }
}

/// The three records on each link that parts may change. All else about a link is the wiring's to change.
impl Node {
    /// The record of a link's exchange, to which several parts add.
    pub fn opening_mut(&mut self, id: LinkId) -> Option<&mut Opening> {
        self.links.get_mut(&id).map(|link| &mut link.opening)
    }

    /// What the peer on a link has shown, and this node lacks.
    pub fn behind_mut(&mut self, id: LinkId) -> Option<&mut Behind> {
        self.links.get_mut(&id).map(|link| &mut link.behind)
    }

    /// Since when the tablet on a link has had lanes to fetch.
    pub fn unserved_mut(&mut self, id: LinkId) -> Option<&mut Unserved> {
        self.links.get_mut(&id).map(|link| &mut link.unserved)
    }

    /// Something has kept the peer's history out of this node, so the exchange on this link cannot end well.
    pub fn note_problem(&mut self, id: LinkId, problem: &Problem) {
        let Some(link) = self.links.get_mut(&id) else { return };
        if !matches!(link.opening.problem, Some(Problem::Refused(_))) {
            link.opening.problem = Some(problem.clone());
        }
    }
}
