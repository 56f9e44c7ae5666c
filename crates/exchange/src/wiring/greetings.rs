//! The two hellos that open a link, and settle what kind it is.

use crate::level::Gate;
use crate::link::Link;
use crate::message::{Hello, Message, Offer, PROTOCOL_VERSION, PlantHello};
use crate::referral::Willing;
use crate::spread::letters::Stamp;
use crate::{Exchange, LinkId};
use twinlaw_history::{Role, WriterId};

impl Exchange {
    /// Speaks first on a link that this node dialled, and otherwise answers what came before it could.
    pub(super) fn speak(&mut self, id: LinkId) {
        let Some(link) = self.node.links.get_mut(&id) else { return };
        if id.0 % 2 == 1 {
            self.send_hello(id, &[]);
        } else {
            link.take_early().into_iter().for_each(|message| self.handle(id, message));
        }
    }

    fn send_hello(&mut self, id: LinkId, theirs: &[Offer]) {
        self.held.note_log_at_hello(&self.node, id);
        // The list may be asked for before the plant's hello has come.
        if !self.node.is_whole() && self.node.link(id).is_some_and(|link| link.peer.role() == Role::Plant) {
            for lanes in self.held.bundles().filter_map(|name| self.held.bundle(name)) {
                self.follower.follow_loose(&mut self.node, id, lanes);
            }
        }
        let (offers, standing) = (self.opening_offers(id, theirs), self.vouching.standing_for(&self.node, id));
        let lags = self.telling.lags.take_untold(&self.node, id, |writer| offers.iter().any(|it| it.writer == writer));
        let whole = self.node.is_whole().then(|| self.node.chains(|chains| chains.history_hash()));
        let loose = if self.node.role == Role::Tablet { self.held.loose_digest() } else { 0 };
        let willing = self.willing_to_be_referred(id);
        let is_new = self.follower.is_new_to(self.node.links[&id].peer.id(), &self.node.list);
        // A sync that brings nothing must stay small, and a list that is a little old does as well.
        let is_worth_it = |digest: &u32| {
            !self.node.links[&id].once || *digest == 0 || !self.carrier.is_own_saved(&self.node, &self.held)
        };
        let neighbours = (self.node.role == Role::Tablet).then(|| self.fallback.digest()).filter(is_worth_it);
        let link = self.node.links.get_mut(&id).expect("the caller found the link");
        let are_plants = (self.node.role, link.peer.role()) == (Role::Plant, Role::Plant);
        link.stamp = are_plants.then(|| Stamp::new(self.node.host.identity(), self.node.start, link.peer.id()));
        (link.spoke, link.may_be_referred, link.vouch.ours) = (true, willing != Willing::No, standing);
        let listen = link.ends.listen.clone().or_else(|| self.node.config.advertise.clone());
        let listen = listen.filter(|_| !link.once);
        let plant = link.stamp.map(|stamp| Box::new(PlantHello { listen, site: self.node.config.site.clone(), stamp }));
        let hello = Hello {
            start: self.node.start,
            whole,
            loose,
            once: link.once,
            willing,
            is_new,
            standing,
            neighbours,
            offers,
            plant,
        };
        // A whole-history tablet's packs come in the stream that follows the comparison.
        if whole.is_none() {
            self.enclose(id);
        }
        self.node.send(id, &Message::Hello { version: PROTOCOL_VERSION, hello });
        lags.iter().for_each(|lags| self.node.send(id, lags));
        if self.node.role == Role::Tablet && !self.carrier.is_own_saved(&self.node, &self.held) {
            self.node.send(id, &Message::Clock(self.node.wall_ms()));
        }
        // The answer is mostly empty, so it must cost no round trip of its own.
        if self.node.host.past().is_some_and(|past| past.lost_ms.is_none()) {
            self.follower.regain_past(&mut self.node, id, self.carrier.saved());
        }
        self.tell_version(id);
    }

