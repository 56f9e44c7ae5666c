//! When a plant that has an archive writes, attests, drops and leaps. `crate::eras` does the work, in jobs.
//!
//! | module | job |
//! | --- | --- |
//! | `words` | what plants say to each other |
//! | `rule` | whose word is enough |
//! | `turns` | which era is attested, and who makes the next |
//! | `load` | how busy this plant is |
//! | `progress` | when it shows that it is slow, and not stuck |
//! | `drops` | the steps of a drop, and who reads an era back |
//! | `leaps` | whose turn it is to leap |
//! | `merges` | when this plant reads history from the archive that no plant will bring |
//! | `start` | what a start waits for |
//! | `losses` | when this plant searches for the eras of plants that are lost |
//! | `revoking` | what a revocation needs |
//! | `hearsay` | what other plants have said of their archives |
//! | `status` | what an operator is shown |
//! | this one | gathers the facts for those, and runs the jobs |

mod drops;
mod hearsay;
mod leaps;
mod load;
mod losses;
mod merges;
mod progress;
mod revoking;
mod rule;
mod start;
mod status;
mod turns;
mod words;

pub(super) use hearsay::Hearsay;
pub use status::ArchiveStatus;

use super::PlantCore;
use crate::eras::{Attested, DOUBT_NOTE, Dropping, Errand, LeapRule, PlannedDrop, Report, Searched, Tender, Writing};
use crate::{Archiving, Plant};
use rule::Fleet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use turns::{Facts, STALE_TURNS, Task, Turns, number};
use twinlaw_archive::{Archive, Attestation, Certificate, EraId, Search};
use twinlaw_exchange::{Class, PlantStart};
use twinlaw_history::cbor::Codec;
use twinlaw_replica::Result;
use twinlaw_store::LogPosition;
use words::Word;

/// A starting plant fetches up to this many of the largest eras from its peers, which takes seconds.
const FETCHED_ERAS_MAX: u64 = 2;
/// One era is attested while one is written and one gathers. With more log in none, eras are falling behind, and rank with ticks.
const PIPELINE_ERAS: u64 = 3;

/// Calls a job's work on the archive off when it is dropped.
#[derive(Default)]
struct Leash(Arc<AtomicBool>);

impl Drop for Leash {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

pub(super) struct Eras {
    archive: Archive,
    turns: Turns,
    drops: drops::Drops,
    leaps: leaps::Leaps,
    load: load::Load,
    merges: merges::Merges,
    progress: progress::Progress,
    searches: losses::Searches,
    /// What the other plants have been told.
    said: Option<Word>,
    due_ms: u64,
    making: Option<(Task, Leash)>,
    making_since_ms: u64,
    writes_from_ms: u64,
    /// Why the last era was not made, and until when that is worth saying if there is no further try.
    problem: Option<String>,
    problem_until_ms: u64,
    /// None while a job has it.
    tender: Option<Tender>,
    leash: Leash,
    /// What the last round went by, with the log's end and the time when it began.
    round: Option<(Errand, u64, u64)>,
    round_due_ms: u64,
    report: Report,
    /// When the last finished round began.
    asked_ms: Option<u64>,
    /// When the latest census began, and the same for the latest that has ended.
    begun_census_ms: u64,
    ended_census_ms: u64,
    /// See [`DOUBT_NOTE`]. The jobs that save the note share it.
    is_rebuilt_in_doubt: Arc<AtomicBool>,
    /// The last of the rounds' problems that was logged.
    logged: Option<String>,
    started_ms: u64,
    /// The store had no history at this start.
    was_empty: bool,
    /// Since when no other plant has had this era to give.
    unsupplied: Option<(EraId, u64)>,
}

impl Eras {
    /// None for a node with no archive.
    pub fn new(replica: &Plant, config: Archiving, seed: u64, now_ms: u64) -> Option<Box<Eras>> {
        let archive = replica.archive()?.clone();
        let tender = Tender::new(replica, config, seed);
        let eras = Box::new(Eras {
            archive,
            turns: Turns::default(),
            drops: Default::default(),
            leaps: Default::default(),
            load: Default::default(),
            merges: Default::default(),
            progress: Default::default(),
            searches: losses::Searches::new(replica),
            said: None,
            due_ms: now_ms,
            making: None,
            making_since_ms: now_ms,
            writes_from_ms: now_ms,
            problem: None,
            problem_until_ms: 0,
            report: tender.report.clone(),
            tender: Some(tender),
            leash: Leash::default(),
            round: None,
            round_due_ms: now_ms,
            asked_ms: None,
            begun_census_ms: 0,
            ended_census_ms: 0,
            is_rebuilt_in_doubt: Arc::new(replica.note(DOUBT_NOTE).is_some().into()),
            logged: None,
            started_ms: now_ms,
            was_empty: !replica.store().snapshot().has_history(),
            unsupplied: None,
        });
        replica.set_doubt(eras.doubt());
        Some(eras)
    }

