//! Telling the other plants which large suffixes this one has, and which its orders wait for.

use super::{Spread, Spreading};
use crate::link::encode;
use crate::message::{ChainTip, Message, Offer, OfferKind};
use crate::{Channel, Exchange, LinkId};
use twinlaw_store::LogPosition;

/// Announcements gather for a millisecond for each suffix that is spreading, within these bounds, so that a storm costs few
/// packets.
pub(super) const ANNOUNCE_MS_MIN: u64 = 5;
const ANNOUNCE_MS_MAX: u64 = 150;
/// In a fleet of more than twice this many plants, a suffix is first announced to this many near ones, and to the rest
/// this much later. By then they are fetching it from those, so the plant with the most tablets does not send each
/// shift to everyone.
const RELAYS: usize = 3;
const RELAYED_MS: u64 = 150;

impl Spread {
    pub fn wake_ms(&self) -> Option<u64> {
        let relayed_ms = self.relayed.front().map(|(due_ms, _)| *due_ms);
        relayed_ms.into_iter().chain((!self.unannounced.is_empty()).then_some(self.announce_ms)).min()
    }

    /// A plant that holds a suffix need not be told to hurry.
    fn concerns(&self, offer: &Offer, link: LinkId) -> bool {
        let lacks = |spreading: &Spreading| !spreading.holders.contains(&link);
        offer.kind != OfferKind::Hurry || self.spreading.get(&(offer.writer, offer.tip)).is_some_and(lacks)
    }
}

pub(super) fn announcement(&(writer, tip): &ChainTip, spreading: &Spreading, kind: OfferKind) -> Offer {
    Offer { writer, tip, bytes: spreading.range.end.0 - spreading.range.start.0, kind }
}

impl Exchange {
    /// An order waits for the suffixes that start at these places: they jump the queue at the plants that lack them.
    pub fn hurry(&mut self, starts: &[LogPosition]) {
        for tip in starts.iter().flat_map(|start| self.spread.at(*start)).collect::<Vec<_>>() {
            let spreading = self.spread.spreading.get_mut(&tip).expect("its place goes with it");
            if spreading.hurried_ms.is_none() {
                spreading.hurried_ms = Some(self.now.steady_ms);
                self.spread.unannounced.push(announcement(&tip, spreading, OfferKind::Hurry));
            }
        }
    }

    pub(super) fn relay(&mut self, tip: ChainTip) {
        let near = self.nearest_plants();
        let is_it = |offer: &Offer| (offer.writer, offer.tip) == tip && offer.kind == OfferKind::Announce;
        let Some(index) = self.spread.unannounced.iter().position(is_it).filter(|_| near.len() > 2 * RELAYS) else {
            return;
        };
        let offer = self.spread.unannounced.remove(index);
        near[..RELAYS].iter().for_each(|link| self.send(*link, &Message::Offers(vec![offer])));
        self.spread.relayed.push_back((self.now.steady_ms + RELAYED_MS, offer));
    }

    pub(crate) fn join_mesh(&mut self, link: LinkId) {
        self.spread.mesh.push(link);
        let offers: Vec<_> = self
            .spread
            .spreading
            .iter()
            .map(|(tip, spreading)| announcement(tip, spreading, OfferKind::Announce))
            .collect();
        for offers in offers.chunks(10_000) {
            self.send(link, &Message::Offers(offers.to_vec()));
        }
    }

    pub(crate) fn announce(&mut self) {
        while let Some((_, offer)) = self.spread.relayed.pop_front_if(|(due_ms, _)| *due_ms <= self.now.steady_ms) {
            self.spread.unannounced.push(offer);
        }
        if self.spread.unannounced.is_empty() || self.now.steady_ms < self.spread.announce_ms {
            return;
        }
        self.spread.announce_ms =
            self.now.steady_ms + (self.spread.len() as u64).clamp(ANNOUNCE_MS_MIN, ANNOUNCE_MS_MAX);
        let all = std::mem::take(&mut self.spread.unannounced);
        for link in self.spread.mesh.clone() {
            let offers: Vec<_> = all.iter().filter(|offer| self.spread.concerns(offer, link)).copied().collect();
            if !offers.is_empty() {
                self.send_bytes(link, Channel::Urgent, encode(0, &Message::Offers(offers)));
            }
        }
    }
}
