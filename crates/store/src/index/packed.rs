//! The rows of seals and orders, which a tick of one order pays for in full, in about a third of their size.
//!
//! They are looked up one key at a time and never on an import's hot path, so they can afford a search and a decode.
//! A block is a count, that many rows, zeros, and a checksum. Each row is told by how it differs from the one before.

use super::segment::CHECKSUM_BYTES;
use super::{Keys, MAX_ITEM, MAX_NUMBER, MAX_POSITION, Row, SegmentInfo};
use crate::{Error, Result};
use std::ops::RangeInclusive;

pub(super) const BLOCK_BYTES: usize = 512;
pub(super) const USUAL_ROW_BYTES: usize = 11;
const BODY_BYTES: usize = BLOCK_BYTES - CHECKSUM_BYTES;
/// Each step of a search misses the processor's cache. Orders' keys are uniform, so its first steps interpolate. A
/// writer's seals all have one key, so the rest halve.
const GUESSES_MAX: usize = 8;

/// A row starts with a byte that has one bit for each field that is not as [`expected`]. Those fields follow.
type Fields = [u64; 7];

/// The key's two parts, number, item, position, count and print. The key's high part and the position are differences.
fn fields(before: &Row, row: &Row) -> Fields {
    let step = row.position().0.wrapping_sub(before.position().0) as i64;
    let zigzag = (step << 1 ^ step >> 63) as u64;
    let (high, low) = ((row.key() >> 16) - (before.key() >> 16), row.key() & 0xffff);
    [high, low, row.number(), row.item().into(), zigzag, row.count().into(), row.print()]
}

/// The next seal of the same writer, or else an order.
fn expected(before: &Row, is_near: bool) -> Fields {
    let (low, number) = if is_near { (before.key() & 0xffff, before.number() + 1) } else { (Keys::PACKED, 0) };
    [0, low, number, 0, 0, 0, 0]
}

const PRINT: usize = 6;
const PRINT_BYTES: usize = 6;

fn encode(before: &Row, row: &Row, out: &mut Vec<u8>) {
    assert_eq!(Keys::header_print(row.print()), 0, "only a run's print has low bits");
    let (fields, start) = (fields(before, row), out.len());
    out.push(0);
    for (field, (mut value, expected)) in fields.into_iter().zip(expected(before, fields[0] == 0)).enumerate() {
        if value == expected {
            continue;
        }
        out[start] |= 1 << field;
        if field == PRINT {
            out.extend(&value.to_be_bytes()[..PRINT_BYTES]);
            continue;
        }
        while value >= 0x80 {
            out.push(value as u8 | 0x80);
            value >>= 7;
        }
        out.push(value as u8);
    }
}

/// It is given damaged bytes too, and so must not panic.
#[inline]
fn decode(before: &Row, bytes: &mut &[u8]) -> Option<Row> {
    let present = *bytes.split_off_first()?;
    let mut fields = expected(before, present & 1 == 0);
    for (field, value) in fields.iter_mut().enumerate().filter(|(field, _)| present >> field & 1 == 1) {
        *value = if field == PRINT {
            bytes.split_off(..PRINT_BYTES)?.iter().fold(0, |print, byte| print << 8 | u64::from(*byte)) << 16
        } else {
            let len = bytes.iter().position(|byte| *byte < 0x80)? + 1;
            bytes.split_off(..len)?.iter().rfold(0, |number, byte| number << 7 | u64::from(byte & 0x7f))
        };
    }
    let [high, low, number, item, zigzag, count, print] = fields;
    let key = (before.key() >> 16).wrapping_add(high) << 16 | low;
    let position = before.position().0.wrapping_add(zigzag >> 1 ^ (zigzag & 1).wrapping_neg());
    Some(Row::new(key, number & MAX_NUMBER, item as u32 & MAX_ITEM, position & MAX_POSITION, count as u16, print))
}

fn checksum(info: &SegmentInfo, block: usize, body: &[u8]) -> [u8; CHECKSUM_BYTES] {
    info.checksum(info.packed_offset() + block * BLOCK_BYTES, body)
}

fn origin() -> Row {
    bytemuck::Zeroable::zeroed()
}

/// Fills blocks with rows that come in order.
pub(super) struct Packer {
    /// Whole blocks that the caller has not yet taken.
    pub full: Vec<u8>,
    pub blocks: u32,
    open: Vec<u8>,
    last: Row,
}

impl Packer {
    pub fn new() -> Packer {
        Packer { full: Vec::new(), blocks: 0, open: vec![0], last: origin() }
    }

    pub fn push(&mut self, info: &SegmentInfo, row: &Row) {
        let len = self.open.len();
        encode(&self.last, row, &mut self.open);
        if self.open.len() > BODY_BYTES || self.open[0] == u8::MAX {
            self.open.truncate(len);
            self.close(info);
            encode(&self.last, row, &mut self.open);
        }
        self.open[0] += 1;
        self.last = *row;
    }

