//! Recognising a measurement that is laid out just like an earlier one, with a few vector instructions and no branches.
//!
//! A run's measurements mostly differ only in their letters and digits. A *shape* has, for each byte of one that
//! [`skim`](super::skim) has passed, the values that this byte may take whatever the others do.

use super::Time;
use std::cell::RefCell;

/// No longer measurement has a shape.
const SHAPE_BYTES: usize = 64;
/// A run with more shapes than this is too varied to gain from them.
const SHAPES_MAX: usize = 6;
/// Making a shape costs about as much as skimming this many measurements.
const MEASUREMENTS_MIN: usize = 8;

#[derive(Clone, Copy)]
struct Shape {
    lowest: [u8; SHAPE_BYTES],
    /// How far above that each byte may be.
    span: [u8; SHAPE_BYTES],
    len: usize,
}

impl Shape {
    /// A measurement is a flat row of CBOR heads, some with text or a number after them. The heads must stay as they are.
    fn of(measurement: &[u8]) -> Option<Shape> {
        let mut shape = Shape { lowest: [0; _], span: [u8::MAX; _], len: measurement.len() };
        shape.lowest.get_mut(..measurement.len())?.copy_from_slice(measurement);
        shape.span[..measurement.len()].fill(0);
        let mut at = 0;
        while let Some(&head) = measurement.get(at) {
            at += 1;
            let len = match head {
                0x60..0x78 => usize::from(head - 0x60),
                0x78 => {
                    at += 1;
                    measurement[at - 1].into()
                }
                0x18..=0x1b | 0x38..=0x3b => 1 << (head & 3),
                _ => 0,
            };
            let (bytes, end) = (&measurement[at..at + len], at + len);
            let mut allow = |from: usize, to: usize, lowest: u8, highest: u8| {
                shape.lowest[from..to].fill(lowest);
                shape.span[from..to].fill(highest - lowest);
            };
            match (head, bytes) {
                (0x60.., _) if bytes.is_ascii() => allow(at, end, 0, 0x7f),
                (0x60.., _) | (_, []) => {}
                (_, [_]) => allow(at, end, 24, u8::MAX),
                // It may be the time, which has a limit.
                (_, &[a, b, c, d, _, _, _, _]) => {
                    Time::from_unix_ms(i64::from_be_bytes([a, b, c, d, 0xff, 0xff, 0xff, 0xff]))?;
                    allow(at + 4, end, 0, u8::MAX);
                }
                // A number is in its shortest form for as long as this byte is not zero.
                _ => {
                    let first = at + bytes.iter().position(|byte| *byte != 0)?;
                    allow(first, first + 1, 1, u8::MAX);
                    allow(first + 1, end, 0, u8::MAX);
                }
            }
            at = end;
        }
        Some(shape)
    }

    #[inline(always)]
    fn fits(&self, bytes: &[u8; SHAPE_BYTES]) -> bool {
        let excess = |at: usize| bytes[at].wrapping_sub(self.lowest[at]).saturating_sub(self.span[at]);
        (0..SHAPE_BYTES).fold(0, |all, at| all | excess(at)) == 0
    }
}

thread_local! {
    /// A shape holds for any run, and the next will most likely have the same ones.
    static LATEST: RefCell<Shapes> = const { RefCell::new(Shapes { shapes: Vec::new(), tries: 0 }) };
}

/// The latest shapes, and how many of them the present run has added.
pub(super) struct Shapes {
    shapes: Vec<Shape>,
    tries: usize,
}

impl Shapes {
    /// Lends them to the scan of one run.
    #[inline]
    pub fn for_run<T>(scan: impl FnOnce(&mut Shapes) -> T) -> T {
        LATEST.with_borrow_mut(|latest| {
            if std::mem::take(&mut latest.tries) > SHAPES_MAX {
                latest.shapes.clear();
            }
            scan(latest)
        })
    }

    /// Steps over the measurements at the start of `bytes` that have a known shape, and says how many they were.
    #[inline]
    pub fn pass(&self, bytes: &mut &[u8]) -> u32 {
        let mut count = 0;
        while self.tries <= SHAPES_MAX
            && let Some(next) = bytes.first_chunk()
            && let Some(shape) = self.shapes.iter().rfind(|shape| shape.fits(next))
        {
            (*bytes, count) = (&bytes[shape.len..], count + 1);
            while bytes.first_chunk().is_some_and(|next| shape.fits(next)) {
                (*bytes, count) = (&bytes[shape.len..], count + 1);
            }
        }
        count
    }

    /// Takes note of a measurement that was skimmed, if enough bytes follow it.
    #[inline]
    pub fn learn(&mut self, measurement: &[u8], following_bytes: usize) {
        if self.tries <= SHAPES_MAX && following_bytes >= MEASUREMENTS_MIN * measurement.len() {
            self.tries += 1;
            self.shapes.extend(Shape::of(measurement));
            self.shapes.drain(..self.shapes.len().saturating_sub(SHAPES_MAX));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cbor::Reader;
    use crate::entry::{Body, Decimal, Entry, Measure, Patch, Verdict, skim};

    /// Each byte by itself takes every value, and then all bytes together take their lowest, their highest or any.
    #[test]
    fn whatever_fits_a_shape_is_one_valid_measurement_of_its_length() {
        let (mut rng, mut shapes) = (fastrand::Rng::with_seed(1), 0);
        let times = [1 << 32, 1_800_000_000_000, 253_370_764_799_999];
        let numbers = [0, 23, 24, 256, 65_535, 65_536, 1 << 24, 1 << 32, i64::MAX, -1, -25, -257, -65_537, i64::MIN];
        for _ in 0..400 {
            let mut text = || rng.choice([None, Some("G"), Some("µm"), Some("a name of twenty-six bytes")]).unwrap();
            let [by, gauge, unit, source] = [(); 4].map(|()| text());
            let mut number = || Decimal::new(rng.choice(numbers).unwrap().into(), 4);
            let (value, lower) = (number(), number().filter(|_| unit.is_none()));
            let verdict = rng.bool().then_some(Verdict::Pass);
            let body =
                Body::Measure(Measure { characteristic: "C1", value, gauge, unit, lower, verdict, ..<_>::default() });
            let at = Time::from_unix_ms(rng.choice(times).unwrap()).unwrap();
            let one = Entry::Patch(Patch { by, source, ..Patch::new(at, body) }).to_cbor();
            let Some(shape) = skim::measurement(&one).and_then(|_| Shape::of(&one)) else { continue };
            let original = std::array::from_fn(|at| one.get(at).copied().unwrap_or(0));
            let check = |bytes: [u8; SHAPE_BYTES]| {
                let mut r = Reader::new(&bytes);
                assert!(matches!(Entry::decode(&mut r), Ok(Entry::Patch(Patch { body: Body::Measure(_), .. }))));
                assert_eq!(r.offset(), shape.len, "{bytes:x?}");
            };
            for (at, byte) in (0..one.len()).flat_map(|at| (0..=255).map(move |byte| (at, byte))) {
                let mut changed = original;
                changed[at] = byte;
                shape.fits(&changed).then(|| check(changed));
            }
            for _ in 0..200 {
                check(std::array::from_fn(|at| {
                    shape.lowest[at] + [0, shape.span[at], rng.u8(..=shape.span[at])][rng.usize(..3)]
                }));
            }
            shapes += u32::from(shape.fits(&original));
        }
        assert!(shapes > 80, "{shapes}");
    }
}
