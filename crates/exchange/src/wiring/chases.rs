//! Fetching the ticks that a release waits for from a plant whose echo has named them.
//!
//! A sick plant's ticks reach its keepers, and may stand still in the tree. Every release that asks those keepers would then wait
//! for a comparison to find the ticks. A *chase* claims no chain, so a transfer that trickles from the sick plant does not hold it up.

use crate::Exchange;
use crate::transfer::Purpose;

/// One may have gone to the sick plant itself.
const CHASES_MAX: usize = 2;
/// At a plant whose cores are fuller, ticks are late for want of time, and second copies would add to that.
const LOAD_PERCENT_MAX: u64 = 80;

impl Exchange {
    pub(super) fn chase_ticks(&mut self) {
        let (now_ms, tuning) = (self.node.now_ms(), self.node.tuning());
        let has_time =
            !self.is_pressed() && !self.intake.inbox().is_behind() && self.loads.percent() <= LOAD_PERCENT_MAX;
        let Some(touch) = self.touch.as_mut().filter(|touch| has_time && touch.may_chase(now_ms)) else { return };
        let chased = Vec::from_iter(self.downloads.chased_links());
        let patience_ms = self.spread.tree_late_ms(&self.node) + 2 * self.intake.commit_ms();
        let is_free = |link| chased.len() < CHASES_MAX && !chased.contains(&link);
        if let Some((link, writers)) = touch.take_chase(is_free, patience_ms, tuning.pull_seals, now_ms) {
            let held = |writer| (writer, self.held.unadmitted(&self.node, writer, false, None));
            let chains = writers.into_iter().map(held).collect();
            self.downloads.open_chains(&mut self.node, link, chains, false, Purpose::Chase);
        }
    }
}
