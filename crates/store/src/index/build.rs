//! Writing segments, from rows in memory or by merging others a step at a time.

use super::packed::Packer;
use super::segment::{BLOCK_BYTES, CHECKSUM_BYTES, LINE_BUCKETS, LINE_BYTES, filter_bits};
use super::{Keys, Row, Segment, SegmentInfo};
use crate::disk::{COPY_BYTES, Temporary};
use crate::{Disk, Result};
use std::collections::VecDeque;
use std::sync::Arc;

/// Rows in one step of a merge: 8 MiB, some tens of milliseconds.
const STEP_ROWS: usize = 1 << 18;

/// The rows, the directory or the checksums, as far as they are not yet written.
struct Region {
    offset: usize,
    pending: Vec<u8>,
}

pub struct SegmentWriter {
    info: SegmentInfo,
    temporary: Temporary,
    regions: [Region; 3],
    buckets: usize,
    rows: u32,
    /// The bucket being filled: its number, first row and filter.
    bucket: (usize, u32, u32),
    packer: Packer,
}

impl SegmentWriter {
    /// A segment of level 0 with these sorted rows.
    pub fn write(temporary: Temporary, number: u64, rows: &[Row], end: u64, disk: &dyn Disk) -> Result<Segment> {
        let is_packed = |row: &&Row| Keys::is_packed(row.key());
        let plain = (rows.len() - rows.iter().filter(is_packed).count()) as u32;
        let mut writer =
            SegmentWriter::new(temporary, SegmentInfo { number, level: 0, rows: plain, packed_blocks: 0, end });
        rows.iter().try_for_each(|row| if is_packed(&row) { writer.pack(row) } else { writer.push(row) })?;
        writer.finish(disk)
    }

    fn new(temporary: Temporary, info: SegmentInfo) -> SegmentWriter {
        let regions =
            [0, info.directory_offset(), info.checksums_offset()].map(|offset| Region { offset, pending: Vec::new() });
        SegmentWriter {
            info,
            temporary,
            regions,
            buckets: info.buckets(),
            rows: 0,
            bucket: (0, 0, 0),
            packer: Packer::new(),
        }
    }

    fn close_buckets_before(&mut self, bucket: usize) {
        while self.bucket.0 < bucket {
            let (number, start, filter) = self.bucket;
            let Region { offset, pending } = &mut self.regions[1];
            pending.extend((u64::from(filter) << 32 | u64::from(start)).to_le_bytes());
            if (number + 1) % LINE_BUCKETS == 0 {
                pending.extend(self.rows.to_le_bytes());
                let line = pending.len() + CHECKSUM_BYTES - LINE_BYTES;
                pending.extend(self.info.checksum(*offset + line, &pending[line..]));
            }
            self.bucket = (number + 1, self.rows, 0);
        }
    }

    /// Rows must come in order.
    #[inline]
    fn push(&mut self, row: &Row) -> Result<()> {
        self.close_buckets_before(super::bucket_of(row.key(), self.buckets));
        self.bucket.2 |= filter_bits(row.key());
        self.regions[0].pending.extend_from_slice(bytemuck::bytes_of(row));
        self.rows += 1;
        if self.regions[0].pending.len() >= COPY_BYTES / 2 { self.write_whole_blocks() } else { Ok(()) }
    }

    /// So must those that are packed.
    fn pack(&mut self, row: &Row) -> Result<()> {
        self.packer.push(&self.info, row);
        if self.packer.full.len() >= COPY_BYTES / 4 { self.write_packed_blocks() } else { Ok(()) }
    }

    fn write_packed_blocks(&mut self) -> Result<()> {
        if !self.packer.full.is_empty() {
            self.temporary.file.write_at(self.info.size_bytes() as u64, &self.packer.full)?;
            self.packer.full.clear();
            self.info.packed_blocks = self.packer.blocks;
        }
        Ok(())
    }

    fn write_whole_blocks(&mut self) -> Result<()> {
        let [rows, _, checksums] = &mut self.regions;
        for (bytes, offset) in rows.pending.chunks_exact(BLOCK_BYTES).zip((rows.offset..).step_by(BLOCK_BYTES)) {
            checksums.pending.extend(self.info.checksum(offset, bytes));
        }
        for (Region { offset, pending }, unit) in self.regions.iter_mut().zip([BLOCK_BYTES, LINE_BYTES, CHECKSUM_BYTES])
        {
            let whole = pending.len() - pending.len() % unit;
            self.temporary.file.write_at(*offset as u64, &pending[..whole])?;
            pending.drain(..whole);
            *offset += whole;
        }
        Ok(())
    }

