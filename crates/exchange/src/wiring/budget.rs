//! What the runtime needs of the exchange to keep a tablet within its disk budget.

use super::Exchange;
use crate::Thing;
use std::collections::BTreeSet;
use twinlaw_history::WriterId;

impl Exchange {
    /// Has this tablet ask plants about these, until each is [assured](crate::Notice::Assured).
    pub fn seek_assurance(&mut self, things: Vec<Thing>) {
        self.seeking.set(&mut self.node, things);
    }

    /// Answers [`Notice::SuretiesWanted`](crate::Notice::SuretiesWanted). `choose` gets the plants in reach, nearest first, and
    /// names those that must all have something.
    pub fn ask_sureties(&mut self, choose: impl FnOnce(&[WriterId]) -> Vec<WriterId>) {
        let links = self.node.nearest_plants();
        let plants = Vec::from_iter(links.iter().map(|id| self.node.links[id].peer.id()));
        let link_to = |surety: WriterId| Some(links[plants.iter().position(|plant| *plant == surety)?]);
        let sureties = Option::<Vec<_>>::from_iter(choose(&plants).into_iter().map(link_to));
        // The others may retire a plant that is cut off, and go on without what it holds.
        let is_in_touch = self.touch_lease().is_some_and(|lease| lease.covers(self.node.now_ms()));
        self.assuring.ask(&mut self.node, &sureties.filter(|_| is_in_touch).unwrap_or_default());
    }

    /// Names the plants at other sites than this one's, and those of which that is not known.
    pub fn set_plants_elsewhere(
        &mut self,
        apart: BTreeSet<WriterId>,
        unplaced: BTreeSet<WriterId>,
        are_apart: crate::photo::AreApart,
    ) {
        self.photos.set_elsewhere(&self.node, apart, unplaced, are_apart);
    }

    /// Ends a tablet's standing links and holds its hellos back, so that no peer goes by what it has said of its lanes.
    /// It is false, and does nothing, while a sync or a fetch is under way.
    pub fn fall_silent(&mut self) -> bool {
        let is_busy = self.node.links.values().any(|link| link.once) || !self.syncs.is_idle();
        self.is_silent = !is_busy && self.follower.is_idle();
        if self.is_silent {
            self.restart_links("the tablet is freeing room on its disk");
        }
        self.is_silent
    }

    /// Ends that. The log may have had a successor meanwhile, so the tablet knows of its peers only what a start would.
    pub fn speak_again(&mut self) {
        self.is_silent = false;
        self.take_commits();
        self.take_work_list();
        self.carrier.save_soon();
        self.follower.reset();
        self.follower.load_tokens(&mut self.node);
        self.held.reload(&mut self.node);
        self.node.stir_silent_links();
    }
}
