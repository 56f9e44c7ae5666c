//! An operator's word that these plants are the fleet. Nothing else begins a list, but for a forced retirement.

use super::Roster;
use crate::Node;
use std::collections::{BTreeMap, BTreeSet};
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

    /// Begins the first list. No plant counts so far. The `silent` ones are known, and have not answered.
    pub fn found_first(&mut self, node: &Node, mut silent: BTreeSet<String>) -> Result<(), NotFounded> {
        // A plant is doubted until it has spoken on a link, which shows nothing of its store.
        let (doubted, mute): (Vec<_>, Vec<_>) =
            self.peers.values().filter(|peer| peer.is_in_doubt).partition(|peer| peer.has_answered_any());
        silent.extend(mute.iter().map(|peer| self.membership.label(peer.id)));
        let doubted = doubted.iter().map(|peer| peer.id).chain(self.is_in_doubt.then_some(node.me()));
        let doubted = BTreeSet::from_iter(doubted.map(|id| self.membership.label(id)));
        if !doubted.is_empty() {
            return Err(NotFounded::LostDisks(doubted));
        }
        if !self.membership.listing.lists.is_empty() {
            return Err(NotFounded::AllHaveLeft);
        }
        if !silent.is_empty() {
            return Err(NotFounded::Silent(silent));
        }
        self.change(|it| it.found(node.start()));
        Ok(())
    }

    /// Begins a list of the plants that are `present`, and forces every other out.
    pub fn found_by_force(&mut self, node: &Node, present: &BTreeSet<WriterId>) {
        let staying = Vec::from_iter(present.iter().copied().filter(|id| *id == node.me() || !self.has_successor(*id)));
        let absent = Vec::from_iter(self.membership.listing.names.keys().copied().filter(|id| !staying.contains(id)));
        self.change(|it| it.force_out(&absent, &staying, node.start()));
        self.give_seats(node, |id, _| staying.contains(&id));
    }

    /// Lets some of the linked plants, or this one, count as soon as each has heard all the others. `is_chosen` is also told
    /// whether the plant is in doubt. Of two processes of one plant, the one that counts so far gets the seat.
    pub(super) fn give_seats(&mut self, node: &Node, is_chosen: impl Fn(WriterId, bool) -> bool) {
        let mut peers = Vec::from_iter(self.peers.iter().filter_map(|(link, peer)| Some((peer, node.link(*link)?))));
        peers.sort_by_key(|(peer, link)| (link.is_responsive(node.now_ms()), !peer.is_in_doubt, peer.disk));
        let others = peers.iter().map(|(peer, link)| (peer.id, (link.peer_start, peer.is_in_doubt)));
        let starts = BTreeMap::from_iter(others.chain([(node.me(), (node.start(), self.is_in_doubt))]));
        for (id, (start, _)) in starts.into_iter().filter(|(id, (_, is_in_doubt))| is_chosen(*id, *is_in_doubt)) {
            self.disks.give_seat(id, start);
            (self.is_saved, self.is_told) = (false, false);
        }
        if self.disks.take_seat(node.me(), node.start()) {
            self.on_seated();
        }
    }
}
