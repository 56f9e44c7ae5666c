//! SHA-256 of many messages at once, one in each lane of the processor's vectors.
//!
//! One hash is a chain of steps that each wait for the last, so sixteen side by side are quicker even than the processor's
//! own SHA instructions. No library does this, so it is here. It hashes runs and Merkle trees, and the tests hold each
//! engine to the library's results.

use sha2::block_api::compress256;
use sha2::{Digest, Sha256};
use std::array::from_fn;

const LANES: usize = 16;
const BLOCK_BYTES: usize = 64;

type Block = [u8; BLOCK_BYTES];
/// One word of each lane. The compiler makes vector instructions of the loops over these.
type Words = [u32; LANES];

/// The first 32 bits of the fractions of the square or cube roots of the first primes (FIPS 180-4, 4.2.2 and 5.3.3).
const fn root_fractions<const N: usize>(power: u32) -> [u32; N] {
    let (mut fractions, mut found, mut number) = ([0; N], 0, 2_u128);
    while found < N {
        let mut divisor = 2;
        while number % divisor != 0 {
            divisor += 1;
        }
        if divisor == number {
            let (mut root, mut bit) = (0_u128, 1 << 36);
            while bit > 0 {
                root |= if (root | bit).pow(power) <= number << (32 * power) { bit } else { 0 };
                bit >>= 1;
            }
            fractions[found] = root as u32;
            found += 1;
        }
        number += 1;
    }
    fractions
}

const INITIAL: [u32; 8] = root_fractions(2);
const ROUND_CONSTANTS: [u32; 64] = root_fractions(3);

/// Each of a block's sixteen words, for all lanes.
#[inline(always)]
fn columns(blocks: [&Block; LANES]) -> [Words; 16] {
    let mut columns = [[0; LANES]; 16];
    for (lane, block) in blocks.iter().enumerate() {
        for (column, bytes) in columns.iter_mut().zip(block.as_chunks().0) {
            column[lane] = u32::from_be_bytes(*bytes);
        }
    }
    columns
}

/// Takes the first `count` blocks of each lane into its state.
#[inline(always)]
fn compress_lanes(
    state: &mut [Words; 8],
    lanes: &[&[Block]; LANES],
    count: usize,
    columns: impl Fn([&Block; LANES]) -> [Words; 16],
) {
    for block in 0..count {
        let mut blocks = [&[0; BLOCK_BYTES]; LANES];
        blocks.iter_mut().zip(lanes).for_each(|(next, lane)| *next = &lane[block]);
        let schedule = columns(blocks);
        // The loop over lanes is the only one that is left once the rounds are written out.
        for lane in 0..LANES {
            let mut w = [0; 16];
            for (word, words) in w.iter_mut().zip(&schedule) {
                *word = words[lane];
            }
            let mut v = [0; 8];
            for (word, words) in v.iter_mut().zip(&*state) {
                *word = words[lane];
            }
            macro_rules! rounds {
                ($($eighth:literal)*) => {$(rounds!(@ $eighth: 0 1 2 3 4 5 6 7);)*};
                (@ $eighth:literal: $($step:literal)*) => {$(round(8 * $eighth + $step, &mut v, &mut w);)*};
            }
            rounds!(0 1 2 3 4 5 6 7);
            for (word, words) in v.iter().zip(&mut *state) {
                words[lane] = words[lane].wrapping_add(*word);
            }
        }
    }
}

/// One round of FIPS 180-4, 6.2.2, with the last sixteen words of the schedule in a ring.
#[inline(always)]
fn round(t: usize, v: &mut [u32; 8], w: &mut [u32; 16]) {
    if t >= 16 {
        let (x, y) = (w[(t - 15) % 16], w[(t - 2) % 16]);
        let (s0, s1) =
            (x.rotate_right(7) ^ x.rotate_right(18) ^ x >> 3, y.rotate_right(17) ^ y.rotate_right(19) ^ y >> 10);
        w[t % 16] = w[t % 16].wrapping_add(s0).wrapping_add(w[(t - 7) % 16]).wrapping_add(s1);
    }
    let [a, b, c, d, e, f, g, h] = *v;
    let s1 = e.rotate_right(6) ^ e.rotate_right(11) ^ e.rotate_right(25);
    let s0 = a.rotate_right(2) ^ a.rotate_right(13) ^ a.rotate_right(22);
    let t1 = h.wrapping_add(ROUND_CONSTANTS[t]).wrapping_add(w[t % 16]).wrapping_add(e & f ^ !e & g).wrapping_add(s1);
    *v = [t1.wrapping_add(s0).wrapping_add(a & b ^ a & c ^ b & c), a, b, c, d.wrapping_add(t1), e, f, g];
}

/// A way to run [`compress_lanes`], and the fewest lanes in use at which it is quicker than the library.
#[derive(Clone, Copy)]
struct Engine(fn(&mut [Words; 8], &[&[Block]; LANES], usize), usize);

