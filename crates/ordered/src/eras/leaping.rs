//! Whether a plant goes on from the latest era, rather than fetch all that it lacks.

use crate::Plant;
use twinlaw_archive::{Archive, Depth, Manifest};
use twinlaw_replica::{FeedLives, Opening, Result};
use twinlaw_store::{Loss, Store};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct LeapRule {
    /// A plant leaps if it lacks eras of more than this size, besides the latest.
    pub lag_bytes: u64,
    /// No other plant has the era, so it leaps if it lacks any of it.
    pub is_unsupplied: bool,
    /// Its log has nothing that it ever answered for, so the leap is no drop.
    pub is_newcomer: bool,
    /// If not, it only finds out whether it must leap.
    pub has_turn: bool,
}

/// Makes the leap that the last life asked for. It gives the store, and why the leap failed if it did.
pub(crate) fn leap_if_asked(store: Store, opening: &Opening) -> Result<(Store, Option<String>)> {
    let archive = opening.options.archive.as_ref();
    let Some((archive, asked)) = archive.and_then(|it| Some((it, store.take_leap_request().transpose()?))) else {
        return Ok((store, None));
    };
    let lives = FeedLives::read(&store, &Loss::all(&*opening.disk)?);
    let failure = match asked.and_then(move |era| store.leap(archive, &era).map(|()| era.era())) {
        Ok(era) => {
            tracing::info!(era, "going on from the archive's latest era");
            None
        }
        Err(error) => {
            tracing::error!(%error, "cannot go on from the archive's latest era");
            Some(format!("this plant could not go on from the latest era, and will try again: {error}"))
        }
    };
    let store = opening.open_store()?;
    if failure.is_none() {
        lives.carry_to(&store);
    }
    Ok((store, failure))
}

impl Plant {
    /// For an era that is not held. A merge of directories counts as no more than `era_bytes_max`. A tiny era counts as a
    /// sixteenth of that, since each costs a round trip here, and several to the plant that would serve it.
    pub(super) fn is_far_behind(
        &self,
        archive: &Archive,
        latest: &Manifest,
        (lag_bytes, era_bytes_max): (u64, u64),
    ) -> Result<bool> {
        let (mut next, mut lacked_bytes) = (latest.previous(), 0);
        while let Some(id) = next.filter(|_| lacked_bytes <= lag_bytes) {
            let era = archive.manifest(id)?;
            if self.holds_era(archive, &era)? {
                break;
            }
            // An era takes about twice the room of its log.
            let log_bytes = era.objects().map(|(_, size_bytes)| size_bytes).sum::<u64>() / 2;
            lacked_bytes += log_bytes.clamp(era_bytes_max / 16, era_bytes_max);
            next = era.previous();
        }
        Ok(lacked_bytes > lag_bytes)
    }

    /// A leap drops the whole log, so each era that has some of it must be in enough places.
    pub(super) fn secure_for_leap(&self, archive: &Archive, latest: &Manifest, depth: Depth) -> Result<()> {
        let held = self.store().snapshot();
        let mut numbers = held.compare(archive, Some(latest))?.eras_with_log()?;
        // An era often ends amid a shift's photos, which no seal covers.
        let beside = Vec::from_iter(numbers.iter().flat_map(|number| [number - 1, number + 1]));
        numbers.extend(beside.into_iter().filter(|number| (1..latest.era()).contains(number)));
        let first_rival = self.store().rival_eras(archive, latest)?.first().map(Manifest::era);
        numbers.extend(first_rival.unwrap_or(latest.era())..=latest.era());
        for number in numbers {
            self.secure_era(archive, &self.manifest_among(archive, latest, number)?, depth)?;
        }
        Ok(())
    }
}
