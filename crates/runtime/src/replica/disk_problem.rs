//! Whether a node's disk keeps it from doing its job.

use super::Replica;
use crate::{Code, Error, Result};
use twinlaw_exchange::{Deferral, Delay};

/// A plant with less room than this cannot count on saving even one tick with its parity.
const FREE_BYTES_MIN: u64 = 64 << 10;

impl Replica {
    /// Says why a plant could not save history that a peer has, for as long as it lacks that.
    pub(crate) fn set_unsaved_history(&self, cause: Option<Deferral>) {
        *self.unsaved_history.lock() = cause;
    }

    /// Fails if the store's files have been taken away, or if a plant cannot save history. A tablet with a full disk
    /// still delivers, and says so to each call that it refuses.
    pub fn require_working_disk(&self) -> Result<()> {
        self.disk.check_names().map_err(twinlaw_store::Error::from)?;
        if self.tablet.is_some() {
            return Ok(());
        }
        if let Some(Deferral { delay, reason }) = &*self.unsaved_history.lock() {
            let code = if *delay == Delay::DiskFull { Code::DiskFull } else { Code::Storage };
            let detail = format!("this plant cannot save other nodes' history, so its readings may be old: {reason}");
            return Err(Error::new(code, detail));
        }
        let is_full = self.disk.free_bytes().is_some_and(|free| free < FREE_BYTES_MIN);
        let full = self.want_of_room().or_else(|| is_full.then(|| "the disk is full".to_owned()));
        full.map_or_else(|| self.room().require_all(), |detail| Err(Error::new(Code::DiskFull, detail)))
    }
}
