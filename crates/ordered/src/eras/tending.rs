//! The round that each plant with an archive makes: it looks at the places and at the latest era, and then may leap or plan a drop.

use super::dropping::{Grounds, PlannedDrop};
use super::keys::KeyCheck;
use super::merging::{first_lacked, first_with_lacked_photo};
use super::places::Places;
use super::scrubbing::Scrubbing;
use super::strays::{Searched, Strays};
use super::{Archiving, LeapRule};
use crate::Plant;
use std::collections::BTreeSet;
use twinlaw_archive::{Archive, Certificate, Depth, EraId, Manifest, Search};
use twinlaw_history::Hash;
use twinlaw_replica::Result;
use twinlaw_store::{Comparison, LogPosition, Spool};

/// An era's signers publish it. Any other plant does once they have failed to for this many rounds.
const UNPUBLISHED_ROUNDS_MAX: u32 = 5;
/// An unsealed pack that this many eras in a row have passed over is one that their writer lacks.
const PASSED_ERAS_MAX: u32 = 2;

/// A start has found that this disk lacks an era that this plant signed. The note outlasts a leap, and goes once the plant is ready.
const PUT_BACK_NOTE: &str = "archive-ahead";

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
    pub leap: Option<(Certificate, LeapRule)>,
    /// The tip of a line of eras that no plant will bring, so that this one is to read it from the archive.
    pub merge: Option<EraId>,
    /// This plant knows its fleet, and that it has no era yet. So an empty place is a new one.
    pub is_founding: bool,
    /// The eras after the base that were found to be in no place.
    pub lost: Vec<EraId>,
    /// This plant knows of no history that only a lost archive has.
    pub vouches: bool,
    pub search: Search,
    /// A search for eras with no certificate is due, and this plant has all that the certificates show.
    pub seeks_strays: bool,
    /// That search begins anew whenever this changes.
    pub search_number: u64,
}

/// How drops stand as a round begins.
pub(crate) struct Dropping {
    pub now_ms: u64,
    /// Nothing from here on is dropped.
    pub unsettled: LogPosition,
    /// A drop has made the keys and the cache ready for its floor, or is about to. The round leaves those alone, and does not leap.
    pub is_under_way: bool,
    /// Why the last drop failed.
    pub problem: Option<String>,
}

/// What the last round found.
#[derive(Debug, Clone, Default)]
pub(crate) struct Report {
    pub places: Places,
    /// Those of the places' tips of which this plant lacks something, with or without a certificate.
    pub lacked: BTreeSet<EraId>,
    pub searched: Searched,
    /// See [`Errand::search_number`].
    pub search_number: u64,
    /// Why that is not known of another tip.
    pub unread: Option<String>,
    /// This plant is starting, and its disk has gone back, as to a snapshot.
    pub is_put_back: bool,
    /// The base, if each place has answered, and none has it or its certificate.
    pub lost: Option<EraId>,
    /// The errand's lost eras that are back. The same packs give the same era when they are written again.
    pub regained: Vec<EraId>,
    /// A place is getting eras that it lacked, and the next round goes on with that.
    pub is_filling: bool,
    /// The same for the keys of orders. The log stays from here on until they are checked.
    pub unchecked: Option<LogPosition>,
    /// See [`KeyCheck::reused`].
    pub reused_keys: Vec<String>,
    pub kept_bytes: u64,
    /// The last base that was found to be held, and the position before which it has all of the log.
    pub covered: Option<(Option<EraId>, LogPosition)>,
    /// Packs that this plant has left for the next era.
    pub left: Option<Hash>,
    /// The floor cannot rise until it can pass this pack too.
    pub twin: Option<LogPosition>,
    /// A leap is due, and safe.
    pub must_leap: bool,
    pub problem: Option<String>,
}

