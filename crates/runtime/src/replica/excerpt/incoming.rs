//! Taking in the answer to a work list. Its chunks are verified as they come, and admitted all at once at the end, so a
//! tablet never shows some of a tick's runs without the others.

use super::chunk::{Opened, Receiver};
use super::mark::Mark;
use super::staging::{Staged, Staging};
use crate::Replica;
use bytes::Bytes;
use parking_lot::Mutex;
use std::collections::{BTreeMap, VecDeque};
use twinlaw_exchange::Kept;
use twinlaw_history::{Refusal, Signers, WriterId};
use twinlaw_store::{Gathering, Result, Snapshot, Verified};

/// Chunks that are checked side by side, and the threads that do it. That happens only while the link is faster than
/// one core.
const BATCH_CHUNKS: usize = 32;
const THREADS_MAX: usize = 4;
/// The roots whose keys get a table while an answer comes.
const ROOTS_MAX: usize = 4;

pub struct IncomingLanes {
    staging: Staging,
    kept: Vec<Kept>,
    /// What is staged and has yet to be verified.
    unverified: VecDeque<Staged>,
    receiver: Receiver,
    roots: Signers,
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
            roots: Signers::new(ROOTS_MAX),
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
        self.unverified.extend(self.staging.keep(chunks)?);
        (0..chunks.len().div_ceil(BATCH_CHUNKS)).try_for_each(|_| self.verify_some(&replica.store.snapshot()))
    }

    fn verify_some(&mut self, held: &Snapshot) -> Result<()> {
        let mut batch = Vec::new();
        while let Some(staged) = self.unverified.pop_front_if(|_| batch.len() < BATCH_CHUNKS) {
            match staged {
                Staged::Answer => self.receiver.begin_answer(),
                Staged::Chunk(place) => {
                    batch.extend(self.receiver.open(&self.staging.read(place)?.into()).map_err(Refusal::from)?)
                }
            }
        }
        check_all(held, &self.roots, batch, &mut self.gathering)
    }

    /// The whole answer, or none if it brings nothing. Call [`IncomingLanes::forget`] once that is admitted.
    pub fn finish(&mut self, replica: &Replica) -> Result<Option<Verified>> {
        while !self.unverified.is_empty() {
            self.verify_some(&replica.store.snapshot())?;
        }
        std::mem::replace(&mut self.gathering, Gathering::new(&replica.store)).finish()
    }

    /// Drops what is kept of this peer's answers. Once the tablet `is_level`, it has no use for other peers' either.
    pub fn forget(&self, is_level: bool) {
        self.staging.remove(is_level);
    }
}

/// Checks chunks side by side, and adds them in order. No thread waits for another until all have been checked.
fn check_all(held: &Snapshot, roots: &Signers, chunks: Vec<Opened>, gathering: &mut Gathering) -> Result<()> {
    let threads = match chunks.len() {
        0 | 1 => 1,
        many => std::thread::available_parallelism().map_or(1, usize::from).min(THREADS_MAX).min(many),
    };
    let chunks = Mutex::new(chunks.into_iter().enumerate());
    // The packs that wait for earlier ones. Then how many have been added or the first error, and where they go.
    let (checked, added) = (Mutex::new(BTreeMap::new()), Mutex::new((Ok(0), gathering)));
    let add_due = |(count, gathering): &mut (Result<usize>, &mut Gathering)| {
        while let Some((index, pack)) = count.as_ref().ok().and_then(|next| checked.lock().remove_entry(next)) {
            *count = Result::and_then(pack, |pack| gathering.add(held, pack)).map(|()| index + 1);
        }
        count.is_ok()
    };
    let work = || {
        while let Some((index, chunk)) = Some(&chunks).and_then(|chunks| chunks.lock().next()) {
            let pack = chunk.check(held, roots);
            checked.lock().insert(index, pack);
            if added.try_lock().is_some_and(|mut added| !add_due(&mut added)) {
                chunks.lock().by_ref().for_each(drop);
            }
        }
    };
    std::thread::scope(|scope| {
        // If there is no room for a thread, this one does its share.
        (1..threads).for_each(|_| drop(std::thread::Builder::new().spawn_scoped(scope, work)));
        work();
    });
    let mut added = added.into_inner();
    add_due(&mut added);
    added.0.map(drop)
}
