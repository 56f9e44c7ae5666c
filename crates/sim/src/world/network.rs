//! Connections as TCP gives them: nothing is lost or reordered within a channel, a cut only holds messages up, and a
//! node that loses power says nothing.

use super::node::Process;
use super::{NodeId, World};
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use twinlaw_exchange::{AddressNews, Channel, Command, LinkId, MESSAGE_BYTES_MAX};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const DIAL_TIMEOUT_MS: u64 = 3_000;

/// A place with no delay within it. Sites stand in a row, and this is the delay, one way, from the start of the row.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Site(pub u64);

/// One end of a connection.
type Socket = (Process, LinkId);

pub(super) enum Event {
    /// A dial's handshake reaches the node that was dialled.
    Dialled(Socket, Option<NodeId>),
    /// Something may have arrived.
    Arrival(Socket),
    DialTimedOut(Socket),
}

/// What is on its way to one socket.
struct Inbox {
    peer: Socket,
    /// For a socket that has dialled, when the handshake ends. Nothing is delivered before that.
    opens_ms: Option<u64>,
    channels: [VecDeque<(u64, Bytes)>; 2],
    /// When and why the connection ends, after all that is in the channels.
    end: Option<(u64, &'static str)>,
}

#[derive(Default)]
pub(super) struct Network {
    seed: u64,
    open: BTreeMap<Socket, Inbox>,
    /// From and to.
    cuts: BTreeSet<(NodeId, NodeId)>,
    held_up: BTreeSet<Socket>,
    /// One way, for the pairs whose distance is not left to chance. The lower node comes first.
    distances_ms: BTreeMap<(NodeId, NodeId), u64>,
    sites: BTreeMap<NodeId, Site>,
    /// From and to, for the lines that are slower than the rest.
    bytes_per_ms: BTreeMap<(NodeId, NodeId), u64>,
    /// Who listens at each address that is not a node's name.
    listeners: BTreeMap<String, NodeId>,
    /// The nodes that each name lists.
    names: BTreeMap<String, Vec<NodeId>>,
    bytes_sent: u64,
    messages_sent: u64,
    bytes_between: foldhash::HashMap<(NodeId, NodeId), u64>,
}

impl Network {
    pub fn new(seed: u64) -> Network {
        Network { seed, ..Network::default() }
    }

    fn sockets(&self, process: Process) -> impl Iterator<Item = (Socket, &Inbox)> {
        self.open.range((process, LinkId(0))..=(process, LinkId(u64::MAX))).map(|(socket, inbox)| (*socket, inbox))
    }
}

impl World {
    pub fn address(&self, node: NodeId) -> String {
        format!("node{}:1", node.0)
    }

    /// Gives a node another address, which it advertises from its next start. Its name still leads to it.
    pub fn move_to(&mut self, node: NodeId, address: &str) {
        self.network.listeners.retain(|_, listener| *listener != node);
        self.network.listeners.insert(address.to_owned(), node);
        self.config(node).advertise = Some(address.to_owned());
    }

    /// Makes a name for the addresses of these nodes. A dial reaches the first that answers.
    pub fn list_under(&mut self, name: &str, nodes: &[NodeId]) {
        self.network.names.insert(name.to_owned(), nodes.to_vec());
    }

    fn resolve(&mut self, dialler: Process, address: &str) -> Option<NodeId> {
        if let Some(nodes) = self.network.names.get(address).cloned() {
            let (name, addresses) = (address.to_owned(), nodes.iter().map(|node| self.address(*node)).collect());
            self.input(dialler, move |core| core.exchange().on_address(&name, AddressNews::Lists(addresses)));
            return nodes.into_iter().find(|node| self.is_running(*node) && !self.is_cut(dialler.node, *node));
        }
        if let Some(node) = self.network.listeners.get(address) {
            return Some(*node);
        }
        let index = address.strip_prefix("node")?.strip_suffix(":1")?.parse().ok()?;
        (index < self.nodes.len()).then_some(NodeId(index))
    }

