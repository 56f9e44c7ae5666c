//! The writing side of a log.

use super::acknowledged::Acknowledged;
use super::frame::{self, Kind};
use super::{End, Header, Log, Scan};
use crate::disk::{self, COPY_BYTES, File, Temporary};
use crate::{Error, Result};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

/// The most zeros that are written ahead of a log's end. A short log gets a quarter of its length.
pub(super) const ROOM_BYTES_MAX: u64 = 128 << 10;
/// Room is made only for batches of which this many would fit in it.
const ROOM_BATCHES_MIN: u64 = 4;
/// Of the bytes that earlier commits had to leave without parity, a commit covers at most this many.
const ARREARS_BYTES_MAX: u64 = 8 << 20;

/// Records that were framed before they have a position.
#[derive(Default)]
pub(crate) struct Framed {
    bytes: Vec<u8>,
    summaries: Vec<u64>,
}

impl Framed {
    pub fn with_capacity(size_bytes: usize) -> Framed {
        Framed { bytes: Vec::with_capacity(size_bytes), summaries: Vec::new() }
    }

    pub fn push(&mut self, kind: Kind, payload: &[u8]) {
        frame::encode(kind, 0, payload, &mut self.bytes);
        self.summaries.push(frame::summary(kind, payload));
    }
}

/// The same, written and synced in a file of their own.
pub(crate) struct Staged {
    temporary: Temporary,
    written_bytes: u64,
    /// With only the bytes that are not yet written.
    framed: Framed,
}

impl Staged {
    pub fn new(temporary: Temporary) -> Staged {
        Staged { temporary, written_bytes: 0, framed: Framed::default() }
    }

    pub fn push(&mut self, kind: Kind, payload: &[u8]) -> Result<()> {
        self.framed.push(kind, payload);
        if self.framed.bytes.len() >= COPY_BYTES { self.write() } else { Ok(()) }
    }

    /// Its file, and the bytes that are in that so far.
    pub fn written(&self) -> (&Arc<dyn File>, u64) {
        (&self.temporary.file, self.written_bytes)
    }

    pub fn write(&mut self) -> Result<()> {
        self.temporary.file.write_at(self.written_bytes, &self.framed.bytes)?;
        self.written_bytes += self.framed.bytes.len() as u64;
        self.framed.bytes.clear();
        Ok(())
    }

    pub fn finish(mut self) -> Result<Staged> {
        self.write()?;
        self.framed.bytes = Vec::new();
        self.temporary.file.sync()?;
        Ok(self)
    }
}

