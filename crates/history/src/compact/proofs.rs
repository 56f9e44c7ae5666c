//! Proofs, each as what it adds to the last one under the same seal. Neighbours in a pack take one hash each on average.
//!
//! They come after all the runs: their numbers, compressed, and then their hashes and signatures.

use super::columns::{COLUMNS_BYTES_MAX, expand, folded, put_number, squeeze, take_number, unfolded};
use crate::cbor::{Codec, Reader, Writer};
use crate::item::run_leaf;
use crate::merkle::{climb, left_count};
use crate::{FleetId, Hash, Invalid, Proof, Run, Seal, SealId, SealNumber};
use foldhash::HashMap;
use std::borrow::Cow;

/// Codes for a proof. Any higher one says how many seals back its own is, plus [`KNOWN_SEAL`].
const NO_PROOF: usize = 0;
const NEW_SEAL: usize = 1;
const KNOWN_SEAL: usize = 2;

/// No tree of up to 2³² leaves is deeper.
const PATH_HASHES_MAX: usize = 32;

/// Where the paths of two leaves part, in a tree of `count`.
struct Fork {
    /// How many hashes nearest the root they share.
    shared: usize,
    /// The first leaf's index in its own branch, and that branch's leaves.
    index: u32,
    count: u32,
}

fn fork(mut first: u32, mut second: u32, mut count: u32) -> Option<Fork> {
    (first != second && first.max(second) < count).then_some(())?;
    for shared in 0.. {
        let half = left_count(count);
        let is_parting = (first < half) != (second < half);
        (first, second, count) = if first < half {
            (first, second, half)
        } else {
            (first - half, second.saturating_sub(half), count - half)
        };
        if is_parting {
            return Some(Fork { shared, index: first, count });
        }
    }
    None
}

/// Appends the proof, if any, of each run.
pub(super) fn encode<'a>(proofs: impl Iterator<Item = Option<&'a Proof>>, bytes: &mut Vec<u8>) {
    // By signature, a seal's number here and its last proof.
    let (mut seals, mut count) = (HashMap::<&[u8; 64], (usize, &Proof)>::default(), 0);
    let (mut numbers, mut random) = (Vec::with_capacity(2 * proofs.size_hint().0), Vec::new());
    for proof in proofs {
        let mut put = |number: u64| put_number(&mut numbers, number);
        let Some(proof @ Proof { seal, index, path }) = proof else {
            put(NO_PROOF as u64);
            continue;
        };
        let last = seals.get_mut(&seal.signature).filter(|(_, last)| last.seal == *seal);
        let own_len = match last.and_then(|last| Some((fork(last.1.index, *index, seal.count)?, last))) {
            Some((Fork { shared, .. }, (number, last))) => {
                put((KNOWN_SEAL + count - 1 - *number) as u64);
                put(folded(i64::from(*index) - i64::from(std::mem::replace(last, proof).index)));
                path.len().saturating_sub(shared + 1)
            }
            None => {
                let flags = u64::from(seal.more) | u64::from(seal.previous.is_some()) << 1;
                [NEW_SEAL as u64, flags, seal.number.0, seal.count.into(), (*index).into()]
                    .into_iter()
                    .for_each(&mut put);
                random.extend_from_slice(&seal.signature);
                seal.previous.iter().for_each(|previous| random.extend_from_slice(&previous.0));
                seals.insert(&seal.signature, (count, proof));
                count += 1;
                path.len()
            }
        };
        put(own_len as u64);
        path[..own_len].iter().for_each(|hash| random.extend_from_slice(&hash.0));
    }
    squeeze(&numbers, &mut Writer::new(bytes));
    bytes.extend_from_slice(&random);
}

pub(super) struct Decoder<'a> {
    numbers: Cow<'a, [u8]>,
    /// How many bytes of those have been read.
    read: usize,
    random: &'a [u8],
    fleet: FleetId,
    /// For each seal, its last proof and that proof's leaf.
    seals: Vec<(Proof, Hash)>,
}

impl<'a> Decoder<'a> {
    pub fn new(mut r: Reader<'a>, fleet: FleetId) -> Result<Self, Invalid> {
        let numbers = expand(&mut r, COLUMNS_BYTES_MAX)?;
        Ok(Decoder { numbers, read: 0, random: r.rest(), fleet, seals: Vec::new() })
    }

    fn number<T: TryFrom<u64>>(&mut self) -> Option<T> {
        let mut rest = &self.numbers[self.read..];
        let number = take_number(&mut rest)?;
        self.read = self.numbers.len() - rest.len();
        number.try_into().ok()
    }

    fn random<const N: usize>(&mut self) -> Option<[u8; N]> {
        self.random.split_off(..N)?.try_into().ok()
    }

    fn own_path(&mut self) -> Option<Vec<Hash>> {
        let len = self.number::<usize>().filter(|len| *len <= PATH_HASHES_MAX)?;
        Some(self.random.split_off(..32 * len)?.as_chunks().0.iter().copied().map(Hash).collect())
    }

    /// A root is worked out from the first run under it, so it is the signature that shows whether that run was sealed.
    pub fn decode(&mut self, run: &Run) -> Option<Option<Box<Proof>>> {
        let place = match self.number()? {
            NO_PROOF => return Some(None),
            NEW_SEAL => self.first(run)?,
            code => self.next(run, code - KNOWN_SEAL)?,
        };
        Some(Some(Box::new(self.seals[place].0.clone())))
    }

    fn first(&mut self, run: &Run) -> Option<usize> {
        let flags = self.number::<u64>()?;
        // Its decoder knows the format's limits.
        let number = SealNumber::from_cbor(&self.number::<u64>()?.to_cbor()).ok()?;
        let (count, index, signature) = (self.number()?, self.number()?, self.random()?);
        let previous = if flags & 2 == 0 { None } else { Some(SealId(self.random()?)) };
        let (path, leaf) = (self.own_path()?, run_leaf(run.last().id));
        let (root, fleet) = (climb(leaf, index, count, &path)?, self.fleet);
        let seal = Seal { fleet, writer: run.writer(), number, previous, more: flags & 1 != 0, count, root, signature };
        self.seals.push((Proof { seal, index, path }, leaf));
        Some(self.seals.len() - 1)
    }

    fn next(&mut self, run: &Run, back: usize) -> Option<usize> {
        let place = self.seals.len().checked_sub(back)?.checked_sub(1)?;
        let (step, own) = (unfolded(self.number()?), self.own_path()?);
        let (last, leaf) = &mut self.seals[place];
        let index = u32::try_from(i64::from(last.index).checked_add(step)?).ok()?;
        let branch = fork(last.index, index, last.seal.count)?;
        let below = last.path.len().checked_sub(branch.shared + 1)?;
        let beside = climb(*leaf, branch.index, branch.count, &last.path[..below])?;
        last.path.splice(..=below, own.into_iter().chain([beside]));
        (last.index, *leaf) = (index, run_leaf(run.last().id));
        Some(place)
    }
}
