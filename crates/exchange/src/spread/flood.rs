//! Sending ticks, small suffixes and calls to hurry to every plant.

use super::{Spread, unasked_bytes};

use super::relay::{Cargo, Parcel};
use crate::intake::Pushed;
use crate::link::encode;
use crate::message::{ChainTip, Message, Offer, OfferKind, hand};
use crate::{Channel, LinkId, Node};
use twinlaw_history::WriterId;
use twinlaw_store::{LogPosition, Verified};

/// What has come along the tree for this plant.
pub(crate) enum Relayed {
    /// If it `is_gathered`, it has waited for company at the parent already.
    Suffix { pushed: Pushed, is_gathered: bool },
    /// An order somewhere waits for this suffix.
    Hurry(ChainTip),
}

impl Spread {
    fn links_to(&self, node: &Node, plants: &[WriterId]) -> Vec<LinkId> {
        let leads_there = |id: &&LinkId| node.link(**id).is_some_and(|link| plants.contains(&link.peer.id()));
        node.mesh().iter().filter(leads_there).copied().collect()
    }

    pub fn publish(&mut self, node: &mut Node, tick: &Verified, keepers: &[WriterId]) {
        self.flood(node, tick, &self.links_to(node, keepers));
    }

    pub fn ask_keeper(&mut self, node: &mut Node, keeper: WriterId, (writer, tip): ChainTip) {
        for id in self.links_to(node, &[keeper]) {
            node.send(id, &Message::Offers(vec![hand(writer, tip)]));
        }
    }

    pub(super) fn flood(&mut self, node: &mut Node, suffix: &Verified, keepers: &[LinkId]) {
        let Some(seal) = suffix.seals().last() else { return };
        let Some(bytes) = unasked_bytes(suffix) else {
            for id in node.mesh().to_vec() {
                let kind = if keepers.contains(&id) { OfferKind::Hand } else { OfferKind::Hurry };
                node.send(id, &Message::Offers(vec![Offer { kind, ..hand(seal.writer, seal.tip) }]));
            }
            return;
        };
        for (link, message) in self.relay.take_for(keepers) {
            node.send_bytes(link, Channel::Urgent, encode(0, &message));
        }
        let keep = encode(0, &Message::Keep(bytes.clone()));
        keepers.iter().for_each(|id| node.send_bytes(*id, Channel::Urgent, keep.clone()));
        let keepers = keepers.iter().filter_map(|id| Some(node.link(*id)?.peer_start)).collect();
        self.relay.publish(self.sites.tree(), Cargo::Suffix { keepers, bytes }, node.now_ms());
        self.tempo.on_tick();
        self.send_relayed(node);
    }

    pub fn tick_wait_ms(&self) -> u64 {
        self.tempo.own_wait_ms(self.sites.next_site_ms().unwrap_or(0))
    }

    /// The least time between two messages of relayed ticks to one neighbour, and between two commits of them.
    pub fn gather_ms(&self, node: &Node) -> u64 {
        node.tuning().relay_gather_ms.max(self.tempo.wait_ms() / 2)
    }

    pub fn hurry(&mut self, node: &Node, starts: &[LogPosition]) {
        for tip in starts.iter().flat_map(|start| self.holders.at(*start)).collect::<Vec<_>>() {
            if self.holders.hurry(tip, node.now_ms()) {
                self.relay.publish(self.sites.tree(), Cargo::Hurry(tip), node.now_ms());
            }
        }
    }

    pub fn on_relayed(
        &mut self,
        node: &Node,
        link: LinkId,
        up: bool,
        parcels: Vec<Parcel>,
        mut deliver: impl FnMut(Relayed),
    ) {
        let is_gathered = self.sites.tree().parent == Some(link);
        for parcel in parcels {
            if !self.relay.forward(self.sites.tree(), link, up, &parcel, node.now_ms()) {
                continue;
            }
            match parcel.cargo {
                Cargo::Suffix { keepers, bytes } => {
                    self.tempo.on_tick();
                    if !keepers.contains(&node.start()) {
                        // The relay may not have it in its log, and its first sender has all its causes.
                        let link = self.sites.link_to(parcel.from);
                        deliver(Relayed::Suffix { pushed: Pushed { bytes, link, keep: false }, is_gathered });
                    }
                }
                Cargo::Hurry(tip) if node.holds(tip.0, tip.1).is_yes() && !self.holders.is_spreading(tip) => {}
                Cargo::Hurry(tip) => {
                    self.holders.hurry(tip, node.now_ms());
                    deliver(Relayed::Hurry(tip));
                }
            }
        }
    }

    pub(super) fn send_relayed(&mut self, node: &mut Node) {
        for (link, message) in self.relay.take_due(node.now_ms(), self.gather_ms(node)) {
            node.send_bytes(link, Channel::Urgent, encode(0, &message));
        }
    }
}