    /// By all nodes so far.
    pub fn bytes_sent(&self) -> u64 {
        self.network.bytes_sent
    }

    /// By all nodes so far.
    pub fn messages_sent(&self) -> u64 {
        self.network.messages_sent
    }

    /// By one node to another so far.
    pub fn bytes_sent_between(&self, from: NodeId, to: NodeId) -> u64 {
        self.network.bytes_between.get(&(from, to)).copied().unwrap_or(0)
    }

    /// Holds up all that the two send each other, until it is healed.
    pub fn cut(&mut self, a: NodeId, b: NodeId) {
        self.network.cuts.extend([(a, b), (b, a)]);
    }

    pub fn cut_one_way(&mut self, from: NodeId, to: NodeId) {
        self.network.cuts.insert((from, to));
    }

    /// Cuts `side` off from every other node that there is now.
    pub fn isolate(&mut self, side: &[NodeId]) {
        for other in self.nodes().filter(|node| !side.contains(node)) {
            side.iter().for_each(|node| self.cut(*node, other));
        }
    }

    /// Whether either direction is cut.
    pub fn is_cut(&self, a: NodeId, b: NodeId) -> bool {
        self.network.cuts.contains(&(a, b)) || self.network.cuts.contains(&(b, a))
    }

    pub fn heal_between(&mut self, a: NodeId, b: NodeId) {
        self.network.cuts.retain(|cut| ![(a, b), (b, a)].contains(cut));
        for socket in std::mem::take(&mut self.network.held_up) {
            let delay_ms = self.rng.u64(..=self.timing.latency_ms);
            self.schedule(delay_ms, super::Event::Network(Event::Arrival(socket)));
        }
    }

    /// Fixes the delay between two nodes, each way.
    pub fn set_distance(&mut self, a: NodeId, b: NodeId, one_way_ms: u64) {
        self.network.distances_ms.insert((a.min(b), a.max(b)), one_way_ms);
    }

    /// Fixes what each channel from one node to another carries.
    pub fn set_rate(&mut self, from: NodeId, to: NodeId, bytes_per_ms: u64) {
        self.network.bytes_per_ms.insert((from, to), bytes_per_ms);
    }

    /// Undoes [`World::set_rate`].
    pub fn unset_rate(&mut self, from: NodeId, to: NodeId) {
        self.network.bytes_per_ms.remove(&(from, to));
    }

    /// Puts nodes at a site. [`World::set_distance`] overrides this, and the delays of a node at no site are drawn.
    pub fn place(&mut self, nodes: &[NodeId], site: Site) {
        self.network.sites.extend(nodes.iter().map(|node| (*node, site)));
    }

    pub fn site(&self, node: NodeId) -> Option<Site> {
        self.network.sites.get(&node).copied()
    }

    /// Ends every cut.
    pub fn heal(&mut self) {
        while let Some((a, b)) = self.network.cuts.first() {
            self.heal_between(*a, *b);
        }
    }

    /// Resets the connections between two nodes. Each end gets a first part of what was on its way.
    pub fn drop_connections(&mut self, a: NodeId, b: NodeId) {
        for (from, to) in [(a, b), (b, a)] {
            let sockets = self.process(to).into_iter().flat_map(|process| self.network.sockets(process));
            let sockets: Vec<_> = sockets.filter(|(_, inbox)| inbox.peer.0.node == from).map(|it| it.0).collect();
            sockets.into_iter().for_each(|socket| self.reset(socket, Some("the connection was reset")));
        }
    }

    /// Resets one of a node's connections, counted from its oldest, and leaves the others alone.
    pub fn drop_one_connection(&mut self, node: NodeId, index: usize) {
        let socket = self.process(node).and_then(|process| self.network.sockets(process).nth(index));
        let ends = socket.map(|(socket, inbox)| [socket, inbox.peer]).expect("the node has that many");
        ends.into_iter().for_each(|socket| self.reset(socket, Some("the connection was reset")));
    }

