//! An operator's word that these plants are the fleet. Nothing else begins a list, but for a forced retirement.

use super::Roster;
use crate::Node;
use std::collections::BTreeSet;
use twinlaw_history::WriterId;

/// Why a fleet may exist already, so that only force founds one here.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum NotFounded {
    /// These plants have a wiped, restored, copied or damaged store.
    LostDisks(BTreeSet<String>),
    /// There is a list, and no plant counts in it any more.
    AllHaveLeft,
    /// These plants or `--peer`s have not answered.
    Silent(BTreeSet<String>),
}

impl Roster {
    /// This plant, and those that have answered a roll call.
    pub fn present(&self, roll: u64) -> BTreeSet<WriterId> {
        let answering = self.peers.values().map(|peer| peer.id).filter(|id| self.has_answered(*id, roll));
        answering.chain([self.membership.me]).collect()
    }

    /// Begins the first list. No plant counts so far, and each known plant has answered.
    pub fn found_first(&mut self, node: &Node) -> Result<(), NotFounded> {
        let doubted = self.peers.values().filter(|peer| peer.is_in_doubt).map(|peer| peer.id);
        let doubted = doubted.chain(self.is_in_doubt.then_some(node.me()));
        let doubted = BTreeSet::from_iter(doubted.map(|id| self.membership.label(id)));
        if !doubted.is_empty() {
            return Err(NotFounded::LostDisks(doubted));
        }
        if !self.membership.listing.lists.is_empty() {
            return Err(NotFounded::AllHaveLeft);
        }
        self.change(|it| it.found(node.start()));
        Ok(())
    }

    /// Begins a list of the plants that are `present`, and forces every other out.
    pub fn found_by_force(&mut self, node: &Node, present: &BTreeSet<WriterId>) {
        let staying = Vec::from_iter(present.iter().copied().filter(|id| *id == node.me() || !self.has_successor(*id)));
        let absent = Vec::from_iter(self.membership.listing.names.keys().copied().filter(|id| !staying.contains(id)));
        self.change(|it| it.force_out(&absent, &staying, node.start()));
        self.take_for_current();
    }
}
