//! Bringing a backlog to a site once.
//!
//! After a split, every plant of a site lacks the same history. Only the hub fetches it from another site. Each other plant
//! keeps asking one mate for what that has got so far, and turns to the far peer itself only if this brings nothing.

use super::lag::seals_behind;
use crate::message::ChainTip;
use crate::{LinkId, Node};
use std::collections::BTreeSet;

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
    /// Begins to wait for `mate`, or goes on with what `was`. None once the wait has been in vain.
    pub fn wait(node: &Node, was: Option<Left>, mate: LinkId, tips: &BTreeSet<ChainTip>) -> Option<Left> {
        let goal = was.map(|was| was.goal).filter(|goal| seals_behind(node, *goal) > 0);
        let goal = goal.or_else(|| tips.iter().copied().max_by_key(|tip| seals_behind(node, *tip)))?;
        let seals = seals_behind(node, goal);
        let stalled = was.filter(|was| (was.goal, was.seals) == (goal, seals));
        let gained_ms = stalled.map_or(node.now_ms(), |was| was.gained_ms);
        (node.now_ms() < gained_ms + node.tuning().backlog_patience_ms).then_some(Left { mate, goal, seals, gained_ms })
    }
}
