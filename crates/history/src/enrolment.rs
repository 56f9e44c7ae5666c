//! Who may write: keys, and the root's signed statements about them.

use crate::cbor::{Codec, Malformed, Reader, Writer};
use crate::signature::Checker;
use crate::{Domain, FleetId, Invalid, Signers, WriterId, cbor_enum, cbor_struct, limits};
use ed25519_dalek::{Signer, SigningKey};
use std::collections::BTreeSet;
use std::fmt;
use std::sync::{Arc, Mutex};

/// An Ed25519 public key.
pub type PublicKey = [u8; 32];

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Root,
    Plant,
    Tablet,
}
cbor_enum!(Role, "a role" { 0 => Root, 1 => Plant, 2 => Tablet });

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Role::Root => "root",
            Role::Plant => "plant",
            Role::Tablet => "tablet",
        })
    }
}

/// One root's word that a key writes under a name and role.
#[derive(Debug, Clone, PartialEq, Eq)]
struct Grant {
    key: PublicKey,
    name: String,
    role: Role,
    signature: [u8; 64],
}
cbor_struct!(Grant { key, name, role, signature });

impl Grant {
    /// What the issuer signs, which is also the writer's id.
    fn id(&self, fleet: FleetId) -> WriterId {
        let mut body = Vec::new();
        Writer::new(&mut body).array(4).put(&fleet).put(&self.key).put(&self.name).put(&self.role);
        WriterId(Domain::Writer.hash(&body))
    }
}

/// An issuer's key, the id or the warrant's digest that it grants, and the signature.
type Signed = (PublicKey, [u8; 32], [u8; 64]);

/// Grants that passed lately, by the first byte of their ids. A newcomer's are in its handshake, and again in its first pack.
static PASSED: Mutex<[Option<Signed>; 256]> = Mutex::new([None; _]);

/// No thread ever waits for another here.
pub(crate) fn verify_grant(signed @ (key, id, signature): Signed) -> Result<(), Invalid> {
    let place = usize::from(id[0]);
    if !PASSED.try_lock().is_ok_and(|passed| passed[place] == Some(signed)) {
        verify(&Checker::new(key), &id, &signature, "an enrolment")?;
        PASSED.try_lock().into_iter().for_each(|mut passed| passed[place] = Some(signed));
    }
    Ok(())
}

/// Signatures that have passed. All enrolments start with the same grant, and copies of one compress to almost nothing,
/// so without this a small pack could buy minutes of checking.
#[derive(Default)]
pub struct CheckedGrants(BTreeSet<Signed>);

impl CheckedGrants {
    /// The founding grant and the newest grants of these enrolments, as far as `signers` can confirm them. One root has signed nearly all.
    pub fn confirmed<'a>(enrolments: impl Iterator<Item = &'a Enrolment>, signers: &Signers) -> CheckedGrants {
        let newest = |it: &Enrolment| Some((it.grants.iter().nth_back(1)?.key, it.id.0, it.own().signature));
        let mut enrolments = enrolments.peekable();
        let founding =
            enrolments.peek().map(|it| (it.grants[0].key, it.grants[0].id(it.fleet).0, it.grants[0].signature));
        let grants = Vec::from_iter(enrolments.filter_map(newest).chain(founding));
        let confirmed =
            signers.confirm(&Vec::from_iter(grants.iter().map(|(key, id, signature)| (key, id, signature))));
        CheckedGrants(
            grants.into_iter().zip(confirmed).filter_map(|(grant, is_valid)| is_valid.then_some(grant)).collect(),
        )
    }
}

/// A writer's grant, after those of each root from the fleet's founding key down. It needs nothing else to be checked.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Enrolment {
    grants: Arc<Vec<Grant>>,
    fleet: FleetId,
    id: WriterId,
    /// That of the last grant. Each suffix asks for it several times, and the grants are seldom in the processor's cache.
    role: Role,
    checker: Checker,
}

impl Enrolment {
    fn new(grants: Vec<Grant>) -> Self {
        let fleet = FleetId(Domain::Fleet.hash(&grants[0].key));
        let own = &grants[grants.len() - 1];
        Enrolment { id: own.id(fleet), role: own.role, checker: Checker::new(own.key), fleet, grants: grants.into() }
    }

    fn own(&self) -> &Grant {
        &self.grants[self.grants.len() - 1]
    }

    pub fn id(&self) -> WriterId {
        self.id
    }

    /// The fleet that it claims. Only [`Enrolment::check`] shows that the claim is true.
    pub fn fleet(&self) -> FleetId {
        self.fleet
    }

    pub fn key(&self) -> &PublicKey {
        &self.own().key
    }

    pub(crate) fn checker(&self) -> &Checker {
        &self.checker
    }

    pub fn name(&self) -> &str {
        &self.own().name
    }

    pub fn role(&self) -> Role {
        self.role
    }

    /// How many more grants can follow its own.
    pub fn grants_left(&self) -> usize {
        limits::ENROLMENT_DEPTH - self.grants.len()
    }

    /// Checks each signature, from the founding key of `fleet` down.
    pub fn check(&self, fleet: FleetId) -> Result<(), Invalid> {
        self.check_among(fleet, &mut CheckedGrants::default())
    }

