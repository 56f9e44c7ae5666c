//! Photos that lie in the places by themselves, outside every era.

use crate::place::Watched;
use crate::{Archive, Error, Manifest, Result};
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;
use twinlaw_history::{Domain, FleetId, Hash, PhotoId};

const LOOKS_AT_ONCE: usize = 1_024;
/// For each place. Each is in memory twice meanwhile.
const SECURED_AT_ONCE: usize = 4;

fn name_of(id: PhotoId) -> String {
    format!("photos/{id:.2}/{id}")
}

impl Watched {
    /// `known` are the photo's bytes if those are at hand, since comparing is quicker than hashing.
    fn photo(&self, id: PhotoId, known: Option<&Bytes>) -> Result<Bytes> {
        let name = name_of(id);
        // A photo that is not there yet is no failure of the place.
        let absent = || self.failed(&name)(std::io::ErrorKind::NotFound.into());
        let bytes = self.find(&name)?.ok_or_else(absent)?;
        match known.map_or_else(|| Domain::Photo.hash(&bytes) == id.0, |known| *known == bytes) {
            true => Ok(bytes),
            false => Err(self.damaged(Hash(id.0))),
        }
    }

    /// Returns once the place has given the very bytes back.
    fn put_photo(&self, id: PhotoId, bytes: &Bytes) -> Result<()> {
        let name = name_of(id);
        self.watch(|| self.place.put(&name, bytes.clone()).map_err(self.failed(&name)))?;
        self.photo(id, Some(bytes)).map(drop)
    }

    /// Gives the place the photo, unless it has a sound copy. False if it has none, and `source` has none either.
    fn secure_photo(&self, id: PhotoId, source: impl Fn() -> Option<Bytes>) -> Result<bool> {
        match Error::unless_lost(self.photo(id, None))? {
            // A write that failed half way reads back too.
            Some(_) => self.settle(&name_of(id)).map(|()| true),
            None => source().map_or(Ok(false), |bytes| self.put_photo(id, &bytes).map(|()| true)),
        }
    }
}

/// What [`Archive::secure_photos`] did.
#[derive(Debug, Default)]
pub struct SecuredPhotos {
    /// Those that enough different places have given back whole, and have durably.
    pub secured: Vec<PhotoId>,
    /// Why a place is no copy, if one is not.
    pub failure: Option<String>,
}

impl Archive {
    /// None if each place has answered, and none has a sound copy.
    pub fn photo(&self, id: PhotoId) -> Result<Option<Bytes>> {
        self.require_wanted()?;
        let mut outcome = Ok(None);
        for place in self.best_first() {
            match Error::unless_lost(place.photo(id, None)) {
                Ok(None) => {}
                Ok(found) => return Ok(found),
                Err(error) => outcome = Err(error),
            }
        }
        outcome
    }

