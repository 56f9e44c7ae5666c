//! SHA-256 of many messages at once, one in each lane of the processor's vectors.
//!
//! One hash is a chain of steps that each wait for the last, so sixteen side by side are quicker even than the processor's
//! own SHA instructions. No library does this, so it is here. It hashes runs and Merkle trees, and the tests hold each
//! engine to the library's results.

#[cfg(target_arch = "x86_64")]
mod x86;

use sha2::block_api::compress256;
use sha2::{Digest, Sha256};
use std::array::from_fn;
#[cfg(target_arch = "x86_64")]
use x86::engines;

const LANES: usize = 16;
const BLOCK_BYTES: usize = 64;

type Block = [u8; BLOCK_BYTES];
/// One word of each lane.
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

/// A way to take the first so many blocks of each lane into its state, and the fewest lanes in use at which it is quicker than the library.
#[derive(Clone, Copy)]
struct Engine(fn(&mut [Words; 8], &[&[Block]; LANES], usize), usize);

/// The quickest that this processor can run. None if the library is always quicker.
fn engine() -> Option<Engine> {
    #[cfg(target_arch = "x86_64")]
    return engines(is_x86_feature_detected!("sha")).next();
    #[cfg(not(target_arch = "x86_64"))]
    engines(false).next()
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