impl Report {
    /// Why some place may have an era of which this plant cannot tell whether it holds it.
    pub fn unheard(&self) -> Option<String> {
        self.places.doubted().or_else(|| self.places.unknown()).or_else(|| self.unread.clone())
    }

    pub fn unarchived_bytes(&self, end: LogPosition) -> u64 {
        self.covered.map_or(0, |(_, covered)| end.0 - covered.0)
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
    /// The same for the places' tips, each with whether its photos were looked for too.
    held_tips: BTreeSet<(EraId, bool)>,
    /// The next era of the line that is to be merged, with its packs.
    pub to_merge: Option<(EraId, Spool)>,
    published: Option<Certificate>,
    /// For how many rounds some place has not shown this era.
    unpublished: Option<(EraId, u32)>,
    /// The floor and the end of the log when the store was last measured, and the size of its index.
    measured: Option<(LogPosition, LogPosition, u64)>,
    passed_eras: u32,
    /// [`Report::covered`] ends at a sealed pack, and so stays as it is while the base does.
    is_cover_final: bool,
    scrubbing: Scrubbing,
    keys: KeyCheck,
    strays: Strays,
    /// The outline of the places when each was last found to list the addresses of all.
    listed: Vec<(Option<Hash>, u32)>,
    /// The same for when they were last accepted, with the base then. Two plants may see different places at one address.
    accepted: (Vec<(Option<Hash>, u32)>, Option<EraId>),
}

impl Tender {
    /// `seed` must be fresh at each start.
    pub fn new(replica: &Plant, config: Archiving, seed: u64) -> Tender {
        let (base, held, published, measured, passed_eras) = Default::default();
        let (held_tips, to_merge, unpublished, scrubbing, listed, accepted) = Default::default();
        Tender {
            config,
            seed,
            report: Report::default(),
            base,
            held,
            held_tips,
            to_merge,
            published,
            unpublished,
            measured,
            passed_eras,
            scrubbing,
            is_cover_final: false,
            keys: KeyCheck::new(replica),
            strays: Strays::default(),
            listed,
            accepted,
        }
    }

    pub fn tend(
        &mut self,
        replica: &Plant,
        archive: &Archive,
        errand: &Errand,
        dropping: Dropping,
    ) -> Option<PlannedDrop> {
        let was_to_leap = std::mem::take(&mut self.report.must_leap);
        (self.seed, self.report.is_filling, self.report.twin) = (self.seed.wrapping_add(1), false, None);
        replica.retire_lanes();
        self.report.places =
            replica.survey_places(archive, &self.report.places, errand.search, self.seed, errand.is_founding);
        let merged = self.look_at_tips(replica, archive, errand);
        self.list_addresses(archive);
        if !dropping.is_under_way {
            self.check_keys(replica, archive);
        }
        let outcome = self.note_put_back(replica).and_then(|()| self.measure(replica));
        let outcome = outcome.and_then(|()| self.go_round(replica, archive, (errand, was_to_leap), &dropping));
        let outcome = outcome.and_then(|plan| self.report.places.copies(archive, self.config.copies_min).map(|_| plan));
        let failed_drop = dropping.problem.filter(|_| dropping.is_under_way || matches!(outcome, Ok(Some(_))));
        let failure = outcome.as_ref().err().map(ToString::to_string).or(failed_drop);
        self.report.lost = errand
            .base
            .filter(|base| failure.is_some() && !self.report.is_filling && self.is_lost(replica, archive, *base));
        let usable = self.report.places.usable(archive);
        let is_back = |era: &EraId| usable.as_ref().is_ok_and(|archive| self.look_for_latest(archive, *era).is_ok());
        self.report.regained = errand.lost.iter().copied().filter(is_back).collect();
        let failure = failure.or(merged.err().map(|error| error.to_string()));
        self.report.problem =
            failure.into_iter().chain(self.report.unread.clone()).reduce(|a, b| format!("{a}. Also, {b}"));
        let is_free = replica.is_ready() && !dropping.is_under_way;
        if let (Ok(None), Ok(archive), true) = (&outcome, self.report.places.usable(archive), is_free) {
            // The next round tries again, and a rise fails for the same reason.
            let _ = replica.keep_recent(&archive, &replica.store().snapshot(), dropping.now_ms);
            self.scrubbing.go_on(replica, &archive, self.seed);
        }
        outcome.ok()?
    }

