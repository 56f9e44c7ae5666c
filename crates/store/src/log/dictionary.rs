//! Abridging a bare pack: what it shares with a dictionary of earlier ones, or with itself, is told by where it is.
//!
//! A tick is mostly an earlier one with other digits and ids in the same places. So a copy that stays in step with
//! the one before costs a single byte, which no general compressor's format allows. Mending also needs the same bytes
//! for the same input, which a library does not promise from one version to the next.

use twinlaw_history::{BARE_MARK, BARE_PACK_BYTES, BARE_UNIQUE};

pub const DICTIONARY_BYTES: usize = 16 << 10;
const POSITION_BYTES: usize = 6;
/// The three fields of a sequence's first byte. A count with all its bits set goes on in further bytes.
const IN_STEP: u8 = 0x80;
const LITERALS_MAX: usize = 7;
const COPY_COUNT_MAX: usize = 15;
const COPY_BYTES_MIN: usize = 2;
/// What it costs to say where a copy is from.
const PLACE_BYTES: usize = 2;

/// No other copy is looked for if one in step is this long.
const GOOD_COPY_BYTES: usize = 8;
const HASHED_BYTES: usize = 5;
const BUCKET_BITS: u32 = 12;
const BUCKET_PLACES: usize = 4;
const OWN_BITS: u32 = 8;
/// CBOR's head for an id. Either the whole id has come before, or none of it is worth looking up.
const ID_HEAD: [u8; 2] = [0x58, 0x20];
const ID_BYTES: usize = 32;
/// Nearly every copy is no longer than this.
const SHORT_BYTES: usize = 48;

/// A dictionary, ready to abridge with.
pub struct Dictionary {
    position: u64,
    bytes: Vec<u8>,
    /// By the hash of some bytes, the last places where they may stand.
    places: Vec<[u16; BUCKET_PLACES]>,
}

fn hash(bytes: &[u8], bits: u32) -> usize {
    let word = bytes[..HASHED_BYTES].iter().fold(0, |word, byte| word << 8 | u64::from(*byte));
    (word.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - bits)) as usize
}

/// A bare pack without the bytes that no other shares. Dictionaries are made of these.
pub fn text_of(pack: &[u8]) -> Option<Vec<u8>> {
    let is_bare = pack.first() == Some(&BARE_MARK) && (BARE_UNIQUE.end..=BARE_PACK_BYTES).contains(&pack.len());
    is_bare.then(|| [&pack[..BARE_UNIQUE.start], &pack[BARE_UNIQUE.end..]].concat())
}

#[inline(always)]
fn common_len(a: &[u8], b: &[u8]) -> usize {
    let mut len = 0;
    while let (Some(a), Some(b)) = (a[len..].first_chunk(), b[len..].first_chunk()) {
        let difference = u64::from_le_bytes(*a) ^ u64::from_le_bytes(*b);
        if difference != 0 {
            return len + difference.trailing_zeros() as usize / 8;
        }
        len += 8;
    }
    while a.get(len).is_some_and(|byte| b.get(len) == Some(byte)) {
        len += 1;
    }
    len
}

impl Dictionary {
    pub fn position(&self) -> u64 {
        self.position
    }

    pub fn into_bytes(self) -> Vec<u8> {
        self.bytes
    }

    pub fn new(position: u64, bytes: Vec<u8>) -> Dictionary {
        assert_eq!(bytes.len(), DICTIONARY_BYTES, "a dictionary is padded to its size");
        let mut places = vec![[0; BUCKET_PLACES]; 1 << BUCKET_BITS];
        for (place, window) in bytes.windows(HASHED_BYTES).enumerate() {
            let bucket = &mut places[hash(window, BUCKET_BITS)];
            bucket.rotate_right(1);
            bucket[0] = place as u16;
        }
        Dictionary { position, bytes, places }
    }

