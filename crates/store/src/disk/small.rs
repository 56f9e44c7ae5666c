//! Small files that are replaced whole: their bytes and a checksum, twice over, so that damage to one copy does
//! not keep a node from starting.

use super::Disk;
use crate::{Error, Result};
use std::io;
use xxhash_rust::xxh3::xxh3_64;

/// Durably replaces a file. After a crash it holds either the old bytes or the new. One name has one writer at a time.
pub fn replace_file(disk: &dyn Disk, name: &str, bytes: &[u8]) -> Result<()> {
    let draft = format!("{name}.new");
    let file = disk.create(&draft)?;
    file.write_at(0, &[bytes, &xxh3_64(bytes).to_le_bytes()].concat().repeat(2))?;
    // The name must never reach the disk before the bytes do.
    file.sync()?;
    disk.rename(&draft, name)?;
    Ok(disk.sync_folder()?)
}

/// Reads what [`replace_file`] wrote, if it ever did. Fails with [`Error::DamagedFile`] if both copies have changed.
/// If one has, it is mended, so that damage does not add up.
pub fn read_file(disk: &dyn Disk, name: &str) -> Result<Option<Vec<u8>>> {
    let file = match disk.open(name) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        file => file?,
    };
    let mut bytes = vec![0; file.size_bytes()? as usize];
    file.read_at(0, &mut bytes)?;
    let (first, second) = bytes.split_at(bytes.len() / 2);
    let is_sound =
        |copy: &&[u8]| copy.split_last_chunk().is_some_and(|(body, sum)| xxh3_64(body).to_le_bytes() == *sum);
    let sound = [first, second].into_iter().find(is_sound).ok_or_else(|| Error::DamagedFile(name.to_owned()))?;
    if first != second {
        // The sound copy gets the bytes that it has, so a torn write cannot harm it.
        let mended = file.write_at(0, &sound.repeat(2)).and_then(|()| file.sync());
        tracing::warn!(name, mended = mended.is_ok(), "one copy in a small file was damaged");
    }
    Ok(Some(sound[..sound.len() - size_of::<u64>()].to_vec()))
}
