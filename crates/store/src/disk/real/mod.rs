#[cfg(any(target_os = "linux", target_os = "android"))]
mod direct;
mod file;
mod guest;
mod lock;
mod names;
mod stamp;

pub use guest::Guest;
pub use lock::FileLock;

use self::file::{RealFile, Shared};
use self::names::{Names, id_of};
use super::{Disk, File};
use crate::{Error, Result};
use bytes::Bytes;
use std::fs::{self, OpenOptions};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

pub const LOCK_FILE: &str = "lock";
const RESERVE_FILE: &str = "reserve";
/// What cannot be reserved at once is reserved in pieces of this size.
const RESERVE_PIECE_BYTES: usize = 16 << 10;
/// The unit in which `stat` counts blocks, on any file system.
const STAT_BLOCK_BYTES: u64 = 512;
/// A log keeps open up to this fraction of the files that the process may.
const OPEN_FILES_FRACTION: u64 = 16;
const UNMAPPED_IN_PLACE_BYTES_MAX: usize = 4 << 20;

/// A folder of the operating system's, locked against other processes for as long as this value lives.
pub struct RealDisk {
    path: PathBuf,
    folder: fs::File,
    is_writable: bool,
    _lock: Option<FileLock>,
    shared: Arc<Shared>,
}

impl RealDisk {
    /// Opens the folder, making it if need be. Fails with [`Error::Locked`] if it is in use.
    pub fn open(path: &Path) -> Result<RealDisk> {
        RealDisk::open_as(path, None)
    }

    /// The same, for a node that may be a guest in its process.
    pub fn open_as(path: &Path, guest: Option<Guest>) -> Result<RealDisk> {
        let path = std::path::absolute(path)?;
        let new_folders = path.ancestors().take_while(|folder| !folder.exists()).count();
        fs::create_dir_all(&path)?;
        // A folder's name lives in its parent, and a power loss that drops the name drops every file within. A
        // folder that exists may have been made by a process that was killed before this sync.
        for parent in path.ancestors().skip(1).take(new_folders.max(1)) {
            fs::File::open(parent)?.sync_all()?;
        }
        let lock = writable().create(true).open(path.join(LOCK_FILE))?;
        RealDisk::locked(path, Some(lock), true, guest)
    }

    /// Opens the folder, if it exists, to lie under an [`Overlay`](super::Overlay). That needs no right to write.
    pub fn open_to_read(path: &Path) -> Result<Option<RealDisk>> {
        let lock = match fs::File::open(path.join(LOCK_FILE)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            lock => Some(lock?),
        };
        path.try_exists()?.then(|| RealDisk::locked(std::path::absolute(path)?, lock, false, None)).transpose()
    }

    fn locked(path: PathBuf, lock: Option<fs::File>, is_writable: bool, guest: Option<Guest>) -> Result<RealDisk> {
        // On NFS, an exclusive lock needs a file that is open for writing.
        let take = if is_writable { FileLock::exclusive } else { FileLock::shared };
        let lock = lock.map(|file| take(file)?.ok_or_else(|| Error::Locked(path.clone()))).transpose()?;
        let folder = fs::File::open(&path)?;
        let shared = Arc::new(Shared {
            names: Names::new(&path, &folder)?,
            lost_at: Default::default(),
            has_unsure_loss: false.into(),
            stamp: stamp::LockStamp::new(path.join(LOCK_FILE)).filter(|_| is_writable),
            guest,
        });
        Ok(RealDisk { folder, path, is_writable, _lock: lock, shared })
    }

