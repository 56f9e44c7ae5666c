//! Second copies of the files without which a node cannot start. Each of those is one sector, and a tablet that lost its
//! key could never deliver what it holds.

use super::files::{self, API_PEMS, API_TOKEN, ENROLMENT, KEY, parent};
use super::{DataFolder, FolderError, mark};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

const SPARE: &str = "spare";
/// One step can give a file and its folder times that are this far apart.
const SAME_STEP_MS: i64 = 20;

fn spare_of(path: &Path) -> PathBuf {
    parent(path).join(SPARE).join(path.file_name().unwrap_or_default())
}

/// Whether a node has ever been started in this folder.
pub(super) fn exists(folder: &Path) -> bool {
    folder.join(SPARE).exists()
}

impl DataFolder {
    /// The first two releases kept no copies. Once its store is wiped, such a folder differs from an unused one only in that it
    /// was changed after its enrolment. This writes that down, so call it before a start changes the folder.
    pub fn note_an_earlier_run(&self) {
        let is_empty = fs::read_dir(self.store_path()).map_or(true, |mut files| files.next().is_none());
        if is_empty
            && matches!(mark::read(&self.path), Ok(None))
            && was_changed_after_enrolment(&self.path).unwrap_or(false)
        {
            keep(&self.path);
        }
    }
}

fn was_changed_after_enrolment(folder: &Path) -> io::Result<bool> {
    let (enrolment, folder) = (folder.join(ENROLMENT).metadata()?, folder.metadata()?);
    let ms = |seconds: i64, ns: i64| seconds.saturating_mul(1_000).saturating_add(ns / 1_000_000);
    Ok(ms(folder.mtime(), folder.mtime_nsec()) > ms(enrolment.ctime(), enrolment.ctime_nsec()) + SAME_STEP_MS)
}

/// These files are text. One that is missing or has been edited is somebody's doing, and no copy overrules that.
pub(super) fn is_lost(read: &io::Result<Vec<u8>>) -> bool {
    read.as_ref()
        .map_or_else(twinlaw_store::is_unreadable, |bytes| bytes.contains(&0) || str::from_utf8(bytes).is_err())
}

/// The file's bytes, or those of its copy if the disk has lost them.
pub(super) fn read(path: &Path) -> Result<Vec<u8>, FolderError> {
    let read = fs::read(path);
    if !is_lost(&read) {
        return read.map_err(FolderError::at(path));
    }
    sound_copy(path).ok_or_else(|| FolderError::damaged(path, "the disk has lost it, and it has no spare copy"))
}

fn sound_copy(path: &Path) -> Option<Vec<u8>> {
    Some(fs::read(spare_of(path))).filter(|read| !is_lost(read))?.ok()
}

/// The same, but none if it is missing, or lost with no copy.
pub fn read_if_left(path: &Path) -> Result<Option<Vec<u8>>, FolderError> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        read if is_lost(&read) => Ok(sound_copy(path)),
        read => read.map(Some).map_err(FolderError::at(path)),
    }
}

/// Brings each copy up to date, or the file back from its copy. If that fails, the next start tries again.
pub(super) fn keep(folder: &Path) {
    for path in [KEY, ENROLMENT, API_TOKEN].iter().chain(&API_PEMS).map(|name| folder.join(name)) {
        let read = fs::read(&path);
        let kept = match (is_lost(&read), read, sound_copy(&path)) {
            (true, _, Some(copy)) => {
                tracing::warn!(file = %path.display(), "restoring a damaged file from its spare copy");
                files::write_over(&path, &copy)
            }
            (false, Ok(bytes), copy) if copy.as_ref() != Some(&bytes) => files::write_over(&spare_of(&path), &bytes),
            _ => Ok(()),
        };
        if let Err(error) = kept {
            tracing::warn!(%error, "a file of this folder has no sound second copy");
        }
    }
}
