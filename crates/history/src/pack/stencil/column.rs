//! Reading a *column*: so many integers, whose form is in a block's outline and whose bits follow that.

use crate::cbor::Reader;

/// The bits of a column's mode.
pub(super) const SUMMED: u64 = 1;
pub(super) const BY_LINE: u64 = 2;
/// The zeros that must follow a block's bits, so that any number can be read with one load.
pub(super) const PADDING: usize = 16;

/// How many bits `number` has.
pub(super) fn width_of(number: u64) -> u8 {
    (u64::BITS - number.leading_zeros()) as u8
}

/// The greatest number of each width.
pub(super) static MASKS: [u64; 256] = {
    let (mut masks, mut width) = ([u64::MAX; 256], 0);
    while width < 64 {
        masks[width] = (1 << width) - 1;
        width += 1;
    }
    masks
};

/// What a number of this width has added to it, so that it need not be negative.
#[inline(always)]
pub(super) fn bias(width: u8) -> u64 {
    u64::from(width > 0) << (width.wrapping_sub(1) % 64)
}

/// What a stencil says of one column of a frame.
#[derive(Clone, Copy)]
pub(super) struct Usual<'a> {
    /// Each row's line, and the width of its stretch.
    pub rows: &'a [(u32, u8)],
    /// These are by line.
    pub numbers: &'a [i64],
    /// A column of picks has none.
    pub widths: &'a [u8],
}

pub(super) struct Columns<'a> {
    pub outline: Reader<'a>,
    /// With their [`PADDING`].
    bits: &'a [u8],
}

impl<'a> Columns<'a> {
    pub fn new(outline: &'a [u8], padded_bits: &'a [u8]) -> Self {
        Columns { outline: Reader::new(outline), bits: padded_bits }
    }

    pub fn finish(&self) -> Option<()> {
        (self.outline.is_done() && self.bits.len() == PADDING).then_some(())
    }

    fn width(&mut self) -> Option<u8> {
        self.outline.uint().ok().filter(|width| *width <= 64).map(|width| width as u8)
    }

    /// Gives each place of `out` the next packed number, less its bias and plus `centre`.
    #[inline(always)]
    fn unpack(&mut self, out: &mut [i64], centre: i64, widths: impl Iterator<Item = u8>) -> Option<()> {
        let mut bit = 0;
        for (number, width) in out.iter_mut().zip(widths) {
            let bytes: &[u8; PADDING] = self.bits.get(bit / 8..bit / 8 + PADDING)?.first_chunk()?;
            let word = match width {
                ..=56 => u64::from_le_bytes(*bytes.first_chunk()?) >> (bit % 8),
                _ => (u128::from_le_bytes(*bytes) >> (bit % 8)) as u64,
            };
            *number = centre.wrapping_sub_unsigned(bias(width)).wrapping_add_unsigned(word & MASKS[usize::from(width)]);
            bit += usize::from(width);
        }
        self.bits = self.bits.get(bit.div_ceil(8)..).filter(|rest| rest.len() >= PADDING)?;
        Some(())
    }

    fn unpack_evenly(&mut self, mut out: &mut [i64], centre: i64, width: u8) -> Option<()> {
        // Eight narrow numbers are whole bytes, and take one load.
        if width <= 8 {
            let (least, mask, eights);
            (least, mask, (eights, out)) =
                (centre.wrapping_sub_unsigned(bias(width)), MASKS[usize::from(width)], out.as_chunks_mut::<8>());
            for eight in eights {
                let mut word = u64::from_le_bytes(*self.bits.first_chunk()?);
                for number in eight {
                    (*number, word) = (least.wrapping_add_unsigned(word & mask), word >> width);
                }
                self.bits = &self.bits[width.into()..];
            }
        }
        self.unpack(out, centre, std::iter::repeat(width))
    }

    fn replace_outliers(&mut self, terms: &mut [i64]) -> Option<()> {
        let count = self.outline.uint().ok().filter(|count| *count <= terms.len() as u64)? as usize;
        let (centre, width, index_width) = (self.outline.int().ok()?, self.width()?, width_of(terms.len() as u64));
        let mut both = vec![0; 2 * count];
        let (indexes, outliers) = both.split_at_mut(count);
        self.unpack_evenly(indexes, bias(index_width) as i64, index_width)?;
        self.unpack_evenly(outliers, centre, width)?;
        for (index, outlier) in indexes.iter().zip(outliers) {
            *terms.get_mut(*index as usize)? = *outlier;
        }
        Some(())
    }

    /// Takes the next column if it is just an int.
    pub fn constant(&mut self) -> Option<i64> {
        let mut after = self.outline.rest().first().filter(|head| **head < 0x40).map(|_| self.outline.clone())?;
        after.int().ok().inspect(|_| self.outline = after)
    }

    /// Fills `out` with the next column. Only one of a frame's slots has `usual`.
    pub fn read_into(&mut self, out: &mut [i64], usual: Option<Usual<'_>>) -> Option<()> {
        if self.outline.null() {
            let Usual { rows, numbers, .. } = usual?;
            out.iter_mut().zip(rows).for_each(|(number, (line, _))| *number = numbers[*line as usize]);
            return Some(());
        }
        if let Some(constant) = self.constant() {
            out.fill(constant);
            return Some(());
        }
        self.outline.array_of(8).ok()?;
        let mode = self.outline.uint().ok().filter(|mode| *mode <= SUMMED | BY_LINE)?;
        let (start, step, centre) = (self.outline.int().ok()?, self.outline.int().ok()?, self.outline.int().ok()?);
        if self.outline.null() {
            let Usual { rows, widths, .. } = usual.filter(|usual| !usual.widths.is_empty())?;
            self.unpack(out, centre, rows.iter().map(|(line, least)| widths[*line as usize].max(*least)))?;
        } else {
            self.width().and_then(|width| self.unpack_evenly(out, centre, width))?;
        }
        self.replace_outliers(out)?;
        if mode & SUMMED != 0 {
            let mut sum = start;
            for number in &mut *out {
                sum = sum.wrapping_add(number.wrapping_mul(step));
                *number = sum;
            }
        } else if (start, step) != (0, 1) {
            out.iter_mut().for_each(|number| *number = start.wrapping_add(number.wrapping_mul(step)));
        }
        if mode & BY_LINE != 0 {
            let Usual { rows, numbers, .. } = usual?;
            for (number, (line, _)) in out.iter_mut().zip(rows) {
                *number = number.wrapping_add(numbers[*line as usize]);
            }
        }
        Some(())
    }

    pub fn read(&mut self, count: usize) -> Option<Vec<i64>> {
        let mut numbers = vec![0; count];
        self.read_into(&mut numbers, None).map(|()| numbers)
    }

    /// A column whose numbers are from 0 to `greatest`.
    pub fn read_up_to<T: TryFrom<i64>>(&mut self, count: usize, greatest: usize) -> Option<Vec<T>> {
        let mut numbers = Vec::with_capacity(count);
        for number in self.read(count)? {
            numbers.push(T::try_from(number).ok().filter(|_| number as u64 <= greatest as u64)?);
        }
        Some(numbers)
    }
}
