//! Which of a tablet's seals two plants hold, so that it and its carriers may let go of them.

use crate::message::Message;
use crate::offer::hand;
use crate::{Exchange, LinkId};
use twinlaw_history::{Role, Tip, WriterId};

const SAFE_TIPS_MAX: usize = 4;

impl Exchange {
    pub(crate) fn note_safe(&mut self, link: LinkId, writer: WriterId, tip: Tip) {
        let other = self.links.get(&link).is_some_and(|link| link.peer.id() != self.me);
        let noted = self.spread.safe.get(&writer).is_some_and(|safe| safe.contains(&tip));
        if other && !noted && self.holds(writer, tip) {
            let safe = self.spread.safe.entry(writer).or_default();
            safe.insert(0, tip);
            safe.truncate(SAFE_TIPS_MAX);
        }
    }

    /// The latest seal up to `tip` that two plants are known to hold.
    pub(crate) fn safe_through(&self, writer: WriterId, tip: Tip) -> Option<Tip> {
        let snapshot = self.host.store().snapshot();
        let on_one_branch = |safe: &&Tip| snapshot.descends(writer, tip.max(**safe), tip.min(**safe)).unwrap_or(false);
        self.spread.safe.get(&writer)?.iter().filter(on_one_branch).map(|safe| tip.min(*safe)).max()
    }

    /// A tablet has handed over a tip that no second plant is known to hold, as after a restart. It learns the
    /// answer when it next asks.
    pub(crate) fn ask_for_second_copy(&mut self, asker: LinkId, writer: WriterId, tip: Tip) {
        let by_tablet = self.links.get(&asker).is_some_and(|link| link.peer.role() == Role::Tablet);
        if let Some(link) = self
            .nearest_plants()
            .first()
            .copied()
            .filter(|_| by_tablet && !self.roots.contains(&writer) && !self.holders.is_spreading((writer, tip)))
        {
            self.send(link, &Message::Offers(vec![hand(writer, tip)]));
        }
    }
}
