//! The suffixes that this node has taken from tablets, until its next pack says so.

use crate::Node;
use crate::intake::Origin;
use twinlaw_history::{Role, Witness};
use twinlaw_store::Verified;

const WITNESSES_MAX: usize = 100_000;

#[derive(Debug, Default)]
pub(crate) struct Witnesses(Vec<Witness>);

impl Witnesses {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn note(&mut self, node: &mut Node, suffix: &Verified, origin: Origin) {
        let tablets = suffix.seals().iter().filter(|seal| origin.handed && seal.role == Role::Tablet && !seal.more);
        for seal in tablets.take(WITNESSES_MAX.saturating_sub(self.0.len())) {
            self.0.push(Witness::Suffix { writer: seal.writer, tip: seal.tip, at_ms: node.wall_ms() });
            let Some(id) = origin.link else { continue };
            let is_whole = node.link(id).is_some_and(|link| link.peer_whole);
            let awaits = node.role() == Role::Plant && is_whole && node.host().is_ready();
            node.opening_mut(id).into_iter().for_each(|opening| opening.awaits_witness = awaits);
        }
    }

    pub fn take(&mut self) -> Vec<Witness> {
        std::mem::take(&mut self.0)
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