    /// Makes the file durable. Its name is durable once the folder is synced.
    pub fn finish(mut self, disk: &dyn Disk) -> Result<Segment> {
        assert_eq!(self.rows, self.info.rows, "the layout was made for this many rows");
        self.close_buckets_before(self.buckets);
        let rows = &mut self.regions[0].pending;
        rows.resize(rows.len().next_multiple_of(BLOCK_BYTES), 0);
        self.write_whole_blocks()?;
        self.packer.close(&self.info);
        self.write_packed_blocks()?;
        self.temporary.file.sync()?;
        self.temporary.keep_as(&self.info.name())?;
        Segment::open(disk, self.info)
    }
}

/// A merge of neighbouring segments that is under way.
pub struct Merge {
    pub inputs: Vec<Arc<Segment>>,
    taken: Vec<usize>,
    /// For each input, its next packed block and what is left of the one before.
    unpacked: Vec<(usize, VecDeque<Row>)>,
    pub writer: SegmentWriter,
    /// All that is left is to finish its writer.
    pub is_done: bool,
}

impl Merge {
    pub fn new(temporary: Temporary, number: u64, inputs: Vec<Arc<Segment>>) -> Merge {
        let last = inputs.last().expect("a merge has inputs").info;
        let rows = inputs.iter().map(|input| input.info.rows).sum();
        let writer = SegmentWriter::new(
            temporary,
            SegmentInfo { number, level: last.level + 1, rows, packed_blocks: 0, end: last.end },
        );
        Merge {
            is_done: false,
            taken: vec![0; inputs.len()],
            unpacked: vec![Default::default(); inputs.len()],
            inputs,
            writer,
        }
    }

    /// Does a bounded piece of work.
    pub fn step(&mut self) -> Result<()> {
        let mut rests: Vec<&[Row]> =
            self.inputs.iter().zip(&self.taken).map(|(input, &taken)| &input.unchecked_rows()[taken..]).collect();
        let mut keys: Vec<u64> = rests.iter().map(|rest| first_key(rest)).collect();
        for _ in 0..STEP_ROWS.min((self.writer.info.rows - self.writer.rows) as usize) {
            // Keys alone nearly always decide, and finding their minimum takes no branch.
            let (mut least, mut key, mut ties) = (0, keys[0], false);
            for (input, &other) in keys.iter().enumerate().skip(1) {
                ties |= other == key;
                (least, key) = if other < key { (input, other) } else { (least, key) };
            }
            if ties {
                let firsts = rests.iter().enumerate().filter_map(|(input, rest)| Some((rest.first()?, input)));
                least = firsts.min().expect("rows remain").1;
            }
            self.writer.push(rests[least].split_off_first().expect("it has the least row"))?;
            keys[least] = first_key(rests[least]);
        }
        for ((input, taken), rest) in self.inputs.iter().zip(&mut self.taken).zip(rests) {
            // Damage must not pass into the new segment under fresh checksums.
            let now = input.info.rows as usize - rest.len();
            input.check_rows(*taken..(now + 1).min(input.info.rows as usize))?;
            *taken = now;
        }
        self.is_done = self.writer.rows == self.writer.info.rows && self.step_packed()?;
        if !self.is_done {
            // A gigabyte synced at once would stall the log's own syncs behind it.
            self.writer.temporary.file.sync()?;
        }
        Ok(())
    }

    fn step_packed(&mut self) -> Result<bool> {
        for _ in 0..STEP_ROWS {
            for (input, (block, rows)) in self.inputs.iter().zip(&mut self.unpacked) {
                if rows.is_empty() && *block < input.info.packed_blocks as usize {
                    rows.extend(input.packed().rows(*block)?);
                    *block += 1;
                }
            }
            let rests = self.unpacked.iter_mut().map(|(_, rows)| rows).filter(|rows| !rows.is_empty());
            let Some(least) = rests.min_by_key(|rows| rows[0]).and_then(VecDeque::pop_front) else { return Ok(true) };
            self.writer.pack(&least)?;
        }
        Ok(false)
    }
}

fn first_key(rows: &[Row]) -> u64 {
    rows.first().map_or(u64::MAX, Row::key)
}
