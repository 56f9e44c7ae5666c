//! Reading, checking and mending an archive with no node running.

mod photos;
mod strays;

pub use strays::StrayLine;

use super::{FolderError, random_bytes};
use crate::{Code, Error, ExportRequest, Options, Result};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use tempfile::TempDir;
use twinlaw_archive::{Archive, Certificate, Depth, EraId, Manifest, Place, ReadOnly, Record, Search, Secured};
use twinlaw_history::{Enrolment, FleetId, Hash, Identity};
use twinlaw_ordered::{STAND_IN, first_lacked, why_it_may_cover};
use twinlaw_store::{Disk, NewEra, Outcome, RealDisk, Source, Store};

const NO_ID: &str = "has no sound file `id`";

/// The history in some places, through the latest era that plants of its fleet have signed.
pub struct Archived {
    places: Vec<Arc<dyn Place>>,
    /// The same places, which it cannot change.
    archive: Archive,
    certificate: Certificate,
    latest: Manifest,
    /// What each place had at the opening, or why that is unknown.
    records: Vec<Result<Record, String>>,
    /// A place becomes a copy even though some objects are sound in no place.
    pub accepts_loss: bool,
}

type Found<T> = twinlaw_archive::Result<T>;

fn failed(error: twinlaw_archive::Error) -> Error {
    Error::new(Code::Damaged, error.to_string())
}

fn scratch() -> Result<(TempDir, Arc<dyn Disk>)> {
    let folder = tempfile::tempdir().map_err(FolderError::at(&std::env::temp_dir()))?;
    let disk = Arc::new(RealDisk::open(folder.path())?);
    Ok((folder, disk))
}

fn store_options(fleet: FleetId) -> twinlaw_store::Options {
    let seed = u64::from_le_bytes(*random_bytes().first_chunk().expect("8 of 32 bytes"));
    twinlaw_store::Options { archive_disk_bytes: 0, ..twinlaw_store::Options::plant(fleet, seed) }
}

/// The greatest era whose manifest some place has. Earlier releases gave a place certificates of eras that it had missed.
fn last_readable(archive: &Archive, greatest: &Certificate, fleet: FleetId) -> Found<(Certificate, Manifest)> {
    let earlier = (1..greatest.era.number).rev();
    let earlier = earlier.filter_map(|number| archive.certificate(number, fleet, |era| era.number == number));
    for certificate in [greatest.flawless(fleet)].into_iter().chain(earlier) {
        if let Some(manifest) = twinlaw_archive::Error::unless_lost(archive.manifest(certificate.era.manifest))? {
            return Ok((certificate, manifest));
        }
    }
    Ok((greatest.clone(), archive.manifest(greatest.era.manifest)?))
}

impl Archived {
    pub fn open(places: Vec<Arc<dyn Place>>, fleet: FleetId) -> Result<Archived> {
        let guarded = places.iter().map(|place| Arc::new(ReadOnly(place.clone())) as Arc<dyn Place>);
        let archive = Archive::new(guarded.collect()).among(&Vec::from_iter(0..places.len()), 1);
        let records = Vec::from_iter((0..places.len()).map(|index| archive.survey(index, fleet, Search::Thorough)));
        let tips = records.iter().flatten().flat_map(Record::tips);
        let Some(greatest) = tips.max_by_key(|it| (it.era, it.signers(fleet).count())) else {
            records.into_iter().try_for_each(|record| record.map(drop)).map_err(failed)?;
            return Err(Error::new(Code::BadInput, "the archive has no era that a plant of this fleet has signed"));
        };
        let (certificate, latest) = last_readable(&archive, greatest, fleet).map_err(failed)?;
        let records = records.into_iter().map(|record| record.map_err(|error| error.to_string())).collect();
        Ok(Archived { places, archive, certificate, latest, records, accepts_loss: false })
    }

