//! A plant is cut off and retired, goes on alone, and returns. Both sides' orders must stand, and all must count again.

use super::Run;
use crate::NodeId;
use crate::check::demand;
use serde_json::json;
use std::collections::BTreeSet;

/// Longer than a dead link lasts unnoticed, and than plants take to find each other again.
const NOTICE_MS: u64 = 25_000;

impl Run {
    /// This comes after the faults, since an operator who retires a living plant waives what they would test.
    pub(super) fn retire_and_return(&mut self) -> Option<()> {
        let (away, others) = (self.pick(&self.plants.clone())?, self.plants.clone());
        let others = Vec::from_iter(others.into_iter().filter(|plant| *plant != away));
        let home = self.pick(&others).filter(|_| self.one_in(8) && !self.check.has_clone(away))?;
        let counted = self.retire(home, &[]);
        tracing::info!(ms = self.world.now_ms(), "{away} is cut off, and is to be retired at {home}");
        self.world.isolate(&[away]);
        self.look_at_all();
        self.run_for(NOTICE_MS);
        self.retire(home, &[away]);
        if self.rng.bool() {
            self.retire(away, &others);
        }
        for plant in [away, home] {
            self.order_as_is(plant, json!({"steps": [{"kind": "hold", "part": "apart", "ref": "H", "text": "wait"}]}));
        }
        self.finish_calls(1);
        if let Some(plant) = self.pick(&[away, home]).filter(|_| self.rng.bool()) {
            self.world.crash(plant);
            self.look_at_all();
        }
        let apart_ms = self.rng.u64(..NOTICE_MS);
        self.run_for(apart_ms);
        if others.len() > 1 && self.rng.bool() {
            self.return_to_one_plant(away, home);
        }
        self.world.heal();
        self.look_at_all();
        self.run_for(NOTICE_MS);
        self.converge();
        for plant in self.plants.clone() {
            let now = self.retire(plant, &[]);
            demand!("convergence", now.is_superset(&counted), "{plant} counts {now:?} after a return, not {counted:?}");
        }
        self.check.tally.add("retired plants that returned", 1);
        Some(())
    }

    /// It must not count while another plant that counts cannot have heard that it is back.
    fn return_to_one_plant(&mut self, away: NodeId, home: NodeId) {
        let name = self.world.identity(away).enrolment().name().to_owned();
        let has_majority = self.plants.len() > 2 && self.faults.departures.is_empty();
        self.world.isolate(&[home]);
        self.world.heal_between(away, home);
        self.look_at_all();
        self.run_for(NOTICE_MS);
        if has_majority && self.plants.iter().all(|plant| !self.check.has_clone(*plant)) && self.world.is_running(home)
        {
            let counted = self.status(home).counted_plants;
            demand!(
                "counting",
                !counted.contains(&name),
                "{away} counts at {home}, and no other has heard of its return"
            );
            self.check.tally.add("retired plants that returned to one plant", 1);
        }
    }

    /// Returns the plants that still count there.
    fn retire(&mut self, plant: NodeId, others: &[NodeId]) -> BTreeSet<String> {
        let names = BTreeSet::from_iter(others.iter().map(|it| self.world.identity(*it).enrolment().name().to_owned()));
        let pending = self.world.begin(plant, move |core, reply| core.retire(&Vec::from_iter(names), true, reply));
        self.wait(plant, pending).expect("P8: a plant refuses to retire one that is cut off")
    }
}
