use super::unreadable::{PAGE_BYTES, SECTOR_BYTES, is_unreadable};
use super::{Disk, File};
use crate::{Error, Result};
use bytes::Bytes;
use rustix::fs::OFlags;
use std::fs::{self, OpenOptions, TryLockError};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

const LOCK_FILE: &str = "lock";
const RESERVE_FILE: &str = "reserve";
/// What cannot be reserved at once is reserved in pieces of this size.
const RESERVE_PIECE_BYTES: usize = 16 << 10;
const UNMAPPED_IN_PLACE_BYTES_MAX: usize = 4 << 20;

/// A folder of the operating system's, locked against other processes for as long as this value lives.
pub struct RealDisk {
    path: PathBuf,
    folder: fs::File,
    is_writable: bool,
    lock: Option<fs::File>,
}

/// Closing the file is not enough: a child that another thread is starting shares it for a moment.
impl Drop for RealDisk {
    fn drop(&mut self) {
        self.lock.iter().for_each(|lock| drop(lock.unlock()));
    }
}

impl RealDisk {
    /// Opens the folder, making it if need be. Fails with [`Error::Locked`] if it is in use.
    pub fn open(path: &Path) -> Result<RealDisk> {
        let path = std::path::absolute(path)?;
        let new_folders = path.ancestors().take_while(|folder| !folder.exists()).count();
        fs::create_dir_all(&path)?;
        // A folder's name lives in its parent, and a power loss that drops the name drops every file within. A
        // folder that exists may have been made by a process that was killed before this sync.
        for parent in path.ancestors().skip(1).take(new_folders.max(1)) {
            fs::File::open(parent)?.sync_all()?;
        }
        let lock = writable().create(true).open(path.join(LOCK_FILE))?;
        RealDisk::locked(path, Some(lock), true)
    }

    /// Opens the folder, if it exists, to lie under an [`Overlay`](super::Overlay). That needs no right to write.
    pub fn open_to_read(path: &Path) -> Result<Option<RealDisk>> {
        let lock = match fs::File::open(path.join(LOCK_FILE)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            lock => Some(lock?),
        };
        path.try_exists()?.then(|| RealDisk::locked(std::path::absolute(path)?, lock, false)).transpose()
    }

    fn locked(path: PathBuf, lock: Option<fs::File>, is_writable: bool) -> Result<RealDisk> {
        match lock.as_ref().map_or(Ok(()), fs::File::try_lock) {
            Ok(()) => Ok(RealDisk { folder: fs::File::open(&path)?, path, is_writable, lock }),
            Err(TryLockError::WouldBlock) => Err(Error::Locked(path)),
            Err(TryLockError::Error(error)) => Err(error.into()),
        }
    }

    fn at<T>(&self, name: &str, operation: impl FnOnce(&Path) -> io::Result<T>) -> io::Result<T> {
        let path = self.path.join(name);
        operation(&path).map_err(|error| io::Error::new(error.kind(), format!("{}: {error}", path.display())))
    }
}

fn writable() -> OpenOptions {
    let mut options = OpenOptions::new();
    options.read(true).write(true).mode(0o600);
    options
}

impl Disk for RealDisk {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(self.at(name, |path| writable().write(self.is_writable).open(path))?))
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        // Truncating an old file instead would pull the pages from under any map of it.
        match self.remove(name) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => Ok(Arc::new(self.at(name, |path| writable().create_new(true).open(path))?)),
        }
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.at(from, |path| fs::rename(path, self.path.join(to)))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.at(name, |path| fs::remove_file(path))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            names
                .extend(entry?.file_name().into_string().ok().filter(|name| name != LOCK_FILE && name != RESERVE_FILE));
        }
        names.sort_unstable();
        Ok(names)
    }

    fn sync_folder(&self) -> io::Result<()> {
        self.folder.sync_all()
    }

    fn free_bytes(&self) -> Option<u64> {
        rustix::fs::fstatvfs(&self.folder).ok().map(|disk| disk.f_bavail.saturating_mul(disk.f_frsize))
    }

    fn reserve(&self, size_bytes: u64) -> io::Result<()> {
        self.at(RESERVE_FILE, |path| {
            let file = writable().create(true).open(path)?;
            let held_bytes = file.size_bytes()?;
            if size_bytes <= held_bytes {
                return file.set_len(size_bytes);
            }
            if rustix::fs::fallocate(&file, rustix::fs::FallocateFlags::empty(), 0, size_bytes).is_ok() {
                return Ok(());
            }
            let zeros = [0; RESERVE_PIECE_BYTES];
            (held_bytes..size_bytes).step_by(zeros.len()).try_for_each(|offset| file.write_all_at(&zeros, offset))
        })
    }

    #[allow(unsafe_code)]
    fn map(&self, name: &str) -> io::Result<Bytes> {
        let file = self.at(name, |path| fs::File::open(path))?;
        // SAFETY: a mapped file must not change. The caller promises never to write it, `create` unlinks and never
        // truncates, and the folder's lock keeps other stores out.
        let map = unsafe { memmap2::Mmap::map(&file) }?;
        Ok(Bytes::from_owner(Mapped(Some(map))))
    }
}

/// A removed file's space is freed by whoever unmaps it, at about a millisecond for 4 MB. That is the last holder of a
/// snapshot, which may be a tick with the commit lock. So a large file is unmapped on a thread of its own.
struct Mapped(Option<memmap2::Mmap>);

impl AsRef<[u8]> for Mapped {
    fn as_ref(&self) -> &[u8] {
        self.0.as_ref().expect("only dropping takes it")
    }
}

impl Drop for Mapped {
    fn drop(&mut self) {
        if let Some(map) = self.0.take_if(|map| map.len() > UNMAPPED_IN_PLACE_BYTES_MAX) {
            // If there is no room for a thread, the closure is dropped here.
            let _ = std::thread::Builder::new().name("unmap".into()).spawn(move || drop(map));
        }
    }
}

/// Reads the sector with this offset past the system's cache. Some disks take no less than a page.
fn read_directly(file: &fs::File, offset: u64) -> io::Result<usize> {
    #[repr(align(4096))]
    struct Page([u8; PAGE_BYTES as usize]);

    let path = format!("/proc/self/fd/{}", file.as_raw_fd());
    let direct = OpenOptions::new().read(true).custom_flags(OFlags::DIRECT.bits() as i32).open(path)?;
    let mut page = Page([0; _]);
    let mut read = |bytes: u64| FileExt::read_at(&direct, &mut page.0[..bytes as usize], offset - offset % bytes);
    read(SECTOR_BYTES).or_else(|error| if is_unreadable(&error) { Err(error) } else { read(PAGE_BYTES) })
}

impl File for fs::File {
    fn size_bytes(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }

    fn can_read(&self, offset: u64) -> bool {
        match read_directly(self, offset) {
            // Not every file system can pass by its cache.
            Err(error) if !is_unreadable(&error) => self.read_exact_at(&mut [0], offset).is_ok(),
            read => read.is_ok(),
        }
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn truncate(&self, size_bytes: u64) -> io::Result<()> {
        self.set_len(size_bytes)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }

    fn sync_behind(self: Arc<Self>) -> Option<super::Syncing> {
        std::thread::Builder::new().name("sync".into()).spawn(move || self.sync_data()).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_is_free_once_it_is_closed_though_a_child_still_shares_its_lock_file() {
        let folder = tempfile::tempdir().unwrap();
        let disk = RealDisk::open(folder.path()).unwrap();
        let _shared = disk.lock.as_ref().unwrap().try_clone().unwrap();
        drop(disk);
        RealDisk::open(folder.path()).unwrap();
    }
}
