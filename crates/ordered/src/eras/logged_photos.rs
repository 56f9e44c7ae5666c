//! A log may have a photo that no era has, because another plant has put it in the archives by itself.

use crate::Plant;
use std::collections::BTreeMap;
use twinlaw_archive::{Archive, Format, Manifest};
use twinlaw_history::{Domain, Item, Pack, PackHead, PhotoId, Refusal};
use twinlaw_replica::{Code, Error, Result};
use twinlaw_store::LogPosition;

impl Plant {
    /// Reads back from `copies_min` places each photo that the log has before `end`, and that the eras up to `latest` only call
    /// archived. A place that lacks one gets it from the log.
    pub(super) fn secure_logged_photos(
        &self,
        (archive, copies_min): (&Archive, usize),
        latest: &Manifest,
        end: LogPosition,
    ) -> Result<()> {
        if latest.format() < Format::Third {
            return Ok(());
        }
        let held = self.store().snapshot();
        for pack in held.packs_between(held.floor_position()..end) {
            let (bytes, mut photos) = (pack?.1, BTreeMap::new());
            if PackHead::sealer(&bytes, held.fleet()).map_err(Refusal::from)?.is_some() {
                continue;
            }
            for item in Pack::parse(bytes, held.fleet())?.items()? {
                let Item::Photo(photo) = item else { continue };
                let id = PhotoId(Domain::Photo.hash(&photo));
                if let Some(at) = self.store().warm(archive, || Ok(held.eras(latest).photo(id)?))?
                    && self.manifest_among(archive, latest, at.pack.era)?.photos().binary_search(&id).is_ok()
                {
                    photos.insert(id, photo);
                }
            }
            if photos.is_empty() {
                continue;
            }
            let ids = Vec::from_iter(photos.keys().copied());
            let outcome = archive.secure_photos((held.fleet(), copies_min), &ids, |id| photos.get(&id).cloned());
            if outcome.secured != ids {
                let why = outcome.failure.unwrap_or_default();
                let detail = format!("no photo is dropped until {copies_min} different archives have it: {why}");
                return Err(Error::new(Code::Unreachable, detail));
            }
        }
        Ok(())
    }
}
