//! Copying a node's data while it runs.

use super::{Options, Replica};
use crate::recall::DROPPED_NOTE;
use crate::{Code, Error, Result};
use serde::Serialize;
use std::sync::Arc;
use twinlaw_history::Hash;
use twinlaw_store::{Disk, Snapshot, Source, Store};

const GENERATION_NOTE: &str = "generation";
/// A backup must stay ahead of its folder, though that is moved by copying many times.
const GENERATIONS_IN_A_BACKUP: u16 = 64;

/// What a copy holds, by its own account.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct BackedUp {
    pub entries: u64,
    pub history_hash: Hash,
}

impl Replica {
    /// It grows with each backup or copy between a tablet's first folder and this one. It helps to tell a keyed call from its repeat.
    pub fn generation(&self) -> u16 {
        self.note(GENERATION_NOTE).and_then(|note| note.first_chunk().copied()).map_or(0, u16::from_be_bytes)
    }

    pub fn raise_generation(&self, by: u16) -> Result<()> {
        self.set_note(GENERATION_NOTE, Some(&self.generation().saturating_add(by).to_be_bytes()))
    }

    /// For a copy that is being restored. An earlier release gave its backups no generation.
    pub fn make_later_than_its_folder(&self) -> Result<()> {
        let lacks_one = self.is_tablet() && self.generation() == 0;
        if lacks_one { self.raise_generation(GENERATIONS_IN_A_BACKUP) } else { Ok(()) }
    }

    /// Copies all that it held before the call into an empty folder, which then opens as this node. It fails if any of
    /// that cannot be read.
    pub fn backup(&self, target: Arc<dyn Disk>) -> Result<BackedUp> {
        let _same_floor = self.floor_lock.read();
        // These are read before the log's end is chosen, so the copy has all that they stand for.
        let (catalogue, marks) = (self.catalogue.lock().files(), self.long_note(DROPPED_NOTE));
        let (shelved, photos) = (self.store.shelf().list(), self.store.photos().ids());
        let following_now = || self.offline().map(|tablet| tablet.following(self));
        let (mut following, reader) = self.under_one_list(|| (following_now(), self.reader()));
        let (journal, snapshot) =
            (reader.journal().map(|journal| journal.copy()).transpose()?, reader.snapshot.clone());
        // The target may stall, and the reader keeps a tablet from recording.
        drop(reader);
        self.copy_log(&snapshot, target.clone())?;
        journal.map_or(Ok(()), |write| write(target.clone()))?;

        // The copy writes no entries, so it needs no nonce of its own.
        let copy = self.overlay.open_copy(
            target.clone(),
            self.identity.clone(),
            Options { cache_bytes: 0, ..self.options.clone() },
        )?;
        catalogue.map_or(Ok(()), |files| files.write_to(&*target))?;
        let mut notes = self.notes.lock().clone();
        notes.retain(|key, _| !super::UNCOPIED_NOTES.contains(&key.as_str()));
        notes.iter().try_for_each(|(key, value)| copy.set_note(key, Some(value)))?;
        marks.map_or(Ok(()), |marks| copy.set_long_note(DROPPED_NOTE, &marks))?;
        if self.is_tablet() {
            copy.raise_generation(GENERATIONS_IN_A_BACKUP)?;
        }
        for id in photos {
            match self.store.photos().get(id)? {
                Some(bytes) => copy.store.photos().keep(&[(id, bytes)])?,
                // It was let go meanwhile. A plant that is restored from the copy finds it in the archives.
                None if self.store.snapshot().is_photo_archived(id) => {}
                None => return Err(Error::new(Code::Damaged, format!("the file of photo {id} is damaged or gone"))),
            }
        }
        let mut has_moved = false;
        for suffix in shelved {
            has_moved |= !copy.store.shelf().copy_from(self.store.shelf(), suffix.id)?;
        }
        // What left the shelf meanwhile is in the log, after the snapshot.
        let mut now = snapshot.clone();
        if has_moved {
            (following, now) = self.under_one_list(|| (following_now(), self.store.snapshot()));
        }
        copy.offline().zip(following).map_or(Ok(()), |(tablet, list)| tablet.take_work_list(&copy, &list))?;
        if has_moved {
            let mut spool = copy.store.spool();
            now.packs_between(snapshot.position()..now.position()).try_for_each(|pack| spool.append_pack(&pack?.1))?;
            if !spool.is_empty() {
                let moved = Arc::new(copy.store.verify(spool, Source::Own)?);
                match copy.admit(std::slice::from_ref(&moved)) {
                    Err(error) if error.unfetched().is_some() => copy.store.shelf().put(&[&moved])?,
                    admitted => drop(admitted?),
                }
            }
        }
        target.reserve(0).map_err(twinlaw_store::Error::from)?;
        Ok(BackedUp { entries: copy.entries(), history_hash: copy.history_hash()? })
    }

    /// Takes a view while the work list stays the same. A log could show half an order under another list than its own.
    fn under_one_list<T>(&self, view: impl Fn() -> T) -> T {
        loop {
            let (list, viewed) = (self.work_list(), view());
            if Arc::ptr_eq(&list, &self.work_list()) {
                return viewed;
            }
        }
    }

    /// The copy has no index, so opening it reads every record.
    fn copy_log(&self, snapshot: &Snapshot, target: Arc<dyn Disk>) -> Result<()> {
        snapshot.copy_to(&*target)?;
        let copy = Store::open(target, self.options.store.clone());
        if copy
            .as_ref()
            .is_ok_and(|it| it.recovery().cut_at.is_none() && it.snapshot().position() == snapshot.position())
        {
            return Ok(());
        }
        // This names the damage, and has a running node ask its peers for a copy.
        snapshot.packs_between(snapshot.floor_position()..snapshot.position()).try_for_each(|pack| pack.map(drop))?;
        copy?;
        Err(Error::new(Code::Damaged, "the copy of the log does not read back whole"))
    }
}
