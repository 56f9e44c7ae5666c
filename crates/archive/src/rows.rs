//! The rows of directories and side tables. Numbers in keys are big-endian, so that keys sort as they do.

use crate::block::BlockRef;
use crate::{Error, Result};
use twinlaw_history::cbor::Codec;
use twinlaw_history::{Hash, Height, Position, cbor_struct};

/// How many heads of a lane a directory keeps.
const HEADS_MAX: usize = 4;

/// A key's first byte. `spec/archive-format.md` gives the rest of each key, and its value.
pub(crate) mod topic {
    pub const ADOPTION: u8 = b'a';
    pub const OBJECT: u8 = b'b';
    pub const ERA: u8 = b'e';
    pub const PHOTO: u8 = b'f';
    pub const ORDER: u8 = b'k';
    pub const LANE: u8 = b'l';
    pub const LAST_OLD_ERA: u8 = b'n';
    pub const OLD_DIRECTORIES: u8 = b'o';
    pub const PLAN: u8 = b'p';
    pub const SEAL: u8 = b's';
    pub const UNREAD_PLANS: u8 = b'u';
    pub const VOLUME: u8 = b'v';
    pub const WITNESS: u8 = b'w';
    pub const TERM: u8 = b'x';
}

/// Ends a part's name in a key. No UTF-8 has it.
pub(crate) const END_OF_NAME: u8 = 0xff;
/// How much of an order's key id is in a key. Whoever finds such a row checks the key in its run.
pub(crate) const ORDER_KEY_BYTES: usize = 6;

pub(crate) fn key(topic: u8, fields: &[&[u8]]) -> Vec<u8> {
    let mut key = vec![topic];
    fields.iter().for_each(|field| key.extend_from_slice(field));
    key
}

/// The key of a lane's [`Heads`], with which those of its pages begin.
pub(crate) fn lane_key(part: &str) -> Vec<u8> {
    key(topic::LANE, &[part.as_bytes(), &[END_OF_NAME]])
}

/// The last bytes of a key.
pub(crate) fn ending<const N: usize>(key: &[u8]) -> Result<[u8; N]> {
    key.last_chunk().copied().ok_or_else(|| Error::Format("a key is too short".to_owned()))
}

/// Where a pack is in the archive. This order is a causal one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PackAt {
    pub era: u32,
    pub index: u32,
}
cbor_struct!(PackAt { era, index });

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ItemAt {
    pub pack: PackAt,
    pub item: u32,
}
cbor_struct!(ItemAt { pack, item });

impl ItemAt {
    pub(crate) fn key(self) -> [u8; 12] {
        let words = [self.pack.era, self.pack.index, self.item].map(u32::to_be_bytes);
        words.as_flattened().try_into().expect("three words")
    }

    pub(crate) fn ending(key: &[u8]) -> Result<ItemAt> {
        let bytes: [u8; 12] = ending(key)?;
        let [era, index, item] = [0, 1, 2].map(|word| u32::from_be_bytes(bytes.as_chunks().0[word]));
        Ok(ItemAt { pack: PackAt { era, index }, item })
    }
}

/// The highest ends of a lane's runs, which most new runs build on. They ascend, and the last is as high as any entry.
/// An end that is not among them may be in the archive all the same.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Heads(Vec<Position>);

impl Heads {
    /// None if there are no ends.
    pub(crate) fn among(ends: impl IntoIterator<Item = Position>) -> Option<Heads> {
        let mut ends = Vec::from_iter(ends);
        ends.sort_unstable();
        ends.dedup();
        ends.drain(..ends.len().saturating_sub(HEADS_MAX));
        (!ends.is_empty()).then_some(Heads(ends))
    }

    pub(crate) fn parse(value: &[u8]) -> Result<Heads> {
        Heads::among(Vec::from_cbor(value)?).ok_or_else(|| Error::Format("a lane has no head".to_owned()))
    }

    pub(crate) fn to_cbor(&self) -> Vec<u8> {
        self.0.to_cbor()
    }

    pub fn ends(&self) -> &[Position] {
        &self.0
    }

    pub fn top(&self) -> Height {
        self.0[self.0.len() - 1].height
    }
}

pub(crate) struct EraRow {
    pub side_table: BlockRef,
    pub packs: u32,
    /// The manifest that it was written after.
    pub previous: Option<Hash>,
}
cbor_struct!(EraRow { side_table, packs, previous });

/// The value of a key that two directories have. Of a plan or a photo, the first copy will do. The old directories
/// must be those that the first era gave.
pub(crate) fn combine(key: &[u8], older: &[u8], newer: &[u8]) -> Result<Vec<u8>> {
    if key[0] != topic::LANE {
        return Ok(older.to_vec());
    }
    // An older head below the lowest of the newer ones has nearly always been built on.
    let (older, newer) = (Heads::parse(older)?.0, Heads::parse(newer)?.0);
    let lowest = newer[0].height;
    let kept = older.into_iter().filter(|head| head.height >= lowest).chain(newer);
    Ok(Heads::among(kept).expect("the newer ones are kept").0.to_cbor())
}