    /// The payload of an abridged record, if the pack is bare and that is shorter.
    pub fn abridge(&self, pack: &[u8]) -> Option<Vec<u8>> {
        let text = text_of(pack)?;
        let mut out = Vec::with_capacity(pack.len());
        out.extend_from_slice(&self.position.to_le_bytes()[..POSITION_BYTES]);
        out.extend_from_slice(&pack[BARE_UNIQUE]);
        let mut own_places = [0_u16; 1 << OWN_BITS];
        // The last copy ended at `written` in the text, and at `copied` in its source.
        let (mut written, mut copied, mut at) = (0, 0, 0);
        while at < text.len() {
            let (earlier, rest) = text.split_at(at);
            let in_step = copied + at - written;
            let (mut from, mut len) = (in_step, common_len(source(&self.bytes, earlier, in_step), rest));
            if rest.len() >= HASHED_BYTES {
                let own = std::mem::replace(&mut own_places[hash(rest, OWN_BITS)], at as u16);
                if len < GOOD_COPY_BYTES {
                    let mut to_beat = (len + PLACE_BYTES).max(HASHED_BYTES - 1);
                    let mut places = [own + DICTIONARY_BYTES as u16; BUCKET_PLACES + 1];
                    places[..BUCKET_PLACES].copy_from_slice(&self.places[hash(rest, BUCKET_BITS)]);
                    for place in places {
                        let place = usize::from(place);
                        let found = common_len(source(&self.bytes, earlier, place), rest);
                        if found > to_beat {
                            (from, len, to_beat) = (place, found, found);
                        }
                    }
                }
            }
            if len >= COPY_BYTES_MIN {
                put_sequence(&text[written..at], len, (from != in_step).then_some(from), &mut out);
                (written, copied, at) = (at + len, from + len, at + len);
            } else {
                at += if earlier.ends_with(&ID_HEAD) { ID_BYTES } else { 1 };
            }
        }
        if written < text.len() {
            put_sequence(&text[written..], COPY_BYTES_MIN, Some(0), &mut out);
            out.truncate(out.len() - PLACE_BYTES);
        }
        (out.len() < pack.len()).then_some(out)
    }
}

/// What a copy from this place may take. The places of the text so far follow those of the dictionary.
#[inline(always)]
fn source<'a>(dictionary: &'a [u8], text: &'a [u8], from: usize) -> &'a [u8] {
    from.checked_sub(DICTIONARY_BYTES).map_or(dictionary.get(from..), |own| text.get(own..)).unwrap_or_default()
}

/// A copy that is in step has no `from`.
fn put_sequence(literals: &[u8], copy_bytes: usize, from: Option<usize>, out: &mut Vec<u8>) {
    let counts = [(literals.len(), LITERALS_MAX), (copy_bytes - COPY_BYTES_MIN, COPY_COUNT_MAX)];
    let [high, low] = counts.map(|(count, max)| count.min(max) as u8);
    out.push(if from.is_none() { IN_STEP } else { 0 } | high << 4 | low);
    for rest in counts.into_iter().filter_map(|(count, max)| count.checked_sub(max)) {
        out.extend(std::iter::repeat_n(u8::MAX, rest / 255).chain([(rest % 255) as u8]));
    }
    out.extend_from_slice(literals);
    out.extend(from.into_iter().flat_map(|from| (from as u16).to_le_bytes()));
}

fn take_count(bits: u8, max: usize, bytes: &mut &[u8]) -> Option<usize> {
    let mut count = usize::from(bits) & max;
    let mut goes_on = count == max;
    while goes_on {
        let more = *bytes.split_off_first()?;
        (count, goes_on) = (count + usize::from(more), more == u8::MAX);
    }
    Some(count)
}

/// The position of an abridged record's dictionary.
pub fn position_in(payload: &[u8]) -> Option<u64> {
    Some(payload.get(..POSITION_BYTES)?.iter().rfold(0, |sum, byte| sum << 8 | u64::from(*byte)))
}

