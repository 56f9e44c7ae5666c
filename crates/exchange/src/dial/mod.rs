//! Which addresses to keep a link to, and when to try each again.

mod fallback;
mod hearsay;
mod names;
mod report;
#[cfg(test)]
mod tests;

pub(crate) use fallback::{Fallback, Neighbour, Neighbours};
pub use names::AddressNews;
pub use report::KnownPlant;

use crate::link::Link;
use crate::message::Message;
use crate::note::{self, Hint};
use crate::{Config, Host, LinkId, Node};
use hearsay::Hearsay;
use names::Names;
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::{Role, WriterId};

const NOTE: &str = "plants";
pub(crate) const OWN_ADDRESS: &str = "this address is the node's own";
/// A plant's address is in doubt once a dial has failed there, or has gone unanswered for this long.
const DOUBT_MS: u64 = 1_000;
/// A plant that has waited this long beside another with an empty disk looks for that one at its other addresses too.
const CLONE_DOUBT_MS: u64 = 5_000;
/// An address may lead to this node only now and then, as a balancer's does. It is its own after this many tries in a row.
const OWN_TRIES: u32 = 16;
/// The wait before such an address is tried again, and the longest after a refusal that only an operator can end.
const SELDOM_MS: u64 = 30_000;
const REFUSED_FIRST_MS: u64 = 1_000;
const PLANTS_MAX: usize = 4_096;
const ADDRESS_BYTES_MAX: usize = 300;

#[derive(Debug, Default)]
struct Target {
    /// When it was last due, its plant was linked in another way.
    is_covered: bool,
    /// Who answered there last, or is said to listen there.
    writer: Option<WriterId>,
    link: Option<LinkId>,
    error: Option<String>,
    configured: bool,
    /// The plant that is looked for there on hearsay alone.
    guess: Option<WriterId>,
    /// How often in a row this very process answered there, and not a clone of it.
    own_answers: u32,
    /// It is dialled because the name of a `--peer` lists it.
    is_listed: bool,
    is_balanced: bool,
    /// The network has said that the dial which is under way was refused.
    is_refused: bool,
    refusals: u32,
    /// Which start answered there last.
    start: Option<u64>,
    failures: u32,
    due_ms: u64,
    dialled_ms: u64,
}

#[derive(Debug, Default)]
pub(crate) struct Dialler {
    targets: BTreeMap<String, Target>,
    /// Where each other plant listens.
    plants: BTreeMap<WriterId, String>,
    hearsay: Hearsay,
    names: Names,
    note: Hint,
    /// A `--peer` at which nobody has answered is no longer taken for a plant.
    overlooks_silent: bool,
}

impl Dialler {
    pub fn new(host: &dyn Host, config: &Config) -> Self {
        let mut dialler = Dialler::default();
        for address in &config.peers {
            dialler.targets.insert(address.clone(), Target { configured: true, ..Target::default() });
        }
        let known: Option<Vec<(WriterId, String)>> = note::read(host, NOTE);
        known.into_iter().flatten().for_each(|(writer, address)| dialler.learn(writer, address));
        dialler.note = Hint::default();
        dialler
    }

    /// When an address that has failed is next to be dialled.
    pub fn due_ms(&self, swept_ms: u64) -> Option<u64> {
        let failed = self.targets.values().filter(|it| it.link.is_none() && !it.is_covered);
        failed.map(|it| it.due_ms).filter(|due_ms| *due_ms > swept_ms).min()
    }

    fn learn(&mut self, writer: WriterId, address: String) {
        let full = self.plants.len() >= PLANTS_MAX && !self.plants.contains_key(&writer);
        if full || address.len() > ADDRESS_BYTES_MAX || self.plants.get(&writer) == Some(&address) {
            return;
        }
        self.plants.retain(|_, theirs| *theirs != address);
        if let Some(old) = self.plants.insert(writer, address.clone())
            && self.targets.get(&old).is_some_and(|target| !target.configured && !target.is_listed)
        {
            self.targets.remove(&old);
        }
        let target = self.targets.entry(address).or_default();
        (target.writer, target.guess) = (Some(writer), None);
        self.note.on_changed();
    }

