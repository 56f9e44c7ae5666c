//! The round that each plant with an archive makes: it looks at the places and at the latest era, and then may leap or drop.

use super::places::{PlaceStatus, sound};
use super::{Archiving, LeapRule};
use crate::{Code, Error, Replica, Result};
use twinlaw_archive::{Archive, Certificate, EraId, Manifest};
use twinlaw_history::Hash;
use twinlaw_store::{Comparison, LogPosition, Rise};

/// An unsealed pack that this many eras in a row have passed over is one that their writer lacks.
const PASSED_ERAS_MAX: u32 = 2;

/// What one round goes by.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Errand {
    /// The era that the next one is to follow.
    pub base: Option<EraId>,
    /// Its certificate, while that is enough to drop on.
    pub attested: Option<Certificate>,
    /// The number of the last era on which the floor may rest.
    pub unrivalled: u32,
    /// The era to which this plant may leap.
    pub leap: Option<(EraId, LeapRule)>,
}

/// What the last round found.
#[derive(Debug, Clone, Default)]
pub(crate) struct Report {
    pub places: Vec<PlaceStatus>,
    /// The archive's latest certificate, once a place has answered.
    pub published: Option<Option<Certificate>>,
    pub kept_bytes: u64,
    /// The last base that was found to be held, and the position before which it has all of the log.
    pub covered: Option<(Option<EraId>, LogPosition)>,
    /// Packs that this plant has left for the next era.
    pub left: Option<Hash>,
    /// This plant lacks some of the era to which it may leap.
    pub lacks_era: bool,
    /// A leap is due, and safe.
    pub must_leap: bool,
    pub problem: Option<String>,
}

impl Report {
    pub fn unarchived_bytes(&self, end: LogPosition) -> u64 {
        self.covered.map_or(0, |(_, covered)| end.0 - covered.0)
    }

    pub fn sound_places(&self, archive: &Archive) -> Option<Archive> {
        sound(archive, &self.places, 1)
    }
}

/// It goes to each round's job, and comes back.
pub(crate) struct Tender {
    config: Archiving,
    seed: u64,
    pub report: Report,
    base: Option<Manifest>,
    /// The last era of a leap's that was found to be held.
    held: Option<EraId>,
    published: Option<Certificate>,
    /// The floor and the end of the log when the store was last measured, and the size of its index.
    measured: Option<(LogPosition, LogPosition, u64)>,
    passed_eras: u32,
    scrubbed: Option<u32>,
}

impl Tender {
    /// `seed` must be fresh at each start.
    pub fn new(config: Archiving, seed: u64) -> Tender {
        let (report, base, held, published, measured, passed_eras) = Default::default();
        Tender { config, seed, report, base, held, published, measured, passed_eras, scrubbed: None }
    }

    /// Nothing from `unsettled` on is dropped.
    pub fn tend(
        &mut self,
        replica: &Replica,
        archive: &Archive,
        errand: &Errand,
        unsettled: LogPosition,
    ) -> Option<Rise> {
        (self.seed, self.report.lacks_era, self.report.must_leap) = (self.seed.wrapping_add(1), false, false);
        replica.retire_lanes();
        self.report.places = replica.survey_places(archive, self.seed);
        let outcome = self.measure(replica).and_then(|()| self.go_round(replica, archive, errand, unsettled));
        let outcome = outcome.and_then(|rise| self.enough_places(archive, self.config.copies_min).map(|_| rise));
        self.report.problem = outcome.as_ref().err().map(ToString::to_string);
        if let (Ok(None), Some(archive)) = (&outcome, self.report.sound_places(archive).filter(|_| replica.is_ready()))
        {
            // The next round tries again, and a rise fails for the same reason.
            let _ = replica.keep_recent(&archive, &replica.store().snapshot());
            replica.scrub(&archive, &mut self.scrubbed, self.seed);
        }
        outcome.ok()?
    }

    fn measure(&mut self, replica: &Replica) -> Result<()> {
        let held = replica.store().snapshot();
        let extent = Some((replica.store().floor().0, held.position(), held.index_bytes()));
        if self.measured != extent {
            (self.report.kept_bytes, self.measured) = (replica.kept_bytes()?, extent);
        }
        Ok(())
    }

    fn go_round(
        &mut self,
        replica: &Replica,
        all: &Archive,
        errand: &Errand,
        unsettled: LogPosition,
    ) -> Result<Option<Rise>> {
        let (archive, fleet) = (&self.enough_places(all, 1)?, replica.identity().fleet());
        if self.report.published.is_none() {
            self.report.published = Some(archive.latest(fleet)?);
        }
        if let Some((era, rule)) = errand.leap.filter(|(era, _)| self.held != Some(*era))
            && self.leap_if_due(replica, all, &replica.manifest(archive, era)?, rule)?
        {
            return Ok(None);
        }
        let Some(covered) = self.compare(replica, archive, errand.base)? else { return Ok(None) };
        let Some((certificate, attested)) = errand.attested.as_ref().zip(self.base.clone()) else { return Ok(None) };
        let has_signed = certificate.attestations.iter().any(|it| it.plant.id() == replica.identity().id());
        if has_signed && self.published.as_ref() != Some(certificate) {
            archive.publish(certificate, fleet)?;
            self.published = Some(certificate.clone());
        }
        let mut limit = covered.min(unsettled).min(replica.store().replayed_from());
        if self.report.kept_bytes < self.config.kept_bytes() || errand.unrivalled == 0 {
            return Ok(None);
        }
        if errand.unrivalled < attested.era() {
            let last = replica.manifest_among(archive, &attested, errand.unrivalled)?;
            limit = limit.min(replica.store().snapshot().compare(archive, Some(&last))?.first_sealed());
        }
        let Some(floor) = replica.wanted_floor(&self.config, self.report.kept_bytes, limit) else {
            return Ok(None);
        };
        let archive = &self.enough_places(all, self.config.copies_min)?;
        let rise = replica.plan_drop(archive, (&attested, errand.unrivalled), floor, limit)?;
        // Without a certificate, nobody could find the history in a place once the plants are gone.
        archive.publish(certificate, fleet)?;
        // A place that got a new id between two questions could have passed for two.
        Ok(rise.filter(|_| replica.survey_places(all, self.seed) == self.report.places))
    }

