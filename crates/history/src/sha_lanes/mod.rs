//! SHA-256 of many messages at once, one in each lane of the processor's vectors.
//!
//! One hash is a chain of steps that each wait for the last, so sixteen side by side are quicker even than the processor's
//! own SHA instructions, and those are quicker for two than for one. No library does this, so it is here. It hashes runs and Merkle trees, and the tests hold each
//! engine to the library's results.

#[cfg(target_arch = "x86_64")]
mod x86;

use sha2::block_api::compress256;
use std::array::from_fn;
#[cfg(target_arch = "x86_64")]
use x86::{engines, pair_engine};

const LANES: usize = 16;
const BLOCK_BYTES: usize = 64;
const COPIED_BLOCKS_MAX: usize = 16;

type Block = [u8; BLOCK_BYTES];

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
struct Engine<const N: usize = LANES>(Compress<N>, usize);
type Compress<const N: usize> = fn(&mut [[u32; N]; 8], &[&[Block]; N], usize);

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

#[cfg(not(target_arch = "x86_64"))]
fn pair_engine() -> Option<Engine<2>> {
    None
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
    #[inline]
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
    hash_all_by(engine(), pair_engine(), prefix, messages)
}

/// A message's index, its blocks, how many of those are done, and the state after them.
struct Begun<'a> {
    index: usize,
    padded: Padded<'a>,
    done: usize,
    words: [u32; 8],
}

/// Each engine leaves what is too little for it to the next.
fn hash_all_by(wide: Option<Engine>, pair: Option<Engine<2>>, prefix: &[u8], messages: &[&[u8]]) -> Vec<[u8; 32]> {
    let mut hashes = vec![[0; 32]; messages.len()];
    let begin = |(index, message)| Begun { index, padded: Padded::new(prefix, message), done: 0, words: INITIAL };
    let mut indexes = Vec::from_iter(0..messages.len());
    match (wide, pair) {
        (Some(wide), _) => hash_copies(wide, prefix, messages, &mut indexes, &mut hashes),
        (None, Some(pair)) => hash_copies(pair, prefix, messages, &mut indexes, &mut hashes),
        (None, None) => {}
    }
    let (mut waiting, mut begun) = (indexes.iter().map(|index| begin((*index, messages[*index]))), Vec::new());
    if let Some(wide) = wide.filter(|engine| indexes.len() >= engine.1) {
        begun = hash_with(wide, &mut waiting, &mut hashes);
    }
    if let Some(pair) = pair.filter(|engine| begun.len() + waiting.len() >= engine.1) {
        begun = hash_with(pair, begun.into_iter().chain(&mut waiting), &mut hashes);
    }
    for Begun { index, padded, mut done, mut words } in begun.into_iter().chain(waiting) {
        while let blocks @ [_, ..] = padded.from(done) {
            compress256(&mut words, blocks);
            done += blocks.len();
        }
        hashes[index] = digest(words);
    }
    hashes
}

/// Hashes messages of up to [`COPIED_BLOCKS_MAX`] blocks, and takes them out of `indexes`. To copy such a one whole costs less
/// than to stop all lanes at each of its ends.
fn hash_copies<const N: usize>(
    Engine(compress, lanes_min): Engine<N>,
    prefix: &[u8],
    messages: &[&[u8]],
    indexes: &mut Vec<usize>,
    hashes: &mut [[u8; 32]],
) {
    let count_blocks = |index: &usize| (prefix.len() + messages[*index].len() + 9).div_ceil(BLOCK_BYTES);
    let short = indexes.iter().filter(|index| count_blocks(index) <= COPIED_BLOCKS_MAX).count();
    if short < lanes_min {
        return;
    }
    indexes.sort_unstable_by_key(|index| count_blocks(index).min(COPIED_BLOCKS_MAX + 1));
    let taken = if short % N < lanes_min { short - short % N } else { short };
    let mut lanes = [[[0; BLOCK_BYTES]; COPIED_BLOCKS_MAX]; N];
    lanes.iter_mut().for_each(|blocks| blocks[0][..prefix.len()].copy_from_slice(prefix));
    for group in indexes[..taken].chunks(N) {
        for (blocks, index) in lanes.iter_mut().zip(group) {
            let (len, count) = (prefix.len() + messages[*index].len(), count_blocks(index));
            let bytes = blocks[..count].as_flattened_mut();
            bytes[prefix.len()..len].copy_from_slice(messages[*index]);
            bytes[len..].fill(0);
            bytes[len] = 0x80;
            *bytes.last_chunk_mut().expect("there is a block") = (8 * len as u64).to_be_bytes();
        }
        let (mut state, mut done) = (INITIAL.map(|word| [word; N]), 0);
        for (lane, index) in group.iter().enumerate() {
            let count = count_blocks(index);
            if count > done {
                compress(&mut state, &lanes.each_ref().map(|blocks| &blocks[done..]), count - done);
                done = count;
            }
            hashes[*index] = digest_in(&state, lane);
        }
    }
    indexes.drain(..taken);
}

