//! A disk in memory, with seeded faults, for tests and the simulator.

mod content;
mod faults;

use super::{Disk, File};
use bytes::Bytes;
use content::Content;
use fastrand::Rng;
use parking_lot::Mutex;
use rustix::io::Errno;
use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

type Inode = Arc<Mutex<Content>>;
type Names = BTreeMap<String, Inode>;

/// A change to the folder, which a power loss keeps whole or not at all.
#[derive(Clone)]
struct Relink {
    remove: Option<String>,
    insert: Option<(String, Inode)>,
}

impl Relink {
    fn apply(&self, names: &mut Names) {
        if let Some(name) = &self.remove {
            names.remove(name);
        }
        names.extend(self.insert.clone());
    }
}

struct Folder {
    visible: Names,
    durable: Names,
    unsynced: Vec<Relink>,
    rng: Rng,
    /// Counts power losses and restores. Handles from an earlier life fail.
    life: u64,
    operations: u64,
    fail_from: Option<u64>,
    syncs: u64,
    failing_sync: Option<u64>,
    fails_cuts: bool,
    capacity_bytes: Option<u64>,
    reserved_bytes: u64,
    /// A file that another program has removed in this life.
    taken: Option<String>,
}

impl Folder {
    /// Counts an operation that changes the disk, and fails it if that is due.
    fn operate(&mut self) -> io::Result<()> {
        self.operations += 1;
        match self.fail_from {
            Some(first) if self.operations > first => Err(io::Error::other("the simulated disk has failed")),
            _ => Ok(()),
        }
    }

    fn check_names(&self) -> io::Result<()> {
        self.taken.as_ref().map_or(Ok(()), |name| Err(super::taken_away(name)))
    }

    fn begin_sync(&mut self) -> io::Result<()> {
        self.operate().and(self.check_names())?;
        self.syncs += 1;
        if self.failing_sync == Some(self.syncs) { Err(io::Error::other("simulated fsync failure")) } else { Ok(()) }
    }

    fn relink(&mut self, change: Relink) -> io::Result<()> {
        self.operate()?;
        change.apply(&mut self.visible);
        self.unsynced.push(change);
        Ok(())
    }

    fn inode(&self, name: &str) -> io::Result<Inode> {
        self.visible.get(name).cloned().ok_or_else(|| io::Error::new(ErrorKind::NotFound, format!("no file {name}")))
    }

    fn used_bytes(&self) -> u64 {
        self.reserved_bytes + self.visible.values().map(|inode| inode.lock().visible.len() as u64).sum::<u64>()
    }
}

/// A [`Disk`] whose every fault follows from a seed. A clone is the same disk.
#[derive(Clone)]
pub struct MemoryDisk(Arc<Mutex<Folder>>);

impl MemoryDisk {
    pub fn new(seed: u64) -> MemoryDisk {
        MemoryDisk(Arc::new(Mutex::new(Folder {
            visible: Names::new(),
            durable: Names::new(),
            unsynced: Vec::new(),
            rng: Rng::with_seed(seed),
            life: 0,
            operations: 0,
            fail_from: None,
            syncs: 0,
            failing_sync: None,
            fails_cuts: false,
            capacity_bytes: None,
            reserved_bytes: 0,
            taken: None,
        })))
    }

    fn handle(&self, folder: &Folder, inode: Inode) -> Arc<dyn File> {
        Arc::new(Handle { disk: self.clone(), inode, life: folder.life })
    }
}

