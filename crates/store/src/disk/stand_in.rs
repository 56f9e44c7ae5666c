//! Memory in place of a disk that has no room for a start.
//!
//! The start recovers on an [`Overlay`], so the folder stays as it is, and a later start can do the same again. Then the
//! stand-in is closed, and refuses every write as a full disk would. So nothing is acknowledged that only memory has.

use super::{Disk, File, Overlay};
use bytes::Bytes;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

/// The memory that a process is taken to have if the system does not say.
const ASSUMED_MEMORY_BYTES: u64 = 2 << 30;
/// Another start is worth trying once the free room has doubled, and grown by this much.
const MORE_ROOM_BYTES: u64 = 1 << 20;
/// It also is once the disk takes this many new files, if it did not.
const PROBED_FILES: usize = 16;

pub struct StandIn {
    below: Arc<dyn Disk>,
    overlay: Overlay,
    gate: Arc<Gate>,
    /// What the disk had when that proved too little.
    free_bytes: u64,
    took_files: bool,
}

/// It is true once nothing more may be written.
#[derive(Default)]
struct Gate(AtomicBool);

impl Gate {
    fn pass(&self) -> io::Result<()> {
        if self.0.load(SeqCst) { Err(super::overlay::no_room()) } else { Ok(()) }
    }
}

struct Handle(Arc<dyn File>, Arc<Gate>);

/// The machine's, or the limit of this process's cgroup if that is less.
fn memory_bytes() -> Option<u64> {
    use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};
    let (mut system, own) = (System::new().ok()?, sysinfo::get_current_pid().ok()?);
    system.refresh_memory();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[own]), false, ProcessRefreshKind::nothing());
    let machine_bytes = Some(system.total_memory()).filter(|bytes| *bytes > 0)?;
    let limits = system.process(own).and_then(|process| process.cgroup_limits()).or_else(|| system.cgroup_limits());
    Some(limits.map_or(machine_bytes, |limits| limits.total_memory.min(machine_bytes)))
}

impl StandIn {
    pub fn new(below: Arc<dyn Disk>) -> StandIn {
        let allowed_bytes = memory_bytes().unwrap_or(ASSUMED_MEMORY_BYTES) / 2;
        let (overlay, gate) = (Overlay::within(below.clone(), allowed_bytes), Arc::default());
        StandIn { free_bytes: below.free_bytes().unwrap_or(0), took_files: takes_files(&*below), below, overlay, gate }
    }

    /// Must come before anything is acknowledged.
    pub fn close(&self) {
        self.gate.0.store(true, SeqCst);
    }

    fn handle(&self, file: Arc<dyn File>) -> Arc<dyn File> {
        Arc::new(Handle(file, self.gate.clone()))
    }
}

impl Disk for StandIn {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.handle(self.overlay.open(name)?))
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.gate.pass()?;
        Ok(self.handle(self.overlay.create(name)?))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.gate.pass().and_then(|()| self.overlay.rename(from, to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.overlay.open(name).and(self.gate.pass()).and_then(|()| self.overlay.remove(name))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.overlay.list()
    }

    fn sync_folder(&self) -> io::Result<()> {
        Ok(())
    }

    fn check_losses(&self) -> io::Result<()> {
        self.below.check_losses()
    }

    fn check_names(&self) -> io::Result<()> {
        self.below.check_names()
    }

    fn free_bytes(&self) -> Option<u64> {
        self.below.free_bytes().filter(|_| self.gate.0.load(SeqCst))
    }

    fn map(&self, name: &str) -> io::Result<Bytes> {
        self.overlay.map(name)
    }

    fn is_stand_in(&self) -> bool {
        true
    }

    fn has_more_room(&self) -> bool {
        self.below.free_bytes().is_some_and(|free| free.saturating_sub(MORE_ROOM_BYTES) / 2 > self.free_bytes)
            || (!self.took_files && takes_files(&*self.below))
    }
}

/// The free bytes say nothing of inodes or quotas.
fn takes_files(disk: &dyn Disk) -> bool {
    let names = Vec::from_iter((0..PROBED_FILES).map(|number| format!("{}probe-{number}", super::temporary::PREFIX)));
    let takes = names.iter().all(|name| disk.create(name).and_then(|file| file.write_at(0, &[0])).is_ok());
    names.iter().for_each(|name| drop(disk.remove(name)));
    takes
}

impl File for Handle {
    fn size_bytes(&self) -> io::Result<u64> {
        self.0.size_bytes()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_at(offset, buffer)
    }

    fn can_read(&self, offset: u64) -> bool {
        self.0.can_read(offset)
    }

    fn rest(&self, duration: Duration) {
        self.0.rest(duration);
    }

    fn note_lost_sector(&self) {
        self.0.note_lost_sector();
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.1.pass().and_then(|()| self.0.write_at(offset, bytes))
    }

    /// Undoing a refused batch takes this.
    fn truncate(&self, size_bytes: u64) -> io::Result<()> {
        self.0.truncate(size_bytes)
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}
