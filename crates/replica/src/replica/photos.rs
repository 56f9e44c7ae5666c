//! Saving a photo, and reading one.

use super::Replica;
use crate::{Code, Error, Result};
use bytes::Bytes;
use std::sync::Arc;
use twinlaw_history::{Domain, Item, Pack, PhotoId, unsealed_suffix};
use twinlaw_store::{Source, Verified};

/// Photos from a suffix are written in batches of about this size.
const BATCH_BYTES: usize = 16 << 20;

impl Replica {
    /// Whether new photos go to files of their own and on to the archives, and not into the log.
    pub fn keeps_photos_apart(&self) -> bool {
        !self.is_tablet() && self.archive().is_some() && self.store.snapshot().is_finalised()
    }

    /// Makes photos durable, but for those that are logged or archived. Each comes with the id of its bytes.
    pub fn keep_photos(&self, photos: Vec<(PhotoId, Bytes)>) -> Result<()> {
        let (log, mut new) = (self.store.snapshot(), Vec::new());
        for photo in photos {
            new.extend((!log.photo_files().has(photo.0) && !log.accounts_for_photo(photo.0)?).then_some(photo));
        }
        if new.is_empty() {
            return Ok(());
        }
        if self.keeps_photos_apart() {
            self.require_room_for_photos(new.iter().map(|(_, bytes)| bytes.len() as u64).sum())?;
            return Ok(self.store.photos().keep(&new)?);
        }
        let (items, mut suffix) = (new.into_iter().map(|(_, bytes)| Ok(Item::Photo(bytes))), self.store.spool());
        unsealed_suffix(log.fleet(), items, |pack| suffix.append_pack(pack.bytes()))?;
        self.admit(&[Arc::new(self.store.verify(suffix, Source::Own)?)]).map(drop)
    }

    /// Takes the photos that these suffixes bring, so that admitting the suffixes logs none of them.
    pub(super) fn keep_attached_photos(&self, suffixes: &[Arc<Verified>]) -> Result<()> {
        let mut packs = suffixes.iter().flat_map(|suffix| suffix.photo_packs()).peekable();
        if packs.peek().is_none() || !self.keeps_photos_apart() {
            return Ok(());
        }
        let (mut photos, mut size_bytes) = (Vec::new(), 0);
        for pack in packs {
            for item in Pack::parse(pack?, self.identity.fleet())?.items()? {
                let Item::Photo(bytes) = item else { continue };
                size_bytes += bytes.len();
                photos.push((PhotoId(Domain::Photo.hash(&bytes)), bytes));
            }
            if size_bytes >= BATCH_BYTES {
                size_bytes = 0;
                self.keep_photos(std::mem::take(&mut photos))?;
            }
        }
        self.keep_photos(photos)
    }

    /// From this node's own disk. It needs no archive.
    pub fn stored_photo(&self, id: PhotoId) -> Result<Option<Bytes>> {
        let reader = self.reader();
        reader.unsealed_photo(id).map_or_else(|| Ok(reader.snapshot.log_alone().photo(id)?), |bytes| Ok(Some(bytes)))
    }

    /// From this node's own disk, or from an era.
    pub fn photo(&self, id: PhotoId) -> Result<Bytes> {
        let reader = self.reader();
        let photo = match reader.unsealed_photo(id) {
            None => photo_unless_archived(&reader.snapshot, id)?,
            unsealed => unsealed,
        };
        photo.ok_or_else(|| Error::new(Code::NoSuchPhoto, format!("photo {id} is not held here")))
    }

    /// A photo that lies in the archives by itself. This waits for them.
    pub fn archived_photo(&self, id: PhotoId) -> Result<Option<Bytes>> {
        let archive = self.archive().filter(|_| self.keeps_photos_apart());
        archive.map_or(Ok(None), |archive| Ok(archive.photo(id)?))
    }

    /// Those of the photos that are on this node's own disk, and those that its log says are archived. This asks no peer and
    /// no archive.
    pub fn held_photos(&self, ids: Vec<PhotoId>) -> Result<HeldPhotos> {
        let (reader, mut found) = (self.reader(), HeldPhotos::default());
        for id in ids {
            found.held.extend(
                (reader.unsealed_photo(id).is_some() || reader.snapshot.stores_photo(id).known()?).then_some(id),
            );
            found.archived.extend(reader.snapshot.is_photo_archived(id).then_some(id));
        }
        Ok(found)
    }
}

#[derive(Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct HeldPhotos {
    pub held: Vec<PhotoId>,
    pub archived: Vec<PhotoId>,
}

/// None only if the photo is not known to exist. One that lies in the archives by itself is an error, so look there first.
pub(crate) fn photo_unless_archived(snapshot: &twinlaw_store::Snapshot, id: PhotoId) -> Result<Option<Bytes>> {
    match snapshot.photo(id)? {
        None if !snapshot.wants_photo(id) && snapshot.holds_photo(id).known()? => {
            Err(Error::new(Code::ArchiveStalled, format!("photo {id} was archived, and no archive has given it")))
        }
        found => Ok(found),
    }
}
