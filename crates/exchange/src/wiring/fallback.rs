//! Tells tablets of the fleet's plants, and takes a tablet to another when its own cannot serve it.

use crate::dial::{Neighbour, Neighbours};
use crate::message::Message;
use crate::{AddressNews, Exchange, LinkId, WorkList};
use std::collections::BTreeMap;
use twinlaw_history::Role;

/// How often a plant looks whether its list has changed.
const RENEWAL_MS: u64 = 5_000;

impl Exchange {
    /// The network has found something out while it dialled this address.
    pub fn on_address(&mut self, address: &str, news: AddressNews) {
        self.dialler.on_address(&self.node, address, news);
    }

    fn neighbours(&self) -> Neighbours {
        let round_trips = self.node.plants().filter_map(|it| Some((it.peer.id(), it.pulse.least_round_trip_ms()?)));
        let round_trips_ms = BTreeMap::from_iter(round_trips.chain([(self.node.me, 0)]));
        let others = self.dialler.addresses().into_iter().filter(|(plant, _)| !self.is_gone(*plant));
        let plants = others.chain([(self.node.me, String::new())]).map(|(plant, address)| {
            let round_trip_ms = round_trips_ms.get(&plant).map_or(u32::MAX, |ms| *ms as u32);
            Neighbour { plant, address, round_trip_ms }
        });
        Neighbours::new(plants.collect())
    }

    /// Sends the list to those of these tablets that have another. A plant that is catching up or was restored may know too few.
    pub(super) fn tell_neighbours(&mut self, links: impl IntoIterator<Item = LinkId>) {
        if self.node.role != Role::Plant || !self.node.host.is_ready() || self.roster.may_know_too_few() {
            return;
        }
        let neighbours = self.neighbours();
        for id in links {
            let link = self.node.links.get_mut(&id).filter(|link| link.peer.role() == Role::Tablet);
            if link.is_some_and(|it| std::mem::replace(&mut it.neighbours, neighbours.digest) != neighbours.digest) {
                self.node.send(id, &Message::Neighbours(neighbours.clone()));
            }
        }
    }

    /// A tablet with nothing to hand over would not otherwise learn that its plant has fallen behind the fleet.
    pub(super) fn tell_of_unsaved_history(&mut self, links: impl IntoIterator<Item = LinkId>) {
        let stall = self.cause_to_leave().map(|cause| cause.to_string());
        for id in links.into_iter().filter(|_| self.node.role == Role::Plant).collect::<Vec<_>>() {
            let link = self.node.links.get_mut(&id).filter(|link| link.peer.role() == Role::Tablet);
            let Some(link) = link else { continue };
            let reason = self.told_unsaved_history.clone().or_else(|| self.doubt.clone().filter(|_| link.peer_whole));
            let reason = reason.or_else(|| stall.clone().filter(|_| !link.once));
            if link.unsaved_history != reason {
                link.unsaved_history.clone_from(&reason);
                self.node.send(id, &Message::UnsavedHistory(reason));
            }
        }
    }

    /// Says why an archive may have history that this plant lacks. A tablet that follows all parts then takes none for current.
    pub fn set_doubt(&mut self, doubt: Option<String>) {
        if self.doubt != doubt {
            self.doubt = doubt;
            self.tell_of_unsaved_history(self.node.link_ids(|link| link.greeted && !link.mesh));
        }
    }

    pub(super) fn renew_word_of_unsaved_history(&mut self) {
        self.rests.look_for_room(self.node.now_ms(), || self.node.host.store().disk_free_bytes());
        let lag = self.rests.lag_behind_plants(self.node.now_ms());
        if lag.is_some() != self.told_unsaved_history.is_some() {
            self.told_unsaved_history = lag.map(ToString::to_string);
            self.tell_of_unsaved_history(self.node.link_ids(|link| link.greeted && !link.mesh));
        }
    }

    pub(super) fn on_unsaved_history(&mut self, id: LinkId, reason: Option<String>) -> Result<(), &'static str> {
        let link = self.node.links.get_mut(&id).expect("the caller found the link");
        if (self.node.role, link.peer.role()) != (Role::Tablet, Role::Plant) {
            return Err("only a plant tells a tablet of history that it cannot save");
        }
        link.unsaved_history = reason;
        // What the plant served until now has made no part current.
        match (&link.unsaved_history, &*self.node.list) {
            (None, WorkList::Parts(_)) => {
                link.opening.followed &= !link.once;
                self.follower.on_changed(&mut self.node, id);
            }
            (None, WorkList::All) if !link.once => {
                self.hang_up(id, "the plant has caught up, so the exchange begins again")
            }
            _ => {}
        }
        Ok(())
    }

    pub(super) fn sweep_fallback(&mut self) {
        let now_ms = self.node.now_ms();
        if self.node.role == Role::Plant {
            if now_ms >= self.told_neighbours_ms + RENEWAL_MS {
                self.told_neighbours_ms = now_ms;
                self.tell_neighbours(self.node.link_ids(|link| link.greeted && !link.once && !link.mesh));
            }
            return;
        }
        let candidates = |fallback: &crate::dial::Fallback| {
            let own = self.dialler.own_peers();
            self.dialler.listed_addresses().chain(fallback.plants_but(&own)).cloned().collect()
        };
        for id in self.fallback.sweep(&mut self.node, candidates) {
            self.hang_up(id, "this tablet does without this plant");
        }
        for id in self.syncs.sweep(&mut self.node) {
            self.hang_up(id, "the peer fell silent");
        }
    }

    /// The addresses that a sync tries if it may go to any: `first`, and then those that answer on a standing link.
    pub(super) fn peers_to_try(&self, first: Option<String>) -> Vec<String> {
        let serving = self.fallback.serving(&self.node).cloned();
        let others = self.fallback.some_plants_but(&self.dialler.own_peers());
        let mut addresses = Vec::new();
        for address in first.into_iter().chain(serving).chain(self.dialler.peers_to_try(&self.node)).chain(others) {
            addresses.extend((!addresses.contains(&address)).then_some(address));
        }
        addresses
    }

    /// Whether a sync that names no peer has any to try.
    pub fn has_peers(&self) -> bool {
        !self.peers_to_try(None).is_empty()
    }
}
