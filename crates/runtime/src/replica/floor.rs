//! A plant whose old history is in an archive.

use super::Replica;
use crate::Result;
use twinlaw_archive::{Archive, Manifest};
use twinlaw_store::{LogPosition, Rise};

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
        self.fetching(|| Ok(self.store.plan_rise(position, era)?))?.map_or(Ok(false), |rise| self.rise(rise))
    }

    /// As [`Store::rise`](twinlaw_store::Store::rise). It does not wait for the archive.
    pub(crate) fn rise(&self, rise: Rise) -> Result<bool> {
        let has_risen = self.store.rise(rise).map_err(Into::into);
        // Also after an error, the ledger's snapshot may be of the old floor.
        self.set_memos(None::<(&[u8], &[u8])>)?;
        has_risen
    }
}
