//! The log's records for a long suffix, written and synced while the rest of it is still arriving.
//!
//! It is a bet that every pack will be logged. If that is lost, or the disk fails, admission writes the records itself.

use crate::Result;
use crate::disk::{Syncing, Temporary};
use crate::log::{Kind, Log, Staged};

pub(crate) struct WrittenAhead {
    staged: Staged,
    syncing: Option<Syncing>,
    /// The bytes that were in the file when the last sync began.
    synced_bytes: u64,
}

impl WrittenAhead {
    pub fn new(temporary: Temporary, log: &Log) -> Result<WrittenAhead> {
        Ok(WrittenAhead { staged: Staged::new(temporary, log)?, syncing: None, synced_bytes: 0 })
    }

    /// Adds an unsealed pack, which the log never abridges.
    pub fn push(&mut self, pack: &[u8]) -> Result<()> {
        self.staged.push(Kind::Data, pack)?;
        self.sync_behind()
    }

    /// No more will be added.
    pub fn close(&mut self) -> Result<()> {
        self.staged.write()?;
        self.sync_behind()
    }

    fn sync_behind(&mut self) -> Result<()> {
        self.syncing.take_if(|syncing| syncing.is_finished()).map_or(Ok(()), wait)?;
        let (file, written_bytes) = self.staged.written();
        if self.syncing.is_none() && written_bytes > self.synced_bytes {
            (self.syncing, self.synced_bytes) = (file.clone().sync_behind(), written_bytes);
        }
        Ok(())
    }

    /// Once this returns, all of it is durable.
    pub fn finish(self) -> Result<Staged> {
        self.syncing.map_or(Ok(()), wait)?;
        self.staged.finish()
    }
}

/// A failure is reported only once, so the last sync cannot stand for the earlier ones.
fn wait(syncing: Syncing) -> Result<()> {
    Ok(syncing.join().expect("syncing does not panic")?)
}
