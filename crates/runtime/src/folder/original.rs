//! Telling a fleet's folder from its copies, which do not list the plants that were enrolled after they were made.
//!
//! One empty folder there is made anew for each plant. Its *stamp* is its inode and its time of birth. No copy from before
//! that plant can have the same, even one that is put back into the same folder. A file would not do, since a hard link shares both.

use super::copied::since_1970_ns;
use super::{FolderError, files};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

const LAST_PLANT: &str = "last-plant";
/// The stamp, for as long as the folder is known to list every plant.
const LISTS_ALL: &str = "lists-all-plants";

fn stamp(fleet: &Path) -> Option<Vec<u8>> {
    let last = fleet.join(LAST_PLANT).metadata().ok()?;
    // Where files have no time of birth, a change of owner passes for a copy.
    let changed = || format!("{}.{:09}", last.ctime(), last.ctime_nsec());
    let born = last.created().ok().and_then(since_1970_ns).map_or_else(changed, |ns| ns.to_string());
    Some(format!("{} {born}\n", last.ino()).into_bytes())
}

/// False for a copy, and for a folder of an earlier release, which may be one.
pub(super) fn lists_all(fleet: &Path) -> bool {
    stamp(fleet).is_some_and(|stamp| fs::read(fleet.join(LISTS_ALL)).is_ok_and(|noted| noted == stamp))
}

/// Outdates every copy so far. Unless it `lists_all`, the folder is itself no better than a copy from now on.
pub(super) fn renew(fleet: &Path, lists_all: bool) -> Result<(), FolderError> {
    let (draft, last) = (files::draft_in(fleet), fleet.join(LAST_PLANT));
    // It is made while the old one exists, so that it gets another inode.
    files::make_new_folder(&draft)?;
    // Some shares cannot rename over a folder. If this fails, the rename either replaces it or tells why not.
    drop(fs::remove_dir(&last));
    fs::rename(&draft, &last).map_err(FolderError::at(&last))?;
    files::sync_folder(fleet)?;
    stamp(fleet).filter(|_| lists_all).map_or(Ok(()), |stamp| files::write_over(&fleet.join(LISTS_ALL), &stamp))
}