    pub fn on_order(&mut self) {
        self.load.orders += 1;
    }

    /// A start has caught up with one more plant, or has ended.
    pub fn look_again(&mut self) {
        (self.due_ms, self.round_due_ms) = (0, 0);
    }

    /// Whether a round that may end in a leap is under way.
    fn may_be_leaping(&self) -> bool {
        let leap = self.round.as_ref().filter(|_| self.tender.is_none()).and_then(|(errand, ..)| errand.leap.as_ref());
        self.report.must_leap && leap.is_some_and(|(_, rule)| rule.has_turn)
    }

    pub fn wake_ms(&self) -> u64 {
        self.due_ms
    }
}

impl PlantCore {
    /// For a job's result, which may make the next step due.
    fn stirred_eras(&mut self) -> &mut Eras {
        let eras = self.eras.as_mut().expect("only a plant with an archive has such jobs");
        eras.due_ms = 0;
        eras
    }

    pub(super) fn on_word_of_eras(&mut self, plant: PlantStart, word: &[u8]) {
        let fleet = self.replica.identity().fleet();
        // A plant that cannot be understood takes no part in eras, and the status names it.
        let Ok(word) = Word::from_cbor(word) else { return };
        self.hearsay.hear(plant, &word);
        if self.eras.is_some() {
            self.stirred_eras().turns.hear(fleet, plant, word);
        }
    }

