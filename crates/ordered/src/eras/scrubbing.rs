//! Checking old eras for rot while the fleet runs.
//!
//! For each era that a plant drops, it reads one object of any earlier era. That adds about a seventh to what a drop reads, and
//! forty plants then check several times as much as the archive gains.

use crate::Plant;
use twinlaw_archive::Archive;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// However far the floor has risen since the last round.
const CHECKS_MAX: usize = 8;

impl Plant {
    /// `passed` is the floor's era at the last call, and `seed` must be fresh.
    pub(super) fn scrub(&self, archive: &Archive, passed: &mut Option<u32>, seed: u64) {
        let Some(floor) = self.store().snapshot().floor().map(|(_, era)| era.clone()) else { return };
        for number in (passed.replace(floor.era()).unwrap_or(floor.era())..floor.era()).take(CHECKS_MAX) {
            let choice = xxh3_64_with_seed(&number.to_le_bytes(), seed);
            // A place that fails is reported by the round itself.
            if let Ok(era) = archive.line(&floor).era(1 + choice as u32 % floor.era()) {
                archive.spot_check(&era, choice >> 32);
            }
        }
        for (place, object) in archive.mend_noted() {
            tracing::warn!(place, %object, "mended a copy that an archive had lost or damaged");
        }
    }
}
