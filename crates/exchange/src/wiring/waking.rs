//! What a tablet does when it finds that it has been suspended.
//!
//! All that its links have shown is from before then, so none of them is level any more. Each is replaced, and the exchange
//! that opens the new link decides. A link whose own exchange is under way may finish that first, so that a tablet which is
//! suspended again and again still gets its shift delivered.

use crate::link::{Link, TABLET_DEAD_MS};
use crate::{Exchange, LinkId};
use twinlaw_history::Role;

const SUSPENDED: &str = "this tablet was suspended";

impl Exchange {
    pub(super) fn on_waking(&mut self, slept_ms: u64) {
        self.node.end_rest();
        self.syncs.on_waking();
        for link in self.node.links.values_mut() {
            link.is_stale = true;
            link.opening.sync.iter_mut().for_each(|sync| sync.is_stale = true);
        }
        // The peer has given these up, and its last words may have gone to a radio that was off.
        self.replace(self.node.link_ids(|_| slept_ms > TABLET_DEAD_MS));
        self.sweep_stale_links();
        self.dialler.hurry(&self.node);
    }

    pub(super) fn sweep_stale_links(&mut self) {
        let is_done = |link: &Link| link.is_stale && !link.once && link.opening.is_over();
        if self.node.role == Role::Tablet {
            self.replace(self.node.link_ids(is_done));
        }
    }

    fn replace(&mut self, links: Vec<LinkId>) {
        links.into_iter().for_each(|id| self.close(id, SUSPENDED));
    }
}
