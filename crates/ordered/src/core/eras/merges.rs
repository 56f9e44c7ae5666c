//! When a plant reads history from the archive because no plant will bring it.
//!
//! It imports such a line one era at a time, as it would files. A line whose signers are all merely away is left to them: that
//! is the other side of a split.

use super::{Eras, STALE_TURNS};
use crate::core::PlantCore;
use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use twinlaw_archive::{Certificate, EraId};
use twinlaw_exchange::{Delay, Imported, Problem, Reply};

/// A plant that lacks the latest era leaps to it after one turn, if it can.
const LATEST_TURNS: u64 = 2;

/// The import of one era.
struct Import {
    tip: EraId,
    era: EraId,
    outcome: Arc<OnceLock<Result<Imported, Problem>>>,
}

#[derive(Default)]
pub(super) struct Merges {
    /// Since when this plant has lacked each tip that no plant will bring.
    lacked_ms: BTreeMap<EraId, u64>,
    importing: Option<Import>,
    /// The last era that was imported.
    imported: Option<EraId>,
    /// The tips whose lines are not admitted, each with when that was found, and why.
    refused: BTreeMap<EraId, (u64, String)>,
    /// Why the last import must be tried again, and from when on.
    deferred: Option<(u64, String)>,
}

impl Merges {
    /// None if importing that era again would be of no use.
    pub fn begin(&mut self, tip: EraId, era: EraId, now_ms: u64) -> Option<Reply<Imported>> {
        if self.imported.take() == Some(era) {
            self.refused.insert(tip, (now_ms, format!("some of era {} is not admitted", era.number)));
            return None;
        }
        let outcome = self.importing.insert(Import { tip, era, outcome: Arc::default() }).outcome.clone();
        Some(Box::new(move |imported| _ = outcome.set(imported)))
    }

    /// Takes the outcome of an import, and says whether one has just ended.
    fn poll(&mut self, now_ms: u64, retry_ms: u64) -> bool {
        let Some(Import { tip, era, outcome }) = self.importing.take_if(|it| it.outcome.get().is_some()) else {
            return false;
        };
        self.deferred = None;
        match outcome.get().expect("it has ended") {
            Ok(_) => self.imported = Some(era),
            Err(Problem::Deferred(it)) if it.delay != Delay::MissingCause => {
                self.deferred = Some((now_ms + retry_ms, it.reason.clone()));
            }
            Err(problem) => {
                _ = self.refused.insert(tip, (now_ms, twinlaw_replica::Error::from(problem.clone()).to_string()))
            }
        }
        true
    }

    /// What this plant would take from no peer either is no history, and nothing waits for it.
    pub fn is_refused(&self, tip: EraId) -> bool {
        self.refused.contains_key(&tip)
    }

    pub fn problem(&self) -> Option<String> {
        let (_, why) = self.refused.values().chain(&self.deferred).next()?;
        Some(format!("the archive has eras that this plant lacks, and cannot merge: {why}"))
    }
}

impl PlantCore {
    /// Whether an era is not to be expected from its signers, since this plant has all that they have, or they no longer count.
    /// For a start, one signer that lacks it is enough.
    fn is_left_to_this_plant(&self, certificate: &Certificate) -> bool {
        let (counted, mut names) =
            (self.exchange.counted_plants(), certificate.attestations.iter().map(|it| it.plant.name()));
        let is_silent = |name| self.exchange.plants().any(|it| !it.responsive && it.enrolment.name() == name);
        let is_level = |name| self.is_level_with(name) && !is_silent(name);
        (!self.replica.is_ready() && (self.config.start_alone || names.clone().any(is_level)))
            || names.all(|name| is_level(name) || !counted.contains(name))
    }

    /// Whether none of its signers is another plant that counts.
    pub(super) fn is_orphan(&self, certificate: &Certificate) -> bool {
        let (counted, me) = (self.exchange.counted_plants(), self.replica.identity().enrolment().name());
        certificate.attestations.iter().map(|it| it.plant.name()).all(|name| name == me || !counted.contains(name))
    }

    /// Counts the archive's latest certificate among the plants' words. A ready plant that lacks that era first gives its
    /// signers a turn in which to fall silent, since it could make no era on top of one from the other side of a split.
    pub(super) fn take_published(&self, eras: &mut Eras) {
        let (tips, words) = (eras.report.places.tips(), &mut eras.turns.words);
        let has_waited = |since_ms: &u64| self.now.steady_ms >= since_ms + self.config.tuning.era_turn_ms;
        let is_heeded = |it: &&Certificate| {
            !self.replica.is_ready()
                || self.is_orphan(it)
                || match eras.report.lacked.contains(&it.era) {
                    true => eras.merges.lacked_ms.get(&it.era).is_some_and(has_waited),
                    false => eras.report.unread.is_none() && self.is_left_to_this_plant(it),
                }
        };
        let latest = tips.values().next_back().copied();
        if latest != words.published.as_ref() && latest.iter().all(is_heeded) {
            words.published = latest.map(|it| words.checked(self.replica.identity().fleet(), it.clone()));
        }
    }

    /// The tip of the line whose next era is to be imported now.
    pub(super) fn line_to_merge(&self, eras: &mut Eras) -> Option<EraId> {
        let (now_ms, tuning, is_ready) = (self.now.steady_ms, self.config.tuning, self.replica.is_ready());
        if eras.merges.poll(now_ms, tuning.era_retry_ms) {
            eras.round_due_ms = 0;
        }
        let (awaited, merges) = (self.awaited_tips(eras), &mut eras.merges);
        merges.refused.retain(|tip, _| awaited.contains(tip));
        merges.deferred.take_if(|_| awaited.is_empty());
        let first_ms = if is_ready { now_ms } else { eras.started_ms };
        let since = |tip: &EraId| (*tip, merges.lacked_ms.get(tip).copied().unwrap_or(first_ms));
        merges.lacked_ms = awaited.iter().map(since).collect();

        let rests = |tip| merges.refused.get(tip).is_some_and(|(ms, _)| now_ms < ms + STALE_TURNS * tuning.era_turn_ms);
        // The greatest comes first, since a leap to it brings most of what the others have.
        let (tip, since_ms) = merges.lacked_ms.iter().rfind(|(tip, _)| !rests(*tip))?;
        let tips = eras.report.places.tips();
        let turns = match tips.keys().next_back() == Some(tip) {
            _ if tips.get(tip).is_none_or(|it| is_ready && self.is_orphan(it)) => 0,
            true => LATEST_TURNS,
            false => is_ready.into(),
        };
        let due_ms = (since_ms + turns * tuning.era_turn_ms).max(merges.deferred.as_ref().map_or(0, |(ms, _)| *ms));
        (now_ms >= due_ms && merges.importing.is_none()).then_some(*tip).filter(|_| self.knows_whom_to_trust(eras))
    }

    /// The archive's tips that this plant lacks, and must not do without.
    pub(super) fn awaited_tips(&self, eras: &Eras) -> Vec<EraId> {
        let lacked = eras.report.places.tips().into_iter().filter(|(tip, _)| eras.report.lacked.contains(tip));
        let awaited = lacked.filter(|(_, it)| !self.exchange.is_established() || self.is_left_to_this_plant(it));
        awaited.map(|(tip, _)| tip).chain(eras.report.searched.lacked()).collect()
    }
}