    /// A place that fails here fails its next era too, and that is reported.
    fn list_addresses(&mut self, all: &Archive) {
        let (places, outline) = (&self.report.places, self.report.places.outline());
        if self.listed != outline && places.usable(all).is_ok_and(|usable| usable.list_addresses(all).is_ok()) {
            self.listed = outline;
        }
    }

    /// An archive that fails here fails the rest of the round too, and a lost object must not stop all drops.
    fn check_keys(&mut self, replica: &Plant, all: &Archive) {
        let usable = self.report.places.usable(all);
        let step = usable.and_then(|archive| self.keys.step(replica, &archive, self.config.key_reach()));
        self.report.unchecked = step.inspect_err(|error| tracing::debug!(%error, "keys stay unchecked")).ok().flatten();
        self.report.reused_keys = self.keys.reused().to_vec();
    }

    fn note_put_back(&mut self, replica: &Plant) -> Result<()> {
        let (report, me) = (&mut self.report, replica.identity().id());
        let is_own = |tip: &Certificate| tip.attestations.iter().any(|it| it.plant.id() == me);
        let lacks_own = report.places.tips().into_values().any(|tip| report.lacked.contains(&tip.era) && is_own(tip));
        report.is_put_back = !replica.is_ready() && (lacks_own || replica.note(PUT_BACK_NOTE).is_some());
        // A full disk must not keep a ready plant from dropping.
        let noted = replica.set_note(PUT_BACK_NOTE, report.is_put_back.then_some(&[]));
        if report.is_put_back { noted } else { Ok(()) }
    }

    fn measure(&mut self, replica: &Plant) -> Result<()> {
        let held = replica.store().snapshot();
        let extent = Some((replica.store().floor().0, held.position(), held.index_bytes()));
        if self.measured != extent {
            (self.report.kept_bytes, self.measured) = (replica.kept_bytes()?, extent);
        }
        Ok(())
    }

    /// Finds out which of the places' tips this plant lacks, and reads the next era of the one that it is to merge.
    fn look_at_tips(&mut self, replica: &Plant, all: &Archive, errand: &Errand) -> Result<()> {
        let (report, store) = (&mut self.report, replica.store());
        let (archive, tips) = (&report.places.usable(all).unwrap_or_else(|_| all.clone()), report.places.tips());
        let floor = store.snapshot().floor().map(|(_, era)| EraId::from(era));
        self.held_tips.retain(|(tip, _)| tips.contains_key(tip));
        (report.lacked, report.unread) = Default::default();
        for (rank, tip) in tips.keys().copied().rev().enumerate() {
            // The latest era's photos may be on their way, and a floor comes to rest on them in any case.
            let is_passed = rank > 0;
            if Some(tip) == floor || self.held_tips.contains(&(tip, is_passed)) {
                continue;
            }
            let is_held = |era: Manifest| {
                let is_on_base = || match errand.base {
                    Some(base) => {
                        Ok(replica.era_among(archive, &replica.manifest(archive, base)?, tip.number)? == Some(tip))
                    }
                    None => Ok::<_, twinlaw_replica::Error>(false),
                };
                Ok(replica.holds_era(archive, &era)?
                    && (!is_passed || is_on_base()? || first_with_lacked_photo(store, archive, &era)?.is_none()))
            };
            match replica.manifest(archive, tip).and_then(is_held) {
                Ok(true) => _ = self.held_tips.insert((tip, is_passed)),
                Ok(false) => _ = report.lacked.insert(tip),
                Err(error) => {
                    report.unread = Some(format!(
                        "era {} cannot be read: {error}. If it is lost for good, remove {}",
                        tip.number,
                        report.places.files_of(tip).join(" and ")
                    ));
                }
            }
        }
        if std::mem::replace(&mut report.search_number, errand.search_number) != errand.search_number {
            self.strays = Strays::default();
        }
        let reviewed = self.strays.review(replica, all, &report.places, errand.seeks_strays);
        report.searched = self.strays.searched.clone();
        report.lacked.extend(report.searched.lacked());
        reviewed?;
        let Some(tip) = errand.merge.filter(|tip| report.lacked.contains(tip)) else { return Ok(()) };
        let (era, limits) = (replica.manifest(archive, tip)?, (self.config.kept_bytes(), self.config.era_bytes_max()));
        let may_leap = errand.leap.as_ref().is_some_and(|(it, _)| it.era >= tip && self.held != Some(it.era));
        if !may_leap || !replica.is_far_behind(archive, &era, limits)? {
            self.to_merge = first_lacked(store, archive, &era)?;
        }
        Ok(())
    }

