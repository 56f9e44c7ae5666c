//! Tells the parts when a link opens or ends.

use crate::link::Link;
use crate::message::Message;
use crate::{Command, Ends, Exchange, LinkId, Output, PlantLink, Problem};
use twinlaw_history::{Enrolment, Role, WriterId};

/// Ends the last words to a revoked peer. A tablet shows them in its status, since no retry will help.
pub(super) const IS_REVOKED: &str = " is revoked";

impl Exchange {
    /// A link has opened, and TLS has shown that the other end holds the key of `peer`.
    pub fn link_up(&mut self, id: LinkId, peer: Enrolment, ends: Ends) {
        self.node.notify(crate::Notice::Linked(Box::new(peer.clone())));
        let mut sync = self.syncs.on_answered(&mut self.node, id);
        if let Some(sync) = &mut sync {
            sync.spares.extend(self.dialler.others_of(&sync.address, ends.remote_ip.as_deref()).into_iter().rev());
        }
        let address = sync.as_ref().map(|sync| sync.address.clone());
        let address =
            address.or_else(|| self.dialler.on_answered(id, peer.id())).or_else(|| self.fallback.address_of(id));
        let link = Link::new(peer, ends, address, sync, self.node.now_ms());
        self.contacts.on_heard(&self.node, &link);
        self.node.links.insert(id, link);
        self.node.stir(id);
        self.on_link_opened();
        self.close_if_revoked(id);
        self.close_if_old_plant(id);
        self.close_if_not_mate(id);
    }

    /// A link has ended, or a dial has failed.
    pub fn link_down(&mut self, id: LinkId, reason: &str) {
        let link = self.node.links.remove(&id);
        self.dialler.on_ended(&mut self.node, id, reason, link.as_ref());
        self.fallback.on_ended(&self.node, id, link.as_ref());
        let Some(mut link) = link else {
            if let Some((sync, problem)) = self.syncs.on_failed(id, reason) {
                self.end_sync(id, sync, Err(problem));
            }
            return;
        };
        self.contacts.on_ended(&self.node, &link);
        if !link.once && !link.is_referred && !reason.ends_with(crate::dial::OWN_ADDRESS) {
            tracing::info!(peer = link.peer.name(), reason, "link ended");
        }
        if let Some(sync) = link.opening.sync.take() {
            let problem = Problem::Unreachable(format!("the link to {} ended early: {reason}", sync.address));
            self.end_sync(id, sync, Err(link.opening.problem.take().unwrap_or(problem)));
        }
        self.node.end_rest();
        self.node.mesh.retain(|other| *other != id);
        self.spread.on_link_down(id, link.mesh);
        if link.mesh {
            self.lone.on_plant_left(self.node.now_ms());
        }
        self.roster.on_link_down(id);
        self.owed.forget_link(id);
        self.touch.iter_mut().for_each(|touch| touch.on_link_down(id));
        self.arrears.iter_mut().for_each(|arrears| arrears.on_link_down(id));
        self.fetch.wants.forget_link(id);
        self.abandon_downloads(id);
        self.uploads.forget_link(id);
        self.follower.on_link_down(&mut self.node, id, &link);
        self.watches.forget_link(id);
        self.asking.forget_link(&mut self.node, id);
        self.loads.forget_link(id);
        self.node.host.set_connected(!self.node.links.is_empty());
    }

    pub(super) fn close(&mut self, id: LinkId, reason: &str) {
        self.node.send(id, &Message::Bye(reason.to_owned()));
        self.hang_up(id, reason);
    }

    /// As [`Exchange::close`], for a reason that only an operator can remove.
    pub(super) fn refuse(&mut self, id: LinkId, reason: &str) {
        self.node.links.entry(id).and_modify(|link| link.is_refused = true);
        self.close(id, reason);
    }

    pub(super) fn hang_up(&mut self, id: LinkId, reason: &str) {
        self.node.out.push_back(Output::Network(Command::Close(id)));
        self.link_down(id, reason);
    }

