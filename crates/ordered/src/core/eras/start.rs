//! What a starting plant needs of the archive. `--start-alone` waives none of it.

use super::Eras;
use crate::core::PlantCore;
use crate::eras::{DOUBT_NOTE, Report, Searched};
use std::sync::atomic::Ordering::Relaxed;
use twinlaw_archive::EraId;
use twinlaw_exchange::{Class, Provenance};
use twinlaw_replica::Result;

const REMEDY: &str = "To give that archive up, start this plant without its --archive, but it may then answer without \
    history that only that archive has";
const UNTRUSTING: &str = "it must first hear a plant that knows the fleet. If there is none, start this plant once with \
    --start-alone";
const NOTING: &str = "noting that an archive is still to be heard";
const SEARCHING: &str = "searching the archive for eras with no certificate";

impl Eras {
    fn is_rebuilt_in_doubt(&self) -> bool {
        self.is_rebuilt_in_doubt.load(Relaxed)
    }

    /// Why this plant reads and releases nothing.
    pub(super) fn doubt(&self) -> Option<String> {
        let cause = match self.is_rebuilt_in_doubt() {
            true => "this plant was rebuilt, and",
            false if self.searches.may_lack_a_line() => "plants that have left may have archived holds, so this plant",
            false => return None,
        };
        let why = describe_search(&self.report);
        Some(format!("{cause} reads and releases no part until it has all that each archive has{why}"))
    }
}

/// What the search waits for, as a further sentence.
pub(super) fn describe_search(report: &Report) -> String {
    let place = report.places.doubted().or_else(|| report.places.unknown()).map(|place| format!("{place}. {REMEDY}"));
    let stray = || Some(format!("It is merging {}", describe_stray(report, report.searched.lacked().last()?)));
    let why = place.or_else(|| report.searched.why_unfinished()).or_else(stray);
    why.or_else(|| report.unread.clone()).map_or(String::new(), |why| format!(". {why}"))
}

fn describe_stray(report: &Report, EraId { number, manifest }: EraId) -> String {
    let remedy = format!("If that era is lost for good, remove objects/{manifest:.2}/{manifest} from each archive");
    let problem = report.problem.as_ref().map_or(String::new(), |problem| format!(", but {problem}. {remedy}"));
    format!("era {number} of the archive, which has no certificate{problem}")
}

impl PlantCore {
    /// Whether this plant has never been ready with its disk, or a snapshot has put that back, and no plant that is free of doubt
    /// has shown what that disk lacks.
    pub(super) fn relies_on_archive(&self) -> bool {
        self.relies_on(self.eras.as_deref())
    }

    /// The same, also while [`PlantCore::advance_eras`] has taken the eras out.
    pub(super) fn relies_on(&self, eras: Option<&Eras>) -> bool {
        let is_put_back = eras.is_some_and(|eras| eras.report.is_put_back);
        let has_forgotten = is_put_back || self.replica.provenance() != Provenance::New;
        (is_put_back || !self.exchange.is_established()) && !self.has_met_sure_plant(eras, has_forgotten)
    }

    /// Call this just before the plant becomes ready.
    pub(in crate::core) fn end_wait_for_archive(&mut self) {
        self.eras.iter_mut().for_each(|eras| eras.look_again());
    }

    /// The doubt is saved before the plant is ready, since any later start passes for a plain restart.
    pub(super) fn note_doubt(&mut self) {
        let is_noting = self.replica.waiting_for().is_some_and(|reason| reason == NOTING);
        if let Some(eras) = self.eras.take_if(|_| is_noting) {
            self.set_doubt(&eras, true);
            self.eras = Some(eras);
        }
        self.exchange.set_doubt(self.replica.require_no_doubt().err().map(|doubt| doubt.to_string()));
    }

    fn must_note_doubt(&self) -> bool {
        let has_doubt = |Eras { report, .. }: &Eras| {
            (report.places.doubted().is_some() && !report.places.tips().is_empty())
                || report.searched.why_unfinished().is_some()
        };
        self.eras.as_deref().is_some_and(has_doubt)
            && self.relies_on_archive()
            && self.replica.note(DOUBT_NOTE).is_none()
    }

    /// The search lists every object, so at a start it comes last, and only if no plant has vouched for this one by then. It comes
    /// sooner beside another starting plant, which may be waiting for this one's archives.
    pub(super) fn seeks_strays(&self, eras: &Eras) -> bool {
        let is_due =
            |reason: String| reason == SEARCHING || self.exchange.plants().any(|it| it.responsive && !it.ready);
        let is_unvouched = eras.is_rebuilt_in_doubt()
            || (self.replica.waiting_for().is_some_and(is_due) && self.relies_on(Some(eras)));
        let may_be_vouched_for = !self.replica.is_ready() && !self.exchange.is_established();
        let is_wanted = is_unvouched || (eras.searches.is_due() && (!may_be_vouched_for || eras.begun_census_ms > 0));
        is_wanted && eras.asked_ms.is_some() && self.awaited_tips(eras).iter().all(|it| eras.merges.is_refused(*it))
    }

    /// Call this after each round.
    pub(super) fn review_doubt(&mut self, eras: &Eras) {
        let is_heard = eras.report.unheard().is_none() && matches!(eras.report.searched, Searched::Wholly(_));
        if eras.is_rebuilt_in_doubt() && is_heard && eras.report.lacked.iter().all(|tip| eras.merges.is_refused(*tip)) {
            self.set_doubt(eras, false);
        }
        self.show_doubt(eras);
    }

