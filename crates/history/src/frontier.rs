//! What a node holds, as a Merkle trie whose root is the history hash.

use crate::cbor::{Codec, Malformed, Reader, Writer};
use crate::{Basis, Domain, Hash, Tip};
use foldhash::HashMap;
use sha2::Digest;
use std::collections::BTreeMap;

/// The tips of each seal chain, in ascending order, by the writer's id.
pub type ChainFrontier = Frontier<Vec<Tip>>;
/// The heads of each lane, by the SHA-256 of the part's name.
pub type LaneFrontier = Frontier<Basis>;

/// What a [`Frontier`] has under each key.
pub trait Leaf: Codec {
    const DOMAIN: Domain;
}

impl Leaf for Vec<Tip> {
    const DOMAIN: Domain = Domain::ChainFrontier;
}

impl Leaf for Basis {
    const DOMAIN: Domain = Domain::LaneFrontier;
}

/// The first 0 to 3 hexadecimal digits of a key: a node of the trie.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Prefix {
    digits: u32,
    value: u32,
}

impl Prefix {
    const DIGITS_MAX: u32 = 3;

    fn of(key: &[u8; 32], digits: u32) -> Prefix {
        Prefix { digits, value: u32::from(u16::from_be_bytes([key[0], key[1]])) >> (16 - 4 * digits) }
    }

    pub fn contains(self, key: &[u8; 32]) -> bool {
        Prefix::of(key, self.digits) == self
    }

    /// Its 16 children, unless it is a bucket at the bottom.
    pub fn children(self) -> Option<[Prefix; 16]> {
        let child = |digit| Prefix { digits: self.digits + 1, value: self.value << 4 | digit as u32 };
        (self.digits < Self::DIGITS_MAX).then(|| std::array::from_fn(child))
    }

    fn first_key(self) -> [u8; 32] {
        let mut key = [0; 32];
        key[..2].copy_from_slice(&((self.value << (16 - 4 * self.digits)) as u16).to_be_bytes());
        key
    }
}

impl Codec for Prefix {
    fn encode(&self, w: &mut Writer<'_>) {
        w.put(&(self.digits, self.value));
    }

    fn decode(r: &mut Reader<'_>) -> Result<Self, Malformed> {
        let (digits, value): (u32, u32) = Codec::decode(r)?;
        let valid = digits <= Self::DIGITS_MAX && value >> (4 * digits) == 0;
        if valid { Ok(Prefix { digits, value }) } else { Err(r.expected("a prefix of at most 3 digits")) }
    }
}

/// A map from hashes to leaves. Only the nodes above changed keys are hashed again, and only when asked for.
#[derive(Debug, Clone, Default)]
pub struct Frontier<L> {
    leaves: BTreeMap<[u8; 32], L>,
    hashes: HashMap<Prefix, Hash>,
}

impl<L: Leaf> Frontier<L> {
    pub fn set(&mut self, key: [u8; 32], leaf: L) {
        self.leaves.insert(key, leaf);
        for digits in 0..=Prefix::DIGITS_MAX {
            self.hashes.remove(&Prefix::of(&key, digits));
        }
    }

    pub fn get(&self, key: &[u8; 32]) -> Option<&L> {
        self.leaves.get(key)
    }

    pub fn under(&self, prefix: Prefix) -> impl Iterator<Item = (&[u8; 32], &L)> {
        self.leaves.range(prefix.first_key()..).take_while(move |(key, _)| prefix.contains(key))
    }

    pub fn history_hash(&mut self) -> Hash {
        self.hash(Prefix::default())
    }

    /// Works out every hash, and forgets the leaves. Before the next hash, a bucket that changes must be set whole again.
    pub fn keep_only_hashes(&mut self) {
        self.history_hash();
        self.leaves.clear();
    }

    /// All zeros for an empty node, other than the root.
    pub fn hash(&mut self, prefix: Prefix) -> Hash {
        if let Some(hash) = self.hashes.get(&prefix) {
            return *hash;
        }
        if prefix.digits > 0 && self.under(prefix).next().is_none() {
            return Hash::default();
        }
        let mut hasher = L::DOMAIN.hasher().chain_update([prefix.digits as u8]);
        match prefix.children() {
            Some(children) => children.into_iter().for_each(|child| hasher.update(self.hash(child).0)),
            None => self.under(prefix).for_each(|(key, leaf)| {
                hasher.update(key);
                hasher.update(leaf.to_cbor());
            }),
        }
        let hash = Hash(hasher.finalize().into());
        self.hashes.insert(prefix, hash);
        hash
    }
}
