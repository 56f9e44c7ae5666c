//! Writing the bytes of a frame's rows.
//!
//! A *batch* of rows is written slot by slot, each row in a room of its own. So each loop does one thing, and what neighbouring
//! slots have alike in all those rows is copied as one. A copy has a fixed size, and the next cell overwrites what was too much.
//! *Short* rows, which have only a time and a value for numbers, cost less when each is written whole, right after the last.

use super::numbers::{self, NUMBER_BYTES_MAX};
use super::pieces::{Cells, Piece, SPARE_BYTES, are_alike};
use super::{CLOCK, INTEGER, NO_NUMBER};
use std::ops::Range;

/// A batch's rooms take about this much, so that they stay in the processor's first cache.
const BATCH_BYTES: usize = 24 << 10;
const BATCH_ROWS_MAX: usize = 128;
/// So many shared bytes are written with the cell after them.
const LEAD_BYTES: usize = 16;
/// The compiler is shown that a cell needs no more room than this. It changes at most [`SPARE_BYTES`] past its end.
const CELL_BYTES: usize = 192;
/// The longest piece of a short row.
const SHORT_BYTES: usize = 32;

pub(super) struct Rows<'a> {
    slots: &'a [Cells<'a>],
    /// A frame's raw size. No row of a valid frame is longer.
    raw_len: usize,
    room_len: usize,
    rooms: Vec<u8>,
    /// Where each row of the batch ends in `rooms`.
    ends: Vec<u32>,
    batch: Range<usize>,
    /// How many rows of the batch have been taken.
    taken: usize,
    /// Bytes that every row of the batch has next, and that are not yet written.
    shared: Vec<u8>,
    are_short: bool,
}

impl<'a> Rows<'a> {
    pub fn new(slots: &'a [Cells<'a>], raw_len: usize) -> Self {
        let len_max = |cells: &Cells<'_>| {
            cells.pieces.longest_len + NUMBER_BYTES_MAX * usize::from(cells.pieces.only_code != Some(NO_NUMBER))
        };
        let room_len = slots.iter().map(len_max).sum::<usize>().min(raw_len) + SPARE_BYTES;
        let batch_rows = (BATCH_BYTES / room_len).clamp(1, BATCH_ROWS_MAX).min(slots[0].picks.len());
        let (rooms, ends, shared) =
            (vec![0; batch_rows * room_len + CELL_BYTES], vec![0; batch_rows], Vec::with_capacity(256));
        let codes =
            slots.iter().map(|cells| cells.pieces.only_code.filter(|_| cells.pieces.longest_len <= SHORT_BYTES));
        let are_short = codes.eq([INTEGER, NO_NUMBER, INTEGER, NO_NUMBER].map(Some))
            && slots[..2].iter().all(|cells| are_alike(cells.picks));
        Rows { slots, raw_len, room_len, rooms, ends, batch: 0..0, taken: 0, shared, are_short }
    }

    /// Appends the next `count` rows. None if one has no such piece, or they take `raw` past the frame's size.
    pub fn append(&mut self, mut count: usize, raw: &mut Vec<u8>) -> Option<()> {
        while count > 0 {
            if self.are_short {
                self.batch = self.batch.end..self.batch.end + count.min(self.ends.len());
                let len = write_short_rows(&mut self.rooms, self.slots, self.batch.clone())?;
                (raw.len() + len <= self.raw_len).then(|| raw.extend_from_slice(&self.rooms[..len]))?;
                count -= self.batch.len();
                continue;
            }
            if self.taken == self.batch.len() {
                self.write_batch()?;
            }
            let rows = self.taken..self.batch.len().min(self.taken + count);
            (self.taken, count) = (rows.end, count - rows.len());
            let mut start = rows.start * self.room_len;
            for end in &self.ends[rows] {
                let (len, room) = (*end as usize - start, &self.rooms[start..]);
                // A row that has overrun its room is longer than the frame.
                let raw_len = Some(raw.len() + len).filter(|raw_len| *raw_len <= self.raw_len)?;
                match room.first_chunk::<SPARE_BYTES>().filter(|_| len <= SPARE_BYTES) {
                    Some(short) => raw.extend_from_slice(short),
                    None => raw.extend_from_slice(&room[..len]),
                }
                raw.truncate(raw_len);
                start += self.room_len;
            }
        }
        Some(())
    }

    fn write_batch(&mut self) -> Option<()> {
        let start = self.batch.end;
        (self.batch, self.taken) = (start..self.slots[0].picks.len().min(start + self.ends.len()), 0);
        self.ends.truncate(self.batch.len());
        self.ends.iter_mut().enumerate().for_each(|(row, end)| *end = (row * self.room_len) as u32);
        for cells in self.slots {
            let picks = &cells.picks[self.batch.clone()];
            let first = cells.piece(*picks.first()?)?;
            if are_alike(picks) {
                (self.shared.len() + first.len as usize <= self.raw_len).then_some(())?;
                self.shared.extend_from_slice(cells.bytes(first));
                if first.code != NO_NUMBER {
                    self.write_slot::<0>(cells, Some(first.code))?;
                }
                continue;
            }
            match cells.pieces.longest_len {
                ..=16 => self.write_slot::<16>(cells, cells.pieces.only_code),
                17..=32 => self.write_slot::<32>(cells, cells.pieces.only_code),
                _ => self.write_slot::<SPARE_BYTES>(cells, cells.pieces.only_code),
            }?;
        }
        self.write_shared(0).map(drop)
    }

    /// Writes the shared bytes, and returns the last of them instead if they are no more than `left_max`.
    fn write_shared(&mut self, left_max: usize) -> Option<([u8; LEAD_BYTES], u8)> {
        let (mut rest, mut lead) = (&self.shared[..], [0; LEAD_BYTES]);
        while rest.len() > left_max {
            let (bytes, mut padded) = (rest.split_off(..rest.len().min(SPARE_BYTES))?, [0; SPARE_BYTES]);
            padded[..bytes.len()].copy_from_slice(bytes);
            let rooms = &mut self.rooms[..];
            for end in &mut self.ends {
                *room_at(rooms, *end)? = padded;
                *end += bytes.len() as u32;
            }
        }
        let len = rest.len();
        lead[..len].copy_from_slice(rest);
        self.shared.clear();
        Some((lead, len as u8))
    }

    /// Each piece is copied with `N` bytes, and with 0 it is among the shared ones. All have the `code`, if that is given.
    #[inline(always)]
    fn write_slot<const N: usize>(&mut self, cells: &Cells<'_>, code: Option<u8>) -> Option<()> {
        match code {
            Some(NO_NUMBER) => self.write_cells::<N>(cells, |_| NO_NUMBER),
            Some(INTEGER) => self.write_cells::<N>(cells, |_| INTEGER),
            Some(CLOCK) if N == 0 => self.write_cells::<N>(cells, |_| CLOCK),
            Some(code) => self.write_cells::<N>(cells, |_| code),
            None => self.write_cells::<N>(cells, |own| own),
        }
    }

    #[inline(never)]
    fn write_cells<const N: usize>(&mut self, cells: &Cells<'_>, code_for: impl Fn(u8) -> u8) -> Option<()> {
        let ((lead, lead_len), rows) = (self.write_shared(LEAD_BYTES)?, self.batch.clone());
        let (rooms, ends, outline, pieces) =
            (&mut self.rooms[..], &mut self.ends[..], cells.outline, &cells.pieces.all[..]);
        let [picks, numbers, firsts] = [cells.picks, cells.numbers, self.slots[0].numbers];
        let (picks, numbers, firsts) = (&picks[rows.clone()], &numbers[rows.clone()], &firsts[rows]);
        (ends.len() == picks.len()).then_some(())?;
        for row in 0..ends.len() {
            let piece =
                if N == 0 { Piece::default() } else { *pieces.get(usize::try_from(picks[row] as u64).ok()?)? };
            let (start, mut piece_len) = (piece.start as usize, piece.len as usize);
            let mut cell = room_at::<CELL_BYTES>(rooms, ends[row])?;
            cell[..LEAD_BYTES].copy_from_slice(&lead);
            // These remainders change nothing, and show the compiler that the cell has room.
            let mut len = usize::from(lead_len) % (2 * LEAD_BYTES);
            if N < SPARE_BYTES || piece_len <= N {
                cell[len..len + N].copy_from_slice(outline.get(start..start + N)?);
            } else {
                let at = ends[row] as usize + len;
                rooms.get_mut(at..at + piece_len)?.copy_from_slice(cells.bytes(piece));
                ends[row] = (at + piece_len) as u32;
                (cell, len, piece_len) = (room_at(rooms, ends[row])?, 0, 0);
            }
            len += piece_len % (2 * SPARE_BYTES);
            len += numbers::write(cell[len..].first_chunk_mut()?, code_for(piece.code), numbers[row], firsts[row]);
            ends[row] += len as u32;
        }
        Some(())
    }
}

