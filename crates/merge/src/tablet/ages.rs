//! When a tablet saved its patches, roughly, so that its status can say how long the oldest unsent one has waited.

/// Past this many moments, every second one is forgotten. That can only make a patch seem older.
const MOMENTS_MAX: usize = 1_024;

#[derive(Default)]
pub(super) struct Ages {
    saved: u64,
    /// How many patches this start had saved before each call, and that call's time.
    moments: Vec<(u64, i64)>,
}

impl Ages {
    pub fn on_saved(&mut self, patches: u64, now_ms: i64) {
        if self.moments.len() >= MOMENTS_MAX {
            self.moments = self.moments.iter().copied().step_by(2).collect();
        }
        self.moments.push((self.saved, now_ms));
        self.saved += patches;
    }

    /// When the oldest of the last `count` patches was saved. None if that was before this start.
    pub fn of_last(&self, count: u64) -> Option<i64> {
        let before = self.saved.checked_sub(count)?;
        self.moments.iter().rfind(|(saved, _)| *saved <= before).map(|(_, at_ms)| *at_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_patch_never_seems_newer_than_it_is_and_the_latest_are_exact() {
        let mut ages = Ages::default();
        (0..10_000).for_each(|call| ages.on_saved(2, call));
        assert!((1..=10_000).all(|calls| ages.of_last(2 * calls).is_some_and(|at_ms| at_ms <= 10_000 - calls as i64)));
        assert_eq!([1, 2, 3, 20_001].map(|count| ages.of_last(count)), [Some(9_999), Some(9_999), Some(9_998), None]);
        assert!(ages.moments.len() <= MOMENTS_MAX);
    }
}
