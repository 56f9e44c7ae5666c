//! A fleet that has come through its faults is as quick as a new one.
//!
//! Plants keep comparing histories, so a fleet whose relays are broken still converges, only slowly. This shows it.

use super::Run;
use crate::check::demand;
use crate::{NodeId, Timing};
use serde_json::json;
use twinlaw_runtime::Status;

/// The most links that a tick crosses: to its site's relay, to another site, and within that one.
const HOPS: u64 = 3;
/// The messages in turn that a comparison and a fetch take.
const FETCH_TRIPS: u64 = 8;
/// For the gap between ticks, the jobs, and the sweeps.
const SLACK_MS: u64 = 100;
/// A few rounds of reports on who has a shift.
const SETTLE_MS: u64 = 2_000;

impl Run {
    /// Only one process of a plant counts. In a fleet of up to two plants, any other has no majority without itself.
    fn process_that_can_release(&mut self, plant: NodeId) -> NodeId {
        let own = self.status(plant);
        if own.counted_plants.len() > 2 || own.counting_problem.is_none() {
            return plant;
        }
        let counts = |it: Status| it.writer == own.writer && it.counting_problem.is_none();
        self.plants.clone().into_iter().find(|it| counts(self.status(*it))).unwrap_or(plant)
    }

    /// Where a plant runs twice, another may be linked to too few of the processes that count.
    fn awaits_the_end_of_a_clone(&mut self, plant: NodeId) -> bool {
        let unheard = self.status(plant).out_of_touch_with;
        let cloned = Vec::from_iter(self.plants.iter().copied().filter(|it| self.check.has_clone(*it)));
        let statuses = Vec::from_iter(cloned.into_iter().map(|it| self.status(it)));
        let displaced =
            statuses.iter().filter(|it| it.counting_problem.as_ref().is_some_and(|it| it.contains("Stop one")));
        !unheard.is_empty() && unheard.iter().all(|name| displaced.clone().any(|it| it.name == *name))
    }

    pub(super) fn check_promptness(&mut self) {
        self.world.timing = Timing { job_ms: 1, stall_ms: 1, bytes_per_ms: 100_000, ..self.world.timing };
        // Jobs that were drawn with the old timing end.
        self.run_for(2_000);
        let (plant, plants) = (self.plants[self.rng.usize(..self.plants.len())], self.plants.clone());
        let gather_ms = plants.iter().map(|it| self.world.config(*it).tuning.relay_gather_ms).max().unwrap_or(0);
        let one_way_ms = self.world.timing.latency_ms + self.world.timing.jitter_ms;
        let mut crossing_ms = HOPS * (one_way_ms + 2 * gather_ms) + SLACK_MS;
        // The relays take a plant and its clone for one. The other, and the plants behind it, must compare and fetch.
        if plants.iter().any(|plant| self.check.has_clone(*plant)) {
            // A timer runs out only at a sweep.
            let timers = (plants.iter().map(|it| self.world.config(*it).tuning))
                .map(|it| it.probe_ms.next_multiple_of(it.sweep_ms) + it.grace_ms.next_multiple_of(it.sweep_ms));
            crossing_ms += 2 * timers.max().unwrap_or(0) + FETCH_TRIPS * one_way_ms;
        }

        self.order_as_is(plant, json!({"steps": [{"kind": "hold", "part": "prompt", "ref": "H", "text": "wait"}]}));
        self.run_for(crossing_ms);
        let late = plants.iter().find(|it| self.world.read(**it, "prompt").is_err());
        demand!("prompt", late.is_none(), "a hold of {plant} is not at {late:?} after {crossing_ms} ms");

        let plant = self.process_that_can_release(plant);
        if self.awaits_the_end_of_a_clone(plant) {
            self.check.tally.add("excused: releases that wait for a clone to be stopped", 1);
            return self.converge();
        }
        let waits = self.check.tally.count("releases that waited to be in touch");
        let tablet = self.tablets[self.rng.usize(..self.tablets.len())];
        let mut patches = self.bulk("shift");
        patches.push(self.failure("shift"));
        self.record_new(tablet, patches, Vec::new());
        self.sync(tablet, plant);
        self.finish_calls(1);
        // It is rejected, but only once the shift with the failure has got to every plant.
        self.order_release(plant, "shift");
        let limit_ms = 4 * crossing_ms + SETTLE_MS;
        self.run_for(limit_ms);
        demand!("prompt", self.calls.is_empty(), "an order at {plant} still waits for a shift after {limit_ms} ms");
        let has_waited = self.check.tally.count("releases that waited to be in touch") > waits;
        demand!("prompt", !has_waited, "a release at {plant} waited to be in touch");
        self.check.tally.add("fleets that ended prompt", 1);
        self.converge();
    }
}
