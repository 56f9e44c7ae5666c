//! Connects a census to the links, the roster, the log and the shelf.

use crate::census::Inventory;
use crate::message::Message;
use crate::{Exchange, LinkId};
use std::collections::BTreeMap;
use twinlaw_history::{Role, WriterId};

impl Exchange {
    /// Asks the other plants what they hold of one writer, or of all. Returns the number of this census.
    pub fn begin_census(&mut self, of: Option<WriterId>) -> u64 {
        let plants = self.node.plants().map(|link| link.peer.id());
        let number = self.censuses.begin(plants, self.node.now_ms());
        for id in self.node.mesh().to_vec() {
            self.node.send(id, &Message::Census { number, of: Vec::from_iter(of) });
        }
        number
    }

    /// Once a census is over, the plants that count and may hold something that this one lacks.
    pub fn end_census(&mut self, number: u64) -> Option<BTreeMap<WriterId, String>> {
        let (census, node, held) = (self.censuses.get_mut(number)?, &self.node, &self.held);
        for Inventory { admitted, deferred, bundles } in census.lacking.values_mut().flatten() {
            // It stops at the first that has not come, so waiting is free.
            while admitted.pop_if(|tip| node.has_seen(*tip).is_yes() || held.has_shelved(*tip)).is_some() {}
            while deferred.pop_if(|tip| node.has_seen(*tip).is_yes() || held.has_shelved(*tip)).is_some() {}
            while bundles.pop_if(|name| held.has_had(*name)).is_some() {}
        }
        let is_held = |plant: &WriterId| matches!(census.lacking.get(plant), Some(Some(it)) if it.is_empty());
        let is_awaited = |plant: &WriterId| !is_held(plant) && node.plants().any(|link| link.peer.id() == *plant);
        if node.now_ms() < census.until_ms && census.lacking.keys().any(is_awaited) {
            return None;
        }
        let mut unheard = self.roster.others().clone();
        // A replacement has its name, and need not have what the old plant held.
        let heard: Vec<_> = unheard.extract_if(.., |id, _| is_held(id)).map(|(_, name)| name).collect();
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
