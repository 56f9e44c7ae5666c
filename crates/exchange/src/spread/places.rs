//! Keeping this plant's place in the tree up to date, and watching the links that it depends on.

use super::sites::{FAN_OUT, Place, Plant};
use super::spared::Company;
use super::{Spread, clog, tempo};
use crate::fetch::Fetch;
use crate::level::SYNC_PING_MS;
use crate::link::{Link, encode};
use crate::message::Message;
use crate::{Channel, LinkId, Node};
use std::collections::BTreeSet;
use twinlaw_history::Role;

/// How long a link may be quiet before a ping: to a plant that is near or in use, and to a neighbour in the tree that
/// something has just been sent to.
const WATCHED_QUIET_MS: u64 = 500;
const RELAY_QUIET_MS: u64 = 150;
/// The nearest plants, which keep this one's ticks.
const WATCHED_PLANTS: usize = 4;
/// Any other link to a plant may be quiet this long for each plant past the first few.
const IDLE_QUIET_MS_PER_PLANT: u64 = 100;
/// A link this young is still being compared, which finds what a relay has lately sent.
const OPENING_MS: u64 = 1_000;
/// Links are warmed from this round trip on, once they are this old and the sites are known, and this far apart.
const LONG_MS: u64 = 20;
const WARM_AFTER_MS: u64 = 3_000;
const WARM_GAP_MS: u64 = 500;
const FILLER_BYTES: usize = 256 << 10;
/// Announcements in one message.
const ANNOUNCED_MAX: usize = 10_000;

impl Spread {
    /// The links that are due a ping.
    pub fn quiet_links(&self, node: &Node) -> Vec<LinkId> {
        let (now_ms, tree) = (node.now_ms(), self.sites.tree());
        let near = node.nearest_plants();
        let near = &near[..near.len().min(WATCHED_PLANTS)];
        let idle_ms = WATCHED_QUIET_MS.max(node.mesh().len().saturating_sub(FAN_OUT) as u64 * IDLE_QUIET_MS_PER_PLANT);
        let is_timed = |id: &LinkId, pinged_ms: u64| {
            let is_due = now_ms >= pinged_ms + clog::PING_MS && self.relay.is_used_since(pinged_ms);
            is_due && !tree.children.is_empty() && tree.hubs.contains(id)
        };
        let is_tablet = node.role() == twinlaw_history::Role::Tablet;
        let is_due = |id: &LinkId, Link { mesh, pulse, once, address, .. }: &Link| match (
            mesh,
            pulse.is_used(),
            tree.has(*id),
        ) {
            (false, ..) if *once && address.is_none() => now_ms >= pulse.pinged_ms() + SYNC_PING_MS,
            (false, ..) if is_tablet && pulse.is_kept_up_by_peer(node.tuning().tablet_ping_ms, now_ms) => false,
            (false, ..) => now_ms >= pulse.pinged_ms().max(pulse.talked_ms()) + node.tuning().tablet_ping_ms,
            (true, ..) if is_timed(id, pulse.pinged_ms()) => true,
            (true, true, true) => pulse.is_ping_due(RELAY_QUIET_MS, now_ms),
            (true, false, false) if !near.contains(id) => pulse.is_ping_due(idle_ms, now_ms),
            (true, ..) => pulse.is_ping_due(WATCHED_QUIET_MS, now_ms),
        };
        let is_measured = |link: &Link| {
            link.mesh
                && link.peer_ready
                && !link.ends.is_brokered
                && node.host().is_ready()
                && link.pulse.is_sample_due(now_ms)
        };
        let due = node.links().iter().filter(|(id, link)| link.spoke && (is_due(id, link) || is_measured(link)));
        due.map(|(id, _)| *id).collect()
    }

    /// TCP takes many round trips to learn that a long link is wide, and the first shifts would wait for that. So the
    /// links that shifts will take are each sent some filler once, one at a time.
    pub fn warm_a_link(&mut self, node: &mut Node, fetch: &Fetch) {
        let (now_ms, bytes) = (node.now_ms(), node.config().warming_bytes);
        if bytes == 0 || now_ms < self.warm_ms || fetch.is_flooded(node, &self.holders) || fetch.is_lagging(node) {
            return;
        }
        self.warm_ms = now_ms + WARM_GAP_MS;
        let is_cold = |id: &LinkId| {
            let is_long = |link: &Link| link.pulse.least_round_trip_ms() >= Some(LONG_MS);
            node.link(*id).is_some_and(|link| {
                !self.warmed.contains(id) && is_long(link) && now_ms >= link.greeted_ms + WARM_AFTER_MS
            })
        };
        if let Some(id) = self.sites.gateway_links().into_iter().find(is_cold) {
            self.warmed.insert(id);
            let filler = Message::Filler(vec![0; FILLER_BYTES].into());
            (0..bytes.div_ceil(FILLER_BYTES)).for_each(|_| node.send(id, &filler));
        }
    }

