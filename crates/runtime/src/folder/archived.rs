//! Reading, checking and mending an archive with no node running.

use super::{FolderError, random_bytes};
use crate::{Code, Error, ExportRequest, Options, Replica, Result};
use std::collections::BTreeSet;
use std::sync::Arc;
use tempfile::TempDir;
use twinlaw_archive::{Archive, Certificate, Depth, Manifest, Place, ReadOnly};
use twinlaw_history::{Enrolment, FleetId, Hash, Identity};
use twinlaw_store::{Disk, NewEra, RealDisk, Source, Store};

/// The history in some places, through the latest era that plants of its fleet have signed.
pub struct Archived {
    places: Vec<Arc<dyn Place>>,
    /// The same places, which it cannot change.
    archive: Archive,
    certificate: Certificate,
    latest: Manifest,
}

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

impl Archived {
    pub fn open(places: Vec<Arc<dyn Place>>, fleet: FleetId) -> Result<Archived> {
        let guarded = places.iter().map(|place| Arc::new(ReadOnly(place.clone())) as Arc<dyn Place>);
        let archive = Archive::new(guarded.collect()).among(&Vec::from_iter(0..places.len()), 1);
        let Some(certificate) = archive.latest(fleet).map_err(failed)? else {
            (0..places.len()).try_for_each(|index| archive.place_id(index, fleet, None).map(drop)).map_err(failed)?;
            return Err(Error::new(Code::BadInput, "the archive has no era that a plant of this fleet has signed"));
        };
        let latest = archive.manifest(certificate.era.manifest).map_err(failed)?;
        Ok(Archived { places, archive, certificate, latest })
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
        self.archive.earlier(&self.latest, number).map_err(failed)
    }

    /// Why some place would not count as a copy, or could not be read by itself, even if it had every object.
    pub fn verify_places(&self) -> Vec<String> {
        let (fleet, mut ids) = (self.latest.fleet(), BTreeSet::new());
        let mut lack = |index| {
            Ok(match self.archive.place_id(index, fleet, None)? {
                None => Some("has no sound file `id`"),
                Some(id) if !ids.insert(id) => Some("has the same id as another"),
                Some(_) => self.archive.among(&[index], 1).latest(fleet)?.is_none().then_some("has no certificate"),
            })
        };
        let problems = self.places.iter().enumerate().filter_map(|(index, place)| match lack(index) {
            Ok(lack) => lack.map(|lack| format!("the archive {place} {lack}")),
            Err(error) => Some(failed(error).to_string()),
        });
        problems.collect()
    }

    /// What is wrong with an era. Each place must have each of its objects, and writing the era again from its packs,
    /// with every signature checked, must give those very objects.
    pub fn verify(&self, era: &Manifest) -> Result<Vec<String>> {
        let mut problems = Vec::from_iter(self.archive.faults(era).map(|fault| fault.to_string()));
        let previous = era.previous().map(|id| self.archive.manifest(id)).transpose().map_err(failed)?;
        let (_folder, scratch) = scratch()?;
        let again = NewEra {
            archive: &self.archive,
            previous: previous.as_ref(),
            shape: era.shape(),
            source: Source::Peer,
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

    /// Copies to each place what it lacks of an era. Returns how many copies that took.
    pub fn mend(&self, era: &Manifest) -> Result<u64> {
        let archive = Archive::new(self.places.clone());
        (0..self.places.len())
            .try_for_each(|index| archive.place_id(index, era.fleet(), None).map(drop))
            .map_err(failed)?;
        Ok(archive.secure(era, Depth::Bytes).map_err(failed)?.mended)
    }

    /// Gives each place an id and the certificate. Plants then count it as a copy, so every era must have been mended.
    pub fn declare_whole(&self) -> Result<()> {
        let (archive, fleet) = (Archive::new(self.places.clone()), self.latest.fleet());
        archive.publish(&self.certificate, fleet).map_err(failed)?;
        let name = |index| archive.place_id(index, fleet, Some(Hash(random_bytes()))).map(drop);
        (0..self.places.len()).try_for_each(name).map_err(failed)
    }

    /// An export of all that the archive has of a part. `exporter` signs it, and may be a tablet.
    pub fn export(&self, exporter: Identity, request: &ExportRequest) -> Result<Vec<u8>> {
        let ((_folder, disk), store) = (scratch()?, store_options(self.latest.fleet()));
        Store::begin(disk.clone(), store.clone(), &self.latest)?.close()?;
        let options = Options { store, archive: Some(self.archive.clone()), ..Options::new(&exporter, 0) };
        let replica = Replica::open_as_plant(disk, exporter, options)?;
        replica.set_ready(true);
        replica.fetching(|| replica.export(request))
    }
}
