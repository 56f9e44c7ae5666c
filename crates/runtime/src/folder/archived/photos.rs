//! Checking and mending the photos that lie in the places by themselves.

use super::{Archived, Found, failed};
use crate::Result;
use std::collections::BTreeSet;
use twinlaw_archive::{Archive, Manifest};
use twinlaw_history::PhotoId;

/// What mending some photos did.
#[derive(Debug, Default)]
pub struct MendedPhotos {
    pub copied: u64,
    /// Those of which no place has a sound copy.
    pub lost: Vec<PhotoId>,
}

impl Archived {
    /// What is wrong with the photos that an era says are archived.
    pub(super) fn verify_photos(&self, era: &Manifest) -> Vec<String> {
        era.photos().iter().flat_map(|id| self.faults_of(*id)).collect()
    }

    fn faults_of(&self, id: PhotoId) -> Vec<String> {
        self.archive.photo_faults(id).iter().map(|fault| format!("photo {id}: {fault}")).collect()
    }

    /// The photos that eras cite, and that no era says are archived.
    fn latest_photos(&self) -> BTreeSet<PhotoId> {
        self.latest.standing().wanted_photos.iter().map(|(id, _)| *id).collect()
    }

    /// What is wrong with those of the latest photos that some place has, and how many are in no place yet.
    pub fn verify_latest_photos(&self) -> (Vec<String>, usize) {
        let (mut uneven, mut absent) = (Vec::new(), 0);
        for id in self.latest_photos() {
            match &self.archive.photo_faults(id)[..] {
                [] => {}
                faults if faults.len() == self.places.len() && faults.iter().all(|it| it.is_absence()) => absent += 1,
                _ => uneven.push(id),
            }
        }
        // A plant may have been between two places at the first look.
        (uneven.into_iter().flat_map(|id| self.faults_of(id)).collect(), absent)
    }

    fn mend_each(&self, photos: impl IntoIterator<Item = PhotoId>) -> Found<MendedPhotos> {
        let (archive, mut mended) = (Archive::new(self.places.clone()), MendedPhotos::default());
        for id in photos {
            match archive.mend_photo(id)? {
                Some(copied) => mended.copied += copied,
                None => mended.lost.push(id),
            }
        }
        Ok(mended)
    }

    /// Copies to each place the photos of an era that it lacks.
    pub fn mend_photos(&self, era: &Manifest) -> Result<MendedPhotos> {
        self.mend_each(era.photos().iter().copied()).map_err(failed)
    }

    /// The same for the photos that no era says are archived yet. Returns how many copies it made.
    pub fn mend_latest_photos(&self) -> Result<u64> {
        self.mend_unsaid_photos().map_err(failed)
    }

    pub(super) fn mend_unsaid_photos(&self) -> Found<u64> {
        let mut copied = self.mend_each(self.latest_photos())?.copied;
        for first in 0..=u8::MAX {
            match self.archive.uneven_photos(first) {
                // A later era names the photos, so a place that never lists its names can be mended then.
                Err(error) if error.is_unsupported() => break,
                uneven => copied += self.mend_each(uneven?)?.copied,
            }
        }
        Ok(copied)
    }
}
