//! Marking the lock file as changed whenever the folder is written.
//!
//! A tool such as `rsync` puts back only the files whose size or second of change differs. So it replaces the lock file
//! whenever it takes the folder back in time, and the next start sees another lock file than the last one saw.

use rustix::fs::{AtFlags, CWD, Timespec, Timestamps, UTIME_NOW};
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{SystemTime, UNIX_EPOCH};

pub(super) struct LockStamp {
    lock: PathBuf,
    stamped_s: AtomicU64,
}

impl LockStamp {
    /// None where files have no time of birth. A lock file is known by its last change there, so nothing may change it.
    pub fn new(lock: PathBuf) -> Option<LockStamp> {
        lock.metadata().ok()?.created().ok().map(|_| LockStamp { lock, stamped_s: 0.into() })
    }

    /// Costs one system call a second at most.
    pub fn renew(&self) {
        let now_s = SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_secs());
        if self.stamped_s.swap(now_s, Relaxed) != now_s {
            let now = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
            // If this fails, such a copy only passes for a snapshot.
            let _ = rustix::fs::utimensat(
                CWD,
                &self.lock,
                &Timestamps { last_access: now, last_modification: now },
                AtFlags::empty(),
            );
        }
    }
}
