//! A log may have a photo that no era has, because another plant has put it in the archives by itself.

use crate::Plant;
use std::collections::btree_map::{BTreeMap, Entry};
use twinlaw_archive::{Archive, Format, Manifest, gather};
use twinlaw_history::{Domain, Item, Pack, PackHead, PhotoId, Refusal};
use twinlaw_replica::{Code, Error, Result};
use twinlaw_store::LogPosition;

/// So much of the photos is looked up and read back together, since each batch takes several round trips.
const BATCH_BYTES: usize = 8 << 20;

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
        let (held, mut photos, mut size_bytes) = (self.store().snapshot(), BTreeMap::new(), 0);
        let (eras, mut listed) = (held.eras(latest), BTreeMap::new());
        let mut packs = held.packs_between(held.floor_position()..end).peekable();
        while let Some((_, bytes)) = packs.next().transpose()? {
            if PackHead::sealer(&bytes, held.fleet()).map_err(Refusal::from)?.is_none() {
                for item in Pack::parse(bytes, held.fleet())?.items()? {
                    let Item::Photo(photo) = item else { continue };
                    size_bytes += photo.len();
                    photos.insert(PhotoId(Domain::Photo.hash(&photo)), photo);
                }
            }
            if size_bytes < BATCH_BYTES && packs.peek().is_some() {
                continue;
            }
            let found = self.store().warm(archive, || Ok(gather(photos.keys().map(|id| eras.photo(*id)))?))?;
            let mut apart = Vec::new();
            for (id, era) in photos.keys().zip(found).filter_map(|(id, at)| Some((*id, at?.pack.era))) {
                if let Entry::Vacant(unread) = listed.entry(era) {
                    unread.insert(self.manifest_among(archive, latest, era)?.photos().to_vec());
                }
                apart.extend(listed[&era].binary_search(&id).ok().map(|_| id));
            }
            if !apart.is_empty() {
                let outcome = archive.secure_photos((held.fleet(), copies_min), &apart, |id| photos.get(&id).cloned());
                if outcome.secured != apart {
                    let why = outcome.failure.unwrap_or_default();
                    let detail = format!("no photo is dropped until {copies_min} different archives have it: {why}");
                    return Err(Error::new(Code::Unreachable, detail));
                }
            }
            (photos, size_bytes) = Default::default();
        }
        Ok(())
    }
}