    fn enough_places(&self, all: &Archive, copies_min: usize) -> Result<Archive> {
        sound(all, &self.report.places, copies_min).ok_or_else(|| {
            let problems =
                self.report.places.iter().filter_map(|it| Some(format!("{}: {}", it.place, it.problem.as_ref()?)));
            let why = problems.reduce(|all, next| format!("{all}; {next}"));
            let why = why.unwrap_or_else(|| "give another --archive, or a lower --min-archives".to_owned());
            let what = match copies_min {
                1 => "no archive can be used".to_owned(),
                _ => format!("nothing is dropped until {copies_min} different archives have it"),
            };
            Error::new(Code::Unreachable, format!("{what}: {why}"))
        })
    }

    /// True if the plant is to start again.
    fn leap_if_due(&mut self, replica: &Replica, all: &Archive, era: &Manifest, rule: LeapRule) -> Result<bool> {
        let archive = &self.enough_places(all, 1)?;
        if replica.store().rival_eras(archive, era)?.is_empty() {
            if replica.holds_era(archive, era)? {
                self.held = Some(era.into());
                return Ok(false);
            }
            self.report.lacks_era = true;
            if !rule.is_unsupplied
                && !replica.is_far_behind(archive, era, (rule.lag_bytes, self.config.era_bytes_max()))?
            {
                return Ok(false);
            }
        }
        if !rule.is_newcomer {
            replica.secure_for_leap(&self.enough_places(all, self.config.copies_min)?, era)?;
        }
        if rule.has_turn {
            replica.store().request_leap(era)?;
        }
        self.report.must_leap = true;
        Ok(true)
    }

    /// The position before which the base has all of the log. None unless it is held, and follows the floor's era.
    fn compare(&mut self, replica: &Replica, archive: &Archive, base: Option<EraId>) -> Result<Option<LogPosition>> {
        let (held, earlier) = (replica.store().snapshot(), self.report.covered);
        let mut from = earlier.map_or(LogPosition(0), |(_, position)| position);
        let is_new = earlier.is_none_or(|(era, _)| era != base);
        let mut manifest = self.base.clone();
        if let Some(base) = base.filter(|_| is_new) {
            let manifest = manifest.insert(replica.manifest(archive, base)?);
            if !replica.holds_era(archive, manifest)? || !replica.store().rival_eras(archive, manifest)?.is_empty() {
                return Ok(None);
            }
            if let Some((Some(earlier), _)) = earlier
                && replica.era_among(archive, manifest, earlier.number)? != Some(earlier)
            {
                from = LogPosition(0);
            }
        }
        let (comparison, from) = (held.compare(archive, manifest.as_ref())?, from.max(held.floor_position()));
        let first_sealed = comparison.first_sealed();
        let covered = comparison.lacked(from..first_sealed).next().transpose()?.map_or(first_sealed, |(at, _)| at);
        self.passed_eras = if covered == from { self.passed_eras + u32::from(is_new) } else { 0 };
        (self.base, self.report.covered) = (manifest, Some((base, covered)));

        // An era often ends amid a shift's photos, and its writer then has the rest for the next.
        let end = held.position().0;
        let is_left_behind =
            end - covered.0 >= self.config.late_bytes() && end - first_sealed.0 < self.config.era_bytes();
        let is_in_the_way = self.passed_eras >= PASSED_ERAS_MAX
            || (is_left_behind && self.report.kept_bytes > self.config.kept_bytes());
        self.report.left.take_if(|_| is_new);
        if covered < first_sealed && is_in_the_way && base.is_some() && self.report.left.is_none() {
            self.report.left = Some(self.leave(archive, &comparison, covered)?);
        }
        Ok(Some(covered))
    }

    /// Photos, plans and enrolments that came without a seal need not reach every plant.
    fn leave(&self, archive: &Archive, comparison: &Comparison<'_>, from: LogPosition) -> Result<Hash> {
        let (mut packs, mut suffix) = (comparison.lacked(from..comparison.first_sealed()), Vec::new());
        while (suffix.len() as u64) < self.config.era_bytes_max() / 2
            && let Some((_, pack)) = packs.next().transpose()?
        {
            suffix.extend((pack.len() as u32).to_be_bytes().iter().chain(&pack));
        }
        Ok(archive.leave_packs(&suffix)?)
    }
}
