//! The end of the pack log, which is in memory until it has been acknowledged.
//!
//! So a batch is appended with no system call, and is written by whoever syncs next.

use super::frame::{self, Kind};
use super::{End, Framed, Header, Log};
use bytes::Bytes;
use parking_lot::RwLock;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

/// Whole records, and the position of the first.
pub(super) type Stretch = (u64, Bytes);

pub(super) struct Tail {
    /// Where the first stretch starts, so that other reads take no lock.
    start: AtomicU64,
    /// They ascend.
    stretches: RwLock<VecDeque<Stretch>>,
}

impl Default for Tail {
    fn default() -> Tail {
        Tail { start: u64::MAX.into(), stretches: RwLock::default() }
    }
}

impl Tail {
    fn change(&self, change: impl FnOnce(&mut VecDeque<Stretch>)) {
        let mut stretches = self.stretches.write();
        change(&mut stretches);
        self.start.store(stretches.front().map_or(u64::MAX, |(start, _)| *start), SeqCst);
    }

    pub fn is_empty(&self) -> bool {
        self.start.load(SeqCst) == u64::MAX
    }

    /// Keeps only the stretches that start among these positions.
    pub fn keep(&self, starts: Range<u64>) {
        self.change(|stretches| stretches.retain(|(start, _)| starts.contains(start)));
    }

    /// Leaves only these bytes, which the file has.
    pub fn begin_with(&self, start: u64, bytes: Vec<u8>) {
        self.change(|stretches| *stretches = VecDeque::from_iter((!bytes.is_empty()).then(|| (start, bytes.into()))));
    }

    pub fn starting_in(&self, starts: Range<u64>) -> Vec<Stretch> {
        self.stretches.read().iter().filter(|(start, _)| starts.contains(start)).cloned().collect()
    }

    /// None unless the range starts in a stretch. What lies past that stretch reads as zeros.
    pub fn read(&self, range: Range<u64>) -> Option<Vec<u8>> {
        if range.start < self.start.load(SeqCst) {
            return None;
        }
        let (start, held) = self.stretches.read().iter().rfind(|(start, _)| *start <= range.start)?.clone();
        let held = held.get((range.start - start) as usize..).filter(|held| !held.is_empty())?;
        let size_bytes = (range.end - range.start) as usize;
        let mut bytes = held[..held.len().min(size_bytes)].to_vec();
        bytes.resize(size_bytes, 0);
        Some(bytes)
    }
}

impl End {
    pub fn after_mark(self) -> End {
        End { position: self.position + Header::MARK.record_bytes(), ..self }
    }
}

impl Log {
    /// Whether a batch may follow one that is not yet acknowledged.
    pub fn shares_syncs(&self) -> bool {
        self.has_head(self.last_start()) && !self.has_unsaved()
    }

    /// The bytes that end a batch whose records end here, and where its commit ends.
    pub(super) fn ending(&self, records: End) -> (Vec<u8>, End) {
        let (mut bytes, position) = (Vec::new(), records.position + Header::COMMIT.record_bytes());
        frame::encode(Kind::Commit, 0, &records.digest.to_le_bytes(), &mut bytes);
        if self.shares_syncs() {
            frame::encode(Kind::Mark, position, &[], &mut bytes);
        }
        (bytes, End { position, ..records })
    }
}

/// A batch that is being appended to the tail. Its records can be read at once.
pub(crate) struct OpenBatch {
    log: Arc<Log>,
    start: u64,
    pub end: End,
}

impl OpenBatch {
    pub fn new(log: Arc<Log>, start: End) -> OpenBatch {
        OpenBatch { log, start: start.position, end: start }
    }

    fn push(&mut self, bytes: Vec<u8>) -> Range<u64> {
        let start = self.end.position;
        self.end.position += bytes.len() as u64;
        self.log.tail.change(|stretches| stretches.push_back((start, bytes.into())));
        start..self.end.position
    }

    pub fn append(&mut self, kind: Kind, payload: &[u8]) -> Range<u64> {
        let mut framed = Framed::default();
        framed.push(kind, payload);
        self.append_all(framed)
    }

    pub fn append_all(&mut self, Framed { bytes, summaries, .. }: Framed) -> Range<u64> {
        self.end.digest = summaries.into_iter().fold(self.end.digest, frame::extend_digest);
        self.push(bytes)
    }

    /// Appends its commit, and returns where that ends.
    pub fn finish(mut self) -> End {
        let (mut bytes, end) = self.log.ending(self.end);
        let mark = bytes.split_off(Header::COMMIT.record_bytes() as usize);
        // The mark stays in the tail after its batch, since it gets its parity with the next.
        [bytes, mark].into_iter().filter(|bytes| !bytes.is_empty()).for_each(|bytes| _ = self.push(bytes));
        end
    }

    pub fn abandon(self) {
        self.log.tail.keep(0..self.start);
    }
}