impl Disk for MemoryDisk {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let folder = self.0.lock();
        Ok(self.handle(&folder, folder.inode(name)?))
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let (mut folder, inode) = (self.0.lock(), Inode::default());
        folder.relink(Relink { remove: None, insert: Some((name.to_owned(), inode.clone())) })?;
        Ok(self.handle(&folder, inode))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut folder = self.0.lock();
        let inode = folder.inode(from)?;
        folder.relink(Relink { remove: Some(from.to_owned()), insert: Some((to.to_owned(), inode)) })
    }

    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        let mut folder = self.0.lock();
        let inode = folder.inode(from)?;
        folder.relink(Relink { remove: None, insert: Some((to.to_owned(), inode)) })
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut folder = self.0.lock();
        folder.inode(name)?;
        folder.relink(Relink { remove: Some(name.to_owned()), insert: None })
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.0.lock().visible.keys().cloned().collect())
    }

    fn sync_folder(&self) -> io::Result<()> {
        let mut folder = self.0.lock();
        folder.begin_sync()?;
        folder.durable = folder.visible.clone();
        folder.unsynced.clear();
        Ok(())
    }

    fn check_names(&self) -> io::Result<()> {
        self.0.lock().check_names()
    }

    fn reserve(&self, size_bytes: u64) -> io::Result<()> {
        let mut folder = self.0.lock();
        let free_bytes =
            folder.capacity_bytes.map_or(u64::MAX, |capacity| capacity.saturating_sub(folder.used_bytes()));
        folder.reserved_bytes = size_bytes.min(folder.reserved_bytes.saturating_add(free_bytes));
        if folder.reserved_bytes == size_bytes { Ok(()) } else { Err(ErrorKind::StorageFull.into()) }
    }

    fn reserved_bytes(&self) -> u64 {
        self.0.lock().reserved_bytes
    }

    fn free_bytes(&self) -> Option<u64> {
        let folder = self.0.lock();
        folder.capacity_bytes.map(|capacity| capacity.saturating_sub(folder.used_bytes()))
    }

    /// A copy, so a bit that is flipped later shows only in later maps.
    fn map(&self, name: &str) -> io::Result<Bytes> {
        Ok(Bytes::copy_from_slice(&self.0.lock().inode(name)?.lock().visible))
    }
}

struct Handle {
    disk: MemoryDisk,
    inode: Inode,
    life: u64,
}

impl Handle {
    fn folder(&self) -> io::Result<parking_lot::MutexGuard<'_, Folder>> {
        let folder = self.disk.0.lock();
        if folder.life == self.life { Ok(folder) } else { Err(io::Error::other("opened before the disk lost power")) }
    }
}

impl File for Handle {
    fn size_bytes(&self) -> io::Result<u64> {
        let _folder = self.folder()?;
        Ok(self.inode.lock().visible.len() as u64)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let (_folder, content) = (self.folder()?, self.inode.lock());
        if content.is_unreadable(offset as usize..offset as usize + buffer.len()) {
            return Err(Errno::IO.into());
        }
        let bytes = content.visible.get(offset as usize..offset as usize + buffer.len());
        buffer.copy_from_slice(bytes.ok_or(ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn rest(&self, duration: Duration) {
        let (_, left) = &mut self.inode.lock().outage;
        *left = left.saturating_sub(duration);
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut folder = self.folder()?;
        folder.operate()?;
        let free_bytes = folder.capacity_bytes.map(|capacity| capacity.saturating_sub(folder.used_bytes()));
        let mut content = self.inode.lock();
        if content.is_unwritable(offset as usize..offset as usize + bytes.len()) {
            return Err(Errno::IO.into());
        }
        let room = free_bytes.map_or(u64::MAX, |free| (content.visible.len() as u64 + free).saturating_sub(offset));
        let fits = room.min(bytes.len() as u64) as usize;
        if fits > 0 {
            content.write(offset as usize, &bytes[..fits]);
        }
        if fits == bytes.len() { Ok(()) } else { Err(ErrorKind::StorageFull.into()) }
    }

    fn truncate(&self, size_bytes: u64) -> io::Result<()> {
        self.folder()?.operate()?;
        if self.folder()?.fails_cuts {
            return Err(io::Error::other("simulated failure to truncate"));
        }
        self.inode.lock().resize(size_bytes as usize);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let (mut folder, mut content) = (self.folder()?, self.inode.lock());
        let result = folder.begin_sync();
        match result {
            Ok(()) => content.sync(),
            Err(_) => content.fail_sync(&mut folder.rng),
        }
        result
    }
}
