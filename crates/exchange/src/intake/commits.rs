//! Large suffixes that have been verified, and wait for their commit.
//!
//! A commit holds the lock through its fsync, and ticks need that lock too. So only one of these commits is under way at a
//! time, and it takes all that has gathered meanwhile, up to a size that a tick can wait for.

use super::BATCH_BYTES;
use super::batch::{Batch, Import, Sharing};
use std::collections::VecDeque;

#[derive(Default)]
pub(super) struct Commits {
    verified: VecDeque<Batch>,
    is_busy: bool,
}

impl Commits {
    pub fn push(&mut self, batch: Batch) {
        self.verified.push_back(batch);
    }

    pub fn take(&mut self) -> Option<Import> {
        let first = self.verified.pop_front_if(|_| !self.is_busy)?;
        let (shelve, mut bytes, mut batches) = (first.shelve, first.bytes, vec![first]);
        for batch in std::mem::take(&mut self.verified) {
            if batch.shelve == shelve && bytes + batch.bytes <= BATCH_BYTES {
                bytes += batch.bytes;
                batches.push(batch);
            } else {
                self.verified.push_back(batch);
            }
        }
        self.is_busy = true;
        Some(Import { batches, sharing: Sharing::Large })
    }

    pub fn on_committed(&mut self) {
        self.is_busy = false;
    }
}
