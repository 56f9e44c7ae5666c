//! What an earlier release set aside. It gave up a damaged batch whole, though most of it may be sound and on no other node.

use super::remains::Remains;
use crate::disk::Temporaries;
use crate::log::Log;
use crate::packs::Packs;
use crate::{Disk, Error, Loss, Manifest, Options, Overlay, Result, Shelf, Sign, Spool};
use std::sync::Arc;

fn unsalvaged(disk: &dyn Disk, manifest: &Manifest) -> Result<Vec<Loss>> {
    let mut losses = Loss::all(disk)?;
    losses.retain(|loss| *loss == Loss::at("log", loss.position()) && !manifest.has_sign(Sign::Salvaged(loss)));
    Ok(losses)
}

/// Shelves what is sound in those files, and then runs `salvage`, whose own need no second look. With no room, the next
/// start tries again.
pub(crate) fn after_earlier_losses<T>(
    (disk, temporaries): (&Arc<dyn Disk>, &Arc<Temporaries>),
    (manifest, shelf, options): (&Manifest, &Shelf, &Options),
    salvage: impl FnOnce() -> Result<T>,
) -> Result<T> {
    if !options.is_tablet {
        return salvage();
    }
    let mut left = Vec::new();
    for loss in unsalvaged(&**disk, manifest)? {
        match shelve(disk, &loss, shelf, options, &|| Spool::new(temporaries.clone(), options.large_suffix_bytes)) {
            Err(Error::Full(_)) => left.push(loss),
            Err(Error::Unreadable(_)) => {}
            shelved => shelved?,
        }
    }
    let salvaged = salvage()?;
    for loss in unsalvaged(&**disk, manifest)?.iter().filter(|loss| !left.contains(loss)) {
        // Without this sign, the same packs are only found again.
        let _ = manifest.set_sign(Sign::Salvaged(loss), true);
    }
    Ok(salvaged)
}

fn shelve(
    disk: &Arc<dyn Disk>,
    loss: &Loss,
    shelf: &Shelf,
    options: &Options,
    spool: &dyn Fn() -> Spool,
) -> Result<()> {
    let log = Log::of_copy(Arc::new(Overlay::new(disk.clone())), &loss.file, loss.position())?;
    let (packs, mut remains) = (Packs::new(log.clone(), options), Remains::new(options.fleet, spool));
    for record in log.records_within(loss.position()..u64::MAX)?.into_iter().filter(|record| record.kind.is_data()) {
        let position = record.position;
        match record.payload(&log)? {
            Some(pack) => remains.add_pack(pack.into())?,
            None => _ = remains.add_frames(&packs, position, false)?,
        }
    }
    shelf.put_salvaged(&Vec::from_iter(remains.finish(true).filter_map(|suffix| suffix.named())))
}
