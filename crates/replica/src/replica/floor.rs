//! A plant whose old history is in an archive.

use super::Replica;
use crate::{Code, Error, Result};
use twinlaw_archive::{Archive, Manifest, gather};
use twinlaw_history::Role;
use twinlaw_store::{LogPosition, Rise, Share, Snapshot};

/// The most lanes that a walk fetches ahead.
const AHEAD_LANES: usize = 1_024;
/// A lane leaves memory once this much has been logged since its last use. So a larger budget takes no more memory.
const RETIRED_BYTES: u64 = 512 << 20;

impl Replica {
    pub fn archive(&self) -> Option<&Archive> {
        self.options.archive.as_ref()
    }

    pub fn set_doubt(&self, doubt: Option<String>) {
        *self.doubt.write() = doubt;
    }

    /// Fails while an archive may have history that this plant has lost.
    pub fn require_no_doubt(&self) -> Result<()> {
        self.doubt.read().clone().map_or(Ok(()), |why| Err(Error::new(Code::ArchiveStalled, why)))
    }

    /// The same for a work list, which passes if none of its parts has an order here, since no such part can read as released.
    pub fn require_no_doubt_of<'a>(&self, held: &Snapshot, parts: impl Iterator<Item = &'a str>) -> Result<()> {
        let Err(doubt) = self.require_no_doubt() else { return Ok(()) };
        for part in parts {
            if held.may_be_old(part)? {
                return Err(doubt);
            }
            for place in held.lane(part, held.floor_position())? {
                let sealer = held.seal_at(place.position)?.and_then(|seal| held.enrolment(seal.writer));
                if sealer.is_none_or(|it| it.role() == Role::Plant) {
                    return Err(doubt);
                }
            }
        }
        Ok(())
    }

    /// Fails unless this node may say how a part stands now.
    pub fn require_current(&self) -> Result<()> {
        self.require_ready().and_then(|()| self.require_no_doubt())
    }

    /// Tries something until nothing that it needs is cold, and fetches between the tries. A dead archive can hold the
    /// thread for ever, so it must be one that nothing else needs.
    pub fn fetching<T>(&self, mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
        match self.archive() {
            Some(archive) => self.store.blocks().warm(archive, attempt),
            None => attempt(),
        }
    }

    /// Cold until these lanes can be folded.
    pub fn touch_lanes<'a>(&self, snapshot: &Snapshot, parts: impl IntoIterator<Item = &'a str>) -> Result<()> {
        let mut plans = Default::default();
        let pages = snapshot.touch_citing(parts, &mut plans).map_err(Into::into);
        gather(plans.into_iter().map(|plan| self.plan(plan).map(drop)).chain([pages])).map(drop)
    }

    /// For a walk from lane to lane. If this one is cold, those that come `next` are fetched with it.
    pub fn touch_with<'a>(
        &self,
        snapshot: &Snapshot,
        part: &'a str,
        next: impl IntoIterator<Item = &'a String>,
    ) -> Result<()> {
        match snapshot.floor().is_none() || self.is_folded(part) || self.touch_lanes(snapshot, [part]).is_ok() {
            true => Ok(()),
            false => self.touch_lanes(snapshot, next.into_iter().map(String::as_str).take(AHEAD_LANES).chain([part])),
        }
    }

    /// A tablet's log has just had a successor. The journal's lock and the store's writer are still held.
    pub fn on_new_log(&self, new: &Snapshot) {
        self.enter(super::ledger::Entry {
            commits: Vec::new(),
            moved: Vec::new(),
            own_tip: None,
            snapshot: new.clone(),
        });
        *self.lane_heads.lock() = Default::default();
    }

    /// Frees the room of what was derived from the old log. Nothing would take a file that stays for the new log's.
    pub fn forget_catalogue(&self) {
        let mut catalogue = self.catalogue.lock();
        catalogue.forget();
        let is_derived = |name: &&String| name.starts_with("catalogue") || *name == super::heads_file::NAME;
        self.disk.list().iter().flatten().filter(is_derived).for_each(|name| _ = self.disk.remove(name));
    }

    /// As [`Store::raise_floor`](twinlaw_store::Store::raise_floor). It waits for the archive.
    pub fn raise_floor(&self, position: LogPosition, era: &Manifest) -> Result<bool> {
        self.fetching(|| Ok(self.store.plan_rise(position, era)?))?.map_or(Ok(false), |rise| self.rise(rise))
    }

    /// As [`Store::rise`](twinlaw_store::Store::rise). It does not wait for the archive.
    pub fn rise(&self, rise: Rise) -> Result<bool> {
        let Some(_no_backup) = self.floor_lock.try_write() else { return Ok(false) };
        let _room = self.reserving().lend(Share::Freeing);
        self.save_feed_lives();
        let has_risen = self.store.rise(rise).map_err(Into::into);
        // Also after an error, the ledger's snapshot may be of the old floor.
        self.set_memos(None::<(&[u8], &[u8])>)?;
        if matches!(has_risen, Ok(true)) {
            // The disk may have been too full for that before.
            self.note_dropped_parts();
        }
        has_risen
    }

    /// Waits for any rise that is under way. Until its end, a read may get a snapshot of the old floor.
    pub fn await_rise(&self) {
        drop(self.floor_lock.read());
    }

    /// Freeing the lanes takes a while, so call it at a low priority.
    pub fn retire_lanes(&self) {
        let held = self.store.snapshot();
        let log =
            held.floor_position().max(LogPosition(held.position().0.saturating_sub(RETIRED_BYTES)))..held.position();
        self.lanes.retire(log.clone());
        self.overlay.retire_lanes(log.clone());
        self.blocks.retire(log);
    }
}
