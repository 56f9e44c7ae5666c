//! Bringing a backlog to a site once.
//!
//! After a split, every plant of a site lacks the same history. Only the hub fetches it from another site. Each other plant
//! keeps asking one mate for what that has got so far, and turns to the far peer itself only if this brings nothing.
//!
//! The hub takes it from the nearest plant that has it, since a socket carries only a few megabytes in a round trip.

use super::lag::{are_far, seals_behind};
use crate::link::Link;
use crate::message::ChainTip;
use crate::{LinkId, Node};
use std::collections::BTreeSet;

/// A link with a shorter round trip than this carries a backlog as fast as a plant can import it.
const SHORT_MS: u64 = 50;

/// Whether a plant that is nearer than the one on `id` may yet send the backlog that this one has shown for `waited_ms`.
/// After a split, links open in no order.
pub(super) fn awaits_nearer(node: &Node, id: LinkId, waited_ms: u64) -> bool {
    // A short comparison ends before the first ping is answered.
    let round_trip_ms = node.links()[&id].pulse.least_round_trip_ms().unwrap_or(SHORT_MS);
    let is_better = |link: &Link| {
        link.pulse.least_round_trip_ms().is_some_and(|ms| ms < round_trip_ms * 7 / 8)
            && (link.opening.comparing || are_far(node, link.behind.tips()))
    };
    let has_better = || node.mesh().iter().filter_map(|other| node.link(*other)).any(is_better);
    round_trip_ms >= SHORT_MS && waited_ms < node.tuning().grace_ms * if has_better() { 6 } else { 2 }
}

/// A far peer's backlog that is left to a mate.
#[derive(Debug, Clone, Copy)]
pub(super) struct Left {
    pub mate: LinkId,
    /// One of that peer's tips, by which progress is judged. It is the farthest, so its chain moves all the time.
    goal: ChainTip,
    seals: u64,
    gained_ms: u64,
}

impl Left {
    pub fn begin(node: &Node, mate: LinkId, tips: &BTreeSet<ChainTip>) -> Option<Left> {
        let (seals, goal) = tips.iter().map(|tip| (seals_behind(node, *tip), *tip)).max()?;
        Some(Left { mate, goal, seals, gained_ms: node.now_ms() })
    }

    /// None once the goal is reached, or the wait has been in vain.
    pub fn go_on(self, node: &Node, mate: LinkId) -> Option<Left> {
        let seals = seals_behind(node, self.goal);
        let gained_ms = if seals < self.seals { node.now_ms() } else { self.gained_ms };
        let is_patient = node.now_ms() < gained_ms + node.tuning().backlog_patience_ms;
        (seals > 0 && is_patient).then_some(Left { mate, seals, gained_ms, ..self })
    }
}
