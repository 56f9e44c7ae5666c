//! What happens to a plant while it has batches that are appended and not yet durable.

use super::Run;
use crate::NodeId;

/// It gets this many reads between two of its steps, one time in so many.
const READS: usize = 2;
const READ_ODDS: u32 = 8;
const SYNC_MS_MAX: u64 = 40;

impl Run {
    /// A plant with a slow disk gets orders on one part in quick succession, so that its batches build on each other, and is struck among them.
    pub(super) fn strike_between_syncs(&mut self) -> Option<()> {
        let (plant, part) = (self.awake(self.plants.clone())?, self.draw_part());
        self.faults.awaited.insert(plant, self.rng.u8(..12));
        self.world.slow_syncs(plant, self.rng.u64(..=SYNC_MS_MAX));
        self.end_later(move |run| run.world.slow_syncs(plant, 0));
        for index in 0..self.rng.u64(2..6) {
            let at = if self.rng.bool() { plant } else { self.pick(&self.plants.clone())? };
            let hold = serde_json::json!({"kind": "hold", "part": part, "ref": format!("S{index}"), "text": "wait"});
            let after_ms = self.rng.u64(..=3 * self.world.timing.latency_ms);
            self.later(after_ms, move |run| _ = run.awake([at]).map(|at| run.order_new(at, vec![hold])));
        }
        Some(())
    }

    /// Call this after each thing that the node does.
    pub(super) fn look_between_syncs(&mut self, node: NodeId) {
        if !self.world.has_pending_batches(node) || self.world.is_paused(node) || self.faults.over {
            return;
        }
        for _ in 0..if self.one_in(READ_ODDS) { READS } else { 0 } {
            let part = self.draw_part();
            self.check.read_latest(&self.world, node, &part);
            self.check.tally.add("reads between syncs", 1);
        }
        match self.faults.awaited.remove(&node) {
            None => {}
            Some(steps @ 1..) => _ = self.faults.awaited.insert(node, steps - 1),
            Some(0) if self.rng.bool() => {
                self.world.crash(node);
                self.note_splits();
            }
            Some(0) => _ = self.fail_disk(node).map(|disk| disk.fail_next_sync()),
        }
    }
}
