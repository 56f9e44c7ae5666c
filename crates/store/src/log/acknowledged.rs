//! The note of how far a log has been acknowledged. It is in the last file's [head](super::head), or else in a file of its own.
//!
//! Damage that reaches the end of a log looks just like a write that a crash cut short. This note tells the two apart. It
//! is written after each commit's sync, and is synced before the commit is acknowledged. So it is never ahead of the log,
//! and nothing past it was acknowledged. Without it, an end that damage could explain counts as a loss.

use super::Log;
use crate::checksum::checksum;
use crate::disk::{is_unreadable, read_or_zeros};
use crate::{Disk, File, Result};
use std::io::{self, ErrorKind};
use std::sync::Arc;

const NOTE_BYTES: usize = 16;

fn file_name(log: &str) -> String {
    format!("end-of-{log}")
}

/// The default stands for a note that is missing or cannot be read.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Note {
    pub position: u64,
    /// Release 0.2.0-dev never synced its note, so more may have been acknowledged.
    pub is_synced: bool,
}

impl Note {
    fn encode(self) -> Vec<u8> {
        [self.position, checksum(&[], [self.position, self.is_synced.into()])].map(u64::to_le_bytes).concat()
    }

    pub fn read(disk: &dyn Disk, log: &str) -> Result<Note> {
        let mut bytes = [0; NOTE_BYTES];
        match disk.open(&file_name(log)).and_then(|file| read_or_zeros(&*file, 0, &mut bytes)) {
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof) => {
                return Ok(Note::default());
            }
            read => drop(read?),
        }
        let position = u64::from_le_bytes(*bytes.first_chunk().expect("8 of 16 bytes"));
        let notes = [true, false].map(|is_synced| Note { position, is_synced });
        let note = notes.into_iter().find(|note| note.encode() == bytes);
        if note.is_none() {
            disk.note_mended(&file_name(log));
        }
        Ok(note.unwrap_or_default())
    }
}

impl Log {
    /// The latest note, which goes with the last file in which a batch was acknowledged.
    pub(super) fn noted_end(&self) -> Result<Note> {
        let starts = self.starts();
        for &start in starts.iter().rev() {
            let Some(head) = self.whole_file_at(start)?.and_then(|(_, file)| file.head) else { break };
            if start == self.last_start() && head.notes()?.contains(&None) {
                self.disk.note_mended(&self.file_name(start));
            }
            match head.noted_end()? {
                noted if head.is_cut_short()? => {
                    return Ok(Note { position: noted.unwrap_or(0).max(start + 1), is_synced: false });
                }
                Some(0) if start > starts[0] => {}
                noted => return Ok(Note { position: noted.unwrap_or(0), is_synced: noted.is_some() }),
            }
        }
        Note::read(&*self.disk, &self.name)
    }
}

/// The writing side of a note that has a file of its own.
pub(super) struct Acknowledged {
    disk: Arc<dyn Disk>,
    name: String,
    file: Option<Arc<dyn File>>,
    /// The disk may have another end than the last commit's: a try to save it has failed, or a head has had the notes since.
    pub is_unsure: bool,
}

impl Acknowledged {
    pub fn new(disk: &Arc<dyn Disk>, log: &str) -> Acknowledged {
        let name = file_name(log);
        Acknowledged { file: disk.open(&name).ok(), disk: disk.clone(), name, is_unsure: true }
    }

    /// Takes over the note for a log that now ends at `end`, and is durable up to there.
    pub fn take_over(&mut self, log: &str, end: u64) -> Result<()> {
        let is_ahead = Note::read(&*self.disk, log)?.position > end;
        match self.save(end) {
            // The loss has been dealt with. If the old note came back, a later torn tail would be taken for damage.
            Err(error) if is_ahead => Err(error.into()),
            _ => Ok(()),
        }
    }

    /// For when a head has a note.
    pub fn retire(&mut self) {
        self.is_unsure = true;
        if self.file.take().is_some() {
            // While the last file has a head, no start reads it.
            let _ = self.disk.remove(&self.name);
        }
    }

    /// Writes it anew if it does not read back.
    pub fn renew(&mut self, log: &str, end: u64) -> Result<()> {
        if Note::read(&*self.disk, log)? != (Note { position: end, is_synced: true }) {
            self.file = self.disk.open(&self.name).ok();
            self.save(end)?;
        }
        Ok(())
    }

    /// Durably notes a new end, or else removes the note, since an old one would deny what is acknowledged next.
    pub fn save(&mut self, end: u64) -> io::Result<()> {
        let noted = self.write(&Note { position: end, is_synced: true }.encode()).and_then(|file| file.sync());
        let saved = noted.or_else(|error| {
            tracing::debug!(%error, file = self.name, "a log's end cannot be noted");
            self.file = None;
            match self.disk.remove(&self.name) {
                Err(cause) if cause.kind() != ErrorKind::NotFound => Err(error),
                _ => self.disk.sync_folder(),
            }
        });
        self.is_unsure = saved.is_err();
        saved
    }

    fn write(&mut self, bytes: &[u8]) -> io::Result<Arc<dyn File>> {
        if let Some(file) = &self.file {
            match file.write_at(0, bytes) {
                // A part of a page that cannot be read cannot be written either.
                Err(_) if file.read_at(0, &mut [0]).is_err_and(|error| is_unreadable(&error)) => self.file = None,
                written => return written.map(|()| file.clone()),
            }
        }
        let file = self.disk.create(&self.name)?;
        file.write_at(0, bytes)?;
        self.disk.sync_folder()?;
        Ok(self.file.insert(file).clone())
    }
}