/// The quickest that this processor can run. None if the library is always quicker.
fn engine() -> Option<Engine> {
    #[cfg(target_arch = "x86_64")]
    return engines(is_x86_feature_detected!("sha")).next();
    #[cfg(not(target_arch = "x86_64"))]
    engines(false).next()
}

/// Those that this processor can run, the quickest first. `has_sha` says whether they compete with SHA instructions.
#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
fn engines(has_sha: bool) -> impl Iterator<Item = Engine> {
    #[target_feature(enable = "avx512f,avx512bw")]
    fn wide(state: &mut [Words; 8], lanes: &[&[Block]; LANES], count: usize) {
        use std::arch::x86_64::*;
        use std::mem::transmute;
        // SAFETY: here and below, each type is 64 bytes that may have any value.
        let vector = |words: Words| unsafe { transmute::<Words, __m512i>(words) };
        let big_endian = vector(from_fn(|word| 0x0001_0203 + 0x0404_0404 * (word as u32 % 4)));
        let halves = [0, 8].map(|half| vector(from_fn(|word| (half + word / 2 + word % 2 * LANES) as u32)));
        // Interleaving the two halves of the rows four times turns them into columns.
        compress_lanes(state, lanes, count, |blocks| {
            let mut rows = [big_endian; LANES];
            for (row, block) in rows.iter_mut().zip(blocks) {
                *row = _mm512_shuffle_epi8(unsafe { transmute::<Block, __m512i>(*block) }, big_endian);
            }
            for _ in 0..4 {
                let old = rows;
                for (index, row) in rows.iter_mut().enumerate() {
                    *row = _mm512_permutex2var_epi32(old[index / 2], halves[index % 2], old[index / 2 + LANES / 2]);
                }
            }
            unsafe { transmute::<[__m512i; 16], [Words; 16]>(rows) }
        });
    }
    #[target_feature(enable = "avx2")]
    fn narrow(state: &mut [Words; 8], lanes: &[&[Block]; LANES], count: usize) {
        compress_lanes(state, lanes, count, columns);
    }
    let has_wide = is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512bw");
    // SAFETY: each is given out only if the processor has the instructions that it was built with.
    let wide = Engine(|state, lanes, count| unsafe { wide(state, lanes, count) }, if has_sha { 8 } else { 2 });
    let narrow = Engine(|state, lanes, count| unsafe { narrow(state, lanes, count) }, 5);
    // The SHA instructions are quicker than AVX2 even when all its lanes are in use.
    has_wide.then_some(wide).into_iter().chain((is_x86_feature_detected!("avx2") && !has_sha).then_some(narrow))
}

#[cfg(not(target_arch = "x86_64"))]
fn engines(_has_sha: bool) -> impl Iterator<Item = Engine> {
    std::iter::empty()
}

/// A message as the blocks that are hashed. Only the first and the last ones are copied.
struct Padded<'a> {
    ends: [Block; 3],
    /// Which of those come before `middle`, and where those after it end.
    first: usize,
    last: usize,
    middle: &'a [Block],
}

impl<'a> Padded<'a> {
    fn new(prefix: &[u8], message: &'a [u8]) -> Self {
        let (start, rest) = message.split_at(message.len().min(BLOCK_BYTES - prefix.len()));
        let (mut ends, (middle, tail), mut len) = ([[0; BLOCK_BYTES]; 3], rest.as_chunks(), 0);
        for piece in [prefix, start, tail, &[0x80]] {
            ends.as_flattened_mut()[len..len + piece.len()].copy_from_slice(piece);
            len += piece.len();
        }
        let last = (len + 8).div_ceil(BLOCK_BYTES);
        ends[last - 1][BLOCK_BYTES - 8..].copy_from_slice(&(8 * (prefix.len() + message.len()) as u64).to_be_bytes());
        Padded { ends, first: if middle.is_empty() { last } else { 1 }, last, middle }
    }

    /// The blocks from number `done` on, as far as they lie together. Empty at the end.
    fn from(&self, done: usize) -> &[Block] {
        match done.checked_sub(self.first) {
            None => &self.ends[done..self.first],
            Some(past) if past < self.middle.len() => &self.middle[past..],
            Some(_) => &self.ends[done - self.middle.len()..self.last],
        }
    }
}

/// The hash of `prefix`, which is shorter than a block, followed by each message.
pub(crate) fn hash_all(prefix: &[u8], messages: &[&[u8]]) -> Vec<[u8; 32]> {
    hash_all_by(engine(), prefix, messages)
}

fn hash_all_by(engine: Option<Engine>, prefix: &[u8], messages: &[&[u8]]) -> Vec<[u8; 32]> {
    match engine.filter(|engine| messages.len() >= engine.1) {
        Some(engine) => hash_with(engine, prefix, messages),
        None => messages.iter().map(|it| Sha256::new_with_prefix(prefix).chain_update(it).finalize().into()).collect(),
    }
}