    /// Whether an era was only in a place that has been replaced since. No plant has then dropped anything for it.
    fn is_lost(&self, replica: &Plant, all: &Archive, era: EraId) -> bool {
        let floor = replica.store().snapshot().floor().map_or(0, |(_, it)| it.era());
        (floor..era.number).contains(&self.last_certified())
            && self.report.places.unheard().is_none()
            && self.look_for_latest(all, era).is_err_and(|it| it.is_bad_copy())
    }

    fn last_certified(&self) -> u32 {
        self.report.places.tips().keys().next_back().map_or(0, |tip| tip.number)
    }

    /// Fails unless the places have this era, and those before it that come after their last certificate.
    fn look_for_latest(&self, archive: &Archive, era: EraId) -> twinlaw_archive::Result<()> {
        let line = archive.line(&archive.manifest(era.manifest)?);
        (self.last_certified() + 1..=era.number).try_for_each(|number| archive.look_for(&line.era(number)?))
    }

    fn publish(&mut self, all: &Archive, certificate: &Certificate, era: &Manifest) -> Result<()> {
        self.report.is_filling |= self.report.places.publish(all, certificate, era)?;
        self.published = Some(certificate.clone());
        Ok(())
    }

    fn is_to_publish(&mut self, replica: &Plant, certificate: &Certificate) -> bool {
        let (era, is_shown) = (certificate.era, self.report.places.all_show(certificate.era));
        let rounds = self.unpublished.filter(|(it, _)| *it == era).map_or(0, |(_, rounds)| rounds.saturating_add(1));
        self.unpublished = (!is_shown).then_some((era, rounds));
        match certificate.attestations.iter().any(|it| it.plant.id() == replica.identity().id()) {
            true => !is_shown || self.published.as_ref() != Some(certificate),
            false => !is_shown && rounds >= UNPUBLISHED_ROUNDS_MAX,
        }
    }

