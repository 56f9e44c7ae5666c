//! The answer to "is this held?", which may be that the store cannot tell.

use crate::{Error, LogPosition, Result};

/// What cannot be read is neither held nor absent. So this is no `Result<bool>`, which could be given a default: a caller
/// passes the error on with [`Lookup::known`], or says which of the two certainties its next step needs.
///
/// Saying that history is saved needs [`Lookup::is_yes`], and saying that it is lacking or gone for good needs
/// [`Lookup::is_no`]. Asking a peer for it is harmless, so `!is_yes()` is enough for that.
#[derive(Debug)]
#[must_use]
pub enum Lookup {
    Yes,
    No,
    Unknown(Error),
}

impl Lookup {
    /// Asks a question of what another look-up found.
    pub fn of<T>(found: Result<T>, test: impl FnOnce(T) -> bool) -> Lookup {
        found.map(test).into()
    }

    pub fn is_yes(&self) -> bool {
        matches!(self, Lookup::Yes)
    }

    pub fn is_no(&self) -> bool {
        matches!(self, Lookup::No)
    }

    /// Whether a fetch will tell.
    pub fn is_cold(&self) -> bool {
        matches!(self, Lookup::Unknown(Error::Cold(_)))
    }

    pub fn known(self) -> Result<bool> {
        match self {
            Lookup::Yes => Ok(true),
            Lookup::No => Ok(false),
            Lookup::Unknown(error) => Err(error),
        }
    }
}

impl From<Result<bool>> for Lookup {
    fn from(result: Result<bool>) -> Lookup {
        result.map_or_else(Lookup::Unknown, |is_so| if is_so { Lookup::Yes } else { Lookup::No })
    }
}

/// Where a store has something. What was dropped is still held, though no position in the log says when it came.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[must_use]
pub enum Whereabouts {
    Logged(LogPosition),
    /// It was held before the log reached this floor.
    Dropped {
        floor: LogPosition,
    },
    Absent,
}