    /// Fails if some place may have a later era than any shows.
    pub fn require_known(&self) -> Result<()> {
        let records = || self.records.iter().flatten();
        for (place, record) in self.places.iter().zip(&self.records) {
            let why = match record {
                Err(error) => Some(error.clone()),
                Ok(it) if it.id.is_none() && (it.latest().is_none() || self.places.len() > 1) => {
                    Some(format!("the archive {place} {NO_ID}"))
                }
                Ok(it) => why_it_may_cover(it, records())
                    .or_else(|| it.doubt_among(records()))
                    .map(|why| format!("the archive {place}: {why}")),
            };
            if let Some(why) = why {
                return Err(Error::new(
                    Code::Damaged,
                    format!("{why}. It may have later eras: leave it out to go without"),
                ));
            }
        }
        Ok(())
    }

    /// Says which eras have a certificate, and are in no place.
    pub fn loss(&self) -> Option<String> {
        let (certified, kept) = (self.records.iter().flatten().map(Record::eras).max()?, self.latest.era());
        (certified > kept)
            .then(|| format!("era {certified} has a certificate, but no archive here has the eras after {kept}"))
    }

    fn earlier_tips(&self) -> impl Iterator<Item = &Certificate> {
        let tips = BTreeMap::from_iter(self.records.iter().flatten().flat_map(Record::tips).map(|it| (it.era, it)));
        tips.into_values().filter(|tip| tip.era < EraId::from(&self.latest))
    }

    /// The certificates of the tips of all rival lines.
    fn rivals(&self) -> Found<Vec<&Certificate>> {
        let (line, mut rivals) = (self.archive.line(&self.latest), Vec::new());
        for tip in self.earlier_tips() {
            rivals.extend((!line.has(tip.era)?).then_some(tip));
        }
        Ok(rivals)
    }

    /// The same despite lost objects. A tip that may be a rival counts as one, unless its own manifest is lost.
    fn remaining_rivals(&self) -> Found<Vec<&Certificate>> {
        let (line, mut rivals) = (self.archive.line(&self.latest), Vec::new());
        for tip in self.earlier_tips() {
            if twinlaw_archive::Error::unless_lost(line.has(tip.era))? != Some(true)
                && twinlaw_archive::Error::unless_lost(self.archive.manifest(tip.era.manifest))?.is_some()
            {
                rivals.push(tip);
            }
        }
        Ok(rivals)
    }

    /// The eras with these numbers that only a rival line has.
    pub fn rival_eras(&self, numbers: &RangeInclusive<u32>) -> Result<Vec<Manifest>> {
        self.list_rival_eras(numbers).map_err(failed)
    }

    /// Whether no place has a sound copy of some object that it takes to list those.
    pub fn are_rivals_unlisted(&self, numbers: &RangeInclusive<u32>) -> bool {
        self.list_rival_eras(numbers).is_err_and(|error| error.is_bad_copy())
    }

    fn list_rival_eras(&self, numbers: &RangeInclusive<u32>) -> Found<Vec<Manifest>> {
        let (line, mut eras) = (self.archive.line(&self.latest), BTreeMap::new());
        for tip in self.rivals()? {
            let rival = self.archive.line(&self.archive.manifest(tip.era.manifest)?);
            let own = line.shared_with(tip.era)? + 1..=tip.era.number;
            for number in own.filter(|number| numbers.contains(number)) {
                let era = rival.era(number)?;
                eras.insert(EraId::from(&era), era);
            }
        }
        Ok(eras.into_values().collect())
    }

    /// What is wrong with such an era, in the places whose certificates say that they have it.
    pub fn verify_rival(&self, era: &Manifest) -> Result<Vec<String>> {
        let mut problems = Vec::new();
        for (index, record) in self.records.iter().enumerate() {
            if let Ok(record) = record
                && self.archive.line(era).kept_by(record).map_err(failed)? == era.era()
            {
                problems.extend(self.archive.among(&[index], 1).faults(era).map(|fault| fault.to_string()));
            }
        }
        Ok(problems)
    }

    /// The rival lines of which the latest era lacks something.
    fn unmerged(&self) -> Found<Vec<(&Certificate, Manifest)>> {
        let (line, mut unmerged) = (self.archive.line(&self.latest), Vec::new());
        for certificate in self.rivals()? {
            let rival = self.archive.manifest(certificate.era.manifest)?;
            unmerged.extend((!line.has_merged(&self.archive.line(&rival))?).then_some((certificate, rival)));
        }
        Ok(unmerged)
    }

