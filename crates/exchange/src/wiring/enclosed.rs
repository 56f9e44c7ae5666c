//! Sends a tablet's small suffix along with its offer, and takes it in at the plant.

use crate::fetch::Haste;
use crate::intake::Source;
use crate::message::Message;
use crate::tablet::Enclosed;
use crate::transfer::Cargo;
use crate::{Exchange, LinkId};
use twinlaw_history::Role;

impl Exchange {
    /// The offer of this node's own chain must follow.
    pub(super) fn enclose(&mut self, id: LinkId) {
        if let Some(enclosed) = self.carrier.enclosed().filter(|_| self.node.links[&id].peer.role() == Role::Plant) {
            if self.node.links[&id].greeted && self.sealer.has_only_passes(&self.node) {
                self.node.send(id, &Message::Passing);
            }
            self.node.send(id, &Message::Enclosed(enclosed));
        }
    }

    /// Call it after the peer's offers. What it has enclosed stands for a pull, if that would bring just the same.
    pub(super) fn take_enclosed(&mut self, id: LinkId) {
        let Some(link) = self.node.links.get_mut(&id) else { return };
        let (enclosed, is_passing) = (link.enclosed.take(), std::mem::take(&mut link.encloses_passes));
        let Some((Enclosed { previous, tip, suffix }, writer)) = enclosed.zip(self.node.tablet_at(id)) else { return };
        let link = &self.node.links[&id];
        if self.node.role == Role::Plant
            && self.fetch.wants.tips_at(writer, id) == [tip]
            && self.fetch.wants.claim_of(writer).is_none()
            && previous.is_none_or(|previous| self.node.holds(writer, previous).is_yes())
            && !(link.opening.comparing || link.behind.is_pending())
            && !self.rests.is_resting(&self.node, Cargo::Chain(writer), id)
            && self.node.host.store().spool().has_memory_for(suffix.len() as u64)
        {
            let transfer = self.take_unasked(id, (writer, tip), suffix, Haste::Handed);
            self.intake.set_passing(Source::Transfer(transfer), is_passing);
        }
    }
}
