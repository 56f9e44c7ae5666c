//! Four numbers modulo 2^255 - 19 at once, one in each lane of AVX2's vectors.
//!
//! A number is ten limbs, of 26 and 25 bits in turn. The multiplier reads 32 bits, which hold 19 times a limb of a sum or a
//! difference of two carried numbers. So only a product carries its result.
#![allow(unsafe_code)]

use super::field::Tight;
use super::lanes::Lanes;
use std::arch::x86_64::*;
use std::array::from_fn;
use std::mem::transmute;

const LIMBS: usize = 10;

/// One exists only if the processor has AVX2.
#[derive(Clone, Copy)]
pub(super) struct Narrow([__m256i; LIMBS]);

/// It is written out, so that each limb's place is a constant.
macro_rules! each_limb {
    ($at:ident => $body:expr) => {each_limb!($at => $body; 0 1 2 3 4 5 6 7 8 9)};
    ($at:ident => $body:expr; $($place:literal)*) => {{$({ let $at: usize = $place; $body })*}};
}

const fn mask(at: usize) -> i64 {
    (1 << (26 - at % 2)) - 1
}

/// Each column is below 2^63.
#[inline]
#[target_feature(enable = "avx2")]
fn carry(columns: &mut [__m256i; LIMBS], at: usize) {
    let own = columns[at];
    let mut high = if at % 2 == 1 { _mm256_srli_epi64::<25>(own) } else { _mm256_srli_epi64::<26>(own) };
    if at == LIMBS - 1 {
        let thrice = _mm256_add_epi64(high, _mm256_add_epi64(high, high));
        high = _mm256_add_epi64(thrice, _mm256_slli_epi64::<4>(high));
    }
    columns[at] = _mm256_and_si256(own, _mm256_set1_epi64x(mask(at)));
    columns[(at + 1) % LIMBS] = _mm256_add_epi64(columns[(at + 1) % LIMBS], high);
}

/// In a square, two different limbs are multiplied once and count twice. So do any two odd limbs, and 2^255 is 19.
#[inline(never)]
#[target_feature(enable = "avx2")]
fn product<const IS_SQUARE: bool>(Narrow(a): &Narrow, Narrow(b): &Narrow) -> Narrow {
    let (mut columns, b) = ([_mm256_setzero_si256(); LIMBS], if IS_SQUARE { a } else { b });
    each_limb!(j => {
        let wrapped = _mm256_mul_epu32(b[j], _mm256_set1_epi64x(19));
        each_limb!(i => if !IS_SQUARE || i <= j {
            let doublings = i32::from(IS_SQUARE && i < j) + i32::from(i % 2 == 1 && j % 2 == 1);
            let left = _mm256_sll_epi32(a[i], _mm_cvtsi32_si128(doublings));
            let term = _mm256_mul_epu32(left, if i + j < LIMBS { b[j] } else { wrapped });
            columns[(i + j) % LIMBS] = _mm256_add_epi64(columns[(i + j) % LIMBS], term);
        })
    });
    // Two chains side by side.
    each_limb!(at => carry(&mut columns, at); 0 4 1 5 2 6 3 7 4 8 9 0);
    Narrow(columns)
}

// SAFETY: each method but `of` has a `Narrow`, and so the instructions. Each `transmute` is between types of one size, whose
// bytes may have any value.
impl Lanes<4> for Narrow {
    fn is_available() -> bool {
        is_x86_feature_detected!("avx2")
    }

    fn of(numbers: [Tight; 4]) -> Narrow {
        assert!(Self::is_available());
        let half = |limb: u64, at: usize| if at % 2 == 1 { limb >> 26 } else { limb & mask(0) as u64 };
        let limbs = from_fn(|at| from_fn(|lane| half(numbers[lane].limbs()[at / 2], at)));
        Narrow(unsafe { transmute::<[[u64; 4]; LIMBS], [__m256i; LIMBS]>(limbs) })
    }

    fn numbers(&self) -> [Tight; 4] {
        let limbs = unsafe { transmute::<[__m256i; LIMBS], [[u64; 4]; LIMBS]>(self.carried().0) };
        from_fn(|lane| Tight::from_limbs(from_fn(|at| limbs[2 * at][lane] + (limbs[2 * at + 1][lane] << 26))))
    }

    #[inline(always)]
    fn carried(mut self) -> Narrow {
        each_limb!(at => unsafe { carry(&mut self.0, at) }; 0 2 4 6 8 1 3 5 7 9);
        self
    }

    #[inline(always)]
    fn plus(mut self, other: &Narrow) -> Narrow {
        each_limb!(at => self.0[at] = unsafe { _mm256_add_epi64(self.0[at], other.0[at]) });
        self
    }

    /// Twice the prime is added first, so that no limb falls below zero.
    #[inline(always)]
    fn minus(mut self, other: &Narrow) -> Narrow {
        each_limb!(at => unsafe {
            let twice_prime = _mm256_set1_epi64x(2 * (mask(at) - if at == 0 { 18 } else { 0 }));
            self.0[at] = _mm256_sub_epi64(_mm256_add_epi64(self.0[at], twice_prime), other.0[at]);
        });
        self
    }

    #[inline(always)]
    fn times(&self, other: &Narrow) -> Narrow {
        unsafe { product::<false>(self, other) }
    }

    #[inline(always)]
    fn squared(&self) -> Narrow {
        unsafe { product::<true>(self, self) }
    }

    #[inline(always)]
    fn picked([a, b, c, d]: [&Narrow; 4]) -> Narrow {
        let mut limbs = a.0;
        each_limb!(at => limbs[at] = unsafe {
            let (low, high) = (_mm256_blend_epi32::<0x0c>(a.0[at], b.0[at]), _mm256_blend_epi32::<0xc0>(c.0[at], d.0[at]));
            _mm256_blend_epi32::<0xf0>(low, high)
        });
        Narrow(limbs)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sums_and_differences_of_limbs_at_their_bounds_multiply_as_in_the_verified_arithmetic() {
        let mut rng = fastrand::Rng::with_seed(1);
        for round in (0..2_000).filter(|_| Narrow::is_available()) {
            let mut limb = |at, choices| {
                let most = mask(at / 4) as u64;
                [most + (1 << 18), 0, most, rng.u64(..most)][rng.usize(choices)]
            };
            let [a, b] = if round == 0 { [0..1, 1..2] } else { [0..4, 0..4] }
                .map(|choices| unsafe { transmute::<[u64; 40], Narrow>(from_fn(|at| limb(at, choices.clone()))) });
            let (sum, difference) = (a.plus(&b), a.minus(&b));
            let made = [sum.times(&difference), difference.squared(), difference.times(&difference)];
            for (lane, (a, b)) in a.numbers().into_iter().zip(b.numbers()).enumerate() {
                let expected = [(a + b) * (a - b), (a - b) * (a - b), (a - b) * (a - b)];
                assert_eq!(made.map(|it| it.numbers()[lane].to_bytes()), expected.map(Tight::to_bytes));
            }
        }
    }
}
