//! A few durable keys and values, for what a node must remember that is not history.
//!
//! A note that may grow without bound must not use up the room that all notes share. Once it is *long* it has a file of its own, and
//! the note is empty. A backup has that file only if a node cannot do without it.

use super::Replica;
use crate::{Code, Error, Result};
use bytes::Bytes;
use twinlaw_store::{Manifest, Sign, read_file, replace_file};

const NOTES_BYTES_MAX: usize = 4 << 20;
const SHORT_BYTES_MAX: usize = 512 << 10;
/// Empty while a tablet's log may have loose heads, and then a cursor at which it had none. So later starts need not read the
/// log for them, unless damage has cut it short of that cursor.
pub const LOOSE_HEADS_NOTE: &str = "loose heads";

pub(super) use twinlaw_store::Notes;

pub(super) fn read(manifest: &Manifest) -> Notes {
    let mut notes = manifest.notes();
    // A node can do without the others, as it does after a wipe. But its log may still have loose heads.
    if manifest.has_sign(Sign::NotesLost) {
        notes.insert(LOOSE_HEADS_NOTE.to_owned(), Bytes::new());
    }
    notes
}

impl Replica {
    pub fn note(&self, key: &str) -> Option<Bytes> {
        self.notes.lock().get(key).cloned()
    }

    pub fn long_note(&self, key: &str) -> Option<Bytes> {
        let note = self.note(key)?;
        if note.is_empty() { read_file(&*self.disk, key).ok().flatten().map(Bytes::from) } else { Some(note) }
    }

    pub fn set_long_note(&self, key: &str, value: &[u8]) -> Result<()> {
        let is_long = value.len() > SHORT_BYTES_MAX;
        if is_long {
            replace_file(&*self.disk, key, value)?;
        }
        self.set_note(key, Some(if is_long { &[] } else { value }))
    }

    /// Drops notes from memory. The disk has them until the next change to any note.
    pub fn forget_notes(&self, keys: &[&str]) {
        self.notes.lock().retain(|key, _| !keys.contains(&key.as_str()));
    }

    /// If the disk does not take the note, it gets it with the next change to any note.
    pub fn set_note_at_least_in_memory(&self, key: &str, value: &[u8]) -> Result<()> {
        let keep = |_: &Error| _ = self.notes.lock().insert(key.to_owned(), Bytes::copy_from_slice(value));
        self.set_note(key, Some(value)).inspect_err(keep)
    }

    /// Durably sets a note, or removes it. All notes are written again, so this is for rare changes.
    pub fn set_note(&self, key: &str, value: Option<&[u8]>) -> Result<()> {
        let mut notes = self.notes.lock();
        if notes.get(key).map(Bytes::as_ref) == value {
            return Ok(());
        }
        let mut changed = notes.clone();
        match value {
            Some(value) => changed.insert(key.to_owned(), Bytes::copy_from_slice(value)),
            None => changed.remove(key),
        };
        if changed.iter().map(|(key, value)| key.len() + value.len()).sum::<usize>() > NOTES_BYTES_MAX {
            return Err(Error::new(Code::TooLarge, format!("a node's notes are limited to {NOTES_BYTES_MAX} bytes")));
        }
        self.store.manifest().set_notes(&changed)?;
        *notes = changed;
        Ok(())
    }
}
