//! The two folders that hold keys: a fleet's, which stays with its operator, and each node's data folder.

mod archived;
mod backup;
mod copied;
mod data;
mod enrolment_file;
mod files;
mod first_decree;
mod fleet;
mod mark;
mod spare;
mod stopped;
pub mod suffix_file;
#[cfg(test)]
mod tests;

pub use archived::{Archived, StrayLine};
pub use backup::{Manifest, Report, SUSPENDED, TOKENS};
pub use data::{DataFolder, FolderLock};
pub use enrolment_file::EnrolmentFile;
pub use files::{
    API_PEMS, API_TOKEN, ENROLMENT, list_folder, make_folder, random_bytes, sync_folder, write_new, write_over,
};
pub use fleet::FleetFolder;
pub use spare::read_if_left;

use crate::{Code, Error};
use std::path::{Path, PathBuf};
use std::{fmt, io};
use twinlaw_history::{Invalid, Refusal};

/// Why a folder cannot be made or used. No message ever holds a key or a token.
#[derive(Debug, thiserror::Error)]
pub enum FolderError {
    #[error("{}: {cause}", path.display())]
    Io { path: PathBuf, cause: io::Error },
    #[error("{} already exists, and is never overwritten", .0.display())]
    Exists(PathBuf),
    #[error("{} is not a fleet folder: make one with `twinlaw init`", .0.display())]
    NotAFleet(PathBuf),
    #[error("{} is not a data folder: make one with `twinlaw enrol`", .0.display())]
    NotEnrolled(PathBuf),
    #[error("{} is in use by another process", .0.display())]
    InUse(PathBuf),
    #[error("{} is damaged: {reason}", path.display())]
    Damaged { path: PathBuf, reason: String },
    #[error("a name has 1 to 128 bytes")]
    Name,
    #[error(
        "this root is the last of its line, since a 15th successor could enrol nobody: keep its key, or succeed an earlier root"
    )]
    LastRoot,
    #[error("this root is a 15th successor, which can revoke and cannot enrol: use an earlier root")]
    SpentRoot,
    #[error(transparent)]
    Invalid(#[from] Invalid),
    #[error(transparent)]
    Refused(#[from] Refusal),
}

impl FolderError {
    /// For `map_err`: names the path that an I/O error is about.
    pub fn at(path: &Path) -> impl Fn(io::Error) -> FolderError {
        move |cause| match cause.kind() {
            io::ErrorKind::AlreadyExists => FolderError::Exists(path.to_owned()),
            _ => FolderError::Io { path: path.to_owned(), cause },
        }
    }

    fn damaged(path: &Path, reason: impl fmt::Display) -> FolderError {
        FolderError::Damaged { path: path.to_owned(), reason: reason.to_string() }
    }
}

impl From<FolderError> for Error {
    fn from(error: FolderError) -> Self {
        let kind = match &error {
            FolderError::Io { cause, .. } => match cause.kind() {
                io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Code::DiskFull,
                _ => Code::Storage,
            },
            FolderError::Exists(_) => Code::Exists,
            FolderError::InUse(_) => Code::Locked,
            FolderError::Damaged { .. } => Code::Damaged,
            _ => Code::BadInput,
        };
        Error::new(kind, error.to_string())
    }
}
