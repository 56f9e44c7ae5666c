//! Writing an era from the log, and attesting another plant's by writing it again.

use crate::Plant;
use bytes::Bytes;
use std::collections::BTreeSet;
use std::sync::Arc;
use twinlaw_archive::{Archive, Depth, EraId, Format, Manifest, Secured, Shape};
use twinlaw_history::Hash;
use twinlaw_replica::{Code, Result};
use twinlaw_store::{Comparison, Error, LogPosition, MemoryDisk, NewEra, Options, Snapshot, Source};

pub(crate) struct Writing {
    /// The era before, which is held.
    pub base: Option<EraId>,
    /// It has all of the log before this.
    pub from: LogPosition,
    pub size_bytes: u64,
    pub shape: Shape,
    /// Packs that another plant has left in the archive.
    pub left: Option<Hash>,
    /// If not, only those are a reason to write.
    pub is_due: bool,
}

#[derive(Debug, Clone, Copy)]
pub(crate) struct Written {
    pub era: EraId,
    /// It has the log's sealed packs before this.
    pub end: LogPosition,
}

#[derive(Debug)]
pub(crate) enum Attested {
    /// This plant got the same bytes for this era, which is the one that it was asked about or leads to it.
    Same(EraId),
    /// The era has history that has yet to come here, or follows one that has lost.
    Not,
    False(String),
}

fn kept_log(lost: &dyn std::error::Error, era: u32) -> twinlaw_replica::Error {
    let detail = format!(
        "{lost}. This plant keeps its log, which may have the last sound copy of era {era}. Bring back an archive that has that \
         era, or the plant that wrote it. Failing that, keep a backup of this plant, and wipe it once other plants have all its \
         history"
    );
    twinlaw_replica::Error::new(Code::Damaged, detail)
}

