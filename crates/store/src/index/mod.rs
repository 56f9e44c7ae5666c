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
pub use row::{MAX_ITEM, MAX_NUMBER, MAX_POSITION, Row};
pub use segment::{PREFIX as SEGMENT_PREFIX, Segment, SegmentInfo};

use crate::{LogPosition, Result};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

/// Layers in memory are merged, under the commit lock, only up to this size: about a quarter of a millisecond's work.
const MAX_MERGED_ROWS: usize = 1 << 14;
/// Buckets whose cache misses are taken together.
const PROBE_GROUP: usize = 512;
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
    /// The log has been dropped before this, so rows for that are of no use.
    pub floor: u64,
}

/// Where one layer may have rows of one key.
pub struct Bucket<'a> {
    key: u64,
    rows: &'a [Row],
    /// For rows that are yet to be checked: their segment, and the index of the first.
    source: Option<(&'a Segment, usize)>,
}

impl<'a> Bucket<'a> {
    fn of(segment: &'a Segment, key: u64, rows: Range<usize>) -> Self {
        Bucket { key, source: Some((segment, rows.start)), rows: &segment.unchecked_rows()[rows] }
    }

    /// A small one with only the key's own rows, checked. None if it has none.
    #[inline]
    fn narrowed(self) -> Result<Option<Self>> {
        let Bucket { key, rows, source } = self;
        if rows.len() > SMALL_BUCKET_ROWS {
            return Ok(Some(self));
        }
        if let Some((segment, first)) = source {
            segment.check_rows(first..first + rows.len())?;
        }
        let count = |wanted: fn(&u64, &u64) -> bool| rows.iter().filter(|row| wanted(&row.key(), &key)).count();
        let rows = &rows[count(u64::lt)..count(u64::le)];
        Ok((!rows.is_empty()).then_some(Bucket { key, rows, source: None }))
    }

    /// No row of the key has a higher number. It is exact if that takes no more than `rows_max` rows to find.
    pub fn top(&self, rows_max: usize) -> Result<u64> {
        Ok(if self.rows.len() > rows_max { u64::MAX } else { self.rows(ALL_NUMBERS)?.last().map_or(0, Row::number) })
    }

    /// The key's rows with these numbers, in order.
    #[inline]
    pub fn rows(&self, numbers: RangeInclusive<u64>) -> Result<&'a [Row]> {
        // From the end, since new runs build on the highest ones, and a busy lane has thousands below them.
        let end = gallop_back(self.rows, |row| (row.key(), row.number()) <= (self.key, *numbers.end()));
        let start = gallop_back(&self.rows[..end], |row| (row.key(), row.number()) < (self.key, *numbers.start()));
        if let Some((segment, first)) = self.source {
            // If these rows and the two around them are sound, the search was right, whatever else it read.
            segment.check_rows(first + start.saturating_sub(1)..first + (end + 1).min(self.rows.len()))?;
        }
        Ok(&self.rows[start..end])
    }
}

/// Keys are uniform, so equal slices of their range hold about equal numbers of them.
pub fn bucket_of(key: u64, buckets: usize) -> usize {
    (((key >> 32) * buckets as u64) >> 32) as usize
}

