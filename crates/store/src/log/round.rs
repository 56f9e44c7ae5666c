//! Making batches durable, one sync at a time.
//!
//! A batch in a file with a head needs two *rounds*. The first makes its records durable. The second does that for its
//! parity and for the note of the log's end, and only then is it *committed*. Each round serves all batches that are due.

use super::append::write_last;
use super::protect::HeadSync;
use super::{Appender, End, Header};
use crate::disk::is_unreadable;
use crate::{Error, Result};
use std::sync::atomic::Ordering::SeqCst;

/// The most zeros that are written ahead of a log's end. It gets a quarter of its length up to the lesser of these, and
/// past that a 64th.
pub(super) const ROOM_BYTES_MAX: u64 = 1 << 20;
const SHORT_LOG_ROOM_BYTES_MAX: u64 = 128 << 10;
/// Nor do they take over this fraction of a disk's free room, by which a full plant judges whose holds it can still take.
const ROOM_FRACTION: u64 = 16;
/// Room is made only for batches of which this many would fit in it.
const ROOM_BATCHES_MIN: u64 = 4;
/// Of the bytes that earlier commits had to leave without parity, a commit covers at most this many.
const ARREARS_BYTES_MAX: u64 = 8 << 20;
/// To copy a shorter stretch costs less than a write of its own.
const JOINED_STRETCH_BYTES_MAX: usize = 32 << 10;

impl Appender {
    /// Makes the open batch durable.
    pub fn commit(&mut self) -> Result<End> {
        self.position()?;
        let (bytes, end) = self.log.ending(self.end);
        self.write_bytes(&bytes).inspect_err(|_| self.erase_commit(end))?;
        while self.round(end).inspect_err(|_| self.erase_commit(end))? != end {}
        Ok(end)
    }

    /// Takes the batches up to the commit that ends at `last` one step on, and returns how far the log is then committed.
    pub fn round(&mut self, last: End) -> Result<End> {
        if self.log.shares_syncs() { self.shared_round(last) } else { self.commit_alone(last) }?;
        self.publish_end();
        self.has_begun &= self.committed != last;
        self.log.tail.keep(self.committed.position..u64::MAX);
        Ok(self.committed)
    }

    fn shared_round(&mut self, last: End) -> Result<()> {
        let durable = self.durable.unwrap_or(self.committed);
        if last != durable {
            self.write_tail(last.after_mark())?;
            self.make_room(last.position - durable.position)?;
        }
        if durable == self.committed { self.sync() } else { self.note_end(durable.position) }?;
        while self.log.has_blanked_tail.swap(false, SeqCst) {
            self.write_tail_again()?;
        }
        (self.committed, self.durable) = (durable, (last != durable).then_some(last));
        Ok(())
    }

    /// In a plain file, or in memory.
    fn commit_alone(&mut self, end: End) -> Result<()> {
        let batch_bytes = end.position - self.committed.position;
        self.write_tail(end)?;
        self.make_room(batch_bytes)?;
        self.sync()?;
        if self.is_in_memory {
            (self.committed, self.is_in_memory) = (end, false);
            return Ok(());
        }
        self.note_end(end.position)?;
        self.committed = end;
        self.mark();
        self.protect(batch_bytes + ARREARS_BYTES_MAX);
        Ok(())
    }

    /// Writes what the tail has before `end`, and the last file lacks.
    pub fn write_tail(&mut self, end: End) -> Result<()> {
        self.has_begun = true;
        let stretches = self.log.tail.starting_in(self.end.position..end.position);
        for joined in stretches.chunk_by(|(_, a), (_, b)| a.len().max(b.len()) <= JOINED_STRETCH_BYTES_MAX) {
            let bytes = match joined {
                [(_, alone)] => alone.clone(),
                _ => Vec::from_iter(joined.iter().map(|(_, bytes)| &bytes[..])).concat().into(),
            };
            match self.write_bytes(&bytes) {
                // No file can be continued within a page that cannot be read.
                Err(Error::Io(error)) if is_unreadable(&error) && self.log.shares_syncs() => {
                    self.log.restore(self.end.position.saturating_sub(1)..self.end.position)?;
                    self.log.overwrite(&[(self.end.position, bytes.to_vec())], &mut self.log.lost_writes.lock())?;
                    self.end.position += bytes.len() as u64;
                }
                written => written?,
            }
        }
        assert_eq!(self.end.position, end.position, "the tail goes on where the file ends");
        self.end = end;
        Ok(())
    }

