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
}

impl MemoryLayer {
    /// `rows` are sorted.
    pub(super) fn new(rows: Vec<Row>, end: u64) -> MemoryLayer {
        let buckets = rows.len() / BUCKET_ROWS + 1;
        let mut starts = vec![0; buckets + 1];
        rows.iter().for_each(|row| starts[bucket_of(row.key(), buckets) + 1] += 1);
        (1..=buckets).for_each(|bucket| starts[bucket] += starts[bucket - 1]);
        MemoryLayer { rows, end, starts }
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
