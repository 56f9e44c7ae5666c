//! Choosing what to drop, and making sure that it is safe to.

use super::Archiving;
use crate::Plant;
use twinlaw_archive::{Archive, Depth, Manifest};
use twinlaw_replica::Result;
use twinlaw_store::{Error, LogPosition, Rise};

/// The cache has a bound of its own.
const CACHE_PREFIX: &str = "cache.";

impl Plant {
    /// The size of the store's files, less its cache.
    pub(super) fn kept_bytes(&self) -> Result<u64> {
        let names = self.disk.list().map_err(Error::from)?;
        // A file may be removed at any moment.
        let size = |name: &String| self.disk.open(name).and_then(|file| file.size_bytes()).unwrap_or(0);
        Ok(names.iter().filter(|name| !name.starts_with(CACHE_PREFIX)).map(size).sum())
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

    /// Checks a rise with the oldest era that will do, up to `last`. Then it reads, from every place, each era that the floor would come
    /// to rest on, and mends what is lacking there. So whatever others have seen, this plant has seen enough copies.
    /// The floor may have to be higher than was asked, up to `limit`. If that is too low, `twin` gets the pack that it must pass.
    pub(super) fn plan_drop(
        &self,
        archive: &Archive,
        (attested, last): (&Manifest, u32),
        mut floor: LogPosition,
        limit: LogPosition,
        twin: &mut Option<LogPosition>,
    ) -> Result<Option<Rise>> {
        let held = self.store().snapshot();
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
            for number in (present + 1..=number).filter(|_| rise.is_some()) {
                let secured = self.secure_era(archive, &self.manifest_among(archive, &era, number)?, Depth::Bytes)?;
                if secured.mended > 0 {
                    tracing::warn!(era = number, objects = secured.mended, "copied what an archive lacked");
                }
            }
            if let Some(rise) = &rise {
                if let Err(error) = self.fold_before_dropping(floor) {
                    tracing::warn!(%error, "cannot look for struck values in the history that is to be dropped");
                }
                self.keep_recent(archive, &rise.applied_to(self.store().snapshot()))?;
            }
            return Ok(rise);
        }
        Ok(None)
    }
}
