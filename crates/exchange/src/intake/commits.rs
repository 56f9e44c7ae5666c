//! Large suffixes that have been verified, and wait for their commit.
//!
//! A tick's sync carries whatever was appended before it. So only two of these commits are under way at a time, one being
//! prepared while the other waits for the disk. Each takes all that has gathered, up to a size that a tick can wait for.

use super::batch::{Batch, Import, Sharing};
use std::collections::VecDeque;

const RUNNING_MAX: usize = 2;
pub(super) const COMMIT_BYTES: u64 = 1 << 20;

#[derive(Default)]
pub(super) struct Commits {
    verified: VecDeque<Batch>,
    running: usize,
}

impl Commits {
    pub fn push(&mut self, batch: Batch) {
        self.verified.push_back(batch);
    }

    pub fn take(&mut self) -> Option<Import> {
        let first = self.verified.pop_front_if(|_| self.running < RUNNING_MAX)?;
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
