//! Several signatures at once, by any keys, one in each lane of the processor's vectors.
//!
//! This is no batch check. Each lane works out the very point that the library would, and no lane affects another.
//! All of the work is inlined into one function for each kind of vector, which has that kind's instructions.

use super::Claim;
use super::field::Tight;
use super::narrow_field::Narrow;
use super::table::Point;
use super::wide_field::Wide;
use curve25519_dalek::Scalar;
use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;
use std::array::from_fn;
use std::sync::{LazyLock, OnceLock};

/// A scalar has this many digits, each from -8 to 7. Those for the base point are taken two at a time.
const DIGITS: usize = 64;
const DIGIT_MAX: usize = 8;
const TWO_DIGITS_MAX: usize = 17 * DIGIT_MAX;
/// Fewer signatures than this are quicker one by one.
const LANES_MIN: usize = 3;

static D: LazyLock<Tight> = LazyLock::new(Tight::curve_constant);
static ROOT_OF_MINUS_ONE: LazyLock<Tight> = LazyLock::new(Tight::root_of_minus_one);

/// `N` numbers modulo 2^255 - 19. A sum or a difference may be multiplied as it is. It must be carried before it is subtracted,
/// and also after up to two more are added to it or subtracted.
pub(super) trait Lanes<const N: usize>: Copy {
    fn is_available() -> bool;
    fn of(numbers: [Tight; N]) -> Self;
    fn numbers(&self) -> [Tight; N];
    fn carried(self) -> Self;
    fn plus(self, other: &Self) -> Self;
    fn minus(self, other: &Self) -> Self;
    fn times(&self, other: &Self) -> Self;
    fn squared(&self) -> Self;
    /// Each lane is taken from the one in its place.
    fn picked(sources: [&Self; N]) -> Self;
}

/// Points as a sum or a doubling leaves them: x is e/g, and y is h/f (RFC 8032, section 5.1.4).
#[derive(Clone, Copy)]
struct Points<L, const N: usize> {
    e: L,
    f: L,
    g: L,
    h: L,
}

/// Points in the form that an addition needs.
struct Addends<L> {
    sum: L,
    difference: L,
    /// Of 2, the curve's constant and t, and then its negation.
    products: [L; 2],
    twice_z: L,
}

/// Adds the point that R must encode for each of the first claims, or none if its key is left to the library. Returns the others.
pub(super) type Engine = for<'a> fn(&'a [Claim<'a>], &mut Vec<Option<Point>>) -> &'a [Claim<'a>];

macro_rules! engine {
    ($lanes:ty, $features:literal) => {{
        #[target_feature(enable = $features)]
        fn run<'a>(claims: &'a [Claim<'a>], points: &mut Vec<Option<Point>>) -> &'a [Claim<'a>] {
            static BASE: OnceLock<Vec<Addends<$lanes>>> = OnceLock::new();
            commit_all(&BASE, claims, points)
        }
        // SAFETY: it is given out only if the processor has the instructions.
        #[allow(unsafe_code)]
        let engine: Engine = |claims, points| unsafe { run(claims, points) };
        <$lanes>::is_available().then_some(engine)
    }};
}

/// Eight at a time, which is quicker than tables.
pub(super) fn wide() -> Option<Engine> {
    engine!(Wide, "avx512f,avx512dq,avx512ifma")
}

/// Four at a time, which is slower than tables.
pub(super) fn narrow() -> Option<Engine> {
    engine!(Narrow, "avx2")
}

#[inline(always)]
fn commit_all<'a, L: Lanes<N>, const N: usize>(
    base: &OnceLock<Vec<Addends<L>>>,
    mut rest: &'a [Claim<'a>],
    points: &mut Vec<Option<Point>>,
) -> &'a [Claim<'a>] {
    while rest.len() >= LANES_MIN {
        if base.get().is_none() {
            let _ = base.set(Points::decode([ED25519_BASEPOINT_COMPRESSED.as_bytes(); N]).0.multiples(TWO_DIGITS_MAX));
        }
        let (base, used) = (base.get().expect("it was just set"), rest.len().min(N));
        let claims: [_; N] = from_fn(|lane| &rest[lane % used]);
        let (keys, are_sound) = Points::decode(claims.map(|claim| claim.key));
        let (keys, mut sum) = (keys.multiples(DIGIT_MAX), Points::<L, N>::neutral());
        let (s, k) = (digits(claims.map(|claim| &claim.s), 1), digits(claims.map(|claim| &claim.k), -1));
        for place in (0..DIGITS).rev() {
            sum.add(&keys, k[place]);
            if place % 2 == 0 {
                sum.add(base, from_fn(|lane| s[place][lane] + 16 * s[place + 1][lane]));
            }
            for _ in 0..4 * place.min(1) {
                sum.double();
            }
        }
        let [x, y, z, t] = sum.extended().map(|it| it.numbers());
        let point = |lane: usize| are_sound[lane].then(|| Point { x: x[lane], y: y[lane], z: z[lane], t: t[lane] });
        points.extend((0..used).map(point));
        rest = &rest[used..];
    }
    rest
}

/// By place, the digit of each scalar times `sign`.
fn digits<const N: usize>(scalars: [&Scalar; N], sign: i16) -> [[i16; N]; DIGITS] {
    let mut digits = [[0; N]; DIGITS];
    for (lane, scalar) in scalars.into_iter().enumerate() {
        // A scalar is below 2^253, so the last digit carries nothing.
        let mut carry = 0;
        for (place, digits) in digits.iter_mut().enumerate() {
            let digit = i16::from(scalar.as_bytes()[place / 2] >> (place % 2 * 4) & 15) + carry;
            carry = i16::from(digit >= 8);
            digits[lane] = sign * (digit - 16 * carry);
        }
    }
    digits
}

