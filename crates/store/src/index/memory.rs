//! Rows that are not yet in a segment.

use super::{Keys, Row, bucket_of};

const BUCKET_ROWS: usize = 4;
/// A row's share of a segment's directory and checksums.
const DIRECTORY_ROW_BYTES: usize = 3;

pub struct MemoryLayer {
    pub rows: Vec<Row>,
    /// All its rows are for records before this position.
    pub(super) end: u64,
    /// As in a segment: where each equal range of keys starts, with its filter, and then the end. Each step of a search
    /// over all rows would miss the processor's cache, and most keys of a tick are in no layer but one.
    buckets: Vec<(u32, u32)>,
}

/// The low 16 bits are alike in the keys of all orders.
fn bits_of(key: u64) -> u32 {
    super::segment::filter_bits(key >> 16)
}

impl MemoryLayer {
    /// `rows` are sorted.
    pub(super) fn new(rows: Vec<Row>, end: u64) -> MemoryLayer {
        let count = rows.len() / BUCKET_ROWS + 1;
        let mut buckets = vec![(0, 0); count + 1];
        for key in rows.iter().map(Row::key) {
            let bucket = bucket_of(key, count);
            buckets[bucket + 1].0 += 1;
            buckets[bucket].1 |= bits_of(key);
        }
        (1..=count).for_each(|bucket| buckets[bucket].0 += buckets[bucket - 1].0);
        MemoryLayer { rows, end, buckets }
    }

    /// Reads a little of the key's bucket.
    #[inline]
    pub(super) fn touch_bucket(&self, key: u64) -> u32 {
        self.buckets[bucket_of(key, self.buckets.len() - 1)].1
    }

    /// The rows among which those of `key` are, unless the filter rules them out.
    #[inline]
    pub(super) fn bucket(&self, key: u64) -> Option<&[Row]> {
        let bucket = bucket_of(key, self.buckets.len() - 1);
        let (start, filter) = self.buckets[bucket];
        (filter & bits_of(key) == bits_of(key)).then(|| &self.rows[start as usize..self.buckets[bucket + 1].0 as usize])
    }

    /// About what its rows will take in a segment.
    pub(super) fn written_bytes(&self) -> usize {
        let packed = self.rows.iter().filter(|row| Keys::is_packed(row.key())).count();
        packed * super::packed::USUAL_ROW_BYTES + (self.rows.len() - packed) * (Row::BYTES + DIRECTORY_ROW_BYTES)
    }
}
