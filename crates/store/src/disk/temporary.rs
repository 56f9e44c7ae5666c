//! Files that are removed soon after they are dropped, or at the next start.

use super::{Disk, File};
use parking_lot::Mutex;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

pub(crate) const PREFIX: &str = "temporary.";
/// An empty file that a start of this release spares. Earlier releases remove it with the others, and leave no other sign
/// that they have run on the folder.
pub const NO_ROLLBACK_FILE: &str = "temporary.no-rollback";

/// Hands out the temporary files of one folder.
pub(crate) struct Temporaries {
    disk: Arc<dyn Disk>,
    next: AtomicU64,
    /// The names of those that were dropped. Removing a file may block, and any thread may be the last to hold one.
    litter: Mutex<Vec<String>>,
}

impl Temporaries {
    /// Removes those that an earlier process left.
    pub fn open(disk: Arc<dyn Disk>) -> io::Result<Temporaries> {
        for name in disk.list()?.iter().filter(|name| name.starts_with(PREFIX) && *name != NO_ROLLBACK_FILE) {
            disk.remove(name)?;
        }
        Ok(Temporaries { disk, next: AtomicU64::new(0), litter: Mutex::default() })
    }

    pub fn create(self: &Arc<Self>) -> io::Result<Temporary> {
        self.remove_litter();
        let name = format!("{PREFIX}{}", self.next.fetch_add(1, Ordering::Relaxed));
        Ok(Temporary { file: self.disk.create(&name)?, owner: self.clone(), name: Some(name) })
    }

    pub fn has_litter(&self) -> bool {
        !self.litter.lock().is_empty()
    }

    pub fn remove_litter(&self) {
        let names = std::mem::take(&mut *self.litter.lock());
        // If this fails, the next start removes it.
        names.iter().for_each(|name| drop(self.disk.remove(name)));
    }
}

impl Drop for Temporaries {
    fn drop(&mut self) {
        self.remove_litter();
    }
}

pub(crate) struct Temporary {
    pub file: Arc<dyn File>,
    owner: Arc<Temporaries>,
    name: Option<String>,
}

impl Temporary {
    pub fn another(&self) -> io::Result<Temporary> {
        self.owner.create()
    }

    /// Gives the file a lasting name. Syncing the file before, and the folder after, is the caller's job.
    pub fn keep_as(mut self, name: &str) -> io::Result<Arc<dyn File>> {
        self.owner.disk.rename(self.name.as_ref().expect("it is named until it is kept"), name)?;
        self.name = None;
        Ok(self.file.clone())
    }
}

impl Drop for Temporary {
    fn drop(&mut self) {
        self.owner.litter.lock().extend(self.name.take());
    }
}
