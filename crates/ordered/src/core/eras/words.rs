//! What plants say to each other about eras.

use std::collections::{BTreeMap, BTreeSet};
use twinlaw_archive::{Attestation, Certificate, EraId, SIGNATURES_MAX};
use twinlaw_exchange::PlantStart;
use twinlaw_history::{FleetId, Hash, WriterId, cbor_struct};

/// A plant names no more eras as signed by itself.
pub(super) const SIGNED_MAX: usize = 8;

/// All that one plant has to say. It stands until the next, or until the link ends. The same word again is a
/// [sign of progress](super::progress).
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(super) struct Word {
    /// The latest era that it knows to be attested.
    pub attested: Option<Certificate>,
    /// Its own attestations of later ones.
    pub signed: Vec<Certificate>,
    /// The number of the latest era that it knows itself to hold.
    pub held: u32,
    pub has_floor: bool,
    /// It is ready, and some place answers it.
    pub is_able: bool,
    /// It claims the writing: it is at work on an era, or wrote the latest and goes on.
    pub is_writer: bool,
    /// Its budget needs an era for this much log.
    pub era_bytes: u64,
    /// Packs that it has left in the archive for the next era.
    pub left: Option<Hash>,
    /// See [`Load::class`](super::load::Load::class) and [`distance_class`](super::load::distance_class).
    pub load: u32,
    /// It is ready, and waits for its turn to leap.
    pub must_leap: bool,
    /// The plant whose turn it takes that to be.
    pub leaper: Option<WriterId>,
    /// It is ready, and was not rebuilt without a place that it has yet to hear.
    pub is_sure: bool,
    /// Its archive has or may have history that it lacks, and it waits for that.
    pub awaits_archive: bool,
    /// These three are always false. They keep a word's layout as `cb3e7c20` reads it, where true would spare `revoke` a refusal.
    pub spare_a: bool,
    pub spare_b: bool,
    pub spare_c: bool,
}
cbor_struct!(Word {
    attested,
    signed,
    held,
    has_floor,
    is_able,
    is_writer,
    era_bytes,
    left,
    load,
    must_leap,
    leaper,
    is_sure,
    awaits_archive,
    spare_a,
    spare_b,
    spare_c
});

/// Every attestation here has been checked.
#[derive(Default)]
pub(super) struct Words {
    pub own: Word,
    pub others: BTreeMap<PlantStart, Word>,
    /// The archive's latest era, unless only plants that are away have signed that since this one became ready.
    pub published: Option<Certificate>,
    /// Eras that no place has any more. No word of them counts.
    pub lost: BTreeSet<EraId>,
}

impl Words {
    /// Leaves out the attestations that are not valid. Most are known already, and need no check.
    pub fn checked(&self, fleet: FleetId, Certificate { era, mut attestations }: Certificate) -> Certificate {
        attestations.truncate(SIGNATURES_MAX);
        attestations.retain(|new| self.of(era).any(|known| known == new) || new.is_valid(fleet, era));
        Certificate { era, attestations }
    }

    /// It gives that plant's word before.
    pub fn hear(&mut self, fleet: FleetId, plant: PlantStart, word: Word) -> Option<Word> {
        let attested = word.attested.map(|it| self.checked(fleet, it));
        let signed = word.signed.into_iter().take(SIGNED_MAX).map(|it| self.checked(fleet, it)).collect();
        self.others.insert(plant, Word { attested, signed, ..word })
    }

    fn all(&self) -> impl Iterator<Item = &Word> {
        [&self.own].into_iter().chain(self.others.values())
    }

    /// The certificates that someone has found to be enough.
    pub fn claimed(&self) -> impl Iterator<Item = &Certificate> {
        self.all()
            .filter_map(|word| word.attested.as_ref())
            .chain(&self.published)
            .filter(|it| !self.lost.contains(&it.era))
    }

    pub fn certificates(&self) -> impl Iterator<Item = &Certificate> {
        self.claimed()
            .chain(self.all().flat_map(|word| &word.signed))
            .filter(|it| !it.attestations.is_empty() && !self.lost.contains(&it.era))
    }

    /// One may come several times.
    pub fn of(&self, era: EraId) -> impl Iterator<Item = &Attestation> {
        self.certificates().filter(move |it| it.era == era).flat_map(|it| &it.attestations)
    }
}
