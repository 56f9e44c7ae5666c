//! Routing a large suffix, such as a shift, from the plant where it enters the fleet.
//!
//! Each plant on the way is told whom to pass it on to. While little is spreading, the suffix goes with that word and
//! is passed on before it is checked, so it reaches the farthest plant in one crossing. In a flood only the word goes:
//! each plant fetches at its own pace, and offers the suffix onward once it has it.

use super::sites::Member;
use super::{Spread, unasked_bytes};
use crate::fetch::{Fetch, Haste, Kind};
use crate::message::{ChainTip, Message};
use crate::{LinkId, Node};
use bytes::Bytes;
use std::cmp::Reverse;
use twinlaw_history::cbor_struct;
use twinlaw_store::Verified;

/// What is sent unasked waits in the network if it is too much, and ticks wait behind it. So nothing is once about this
/// much waits to be fetched here, which is the first sign of a storm.
const FLOOD_WANTED_BYTES: u64 = 3 << 19;

/// What a route says of its suffix, for a plant that must fetch it.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Waybill {
    pub size_bytes: u64,
    /// By the wall clock of the plant where it entered the fleet. It decides only the order of fetching.
    pub saved_at_ms: u64,
}
cbor_struct!(Waybill { size_bytes, saved_at_ms });

#[derive(Debug, Clone)]
pub(crate) struct Route {
    pub tip: ChainTip,
    /// A plant that has it in its log.
    pub from: Member,
    /// The plants that the receiver is to get it to.
    pub targets: Vec<Member>,
    pub waybill: Waybill,
    pub suffix: Option<Bytes>,
}
cbor_struct!(Route { tip, from, targets, waybill, suffix });

pub(crate) enum Routed {
    /// The suffix has come with its route. The plant on `holder` has it in its log.
    Brought {
        holder: LinkId,
        suffix: Bytes,
    },
    Fetch(LinkId, Haste),
}

impl Spread {
    pub(super) fn start_route(&mut self, node: &mut Node, fetch: &Fetch, tip: ChainTip, suffix: &Verified) {
        let targets = self.sites.in_reach().map(|(_, plant)| plant.member).collect();
        let waybill = Waybill { size_bytes: suffix.size_bytes(), saved_at_ms: node.wall_ms().max(0) as u64 };
        // A hand-over does not say its size, so those that wait are taken to be like this one.
        let mut wanted = [Haste::Handed, Haste::Routed].into_iter().flat_map(|it| fetch.wants.line(it, Kind::Shift));
        let has_room = self.holders.bytes() <= node.tuning().flood_bytes
            && wanted.nth(FLOOD_WANTED_BYTES.div_ceil(waybill.size_bytes) as usize).is_none();
        let suffix = has_room.then(|| unasked_bytes(suffix)).flatten();
        self.pass_along(node, Route { tip, from: node.start(), targets, waybill, suffix }, true);
    }

    /// A route that never reached a hub has most likely not reached its mates either, and they need not wait for it in turn.
    pub(super) fn mend_route(&mut self, node: &mut Node, tip: ChainTip, suffix: &Verified) {
        if self.sites.tree().parent.is_none() {
            let targets = self.sites.mates().map(|(_, mate)| mate.member).collect();
            let waybill = Waybill { size_bytes: suffix.size_bytes(), saved_at_ms: 0 };
            self.pass_along(node, Route { tip, from: node.start(), targets, waybill, suffix: None }, false);
        }
    }

    pub(super) fn pass_along(&mut self, node: &mut Node, route: Route, enters: bool) {
        // A long link is quick only if it has lately carried much, so single shifts keep to a few. A flood needs all.
        let salt = if route.suffix.is_some() { 0 } else { u64::from(route.tip.1.id.0[0]) };
        let mut shares = Vec::from_iter(self.sites.delegate(&route.targets, enters, salt));
        let round_trip_ms = |link| node.link(link)?.pulse.least_round_trip_ms();
        shares.sort_by_cached_key(|(link, targets)| {
            Reverse(targets.iter().filter_map(|it| self.sites.link_to(*it)).chain([*link]).map(round_trip_ms).max())
        });
        for (link, targets) in shares {
            node.send(link, &Message::Route(Route { targets, suffix: route.suffix.clone(), ..route }));
        }
    }

    /// Passes a route on if it can, and says how this plant is to get the suffix.
    pub fn on_route(&mut self, node: &mut Node, link: LinkId, route: Route) -> Option<Routed> {
        let (tip, is_here) = (route.tip, node.has_seen(route.tip).is_yes());
        let holder = self.sites.link_to(route.from).filter(|_| !is_here);
        if let Some(suffix) = route.suffix.clone() {
            self.pass_along(node, route, false);
            Some(Routed::Brought { holder: holder?, suffix })
        } else if is_here {
            self.pass_along(node, Route { from: node.start(), ..route }, false);
            None
        } else if route.targets.is_empty() {
            Some(Routed::Fetch(link, Haste::Routed))
        } else {
            self.duties.insert(tip, route);
            Some(Routed::Fetch(link, Haste::Duty))
        }
    }
}
