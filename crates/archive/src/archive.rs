//! Checked reads and writes on the places that a plant has been given. Each call may block for long.

use crate::block::{BlockRef, hash};
use crate::{Error, Manifest, Place, Result};
use bytes::Bytes;
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use twinlaw_history::Hash;

/// A write goes to every place. A read takes the first that gives the right bytes.
#[derive(Clone)]
pub struct Archive {
    places: Vec<Arc<dyn Place>>,
}

fn name_of(object: Hash) -> String {
    format!("objects/{object:.2}/{object}")
}

fn name_of_claim(era: u32) -> String {
    format!("eras/{era:010}")
}

fn failed(place: &dyn Place, name: &str) -> impl FnOnce(io::Error) -> Error {
    move |cause| Error::Place { place: place.to_string(), name: name.to_owned(), cause }
}

fn get(place: &dyn Place, object: Hash) -> Result<Bytes> {
    let name = name_of(object);
    let bytes = place.get(&name).map_err(failed(place, &name))?;
    if hash(&bytes) == object { Ok(bytes) } else { Err(Error::Damaged { place: place.to_string(), object }) }
}

impl Archive {
    pub fn new(places: Vec<Arc<dyn Place>>) -> Archive {
        assert!(!places.is_empty(), "an archive has a place");
        Archive { places }
    }

    /// Returns once every place has given the very bytes back. So writing an object again mends it.
    pub(crate) fn put(&self, bytes: Bytes) -> Result<Hash> {
        let object = hash(&bytes);
        let name = name_of(object);
        for place in self.places.iter().map(|place| &**place) {
            if get(place, object).is_err() {
                place.put(&name, bytes.clone()).map_err(failed(place, &name))?;
                get(place, object)?;
            }
        }
        Ok(object)
    }

    pub fn manifest(&self, id: Hash) -> Result<Manifest> {
        let first = get(&*self.places[0], id);
        Manifest::parse(self.places[1..].iter().fold(first, |found, place| found.or_else(|_| get(&**place, id)))?)
    }

    /// Settles which of several plants' manifests the others should attest as this era, and returns the first that was
    /// claimed. That is only the first place's word, and no reason to trust the manifest.
    pub fn claim(&self, manifest: &Manifest) -> Result<Hash> {
        let (place, name) = (&*self.places[0], name_of_claim(manifest.era()));
        let claim = || {
            place.put_if_absent(&name, format!("{}\n", manifest.id()).into())?;
            String::from_utf8_lossy(&place.get(&name)?).trim_end().parse().map_err(io::Error::other)
        };
        claim().map_err(failed(place, &name))
    }

    /// The blocks that could be read, and why another could not. Neighbours in an object take one request.
    pub(crate) fn read(&self, wanted: &[BlockRef]) -> (BTreeMap<BlockRef, Bytes>, Result<()>) {
        let (mut lacking, mut found, mut outcome) = (wanted.to_vec(), BTreeMap::new(), Ok(()));
        lacking.sort_unstable();
        lacking.dedup();
        for place in self.places.iter().map(|place| &**place) {
            if lacking.is_empty() {
                break;
            }
            let rows = Vec::from_iter(lacking.chunk_by(|a, b| a.object == b.object && a.end() == b.offset));
            let range = |row: &&[BlockRef]| (name_of(row[0].object), row[0].offset..row[row.len() - 1].end());
            let ranges = Vec::from_iter(rows.iter().map(range));
            let mut answers = place.get_ranges(&ranges).into_iter();
            outcome = Ok(());
            for (row, (name, range)) in rows.into_iter().zip(&ranges) {
                let answer = answers.next().unwrap_or_else(|| Err(io::ErrorKind::UnexpectedEof.into()));
                let Ok(bytes) = answer.map_err(|cause| outcome = Err(failed(place, name)(cause))) else { continue };
                for block in row {
                    let own = bytes.get((block.offset - range.start) as usize..(block.end() - range.start) as usize);
                    match own.filter(|own| hash(own) == block.hash) {
                        Some(own) => _ = found.insert(*block, bytes.slice_ref(own)),
                        None => outcome = Err(Error::Damaged { place: place.to_string(), object: block.object }),
                    }
                }
            }
            lacking.retain(|block| !found.contains_key(block));
        }
        (found, outcome)
    }
}

impl std::fmt::Debug for Archive {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_list().entries(self.places.iter().map(ToString::to_string)).finish()
    }
}
