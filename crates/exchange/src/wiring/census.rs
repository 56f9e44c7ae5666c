//! Connects a census to the links, the roster, the log and the shelf.

use crate::census::Inventory;
use crate::message::Message;
use crate::{Exchange, LinkId};
use std::collections::BTreeMap;
use twinlaw_history::{Role, WriterId};

impl Exchange {
    /// A census of what the other plants hold of one writer, or of all. Returns its number.
    pub fn begin_census(&mut self, of: Option<WriterId>) -> u64 {
        self.censuses.begin(of, self.node.now_ms())
    }

    /// Goes on with a census. Once that is over, it gives the plants that count and may hold something that this one lacks.
    pub fn end_census(&mut self, number: u64) -> Option<BTreeMap<WriterId, String>> {
        let (census, node, held) = (self.censuses.get_mut(number)?, &self.node, &self.held);
        for Inventory { admitted, deferred, bundles } in census.lacking.values_mut().flatten() {
            // It stops at the first that has not come, so waiting is free.
            while admitted.pop_if(|tip| node.has_seen(*tip).is_yes() || held.has_shelved(*tip)).is_some() {}
            while deferred.pop_if(|tip| node.has_seen(*tip).is_yes() || held.has_shelved(*tip)).is_some() {}
            while bundles.pop_if(|name| held.has_had(*name)).is_some() {}
        }
        let is_awaited = |id: &LinkId| node.link(*id).is_some_and(|link| !census.has_heard(link.peer.id()));
        let awaited = Vec::from_iter(node.mesh().iter().copied().filter(is_awaited));
        if node.now_ms() < census.until_ms && !awaited.is_empty() {
            if census.take_turn_to_ask(node.now_ms()) {
                let question = Message::Census { number, of: Vec::from_iter(census.of) };
                awaited.into_iter().for_each(|id| self.node.send(id, &question));
            }
            return None;
        }
        for (plant, answers) in census.lacking.iter().filter(|(plant, _)| !census.has_heard(**plant)) {
            let Inventory { admitted, deferred, bundles } = &answers[0];
            let (admitted, deferred, bundle) = (admitted.last(), deferred.last(), bundles.last());
            tracing::warn!(?plant, ?admitted, ?deferred, ?bundle, "a census has ended without what a plant holds");
        }
        let mut unheard = self.roster.others().clone();
        // A replacement has its name, and need not have what the old plant held.
        let heard: Vec<_> = unheard.extract_if(.., |id, _| census.has_heard(*id)).map(|(_, name)| name).collect();
        unheard
            .iter_mut()
            .filter(|(_, name)| heard.contains(name))
            .for_each(|(id, name)| *name += &format!(" ({id:.12})"));
        self.censuses.end(number);
        Some(unheard)
    }

    /// What a plant adopts of a writer goes into its own chain, so only other tablets are left out.
    pub(super) fn on_census(&mut self, id: LinkId, number: u64, of: &[WriterId]) {
        // Until it has read its shelf, it cannot say what is there.
        if !self.has_started() {
            return;
        }
        let log = self.node.snapshot();
        let is_tablet = |writer| log.enrolment(writer).is_some_and(|it| it.role() == Role::Tablet);
        let matters = |writer: WriterId| of.is_empty() || of.contains(&writer) || !is_tablet(writer);
        let chains = log.all_tips().filter(|(writer, _)| matters(*writer));
        let inventory = Inventory {
            admitted: chains.flat_map(|(writer, tips)| tips.into_iter().map(move |tip| (writer, tip))).collect(),
            deferred: self.held.unread().filter(|(writer, _)| matters(*writer)).collect(),
            bundles: self.held.bundles().collect(),
        };
        self.node.send(id, &Message::Inventory { number, inventory });
    }
}
