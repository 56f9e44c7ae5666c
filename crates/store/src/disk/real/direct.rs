//! Reading past the system's cache.
//!
//! The cache cannot tell what a disk has. It serves pages of a disk that reads nothing, and it fails up to 2 MiB of sound
//! pages together with one bad sector.

use crate::disk::{COPY_BYTES, PAGE_BYTES, SECTOR_BYTES};
use rustix::fs::OFlags;
use std::fs::{self, OpenOptions};
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};

/// Fills `buffer` from the disk itself. `None` if this file system cannot pass by its cache.
pub(super) fn read(file: &fs::File, offset: u64, buffer: &mut [u8]) -> Option<io::Result<()>> {
    // The flag belongs to an opening of the file, and other threads share this one.
    let path = format!("/proc/self/fd/{}", file.as_raw_fd());
    let direct = match OpenOptions::new().read(true).custom_flags(OFlags::DIRECT.bits() as i32).open(path) {
        Ok(direct) => direct,
        Err(error) if is_unsupported(&error) || error.kind() == ErrorKind::NotFound => return None,
        Err(error) => return Some(Err(error)),
    };
    // Some disks take no less than a page.
    let reads = [SECTOR_BYTES, PAGE_BYTES].into_iter().map(|unit| read_in_units(&direct, offset, buffer, unit));
    reads.into_iter().find(|read| !read.as_ref().is_err_and(is_unsupported))
}

fn is_unsupported(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::InvalidInput | ErrorKind::Unsupported)
}

fn read_in_units(direct: &fs::File, mut offset: u64, buffer: &mut [u8], unit_bytes: u64) -> io::Result<()> {
    let page_bytes = PAGE_BYTES as usize;
    let mut room = vec![0; buffer.len().min(COPY_BYTES) + 3 * page_bytes];
    let aligned = room.as_ptr().align_offset(page_bytes);
    for piece in buffer.chunks_mut(COPY_BYTES) {
        let skipped = (offset % unit_bytes) as usize;
        let wanted = skipped + piece.len();
        let units = &mut room[aligned..][..wanted.next_multiple_of(unit_bytes as usize)];
        if direct.read_at(units, offset - skipped as u64)? < wanted {
            // A read also ends early at a bad sector.
            let is_past_end = direct.metadata()?.len() < offset + piece.len() as u64;
            return Err(if is_past_end { ErrorKind::UnexpectedEof.into() } else { rustix::io::Errno::IO.into() });
        }
        piece.copy_from_slice(&units[skipped..wanted]);
        offset += piece.len() as u64;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_range_reads_as_it_does_through_the_cache() {
        let (file, mut rng) = (tempfile::tempfile().unwrap(), fastrand::Rng::with_seed(1));
        let bytes = Vec::from_iter((0..2 * COPY_BYTES + 700).map(|_| rng.u8(..)));
        file.write_all_at(&bytes, 0).unwrap();
        for unit in [SECTOR_BYTES, PAGE_BYTES] {
            for range in [0..1, 511..513, 4095..9000, 3..bytes.len(), bytes.len() - 1..bytes.len()] {
                let mut got = vec![0; range.len()];
                read_in_units(&file, range.start as u64, &mut got, unit).unwrap();
                assert!(got == bytes[range.clone()]);
                assert!(read(&file, range.start as u64, &mut got).is_none_or(|it| it.is_ok() && got == bytes[range]));
            }
            let past = read_in_units(&file, bytes.len() as u64 - 1, &mut [0; 2], unit);
            assert_eq!(past.unwrap_err().kind(), ErrorKind::UnexpectedEof);
        }
    }
}