#[inline(always)]
fn digest_in<const N: usize>(state: &[[u32; N]; 8], lane: usize) -> [u8; 32] {
    let mut bytes = [0; 32];
    for (four, words) in bytes.as_chunks_mut().0.iter_mut().zip(state) {
        *four = words[lane].to_be_bytes();
    }
    bytes
}

/// A message of up to 119 bytes as one or two blocks, of which only the padding is filled in.
const fn padding(len: usize) -> ([Block; 2], usize) {
    let (mut blocks, count) = ([[0; BLOCK_BYTES]; 2], (len + 9).div_ceil(BLOCK_BYTES));
    blocks[len / BLOCK_BYTES][len % BLOCK_BYTES] = 0x80;
    [blocks[count - 1][BLOCK_BYTES - 2], blocks[count - 1][BLOCK_BYTES - 1]] = (8 * len as u16).to_be_bytes();
    (blocks, count)
}

#[inline]
fn digest(words: [u32; 8]) -> [u8; 32] {
    let mut bytes = [0; 32];
    bytes.as_chunks_mut().0.iter_mut().zip(words).for_each(|(four, word)| *four = word.to_be_bytes());
    bytes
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
            hashes.extend((0..used).map(|lane| digest_in(&state, lane)));
        }
    }
    hashes.extend((hashes.len()..count).map(|index| hash_short(message(index))));
    hashes
}

/// Begins all that are `waiting`, and returns those that it has not finished.
fn hash_with<'a, const N: usize>(
    Engine(compress, lanes_min): Engine<N>,
    mut waiting: impl Iterator<Item = Begun<'a>>,
    hashes: &mut [[u8; 32]],
) -> Vec<Begun<'a>> {
    assert!(lanes_min <= N, "an engine goes on while all its lanes are in use");
    let (mut state, mut lanes) = ([[0; N]; 8], [const { None::<Begun<'_>> }; N]);
    loop {
        for (lane, work) in lanes.iter_mut().enumerate() {
            match work {
                Some(begun) if !begun.padded.from(begun.done).is_empty() => continue,
                Some(begun) => hashes[begun.index] = digest_in(&state, lane),
                None => {}
            }
            *work = waiting.next();
            work.iter().flat_map(|begun| begun.words).zip(&mut state).for_each(|(word, words)| words[lane] = word);
        }
        let mut next: [&[Block]; N] =
            from_fn(|lane| lanes[lane].as_ref().map_or(&[][..], |it| it.padded.from(it.done)));
        let used = || next.into_iter().filter(|blocks| !blocks.is_empty());
        if used().count() < lanes_min {
            break;
        }
        // An idle lane repeats another's work.
        let shortest = used().min_by_key(|blocks| blocks.len()).expect("a lane is in use");
        next.iter_mut().filter(|blocks| blocks.is_empty()).for_each(|idle| *idle = shortest);
        let count = shortest.len();
        compress(&mut state, &next, count);
        lanes.iter_mut().flatten().for_each(|begun| begun.done += count);
    }
    let unfinished =
        |(lane, work): (usize, Option<_>)| Some(Begun { words: from_fn(|word| state[word][lane]), ..work? });
    lanes.into_iter().enumerate().filter_map(unfinished).collect()
}

#[cfg(test)]
mod tests;
