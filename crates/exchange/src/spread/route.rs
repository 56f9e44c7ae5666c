//! Routing a large suffix, such as a shift, from the plant where it enters the fleet.
//!
//! Each plant on the way is told whom to pass it on to. While little is spreading, the suffix goes with that word and
//! is passed on before it is checked, so it reaches the farthest plant in one crossing. In a flood only the word goes:
//! each plant fetches at its own pace, and offers the suffix onward once it has it.

use super::sites::Member;
use super::{Spread, unasked_bytes};
use crate::fetch::{Fetch, Haste};
use crate::message::{ChainTip, Message};
use crate::{LinkId, Node};
use bytes::Bytes;
use std::cmp::Reverse;
use twinlaw_history::cbor_struct;
use twinlaw_store::Verified;

/// What is sent unasked waits in the network if it is too much, and ticks wait behind it. So nothing is once this many
/// suffixes wait to be fetched here, which is the first sign of a storm.
const FLOOD_WANTS: usize = 3;

#[derive(Debug, Clone)]
pub(crate) struct Route {
    pub tip: ChainTip,
    /// A plant that has it in its log.
    pub from: Member,
    /// The plants that the receiver is to get it to.
    pub targets: Vec<Member>,
    pub suffix: Option<Bytes>,
}
cbor_struct!(Route { tip, from, targets, suffix });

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
        let has_room = self.holders.bytes() <= node.tuning().flood_bytes
            && fetch.wants.line(Haste::Handed).chain(fetch.wants.line(Haste::Routed)).nth(FLOOD_WANTS).is_none();
        let suffix = has_room.then(|| unasked_bytes(suffix)).flatten();
        self.pass_along(node, Route { tip, from: node.start(), targets, suffix }, true);
    }

    pub(super) fn pass_along(&mut self, node: &mut Node, route: Route, enters: bool) {
        // A long link is quick only if it has lately carried much, so single shifts keep to a few. A flood needs all.
        let salt = if route.suffix.is_some() { 0 } else { u64::from(route.tip.1.id.0[0]) };
        let mut shares = Vec::from_iter(self.sites.delegate(&route.targets, enters, salt));
        shares.sort_by_key(|(_, targets)| Reverse(targets.len()));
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
            self.duties.insert(tip, route.targets);
            Some(Routed::Fetch(link, Haste::Duty))
        }
    }
}
