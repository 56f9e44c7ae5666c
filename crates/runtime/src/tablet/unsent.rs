//! How much would be lost with the tablet.

use crate::{Replica, Result};
use std::collections::BTreeSet;
use twinlaw_exchange::Delivered;
use twinlaw_history::{Item, Pack};

impl Replica {
    /// How many of a tablet's entries and photos no plant is known to have saved.
    pub(crate) fn unsent(&self, delivered: &Delivered) -> Result<u64> {
        let reader = self.reader();
        let Some(journal) = reader.journal() else { return Ok(0) };
        let (mut entries, mut photos) =
            (journal.entries(), BTreeSet::from_iter(journal.unsealed.photos.keys().copied()));
        let (snapshot, me) = (reader.snapshot.clone(), self.identity().id());
        drop(reader);
        // A plant gets photos after their packs, so these include the packs that it lacks.
        for pack in snapshot.missing(&[(me, delivered.photos.clone())]) {
            let (pack, mut is_saved) = (pack?, false);
            for saved in &delivered.packs {
                is_saved |= snapshot.descends(me, *saved, pack.tip)?;
            }
            for run in Pack::parse(pack.bytes, snapshot.fleet())?.items()?.iter().filter_map(Item::run) {
                entries += if is_saved { 0 } else { u64::from(run.count()) };
                for (id, _) in &run.summary().photos {
                    // A patch may cite a photo whose bytes were never here.
                    photos.extend(snapshot.holds_photo(*id)?.then_some(*id));
                }
            }
        }
        Ok(entries + photos.len() as u64)
    }
}
