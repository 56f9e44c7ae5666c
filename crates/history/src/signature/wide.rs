//! Eight signatures at once, by any keys, one in each lane of the processor's vectors.
//!
//! This is no batch check. Each lane works out the very point that the library would, and no lane affects another.

use super::Claim;
use super::field::Tight;
use super::table::Point;
use super::wide_field::{LANES, Wide, with_ifma};
use curve25519_dalek::Scalar;
use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;
use std::arch::x86_64::*;
use std::array::from_fn;
use std::sync::{LazyLock, OnceLock};

/// A scalar has this many digits, each from -8 to 7.
const DIGITS: usize = 64;

static D: LazyLock<Tight> = LazyLock::new(Tight::curve_constant);
static ROOT_OF_MINUS_ONE: LazyLock<Tight> = LazyLock::new(Tight::root_of_minus_one);
static BASE: OnceLock<Multiples> = OnceLock::new();

/// Points as a sum or a doubling leaves them: x is e/g, and y is h/f (RFC 8032, section 5.1.4).
#[derive(Clone, Copy)]
struct Points {
    e: Wide,
    f: Wide,
    g: Wide,
    h: Wide,
}

/// Points in the form that an addition needs.
#[derive(Clone, Copy)]
struct Addends {
    sum: Wide,
    difference: Wide,
    /// Of 2, the curve's constant and t.
    product: Wide,
    twice_z: Wide,
}

/// Points times 0 to 8.
struct Multiples([Addends; 9]);

pub(super) fn is_available() -> bool {
    is_x86_feature_detected!("avx512dq") && is_x86_feature_detected!("avx512ifma")
}

