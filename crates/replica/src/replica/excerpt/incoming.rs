//! Taking in the answer to a work list. Its chunks are verified as they come, and admitted all at once at the end, so a
//! tablet never shows some of a tick's runs without the others.

use super::checkers::Checkers;
use super::chunk::Receiver;
use super::mark::Mark;
use super::staging::{Staged, Staging};
use crate::Replica;
use bytes::Bytes;
use std::collections::VecDeque;
use twinlaw_exchange::Kept;
use twinlaw_history::{Refusal, WriterId};
use twinlaw_store::{Chunk, Gathering, Result, Snapshot, Verified};

/// A call verifies this many chunks, or as many more as it brings.
const BATCH_CHUNKS: usize = 32;

pub struct IncomingLanes {
    staging: Staging,
    kept: Vec<Kept>,
    /// What is staged and has yet to be verified.
    unverified: VecDeque<Staged>,
    receiver: Receiver,
    checkers: Checkers,
    gathering: Gathering,
}

impl IncomingLanes {
    /// Goes on from what was kept of this peer's earlier answers, if `asked`, a digest of the lanes, is still the same.
    pub fn new(replica: &Replica, peer: WriterId, asked: u64) -> IncomingLanes {
        let (staging, records, kept) = Staging::open(replica.disk.clone(), &replica.store.snapshot(), peer, asked);
        let kept = kept.iter().map(Mark::to_kept).collect();
        let unverified = records.into_iter().chain([Staged::Answer]).collect();
        IncomingLanes {
            staging,
            kept,
            unverified,
            receiver: Receiver::default(),
            checkers: Checkers::default(),
            gathering: Gathering::new(&replica.store),
        }
    }

    /// How far the earlier answers came, the newest last.
    pub fn kept(&self) -> &[Kept] {
        &self.kept
    }

    /// Keeps the next chunks, and verifies some. Those of earlier answers come first, a few at a time, since keeping
    /// what arrives matters more to a tablet that may be stopped again.
    pub fn take(&mut self, replica: &Replica, chunks: &[Bytes]) -> Result<()> {
        let (staged, held) = (self.staging.keep(chunks)?, replica.store.snapshot());
        if self.unverified.iter().all(|staged| matches!(staged, Staged::Answer)) {
            self.verify(&held, 1)?;
            return chunks.iter().try_for_each(|chunk| self.check(&held, chunk));
        }
        self.unverified.extend(staged);
        self.verify(&held, chunks.len().next_multiple_of(BATCH_CHUNKS))
    }

    fn verify(&mut self, held: &Snapshot, mut chunks_max: usize) -> Result<()> {
        while let Some(staged) = self.unverified.pop_front_if(|_| chunks_max > 0) {
            let Staged::Chunk(place) = staged else {
                self.receiver.begin_answer();
                continue;
            };
            chunks_max -= 1;
            self.check(held, &self.staging.read(place)?.into())?;
        }
        Ok(())
    }

    fn check(&mut self, held: &Snapshot, chunk: &Bytes) -> Result<()> {
        let opened = self.receiver.open(chunk).map_err(Refusal::from)?.into_iter().flat_map(Chunk::parted);
        opened.filter_map(|chunk| self.checkers.give(held, chunk)).try_for_each(|pack| self.gathering.add(held, pack?))
    }

    /// The whole answer, or none if it brings nothing. Call [`IncomingLanes::forget`] once that is admitted.
    pub fn finish(&mut self, replica: &Replica) -> Result<Option<Verified>> {
        let held = replica.store.snapshot();
        self.verify(&held, usize::MAX)?;
        while let Some(pack) = self.checkers.take() {
            self.gathering.add(&held, pack?)?;
        }
        std::mem::replace(&mut self.gathering, Gathering::new(&replica.store)).finish()
    }

    /// Drops what is kept of this peer's answers. Once the tablet `is_level`, it has no use for other peers' either.
    pub fn forget(&self, is_level: bool) {
        self.staging.remove(is_level);
    }
}
