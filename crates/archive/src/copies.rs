//! Making sure that an era is in enough places.

use crate::place::{Watched, name_of};
use crate::{Archive, Error, Manifest, Result};
use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use twinlaw_history::Hash;

/// About so many bytes of copies are read at once.
const READ_BYTES_MAX: usize = 40 << 20;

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
    /// The objects whose loss was [accepted](Archive::accepting_loss).
    pub lost: Vec<Hash>,
}

impl Archive {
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

    /// Gives a damaged copy of an object to each place that has none, since most of its blocks may be sound.
    fn copy_remains(&self, object: Hash) -> Result<()> {
        let name = name_of(object);
        let found = self.places.iter().map(|place| place.find(&name)).collect::<Result<Vec<_>>>()?;
        let Some(bytes) = found.iter().flatten().max_by_key(|bytes| bytes.len()) else { return Ok(()) };
        let mut lacking = self.places.iter().zip(&found).filter(|(_, own)| own.is_none());
        lacking.try_for_each(|(it, _)| it.place.put_if_absent(&name, bytes.clone()).map(drop).map_err(it.failed(&name)))
    }

    /// Gives one place every object that another lists. Nothing else finds those of an era that no sound manifest leads to.
    pub fn copy_listed(&self, index: usize) -> Result<()> {
        for folder in crate::strays::folders() {
            let lists = self.places.iter().map(|it| it.objects_in(&folder)).collect::<Result<Vec<_>>>()?;
            for object in BTreeSet::from_iter(lists.iter().flat_map(|list| list.difference(&lists[index]))) {
                match Error::unless_lost(self.get(*object))? {
                    Some(bytes) => _ = self.among(&[index], 1).put(bytes)?,
                    None => self.copy_remains(*object)?,
                }
            }
        }
        Ok(())
    }

    /// For each object, whether each place has it durably.
    fn look_at(&self, objects: &[(Hash, u64)], depth: Depth) -> Result<Vec<Vec<Result<()>>>> {
        let (places, mut all) = (self.places.len(), Vec::new());
        let largest_bytes = objects.iter().map(|(_, size_bytes)| *size_bytes as usize).max().unwrap_or(0);
        let read_bytes = if depth == Depth::Bytes { largest_bytes * places } else { 0 };
        for some in objects.chunks((READ_BYTES_MAX / read_bytes.max(1)).max(1)) {
            self.require_wanted()?;
            let sized = if depth == Depth::Size { some } else { &[] };
            let touches =
                self.at_once(if sized.is_empty() { 0 } else { places }, |at| self.places[at].touch_each(sized));
            let looks = self.at_once(some.len() * places, |index| {
                let (place, (object, _)) = (&self.places[index % places], some[index / places]);
                match touches.get(index % places) {
                    Some(touches) if touches[index / places].is_err() => return Ok(()),
                    Some(_) => {}
                    None => drop(place.get(object)?),
                }
                // A write that failed half way reads back too.
                place.settle(&name_of(object))
            });
            let (mut looks, mut touches) = (looks.into_iter(), Vec::from_iter(touches.into_iter().map(Vec::into_iter)));
            let mut next = |at: usize| {
                let touched = touches.get_mut(at).and_then(Iterator::next).unwrap_or(Ok(()));
                touched.and(looks.next().expect("each place has had a look"))
            };
            all.extend(some.iter().map(|_| Vec::from_iter((0..places).map(&mut next))));
        }
        Ok(all)
    }

    /// As [`Archive::secure`]. With a `source`, these places are getting the era for the first time, so a copy does not count as mended.
    pub(crate) fn secure_from(&self, source: Option<&Archive>, manifest: &Manifest, depth: Depth) -> Result<Secured> {
        let mut secured = Secured::default();
        let objects = Vec::from_iter(manifest.objects());
        for ((object, _), looks) in objects.iter().copied().zip(self.look_at(&objects, depth)?) {
            self.require_wanted()?;
            if looks.iter().all(Result::is_ok) {
                continue;
            }
            let bytes = match source.unwrap_or(self).get(object) {
                Err(error) if self.accepts_loss && error.is_bad_copy() => {
                    self.copy_remains(object)?;
                    secured.lost.push(object);
                    continue;
                }
                bytes => bytes?,
            };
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
