//! The writing side of a log.

use super::acknowledged::Acknowledged;
use super::frame::{self, Kind};
use super::head::{Head, LogFile};
use super::protect::HeadSync;
use super::{End, Log, Scan};
use crate::disk::{self, File};
use crate::{Error, Result};
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

/// Writes bytes that nothing of the log follows. So a lost sector after them in their last page held nothing, and the page
/// is filled up, since the system can write a part of it only if it can read the rest.
pub(super) fn write_last(file: &dyn File, offset: u64, bytes: &[u8]) -> std::io::Result<()> {
    match file.write_at(offset, bytes) {
        Err(error) if disk::is_unreadable(&error) => {
            let end = offset + bytes.len() as u64;
            let zeros = end.next_multiple_of(disk::PAGE_BYTES).min(file.size_bytes()?).saturating_sub(end);
            file.write_at(offset, &[bytes, &vec![0; zeros as usize]].concat())
        }
        written => written,
    }
}

/// After any error, the caller must [`Appender::abort`] the batch.
pub(crate) struct Appender {
    pub(super) log: Arc<Log>,
    pub(super) committed: End,
    /// The records are durable up to this later commit, whose parity and note are still due.
    pub(super) durable: Option<End>,
    pub(super) acknowledged: Mutex<Acknowledged>,
    /// The last file's head and parity may speak of bytes past the last commit, or not be on disk as they read.
    pub(super) is_head_unsure: bool,
    /// Parity covers the log up to here.
    pub(super) protected: u64,
    /// The end of what has been written.
    pub(super) end: End,
    /// Bytes that are not this batch's may lie past the last commit. They must be gone for good before it starts:
    /// else a power loss could mix two batches' records into one that looks whole.
    pub(super) littered: bool,
    /// The last file as the disk has it, while the log goes on in memory.
    pub(super) on_disk: Option<LogFile>,
    /// The open batch is to stay in memory.
    pub(super) is_in_memory: bool,
    /// Something may have been done for the open batch.
    pub(super) has_begun: bool,
    /// The last file may reach this far, with zeros after the records.
    pub(super) room_end: u64,
    /// The bytes of small batches since the last large one, and between the two before.
    pub(super) small_bytes: [u64; 2],
}

impl Appender {
    /// Takes over a log where a scan of it ended, dropping whatever follows.
    pub fn recover(log: Arc<Log>, scan: &Scan<'_>) -> Result<Appender> {
        // The last process may have died before its sync, or after a failed one, which leaves pages that look clean
        // but are not on disk. They are about to be served as saved, so write them again.
        for (file, piece) in log.pieces(scan.durable.min(scan.end.position)..scan.end.position)? {
            if !piece.is_empty() {
                disk::copy(&*file, &*file, piece)?;
                file.sync()?;
            }
        }
        let end = scan.end;
        log.forget_cuts()?;
        let mut acknowledged = Acknowledged::new(&log.disk, &log.name);
        let has_head = log.whole_file_at(end.position)?.map_or_else(|| log.wants_head(), |(_, it)| it.head.is_some());
        if !has_head {
            acknowledged.take_over(&log.name, end.position)?;
        }
        // These can only waste room.
        let _ = log.remove_dropped_files();
        let protected = log.take_over_parity(end.position)?;
        log.note_damaged_parity(protected..end.position)?;
        let mut appender = Appender {
            log,
            protected,
            committed: end,
            acknowledged: Mutex::new(acknowledged),
            is_head_unsure: has_head,
            end,
            littered: true,
            on_disk: None,
            is_in_memory: false,
            has_begun: false,
            room_end: 0,
            small_bytes: [0, u64::MAX],
            durable: None,
        };
        match appender.clear_litter() {
            // A later start would take a log with no file for a lost one.
            Err(error) if appender.log.starts().is_empty() => return Err(error),
            // The first batch will try again.
            Ok(()) | Err(Error::Full(_)) => appender.protect(u64::MAX),
            Err(error) => return Err(error),
        }
        appender.publish_end();
        Ok(appender)
    }

