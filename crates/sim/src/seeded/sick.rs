//! Plants that are sick and not dead, and plants that hand over before they stop.

use super::Run;
use super::shape::Action;
use crate::NodeId;

pub(super) const FAULTS: &[Action] = &[
    ("fault: hung disk", Run::hang_disk),
    ("fault: slow line", Run::slow_line),
    ("fault: deaf plant", Run::deafen),
    ("fault: stop after a handover", Run::begin_stop),
];

/// 20 kB a second.
const SLOW_BYTES_PER_MS: u64 = 20;
/// What was queued on a slow line may take this long to arrive.
const EMPTYING_MS: u64 = 10_000;
const HANDOVER_LOOK_MS: u64 = 50;

impl Run {
    /// Picks a sound plant, whose disk counts as failing for this long.
    fn sicken(&mut self, duration_ms: u64) -> Option<NodeId> {
        let plant = self.awake(self.plants.clone()).filter(|plant| self.faults.failing.insert(*plant))?;
        tracing::info!("strikes {plant} for {duration_ms} ms");
        self.later(duration_ms, move |run| _ = run.faults.failing.remove(&plant));
        Some(plant)
    }

    fn hang_disk(&mut self) -> Option<()> {
        let outage_ms = self.draw_outage_ms();
        let plant = self.sicken(outage_ms)?;
        self.check.on_disk_failing(plant, true);
        self.world.hang_disk(plant, outage_ms);
        self.later(outage_ms.saturating_sub(1), move |run| {
            run.check.tally.add("plants that found their disks hung", run.world.unfit(plant).is_some().into());
        });
        Some(())
    }

    fn slow_line(&mut self) -> Option<()> {
        let outage_ms = self.draw_outage_ms();
        let plant = self.sicken(outage_ms + EMPTYING_MS)?;
        for (from, to) in self.plants.clone().into_iter().flat_map(|other| [(plant, other), (other, plant)]) {
            self.world.set_rate(from, to, SLOW_BYTES_PER_MS);
            self.later(outage_ms, move |run| run.world.unset_rate(from, to));
        }
        Some(())
    }

    fn deafen(&mut self) -> Option<()> {
        let (plant, outage_ms) = (self.awake(self.plants.clone())?, self.draw_outage_ms());
        self.plants.clone().into_iter().filter(|it| *it != plant).for_each(|other| self.cut(other, plant, outage_ms));
        Some(())
    }

    fn begin_stop(&mut self) -> Option<()> {
        let plant = self.sicken(EMPTYING_MS)?;
        self.stop_once_handed_over(plant, self.world.life(plant));
        Some(())
    }

    fn stop_once_handed_over(&mut self, plant: NodeId, life: u64) {
        if !self.world.is_running(plant) || self.world.life(plant) != life {
            return;
        }
        if self.world.is_paused(plant) || self.world.hand_over(plant) {
            return self.world.kill(plant);
        }
        self.later(HANDOVER_LOOK_MS, move |run| run.stop_once_handed_over(plant, life));
    }
}
