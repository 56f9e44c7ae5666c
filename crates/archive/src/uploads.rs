//! Putting objects into places. A place may be far away, so an era's objects go to all places while the next ones are being made.

use crate::block::hash;
use crate::overlap::Begun;
use crate::place::name_of;
use crate::{Archive, Error, Manifest, Result};
use bytes::Bytes;
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use twinlaw_history::Hash;

/// The objects that are under way stay in memory, and so do their copies as those are read back.
const UNDER_WAY_BYTES_MAX: usize = 16 << 20;
/// Each has a thread for each place.
const UNDER_WAY_MAX: usize = 16;

/// Objects, with their sizes in bytes.
pub(crate) type Objects = BTreeMap<Hash, u64>;

/// The indexes of the places that have not given an object back, although enough others have.
type Lacking = Vec<usize>;

/// The objects of one era.
#[derive(Default)]
pub(crate) struct Uploads {
    all: Objects,
    /// The oldest first, each with its size in bytes.
    under_way: VecDeque<(usize, Begun<Result<Lacking>>)>,
    under_way_bytes: usize,
    lacking: BTreeSet<usize>,
    /// If it is set, no other object is written.
    expected: Option<Objects>,
}

impl Uploads {
    /// Waits for the oldest objects, until no more than so many are under way.
    fn wait_until(&mut self, count: usize, size_bytes: usize) -> Result<()> {
        while (self.under_way.len() > count || self.under_way_bytes > size_bytes)
            && let Some((own_bytes, upload)) = self.under_way.pop_front()
        {
            self.under_way_bytes -= own_bytes;
            self.lacking.extend(upload.wait()?);
        }
        Ok(())
    }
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
        uploads.wait_until(0, 0).map(|()| uploads.all.clone())
    }

    /// Puts the manifest of all that has been [written](Archive::written), and waits for that too.
    pub(crate) fn end_era(&self, manifest: &Manifest) -> Result<()> {
        self.put(manifest.bytes().clone()).and_then(|_| self.written())?;
        let uploads = self.uploads.as_ref().expect("it notes them").lock();
        let whole = self.places.iter().enumerate().filter(|(index, _)| !uploads.lacking.contains(index));
        whole.for_each(|(_, place)| place.note_read_back(manifest.id()));
        self.remember(manifest);
        Ok(())
    }

    /// Unless it is [noting](Archive::noting), this returns once enough places have the very bytes durably, and have given them
    /// back. So writing an object again mends it.
    pub(crate) fn put(&self, bytes: Bytes) -> Result<Hash> {
        self.require_wanted()?;
        let (object, size_bytes) = (hash(&bytes), bytes.len());
        let Some(mut uploads) = self.uploads.as_ref().map(|uploads| uploads.lock()) else {
            return self.put_everywhere(object, &bytes).map(|_| object);
        };
        if uploads.expected.as_ref().is_some_and(|expected| !expected.contains_key(&object)) {
            return Err(Error::Differs);
        }
        if uploads.all.insert(object, size_bytes as u64).is_none() {
            let count_max = if self.takes_calls_at_once() { UNDER_WAY_MAX - 1 } else { usize::MAX };
            uploads.wait_until(count_max, UNDER_WAY_BYTES_MAX.saturating_sub(size_bytes))?;
            let mut archive = self.clone();
            archive.uploads = None;
            uploads.under_way.push_back((size_bytes, self.begin(move || archive.put_everywhere(object, &bytes))));
            uploads.under_way_bytes += size_bytes;
        }
        Ok(object)
    }

    fn put_everywhere(&self, object: Hash, bytes: &Bytes) -> Result<Lacking> {
        let outcomes = self.at_once(self.places.len(), |index| {
            self.require_wanted()?;
            let place = &self.places[index];
            let name = name_of(object);
            match place.find(&name).is_ok_and(|found| found.as_ref() == Some(bytes)) && place.settle(&name).is_ok() {
                true => {
                    place.bad.lock().remove(&object);
                    Ok(())
                }
                false => place.put(object, bytes),
            }
        });
        let lacking = (0..outcomes.len()).filter(|index| outcomes[*index].is_err()).collect();
        self.require_enough(outcomes.into_iter()).map(|_| lacking)
    }
}
