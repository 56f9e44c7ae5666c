//! Checking old eras for rot while the fleet runs.
//!
//! For each era that a plant drops, it reads one object of any earlier era. That adds about a seventh to what a drop reads, and
//! forty plants then check several times as much as the archive gains.

use crate::Plant;
use std::ops::Range;
use twinlaw_archive::{Archive, Begun, Manifest};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// However far the floor has risen since the last round.
const CHECKS_MAX: usize = 8;

#[derive(Default)]
pub(super) struct Scrubbing {
    /// The floor's era when the last checks began.
    passed: Option<u32>,
    /// At a far archive they take seconds, for which no round waits.
    checks: Option<Begun<()>>,
}

impl Scrubbing {
    /// `seed` must be fresh.
    pub fn go_on(&mut self, replica: &Plant, archive: &Archive, seed: u64) {
        let Some(floor) = replica.store().snapshot().floor().map(|(_, era)| era.clone()) else { return };
        if self.checks.as_ref().is_none_or(|checks| !checks.is_running()) {
            let (numbers, own) =
                (self.passed.replace(floor.era()).unwrap_or(floor.era())..floor.era(), archive.clone());
            self.checks = (!numbers.is_empty()).then(|| archive.begin(move || check(&own, &floor, numbers, seed)));
            self.checks.take_if(|checks| !checks.is_running()).into_iter().for_each(Begun::wait);
        }
        for (place, object) in archive.mend_noted() {
            tracing::warn!(place, %object, "mended a copy that an archive had lost or damaged");
        }
    }
}

/// Reads one object for each of the eras with these numbers.
fn check(archive: &Archive, floor: &Manifest, numbers: Range<u32>, seed: u64) {
    let line = archive.line(floor);
    for number in numbers.take(CHECKS_MAX) {
        let choice = xxh3_64_with_seed(&number.to_le_bytes(), seed);
        // A place that fails is reported by the round itself.
        if let Ok(era) = line.era(1 + choice as u32 % floor.era()) {
            archive.spot_check(&era, choice >> 32);
        }
    }
}
