//! Finding bad copies while plants run, and mending them from another place.
//!
//! A read notes each copy that it finds missing or damaged. So does a spot check, which reaches what nobody reads.

use crate::{Archive, Manifest};
use std::sync::atomic::Ordering::Relaxed;
use twinlaw_history::Hash;

/// Of one place, in one call.
const MENDED_AT_ONCE: usize = 4;
/// The waits between tries at one copy double up to this many calls.
const CALLS_APART_MAX: u32 = 256;

impl Archive {
    /// Reads one of an era's objects from each place.
    pub fn spot_check(&self, manifest: &Manifest, choice: u64) {
        let objects = Vec::from_iter(manifest.objects());
        let (object, _) = objects[(choice % objects.len() as u64) as usize];
        self.at_once(self.places.len(), |index| {
            let place = &self.places[index];
            place.get(object).err().inspect(|error| place.suspect(object, error));
        });
    }

    /// Mends a few of the bad copies that have been noted, and gives each that it did with its place.
    pub fn mend_noted(&self) -> Vec<(String, Hash)> {
        let mut mended = Vec::new();
        for place in &self.places {
            let is_due = |(object, calls): (&Hash, &mut u32)| {
                *calls = calls.wrapping_add(1);
                (calls.is_power_of_two() || calls.is_multiple_of(CALLS_APART_MAX)).then_some(*object)
            };
            let due = Vec::from_iter(place.bad.lock().iter_mut().filter_map(is_due).take(MENDED_AT_ONCE));
            for object in due.into_iter().filter(|object| place.get(*object).is_err()) {
                if self.get(object).and_then(|bytes| place.put(object, &bytes)).is_ok() {
                    place.mended.fetch_add(1, Relaxed);
                    mended.push((place.place.to_string(), object));
                }
            }
        }
        mended
    }

    /// How many copies are known to be bad.
    pub fn bad_copies(&self) -> u64 {
        self.places.iter().map(|place| place.bad.lock().len() as u64).sum()
    }

    /// How many others were, and have been [mended](Archive::mend_noted).
    pub fn mended_copies(&self) -> u64 {
        self.places.iter().map(|place| place.mended.load(Relaxed)).sum()
    }
}
