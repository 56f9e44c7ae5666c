//! The engines for AVX-512, AVX2 and the SHA instructions. They name their instructions, since whether the compiler makes vectors of plain loops
//! depends on its version and its options.
#![allow(unsafe_code)]

use super::{Block, Engine, LANES, root_fractions};
use std::arch::x86_64::*;
use std::array::from_fn;
use std::mem::transmute;

/// One word of each lane.
type Words = [u32; LANES];

const ROUND_CONSTANTS: [u32; 64] = root_fractions(3);

/// Takes a block into `state`, as in FIPS 180-4, 6.2.2. `w` starts as its words, and then has the schedule's last sixteen.
macro_rules! compress {
    ($state:expr, $w:ident, $splat:ident, $add:ident, $xor:ident, $and:ident, $shift:ident, $rotate:ident) => {
        let mut v = $state;
        macro_rules! round {
            ($t:expr) => {
                let t: usize = $t;
                if t >= 16 {
                    let (x, y) = ($w[(t + 1) % 16], $w[(t + 14) % 16]);
                    let s0 = $xor($xor($rotate!(x, 7), $rotate!(x, 18)), $shift(x, 3));
                    let s1 = $xor($xor($rotate!(y, 17), $rotate!(y, 19)), $shift(y, 10));
                    $w[t % 16] = $add($add($w[t % 16], s0), $add($w[(t + 9) % 16], s1));
                }
                let [a, b, c, d, e, f, g, h] = v;
                let s1 = $xor($xor($rotate!(e, 6), $rotate!(e, 11)), $rotate!(e, 25));
                let s0 = $xor($xor($rotate!(a, 2), $rotate!(a, 13)), $rotate!(a, 22));
                let (choice, majority) = ($xor($and($xor(f, g), e), g), $xor($and($xor(b, c), a), $and(b, c)));
                let t1 = $add($add(h, $add($w[t % 16], $splat(ROUND_CONSTANTS[t] as i32))), $add(choice, s1));
                v = [$add(t1, $add(s0, majority)), a, b, c, $add(d, t1), e, f, g];
            };
        }
        compress!(@eights round: 0 8 16 24 32 40 48 56);
        for (word, last) in $state.iter_mut().zip(v) {
            *word = $add(*word, last);
        }
    };
    (@eights $round:ident: $($first:literal)*) => {$(compress!(@eight $round $first: 0 1 2 3 4 5 6 7);)*};
    (@eight $round:ident $first:literal: $($step:literal)*) => {$($round!($first + $step);)*};
}

// SAFETY: each `transmute` in this file is between types of one size, whose bytes may have any value.

#[target_feature(enable = "avx512f,avx512bw")]
fn wide(state: &mut [Words; 8], lanes: &[&[Block]; LANES], count: usize) {
    macro_rules! rotate {
        ($words:expr, $bits:literal) => {
            _mm512_ror_epi32($words, $bits)
        };
    }
    let vector = |words: Words| unsafe { transmute::<Words, __m512i>(words) };
    let big_endian = vector(from_fn(|word| 0x0001_0203 + 0x0404_0404 * (word as u32 % 4)));
    let half = |first: usize| vector(from_fn(|word| (first + word / 2 + word % 2 * LANES) as u32));
    let (halves, mut vectors) = ([half(0), half(8)], unsafe { transmute::<[Words; 8], [__m512i; 8]>(*state) });
    for block in 0..count {
        let mut w = [big_endian; LANES];
        for (row, blocks) in w.iter_mut().zip(lanes) {
            *row = _mm512_shuffle_epi8(unsafe { transmute::<Block, __m512i>(blocks[block]) }, big_endian);
        }
        // Interleaving the two halves of the rows four times turns them into columns.
        for _ in 0..4 {
            let old = w;
            for (index, row) in w.iter_mut().enumerate() {
                *row = _mm512_permutex2var_epi32(old[index / 2], halves[index % 2], old[index / 2 + LANES / 2]);
            }
        }
        compress!(
            vectors,
            w,
            _mm512_set1_epi32,
            _mm512_add_epi32,
            _mm512_xor_si512,
            _mm512_and_si512,
            _mm512_srli_epi32,
            rotate
        );
    }
    *state = unsafe { transmute::<[__m512i; 8], [Words; 8]>(vectors) };
}

