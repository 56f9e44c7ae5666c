//! Which runs that travel without their packs need no proof, since a later run by the same writer has one.

use crate::{EntryId, Position, Run, WriterId};
use foldhash::HashMap;

/// What [`vouch`] needs to know of a run.
#[derive(Debug, Clone, Copy)]
pub struct Outline<'a> {
    pub writer: WriterId,
    pub last: EntryId,
    pub parents: &'a [Position],
}

impl<'a> From<&'a Run> for Outline<'a> {
    fn from(run: &'a Run) -> Self {
        Outline { writer: run.writer(), last: run.last().id, parents: run.parents() }
    }
}

/// Works out which of one lane's `runs`, given in a causal order, need a proof. See [`Descent::vouch`].
pub fn vouch<E>(runs: &[Outline<'_>], visit: impl FnMut(usize, bool) -> Result<bool, E>) -> Result<(), E> {
    let (mut descent, mut ends) = (Descent::default(), HashMap::with_capacity_and_hasher(runs.len(), <_>::default()));
    for (index, run) in (0..).zip(runs) {
        descent.push(run.writer, run.parents.iter().filter_map(|parent| ends.get(&parent.id).copied()));
        ends.insert(run.last, index);
    }
    descent.vouch(visit)
}

/// Who wrote each of some runs, and which of them build on which.
#[derive(Default)]
pub struct Descent {
    /// Each writer's number, and by that, how many runs it has.
    numbers: HashMap<WriterId, u32>,
    counts: Vec<u32>,
    /// For each run, its writer's number and where its parents end.
    runs: Vec<(u32, usize)>,
    parents: Vec<u32>,
}

impl Descent {
    /// Adds a run. Its `parents` are the indexes of the earlier runs whose last entries it builds on.
    pub fn push(&mut self, writer: WriterId, parents: impl Iterator<Item = u32>) {
        let number = *self.numbers.entry(writer).or_insert(self.counts.len() as u32);
        self.counts.resize(self.numbers.len(), 0);
        self.counts[number as usize] += 1;
        self.parents.extend(parents);
        self.runs.push((number, self.parents.len()));
    }

    /// Calls `visit(index, vouched)` once for each run, and for one writer's runs from the last to the first. Sender and
    /// receiver make the same walk.
    ///
    /// A run is vouched for when a run by the same writer that vouches descends from its last entry, through last entries
    /// of these runs. `visit` answers whether this run vouches: that is, whether it has a proof.
    pub fn vouch<E>(&self, mut visit: impl FnMut(usize, bool) -> Result<bool, E>) -> Result<(), E> {
        // Only a writer with several runs can vouch for one, so only such a writer takes a bit. Each walk has 64 bits.
        let mut taken = 0_usize;
        let walk_and_bit = |count: &u32| {
            taken += usize::from(*count > 1);
            if *count > 1 { ((taken - 1) / 64, 1_u64 << ((taken - 1) % 64)) } else { (0, 0) }
        };
        let bits = Vec::from_iter(self.counts.iter().map(walk_and_bit));
        for walk in 0..taken.div_ceil(64).max(1) {
            let mut vouchers = vec![0; self.runs.len()];
            for (index, &(writer, end)) in self.runs.iter().enumerate().rev() {
                let (own_walk, bit) = bits[writer as usize];
                if own_walk == walk && visit(index, vouchers[index] & bit != 0)? {
                    vouchers[index] |= bit;
                }
                let (above, start) = (vouchers[index], index.checked_sub(1).map_or(0, |before| self.runs[before].1));
                self.parents[start..end].iter().for_each(|parent| vouchers[*parent as usize] |= above);
            }
        }
        Ok(())
    }
}
