//! A few durable keys and values, for what a node must remember that is not history.

use super::Replica;
use crate::{Code, Error, Result};
use bytes::Bytes;
use std::collections::BTreeMap;
use twinlaw_history::cbor::Codec;
use twinlaw_store::{Disk, Loss, read_file, replace_file};

const FILE: &str = "notes";
/// An empty file, made once there are notes. It tells notes that are gone from those that were never written.
const SIGN: &str = "has-notes";
const NOTES_BYTES_MAX: usize = 4 << 20;

pub(super) type Notes = BTreeMap<String, Bytes>;

fn leave_sign(disk: &dyn Disk) {
    let _ = disk.open(SIGN).map(drop).or_else(|_| disk.create(SIGN).and_then(|_| disk.sync_folder()));
}

pub(super) fn read(disk: &dyn Disk) -> Result<Notes> {
    let found = match read_file(disk, FILE) {
        Ok(None) if disk.open(SIGN).is_ok() => Err(twinlaw_store::Error::DamagedFile(FILE.to_owned())),
        found => found,
    };
    let bytes = match found {
        // A node can do without the others, as it does after a wipe. But its log may still have loose heads.
        Err(error @ twinlaw_store::Error::DamagedFile(_)) => {
            Loss::at(FILE, 0).record(disk)?;
            tracing::warn!(%error, "starting without the notes");
            let notes = vec![(super::loose::NOTE.to_owned(), Bytes::new())];
            // If this fails, the next start records the loss again.
            let _ = replace_file(disk, FILE, &notes.to_cbor());
            return Ok(Notes::from_iter(notes));
        }
        read => read?,
    };
    let Some(bytes) = bytes else { return Ok(Notes::new()) };
    leave_sign(disk);
    Ok(Vec::from_cbor(&bytes).map_err(|cause| Error::unreadable("the notes", cause))?.into_iter().collect())
}

impl Replica {
    pub fn note(&self, key: &str) -> Option<Bytes> {
        self.notes.lock().get(key).cloned()
    }

    /// Drops notes from memory. The disk has them until the next change to any note.
    pub(crate) fn forget_notes(&self, keys: &[&str]) {
        self.notes.lock().retain(|key, _| !keys.contains(&key.as_str()));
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
        let bytes = Vec::from_iter(changed.clone()).to_cbor();
        if bytes.len() > NOTES_BYTES_MAX {
            return Err(Error::new(Code::TooLarge, format!("a node's notes are limited to {NOTES_BYTES_MAX} bytes")));
        }
        replace_file(&*self.disk, FILE, &bytes)?;
        if std::mem::replace(&mut *notes, changed).is_empty() {
            leave_sign(&*self.disk);
        }
        Ok(())
    }
}
