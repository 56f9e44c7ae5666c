use crate::cbor::Malformed;
use crate::{FleetId, Role, SealNumber, WriterId};
use std::fmt;

/// Why bytes are not valid history. The answer depends on nothing but the bytes, so it is the same on every node.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Invalid {
    #[error("malformed bytes: {0}")]
    Malformed(#[from] Malformed),
    #[error("unknown {what} {version}: this build reads only 1")]
    Unknown { what: &'static str, version: u64 },
    #[error("unknown schema {0}: this build reads only 1 to 6")]
    UnknownSchema(u64),
    #[error("unknown pack encoding {0}: this build reads only 1 and 2")]
    UnknownEncoding(u64),
    #[error("{what} is past the limit of {limit}")]
    TooLarge { what: &'static str, limit: usize },
    #[error("a frame cannot be decompressed to its declared length")]
    Compression,
    #[error("broken hash chain: {0}")]
    Broken(&'static str),
    #[error("the signature on {0} is not valid in this fleet")]
    Signature(&'static str),
    #[error("it belongs to another fleet, {0:.12}")]
    OtherFleet(FleetId),
    #[error("a {role} may not write {what}")]
    Role { role: Role, what: &'static str },
    #[error("a run has no proof, and no proven run by its writer descends from it")]
    Unproven,
    /// Clones of a plant can give one submission two receipts, and nothing would say which of them came before the run.
    #[error("a run has a submission as a parent, in place of its receipt")]
    SubmissionAsParent,
    #[error("{0}")]
    Misplaced(&'static str),
}

impl Invalid {
    pub(crate) fn unless_version_1(what: &'static str, version: u64) -> Result<(), Invalid> {
        if version == 1 { Ok(()) } else { Err(Invalid::Unknown { what, version }) }
    }

    pub(crate) fn unless_within(what: &'static str, size: usize, limit: usize) -> Result<(), Invalid> {
        if size <= limit { Ok(()) } else { Err(Invalid::TooLarge { what, limit }) }
    }
}

/// Invalid history, with the pack and item at fault as far as they could be read.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub struct Refusal {
    pub pack: Option<(WriterId, SealNumber)>,
    pub item: Option<u32>,
    pub reason: Invalid,
}

impl<T: Into<Invalid>> From<T> for Refusal {
    fn from(reason: T) -> Self {
        Refusal { pack: None, item: None, reason: reason.into() }
    }
}

impl fmt::Display for Refusal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some((writer, number)) = self.pack {
            write!(f, "pack {number} of writer {writer:.12}: ")?;
        }
        if let Some(item) = self.item {
            write!(f, "item {item}: ")?;
        }
        self.reason.fmt(f)
    }
}
