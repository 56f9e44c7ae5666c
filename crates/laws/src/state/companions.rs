//! Values that rest on several gauges.
//!
//! A measurement has one gauge, so such a value is recorded once more for each further one, just before itself. Under laws 3
//! those *companions* are tied to it: what voids one of them voids the value, and they last no longer than it does.
//!
//! Schema 4 [states](super::ties) such ties. In earlier runs, and under laws 3, they are told by samples' names and by heights.

mod extremes;

use super::evidence::{Evidence, Row, Subject};
use crate::Laws;
use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use twinlaw_history::WriterId;
use twinlaw_history::entry::Tie;

/// The most heights between a companion and its value.
const REACH: u64 = 31;

/// For the sample of a companion, that of its value.
#[inline]
pub(super) fn sample_of_value(sample: &[u8]) -> Option<Option<&[u8]>> {
    let slash = sample.iter().rposition(|byte| *byte == b'/');
    let number = sample[slash.map_or(0, |slash| slash + 1)..].strip_prefix(b"gauge ")?;
    let is_further = !number.is_empty() && number != b"1" && number.iter().all(u8::is_ascii_digit);
    is_further.then(|| slash.map(|slash| &sample[..slash]))
}

#[inline]
pub(super) fn is_companion(sample: &[u8]) -> bool {
    sample_of_value(sample).is_some()
}

#[derive(Debug, Clone, Default)]
pub(crate) struct Companions {
    /// Each stretch of rows by one writer, with its first row.
    writers: Vec<(u32, WriterId)>,
    /// Every row by its writer and height, once the lane has a companion or an extreme.
    rows: BTreeSet<(WriterId, u64, u32)>,
}

impl Companions {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    pub fn size_bytes(&self) -> usize {
        size_of_val(&self.writers[..]) + self.rows.len() * 72
    }

    pub(super) fn writer_of(&self, row: u32) -> WriterId {
        self.writers[self.writers.partition_point(|(first, _)| *first <= row) - 1].1
    }

    fn at(&self, writer: WriterId, heights: RangeInclusive<u64>) -> impl Iterator<Item = u32> {
        self.rows.range((writer, *heights.start(), 0)..=(writer, *heights.end(), u32::MAX)).map(|it| it.2)
    }
}

impl Evidence {
    /// Takes in the row that was added last.
    #[inline]
    pub(super) fn place_among_companions(&mut self, writer: &WriterId) {
        let last = self.rows.len() as u32 - 1;
        if self.companions.writers.last().is_none_or(|(_, known)| known != writer) {
            self.companions.writers.push((last, *writer));
        }
        if !self.companions.is_empty() || self.is_named_companion(self.row(last)) || self.is_extreme(self.row(last)) {
            for row in self.companions.rows.len() as u32..=last {
                self.companions.rows.insert((self.companions.writer_of(row), self.row(row).position.height.0, row));
            }
        }
    }

    /// Whether any row may have a tie, by any laws.
    #[inline]
    pub fn has_ties(&self) -> bool {
        !self.companions.is_empty() || !self.ties.is_empty()
    }

    /// Laws 1 and 2 know of none.
    #[inline]
    pub fn is_companion(&self, laws: Laws, row: &Row) -> bool {
        match self.states_its_ties(laws, row) {
            true => matches!(self.stated_tie(row), Some(Tie::Gauge { .. })),
            false => laws >= Laws::Three && self.is_named_companion(row),
        }
    }

    #[inline]
    fn is_named_companion(&self, row: &Row) -> bool {
        self.label(row.sample).is_some_and(|sample| is_companion(sample.as_bytes()))
    }

    /// Those among which ties go by names.
    fn rows_at(&self, laws: Laws, writer: WriterId, height: u64) -> impl Iterator<Item = &Row> {
        let rows = self.companions.at(writer, height..=height).map(|row| self.row(row));
        rows.filter(move |row| !self.states_its_ties(laws, row))
    }

    pub(super) fn writer_of(&self, row: &Row) -> WriterId {
        self.companions.writer_of(self.row_of(&row.position.id).expect("it is one of the rows"))
    }

