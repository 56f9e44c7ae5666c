//! How much would be lost with the tablet.

use crate::{Replica, Result};
use std::collections::BTreeSet;
use twinlaw_exchange::Delivered;
use twinlaw_history::{Item, Pack, PhotoId, Tip, WriterId};
use twinlaw_store::Snapshot;

/// The sealed entries and photos that no plant is known to have saved. It is kept, so that a status reads only the packs
/// that are new since the last.
#[derive(Default)]
pub(super) struct Backlog {
    delivered: Delivered,
    /// The tablet's own chain is counted through these.
    counted: Vec<Tip>,
    entries: u64,
    photos: BTreeSet<PhotoId>,
}

impl Backlog {
    fn follow(mut self, me: WriterId, snapshot: &Snapshot) -> Result<Backlog> {
        // A plant gets photos after their packs, so what is beyond their marks includes the packs that it lacks.
        for pack in snapshot.missing(&[(me, [&self.delivered.photos[..], &self.counted].concat())]) {
            let (pack, mut is_saved) = (pack?, false);
            for saved in &self.delivered.packs {
                is_saved |= snapshot.descends(me, *saved, pack.tip()?)?;
            }
            for run in Pack::parse(pack.bytes, snapshot.fleet())?.items()?.iter().filter_map(Item::run) {
                self.entries += if is_saved { 0 } else { u64::from(run.count()) };
                for (id, _) in &run.summary().photos {
                    // Another life's pack may cite a photo whose bytes were never here.
                    self.photos.extend(snapshot.holds_photo(*id)?.then_some(*id));
                }
            }
        }
        Ok(Backlog { counted: snapshot.tips(me), ..self })
    }
}

impl Replica {
    /// When the oldest of that many unsent entries was saved. None if that was before this start.
    pub(crate) fn unsent_since_ms(&self, unsent: u64) -> Option<i64> {
        self.tablet.as_ref()?.ages.lock().of_last(unsent)
    }

    /// How many of a tablet's entries and photos no plant is known to have saved.
    pub(crate) fn unsent(&self, delivered: &Delivered) -> Result<u64> {
        let Some(tablet) = &self.tablet else { return Ok(0) };
        // Taken first, so that each caller has a later snapshot than the last.
        let mut backlog = tablet.backlog.lock();
        let journal = tablet.journal.lock();
        let (entries, photos) = (journal.entries(), Vec::from_iter(journal.unsealed.photos.keys().copied()));
        let snapshot = self.store().snapshot();
        drop(journal);
        let known = Some(std::mem::take(&mut *backlog)).filter(|known| known.delivered == *delivered);
        let known = known.unwrap_or_else(|| Backlog { delivered: delivered.clone(), ..Backlog::default() });
        *backlog = known.follow(self.identity().id(), &snapshot)?;
        let photos = backlog.photos.len() + photos.iter().filter(|id| !backlog.photos.contains(id)).count();
        Ok(entries + backlog.entries + photos as u64)
    }
}
