//! A plant whose old history is in an archive.

use super::Replica;
use crate::Result;
use twinlaw_archive::{Archive, Manifest};
use twinlaw_store::LogPosition;

impl Replica {
    pub fn archive(&self) -> Option<&Archive> {
        self.options.archive.as_ref()
    }

    /// Tries something until nothing that it needs is cold, and fetches between the tries. A dead archive can hold the
    /// thread for ever, so it must be one that nothing else needs.
    pub fn fetching<T>(&self, mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
        match self.archive() {
            Some(archive) => self.store.blocks().warm(archive, attempt),
            None => attempt(),
        }
    }

    /// As [`Store::raise_floor`](twinlaw_store::Store::raise_floor). It waits for the archive.
    pub fn raise_floor(&self, position: LogPosition, era: &Manifest) -> Result<bool> {
        let has_risen = self.fetching(|| Ok(self.store.raise_floor(position, era)?));
        // Also after an error, the ledger's snapshot may be of the old floor.
        self.set_memos(None::<(&[u8], &[u8])>)?;
        has_risen
    }
}