    /// The measurement that a companion is tied to. Laws 1 and 2 know of none.
    #[inline]
    pub fn value_of(&self, laws: Laws, row: &Row) -> Option<&Row> {
        let is_possible = self.has_ties() && self.is_companion(laws, row);
        is_possible.then(|| self.tie(laws, row).or_else(|| self.tie_of_a_copy(laws, row)))?
    }

    /// Damage can move a companion without its value, or a value without its companions. Another copy then has the tie.
    fn other_copies(&self, laws: Laws, row: &Row) -> impl Iterator<Item = &Row> + use<'_> {
        let position = row.position;
        let copies = self.copies(laws, &position.id).filter_map(|copy| self.measurement(copy));
        copies.filter(move |copy| copy.position != position)
    }

    fn tie_of_a_copy(&self, laws: Laws, row: &Row) -> Option<&Row> {
        let copies = self.other_copies(laws, row).filter(|copy| self.is_companion(laws, copy));
        copies.filter_map(|copy| self.tie(laws, copy)).min_by_key(|value| value.position)
    }

    /// The sample that answers a finding's rework. `None` for a flag, which any answers.
    pub fn sample_to_answer(&self, laws: Laws, finding: Subject) -> Option<u32> {
        self.measurement(finding).map(|row| self.value_of(laws, row).unwrap_or(row).sample)
    }

    /// What a value and its companions have in common.
    fn said(&self, row: &Row) -> impl PartialEq + use<'_> {
        let sample = self.label(row.sample).map(str::as_bytes);
        (row.characteristic, row.value, row.verdict, sample.and_then(sample_of_value).unwrap_or(sample))
    }

    fn tie(&self, laws: Laws, companion: &Row) -> Option<&Row> {
        if self.states_its_ties(laws, companion) {
            return self.named_by(companion).min_by_key(|value| value.position);
        }
        let (writer, height) = (self.writer_of(companion), companion.position.height.0);
        for height in height + 1..=height + REACH {
            let alike = self.rows_at(laws, writer, height);
            let next = alike.filter(|row| self.said(row) == self.said(companion)).min_by_key(|row| row.position)?;
            if !self.is_named_companion(next) {
                return Some(next);
            }
        }
        None
    }

    /// The companions that may be a measurement's. Two lives of a tablet can write the same at one height, and a void of either's
    /// companion then strikes both values.
    pub fn companions_of<'a>(&'a self, laws: Laws, value: &'a Row) -> Vec<&'a Row> {
        let copies = self.other_copies(laws, value).chain([value]);
        let values = copies.filter(|copy| laws >= Laws::Three && !self.is_companion(laws, copy));
        values.flat_map(|value| self.companions_below(laws, value)).collect()
    }

    fn companions_below(&self, laws: Laws, value: &Row) -> Vec<&Row> {
        if self.states_its_ties(laws, value) {
            return self.tied_to(value).filter(|row| self.is_companion(laws, row)).collect();
        }
        if self.companions.is_empty() {
            return Vec::new();
        }
        let mut found = Vec::new();
        let (writer, height) = (self.writer_of(value), value.position.height.0);
        for height in (height.saturating_sub(REACH)..height).rev() {
            let (known, below) = (found.len(), self.rows_at(laws, writer, height));
            found.extend(below.filter(|row| self.is_named_companion(row) && self.said(row) == self.said(value)));
            if found.len() == known {
                break;
            }
        }
        found
    }

    /// Every row whose meaning may rest on a measurement by `writer` at `height`, and a few more.
    pub(super) fn near(&self, writer: WriterId, height: u64) -> impl Iterator<Item = u32> {
        let has_companion =
            |at: &u64| self.companions.at(writer, *at..=*at).any(|row| self.is_named_companion(self.row(row)));
        let below = (height.saturating_sub(REACH)..height).rev().take_while(has_companion).last();
        let above = (height + 1..height + REACH).take_while(has_companion).last();
        self.companions.at(writer, below.unwrap_or(height)..=above.unwrap_or(height) + 1)
    }

    /// The same for a row, with itself.
    pub(super) fn near_row(&self, row: u32) -> impl Iterator<Item = u32> {
        self.near(self.companions.writer_of(row), self.row(row).position.height.0).chain([row]).chain(self.kin_of(row))
    }
}