/// Returns how many bytes the rows took.
#[inline(never)]
fn write_short_rows(out: &mut [u8], slots: &[Cells<'_>], rows: Range<usize>) -> Option<usize> {
    let [heads, authors, names, ends] = slots else { return None };
    let [times, name_picks, values, end_picks] = [heads.numbers, names.picks, names.numbers, ends.picks];
    let (times, name_picks) = (times.get(rows.clone())?, name_picks.get(rows.clone())?);
    let (values, end_picks, mut end) = (values.get(rows.clone())?, end_picks.get(rows)?, 0);
    let (head, author) = (short_piece(heads, *heads.picks.first()?)?, short_piece(authors, *authors.picks.first()?)?);
    for row in 0..times.len() {
        let bytes = room_at::<CELL_BYTES>(out, end)?;
        let len = put_short(bytes, 0, head);
        let len = put_integer(bytes, len, times[row])?;
        let len = put_short(bytes, len, author);
        let len = put_short(bytes, len, short_piece(names, name_picks[row])?);
        let len = put_integer(bytes, len, values[row])?;
        end += put_short(bytes, len, short_piece(ends, end_picks[row])?) as u32;
    }
    Some(end as usize)
}

/// The bytes that a piece starts, and how many are its own. The limit changes nothing, and shows the compiler that a row has room.
#[inline(always)]
fn short_piece<'a>(cells: &Cells<'a>, pick: i64) -> Option<(&'a [u8; SHORT_BYTES], usize)> {
    let Piece { start, len, .. } = cells.piece(pick)?;
    let bytes = cells.outline.get(start as usize..start as usize + SHORT_BYTES)?;
    Some((bytes.try_into().ok()?, SHORT_BYTES.min(len as usize)))
}

#[inline(always)]
fn put_short(row: &mut [u8; CELL_BYTES], at: usize, (bytes, len): (&[u8; SHORT_BYTES], usize)) -> usize {
    row[at..at + SHORT_BYTES].copy_from_slice(bytes);
    at + len
}

#[inline(always)]
fn put_integer(row: &mut [u8; CELL_BYTES], at: usize, number: i64) -> Option<usize> {
    Some(at + numbers::write(row[at..].first_chunk_mut()?, INTEGER, number, 0) % 16)
}

#[inline(always)]
fn room_at<const N: usize>(rooms: &mut [u8], at: u32) -> Option<&mut [u8; N]> {
    rooms.get_mut(at as usize..at as usize + N)?.try_into().ok()
}
