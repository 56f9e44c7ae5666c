//! Getting a second plant to hold what a tablet has handed over.

use crate::message::{Message, hand};
use crate::{Exchange, LinkId};
use twinlaw_history::{Role, Tip, WriterId};

impl Exchange {
    pub(crate) fn awaits_second_copy(&self, id: LinkId) -> bool {
        self.safe.lacks_second_copy(&self.node, id) && self.sites.in_reach().any(|(_, it)| it.writer != self.node.me)
    }

    /// A tablet has handed over a tip that no second plant is known to hold, as after a restart. It learns the
    /// answer when it next asks.
    pub(crate) fn ask_for_second_copy(&mut self, asker: LinkId, writer: WriterId, tip: Tip) {
        let by_tablet = self.node.links.get(&asker).is_some_and(|link| link.peer.role() == Role::Tablet);
        if let Some(link) =
            self.node.nearest_plants().first().copied().filter(|_| {
                by_tablet && !self.node.roots.contains(&writer) && !self.holders.is_spreading((writer, tip))
            })
        {
            self.node.send(link, &Message::Offers(vec![hand(writer, tip)]));
        }
    }
}
