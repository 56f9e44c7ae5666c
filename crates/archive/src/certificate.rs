//! Plants' signatures on an era. They are the only reason to trust a manifest.

use crate::Manifest;
use std::cmp::{Ordering, Reverse};
use twinlaw_history::cbor::Codec;
use twinlaw_history::{Domain, Enrolment, FleetId, Hash, Identity, Role, cbor_struct};

/// A certificate with more is not read, since each costs a check.
pub const SIGNATURES_MAX: usize = 16;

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

    /// Whether each of its signatures is valid.
    pub fn is_flawless(&self, fleet: FleetId) -> bool {
        self.signers(fleet).count() == self.attestations.len()
    }

    /// The same, less the signatures that are not valid.
    pub fn flawless(&self, fleet: FleetId) -> Certificate {
        let valid = self.attestations.iter().take(SIGNATURES_MAX).filter(|it| it.is_valid(fleet, self.era));
        Certificate { era: self.era, attestations: valid.cloned().collect() }
    }

    /// Of two certificates of one line, the one for which this is greater may replace the other.
    pub(crate) fn worth(&self, fleet: FleetId) -> (EraId, usize) {
        (self.era, self.signers(fleet).count())
    }
}
