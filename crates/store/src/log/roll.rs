//! Going on in a new file, and letting go of old ones.

use super::files::name_of;
use super::frame::{self, Kind};
use super::head::LogFile;
use super::{Appender, End, Log, Staged};
use crate::Result;
use crate::disk::{self, COPY_BYTES};
use bytes::Bytes;
use std::io;

impl Log {
    /// Whether the next batch should begin a new file, if the present stretch has this many bytes.
    pub fn is_due_to_close(&self, stretch_bytes: u64) -> bool {
        let Some(layout) = self.layout.as_ref().filter(|_| !self.has_unsaved()) else { return false };
        let lacks_head = || layout.has_heads && !self.has_head(self.last_start()) && self.wants_head();
        stretch_bytes > 0 && (stretch_bytes >= layout.file_bytes || lacks_head())
    }
}

impl Appender {
    /// The next start removes a file of this name.
    fn draft_name(&self) -> String {
        format!("{}{}", disk::TEMPORARY_PREFIX, self.log.name)
    }

    /// Makes a file with no records that starts at `position`. Its name is durable once the folder is synced.
    pub(super) fn make_file(&mut self, position: u64) -> Result<()> {
        let (disk, draft, has_head) = (self.log.disk.clone(), self.draft_name(), self.log.wants_head());
        if !has_head {
            return self.name_file(position, false, |name| Ok(LogFile::new(disk.create(name)?, false)));
        }
        let named = self.name_file(position, true, |name| {
            let file = LogFile::begin(disk.create(&draft)?, true)?;
            file.records.sync()?;
            disk.rename(&draft, name).map(|()| file)
        });
        named.inspect_err(|_| drop(disk.remove(&draft)))
    }

    fn name_file(&mut self, start: u64, has_head: bool, name: impl FnOnce(&str) -> io::Result<LogFile>) -> Result<()> {
        if !has_head {
            self.renew_plain_note()?;
        }
        self.log.remember(start, name(&name_of(&self.log.name, start, has_head))?);
        Ok(())
    }

    /// Makes a new file the log's last. The one before must be whole on disk first, and no commit in the new one may be
    /// acknowledged before its name is durable, and is [listed](Appender::list_last_file).
    fn continue_in(&mut self, make: impl FnOnce(&mut Self, u64) -> Result<()>) -> Result<()> {
        // Two files of different layouts could otherwise have one start.
        if self.position()? == self.last_file()?.0 {
            self.write(Kind::Mark, &[])?;
        }
        let position = self.position()?;
        if std::mem::take(&mut self.room_end) > position {
            let (start, file) = self.last_file()?;
            file.truncate(position - start)?;
        }
        self.sync()?;
        make(self, position)?;
        Ok(self.log.disk.sync_folder()?)
    }

    /// The file's name must be durable.
    pub(super) fn list_last_file(&self) -> Result<()> {
        let (start, _) = self.last_file()?;
        match self.log.has_head(start) {
            true => self.log.change_extent(|extent| extent.last_start = Some(start)),
            false => Ok(()),
        }
    }

    /// Appends staged records without copying them, and returns where they start. A mark may be written before them.
    pub fn adopt(&mut self, staged: Staged) -> Result<u64> {
        let Staged { temporary, file, written_bytes, framed, parity } = staged;
        let has_head = file.head.is_some();
        self.continue_in(|this, start| this.name_file(start, has_head, |name| temporary.keep_as(name).map(|_| file)))?;
        self.list_last_file()?;
        let start = self.end.position;
        self.log.protecting.lock().extend(parity.map(|parity| (start, parity)));
        self.pass(written_bytes, framed.summaries);
        Ok(start)
    }

    /// Starts a new file and returns its position, so that what came before can be dropped after the next commit.
    pub fn roll(&mut self) -> Result<u64> {
        if self.file_bytes()? > 0 {
            self.continue_in(Self::make_file)?;
            self.list_last_file()?;
        }
        Ok(self.end.position)
    }

    /// As [`Appender::roll`], for a file that already has these batches. It gets its name last, so a crash leaves all or none.
    pub fn roll_with<'a>(&mut self, batches: impl Iterator<Item = Vec<(Kind, &'a [u8])>>) -> Result<u64> {
        if self.file_bytes()? == 0 {
            self.write(Kind::Mark, &[])?;
        }
        let (disk, draft, start) = (self.log.disk.clone(), self.draft_name(), self.position()?);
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
            let rename = |name: &str| disk.rename(&draft, name).map(|()| LogFile::new(file, false));
            self.continue_in(|this, start| this.name_file(start, false, rename))?;
            self.end = end;
            Ok(start)
        })();
        rolled.inspect_err(|_| drop(disk.remove(&draft)))
    }

    /// Between two batches: makes a file start where the last commit ends. After an error the log can be used as it is.
    pub fn close(&mut self) -> Result<End> {
        self.close_and(Self::list_last_file)
    }

    fn close_and(&mut self, list: impl FnOnce(&Self) -> Result<()>) -> Result<End> {
        let closed = (|| {
            self.position()?;
            if self.last_file()?.0 < self.committed.position {
                // The last mark moves to the new file.
                (self.end, self.room_end) = (self.committed, u64::MAX);
                self.continue_in(Self::make_file)?;
                self.mark();
            }
            list(self).map(|()| self.committed)
        })();
        (self.littered, self.has_begun) = (self.littered || closed.is_err(), false);
        closed
    }

    /// As [`Appender::close`], and lists that place as one to which the floor may rise.
    pub fn close_stretch(&mut self) -> Result<End> {
        let unsaved = self.log.layout.as_ref().filter(|layout| !layout.manifest.is_saved());
        unsaved.map_or(Ok(()), |layout| layout.manifest.save())?;
        self.close_and(|Appender { log, committed: end, .. }| {
            log.change_extent(|extent| {
                let is_new = end.position > extent.closed.last().unwrap_or(&extent.floor).position;
                extent.closed.extend(is_new.then_some(*end));
                extent.last_start = log.has_head(end.position).then_some(end.position).or(extent.last_start);
            })
        })
    }

    /// Removes the files before the one that holds `position`.
    pub fn drop_before(&mut self, position: u64) -> Result<()> {
        match self.log.starts().into_iter().skip(1).rfind(|start| *start <= position) {
            Some(position) => self.drop_below(End { position, digest: 0 }, Bytes::new()),
            None => Ok(()),
        }
    }

    /// Raises the floor to the first file that is left. The loss of those before it must be on record.
    pub fn give_up_lost_start(&mut self) -> Result<()> {
        self.drop_below(End { position: self.log.start(), digest: 0 }, Bytes::new())
    }

    /// Durably raises the floor to where a file starts, and then removes the files below.
    pub fn drop_below(&mut self, floor: End, value: Bytes) -> Result<()> {
        self.log.drop_below(floor, value)
    }
}
