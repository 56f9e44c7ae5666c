//! The threads that check the chunks of a long answer, while its later chunks are still arriving.
//!
//! Results are taken in order, and only at points that the chunks themselves decide. So what a tablet does never depends on
//! which thread was quicker.

use crossbeam_channel::{Receiver, Sender, bounded, unbounded};
use std::collections::VecDeque;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use twinlaw_history::Signers;
use twinlaw_store::{CheckedPack, Chunk, Result, Snapshot};

const THREADS_MAX: usize = 4;
/// Chunks that may be given out before the oldest must be taken back. It bounds their memory.
const PENDING_MAX: usize = 2 * THREADS_MAX;
/// An answer that is no longer than this is not worth a thread.
const UNSHARED_BYTES_MAX: usize = 16 << 10;
/// The roots whose keys get a table while an answer comes.
const ROOTS_MAX: usize = 4;

type Work = Box<dyn FnOnce() + Send>;

pub(super) struct Checkers {
    roots: Arc<Signers>,
    /// None until it is needed. Sending fails if there was no room for any thread.
    work: Option<Sender<Work>>,
    threads: Vec<JoinHandle<()>>,
    pending: VecDeque<Receiver<Result<CheckedPack>>>,
    given_bytes: usize,
}

impl Default for Checkers {
    fn default() -> Self {
        let (work, threads, pending, given_bytes) = Default::default();
        Checkers { roots: Signers::new(ROOTS_MAX).into(), work, threads, pending, given_bytes }
    }
}

/// No thread outlives it, since one that still had a snapshot would keep the store's folder locked.
impl Drop for Checkers {
    fn drop(&mut self) {
        self.work = None;
        self.threads.drain(..).for_each(|thread| _ = thread.join());
    }
}

impl Checkers {
    fn start_threads(&mut self) {
        let (sender, receiver) = unbounded::<Work>();
        for _ in 0..thread::available_parallelism().map_or(1, usize::from).min(THREADS_MAX) {
            let receiver = receiver.clone();
            let work_all = move || receiver.iter().for_each(|work| work());
            self.threads.extend(thread::Builder::new().name("check".into()).spawn(work_all));
        }
        self.work = Some(sender);
    }

    /// Begins to check a chunk. Returns the oldest result if too many are pending.
    pub fn give(&mut self, held: &Snapshot, chunk: Chunk) -> Option<Result<CheckedPack>> {
        self.given_bytes += chunk.body.len();
        let (held, roots, (done, result)) = (held.clone(), self.roots.clone(), bounded(1));
        let work: Work = Box::new(move || drop(done.send(chunk.check(&held, &roots))));
        self.pending.push_back(result);
        if self.given_bytes > UNSHARED_BYTES_MAX && self.work.is_none() {
            self.start_threads();
        }
        match &self.work {
            Some(sender) => sender.send(work).unwrap_or_else(|unsent| unsent.0()),
            None => work(),
        }
        if self.pending.len() > PENDING_MAX { self.take() } else { None }
    }

    /// Waits for the oldest result. None if nothing is pending.
    pub fn take(&mut self) -> Option<Result<CheckedPack>> {
        self.pending.pop_front().map(|result| result.recv().expect("checking a chunk does not panic"))
    }
}