    /// As [`Enrolment::check`], less the signatures that have passed before.
    pub fn check_among(&self, fleet: FleetId, checked: &mut CheckedGrants) -> Result<(), Invalid> {
        if self.fleet != fleet {
            return Err(Invalid::OtherFleet(self.fleet));
        }
        let mut issuer = &self.grants[0];
        for grant in &*self.grants {
            if issuer.role != Role::Root {
                return Err(Invalid::Role { role: issuer.role, what: "an enrolment" });
            }
            let signed = (issuer.key, grant.id(fleet).0, grant.signature);
            if !checked.0.contains(&signed) {
                verify_grant(signed)?;
                checked.0.insert(signed);
            }
            issuer = grant;
        }
        Ok(())
    }

    /// Checks that this writer signed `digest`, which is the id of `what`.
    pub fn verify(&self, digest: &[u8; 32], signature: &[u8; 64], what: &'static str) -> Result<(), Invalid> {
        verify(&self.checker, digest, signature, what)
    }
}

fn verify(key: &Checker, digest: &[u8; 32], signature: &[u8; 64], what: &'static str) -> Result<(), Invalid> {
    if key.is_valid(digest, signature) { Ok(()) } else { Err(Invalid::Signature(what)) }
}

impl Codec for Enrolment {
    fn encode(&self, w: &mut Writer<'_>) {
        w.put(&*self.grants);
    }

    fn decode(r: &mut Reader<'_>) -> Result<Self, Malformed> {
        let grants = Vec::<Grant>::decode(r)?;
        if !(1..=limits::ENROLMENT_DEPTH).contains(&grants.len()) {
            return Err(r.expected("1 to 16 grants"));
        }
        if !grants.iter().all(|grant| (1..=limits::NAME_BYTES).contains(&grant.name.len())) {
            return Err(r.expected("a name of 1 to 128 bytes"));
        }
        Ok(Enrolment::new(grants))
    }
}

/// A secret key. It never shows in `Debug` output.
#[derive(Clone)]
pub struct SecretKey(SigningKey);

impl SecretKey {
    /// `seed` must come from a secure source of randomness.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        SecretKey(SigningKey::from_bytes(&seed))
    }

    pub fn seed(&self) -> [u8; 32] {
        self.0.to_bytes()
    }

    pub fn public(&self) -> PublicKey {
        self.0.verifying_key().to_bytes()
    }

    pub(crate) fn sign(&self, digest: &[u8; 32]) -> [u8; 64] {
        self.0.sign(digest).to_bytes()
    }

    fn grant(&self, fleet: FleetId, key: PublicKey, name: &str, role: Role) -> Grant {
        let mut grant = Grant { key, name: name.to_owned(), role, signature: [0; 64] };
        grant.signature = self.sign(&grant.id(fleet).0);
        grant
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("SecretKey")
    }
}

/// A writer that can sign: its enrolment, with the matching secret key.
#[derive(Debug, Clone)]
pub struct Identity {
    key: SecretKey,
    enrolment: Enrolment,
}

impl Identity {
    pub fn new(key: SecretKey, enrolment: Enrolment) -> Result<Self, Invalid> {
        enrolment.check(enrolment.fleet)?;
        if key.public() != *enrolment.key() {
            return Err(Invalid::Misplaced("the enrolment is for another key"));
        }
        Ok(Identity { key, enrolment })
    }

    /// Founds a fleet, with `key` as its first root.
    pub fn found(key: SecretKey) -> Self {
        let fleet = FleetId(Domain::Fleet.hash(&key.public()));
        let enrolment = Enrolment::new(vec![key.grant(fleet, key.public(), "root", Role::Root)]);
        Identity { key, enrolment }
    }

    /// Enrols `key`. Enrolling a root makes a successor.
    pub fn enrol(&self, key: PublicKey, name: &str, role: Role) -> Result<Enrolment, Invalid> {
        let mut grants = self.enrolment.grants.to_vec();
        grants.push(self.key.grant(self.fleet(), key, name, role));
        let enrolment = Enrolment::from_cbor(&grants.to_cbor())?;
        enrolment.check(self.fleet())?;
        Ok(enrolment)
    }

    /// Enrols a key whose secret is at hand.
    pub fn enrol_with_secret(&self, key: SecretKey, name: &str, role: Role) -> Result<Identity, Invalid> {
        Ok(Identity { enrolment: self.enrol(key.public(), name, role)?, key })
    }

    pub fn enrolment(&self) -> &Enrolment {
        &self.enrolment
    }

    pub fn secret(&self) -> &SecretKey {
        &self.key
    }

    pub fn id(&self) -> WriterId {
        self.enrolment.id
    }

    pub fn fleet(&self) -> FleetId {
        self.enrolment.fleet
    }

    pub fn role(&self) -> Role {
        self.enrolment.role()
    }

    /// Signs an id. Ids of different kinds never collide, so a signature cannot be moved to another kind of object.
    pub fn sign(&self, digest: &[u8; 32]) -> [u8; 64] {
        self.key.sign(digest)
    }
}
