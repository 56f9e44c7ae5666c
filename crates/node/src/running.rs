//! How commands find the node that serves a data folder.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use twinlaw_runtime::folder::{ENROLMENT, FolderError};

const FILE: &str = "node.json";
/// The same file while no node runs. It keeps its room, so that a start on a full disk needs none.
const DRAFT: &str = ".node.json";
/// If the disk has no block for the file, the address follows this in a further name for the enrolment, which needs none.
const SIGN_PREFIX: &str = ".node-at-";

/// The content of `DIR/node.json`.
#[derive(Debug, Clone, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Running {
    /// Where the API takes plain HTTP from this machine.
    pub api: SocketAddr,
    pub listen: Option<SocketAddr>,
    pub pid: u32,
}

/// Withdraws the file when dropped.
pub(crate) struct Published {
    folder: PathBuf,
    _locked: File,
}

impl Running {
    /// The address of the API of the node that runs on this folder, also if it has had no room for its file.
    pub fn find_api(folder: &Path) -> Result<Option<SocketAddr>, FolderError> {
        let is_locked = |path: &Path| {
            File::open(path).is_ok_and(|file| matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock)))
        };
        let signed = || signs(folder).find(|(path, _)| is_locked(path)).map(|(_, api)| api);
        Ok(Running::find(folder)?.map(|running| running.api).or_else(signed))
    }

    /// None unless a node runs on this very folder. A node keeps the file locked, so one that a crash left behind, or
    /// that was copied with its folder, never leads a command and its token to some other process.
    pub fn find(folder: &Path) -> Result<Option<Running>, FolderError> {
        let path = folder.join(FILE);
        let found = File::open(&path).and_then(|file| match file.try_lock_shared() {
            Ok(()) => Ok(None),
            Err(TryLockError::WouldBlock) => Ok(Some(serde_json::from_str(&io::read_to_string(file)?)?)),
            Err(TryLockError::Error(error)) => Err(error),
        });
        match found {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            found => found.map_err(FolderError::at(&path)),
        }
    }

    /// The caller holds the folder's lock. The file is whole and locked before it has its name.
    pub(crate) fn publish(&self, folder: &Path) -> Result<Published, FolderError> {
        let path = folder.join(FILE);
        let locked = self.draft(folder).and_then(|file| fs::rename(folder.join(DRAFT), &path).map(|()| file));
        Ok(Published { _locked: locked.map_err(FolderError::at(&path))?, folder: folder.to_owned() })
    }

    /// In place of publishing, while the disk is full.
    pub(crate) fn leave_sign(&self, folder: &Path) -> io::Result<Published> {
        // All signs share one lock, which must not bring an old one to life.
        signs(folder).try_for_each(|(path, _)| fs::remove_file(path))?;
        let (enrolment, sign) = (folder.join(ENROLMENT), folder.join(format!("{SIGN_PREFIX}{}", self.api)));
        let file = File::open(&enrolment)?;
        file.lock()?;
        fs::hard_link(enrolment, sign).map(|()| Published { _locked: file, folder: folder.to_owned() })
    }

    /// Takes the room that publishing needs. The file is locked.
    pub(crate) fn draft(&self, folder: &Path) -> std::io::Result<File> {
        let mut file = File::options().write(true).create(true).truncate(false).open(folder.join(DRAFT))?;
        let text = serde_json::to_vec(self)?;
        file.lock()?;
        file.write_all(&text)?;
        file.set_len(text.len() as u64).map(|()| file)
    }

    /// Clears what a crash left, for those who wait for the file to appear. The caller holds the folder's lock.
    pub(crate) fn clear(folder: &Path) {
        let _ = fs::rename(folder.join(FILE), folder.join(DRAFT)).or_else(|_| fs::remove_file(folder.join(FILE)));
        signs(folder).for_each(|(path, _)| drop(fs::remove_file(path)));
    }
}

fn signs(folder: &Path) -> impl Iterator<Item = (PathBuf, SocketAddr)> {
    fs::read_dir(folder)
        .into_iter()
        .flatten()
        .flatten()
        .filter_map(|entry| Some((entry.path(), entry.file_name().to_str()?.strip_prefix(SIGN_PREFIX)?.parse().ok()?)))
}

impl Drop for Published {
    fn drop(&mut self) {
        Running::clear(&self.folder);
    }
}