/// The x of a key, given a root of u/v or of its negation. The verified arithmetic shows that the point is on the curve.
fn checked_x(key: &[u8; 32], y: Tight, [u, v, root]: [Tight; 3]) -> Option<Tight> {
    let (bytes, is_odd) = (y.to_bytes(), key[31] >= 0x80);
    // Every y of a point of small order is in that list with an even x.
    (bytes[..31] == key[..31] && !super::SMALL_ORDER.contains(&bytes)).then_some(())?;
    let x = [root, root * *ROOT_OF_MINUS_ONE].into_iter().find(|x| (v * *x * *x).to_bytes() == u.to_bytes())?;
    Some(if x.is_odd() == is_odd { x } else { x.negated() })
}

/// To the power of 2^250 - 1. Each bit of 250 doubles the count of ones, and perhaps adds one.
#[inline(always)]
fn to_250_ones<L: Lanes<N>, const N: usize>(number: &L) -> L {
    let mut power = *number;
    for bit in (0..7).rev() {
        let mut shifted = power;
        for _ in 0..250 >> (bit + 1) {
            shifted = shifted.squared();
        }
        power = shifted.times(&power);
        if 250 >> bit & 1 == 1 {
            power = power.squared().times(number);
        }
    }
    power
}

impl<L: Lanes<N>, const N: usize> Points<L, N> {
    fn neutral() -> Self {
        let one = L::of([Tight::ONE; N]);
        Points { e: L::of([Tight::ZERO; N]), f: one, g: one, h: one }
    }

    /// As in section 5.1.3 of RFC 8032. Also says which are the one encoding of a point that has no small order.
    #[inline(always)]
    fn decode(keys: [&[u8; 32]; N]) -> (Self, [bool; N]) {
        let ys = keys.map(|key| Tight::from_bytes(*key));
        let (y, one) = (L::of(ys), L::of([Tight::ONE; N]));
        let (u, v) = (y.squared().minus(&one), y.squared().times(&L::of([*D; N])).plus(&one));
        let product = u.times(&v);
        let root = u.times(&to_250_ones(&product).squared().squared().times(&product));
        let numbers = [u, v, root].map(|it| it.numbers());
        let xs: [_; N] = from_fn(|lane| checked_x(keys[lane], ys[lane], from_fn(|at| numbers[at][lane])));
        (Points { e: L::of(xs.map(|x| x.unwrap_or(Tight::ZERO))), f: one, g: one, h: y }, xs.map(|x| x.is_some()))
    }

    /// Their x, y, z and t.
    #[inline(always)]
    fn extended(&self) -> [L; 4] {
        let Points { e, f, g, h } = self;
        [e.times(f), g.times(h), f.times(g), e.times(h)]
    }

    #[inline(always)]
    fn double(&mut self) {
        let Points { e, f, g, h } = &*self;
        let (x, y, z) = (e.times(f), g.times(h), f.times(g));
        let (a, b, c, both) = (x.squared(), y.squared(), z.squared(), x.plus(&y).squared());
        let (h, g) = (a.plus(&b), a.minus(&b));
        *self = Points { e: h.minus(&both).carried(), f: g.plus(&c.plus(&c)).carried(), g, h };
    }

    /// Adds to each lane that lane's point times its digit.
    #[inline(always)]
    fn add(&mut self, multiples: &[Addends<L>], digits: [i16; N]) {
        let [mut sums, mut differences, mut products, mut twice_zs] = [[&multiples[0].sum; N]; 4];
        for (lane, digit) in digits.into_iter().enumerate() {
            let (other, sign) = (&multiples[usize::from(digit.unsigned_abs())], usize::from(digit < 0));
            let both = [&other.sum, &other.difference];
            (sums[lane], differences[lane]) = (both[sign], both[1 - sign]);
            (products[lane], twice_zs[lane]) = (&other.products[sign], &other.twice_z);
        }
        let Points { e, f, g, h } = &*self;
        let (x, y, z, t) = (e.times(f), g.times(h), f.times(g), e.times(h));
        let (a, b) = (y.minus(&x).times(&L::picked(differences)), y.plus(&x).times(&L::picked(sums)));
        let (c, d) = (t.times(&L::picked(products)), z.times(&L::picked(twice_zs)));
        *self = Points { e: b.minus(&a), f: d.minus(&c), g: d.plus(&c), h: b.plus(&a) };
    }

    /// Themselves times 0 to `greatest`.
    #[inline(always)]
    fn multiples(self, greatest: usize) -> Vec<Addends<L>> {
        let (twice_d, zero) = (L::of([(*D + *D).carried(); N]), L::of([Tight::ZERO; N]));
        let (mut multiples, mut points) = (Vec::with_capacity(greatest + 1), Self::neutral());
        for times in 0..=greatest {
            match times {
                0 => {}
                1 => points = self,
                _ => points.add(&multiples, [1; N]),
            }
            let [x, y, z, t] = points.extended();
            let product = t.times(&twice_d);
            let products = [product, zero.minus(&product)];
            multiples.push(Addends { sum: y.plus(&x), difference: y.minus(&x), products, twice_z: z.plus(&z) });
        }
        multiples
    }
}
