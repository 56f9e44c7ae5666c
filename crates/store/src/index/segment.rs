//! A file of sorted rows that never changes: the rows, a directory of buckets, a checksum for each block of rows, and
//! then the rows that are packed.
//!
//! Every look-up checks what it reads, in every segment. So what one checksum covers is a line or two of the processor's cache.

use super::Row;
use super::key_filter::KeyFilter;
use super::packed::{self, Packed};
use crate::checksum::checksum;
use crate::{Disk, Error, Result};
use bytes::Bytes;
use std::ops::{Range, RangeInclusive};
use std::sync::OnceLock;
use twinlaw_history::cbor_struct;

pub const PREFIX: &str = "index.segment.";
pub(super) const BLOCK_BYTES: usize = 128;
/// A line of the directory has this many buckets' first rows and filters, where the last one ends, and its own checksum.
pub(super) const LINE_BUCKETS: usize = 7;
pub(super) const LINE_BYTES: usize = 64;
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
        (self.rows as usize / ROWS_PER_BUCKET + 1).next_multiple_of(LINE_BUCKETS)
    }

    pub(super) fn directory_offset(&self) -> usize {
        (self.rows as usize * Row::BYTES).next_multiple_of(BLOCK_BYTES)
    }

    pub(super) fn checksums_offset(&self) -> usize {
        self.directory_offset() + self.buckets() / LINE_BUCKETS * LINE_BYTES
    }

    pub fn size_bytes(&self) -> usize {
        self.packed_offset() + self.packed_blocks as usize * packed::BLOCK_BYTES
    }

    pub(super) fn packed_offset(&self) -> usize {
        self.checksums_offset() + self.directory_offset() / BLOCK_BYTES * CHECKSUM_BYTES
    }

    /// It ties bytes to their offset in their segment.
    #[inline]
    pub(super) fn checksum(&self, offset: usize, bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
        (checksum(bytes, [self.number, offset as u64]) as u32).to_le_bytes()
    }
}

/// The bits that a key sets in its bucket's filter. They come from its low end, and the bucket from its high end.
pub(super) fn filter_bits(key: u64) -> u32 {
    1 << (key & 31) | 1 << (key >> 5 & 31) | 1 << (key >> 10 & 31)
}

pub struct Segment {
    pub info: SegmentInfo,
    bytes: Bytes,
    /// From `info`, since every look-up needs them.
    buckets: usize,
    directory_offset: usize,
    checksums_offset: usize,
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
        let (buckets, directory_offset, checksums_offset) =
            (info.buckets(), info.directory_offset(), info.checksums_offset());
        Ok(Segment { info, bytes, buckets, directory_offset, checksums_offset, key_filter: OnceLock::new() })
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
    pub(super) fn check_rows(&self, rows: Range<usize>) -> Result<()> {
        for block in rows.start * Row::BYTES / BLOCK_BYTES..(rows.end * Row::BYTES).div_ceil(BLOCK_BYTES) {
            let (offset, stored) = (block * BLOCK_BYTES, self.checksums_offset + block * CHECKSUM_BYTES);
            if self.info.checksum(offset, &self.bytes[offset..][..BLOCK_BYTES])
                != self.bytes[stored..][..CHECKSUM_BYTES]
            {
                return Err(Error::IndexDamaged);
            }
        }
        Ok(())
    }

    /// Checks every checksum, also those that no look-up of a key that is here would meet.
    pub(super) fn check(&self) -> Result<()> {
        self.check_rows(0..self.info.rows as usize)?;
        for offset in (self.directory_offset..).step_by(LINE_BYTES).take(self.buckets.div_ceil(LINE_BUCKETS)) {
            self.checked_line(offset)?;
        }
        (0..self.packed().blocks.len()).try_for_each(|block| self.packed().rows(block).map(drop))
    }

    #[inline]
    fn checked_line(&self, offset: usize) -> Result<&[u8]> {
        let (line, stored) = self.bytes[offset..][..LINE_BYTES].split_at(LINE_BYTES - CHECKSUM_BYTES);
        if self.info.checksum(offset, line) == stored { Ok(line) } else { Err(Error::IndexDamaged) }
    }

    /// Reads a little of what checking the last of these rows will need. A loop of these has no branches, so its cache
    /// misses overlap.
    #[inline]
    pub(super) fn touch_rows(&self, rows: Range<usize>) -> u8 {
        let (first, last) = (rows.start * Row::BYTES / BLOCK_BYTES, (rows.end - 1) * Row::BYTES / BLOCK_BYTES);
        let blocks = [0, 1, 2].map(|back| last.saturating_sub(back).max(first) * BLOCK_BYTES);
        let checksum = self.bytes[self.checksums_offset + last * CHECKSUM_BYTES];
        blocks.iter().fold(checksum, |sum, block| sum ^ self.bytes[*block] ^ self.bytes[block + LINE_BYTES])
    }

    /// The offset of a key's line, and its bucket there.
    #[inline]
    fn line_of(&self, key: u64) -> (usize, usize) {
        let bucket = super::bucket_of(key, self.buckets);
        (self.directory_offset + bucket / LINE_BUCKETS * LINE_BYTES, bucket % LINE_BUCKETS)
    }

    /// Likewise, of the key's bucket.
    #[inline]
    pub(super) fn touch_bucket(&self, key: u64) -> u8 {
        self.bytes[self.line_of(key).0]
    }

    /// The rows among which those of `key` are, unless the filter rules them out.
    #[inline]
    pub(super) fn bucket(&self, key: u64) -> Result<Option<Range<usize>>> {
        let (offset, bucket) = self.line_of(key);
        let line = self.checked_line(offset)?;
        let word = |index: usize| u32::from_le_bytes(line.as_chunks().0[2 * bucket + index]);
        let (start, filter, end) = (word(0), word(1), word(2));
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
