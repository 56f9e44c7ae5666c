//! How much work a plant has of its own, and how it has fared with eras. Eras fall on the plants that have most to spare,
//! and that are near the archives.

use std::time::Duration;

/// Fewer orders than this in a second leave a plant as good as idle.
const IDLE_ORDERS_PER_S: u64 = 16;
/// Orders are counted this many times in a turn.
const SPELLS_IN_A_TURN: u64 = 5;
/// A signer that gets through an era's objects at this rate keeps up with the reference fleet. Another would only begin cold.
const SOUND_BYTES_PER_MS: u64 = 8_000;
/// An era that took long counts against a plant for this many turns. The plant may not get another to do better with.
const SLOW_TURNS: u64 = 20;
/// A plant counts as one class busier for each so much of a round trip to its farthest archive, up to a limit.
const DISTANCE_MS_PER_CLASS: u128 = 48;
const DISTANCE_CLASSES_MAX: u128 = 4;

/// An era takes some twenty round trips at each signer, however small it is. At 210 ms that is longer than its work takes.
pub(super) fn distance_class(round_trips: impl Iterator<Item = Duration>) -> u32 {
    (round_trips.max().unwrap_or_default().as_millis() / DISTANCE_MS_PER_CLASS).min(DISTANCE_CLASSES_MAX) as u32
}

#[derive(Default)]
pub(super) struct Load {
    pub orders: u64,
    since_ms: u64,
    class: u32,
    /// When this plant last ended its work on an era, and how much longer that had taken than its size explains.
    ended_ms: u64,
    took_ms: u64,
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

    /// This plant has written or attested an era, whose objects have this size.
    pub fn on_era(&mut self, began_ms: u64, now_ms: u64, size_bytes: u64) {
        (self.ended_ms, self.took_ms) = (now_ms, (now_ms - began_ms).saturating_sub(size_bytes / SOUND_BYTES_PER_MS));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_plant_far_from_either_archive_is_two_classes_behind_one_between_them() {
        let class = |round_trips_ms: [u64; 2]| distance_class(round_trips_ms.into_iter().map(Duration::from_millis));
        assert_eq!([[1, 30], [1, 65], [150, 90], [1, 210], [30_000, 1]].map(class), [0, 1, 3, 4, 4]);
    }

    #[test]
    fn a_plant_whose_eras_take_long_counts_as_busier_for_a_while() {
        let (mut load, turn_ms) = (Load::default(), 15_000);
        let mut after = |took_ms: u64| {
            load.on_era(100_000 - took_ms, 100_000, 0);
            load.class(100_000, turn_ms)
        };
        let times = [500, 4_900, 5_000, 8_000, 20_000, 4_000, 2_000, 10_000];
        assert_eq!(times.map(&mut after), [0, 0, 2, 2, 6, 0, 0, 4]);
        load.on_era(90_000, 100_000, 48_000_000);
        assert_eq!(load.class(100_000, turn_ms), 0);
        load.on_era(90_000, 100_000, 0);
        load.orders = 4_000 * 300;
        assert_eq!([399_000, 400_000].map(|now_ms| load.class(now_ms, turn_ms)), [7 + 4, 7]);
    }
}
