//! From a stencil and a stencilled frame to the frame's raw bytes. `None` stands for any malformed input.

use super::checker::Checker;
use super::column::{Columns, PADDING, Usual};
use super::pieces::{Cells, Pieces, SPARE_BYTES};
use super::rows::Rows;
use super::{Block, Expanded, SLOTS_MAX, cells_max, compression};
use crate::entry::Measurements;
use std::ops::Range;

/// All but its pieces are by line.
#[derive(Debug, Clone)]
struct Slot {
    pieces: Pieces,
    picks: Vec<i64>,
    numbers: Vec<i64>,
    widths: Vec<u8>,
}

#[derive(Debug, Clone)]
pub(super) struct Stencil {
    /// The line that usually follows each.
    next: Vec<u32>,
    /// Where the slots' pieces are.
    outline: Vec<u8>,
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

impl Block<'_> {
    /// `read` is also given the outline with its [`SPARE_BYTES`].
    fn read<T>(&self, read: impl FnOnce(&mut Columns<'_>, &[u8]) -> Option<T>) -> Option<T> {
        let outline = [&*compression::decompress(self.outline, self.outline_len).ok()?, &[0; SPARE_BYTES]].concat();
        let bits = [self.bits, &[0; PADDING]].concat();
        let mut columns = Columns::new(&outline[..self.outline_len], &bits);
        read(&mut columns, &outline).filter(|_| columns.finish().is_some())
    }
}

impl Stencil {
    pub fn decode(block: &Block<'_>) -> Option<Stencil> {
        let lines = block.number;
        let read_slot = |from: &mut Columns<'_>| {
            from.outline.array_of(4).ok()?;
            let (pieces, picks) = (Pieces::read(&mut from.outline, usize::MAX)?, from.read(lines)?);
            Some(Slot { pieces, picks, numbers: from.read(lines)?, widths: from.read_up_to(lines, 64)? })
        };
        block.read(|from, outline| {
            from.outline.array_of(2).ok()?;
            let next = from.read_up_to(lines, lines.checked_sub(1)?)?;
            let count = from.outline.array().ok().filter(|count| (1..=SLOTS_MAX).contains(count))?;
            let slots = (0..count).map(|_| read_slot(from)).collect::<Option<_>>()?;
            Some(Stencil { next, outline: outline.to_vec(), slots })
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

    pub fn expand(
        &self,
        frame: &Block<'_>,
        raw_len: usize,
        checker: Option<&mut Checker>,
    ) -> Option<Expanded<'static>> {
        let rows_max = cells_max(raw_len) / self.slots.len();
        frame.read(|from, outline| {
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
            for slot in &self.slots {
                from.outline.array_of(3).ok()?;
                places.push((
                    Pieces::read(&mut from.outline, count)?,
                    integers.read(from, Usual { rows: &rows, numbers: &slot.picks, widths: &[] })?,
                    integers.read(from, Usual { rows: &rows, numbers: &slot.numbers, widths: &slot.widths })?,
                ));
            }
            let slots = Vec::from_iter(self.slots.iter().zip(&places).map(|(slot, (own, picks, numbers))| {
                let has_own_pieces = !own.all.is_empty();
                let (outline, pieces) = if has_own_pieces { (outline, own) } else { (&self.outline[..], &slot.pieces) };
                let [picks, numbers] = [picks, numbers].map(|place| &integers.all[place.clone()]);
                Cells { outline, pieces, has_own_pieces, picks, numbers }
            }));

            let (mut raw, mut rows) = (Vec::with_capacity(raw_len + SPARE_BYTES), Rows::new(&slots, raw_len));
            let mut measurements = Vec::with_capacity(if checker.is_some() { stretches } else { 0 });
            for (gap, length) in gaps.into_iter().zip(lengths) {
                raw.extend_from_slice(literal.split_off(..gap)?);
                let start = raw.len();
                rows.append(length, &mut raw)?;
                if checker.is_some() && length > 0 {
                    measurements.push(Measurements { bytes: start..raw.len(), count: length as u32, schema: 0 });
                }
            }
            (raw.len() + literal.len() == raw_len).then(|| raw.extend_from_slice(literal))?;
            match checker.and_then(|checker| checker.check(&slots)) {
                Some(schema) => measurements.iter_mut().for_each(|stretch| stretch.schema = schema),
                None => measurements.clear(),
            }
            Some(Expanded { raw: raw.into(), measurements })
        })
    }
}