    fn with_era_facts<T>(&self, judge: impl FnOnce(&Facts<'_>) -> T) -> T {
        let (me, snapshot) = (self.replica.identity().enrolment(), self.replica.store().snapshot());
        let counted = self.exchange.counted_plants();
        let answering = |is_ready| {
            let plants = self.exchange.plants().filter(|it| it.responsive && it.ready == is_ready);
            plants.map(|it| ((it.enrolment.id(), it.start), it.enrolment.name())).collect()
        };
        judge(&Facts {
            me: (me.id(), me.name()),
            fleet: Fleet {
                counted: counted.iter().map(String::as_str).chain([me.name()]).collect(),
                has_several_sites: self.has_several_sites(),
                are_apart: &|a, b| self.are_at_different_sites(a, b),
            },
            in_reach: answering(true),
            starting: answering(false),
            is_gone: &|plant| self.exchange.is_gone(plant) || snapshot.is_revoked(plant),
            floor: snapshot.floor().map(|(_, era)| era.into()),
            position: snapshot.position(),
            now_ms: self.now.steady_ms,
            turn_ms: self.config.tuning.era_turn_ms,
        })
    }

    /// Whether this plant can tell whose word is enough for an era.
    fn judges_eras(&self) -> bool {
        self.replica.is_ready() && !self.exchange.quorums().is_empty()
    }

    pub(super) fn advance_eras(&mut self) {
        self.save_hearsay();
        let has_news = self.exchange.take_news_of_losses();
        let Some(mut eras) = self.eras.take_if(|eras| has_news || eras.due_ms <= self.now.steady_ms) else { return };
        self.review_losses(&mut eras);
        eras.due_ms = self.now.steady_ms + self.config.tuning.era_look_ms;
        eras.problem.take_if(|_| self.now.steady_ms >= eras.problem_until_ms && eras.making.is_none());
        let is_linked = |plant: &PlantStart| self.exchange.plants().any(|it| (it.enrolment.id(), it.start) == *plant);
        eras.turns.words.others.retain(|plant, _| is_linked(plant));
        let places = eras.report.places.usable(&eras.archive).ok().filter(|_| self.judges_eras());
        self.take_published(&mut eras);
        if eras.turns.base(self.floor_era()).is_some() || eras.turns.words.claimed().next().is_some() {
            self.hearsay.hear_of_an_era(self.replica.identity().id());
        }
        let merge = self.line_to_merge(&mut eras);
        let is_sure = self.replica.is_ready() && self.replica.require_no_doubt().is_ok();
        let (task, to_measure, errand) = self.with_era_facts(|facts| {
            let (own, report) = (&mut eras.turns.words.own, &eras.report);
            (own.is_able, own.has_floor, own.left) =
                (places.is_some() && self.exchange.unfit().is_none(), facts.floor.is_some(), report.left);
            let round_trips = places.iter().flat_map(Archive::places).map(|place| place.delay());
            own.load = eras.load.class(facts.now_ms, facts.turn_ms) + load::distance_class(round_trips);
            (own.must_leap, own.is_sure) = (report.must_leap, is_sure);
            own.held = number(report.covered.and_then(|(era, _)| era)).max(number(facts.floor));
            // One pack that no era has keeps all of the log after it, however little is new at the writer.
            let (config, unarchived_bytes) = (&self.config.archiving, report.unarchived_bytes(facts.position));
            let twins_end = report.twin.and_then(|twin| self.end_of_stretch(twin));
            let is_in_the_way = twins_end.max(eras.turns.rival_end) > report.covered.map(|(_, covered)| covered);
            own.era_bytes =
                if unarchived_bytes < config.late_bytes() && !is_in_the_way { config.era_bytes() } else { 0 };
            if self.judges_eras() {
                eras.turns.count(facts);
            }
            eras.making
                .iter()
                .filter(|(task, _)| !eras.turns.needs(*task, facts.floor))
                .for_each(|(_, leash)| leash.0.store(true, Relaxed));
            let base = eras.turns.base(facts.floor);
            let covered = report.covered.filter(|_| facts.now_ms >= eras.writes_from_ms);
            let covered = covered.and_then(|reported| eras.turns.covered(facts, reported, config.era_bytes()));
            let is_free = eras.making.is_none() && places.is_some();
            let task = is_free.then(|| eras.turns.next(facts, covered)).flatten();
            let reported = report.covered.filter(|_| is_free && task.is_none());
            let to_measure = reported.and_then(|it| Some((eras.turns.take_era_to_measure(facts, it)?, it.0)));
            let attested = base.filter(|_| self.judges_eras()).and_then(|era| eras.turns.sufficient(facts, era));
            let (unrivalled, leap) = (eras.turns.unrivalled(facts), self.leap_in_view(&mut eras, facts));
            let is_founding = self.replica.is_ready() && base.is_none() && self.why_the_fleet_may_have_eras().is_none();
            let must_see_all = self.relies_on_archive() || !self.plant.censuses.is_empty() || eras.searches.is_due();
            let search = if must_see_all { Search::Thorough } else { Search::Quick };
            let words = &eras.turns.words;
            let lost = Vec::from_iter(words.lost.iter().copied().filter(|lost| lost.number > number(base)));
            let vouches = words.own.is_sure && lost.is_empty();
            let (seeks_strays, search_number) = (self.seeks_strays(&eras), eras.searches.number);
            (
                task,
                to_measure,
                Errand {
                    base,
                    attested,
                    unrivalled,
                    leap,
                    merge,
                    is_founding,
                    lost,
                    vouches,
                    search,
                    seeks_strays,
                    search_number,
                },
            )
        });
        if let Some(places) = places {
            task.into_iter().for_each(|task| self.make_era(&mut eras, task, &places));
            to_measure.into_iter().for_each(|it| self.measure_era(it, places.until(eras.leash.0.clone())));
        }
        self.advance_drop(&mut eras);
        self.tend_archive(&mut eras, errand);
        self.eras = Some(eras);
        self.note_doubt();
        self.say_word();
    }

    fn say_word(&mut self) {
        let (awaits_archive, floor) = (self.awaits_archive(), self.floor_era());
        let Some(eras) = &mut self.eras else { return };
        eras.turns.words.own.awaits_archive = awaits_archive;
        if eras.said.as_ref() != Some(&eras.turns.words.own) {
            self.exchange.say_of_eras(eras.said.insert(eras.turns.words.own.clone()).to_cbor().into());
        }
        if eras.progress.take_sign(eras.turns.base(floor), self.now.steady_ms, self.config.tuning.era_turn_ms) {
            self.exchange.say_of_eras(eras.turns.words.own.to_cbor().into());
        }
    }

    /// A leap is a restart, after which a plant must hear its keepers. So one that is ready leaps only if most plants answer,
    /// and it lacks more than its disk could take.
    fn leap_in_view(&self, eras: &mut Eras, facts: &Facts<'_>) -> Option<(Certificate, LeapRule)> {
        let (is_ready, config) = (self.replica.is_ready(), &self.config.archiving);
        let may_have_begun = eras.may_be_leaping() || self.replica.store().is_to_leap();
        let has_turn = eras.leaps.name(facts, &mut eras.turns.words, is_ready && may_have_begun) || !is_ready;
        let is_resting =
            self.replica.state().leap_failure.is_some() && facts.now_ms < eras.started_ms + STALE_TURNS * facts.turn_ms;
        let certificate = eras.turns.trusted(facts).filter(|_| self.knows_whom_to_trust(eras) && !is_resting)?;
        let era = Some(certificate.era).filter(|era| Some(*era) > facts.floor)?;
        let has_heard_all = self.config.start_alone || facts.fleet.counted.iter().all(|it| self.is_level_with(it));
        let others = || eras.turns.words.others.values();
        let since_ms = eras.unsupplied.filter(|(it, _)| *it == era).map_or(facts.now_ms, |(_, since_ms)| since_ms);
        eras.unsupplied = (has_heard_all && others().all(|word| word.held < era.number)).then_some((era, since_ms));
        let is_unsupplied =
            eras.unsupplied.is_some() && (others().len() == 0 || facts.now_ms >= since_ms + facts.turn_ms);
        // A ready plant merges such eras as they come, and a leap for each would be a restart for each.
        let is_merged = is_ready && self.is_orphan(&certificate) && !eras.merges.is_refused(era);
        let rule = LeapRule {
            lag_bytes: if is_ready { config.kept_bytes() } else { FETCHED_ERAS_MAX * config.era_bytes_max() },
            is_unsupplied: is_unsupplied && !is_merged,
            has_turn,
            is_newcomer: eras.was_empty && !is_ready && (is_unsupplied || others().any(|word| word.has_floor)),
        };
        (!is_ready || 2 * (facts.in_reach.len() + 1) > facts.fleet.counted.len()).then_some((certificate, rule))
    }

    /// A plant with no list of its fleet cannot tell which signers are revoked. But nobody will bring it one if it has signed the
    /// latest era itself, and has heard all the other plants that did.
    fn knows_whom_to_trust(&self, eras: &Eras) -> bool {
        let me = self.replica.identity();
        let is_known = |tip: &Certificate| {
            let signers = Vec::from_iter(tip.signers(me.fleet()));
            signers.len() > 1
                && signers.iter().any(|it| it.id() == me.id())
                && signers.iter().all(|it| self.is_level_with(it.name()))
        };
        self.config.start_alone
            || !self.exchange.quorums().is_empty()
            || eras.report.places.tips().into_values().next_back().is_some_and(is_known)
    }

    /// Whether this is the plant with that name, or has all that it had when they met.
    fn is_level_with(&self, name: &str) -> bool {
        name == self.replica.identity().enrolment().name()
            || self.exchange.plants().any(|it| it.caught_up && !it.has_successor && it.enrolment.name() == name)
    }

    /// Eras get only spare processor time, until their lag puts the budget at stake. Once that is lost, they rank with ticks.
    fn class_for(&self, eras: &Eras) -> Class {
        let (config, end) = (&self.config.archiving, self.replica.store().snapshot().position());
        let unarchived_bytes = eras.report.unarchived_bytes(end);
        let excess_bytes = eras.report.kept_bytes.saturating_sub(config.kept_bytes());
        let is_late = unarchived_bytes.max(excess_bytes) >= config.late_bytes() || !self.replica.is_ready();
        match is_late || !self.plant.censuses.is_empty() || eras.searches.may_lack_a_line() {
            // With its cache, the store is then past the budget.
            true if excess_bytes >= 2 * config.late_bytes() || !self.replica.is_ready() => Class::Fetch,
            true => Class::LateEra,
            false => Class::Era,
        }
    }

    fn make_era(&mut self, eras: &mut Eras, task: Task, places: &Archive) {
        let archive = places.until(eras.making.insert((task, Leash::default())).1.0.clone());
        eras.making_since_ms = self.now.steady_ms;
        eras.progress.begin(task, archive.clone(), self.now.steady_ms);
        // A job keeps its class to its end. On full cores, spare time alone would hold up every plant's drops for many seconds.
        let unarchived_bytes = eras.report.unarchived_bytes(self.replica.store().snapshot().position());
        let is_late = unarchived_bytes >= PIPELINE_ERAS * self.config.archiving.era_bytes()
            || self.class_for(eras) == Class::Fetch;
        let class = if is_late { Class::Fetch } else { Class::LateEra };
        match task {
            Task::Write { base, left, is_due } => {
                let (config, (_, from)) = (self.config.archiving, eras.report.covered.expect("the base is held"));
                let size_bytes = config.era_bytes_max();
                let writing = Writing { base, from, size_bytes, shape: config.shape, left, is_due };
                self.job(
                    class,
                    move |replica| replica.write_era(&archive, writing),
                    move |core, written| {
                        let (floor, end) = (core.floor_era(), core.replica.store().snapshot().position());
                        let turns = &mut core.stirred_eras().turns;
                        let is_needed = turns.needs(task, floor);
                        match written {
                            Ok(None) => {}
                            Ok(Some(written)) if is_needed => turns.on_written(written, left),
                            _ => turns.on_unfinished(end),
                        }
                        let written = written.map(|written| written.filter(|_| is_needed));
                        core.on_era_made(task, written.map(|it| it.map_or(Attested::Not, |it| Attested::Same(it.era))));
                    },
                );
            }
            Task::Attest(era) => {
                let (known, lines) = (eras.turns.known(self.floor_era()), eras.turns.lines(self.floor_era()));
                self.job(
                    class,
                    move |replica| replica.attest_era(&archive, era, &known, &lines),
                    move |core, it| core.on_era_made(task, it),
                );
            }
        }
    }

    /// If this fails, a round does the same, and says why.
    fn measure_era(&mut self, (era, earlier): (EraId, Option<EraId>), archive: Archive) {
        self.job(
            Class::LateEra,
            move |replica| replica.measure_era(&archive, era, earlier).ok().flatten(),
            |core, measured| measured.into_iter().for_each(|it| core.stirred_eras().turns.on_measured(it)),
        );
    }

    fn floor_era(&self) -> Option<EraId> {
        self.replica.store().snapshot().floor().map(|(_, era)| era.into())
    }

    fn on_era_made(&mut self, task: Task, outcome: Result<Attested>) {
        let (now_ms, tuning, replica) = (self.now.steady_ms, self.config.tuning, self.replica.clone());
        let (floor, eras) = (self.floor_era(), self.stirred_eras());
        let is_called_off = eras.making.take().is_some_and(|(_, leash)| leash.0.load(Relaxed));
        eras.progress.end(matches!(outcome, Ok(Attested::Same(_))), eras.turns.base(floor), now_ms);
        let (problem, rest_ms) = match outcome {
            // This plant has told the others of a rival since, and they count on its signing no other.
            Ok(Attested::Same(_)) if is_called_off && matches!(task, Task::Attest(_)) => (None, tuning.era_look_ms),
            Ok(Attested::Same(era)) => {
                let took_ms = now_ms - eras.making_since_ms;
                tracing::debug!(era = era.number, manifest = %era.manifest, ?task, took_ms, "signed an era");
                let manifest = eras.archive.remembered(era.manifest);
                let size_bytes = manifest.iter().flat_map(|it| it.objects()).map(|(_, size_bytes)| size_bytes).sum();
                eras.load.on_era(eras.making_since_ms, now_ms, size_bytes);
                eras.problem = None;
                return eras.turns.on_signed(era, Attestation::new(replica.identity(), era));
            }
            Ok(Attested::False(why)) => {
                (Some(format!("another plant's era cannot be attested: {why}")), STALE_TURNS * tuning.era_turn_ms)
            }
            Err(error) if !is_called_off => (Some(format!("an era could not be made: {error}")), tuning.era_retry_ms),
            Ok(Attested::Not) | Err(_) => (None, tuning.era_look_ms),
        };
        problem.iter().filter(|_| problem != eras.problem).for_each(|problem| tracing::warn!("{problem}"));
        (eras.problem, eras.problem_until_ms) = (problem, now_ms + rest_ms + tuning.era_turn_ms);
        eras.turns.on_failed(task, now_ms + rest_ms);
        if matches!(task, Task::Write { .. }) {
            eras.writes_from_ms = now_ms + tuning.era_retry_ms;
        }
    }

    fn tend_archive(&mut self, eras: &mut Eras, errand: Errand) {
        let (now_ms, end) = (self.now.steady_ms, self.replica.store().snapshot().position());
        let is_same =
            |(last, at, _): &(Errand, u64, u64)| *last == errand && end.0 < at + self.config.archiving.era_bytes();
        let is_due = now_ms >= eras.round_due_ms || !eras.round.as_ref().is_some_and(is_same);
        let is_free = !eras.drops.is_rising() && !self.replica.store().is_to_leap();
        let Some(mut tender) = eras.tender.take_if(|_| is_due && is_free) else { return };
        eras.round = Some((errand.clone(), end.0, now_ms));
        let unsettled = self.exchange.unsettled().iter().map(|range| range.start).fold(end, Ord::min);
        let archive = eras.archive.until(eras.leash.0.clone());
        let dropping = Dropping {
            now_ms,
            unsettled,
            is_under_way: eras.drops.is_under_way(),
            problem: eras.drops.problem.clone(),
        };
        let tend = move |replica: &Plant| (tender.tend(replica, &archive, &errand, dropping), tender);
        // Certificates and drops wait for rounds, which take little processor time.
        let class = if self.class_for(eras) == Class::Fetch { Class::Fetch } else { Class::LateEra };
        self.job(class, tend, |core, (planned, tender)| core.on_tended(tender, planned));
    }

    /// None while the log's stretch with this position is open.
    fn end_of_stretch(&self, position: LogPosition) -> Option<LogPosition> {
        self.replica.store().closed().into_iter().map(|stretch| stretch.end).find(|end| position < *end)
    }

    fn on_tended(&mut self, tender: Tender, planned: Option<PlannedDrop>) {
        // At a quiet plant, nothing else would free that stretch. If this fails, the next round tries again.
        if tender
            .report
            .twin
            .is_some_and(|twin| self.end_of_stretch(twin).is_none_or(|end| end > self.replica.store().replayed_from()))
        {
            self.job(Class::Commit, |replica| drop(replica.store().close_for_floor()), |_, ()| {});
        }
        planned.into_iter().for_each(|planned| self.stirred_eras().drops.begin(planned));
        self.end_round(tender);
    }

    fn end_round(&mut self, mut tender: Tender) {
        let (now_ms, tuning, is_ready) = (self.now.steady_ms, self.config.tuning, self.replica.is_ready());
        let (eras, report, to_merge) = (self.stirred_eras(), tender.report.clone(), tender.to_merge.take());
        let (errand, _, began_ms) = eras.round.as_ref().expect("a round has begun");
        // A start says what it waits for, and new places get their ids only after it.
        if errand.base.is_some() || errand.is_founding {
            report.problem.iter().filter(|_| report.problem != eras.logged).for_each(|it| tracing::warn!("{it}"));
            eras.logged.clone_from(&report.problem);
        }
        eras.turns.words.lost.retain(|era| !report.places.tips().contains_key(era) && !report.regained.contains(era));
        if let Some(era) = report.lost.filter(|era| eras.turns.attested() == Some(*era)) {
            tracing::warn!(
                era = era.number,
                "no archive has an attested era any more, so its history is archived again"
            );
            eras.turns.on_lost(era);
        }
        let rest_ms = if is_ready || report.lacked.is_empty() { tuning.era_retry_ms } else { tuning.era_look_ms };
        let rest_ms = if report.problem.is_some() { tuning.era_retry_ms } else { rest_ms };
        let has_keys_to_check = report.unchecked.is_some() && !eras.drops.is_under_way();
        let has_more = report.is_filling || has_keys_to_check || *began_ms < eras.begun_census_ms;
        let has_more = has_more || (errand.seeks_strays && report.searched == Searched::Partly(None));
        eras.round_due_ms = now_ms + if has_more { 0 } else { rest_ms };
        (eras.report, eras.tender, eras.asked_ms) = (report, Some(tender), Some(*began_ms));
        if let Some((tip, (era, suffix))) = errand.merge.zip(to_merge)
            && let Some(reply) = eras.merges.begin(tip, era, now_ms)
        {
            tracing::info!(era = era.number, manifest = %era.manifest, "merging an era that only the archive has");
            self.exchange.import(suffix, reply);
        }
        let mut eras = self.eras.take().expect("a round has ended");
        self.review_search(&mut eras);
        self.review_doubt(&eras);
        self.eras = Some(eras);
    }
}