/// `partition_point`, at a cost that grows with how far the answer is from the end.
#[inline]
fn gallop_back<T>(sorted: &[T], is_before: impl Fn(&T) -> bool) -> usize {
    let (mut high, mut step) = (sorted.len(), 1);
    while high >= step && !is_before(&sorted[high - step]) {
        high -= step;
        step *= 2;
    }
    let low = (high + 1).saturating_sub(step);
    low + sorted[low..high].partition_point(is_before)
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

    /// The same for two lists. They make one layer, unless copying them would hold the commit lock for long.
    pub fn push_both(&mut self, rows: Vec<Row>, others: Vec<Row>, end: u64) {
        if rows.len() + others.len() <= MAX_MERGED_ROWS {
            return self.push(merged(&rows, &others), end);
        }
        self.push(rows, end);
        self.push(others, end);
    }

    /// With what is still in memory counted as it will be written.
    pub fn size_bytes(&self) -> u64 {
        let written = self.segments.iter().map(|segment| segment.info.size_bytes());
        written.chain(self.memory.iter().map(|layer| layer.written_bytes())).map(|bytes| bytes as u64).sum()
    }

    pub fn check(&self) -> Result<()> {
        self.segments.iter().try_for_each(|segment| segment.check())
    }

    /// The rows of a key with these numbers, for records at or after `after`, in no stated order.
    pub fn find(&self, key: u64, numbers: RangeInclusive<u64>, after: LogPosition) -> Result<Vec<Row>> {
        let mut found = Vec::new();
        let mut keep = |row: Row| found.extend((row.position() >= after).then_some(row));
        let segments = &self.segments[self.segments.partition_point(|segment| segment.info.end <= after.0)..];
        let layers = &self.memory[self.memory.partition_point(|layer| layer.end <= after.0)..];
        // As in `probe`, so that the cache misses overlap.
        let touched = segments.iter().filter(|_| !Keys::is_packed(key)).map(|segment| segment.touch_bucket(key).into());
        std::hint::black_box(
            touched.chain(layers.iter().map(|layer| layer.touch_bucket(key))).fold(0, u32::wrapping_add),
        );
        for segment in segments {
            if Keys::is_packed(key) {
                segment.find_packed(key, numbers.clone(), &mut keep)?;
            } else if let Some(rows) = segment.bucket(key)? {
                Bucket::of(segment, key, rows).rows(numbers.clone())?.iter().for_each(|row| keep(*row));
            }
        }
        for rows in layers.iter().filter_map(|layer| layer.bucket(key)) {
            Bucket { key, rows, source: None }.rows(numbers.clone())?.iter().for_each(|row| keep(*row));
        }
        Ok(found)
    }

    /// The rows of all runs in a range of the log, sorted. It reads each layer that reaches into the range.
    pub fn runs_between(&self, range: Range<LogPosition>) -> Result<Vec<Row>> {
        let (mut found, mut start) = (Vec::new(), 0);
        let mut reaches = |end: u64| std::mem::replace(&mut start, end) < range.end.0 && range.start.0 < end;
        // Of the rows that are not packed, only a run's has a count.
        let is_wanted = |row: &&Row| range.contains(&row.position()) && row.count() > 0 && !Keys::is_packed(row.key());
        for segment in self.segments.iter().filter(|segment| reaches(segment.info.end)) {
            segment.check_rows(0..segment.unchecked_rows().len())?;
            found.extend(segment.unchecked_rows().iter().filter(is_wanted));
        }
        // Two layers in memory may have the same end.
        let layers = self.memory.iter().filter(|_| start < range.end.0);
        found.extend(layers.flat_map(|layer| &layer.rows).filter(is_wanted));
        found.sort();
        Ok(found)
    }

    /// A row with this packed key and number, for a record at or after `after`, that passes `test`. The newest layers are
    /// looked at first, and none beyond the one that has it.
    pub fn find_newest(
        &self,
        key: u64,
        number: u64,
        after: LogPosition,
        test: impl Fn(&Row) -> bool,
    ) -> Result<Option<Row>> {
        debug_assert!(Keys::is_packed(key));
        let test = |row: &Row| row.position() >= after && test(row);
        let buckets =
            self.memory.iter().rev().filter_map(|layer| Some(Bucket { key, rows: layer.bucket(key)?, source: None }));
        let mut found = buckets.flat_map(|bucket| bucket.rows(number..=number).unwrap_or_default()).copied().find(test);
        for segment in self.segments.iter().rev().take_while(|segment| segment.info.end > after.0) {
            if found.is_some() {
                break;
            }
            segment.find_packed(key, number..=number, |row| found = found.or(Some(row).filter(test)))?;
        }
        Ok(found)
    }

    /// For each of the sorted `keys`, by its index, visits each layer that may have rows of it. None may be
    /// [packed](Keys::is_packed).
    ///
    /// Nearly all of its time is cache misses. So it first reads a little of each place that it will need, for many keys and
    /// all layers, in loops without branches, where the misses overlap.
    pub fn probe(&self, keys: &[u64], mut visit: impl FnMut(usize, &Bucket<'_>) -> Result<()>) -> Result<()> {
        let mut hits = Vec::new();
        let group_keys = PROBE_GROUP.div_ceil(self.segments.len() + self.memory.len() + 1);
        for (group, first) in keys.chunks(group_keys).zip((0..).step_by(group_keys)) {
            let mut touched = 0;
            for segment in &self.segments {
                touched = group.iter().fold(touched, |sum, &key| sum ^ u64::from(segment.touch_bucket(key)));
            }
            for layer in &self.memory {
                touched = group.iter().fold(touched, |sum, &key| sum ^ u64::from(layer.touch_bucket(key)));
            }
            let numbered = || group.iter().copied().zip(first..);
            for (segment, (key, index)) in self.segments.iter().flat_map(|it| numbered().map(move |key| (it, key))) {
                let rows = segment.bucket(key)?;
                hits.extend(rows.map(|rows| (index, Bucket::of(segment, key, rows))));
            }
            for layer in &self.memory {
                let hit = |(key, index)| Some((index, Bucket { key, rows: layer.bucket(key)?, source: None }));
                hits.extend(numbered().filter_map(hit));
            }
            for (_, Bucket { rows, source, .. }) in &hits {
                touched ^= match *source {
                    Some((segment, first)) => segment.touch_rows(first..first + rows.len()).into(),
                    None => [1, 3, 5].iter().fold(0, |sum, back| sum ^ rows[rows.len().saturating_sub(*back)].key()),
                };
            }
            std::hint::black_box(touched);
            for (index, bucket) in hits.drain(..) {
                if let Some(bucket) = bucket.narrowed()? {
                    visit(index, &bucket)?;
                }
            }
        }
        Ok(())
    }
}
