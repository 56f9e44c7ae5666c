//! Beginning from an era. It costs the same at any age, and fetches nothing but the manifest.

use super::{Floor, Footing};
use crate::log::{Appender, End, Log};
use crate::manifest::Extent;
use crate::store::LOG_NAME;
use crate::upkeep::Checkpoint;
use crate::{Disk, Error, Holding, Manifest, Options, Result, Store};
use std::sync::Arc;
use twinlaw_archive::Manifest as EraManifest;

/// Logged only so that the floor is above 0.
const FIRST_MEMO: &[u8] = b"floor";

fn footing_on(manifest: &EraManifest, end: End) -> Footing {
    let base = manifest.standing().clone();
    let forked = base.chains.iter().filter(|(_, chain)| chain.branches.len() > 1);
    let homes = forked.map(|(writer, chain)| (*writer, (0..chain.branches.len() as u32).collect())).collect();
    Footing { base, settled_at: end.position, homes }
}

/// Makes a log that ends at `end` stand for just this era. No checkpoint may be written until the store is opened again.
fn stand_on(manifest: &EraManifest, end: End, appender: &mut Appender, log: &Log) -> Result<()> {
    let disk = &*log.disk;
    Checkpoint::remove(disk)?;
    appender.drop_below(end, footing_on(manifest, end).save(manifest, end, disk)?)?;
    Floor::tidy_files(log)
}

/// For a log that has been cut back to its floor. The era may have more than was dropped, and all of that is held again.
pub(crate) fn begin_again(floor: &Floor, appender: &mut Appender, log: &Log) -> Result<()> {
    stand_on(floor.eras.manifest(), floor.end, appender, log)
}

impl Store {
    /// Opens a store that has no history, and gives it all that is in an era and those before. The caller must have the
    /// word of plants for the manifest's id. After a crash the store has either nothing or all of that.
    pub fn begin(disk: Arc<dyn Disk>, options: Options, manifest: &EraManifest) -> Result<Store> {
        let store = Store::open(disk.clone(), options.clone())?;
        let held = store.snapshot();
        store.require_fit_for(manifest)?;
        if held.floor.is_some() || held.scan().next().is_some() {
            return Err(Error::Floor("only a store with no history can begin from an era".to_owned()));
        }
        let mut writer = store.writer();
        writer.memo(FIRST_MEMO, &[])?;
        let end = writer.commit()?.snapshot.state().commit;
        drop(writer);
        store.close()?;
        store.with_appender(|appender| stand_on(manifest, end, appender, &held.shared.packs.log))?;
        drop((store, held));
        Store::open(disk, options)
    }

    /// The same in an empty folder that is thrown away after a crash. The log begins at `position`, which is above 0.
    pub(super) fn found(disk: Arc<dyn Disk>, options: Options, manifest: &EraManifest, position: u64) -> Result<Store> {
        // No cursor of another log fits this one.
        let floor = End { position, digest: crate::checksum::checksum(&manifest.id().0, [position, 0]) };
        let floor_value = footing_on(manifest, floor).save(manifest, floor, &*disk)?;
        Manifest::write_for_copy(&*disk, LOG_NAME, Extent { floor, floor_value, ..Extent::default() })?;
        let store = Store::open(disk, options)?;
        store.require_fit_for(manifest).map(|()| store)
    }

    pub(super) fn require_fit_for(&self, manifest: &EraManifest) -> Result<()> {
        if manifest.fleet() != self.options().fleet {
            return Err(Error::other_fleet(manifest.fleet()));
        }
        if self.options().is_tablet || self.snapshot().holding() != Holding::Whole {
            return Err(Error::Floor("only a plant's store can have a floor".to_owned()));
        }
        Ok(())
    }
}
