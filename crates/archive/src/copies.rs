//! Making sure that an era is in enough places, and that those are different ones.

use crate::block::hash;
use crate::place::{LABEL, Watched, name_of};
use crate::{Archive, Error, Manifest, Result};
use bytes::Bytes;
use std::sync::atomic::Ordering::Relaxed;
use twinlaw_history::{FleetId, Hash};

/// How closely a copy is looked at.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Depth {
    /// It is there, and is not cut short.
    Size,
    Bytes,
}

/// What [`Archive::secure`] did.
#[derive(Debug, Default)]
pub struct Secured {
    /// How many copies it made.
    pub mended: u64,
    /// Why some places still lack an object. Enough others have it.
    pub failures: Vec<Error>,
}

fn label(fleet: FleetId, id: Hash) -> Bytes {
    let text = format!("fleet {fleet}\nplace {id}\n");
    format!("{text}check {}\n", hash(text.as_bytes())).into()
}

fn parse_label(bytes: &[u8]) -> Option<(FleetId, Hash)> {
    let mut values = std::str::from_utf8(bytes).ok()?.split_whitespace().skip(1).step_by(2);
    let (fleet, id) = (values.next()?.parse().ok()?, values.next()?.parse().ok()?);
    (label(fleet, id) == bytes).then_some((fleet, id))
}

impl Archive {
    /// The id of one of its places, which is the same under each name that the place has. A place that has none, or a
    /// damaged one, gets `fresh`, which must be random. Without that it is None, and nothing is written.
    pub fn place_id(&self, index: usize, fleet: FleetId, fresh: Option<Hash>) -> Result<Option<Hash>> {
        let watched @ Watched { place, .. } = &*self.places[index];
        let mut found = watched.find(LABEL)?;
        if let Some(fresh) = fresh.filter(|_| found.as_deref().and_then(parse_label).is_none()) {
            let written = match found {
                None => place.put_if_absent(LABEL, label(fleet, fresh)).map(drop),
                Some(_) => place.put(LABEL, label(fleet, fresh)),
            };
            written.map_err(watched.failed(LABEL))?;
            found = watched.find(LABEL)?;
        }
        match found.as_deref().and_then(parse_label) {
            Some((other, _)) if other != fleet => Err(Error::OtherFleet { place: place.to_string(), fleet: other }),
            label => Ok(label.map(|(_, id)| id)),
        }
    }

    /// Each copy of an era's objects that is missing or damaged.
    pub fn faults(&self, manifest: &Manifest) -> impl Iterator<Item = Error> {
        manifest.objects().flat_map(|(object, _)| self.places.iter().filter_map(move |place| place.get(object).err()))
    }

    /// Fails unless some place has each object that an era added.
    pub fn look_for(&self, manifest: &Manifest) -> Result<()> {
        let is_there =
            |(object, size_bytes): &(Hash, u64)| self.places.iter().any(|it| it.touch(*object, *size_bytes).is_ok());
        manifest.objects().filter(|it| !is_there(it)).try_for_each(|(object, _)| self.get(object).map(drop))
    }

    /// Looks in every place for each object that an era added, and copies it to those that lack it. It fails unless enough
    /// places then have each, durably.
    pub fn secure(&self, manifest: &Manifest, depth: Depth) -> Result<Secured> {
        self.secure_from(None, manifest, depth)
    }

    /// The same. With a `source`, these places are getting the era for the first time, so a copy does not count as mended.
    pub(crate) fn secure_from(&self, source: Option<&Archive>, manifest: &Manifest, depth: Depth) -> Result<Secured> {
        let mut secured = Secured::default();
        for (object, size_bytes) in manifest.objects() {
            self.require_wanted()?;
            let mut sound = None;
            let looks = Vec::from_iter(self.places.iter().map(|place| {
                match depth {
                    Depth::Size => place.touch(object, size_bytes)?,
                    Depth::Bytes => sound = Some(place.get(object)?),
                }
                // A write that failed half way reads back too.
                place.settle(&name_of(object))
            }));
            if looks.iter().all(Result::is_ok) {
                continue;
            }
            let bytes = sound.map_or_else(|| source.unwrap_or(self).get(object), Ok)?;
            let mend = |place: &Watched| {
                place.put(object, &bytes).map(|()| _ = place.mended.fetch_add(source.is_none().into(), Relaxed))
            };
            let outcomes = (self.places.iter().zip(looks))
                .map(|(place, look)| look.or_else(|_| mend(place).map(|()| secured.mended += 1)));
            let failures = self.require_enough(outcomes)?;
            secured.failures.extend(failures);
        }
        Ok(secured)
    }
}
