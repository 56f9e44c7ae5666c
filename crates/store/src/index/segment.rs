//! A file of sorted rows that never changes: the rows, a directory of buckets, a checksum for each block, and then
//! the rows that are packed.

use super::Row;
use super::key_filter::KeyFilter;
use super::packed::{self, Packed};
use crate::checksum::checksum;
use crate::{Disk, Error, Result};
use bytes::Bytes;
use std::ops::{Range, RangeInclusive};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};
use twinlaw_history::cbor_struct;

pub const PREFIX: &str = "index.segment.";
pub(super) const BLOCK_BYTES: usize = 1024;
pub(super) const BUCKET_BYTES: usize = 8;
pub(super) const CHECKSUM_BYTES: usize = 4;
const ROWS_PER_BUCKET: usize = 4;

/// What the checkpoint knows of a segment.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct SegmentInfo {
    pub number: u64,
    /// How many merges its rows have been through.
    pub level: u32,
    /// Apart from the packed ones.
    pub rows: u32,
    pub packed_blocks: u32,
    /// All its rows are for records before this position.
    pub end: u64,
}
cbor_struct!(SegmentInfo { number, level, rows, packed_blocks, end });

impl SegmentInfo {
    pub fn name(&self) -> String {
        format!("{PREFIX}{}", self.number)
    }

    pub(super) fn buckets(&self) -> usize {
        self.rows as usize / ROWS_PER_BUCKET + 1
    }

    pub(super) fn bucket_of(&self, key: u64) -> usize {
        super::bucket_of(key, self.buckets())
    }

    pub(super) fn directory_offset(&self) -> usize {
        (self.rows as usize * Row::BYTES).next_multiple_of(BLOCK_BYTES)
    }

    pub(super) fn checksums_offset(&self) -> usize {
        self.directory_offset() + ((self.buckets() + 1) * BUCKET_BYTES).next_multiple_of(BLOCK_BYTES)
    }

    pub fn size_bytes(&self) -> usize {
        self.packed_offset() + self.packed_blocks as usize * packed::BLOCK_BYTES
    }

    pub(super) fn packed_offset(&self) -> usize {
        self.checksums_offset() + self.checksums_offset() / BLOCK_BYTES * CHECKSUM_BYTES
    }

    /// It ties a block to its place in its segment.
    pub(super) fn checksum(&self, block: usize, bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
        (checksum(bytes, [self.number, block as u64]) as u32).to_le_bytes()
    }
}

/// The bits that a key sets in its bucket's filter. They come from its low end, and the bucket from its high end.
pub(super) fn filter_bits(key: u64) -> u32 {
    1 << (key & 31) | 1 << (key >> 5 & 31) | 1 << (key >> 10 & 31)
}

/// How often a block is checked against its checksum.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Scrutiny {
    /// For admission, which checks again with [`Scrutiny::Always`] before it calls a cause missing.
    FirstTouch,
    /// For whatever is served or copied.
    Always,
}

pub struct Segment {
    pub info: SegmentInfo,
    bytes: Bytes,
    checked: Box<[AtomicU64]>,
    key_filter: OnceLock<KeyFilter>,
}

impl Segment {
    pub fn open(disk: &dyn Disk, info: SegmentInfo) -> Result<Segment> {
        let bytes = match disk.map(&info.name()) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => return Err(Error::IndexDamaged),
            bytes => bytes?,
        };
        if bytes.len() != info.size_bytes() {
            return Err(Error::IndexDamaged);
        }
        let checked = (0..(info.checksums_offset() / BLOCK_BYTES).div_ceil(64)).map(|_| AtomicU64::new(0)).collect();
        Ok(Segment { info, bytes, checked, key_filter: OnceLock::new() })
    }

    #[inline]
    fn check(&self, range: Range<usize>, scrutiny: Scrutiny) -> Result<()> {
        for block in range.start / BLOCK_BYTES..range.end.div_ceil(BLOCK_BYTES) {
            if scrutiny == Scrutiny::Always || self.checked[block / 64].load(Ordering::Relaxed) & 1 << (block % 64) == 0
            {
                self.check_block(block)?;
            }
        }
        Ok(())
    }

    fn check_block(&self, block: usize) -> Result<()> {
        let stored = &self.bytes[self.info.checksums_offset() + block * CHECKSUM_BYTES..][..CHECKSUM_BYTES];
        if self.info.checksum(block, &self.bytes[block * BLOCK_BYTES..][..BLOCK_BYTES]) != stored {
            return Err(Error::IndexDamaged);
        }
        let (word, bit) = (&self.checked[block / 64], 1 << (block % 64));
        if word.load(Ordering::Relaxed) & bit == 0 {
            word.fetch_or(bit, Ordering::Relaxed);
        }
        Ok(())
    }

    pub(super) fn packed(&self) -> Packed<'_> {
        Packed { info: &self.info, blocks: self.bytes[self.info.packed_offset()..].as_chunks().0 }
    }

    /// Makes [`Segment::find_packed`] quick for keys that are not here. The first call reads every packed row.
    pub fn filter_keys(&self) -> Result<()> {
        if self.key_filter.get().is_none() {
            let _ = self.key_filter.set(KeyFilter::of(self.packed())?);
        }
        Ok(())
    }

    pub(super) fn find_packed(&self, key: u64, numbers: RangeInclusive<u64>, visit: impl FnMut(Row)) -> Result<()> {
        let may_have = self.key_filter.get().is_none_or(|filter| filter.may_have(key));
        if may_have { self.packed().find(key, numbers, visit) } else { Ok(()) }
    }

    /// All rows that are not packed. None may be relied on before [`Segment::check_rows`] has passed it.
    pub(super) fn unchecked_rows(&self) -> &[Row] {
        bytemuck::cast_slice(&self.bytes[..self.info.rows as usize * Row::BYTES])
    }

    #[inline]
    pub(super) fn check_rows(&self, rows: Range<usize>, scrutiny: Scrutiny) -> Result<()> {
        self.check(rows.start * Row::BYTES..rows.end * Row::BYTES, scrutiny)
    }

    fn bucket_offset(&self, key: u64) -> usize {
        self.info.directory_offset() + self.info.bucket_of(key) * BUCKET_BYTES
    }

    /// Reads a byte of the key's bucket. A loop of these has no branches, so its cache misses overlap.
    pub(super) fn touch_bucket(&self, key: u64) -> u8 {
        self.bytes[self.bucket_offset(key)]
    }

    /// The rows among which those of `key` are, unless the filter rules them out.
    #[inline]
    pub(super) fn bucket(&self, key: u64, scrutiny: Scrutiny) -> Result<Option<Range<usize>>> {
        let offset = self.bucket_offset(key);
        self.check(offset..offset + 2 * BUCKET_BYTES, scrutiny)?;
        let words: &[[u8; 4]] = self.bytes[offset..][..2 * BUCKET_BYTES].as_chunks().0;
        let [start, filter, end] = [0, 1, 2].map(|word| u32::from_le_bytes(words[word]));
        if filter & filter_bits(key) != filter_bits(key) {
            return Ok(None);
        }
        if start < end && end <= self.info.rows {
            Ok(Some(start as usize..end as usize))
        } else {
            Err(Error::IndexDamaged)
        }
    }
}