    /// Ends the links to a plant, so that to catch up with that plant takes all that it holds by now.
    pub fn hear_again(&mut self, plant: WriterId) {
        for id in self.node.link_ids(|link| link.peer.id() == plant) {
            self.close(id, "the peer has got more history, and must be heard again");
        }
    }

    /// Ends the links on which this node has said what it is.
    pub(super) fn restart_links(&mut self, reason: &str) {
        for id in self.node.link_ids(|link| link.spoke) {
            self.close(id, reason);
        }
    }

    /// A revoked plant can pass nothing on, so no tablet may take what it saves for delivered.
    pub(super) fn close_if_revoked(&mut self, id: LinkId) {
        let (peer, log) = (&self.node.links[&id].peer, self.node.snapshot());
        let is_for_tablet = (self.node.role, peer.role()) == (Role::Plant, Role::Tablet);
        if log.is_revoked(peer.id()) {
            self.refuse(id, &format!("{}{IS_REVOKED}", peer.name()));
        } else if is_for_tablet && (self.told.is_revoked() || log.is_revoked(self.node.me)) {
            let me = self.node.host.identity().enrolment().name();
            self.refuse(id, &format!("{me} is a revoked plant, and can pass nothing on: sync with another"));
        }
    }

    /// The standing links to other plants.
    pub fn plants(&self) -> impl Iterator<Item = PlantLink<'_>> {
        let mesh = self.node.mesh.iter().filter_map(|id| self.node.links.get_key_value(id));
        mesh.filter(|(_, link)| link.peer.id() != self.node.me).map(|(id, link)| PlantLink {
            has_ours: !link.opening.caught_up
                && (self.owed.has(self.node.me, *id) || link.behind.has_unadmitted(self.node.me))
                || self.held.is_copying_own(&self.node, *id),
            greeted_ms: link.greeted_ms,
            is_brokered: link.ends.is_brokered,
            busy: link.place.is_some_and(|place| place.busy),
            commit_ms: link.place.map_or(0, |place| place.commit_ms.into()),
            is_hub: link.place.is_some_and(|place| place.parent.is_none()),
            lagging: link.place.is_some_and(|place| place.lagging),
            enrolment: &link.peer,
            start: link.peer_start,
            round_trip_ms: link.pulse.round_trip_ms(),
            site: link.peer_plant.as_ref().and_then(|plant| plant.site.as_deref()),
            distance: link.pulse.distance(),
            heard_ms: link.pulse.heard_ms(),
            responsive: link.is_responsive(self.node.now.steady_ms),
            is_paused: link.is_paused(self.node.now.steady_ms),
            ready: link.peer_ready,
            unfit: link.unfit,
            caught_up: link.opening.caught_up && link.vouch.introduced && self.held.has_copied(*id),
            standing: link.vouch.theirs,
            has_successor: self.roster.has_successor(link.peer.id()),
        })
    }

    pub(super) fn ping(&mut self, id: LinkId) {
        self.node.links.entry(id).and_modify(|link| link.pulse.on_ping(self.node.now.steady_ms));
        self.node.send(id, &Message::Ping { sent_ms: self.node.now.steady_ms, ready: self.node.host.is_ready() });
    }

    pub(super) fn on_pong(&mut self, id: LinkId, sent_ms: u64, are_ready: bool, are_quick: bool) {
        let now_ms = self.node.now.steady_ms;
        self.node.links.entry(id).and_modify(|link| link.on_pong(sent_ms, are_ready, are_quick, now_ms));
    }

    /// Whether this plant has quick round trips to another, so that slow ones are not its own machine's doing.
    pub(super) fn is_quick(&self) -> bool {
        self.node.plants().any(|link| link.pulse.is_quick())
    }

    pub(super) fn sweep_links(&mut self) {
        let now_ms = self.node.now.steady_ms;
        for id in self.node.link_ids(|link| link.is_dead(now_ms)) {
            self.hang_up(id, "the peer fell silent");
        }
        self.sweep_silences();
        self.spread.quiet_links(&self.node).into_iter().for_each(|id| self.ping(id));
        self.spread.warm_a_link(&mut self.node, &self.fetch);
        self.spread.on_sweep(&self.node);
    }
}
