//! The seam between the store and a disk: one flat folder of files.

mod memory;
mod overlay;
mod prefixed;
mod real;
mod reserving;
mod small;
mod stand_in;
mod temporary;
mod unreadable;
mod waits;

pub use memory::MemoryDisk;
pub use overlay::Overlay;
pub(crate) use prefixed::Prefixed;
pub use real::{FileLock, Guest, LOCK_FILE, RealDisk};
pub use reserving::{Reserving, Share};
pub(crate) use small::overwrite_file;
pub use small::{read_file, replace_file};
pub use stand_in::StandIn;
pub use temporary::NO_ROLLBACK_FILE;
pub(crate) use temporary::{PREFIX as TEMPORARY_PREFIX, Temporaries, Temporary};
pub use unreadable::is_unreadable;
pub(crate) use unreadable::{PAGE_BYTES, SECTOR_BYTES, read_or_zeros};
pub use waits::Standstill;

use bytes::Bytes;
use std::io;
use std::sync::Arc;
use std::time::Duration;

const OPEN_FILES_MIN: usize = 64;

/// A folder. Creating, renaming and removing are each atomic, but none is durable, and they may reach the disk in any
/// order, until [`Disk::sync_folder`] returns.
pub trait Disk: Send + Sync {
    /// Opens a file that exists, for reading and writing.
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>>;

    /// Makes an empty file, in place of any with that name.
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>>;

    /// Renames a file, in place of any with the new name. Open handles stay valid.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;

    /// Gives a file a second name, which no file has yet, if the disk can.
    fn link(&self, _from: &str, _to: &str) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// Removes a file. Open handles and maps stay valid.
    fn remove(&self, name: &str) -> io::Result<()>;

    /// The names of all files, sorted.
    fn list(&self) -> io::Result<Vec<String>>;

    fn sync_folder(&self) -> io::Result<()>;

    /// Fails if another program has removed, moved or replaced the folder or a file of a log. From then on every sync
    /// fails. A sync finds out at once about its own file, and within a second about the others.
    fn check_names(&self) -> io::Result<()> {
        Ok(())
    }

    /// Fails if a sector has been taken for lost, though the whole disk may only have stopped reading. Nothing may be given up then.
    fn check_losses(&self) -> io::Result<()> {
        Ok(())
    }

    /// Keeps this much room from all other use, also by other programs, in place of what was kept before. If there is
    /// not enough, it keeps what there is and fails. A disk that cannot keep room does nothing.
    fn reserve(&self, _size_bytes: u64) -> io::Result<()> {
        Ok(())
    }

    /// How much room is kept now.
    fn reserved_bytes(&self) -> u64 {
        0
    }

    /// The room that is left for this folder, if the disk can tell.
    fn free_bytes(&self) -> Option<u64> {
        None
    }

    /// How many files one log may keep open.
    fn open_files_max(&self) -> usize {
        OPEN_FILES_MIN
    }

    /// The bytes of a file that will never be written again, without reading them in advance where the disk can.
    fn map(&self, name: &str) -> io::Result<Bytes>;

    /// Whether it is an [`Overlay`], so that nothing which is written lasts.
    fn is_overlay(&self) -> bool {
        false
    }

    fn is_stand_in(&self) -> bool {
        false
    }

    /// Whether it is a [`StandIn`], and the disk itself is worth another try.
    fn has_more_room(&self) -> bool {
        false
    }

    /// Says that damage to this file has been undone.
    fn note_mended(&self, _name: &str) {}

    /// None unless the disk keeps count, and some write or sync has yet to return. It never waits.
    fn standstill(&self) -> Option<Standstill> {
        None
    }

    /// The caller holds no lock, and is about to wait for a sync. A simulator lets other work go on here.
    fn give_way(&self) {}

    /// As [`std::thread::park_timeout`], if this disk's syncs take real time.
    fn park(&self, _limit: Duration) {}
}

/// An open file. Until [`File::sync`] returns, a power loss may keep any of the sectors written since the last one.
pub trait File: Send + Sync {
    fn size_bytes(&self) -> io::Result<u64>;

    /// Fills `buffer`, or fails with [`io::ErrorKind::UnexpectedEof`]. It fails for a bad sector only if that is among these bytes.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// Whether the disk itself can read the sector with this offset. A cache does not speak for it.
    fn can_read(&self, offset: u64) -> bool {
        self.read_at(offset, &mut [0]).is_ok()
    }

    /// Waits before another try at a read that has failed.
    fn rest(&self, _duration: Duration) {}

    /// Says that all rests were in vain, so that wide damage need not be waited for again and again.
    fn note_lost_sector(&self) {}

    /// On failure, any part of `bytes` may have been written.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;

    fn truncate(&self, size_bytes: u64) -> io::Result<()>;

    /// On failure, the unsynced writes may still be readable and yet never reach the disk, even if a later call
    /// succeeds. They must be written again.
    fn sync(&self) -> io::Result<()>;

    /// Begins a [`File::sync`] on another thread, where that makes a later one quicker. Its failure must be heeded.
    fn sync_behind(self: Arc<Self>) -> Option<Syncing> {
        None
    }
}

pub type Syncing = std::thread::JoinHandle<io::Result<()>>;

fn taken_away(what: impl std::fmt::Display) -> io::Error {
    io::Error::other(format!(
        "{what} has been removed or replaced while the node ran, so it saves nothing more. Back the node up \
         before you stop it, and restore that backup"
    ))
}

/// The most that is held in memory while bytes are copied from file to file.
pub(crate) const COPY_BYTES: usize = 1 << 20;

/// Copies a range of `from` to the same offsets of `to`, which may be the same file. A lost sector is copied as zeros.
pub(crate) fn copy(from: &dyn File, to: &dyn File, range: std::ops::Range<u64>) -> io::Result<()> {
    let mut buffer = Vec::new();
    for offset in range.clone().step_by(COPY_BYTES) {
        buffer.resize((range.end - offset).min(COPY_BYTES as u64) as usize, 0);
        read_or_zeros(from, offset, &mut buffer)?;
        to.write_at(offset, &buffer)?;
    }
    Ok(())
}

/// As [`File::write_at`], for pages that cannot be read and so can only be written whole. Their lost sectors become zeros.
pub(crate) fn write_whole_pages(file: &dyn File, offset: u64, bytes: &[u8]) -> io::Result<()> {
    let (first, end) = (offset - offset % PAGE_BYTES, offset + bytes.len() as u64);
    let pages_end = end.next_multiple_of(PAGE_BYTES).min(file.size_bytes()?);
    let mut pages = vec![0; pages_end.saturating_sub(first) as usize];
    read_or_zeros(file, first, &mut pages)?;
    pages.resize((pages_end.max(end) - first) as usize, 0);
    pages[(offset - first) as usize..][..bytes.len()].copy_from_slice(bytes);
    file.write_at(first, &pages)
}
