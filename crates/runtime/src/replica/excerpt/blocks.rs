//! A busy lane in blocks, each proven, hashed and compressed once for all the tablets that fetch it.
//!
//! A block is a fixed range of a lane's places in the log, as one unsealed pack. It relies on the next range to vouch for
//! its plants' runs, so it is sent only together with all of that one.

use crate::Result;
use crate::replica::Cached;
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use twinlaw_history::{FleetId, Item, PackBuilder, PlanId, Run, WriterId};
use twinlaw_store::RunPlace;

/// Enough that each of 40 plants has most likely written in the next range too.
pub(super) const BLOCK_RUNS: usize = 256;
/// The most runs of a block that are sent though they are not wanted.
const SPARE_RUNS_MAX: usize = BLOCK_RUNS / 8;
/// A range with more than this is not made a block, which must fit in a pack.
pub(super) const BLOCK_BYTES_MAX: usize = 4 << 20;
/// Whoever reads a busy lane reads all of it, so its frames can be large.
const FRAME_BYTES: usize = 128 << 10;

pub(super) struct Block {
    pub pack: Bytes,
    pub entries: u64,
    pub writers: Vec<WriterId>,
    pub plans: Vec<PlanId>,
    /// How many writers were revoked when its proofs were chosen. None is ever restored.
    revocations: usize,
}

impl Block {
    pub fn new(fleet: FleetId, items: &[Item], revocations: usize) -> Result<Block> {
        let (mut pack, runs) = (PackBuilder::default(), || items.iter().filter_map(Item::run));
        items.iter().for_each(|item| pack.push(item));
        let writers: BTreeSet<_> = runs().map(Run::writer).collect();
        let plans: BTreeSet<_> = runs().flat_map(|run| &run.summary().plans).copied().collect();
        Ok(Block {
            pack: pack.unsealed_in_frames(fleet, FRAME_BYTES)?.bytes().clone(),
            entries: runs().map(|run| u64::from(run.count())).sum(),
            writers: Vec::from_iter(writers),
            plans: Vec::from_iter(plans),
            revocations,
        })
    }

    fn size_bytes(&self) -> usize {
        size_of::<Block>() + self.pack.len() + size_of_val(&self.writers[..]) + size_of_val(&self.plans[..])
    }
}

/// The blocks of one lane that the next tablet will want too, by the index of their first place.
#[derive(Default)]
pub(crate) struct Blocks {
    by_first: BTreeMap<usize, Arc<Block>>,
    size_bytes: usize,
}

impl Cached for Blocks {
    fn size_bytes(&self) -> usize {
        self.size_bytes
    }
}

impl Blocks {
    pub(super) fn get(&self, first: usize, revocations: usize) -> Option<Arc<Block>> {
        self.by_first.get(&first).filter(|block| block.revocations == revocations).cloned()
    }

    pub(super) fn keep(&mut self, first: usize, block: Arc<Block>) {
        self.size_bytes += block.size_bytes();
        self.size_bytes -= self.by_first.insert(first, block).map_or(0, |old| old.size_bytes());
    }
}

/// Some of the places that a tablet wants.
pub(super) enum Stretch<'a> {
    Loose(&'a [RunPlace]),
    /// With the range after it.
    Block {
        first: usize,
        own: &'a [RunPlace],
        later: &'a [RunPlace],
    },
}

/// Those of `wanted` that are among `all` a lane's places, and the rest of any block that they nearly fill. The tablet
/// has that rest, but taking it again costs less than making the block anew without it.
pub(super) fn rounded(all: &[RunPlace], wanted: &[RunPlace]) -> Vec<RunPlace> {
    let mut rounded = Vec::with_capacity(wanted.len() + SPARE_RUNS_MAX);
    let mut wanted = wanted.iter().peekable();
    for range in all.chunks(BLOCK_RUNS) {
        let start = rounded.len();
        for place in range {
            while wanted.next_if(|next| *next < place).is_some() {}
            rounded.extend(wanted.next_if_eq(&place));
        }
        if range.len() == BLOCK_RUNS && rounded.len() - start + SPARE_RUNS_MAX >= BLOCK_RUNS {
            rounded.truncate(start);
            rounded.extend(range);
        }
    }
    rounded
}

/// Cuts `wanted`, which are some of `all` a lane's places, into blocks and what lies between. Both ascend.
pub(super) fn stretches<'a>(all: &[RunPlace], wanted: &'a [RunPlace]) -> Vec<Stretch<'a>> {
    let (mut stretches, mut done) = (Vec::new(), 0);
    for first in (0..all.len()).step_by(BLOCK_RUNS) {
        let Ok(start) = wanted.binary_search(&all[first]) else { continue };
        let Some(both) = wanted.get(start..start + 2 * BLOCK_RUNS) else { break };
        if both.last() == all.get(first + both.len() - 1) {
            let (own, later) = both.split_at(BLOCK_RUNS);
            stretches.extend((done < start).then(|| Stretch::Loose(&wanted[done..start])));
            stretches.push(Stretch::Block { first, own, later });
            done = start + BLOCK_RUNS;
        }
    }
    stretches.push(Stretch::Loose(&wanted[done..]));
    stretches
}
