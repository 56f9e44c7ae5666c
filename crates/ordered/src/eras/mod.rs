//! A plant's work on the archive. Every call here may wait for a place, however long that takes.
//!
//! `core/eras` decides what is done when.

mod dropping;
mod keys;
mod leaping;
mod logged_photos;
mod making;
mod merging;
mod places;
mod recent;
mod scrubbing;
mod strays;
mod tending;

pub(crate) use dropping::PlannedDrop;
pub(crate) use leaping::{LeapRule, leap_if_asked};
pub(crate) use making::{Attested, Writing, Written};
pub use merging::first_lacked;
pub use places::{PlaceStatus, STAND_IN, why_it_may_cover};
pub(crate) use recent::{Recent, Touched};
pub(crate) use strays::Searched;
pub(crate) use tending::{Dropping, Errand, Report, Tender};

use crate::Plant;
use twinlaw_archive::{Archive, EraId, KeyReach, Manifest, Shape, gather};
use twinlaw_laws::RECALLS;
use twinlaw_replica::{Options, Result};

/// This plant was rebuilt from the archive while some place was an empty folder or a stand-in, or was not yet searched, and has yet to
/// hear all of that place.
pub const DOUBT_NOTE: &str = "archive-unheard";
/// The least budget whose shares are large beside a commit and a floor's file.
pub const DISK_BUDGET_BYTES_MIN: u64 = 32 << 20;
pub const DISK_BUDGET_BYTES: u64 = 8 << 30;
/// An era is sorted in memory, which takes several times this.
const ERA_BYTES_MAX: u64 = 32 << 20;
/// A plant knows so many keys of dropped orders, which takes 64 MB of memory, from at most so many eras. Each start reads them.
const KEY_REACH: KeyReach = KeyReach { eras: 4_096, keys: 8_000_000 };

/// How a plant that has an archive uses it. Plants need not agree on any of this.
#[derive(Debug, Clone, Copy)]
pub struct Archiving {
    pub budget_bytes: u64,
    /// Nothing is dropped until this many different places have it.
    pub copies_min: usize,
    pub shape: Shape,
}

impl Default for Archiving {
    fn default() -> Archiving {
        Archiving { budget_bytes: DISK_BUDGET_BYTES, copies_min: 2, shape: Shape::default() }
    }
}

impl Archiving {
    /// With no more budget than a disk that has this much room for the store. Otherwise it could be full before anything is dropped.
    pub fn within(self, room_bytes: u64) -> Archiving {
        Archiving { budget_bytes: self.budget_bytes.min(room_bytes.max(DISK_BUDGET_BYTES_MIN)), ..self }
    }

    /// An era is due once this much of the log is in none.
    pub(crate) fn era_bytes(&self) -> u64 {
        (self.budget_bytes / 64).min(ERA_BYTES_MAX)
    }

    /// Eras that have fallen behind grow to this size, since each has a fixed cost.
    pub(crate) fn era_bytes_max(&self) -> u64 {
        (self.budget_bytes / 8).min(ERA_BYTES_MAX)
    }

    /// Eras, or drops, that are this far behind put the budget at stake.
    pub(crate) fn late_bytes(&self) -> u64 {
        self.budget_bytes / 8
    }

    /// History is dropped while the store, less its cache, is larger. The cache has a quarter of the budget, and the ends of
    /// dropped runs a sixteenth. The rest is for the reserve, merges, bursts, and eras that are late.
    pub(crate) fn kept_bytes(&self) -> u64 {
        self.budget_bytes / 2
    }

    /// A start reads no more eras' keys than it has room for their nodes.
    pub(crate) fn key_reach(&self) -> KeyReach {
        let eras = self.budget_bytes / u64::from(self.shape.node_bytes);
        KeyReach { eras: eras.clamp(1, KEY_REACH.eras.into()) as u32, ..KEY_REACH }
    }

    /// Scales a plant's files, its cache and its reserve to the budget.
    pub fn fit(&self, options: &mut Options) {
        options.drop_reserve_bytes_max = self.budget_bytes.max(DISK_BUDGET_BYTES_MIN) / 32;
        let store = &mut options.store;
        store.file_bytes = store.file_bytes.min(self.budget_bytes / 32);
        store.checkpoint_bytes = store.checkpoint_bytes.min(store.file_bytes);
        store.archive_disk_bytes = self.budget_bytes / 4;
    }
}

impl Plant {
    /// The manifest of an era that plants have signed.
    fn manifest(&self, archive: &Archive, era: EraId) -> Result<Manifest> {
        self.manifest_from(era, |id| archive.present_manifest(id))
    }

    fn manifest_from(
        &self,
        era: EraId,
        fetch: impl FnOnce(twinlaw_history::Hash) -> twinlaw_archive::Result<Manifest>,
    ) -> Result<Manifest> {
        let manifest = match self.store().snapshot().floor() {
            Some((_, floor)) if floor.id() == era.manifest => floor.clone(),
            _ => fetch(era.manifest)?,
        };
        if (manifest.era(), manifest.fleet()) != (era.number, self.identity().fleet()) {
            return Err(
                twinlaw_archive::Error::Format(format!("{manifest:?} is not this fleet's era {}", era.number)).into()
            );
        }
        Ok(manifest)
    }

    /// The era with this number among those of a manifest. None for 0, which stands for the time before the first.
    fn era_among(&self, archive: &Archive, latest: &Manifest, number: u32) -> Result<Option<EraId>> {
        let eras = self.store().snapshot().eras(latest);
        Ok(self.store().warm(archive, || Ok(eras.manifest_of(number)?))?.map(|manifest| EraId { number, manifest }))
    }

    /// The same for a number from 1 to that of `latest`.
    fn manifest_among(&self, archive: &Archive, latest: &Manifest, number: u32) -> Result<Manifest> {
        let unlisted = || twinlaw_archive::Error::Format(format!("{latest:?} does not list era {number}"));
        match number == latest.era() {
            true => Ok(latest.clone()),
            false => self.manifest(archive, self.era_among(archive, latest, number)?.ok_or_else(unlisted)?),
        }
    }

    fn holds_era(&self, archive: &Archive, manifest: &Manifest) -> Result<bool> {
        merging::holds_seals(self.store(), archive, manifest)
    }

    /// Cold until all is at hand that any hold, release or work list needs besides its own parts.
    pub(crate) fn touch_essentials(&self) -> Result<()> {
        let snapshot = self.store().snapshot();
        gather([snapshot.touch_for_ticks().map_err(Into::into), self.touch_lanes(&snapshot, [RECALLS])]).map(drop)
    }
}
