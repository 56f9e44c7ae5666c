//! From a stencil and a stencilled frame to the frame's raw bytes. `None` stands for any malformed input.

use super::column::{Columns, PADDING, Usual};
use super::plain::{self, write_integer};
use super::{Block, CLOCK, DAY_S, DIGITS, DIGITS_MAX, Expanded, INTEGER, NO_NUMBER, SLOTS_MAX, cells_max, compression};
use crate::cbor::Reader;
use crate::run::Measurements;
use std::ops::Range;

/// So many bytes of a piece are copied whatever its length, and the next cell overwrites those that were too many.
pub(super) const SHORT_BYTES: usize = 32;
/// What writing one cell may touch, with the longest number.
const CELL_BYTES: usize = 96;

#[derive(Debug, Clone)]
pub(super) struct Piece {
    pub short: [u8; SHORT_BYTES],
    pub short_len: u8,
    code: u8,
    /// See [`plain::part`].
    pub part: u8,
    /// The bytes that come before those, if it has too many.
    front: Box<[u8]>,
}

impl Piece {
    pub fn new(slot: usize, bytes: &[u8], code: u8) -> Piece {
        let ((front, end), mut short) = (bytes.split_at(bytes.len().saturating_sub(SHORT_BYTES)), [0; SHORT_BYTES]);
        short[..end.len()].copy_from_slice(end);
        Piece { short, short_len: end.len() as u8, code, part: plain::part(slot, bytes, code), front: front.into() }
    }
}

fn read_pieces(r: &mut Reader<'_>, slot: usize, count_max: usize) -> Option<Vec<Piece>> {
    let count = r.array().ok().filter(|count| *count <= count_max)?;
    let mut pieces = Vec::with_capacity(count);
    for _ in 0..count {
        let (&code, bytes) = r.bytes().ok()?.split_last().filter(|(code, _)| **code < DIGITS + DIGITS_MAX)?;
        pieces.push(Piece::new(slot, bytes, code));
    }
    Some(pieces)
}

/// All but its pieces are by line.
#[derive(Debug, Clone)]
struct Slot {
    pieces: Vec<Piece>,
    picks: Vec<i64>,
    numbers: Vec<i64>,
    widths: Vec<u8>,
}

#[derive(Debug, Clone)]
pub(super) struct Stencil {
    /// The line that usually follows each.
    next: Vec<u32>,
    slots: Vec<Slot>,
}

/// The integers of a frame's picks and numbers. Columns of zeros, as most are, share the first stretch of them.
struct Integers {
    all: Vec<i64>,
    rows: usize,
}

impl Integers {
    /// Says where the next column is among them.
    fn read(&mut self, from: &mut Columns<'_>, usual: Usual<'_>) -> Option<Range<usize>> {
        let start = self.all.len();
        match from.constant() {
            Some(0) => return Some(0..self.rows),
            Some(constant) => self.all.resize(start + self.rows, constant),
            None => {
                self.all.resize(start + self.rows, 0);
                from.read_into(&mut self.all[start..], Some(usual))?;
            }
        }
        Some(start..self.all.len())
    }
}

/// One slot of a frame.
#[derive(Clone, Copy)]
pub(super) struct Cells<'a> {
    pub pieces: &'a [Piece],
    pub picks: &'a [i64],
    pub numbers: &'a [i64],
}

impl Block<'_> {
    fn read<T>(&self, read: impl FnOnce(&mut Columns<'_>) -> Option<T>) -> Option<T> {
        let outline = compression::decompress(self.outline, self.outline_len).ok()?;
        let bits = [self.bits, &[0; PADDING]].concat();
        let mut columns = Columns::new(&outline, &bits);
        read(&mut columns).filter(|_| columns.finish().is_some())
    }
}

