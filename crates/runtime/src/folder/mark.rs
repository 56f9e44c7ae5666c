//! The file that enrolment leaves in a node's folder, and that the node's first start uses up.
//!
//! Only with it is an empty plant known to be new. It names the folder that it was left in, since a copy of a folder
//! that has never been started may be the way in which a plant is set up again after a loss.

use super::{FolderError, files};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::{fs, io};
use twinlaw_exchange::Provenance;

const MARK: &str = "first-start";

fn describe(folder: &Path) -> Result<String, FolderError> {
    let folder = folder.metadata().map_err(FolderError::at(folder))?;
    Ok(format!("{} {}\n", folder.ino(), folder.created().ok().and_then(super::copied::since_1970_ns).unwrap_or(0)))
}

pub(super) fn leave(folder: &Path) -> Result<(), FolderError> {
    files::write_over(&folder.join(MARK), describe(folder)?.as_bytes())
}

pub(super) fn read(folder: &Path) -> Result<Option<Provenance>, FolderError> {
    match fs::read(folder.join(MARK)) {
        Ok(bytes) if bytes == describe(folder)?.as_bytes() => Ok(Some(Provenance::New)),
        // An earlier release's `accept` left this, for a replacement too.
        Ok(bytes) if bytes.is_empty() => Ok(Some(Provenance::Lost)),
        Ok(_) => Ok(Some(Provenance::Copied)),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(FolderError::at(&folder.join(MARK))(error)),
    }
}

pub(super) fn use_up(folder: &Path) -> Result<(), FolderError> {
    fs::remove_file(folder.join(MARK)).map_err(FolderError::at(&folder.join(MARK)))?;
    files::sync_folder(folder)
}
