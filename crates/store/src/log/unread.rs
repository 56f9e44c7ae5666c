//! Keeping a file in which sectors could not be read. The disk may yet give them up, to a person or on another machine.

use super::Log;
use super::head::LogFile;
use crate::Result;
use crate::disk::{self, COPY_BYTES, File};
use std::ops::Range;

const PREFIX: &str = "unread-";
/// A file is kept only if the disk has room for this many of its size, since the repair needs some too.
const ROOM_FACTOR: u64 = 8;

fn has_lost_sectors(file: &dyn File, range: Range<u64>) -> Result<bool> {
    for offset in range.clone().step_by(COPY_BYTES) {
        if disk::read_or_zeros(file, offset, &mut vec![0; (range.end - offset).min(COPY_BYTES as u64) as usize])? {
            return Ok(true);
        }
    }
    Ok(false)
}

impl Log {
    /// Before a damaged stretch is given up, this moves aside each plain file that cannot be read there, and goes on with a copy.
    /// A disk without room for that must not keep the node from starting.
    pub fn keep_unread(&self, damage: Range<u64>) {
        let is_hit = |start: &u64| *start < damage.end && self.next_start(*start).is_none_or(|end| end > damage.start);
        for start in self.starts().into_iter().filter(is_hit) {
            if let Err(error) = self.go_on_with_a_copy(start, &damage) {
                tracing::warn!(%error, file = self.file_name(start), "a file that cannot be read is not kept");
            }
        }
    }

    fn go_on_with_a_copy(&self, start: u64, damage: &Range<u64>) -> Result<()> {
        let (name, (_, file)) = (self.file_name(start), self.file_at(start)?.expect("it was listed"));
        let size_bytes = file.size_bytes()?;
        if self.has_head(start)
            || self.disk.free_bytes().is_some_and(|free| free / ROOM_FACTOR < size_bytes)
            || !has_lost_sectors(&*file, damage.start.saturating_sub(start)..size_bytes.min(damage.end - start))?
        {
            return Ok(());
        }
        self.disk.check_losses()?;
        // The next start removes a draft.
        let draft = format!("{}{name}", disk::TEMPORARY_PREFIX);
        let kept = format!("{PREFIX}{name}-{:012x}", damage.start);
        let swapped = self.disk.create(&draft).and_then(|copy| {
            disk::copy(&*file, &*copy, 0..size_bytes).and_then(|()| copy.sync())?;
            self.disk.link(&name, &kept).and_then(|()| self.disk.sync_folder())?;
            self.disk.rename(&draft, &name).map(|()| copy)
        });
        self.remember(start, LogFile::new(swapped.inspect_err(|_| drop(self.disk.remove(&draft)))?, false));
        tracing::error!(file = kept, "a file that cannot be read is kept as it was");
        Ok(self.disk.sync_folder()?)
    }
}
