//! Noticing that another program has cut the last file of a log, as a log rotation does.
//!
//! The next write would make the file long again, with a hole that no start can read past.

use super::{Appender, Log};
use crate::Result;
use crate::disk::File;
use std::io::{self, ErrorKind};
use std::sync::atomic::Ordering::SeqCst;

/// Each record ends with a checksum of at least this size.
const CHECKSUM_BYTES: usize = 4;

/// What a file has where a record should end.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Found {
    Checksum,
    Zeros,
    /// The file ends earlier.
    Nothing,
    Unknown,
}

fn look_before(file: &dyn File, offset: u64) -> Found {
    let mut bytes = [0; CHECKSUM_BYTES];
    match offset.checked_sub(CHECKSUM_BYTES as u64).map(|start| file.read_at(start, &mut bytes)) {
        Some(Ok(())) if bytes == [0; CHECKSUM_BYTES] => Found::Zeros,
        Some(Ok(())) => Found::Checksum,
        Some(Err(error)) if error.kind() == ErrorKind::UnexpectedEof => Found::Nothing,
        _ => Found::Unknown,
    }
}

impl Log {
    /// Whether its last file was found too short. It then takes no batch until it is opened again.
    pub fn is_shortened(&self) -> bool {
        self.is_shortened.load(SeqCst)
    }

    /// A journal may go on, since a start reads past its holes and the next seal takes its records from memory.
    pub(super) fn note_shortened(&self) {
        self.is_shortened.fetch_or(self.layout.is_some(), SeqCst);
    }
}

impl Appender {
    /// Fails unless the last file still has its records up to `offset`.
    pub(super) fn require_length(&self, file: &dyn File, offset: u64) -> Result<()> {
        self.require_whole(look_before(file, offset) != Found::Nothing)
    }

    /// The same, around a change that may make the file long again.
    pub(super) fn change_from(
        &self,
        file: &dyn File,
        offset: u64,
        change: impl FnOnce() -> io::Result<()>,
    ) -> Result<()> {
        let before = look_before(file, offset);
        self.require_whole(before != Found::Nothing)?;
        let changed = change();
        // A cut that came just before the change has left zeros.
        self.require_whole((before, look_before(file, offset)) != (Found::Checksum, Found::Zeros))?;
        Ok(changed?)
    }

    /// An earlier copy of the file has an earlier head, and would pass for whole at the next start.
    fn note_end_again(&self) -> Result<()> {
        let Some(head) = self.last_head()? else { return Ok(()) };
        if !head.is_cut_short()? && head.noted_end()? < Some(self.committed.position) {
            head.note(self.committed.position)?;
            self.last_file()?.1.sync()?;
        }
        Ok(())
    }

    fn require_whole(&self, is_whole: bool) -> Result<()> {
        if is_whole && !self.log.is_shortened() {
            return Ok(());
        }
        self.log.note_shortened();
        if let Err(error) = self.note_end_again() {
            tracing::error!(%error, "cannot note how far the log went, so the next start may not report the loss");
        }
        let name = self.log.file_name(self.log.last_start());
        Err(io::Error::other(format!("the file {name} has been cut short while the node ran")).into())
    }
}
