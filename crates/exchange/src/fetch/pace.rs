//! Leaving a slow plant for a quicker one.
//!
//! A chain is fetched over one link at a time, so a transfer that trickles would keep it from coming over any other. A
//! link that keeps a transfer waiting too long therefore counts as *slow*, and what comes over it holds up no other link.
//! It may be this plant's own line that is slow, and each change wastes what was on its way. So the patience grows with
//! the number of slow links.

use super::Fetch;
use crate::message::{ChainTip, TransferId};
use crate::transfer::{Awaited, Purpose};
use crate::{LinkId, Node};

/// How long a transfer may take over a window of bytes while no link is slow, and the factor for each that is.
const PATIENCE_MS: u64 = 2_000;
const PATIENCE_FACTOR: u64 = 3;
/// All links are tried afresh once no transfer has been slow for this long.
const FORGIVEN_MS: u64 = 60_000;

pub(crate) fn is_slow(node: &Node, id: LinkId) -> bool {
    node.link(id).is_some_and(|link| link.behind.slow_since_ms.is_some())
}

/// Whether what comes over `slow` must not keep `other` from bringing the same.
pub(crate) fn gives_way(node: &Node, slow: LinkId, other: LinkId) -> bool {
    is_slow(node, slow) && !is_slow(node, other) && node.link(other).is_some_and(|link| link.mesh)
}

impl Fetch {
    /// Returns the transfers that should be cancelled, since a quicker link brings their history or has brought it.
    pub fn sweep_pace(&mut self, node: &mut Node, awaited: Vec<Awaited<'_>>) -> Vec<TransferId> {
        let now_ms = node.now_ms();
        let mut slow = node.mesh().iter().filter(|id| is_slow(node, **id)).count() as u32;
        if awaited.iter().any(|it| it.waited_ms >= PATIENCE_MS) {
            self.slowed_ms = now_ms;
        } else if slow > 0 && now_ms >= self.slowed_ms + FORGIVEN_MS {
            for id in node.mesh().to_vec() {
                node.behind_mut(id).into_iter().for_each(|behind| behind.slow_since_ms = None);
            }
        }
        let mut left = Vec::new();
        for it in awaited {
            let Some(behind) = node.behind_mut(it.link) else { continue };
            let patience_ms = PATIENCE_MS.saturating_mul(PATIENCE_FACTOR.saturating_pow(slow));
            if behind.slow_since_ms.is_none() && it.waited_ms >= patience_ms {
                (behind.slow_since_ms, slow) = (Some(now_ms), slow + 1);
                self.wants.stir();
            }
            let Some(since_ms) = behind.slow_since_ms else { continue };
            // A long catch-up is left in any case, since no tick is taken unasked while it lasts.
            let may_still_win = it.may_be_sent && !behind.is_catching_up();
            let (tips, is_stream) = match it.purpose {
                Purpose::Chain { writer, tips, .. } => (Vec::from_iter(tips.iter().map(|tip| (*writer, *tip))), false),
                Purpose::Stream { tips, .. } => (tips.clone(), true),
                // Every plant copies what is stuck, and a start waits for its copies.
                Purpose::Causes if it.began_ms < since_ms && node.mesh().iter().any(|id| !is_slow(node, *id)) => {
                    left.push(it.transfer);
                    continue;
                }
                Purpose::Chase | Purpose::Photos | Purpose::SoughtPhoto | Purpose::Causes | Purpose::Mend => continue,
            };
            // One that began later is not broken off again, so that what only this peer has does come in the end.
            let is_taken =
                |(writer, _): &ChainTip| self.wants.claim_of(*writer).is_none_or(|(by, _)| by != it.transfer);
            if (it.began_ms < since_ms && !may_still_win && tips.iter().any(is_taken))
                || (it.waited_ms >= PATIENCE_MS && tips.iter().all(|(writer, tip)| node.holds(*writer, *tip).is_yes()))
            {
                node.behind_mut(it.link).into_iter().for_each(|behind| behind.is_broken_off |= is_stream);
                left.push(it.transfer);
            }
        }
        left
    }
}
