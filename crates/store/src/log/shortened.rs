//! Noticing that another program has cut the last file of a log, as a log rotation does.
//!
//! The next write would make the file long again, with a hole that no start can read past. And if an earlier copy was
//! written over the file, its note of the end agrees with its length. So an empty file's name tells the next start the true end.

use super::{Appender, Log};
use crate::Result;
use crate::disk::{Disk, File};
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

fn sign_prefix(log: &str) -> String {
    format!("cut-of-{log}-")
}

/// The files that stand for noticed cuts of this log, each with the end that the log had.
pub(super) fn signs(disk: &dyn Disk, log: &str) -> Result<impl Iterator<Item = (u64, String)>> {
    let prefix = sign_prefix(log);
    let parse = move |name: String| Some((u64::from_str_radix(name.strip_prefix(&prefix)?, 16).ok()?, name));
    Ok(disk.list()?.into_iter().filter_map(parse))
}

impl Log {
    /// Whether its last file was found too short, and the next opening will know that. It takes no batch until then.
    pub fn must_be_reopened(&self) -> bool {
        self.is_shortened.load(SeqCst) && self.save_sign().is_ok()
    }

    /// A journal may go on, since a start reads past its holes and its owner writes its records again from memory.
    pub(super) fn note_shortened(&self) {
        self.is_shortened.fetch_or(self.layout.is_some(), SeqCst);
        if let Err(error) = self.save_sign() {
            tracing::error!(%error, log = self.name, "a log has been cut short, and that cannot be put on record yet");
        }
    }

    /// For a read that has met the end of the file at `start`. It may yet be mended, so the log goes on.
    pub(super) fn note_short_read(&self, start: u64, file: &dyn File) {
        let end = self.committed_end.load(SeqCst);
        if start == self.last_start() && file.size_bytes().is_ok_and(|size_bytes| start + size_bytes < end) {
            // The next such read or write tries again.
            let _ = self.save_sign();
        }
    }

    /// For when no write may follow. An earlier copy can be as long as the file was, with zeros for its last records.
    pub fn look_for_cut(&self) -> Result<()> {
        let end = self.committed_end.load(SeqCst);
        let Some((start, file)) = self.file_at(end.saturating_sub(1))? else { return Ok(()) };
        let found = look_before(&*file, end - start);
        self.is_shortened.fetch_or(found == Found::Nothing && self.layout.is_some(), SeqCst);
        if matches!(found, Found::Zeros | Found::Nothing) {
            self.save_sign()?;
        }
        Ok(())
    }

    /// Does nothing before an appender has taken the log over, since the end is not known until then.
    fn save_sign(&self) -> io::Result<()> {
        let end = self.committed_end.load(SeqCst);
        self.cut_end.fetch_max(end, SeqCst);
        if self.signed_end.load(SeqCst) < end {
            self.disk.create(&format!("{}{end:012x}", sign_prefix(&self.name)))?;
            self.disk.sync_folder()?;
            self.signed_end.fetch_max(end, SeqCst);
        }
        Ok(())
    }

    /// For when a scan has put any loss on record. The folder must be synced before the next batch.
    pub(super) fn forget_cuts(&self) -> Result<()> {
        self.is_shortened.store(false, SeqCst);
        Ok(signs(&*self.disk, &self.name)?.try_for_each(|(_, name)| self.disk.remove(&name))?)
    }
}

impl Appender {
    /// Tells readers how far the files must reach.
    pub(super) fn publish_end(&self) {
        self.log.committed_end.store(self.committed.position.min(self.log.saved_end.load(SeqCst)), SeqCst);
    }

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

    fn require_whole(&self, is_whole: bool) -> Result<()> {
        if is_whole && !self.log.is_shortened.load(SeqCst) {
            return Ok(());
        }
        self.log.note_shortened();
        let name = self.log.file_name(self.log.last_start());
        Err(io::Error::other(format!("the file {name} has been cut short while the node ran")).into())
    }
}