/// A message of up to 119 bytes as one or two blocks, of which only the padding is filled in.
const fn padding(len: usize) -> ([Block; 2], usize) {
    let (mut blocks, count) = ([[0; BLOCK_BYTES]; 2], (len + 9).div_ceil(BLOCK_BYTES));
    blocks[len / BLOCK_BYTES][len % BLOCK_BYTES] = 0x80;
    [blocks[count - 1][BLOCK_BYTES - 2], blocks[count - 1][BLOCK_BYTES - 1]] = (8 * len as u16).to_be_bytes();
    (blocks, count)
}

fn digest(words: [u32; 8]) -> [u8; 32] {
    words.map(u32::to_be_bytes).as_flattened().try_into().expect("eight words are 32 bytes")
}

/// The hash of a short message. The library spends as long on buffering such a one as on hashing it.
#[inline]
pub(crate) fn hash_short<const N: usize>(message: [u8; N]) -> [u8; 32] {
    let ((mut blocks, count), mut words) = (const { padding(N) }, INITIAL);
    blocks.as_flattened_mut()[..N].copy_from_slice(&message);
    compress256(&mut words, &blocks[..count]);
    digest(words)
}

/// [`hash_short`] of each of `count` messages.
pub(crate) fn hash_all_short<const N: usize>(count: usize, message: impl Fn(usize) -> [u8; N]) -> Vec<[u8; 32]> {
    hash_all_short_by(engine(), count, message)
}

fn hash_all_short_by<const N: usize>(
    engine: Option<Engine>,
    count: usize,
    message: impl Fn(usize) -> [u8; N],
) -> Vec<[u8; 32]> {
    let mut hashes = Vec::with_capacity(count);
    if let Some(Engine(compress, lanes_min)) = engine.filter(|engine| count >= engine.1) {
        let (blocks, block_count) = const { padding(N) };
        let mut lanes = [blocks; LANES];
        while let Some(used) = Some(LANES.min(count - hashes.len())).filter(|used| *used >= lanes_min) {
            for (blocks, index) in lanes[..used].iter_mut().zip(hashes.len()..) {
                blocks.as_flattened_mut()[..N].copy_from_slice(&message(index));
            }
            let mut state = INITIAL.map(|word| [word; LANES]);
            compress(&mut state, &lanes.each_ref().map(|blocks| &blocks[..]), block_count);
            hashes.extend((0..used).map(|lane| digest(from_fn(|word| state[word][lane]))));
        }
    }
    hashes.extend((hashes.len()..count).map(|index| hash_short(message(index))));
    hashes
}

fn hash_with(Engine(compress, lanes_min): Engine, prefix: &[u8], messages: &[&[u8]]) -> Vec<[u8; 32]> {
    let (mut hashes, mut waiting) = (vec![[0; 32]; messages.len()], messages.iter().enumerate());
    let mut finish = |index: usize, words: [u32; 8]| hashes[index] = digest(words);
    // Each lane's message with its index, and how many of its blocks are done.
    let (mut state, mut lanes) = ([[0; LANES]; 8], [const { None::<(usize, Padded<'_>, usize)> }; LANES]);
    loop {
        for (lane, work) in lanes.iter_mut().enumerate() {
            if let Some((index, ..)) = work.take_if(|(_, padded, done)| padded.from(*done).is_empty()) {
                finish(index, from_fn(|word| state[word][lane]));
            }
            if work.is_none() {
                *work = waiting.next().map(|(index, message)| (index, Padded::new(prefix, message), 0));
                state.iter_mut().zip(INITIAL).for_each(|(words, initial)| words[lane] = initial);
            }
        }
        let next: [_; LANES] = from_fn(|lane| lanes[lane].as_ref().map(|(_, padded, done)| padded.from(*done)));
        if next.iter().flatten().count() < lanes_min {
            break;
        }
        // An idle lane repeats another's work.
        let shortest = *next.iter().flatten().min_by_key(|blocks| blocks.len()).expect("a lane is in use");
        let count = shortest.len();
        compress(&mut state, &next.map(|blocks| blocks.unwrap_or(shortest)), count);
        lanes.iter_mut().flatten().for_each(|(.., done)| *done += count);
    }
    assert_eq!(waiting.len(), 0, "an engine goes on while all its lanes are in use");
    for (lane, (index, padded, mut done)) in (0..).zip(lanes).filter_map(|(lane, work)| Some((lane, work?))) {
        let mut words = from_fn(|word| state[word][lane]);
        while let blocks @ [_, ..] = padded.from(done) {
            compress256(&mut words, blocks);
            done += blocks.len();
        }
        finish(index, words);
    }
    hashes
}

#[cfg(test)]
mod tests;
