//! Writing a [column](super::column) in about as few bits as its form allows.

use super::column::{BY_LINE, MASKS, SUMMED, bias, width_of};
use super::{BLOCK_HEAD, compression};
use crate::cbor::Writer;

/// Most of a shorter outline is ids, and the tables of an entropy coder would cost more than the rest of its frame.
const SHORT_OUTLINE_BYTES: usize = 1_024;

/// The least width that holds a term which is this far from the centre.
#[inline(always)]
pub(super) fn width_for(distance: i64) -> u8 {
    width_of(((distance << 1) ^ (distance >> 63)) as u64)
}

/// How many terms need each width.
#[derive(Clone)]
pub(super) struct Widths([u32; 65]);

impl Default for Widths {
    fn default() -> Self {
        Widths([0; _])
    }
}

impl Widths {
    #[inline(always)]
    pub fn add(&mut self, width: u8) {
        self.0[usize::from(width)] += 1;
    }

    /// The bits that the terms take at the best width, and that width. Each wider term takes `outlier_bits` more.
    pub fn best(&self, outlier_bits: u64) -> (u64, u8) {
        let count = self.0.iter().copied().map(u64::from).sum::<u64>();
        let (mut outliers, mut best) = (count, (u64::MAX, 0));
        for (width, fitting) in (0..).zip(self.0).filter(|(_, fitting)| *fitting > 0) {
            outliers -= u64::from(fitting);
            best = best.min((count * u64::from(width) + outliers * outlier_bits, width));
        }
        best
    }
}

/// The terms that fit a width around a centre.
#[derive(Clone, Copy, Default)]
struct Window {
    centre: i64,
    width: u8,
}

impl Window {
    fn from(least: i64, width: u8) -> Window {
        Window { centre: least.wrapping_add_unsigned(bias(width)), width }
    }

    fn around(terms: &[i64]) -> Window {
        let (least, greatest) = extremes(terms);
        Window::from(least, width_of(greatest.abs_diff(least)))
    }

    /// The best, with the bits that the terms take in it and out of it.
    fn fit(terms: &[i64]) -> (u64, Window) {
        let (least, greatest) = extremes(terms);
        let whole = Window::from(least, width_of(greatest.abs_diff(least)));
        let mut best = (terms.len() as u64 * u64::from(whole.width), whole);
        let mut sample: [i64; 7] = std::array::from_fn(|at| terms[(2 * at + 1) * terms.len() / 14]);
        sample.sort_unstable();
        // Terms that are spread evenly have no outliers.
        if sample[5].abs_diff(sample[1]) >= greatest.abs_diff(least).div_ceil(4) {
            return best;
        }
        let (median, outlier_bits) = (sample[3], (whole.width + width_of(terms.len() as u64)).into());
        let mut widths = Widths::default();
        terms.iter().for_each(|term| widths.add(width_for(term.wrapping_sub(median))));
        let (bits, width) = widths.best(outlier_bits);
        if bits < best.0 {
            best = (bits, Window { centre: median, width });
        }
        // Steps in time have a long tail on one side only.
        if median.abs_diff(least) < bias(width) / 2 {
            let mut widths = Widths::default();
            terms.iter().for_each(|term| widths.add(width_of(term.abs_diff(least))));
            let (bits, width) = widths.best(outlier_bits);
            best = (bits, Window::from(least, width));
        }
        best
    }

    #[inline(always)]
    fn packed(self, term: i64) -> u64 {
        (term.wrapping_sub(self.centre) as u64).wrapping_add(bias(self.width))
    }
}

fn extremes(terms: &[i64]) -> (i64, i64) {
    let first = terms.first().copied().unwrap_or(0);
    terms.iter().fold((first, first), |(least, greatest), term| (least.min(*term), greatest.max(*term)))
}

/// Divides the terms by their greatest common divisor, and returns it.
fn take_out_step(terms: &mut [i64]) -> i64 {
    let mut step = 0;
    for term in &*terms {
        let mut other = term.unsigned_abs();
        while step != 0 {
            (other, step) = (step, other % step);
        }
        step = other;
        if step == 1 {
            return 1;
        }
    }
    let step = i64::try_from(step).unwrap_or(1).max(1);
    terms.iter_mut().for_each(|term| *term /= step);
    step
}

/// One way to write a column.
struct Form {
    mode: u64,
    start: i64,
    step: i64,
    terms: Vec<i64>,
}

impl Form {
    fn new(mode: u64, numbers: &[i64], usual: &[i64]) -> Form {
        let mut terms = match mode & BY_LINE {
            0 => numbers.to_vec(),
            _ => Vec::from_iter(numbers.iter().zip(usual).map(|(number, usual)| number.wrapping_sub(*usual))),
        };
        let mut start = 0;
        if let [first, second, ..] = terms[..]
            && mode & SUMMED != 0
        {
            // The first term is then like the second, and no outlier.
            start = first.wrapping_sub(second.wrapping_sub(first));
            terms.iter_mut().fold(start, |last, term| std::mem::replace(term, term.wrapping_sub(last)));
        }
        Form { mode, start, step: 1, terms }
    }
}

