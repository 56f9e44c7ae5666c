//! An open file of a [`RealDisk`](super::RealDisk).

use super::Guest;
#[cfg(any(target_os = "linux", target_os = "android"))]
use super::direct::read as read_past_cache;
use super::names::{FileId, Names, id_of};
use crate::disk::{File, Syncing, is_unreadable};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};
use std::{fs, io};

/// For this long after a file has lost a sector, its other bad sectors are not waited for.
const IMPATIENCE: Duration = Duration::from_secs(60);

/// What the files of one folder share.
pub(super) struct Shared {
    pub names: Names,
    /// When each file last lost a sector.
    pub lost_at: Mutex<BTreeMap<FileId, Instant>>,
    /// A sector was lost on a file system where only the cache may have said that the disk still reads.
    pub has_unsure_loss: AtomicBool,
    pub guest: Option<Guest>,
    pub stamp: Option<super::stamp::LockStamp>,
}

impl Shared {
    pub fn require_sure_losses(&self) -> io::Result<()> {
        let detail = "some reads fail, and this file system cannot show whether sectors are lost or the disk has stopped \
                      reading, so nothing was given up. Start the node again. If that fails too, copy its folder with zeros \
                      for what cannot be read, as ddrescue does, and start the copy in its place";
        if self.has_unsure_loss.load(SeqCst) { Err(io::Error::other(detail)) } else { Ok(()) }
    }

    pub fn require_running(&self) -> io::Result<()> {
        self.guest.as_ref().map_or(Ok(()), Guest::require_running)
    }
}

#[cfg(not(any(target_os = "linux", target_os = "android")))]
fn read_past_cache(_: &fs::File, _: u64, _: &mut [u8]) -> Option<io::Result<()>> {
    None
}

pub(super) struct RealFile {
    file: fs::File,
    pub id: FileId,
    shared: Arc<Shared>,
}

impl RealFile {
    pub fn new(file: fs::File, shared: &Arc<Shared>) -> io::Result<Arc<RealFile>> {
        Ok(Arc::new(RealFile { id: id_of(&file.metadata()?), file, shared: shared.clone() }))
    }
}

impl File for RealFile {
    fn size_bytes(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        match self.file.read_exact_at(buffer, offset) {
            Err(error) if is_unreadable(&error) => read_past_cache(&self.file, offset, buffer).unwrap_or(Err(error)),
            read => read,
        }
    }

    fn can_read(&self, offset: u64) -> bool {
        read_past_cache(&self.file, offset, &mut [0])
            .unwrap_or_else(|| self.file.read_exact_at(&mut [0], offset))
            .is_ok()
    }

    fn rest(&self, duration: Duration) {
        let has_just_lost = self.shared.lost_at.lock().get(&self.id).is_some_and(|at| at.elapsed() < IMPATIENCE);
        if !has_just_lost {
            std::thread::sleep(duration);
        }
    }

    fn note_lost_sector(&self) {
        self.shared.has_unsure_loss.fetch_or(read_past_cache(&self.file, 0, &mut [0]).is_none(), SeqCst);
        self.shared.lost_at.lock().insert(self.id, Instant::now());
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.shared.require_running()?;
        self.file.write_all_at(bytes, offset)
    }

    fn truncate(&self, size_bytes: u64) -> io::Result<()> {
        self.shared.require_running()?;
        self.file.set_len(size_bytes)
    }

    fn sync(&self) -> io::Result<()> {
        self.shared.require_running()?;
        self.file.sync_data()?;
        self.shared.stamp.iter().for_each(|stamp| stamp.renew());
        self.shared.names.check_file(self.id)
    }

    fn sync_behind(self: Arc<Self>) -> Option<Syncing> {
        std::thread::Builder::new().name("sync".into()).spawn(move || self.file.sync_data()).ok()
    }
}
