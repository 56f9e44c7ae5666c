//! Plants' signatures on an era. They are the only reason to trust a manifest.

use crate::{Archive, Error, Manifest, Result};
use bytes::Bytes;
use std::cmp::{Ordering, Reverse};
use twinlaw_history::cbor::Codec;
use twinlaw_history::{Domain, Enrolment, FleetId, Hash, Identity, Role, cbor_struct};

/// A certificate with more is not read, since each costs a check.
pub const SIGNATURES_MAX: usize = 16;
const LATEST: &str = "eras/latest";
/// Eras that come quickly may get no certificate of their own. A search looks past so many.
const GAP_ERAS: u32 = 8;

/// Names an era, and with it all before it.
///
/// Plants that cannot reach each other may attest two eras of one number. Both are true, and all plants go on from the
/// greatest: the one with the highest number, and then the least manifest.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct EraId {
    pub number: u32,
    pub manifest: Hash,
}
cbor_struct!(EraId { number, manifest });

impl Ord for EraId {
    fn cmp(&self, other: &EraId) -> Ordering {
        (self.number, Reverse(self.manifest)).cmp(&(other.number, Reverse(other.manifest)))
    }
}

impl PartialOrd for EraId {
    fn partial_cmp(&self, other: &EraId) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl From<&Manifest> for EraId {
    fn from(manifest: &Manifest) -> EraId {
        EraId { number: manifest.era(), manifest: manifest.id() }
    }
}

impl EraId {
    fn digest(&self, fleet: FleetId) -> [u8; 32] {
        Domain::Era.hash(&(fleet, *self).to_cbor())
    }
}

/// One plant's word that it has written an era from its volume, on top of eras that it trusts, and has read it back.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Attestation {
    pub plant: Enrolment,
    signature: [u8; 64],
}
cbor_struct!(Attestation { plant, signature });

impl Attestation {
    pub fn new(plant: &Identity, era: EraId) -> Attestation {
        Attestation { plant: plant.enrolment().clone(), signature: plant.sign(&era.digest(plant.fleet())) }
    }

    /// Whether a plant of this fleet gave it for this era. It says nothing of revocations.
    pub fn is_valid(&self, fleet: FleetId, era: EraId) -> bool {
        self.plant.role() == Role::Plant
            && self.plant.check(fleet).is_ok()
            && self.plant.verify(&era.digest(fleet), &self.signature, "an era").is_ok()
    }
}

/// Whoever reads one must check each attestation, and judge whether they are enough.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Certificate {
    pub era: EraId,
    pub attestations: Vec<Attestation>,
}
cbor_struct!(Certificate { era, attestations });

impl Certificate {
    /// The plants of this fleet that have signed it. Some may have been revoked.
    pub fn signers(&self, fleet: FleetId) -> impl Iterator<Item = &Enrolment> {
        let attestations = self.attestations.iter().take(SIGNATURES_MAX);
        attestations.filter(move |it| it.is_valid(fleet, self.era)).map(|it| &it.plant)
    }
}

fn name_of(era: u32) -> String {
    format!("eras/{era:010}")
}

impl Archive {
    /// None also if no plant of this fleet has signed what is there.
    fn certificate_at(&self, index: usize, name: &str, fleet: FleetId) -> Result<Option<Certificate>> {
        let found = self.places[index].find(name)?.and_then(|bytes| Certificate::from_cbor(&bytes).ok());
        Ok(found.filter(|certificate| certificate.signers(fleet).next().is_some()))
    }

    fn numbered(&self, index: usize, number: u32, fleet: FleetId) -> Result<Option<Certificate>> {
        Ok(self.certificate_at(index, &name_of(number), fleet)?.filter(|it| it.era.number == number))
    }

    /// For a place that has lost its copy of a recent one. The stride doubles while there are more, and then halves.
    fn search(&self, index: usize, fleet: FleetId) -> Result<Option<Certificate>> {
        let (mut last, mut stride, mut is_past) = (None::<Certificate>, 1_u32, false);
        while stride > 0 {
            let from = last.as_ref().map_or(0, |it| it.era.number).saturating_add(stride);
            let mut tried = (from..from.saturating_add(GAP_ERAS)).map(|number| self.numbered(index, number, fleet));
            let found = tried.find_map(Result::transpose).transpose()?;
            is_past |= found.is_none();
            (last, stride) = (found.or(last), if is_past { stride / 2 } else { stride.saturating_mul(2) });
        }
        Ok(last)
    }

    /// Leaves the certificate of an attested era in each place, for those who have no plant to ask.
    pub fn publish(&self, certificate: &Certificate, fleet: FleetId) -> Result<()> {
        let bytes = Bytes::from(certificate.to_cbor());
        let worth = |it: &Certificate| (it.era, it.signers(fleet).count());
        let put = |index: usize, name: &str| -> Result<()> {
            let watched = &self.places[index];
            if self.certificate_at(index, name, fleet)?.is_some_and(|there| worth(&there) >= worth(certificate)) {
                return Ok(());
            }
            watched.place.put(name, bytes.clone()).map_err(watched.failed(name))
        };
        let own_name = name_of(certificate.era.number);
        let outcomes = (0..self.places.len()).map(|index| put(index, &own_name).and_then(|()| put(index, LATEST)));
        self.require_enough(outcomes).map(drop)
    }

    /// The greatest that any place shows. A place may withhold a later one. It fails only if no place can be asked.
    pub fn latest(&self, fleet: FleetId) -> Result<Option<Certificate>> {
        let latest_at = |index| {
            let mut latest = self
                .certificate_at(index, LATEST, fleet)?
                .map_or_else(|| self.search(index, fleet), |it| Ok(Some(it)))?;
            // Plants race to write that name, so a later era may have lost.
            loop {
                let number = latest.as_ref().map_or(0, |it| it.era.number).wrapping_add(1);
                match self.numbered(index, number, fleet)? {
                    None => return Ok::<_, Error>(latest),
                    next => latest = next,
                }
            }
        };
        let found = (0..self.places.len()).map(latest_at);
        let worth = |it: &Certificate| (it.era, it.signers(fleet).count());
        found.max_by_key(|found| found.as_ref().ok().map(|it| it.as_ref().map(worth))).expect("there is a place")
    }
}
