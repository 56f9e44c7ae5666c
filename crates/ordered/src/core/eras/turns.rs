//! Which era is attested, and when this plant writes or attests one. Nothing here has a clock, a link or an archive.
//!
//! No step needs plants to agree, but two writers waste their cores. So a plant *claims* the writing as it begins, and is then
//! first whatever the loads do. It gives the claim up between two eras if another plant is far less busy, and at once if it fails
//! or another takes over. Each other plant waits its turn for as long as eras or signs of progress keep coming, so it takes over
//! only from one that is dead or stuck. The plants that attested an era attest the next, unless others are far less busy.

use super::rule::{Fleet, Named};
use super::words::{SIGNED_MAX, Word, Words};
use crate::eras::Written;
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_archive::{Attestation, Certificate, EraId, SIGNATURES_MAX};
use twinlaw_exchange::PlantStart;
use twinlaw_history::{FleetId, Hash, WriterId};
use twinlaw_store::LogPosition;

/// A writer is at most this many eras ahead of the attested one.
const WRITTEN_MAX: usize = 2;
/// A writer that is behind counts as so many classes less busy.
const BEHIND_CLASSES: u32 = 2;
/// An era that is still not attested after this many turns is written anew, and a false one is tried again.
pub(super) const STALE_TURNS: u64 = 10;

