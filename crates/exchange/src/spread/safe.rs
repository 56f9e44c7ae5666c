//! Which of a tablet's seals two plants hold, so that its sync may end, and it and its carriers may let go of them.

use crate::message::{ChainTip, Message};
use crate::offer::hand;
use crate::{Exchange, LinkId};
use twinlaw_history::{Role, Tip, WriterId};

const SAFE_TIPS_MAX: usize = 4;

impl Exchange {
    pub(crate) fn note_safe(&mut self, link: LinkId, writer: WriterId, tip: Tip) {
        let other = self.node.links.get(&link).is_some_and(|link| link.peer.id() != self.node.me);
        let noted = self.spread.safe.get(&writer).is_some_and(|safe| safe.contains(&tip));
        if other && !noted && self.node.holds(writer, tip) {
            let safe = self.spread.safe.entry(writer).or_default();
            safe.insert(0, tip);
            safe.truncate(SAFE_TIPS_MAX);
            let waiting = self.spread.uncopied.iter().filter(|(_, (tips, _))| tips.iter().any(|it| it.0 == writer));
            waiting.for_each(|(id, _)| self.node.stir(*id));
        }
    }

    /// The sync on this link has handed over `tip`, and should not end while one power loss could hold that up.
    pub(super) fn await_second_copy(&mut self, id: LinkId, tip: ChainTip) {
        if self.node.links.get(&id).is_some_and(|link| link.once) {
            let (tips, until_ms) = self.spread.uncopied.entry(id).or_default();
            tips.retain(|(writer, _)| *writer != tip.0);
            tips.push(tip);
            *until_ms = self.node.now.steady_ms + self.node.config.tuning.second_copy_ms;
        }
    }

    pub(crate) fn awaits_second_copy(&self, id: LinkId) -> bool {
        let Some((tips, until_ms)) = self.spread.uncopied.get(&id) else { return false };
        let is_lone = |(writer, tip): &ChainTip| self.safe_through(*writer, *tip) != Some(*tip);
        self.node.now.steady_ms < *until_ms
            && self.sites.in_reach().any(|(_, it)| it.writer != self.node.me)
            && tips.iter().any(is_lone)
    }

    pub(super) fn sweep_uncopied(&mut self) {
        self.spread.uncopied.retain(|id, _| self.node.links.contains_key(id));
        self.spread.uncopied.keys().for_each(|id| self.node.stir(*id));
    }

    /// The latest seal up to `tip` that two plants are known to hold.
    pub(crate) fn safe_through(&self, writer: WriterId, tip: Tip) -> Option<Tip> {
        let snapshot = self.node.host.store().snapshot();
        let on_one_branch = |safe: &&Tip| snapshot.descends(writer, tip.max(**safe), tip.min(**safe)).unwrap_or(false);
        self.spread.safe.get(&writer)?.iter().filter(on_one_branch).map(|safe| tip.min(*safe)).max()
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