    fn at<T>(&self, name: &str, operation: impl FnOnce(&Path) -> io::Result<T>) -> io::Result<T> {
        self.shared.require_running()?;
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
        Ok(self.at(name, |path| RealFile::new(writable().write(self.is_writable).open(path)?, &self.shared))?)
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        // Truncating an old file instead would pull the pages from under any map of it.
        match self.remove(name) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => {}
        }
        let file = self.at(name, |path| RealFile::new(writable().create_new(true).open(path)?, &self.shared))?;
        self.shared.names.change(&[name]).set(name, Some(file.id));
        Ok(file)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut change = self.shared.names.change(&[from, to]);
        let file = id_of(&self.at(from, |path| fs::metadata(path))?);
        self.at(from, |path| fs::rename(path, self.path.join(to)))?;
        change.set(from, None);
        change.set(to, Some(file));
        Ok(())
    }

    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        self.at(from, |path| fs::hard_link(path, self.path.join(to)))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        // Removing a large file takes long, and no sync must wait for that.
        self.shared.names.change(&[name]).set(name, None);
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
        self.folder.sync_all()?;
        self.shared.names.check_folder()
    }

    fn check_names(&self) -> io::Result<()> {
        self.shared.names.check_all()
    }

    fn check_losses(&self) -> io::Result<()> {
        self.shared.require_sure_losses()
    }

    fn park(&self, limit: std::time::Duration) {
        std::thread::park_timeout(limit);
    }

    fn free_bytes(&self) -> Option<u64> {
        rustix::fs::fstatvfs(&self.folder).ok().map(|disk| disk.f_bavail.saturating_mul(disk.f_frsize))
    }

    fn open_files_max(&self) -> usize {
        let limit = rustix::process::getrlimit(rustix::process::Resource::Nofile).current.unwrap_or(u64::MAX);
        usize::try_from(limit / OPEN_FILES_FRACTION).unwrap_or(usize::MAX).max(super::OPEN_FILES_MIN)
    }

    fn reserve(&self, size_bytes: u64) -> io::Result<()> {
        self.at(RESERVE_FILE, |path| {
            let file = writable().create(true).open(path)?;
            let metadata = file.metadata()?;
            // Holes keep no room, and may be anywhere in the file. So a reserve with holes is made anew.
            let held_bytes = if allocated_bytes(&metadata) < metadata.len() { 0 } else { metadata.len() };
            if held_bytes < metadata.len() {
                file.set_len(0)?;
            }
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

    fn reserved_bytes(&self) -> u64 {
        fs::metadata(self.path.join(RESERVE_FILE)).map_or(0, |file| allocated_bytes(&file))
    }

    #[allow(unsafe_code)]
    fn map(&self, name: &str) -> io::Result<Bytes> {
        let file = self.at(name, |path| fs::File::open(path))?;
        if self.shared.guest.is_some() {
            return guest::copy_of(&*RealFile::new(file, &self.shared)?).map(Bytes::from_owner);
        }
        // SAFETY: a mapped file must not change. The caller promises never to write it, `create` unlinks and never
        // truncates, and the folder's lock keeps other stores out.
        let map = unsafe { memmap2::Mmap::map(&file) }?;
        Ok(Bytes::from_owner(Mapped(Some(map))))
    }
}

/// How much of a file's length has blocks on the disk. A copy by `rsync -S` or `tar -S` has the length of a reserve, and no blocks.
fn allocated_bytes(file: &fs::Metadata) -> u64 {
    file.len().min(file.blocks().saturating_mul(STAT_BLOCK_BYTES))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_guest_outlives_a_mapped_file_that_cannot_be_read_and_changes_nothing_once_it_is_halted() {
        let (folder, guest) = (tempfile::tempdir().unwrap(), Guest::default());
        let disk = RealDisk::open_as(folder.path(), Some(guest.clone())).unwrap();
        let file = disk.create("segment").unwrap();
        file.write_at(0, &[7; 10_000]).unwrap();
        let mapped = disk.map("segment").unwrap();
        // A page past the end of a file raises `SIGBUS`, as one that the disk cannot read does.
        file.truncate(0).unwrap();
        assert!(mapped[..] == [7; 10_000] && disk.map("segment").unwrap().is_empty());
        guest.halt();
        let changes = [file.write_at(0, &[1]), file.truncate(1), file.sync(), disk.remove("segment")];
        assert!(changes.iter().all(Result::is_err) && disk.create("other").is_err());
    }

    #[test]
    fn a_reserve_with_holes_counts_only_its_blocks_and_gets_them_all_at_any_new_size() {
        for size_bytes in [1 << 20, 4 << 20, 8 << 20] {
            let folder = tempfile::tempdir().unwrap();
            let copy = fs::File::create(folder.path().join(RESERVE_FILE)).unwrap();
            copy.write_all_at(&[1; 4_096], (4 << 20) - 4_096).unwrap();
            let disk = RealDisk::open(folder.path()).unwrap();
            assert!(disk.reserved_bytes() < 1 << 20);
            disk.reserve(size_bytes).unwrap();
            assert_eq!(disk.reserved_bytes(), size_bytes);
            assert!(copy.metadata().unwrap().blocks() * STAT_BLOCK_BYTES >= size_bytes);
        }
    }

    #[test]
    fn readers_share_a_folder_and_keep_a_node_out() {
        let folder = tempfile::tempdir().unwrap();
        drop(RealDisk::open(folder.path()).unwrap());
        let readers = [(); 2].map(|()| RealDisk::open_to_read(folder.path()).unwrap());
        assert!(matches!(RealDisk::open(folder.path()), Err(Error::Locked(_))));
        drop(readers);
        let _node = RealDisk::open(folder.path()).unwrap();
        assert!(matches!(RealDisk::open_to_read(folder.path()), Err(Error::Locked(_))));
    }

    #[test]
    fn nothing_is_synced_once_another_program_has_taken_a_log_away() {
        let ways: [fn(&Path, &Path) -> io::Result<()>; 4] = [
            |log, _| fs::remove_file(log),
            |log, other| fs::rename(log, other),
            |log, other| fs::copy(log, other).and_then(|_| fs::rename(other, log)),
            |log, other| fs::rename(log.parent().unwrap(), other),
        ];
        for (take, is_synced_first) in ways.into_iter().flat_map(|take| [(take, false), (take, true)]) {
            let root = tempfile::tempdir().unwrap();
            let disk = RealDisk::open(&root.path().join("store")).unwrap();
            let [log, journal] = ["draft", "journal.0"].map(|name| disk.create(name).unwrap());
            disk.rename("draft", "log.0").and(log.sync()).and(disk.check_names()).unwrap();
            take(&disk.path.join("log.0"), &root.path().join("other")).unwrap();
            let found = if is_synced_first { log.sync() } else { disk.check_names() };
            assert!(found.unwrap_err().to_string().contains("has been removed or replaced"));
            assert!(journal.sync().is_err() && disk.sync_folder().is_err());
        }
    }

    #[test]
    fn its_own_changes_and_files_for_people_are_not_missed() {
        let folder = tempfile::tempdir().unwrap();
        let disk = RealDisk::open(folder.path()).unwrap();
        let files = ["log.0", "log.0", "log.1", "log.2", "damaged-log-0"].map(|name| disk.create(name).unwrap());
        disk.remove("log.1").and(disk.rename("log.2", "damaged-log-2")).unwrap();
        ["damaged-log-0", "damaged-log-2"].iter().for_each(|name| fs::remove_file(disk.path.join(name)).unwrap());
        files.iter().try_for_each(|file| file.sync()).and(disk.check_names()).unwrap();
    }
}
