//! All plants' disks fill at once, as they will if they are alike and have no archive.

use super::Run;
use crate::check::demand;
use serde_json::json;

const SPREAD_MS_MAX: u64 = 10_000;

impl Run {
    /// A hold still reaches every plant.
    pub(super) fn hold_on_full_disks(&mut self) -> Option<()> {
        let plants = self.plants.clone();
        // A plant that started on a tiny disk keeps only a share of that.
        let has_reserve =
            |plant: &_| self.world.disk(*plant).used_bytes() >= self.world.options_of(*plant).hold_reserve_bytes;
        (plants.iter().all(has_reserve) && self.one_in(10)).then_some(())?;
        tracing::info!(ms = self.world.now_ms(), "every plant's disk is full");
        for &plant in &plants {
            self.world.disk(plant).set_capacity(Some(self.world.disk(plant).used_bytes()));
            self.check.on_disk_failing(plant, true);
        }
        let holder = self.pick(&plants)?;
        self.order_as_is(holder, json!({"steps": [{"kind": "hold", "part": "last", "ref": "H", "text": "wait"}]}));
        self.run_for(SPREAD_MS_MAX);
        for &plant in &plants {
            let is_held = self.world.read(plant, "last").is_ok_and(|reading| reading["status"] == "held");
            demand!("reserve", is_held, "{plant} is full, and lacks the hold that {holder} was given");
            self.world.heal_disk(plant);
        }
        self.converge();
        plants.into_iter().for_each(|plant| self.check.on_disk_failing(plant, false));
        Some(())
    }
}
