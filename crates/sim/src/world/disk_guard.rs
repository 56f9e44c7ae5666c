//! The core's thread must never wait for a disk, since every order and every link would wait with it.

use bytes::Bytes;
use std::cell::Cell;
use std::io::Result;
use std::sync::Arc;
use std::time::Duration;
use twinlaw_store::{Disk, File};

thread_local! {
    static IS_ON_CORE: Cell<bool> = const { Cell::new(false) };
}

/// Does what a real node does on the core's thread. Any use of a [`Guarded`] disk meanwhile panics.
pub(super) fn on_core<T>(work: impl FnOnce() -> T) -> T {
    struct Leave;
    impl Drop for Leave {
        fn drop(&mut self) {
            IS_ON_CORE.set(false);
        }
    }
    IS_ON_CORE.set(true);
    let _leave = Leave;
    twinlaw_archive::without_waiting(work)
}

pub(super) fn require_job(what: &str) {
    let is_allowed = !IS_ON_CORE.get() || std::thread::panicking();
    crate::check::demand!("jobs", is_allowed, "the core's own thread uses the disk, to {what}");
}

/// A disk, or one of its files.
pub(super) struct Guarded<T>(pub T);

impl<T> Guarded<T> {
    fn used_to(&self, what: &str) -> &T {
        require_job(what);
        &self.0
    }
}

fn guarded(file: Arc<dyn File>) -> Arc<dyn File> {
    Arc::new(Guarded(file))
}

impl<T: Disk> Disk for Guarded<T> {
    fn open(&self, name: &str) -> Result<Arc<dyn File>> {
        self.used_to("open a file").open(name).map(guarded)
    }

    fn create(&self, name: &str) -> Result<Arc<dyn File>> {
        self.used_to("create a file").create(name).map(guarded)
    }

    fn rename(&self, from: &str, to: &str) -> Result<()> {
        self.used_to("rename a file").rename(from, to)
    }

    fn link(&self, from: &str, to: &str) -> Result<()> {
        self.used_to("link a file").link(from, to)
    }

    fn remove(&self, name: &str) -> Result<()> {
        self.used_to("remove a file").remove(name)
    }

    fn list(&self) -> Result<Vec<String>> {
        self.used_to("list its files").list()
    }

    fn sync_folder(&self) -> Result<()> {
        self.used_to("sync its folder").sync_folder()
    }

    fn check_names(&self) -> Result<()> {
        self.used_to("look for its files").check_names()
    }

    fn free_bytes(&self) -> Option<u64> {
        self.0.free_bytes()
    }

    fn reserve(&self, size_bytes: u64) -> Result<()> {
        self.used_to("keep room").reserve(size_bytes)
    }

    fn reserved_bytes(&self) -> u64 {
        self.used_to("measure its reserve").reserved_bytes()
    }

    fn give_way(&self) {
        self.used_to("wait for a sync");
        super::fibre::give_way();
    }

    fn map(&self, name: &str) -> Result<Bytes> {
        self.used_to("map a file").map(name)
    }
}

impl File for Guarded<Arc<dyn File>> {
    fn size_bytes(&self) -> Result<u64> {
        self.used_to("measure a file").size_bytes()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        self.used_to("read").read_at(offset, buffer)
    }

    fn rest(&self, duration: Duration) {
        self.used_to("rest").rest(duration);
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.used_to("write").write_at(offset, bytes)
    }

    fn truncate(&self, size_bytes: u64) -> Result<()> {
        self.used_to("truncate a file").truncate(size_bytes)
    }

    fn sync(&self) -> Result<()> {
        self.used_to("sync a file").sync()
    }
}
