//! Keeping this plant's place in the tree up to date, and watching the links that it depends on.

use super::Link;
use crate::message::Message;
use crate::sites::{FAN_OUT, Place, Plant};
use crate::spared::Company;
use crate::{Exchange, LinkId};

/// How long a link may be quiet before a ping: to a plant that is near or in use, and to a neighbour in the tree that
/// something has just been sent to.
const WATCHED_QUIET_MS: u64 = 500;
const RELAY_QUIET_MS: u64 = 150;
/// Any other link to a plant may be quiet this long for each plant in the fleet.
const IDLE_QUIET_MS_PER_PLANT: u64 = 40;
/// A link this young is still being compared, which finds what a relay has lately sent.
const OPENING_MS: u64 = 1_000;
/// Links are warmed from this round trip on, once they are this old and the sites are known, and this far apart.
const LONG_MS: u64 = 20;
const WARM_AFTER_MS: u64 = 3_000;
const WARM_GAP_MS: u64 = 500;
const FILLER_BYTES: usize = 256 << 10;
/// Announcements in one message.
const ANNOUNCED_MAX: usize = 10_000;

impl Exchange {
    pub(super) fn ping_quiet_links(&mut self) {
        let (now_ms, tree) = (self.node.now.steady_ms, self.sites.tree());
        let near = self.node.nearest_plants();
        let near = &near[..near.len().min(FAN_OUT)];
        let idle_ms = WATCHED_QUIET_MS.max(self.node.mesh.len() as u64 * IDLE_QUIET_MS_PER_PLANT);
        let is_due = |id: &LinkId, Link { mesh, pulse, .. }: &Link| match (mesh, pulse.is_used(), tree.has(*id)) {
            (false, ..) => now_ms >= pulse.pinged_ms() + self.node.config.tuning.tablet_ping_ms,
            (true, true, true) => pulse.is_ping_due(RELAY_QUIET_MS, now_ms),
            (true, false, false) if !near.contains(id) => pulse.is_ping_due(idle_ms, now_ms),
            (true, ..) => pulse.is_ping_due(WATCHED_QUIET_MS, now_ms),
        };
        let due = self.node.links.iter().filter(|(id, link)| link.spoke && is_due(id, link));
        Vec::from_iter(due.map(|(id, _)| *id)).into_iter().for_each(|id| self.ping(id));
    }

    /// TCP takes many round trips to learn that a long link is wide, and the first shifts would wait for that. So the
    /// links that shifts will take are each sent some filler once, one at a time.
    pub(super) fn warm_a_link(&mut self) {
        let (now_ms, bytes) = (self.node.now.steady_ms, self.node.config.warming_bytes);
        if bytes == 0 || now_ms < self.warm_ms || self.is_flooded() || self.is_lagging() {
            return;
        }
        self.warm_ms = now_ms + WARM_GAP_MS;
        let is_cold = |id: &LinkId| {
            let is_long = |link: &Link| link.pulse.least_round_trip_ms() >= Some(LONG_MS);
            self.node
                .links
                .get(id)
                .is_some_and(|link| !link.is_warm && is_long(link) && now_ms >= link.greeted_ms + WARM_AFTER_MS)
        };
        if let Some(id) = self.sites.gateway_links().into_iter().find(is_cold) {
            self.node.links.entry(id).and_modify(|link| link.is_warm = true);
            let filler = Message::Filler(vec![0; FILLER_BYTES].into());
            (0..bytes.div_ceil(FILLER_BYTES)).for_each(|_| self.node.send(id, &filler));
        }
    }

    pub(crate) fn join_mesh(&mut self, id: LinkId) {
        self.node.mesh.push(id);
        self.node.send(id, &Message::Place(self.sites.place()));
        // Ahead of the comparison, so that the peer does not put its missing ticks behind these in one stream.
        for offers in Vec::from_iter(self.holders.announcements()).chunks(ANNOUNCED_MAX) {
            self.node.send(id, &Message::Offers(offers.to_vec()));
        }
    }

    pub(super) fn on_place(&mut self, id: LinkId, place: Place) {
        let link = self.node.links.get_mut(&id).expect("the caller found the link");
        link.peer_ready |= place.ready;
        let was = link.place.replace(place);
        // What a new child sends next is for this plant's whole tree.
        let is_child = |place: Place| place.parent.is_none_or(|parent| parent == self.node.start);
        self.is_place_stale |= is_child(place) || was.is_some_and(is_child);
    }

    /// Says whether this node's urgent jobs have lately been late for lack of processor time.
    pub fn set_strained(&mut self, is_strained: bool) {
        self.spared.set_strained(is_strained);
    }

    pub(crate) fn update_place(&mut self) {
        let (now_ms, was, old_tree) = (self.node.now.steady_ms, self.sites.place(), self.sites.tree().clone());
        let (doubt_ms, is_spreading) = (self.node.config.tuning.relay_doubt_ms, self.holders.len() > 0);
        for id in &self.node.mesh {
            self.node.links.entry(*id).and_modify(|link| link.pulse.place(is_spreading, now_ms));
        }
        let seen = |id: &LinkId| {
            let Link { peer, peer_start, place, pulse, .. } = self.node.links.get(id)?;
            let least_round_trip_ms = pulse.placed_round_trip_ms().unwrap_or(u64::MAX);
            let prompt = pulse.unanswered_ms(now_ms) < doubt_ms + pulse.round_trip_ms().unwrap_or(doubt_ms);
            Some((*id, Plant { member: *peer_start, writer: peer.id(), place: (*place)?, least_round_trip_ms, prompt }))
        };
        let company = Company {
            plants: self.node.mesh.len(),
            mates: self.sites.mates().count(),
            busy_mates: self.sites.mates().filter(|(_, mate)| mate.place.busy).count(),
            is_pressed: self.is_flooded() || self.is_lagging(),
        };
        let is_busy = self.spared.is_busy(company, now_ms);
        self.sites.update(self.node.host.is_ready(), is_busy, self.node.mesh.iter().filter_map(seen));
        self.sites.set_lagging(self.is_lagging());
        self.is_place_stale = false;
        let in_reach = |id| self.node.links.get(&id).is_some_and(|link| link.peer_ready && link.is_responsive(now_ms));
        self.holders.set_tree(self.sites.tree(), in_reach, now_ms);
        if self.sites.place() != was {
            self.node.send_to_plants(&Message::Place(self.sites.place()));
        }
        if *self.sites.tree() != old_tree {
            let is_opening = |id| self.node.links.get(&id).is_none_or(|link| now_ms < link.greeted_ms + OPENING_MS);
            self.relay.on_new_tree(self.sites.tree(), &old_tree, is_opening, now_ms);
        }
        let away = 1.0 - self.sites.keeping_up() as f64 / (1 + self.counted_plants().len()) as f64;
        self.tempo.sweep(now_ms, self.is_flooded(), away.max(0.0));
    }
}