/// The pack that an abridged record stands for, or none if that is not well formed.
pub fn expand(payload: &[u8], dictionary: &[u8]) -> Option<Vec<u8>> {
    let (unique, sequences) = payload.get(POSITION_BYTES..)?.split_at_checked(BARE_UNIQUE.len())?;
    let mut text = [0; BARE_PACK_BYTES + SHORT_BYTES];
    let len = follow(sequences, dictionary, &mut text)?;
    let (start, rest) = text[..len].split_at_checked(BARE_UNIQUE.start)?;
    Some([start, unique, rest].concat()).filter(|pack| pack.len() <= BARE_PACK_BYTES)
}

/// Puts the first `len` of `bytes` at the start of `room`. It may put more, since a copy of a fixed length needs no call.
#[inline(always)]
fn copy(bytes: &[u8], len: usize, room: &mut [u8]) -> Option<usize> {
    match (bytes.first_chunk::<SHORT_BYTES>(), room.first_chunk_mut()) {
        (Some(short), Some(room)) if len <= SHORT_BYTES => *room = *short,
        _ => room.get_mut(..len)?.copy_from_slice(bytes.get(..len)?),
    }
    Some(len)
}

/// Returns the text's length.
fn follow(mut sequences: &[u8], dictionary: &[u8], text: &mut [u8]) -> Option<usize> {
    let (mut written, mut copied) = (0, 0);
    while let Some(&first) = sequences.split_off_first() {
        let literals = take_count(first >> 4, LITERALS_MAX, &mut sequences)?;
        let len = take_count(first, COPY_COUNT_MAX, &mut sequences)? + COPY_BYTES_MIN;
        written += copy(sequences, literals, &mut text[written..])?;
        sequences = &sequences[literals..];
        let from = match (first & IN_STEP, sequences) {
            (0, []) => break,
            (0, _) => u16::from_le_bytes(sequences.split_off(..PLACE_BYTES)?.try_into().ok()?).into(),
            _ => copied + literals,
        };
        let (earlier, room) = text.split_at_mut(written);
        written += copy(source(dictionary, earlier, from), len, room)?;
        copied = from + len;
    }
    Some(written)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pack_expands_to_itself_and_other_bytes_do_not_panic() {
        let (mut rng, mut abridged) = (fastrand::Rng::with_seed(1), 0);
        for alphabet in [0, 1, 3, 255] {
            let bytes: Vec<u8> = (0..DICTIONARY_BYTES).map(|_| rng.u8(..=alphabet)).collect();
            let dictionary = Dictionary::new(0xfedc_ba98_7654, bytes.clone());
            for _ in 0..300 {
                let (mut pack, size_bytes) = (vec![BARE_MARK], rng.usize(..=BARE_PACK_BYTES));
                while pack.len() < size_bytes {
                    let len = [rng.usize(..40), rng.usize(255..290), 600][rng.usize(..3)];
                    match rng.u8(..4) {
                        0 => pack.extend((0..len).map(|_| rng.u8(..))),
                        1 => pack.extend(bytes[rng.usize(..bytes.len())..].iter().take(len)),
                        2 => pack.extend_from_within(pack.len().saturating_sub(len)..),
                        _ => pack.extend(ID_HEAD),
                    }
                    let changed = rng.usize(..pack.len());
                    pack[changed] ^= u8::from(changed > 0);
                }
                pack.truncate(size_bytes);
                let Some(mut payload) = dictionary.abridge(&pack) else { continue };
                assert_eq!((position_in(&payload), expand(&payload, &bytes)), (Some(dictionary.position), Some(pack)));
                abridged += 1;
                let victim = rng.usize(..payload.len());
                payload[victim] = rng.u8(..);
                assert!(expand(&payload, &bytes).is_none_or(|pack| pack.len() <= BARE_PACK_BYTES));
            }
        }
        assert!(abridged > 1000, "{abridged}");
    }

    /// The example in the crate's README.
    #[test]
    fn sequences_mean_what_the_docs_say() {
        let sequences = b"\x21ab\x02\x00\x90-\x02\x01\x40\x70\x01the rest";
        let mut text = [0; 100];
        let len = follow(sequences, b"0123456789", &mut text).unwrap();
        assert_eq!(&text[..len], b"ab234-67b234the rest");
    }
}
