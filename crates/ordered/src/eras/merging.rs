//! History that the archive has and a store lacks, as when all the plants that made a line of eras have lost their disks.

use twinlaw_archive::{Archive, EraId, Manifest, gather, last_passing};
use twinlaw_history::PhotoId;
use twinlaw_replica::Result;
use twinlaw_store::{Spool, Store};

pub(super) fn holds_seals(store: &Store, archive: &Archive, era: &Manifest) -> Result<bool> {
    Ok(store.warm(archive, || store.snapshot().holds_era(era).known())?)
}

/// The number of the first era of a line that has a photo which the store cites and lacks. No seal covers a photo.
pub(super) fn first_with_lacked_photo(store: &Store, archive: &Archive, tip: &Manifest) -> Result<Option<u32>> {
    let held = store.snapshot();
    let (line, below) = (held.eras(tip), held.floor().map(|(_, floor)| held.eras(floor)));
    let era_of = |photo| -> twinlaw_store::Result<_> {
        let Some(at) = line.photo(photo)? else { return Ok(None) };
        let is_dropped = below.as_ref().map(|eras| eras.photo(photo)).transpose()?.flatten().is_some();
        Ok((!is_dropped).then_some(at.pack.era))
    };
    let eras = store.warm(archive, || gather(held.wanted_photos(PhotoId([0; 32])).map(era_of)))?;
    Ok(eras.into_iter().flatten().min())
}

/// The first era of a line of which the store lacks something, with that era's packs as a suffix.
pub fn first_lacked(store: &Store, archive: &Archive, tip: &Manifest) -> Result<Option<(EraId, Spool)>> {
    let line = archive.line(tip);
    let number = match last_passing(tip.era(), |number| holds_seals(store, archive, &line.era(number)?))? {
        held if held < tip.era() => Some(held + 1),
        _ => first_with_lacked_photo(store, archive, tip)?,
    };
    let Some(era) = number.map(|number| line.era(number)).transpose()? else { return Ok(None) };
    let mut suffix = store.spool();
    archive.volume(&era).try_for_each(|pack| suffix.append_pack(&pack?))?;
    Ok(Some(((&era).into(), suffix)))
}
