//! A busy site is cut off, another puts a part on hold, and the first is then asked to release it. Orders that are drawn
//! one by one are too few to keep a beat that long, so the release's questions would not go by letter.

use super::Run;
use super::shape::{Action, among};
use crate::NodeId;
use serde_json::json;

/// The longest that is sound, since it takes the fewest orders.
pub(super) const PERIOD_MS: u64 = 40;
pub(super) const FAULT: Action = ("fault: split on a beat", Run::split_on_a_beat);

impl Run {
    fn split_on_a_beat(&mut self) -> Option<()> {
        let size = |plant| self.plants.iter().filter(|it| self.world.site(**it) == self.world.site(plant)).count();
        let small =
            self.plants.iter().copied().filter(|plant| (2..self.plants.len().div_ceil(2)).contains(&size(*plant)));
        let plant = self.awake(Vec::from_iter(small)).filter(|_| self.check.reach.is_formed)?;
        let (site, rest): (Vec<NodeId>, Vec<_>) =
            self.plants.iter().partition(|it| self.world.site(**it) == self.world.site(plant));
        let holder = self.awake(rest.clone())?;
        // The hold is then 5 s old, and the links have not been given up yet.
        let (part, asked_ms) = (format!("B{}", self.progress), self.rng.u64(5_200..5_800));
        let release_odds = among(&mut self.rng, &[8, 200, 200]);
        self.keep_busy(&site, 1_000, 4);
        let away_ms = asked_ms + if self.rng.bool() { self.rng.u64(..100) } else { self.draw_outage_ms() };
        tracing::info!("{site:?} are away for {away_ms} ms, while {holder} holds {part}");
        site.iter().for_each(|mate| self.cut_off(*mate, &rest, away_ms));
        self.order_new(holder, vec![json!({"kind": "hold", "part": part, "ref": "H", "text": "wait"})]);
        self.keep_busy(&site, asked_ms, release_odds);
        site.iter().for_each(|mate| self.order_release(*mate, &part));
        self.keep_busy(&site, 300, release_odds);
        Some(())
    }

    /// Holds keep the beat while releases wait.
    fn keep_busy(&mut self, site: &[NodeId], duration_ms: u64, release_odds: u32) {
        for plant in site.iter().cycle().take((duration_ms / PERIOD_MS) as usize) {
            let part = format!("B{}-{}", self.progress, self.world.now_ms());
            self.order_as_is(*plant, json!({"steps": [{"kind": "hold", "part": part, "ref": "H", "text": "wait"}]}));
            if self.one_in(release_odds) {
                self.order_release(*plant, &format!("{part}-good"));
            }
            self.look_at_all();
            self.run_for(PERIOD_MS);
        }
    }
}