impl Plant {
    fn new_era<'a>(
        &self,
        (archive, held): (&'a Archive, &'a Snapshot),
        previous: Option<&'a Manifest>,
        shape: Shape,
        source: Source,
    ) -> NewEra<'a> {
        let options = Options {
            has_heads: false,
            first_dictionary_packs: usize::MAX,
            archive_disk_bytes: 0,
            ..self.store().options().clone()
        };
        let (format, scratch) = (Format::allowed_by(held.formats()), Arc::new(MemoryDisk::new(0)));
        NewEra { archive, previous, shape, format, source, held: Some(held), scratch, options }
    }

    /// As [`Plant::manifest`], mostly without a round trip.
    fn recent_manifest(&self, archive: &Archive, era: EraId) -> Result<Manifest> {
        self.manifest_from(era, |id| archive.recent_manifest(id))
    }

    /// None if there is nothing to write.
    pub(crate) fn write_era(&self, archive: &Archive, writing: Writing) -> Result<Option<Written>> {
        let (held, base) =
            (self.store().snapshot(), writing.base.map(|era| self.recent_manifest(archive, era)).transpose()?);
        let comparison = held.compare(archive, base.as_ref())?;
        let left = writing.left.map_or(Ok(Vec::new()), |object| self.left_packs(archive, &comparison, object));
        // That plant offers them again, and must not hold up the eras of all.
        let left = left.inspect_err(|error| tracing::warn!(%error, "cannot use the packs that a plant has left"));
        let left = left.unwrap_or_default();
        let from = writing.from.min(comparison.first_sealed()).max(held.floor_position());
        let logged = || comparison.lacked(from..held.position());
        let packs = || left.iter().cloned().map(Ok).chain(logged().map(|pack| Ok(pack?.1))).peekable();
        let mut first = (writing.is_due || !left.is_empty()).then(packs);
        if first.as_mut().is_none_or(|packs| packs.peek().is_none()) {
            return Ok(None);
        }
        let manifest = self
            .new_era((archive, &held), base.as_ref(), writing.shape, Source::Own)
            .write_up_to(writing.size_bytes, || first.take().unwrap_or_else(packs))?;
        Ok(Some(Written { era: (&manifest).into(), end: held.compare(archive, Some(&manifest))?.first_sealed() }))
    }

    /// How far another plant's era has this log. None unless the era is held, and goes on from the floor's and from `earlier`.
    pub(crate) fn measure_era(&self, archive: &Archive, era: EraId, earlier: Option<EraId>) -> Result<Option<Written>> {
        let manifest = self.manifest(archive, era)?;
        let goes_on = earlier.map(|it| self.era_among(archive, &manifest, it.number)).transpose()?.flatten() == earlier;
        if !goes_on || !self.holds_era(archive, &manifest)? || !self.store().rival_eras(archive, &manifest)?.is_empty()
        {
            return Ok(None);
        }
        Ok(Some(Written { era, end: self.store().snapshot().compare(archive, Some(&manifest))?.first_sealed() }))
    }

    /// As [`Archive::secure`], for an era whose history this plant is about to drop. If an object is sound in no place, it writes
    /// the era again from its log. That gives the same objects if the log has the packs in the era's order, as its writer's does.
    pub(super) fn secure_era(&self, archive: &Archive, era: &Manifest, depth: Depth) -> Result<Secured> {
        let lost = match archive.secure(era, depth) {
            Err(error) if error.is_bad_copy() => error,
            secured => return Ok(secured?),
        };
        self.write_from_log(archive, era, era.era(), era);
        twinlaw_archive::Error::unless_lost(archive.secure(era, depth))?.ok_or_else(|| kept_log(&lost, era.era()))
    }

    /// As [`Plant::manifest_among`], for such an era. A manifest that is sound in no place is written again too.
    pub(super) fn manifest_to_drop(&self, archive: &Archive, latest: &Manifest, number: u32) -> Result<Manifest> {
        let failure = match self.manifest_among(archive, latest, number) {
            Ok(manifest) => return Ok(manifest),
            Err(error) => error,
        };
        let Some(era) = self.era_among(archive, latest, number)? else { return Err(failure) };
        let find = || twinlaw_archive::Error::unless_lost(archive.manifest(era.manifest));
        // An upgrade may have changed the format just before that era, or just after it.
        let neighbours = [number + 1, number - 1].into_iter().filter(|it| (1..=latest.era()).contains(it));
        for model in neighbours.flat_map(|it| self.manifest_among(archive, latest, it)) {
            if find()?.is_none() {
                self.write_from_log(archive, latest, number, &model);
            }
        }
        find()?.ok_or_else(|| kept_log(&failure, number))
    }

    /// Tries to write one of the eras up to `latest`, in the shape and the format of `model`.
    fn write_from_log(&self, archive: &Archive, latest: &Manifest, number: u32, model: &Manifest) {
        let held = self.store().snapshot();
        let write = || -> Result<()> {
            let is_logged = held.floor().is_none_or(|(_, floor)| floor.era() < number);
            if is_logged && self.store().rival_eras(archive, latest)?.is_empty() && self.holds_era(archive, latest)? {
                let previous = match number == latest.era() {
                    true => latest.previous().map(|id| archive.manifest(id)).transpose()?,
                    false => (number > 1).then(|| self.manifest_among(archive, latest, number - 1)).transpose()?,
                };
                let eras = held.eras(latest);
                let count = self.store().warm(archive, || Ok(eras.packs_in(number)?))?;
                let comparison = held.compare(archive, previous.as_ref())?;
                let packs = comparison.lacked(held.floor_position()..held.position()).map(|pack| Ok(pack?.1));
                let era = self.new_era((archive, &held), previous.as_ref(), model.shape(), Source::Own);
                era.write_like(model, packs.take(count as usize))?;
            }
            Ok(())
        };
        write().unwrap_or_else(|error| tracing::debug!(%error, era = number, "cannot write an era again from the log"));
    }

    /// Those that are valid, have no seal, and are in no era.
    fn left_packs(&self, archive: &Archive, base: &Comparison<'_>, object: Hash) -> Result<Vec<Bytes>> {
        let packs = base.unsealed_and_lacked(archive.left_packs(object)?)?;
        let mut spool = self.store().outgoing_spool();
        packs.iter().try_for_each(|pack| spool.append_pack(pack))?;
        self.store().verify(spool, Source::Peer)?;
        Ok(packs)
    }

    /// Writes one era again: the first that leads to `sought` and that this plant does not trust, or else `sought`
    /// itself. It trusts the `known` eras, and all before them. If there are `lines`, one of them must lead to `sought`.
    pub(crate) fn attest_era(
        &self,
        archive: &Archive,
        sought: EraId,
        known: &[EraId],
        lines: &Option<BTreeSet<EraId>>,
    ) -> Result<Attested> {
        let sought = self.recent_manifest(archive, sought)?;
        if let Some(lines) = lines {
            let is_followed = |era: &EraId| Ok(self.era_among(archive, &sought, era.number)? == Some(*era));
            if !lines.iter().map(is_followed).collect::<Result<Vec<_>>>()?.contains(&true) {
                return Ok(Attested::Not);
            }
        }
        let trusted = self.last_trusted(archive, &sought, known)?;
        let next = self.manifest_among(archive, &sought, trusted.map_or(0, |era| era.number) + 1)?;
        if !self.holds_era(archive, &next)? {
            return Ok(Attested::Not);
        }
        let held = self.store().snapshot();
        // The decree has yet to come here, or the era would keep the fleet from rolling back.
        if next.format() > Format::allowed_by(held.formats()) {
            return Ok(Attested::Not);
        }
        let previous = trusted.map(|era| self.recent_manifest(archive, era)).transpose()?;
        let again = self.new_era((archive, &held), previous.as_ref(), next.shape(), Source::Peer);
        Ok(match again.write_again(&next) {
            Ok(again) if again.id() == next.id() => Attested::Same((&next).into()),
            Ok(_) => Attested::False("its packs give another era".into()),
            Err(error @ (Error::Refused(_) | Error::Missing(_))) => Attested::False(error.to_string()),
            Err(error) => return Err(error.into()),
        })
    }

    /// The last era before `sought` that is known, or comes before one that is.
    fn last_trusted(&self, archive: &Archive, sought: &Manifest, known: &[EraId]) -> Result<Option<EraId>> {
        let latest = known.iter().max().map(|era| self.recent_manifest(archive, *era)).transpose()?;
        let Some(latest) = latest else { return Ok(None) };
        for number in (1..=latest.era().min(sought.era().saturating_sub(1))).rev() {
            let theirs = self.era_among(archive, sought, number)?;
            if theirs.is_some_and(|it| known.contains(&it)) || theirs == self.era_among(archive, &latest, number)? {
                return Ok(theirs);
            }
        }
        Ok(None)
    }
}
