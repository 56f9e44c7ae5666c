//! A tablet, as its replica sees it.

use super::{Journal, Tablet, TabletState, UnsealedLane};
use bytes::Bytes;
use parking_lot::{MappedMutexGuard, MutexGuard};
use std::any::Any;
use std::collections::BTreeMap;
use std::sync::Arc;
use twinlaw_exchange::Commit;
use twinlaw_history::{Basis, Identity, PhotoId, Position, Run};
use twinlaw_replica::read::{Following, Reader, Withheld};
use twinlaw_replica::{JournalCopy, Offline, Options, Overlay, Replica, Result, Unsealed, UnsealedRuns};
use twinlaw_store::{Disk, Snapshot, Verified};

/// The journal that a tablet's reader holds.
pub(super) fn journal_of<'a>(reader: &'a Reader<'_>) -> &'a Journal {
    reader.journal().and_then(|it| (it as &dyn Any).downcast_ref()).expect("a tablet's reader holds its journal")
}

impl Overlay for TabletState {
    fn open_copy(&self, disk: Arc<dyn Disk>, identity: Identity, options: Options) -> Result<Replica> {
        Tablet::open(disk, identity, 0, options)
    }

    fn prepare_commit(&self, _: &Replica, _: &[Arc<Verified>], _: &Snapshot) -> bool {
        true
    }

    fn on_durable(&self, commit: &Commit, _: &Snapshot) {
        self.hearing.on_commit(commit);
    }

    fn offline(&self) -> Option<&dyn Offline> {
        Some(self)
    }
}

impl Offline for TabletState {
    fn lock_journal(&self) -> MappedMutexGuard<'_, dyn Unsealed> {
        MutexGuard::map(self.journal.lock(), |journal| journal as &mut dyn Unsealed)
    }

    fn following(&self, replica: &Replica) -> Following {
        Tablet::cast(replica).following()
    }

    fn withheld(&self, reader: &Reader<'_>, only: Option<&str>) -> Result<Withheld> {
        Tablet::cast(reader.replica).withheld_among(reader, only)
    }

    fn has_let_go_of(&self, reader: &Reader<'_>, part: &str) -> Result<bool> {
        Ok(Tablet::cast(reader.replica).gone(&reader.snapshot).loads(part)?.is_some())
    }

    fn names_let_go(&self, reader: &Reader<'_>, from: &str, limit: usize) -> Result<Option<Vec<String>>> {
        Ok(Tablet::cast(reader.replica).gone(&reader.snapshot).names_from(from, limit)?)
    }

    fn loose_heads(&self, reader: &Reader<'_>) -> Result<BTreeMap<String, Basis>> {
        Tablet::cast(reader.replica).loose_heads(reader)
    }

    fn turn_of(&self, following: &Following) -> u64 {
        self.turns.lock().note(following)
    }

    fn turned(&self, digest: Option<u64>, now: &Following) -> Option<Vec<String>> {
        self.turns.lock().turned(digest, now)
    }

    fn remember_life(&self, reader: &Reader<'_>) {
        Tablet::cast(reader.replica).remember_life(journal_of(reader));
    }

    fn has_kept(&self, reader: &Reader<'_>, life: &str, entries: u64) -> bool {
        Tablet::cast(reader.replica).has_kept(journal_of(reader), life, entries)
    }

    fn take_work_list(&self, copy: &Replica, original: &Following) -> Result<()> {
        Tablet::cast(copy).copy_work_list(original)
    }

    fn look_for_cut(&self, may_wait: bool) -> Result<()> {
        let journal = if may_wait { Some(self.journal.lock()) } else { self.journal.try_lock() };
        journal.map_or(Ok(()), |mut journal| journal.look_for_cut())
    }

    fn want_of_room(&self, replica: &Replica) -> Option<String> {
        Tablet::cast(replica).tablets_want_of_room()
    }

    fn seal_journal(&self, replica: &Replica) -> Result<()> {
        let tablet = Tablet::cast(replica);
        if tablet.needs_seal() { tablet.seal(Vec::new()).map(drop) } else { Ok(()) }
    }

    fn save_seals(&self, replica: &Replica) {
        Tablet::cast(replica).save_seals_at_rest();
    }

    fn undo_refused(&self) -> twinlaw_store::Result<()> {
        if self.has_refused_batch() { self.journal.lock().file.undo_refused() } else { Ok(()) }
    }

    fn can_rest(&self, replica: &Replica) -> bool {
        Tablet::cast(replica).may_seal_at_rest() || self.has_refused_batch() || self.briefs.can_rest()
    }

    fn rest(&self, replica: &Replica) {
        Tablet::cast(replica).seal_at_rest();
        self.briefs.rest();
    }
}

impl Unsealed for Journal {
    fn lane(&self, part: &str) -> Option<&dyn UnsealedRuns> {
        self.unsealed.lanes.get(part).map(|lane| lane as _)
    }

    fn photo(&self, id: PhotoId) -> Option<Bytes> {
        self.unsealed.photos.get(&id).cloned()
    }

    fn entries(&self) -> u64 {
        Journal::entries(self)
    }

    fn entries_in(&self, snapshot: &Snapshot) -> Result<u64> {
        Journal::entries_in(self, snapshot)
    }

    fn writes(&self) -> u64 {
        self.writes
    }

    fn parts_after(&self, write: u64) -> Box<dyn Iterator<Item = &str> + '_> {
        Box::new(self.unsealed.lanes.iter().filter(move |(_, lane)| lane.write > write).map(|(part, _)| part.as_str()))
    }

    fn copy(&self) -> Result<JournalCopy> {
        Ok(Box::new(Journal::copy(self)?))
    }

    fn check(&self, disk: &Arc<dyn Disk>) -> Result<()> {
        Journal::check(self, disk)
    }
}

impl UnsealedRuns for UnsealedLane {
    fn runs(&self) -> Result<Vec<Arc<Run>>> {
        UnsealedLane::runs(self)
    }

    fn last(&self) -> Option<Position> {
        self.last
    }
}
