//! A *leap* takes a store to an era that it does not hold, at a cost that does not grow with how far that is.
//!
//! A new log is made beside the old one. It stands on the era, and gets all that the era lacks of the old log. Its positions
//! lie above the old log's, so one change to the manifest makes it the log and the old files litter. The store loses nothing
//! at any moment, and keeps its shelf and its notes.

use super::groups::{GROUP_BYTES, admit, in_groups};
use super::{file_name, is_of_another_floor};
use crate::disk::Prefixed;
use crate::store::LOG_NAME;
use crate::upkeep::Checkpoint;
use crate::{Disk, Error, Manifest, Result, Source, Store, read_file, replace_file};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use twinlaw_archive::{Archive, Manifest as EraManifest};
use twinlaw_history::Hash;

/// It has the manifest of the era to which the next start is to leap.
const REQUEST_FILE: &str = "leap";
/// Before the names of the new store's files.
const NEXT_PREFIX: &str = "next.";
/// More than any file of the old log can start past its last commit.
const GAP_BYTES: u64 = 1 << 20;

/// Ends a leap that was cut short: forward if the manifest has its floor, and otherwise back.
pub(crate) fn finish_leap(disk: &dyn Disk, manifest: &Manifest) -> Result<()> {
    let files = disk.list()?;
    let mut next = Vec::from_iter(files.iter().filter_map(|name| name.strip_prefix(NEXT_PREFIX)));
    let floor =
        manifest.extent(LOG_NAME).and_then(|extent| Some(file_name(Hash(extent.floor_value[..].try_into().ok()?))));
    if let Some(floor) = floor.filter(|floor| next.contains(&floor.as_str())) {
        let put_in_place = |name: &str| disk.rename(&format!("{NEXT_PREFIX}{name}"), name);
        // The manifest may have been read and yet not be durable.
        disk.sync_folder()?;
        Checkpoint::remove(disk)?;
        let is_of_log = |name: &mut &str| name.contains(&format!("{LOG_NAME}.v")) || name.ends_with(LOG_NAME);
        next.extract_if(.., is_of_log).try_for_each(put_in_place)?;
        disk.sync_folder()?;
        next.extract_if(.., |name| **name == floor).try_for_each(put_in_place)?;
        disk.sync_folder()?;
        let mut earlier = files.iter().filter(|name| is_of_another_floor(name, &floor));
        earlier.try_for_each(|name| disk.remove(name))?;
    } else if !next.is_empty() {
        // A manifest that names them may have failed, and must not come back once they are gone.
        disk.sync_folder()?;
    }
    Ok(next.iter().try_for_each(|name| disk.remove(&format!("{NEXT_PREFIX}{name}")))?)
}

impl Store {
    /// Has the next start [leap](Store::leap) to this era, and [asks for that start](Store::is_stuck). The caller must know that
    /// the era is attested, and that those which have this log's packs are safely kept.
    pub fn request_leap(&self, manifest: &EraManifest) -> Result<()> {
        self.require_fit_for(manifest)?;
        replace_file(&*self.disk, REQUEST_FILE, manifest.bytes())?;
        self.is_to_leap.store(true, Relaxed);
        Ok(())
    }

    pub fn is_to_leap(&self) -> bool {
        self.is_to_leap.load(Relaxed)
    }

    /// The era that was last asked for. It is given once, so that no archive holds up two starts in a row.
    pub fn take_leap_request(&self) -> Result<Option<EraManifest>> {
        let Some(read) = read_file(&*self.disk, REQUEST_FILE).transpose() else { return Ok(None) };
        self.disk.remove(REQUEST_FILE)?;
        Ok(Some(EraManifest::parse(read?.into())?))
    }

    /// Writes the new log, and makes it the one that the next opening finds. It waits for the archive. Nothing else may be
    /// using the store, and the folder must be opened again also after an error.
    pub fn leap(self, archive: &Archive, manifest: &EraManifest) -> Result<()> {
        self.require_fit_for(manifest)?;
        let (held, disk) = (self.snapshot(), Arc::new(Prefixed::new(self.disk.clone(), NEXT_PREFIX)));
        if let Some((_, present)) = held.floor().filter(|(_, present)| present.era() > manifest.era()) {
            return Err(Error::Floor(format!(
                "era {} is older than era {} of the floor",
                manifest.era(),
                present.era()
            )));
        }
        let options = crate::Options { archive_disk_bytes: 0, ..self.options().clone() };
        let next = Store::found(disk, options, manifest, held.position().0 + GAP_BYTES)?;
        let (rivals, comparison) = (self.rival_eras(archive, manifest)?, held.compare(archive, Some(manifest))?);
        let dropped = rivals.iter().flat_map(|era| archive.volume(era)).map(|pack| Ok(pack?));
        let logged = comparison.lacked(held.floor_position()..held.position()).map(|pack| Ok(pack?.1));
        let carry = |group: &[_]| admit(&next, archive, group, Source::Own).map(ControlFlow::Continue);
        in_groups(dropped.chain(logged), (held.fleet(), GROUP_BYTES), carry)?;

        let carried = next.snapshot();
        let tips = || held.all_tips().flat_map(|(writer, tips)| tips.into_iter().map(move |tip| (writer, tip)));
        let found = || twinlaw_archive::gather(tips().map(|(writer, tip)| carried.holds_seal(writer, tip).known()));
        if next.warm(archive, found)?.contains(&false) {
            return Err(Error::Floor(format!("era {} lacks history that was dropped here", manifest.era())));
        }
        let extent = next.manifest().extent(LOG_NAME).expect("it was founded with one");
        drop((next, carried));
        self.disk.sync_folder()?;
        self.manifest().set_extent(LOG_NAME, extent)
    }

    /// The eras of the floor that are not among those of this manifest, the oldest first. Nearly always there are none.
    pub fn rival_eras(&self, archive: &Archive, manifest: &EraManifest) -> Result<Vec<EraManifest>> {
        let held = self.snapshot();
        let (eras, mut next, mut rivals) = (held.eras(manifest), held.floor().map(|(_, era)| era.clone()), Vec::new());
        while let Some(era) = next.take() {
            if self.warm(archive, || Ok(eras.manifest_of(era.era())?))? != Some(era.id()) {
                next = era.previous().map(|id| archive.manifest(id)).transpose()?;
                rivals.insert(0, era);
            }
        }
        Ok(rivals)
    }
}
