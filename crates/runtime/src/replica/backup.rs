//! Copying a node's data while it runs.

use super::{Options, Replica};
use crate::Result;
use serde::Serialize;
use std::sync::Arc;
use twinlaw_history::Hash;
use twinlaw_store::{Disk, Source};

/// What a copy holds, by its own account.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct BackedUp {
    pub entries: u64,
    pub history_hash: Hash,
}

impl Replica {
    /// Copies all that was acknowledged before the call into an empty folder, which then opens as this node.
    pub fn backup(&self, target: Arc<dyn Disk>) -> Result<BackedUp> {
        let (shelved, reader) = (self.store.shelf().list(), self.reader());
        reader.journal().map_or(Ok(()), |journal| journal.copy_to(target.clone()))?;
        let snapshot = reader.snapshot.clone();
        drop(reader);
        snapshot.copy_to(&*target)?;

        // The copy writes no entries, so it needs no nonce of its own.
        let copy = Replica::open(
            target.clone(),
            self.identity.clone(),
            0,
            Options { cache_bytes: 0, ..self.options.clone() },
        )?;
        copy.set_work_list((*self.work_list()).clone())?;
        let mut notes = self.notes.lock().clone();
        notes.retain(|key, _| !super::UNCOPIED_NOTES.contains(&key.as_str()));
        notes.iter().try_for_each(|(key, value)| copy.set_note(key, Some(value)))?;
        let mut has_moved = false;
        for suffix in shelved {
            match self.store.shelf().load(suffix.id)? {
                Some(spool) => copy.store.shelf().put(&[&copy.store.verify(spool, Source::Own)?])?,
                None => has_moved = true,
            }
        }
        // What left the shelf meanwhile is in the log, after the snapshot.
        if has_moved {
            let (now, mut spool) = (self.store.snapshot(), copy.store.spool());
            now.packs_between(snapshot.position()..now.position()).try_for_each(|pack| spool.append_pack(&pack?.1))?;
            if !spool.is_empty() {
                copy.admit(&[Arc::new(copy.store.verify(spool, Source::Own)?)])?;
            }
        }
        target.reserve(0).map_err(twinlaw_store::Error::from)?;
        Ok(BackedUp { entries: copy.entries(), history_hash: copy.history_hash()? })
    }
}
