//! Recalls of gauges. Plants then write voids of their own, on every part that the gauge has measured.

use super::Run;
use crate::NodeId;
use serde_json::json;
use twinlaw_history::entry::Time;
use twinlaw_laws::time_text;

/// Long enough for an order to get to a connected tablet.
const STEP_MS: u64 = 1_500;

impl Run {
    pub(super) fn recall(&mut self) -> Option<()> {
        let gauge = format!("G{}", self.rng.u8(..2));
        let kind = self.pick(&[Some("recall"), Some("end-recall"), None, None])??;
        self.order_of_gauge(kind, &gauge)
    }

    fn order_of_gauge(&mut self, kind: &str, gauge: &str) -> Option<()> {
        let plant = self.awake(self.plants.clone())?;
        self.order_new(plant, vec![json!({"kind": kind, "gauge": gauge, "text": "dropped"})]);
        Some(())
    }

    /// A gauge measures before its recall, during it and after its end, and clocks jump before each step.
    pub(super) fn recall_with_wrong_clocks(&mut self) -> Option<()> {
        let (tablet, mut delay_ms) = (self.pick(&self.tablets.clone())?, 0);
        for (step, order) in [None, Some("recall"), None, Some("end-recall"), None].into_iter().enumerate() {
            let (gauge, part) = (format!("W{}", self.progress), format!("W{}-{step}", self.progress));
            self.later(delay_ms, move |run| {
                let node = if run.rng.bool() { tablet } else { run.victim() };
                run.jump_clock_of(node);
                match order {
                    Some(kind) => run.order_of_gauge(kind, &gauge),
                    None => run.measure(tablet, &part, &gauge),
                };
            });
            delay_ms += self.rng.u64(..STEP_MS);
        }
        Some(())
    }

    /// A machine measures while its gauge is recalled, and a plant with a slow clock then ends that. The tablet syncs and loads
    /// the file, whose date is right by the tablet's clock.
    pub(super) fn load_old_file_after_slow_end(&mut self) -> Option<()> {
        let (tablet, plant) = (self.pick(&self.tablets.clone())?, self.awake(self.plants.clone())?);
        let gauge = format!("D{}", self.progress);
        let step = |kind| vec![json!({"kind": kind, "gauge": gauge, "text": "dropped"})];
        self.check.recalls.add_idle_gauge(&gauge);
        self.order_new(plant, step("recall"));
        let skew_ms = move |run: &Run| run.world.wall_ms(tablet) - run.world.now_ms() as i64;
        let (taken_ms, first_skew_ms, end) = (self.world.wall_ms(tablet), skew_ms(self), step("end-recall"));
        self.later(STEP_MS / 3, move |run| {
            run.world.jump_clock(plant, -3_600_000);
            run.awake([plant]).into_iter().for_each(|plant| run.order_new(plant, end.clone()));
        });
        self.later(STEP_MS, move |run| run.sync_if_awake(tablet, plant));
        self.later(2 * STEP_MS, move |run| {
            let at = time_text(Time::saturating_from_unix_ms(taken_ms));
            let patch = json!({"kind": "measure", "part": gauge, "characteristic": "C1", "value": "1", "gauge": gauge, "at": at});
            if skew_ms(run) == first_skew_ms && run.awake([tablet]).is_some() {
                run.record_call(tablet, vec![patch], Vec::new(), false);
            }
        });
        Some(())
    }

    /// A keyed value is saved before its gauge's recall, and again after the end, by a restored tablet that has heard of that.
    pub(super) fn repeat_a_recalled_value(&mut self) -> Option<()> {
        let (tablet, plant) = (self.awake(self.tablets.clone())?, self.awake(self.plants.clone())?);
        let (put_back, name) = (self.take_image(tablet), "repeated");
        self.check.recalls.add_idle_gauge(name);
        let value = json!({"kind": "measure", "part": name, "characteristic": "C1", "value": "1", "gauge": name});
        self.record_call(tablet, vec![value], Vec::new(), true);
        let batch = self.work.calls.last().filter(|it| it.ids.is_some())?.clone();
        self.converge();
        // Otherwise the end's date alone would strike the value.
        self.world.jump_clock(plant, (self.world.wall_ms(tablet) - self.world.wall_ms(plant)).min(0) - 3_600_000);
        let steps = ["recall", "end-recall"].map(|kind| json!({"kind": kind, "gauge": name, "text": "dropped"}));
        self.order_as_is(plant, json!({"steps": steps}));
        put_back(self);
        self.finish_agenda();
        self.converge();
        self.record_copy(batch, tablet)?;
        self.check.tally.add("recalled values that were repeated", 1);
        Some(())
    }

    /// A value may bring a date of its own, as from a file whose instrument has a clock that is wrong too.
    fn measure(&mut self, tablet: NodeId, part: &str, gauge: &str) -> Option<()> {
        self.awake([tablet])?;
        let mut patch = json!({"kind": "measure", "part": part, "characteristic": "C1", "value": "1", "gauge": gauge});
        if self.rng.bool() {
            patch["at"] =
                json!(self.pick(&["unknown", "2026-06-01T00:00:00Z", "2027-01-01T00:04:00Z", "2031-01-01T00:00:00Z"]));
        }
        self.record_new(tablet, vec![patch], Vec::new());
        let plant = self.pick(&self.plants.clone()).filter(|_| self.rng.bool())?;
        self.sync_if_awake(tablet, plant);
        Some(())
    }
}