/// It takes eight lanes at a time.
#[target_feature(enable = "avx2")]
fn narrow(state: &mut [Words; 8], lanes: &[&[Block]; LANES], count: usize) {
    macro_rules! rotate {
        ($words:expr, $bits:literal) => {
            _mm256_or_si256(_mm256_srli_epi32($words, $bits), _mm256_slli_epi32($words, 32 - $bits))
        };
    }
    let mut halves = unsafe { transmute::<[Words; 8], [[__m256i; 2]; 8]>(*state) };
    for (half, lanes) in lanes.as_chunks::<8>().0.iter().enumerate() {
        let mut vectors: [__m256i; 8] = from_fn(|word| halves[word][half]);
        for block in 0..count {
            let mut columns = [[0; 8]; 16];
            for (lane, blocks) in lanes.iter().enumerate() {
                for (column, bytes) in columns.iter_mut().zip(blocks[block].as_chunks().0) {
                    column[lane] = u32::from_be_bytes(*bytes);
                }
            }
            let mut w = unsafe { transmute::<[[u32; 8]; 16], [__m256i; 16]>(columns) };
            compress!(
                vectors,
                w,
                _mm256_set1_epi32,
                _mm256_add_epi32,
                _mm256_xor_si256,
                _mm256_and_si256,
                _mm256_srli_epi32,
                rotate
            );
        }
        halves.iter_mut().zip(vectors).for_each(|(both, vector)| both[half] = vector);
    }
    *state = unsafe { transmute::<[[__m256i; 2]; 8], [Words; 8]>(halves) };
}

/// Each of the SHA instructions waits for the one before, and the other lane's fill that time.
#[target_feature(enable = "sha,sse4.1")]
fn pair(state: &mut [[u32; 2]; 8], lanes: &[&[Block]; 2], count: usize) {
    // The instructions keep the state's words in these two vectors, the lowest first.
    const PLACES: [[usize; 4]; 2] = [[5, 4, 1, 0], [7, 6, 3, 2]];
    let vector = |words: [u32; 4]| unsafe { transmute::<[u32; 4], __m128i>(words) };
    let big_endian = vector([0x0001_0203, 0x0405_0607, 0x0809_0a0b, 0x0c0d_0e0f]);
    let mut vectors = [[big_endian; 2]; 2];
    for (lane, halves) in vectors.iter_mut().enumerate() {
        for (half, [a, b, c, d]) in halves.iter_mut().zip(PLACES) {
            *half = vector([state[a][lane], state[b][lane], state[c][lane], state[d][lane]]);
        }
    }
    for blocks in lanes[0][..count].iter().zip(&lanes[1][..count]) {
        let mut w = unsafe { transmute::<[Block; 2], [[__m128i; 4]; 2]>([*blocks.0, *blocks.1]) };
        let mut v = vectors;
        macro_rules! four_rounds {
            ($t:expr) => {
                four_rounds!($t, 0);
                four_rounds!($t, 1);
            };
            ($t:expr, $lane:literal) => {
                let (t, w, [abef, cdgh]): (usize, _, _) = ($t, &mut w[$lane], &mut v[$lane]);
                w[t % 4] = if t < 4 {
                    _mm_shuffle_epi8(w[t % 4], big_endian)
                } else {
                    let (early, last) = (_mm_sha256msg1_epu32(w[t % 4], w[(t + 1) % 4]), w[(t + 3) % 4]);
                    _mm_sha256msg2_epu32(_mm_add_epi32(early, _mm_alignr_epi8(last, w[(t + 2) % 4], 4)), last)
                };
                let sums = _mm_add_epi32(w[t % 4], vector(ROUND_CONSTANTS.as_chunks().0[t]));
                *cdgh = _mm_sha256rnds2_epu32(*cdgh, *abef, sums);
                *abef = _mm_sha256rnds2_epu32(*abef, *cdgh, _mm_shuffle_epi32(sums, 0x0e));
            };
        }
        compress!(@eights four_rounds: 0 8);
        for (half, last) in vectors.as_flattened_mut().iter_mut().zip(v.as_flattened()) {
            *half = _mm_add_epi32(*half, *last);
        }
    }
    for (lane, halves) in unsafe { transmute::<[[__m128i; 2]; 2], [[u32; 8]; 2]>(vectors) }.iter().enumerate() {
        halves.iter().zip(PLACES.as_flattened()).for_each(|(word, place)| state[*place][lane] = *word);
    }
}

pub(super) fn pair_engine() -> Option<Engine<2>> {
    // SAFETY: it is given out only if the processor has the instructions that it was built with.
    let engine = Engine(|state, lanes, count| unsafe { pair(state, lanes, count) }, 2);
    (is_x86_feature_detected!("sha") && is_x86_feature_detected!("sse4.1")).then_some(engine)
}

/// Those that this processor can run, the quickest first. `has_sha` says whether they compete with SHA instructions.
pub(super) fn engines(has_sha: bool) -> impl Iterator<Item = Engine> {
    let has_wide = is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512bw");
    // SAFETY: each is given out only if the processor has the instructions that it was built with.
    let wide = Engine(|state, lanes, count| unsafe { wide(state, lanes, count) }, if has_sha { 8 } else { 2 });
    let narrow = Engine(|state, lanes, count| unsafe { narrow(state, lanes, count) }, 5);
    // The SHA instructions are quicker than AVX2 even when all its lanes are in use.
    has_wide.then_some(wide).into_iter().chain((is_x86_feature_detected!("avx2") && !has_sha).then_some(narrow))
}
