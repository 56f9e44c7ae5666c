//! A plant that has fallen far behind the others' ticks.
//!
//! Plants' chains build on each other, so a long stretch of one cannot be admitted without the others. A pull of
//! one chain, or a push, is then verified only to be deferred, dropped for lack of room, and fetched again. So such a
//! plant leaves those waiting, and follows one peer's log, which is in a causal order, until it is nearly level.

use crate::Exchange;
use crate::message::ChainTip;
use std::collections::BTreeMap;
use twinlaw_history::{Role, WriterId};

impl Exchange {
    pub(crate) fn is_lagging(&self) -> bool {
        self.node.now.steady_ms < self.lagging_until_ms
    }

    fn seals_behind(&self, (writer, tip): ChainTip) -> u64 {
        tip.number.0.saturating_sub(self.node.view.tips(writer).last().map_or(0, |ours| ours.number.0))
    }

    /// Whether this writer's chain is to come only in a stream for now.
    pub(crate) fn is_set_aside(&self, writer: WriterId) -> bool {
        self.is_lagging() && self.node.is_plant(writer)
    }

    pub(crate) fn is_too_far_to_pull(&self, tip: ChainTip) -> bool {
        self.node.is_plant(tip.0) && self.seals_behind(tip) > self.node.config.tuning.pull_seals
    }

    /// Whether reaching all these tips, which are in order, is a long catch-up.
    pub(crate) fn are_far<'a>(&self, tips: impl IntoIterator<Item = &'a ChainTip>) -> bool {
        let latest = BTreeMap::from_iter(tips.into_iter().copied());
        latest.into_iter().fold(0, |sum, tip| self.seals_behind(tip).saturating_add(sum))
            > self.node.config.tuning.lag_ticks
    }

    pub(crate) fn sweep_lag(&mut self) {
        let is_far = |id| self.node.links.get(id).is_some_and(|link| link.behind.is_streaming_far());
        let is_swamped =
            self.node.role == Role::Plant && self.held.in_memory() as u64 > self.node.config.tuning.lag_ticks;
        if !is_swamped && !self.node.mesh.iter().any(is_far) {
            return;
        }
        let is_new = !self.is_lagging();
        if is_new {
            tracing::warn!("this plant is far behind the others' ticks, and fetches them as one stream");
        }
        if is_new || is_swamped {
            // Without a tick that it is to keep, this plant could not answer for that writer's later ones either.
            self.drop_waiting(|waiting| waiting.origin.tablet.is_none() && (is_swamped || !waiting.origin.keep));
        }
        // Time for the next comparison to show whether the plant is still far behind.
        self.lagging_until_ms =
            self.node.now.steady_ms + 2 * self.node.config.tuning.probe_ms + 2 * self.node.config.tuning.sweep_ms;
    }
}
