//! A plant that has fallen far behind the others' ticks.
//!
//! Plants' chains build on each other, so a long stretch of one cannot be admitted without the others. A pull of
//! one chain, or a push, is then verified only to be deferred, dropped for lack of room, and fetched again. So such a
//! plant leaves those waiting, and follows one peer's log, which is in a causal order, until it is nearly level.

use super::Fetch;
use crate::message::ChainTip;
use crate::{LinkId, Node};
use std::collections::BTreeMap;
use twinlaw_history::WriterId;

pub(super) fn seals_behind(node: &Node, (writer, tip): ChainTip) -> u64 {
    tip.number.0.saturating_sub(node.view().tips(writer).last().map_or(0, |ours| ours.number.0))
}

pub(crate) fn is_too_far_to_pull(node: &Node, tip: ChainTip) -> bool {
    node.is_plant(tip.0) && seals_behind(node, tip) > node.tuning().pull_seals
}

/// Whether the plant on `link` shows a tick of its own that only a long catch-up can reach.
pub(super) fn is_peers_backlog(node: &Node, link: LinkId, tip: ChainTip) -> bool {
    let is_peers = node.link(link).is_some_and(|link| link.mesh && link.peer.id() == tip.0);
    is_peers && tip.0 != node.me() && are_far(node, [&tip])
}

/// Whether reaching all these tips, which are in order, is a long catch-up.
pub(super) fn are_far<'a>(node: &Node, tips: impl IntoIterator<Item = &'a ChainTip>) -> bool {
    all_seals_behind(node, tips) > node.tuning().lag_ticks
}

pub(super) fn all_seals_behind<'a>(node: &Node, tips: impl IntoIterator<Item = &'a ChainTip>) -> u64 {
    let latest = BTreeMap::from_iter(tips.into_iter().copied());
    latest.into_iter().fold(0, |sum, tip| seals_behind(node, tip).saturating_add(sum))
}

impl Fetch {
    pub fn is_lagging(&self, node: &Node) -> bool {
        node.now_ms() < self.lagging_until_ms
    }

    /// Whether this writer's chain is to come only in a stream for now.
    pub(super) fn is_set_aside(&self, node: &Node, writer: WriterId) -> bool {
        self.is_lagging(node) && node.is_plant(writer)
    }

    /// Whether this writer's chain is coming in the stream by which this plant catches up.
    pub fn is_in_a_backlog(&self, node: &Node, writer: WriterId) -> bool {
        self.is_lagging(node) && self.wants.claim_of(writer).is_some_and(|(by, _)| self.wants.pull(by).is_none())
    }

    /// A plant `is_swamped` if too many ticks wait in its memory. True if it has only now begun to lag.
    pub fn sweep_lag(&mut self, node: &Node, is_swamped: bool) -> bool {
        let is_far = |id: &_| node.link(*id).is_some_and(|link| link.behind.is_catching_up());
        if !is_swamped && !node.mesh().iter().any(is_far) {
            return false;
        }
        let is_new = !self.is_lagging(node);
        if is_new {
            tracing::warn!("this plant is far behind the others' ticks, and fetches them as one stream");
        }
        // Time for the next comparison to show whether the plant is still far behind.
        self.lagging_until_ms = node.now_ms() + 2 * node.tuning().probe_ms + 2 * node.tuning().sweep_ms;
        is_new
    }
}