    pub fn on_address(&mut self, node: &Node, address: &str, news: AddressNews) {
        match (news, self.targets.get_mut(address)) {
            (AddressNews::Lists(addresses), _) => {
                self.names.set(address, addresses);
                self.follow_names(node);
            }
            (AddressNews::IsBalanced, Some(target)) => target.is_balanced = true,
            (AddressNews::Refuses, Some(target)) => target.is_refused = true,
            (_, None) => {}
        }
    }

    /// The addresses of the `--peer`s whose names may stand for several nodes.
    pub fn listed_addresses(&self) -> impl Iterator<Item = &String> {
        let is_split =
            |(name, it): &(&String, &Target)| it.configured && (self.names.is_shared(name) || it.own_answers > 0);
        self.targets.iter().filter(is_split).flat_map(|(name, _)| self.names.addresses(name))
    }

    /// At a plant each of those is a peer of its own. A tablet needs one at a time, and [falls back](Fallback) on the others.
    fn follow_names(&mut self, node: &Node) {
        if node.role() != Role::Plant {
            return;
        }
        let listed = BTreeSet::from_iter(self.listed_addresses().cloned());
        self.targets.retain(|address, target| {
            let has_left = target.is_listed && !listed.contains(address) && target.link.is_none();
            target.is_listed &= !has_left;
            !has_left || target.configured || self.plants.values().any(|known| known == address)
        });
        for address in listed {
            let target = self.targets.entry(address).or_default();
            (target.is_listed, target.guess) = (true, None);
        }
    }

    /// The name's other addresses, for a sync that has reached this IP address.
    pub fn others_of(&self, name: &str, reached: Option<&str>) -> Vec<String> {
        let is_other = |address: &&String| {
            address.rsplit_once(':').is_some_and(|(ip, _)| Some(ip.trim_matches(['[', ']'])) != reached)
        };
        self.names.addresses(name).iter().filter(|_| self.names.is_shared(name)).filter(is_other).cloned().collect()
    }

    /// Those that last answered at a `--peer`.
    pub fn own_peers(&self) -> Vec<WriterId> {
        self.targets.values().filter(|target| target.configured).filter_map(|target| target.writer).collect()
    }

    /// Dials the other addresses that are told of each plant that is not found at its own, and stops once it is. Returns
    /// those that are known as another plant's, which has gone from there.
    fn follow_hearsay(
        &mut self,
        is_linked: impl Fn(WriterId) -> bool,
        may_be_clone: impl Fn(WriterId) -> bool,
        is_revoked: impl Fn(WriterId) -> bool,
        now_ms: u64,
    ) -> BTreeSet<String> {
        let is_doubted =
            |target: &Target| target.failures > 0 || (target.link.is_some() && now_ms >= target.dialled_ms + DOUBT_MS);
        let is_lost = |plant: WriterId| {
            let ours = self.plants.get(&plant).and_then(|ours| self.targets.get(ours));
            (ours.is_none_or(|ours| ours.writer != Some(plant) || is_doubted(ours)) || may_be_clone(plant))
                && !is_linked(plant)
                && !is_revoked(plant)
        };
        let is_vacated = |at: &String, plant| {
            let other = self.targets.get(at).and_then(|target| target.writer).filter(|other| *other != plant);
            other.is_some_and(|other| is_revoked(other) || self.plants.get(&other).is_some_and(|its| its != at))
        };
        let vacated = self.hearsay.all().filter(|(plant, at)| is_vacated(at, *plant) && is_lost(*plant));
        let vacated = vacated.map(|(_, at)| at.clone()).collect();
        let guesses = self.hearsay.all().filter(|(plant, at)| !self.targets.contains_key(*at) && is_lost(*plant));
        for (plant, address) in Vec::from_iter(guesses.map(|(plant, address)| (plant, address.clone()))) {
            self.targets.insert(address, Target { writer: Some(plant), guess: Some(plant), ..Target::default() });
        }
        self.targets.retain(|address, target| {
            target.link.is_some()
                || target.guess.is_none_or(|plant| self.hearsay.has(plant, address) && !is_linked(plant))
        });
        vacated
    }

    pub fn address_of(&self, plant: WriterId) -> Option<&str> {
        self.plants.get(&plant).map(String::as_str)
    }

    pub fn addresses(&self) -> Vec<(WriterId, String)> {
        self.plants.iter().map(|(writer, address)| (*writer, address.clone())).collect()
    }

