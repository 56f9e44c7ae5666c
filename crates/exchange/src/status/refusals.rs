//! The latest refusals of history, by this node and of it.

use super::shorten;
use crate::{LinkId, Node};
use serde::Serialize;
use std::collections::VecDeque;

const REFUSALS_MAX: usize = 32;

#[derive(Debug, Clone, Serialize)]
pub struct RefusalStatus {
    /// None for a file.
    pub peer: Option<String>,
    /// The peer refused this node's history, and not the other way round.
    pub by_peer: bool,
    pub reason: String,
    pub count: u64,
    pub last_at_ms: i64,
}

#[derive(Debug, Default)]
pub(crate) struct Refusals {
    /// The newest first.
    latest: VecDeque<RefusalStatus>,
    /// Since the start, whether or not they are still listed.
    pub total: u64,
}

impl Refusals {
    pub fn note(&mut self, node: &Node, link: Option<LinkId>, by_peer: bool, reason: &str) {
        let peer = link.and_then(|link| node.link(link)).map(|link| link.peer.name().to_owned());
        let reason = shorten(reason);
        let is_same = |it: &RefusalStatus| (&it.peer, it.by_peer, &it.reason) == (&peer, by_peer, &reason);
        let earlier = self.latest.iter().position(is_same).and_then(|index| self.latest.remove(index));
        if earlier.is_none() {
            tracing::warn!(?peer, by_peer, ?reason, "history was refused");
        }
        self.total += 1;
        let count = earlier.map_or(0, |earlier| earlier.count) + 1;
        self.latest.truncate(REFUSALS_MAX - 1);
        self.latest.push_front(RefusalStatus { peer, by_peer, reason, count, last_at_ms: node.wall_ms() });
    }

    /// Why this node last refused history from the peer on this link.
    pub fn last_of(&self, node: &Node, link: LinkId) -> Option<&str> {
        let name = node.link(link)?.peer.name();
        Some(&self.latest.iter().find(|it| !it.by_peer && it.peer.as_deref() == Some(name))?.reason)
    }

    pub fn status(&self) -> Vec<RefusalStatus> {
        self.latest.iter().cloned().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wiring::bench::Bench;
    use twinlaw_history::Role;

    #[test]
    fn a_repeated_refusal_is_counted_and_does_not_push_others_out() {
        let (mut bench, mut refusals) = (Bench::new(Role::Plant), Refusals::default());
        let link = bench.link(Role::Tablet);
        refusals.note(bench.node(), Some(link), false, "ours");
        (0..100).for_each(|_| refusals.note(bench.node(), Some(link), true, "theirs"));
        assert_eq!(Vec::from_iter(refusals.status().iter().map(|it| it.count)), [100, 1]);
        assert_eq!(refusals.last_of(bench.node(), link), Some("ours"));
        (0..100).for_each(|file| refusals.note(bench.node(), None, false, &file.to_string()));
        assert_eq!((refusals.status().len(), refusals.last_of(bench.node(), link)), (REFUSALS_MAX, None));
        assert_eq!(refusals.total, 201);
    }
}
