//! A place, with what its latest requests say of it. That needs no clock: requests are numbered as they begin and end.

use super::Place;
use crate::block::hash;
use crate::{Error, Result};
use bytes::Bytes;
use parking_lot::Mutex;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use twinlaw_history::Hash;

/// Places that answer within this count as equally near.
const NEAR_MS: u128 = 16;
/// No more bad copies of one place are remembered. A read notes another again.
const BAD_MAX: usize = 256;
/// A writer is up to two eras ahead of the attested one, which has yet to be published.
const READ_BACK_MAX: usize = 4;

pub(crate) struct Watched {
    pub place: Arc<dyn Place>,
    /// All places of an archive share it.
    steps: Arc<AtomicU64>,
    record: Mutex<Record>,
    /// The objects that it was found to lack or to have damaged, each with how often that has been looked at since.
    pub bad: Mutex<BTreeMap<Hash, u32>>,
    pub mended: AtomicU64,
}

#[derive(Default)]
struct Record {
    under_way: usize,
    /// The step at which it last answered, or at which it was given work while it had none.
    heard_at: u64,
    has_failed: bool,
    /// The manifests of the latest eras that it gave back whole when this plant signed them, the oldest first.
    read_back: Vec<Hash>,
}

pub(crate) fn name_of(object: Hash) -> String {
    format!("objects/{object:.2}/{object}")
}

impl Watched {
    pub fn all(places: Vec<Arc<dyn Place>>) -> Vec<Arc<Watched>> {
        let steps = Arc::<AtomicU64>::default();
        let watched = |place| {
            let (record, bad, mended) = Default::default();
            Arc::new(Watched { place, steps: steps.clone(), record, bad, mended })
        };
        places.into_iter().map(watched).collect()
    }

    /// The place for which this is least is the best to ask: the nearest that has not just failed. Among those that are
    /// about as near, one that hangs comes last.
    pub fn rank(&self) -> impl Ord + use<> {
        let distance = (self.place.delay().as_millis() / NEAR_MS + 1).ilog2();
        let record = self.record.lock();
        let is_free = record.under_way == 0 && !record.has_failed;
        (record.has_failed, distance, Reverse(if is_free { u64::MAX } else { record.heard_at }))
    }

    pub fn watch<T>(&self, request: impl FnOnce() -> Result<T>) -> Result<T> {
        let mut record = self.record.lock();
        if record.under_way == 0 {
            record.heard_at = self.steps.fetch_add(1, Relaxed);
        }
        record.under_way += 1;
        let answer = parking_lot::MutexGuard::unlocked(&mut record, request);
        record.under_way -= 1;
        (record.heard_at, record.has_failed) = (self.steps.fetch_add(1, Relaxed), answer.is_err());
        answer
    }

    pub fn failed(&self, name: &str) -> impl FnOnce(io::Error) -> Error {
        move |cause| Error::Place { place: self.place.to_string(), name: name.to_owned(), cause }
    }

    pub fn damaged(&self, object: Hash) -> Error {
        Error::Damaged { place: self.place.to_string(), object }
    }

    /// Notes a bad copy, unless the error says only that the place could not be asked.
    pub fn suspect(&self, object: Hash, error: &Error) {
        let mut bad = self.bad.lock();
        if error.is_bad_copy() && bad.len() < BAD_MAX {
            bad.entry(object).or_default();
        }
    }

    /// It has just given back each object of the era with this manifest.
    pub fn note_read_back(&self, manifest: Hash) {
        let read_back = &mut self.record.lock().read_back;
        read_back.retain(|other| *other != manifest);
        read_back.drain(..read_back.len().saturating_sub(READ_BACK_MAX - 1));
        read_back.push(manifest);
    }

    /// Whether that was [noted](Watched::note_read_back). It says so once, so a further try reads the era.
    pub fn take_read_back(&self, manifest: Hash) -> bool {
        self.record.lock().read_back.extract_if(.., |other| *other == manifest).count() > 0
    }

    /// None if nothing has this name.
    pub fn find(&self, name: &str) -> Result<Option<Bytes>> {
        self.watch(|| match self.place.get(name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            found => found.map(Some).map_err(self.failed(name)),
        })
    }

    pub fn get(&self, object: Hash) -> Result<Bytes> {
        self.get_if(object, |bytes| hash(bytes) == object)
    }

    /// Fails unless the place gives these bytes, which are the object's. Comparing is much quicker than hashing.
    fn read_back(&self, object: Hash, bytes: &Bytes) -> Result<()> {
        self.get_if(object, |found| found == bytes).map(drop)
    }

    fn get_if(&self, object: Hash, is_sound: impl FnOnce(&Bytes) -> bool) -> Result<Bytes> {
        self.watch(|| {
            let name = name_of(object);
            let bytes = self.place.get(&name).map_err(self.failed(&name))?;
            if !is_sound(&bytes) {
                return Err(self.damaged(object));
            }
            self.bad.lock().remove(&object);
            Ok(bytes)
        })
    }

    /// Fails unless the place has an object of at least this size, which it does not read.
    pub fn touch(&self, object: Hash, size_bytes: u64) -> Result<()> {
        self.touch_each(&[(object, size_bytes)]).remove(0)
    }

    /// The same for several objects, in one round trip.
    pub fn touch_each(&self, objects: &[(Hash, u64)]) -> Vec<Result<()>> {
        let last_bytes = objects.iter().map(|(object, size)| (name_of(*object), size.saturating_sub(1)..*size));
        let (ranges, mut answers) = (Vec::from_iter(last_bytes), None);
        let touch = |(name, _): &(String, _)| {
            self.watch(|| {
                let last = answers.get_or_insert_with(|| self.place.get_ranges(&ranges).into_iter()).next();
                last.unwrap_or_else(|| Err(io::ErrorKind::UnexpectedEof.into())).map(drop).map_err(self.failed(name))
            })
        };
        ranges.iter().map(touch).collect()
    }

    pub fn settle(&self, name: &str) -> Result<()> {
        self.watch(|| self.place.settle(name).map_err(self.failed(name)))
    }

    /// Returns once the place has given the very bytes back.
    pub fn put(&self, object: Hash, bytes: &Bytes) -> Result<()> {
        let name = name_of(object);
        self.watch(|| self.place.put(&name, bytes.clone()).map_err(self.failed(&name)))?;
        self.read_back(object, bytes)
    }
}