    fn write_tail_again(&self) -> Result<()> {
        let ((start, file), no_repair) = (self.last_file()?, self.log.lost_writes.lock());
        for (position, bytes) in self.log.tail.starting_in(start..self.end.position) {
            file.write_at(position - start, &bytes)?;
        }
        drop(no_repair);
        self.sync()
    }

    pub(super) fn write_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        let (start, file) = self.last_file()?;
        let offset = self.end.position - start;
        self.change_from(&*file, offset, || write_last(&*file, offset, bytes))?;
        self.end.position += bytes.len() as u64;
        Ok(())
    }

    /// A sync that lengthens a file must also wait for the file system's journal, which costs about three times as much.
    /// So small batches overwrite zeros. Like a mark, those are not required.
    ///
    /// A large batch gains nothing from them, so there are no more than small batches have lately used between two large ones.
    fn make_room(&mut self, batch_bytes: u64) -> Result<()> {
        let (end, [since, before]) = (self.end.position, self.small_bytes);
        let log_bytes = end - self.log.start();
        let long_bytes = if self.log.shares_syncs() { log_bytes / 64 } else { 0 };
        let most_bytes = long_bytes.clamp(SHORT_LOG_ROOM_BYTES_MAX, ROOM_BYTES_MAX);
        let is_large = batch_bytes > SHORT_LOG_ROOM_BYTES_MAX.max(most_bytes / ROOM_BATCHES_MIN);
        self.small_bytes = if is_large { [0, since] } else { [since + batch_bytes, before] };
        let room_bytes = most_bytes.min(log_bytes / 4).min(since.max(before));
        let is_due = |room_bytes: &u64| end >= self.room_end && batch_bytes * ROOM_BATCHES_MIN <= *room_bytes;
        let spare_bytes = || self.log.disk.free_bytes().map_or(u64::MAX, |free| free / ROOM_FRACTION);
        if let Some(room_bytes) = Some(room_bytes).filter(is_due).map(|it| it.min(spare_bytes())).filter(is_due) {
            let (start, file) = self.last_file()?;
            self.room_end = end + room_bytes;
            let fill = || file.write_at(end - start, &vec![0; room_bytes as usize]).or(Ok(()));
            self.change_from(&*file, end - start, fill)?;
        }
        Ok(())
    }

    /// Durably notes that the log, which is durable up to `end`, may be acknowledged so far.
    pub(super) fn note_end(&mut self, end: u64) -> Result<()> {
        let Some(head) = self.last_head()? else { return Ok(self.acknowledged.get_mut().save(end)?) };
        self.is_head_unsure = true;
        let size_bytes = end - self.committed.position + ARREARS_BYTES_MAX;
        self.log.protect_more(&mut self.protected, end, size_bytes, HeadSync::ByCaller);
        head.note(end)?;
        self.sync()?;
        self.is_head_unsure = false;
        self.acknowledged.get_mut().retire();
        Ok(())
    }

    /// Hides a refused batch, and so all later ones, from the next process, should the disk then refuse to cut or remove its file.
    pub fn erase_commit(&self, end: End) {
        let _ = self.withdraw_head();
        let position = end.position - Header::COMMIT.record_bytes();
        if let Ok((start, file)) = self.last_file()
            && !file.size_bytes().is_ok_and(|size_bytes| start + size_bytes <= position)
        {
            let _ = file.write_at(position - start, &vec![0; Header::COMMIT.record_bytes() as usize]);
        }
    }
}
