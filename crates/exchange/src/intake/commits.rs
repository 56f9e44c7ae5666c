//! Large suffixes that have been verified, and wait for their commit.
//!
//! A tick's sync carries whatever was appended before it. So only two of these commits are under way at a time, one being
//! prepared while the other waits for the disk. Each takes all that has gathered, up to a size that a tick can wait for.
//!
//! A commit's two syncs cost the processor a third as much as verifying a shift. So while many more are being verified, it waits for some.

use super::batch::{Batch, Import, Sharing};
use std::collections::VecDeque;

const RUNNING_MAX: usize = 2;
pub(super) const COMMIT_BYTES: u64 = 1 << 20;
/// The longest that a commit waits for more.
pub(super) const GATHER_MS: u64 = 12;

#[derive(Default)]
pub(super) struct Commits {
    verifying: usize,
    verified: VecDeque<Batch>,
    /// When the first of those has waited long enough.
    due_ms: u64,
    running: usize,
}

impl Commits {
    /// [`Commits::push`] follows.
    pub fn expect(&mut self) {
        self.verifying += 1;
    }

    pub fn push(&mut self, batch: Batch, now_ms: u64) {
        if self.verified.is_empty() {
            self.due_ms = now_ms + GATHER_MS;
        }
        self.verifying -= 1;
        self.verified.push_back(batch);
    }

    pub fn wake_ms(&self) -> Option<u64> {
        (!self.verified.is_empty() && self.running < RUNNING_MAX).then_some(self.due_ms)
    }

    fn has_gathered(&self) -> bool {
        self.verified.len() >= self.verifying
            || self.verified.iter().map(|it| it.bytes).sum::<u64>() >= COMMIT_BYTES / 2
    }

    pub fn take(&mut self, now_ms: u64) -> Option<Import> {
        self.wake_ms().filter(|due_ms| now_ms >= *due_ms || self.has_gathered())?;
        let first = self.verified.pop_front()?;
        let (shelve, mut bytes, mut batches) = (first.shelve, first.bytes, vec![first]);
        for batch in std::mem::take(&mut self.verified) {
            if batch.shelve == shelve && bytes + batch.bytes <= COMMIT_BYTES {
                bytes += batch.bytes;
                batches.push(batch);
            } else {
                self.verified.push_back(batch);
            }
        }
        self.running += 1;
        Some(Import { batches, sharing: Sharing::Large })
    }

    pub fn on_committed(&mut self) {
        self.running -= 1;
    }
}
