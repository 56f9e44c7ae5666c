//! The index: sorted rows in layers, each for one stretch of the log. The newest layers are in memory, and the rest
//! are mapped files. No layer ever changes, so a copy of the list is a snapshot.

mod build;
mod key_filter;
mod keys;
mod memory;
mod packed;
mod row;
mod segment;

pub use build::{Merge, SegmentWriter};
pub use keys::{Keys, Topic};
pub use memory::MemoryLayer;
pub use row::{MAX_ITEM, MAX_NUMBER, Row};
pub use segment::{PREFIX as SEGMENT_PREFIX, Scrutiny, Segment, SegmentInfo};

use crate::{LogPosition, Result};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

/// Layers in memory are merged, under the commit lock, only up to this size: about a quarter of a millisecond's work.
const MAX_MERGED_ROWS: usize = 1 << 14;
/// Keys whose cache misses are taken together.
const PROBE_GROUP: usize = 256;
/// Up to this many rows, counting is faster than searching, since it has no branch to mispredict.
const SMALL_BUCKET_ROWS: usize = 16;

pub const ALL_NUMBERS: RangeInclusive<u64> = 0..=MAX_NUMBER;

#[derive(Clone, Default)]
pub struct Index {
    /// Oldest first.
    pub segments: Vec<Arc<Segment>>,
    /// Oldest first, and all newer than the segments.
    pub memory: Vec<Arc<MemoryLayer>>,
    /// How many of the layers in memory are being written to a segment, and so must stay as they are.
    pub frozen: usize,
}

/// Where one layer may have rows of one key.
pub struct Bucket<'a> {
    key: u64,
    rows: &'a [Row],
    /// For rows that are yet to be checked: their segment, and the index of the first.
    source: Option<(&'a Segment, usize, Scrutiny)>,
}

impl<'a> Bucket<'a> {
    fn of(segment: &'a Segment, key: u64, rows: Range<usize>, scrutiny: Scrutiny) -> Self {
        Bucket { key, source: Some((segment, rows.start, scrutiny)), rows: &segment.unchecked_rows()[rows] }
    }

    /// The key's rows with these numbers, in order.
    #[inline]
    pub fn rows(&self, numbers: RangeInclusive<u64>) -> Result<&'a [Row]> {
        let start = gallop(self.rows, |row| (row.key(), row.number()) < (self.key, *numbers.start()));
        let end = start + gallop(&self.rows[start..], |row| (row.key(), row.number()) <= (self.key, *numbers.end()));
        if let Some((segment, first, scrutiny)) = self.source {
            // If these rows and the two around them are sound, the search was right, whatever else it read.
            segment.check_rows(first + start.saturating_sub(1)..first + (end + 1).min(self.rows.len()), scrutiny)?;
        }
        Ok(&self.rows[start..end])
    }
}

/// Keys are uniform, so equal slices of their range hold about equal numbers of them.
fn bucket_of(key: u64, buckets: usize) -> usize {
    (((key >> 32) * buckets as u64) >> 32) as usize
}

/// `partition_point`, at a cost that grows with the answer and not with the slice.
#[inline]
fn gallop<T>(sorted: &[T], is_before: impl Fn(&T) -> bool) -> usize {
    let (mut low, mut step) = (0, 1);
    while sorted.get(low + step - 1).is_some_and(&is_before) {
        low += step;
        step *= 2;
    }
    low + sorted[low..sorted.len().min(low + step - 1)].partition_point(is_before)
}

fn merged(mut a: &[Row], mut b: &[Row]) -> Vec<Row> {
    let mut rows = Vec::with_capacity(a.len() + b.len());
    while let ([x, ..], [y, ..]) = (a, b) {
        // Either may come next, so this is written to need no branch.
        let takes_a = x <= y;
        rows.push(*std::hint::select_unpredictable(takes_a, x, y));
        (a, b) = (&a[usize::from(takes_a)..], &b[usize::from(!takes_a)..]);
    }
    rows.extend(a.iter().chain(b));
    rows
}

impl Index {
    /// Adds sorted rows, for records before `end`.
    pub fn push(&mut self, mut rows: Vec<Row>, end: u64) {
        if rows.is_empty() {
            return;
        }
        // As in a binary counter, each row is copied a logarithmic number of times, and the layers stay that few.
        while let Some(older) = self.memory[self.frozen..].last()
            && older.rows.len() <= 2 * rows.len()
            && older.rows.len() + rows.len() <= MAX_MERGED_ROWS
        {
            rows = merged(&older.rows, &rows);
            self.memory.pop();
        }
        self.memory.push(Arc::new(MemoryLayer::new(rows, end)));
    }

