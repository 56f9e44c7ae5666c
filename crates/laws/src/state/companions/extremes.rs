//! The further values of one result, such as its `min` and `max`.
//!
//! They are recorded as samples of their own, just after it. Under laws 3 its withdrawal takes them back too. The worst deviations
//! of a profile `C1` have limits of their own, and so are the extremes of a characteristic `C1 deviation`.
//!
//! An earlier release could write flags between the two. So under laws 4, one that has a `source` goes by that.

use super::{Evidence, Row};
use crate::Laws;
use crate::state::evidence::NONE;
use twinlaw_history::WriterId;
use twinlaw_history::entry::{Decimal, Tie};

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

    /// Whether what is there may stand between a result and its extreme.
    fn can_be_passed(&self, laws: Laws, writer: WriterId, height: u64) -> bool {
        self.rows_at(laws, writer, height).any(|row| self.is_extreme(row) || self.is_named_companion(row))
    }

    /// The measurements whose withdrawal takes `row` back. There are none unless it is an extreme.
    pub fn results_of<'a>(&'a self, laws: Laws, row: &'a Row) -> Vec<&'a Row> {
        if laws < Laws::Three || self.amendments.is_empty() {
            return Vec::new();
        }
        self.other_copies(laws, row).chain([row]).flat_map(|copy| self.results_below(laws, copy)).collect()
    }

    fn results_below(&self, laws: Laws, extreme: &Row) -> Vec<&Row> {
        if self.states_its_ties(laws, extreme) {
            let is_extreme = matches!(self.stated_tie(extreme), Some(Tie::Value { .. }));
            return self.named_by(extreme).filter(|_| is_extreme).collect();
        }
        let Some(sample) = self.label(extreme.sample).and_then(sample_of_result) else { return Vec::new() };
        let (writer, height) = (self.writer_of(extreme), extreme.position.height.0);
        let profile = self.name(extreme.characteristic).strip_suffix(" deviation");
        let source = Some(extreme.source).filter(|source| laws >= Laws::Four && *source != NONE);
        let is_result = |row: &&Row| {
            (row.characteristic == extreme.characteristic || profile == Some(self.name(row.characteristic)))
                && self.label(row.sample) == sample
                && source.is_none_or(|source| row.source == source)
        };
        // An earlier release moved the 0 that some machines add to just below the extreme, and a file may be all on one line.
        let stops = |row: &&Row| source.is_none() || row.value != Decimal::new(0, 0);
        let mut found = Vec::new();
        for height in (height.saturating_sub(REACH)..height).rev() {
            found.extend(self.rows_at(laws, writer, height).filter(is_result));
            if found.iter().any(stops) || (source.is_none() && !self.can_be_passed(laws, writer, height)) {
                break;
            }
        }
        // A sample of its own can have such a name, and two lives of a tablet can write at one height.
        found.retain(|row| (row.gauge, row.at) == (extreme.gauge, extreme.at));
        found
    }

    /// Every extreme that a measurement by `writer` at `height` may bear on, with its companions, and a few more rows.
    pub(in crate::state) fn extremes_above(&self, writer: WriterId, height: u64) -> impl Iterator<Item = u32> {
        let passed = (height + 1..=height + REACH).take_while(|at| self.can_be_passed(Laws::Three, writer, *at));
        let last = if self.sources.is_empty() { passed.last() } else { Some(height + REACH) };
        last.into_iter().flat_map(move |last| self.companions.at(writer, height + 1..=last))
    }

    /// The same for a row.
    pub(in crate::state) fn extremes_above_row(&self, row: u32) -> impl Iterator<Item = u32> {
        self.extremes_above(self.companions.writer_of(row), self.row(row).position.height.0)
    }
}