    /// Puts photos in each place that lacks them, and reads them back. `source` gives a photo's bytes.
    ///
    /// A place counts only if it has the same id before and after, and no other place has that id. So the empty folder under a
    /// share that is not mounted is no copy.
    pub fn secure_photos(
        &self,
        (fleet, copies_min): (FleetId, usize),
        photos: &[PhotoId],
        source: impl Fn(PhotoId) -> Option<Bytes> + Sync,
    ) -> SecuredPhotos {
        let (mut places, mut failure) = (BTreeMap::new(), None);
        for (index, id) in
            self.at_once(self.places.len(), |index| self.place_id(index, fleet, None)).into_iter().enumerate()
        {
            match id {
                Ok(Some(id)) => _ = places.entry(id).or_insert(index),
                Ok(None) => failure = Some(format!("the archive {} has no sound file `id`", self.places[index].place)),
                Err(error) => failure = Some(error.to_string()),
            }
        }
        if places.len() < copies_min {
            failure.get_or_insert_with(|| format!("there are fewer than {copies_min} different archives"));
        }
        let (places, known) = (Vec::from_iter(places), Vec::from_iter(photos.iter().map(|_| OnceLock::new())));
        let secure_at = |(place_id, index): (Hash, usize)| {
            let (watched, mut are_there) = (&self.places[index], Vec::new());
            let secure = |at: usize| {
                let read =
                    || known[at].get_or_init(|| source(photos[at]).or_else(|| self.photo(photos[at]).ok()?)).clone();
                watched.secure_photo(photos[at], read)
            };
            for first in (0..photos.len()).step_by(SECURED_AT_ONCE) {
                let count = SECURED_AT_ONCE.min(photos.len() - first);
                self.at_once(count, |at| secure(first + at))
                    .into_iter()
                    .try_for_each(|it| it.map(|it| are_there.push(it)))?;
            }
            match self.place_id(index, fleet, None)? == Some(place_id) {
                true => Ok(are_there),
                false => Err(Error::Changed { place: watched.place.to_string() }),
            }
        };
        let mut copies = vec![0; photos.len()];
        for are_there in self.at_once(places.len(), |at| secure_at(places[at])) {
            match are_there {
                Ok(are_there) => copies.iter_mut().zip(are_there).for_each(|(sum, is)| *sum += usize::from(is)),
                Err(error) => failure = Some(error.to_string()),
            }
        }
        let secured = photos.iter().zip(copies).filter(|(_, copies)| *copies >= copies_min.max(1));
        SecuredPhotos { secured: secured.map(|(id, _)| *id).collect(), failure }
    }

    /// Gives one place those of an era's photos that it lacks, as when it was away or was put back to a backup. A photo that no
    /// place has must not hold up the era.
    pub(crate) fn fill_photos(&self, index: usize, era: &Manifest) -> Result<()> {
        let watched = &self.places[index];
        for photos in era.photos().chunks(LOOKS_AT_ONCE) {
            self.require_wanted()?;
            let looks = watched.place.get_ranges(&Vec::from_iter(photos.iter().map(|id| (name_of(*id), 0..1))));
            let unseen = photos.iter().enumerate().filter(|(at, _)| !matches!(looks.get(*at), Some(Ok(_))));
            let fill = |id: PhotoId| match Error::unless_lost(watched.photo(id, None))? {
                Some(_) => Ok(()),
                None => self.photo(id)?.map_or(Ok(()), |bytes| watched.put_photo(id, &bytes)),
            };
            for some in Vec::from_iter(unseen.map(|(_, id)| *id)).chunks(SECURED_AT_ONCE) {
                self.at_once(some.len(), |at| fill(some[at])).into_iter().collect::<Result<()>>()?;
            }
        }
        Ok(())
    }

    /// Why each place that has no sound copy of a photo has none.
    pub fn photo_faults(&self, id: PhotoId) -> Vec<Error> {
        let mut known = None;
        let mut look = |place: &Watched| place.photo(id, known.as_ref()).map(|bytes| known = Some(bytes));
        self.places.iter().filter_map(|place| look(place).err()).collect()
    }

    /// Copies a photo to each place that has no sound copy, and says how many those were. None if no place has one.
    pub fn mend_photo(&self, id: PhotoId) -> Result<Option<u64>> {
        let (mut known, mut lacking) = (None, Vec::new());
        for place in &self.places {
            match Error::unless_lost(place.photo(id, known.as_ref()))? {
                None => lacking.push(place),
                sound => known = sound,
            }
        }
        let copy = |bytes| lacking.iter().try_for_each(|it| it.put_photo(id, &bytes)).map(|()| lacking.len() as u64);
        known.map(copy).transpose()
    }

    /// The photos whose ids begin with this byte, and that some places list and others do not.
    pub fn uneven_photos(&self, first: u8) -> Result<BTreeSet<PhotoId>> {
        let folder = format!("photos/{first:02x}");
        let lists = self.places.iter().map(|place| place.objects_in(&folder)).collect::<Result<Vec<_>>>()?;
        let uneven = lists.iter().flatten().filter(|id| !lists.iter().all(|list| list.contains(id)));
        Ok(uneven.map(|id| PhotoId(id.0)).collect())
    }
}
