//! Results that state their further values and their operation, with corrections of them.

use super::Run;
use crate::check::stated::{DEMANDED, EARLY, OF_RESULTS};
use serde_json::json;

impl Run {
    /// A tablet records a value with a further gauge and a greatest value, and then corrects or withdraws it. Each correction
    /// gives a lower value.
    pub(super) fn record_a_result(&mut self) -> Option<()> {
        let (tablet, part) = (self.awake(self.tablets.clone())?, self.draw_part());
        let (name, losses) = (format!("{OF_RESULTS}{}", self.work.calls.len()), self.check.losses(tablet));
        let measure = |name: &str, sample: &str, further: Option<&str>| {
            json!({
                "kind": "measure", "part": part, "characteristic": name, "value": "1.9", "lower": "0",
                "sample": sample, "further": further, "fields": {"operation": "20"},
            })
        };
        // The last is a sample of its own, whatever its name says.
        let samples = [("a", Some("gauge")), ("b", None), ("c", Some("value")), ("b/max", None)];
        let mut patches = Vec::from(samples.map(|(sample, further)| measure(&name, sample, further)));
        patches.push(measure(EARLY, "1", None));
        self.record_new(tablet, patches, Vec::new());
        let target = self.work.calls.last()?.ids.as_ref()?[1];
        for step in 0..self.rng.u8(..4) {
            // After a lost disk, it cannot know what it has corrected.
            self.awake([tablet]).filter(|_| self.check.losses(tablet) == losses)?;
            let value = (!self.one_in(4)).then(|| format!("1.{}", 8 - step));
            let correct = json!({"kind": "correct", "part": part, "target": target, "text": "misread", "value": value});
            self.record_new(tablet, vec![correct], Vec::new());
            self.work.calls.last()?.ids.as_ref()?;
        }
        let (plant, delay_ms) = (self.pick(&self.plants.clone())?, self.rng.u64(..20_000));
        let line = json!({"characteristic": EARLY, "lower": "0", "demands": {"operation": "60"}});
        let revise = json!({"kind": "revise", "part": part, "revision": DEMANDED, "characteristics": [line]});
        self.later(delay_ms, move |run| {
            run.order_as_is(plant, json!({"steps": [revise, {"kind": "release", "part": part}]}))
        });
        Some(())
    }
}
