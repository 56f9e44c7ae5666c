//! Tablets that have linked to this plant, and that are in no history because they have sealed nothing.
//!
//! A revocation goes by a name, and may be made from a copy of the fleet's folder that knows only an earlier device of that
//! name. So a plant puts these enrolments into a tick, where every plant finds them.

use std::collections::BTreeMap;
use twinlaw_history::{Enrolment, Item, Role, WriterId};
use twinlaw_store::Snapshot;

#[derive(Default)]
pub(super) struct Strangers {
    unrecorded: BTreeMap<WriterId, Enrolment>,
    /// One of them is worth a tick of its own. Most deliver history at once, which has their enrolments.
    is_due: bool,
}

impl Strangers {
    /// Says whether the peer is one.
    pub fn on_linked(&mut self, peer: Enrolment, snapshot: &Snapshot) -> bool {
        let is_stranger = peer.role() == Role::Tablet && snapshot.enrolment(peer.id()).is_none();
        if is_stranger && !snapshot.is_revoked(peer.id()) {
            self.is_due |= snapshot.enrolments().any(|known| known.name() == peer.name());
            self.unrecorded.insert(peer.id(), peer);
        }
        is_stranger
    }

    pub fn hurry(&mut self) {
        self.is_due |= !self.unrecorded.is_empty();
    }

    pub fn is_due(&self) -> bool {
        self.is_due
    }

    pub fn on_commit(&mut self, snapshot: &Snapshot) {
        self.unrecorded.retain(|id, _| snapshot.enrolment(*id).is_none());
        self.is_due &= !self.unrecorded.is_empty();
    }

    /// For the next tick.
    pub fn items(&self) -> impl Iterator<Item = Item> {
        self.unrecorded.values().cloned().map(Item::Enrolment)
    }
}