    /// Whether a greeting has changed [`Lag::NOTE`](crate::Lag::NOTE) since the last call.
    pub fn take_news_of_lags(&mut self) -> bool {
        self.telling.lags.take_news()
    }

    pub(super) fn on_hello(&mut self, id: LinkId, hello: Hello) {
        // Any other sync is small, or has its token here. But a plant that is catching up can serve none.
        if hello.willing != Willing::No && (hello.is_new || !self.can_serve_syncs()) && self.refer(id, hello.willing) {
            return;
        }
        let both_whole = hello.whole.filter(|_| self.node.is_whole());
        let link = self.node.links.get_mut(&id).expect("the caller found the link");
        link.on_hello(&hello, self.node.role, self.node.now.steady_ms);
        link.opening.comparing = both_whole.is_some();
        let is_gated = self.node.role == Role::Plant && link.peer.role() == Role::Tablet && !self.node.host.is_ready();
        link.opening.gate = is_gated.then(|| Gate::new(&hello, self.node.now.steady_ms));
        // A sync that brings nothing must stay small. Only then does a tablet not ask for neighbours.
        let is_empty = link.once && !hello.is_new && hello.neighbours.is_none();
        let tells_the_time = self.node.role == Role::Plant && link.peer.role() == Role::Tablet && !is_empty;
        let (listener, mesh) = (!link.spoke, link.mesh);
        if link.peer.id() == self.node.me && hello.start == self.node.start {
            return self.close(id, crate::dial::OWN_ADDRESS);
        }
        if listener {
            self.send_hello(id, &hello.offers);
        } else {
            self.dialler.on_greeted(id, hello.start);
        }
        if tells_the_time {
            self.node.send(id, &Message::Clock(self.node.wall_ms()));
        }
        if mesh {
            if let Some(spare) = self.spare_link(id) {
                self.close(spare, "these plants have another link");
            }
            if !self.node.links.contains_key(&id) {
                return;
            }
            self.ping(id);
            self.tell_own_address(id);
            self.roster.on_greeted(&self.node, id);
            self.dialler.introduce(&mut self.node, id, hello.plant.and_then(|plant| plant.listen));
            self.node.mesh.push(id);
            self.word_of_eras.iter().for_each(|word| self.node.send(id, word));
            self.spread.on_greeted(&mut self.node, id);
            self.vouching.on_greeted(&self.node, id);
            self.touch.iter_mut().for_each(|touch| touch.on_link_up(id, self.node.links[&id].peer.id()));
            self.arrears
                .iter_mut()
                .for_each(|it| it.on_link_up(id, self.node.links[&id].peer.id(), self.node.now.steady_ms));
            self.held.list_for_start(&mut self.node, &self.fetch, id);
        }
        hello.offers.into_iter().for_each(|offer| self.on_offer(id, offer));
        self.take_enclosed(id);
        self.tell_of_unsaved_history([id]);
        if self.unfit().is_some() {
            self.tell_fitness(id);
        }
        if hello.neighbours.is_some() {
            self.tell_neighbours([id]);
        }
        if let Some(hash) = both_whole.filter(|_| listener) {
            self.on_history_hash(id, hash, true);
        }
        let overtook = self.node.links.get_mut(&id).map(|link| link.take_early());
        overtook.into_iter().flatten().for_each(|message| self.handle(id, message));
        self.node.stir(id);
    }

    /// When two plants have dialled each other, both ends drop the link that the one with the higher id dialled.
    fn spare_link(&self, new: LinkId) -> Option<LinkId> {
        let life = |link: &Link| (link.peer.id(), link.peer_start);
        let theirs: (WriterId, u64) = life(&self.node.links[&new]);
        let (old, link) = self.node.links.iter().find(|(id, link)| **id != new && link.mesh && life(link) == theirs)?;
        let preferred = |id: LinkId| (id.0 % 2 == 1) == ((self.node.me, self.node.start) < theirs);
        Some(if preferred(*old) && !preferred(new) && link.is_responsive(self.node.now.steady_ms) { new } else { *old })
    }
}
