//! Which file each name of a folder stands for, so that a node notices when another program takes one away.
//!
//! A file that has lost its name can still be written and synced, but the next start does not find it.

use crate::disk::taken_away;
use parking_lot::{Mutex, MutexGuard};
use std::collections::BTreeMap;
use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::{Duration, Instant};

/// A device and an inode.
pub(super) type FileId = (u64, u64);

pub(super) fn id_of(metadata: &fs::Metadata) -> FileId {
    (metadata.dev(), metadata.ino())
}

/// The files that hold what is acknowledged, by the start of their names. The others are made again, or are for a person.
const WATCHED: [&str; 3] = ["log.", "shelf.", "journal."];
/// A sync looks for all of them only this often.
const CHECK_PAUSE: Duration = Duration::from_secs(1);

pub(super) struct Names {
    path: PathBuf,
    folder: FileId,
    /// Its lock is held while such a name changes.
    watched: Mutex<BTreeMap<String, FileId>>,
    /// The first that was found to be gone.
    gone: OnceLock<PathBuf>,
    checked_at: Mutex<Instant>,
}

/// While it lives, nothing takes a change of these names for another program's.
pub(super) struct Change<'a>(Option<MutexGuard<'a, BTreeMap<String, FileId>>>);

fn is_watched(name: &str) -> bool {
    WATCHED.iter().any(|prefix| name.starts_with(prefix))
}

impl Change<'_> {
    /// Says what the name stands for now.
    pub fn set(&mut self, name: &str, file: Option<FileId>) {
        let Some(watched) = self.0.as_mut().filter(|_| is_watched(name)) else { return };
        match file {
            Some(file) => watched.insert(name.to_owned(), file),
            None => watched.remove(name),
        };
    }
}

impl Names {
    pub fn new(path: &Path, folder: &fs::File) -> io::Result<Names> {
        let mut watched = BTreeMap::new();
        for entry in fs::read_dir(path)? {
            let entry = entry?;
            if let Some(name) = entry.file_name().into_string().ok().filter(|name| is_watched(name)) {
                watched.insert(name, id_of(&fs::metadata(entry.path())?));
            }
        }
        let (path, folder) = (path.to_owned(), id_of(&folder.metadata()?));
        Ok(Names {
            path,
            folder,
            watched: Mutex::new(watched),
            gone: OnceLock::new(),
            checked_at: Mutex::new(Instant::now()),
        })
    }

    pub fn change(&self, names: &[&str]) -> Change<'_> {
        Change(names.iter().copied().any(is_watched).then(|| self.watched.lock()))
    }

    /// Fails for good once the folder or any watched file is not where it was.
    pub fn check_all(&self) -> io::Result<()> {
        *self.checked_at.lock() = Instant::now();
        self.check_folder()?;
        // A log may have thousands of files, and a sync must not wait for them all.
        let names = Vec::from_iter(self.watched.lock().keys().cloned());
        names.iter().try_for_each(|name| {
            let watched = self.watched.lock();
            watched.get(name).map_or(Ok(()), |file| self.check(&self.path.join(name), *file))
        })
    }

    pub fn check_folder(&self) -> io::Result<()> {
        self.check(&self.path, self.folder)
    }

    /// The same for a file that has just been synced, and now and then for the others.
    pub fn check_file(&self, file: FileId) -> io::Result<()> {
        if self.checked_at.lock().elapsed() >= CHECK_PAUSE {
            return self.check_all();
        }
        let watched = self.watched.lock();
        match watched.iter().rev().find(|(_, id)| **id == file) {
            Some((name, _)) => self.check(&self.path.join(name), file),
            None => self.require_none_gone(),
        }
    }

    fn check(&self, path: &Path, file: FileId) -> io::Result<()> {
        match id_at(path) {
            Ok(found) if found == file => {}
            Err(error) if !matches!(error.kind(), ErrorKind::NotFound | ErrorKind::StaleNetworkFileHandle) => {
                return Err(error);
            }
            _ => _ = self.gone.set(path.to_owned()),
        }
        self.require_none_gone()
    }

    fn require_none_gone(&self) -> io::Result<()> {
        self.gone.get().map_or(Ok(()), |path| Err(taken_away(path.display())))
    }
}

/// A question about a file's times would make its next write update them, and the next sync slower.
#[cfg(target_os = "linux")]
fn id_at(path: &Path) -> io::Result<FileId> {
    use rustix::fs::{AtFlags, CWD, StatxFlags, makedev, statx};
    match statx(CWD, path, AtFlags::empty(), StatxFlags::INO) {
        Err(rustix::io::Errno::NOSYS) => Ok(id_of(&fs::metadata(path)?)),
        found => Ok(found.map(|found| (makedev(found.stx_dev_major, found.stx_dev_minor), found.stx_ino))?),
    }
}

/// Android before 11 ends an app that calls `statx`.
#[cfg(not(target_os = "linux"))]
fn id_at(path: &Path) -> io::Result<FileId> {
    Ok(id_of(&fs::metadata(path)?))
}
