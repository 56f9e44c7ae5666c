use crate::Cold;
use std::io;
use twinlaw_history::{FleetId, Hash, Invalid, Refusal, cbor::Malformed};

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// None of these says anything about what the history holds.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Cold(#[from] Cold),
    #[error("the archive {place} failed on {name}: {cause}")]
    Place { place: String, name: String, cause: io::Error },
    #[error("the archive {place} gave other bytes for object {object:.12} than were written")]
    Damaged { place: String, object: Hash },
    #[error("the archive {place} is that of another fleet, {fleet:.12}")]
    OtherFleet { place: String, fleet: FleetId },
    #[error("the archive {place} changed while it was in use")]
    Changed { place: String },
    #[error("the work on the archive was called off")]
    CalledOff,
    /// The bytes are the ones that were written, so no other place has better ones.
    #[error("the archive was written in a form that this build does not read: {0}")]
    Format(String),
    #[error("these packs cannot be an era: {0}")]
    NotAnEra(&'static str),
    /// See [`EraWriter::expecting`](crate::EraWriter::expecting).
    #[error("these packs give other objects than the era has")]
    Differs,
}

impl Error {
    /// The place that is at fault, if one is.
    pub fn place(&self) -> Option<&str> {
        match self {
            Error::Place { place, .. }
            | Error::Damaged { place, .. }
            | Error::OtherFleet { place, .. }
            | Error::Changed { place } => Some(place),
            _ => None,
        }
    }

    /// Whether a place has answered, and has no sound copy.
    pub fn is_bad_copy(&self) -> bool {
        use io::ErrorKind::{FileTooLarge, NotFound, UnexpectedEof};
        match self {
            Error::Place { cause, .. } => matches!(cause.kind(), FileTooLarge | NotFound | UnexpectedEof),
            error => matches!(error, Error::Damaged { .. }),
        }
    }

    /// Whether a place has answered that nothing has the name.
    pub fn is_absence(&self) -> bool {
        matches!(self, Error::Place { cause, .. } if cause.kind() == io::ErrorKind::NotFound)
    }

    /// Whether a place never does what it was asked to.
    pub fn is_unsupported(&self) -> bool {
        matches!(self, Error::Place { cause, .. } if cause.kind() == io::ErrorKind::Unsupported)
    }

    /// None in place of [a bad copy](Error::is_bad_copy).
    pub fn unless_lost<T>(found: Result<T>) -> Result<Option<T>> {
        match found {
            Err(error) if error.is_bad_copy() => Ok(None),
            found => found.map(Some),
        }
    }
}

impl From<Malformed> for Error {
    fn from(cause: Malformed) -> Error {
        Error::Format(cause.to_string())
    }
}

impl From<Invalid> for Error {
    fn from(cause: Invalid) -> Error {
        Error::Format(cause.to_string())
    }
}

impl From<Refusal> for Error {
    fn from(cause: Refusal) -> Error {
        Error::Format(cause.to_string())
    }
}
