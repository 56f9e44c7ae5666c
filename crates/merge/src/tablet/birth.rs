//! The [`Birth`] of a tablet's folder, by which the laws tell a keyed call from its repeat.

use crate::Tablet;
use twinlaw_history::cbor::Codec;
use twinlaw_history::entry::Time;
use twinlaw_laws::{Birth, Stated};

/// The latest birth, with the generation that it is for.
const NOTE: &str = "birth";

impl Tablet {
    /// Callers hold the journal's lock. A folder whose generation has risen is born at its first call.
    pub(super) fn birth(&self, now: Time) -> Birth {
        let noted = self.note(NOTE).and_then(|note| <(u64, u64)>::from_cbor(&note).ok());
        let ((of_generation, earlier), generation) = (noted.unwrap_or_default(), u64::from(self.generation()));
        if of_generation == generation {
            return Stated(earlier);
        }
        let birth = Stated(earlier).next(now.unix_ms().max(0) as u64);
        if let Err(error) = self.set_note(NOTE, Some(&(generation, birth.0).to_cbor())) {
            tracing::warn!(%error, "cannot note the folder's birth, so the next call will have a later one");
        }
        birth
    }
}
