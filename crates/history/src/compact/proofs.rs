//! Proofs, each as what it adds to the last one under the same seal. Neighbours in a pack take one hash each on average.

use super::columns::{Column, Columns, Cursors};
use crate::cbor::Codec;
use crate::item::run_leaf;
use crate::merkle::{Climber, left_count};
use crate::{FleetId, Hash, Proof, Run, Seal, SealId, SealNumber};
use foldhash::HashMap;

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

#[derive(Default)]
pub(super) struct Encoder<'a> {
    /// By signature, a seal's number here and its last proof.
    seals: HashMap<&'a [u8; 64], (usize, &'a Proof)>,
    count: usize,
}

impl<'a> Encoder<'a> {
    pub fn encode(&mut self, out: &mut Columns, proof: Option<&'a Proof>) {
        let Some(proof @ Proof { seal, index, path }) = proof else {
            return out.number(Column::Shape, NO_PROOF as u64);
        };
        let last = self.seals.get_mut(&seal.signature).filter(|(_, last)| last.seal == *seal);
        let own_len = match last.and_then(|last| Some((fork(last.1.index, *index, seal.count)?, last))) {
            Some((Fork { shared, .. }, (number, last))) => {
                out.number(Column::Shape, (KNOWN_SEAL + self.count - 1 - *number) as u64);
                out.signed(Column::Shape, i64::from(*index) - i64::from(std::mem::replace(last, proof).index));
                path.len().saturating_sub(shared + 1)
            }
            None => {
                let flags = u64::from(seal.more) | u64::from(seal.previous.is_some()) << 1;
                for number in [NEW_SEAL as u64, flags, seal.number.0, seal.count.into(), (*index).into()] {
                    out.number(Column::Shape, number);
                }
                out.raw(Column::Random, &seal.signature);
                seal.previous.iter().for_each(|previous| out.raw(Column::Random, &previous.0));
                self.seals.insert(&seal.signature, (self.count, proof));
                self.count += 1;
                path.len()
            }
        };
        out.number(Column::Shape, own_len as u64);
        path[..own_len].iter().for_each(|hash| out.raw(Column::Random, &hash.0));
    }
}

#[derive(Default)]
pub(super) struct Decoder {
    /// For each seal, its last proof and that proof's leaf.
    seals: Vec<(Proof, Hash)>,
    climber: Climber,
}

fn own_path(from: &mut Cursors<'_>) -> Option<Vec<Hash>> {
    let len = from.index(Column::Shape).filter(|len| *len <= PATH_HASHES_MAX)?;
    (0..len).map(|_| from.random().map(Hash)).collect()
}

impl Decoder {
    /// A root is worked out from the first run under it, so it is the signature that shows whether that run was sealed.
    pub fn decode(&mut self, from: &mut Cursors<'_>, run: &Run, fleet: FleetId) -> Option<Option<Box<Proof>>> {
        let place = match from.index(Column::Shape)? {
            NO_PROOF => return Some(None),
            NEW_SEAL => self.first(from, run, fleet)?,
            code => self.next(from, run, code - KNOWN_SEAL)?,
        };
        Some(Some(Box::new(self.seals[place].0.clone())))
    }

    fn first(&mut self, from: &mut Cursors<'_>, run: &Run, fleet: FleetId) -> Option<usize> {
        let flags = from.number(Column::Shape)?;
        // Its decoder knows the format's limits.
        let number = SealNumber::from_cbor(&from.number(Column::Shape)?.to_cbor()).ok()?;
        let mut small = || u32::try_from(from.number(Column::Shape)?).ok();
        let (count, index, signature) = (small()?, small()?, from.random()?);
        let previous = if flags & 2 == 0 { None } else { Some(SealId(from.random()?)) };
        let (path, leaf) = (own_path(from)?, run_leaf(run.last().id));
        let root = self.climber.climb(leaf, index, count, &path)?;
        let seal = Seal { fleet, writer: run.writer(), number, previous, more: flags & 1 != 0, count, root, signature };
        self.seals.push((Proof { seal, index, path }, leaf));
        Some(self.seals.len() - 1)
    }

    fn next(&mut self, from: &mut Cursors<'_>, run: &Run, back: usize) -> Option<usize> {
        let place = self.seals.len().checked_sub(back)?.checked_sub(1)?;
        let (last, leaf) = &mut self.seals[place];
        let index = u32::try_from(i64::from(last.index).checked_add(from.signed(Column::Shape)?)?).ok()?;
        let (branch, mut path) = (fork(last.index, index, last.seal.count)?, own_path(from)?);
        let below = last.path.len().checked_sub(branch.shared + 1)?;
        path.push(self.climber.climb(*leaf, branch.index, branch.count, &last.path[..below])?);
        path.extend_from_slice(&last.path[below + 1..]);
        (last.index, last.path, *leaf) = (index, path, run_leaf(run.last().id));
        Some(place)
    }
}