    fn go_round(
        &mut self,
        replica: &Plant,
        all: &Archive,
        (errand, was_to_leap): (&Errand, bool),
        dropping: &Dropping,
    ) -> Result<Option<PlannedDrop>> {
        let archive = &self.report.places.usable(all)?;
        if let Some((certificate, rule)) = errand.leap.as_ref().filter(|(it, _)| self.held != Some(it.era))
            && !dropping.is_under_way
            && self.leap_if_due(replica, all, (certificate, *rule), was_to_leap)?
        {
            return Ok(None);
        }
        let Some(covered) = self.compare(replica, archive, errand.base)? else { return Ok(None) };
        let Some((certificate, attested)) = errand.attested.as_ref().zip(self.base.clone()) else { return Ok(None) };
        let is_published = self.is_to_publish(replica, certificate);
        if is_published {
            self.publish(all, certificate, &attested)?;
        }
        // A place that fails here fails its next era too, and that is reported.
        let (places, outline) = (&self.report.places, (self.report.places.outline(), errand.base));
        if errand.vouches && self.accepted != outline && places.accept(all, &attested).is_ok() {
            self.accepted = outline;
        }
        let mut limit = covered.min(dropping.unsettled).min(replica.store().replayed_from());
        limit = limit.min(self.report.unchecked.unwrap_or(limit));
        // Another program may have taken some of the disk since the start.
        let config = match replica.store().disk_free_bytes().filter(|free| *free < self.report.kept_bytes) {
            Some(free_bytes) => self.config.within(free_bytes + replica.used_bytes()?),
            None => self.config,
        };
        if self.report.kept_bytes < config.kept_bytes() || errand.unrivalled == 0 || dropping.is_under_way {
            return Ok(None);
        }
        if errand.unrivalled < attested.era() {
            let last = replica.manifest_among(archive, &attested, errand.unrivalled)?;
            limit = limit.min(replica.store().snapshot().compare(archive, Some(&last))?.first_sealed());
        }
        let Some(floor) = replica.wanted_floor(&config, self.report.kept_bytes, limit) else {
            return Ok(None);
        };
        // Without a certificate, nobody could find the history in a place once the plants are gone.
        if !is_published {
            self.publish(all, certificate, &attested)?;
        }
        let grounds = Grounds { all: all.clone(), places: self.report.places.clone(), attested, config: self.config };
        replica.plan_drop(grounds, errand.unrivalled, floor, limit, &mut self.report.twin)
    }

    /// True if the plant is to start again. If it `was_to_leap` a round ago, it has read its eras back then.
    fn leap_if_due(
        &mut self,
        replica: &Plant,
        all: &Archive,
        (certificate, rule): (&Certificate, LeapRule),
        was_to_leap: bool,
    ) -> Result<bool> {
        let archive = &self.report.places.usable(all)?;
        let era = &replica.manifest(archive, certificate.era)?;
        if replica.store().rival_eras(archive, era)?.is_empty() {
            if replica.holds_era(archive, era)? {
                self.held = Some(era.into());
                return Ok(false);
            }
            if !rule.is_unsupplied
                && !replica.is_far_behind(archive, era, (rule.lag_bytes, self.config.era_bytes_max()))?
            {
                return Ok(false);
            }
        }
        if !rule.is_newcomer {
            self.publish(all, certificate, era)?;
            let depth = if was_to_leap && !rule.has_turn { Depth::Size } else { Depth::Bytes };
            let copies = &self.report.places.copies(all, self.config.copies_min)?;
            replica.secure_for_leap(copies, era, depth)?;
            if depth == Depth::Bytes {
                let end = replica.store().snapshot().position();
                replica.secure_logged_photos((copies, self.config.copies_min), era, end)?;
            }
            if !self.report.places.still_keep(all, era)? {
                return Ok(false);
            }
        }
        if rule.has_turn {
            replica.store().request_leap(era)?;
        }
        self.report.must_leap = true;
        Ok(true)
    }

    /// The position before which the base has all of the log. None unless it is held, and follows the floor's era.
    fn compare(&mut self, replica: &Plant, archive: &Archive, base: Option<EraId>) -> Result<Option<LogPosition>> {
        let (held, earlier) = (replica.store().snapshot(), self.report.covered);
        let is_new = earlier.is_none_or(|(era, _)| era != base);
        if let Some((_, covered)) = earlier.filter(|it| !is_new && self.is_cover_final && it.1 >= held.floor_position())
        {
            return Ok(Some(covered));
        }
        // The base goes back to none if every era is lost.
        let mut from = earlier.filter(|_| base.is_some() || !is_new).map_or(LogPosition(0), |(_, position)| position);
        let mut manifest = self.base.clone().filter(|_| base.is_some());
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
        self.is_cover_final = covered == first_sealed && covered < held.position();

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
