//! A plant is cut off or frozen, the others put a part on hold, and the first is then asked to release it. Orders that
//! are drawn one by one seldom do that.

use super::Run;
use serde_json::json;

impl Run {
    pub(super) fn release_behind_a_split(&mut self) -> Option<()> {
        let (plant, holder) = (self.awake(self.plants.clone())?, self.awake(self.plants.clone())?);
        if plant == holder {
            return None;
        }
        let (part, asked_ms) = (format!("B{}", self.progress), self.rng.u64(4_000..9_000));
        let away_ms = asked_ms + self.draw_outage_ms();
        tracing::info!("{plant} is away for {away_ms} ms, while {holder} holds {part}");
        match self.rng.u8(..4) {
            0 => {
                self.world.pause(plant, asked_ms);
                self.cut_off(plant, &self.plants.clone(), away_ms);
            }
            1 => self.world.pause(plant, asked_ms),
            // It keeps some of the others, but they lose the rest too.
            2 => {
                let is_near = |it: &_| *it == plant || (*it != holder && self.rng.u8(..3) == 0);
                let (side, rest): (Vec<_>, Vec<_>) = self.plants.clone().into_iter().partition(is_near);
                side.into_iter().for_each(|node| self.cut_off(node, &rest, away_ms));
            }
            _ => self.cut_off(plant, &self.plants.clone(), away_ms),
        }
        self.order_new(holder, vec![json!({"kind": "hold", "part": part, "ref": "H", "text": "wait"})]);
        // Just before a pause ends, so that the order is first in the queue when it does.
        self.later(asked_ms - 1, move |run| run.order_release(plant, &part));
        Some(())
    }
}
