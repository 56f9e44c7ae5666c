//! Opening a node's data in the role that its key has.

use crate::{BackedUp, Code, Error, Options, Plant, Replica, Result, Tablet};
use std::sync::Arc;
use twinlaw_history::{Identity, Role};
use twinlaw_store::Disk;

/// Opens or makes a node's data on `disk`. `seed` must be new at each start: it keeps a restored or cloned node's
/// entries apart from those of its other lives.
pub fn open_replica(disk: Arc<dyn Disk>, identity: Identity, seed: u64, options: Options) -> Result<Replica> {
    match identity.role() {
        Role::Plant => Plant::open(disk, identity, seed, options),
        Role::Tablet => Tablet::open(disk, identity, seed, options),
        Role::Root => Err(Error::new(Code::WrongRole, "a root key runs no node: enrol a plant or a tablet")),
    }
}

/// As [`open_replica`], for a node that is to run. That works [also on a full disk](Replica::open_despite_a_full_disk).
pub fn start_replica(disk: Arc<dyn Disk>, identity: Identity, seed: u64, options: Options) -> Result<Replica> {
    Replica::open_despite_a_full_disk(disk, |disk| open_replica(disk, identity.clone(), seed, options.clone()))
        .inspect(Replica::save_feed_lives)
}

/// Opens a copy of a backup in order to check it, and fails unless the copy has the history that was backed up.
pub fn open_backup(disk: Arc<dyn Disk>, identity: Identity, options: Options, held: &BackedUp) -> Result<Replica> {
    let copy = match identity.role() {
        Role::Tablet => Tablet::open_with_its_shelf_untouched(disk, identity, options),
        _ => open_replica(disk, identity, 0, options),
    }?;
    if (copy.entries(), copy.history_hash()?) != (held.entries, held.history_hash) {
        return Err(Error::new(Code::Damaged, "the backup does not hold the history that its manifest names"));
    }
    Ok(copy)
}