/// For each of up to eight claims, the point that its R must encode. None for a key that is left to the library.
#[allow(unsafe_code)]
pub(super) fn commitments(claims: &[Claim<'_>]) -> impl Iterator<Item = Option<Point>> + use<> {
    assert!(is_available());
    // SAFETY: the processor has the instructions.
    unsafe { commit(from_fn(|lane| &claims[lane % claims.len()])) }.into_iter().take(claims.len())
}

/// By place, the digit of each scalar times `sign`.
fn digits(scalars: [&Scalar; LANES], sign: i8) -> [[i8; LANES]; DIGITS] {
    let mut carries = [0; LANES];
    // A scalar is below 2^253, so the last digit carries nothing.
    from_fn(|place| {
        from_fn(|lane| {
            let digit = (scalars[lane].as_bytes()[place / 2] >> (place % 2 * 4) & 15) as i8 + carries[lane];
            carries[lane] = i8::from(digit >= 8);
            sign * (digit - 16 * carries[lane])
        })
    })
}

/// The x of a key, given a root of u/v or of its negation. The verified arithmetic shows that the point is on the curve.
fn checked_x(key: &[u8; 32], y: Tight, [u, v, root]: [Tight; 3]) -> Option<Tight> {
    let (bytes, is_odd) = (y.to_bytes(), key[31] >= 0x80);
    // Every y of a point of small order is in that list with an even x.
    (bytes[..31] == key[..31] && !super::SMALL_ORDER.contains(&bytes)).then_some(())?;
    let x = [root, root * *ROOT_OF_MINUS_ONE].into_iter().find(|x| (v * *x * *x).to_bytes() == u.to_bytes())?;
    Some(if x.is_odd() == is_odd { x } else { x.negated() })
}

with_ifma! {
    fn commit(claims: [&Claim<'_>; LANES]) -> [Option<Point>; LANES] {
        let base = BASE.get_or_init(|| Multiples::new(decode([ED25519_BASEPOINT_COMPRESSED.as_bytes(); LANES]).0));
        let (keys, are_sound) = decode(claims.map(|claim| claim.key));
        let (keys, mut sum) = (Multiples::new(keys), Points::neutral());
        let (s, k) = (digits(claims.map(|claim| &claim.s), 1), digits(claims.map(|claim| &claim.k), -1));
        for place in (0..DIGITS).rev() {
            for _ in 0..4 {
                sum = sum.doubled();
            }
            for (multiples, digits) in [(base, s[place]), (&keys, k[place])] {
                sum = sum.plus(&multiples.times(digits));
            }
        }
        let [x, y, z, t] = sum.extended().map(Wide::numbers);
        from_fn(|lane| are_sound[lane].then(|| Point { x: x[lane], y: y[lane], z: z[lane], t: t[lane] }))
    }

    /// As in section 5.1.3 of RFC 8032. Also says which are the one encoding of a point that has no small order.
    fn decode(keys: [&[u8; 32]; LANES]) -> (Points, [bool; LANES]) {
        let ys = keys.map(|key| Tight::from_bytes(*key));
        let (y, one) = (Wide::of(ys), Wide::of([Tight::ONE; LANES]));
        let (u, v) = (y.squared().minus(one), y.squared().times(Wide::of([*D; LANES])).plus(one));
        let product = u.times(v);
        let root = u.times(product.to_ones(250).squared().squared().times(product));
        let numbers = [u, v, root].map(Wide::numbers);
        let xs: [_; LANES] = from_fn(|lane| checked_x(keys[lane], ys[lane], from_fn(|at| numbers[at][lane])));
        (Points { e: Wide::of(xs.map(|x| x.unwrap_or(Tight::ZERO))), f: one, g: one, h: y }, xs.map(|x| x.is_some()))
    }
}

impl Points {
    fn neutral() -> Points {
        let one = Wide::of([Tight::ONE; LANES]);
        Points { e: Wide::of([Tight::ZERO; LANES]), f: one, g: one, h: one }
    }

    with_ifma! {
        /// Their x, y, z and t.
        fn extended(&self) -> [Wide; 4] {
            let Points { e, f, g, h } = *self;
            [e.times(f), g.times(h), f.times(g), e.times(h)]
        }

        fn doubled(&self) -> Points {
            let Points { e, f, g, h } = *self;
            let (x, y, z) = (e.times(f), g.times(h), f.times(g));
            let (a, b, c) = (x.squared(), y.squared(), z.squared());
            let (h, g) = (a.plus(b), a.minus(b));
            Points { e: h.minus(x.plus(y).squared()), f: g.plus_twice(c), g, h }
        }

        fn plus(&self, other: &Addends) -> Points {
            let [x, y, z, t] = self.extended();
            let (a, b) = (y.minus(x).times(other.difference), y.plus(x).times(other.sum));
            let (c, d) = (t.times(other.product), z.times(other.twice_z));
            Points { e: b.minus(a), f: d.minus(c), g: d.plus(c), h: b.plus(a) }
        }

        fn addends(&self, twice_d: Wide) -> Addends {
            let [x, y, z, t] = self.extended();
            Addends { sum: y.plus(x), difference: y.minus(x), product: t.times(twice_d), twice_z: z.plus(z) }
        }
    }
}

impl Multiples {
    with_ifma! {
        fn new(mut points: Points) -> Multiples {
            let twice_d = Wide::of([(*D + *D).carried(); LANES]);
            let mut multiples = [points.addends(twice_d); 9];
            multiples[0] = Points::neutral().addends(twice_d);
            for times in 2..9 {
                points = points.plus(&multiples[1]);
                multiples[times] = points.addends(twice_d);
            }
            Multiples(multiples)
        }

        /// Each lane's point times that lane's digit.
        fn times(&self, digits: [i8; LANES]) -> Addends {
            let Addends { mut sum, mut difference, mut product, mut twice_z } = self.0[0];
            let digits = _mm512_cvtepi8_epi64(_mm_cvtsi64_si128(i64::from_le_bytes(digits.map(i8::cast_unsigned))));
            for times in 1..9 {
                let lanes = _mm512_cmpeq_epi64_mask(_mm512_abs_epi64(digits), _mm512_set1_epi64(times));
                let other = &self.0[times as usize];
                (sum, difference) = (sum.or_where(lanes, &other.sum), difference.or_where(lanes, &other.difference));
                (product, twice_z) = (product.or_where(lanes, &other.product), twice_z.or_where(lanes, &other.twice_z));
            }
            let (negative, zero) = (_mm512_cmplt_epi64_mask(digits, _mm512_setzero_si512()), self.0[0].product);
            Addends {
                sum: sum.or_where(negative, &difference),
                difference: difference.or_where(negative, &sum),
                product: product.or_where(negative, &zero.minus(product)),
                twice_z,
            }
        }
    }
}
