use crate::{LogPosition, Loss, Missing};
use std::path::PathBuf;
use std::{fmt, io};
use twinlaw_archive::{Cold, MaybeCold};
use twinlaw_history::{FleetId, Invalid, Refusal, Tip, WriterId};

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// After any of these, nothing of the failed call has been acknowledged, and the store can be used again.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// From verifying only: the suffix may be good, but cannot be checked without this.
    #[error("a cause is missing: {0}")]
    Missing(Missing),
    /// The suffix is put off and not shelved, so that the folder holds nothing which the earlier release cannot read.
    #[error("a cause is missing: a run has schema {0}, and this node lacks the root's decree that switches that on")]
    Undecreed(u64),
    #[error("the disk is full: {0}")]
    Full(io::Error),
    #[error("the disk failed: {0}")]
    Io(io::Error),
    #[error("{0}")]
    Damaged(Damage),
    #[error("the index is damaged, and is being rebuilt from the log")]
    IndexDamaged,
    #[error("the file {0} is damaged")]
    DamagedFile(String),
    /// Only under an [`Overlay`](crate::Overlay).
    #[error(
        "the {} {} missing or damaged past repair, from byte {} on. Nothing was changed: a start of the node keeps what can \
         be read, and reports the rest as lost", .0.place(), if .0.is_in_doubt() { "may be" } else { "is" }, .0.position()
    )]
    Lost(Loss),
    #[error("the log has been dropped at byte {}", .0.0)]
    BelowFloor(LogPosition),
    /// It says nothing about what is held. [Fetch](crate::Store::fetch) it, and try again.
    #[error(transparent)]
    Cold(Cold),
    /// From a call that waits for the archive, or if the archive has a form that this build does not read.
    #[error(transparent)]
    Archive(twinlaw_archive::Error),
    #[error("the floor stays where it is, because {0}")]
    Floor(String),
    /// A floor can rise past both, or past neither.
    #[error("the floor waits to pass two packs together, since the era has them the other way round: bytes {} and {}", .going.0, .staying.0)]
    Twins { going: LogPosition, staying: LogPosition },
    #[error("past the limit of {limit} {what}")]
    Limit { what: &'static str, limit: u64 },
    #[error("another process is using the folder {}", .0.display())]
    Locked(PathBuf),
    #[error("the file {0} has a format that this build does not read")]
    Format(String),
    #[error(
        "no record in {0} can be read, so it was left as it is: restore the folder from a backup, or move it away to start empty"
    )]
    Unreadable(String),
}

impl Error {
    pub(crate) fn other_fleet(fleet: FleetId) -> Error {
        Refusal::from(Invalid::OtherFleet(fleet)).into()
    }

    pub fn check_limit(what: &'static str, size: u64, limit: u64) -> Result<()> {
        if size <= limit { Ok(()) } else { Err(Error::Limit { what, limit }) }
    }
}

impl From<twinlaw_archive::Error> for Error {
    fn from(error: twinlaw_archive::Error) -> Error {
        error.into_cold().map_or_else(Error::Archive, Error::Cold)
    }
}

impl MaybeCold for Error {
    fn into_cold(self) -> Result<Cold> {
        if let Error::Cold(cold) = self { Ok(cold) } else { Err(self) }
    }
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Error {
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded | io::ErrorKind::FileTooLarge => {
                Error::Full(error)
            }
            _ => Error::Io(error),
        }
    }
}

/// Committed bytes of the log that have changed by more than can be repaired.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Damage {
    pub position: LogPosition,
    /// The pack that was there, if it was sealed. Admitting a good copy mends it.
    pub pack: Option<(WriterId, Tip)>,
}

impl fmt::Display for Damage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the log is damaged at byte {}: ", self.position.0)?;
        match self.pack {
            Some((writer, tip)) => write!(f, "pack {} of writer {writer:.12} needs a copy from a peer", tip.number),
            None => f.write_str("at its next start the node keeps what is readable and fetches the rest again, if its disk has some room to work in"),
        }
    }
}
