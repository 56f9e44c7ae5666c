//! A tablet is suspended, as an app in the background is.

use super::Run;
use crate::check::demand;
use twinlaw_history::Role;
use twinlaw_runtime::core::Core;

/// A shorter time may end before an idle tablet would have woken anyway.
const SUSPENDED_MS: std::ops::Range<u64> = 7_000..40_000;

impl Run {
    /// Nothing reaches it as it wakes, so it cannot know that it is level.
    pub(super) fn suspend_a_tablet(&mut self) -> Option<()> {
        let tablet = self.pick(&self.tablets.clone())?;
        let was_level = self.status(tablet).exchange.peers.iter().any(|peer| peer.level);
        let suspended_ms = self.rng.u64(SUSPENDED_MS);
        tracing::info!(ms = self.world.now_ms(), "{tablet} is suspended for {suspended_ms} ms");
        self.world.isolate(&[tablet]);
        if self.rng.bool() {
            self.world.pause(tablet, suspended_ms);
        } else {
            // A device that sleeps stops its steady clock.
            self.world.jump_clock(tablet, suspended_ms as i64);
        }
        let pending = self.world.begin(tablet, Core::status);
        let peers = self.wait(tablet, pending).expect("a healthy node gives its status").exchange.peers;
        let level = peers.iter().find(|peer| peer.level && peer.role == Some(Role::Plant));
        demand!("status", level.is_none(), "{tablet} has just woken, and says that it is level: {level:?}");
        self.check.tally.add("level tablets that were suspended", was_level.into());
        self.world.heal();
        self.converge();
        Some(())
    }
}
