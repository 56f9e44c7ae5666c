//! Why an exchange did not end level. Code acts on the kind, and only people read the reason.

use twinlaw_history::{cbor_enum, cbor_struct};
use twinlaw_store::{self as store, Missing};

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Problem {
    /// Trying again later can work.
    Deferred(Deferral),
    /// The history is invalid.
    Refused(String),
    /// The peer could not be reached, or the link broke.
    Unreachable(String),
}
cbor_enum!(Problem, "a kind of problem" { 0 => Deferred(deferral), 1 => Refused(reason), 2 => Unreachable(reason) });

/// Why a node cannot do something just now.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Deferral {
    pub delay: Delay,
    pub reason: String,
}
cbor_struct!(Deferral { delay, reason });

impl Deferral {
    fn of_store(error: &store::Error) -> Deferral {
        let delay = match error {
            store::Error::Missing(_) | store::Error::Undecreed(_) => Delay::MissingCause,
            store::Error::Full(_) => Delay::DiskFull,
            store::Error::Io(_) => Delay::DiskFailed,
            store::Error::Cold(_) | store::Error::BelowFloor(_) => Delay::Archive,
            _ => Delay::Other,
        };
        Deferral { delay, reason: error.to_string() }
    }
}

impl From<store::Error> for Deferral {
    fn from(error: store::Error) -> Deferral {
        Deferral::of_store(&error)
    }
}

impl std::fmt::Display for Deferral {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.reason)
    }
}

impl std::error::Error for Deferral {}

/// What is in the way, at the node that deferred.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Delay {
    MissingCause,
    DiskFull,
    DiskFailed,
    /// It is busy, or has other trouble of its own.
    Other,
    /// Old history has yet to be fetched, or has just been dropped.
    Archive,
}
cbor_enum!(Delay, "a kind of delay" { 0 => MissingCause, 1 => DiskFull, 2 => DiskFailed, 3 => Other, 4 => Archive });

impl Problem {
    pub(crate) fn deferred(reason: impl ToString) -> Problem {
        Problem::Deferred(Deferral { delay: Delay::Other, reason: reason.to_string() })
    }

    pub fn missing(cause: &Missing) -> Problem {
        Problem::Deferred(Deferral { delay: Delay::MissingCause, reason: format!("a cause is missing: {cause}") })
    }

    pub fn of_store(error: &store::Error) -> Problem {
        match error {
            store::Error::Refused(_) | store::Error::Limit { .. } => Problem::Refused(error.to_string()),
            _ => Problem::Deferred(Deferral::of_store(error)),
        }
    }

    /// Whether it stays until somebody mends a disk or upgrades a node.
    pub(crate) fn is_lasting(&self) -> bool {
        matches!(self, Problem::Refused(_)) || self.is_of_the_disk()
    }

    pub(crate) fn is_of_the_disk(&self) -> bool {
        matches!(self.delay(), Some(Delay::DiskFull | Delay::DiskFailed))
    }

    /// None unless it is a deferral.
    pub(crate) fn delay(&self) -> Option<Delay> {
        if let Problem::Deferred(deferral) = self { Some(deferral.delay) } else { None }
    }

    pub(crate) fn reason_mut(&mut self) -> &mut String {
        let (Problem::Deferred(Deferral { reason, .. }) | Problem::Refused(reason) | Problem::Unreachable(reason)) =
            self;
        reason
    }
}

impl std::fmt::Display for Problem {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Problem::Deferred(deferral) => write!(f, "deferred: {}", deferral.reason),
            Problem::Refused(reason) => write!(f, "refused: {reason}"),
            Problem::Unreachable(reason) => write!(f, "unreachable: {reason}"),
        }
    }
}