    /// Names each of those.
    pub fn verify_lines(&self) -> Vec<String> {
        let describe = |(_, tip): &(_, Manifest)| {
            format!(
                "a rival line of eras, which ends at era {} with the manifest {}, has history that the latest era lacks. Plants \
                 put that into a later era",
                tip.era(),
                tip.id()
            )
        };
        let unread = |error| vec![format!("a rival line of eras cannot be read: {error}")];
        self.unmerged().map_or_else(unread, |tips| tips.iter().map(describe).collect())
    }

    pub fn latest(&self) -> &Manifest {
        &self.latest
    }

    /// The plants that have signed the latest era, and with it all before it.
    pub fn attesters(&self) -> impl Iterator<Item = &Enrolment> {
        self.certificate.signers(self.latest.fleet())
    }

    /// `number` is from 1 to that of the latest.
    pub fn era(&self, number: u32) -> Result<Manifest> {
        self.archive.line(&self.latest).era(number).map_err(failed)
    }

    pub fn is_manifest_lost(&self, number: u32) -> bool {
        self.archive.line(&self.latest).era(number).is_err_and(|error| error.is_bad_copy())
    }

    /// Copies what is left of such eras.
    pub fn mend_unlisted(&self) -> Result<()> {
        let archive = Archive::new(self.places.clone());
        (0..self.places.len()).try_for_each(|index| archive.copy_listed(index)).map_err(failed)
    }

    /// Why the places may have objects of eras after the latest that can be read.
    pub fn why_last_eras_are_unlisted(&self) -> Option<String> {
        let records = || self.records.iter().flatten();
        let doubt = || records().find_map(|it| it.doubt_among(records())).map(ToString::to_string);
        self.loss().or_else(doubt)
    }

    /// Why a new place that got all that can be read would still hide the last eras, if that loss is not accepted.
    pub fn obstacle_to_copies(&self) -> Option<String> {
        self.why_last_eras_are_unlisted().filter(|_| !self.accepts_loss)
    }

    /// Why some place would not count as a copy, or would not give the latest era by itself, even if it had every object.
    pub fn verify_places(&self) -> Vec<String> {
        let (fleet, mut ids) = (self.latest.fleet(), BTreeSet::new());
        // A later era is being published, and no plant has dropped anything for it.
        let published = self.records.iter().flatten().map(|it| it.announced.map_or(it.eras(), |era| era.number)).max();
        let wanted = self.latest.era().min(published.unwrap_or(0));
        let mut lacks = |index| -> Found<Vec<String>> {
            let record = self.archive.survey(index, fleet, Search::Thorough)?;
            let id = match record.id {
                None => Some(NO_ID.to_owned()),
                Some(id) => (!ids.insert(id)).then(|| "has the same id as another".to_owned()),
            };
            let behind = match self.archive.line(&self.latest).kept_by(&record)? {
                kept if kept >= wanted => None,
                0 => Some("has no certificate, so it is no copy until all eras have been mended".to_owned()),
                kept => {
                    Some(format!("has no certificate after era {kept}, so by itself it lacks the eras up to {wanted}"))
                }
            };
            let flawed = record.certificates.iter().filter(|(_, it)| !it.is_flawless(fleet)).map(|(name, _)| name);
            let damaged = flawed.chain(&record.damaged).map(|name| format!("has a damaged certificate, {name}"));
            let doubt = record.doubt.iter().filter(|_| record.damaged.is_empty());
            let doubt = doubt.map(|(_, why)| format!("may hide eras: {why}"));
            Ok(id.into_iter().chain(behind).chain(damaged).chain(doubt).collect())
        };
        let problems = self.places.iter().enumerate().flat_map(|(index, place)| match lacks(index) {
            Ok(lacks) => lacks.iter().map(|lack| format!("the archive {place} {lack}")).collect(),
            Err(error) => vec![error.to_string()],
        });
        problems.chain(self.loss()).collect()
    }