    pub fn sweep(&mut self, node: &mut Node) {
        let now_ms = node.now_ms();
        // Clones have one id, and a link to one of them does not reach the others. That matters for this node's own, and
        // for a plant that cannot help this one to start, since its clone may have kept its disk.
        let is_waiting = !node.host().is_ready();
        let is_empty = |link: &Link| {
            link.mesh && !link.peer_ready && !link.vouch.theirs.established && now_ms >= link.opened_ms + CLONE_DOUBT_MS
        };
        let is_no_help = |link: &Link| is_waiting && is_empty(link);
        let mesh = || node.mesh().iter().filter_map(|id| node.link(*id));
        // This plant's own clone may be waiting beside the empty clone of any other.
        let has_empty_clone = mesh().any(|link| link.peer.id() == node.me() && is_empty(link));
        let is_linked = |plant| mesh().any(|link| link.peer.id() == plant && !is_no_help(link));
        let may_be_clone = |plant| is_waiting && mesh().any(|link| link.peer.id() == plant && is_no_help(link));
        let is_revoked = |plant| node.view().is_revoked(plant);
        let vacated = self.follow_hearsay(is_linked, may_be_clone, is_revoked, now_ms);
        let reaches = |link: &Link, target: &Target| {
            let is_same_start = target.start == Some(link.peer_start);
            target.writer == Some(link.peer.id())
                && (is_same_start || !(link.peer.id() == node.me() || is_no_help(link) || has_empty_clone))
        };
        let stands = |link: &Link| !link.once && !link.is_half_open(now_ms);
        let linked = |target: &Target| node.links().values().any(|link| stands(link) && reaches(link, target));
        let due = self.targets.iter().filter(|(_, target)| target.link.is_none() && target.due_ms <= now_ms);
        let due = due.filter(|(at, it)| {
            it.configured || it.is_listed || !it.writer.is_some_and(is_revoked) || vacated.contains(*at)
        });
        let (covered, due): (Vec<_>, Vec<_>) = due
            .map(|(address, target)| {
                let is_own = target.own_answers > 0 && node.config().advertise.as_ref() == Some(address);
                (address.clone(), is_own || (linked(target) && !vacated.contains(address)))
            })
            .partition(|(_, covered)| *covered);
        for (address, _) in covered {
            let target = self.targets.entry(address).or_default();
            (target.is_covered, target.due_ms) = (true, now_ms + node.rng().u64(100..400));
        }
        for (address, _) in due {
            let link = node.dial(&address);
            self.targets
                .entry(address)
                .and_modify(|it| (it.link, it.dialled_ms, it.is_covered) = (Some(link), now_ms, false));
        }
        if self.note.is_due() {
            let addresses = self.addresses();
            node.send_to_plants(&Message::Plants(addresses.clone()));
            self.note.save(node, NOTE, &addresses, |dialler: &mut Self| &mut dialler.note);
        }
    }

    /// A tablet has reason to think that its network is back, so it dials its peers without waiting.
    pub fn hurry(&mut self, node: &Node) {
        let unanswered = self.targets.values_mut().filter(|it| (it.own_answers, it.refusals) == (0, 0));
        unanswered.for_each(|it| (it.failures, it.due_ms) = (0, it.due_ms.min(node.now_ms())));
    }

    /// The address of a standing link that this node dialled, now that `peer` has answered there.
    pub fn on_answered(&mut self, link: LinkId, peer: WriterId) -> Option<String> {
        let (address, target) = self.targets.iter_mut().find(|(_, target)| target.link == Some(link))?;
        target.writer = Some(peer);
        Some(address.clone())
    }

    pub fn on_greeted(&mut self, link: LinkId, start: u64) {
        self.targets.values_mut().filter(|target| target.link == Some(link)).for_each(|it| it.start = Some(start));
    }

