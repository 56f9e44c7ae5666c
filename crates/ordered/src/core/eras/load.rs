//! How much work a plant has of its own, and how it has fared with eras. Eras fall on the plants that have most to spare.

/// Fewer orders than this in a second leave a plant as good as idle.
const IDLE_ORDERS_PER_S: u64 = 16;
/// Orders are counted this many times in a turn.
const SPELLS_IN_A_TURN: u64 = 5;
/// An era that took long counts against a plant for this many turns. The plant may not get another to do better with.
const SLOW_TURNS: u64 = 20;
/// A slow writer's eras shrink to no less than the largest size, halved so many times.
const HALVINGS_MAX: u32 = 4;

#[derive(Default)]
pub(super) struct Load {
    pub orders: u64,
    since_ms: u64,
    class: u32,
    /// When this plant last ended its work on an era, and how long that had taken.
    ended_ms: u64,
    took_ms: u64,
    halvings: u32,
}

impl Load {
    /// It rises by one each time that the rate of orders doubles. It rises by two each time that the last era's time doubles,
    /// from a third of a turn on. That shows full cores, stolen time and a slow link alike.
    pub fn class(&mut self, now_ms: u64, turn_ms: u64) -> u32 {
        let spell_ms = now_ms - self.since_ms;
        if spell_ms >= turn_ms.div_ceil(SPELLS_IN_A_TURN) {
            self.class = (1 + self.orders * 1_000 / spell_ms / IDLE_ORDERS_PER_S).ilog2();
            (self.orders, self.since_ms) = (0, now_ms);
        }
        let took_ms = if now_ms < self.ended_ms + SLOW_TURNS * turn_ms { self.took_ms } else { 0 };
        self.class + 2 * (6 * took_ms / turn_ms).max(1).ilog2()
    }

    /// This plant has written or attested an era.
    pub fn on_era(&mut self, began_ms: u64, now_ms: u64, turn_ms: u64) {
        (self.ended_ms, self.took_ms) = (now_ms, now_ms - began_ms);
        if 2 * self.took_ms > turn_ms {
            self.halvings = HALVINGS_MAX.min(self.halvings + 1);
        } else if 5 * self.took_ms < turn_ms {
            self.halvings = self.halvings.saturating_sub(1);
        }
    }

    /// The most of the log for this plant's next era. Other plants see no progress until an era is done, and join in after a
    /// turn. So a slow writer makes smaller ones.
    pub fn era_bytes_max(&self, largest_bytes: u64) -> u64 {
        largest_bytes >> self.halvings
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_plant_whose_eras_take_long_makes_smaller_ones_and_counts_as_busier_for_a_while() {
        let (mut load, turn_ms) = (Load::default(), 15_000);
        let mut after = |took_ms: u64| {
            load.on_era(100_000 - took_ms, 100_000, turn_ms);
            (load.class(100_000, turn_ms), load.era_bytes_max(32))
        };
        let times = [500, 4_900, 5_000, 8_000, 20_000, 4_000, 2_000, 2_000, 2_000, 10_000];
        let expected = [(0, 32), (0, 32), (2, 32), (2, 16), (6, 8), (0, 8), (0, 16), (0, 32), (0, 32), (4, 16)];
        assert_eq!(times.map(&mut after), expected);
        load.orders = 4_000 * 300;
        assert_eq!([399_000, 400_000].map(|now_ms| load.class(now_ms, turn_ms)), [7 + 4, 7]);
    }
}