    /// With what is still in memory counted as it will be written.
    pub fn size_bytes(&self) -> u64 {
        let written = self.segments.iter().map(|segment| segment.info.size_bytes());
        written.chain(self.memory.iter().map(|layer| layer.written_bytes())).map(|bytes| bytes as u64).sum()
    }

    /// The rows of a key with these numbers, for records at or after `after`, in no stated order.
    pub fn find(&self, key: u64, numbers: RangeInclusive<u64>, after: LogPosition) -> Result<Vec<Row>> {
        let mut found = Vec::new();
        let mut keep = |row: Row| found.extend((row.position() >= after).then_some(row));
        for segment in self.segments.iter().filter(|segment| segment.info.end > after.0) {
            if Keys::is_packed(key) {
                segment.find_packed(key, numbers.clone(), &mut keep)?;
            } else if let Some(rows) = segment.bucket(key, Scrutiny::Always)? {
                Bucket::of(segment, key, rows, Scrutiny::Always)
                    .rows(numbers.clone())?
                    .iter()
                    .for_each(|row| keep(*row));
            }
        }
        for layer in self.memory.iter().filter(|layer| layer.end > after.0 && layer.may_have(key)) {
            Bucket { key, rows: layer.rows_from(key), source: None }
                .rows(numbers.clone())?
                .iter()
                .for_each(|row| keep(*row));
        }
        Ok(found)
    }

    /// A row in memory with this key and number that passes `test`. The newest layers are looked at first.
    pub fn find_recent(&self, key: u64, number: u64, test: impl Fn(&Row) -> bool) -> Option<Row> {
        let layers = self.memory.iter().rev().filter(|layer| layer.may_have(key));
        let buckets = layers.map(|layer| Bucket { key, rows: layer.rows_from(key), source: None });
        buckets.flat_map(|bucket| bucket.rows(number..=number).unwrap_or_default()).copied().find(test)
    }

    /// For each of the sorted `keys`, by its index, visits each layer that may have rows of it. None may be
    /// [packed](Keys::is_packed).
    pub fn probe(&self, keys: &[u64], mut visit: impl FnMut(usize, &Bucket<'_>) -> Result<()>) -> Result<()> {
        let mut hits = Vec::new();
        for (group, first) in keys.chunks(PROBE_GROUP).zip((0..).step_by(PROBE_GROUP)) {
            for segment in &self.segments {
                std::hint::black_box(group.iter().fold(0, |sum, &key| sum ^ segment.touch_bucket(key)));
                for (&key, index) in group.iter().zip(first..) {
                    hits.extend(segment.bucket(key, Scrutiny::FirstTouch)?.map(|rows| (index, rows)));
                }
                let all = segment.unchecked_rows();
                let touch = |rows: &Range<usize>| [0, 1, 2, 3].map(|third| rows.start + (rows.len() - 1) * third / 3);
                let touched = hits.iter().flat_map(|(_, rows)| touch(rows));
                std::hint::black_box(touched.fold(0, |sum, row| sum ^ all[row].key()));
                for (index, rows) in hits.drain(..) {
                    let key = keys[index];
                    if rows.len() > SMALL_BUCKET_ROWS {
                        visit(index, &Bucket::of(segment, key, rows, Scrutiny::FirstTouch))?;
                        continue;
                    }
                    segment.check_rows(rows.clone(), Scrutiny::FirstTouch)?;
                    let count = |wanted: fn(&u64, &u64) -> bool| {
                        all[rows.clone()].iter().filter(|row| wanted(&row.key(), &key)).count()
                    };
                    let own = rows.start + count(u64::lt)..rows.start + count(u64::le);
                    if !own.is_empty() {
                        visit(index, &Bucket { key, rows: &all[own], source: None })?;
                    }
                }
            }
        }
        for layer in &self.memory {
            let (mut index, mut rows) = (0, &layer.rows[..]);
            while let (Some(&key), Some(row)) = (keys.get(index), rows.first()) {
                match key.cmp(&row.key()) {
                    std::cmp::Ordering::Less => index += gallop(&keys[index..], |&key| key < row.key()),
                    // With more keys than rows, moving on in the rows skips more.
                    std::cmp::Ordering::Greater if keys.len() < rows.len() && !layer.may_have(key) => index += 1,
                    std::cmp::Ordering::Greater => rows = layer.rows_from(key),
                    std::cmp::Ordering::Equal => {
                        visit(index, &Bucket { key, rows, source: None })?;
                        index += 1;
                    }
                }
            }
        }
        Ok(())
    }
}
