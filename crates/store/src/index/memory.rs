//! Rows that are not yet in a segment.

use super::{Keys, Row, bucket_of};

const BUCKET_ROWS: usize = 4;
/// A row's share of a segment's directory.
const DIRECTORY_ROW_BYTES: usize = 2;

pub struct MemoryLayer {
    pub rows: Vec<Row>,
    /// All its rows are for records before this position.
    pub(super) end: u64,
    /// Where each equal range of keys starts, and then the end. Each step of a search over all rows would miss the
    /// processor's cache.
    starts: Vec<u32>,
    /// For each of those ranges, as in a segment. Most keys of a tick are in no layer but one, and at a byte a row these
    /// stay in the processor's cache.
    filters: Vec<u32>,
}

/// The low 16 bits are alike in the keys of all orders.
fn bits_of(key: u64) -> u32 {
    super::segment::filter_bits(key >> 16)
}

impl MemoryLayer {
    /// `rows` are sorted.
    pub(super) fn new(rows: Vec<Row>, end: u64) -> MemoryLayer {
        let buckets = rows.len() / BUCKET_ROWS + 1;
        let (mut starts, mut filters) = (vec![0; buckets + 1], vec![0; buckets]);
        for key in rows.iter().map(Row::key) {
            let bucket = bucket_of(key, buckets);
            starts[bucket + 1] += 1;
            filters[bucket] |= bits_of(key);
        }
        (1..=buckets).for_each(|bucket| starts[bucket] += starts[bucket - 1]);
        MemoryLayer { rows, end, starts, filters }
    }

    #[inline]
    pub(super) fn may_have(&self, key: u64) -> bool {
        self.filters[bucket_of(key, self.filters.len())] & bits_of(key) == bits_of(key)
    }

    /// About what its rows will take in a segment.
    pub(super) fn written_bytes(&self) -> usize {
        let packed = self.rows.iter().filter(|row| Keys::is_packed(row.key())).count();
        packed * super::packed::USUAL_ROW_BYTES + (self.rows.len() - packed) * (Row::BYTES + DIRECTORY_ROW_BYTES)
    }

    /// The rows with this key or a greater one.
    pub(super) fn rows_from(&self, key: u64) -> &[Row] {
        let bucket = bucket_of(key, self.starts.len() - 1);
        let (start, end) = (self.starts[bucket] as usize, self.starts[bucket + 1] as usize);
        &self.rows[start + self.rows[start..end].partition_point(|row| row.key() < key)..]
    }
}
