//! The suffixes that this node has taken from tablets, until its next pack says so.

use crate::Node;
use crate::intake::Origin;
use twinlaw_history::{Role, Witness};
use twinlaw_store::Verified;

const WITNESSES_MAX: usize = 100_000;
/// While more hand-overs are under way, a plant seals witnesses alone only this often.
const GAP_MS: u64 = 100;

#[derive(Debug, Default)]
pub(crate) struct Witnesses {
    unsealed: Vec<Witness>,
    /// Until then, they may wait for more.
    gap_end_ms: u64,
}

impl Witnesses {
    pub fn is_empty(&self) -> bool {
        self.unsealed.is_empty()
    }

    pub fn may_wait(&self, now_ms: u64) -> bool {
        now_ms < self.gap_end_ms
    }

    pub fn note(&mut self, node: &mut Node, suffix: &Verified, origin: Origin) {
        let tablets = suffix.seals().iter().filter(|seal| origin.handed && seal.role == Role::Tablet && !seal.more);
        for seal in tablets.take(WITNESSES_MAX.saturating_sub(self.unsealed.len())) {
            self.unsealed.push(Witness::Suffix { writer: seal.writer, tip: seal.tip, at_ms: node.wall_ms() });
            let Some(id) = origin.link else { continue };
            let is_whole = node.link(id).is_some_and(|link| link.peer_whole);
            let awaits = node.role() == Role::Plant && is_whole && node.host().is_ready();
            node.opening_mut(id).into_iter().for_each(|opening| opening.awaits_witness = awaits);
            self.gap_end_ms = if awaits { 0 } else { self.gap_end_ms };
        }
    }

    pub fn take(&mut self, now_ms: u64) -> Vec<Witness> {
        self.gap_end_ms = now_ms + GAP_MS;
        std::mem::take(&mut self.unsealed)
    }

    /// Lets the exchanges that waited for them end, unless more have come meanwhile.
    pub fn on_sealed(&self, node: &mut Node) {
        if self.is_empty() {
            for id in node.link_ids(|link| link.opening.awaits_witness) {
                node.opening_mut(id).expect("it was just listed").awaits_witness = false;
                node.stir(id);
            }
        }
    }
}
