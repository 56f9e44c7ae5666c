//! A tablet's start.

use super::rescue::rescue;
use super::{Rescue, Tablet, TabletState, work_list};
use std::sync::Arc;
use twinlaw_history::{Identity, Role};
use twinlaw_replica::{Error, Opening, Options, Replica, Result};
use twinlaw_store::Disk;

impl Tablet {
    /// Opens or makes a tablet's data on `disk`. `seed` must be [new at each start](Opening::finish).
    pub fn open(disk: Arc<dyn Disk>, identity: Identity, seed: u64, options: Options) -> Result<Replica> {
        open_and(rescue, disk, identity, seed, options)
    }

    /// For checking a copy of a backup. A start would admit the tablet's own shifts from its shelf.
    pub fn open_with_its_shelf_untouched(disk: Arc<dyn Disk>, identity: Identity, options: Options) -> Result<Replica> {
        open_and(|_, _| Ok(()), disk, identity, 0, options)
    }
}

fn open_and(rescue: Rescue, disk: Arc<dyn Disk>, identity: Identity, seed: u64, options: Options) -> Result<Replica> {
    let work_list = work_list::read(&*disk)?;
    let opening = Opening::begin(disk, Role::Tablet, identity, options)?;
    let store = match opening.open_store() {
        // A tablet that cannot start cannot deliver, so it uses the room that it keeps for sealing.
        Err(twinlaw_store::Error::Full(_)) if opening.disk.reserve(0).is_ok() => opening.open_store(),
        store => store,
    }?;
    let replica = opening.finish((store, work_list), seed, |opening, store, list| {
        let open = || TabletState::open(opening, store, list, rescue);
        // Reading the journal may be what finds that the index is damaged.
        open().or_else(|_| store.maintain().map_err(Error::from).and_then(|()| open()))
    })?;
    Tablet::cast(&replica).end_earlier_lives();
    Ok(replica)
}