/// What a ready plant knows at one moment.
pub(super) struct Facts<'a> {
    pub me: Named<'a>,
    pub fleet: Fleet<'a>,
    /// The other plants that are ready, and answer.
    pub in_reach: Vec<(PlantStart, &'a str)>,
    /// Those that answer, and are not ready.
    pub starting: Vec<(PlantStart, &'a str)>,
    pub is_gone: &'a dyn Fn(WriterId) -> bool,
    pub floor: Option<EraId>,
    pub position: LogPosition,
    pub now_ms: u64,
    pub turn_ms: u64,
}

impl Facts<'_> {
    /// Later turns are longer, so that a long merge does not set every plant to work.
    fn has_waited(&self, since_ms: u64, turns: u64) -> bool {
        self.now_ms >= since_ms + turns * turns * self.turn_ms
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Task {
    Write { base: Option<EraId>, left: Option<Hash>, is_due: bool },
    Attest(EraId),
}

/// An era that some plant has signed, and too few.
struct Open {
    since_ms: u64,
    rests_until_ms: u64,
    /// Each plant's, at `since_ms`. A later change must not set further attesters to work.
    loads: BTreeMap<WriterId, u32>,
}

#[derive(Default)]
pub(super) struct Turns {
    pub words: Words,
    open: BTreeMap<EraId, Open>,
    /// The eras that this plant has signed, the latest last.
    signed: Vec<Certificate>,
    /// Those that it has written on top of the attested one, each with what another plant had left for it.
    written: Vec<(Written, Option<Hash>)>,
    /// The attested era, if this plant wrote it or has [measured](Turns::take_era_to_measure) it.
    measured: Option<Written>,
    /// The last era that it began to measure.
    measuring: Option<EraId>,
    /// Since when an era has been due, and no plant was seen to work on one.
    neglected_ms: Option<u64>,
    /// When this plant last began to claim the writing.
    claimed_ms: u64,
    /// The least of the plants whose claims are new since the last count.
    challenger: Option<WriterId>,
    /// It has given way to a challenger since the last attested era. Links that come and go must not undo each try.
    has_yielded: bool,
    /// This plant may have left an era in the archive that lost, with the log up to here. Until an attested era has all of that,
    /// nobody who reads only the archive can tell such an era from the last trace of lost plants.
    pub rival_end: Option<LogPosition>,
}

/// The least goes first. A plant that `has_the_work` keeps it until it is two classes busier than another.
fn rank(load: u32, has_the_work: bool) -> (u32, bool) {
    (load.saturating_sub(has_the_work.into()), !has_the_work)
}

fn signers(certificate: &Certificate) -> Vec<Named<'_>> {
    certificate.attestations.iter().map(|it| (it.plant.id(), it.plant.name())).collect()
}

pub(super) fn number(era: Option<EraId>) -> u32 {
    era.map_or(0, |era| era.number)
}

impl Turns {
    pub fn attested(&self) -> Option<EraId> {
        self.words.own.attested.as_ref().map(|it| it.era)
    }

    /// The era that the next is to follow.
    pub fn base(&self, floor: Option<EraId>) -> Option<EraId> {
        self.attested().max(floor)
    }

    /// All that is known to be signed of an era, by plants that have not left.
    fn certificate(&self, facts: &Facts<'_>, era: EraId) -> Certificate {
        let mut seen = BTreeSet::new();
        let counts = |it: &&Attestation| !(facts.is_gone)(it.plant.id()) && seen.insert(it.plant.id());
        Certificate { era, attestations: self.words.of(era).filter(counts).take(SIGNATURES_MAX).cloned().collect() }
    }

    /// An era's certificate, if that is enough for the fleet as it is now.
    pub fn sufficient(&self, facts: &Facts<'_>, era: EraId) -> Option<Certificate> {
        Some(self.certificate(facts, era)).filter(|it| facts.fleet.are_enough(&signers(it)))
    }

    /// The latest era that a plant which lacks it may go on from.
    pub fn trusted(&self, facts: &Facts<'_>) -> Option<Certificate> {
        let has_no_era = |plant| self.words.others.get(plant).is_some_and(|word| word.held == 0);
        let empty = facts.starting.iter().filter(|(plant, _)| has_no_era(plant)).map(|(_, name)| *name);
        let lacking = Vec::from_iter(empty.chain([facts.me.1]));
        let is_trusted =
            |era: &EraId| facts.fleet.are_enough_without(&lacking, &signers(&self.certificate(facts, *era)));
        let later = self.words.claimed().map(|it| it.era).filter(|era| Some(*era) > self.attested());
        let later = BTreeSet::from_iter(later).into_iter().rfind(is_trusted);
        later.map(|era| self.certificate(facts, era)).or_else(|| self.words.own.attested.clone())
    }

    /// The eras that this plant need not write again in order to trust those after them.
    pub fn known(&self, floor: Option<EraId>) -> Vec<EraId> {
        self.signed.iter().map(|it| it.era).chain(self.attested()).chain(floor).collect()
    }

    /// An era is worth attesting only if it is one of these or follows one. Any other would make a rival of an attested era,
    /// and each plant that has dropped history for that would have to leap.
    pub fn lines(&self, floor: Option<EraId>) -> Option<BTreeSet<EraId>> {
        let base = self.base(floor)?;
        Some(self.words.claimed().map(|it| it.era).filter(|era| *era > base).chain([base]).collect())
    }

    pub fn hear(&mut self, fleet: FleetId, plant: PlantStart, word: Word) {
        let (before, word) = (self.words.hear(fleet, plant, word), &self.words.others[&plant]);
        let claims = |word: &Word| word.is_writer && word.is_able;
        if claims(word) && !before.as_ref().is_some_and(claims) {
            self.challenger = self.challenger.into_iter().chain([plant.0]).min();
        }
        self.neglected_ms.take_if(|_| before.as_ref() == Some(word));
    }

    /// A plant that challenges an old claim has waited its turn. Of two claims that have crossed, the lesser plant's stands.
    fn settle_claims(&mut self, facts: &Facts<'_>) {
        let Some(challenger) = self.challenger.take() else { return };
        let is_old = 2 * (facts.now_ms - self.claimed_ms) >= facts.turn_ms;
        if self.words.own.is_writer && !self.has_yielded && (is_old || challenger < facts.me.0) {
            (self.words.own.is_writer, self.has_yielded, self.neglected_ms) = (false, true, None);
        }
    }

    /// Takes in what has been signed and claimed since the last call.
    pub fn count(&mut self, facts: &Facts<'_>) {
        let is_open = |turns: &Turns, era: EraId| {
            let base = turns.base(facts.floor);
            let is_greater_rival = Some(era) > base && turns.words.claimed().any(|it| it.era == era);
            era.number > number(base) || Some(era) == base || is_greater_rival
        };
        let eras = self.words.certificates().map(|it| it.era).chain(facts.floor);
        let eras = BTreeSet::from_iter(eras.filter(|era| is_open(self, *era)));
        let attested = eras.iter().rev().find_map(|era| self.sufficient(facts, *era));
        let done = attested.as_ref().map(|it| it.era);
        if let Some(era) = done.filter(|_| done != self.attested()) {
            let own = self.written.iter().position(|(it, _)| it.era == era);
            self.measured = own.map(|index| self.written[index].0);
            match own {
                Some(index) => drop(self.written.drain(..=index)),
                None => self.rival_end = self.written.drain(..).map(|(it, _)| it.end).max().max(self.rival_end),
            }
            self.words.own.is_writer &= own.is_some() || done == facts.floor;
            (self.neglected_ms, self.has_yielded) = (None, false);
        }
        self.settle_claims(facts);
        self.words.own.attested = attested.or(self.words.own.attested.take());
        let eras = Vec::from_iter(eras.into_iter().filter(|era| is_open(self, *era) && Some(*era) != done));
        self.open.retain(|era, _| eras.contains(era));
        for era in eras {
            if !self.open.contains_key(&era) {
                let loads = self.able(facts).iter().map(|((plant, _), word)| (*plant, word.load)).collect();
                self.open.insert(era, Open { since_ms: facts.now_ms, rests_until_ms: 0, loads });
                self.neglected_ms = None;
            }
        }
        let since_ms = self.written.first().and_then(|(it, _)| self.open.get(&it.era)).map(|it| it.since_ms);
        if since_ms.is_some_and(|ms| facts.now_ms >= ms + STALE_TURNS * facts.turn_ms) && self.can_attest(facts) {
            let stale = std::mem::take(&mut self.written);
            self.open.retain(|era, _| stale.iter().all(|(it, _)| it.era != *era));
            self.rival_end = Some(facts.position);
        }
        let base = number(self.attested());
        self.words.own.signed = self.signed.iter().filter(|it| it.era.number >= base).cloned().collect();
    }

    /// The plants that could work on an era, each with its word.
    fn able<'a>(&'a self, facts: &Facts<'a>) -> Vec<(Named<'a>, &'a Word)> {
        let others =
            facts.in_reach.iter().filter_map(|(plant, name)| Some(((plant.0, *name), self.words.others.get(plant)?)));
        others.chain([(facts.me, &self.words.own)]).filter(|(_, word)| word.is_able).collect()
    }

    pub fn can_attest(&self, facts: &Facts<'_>) -> bool {
        facts.fleet.are_enough(&Vec::from_iter(self.able(facts).into_iter().map(|(plant, _)| plant)))
    }

    /// The last era that can no longer lose to a rival, unless that was made out of reach. A plant that dropped history for
    /// a later one might have to leap.
    pub fn unrivalled(&self, facts: &Facts<'_>) -> u32 {
        let base = self.base(facts.floor);
        let agrees = |(_, word): &(_, &Word)| word.attested.as_ref().map(|it| it.era) == base;
        number(base).saturating_sub(if self.able(facts).iter().all(agrees) { 0 } else { WRITTEN_MAX as u32 })
    }

    /// The plants that count, and could not work on an era.
    pub fn unable(&self, facts: &Facts<'_>) -> Vec<String> {
        let able = self.able(facts);
        let is_unable = |name: &&&str| able.iter().all(|((_, other), _)| other != *name);
        facts.fleet.counted.iter().filter(is_unable).map(|name| (*name).to_owned()).collect()
    }

    /// Whether a task that has begun is still of use.
    pub fn needs(&self, task: Task, floor: Option<EraId>) -> bool {
        match task {
            Task::Attest(era) => self.open.contains_key(&era),
            Task::Write { base, .. } => {
                self.words.own.is_writer && base == self.written.last().map(|(it, _)| it.era).or(self.base(floor))
            }
        }
    }

    /// The position before which the base has the log's sealed packs, if the base is held. `reported` is what the last round
    /// found for the era that was the base then. A round takes many round trips. So once `era_bytes` of the log follow a writer's
    /// own era, the writer goes on without one.
    pub fn covered(
        &self,
        facts: &Facts<'_>,
        reported: (Option<EraId>, LogPosition),
        era_bytes: u64,
    ) -> Option<LogPosition> {
        let end = self.written.last().map(|(it, _)| *it).or(self.measured).map(|it| it.end);
        let is_due = end.is_some_and(|end| facts.position.0 >= end.0 + era_bytes);
        let own = self.measured.filter(|_| is_due).map(|it| (Some(it.era), it.end));
        [reported].into_iter().chain(own).find(|(era, _)| *era == self.base(facts.floor)).map(|(_, position)| position)
    }

    /// The attested era, if this plant is the next to write and has yet to find out how far that era has its log. A round finds that
    /// out too, but may take longer than an era does. `reported` is as for [`Turns::covered`].
    pub fn take_era_to_measure(&mut self, facts: &Facts<'_>, reported: (Option<EraId>, LogPosition)) -> Option<EraId> {
        let is_unknown = |era: &EraId| self.measured.is_none() && ![reported.0, self.measuring].contains(&Some(*era));
        let era = self.attested().filter(|era| is_unknown(era) && self.base(facts.floor) == Some(*era))?;
        let is_next = self.words.own.is_able && self.is_due(facts, reported.1) && self.turns_to_write(facts) == 0;
        is_next.then(|| *self.measuring.insert(era))
    }

    pub fn on_measured(&mut self, measured: Written) {
        if self.attested() == Some(measured.era) {
            self.measured = Some(measured);
        }
    }

    /// Whether an era's worth of the log follows this position.
    fn is_due(&self, facts: &Facts<'_>, covered: LogPosition) -> bool {
        let era_bytes = self.able(facts).iter().map(|(_, word)| word.era_bytes).min();
        era_bytes.is_some_and(|era_bytes| facts.position.0.saturating_sub(covered.0) >= era_bytes.max(1))
    }

    /// See [`Turns::covered`].
    pub fn next(&mut self, facts: &Facts<'_>, covered: Option<LogPosition>) -> Option<Task> {
        let to_write = covered.filter(|_| self.can_attest(facts)).and_then(|covered| self.to_write(facts, covered));
        self.neglected_ms = to_write.map(|_| self.neglected_ms.unwrap_or(facts.now_ms));
        self.words.own.is_writer = self.words.own.is_writer && !self.can_be_relieved(facts);
        let has_waited = |since_ms| facts.has_waited(since_ms, self.turns_to_write(facts));
        let to_write = to_write.filter(|_| self.neglected_ms.is_some_and(has_waited));
        let task = self.to_attest(facts).map(Task::Attest).or(to_write);
        if matches!(task, Some(Task::Write { .. })) && !self.words.own.is_writer {
            (self.words.own.is_writer, self.claimed_ms) = (true, facts.now_ms);
        }
        task
    }

    /// Whether a plant that keeps up with eras is far less busy than this writer. The next writer begins only once this one's eras
    /// are attested, so it must gain more if another is due already.
    fn can_be_relieved(&self, facts: &Facts<'_>) -> bool {
        let keeps_up = |word: &Word| word.held.saturating_add(WRITTEN_MAX as u32) >= number(self.base(facts.floor));
        let is_behind = self.written.last().is_some_and(|(last, _)| self.is_due(facts, last.end));
        let own = self.words.own.load.saturating_sub(if is_behind { BEHIND_CLASSES } else { 0 });
        self.able(facts).iter().any(|(_, it)| keeps_up(it) && rank(it.load, false) < rank(own, true))
    }

    fn to_attest(&self, facts: &Facts<'_>) -> Option<EraId> {
        let last = Vec::from_iter(self.words.own.attested.iter().flat_map(signers));
        let is_due = |(era, open): &(&EraId, &Open)| {
            let (certificate, mut able) = (self.certificate(facts, **era), self.able(facts));
            let load = |plant: &Named<'_>, word: &Word| open.loads.get(&plant.0).copied().unwrap_or(word.load);
            able.sort_by_key(|(plant, word)| (rank(load(plant, word), last.contains(plant)), *plant));
            let (signers, able) = (signers(&certificate), Vec::from_iter(able.into_iter().map(|(plant, _)| plant)));
            facts.now_ms >= open.rests_until_ms
                && !self.words.of(**era).any(|it| it.plant.id() == facts.me.0)
                // Plants that lack the base cannot become able until some that have it have signed it.
                && (Some(**era) == self.base(facts.floor) || facts.fleet.are_enough(&[&signers[..], &able].concat()))
                && facts.has_waited(open.since_ms, facts.fleet.turns_to_attest(facts.me.0, &signers, &able))
        };
        self.open.iter().rev().find(is_due).map(|(era, _)| *era)
    }

    fn to_write(&self, facts: &Facts<'_>, covered: LogPosition) -> Option<Task> {
        let (able, last) = (self.able(facts), self.written.last().map(|(it, _)| *it));
        let is_due = self.is_due(facts, last.map_or(covered, |it| it.end));
        let is_new = |left: &Hash| self.written.iter().all(|(_, taken)| *taken != Some(*left));
        // They take turns, so that one which cannot be used keeps no other waiting.
        let left = Vec::from_iter(able.iter().filter_map(|(_, word)| word.left).filter(is_new));
        let left = left.get((facts.now_ms / facts.turn_ms) as usize % left.len().max(1)).copied();
        let base = last.map(|it| it.era).or(self.base(facts.floor));
        ((is_due || left.is_some()) && self.written.len() < WRITTEN_MAX).then_some(Task::Write { base, left, is_due })
    }

    fn turns_to_write(&self, facts: &Facts<'_>) -> u64 {
        let place = |((id, _), word): &(Named<'_>, &Word)| (!word.is_writer, word.load, *id);
        let ahead = self.able(facts).iter().filter(|it| place(it) < place(&(facts.me, &self.words.own))).count();
        let is_anothers =
            |era: &EraId| era.number as usize > number(self.base(facts.floor)) as usize + self.written.len();
        (ahead as u64).max(self.open.keys().any(is_anothers).into())
    }

    pub fn on_signed(&mut self, era: EraId, attestation: Attestation) {
        self.signed.retain(|it| it.era != era);
        self.signed.drain(..self.signed.len().saturating_sub(SIGNED_MAX - 1));
        self.signed.push(Certificate { era, attestations: vec![attestation] });
        self.words.own.signed.clone_from(&self.signed);
    }

    /// No place has the attested era any more, so its history is written again from the log.
    pub fn on_lost(&mut self, era: EraId) {
        let mut words = std::mem::take(&mut self.words);
        words.lost.insert(era);
        (words.own.attested, words.own.signed) = Default::default();
        *self = Turns { words, claimed_ms: self.claimed_ms, ..Turns::default() };
    }

    pub fn on_written(&mut self, written: Written, left: Option<Hash>) {
        self.written.push((written, left));
    }

    /// Writing has failed or was called off, perhaps after a place had got the manifest. The log now ends at `end`.
    pub fn on_unfinished(&mut self, end: LogPosition) {
        (self.words.own.is_writer, self.rival_end) = (false, Some(end));
    }

    /// The task came to nothing. If it was to write, the other plants get their turns again first.
    pub fn on_failed(&mut self, task: Task, until_ms: u64) {
        match task {
            Task::Attest(era) => _ = self.open.entry(era).and_modify(|open| open.rests_until_ms = until_ms),
            Task::Write { .. } => self.neglected_ms = None,
        }
    }
}

#[cfg(test)]
mod tests;
