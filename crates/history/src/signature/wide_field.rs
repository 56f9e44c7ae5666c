//! Eight numbers modulo 2^255 - 19 at once, one in each lane of AVX-512's vectors.
//!
//! A number is five limbs of weight 2^51. The multiplier reads only 52 bits of each, so every operation carries its result,
//! which leaves each limb below 2^51 + 2^15.

use super::field::Tight;
use super::lanes::Lanes;
use std::arch::x86_64::*;
use std::array::from_fn;

const LANES: usize = 8;
const LIMB_MASK: i64 = (1 << 51) - 1;

/// One exists only if the processor has the instructions.
#[derive(Clone, Copy)]
pub(super) struct Wide([__m512i; 5]);

/// Gives functions the instructions that they use. Only a function that has them too can call one without `unsafe`.
macro_rules! with_ifma {
    ($($function:item)*) => {$(#[inline] #[target_feature(enable = "avx512f,avx512dq,avx512ifma")] $function)*};
}

/// For each two limbs. It is written out, so that the columns stay in registers.
macro_rules! each_pair {
    ($i:ident, $j:ident => $body:expr) => {each_pair!($i, $j => $body; 0 1 2 3 4)};
    ($i:ident, $j:ident => $body:expr; $($first:literal)*) => {$(for $j in 0..5 { let $i: usize = $first; $body })*};
}

with_ifma! {
    fn double(columns: &mut [__m512i; 10]) {
        for column in columns {
            *column = _mm512_add_epi64(*column, *column);
        }
    }
}

// SAFETY: each method but `of` has a `Wide`, and so the instructions. Each `transmute` is between types of 320 bytes that
// may have any value.
#[allow(unsafe_code)]
impl Lanes<LANES> for Wide {
    fn is_available() -> bool {
        is_x86_feature_detected!("avx512dq") && is_x86_feature_detected!("avx512ifma")
    }

    fn of(numbers: [Tight; LANES]) -> Wide {
        assert!(Self::is_available());
        let limbs: [[u64; LANES]; 5] = from_fn(|limb| from_fn(|lane| numbers[lane].limbs()[limb]));
        Wide(unsafe { std::mem::transmute::<[[u64; LANES]; 5], [__m512i; 5]>(limbs) })
    }

    fn numbers(&self) -> [Tight; LANES] {
        let limbs = unsafe { std::mem::transmute::<[__m512i; 5], [[u64; LANES]; 5]>(self.0) };
        from_fn(|lane| Tight::from_limbs(from_fn(|limb| limbs[limb][lane])))
    }

    #[inline(always)]
    fn carried(self) -> Wide {
        self
    }

    #[inline(always)]
    fn plus(self, other: &Wide) -> Wide {
        unsafe { self.sum(other) }
    }

    #[inline(always)]
    fn minus(self, other: &Wide) -> Wide {
        unsafe { self.difference(other) }
    }

    #[inline(always)]
    fn times(&self, other: &Wide) -> Wide {
        unsafe { self.product(other) }
    }

    #[inline(always)]
    fn squared(&self) -> Wide {
        unsafe { self.square() }
    }

    #[inline(always)]
    fn picked(sources: [&Wide; LANES]) -> Wide {
        unsafe { Wide::blend(sources) }
    }
}

impl Wide {
    with_ifma! {
        /// Each limb is below 2^61.
        fn carry(limbs: [__m512i; 5]) -> Wide {
            let (mask, mut out) = (_mm512_set1_epi64(LIMB_MASK), limbs);
            let top = _mm512_srli_epi64::<51>(limbs[4]);
            out[0] = _mm512_madd52lo_epu64(_mm512_and_si512(limbs[0], mask), top, _mm512_set1_epi64(19));
            for at in 1..5 {
                out[at] = _mm512_add_epi64(_mm512_and_si512(limbs[at], mask), _mm512_srli_epi64::<51>(limbs[at - 1]));
            }
            Wide(out)
        }

        fn sum(mut self, other: &Wide) -> Wide {
            for at in 0..5 {
                self.0[at] = _mm512_add_epi64(self.0[at], other.0[at]);
            }
            Wide::carry(self.0)
        }

        /// Twice the prime is added first, so that no limb falls below zero.
        fn difference(mut self, other: &Wide) -> Wide {
            for at in 0..5 {
                let prime = if at == 0 { LIMB_MASK - 18 } else { LIMB_MASK };
                self.0[at] = _mm512_sub_epi64(_mm512_add_epi64(self.0[at], _mm512_set1_epi64(2 * prime)), other.0[at]);
            }
            Wide::carry(self.0)
        }

        /// A column stays below 15 times 2^52, and 2^255 is 19.
        fn folded(columns: [__m512i; 10]) -> Wide {
            let mut limbs = [columns[0]; 5];
            for at in 0..5 {
                let high = columns[at + 5];
                let eighteen = _mm512_add_epi64(_mm512_slli_epi64::<4>(high), _mm512_add_epi64(high, high));
                limbs[at] = _mm512_add_epi64(_mm512_add_epi64(columns[at], high), eighteen);
            }
            Wide::carry(limbs)
        }

        /// A product of two limbs comes as its low 52 bits and the rest, which so counts twice in the next column.
        fn product(&self, other: &Wide) -> Wide {
            let (mut columns, a, b) = ([_mm512_setzero_si512(); 10], self.0, other.0);
            each_pair!(i, j => columns[i + j + 1] = _mm512_madd52hi_epu64(columns[i + j + 1], a[i], b[j]));
            double(&mut columns);
            each_pair!(i, j => columns[i + j] = _mm512_madd52lo_epu64(columns[i + j], a[i], b[j]));
            Wide::folded(columns)
        }

        /// Two different limbs are multiplied once, and count twice.
        fn square(&self) -> Wide {
            let (mut columns, a) = ([_mm512_setzero_si512(); 10], self.0);
            each_pair!(i, j => if i < j { columns[i + j + 1] = _mm512_madd52hi_epu64(columns[i + j + 1], a[i], a[j]) });
            double(&mut columns);
            each_pair!(i, j => if i < j { columns[i + j] = _mm512_madd52lo_epu64(columns[i + j], a[i], a[j]) });
            each_pair!(i, j => if i == j { columns[i + j + 1] = _mm512_madd52hi_epu64(columns[i + j + 1], a[i], a[j]) });
            double(&mut columns);
            each_pair!(i, j => if i == j { columns[i + j] = _mm512_madd52lo_epu64(columns[i + j], a[i], a[j]) });
            Wide::folded(columns)
        }

        fn blend(sources: [&Wide; LANES]) -> Wide {
            let mut limbs = sources[0].0;
            for (lane, source) in sources.into_iter().enumerate().skip(1) {
                for (limb, other) in limbs.iter_mut().zip(&source.0) {
                    *limb = _mm512_mask_blend_epi64(1 << lane, *limb, *other);
                }
            }
            Wide(limbs)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    with_ifma! {
        fn compare(a: Wide, b: Wide) {
            let expected = |lane: usize| {
                let (a, b) = (a.numbers()[lane], b.numbers()[lane]);
                [(a + b).carried(), (a - b).carried(), a * b].map(Tight::to_bytes)
            };
            for lane in 0..LANES {
                assert_eq!([a.plus(&b), a.minus(&b), a.times(&b)].map(|it| it.numbers()[lane].to_bytes()), expected(lane));
            }
        }
    }

    #[test]
    #[allow(unsafe_code)]
    fn limbs_at_their_bounds_give_what_the_verified_arithmetic_does() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in (0..2_000).filter(|_| Wide::is_available()) {
            let mut limb = |_| [0, 1, LIMB_MASK as u64, (1 << 51) + (1 << 15) - 1, rng.u64(..1 << 51)][rng.usize(..5)];
            let [a, b] = [(); 2].map(|()| unsafe { std::mem::transmute::<[u64; 40], Wide>(from_fn(&mut limb)) });
            unsafe { compare(a, b) };
        }
    }
}