/// After any error, the caller must [`Appender::abort`] the batch.
pub(crate) struct Appender {
    pub(super) log: Arc<Log>,
    pub(super) committed: End,
    pub(super) acknowledged: Acknowledged,
    /// Parity covers the log up to here.
    protected: u64,
    /// The end of the open batch.
    end: End,
    /// Bytes that are not this batch's may lie past the last commit. They must be gone for good before it starts:
    /// else a power loss could mix two batches' records into one that looks whole.
    pub(super) littered: bool,
    /// The last file as the disk has it, while the log goes on in memory.
    pub(super) on_disk: Option<Arc<dyn File>>,
    /// The open batch is to stay in memory.
    pub(super) is_in_memory: bool,
    /// Something may have been done for the open batch.
    has_begun: bool,
    /// The last file may reach this far, with zeros after the records.
    room_end: u64,
    /// The bytes of small batches since the last large one, and between the two before.
    small_bytes: [u64; 2],
    buffer: Vec<u8>,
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
        let (end, buffer) = (scan.end, Vec::new());
        let acknowledged = Acknowledged::open(&log.disk, &log.name, end.position)?;
        let protected = log.take_over_parity(end.position)?;
        let mut appender = Appender {
            log,
            protected,
            committed: end,
            acknowledged,
            end,
            littered: true,
            on_disk: None,
            is_in_memory: false,
            has_begun: false,
            room_end: 0,
            small_bytes: [0, u64::MAX],
            buffer,
        };
        match appender.clear_litter() {
            // The first batch will try again.
            Ok(()) | Err(Error::Full(_)) => appender.log.protect_more(&mut appender.protected, end.position, u64::MAX),
            Err(error) => return Err(error),
        }
        Ok(appender)
    }

    /// Covers this many more of the log's bytes with parity. They stand without it, and the next commit tries again.
    pub(super) fn protect(&mut self, size_bytes: u64) {
        self.log.protect_more(&mut self.protected, self.committed.position, size_bytes);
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
        let (written, mut mark) = (self.committed.position..self.end.position, Vec::new());
        frame::encode(Kind::Mark, written.start, &[], &mut mark);
        Ok(!self.littered && !written.is_empty() && self.log.raw(written)? != Some(mark))
    }

    pub(super) fn clear_litter(&mut self) -> Result<()> {
        let (log, end) = (&self.log, self.committed.position);
        // No file can be cut or continued within a page that cannot be read.
        log.restore(end.saturating_sub(1)..end)?;
        *log.lost_writes.lock() = false;
        for start in log.starts().into_iter().rev().filter(|&start| start > end) {
            log.remove_file(start)?;
        }
        if log.file_at(end)?.is_none() {
            log.remember(end, log.disk.create(&log.file_name(end))?);
        }
        // The cut comes before any sync, since it hides a refused batch from the next process even if those fail.
        let (start, file) = self.last_file()?;
        file.truncate(end - start)?;
        log.disk.sync_folder()?;
        file.sync()?;
        if self.acknowledged.is_unsure && self.on_disk.is_none() {
            self.acknowledged.save(end)?;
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

    pub(super) fn last_file(&self) -> Result<(u64, Arc<dyn File>)> {
        Ok(self.log.file_at(u64::MAX)?.expect("recovery made a file"))
    }

    fn sync(&self) -> Result<()> {
        let mut lost_writes = self.log.lost_writes.lock();
        self.last_file()?.1.sync()?;
        if std::mem::take(&mut *lost_writes) {
            Err(std::io::Error::other("an earlier sync of the log failed").into())
        } else {
            Ok(())
        }
    }

    fn write(&mut self, kind: Kind, payload: &[u8]) -> Result<()> {
        let (start, file) = self.last_file()?;
        self.buffer.clear();
        self.buffer.shrink_to(COPY_BYTES / 16);
        frame::encode(kind, self.end.position, payload, &mut self.buffer);
        file.write_at(self.end.position - start, &self.buffer)?;
        self.end.position += self.buffer.len() as u64;
        Ok(())
    }

    /// A mark only helps to tell damage from a torn tail, so it is neither synced nor required. If part of one was
    /// written, the next record, which is no shorter, covers it.
    fn mark(&mut self) {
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

    /// Writes all these records with one call.
    pub fn append_all(&mut self, Framed { bytes, summaries }: Framed) -> Result<()> {
        let (position, (start, file)) = (self.position()?, self.last_file()?);
        file.write_at(position - start, &bytes)?;
        self.pass(bytes.len() as u64, summaries);
        Ok(())
    }

    fn pass(&mut self, written_bytes: u64, summaries: Vec<u64>) {
        self.end.position += written_bytes;
        self.end.digest = summaries.into_iter().fold(self.end.digest, frame::extend_digest);
    }

    /// Makes a file the log's last. The one before must be whole on disk first, and no commit in the new one may be
    /// acknowledged before its name is durable.
    fn continue_in(&mut self, name_it: impl FnOnce(&str) -> std::io::Result<Arc<dyn File>>) -> Result<()> {
        let position = self.position()?;
        if std::mem::take(&mut self.room_end) > position {
            let (start, file) = self.last_file()?;
            file.truncate(position - start)?;
        }
        self.sync()?;
        self.log.remember(position, name_it(&self.log.file_name(position))?);
        Ok(self.log.disk.sync_folder()?)
    }

    /// Appends staged records without copying them.
    pub fn adopt(&mut self, staged: Staged) -> Result<()> {
        self.continue_in(|name| staged.temporary.keep_as(name))?;
        self.pass(staged.written_bytes, staged.framed.summaries);
        Ok(())
    }

    /// As [`Appender::roll`], for a file that already has these batches. It gets its name last, so a crash leaves all or none.
    pub fn roll_with<'a>(&mut self, batches: impl Iterator<Item = Vec<(Kind, &'a [u8])>>) -> Result<u64> {
        // The next start removes a file of this name.
        let (disk, draft) = (self.log.disk.clone(), format!("{}{}", disk::TEMPORARY_PREFIX, self.log.name));
        let start = self.position()?;
        let rolled = (|| {
            let (file, mut end, mut bytes) = (disk.create(&draft)?, self.end, Vec::new());
            let mut batches = batches.peekable();
            while let Some(batch) = batches.next() {
                for (kind, payload) in batch {
                    frame::encode(kind, 0, payload, &mut bytes);
                    end.digest = frame::extend_digest(end.digest, frame::summary(kind, payload));
                }
                frame::encode(Kind::Commit, 0, &end.digest.to_le_bytes(), &mut bytes);
                frame::encode(Kind::Mark, end.position + bytes.len() as u64, &[], &mut bytes);
                if bytes.len() >= COPY_BYTES || batches.peek().is_none() {
                    file.write_at(end.position - start, &bytes)?;
                    end.position += bytes.len() as u64;
                    bytes.clear();
                }
            }
            file.sync()?;
            self.continue_in(|name| disk.rename(&draft, name).map(|()| file))?;
            self.end = end;
            Ok(start)
        })();
        rolled.inspect_err(|_| drop(disk.remove(&draft)))
    }

    /// Starts a new file and returns its position, so that what came before can be dropped after the next commit.
    pub fn roll(&mut self) -> Result<u64> {
        let disk = self.log.disk.clone();
        self.continue_in(|name| disk.create(name))?;
        Ok(self.end.position)
    }

    /// Removes the files before the one that holds `position`: oldest first, so that a crash leaves no gap.
    pub fn drop_before(&mut self, position: u64) -> Result<()> {
        let starts = self.log.starts();
        let dropped = Vec::from_iter(starts.windows(2).filter(|pair| pair[1] <= position).map(|pair| pair[0]));
        if !dropped.is_empty() {
            // Parity that has no file would mean that the file was lost.
            dropped.iter().try_for_each(|start| self.log.drop_parity(*start))?;
            self.log.disk.sync_folder()?;
        }
        for start in dropped {
            self.log.remove_file(start)?;
            self.log.disk.sync_folder()?;
        }
        Ok(())
    }

    /// A sync that lengthens a file must also wait for the file system's journal, which costs about three times as much.
    /// So small batches overwrite zeros. Like a mark, those are not required.
    ///
    /// A large batch gains nothing from them, so there are no more than small batches have lately used between two large ones.
    fn make_room(&mut self) -> Result<()> {
        let (end, [since, before]) = (self.end.position, self.small_bytes);
        let batch_bytes = end - self.committed.position;
        self.small_bytes = if batch_bytes > ROOM_BYTES_MAX { [0, since] } else { [since + batch_bytes, before] };
        let room_bytes = ROOM_BYTES_MAX.min((end - self.log.start()) / 4).min(since.max(before));
        if end >= self.room_end && batch_bytes * ROOM_BATCHES_MIN <= room_bytes {
            let (start, file) = self.last_file()?;
            self.room_end = end + room_bytes;
            let _ = file.write_at(end - start, &vec![0; room_bytes as usize]);
        }
        Ok(())
    }

    /// Makes the open batch durable.
    pub fn commit(&mut self) -> Result<End> {
        self.position()?;
        let position = self.end.position;
        self.write(Kind::Commit, &self.end.digest.to_le_bytes())?;
        self.make_durable().inspect_err(|_| self.erase_commit(position))?;
        self.has_begun = false;
        let batch_bytes = self.end.position - self.committed.position;
        self.committed = self.end;
        if !std::mem::take(&mut self.is_in_memory) {
            self.mark();
            self.protect(batch_bytes + ARREARS_BYTES_MAX);
        }
        Ok(self.committed)
    }

    fn make_durable(&mut self) -> Result<()> {
        self.make_room()?;
        self.sync()?;
        if self.is_in_memory { Ok(()) } else { Ok(self.acknowledged.save(self.end.position)?) }
    }

    /// This hides a refused batch from the next process, should the disk then refuse to cut or remove its file.
    fn erase_commit(&self, position: u64) {
        if let Ok((start, file)) = self.last_file() {
            let _ = file.write_at(position - start, &vec![0; Header::COMMIT.record_bytes() as usize]);
        }
    }

    /// Drops the open batch. If the disk will not let go of it now, [`Appender::undo_refused`] or the next batch does that.
    pub fn abort(&mut self) {
        (self.littered, self.has_begun, self.is_in_memory) = (true, false, false);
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