    /// Covers this many more of the log's bytes with parity. They stand without it, and the next commit tries again.
    pub(super) fn protect(&mut self, size_bytes: u64) {
        self.log.protect_more(&mut self.protected, self.committed.position, size_bytes, HeadSync::Now);
    }

    /// What is committed, and has not been dropped.
    pub fn log_bytes(&self) -> u64 {
        self.committed.position - self.log.start()
    }

    /// How long its last file is.
    pub fn file_bytes(&mut self) -> Result<u64> {
        Ok(self.position()? - self.last_file()?.0)
    }

    pub fn committed(&self) -> End {
        self.committed
    }

    /// Where a batch will start, if none is pending.
    pub fn begin(&mut self) -> Result<End> {
        self.has_begun = false;
        self.position()?;
        self.log.tail.begin_with(self.committed.position, self.last_mark());
        Ok(self.end)
    }

    pub fn end(&self) -> End {
        self.end
    }

    /// Where the next record will start.
    pub fn position(&mut self) -> Result<u64> {
        if !self.is_in_memory {
            self.save()?;
        }
        // A repair whose sync failed before this batch began need not fail it. It can have lost only a mark.
        if !std::mem::replace(&mut self.has_begun, true) {
            self.littered |= *self.log.lost_writes.lock();
            self.littered |= self.has_lost_its_mark()?;
        }
        if self.littered {
            self.clear_litter()?;
        }
        Ok(self.end.position)
    }

    /// No parity covers the last mark yet, and a batch that followed a lost one could never be reached.
    fn has_lost_its_mark(&self) -> Result<bool> {
        let written = self.committed.position..self.end.position;
        Ok(!self.littered && !written.is_empty() && self.log.stored(written)? != Some(self.last_mark()))
    }

    /// What has been written after the last commit, if no batch has begun.
    fn last_mark(&self) -> Vec<u8> {
        let mut mark = Vec::new();
        if self.end != self.committed {
            frame::encode(Kind::Mark, self.committed.position, &[], &mut mark);
        }
        mark
    }

    pub(super) fn clear_litter(&mut self) -> Result<()> {
        let (log, end) = (self.log.clone(), self.committed.position);
        log.tail.keep(0..0);
        log.protecting.lock().clear();
        if let Some((start, file)) = log.file_at(end)?.filter(|_| log.layout.is_some()) {
            self.require_length(&*file, end - start)?;
        }
        // No file can be cut or continued within a page that cannot be read.
        log.restore(end.saturating_sub(1).max(log.start())..end.max(log.start()))?;
        *log.lost_writes.lock() = false;
        if self.is_head_unsure && self.on_disk.is_none() {
            self.protected = log.take_over_parity(end)?;
        }
        self.cut_files()?;
        let (start, file) = self.last_file()?;
        // The note goes back first, or a power loss could leave it ahead of the log.
        let withdrawn =
            self.withdraw_head().and_then(|has_written| Ok(has_written.then(|| file.sync()).transpose()?));
        // The cut is made even if every sync fails, since it hides a refused batch from the next process.
        file.truncate(end - start)?;
        withdrawn?;
        log.disk.sync_folder()?;
        file.sync()?;
        if self.on_disk.is_none() {
            self.is_head_unsure = false;
            self.list_last_file()?;
            if log.has_head(start) { self.acknowledged.get_mut().retire() } else { self.renew_plain_note()? }
        }
        log.has_refused_batch.store(false, Relaxed);
        (self.end, self.room_end) = (self.committed, 0);
        if end == 0 {
            // A later recovery counts on this one: see `Log::check_readable`.
            self.write(Kind::Mark, &[])?;
            self.sync()?;
        } else {
            self.mark();
        }
        self.littered = false;
        Ok(())
    }

    /// Leaves a last file that starts at or before the last commit's end.
    fn cut_files(&mut self) -> Result<()> {
        let (log, end) = (self.log.clone(), self.committed.position);
        let kept = log.starts().into_iter().rfind(|start| *start <= end);
        let last = kept.unwrap_or(end);
        // The manifest goes first, or a start would miss a file.
        if self.on_disk.is_none() {
            log.change_extent(|extent| {
                let first = extent.floor.position.min(end);
                extent.floor.position = first;
                extent.closed.retain(|closed| first < closed.position && closed.position <= last);
                extent.last_start = extent.last_start.and_then(|start| Some(start.min(kept?)));
            })?;
        }
        for start in log.starts().into_iter().rev().filter(|&start| start > end) {
            log.remove_file(start)?;
        }
        if kept.is_none() { self.make_file(end) } else { Ok(()) }
    }