    /// What is wrong with an era. Each place must have each of its objects and photos, and writing the era again from its packs,
    /// with every signature checked, must give those very objects.
    pub fn verify(&self, era: &Manifest) -> Result<Vec<String>> {
        let mut problems = Vec::from_iter(self.archive.faults(era).map(|fault| fault.to_string()));
        for (index, place) in self.places.iter().enumerate() {
            problems.extend(match self.archive.flawed_certificate(index, era.era(), era.fleet()) {
                Ok(name) => name.map(|name| format!("the archive {place} has a damaged certificate, {name}")),
                Err(error) => Some(error.to_string()),
            });
        }
        problems.extend(self.verify_photos(era));
        let previous = era.previous().map(|id| self.archive.manifest(id)).transpose().map_err(failed)?;
        let (_folder, scratch) = scratch()?;
        let again = NewEra {
            archive: &self.archive,
            previous: previous.as_ref(),
            shape: era.shape(),
            format: era.format(),
            source: Source::Peer,
            held: None,
            scratch,
            options: store_options(era.fleet()),
        };
        match again.write_again(era) {
            Ok(again) if again.id() == era.id() => {}
            Ok(_) => problems.push("its packs give another era".to_owned()),
            Err(error) => problems.push(format!("it cannot be written again from its packs: {error}")),
        }
        Ok(problems)
    }

    /// Copies to each place what it lacks of an era. It goes on past objects that are lost.
    pub fn mend(&self, era: &Manifest) -> Result<Secured> {
        let archive = Archive::new(self.places.clone()).accepting_loss(true);
        (0..self.places.len())
            .try_for_each(|index| archive.place_id(index, era.fleet(), None).map(drop))
            .map_err(failed)?;
        archive.secure(era, Depth::Bytes).map_err(failed)
    }

    /// Gives the latest certificate, the rival lines and an id to each place that has every era. Plants then count it as a copy.
    /// The eras that were not `mended` are only looked for.
    pub fn declare_whole(&self, mended: &RangeInclusive<u32>) -> Result<()> {
        self.declare(mended).map_err(failed)
    }

    fn declare(&self, mended: &RangeInclusive<u32>) -> Found<()> {
        let (archive, fleet) =
            (Archive::new(self.places.clone()).accepting_loss(self.accepts_loss), self.latest.fleet());
        // A backup's floor may rest on a line that has long been merged.
        let rivals = if self.accepts_loss { self.remaining_rivals()? } else { self.rivals()? };
        let (line, tips) = (archive.line(&self.latest), [vec![&self.certificate], rivals].concat());
        let mut named = Vec::new();
        for index in 0..self.places.len() {
            let survey = || archive.survey(index, fleet, Search::Thorough);
            if self.obstacle_to_copies().is_some() && survey()?.latest().is_none() {
                continue;
            }
            let (alone, mut others) =
                (self.archive.among(&[index], 1), line.kept_by(&survey()?)? + 1..=self.latest.era());
            let look_for = |number| match mended.contains(&number) {
                true => Ok(()),
                false => alone.secure(&line.era(number)?, Depth::Size).map(drop),
            };
            if twinlaw_archive::Error::unless_lost(others.try_for_each(look_for))?.is_none() {
                continue;
            }
            // Earlier releases left no certificate that leads to a rival line, on which a plant or a backup may rest.
            if survey()?.latest().is_none() {
                archive.copy_listed(index)?;
                self.mend_unsaid_photos()?;
            }
            for certificate in &tips {
                let tip = &archive.manifest(certificate.era.manifest)?;
                archive.publish((certificate, &archive.line(tip)), &[(index, &survey()?)], u32::MAX).remove(0)?;
            }
            let record = survey()?;
            for (name, flawed) in record.certificates.iter().filter(|(_, it)| !it.is_flawless(fleet)) {
                archive.replace(index, name, &flawed.flawless(fleet))?;
            }
            // The place now has each line that another shows.
            if record.doubt_among(self.records.iter().flatten()).is_none() {
                record.damaged_lines().try_for_each(|name| archive.replace(index, name, &self.certificate))?;
            }
            archive.name_filled(index, fleet, Hash(random_bytes()))?;
            named.push(index);
        }
        let named = (!named.is_empty()).then(|| archive.among(&named, 1));
        // A source may be mounted read-only, and is whole without this.
        let _ = named.map(|named| named.list_addresses(&named));
        Ok(())
    }

