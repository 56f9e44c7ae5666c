//! Sectors that the disk reports as lost. They read as zeros here, so that all damage takes one path: a checksum fails.

use super::File;
use rustix::io::Errno;
use std::io;

pub(crate) const SECTOR_BYTES: u64 = 512;
/// The most that one bad sector makes unreadable, since the system reads whole pages.
pub(crate) const PAGE_BYTES: u64 = 4 << 10;

/// Whether this is how a disk reports a lost sector.
pub fn is_unreadable(error: &io::Error) -> bool {
    Errno::from_io_error(error) == Some(Errno::IO)
}

/// As [`File::read_at`], with zeros for each sector that cannot be read. Says whether there was one.
///
/// If neither end of a file of several pages can be read, it is the disk that fails and not a sector. That may pass, so
/// it stays an error, and nothing is given up for it.
pub(crate) fn read_or_zeros(file: &dyn File, offset: u64, buffer: &mut [u8]) -> io::Result<bool> {
    match file.read_at(offset, buffer) {
        Err(error) if is_unreadable(&error) && answers(file)? => {}
        read => return read.map(|()| false),
    }
    let (mut done, mut has_holes) = (0, false);
    while done < buffer.len() {
        let at = offset + done as u64;
        let end = buffer.len().min(done + (SECTOR_BYTES - at % SECTOR_BYTES) as usize);
        match file.read_at(at, &mut buffer[done..end]) {
            Err(error) if is_unreadable(&error) => {
                buffer[done..end].fill(0);
                has_holes = true;
            }
            read => read?,
        }
        done = end;
    }
    Ok(has_holes)
}

fn answers(file: &dyn File) -> io::Result<bool> {
    let size_bytes = file.size_bytes()?;
    Ok(size_bytes <= PAGE_BYTES || [0, size_bytes - 1].into_iter().any(|at| file.read_at(at, &mut [0]).is_ok()))
}
