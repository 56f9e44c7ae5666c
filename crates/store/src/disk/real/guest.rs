//! A store in another program's process, which nothing may end.

use crate::disk::{File, read_or_zeros};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

/// Given to a [`RealDisk`](super::RealDisk), which then maps no file and can be halted.
#[derive(Debug, Clone, Default)]
pub struct Guest {
    is_halted: Arc<AtomicBool>,
}

impl Guest {
    /// From now on nothing in the folder is changed, as if the process had ended.
    pub fn halt(&self) {
        self.is_halted.store(true, SeqCst);
    }

    pub(super) fn require_running(&self) -> io::Result<()> {
        if self.is_halted.load(SeqCst) { Err(io::Error::other("the store has been halted")) } else { Ok(()) }
    }
}

/// In place of a map of the file, in which a bad sector would raise `SIGBUS`. Here it reads as zeros, and fails a checksum.
pub(super) fn copy_of(file: &dyn File) -> io::Result<memmap2::Mmap> {
    let mut copy = memmap2::MmapMut::map_anon(file.size_bytes()?.try_into().map_err(io::Error::other)?)?;
    read_or_zeros(file, 0, &mut copy)?;
    copy.make_read_only()
}
