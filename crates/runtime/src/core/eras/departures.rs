//! Whether an archive that is away may have an era that no plant has any more. A revocation would distrust that work for good.
//!
//! An era's signers hold it until they leave the fleet or lose their disks. So each archive must have answered since that last happened.
//! A snapshot that is put back looks like any restart, so the same goes once enough plants to sign an era have restarted.

use super::Eras;
use crate::core::Core;
use std::collections::BTreeSet;
use twinlaw_history::cbor::Codec;
use twinlaw_history::{Domain, Hash};

/// How long a census waits for the archives.
const LOOK_MS_MAX: u64 = 10_000;

impl Core {
    /// It changes when a plant enters or leaves the fleet, or turns up with a disk on which it has not heard each archive.
    pub(super) fn holders_of_eras(&self, eras: &Eras) -> Hash {
        let members = Vec::from_iter(self.exchange.other_plants().keys().copied());
        let fresh = eras.turns.words.others.iter().filter(|(_, word)| !word.has_heard_archives);
        Hash(Domain::Key.hash(&(members, Vec::from_iter(fresh.map(|(plant, _)| *plant))).to_cbor()))
    }

    /// Whether the plants that have not run on since they heard each archive could have signed an era by themselves. A fleet's only
    /// plant trusts its disk, or any restart would keep it from revoking.
    fn may_all_signers_be_put_back(&self, eras: &Eras) -> bool {
        self.with_era_facts(|facts| {
            let has_run_on = |plant| eras.turns.words.others.get(plant).is_some_and(|word| word.has_heard_since_start);
            let others = facts.in_reach.iter().filter(|(plant, _)| has_run_on(plant)).map(|(_, name)| *name);
            let sure = BTreeSet::from_iter(others.chain(eras.report.has_heard_since_start.then_some(facts.me.1)));
            facts.fleet.counted.len() > 1 && facts.fleet.may_be_enough(facts.fleet.counted.difference(&sure).count())
        })
    }

    pub(super) fn unheard_since_departure(&self, eras: &Eras) -> Option<String> {
        let unheard = eras.report.unheard();
        let event = if eras.report.heard_with != Some(self.holders_of_eras(eras)) {
            "a plant last joined, left or lost its disk"
        } else if (eras.asked.is_none() || unheard.is_some()) && self.may_all_signers_be_put_back(eras) {
            "enough plants to make an era have stopped, and a snapshot may have put those back"
        } else {
            return None;
        };
        let remedy = "If that archive is lost for good, start this plant without its --archive";
        let why = unheard.map_or(String::new(), |place| format!(". {place}. {remedy}"));
        Some(format!("not every archive has answered since {event}{why}"))
    }

    pub(in crate::core) fn begin_census_of_archives(&mut self) {
        if self.eras.as_ref().is_some_and(|eras| self.unheard_since_departure(eras).is_some()) {
            self.stirred_eras().look_again();
        }
    }

    /// Whether a census that began then is to wait for a round.
    pub(in crate::core) fn census_awaits_archives(&self, began_ms: u64) -> bool {
        self.eras.as_ref().is_some_and(|eras| {
            let has_asked =
                eras.asked.is_some_and(|(holders, ms)| ms >= began_ms && holders == self.holders_of_eras(eras));
            !has_asked && self.now.steady_ms < began_ms + LOOK_MS_MAX && self.unheard_since_departure(eras).is_some()
        })
    }
}
