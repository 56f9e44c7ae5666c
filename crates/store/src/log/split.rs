//! Giving up the end of a log a piece at a time, so that it can move elsewhere on a disk with little room.

use super::Log;
use super::files::name_of;
use super::head::LogFile;
use crate::Result;
use crate::disk::{COPY_BYTES, Disk, Overlay, Temporary, read_or_zeros};
use std::ops::Range;
use std::sync::Arc;

impl Log {
    /// Reads a copy that was set aside from `position` on as a log of its own.
    pub fn of_copy(overlay: Arc<Overlay>, file: &str, position: u64) -> Result<Arc<Log>> {
        overlay.rename(file, &name_of("copy", position, false))?;
        Log::open(overlay, "copy", None)
    }

    /// Makes a file start at each of these ascending positions, which lie between records. The log reads the same at
    /// every step, and needs room for only one more of its new files.
    pub fn split(&self, positions: &[u64], temporary: impl Fn() -> Result<Temporary>) -> Result<()> {
        // A crash may have come between a copy and its cut.
        self.starts().windows(2).try_for_each(|pair| self.end_file(pair[0]..pair[1]))?;
        for &position in positions.iter().rev() {
            let Some((start, file)) = self.file_at(position)?.filter(|(start, _)| *start < position) else { continue };
            let (copy, from, size_bytes) = (temporary()?, position - start, file.size_bytes()?);
            for offset in (from..size_bytes).step_by(COPY_BYTES) {
                let mut bytes = vec![0; (size_bytes - offset).min(COPY_BYTES as u64) as usize];
                read_or_zeros(&*file, offset, &mut bytes)?;
                copy.file.write_at(offset - from, &bytes)?;
            }
            copy.file.sync()?;
            self.remember(position, LogFile::new(copy.keep_as(&name_of(&self.name, position, false))?, false));
            self.disk.sync_folder()?;
            self.end_file(start..position)?;
        }
        Ok(())
    }

    fn end_file(&self, positions: Range<u64>) -> Result<()> {
        let (_, file) = self.file_at(positions.start)?.expect("a file starts there");
        if file.size_bytes()? > positions.end - positions.start {
            file.truncate(positions.end - positions.start)?;
            file.sync()?;
        }
        Ok(())
    }

    /// Removes the files that lie within `range`, except those that start at one of the ascending positions `kept`.
    pub fn remove_within(&self, range: Range<u64>, kept: &[u64]) -> Result<()> {
        for pair in self.starts().windows(2) {
            if range.start <= pair[0] && pair[1] <= range.end && kept.binary_search(&pair[0]).is_err() {
                self.drop_parity(pair[0])?;
                self.remove_file(pair[0])?;
            }
        }
        Ok(self.disk.sync_folder()?)
    }
}
