//! The suffixes that this node has taken from tablets, until its next pack says so.
//!
//! Every tick carries the witnesses that wait. A tick that has nothing else costs every plant as much as any other, so those are spaced.

use crate::intake::Origin;
use crate::{LinkId, Node};
use std::collections::BTreeSet;
use twinlaw_history::{Role, Witness};
use twinlaw_store::Verified;

const WITNESSES_MAX: usize = 100_000;
/// While more hand-overs are under way, a plant seals witnesses alone only this often.
const GAP_MS: u64 = 100;

#[derive(Debug, Default)]
pub(crate) struct Witnesses {
    unsealed: Vec<Witness>,
    /// One of them is of a sync or a file, whose user may look for it as soon as that has ended.
    is_expected: bool,
    /// When the last tick took them. None lets the next do so at once.
    taken_ms: Option<u64>,
    /// The links whose exchanges wait until they are sealed.
    awaiting: BTreeSet<LinkId>,
}

impl Witnesses {
    pub fn is_empty(&self) -> bool {
        self.unsealed.is_empty()
    }

    /// Whether they are worth a tick by themselves.
    pub fn are_due(&self, node: &Node, are_more_coming: bool) -> bool {
        let gap_ms = match self.is_expected {
            true => GAP_MS * u64::from(are_more_coming),
            false => node.tuning().witness_gap_ms,
        };
        !self.is_empty() && self.taken_ms.is_none_or(|taken_ms| node.now_ms() >= taken_ms + gap_ms)
    }

    pub fn note(&mut self, node: &mut Node, suffix: &Verified, origin: Origin) {
        let tablets = suffix.seals().iter().filter(|seal| origin.handed && seal.role == Role::Tablet && !seal.more);
        for seal in tablets.take(WITNESSES_MAX.saturating_sub(self.unsealed.len())) {
            self.unsealed.push(Witness::Suffix { writer: seal.writer, tip: seal.tip, at_ms: node.wall_ms() });
            let link = origin.link.and_then(|id| node.link(id));
            self.is_expected |= link.is_none_or(|link| link.once);
            let awaits =
                link.is_some_and(|link| link.peer_whole) && node.role() == Role::Plant && node.host().is_ready();
            let Some(id) = origin.link else { continue };
            node.opening_mut(id).into_iter().for_each(|opening| opening.awaits_witness = awaits);
            if awaits {
                self.awaiting.insert(id);
                self.taken_ms = None;
            }
        }
    }

    pub fn take(&mut self, now_ms: u64) -> Vec<Witness> {
        (self.taken_ms, self.is_expected) = (Some(now_ms), false);
        std::mem::take(&mut self.unsealed)
    }

    /// Lets the exchanges that waited for them end, unless more have come meanwhile.
    pub fn on_sealed(&mut self, node: &mut Node) {
        if self.is_empty() {
            for id in std::mem::take(&mut self.awaiting) {
                node.opening_mut(id).into_iter().for_each(|opening| opening.awaits_witness = false);
                node.stir(id);
            }
        }
    }
}
