//! Noticing that a link's route has become longer, so that its least round trip is out of date.
//!
//! Load makes round trips long too, but not every one of a long row, and not by the same amount.

const SAMPLES: usize = 16;
/// The row must span this long, unless both ends had quick round trips to other plants all the while.
const SPAN_MS: u64 = 30_000;

/// The latest round trips, for as long as each has been far above the least.
#[derive(Debug, Default)]
pub(super) struct Rise {
    samples_ms: Vec<u64>,
    since_ms: u64,
    is_vouched: bool,
}

impl Rise {
    /// Whether more round trips would soon settle it.
    pub fn is_open(&self) -> bool {
        (1..SAMPLES).contains(&self.samples_ms.len())
    }

    /// Returns the new least round trip, if there is one.
    pub fn on_sample(&mut self, sample_ms: u64, least_ms: u64, is_vouched: bool, now_ms: u64) -> Option<u64> {
        if sample_ms <= least_ms + least_ms / 2 + 6 {
            self.samples_ms.clear();
            return None;
        }
        if self.samples_ms.is_empty() {
            (self.since_ms, self.is_vouched) = (now_ms, true);
        }
        self.is_vouched &= is_vouched;
        self.samples_ms.insert(0, sample_ms);
        self.samples_ms.truncate(SAMPLES);
        let quickest_ms = *self.samples_ms.iter().min()?;
        let alike = self.samples_ms.iter().filter(|ms| **ms <= quickest_ms + 2 + quickest_ms / 8).count();
        let is_sure = !self.is_open() && 2 * alike >= SAMPLES && (self.is_vouched || now_ms >= self.since_ms + SPAN_MS);
        is_sure.then(|| self.samples_ms.clear()).map(|()| quickest_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After how many samples, a second apart, a least round trip of 1 ms gives way, and to what.
    fn risen(is_vouched: bool, sample_ms: fn(u64) -> u64) -> Option<(u64, u64)> {
        let mut rise = Rise::default();
        (1..200).find_map(|n| Some((n, rise.on_sample(sample_ms(n), 1, is_vouched, n * 1_000)?)))
    }

    #[test]
    fn a_longer_route_is_believed_and_a_loaded_plant_is_not_taken_for_one() {
        assert_eq!([true, false].map(|is_vouched| risen(is_vouched, |n| 12 + n % 3)), [Some((16, 12)), Some((31, 12))]);
        assert_eq!(risen(true, |n| 15 + n * 37 % 200), None);
        assert_eq!(risen(true, |n| if n % 15 == 0 { 2 } else { 12 }), None);
    }
}
