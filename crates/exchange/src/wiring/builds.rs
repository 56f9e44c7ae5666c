//! Connects the tablets' contacts and the roll calls to the links, and shuts old plants out of a finalised fleet.

use crate::contacts::VERSION;
use crate::message::Message;
use crate::{Exchange, LinkId, Reply, RollCall};
use twinlaw_history::Role;

impl Exchange {
    /// Asks every plant for its build, and for the last contact of each tablet.
    pub fn roll_call(&mut self, reply: Reply<RollCall>) {
        let own = self.contacts.presence(&self.node);
        self.roll_calls.begin(&mut self.node, own, self.roster.others(), reply);
    }

    /// Call this last before a stop. It blocks.
    pub fn save_contacts(&mut self) {
        self.contacts.save_now(&self.node);
    }

    pub(super) fn on_roll_call(&mut self, id: LinkId, number: u64) {
        for presence in self.contacts.presence(&self.node) {
            self.node.send(id, &Message::Presence { number, presence });
        }
    }

    /// It goes with the hello.
    pub(super) fn tell_version(&mut self, id: LinkId) {
        if self.contacts.owes_version(&self.node, &self.node.links[&id]) {
            self.node.send(id, &Message::Version(VERSION.to_owned()));
        }
    }

    /// One of the two nodes on a link has refused the other's history, or this node has refused the peer.
    pub(super) fn note_refusal(&mut self, id: Option<LinkId>, by_peer: bool, reason: &str) {
        self.refusals.note(&self.node, id, by_peer, reason);
        id.inspect(|id| self.note_refused_contact(*id, reason));
    }

    pub(super) fn note_refused_contact(&mut self, id: LinkId, reason: &str) {
        self.node.link(id).inspect(|link| self.contacts.on_refused(&self.node, link, reason));
    }

    /// An old plant could not keep or relay what a finalised fleet writes. An old tablet may always deliver.
    pub(super) fn close_if_old_plant(&mut self, id: LinkId) {
        let Some(link) = self.node.link(id).filter(|link| link.ends.is_old) else { return };
        if (self.node.role, link.peer.role()) == (Role::Plant, Role::Plant) && self.node.snapshot().is_finalised() {
            let plant = link.peer.name();
            let reason = format!("{plant} runs a release before 0.3.0, and this fleet is finalised: upgrade {plant}");
            self.note_refusal(Some(id), false, &reason);
            self.refuse(id, &reason);
        }
    }
}
