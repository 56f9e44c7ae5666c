//! Sending ticks, small suffixes and calls to hurry to every plant.

use super::unasked_bytes;
use crate::fetch::Haste;
use crate::intake::Pushed;
use crate::link::encode;
use crate::message::{ChainTip, Message, Offer, OfferKind, hand};
use crate::relay::{Cargo, Parcel};
use crate::{Channel, Exchange, LinkId};
use twinlaw_history::WriterId;
use twinlaw_store::{LogPosition, Verified};

impl Exchange {
    fn links_to(&self, plants: &[WriterId]) -> Vec<LinkId> {
        let leads_there = |id: &&LinkId| self.node.links.get(id).is_some_and(|link| plants.contains(&link.peer.id()));
        self.node.mesh.iter().filter(leads_there).copied().collect()
    }

    /// Sends this plant's own tick, which is durable here, to every plant. `keepers` answer once they have it.
    pub fn publish(&mut self, tick: &Verified, keepers: &[WriterId]) {
        self.flood(tick, &self.links_to(keepers));
    }

    /// Asks a keeper, which may have missed a tick, to say when it holds a chain through `tip`.
    pub fn ask_keeper(&mut self, keeper: WriterId, (writer, tip): ChainTip) {
        for id in self.links_to(&[keeper]) {
            self.node.send(id, &Message::Offers(vec![hand(writer, tip)]));
        }
    }

    pub(super) fn flood(&mut self, suffix: &Verified, keepers: &[LinkId]) {
        let Some(seal) = suffix.seals().last() else { return };
        let Some(bytes) = unasked_bytes(suffix) else {
            for id in self.node.mesh.clone() {
                let kind = if keepers.contains(&id) { OfferKind::Hand } else { OfferKind::Hurry };
                self.node.send(id, &Message::Offers(vec![Offer { kind, ..hand(seal.writer, seal.tip) }]));
            }
            return;
        };
        for (link, message) in self.relay.take_for(keepers) {
            self.node.send_bytes(link, Channel::Urgent, encode(0, &message));
        }
        let keep = encode(0, &Message::Keep(bytes.clone()));
        keepers.iter().for_each(|id| self.node.send_bytes(*id, Channel::Urgent, keep.clone()));
        let keepers = keepers.iter().filter_map(|id| Some(self.node.links.get(id)?.peer_start)).collect();
        self.relay.publish(self.sites.tree(), Cargo::Suffix { keepers, bytes }, self.node.now.steady_ms);
        self.tempo.on_tick();
        self.send_relayed();
    }

    /// How long an order should wait for others to share its tick.
    pub fn tick_wait_ms(&self) -> u64 {
        self.tempo.wait_ms()
    }

    /// The least time between two messages of relayed ticks to one neighbour, and between two commits of them.
    pub(crate) fn gather_ms(&self) -> u64 {
        self.node.config.tuning.relay_gather_ms.max(self.tempo.wait_ms() * 2 / 3)
    }

    /// An order waits for the suffixes that start at these places: they jump the queue at the plants that lack them.
    pub fn hurry(&mut self, starts: &[LogPosition]) {
        for tip in starts.iter().flat_map(|start| self.holders.at(*start)).collect::<Vec<_>>() {
            if self.holders.hurry(tip, self.node.now.steady_ms) {
                self.relay.publish(self.sites.tree(), Cargo::Hurry(tip), self.node.now.steady_ms);
            }
        }
    }

    pub(crate) fn on_relayed(&mut self, link: LinkId, up: bool, parcels: Vec<Parcel>) {
        if self.is_place_stale {
            self.update_place();
        }
        let is_gathered = self.sites.tree().parent == Some(link);
        for parcel in parcels {
            if !self.relay.forward(self.sites.tree(), link, up, &parcel, self.node.now.steady_ms) {
                continue;
            }
            match parcel.cargo {
                Cargo::Suffix { keepers, bytes } => {
                    self.tempo.on_tick();
                    if !keepers.contains(&self.node.start) {
                        // The relay may not have it in its log, and its first sender has all its causes.
                        let link = self.sites.link_to(parcel.from);
                        self.on_push(Pushed { bytes, link, keep: false }, is_gathered);
                    }
                }
                Cargo::Hurry(tip) if self.node.holds(tip.0, tip.1) && !self.holders.is_spreading(tip) => {}
                Cargo::Hurry(tip) => {
                    self.holders.hurry(tip, self.node.now.steady_ms);
                    self.fetch.wants.hasten(tip, Haste::Awaited, self.node.now.steady_ms);
                }
            }
        }
    }

    pub(super) fn send_relayed(&mut self) {
        for (link, message) in self.relay.take_due(self.node.now.steady_ms, self.gather_ms()) {
            self.node.send_bytes(link, Channel::Urgent, encode(0, &message));
        }
    }
}
