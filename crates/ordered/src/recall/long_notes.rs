//! Notes that grow with the number of recalls, and so must not use up the room that all notes share.
//!
//! A long one has a file of its own, and its note is then empty. No backup has that file, and a node can do without it.

use crate::Plant;
use bytes::Bytes;
use twinlaw_replica::Result;
use twinlaw_store::{read_file, replace_file};

const SHORT_BYTES_MAX: usize = 512 << 10;

impl Plant {
    pub(super) fn long_note(&self, key: &str) -> Option<Bytes> {
        let note = self.note(key)?;
        if note.is_empty() { read_file(&*self.disk, key).ok().flatten().map(Bytes::from) } else { Some(note) }
    }

    pub(super) fn set_long_note(&self, key: &str, value: &[u8]) -> Result<()> {
        let is_long = value.len() > SHORT_BYTES_MAX;
        if is_long {
            replace_file(&*self.disk, key, value)?;
        }
        self.set_note(key, Some(if is_long { &[] } else { value }))
    }
}
