//! What a plant says of its archive.

use super::turns::number;
use super::{Eras, STALE_TURNS};
use crate::PlaceStatus;
use crate::core::PlantCore;
use crate::core::start::listed;
use twinlaw_archive::Certificate;
use twinlaw_history::Hash;

#[derive(Debug, Clone, serde::Serialize)]
pub struct ArchiveStatus {
    pub places: Vec<PlaceStatus>,
    pub min_archives: usize,
    pub budget_bytes: u64,
    /// The store's files, less the cache of the archive.
    pub store_bytes: u64,
    /// The latest era that is known to be attested, or 0.
    pub era: u32,
    pub manifest: Option<Hash>,
    /// The era from which dropped history is read, or 0.
    pub floor_era: u32,
    /// Where the log begins.
    pub floor_bytes: u64,
    /// The log from its first pack on that is in no attested era.
    pub unarchived_bytes: u64,
    /// Copies that this plant has found missing or damaged, and has yet to mend.
    pub bad_copies: u64,
    /// Those that it has mended since it started.
    pub mended_copies: u64,
    /// The keys that this plant took though a dropped order had used them for other content.
    pub reused_keys: Vec<String>,
    /// Why an archive may have history that this plant lacks.
    pub lacks: Option<String>,
    /// Why eras cannot be made, or history cannot be dropped.
    pub stalled: Option<String>,
}

impl PlantCore {
    /// The latest era that this plant knows to be attested.
    pub fn attested_era(&self) -> Option<&Certificate> {
        self.eras.as_ref()?.turns.words.own.attested.as_ref()
    }

    pub(in crate::core) fn archive_status(&self) -> Option<ArchiveStatus> {
        let (eras, held, floor) = (self.eras.as_ref()?, self.replica.store().snapshot(), self.floor_era());
        let (base, covered) = (eras.turns.base(floor), eras.report.covered.map(|(_, position)| position));
        let unasked = |place: &_| PlaceStatus {
            place: ToString::to_string(place),
            id: None,
            problem: Some("it has not answered yet".into()),
        };
        let asked = eras.report.places.status();
        let unasked = eras.archive.places().skip(asked.len()).map(unasked);
        let doubt = self.replica.require_no_doubt().err().map(|error| error.to_string());
        Some(ArchiveStatus {
            places: asked.into_iter().chain(unasked).collect(),
            min_archives: self.config.archiving.copies_min,
            budget_bytes: self.config.archiving.budget_bytes,
            store_bytes: eras.report.kept_bytes,
            era: number(base),
            manifest: base.map(|era| era.manifest),
            floor_era: number(floor),
            floor_bytes: held.floor_position().0,
            unarchived_bytes: held.position().0 - covered.unwrap_or(held.floor_position()).0,
            bad_copies: eras.archive.bad_copies(),
            mended_copies: eras.archive.mended_copies(),
            reused_keys: eras.report.reused_keys.clone(),
            lacks: self.why_it_lacks(eras),
            stalled: [
                doubt,
                self.exchange.why_fetches_stall(),
                self.why_eras_stall(eras).or_else(|| self.exchange.why_photos_are_unarchived()),
            ]
            .into_iter()
            .flatten()
            .reduce(|a, b| format!("{a}. Also, {b}")),
        })
    }

    fn why_eras_stall(&self, eras: &Eras) -> Option<String> {
        let (now_ms, turn_ms) = (self.now.steady_ms, self.config.tuning.era_turn_ms);
        let taken_ms = eras.round.as_ref().filter(|_| eras.tender.is_none()).map(|(.., since_ms)| now_ms - since_ms);
        let slow = taken_ms.max(eras.drops.working_since_ms().map(|ms| now_ms - ms)).filter(|ms| *ms >= turn_ms);
        let slow = slow.map(|ms| format!("this plant has been reading the archive for {} s", ms / 1000));
        let leap =
            self.replica.state().leap_failure.clone().filter(|_| now_ms < eras.started_ms + STALE_TURNS * turn_ms);
        let unable = self.with_era_facts(|facts| (!eras.turns.can_attest(facts)).then(|| eras.turns.unable(facts)));
        let too_few = unable.filter(|_| eras.turns.words.own.is_able).map(|names| {
            format!(
                "too few plants can attest an era, which takes three, at two sites if there are two. These are away, or \
                 have no archive: {}",
                listed(&names)
            )
        });
        slow.or(eras.report.problem.clone())
            .or(eras.problem.clone())
            .or(leap)
            .or_else(|| eras.merges.problem())
            .or(too_few)
    }
}
