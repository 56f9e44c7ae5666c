//! Room on the disk that is kept for sealing the journal, so that a full disk cannot strand what was acknowledged.

use std::sync::Arc;
use twinlaw_replica::Result;
use twinlaw_store::Disk;

/// The reserve changes in steps of this size, so that most calls need not touch it.
const STEP_BYTES: u64 = 256 << 10;
/// For the seal itself, the next journal file and the blocks that a file system rounds up to.
const SPARE_BYTES: u64 = 128 << 10;

/// The most that sealing a journal of this size writes, even if none of it compresses.
fn needed_bytes(journal_bytes: u64) -> u64 {
    (journal_bytes + journal_bytes / 8 + SPARE_BYTES).next_multiple_of(STEP_BYTES)
}

pub(super) struct Reserve {
    disk: Arc<dyn Disk>,
    size_bytes: u64,
    /// The disk had room for all of it.
    is_whole: bool,
}

impl Reserve {
    pub fn new(disk: Arc<dyn Disk>) -> Reserve {
        Reserve { disk, size_bytes: 0, is_whole: false }
    }

    /// Keeps enough for a journal that is about to grow to this size, or fails and keeps what it had.
    pub fn grow(&mut self, journal_bytes: u64) -> Result<()> {
        let before_bytes = self.size_bytes;
        let grown = self.resize(needed_bytes(journal_bytes));
        Ok(grown.inspect_err(|_| drop(self.resize(before_bytes))).map_err(twinlaw_store::Error::from)?)
    }

    /// Keeps what a journal of this size needs, as far as there is room, and gives back the rest.
    pub fn fit(&mut self, journal_bytes: u64) {
        let _ = self.resize(needed_bytes(journal_bytes));
    }

    /// Gives all of it back, until the next [`Reserve::fit`].
    pub fn release(&mut self) {
        let _ = self.resize(0);
    }

    fn resize(&mut self, size_bytes: u64) -> std::io::Result<()> {
        if self.is_whole && self.size_bytes == size_bytes {
            return Ok(());
        }
        let resized = self.disk.reserve(size_bytes);
        (self.size_bytes, self.is_whole) = (size_bytes, resized.is_ok());
        resized
    }
}
