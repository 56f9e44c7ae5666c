//! Sectors that the disk reports as lost. They read as zeros here, so that all damage takes one path: a checksum fails.

use super::File;
use rustix::io::Errno;
use std::io;
use std::time::Duration;

pub(crate) const SECTOR_BYTES: u64 = 512;
/// The most that one bad sector makes unreadable, since the system reads whole pages.
pub(crate) const PAGE_BYTES: u64 = 4 << 10;
/// A loose contact fails reads at random, and loses nothing. So a sector is lost only after this many in a row.
const TRIES: usize = 16;
/// The rest before each further try doubles from 1 ms up to this. Together they take five seconds.
const REST_MAX: Duration = Duration::from_millis(800);

/// What a device or a file system says when it fails a read. The system's cache turns all of the former into the first.
const FAILURES: &[Errno] = &[
    Errno::IO,
    Errno::NODATA,
    Errno::NOLINK,
    Errno::TIMEDOUT,
    Errno::TIME,
    #[cfg(not(target_vendor = "apple"))]
    Errno::REMOTEIO,
    #[cfg(not(target_vendor = "apple"))]
    Errno::REMCHG,
    #[cfg(not(target_vendor = "apple"))]
    Errno::BADE,
    Errno::ILSEQ,
    Errno::NODEV,
    Errno::NXIO,
    Errno::BADMSG,
    #[cfg(not(target_vendor = "apple"))]
    Errno::UCLEAN,
];

/// Whether this is how a disk reports a lost sector.
pub fn is_unreadable(error: &io::Error) -> bool {
    Errno::from_io_error(error).is_some_and(|errno| FAILURES.contains(&errno))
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
    let (mut done, mut lost_page) = (0, None);
    while done < buffer.len() {
        let at = offset + done as u64;
        let end = buffer.len().min(done + (SECTOR_BYTES - at % SECTOR_BYTES) as usize);
        // A read that fails can take seconds.
        let tries = if lost_page == Some(at / PAGE_BYTES) { 1 } else { TRIES };
        if !try_to_read(file, at, &mut buffer[done..end], tries)? {
            buffer[done..end].fill(0);
            lost_page = Some(at / PAGE_BYTES);
        }
        done = end;
    }
    Ok(lost_page.is_some())
}

/// False if each try fails while the file still answers.
fn try_to_read(file: &dyn File, offset: u64, buffer: &mut [u8], tries: usize) -> io::Result<bool> {
    for tried in 0..tries {
        if tried > 0 {
            file.rest(Duration::from_millis(1 << (tried - 1)).min(REST_MAX));
        }
        match file.read_at(offset, buffer) {
            Err(error) if is_unreadable(&error) && answers(file)? => {}
            read => return read.map(|()| true),
        }
    }
    file.note_lost_sector();
    Ok(false)
}

fn answers(file: &dyn File) -> io::Result<bool> {
    let size_bytes = file.size_bytes()?;
    Ok(size_bytes <= PAGE_BYTES || [0, size_bytes - 1].into_iter().any(|at| file.can_read(at)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Disk, MemoryDisk};
    use parking_lot::Mutex;

    /// Every byte is 7, and three reads in ten fail.
    struct Loose(Mutex<fastrand::Rng>);

    impl File for Loose {
        fn read_at(&self, _: u64, buffer: &mut [u8]) -> io::Result<()> {
            buffer.fill(7);
            if self.0.lock().u8(..10) < 3 { Err(Errno::IO.into()) } else { Ok(()) }
        }
        fn write_at(&self, _: u64, _: &[u8]) -> io::Result<()> {
            unreachable!()
        }
        fn size_bytes(&self) -> io::Result<u64> {
            Ok(2 * PAGE_BYTES)
        }
        fn truncate(&self, _: u64) -> io::Result<()> {
            unreachable!()
        }
        fn sync(&self) -> io::Result<()> {
            unreachable!()
        }
    }

    #[test]
    fn sectors_that_fail_for_four_seconds_are_not_lost() {
        for (outage, is_lost) in [(Duration::from_secs(4), false), (Duration::from_secs(6), true)] {
            let (disk, mut bytes) = (MemoryDisk::new(0), [7; 3 * PAGE_BYTES as usize]);
            let file = disk.create("file").unwrap();
            file.write_at(0, &bytes).unwrap();
            disk.fail_reads("file", 5000..5100, outage);
            assert_eq!(read_or_zeros(&*file, 0, &mut bytes).unwrap(), is_lost);
            assert_eq!(bytes.contains(&0), is_lost);
        }
    }

    #[test]
    fn reads_that_fail_at_random_lose_no_sector() {
        let (file, mut page) = (Loose(Mutex::new(fastrand::Rng::with_seed(1))), [0; PAGE_BYTES as usize]);
        let has_holes = Vec::from_iter((0..1000).filter_map(|_| read_or_zeros(&file, 0, &mut page).ok()));
        assert!(has_holes.len() > 800 && !has_holes.contains(&true));
    }
}
