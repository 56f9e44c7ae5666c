//! Checked reads and writes on the places that a plant has been given. Each call may block for long.

use crate::block::{BlockRef, hash};
use crate::place::{Watched, name_of};
use crate::uploads::Uploads;
use crate::{Error, Manifest, Place, Result};
use bytes::Bytes;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use twinlaw_history::Hash;

/// A writer is up to two eras ahead of the attested one.
const RECENT_MANIFESTS: usize = 3;
const LARGE_MANIFEST_BYTES: usize = 64 << 10;

/// Blocks that are no further apart are read in one request. A request costs a bucket and its client more than these bytes do.
const GAP_BYTES_MAX: u64 = 16 << 10;

/// Blocks that have been checked.
pub(crate) type Found = BTreeMap<BlockRef, Bytes>;

/// A write goes to every place. A read takes the first that gives the right bytes, and asks last one that has just
/// failed or that hangs. It is cheap to clone.
#[derive(Clone)]
pub struct Archive {
    pub(crate) places: Vec<Arc<Watched>>,
    /// A write fails unless this many places give it back.
    pub(crate) copies_min: usize,
    /// See [`Archive::accepting_loss`].
    pub(crate) accepts_loss: bool,
    is_called_off: Arc<AtomicBool>,
    steps: Arc<AtomicU64>,
    recent: Arc<Mutex<Vec<Manifest>>>,
    pub(crate) uploads: Option<Arc<Mutex<Uploads>>>,
    /// See [`Archive::having`].
    fetched: Option<Arc<Found>>,
}

impl Archive {
    pub fn new(places: Vec<Arc<dyn Place>>) -> Archive {
        assert!(!places.is_empty(), "an archive has a place");
        Archive {
            copies_min: places.len(),
            places: Watched::all(places),
            accepts_loss: false,
            is_called_off: Arc::default(),
            steps: Arc::default(),
            recent: Arc::default(),
            uploads: None,
            fetched: None,
        }
    }

    pub fn places(&self) -> impl ExactSizeIterator<Item = &Arc<dyn Place>> {
        self.places.iter().map(|watched| &watched.place)
    }

    /// Just these of its places, by their indexes. A write there succeeds if `copies_min` of them give it back.
    pub fn among(&self, indexes: &[usize], copies_min: usize) -> Archive {
        assert!((1..=indexes.len()).contains(&copies_min), "there are places enough for the copies");
        Archive {
            places: indexes.iter().map(|index| self.places[*index].clone()).collect(),
            copies_min,
            ..self.clone()
        }
    }

    /// The same archive, whose every call fails once this flag is set.
    pub fn until(&self, is_called_off: Arc<AtomicBool>) -> Archive {
        Archive { is_called_off, steps: Arc::default(), ..self.clone() }
    }

    /// How often the work that was begun with [`Archive::until`] has asked whether it is wanted. It asks before each step.
    pub fn steps(&self) -> u64 {
        self.steps.load(Relaxed)
    }

    /// The same archive. If it `accepts_loss`, an object of which no place has a sound copy keeps no place from getting its era.
    pub fn accepting_loss(self, accepts_loss: bool) -> Archive {
        Archive { accepts_loss, ..self }
    }

    /// Fails once [that](Archive::until) has happened.
    pub fn require_wanted(&self) -> Result<()> {
        self.steps.fetch_add(1, Relaxed);
        if self.is_called_off.load(Relaxed) { Err(Error::CalledOff) } else { Ok(()) }
    }

    pub(crate) fn best_first(&self) -> Vec<&Watched> {
        let mut places = Vec::from_iter(self.places.iter().map(|place| &**place));
        places.sort_by_cached_key(|place| place.rank());
        places
    }

    /// Goes through one outcome for each place, and fails if too many have. Otherwise it returns the failures.
    pub(crate) fn require_enough(&self, outcomes: impl Iterator<Item = Result<()>>) -> Result<Vec<Error>> {
        let mut failures = Vec::from_iter(outcomes.filter_map(Result::err));
        if self.places.len() - failures.len() < self.copies_min { Err(failures.remove(0)) } else { Ok(failures) }
    }

    /// A whole object. It fails with [a bad copy](Error::is_bad_copy) only if each place has answered.
    pub(crate) fn get(&self, object: Hash) -> Result<Bytes> {
        self.require_wanted()?;
        let places = self.best_first();
        places[1..].iter().fold(places[0].get(object), |found, place| {
            found.or_else(|first| place.get(object).map_err(|next| if first.is_bad_copy() { next } else { first }))
        })
    }

