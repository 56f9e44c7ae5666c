//! A note, in a file of its own, of how far a log has been acknowledged.
//!
//! Damage that reaches the end of a log looks just like a write that a crash cut short. This note tells the two apart. It
//! is written after each commit's sync and may be behind the log, but is never ahead of it. The log's parity says the
//! same, and is synced. So the note is synced only if the parity is behind, as on a full disk.

use crate::checksum::checksum;
use crate::disk::read_or_zeros;
use crate::{Disk, File, Result};
use std::io::ErrorKind;
use std::sync::Arc;

const NOTE_BYTES: usize = 16;

pub(super) fn file_name(log: &str) -> String {
    format!("end-of-{log}")
}

fn encode(position: u64) -> Vec<u8> {
    [position, checksum(&[], [position, 0])].map(u64::to_le_bytes).concat()
}

/// The position in the note, or 0 if there is no note that can be read.
pub(super) fn read(disk: &dyn Disk, log: &str) -> Result<u64> {
    let mut bytes = [0; NOTE_BYTES];
    match disk.open(&file_name(log)).and_then(|file| read_or_zeros(&*file, 0, &mut bytes)) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof) => return Ok(0),
        read => read?,
    };
    let position = u64::from_le_bytes(*bytes.first_chunk().expect("8 of 16 bytes"));
    Ok(if encode(position) == bytes { position } else { 0 })
}

/// The writing side. A note that cannot be written stops nothing, since the log is right without it.
pub(super) struct Acknowledged(Option<Arc<dyn File>>);

impl Acknowledged {
    /// Takes over the note for a log that now ends at `end`.
    pub fn open(disk: &dyn Disk, log: &str, end: u64) -> Result<Acknowledged> {
        let name = file_name(log);
        if read(disk, log)? <= end {
            let file = disk.open(&name).or_else(|_| disk.create(&name)).ok();
            // It takes its room now, since it is needed most when there is none.
            if let Some(file) = file.as_ref().filter(|file| file.size_bytes().is_ok_and(|size| size == 0)) {
                let _ = file.write_at(0, &encode(0));
            }
            return Ok(Acknowledged(file));
        }
        // The loss has been dealt with. If the old note came back, a later torn tail would be taken for damage.
        let file = disk.open(&name)?;
        file.write_at(0, &encode(end))?;
        file.sync()?;
        Ok(Acknowledged(Some(file)))
    }

    /// For when the parity cannot show how far the log goes.
    pub fn sync(&self) {
        let _ = self.0.as_ref().map(|file| file.sync());
    }

    pub fn note(&self, end: u64) {
        let _ = self.0.as_ref().map(|file| file.write_at(0, &encode(end)));
    }
}