impl Stencil {
    pub fn decode(block: &Block<'_>) -> Option<Stencil> {
        let lines = block.number;
        let read_slot = |from: &mut Columns<'_>, place| {
            from.outline.array_of(4).ok()?;
            let (pieces, picks) = (read_pieces(&mut from.outline, place, usize::MAX)?, from.read(lines)?);
            Some(Slot { pieces, picks, numbers: from.read(lines)?, widths: from.read_up_to(lines, 64)? })
        };
        block.read(|from| {
            from.outline.array_of(2).ok()?;
            let next = from.read_up_to(lines, lines.checked_sub(1)?)?;
            let count = from.outline.array().ok().filter(|count| (1..=SLOTS_MAX).contains(count))?;
            Some(Stencil { next, slots: (0..count).map(|place| read_slot(from, place)).collect::<Option<_>>()? })
        })
    }

    /// Each row's line, and the width of its stretch.
    fn read_rows(&self, from: &mut Columns<'_>, lengths: &[usize], count: usize) -> Option<Vec<(u32, u8)>> {
        let (widths, codes) = (from.read_up_to::<u8>(lengths.len(), 64)?, from.read(count)?);
        let (mut rows, mut expected) = (Vec::with_capacity(count), 0);
        // Most lines are followed by the one after them. Those are counted off, so that no row waits for the last one's look-up.
        while let Some((&code, later)) = codes[rows.len()..].split_first() {
            let first = if code == 0 { expected } else { u32::try_from(code).ok()? - 1 };
            let steps = self.next.get(first as usize..)?.iter().zip(later).enumerate();
            let straight = steps.take_while(|&(step, (next, code))| *next == first + step as u32 + 1 && *code == 0);
            let last = first + straight.count() as u32;
            expected = *self.next.get(last as usize)?;
            rows.extend((first..last + 1).map(|line| (line, 0)));
        }
        let mut rest = &mut rows[..];
        for (width, length) in widths.into_iter().zip(lengths) {
            let stretch = rest.split_off_mut(..*length)?;
            stretch.iter_mut().take_while(|_| width > 0).for_each(|row| row.1 = width);
        }
        Some(rows)
    }

    pub fn expand(&self, frame: &Block<'_>, raw_len: usize) -> Option<Expanded<'static>> {
        let rows_max = cells_max(raw_len) / self.slots.len();
        frame.read(|from| {
            from.outline.array_of(7).ok()?;
            let mut literal = from.outline.bytes().ok()?;
            let stretches = from.outline.uint().ok().filter(|count| *count <= rows_max as u64)? as usize;
            let (gaps, lengths) = (from.read_up_to(stretches, literal.len())?, from.read_up_to(stretches, rows_max)?);
            let count =
                lengths.iter().copied().try_fold(0, usize::checked_add).filter(|it| (1..=rows_max).contains(it))?;
            let rows = self.read_rows(from, &lengths, count)?;

            from.outline.array_of(self.slots.len()).ok()?;
            let mut integers = Integers { all: Vec::with_capacity(count * (self.slots.len() + 1)), rows: count };
            integers.all.resize(count, 0);
            let mut places = Vec::with_capacity(self.slots.len());
            for (place, slot) in self.slots.iter().enumerate() {
                from.outline.array_of(3).ok()?;
                places.push((
                    read_pieces(&mut from.outline, place, count)?,
                    integers.read(from, Usual { rows: &rows, numbers: &slot.picks, widths: &[] })?,
                    integers.read(from, Usual { rows: &rows, numbers: &slot.numbers, widths: &slot.widths })?,
                ));
            }
            let slots = Vec::from_iter(self.slots.iter().zip(&places).map(|(slot, (own, picks, numbers))| Cells {
                pieces: if own.is_empty() { &slot.pieces } else { own },
                picks: &integers.all[picks.clone()],
                numbers: &integers.all[numbers.clone()],
            }));

            let (mut raw, mut rows) = (vec![0; raw_len + plain::ROW_BYTES], 0..0);
            let (mut rest, mut measurements) = (&mut raw[..], Vec::with_capacity(stretches));
            for (gap, length) in gaps.into_iter().zip(lengths) {
                rest.split_off_mut(..gap)?.copy_from_slice(literal.split_off(..gap)?);
                rows = rows.end..rows.end + length;
                if let Some(len @ 1..) = plain::write_rows(rest, &slots, rows.clone()) {
                    rest = &mut rest[len..];
                    let end = raw_len + plain::ROW_BYTES - rest.len();
                    measurements.push((end, Measurements { len, count: length as u32 }));
                } else {
                    rest = write_rows(rest, &slots, rows.clone())?;
                }
            }
            rest.split_off_mut(..literal.len())?.copy_from_slice(literal);
            (rest.len() == plain::ROW_BYTES).then_some(())?;
            raw.truncate(raw_len);
            Some(Expanded { raw: raw.into(), measurements })
        })
    }
}

/// Returns what is left of `out`.
#[inline(never)]
pub(super) fn write_rows<'a>(mut out: &'a mut [u8], slots: &[Cells<'_>], rows: Range<usize>) -> Option<&'a mut [u8]> {
    for row in rows {
        let first = slots[0].numbers[row];
        for cells in slots {
            out = cells.write(out, row, first)?;
        }
    }
    Some(out)
}

impl Cells<'_> {
    #[inline(always)]
    pub fn piece(&self, pick: i64) -> Option<&Piece> {
        self.pieces.get(usize::try_from(pick as u64).ok()?)
    }

    /// `first` is the number of the row's first cell.
    #[inline(always)]
    fn write<'a>(&self, mut out: &'a mut [u8], row: usize, first: i64) -> Option<&'a mut [u8]> {
        let piece = self.piece(*self.picks.get(row)?)?;
        if !piece.front.is_empty() {
            out = write_front(out, &piece.front)?;
        }
        let cell: &mut [u8; CELL_BYTES] = out.first_chunk_mut()?;
        cell[..SHORT_BYTES].copy_from_slice(&piece.short);
        // These remainders change nothing, and show the compiler that the cell has room.
        let mut len = usize::from(piece.short_len) % 64;
        if piece.code != NO_NUMBER {
            let (after, number) = (cell[len..].first_chunk_mut()?, *self.numbers.get(row)?);
            len += match piece.code {
                INTEGER => write_integer(after, number),
                CLOCK => write_clock(after, number, first),
                code => write_digits(after, number as u64, code - DIGITS + 1),
            } % 32;
        }
        Some(&mut out[len..])
    }
}

#[cold]
#[inline(never)]
fn write_front<'a>(out: &'a mut [u8], front: &[u8]) -> Option<&'a mut [u8]> {
    let (own, rest) = out.split_at_mut_checked(front.len())?;
    own.copy_from_slice(front);
    Some(rest)
}

type Room = [u8; 32];

/// Each of these returns how many bytes the number took.
#[cold]
#[inline(never)]
fn write_clock(out: &mut Room, offset_s: i64, time_ms: i64) -> usize {
    let of_day = offset_s.wrapping_add(time_ms.div_euclid(1_000)).rem_euclid(DAY_S) as u32;
    for (text, part) in out.chunks_exact_mut(3).zip([of_day / 3_600, of_day / 60 % 60, of_day % 60]) {
        text.copy_from_slice(&[b'0' + (part / 10) as u8, b'0' + (part % 10) as u8, b':']);
    }
    8
}

#[cold]
#[inline(never)]
fn write_digits(out: &mut Room, mut number: u64, least: u8) -> usize {
    let len = (number.checked_ilog10().unwrap_or(0) as usize + 1).max(least.into());
    for digit in out[..len].iter_mut().rev() {
        (*digit, number) = (b'0' + (number % 10) as u8, number / 10);
    }
    len
}
