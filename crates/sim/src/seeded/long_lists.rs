//! A lot and a lane that are long enough to be served in slices and from a kept end. Random work seldom makes either.

use super::Run;
use serde_json::json;

/// Just enough for a slice of two frames that begins inside its pack, and for an end.
const LOT_PARTS: usize = 96;
const LANE_ORDERS: usize = 50;

impl Run {
    pub(super) fn fetch_long_lists(&mut self) {
        if !self.one_in(10) {
            return;
        }
        let (plant, writer) = (self.plants[0], self.tablets[0]);
        let lot = Vec::from_iter((0..LOT_PARTS).map(|index| format!("long/{index:02}")));
        let patches = lot.iter().map(|part| json!({"kind": "note", "part": part, "text": self.noise(24).1})).collect();
        self.record_new(writer, patches, Vec::new());
        // Each tablet finds the lane a little longer than the last did.
        for (orders, tablet) in [LANE_ORDERS].into_iter().chain(std::iter::repeat(1)).zip(self.tablets.clone()) {
            for _ in 0..orders {
                self.order_as_is(
                    plant,
                    json!({"steps": [{"kind": "hold", "part": "long", "ref": "H", "text": "wait"}]}),
                );
                self.finish_calls(1);
            }
            self.follow_too(tablet, lot.iter().skip(1).cloned().chain(["long".to_owned()]));
            self.sync(tablet, plant);
            self.finish_calls(1);
        }
        self.check.tally.add("fleets that served long lists", 1);
        self.converge();
    }
}