    /// Forgets a process's sockets. The kernel of one that was killed tells their peers.
    pub(super) fn abandon_sockets(&mut self, process: Process, killed: bool) {
        let sockets: Vec<_> = self.network.sockets(process).map(|(socket, inbox)| (socket, inbox.peer)).collect();
        for (socket, peer) in sockets {
            self.network.open.remove(&socket);
            self.reset(peer, killed.then_some("the peer's process ended"));
        }
    }

    fn reset(&mut self, socket: Socket, reason: Option<&'static str>) {
        let Some(inbox) = self.network.open.get_mut(&socket) else { return };
        inbox.channels.iter_mut().for_each(|channel| channel.truncate(self.rng.usize(..=channel.len())));
        if let Some(reason) = reason {
            self.end(socket, reason);
        }
    }

    fn end(&mut self, socket: Socket, reason: &'static str) {
        let Some(peer) = self.network.open.get(&socket).filter(|inbox| inbox.end.is_none()).map(|it| it.peer) else {
            return;
        };
        let delay_ms = self.delay_ms(peer.0.node, socket.0.node);
        self.network.open.entry(socket).and_modify(|inbox| inbox.end = Some((self.now_ms + delay_ms, reason)));
        self.schedule(delay_ms, super::Event::Network(Event::Arrival(socket)));
    }

    fn delay_ms(&mut self, from: NodeId, to: NodeId) -> u64 {
        let pair = (from.min(to).0 as u64) << 32 | from.max(to).0 as u64;
        let set_ms = self.network.distances_ms.get(&(from.min(to), from.max(to)));
        let distance_ms = match (set_ms, self.site(from).zip(self.site(to))) {
            (Some(set_ms), _) => *set_ms,
            (None, Some((here, there))) if here == there => return 0,
            (None, Some((here, there))) => here.0.abs_diff(there.0),
            (None, None) => xxh3_64_with_seed(&pair.to_be_bytes(), self.network.seed) % (self.timing.latency_ms + 1),
        };
        distance_ms + self.rng.u64(..=self.timing.jitter_ms)
    }

    fn link_down(&mut self, socket: Socket, reason: &'static str) {
        self.network.open.remove(&socket);
        self.input(socket.0, move |core| core.exchange().link_down(socket.1, reason));
    }

    fn link_up(&mut self, socket: Socket, peer: NodeId) {
        let peer = self.identity(peer).enrolment().clone();
        self.input(socket.0, move |core| core.exchange().link_up(socket.1, peer, Default::default()));
    }

    pub(super) fn carry_out(&mut self, process: Process, command: Command) {
        match command {
            Command::Dial { link, address } => {
                let target = self.resolve(process, &address);
                let delay_ms = target.map_or(0, |target| 3 * self.delay_ms(process.node, target));
                self.schedule(delay_ms, super::Event::Network(Event::Dialled((process, link), target)));
            }
            Command::Send { link, channel, message } => self.send((process, link), channel, message),
            Command::Sound(link) => {
                let peer = self.network.open.get(&(process, link)).map(|inbox| inbox.peer.0);
                if peer.is_some_and(|peer| self.is_alive(peer) && !self.is_cut(process.node, peer.node)) {
                    self.input(process, move |core| core.exchange().on_acknowledged(link, 0));
                }
            }
            Command::Close(link) => {
                if let Some(peer) = self.network.open.get(&(process, link)).map(|inbox| inbox.peer) {
                    self.link_down((process, link), "the link was closed here");
                    self.end(peer, "the peer closed the link");
                }
            }
        }
    }