    /// Says which places now stand in for an archive that may have had more.
    pub fn stand_ins(&self) -> Vec<String> {
        let is_one =
            |index| self.archive.survey(index, self.latest.fleet(), Search::Quick).is_ok_and(|it| it.is_stand_in);
        let places = self.places.iter().enumerate().filter(|(index, _)| is_one(*index));
        places.map(|(_, place)| format!("the archive {place}: {STAND_IN}, unless a plant is still running")).collect()
    }

    /// Takes an operator's word that no share which belongs at these places has more than they have.
    pub fn accept(places: Vec<Arc<dyn Place>>, fleet: FleetId) -> Result<()> {
        let (mut indexes, archive) = (0..places.len(), Archive::new(places));
        let fresh = || Some(Hash(random_bytes()));
        indexes.clone().try_for_each(|index| archive.place_id(index, fleet, fresh()).map(drop)).map_err(failed)?;
        indexes.try_for_each(|index| archive.accept(index, fleet, fresh())).map_err(failed)
    }

    /// The indexes of the places that now have the latest era's certificate.
    pub fn whole_places(&self) -> Vec<usize> {
        let kept = |index| {
            self.archive.line(&self.latest).kept_by(&self.archive.survey(index, self.latest.fleet(), Search::Quick)?)
        };
        (0..self.places.len()).filter(|index| kept(*index).is_ok_and(|kept| kept == self.latest.era())).collect()
    }

    /// Gives each of those a sound certificate of an era, if any place has one.
    pub fn mend_certificate(&self, whole_places: &[usize], era: &Manifest) -> Result<()> {
        let archive = Archive::new(self.places.clone());
        let mend = |index: &usize| archive.mend_certificate(*index, era.into(), &self.certificate, era.fleet());
        whole_places.iter().try_for_each(mend).map_err(failed)
    }

    /// Admits what rival lines have beyond the latest era, and then what the lines that end with these manifests have.
    fn merge_into(&self, store: &Store, uncertified: &[Hash]) -> Result<()> {
        let rivals = self.unmerged().map_err(failed)?.into_iter().map(|(_, tip)| Ok(tip));
        for tip in rivals.chain(uncertified.iter().map(|manifest| self.uncertified(*manifest))) {
            let tip = tip?;
            let mut merged = BTreeSet::new();
            while let Some((era, suffix)) = first_lacked(store, &self.archive, &tip)? {
                let suffix = store.verify(suffix, Source::Peer)?;
                let (outcome, _) = store.warm(&self.archive, || store.admit(&suffix))?;
                if !matches!(outcome, Outcome::Ready | Outcome::Known) || !merged.insert(era) {
                    let why = format!("era {} of a rival line of eras cannot be merged with the latest", era.number);
                    return Err(Error::new(Code::Damaged, why));
                }
            }
        }
        Ok(())
    }

    /// An export of all that the archive has of a part, in the certified lines and in those that end with the `uncertified`
    /// manifests. `exporter` signs it, and may be a tablet.
    pub fn export(&self, exporter: Identity, request: &ExportRequest, uncertified: &[Hash]) -> Result<Vec<u8>> {
        let ((_folder, disk), store) = (scratch()?, store_options(self.latest.fleet()));
        let begun = Store::begin(disk.clone(), store.clone(), &self.latest)?;
        self.merge_into(&begun, uncertified)?;
        begun.close()?;
        let options = Options { store, archive: Some(self.archive.clone()), ..Options::new(&exporter, 0) };
        let replica = crate::Plant::open(disk, exporter, 0, options)?;
        replica.set_ready(true);
        replica.fetching(|| replica.export(request))
    }
}
