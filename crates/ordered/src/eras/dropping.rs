//! Choosing what to drop, and making sure that it is safe to.

use super::Archiving;
use super::places::Places;
use crate::Plant;
use std::collections::BTreeSet;
use twinlaw_archive::{Archive, Depth, EraId, Manifest};
use twinlaw_history::Hash;
use twinlaw_replica::Result;
use twinlaw_store::{Error, LogPosition, Rise};

/// The cache has a bound of its own.
const CACHE_PREFIX: &str = "cache.";

/// A rise that the store has checked, and what is left to do before it.
pub(crate) struct PlannedDrop {
    rise: Rise,
    /// The era on which the floor is to rest.
    era: Manifest,
    /// The eras after the present floor's that have yet to be found in enough places.
    pub unsecured: Vec<EraId>,
    grounds: Grounds,
}

/// What a round has found, and a drop goes by.
pub(super) struct Grounds {
    pub all: Archive,
    pub places: Places,
    pub attested: Manifest,
    pub config: Archiving,
}

impl Grounds {
    fn copies(&self) -> Result<Archive> {
        self.places.copies(&self.all, self.config.copies_min)
    }
}

impl PlannedDrop {
    /// Whether enough of this plant's own copies are among the places with these ids.
    pub fn has_enough_copies_among(&self, ids: &BTreeSet<Hash>) -> bool {
        self.grounds.places.ids_of_copies().filter(|id| ids.contains(id)).count() >= self.grounds.config.copies_min
    }
}

impl Plant {
    /// The size of the store's files, less its cache.
    pub fn kept_bytes(&self) -> Result<u64> {
        self.bytes_of_files_if(|name| !name.starts_with(CACHE_PREFIX))
    }

    /// The floor that brings the store within its budget, or else the highest up to `limit`.
    pub(super) fn wanted_floor(&self, config: &Archiving, kept_bytes: u64, limit: LogPosition) -> Option<LogPosition> {
        let (held, stretches) = (self.store().snapshot(), self.store().closed());
        let (floor, excess_bytes) = (stretches.first()?.start, kept_bytes.checked_sub(config.kept_bytes())?);
        // The index and the parity shrink with the log.
        let share = excess_bytes as f64 / kept_bytes as f64;
        let wanted = LogPosition(floor.0 + ((held.position().0 - floor.0) as f64 * share) as u64);
        let ends = || stretches.iter().map(|stretch| stretch.end).take_while(|end| *end <= limit);
        let end = ends().find(|end| *end >= wanted).or_else(|| ends().last())?;
        // Each rise logs a memo, which must not be the reason for the next.
        held.packs_between(floor..limit).next().map(|_| end)
    }

    /// Checks a rise with the oldest era that will do, up to `last`.
    /// The floor may have to be higher than was asked, up to `limit`. If that is too low, `twin` gets the pack that it must pass.
    pub(super) fn plan_drop(
        &self,
        grounds: Grounds,
        last: u32,
        mut floor: LogPosition,
        limit: LogPosition,
        twin: &mut Option<LogPosition>,
    ) -> Result<Option<PlannedDrop>> {
        let (held, archive, attested) = (self.store().snapshot(), &grounds.copies()?, &grounds.attested);
        let present = held.floor().map_or(0, |(_, era)| era.era());
        let mut number = present.max(1);
        while number <= last {
            let era = self.manifest_to_drop(archive, attested, number)?;
            if held.compare(archive, Some(&era))?.first_sealed() < floor {
                number += 1;
                continue;
            }
            let rise = match self.store().warm(archive, || self.store().plan_rise(floor, &era)) {
                Err(Error::Floor(_)) if number < attested.era() => {
                    number += 1;
                    continue;
                }
                Err(twins @ Error::Twins { staying, .. }) => {
                    let mut ends = self.store().closed().into_iter().map(|stretch| stretch.end);
                    floor = ends
                        .find(|end| staying < *end && *end <= limit)
                        .ok_or(twins)
                        .inspect_err(|_| *twin = Some(staying))?;
                    continue;
                }
                planned => planned?,
            };
            let Some(rise) = rise else { break };
            let ids = (present + 1..=number).map(|number| self.era_among(archive, &era, number));
            let unsecured = ids.filter_map(Result::transpose).collect::<Result<_>>()?;
            return Ok(Some(PlannedDrop { rise, era, unsecured, grounds }));
        }
        Ok(None)
    }

    /// Looks for one of a drop's eras in every place, and mends what is lacking there. If it has read the era back from each, it gives
    /// those places' ids.
    pub(crate) fn secure_for_drop(&self, planned: &mut PlannedDrop, era: EraId, depth: Depth) -> Result<Vec<Hash>> {
        let archive = &planned.grounds.copies()?;
        let secured = self.secure_era(archive, &self.manifest_to_drop(archive, &planned.era, era.number)?, depth)?;
        if secured.mended > 0 {
            tracing::warn!(era = era.number, objects = secured.mended, "copied what an archive lacked");
        }
        planned.unsecured.retain(|other| *other != era);
        let is_whole = depth == Depth::Bytes && secured.failures.is_empty();
        Ok(planned.grounds.places.ids_of_copies().filter(|_| is_whole).collect())
    }

    /// Puts at hand what work under the new floor needs. None if a place has changed since the round.
    pub(crate) fn prepare_rise(&self, planned: PlannedDrop, now_ms: u64) -> Result<Option<Rise>> {
        let PlannedDrop { rise, era, unsecured, grounds } = planned;
        assert!(unsecured.is_empty(), "each era is in enough places before its history is dropped");
        let (archive, risen) = (&grounds.copies()?, rise.applied_to(self.store().snapshot()));
        self.secure_logged_photos((archive, grounds.config.copies_min), &era, risen.floor_position())?;
        if let Err(error) = self.fold_before_dropping(risen.floor_position(), &era) {
            tracing::warn!(%error, "cannot look for struck values in the history that is to be dropped");
        }
        self.store().save_ends(&rise);
        self.keep_recent(archive, &rise.applied_to(self.store().snapshot()), now_ms)?;
        // No key may pass for new in the moment after its order is dropped.
        let read = || risen.blocks().order_keys.read(archive, &era, grounds.config.key_reach());
        while twinlaw_archive::Error::unless_lost(read())? == Some(false) {}
        Ok(grounds.places.still_keep(&grounds.all, &grounds.attested)?.then_some(rise))
    }
}