    pub(super) fn last_head(&self) -> Result<Option<Head>> {
        Ok(self.log.whole_file_at(u64::MAX)?.and_then(|(_, file)| file.head))
    }

    /// Takes all that is past the last commit out of the last file's head. Says whether it wrote anything.
    pub(super) fn withdraw_head(&self) -> Result<bool> {
        let is_due = self.is_head_unsure && self.on_disk.is_none();
        if is_due { self.log.rewrite_head(self.committed.position) } else { Ok(false) }
    }

    /// Must come before a plain file takes a batch.
    pub(super) fn renew_plain_note(&mut self) -> Result<()> {
        let note = self.acknowledged.get_mut();
        Ok(if note.is_unsure { note.save(self.committed.position) } else { Ok(()) }?)
    }

    /// Writes the note of a plain log's end again, if it is damaged.
    pub fn mend_note(&self) -> Result<()> {
        let is_plain = !self.log.has_head(self.log.last_start()) && self.on_disk.is_none();
        if is_plain { self.acknowledged.lock().renew(&self.log.name, self.committed.position) } else { Ok(()) }
    }

    pub(super) fn last_file(&self) -> Result<(u64, Arc<dyn File>)> {
        Ok(self.log.file_at(u64::MAX)?.expect("recovery made a file"))
    }

    pub(super) fn sync(&self) -> Result<()> {
        let mut lost_writes = self.log.lost_writes.lock();
        let (start, file) = self.last_file()?;
        file.sync()?;
        self.require_length(&*file, self.end.position - start)?;
        if std::mem::take(&mut *lost_writes) {
            Err(std::io::Error::other("an earlier sync of the log failed").into())
        } else {
            Ok(())
        }
    }

    pub(super) fn write(&mut self, kind: Kind, payload: &[u8]) -> Result<()> {
        let mut record = Vec::new();
        frame::encode(kind, self.end.position, payload, &mut record);
        self.write_bytes(&record)
    }

    /// A mark only helps to tell damage from a torn tail, so it is neither synced nor required. If part of one was
    /// written, the next record, which is no shorter, covers it.
    pub(super) fn mark(&mut self) {
        if self.log.require_saved(self.committed.position).is_ok() {
            let _ = self.write(Kind::Mark, &[]);
        }
    }

    /// Writes a record, which can be read at once, and returns its position.
    pub fn append(&mut self, kind: Kind, payload: &[u8]) -> Result<u64> {
        let position = self.position()?;
        self.write(kind, payload)?;
        self.end.digest = frame::extend_digest(self.end.digest, frame::summary(kind, payload));
        Ok(position)
    }

    pub(super) fn pass(&mut self, written_bytes: u64, summaries: Vec<u64>) {
        self.end.position += written_bytes;
        self.end.digest = summaries.into_iter().fold(self.end.digest, frame::extend_digest);
    }

    /// Drops all that is not committed. If the disk will not let go of it now, [`Appender::undo_refused`] or the next batch does that.
    pub fn abort(&mut self) {
        (self.littered, self.has_begun, self.is_in_memory, self.durable) = (true, false, false, None);
        self.log.has_refused_batch.store(true, Relaxed);
        let _ = self.clear_litter();
    }

    pub fn log(&self) -> &Log {
        &self.log
    }

    /// Finishes an abort that the disk has held up.
    pub fn undo_refused(&mut self) -> Result<()> {
        if self.log.has_refused_batch.load(Relaxed) { self.clear_litter() } else { Ok(()) }
    }

    /// Runs `fill` and commits what it appended, or drops it.
    pub fn batch<T>(&mut self, fill: impl FnOnce(&mut Appender) -> Result<T>) -> Result<T> {
        let result = fill(self).and_then(|value| self.commit().map(|_| value));
        if result.is_err() {
            self.abort();
        }
        result
    }
}
