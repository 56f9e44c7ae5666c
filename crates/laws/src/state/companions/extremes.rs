//! The further values of one result, such as its `min` and `max`.
//!
//! They are recorded as samples of their own, just after it. Under laws 3 its withdrawal takes them back too. The worst deviations
//! of a profile `C1` have limits of their own, and so are the extremes of a characteristic `C1 deviation`.

use super::{Evidence, Row};
use crate::Laws;
use twinlaw_history::WriterId;

/// The most heights between a result and an extreme: five of those, with 32 gauges each.
const REACH: u64 = 160;

/// For the sample of an extreme, that of its result.
#[inline]
fn sample_of_result(sample: &str) -> Option<Option<&str>> {
    let (stem, last) = sample.rsplit_once('/').map_or((None, sample), |(stem, last)| (Some(stem), last));
    matches!(last, "min" | "max" | "to" | "overall").then_some(stem)
}

impl Evidence {
    #[inline]
    pub(super) fn is_extreme(&self, row: &Row) -> bool {
        self.label(row.sample).and_then(sample_of_result).is_some()
    }

    fn rows_at(&self, writer: WriterId, height: u64) -> impl Iterator<Item = &Row> {
        self.companions.at(writer, height..=height).map(|row| self.row(row))
    }

    /// Whether what is there may stand between a result and its extreme.
    fn can_be_passed(&self, writer: WriterId, height: u64) -> bool {
        self.rows_at(writer, height).any(|row| self.is_extreme(row) || self.is_companion(row))
    }

    /// The measurements whose withdrawal takes `row` back. There are none unless it is an extreme.
    pub fn results_of<'a>(&'a self, laws: Laws, row: &'a Row) -> Vec<&'a Row> {
        if laws < Laws::Three || self.amendments.is_empty() {
            return Vec::new();
        }
        self.other_copies(laws, row).chain([row]).flat_map(|copy| self.results_below(copy)).collect()
    }

    fn results_below(&self, extreme: &Row) -> Vec<&Row> {
        let Some(sample) = self.label(extreme.sample).and_then(sample_of_result) else { return Vec::new() };
        let (writer, height) = (self.writer_of(extreme), extreme.position.height.0);
        let profile = self.name(extreme.characteristic).strip_suffix(" deviation");
        let is_result = |row: &&Row| {
            (row.characteristic == extreme.characteristic || profile == Some(self.name(row.characteristic)))
                && self.label(row.sample) == sample
        };
        for height in (height.saturating_sub(REACH)..height).rev() {
            let mut found = Vec::from_iter(self.rows_at(writer, height).filter(is_result));
            if !found.is_empty() || !self.can_be_passed(writer, height) {
                // A sample of its own can have such a name, and two lives of a tablet can write at one height.
                found.retain(|row| (row.gauge, row.at) == (extreme.gauge, extreme.at));
                return found;
            }
        }
        Vec::new()
    }

    /// Every extreme that a measurement by `writer` at `height` may bear on, with its companions, and a few more rows.
    pub(in crate::state) fn extremes_above(&self, writer: WriterId, height: u64) -> impl Iterator<Item = u32> {
        let heights = (height + 1..=height + REACH).take_while(move |at| self.can_be_passed(writer, *at));
        heights.flat_map(move |at| self.companions.at(writer, at..=at))
    }

    /// The same for a row.
    pub(in crate::state) fn extremes_above_row(&self, row: u32) -> impl Iterator<Item = u32> {
        self.extremes_above(self.companions.writer_of(row), self.row(row).position.height.0)
    }
}
