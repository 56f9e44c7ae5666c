//! Multiplying a fixed point of the curve by additions alone, from a table of its multiples. Time depends on the
//! numbers, so this is only for checking signatures.

use super::field::{Loose, Tight};
use curve25519_dalek::{EdwardsPoint, Scalar};
use std::iter::successors;

/// A scalar is below 2^253, and its signed digits may carry one bit further.
const SCALAR_BITS: usize = 254;

/// In the extended coordinates of RFC 8032, section 5.1.4.
#[derive(Clone, Copy)]
pub(super) struct Point {
    pub x: Tight,
    pub y: Tight,
    pub z: Tight,
    pub t: Tight,
}

/// A point with z = 1, in the form that an addition needs. It fills two lines of the processor's cache.
#[derive(Clone, Copy)]
#[repr(align(128))]
struct Addend {
    sum: Loose,
    difference: Loose,
    /// Of 2, the curve's constant, x and y.
    product: Loose,
}

impl Point {
    pub const NEUTRAL: Point = Point { x: Tight::ZERO, y: Tight::ONE, z: Tight::ONE, t: Tight::ZERO };

    /// The library does not show a point's coordinates, so x is worked out again from its encoding.
    fn of(point: EdwardsPoint, d: Tight) -> Point {
        let bytes = point.compress().0;
        let y = Tight::from_bytes(bytes);
        let square = (y * y - Tight::ONE) * (d * y * y + Tight::ONE).carried().inverse();
        let x = square.root().expect("the point is on the curve");
        let x = if x.is_odd() == (bytes[31] >= 0x80) { x } else { x.negated() };
        Point { x, y, z: Tight::ONE, t: x * y }
    }

    /// The formula holds for every pair of points, also equal ones and those of small order.
    #[inline(always)]
    fn plus(&self, other: &Addend, is_negated: bool) -> Point {
        let (sum, difference) = (&other.sum, &other.difference);
        let (sum, difference) = std::hint::select_unpredictable(is_negated, (difference, sum), (sum, difference));
        let (a, b, c) = ((self.y - self.x) * *difference, (self.y + self.x) * *sum, self.t * other.product);
        let d = (self.z + self.z).carried();
        let (e, h, sides) = (b - a, b + a, [d - c, d + c]);
        let (f, g) = (sides[usize::from(is_negated)], sides[usize::from(!is_negated)]);
        Point { x: e * f, y: g * h, z: f * g, t: e * h }
    }

    fn affine(points: &[Point]) -> impl Iterator<Item = (Tight, Tight)> {
        let inverses = Tight::inverses(points.iter().map(|point| point.z));
        points.iter().zip(inverses).map(|(point, inverse)| (point.x * inverse, point.y * inverse))
    }

    /// The one encoding of each. An inversion is as dear as a third of a signature, so they share one.
    pub fn encode_all(points: &[Point]) -> impl Iterator<Item = [u8; 32]> {
        Point::affine(points).map(|(x, y)| {
            let mut bytes = y.to_bytes();
            bytes[31] |= u8::from(x.is_odd()) << 7;
            bytes
        })
    }
}

/// For each digit's place, a point times that place's weight times each digit from 1 to half the radix.
pub(super) struct Multiples {
    digit_bits: usize,
    addends: Vec<Addend>,
}

/// The multiples that add up to one product, each with whether it is to be negated.
#[derive(Default)]
pub(super) struct Terms<'a>(Vec<(&'a Addend, bool)>);

impl Multiples {
    pub fn new(point: EdwardsPoint, digit_bits: usize) -> Multiples {
        let d = Tight::curve_constant();
        let addend =
            |(x, y): (Tight, Tight)| Addend { sum: y + x, difference: y - x, product: ((d + d) * x * y).into() };
        let (places, half) = (SCALAR_BITS.div_ceil(digit_bits), 1 << (digit_bits - 1));
        let (mut addends, mut unit) = (Vec::with_capacity(places * half), Point::of(point, d));
        for _ in 0..places {
            let step = Point::affine(&[unit]).map(addend).next().expect("one point was given");
            let row: Vec<_> = successors(Some(unit), |multiple| Some(multiple.plus(&step, false))).take(half).collect();
            addends.extend(Point::affine(&row).map(addend));
            unit = row[half - 1].plus(&addends[addends.len() - 1], false);
        }
        Multiples { digit_bits, addends }
    }
}

impl<'a> Terms<'a> {
    /// Adds the terms of `scalar` times the table's point.
    pub fn push(&mut self, table: &'a Multiples, scalar: &Scalar) {
        let (radix, mut carry) = (1 << table.digit_bits, 0);
        let byte = |index: usize| usize::from(scalar.as_bytes().get(index).copied().unwrap_or(0));
        for (place, multiples) in table.addends.chunks(radix / 2).enumerate() {
            let bit = place * table.digit_bits;
            let digit = ((byte(bit / 8) | byte(bit / 8 + 1) << 8) >> (bit % 8) & (radix - 1)) + carry;
            carry = usize::from(digit > radix / 2);
            let index = digit.min(radix - digit).checked_sub(1);
            self.0.extend(index.map(|index| (&multiples[index], carry == 1)));
        }
        assert_eq!(carry, 0, "the places reach past any scalar");
    }

    /// Takes them all out, and adds them up.
    pub fn sum(&mut self) -> Point {
        // This loop has no branch, so its cache misses overlap.
        std::hint::black_box(self.0.iter().fold(0, |all, (term, _)| all ^ term.sum.touch() ^ term.product.touch()));
        self.0.drain(..).fold(Point::NEUTRAL, |sum, (term, is_negated)| sum.plus(term, is_negated))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use curve25519_dalek::constants::EIGHT_TORSION;

    #[test]
    fn the_terms_add_up_to_the_product_that_the_library_gives() {
        let mut rng = fastrand::Rng::with_seed(1);
        let mut scalar = || Scalar::from_bytes_mod_order_wide(&std::array::from_fn(|_| rng.u8(..)));
        let repeated = (0..=255).map(|byte| std::array::from_fn(|index| if index < 31 { byte } else { byte % 16 }));
        let mut scalars: Vec<_> = repeated.map(Scalar::from_bytes_mod_order).chain([-Scalar::ONE]).collect();
        scalars.extend((0..100).map(|_| scalar()));
        for (twist, digit_bits) in EIGHT_TORSION.into_iter().zip(2..) {
            let point = EdwardsPoint::mul_base(&scalar()) + twist;
            let (table, mut terms) = (Multiples::new(point, digit_bits), Terms::default());
            let mut product = |scalar| {
                terms.push(&table, scalar);
                terms.sum()
            };
            let products: Vec<_> = scalars.iter().map(&mut product).collect();
            assert!(Point::encode_all(&products).eq(scalars.iter().map(|scalar| (point * scalar).compress().0)));
        }
    }
}
