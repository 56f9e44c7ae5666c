//! A new fleet is finalised from its start. The first pack of its root's chain has that decree, and each enrolment carries the
//! pack to the node's folder. The pack stays there, so that a wiped node goes by the same formats and laws.
//!
//! A fleet that is finalised later has no such file, since enrolling must not hand on a decree that no plant has received.

use super::{FolderError, files};
use crate::Replica;
use std::path::Path;
use std::sync::Arc;
use std::{fs, io};
use twinlaw_history::Pack;
use twinlaw_store::Source;

/// In a fleet's folder, and in each node's.
pub(super) const FILE: &str = "first-decree";

pub(super) fn read(folder: &Path) -> Result<Option<Vec<u8>>, FolderError> {
    match fs::read(folder.join(FILE)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        read => read.map(Some).map_err(FolderError::at(&folder.join(FILE))),
    }
}

pub(super) fn leave(folder: &Path, pack: Option<&[u8]>) -> Result<(), FolderError> {
    pack.map_or(Ok(()), |pack| files::write_over(&folder.join(FILE), pack))
}

/// A node that cannot do this gets the decree from its first peer, and writes the earlier formats until then.
pub(super) fn admit(folder: &Path, replica: &Replica) {
    if replica.store().snapshot().is_finalised() {
        return;
    }
    let admit = || -> crate::Result<()> {
        let Some(bytes) = read(folder)? else { return Ok(()) };
        let pack = Pack::parse(bytes.into(), replica.identity().fleet())?;
        replica.admit(&[Arc::new(replica.store().verify_packs([&pack], Source::Peer)?)])?;
        Ok(())
    };
    admit().unwrap_or_else(|error| tracing::warn!(%error, "could not take in the fleet's first decree"));
}
