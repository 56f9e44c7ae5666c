//! Putting objects into places. A place may be far away, so an era's objects wait for each other, and go to all places at once.

use crate::block::hash;
use crate::place::{Watched, name_of};
use crate::{Archive, Error, Manifest, Result};
use bytes::Bytes;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use twinlaw_history::Hash;

/// Objects wait in memory until they are this large together.
const WAITING_BYTES_MAX: usize = 24 << 20;
const AT_ONCE_MAX: usize = 32;

/// Objects, with their sizes in bytes.
pub(crate) type Objects = BTreeMap<Hash, u64>;

/// The objects of one era.
#[derive(Default)]
pub(crate) struct Uploads {
    all: Objects,
    waiting: Vec<(Hash, Bytes)>,
    waiting_bytes: usize,
    /// If it is set, no other object is written.
    expected: Option<Objects>,
}

impl Archive {
    /// The same archive. What is put through it is noted, and may not be in any place before [`Archive::written`]. If an era is
    /// `expected`, putting an object that it lacks fails with [`Error::Differs`].
    pub(crate) fn noting(&self, expected: Option<&Manifest>) -> Archive {
        let uploads = Uploads { expected: expected.map(|era| era.objects().collect()), ..Uploads::default() };
        let mut archive = self.clone();
        archive.uploads = Some(Arc::new(Mutex::new(uploads)));
        archive
    }

    /// Returns once enough places have each object that has been put through it.
    pub(crate) fn written(&self) -> Result<Objects> {
        let mut uploads = self.uploads.as_ref().expect("it notes them").lock();
        uploads.waiting_bytes = 0;
        self.put_all(&std::mem::take(&mut uploads.waiting)).map(|()| uploads.all.clone())
    }

    /// Unless it is [noting](Archive::noting), this returns once enough places have the very bytes durably, and have given them
    /// back. So writing an object again mends it.
    pub(crate) fn put(&self, bytes: Bytes) -> Result<Hash> {
        self.require_wanted()?;
        let (object, size_bytes) = (hash(&bytes), bytes.len());
        let Some(mut uploads) = self.uploads.as_ref().map(|uploads| uploads.lock()) else {
            return self.put_all(&[(object, bytes)]).map(|()| object);
        };
        if uploads.expected.as_ref().is_some_and(|expected| !expected.contains_key(&object)) {
            return Err(Error::Differs);
        }
        if uploads.all.insert(object, size_bytes as u64).is_none() {
            uploads.waiting.push((object, bytes));
            uploads.waiting_bytes += size_bytes;
        }
        if uploads.waiting_bytes >= WAITING_BYTES_MAX {
            drop(uploads);
            self.written()?;
        }
        Ok(object)
    }

    fn takes_calls_at_once(&self) -> bool {
        self.places.iter().all(|watched| watched.place.takes_calls_at_once())
    }

    /// Does `work` for each index below `count`, all at once if the places allow that. The results are in the order of their indexes.
    pub fn at_once<T: Send>(&self, count: usize, work: impl Fn(usize) -> T + Sync) -> Vec<T> {
        if self.takes_calls_at_once() { at_once(count, work) } else { (0..count).map(work).collect() }
    }

    fn put_all(&self, objects: &[(Hash, Bytes)]) -> Result<()> {
        let put = |(object, bytes): &(Hash, Bytes), place: &Watched| {
            self.require_wanted()?;
            let kept = place.read_back(*object, bytes).and_then(|()| place.settle(&name_of(*object)));
            kept.or_else(|_| place.put(*object, bytes))
        };
        let places = self.places.len();
        if !self.takes_calls_at_once() {
            return (objects.iter())
                .try_for_each(|it| self.require_enough(self.places.iter().map(|place| put(it, place))).map(drop));
        }
        let put = |index: usize| put(&objects[index / places], &self.places[index % places]);
        let mut outcomes = at_once(objects.len() * places, put).into_iter();
        objects.iter().try_for_each(|_| self.require_enough(outcomes.by_ref().take(places)).map(drop))
    }
}

/// Does `work` for each index below `count`, on several threads. The results are in the order of their indexes.
fn at_once<T: Send>(count: usize, work: impl Fn(usize) -> T + Sync) -> Vec<T> {
    let next = AtomicUsize::new(0);
    let take_turns = || {
        let indexes = std::iter::repeat_with(|| next.fetch_add(1, Relaxed)).take_while(|index| *index < count);
        Vec::from_iter(indexes.map(|index| (index, work(index))))
    };
    let mut results = std::thread::scope(|scope| {
        // If no further thread can be had, this one does more.
        let spawn = |_| std::thread::Builder::new().name("era-request".into()).spawn_scoped(scope, take_turns).ok();
        let (helpers, mut results) = (Vec::from_iter((1..count.min(AT_ONCE_MAX)).map_while(spawn)), take_turns());
        results.extend(helpers.into_iter().flat_map(|helper| helper.join().expect("a request does not panic")));
        results
    });
    results.sort_unstable_by_key(|(index, _)| *index);
    results.into_iter().map(|(_, result)| result).collect()
}
