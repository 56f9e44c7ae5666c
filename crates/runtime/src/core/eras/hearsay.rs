//! What a plant with no archive goes by. It cannot ask the places, so its start waits while the plants that can are waiting, and a
//! revocation needs the word of one of those.

use super::words::Word;
use crate::Replica;
use crate::core::Core;
use crate::core::start::listed;
use crate::eras::ARCHIVISTS_NOTE;
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_exchange::{Class, PlantStart, Provenance};
use twinlaw_history::WriterId;
use twinlaw_history::cbor::Codec;

#[derive(Default)]
pub(in crate::core) struct Hearsay {
    /// The plants whose last word was that they await an archive, each with that start. That outlasts their links.
    awaiting: BTreeSet<PlantStart>,
    /// Each plant's last start that has said a word, and its [`Word::lacks_nothing`].
    speakers: BTreeMap<WriterId, (PlantStart, bool)>,
    /// See [`ARCHIVISTS_NOTE`].
    archivists: BTreeSet<WriterId>,
    /// The plants that were ready at the last review, and had said no word.
    silent: BTreeSet<PlantStart>,
    review_ms: u64,
    is_due_to_be_saved: bool,
    is_saving: bool,
}

impl Hearsay {
    pub fn new(replica: &Replica) -> Hearsay {
        let noted = replica.note(ARCHIVISTS_NOTE).filter(|_| replica.archive().is_none());
        let archivists = noted.and_then(|bytes| BTreeSet::from_cbor(&bytes).ok()).unwrap_or_default();
        Hearsay { archivists, ..Hearsay::default() }
    }

    pub(super) fn hear(&mut self, plant: PlantStart, word: &Word) {
        self.awaiting.retain(|(id, _)| *id != plant.0);
        self.awaiting.extend(word.awaits_archive.then_some(plant));
        self.speakers.insert(plant.0, (plant, word.lacks_nothing));
        self.is_due_to_be_saved |= self.archivists.insert(plant.0);
    }

    /// None if that start has said no word.
    fn lacks_nothing(&self, plant: PlantStart) -> Option<bool> {
        self.speakers.get(&plant.0).filter(|(start, _)| *start == plant).map(|(_, lacks_nothing)| *lacks_nothing)
    }
}

impl Core {
    fn ready_plants(&self) -> impl Iterator<Item = PlantStart> {
        self.exchange.plants().filter(|it| it.responsive && it.ready).map(|it| (it.enrolment.id(), it.start))
    }

    fn has_word_for_archives(&self) -> bool {
        self.ready_plants().any(|plant| self.hearsay.lacks_nothing(plant) == Some(true))
    }

    /// Why the archives of other plants may have history that no plant has.
    pub(in crate::core) fn unasked_archives(&self) -> Option<String> {
        (!self.hearsay.archivists.is_empty() && !self.has_word_for_archives()).then(|| {
            format!(
                "this plant has no --archive, and no plant in its reach has caught up with the archives of {}. Start it with those",
                listed(&BTreeSet::from_iter(self.hearsay.archivists.iter().map(|plant| self.plant_name(*plant))))
            )
        })
    }

    /// Forgets the plants that have given up their archives, and those that have left if another answers for the archives.
    pub(super) fn review_hearsay(&mut self) {
        if !self.hearsay.archivists.is_empty() && self.now.steady_ms >= self.hearsay.review_ms {
            let silent =
                BTreeSet::from_iter(self.ready_plants().filter(|it| self.hearsay.lacks_nothing(*it).is_none()));
            // A word may come a little after the link has opened.
            let quitters = BTreeSet::from_iter(silent.intersection(&self.hearsay.silent).map(|(plant, _)| *plant));
            let (has_word, hearsay) = (self.has_word_for_archives(), &mut self.hearsay);
            hearsay.archivists.retain(|it| !(quitters.contains(it) || (has_word && self.exchange.is_gone(*it))));
            (hearsay.silent, hearsay.review_ms) = (silent, self.now.steady_ms + self.config.tuning.era_retry_ms);
            hearsay.is_due_to_be_saved |=
                self.replica.note(ARCHIVISTS_NOTE).is_none_or(|noted| noted != hearsay.archivists.to_cbor());
        }
        if !self.hearsay.is_saving && std::mem::take(&mut self.hearsay.is_due_to_be_saved) {
            let bytes = self.hearsay.archivists.to_cbor();
            self.hearsay.is_saving = true;
            // If this fails, the next review tries again.
            let save = move |replica: &Replica| drop(replica.set_note(ARCHIVISTS_NOTE, Some(&bytes)));
            self.job(Class::Urgent, save, |core, ()| core.hearsay.is_saving = false);
        }
    }

    pub(super) fn reason_to_wait_for_others_archives(&self) -> Option<String> {
        if self.exchange.is_established() || self.config.start_alone {
            return None;
        }
        let is_new = self.replica.provenance() == Provenance::New;
        let mut sure = self
            .exchange
            .plants()
            .filter(|it| it.ready && !self.hearsay.awaiting.contains(&(it.enrolment.id(), it.start)));
        let is_vouched_for = sure.any(|it| it.caught_up && (is_new || it.standing.is_unbroken));
        // One that has started again with no archive says no word.
        let is_over = |&(id, start): &PlantStart| {
            self.exchange.is_gone(id)
                || self.exchange.plants().any(|it| it.enrolment.id() == id && it.start != start && it.caught_up)
        };
        let waiting = self.hearsay.awaiting.iter().filter(|plant| !is_over(plant));
        let names = BTreeSet::from_iter(waiting.map(|(plant, _)| self.plant_name(*plant)));
        (!names.is_empty() && !is_vouched_for).then(|| {
            format!(
                "waiting for the archives of {}, which may have later history. The status there says what to do. Starting this \
                 plant once with --start-alone ends the wait too, but it may then answer without that history",
                listed(&names)
            )
        })
    }
}