    fn send(&mut self, from: Socket, channel: Channel, message: Bytes) {
        assert!(message.len() <= MESSAGE_BYTES_MAX, "a message of {} bytes is past the limit", message.len());
        self.digest.update(&message);
        self.network.bytes_sent += message.len() as u64;
        self.network.messages_sent += 1;
        let Some(to) = self.network.open.get(&from).map(|inbox| inbox.peer) else { return };
        *self.network.bytes_between.entry((from.0.node, to.0.node)).or_default() += message.len() as u64;
        self.traffic.iter_mut().for_each(|it| it.on_message([from.0.node, to.0.node], channel, &message, self.now_ms));
        let earliest_ms = self.now_ms + self.delay_ms(from.0.node, to.0.node);
        let bytes_per_ms =
            *self.network.bytes_per_ms.get(&(from.0.node, to.0.node)).unwrap_or(&self.timing.bytes_per_ms);
        let restarted = !self.is_alive(to.0) && self.is_running(to.0.node);
        match self.network.open.get_mut(&to) {
            Some(Inbox { end: None, channels, .. }) => {
                let queue = &mut channels[usize::from(channel == Channel::Bulk)];
                let free_ms = queue.back().map_or(0, |(due_ms, _)| *due_ms).max(earliest_ms);
                let due_ms = free_ms + message.len() as u64 / bytes_per_ms;
                queue.push_back((due_ms, message));
                self.schedule(due_ms - self.now_ms, super::Event::Network(Event::Arrival(to)));
            }
            None if restarted => self.end(from, "the peer has restarted"),
            _ => {}
        }
    }

    pub(super) fn on_network(&mut self, event: Event) {
        match event {
            Event::Dialled(dialler, target) => self.on_dialled(dialler, target),
            Event::Arrival(socket) => self.deliver(socket),
            Event::DialTimedOut(socket) => self.link_down(socket, "the dial timed out"),
        }
    }

    fn on_dialled(&mut self, dialler: Socket, target: Option<NodeId>) {
        let from = dialler.0.node;
        if target.is_some_and(|to| self.is_cut(from, to) || self.is_paused(to)) {
            return self.schedule(DIAL_TIMEOUT_MS, super::Event::Network(Event::DialTimedOut(dialler)));
        }
        let Some(process) = target.and_then(|to| self.process(to)).filter(|_| self.is_alive(dialler.0)) else {
            return self.link_down(dialler, "nothing listens there");
        };
        let listener = (process, self.nodes[process.node.0].running.as_mut().expect("it has a process").new_link());
        let delay_ms = self.delay_ms(process.node, from);
        let inbox = |peer, opens_ms| Inbox { peer, opens_ms, channels: Default::default(), end: None };
        self.network.open.insert(listener, inbox(dialler, None));
        self.network.open.insert(dialler, inbox(listener, Some(self.now_ms + delay_ms)));
        self.link_up(listener, from);
        self.schedule(delay_ms, super::Event::Network(Event::Arrival(dialler)));
    }

    fn deliver(&mut self, socket: Socket) {
        let now_ms = self.now_ms;
        let Some(inbox) = self.network.open.get_mut(&socket).filter(|inbox| inbox.opens_ms <= Some(now_ms)) else {
            return;
        };
        let from = inbox.peer.0.node;
        if self.network.cuts.contains(&(from, socket.0.node)) {
            match inbox.opens_ms {
                Some(_) => self.on_network(Event::DialTimedOut(socket)),
                None => _ = self.network.held_up.insert(socket),
            }
            return;
        }
        let mut arrived = Vec::new();
        for channel in &mut inbox.channels {
            arrived.extend(std::iter::from_fn(|| channel.pop_front_if(|(due_ms, _)| *due_ms <= now_ms)));
        }
        let end = inbox.end.filter(|(due_ms, _)| *due_ms <= now_ms && inbox.channels.iter().all(VecDeque::is_empty));
        if inbox.opens_ms.take().is_some() {
            self.link_up(socket, from);
        }
        if !arrived.is_empty() {
            self.note_lags(from, socket.0.node);
        }
        for (_, message) in arrived {
            let message = self.as_read_by(socket.0.node, message);
            self.input(socket.0, move |core| core.exchange().received(socket.1, &message));
        }
        if let Some((_, reason)) = end {
            self.link_down(socket, reason);
        }
    }
}