/// A block that is being written.
#[derive(Default)]
pub(super) struct Draft {
    outline: Vec<u8>,
    bits: Vec<u8>,
}

impl Draft {
    pub fn outline(&mut self) -> Writer<'_> {
        Writer::new(&mut self.outline)
    }

    pub fn outline_len(&self) -> usize {
        self.outline.len()
    }

    /// The stored block. The draft is then empty.
    pub fn finish(&mut self, number: usize, level: i32) -> Vec<u8> {
        let level = if self.outline.len() < SHORT_OUTLINE_BYTES { compression::MATCHES_ONLY_LEVEL } else { level };
        let outline = compression::compress(&self.outline, level);
        let mut block = Vec::with_capacity(outline.len() + self.bits.len() + 24);
        block.push(BLOCK_HEAD);
        Writer::new(&mut block).uint(number as u64).uint(self.outline.len() as u64).bytes(&outline).bytes(&self.bits);
        self.outline.clear();
        self.bits.clear();
        block
    }

    /// Each number comes with its width, which it fits.
    #[inline(always)]
    fn pack(&mut self, numbers: impl ExactSizeIterator<Item = (u64, u8)>) {
        let (mut at, mut word, mut used) = (self.bits.len(), 0, 0);
        self.bits.resize(at + 8 * numbers.len() + 8, 0);
        let bits = &mut self.bits[..];
        let mut put = |number: u64, width: u8| {
            (word, used) = (word | number << used, used + width);
            bits[at..at + 8].copy_from_slice(&u64::to_le_bytes(word));
            (at, word, used) = (at + usize::from(used / 8), word >> (used & !7), used & 7);
        };
        for (number, width) in numbers {
            if width <= 56 {
                put(number, width);
            } else {
                put(number & MASKS[32], 32);
                put(number >> 32, width - 32);
            }
        }
        self.bits.truncate(at + usize::from(used > 0));
    }

    /// With no `width` of its own, `widths` are those that the stencil and the stretches give.
    #[inline(always)]
    fn write(&mut self, form: &Form, centre: i64, width: Option<u8>, widths: impl ExactSizeIterator<Item = u8>) {
        let mut indexes = Vec::new();
        self.pack(form.terms.iter().zip(widths).enumerate().map(|(index, (term, width))| {
            let (packed, mask) = (Window { centre, width }.packed(*term), MASKS[usize::from(width)]);
            if packed > mask {
                indexes.push(index as u64);
            }
            (packed & mask, width)
        }));
        let outliers = Vec::from_iter(indexes.iter().map(|index| form.terms[*index as usize]));
        let (outer, index_width) = (Window::around(&outliers), width_of(form.terms.len() as u64));
        self.pack(indexes.into_iter().map(|index| (index, index_width)));
        self.pack(outliers.iter().map(|term| (outer.packed(*term), outer.width)));
        let mut w = self.outline();
        w.array(8).uint(form.mode).int(form.start).int(form.step).int(centre).put(&width.map(u64::from));
        w.uint(outliers.len() as u64).int(outer.centre).uint(outer.width.into());
    }

    /// Writes a column that needs no bits, and says whether this is one.
    fn write_briefly(&mut self, numbers: &[i64], usual: &[i64]) -> bool {
        if numbers[1..] == numbers[..numbers.len() - 1] {
            self.outline().int(numbers[0]);
        } else if numbers == usual {
            self.outline().null();
        } else {
            return false;
        }
        true
    }

    /// Writes a column in the best of these modes. `usual` has the number of each row's line, if one of them needs that.
    pub fn column(&mut self, numbers: &[i64], usual: &[i64], modes: &[u64]) {
        if self.write_briefly(numbers, usual) {
            return;
        }
        let fitted = modes.iter().map(|mode| {
            let mut form = Form::new(*mode, numbers, usual);
            form.step = take_out_step(&mut form.terms);
            (Window::fit(&form.terms), form)
        });
        let ((_, Window { centre, width }), form) = fitted.min_by_key(|((bits, _), _)| *bits).expect("a mode is given");
        self.write(&form, centre, Some(width), std::iter::repeat_n(width, numbers.len()));
    }

    /// Writes a column that goes by no lines.
    pub fn plain_column(&mut self, numbers: impl IntoIterator<Item = impl Into<i64>>) {
        self.column(&Vec::from_iter(numbers.into_iter().map(Into::into)), &[], &[0, SUMMED]);
    }

    /// Writes a column of numbers that lie around their lines', in the widths that the reader will give their rows.
    pub fn column_in_widths(&mut self, numbers: &[i64], usual: &[i64], widths: &[u8]) {
        if !self.write_briefly(numbers, usual) {
            self.write(&Form::new(BY_LINE, numbers, usual), 0, None, widths.iter().copied());
        }
    }
}
