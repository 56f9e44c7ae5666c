//! Keeping other processes out. The standard library has no locks on Android.

use rustix::fs::{FlockOperation, flock};
use std::{fs, io};

/// It lasts until it is dropped, or the process ends.
#[derive(Debug)]
pub struct FileLock(fs::File);

impl FileLock {
    /// None if another opening of the file or folder has a lock.
    pub fn exclusive(file: fs::File) -> io::Result<Option<FileLock>> {
        FileLock::take(file, FlockOperation::NonBlockingLockExclusive)
    }

    pub(super) fn shared(file: fs::File) -> io::Result<Option<FileLock>> {
        FileLock::take(file, FlockOperation::NonBlockingLockShared)
    }

    fn take(file: fs::File, kind: FlockOperation) -> io::Result<Option<FileLock>> {
        match flock(&file, kind) {
            Ok(()) => Ok(Some(FileLock(file))),
            Err(rustix::io::Errno::WOULDBLOCK) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }
}

/// Closing the file is not enough: a child that another thread is starting shares it for a moment.
impl Drop for FileLock {
    fn drop(&mut self) {
        let _ = flock(&self.0, FlockOperation::Unlock);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lock_ends_when_it_is_dropped_though_a_child_still_shares_its_file() {
        let named = tempfile::NamedTempFile::new().unwrap();
        let take = || FileLock::exclusive(named.reopen().unwrap()).unwrap();
        let lock = take().unwrap();
        let _shared = lock.0.try_clone().unwrap();
        assert!(take().is_none());
        drop(lock);
        assert!(take().is_some());
    }
}
