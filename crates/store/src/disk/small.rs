//! Small files that are replaced whole: their bytes and a checksum, twice over and in different pages, so that damage to
//! one copy does not keep a node from starting.

use super::{Disk, File, PAGE_BYTES, read_or_zeros};
use crate::checksum::checksum;
use crate::{Error, Result};
use std::io;
use xxhash_rust::xxh3::xxh3_64;

/// A copy ends with the length of its bytes, and a checksum.
const TRAILER_BYTES: usize = 16;

fn encode(bytes: &[u8]) -> Vec<u8> {
    let (mut copy, length) = (bytes.to_vec(), bytes.len() as u64);
    copy.resize((bytes.len() + TRAILER_BYTES).next_multiple_of(PAGE_BYTES as usize) - TRAILER_BYTES, 0);
    let sum = checksum(&copy, [length, 0]);
    copy.extend([length, sum].into_iter().flat_map(u64::to_le_bytes));
    copy
}

fn decode(copy: &[u8]) -> Option<&[u8]> {
    let (rest, sum) = copy.split_last_chunk()?;
    let (padded, length) = rest.split_last_chunk().map(|(padded, length)| (padded, u64::from_le_bytes(*length)))?;
    padded.get(..usize::try_from(length).ok()?).filter(|_| checksum(padded, [length, 0]).to_le_bytes() == *sum)
}

/// Earlier releases wrote each copy as just its bytes and their checksum.
fn decode_unpadded(copy: &[u8]) -> Option<&[u8]> {
    copy.split_last_chunk().filter(|(bytes, sum)| xxh3_64(bytes).to_le_bytes() == **sum).map(|(bytes, _)| bytes)
}

/// Durably replaces a file. After a crash it holds either the old bytes or the new. One name has one writer at a time.
pub fn replace_file(disk: &dyn Disk, name: &str, bytes: &[u8]) -> Result<()> {
    let old = disk.open(name);
    put(disk, name, |file| file.write_at(0, &encode(bytes).repeat(2)))?;
    let Err(error) = disk.sync_folder() else { return Ok(()) };
    // The caller is told that nothing has changed, so the next start should not find the new bytes.
    let undone = match old {
        Ok(old) => put(disk, name, |file| super::copy(&*old, file, 0..old.size_bytes()?)),
        Err(absent) if absent.kind() == io::ErrorKind::NotFound => disk.remove(name),
        Err(error) => Err(error),
    };
    let _ = undone.and_then(|()| disk.sync_folder());
    Err(error.into())
}

/// As [`replace_file`] with no need for room, one copy after the other. False unless the file is there, and as long as it
/// is to be.
pub(crate) fn overwrite_file(disk: &dyn Disk, name: &str, bytes: &[u8]) -> Result<bool> {
    // This also mends the second copy, which is all that a torn first one leaves.
    let old = match read_file(disk, name) {
        Ok(None) => return Ok(false),
        Err(Error::DamagedFile(_)) => None,
        old => old?,
    };
    let (file, new) = (disk.open(name)?, encode(bytes));
    if file.size_bytes()? != 2 * new.len() as u64 {
        return Ok(false);
    }
    let write = |offset: usize, copy: &[u8]| file.write_at(offset as u64, copy).and_then(|()| file.sync());
    // The first copy is the one that is read, so it is put back if the caller is told that nothing has changed.
    let written = write(0, &new).and_then(|()| write(new.len(), &new));
    written.inspect_err(|_| old.iter().for_each(|old| drop(write(0, &encode(old)))))?;
    Ok(true)
}

fn put(disk: &dyn Disk, name: &str, fill: impl FnOnce(&dyn File) -> io::Result<()>) -> io::Result<()> {
    let draft = format!("{name}.new");
    let file = disk.create(&draft)?;
    fill(&*file)?;
    // The name must never reach the disk before the bytes do.
    file.sync()?;
    disk.rename(&draft, name)
}

/// Reads what [`replace_file`] wrote, if it ever did. Fails with [`Error::DamagedFile`] if both copies have changed.
/// If one has, it is mended, so that damage does not add up.
pub fn read_file(disk: &dyn Disk, name: &str) -> Result<Option<Vec<u8>>> {
    let file = match disk.open(name) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        file => file?,
    };
    let mut bytes = vec![0; file.size_bytes()? as usize];
    read_or_zeros(&*file, 0, &mut bytes)?;
    let (first, second) = bytes.split_at(bytes.len() / 2);
    let Some(sound) = [first, second].into_iter().find_map(decode) else {
        let sound = [first, second].into_iter().find_map(decode_unpadded);
        let sound = sound.ok_or_else(|| Error::DamagedFile(name.to_owned()))?;
        if first != second {
            disk.note_mended(name);
        }
        // Its copies may share a sector. If there is no room to part them now, the next read tries again.
        let _ = replace_file(disk, name, sound);
        return Ok(Some(sound.to_vec()));
    };
    if first != second {
        disk.note_mended(name);
        // The sound copy gets the bytes that it has, so a torn write cannot harm it.
        let mended = file.write_at(0, &encode(sound).repeat(2)).and_then(|()| file.sync());
        tracing::warn!(name, mended = mended.is_ok(), "one copy in a small file was damaged");
    }
    Ok(Some(sound.to_vec()))
}