    pub fn close(&mut self, info: &SegmentInfo) {
        if self.open[0] > 0 {
            self.open.resize(BODY_BYTES, 0);
            let checksum = checksum(info, self.blocks as usize, &self.open);
            self.full.append(&mut self.open);
            self.full.extend(checksum);
            self.open.push(0);
            (self.blocks, self.last) = (self.blocks + 1, origin());
        }
    }
}

/// A segment's blocks.
#[derive(Clone, Copy)]
pub(super) struct Packed<'a> {
    pub info: &'a SegmentInfo,
    pub blocks: &'a [[u8; BLOCK_BYTES]],
}

impl<'a> Packed<'a> {
    /// One block's rows, checked.
    pub fn rows(self, block: usize) -> Result<impl Iterator<Item = Row> + use<'a>> {
        let (body, stored) = self.blocks[block].split_at(BODY_BYTES);
        if checksum(self.info, block, body) != stored {
            return Err(Error::IndexDamaged);
        }
        let (mut bytes, mut last) = (&body[1..], origin());
        Ok((0..body[0]).map_while(move |_| decode(&last, &mut bytes).inspect(|row| last = *row)))
    }

    /// Visits the key's rows with these numbers, in order.
    pub fn find(self, key: u64, numbers: RangeInclusive<u64>, mut visit: impl FnMut(Row)) -> Result<()> {
        let wanted = (key, *numbers.start())..=(key, *numbers.end());
        let place = |row: &Row| (row.key(), row.number());
        // The search reads unchecked bytes. It stops at a block that is checked below, and whose own first row was seen to
        // be early enough, so damage elsewhere can only make it stop too soon.
        let (mut first, mut past) = (0, self.blocks.len());
        let (mut low, mut high, mut guesses) = (0, u64::MAX, 0..GUESSES_MAX);
        while past - first > 1 {
            let share = key.saturating_sub(low) as f64 / high.saturating_sub(low) as f64;
            let guess = guesses.next().map(|_| first + ((past - first) as f64 * share.min(1.0)) as usize);
            let middle = guess.unwrap_or(first.midpoint(past)).clamp(first + 1, past - 1);
            match decode(&origin(), &mut &self.blocks[middle][1..]) {
                Some(row) if place(&row) < *wanted.start() => (first, low) = (middle, row.key()),
                row => (past, high) = (middle, row.map_or(high, |row| row.key())),
            }
        }
        for block in first..self.blocks.len() {
            for row in self.rows(block)?.filter(|row| place(row) >= *wanted.start()) {
                if place(&row) > *wanted.end() {
                    return Ok(());
                }
                visit(row);
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INFO: SegmentInfo = SegmentInfo { number: 7, level: 0, rows: 0, packed_blocks: 0, end: 0 };

    /// Few keys, so that some rows differ in little and some are equal. Each field is often 0, small or its greatest.
    fn random_rows(rng: &mut fastrand::Rng, count: usize) -> Vec<Row> {
        let mut up_to = |max: u64| [0, rng.u64(..4), rng.u64(..=max), max][rng.usize(..4)];
        let keys: Vec<_> = (0..20).map(|_| up_to(u64::MAX)).collect();
        let mut row = |key| {
            let (item, count, print) = (up_to(MAX_ITEM.into()) as u32, up_to(0xffff) as u16, up_to(u64::MAX) & !0xffff);
            Row::new(key, up_to(MAX_NUMBER), item, up_to((1 << 48) - 1), count, print)
        };
        let mut rows: Vec<_> = keys.into_iter().cycle().take(count).map(&mut row).collect();
        rows.sort();
        rows
    }

    #[test]
    fn a_search_finds_exactly_the_rows_or_says_that_a_block_is_damaged() {
        let mut rng = fastrand::Rng::with_seed(1);
        for count in [0, 1, 30, 3000] {
            let (rows, mut packer) = (random_rows(&mut rng, count), Packer::new());
            rows.iter().for_each(|row| packer.push(&INFO, row));
            packer.close(&INFO);
            for (round, row) in rows.iter().enumerate() {
                let (mut bytes, is_damaged) = (packer.full.clone(), round % 2 == 1);
                if is_damaged {
                    bytes[rng.usize(..packer.blocks as usize) * BLOCK_BYTES + rng.usize(..12)] ^= rng.u8(1..);
                }
                let (key, numbers) =
                    (row.key() ^ u64::from(round % 7 == 6), row.number()..=row.number() + rng.u64(..3));
                let expected = rows.iter().filter(|row| row.key() == key && numbers.contains(&row.number()));
                let (packed, mut found) = (Packed { info: &INFO, blocks: bytes.as_chunks().0 }, Vec::new());
                match packed.find(key, numbers.clone(), |row| found.push(row)) {
                    Ok(()) => assert!(found.iter().eq(expected)),
                    Err(error) => assert!(is_damaged && matches!(error, Error::IndexDamaged)),
                }
            }
        }
    }
}
