//! A plant loses its disk just as it answers an order, whose tick has got to its keepers ahead of a cause. Faults that are
//! drawn one by one seldom meet in that moment.

use super::Run;
use serde_json::json;

/// Long enough for a plant to take the others to be out of reach, and to build on what they lack.
const CUT_MS: u64 = 4_000;

impl Run {
    pub(super) fn lose_cause(&mut self) -> Option<()> {
        let (plant, source) = (self.awake(self.plants.clone())?, self.awake(self.world.nodes())?);
        let others: Vec<_> = self.plants.iter().copied().filter(|it| ![plant, source].contains(it)).collect();
        if source == plant || others.is_empty() {
            return None;
        }
        let (part, timing) = (self.draw_part(), self.world.timing);
        let hold = json!({"kind": "hold", "part": part, "ref": "H", "text": "wait"});
        let heard_ms = self.rng.u64(..6 * (timing.latency_ms + timing.jitter_ms + timing.job_ms));
        tracing::info!("{plant} is to build on {source} in {part}");
        let away_ms = CUT_MS + self.draw_outage_ms();
        self.cut_off(source, &others, away_ms);
        if self.plants.contains(&source) {
            self.order_new(source, vec![hold.clone()]);
        } else {
            self.cut_off(plant, &others, CUT_MS);
            let patches = self.bulk(&part);
            self.record_new(source, patches, Vec::new());
            self.awake([source])?;
            self.sync(source, plant);
        }
        let delay_ms = heard_ms + if self.plants.contains(&source) { 0 } else { CUT_MS };
        let victims = if self.rng.bool() { vec![plant, source] } else { vec![plant] };
        self.later(delay_ms, move |run| {
            run.cut_off(source, &[plant], away_ms - CUT_MS);
            run.faults.marked.insert(plant, victims);
            run.order_new(plant, vec![hold]);
        });
        Some(())
    }
}