    /// Two plants have greeted each other.
    pub fn on_greeted(&self, node: &mut Node, id: LinkId) {
        node.send(id, &Message::Place(self.sites.place()));
        // Ahead of the comparison, so that the peer does not put its missing ticks behind these in one stream.
        for offers in Vec::from_iter(self.holders.announcements()).chunks(ANNOUNCED_MAX) {
            node.send(id, &Message::Offers(offers.to_vec()));
        }
    }

    pub fn on_link_down(&mut self, id: LinkId, was_mesh: bool) {
        self.warmed.remove(&id);
        self.asked_by_tree.remove(&id);
        self.is_place_stale |= was_mesh;
    }

    /// Another plant has told its place.
    pub fn on_place(&mut self, node: &Node, was: Option<Place>, place: Place) {
        // What a new child sends next is for this plant's whole tree.
        let is_child = |place: Place| place.parent.is_none_or(|parent| parent == node.start());
        self.is_place_stale |= is_child(place) || was.is_some_and(is_child);
    }

    pub fn on_sweep(&mut self, node: &Node) {
        self.is_place_stale = node.role() == Role::Plant;
    }

    pub fn is_place_stale(&self) -> bool {
        self.is_place_stale
    }

    /// If a mate has found the same, the slow line is the whole site's. A flood fills every line.
    fn is_clogged(&mut self, node: &Node, fetch: &Fetch) -> bool {
        let (now_ms, tree) = (node.now_ms(), self.sites.tree());
        let is_relaying = !tree.children.is_empty() && self.relay.is_used_since(now_ms.saturating_sub(clog::PING_MS));
        let may_yield = is_relaying
            && !self.sites.mates().any(|(_, mate)| mate.place.clogged)
            && !fetch.is_flooded(node, &self.holders);
        let hubs = tree.hubs.iter().filter_map(|id| node.link(*id));
        self.clog.is_clogged(hubs.map(|link| link.pulse.queueing_ms() > clog::LATE_MS), may_yield, now_ms)
    }

    /// No shift waits to settle for the `trailing` plants.
    pub fn update_place(
        &mut self,
        node: &mut Node,
        fetch: &Fetch,
        counted_plants: usize,
        commit_ms: u64,
        is_fit: bool,
        trailing: &BTreeSet<LinkId>,
    ) {
        let (now_ms, was, old_tree) = (node.now_ms(), self.sites.place(), self.sites.tree().clone());
        let doubt_ms = node.tuning().relay_doubt_ms;
        let seen = |id: &LinkId| {
            let Link { peer, peer_start, place, pulse, .. } = node.link(*id)?;
            let least_round_trip_ms = pulse.placed_round_trip_ms().unwrap_or(u64::MAX);
            let prompt = pulse.unanswered_ms(now_ms) < doubt_ms + pulse.round_trip_ms().unwrap_or(doubt_ms);
            Some((*id, Plant { member: *peer_start, writer: peer.id(), place: (*place)?, least_round_trip_ms, prompt }))
        };
        let mut mates_ms = Vec::from_iter(self.sites.mates().map(|(_, mate)| u64::from(mate.place.commit_ms)));
        let company = Company {
            plants: node.mesh().len(),
            mates: mates_ms.len(),
            is_slower: super::spared::is_slower(commit_ms, &mut mates_ms),
            is_hub: was.parent.is_none(),
            busy_mates: self.sites.mates().filter(|(_, mate)| mate.place.busy).count(),
            is_pressed: fetch.is_flooded(node, &self.holders) || fetch.is_lagging(node),
        };
        let is_clogged = self.is_clogged(node, fetch);
        let is_busy = self.spared.is_busy(company, now_ms) || is_clogged;
        self.sites.set_clogged(is_clogged);
        self.sites.set_commit_ms(commit_ms);
        self.sites.update(node.host().is_ready() && is_fit, is_busy, node.mesh().iter().filter_map(seen));
        self.sites.set_lagging(fetch.is_lagging(node));
        self.is_place_stale = false;
        let is_able = |link: &Link| link.peer_ready && link.unfit.is_none() && link.is_responsive(now_ms);
        let is_awaited = |id| node.link(id).is_some_and(is_able) && !trailing.contains(&id);
        self.holders.set_tree(self.sites.tree(), is_awaited, now_ms);
        if self.sites.place() != was {
            self.sites.count_change();
            let place = Message::Place(self.sites.place());
            node.send_to_plants(&place);
            if is_clogged && !was.clogged {
                // The usual way is the one that is clogged.
                node.mesh().to_vec().into_iter().for_each(|id| node.send_bytes(id, Channel::Bulk, encode(0, &place)));
            }
        }
        if *self.sites.tree() != old_tree {
            let is_opening = |id| node.link(id).is_none_or(|link| now_ms < link.greeted_ms + OPENING_MS);
            self.relay.on_new_tree(self.sites.tree(), &old_tree, is_opening, now_ms);
        }
        let away = tempo::share_away(1 + counted_plants, self.sites.keeping_up());
        self.tempo.sweep(now_ms, fetch.is_flooded(node, &self.holders), away);
    }
}