    /// `link` is none if nobody answered.
    pub fn on_ended(&mut self, node: &mut Node, id: LinkId, reason: &str, link: Option<&Link>) {
        let Some((address, target)) = self.targets.iter_mut().find(|(_, it)| it.link == Some(id)) else { return };
        let was_level = link.is_some_and(|link| link.opening.level_sent);
        let is_own = target.writer == Some(node.me()) && reason.ends_with(OWN_ADDRESS);
        let own_answers = if node.config().advertise.as_ref() == Some(address) { OWN_TRIES } else { 1 };
        target.own_answers = if is_own { target.own_answers.saturating_add(own_answers) } else { 0 };
        let is_refused = std::mem::take(&mut target.is_refused) || link.is_some_and(|link| link.is_refused);
        // The last words of a refusal may be lost with the connection.
        let is_refused = is_refused || (target.refusals > 0 && link.is_some_and(|link| !link.greeted));
        target.refusals = if is_refused { target.refusals.saturating_add(1) } else { 0 };
        target.failures = if was_level { 0 } else { target.failures.saturating_add(1) };
        let tuning = node.tuning();
        // A dial that nobody answers costs the other end nothing, and a plant that is away holds up the fleet.
        let is_urgent = link.is_none() && node.role() == Role::Plant;
        let most_ms = if is_urgent { tuning.redial_plant_ms } else { tuning.redial_max_ms };
        let backoff_ms = match (target.own_answers, target.refusals) {
            (0, 0) => (tuning.redial_first_ms << target.failures.min(10)).min(most_ms),
            (0, refusals) => (REFUSED_FIRST_MS << refusals.min(10)).min(SELDOM_MS),
            (1..OWN_TRIES, _) => 0,
            _ => SELDOM_MS,
        };
        target.due_ms = node.now_ms() + node.rng().u64(backoff_ms / 2..=backoff_ms);
        (target.link, target.error) = (None, Some(reason.to_owned()));
        if is_own {
            self.follow_names(node);
        }
    }

    /// Two plants have greeted each other.
    pub fn introduce(&mut self, node: &mut Node, id: LinkId, listen: Option<String>) {
        let link = &node.links()[&id];
        // An address that leads to several plants is no plant's own, and a balancer hides where each listens.
        let dialled = link.address.as_ref();
        let is_balanced = dialled.and_then(|at| self.targets.get(at)).is_some_and(|target| target.is_balanced);
        let address = dialled.filter(|at| !is_balanced && !self.names.is_shared(at)).cloned();
        let address = address.or_else(|| reachable(listen?, link.ends.remote_ip.as_deref().filter(|_| !is_balanced)));
        if let Some(address) = address.filter(|_| link.peer.id() != node.me()) {
            let (peer, is_new) = (link.peer.id(), !self.plants.contains_key(&link.peer.id()));
            let earlier = self.plants.get(&peer).filter(|earlier| **earlier != address).cloned();
            self.learn(peer, address.clone());
            match link.vouch.theirs.established {
                true => self.hearsay.forget(peer),
                // It may be an empty clone of a plant that still listens there.
                false => earlier.into_iter().for_each(|earlier| self.hearsay.tell(peer, earlier)),
            }
            // At once, so that no plant counts this one's copy of a first list while it takes the fleet to be smaller.
            if is_new {
                node.send_to_plants(&Message::Plants(vec![(peer, address)]));
            }
        }
        node.send(id, &Message::Plants(self.addresses()));
    }

    pub fn on_plants(&mut self, node: &Node, link: LinkId, addresses: Vec<(WriterId, String)>) {
        if node.role() != Role::Plant || node.links()[&link].peer.role() != Role::Plant {
            return;
        }
        for (writer, address) in addresses.into_iter().filter(|it| it.0 != node.me() && it.1.len() <= ADDRESS_BYTES_MAX)
        {
            let taken = self.targets.get(&address).is_some_and(|target| target.writer.is_some());
            match self.plants.get(&writer) {
                None if !taken => self.learn(writer, address),
                Some(ours) if *ours == address => {}
                _ => self.hearsay.tell(writer, address),
            }
        }
    }

    /// The `--peer`s in the order in which a sync tries them: first those that answer on a standing link.
    pub fn peers_to_try(&self, node: &Node) -> Vec<String> {
        let answers = |address: &String| {
            let link = self.targets.get(address).and_then(|target| node.link(target.link?));
            link.is_some_and(|link| link.is_responsive(node.now_ms()))
        };
        let mut peers = node.config().peers.clone();
        peers.sort_by_key(|address| !answers(address));
        peers
    }
}

/// A plant that listens on every interface is reached at the address that its link came from.
pub fn reachable(listen: String, remote_ip: Option<&str>) -> Option<String> {
    let (host, port) = listen.rsplit_once(':')?;
    match (host, remote_ip) {
        ("0.0.0.0" | "[::]", Some(ip)) if ip.contains(':') => Some(format!("[{ip}]:{port}")),
        ("0.0.0.0" | "[::]", ip) => Some(format!("{}:{port}", ip?)),
        _ => Some(listen),
    }
}
