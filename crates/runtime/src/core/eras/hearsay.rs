//! What a starting plant with no archive goes by. It cannot ask the places, so it waits while the plants that can are waiting.

use super::words::Word;
use crate::core::Core;
use crate::core::start::listed;
use std::collections::BTreeSet;
use twinlaw_exchange::{PlantStart, Provenance};

/// The plants whose last word was that they await an archive, each with that start. That outlasts their links.
#[derive(Default)]
pub(in crate::core) struct Hearsay(BTreeSet<PlantStart>);

impl Hearsay {
    pub(super) fn hear(&mut self, plant: PlantStart, word: &Word) {
        self.0.retain(|(id, _)| *id != plant.0);
        self.0.extend(word.awaits_archive.then_some(plant));
    }
}

impl Core {
    pub(super) fn reason_to_wait_for_others_archives(&self) -> Option<String> {
        if self.exchange.is_established() || self.config.start_alone {
            return None;
        }
        let is_new = self.replica.provenance() == Provenance::New;
        let mut sure =
            self.exchange.plants().filter(|it| it.ready && !self.hearsay.0.contains(&(it.enrolment.id(), it.start)));
        let is_vouched_for = sure.any(|it| it.caught_up && (is_new || it.standing.is_unbroken));
        // One that has started again with no archive says no word.
        let is_over = |&(id, start): &PlantStart| {
            self.exchange.is_gone(id)
                || self.exchange.plants().any(|it| it.enrolment.id() == id && it.start != start && it.caught_up)
        };
        let waiting = self.hearsay.0.iter().filter(|plant| !is_over(plant));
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