    pub(super) fn show_doubt(&self, eras: &Eras) {
        self.replica.set_doubt(eras.doubt());
    }

    fn set_doubt(&mut self, eras: &Eras, is_in_doubt: bool) {
        let latest = eras.is_rebuilt_in_doubt.clone();
        latest.store(is_in_doubt, Relaxed);
        self.show_doubt(eras);
        self.job(
            Class::Urgent,
            // Two such jobs may run in either order.
            move |replica| replica.set_note(DOUBT_NOTE, latest.load(Relaxed).then_some(&[])),
            |_, saved| saved.unwrap_or_else(|error| tracing::warn!(%error, "cannot note which archives were heard")),
        );
    }

    /// An empty folder beside a sound archive keeps no rebuilt plant from taking holds. But it may be a share that is not mounted,
    /// and has the only copy of a later hold.
    pub(in crate::core) fn check_archives_heard(&self) -> Result<()> {
        self.replica.require_no_doubt()
    }

    /// If it `must_be_unbroken`, that plant must also have run since it had all of this one's ticks.
    fn has_met_sure_plant(&self, eras: Option<&Eras>, must_be_unbroken: bool) -> bool {
        let is_sure = |plant| eras.iter().any(|eras| eras.turns.words.others.get(&plant).is_some_and(|it| it.is_sure));
        let mut plants = self.exchange.plants().filter(|plant| plant.standing.is_unbroken || !must_be_unbroken);
        plants.any(|plant| plant.caught_up && is_sure((plant.enrolment.id(), plant.start)))
    }

    /// All that a start waits for, given its reason to wait for `plants`. A plant that answers is not to blame if its history
    /// cannot be admitted without the archive.
    pub(in crate::core) fn with_wait_for_archive(&self, plants: Option<String>) -> Option<String> {
        let archive = self.reason_to_wait_for_archive();
        let Some(plants) = plants else {
            let is_unsearched = self.eras.as_ref().is_some_and(|eras| eras.report.searched == Searched::Not);
            let archive = archive.or_else(|| (is_unsearched && self.relies_on_archive()).then(|| SEARCHING.to_owned()));
            return archive.or_else(|| self.must_note_doubt().then(|| NOTING.to_owned()));
        };
        let is_behind = self.exchange.plants().any(|it| it.responsive && it.ready && !it.caught_up);
        let failure = self.eras.as_ref().filter(|_| is_behind).and_then(|eras| {
            let needs_archive = eras.turns.words.others.values().any(|word| word.has_floor);
            eras.report.problem.clone().filter(|_| needs_archive).or_else(|| self.exchange.why_fetches_stall())
        });
        Some(match (failure, archive) {
            (Some(failure), _) => format!("it needs the archive to catch up with the other plants, but {failure}"),
            (None, Some(archive)) if is_behind => archive,
            (None, Some(archive)) => format!("{archive}. It is also {plants}"),
            (None, None) => plants,
        })
    }

    fn reason_to_wait_for_archive(&self) -> Option<String> {
        match &self.eras {
            Some(eras) => self.reason_to_wait_for_own_archive(eras),
            None => self.reason_to_wait_for_others_archives(),
        }
    }

    /// See [`Word::awaits_archive`](super::words::Word::awaits_archive).
    pub(super) fn awaits_archive(&self) -> bool {
        self.replica.require_no_doubt().is_err()
            || (!self.replica.is_ready() && self.with_wait_for_archive(None).is_some())
    }

    fn reason_to_wait_for_own_archive(&self, eras: &Eras) -> Option<String> {
        let (now_ms, turn_ms) = (self.now.steady_ms, self.config.tuning.era_turn_ms);
        if self.replica.store().is_to_leap() {
            return Some("starting again from the archive's latest era".to_owned());
        }
        let (report, relies_on_archive) = (&eras.report, self.relies_on_archive());
        if eras.asked_ms.is_none() {
            // A snapshot leaves no trace, so even a plain restart looks, unless a running plant has done that.
            let is_curious = !self.exchange.is_established() || !self.has_met_sure_plant(Some(eras), false);
            let is_looking = relies_on_archive || (is_curious && now_ms < eras.started_ms + turn_ms);
            return is_looking.then(|| "looking for later history in the archive".to_owned());
        }
        if let Some(unknown) = report.places.unknown().filter(|_| relies_on_archive) {
            return Some(format!("waiting for an archive that may have later history. {unknown}. {REMEDY}"));
        }
        if let Some(unread) = report.unread.as_ref().filter(|_| relies_on_archive) {
            return Some(format!("waiting for the archive, whose {unread}"));
        }
        let tip = self.awaited_tips(eras).into_iter().rfind(|tip| !eras.merges.is_refused(*tip))?;
        if report.problem.is_some() && !report.places.tips().contains_key(&tip) {
            return Some(format!("catching up with {}", describe_stray(report, tip)));
        }
        let problem = report.problem.clone().or_else(|| eras.merges.problem());
        let problem = problem.or_else(|| (!self.knows_whom_to_trust(eras)).then(|| UNTRUSTING.to_owned()));
        let problem = problem.map_or(String::new(), |problem| format!(", but {problem}"));
        Some(format!("catching up with era {} of the archive{problem}", tip.number))
    }
}
