//! Which of a plant's places answer, and which of those are different ones.

use crate::{Replica, Result};
use std::collections::BTreeSet;
use twinlaw_archive::Archive;
use twinlaw_history::cbor::Codec;
use twinlaw_history::{Domain, Hash};

/// The names of the places at which this plant has found an id.
const KNOWN_NOTE: &str = "archives";
const EMPTIED: &str = "it was an archive, and now has no sound file `id`. Mount it again, or if it has been replaced, fill \
    it with `twinlaw archive mend`";

#[derive(Debug, Clone, PartialEq, Eq, serde::Serialize)]
pub struct PlaceStatus {
    pub place: String,
    pub id: Option<Hash>,
    /// Why it does not count as a copy just now.
    pub problem: Option<String>,
}

/// The places that have no problem, if there are `copies_min` of them.
pub(crate) fn sound(archive: &Archive, places: &[PlaceStatus], copies_min: usize) -> Option<Archive> {
    let indexes = Vec::from_iter((0..places.len()).filter(|index| places[*index].problem.is_none()));
    (indexes.len() >= copies_min).then(|| archive.among(&indexes, copies_min))
}

impl Replica {
    /// Asks each place for its id. One that is new gets an id that follows from `seed`, which must be fresh. A known one
    /// never does, since the empty folder under a share that is not mounted would then pass for a copy.
    pub(super) fn survey_places(&self, archive: &Archive, seed: u64) -> Vec<PlaceStatus> {
        let noted = self.note(KNOWN_NOTE).and_then(|bytes| BTreeSet::<String>::from_cbor(&bytes).ok());
        let (mut known, mut places) = (noted.unwrap_or_default(), Vec::<PlaceStatus>::new());
        for (index, place) in archive.places().map(ToString::to_string).enumerate() {
            let fresh = Hash(Domain::Key.hash(&(self.identity().id(), (seed, index as u64)).to_cbor()));
            let found = archive.place_id(index, self.identity().fleet(), (!known.contains(&place)).then_some(fresh));
            let twin = |id| places.iter().find(|it| it.id == Some(id)).map(|it| &it.place);
            let (id, problem) = match found {
                Err(error) => (None, Some(error.to_string())),
                Ok(None) => (None, Some(EMPTIED.to_owned())),
                Ok(Some(id)) => {
                    (Some(id), twin(id).map(|twin| format!("it has the same id as {twin}, so the two count once")))
                }
            };
            known.extend(id.map(|_| place.clone()));
            places.push(PlaceStatus { place, id, problem });
        }
        // A full disk must not keep a plant from dropping. The next survey tries again.
        let _: Result<()> = self.set_note(KNOWN_NOTE, Some(&known.to_cbor()));
        places
    }
}
