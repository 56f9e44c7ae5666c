//! Committing to memory alone, for records that are durable elsewhere while the disk has no room for the log's copy.
//!
//! The log's last file is put under an [`Overlay`]. So readers see such batches as any other, and a start finds a log
//! that ends before them. No later batch reaches the disk until they have.

use super::head::LogFile;
use super::{Appender, Header};
use crate::Result;
use crate::disk::{self, Disk, File, Overlay};
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

fn no_room() -> io::Error {
    io::Error::new(ErrorKind::StorageFull, "there is no room yet for the end of the log")
}

impl super::Log {
    /// Fails if the disk lacks some of what is committed before `position`.
    pub fn require_saved(&self, position: u64) -> Result<()> {
        if position <= self.saved_end.load(SeqCst) { Ok(()) } else { Err(no_room().into()) }
    }

    pub fn has_unsaved(&self) -> bool {
        self.saved_end.load(SeqCst) != u64::MAX
    }
}

impl Appender {
    /// Keeps the next batch off the disk, until [`Appender::save`].
    pub fn begin_in_memory(&mut self) -> Result<()> {
        if self.on_disk.is_none() {
            // Nothing would take a refused batch off the disk any more.
            if let Err(error) = self.undo_refused()
                && self.log.has_refused_batch.load(SeqCst)
            {
                return Err(error);
            }
            let (start, file) = self.log.whole_file_at(u64::MAX)?.ok_or_else(no_room)?;
            let memory = Overlay::new(self.log.disk.clone()).open(&self.log.file_name(start))?;
            // The head is written only once the records are on disk.
            let records = LogFile::new(memory, file.head.is_some()).records;
            self.log.remember(start, LogFile { records, head: file.head.clone() });
            self.log.saved_end.store(self.committed.position, SeqCst);
            (self.on_disk, self.littered) = (Some(file), true);
        }
        self.is_in_memory = true;
        Ok(())
    }

    /// Makes the batches that are only in memory durable.
    pub fn save(&mut self) -> Result<()> {
        let Some(whole) = self.on_disk.clone() else { return Ok(()) };
        let file = whole.records.clone();
        let ((start, memory), end) = (self.last_file()?, self.committed.position);
        let from = self.log.saved_end.load(SeqCst);
        if self.log.disk.free_bytes().is_some_and(|free| free < end - from) {
            return Err(no_room().into());
        }
        self.require_length(&*file, from - start)?;
        let cut = || file.truncate(from - start).and_then(|()| file.sync());
        // A log's first record is durable before a second is written.
        let second = Header::MARK.record_bytes().clamp(from, end);
        let write = |from: u64, to: u64| copy_and_sync(&memory, &file, from - start..to - start);
        cut().and_then(|()| write(from, second)).and_then(|()| write(second, end)).inspect_err(|_| drop(cut()))?;
        self.note_saved_end(&whole)?;
        self.log.remember(start, whole);
        self.log.saved_end.store(u64::MAX, SeqCst);
        self.publish_end();
        (self.on_disk, self.littered) = (None, true);
        // This writes the mark. If it fails, the next batch tries again.
        let _ = self.clear_litter();
        self.protect(end - from);
        Ok(())
    }

    fn note_saved_end(&mut self, file: &LogFile) -> Result<()> {
        let end = self.committed.position;
        match &file.head {
            Some(head) => Ok(head.note(end).and_then(|()| file.records.sync())?),
            None => self.note_end(end),
        }
    }
}

fn copy_and_sync(from: &Arc<dyn File>, to: &Arc<dyn File>, range: std::ops::Range<u64>) -> io::Result<()> {
    if range.is_empty() { Ok(()) } else { disk::copy(&**from, &**to, range).and_then(|()| to.sync()) }
}
