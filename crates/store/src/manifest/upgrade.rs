//! From format 1, which kept the notes in a file of their own and each sign as an empty file.
//!
//! No log is rewritten. The manifest is written, then [`FORMAT_FILE`] is made, and only then do the earlier files go. So a
//! crash leaves a whole folder of one format or the other.

use super::{Contents, HEEDED, Notes, SALVAGED, Sign, UNHEEDED};
use crate::{Disk, Error, Result, read_file};
use std::collections::BTreeSet;
use std::io::ErrorKind;
use twinlaw_history::cbor::Codec;

/// An empty file. An earlier release takes it for a file of the log in an unknown format, and so refuses the folder.
/// It also tells a manifest that is gone from one that was never written.
const FORMAT_FILE: &str = "log.format.3";
/// Its release would take a run of schema 5 for damage, and cut it out.
const FORMAT_2_FILE: &str = "log.format.2";
/// An empty file beside [`FORMAT_FILE`] in the folder of a finalised fleet. Release `cb3e7c20` then refuses the folder, where it
/// would take a run of schema 6 for damage, and cut it out.
const FINALISED_FILE: &str = "log.format.4";
const FORMAT_PREFIX: &str = "log.format.";

const NOTES: &str = "notes";
/// It was made once there were notes.
const HAS_NOTES: &str = "has-notes";

fn is_sign(file: &str) -> bool {
    file == Sign::Offered.name() || [HEEDED, UNHEEDED, SALVAGED].iter().any(|prefix| file.starts_with(prefix))
}

fn is_earlier(file: &str) -> bool {
    is_sign(file) || [NOTES, HAS_NOTES].contains(&file)
}

pub(crate) fn is_format_file(file: &str) -> bool {
    [FORMAT_FILE, FORMAT_2_FILE, FINALISED_FILE].contains(&file)
}

pub(super) fn is_marked_finalised(files: &[String]) -> bool {
    files.iter().any(|file| file == FINALISED_FILE)
}

pub(super) fn mark_finalised(disk: &dyn Disk) -> Result<()> {
    disk.open(FINALISED_FILE).or_else(|_| disk.create(FINALISED_FILE))?;
    Ok(disk.sync_folder()?)
}

pub(super) fn is_of_format_2(files: &[String]) -> bool {
    files.iter().any(|file| file == FORMAT_2_FILE)
}

/// A folder of format 2 is one of format 3 but for this name. That needs no room.
pub(super) fn leave_format_2(disk: &dyn Disk) -> Result<()> {
    match disk.rename(FORMAT_2_FILE, FORMAT_FILE) {
        Err(error) if error.kind() != ErrorKind::NotFound => Err(error.into()),
        _ => Ok(disk.sync_folder()?),
    }
}

/// Fails if the folder is of a later format.
pub(super) fn has_format(files: &[String]) -> Result<bool> {
    match files.iter().find(|file| file.starts_with(FORMAT_PREFIX) && !is_format_file(file)) {
        Some(later) => Err(Error::Format(later.clone())),
        None => Ok(files.iter().any(|file| is_format_file(file) && file != FINALISED_FILE)),
    }
}

pub(super) fn has_earlier_files(files: &[String]) -> bool {
    files.iter().any(|file| is_earlier(file))
}

pub(super) fn read_earlier(disk: &dyn Disk, files: &[String]) -> Result<Contents> {
    let signs = files.iter().filter(|file| is_sign(file)).cloned();
    let notes = match read_file(disk, NOTES) {
        Ok(Some(bytes)) => Vec::from_cbor(&bytes).map_err(|_| Error::Format(NOTES.to_owned()))?,
        Ok(None) if !files.iter().any(|file| file == HAS_NOTES) => Vec::new(),
        Ok(None) | Err(Error::DamagedFile(_)) => {
            let mut contents = Contents::after_loss(disk)?;
            // The signs are not lost with them.
            contents.set_sign(Sign::Offered, false);
            contents.signs.extend(signs);
            return Ok(contents);
        }
        Err(error) => return Err(error),
    };
    Ok(Contents { signs: signs.collect(), notes: Notes::from_iter(notes), ..Contents::default() })
}

/// For a folder that stays in format 1, since it has no room for a manifest.
pub(super) fn write_earlier_signs(disk: &dyn Disk, old: &BTreeSet<String>, new: &BTreeSet<String>) -> Result<()> {
    new.difference(old).try_for_each(|file| disk.create(file).map(drop))?;
    for file in old.difference(new) {
        disk.remove(file).or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })?;
    }
    Ok(disk.sync_folder()?)
}

/// The manifest must be durable first.
pub(super) fn declare_format(disk: &dyn Disk) -> Result<()> {
    disk.open(FORMAT_FILE).or_else(|_| disk.create(FORMAT_FILE))?;
    Ok(disk.sync_folder()?)
}

pub(super) fn remove_earlier_files(disk: &dyn Disk) -> Result<()> {
    let mut files = disk.list()?;
    files.retain(|file| is_earlier(file));
    if !files.is_empty() {
        // A process that was killed may not have synced the format's name.
        disk.sync_folder()?;
    }
    Ok(files.iter().try_for_each(|file| disk.remove(file))?)
}