    pub fn manifest(&self, id: Hash) -> Result<Manifest> {
        Manifest::parse(self.get(id)?).inspect(|manifest| self.remember(manifest))
    }

    /// The same, but it may come from memory, and so does not show that any place still has it.
    pub fn recent_manifest(&self, id: Hash) -> Result<Manifest> {
        self.remembered(id).map_or_else(|| self.manifest(id), Ok)
    }

    /// The same, but one that is large comes from memory only if the best place has an object of its size. That takes one round
    /// trip, where reading 6,000 writers takes several.
    pub fn present_manifest(&self, id: Hash) -> Result<Manifest> {
        let is_there = |known: &Manifest| {
            known.bytes().len() >= LARGE_MANIFEST_BYTES
                && self.best_first()[0].touch(id, known.bytes().len() as u64).is_ok()
        };
        self.remembered(id).filter(is_there).map_or_else(|| self.manifest(id), Ok)
    }

    /// It does not block.
    pub fn remembered(&self, id: Hash) -> Option<Manifest> {
        self.recent.lock().iter().find(|known| known.id() == id).cloned()
    }

    /// It keeps those of the latest eras, on which the next ones build.
    pub(crate) fn remember(&self, manifest: &Manifest) {
        let mut recent = self.recent.lock();
        recent.retain(|known| known.id() != manifest.id());
        recent.insert(0, manifest.clone());
        recent.sort_by_key(|known| std::cmp::Reverse(known.era()));
        recent.truncate(RECENT_MANIFESTS);
    }

    /// The same archive, which asks no place for these blocks.
    pub(crate) fn having(&self, fetched: Found) -> Archive {
        Archive { fetched: Some(fetched.into()), ..self.clone() }
    }

    pub(crate) fn at_hand(&self, block: &BlockRef) -> Option<Bytes> {
        self.fetched.as_ref()?.get(block).cloned()
    }

    /// The blocks that could be read, and why another could not. Neighbours in an object take one request.
    pub(crate) fn read(&self, wanted: &[BlockRef]) -> (Found, Result<()>) {
        let mut found = Found::from_iter(wanted.iter().filter_map(|block| Some((*block, self.at_hand(block)?))));
        let (mut lacking, mut outcome) = (wanted.to_vec(), Ok(()));
        lacking.retain(|block| !found.contains_key(block));
        lacking.sort_unstable();
        lacking.dedup();
        for place in self.best_first() {
            if lacking.is_empty() {
                break;
            }
            outcome = self.require_wanted().and_then(|()| place.watch(|| read_from(place, &lacking, &mut found)));
            lacking.retain(|block| !found.contains_key(block));
        }
        (found, outcome)
    }
}

/// `wanted` ascend.
fn read_from(place: &Watched, wanted: &[BlockRef], found: &mut Found) -> Result<()> {
    let rows = Vec::from_iter(
        wanted.chunk_by(|a, b| a.object == b.object && (a.end()..=a.end() + GAP_BYTES_MAX).contains(&b.offset)),
    );
    let range = |row: &&[BlockRef]| (name_of(row[0].object), row[0].offset..row[row.len() - 1].end());
    let ranges = Vec::from_iter(rows.iter().map(range));
    let (mut answers, mut outcome) = (place.place.get_ranges(&ranges).into_iter(), Ok(()));
    for (row, (name, range)) in rows.into_iter().zip(&ranges) {
        let answer = answers.next().unwrap_or_else(|| Err(io::ErrorKind::UnexpectedEof.into()));
        let mut fail = |error| {
            place.suspect(row[0].object, &error);
            outcome = Err(error);
        };
        let Ok(bytes) = answer.map_err(|cause| fail(place.failed(name)(cause))) else { continue };
        for block in row {
            let own = bytes.get((block.offset - range.start) as usize..(block.end() - range.start) as usize);
            match own.filter(|own| hash(own) == block.hash) {
                Some(own) => _ = found.insert(*block, bytes.slice_ref(own)),
                None => fail(place.damaged(block.object)),
            }
        }
    }
    outcome
}

impl std::fmt::Debug for Archive {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_list().entries(self.places().map(ToString::to_string)).finish()
    }
}
