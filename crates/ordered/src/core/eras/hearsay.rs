//! What a plant knows of the archives from the words of other plants.
//!
//! A plant with no archive cannot ask the places, so its start waits while the plants that can are waiting. Any plant remembers
//! for good that its fleet has made an era.

use super::words::Word;
use crate::Plant;
use crate::core::PlantCore;
use crate::core::start::listed;
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_exchange::{Class, PlantStart, Provenance};
use twinlaw_history::WriterId;
use twinlaw_history::cbor::Codec;

/// A set with the plant that first told this one of an era. `cb3e7c20` listed each plant that it had met with an archive, and such a
/// list counts too, since it cannot show that there was no era.
const ARCHIVISTS_NOTE: &str = "archivists";

pub(in crate::core) struct Hearsay {
    /// Each plant's last start that has said a word, and so has an archive, with its [`Word::awaits_archive`]. That outlasts its link.
    speakers: BTreeMap<PlantStart, bool>,
    /// The plants whose wait has ended, each with whether its links have been ended since. That word overtakes the history that the
    /// archive had, and so does not end this plant's wait.
    unfetched: BTreeMap<WriterId, bool>,
    /// See [`ARCHIVISTS_NOTE`].
    archivists: BTreeSet<WriterId>,
    /// From when on the note is to be saved.
    save_ms: Option<u64>,
}

impl Hearsay {
    pub fn new(replica: &Plant) -> Hearsay {
        let noted = replica.note(ARCHIVISTS_NOTE).and_then(|bytes| BTreeSet::from_cbor(&bytes).ok());
        let (speakers, unfetched) = Default::default();
        Hearsay { speakers, unfetched, archivists: noted.unwrap_or_default(), save_ms: None }
    }

    pub(super) fn hear(&mut self, plant: PlantStart, word: &Word) {
        if !word.awaits_archive && self.speakers.iter().any(|((id, _), awaits)| *id == plant.0 && *awaits) {
            self.unfetched.insert(plant.0, false);
        }
        self.speakers.retain(|(id, _), _| *id != plant.0);
        self.speakers.insert(plant, word.awaits_archive);
        if word.attested.is_some() || word.held > 0 {
            self.hear_of_an_era(plant.0);
        }
    }

    pub(super) fn hear_of_an_era(&mut self, from: WriterId) {
        if !self.has_heard_of_an_era() {
            (self.archivists, self.save_ms) = ([from].into(), Some(0));
        }
    }

    pub(super) fn has_heard_of_an_era(&self) -> bool {
        !self.archivists.is_empty()
    }
}

impl PlantCore {
    pub(super) fn save_hearsay(&mut self) {
        if self.hearsay.save_ms.take_if(|save_ms| *save_ms <= self.now.steady_ms).is_some() {
            let bytes = self.hearsay.archivists.to_cbor();
            let save = move |replica: &Plant| replica.set_note(ARCHIVISTS_NOTE, Some(&bytes));
            self.job(Class::Urgent, save, |core, saved| {
                core.hearsay.save_ms = saved.is_err().then_some(core.now.steady_ms + core.config.tuning.era_retry_ms);
            });
        }
    }

    /// The names of the other plants that have an archive, each with whether that plant waits for it.
    pub(super) fn plants_with_archives(&self) -> impl Iterator<Item = (String, bool)> {
        // One that has started again with no archive says no word.
        let is_over = |&(id, start): &PlantStart| {
            self.exchange.is_gone(id)
                || self.exchange.plants().any(|it| it.enrolment.id() == id && it.start != start && it.caught_up)
        };
        let speakers = self.hearsay.speakers.iter().filter(move |(plant, _)| !is_over(plant));
        speakers.map(|((plant, _), awaits)| (self.plant_name(*plant), *awaits))
    }

    fn relies_on_others_archives(&self) -> bool {
        self.eras.is_none() && !self.exchange.is_established() && !self.config.start_alone
    }

    /// Catches up anew with each plant that has ceased to wait for its archives.
    pub(in crate::core) fn fetch_others_archives(&mut self) {
        if !self.relies_on_others_archives() {
            return;
        }
        let exchange = &mut self.exchange;
        self.hearsay.unfetched.retain(|plant, is_heard_again| {
            if !std::mem::replace(is_heard_again, true) {
                exchange.hear_again(*plant);
            }
            !exchange.is_gone(*plant) && !exchange.plants().any(|it| it.enrolment.id() == *plant && it.caught_up)
        });
    }

    pub(super) fn reason_to_wait_for_others_archives(&self) -> Option<String> {
        if !self.relies_on_others_archives() {
            return None;
        }
        let is_new = self.replica.provenance() == Provenance::New;
        let mut sure = self
            .exchange
            .plants()
            .filter(|it| it.ready && self.hearsay.speakers.get(&(it.enrolment.id(), it.start)) != Some(&true));
        let is_vouched_for = sure.any(|it| it.caught_up && (is_new || it.standing.is_unbroken));
        let waiting = self.plants_with_archives().filter_map(|(name, awaits)| awaits.then_some(name));
        let names = BTreeSet::from_iter(waiting.chain(self.hearsay.unfetched.keys().map(|id| self.plant_name(*id))));
        (!names.is_empty() && !is_vouched_for).then(|| {
            format!(
                "waiting for the archives of {}, which may have later history. The status there says what to do. Starting this \
                 plant once with --start-alone ends the wait too, but it may then answer without that history",
                listed(&names)
            )
        })
    }
}
