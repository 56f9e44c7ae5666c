//! Who may stamp: a person's key and roles, on the word of a root or of a registrar.

use super::Time;
use super::limits::{MAX_PERSON_BYTES, MAX_ROLE_BYTES, MAX_ROLES};
use super::record::set;
use crate::cbor::{Codec, Malformed, Reader, Writer};
use crate::enrolment::verify_grant;
use crate::signature::Checker;
use crate::{Domain, Enrolment, FleetId, Identity, PublicKey, Role, SecretKey, cbor_struct};
use std::cell::RefCell;
use std::sync::{Arc, OnceLock};

/// The role of a person who may warrant others.
pub const REGISTRAR: &str = "registrar";

/// What a warrant says.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Warrant {
    pub key: PublicKey,
    pub person: String,
    /// Ascending.
    pub roles: Vec<String>,
    pub from: Time,
    pub until: Time,
}

#[derive(Debug, Clone, PartialEq, Eq)]
struct SignedWarrant {
    warrant: Warrant,
    signature: [u8; 64],
}

/// Why a credential or a stamp counts for nothing.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Unsound {
    #[error("its warrant is of another fleet, {0}")]
    OtherFleet(FleetId),
    #[error("its warrant is not signed by a root of the fleet, or by a registrar whom a root has warranted")]
    ForgedWarrant,
    #[error("the warrant of {person:?} does not have the role {role:?}")]
    MissingRole { person: String, role: String },
    #[error("its time is outside the warrant of {:?}", .0.person)]
    OutOfDate(Warrant),
    #[error("its signature is not by its warrant's key, or is for another part or meaning")]
    Signature,
}

/// A person's warrant, after all that leads to it from the fleet's founding key. It needs nothing else to be checked.
#[derive(Debug, Clone)]
pub struct Credential(Arc<Checked>);

#[derive(Debug)]
struct Checked {
    bytes: Box<[u8]>,
    chain: Chain,
    /// Of the last warrant's key.
    checker: Checker,
    /// Whether each link is signed by the one before it.
    is_linked: OnceLock<bool>,
}

#[derive(Debug, Clone)]
struct Chain {
    root: Enrolment,
    warrants: Vec<SignedWarrant>,
}
cbor_struct!(Chain { root, warrants });

thread_local! {
    /// By a byte of their last signatures. A shift's stamps share a few credentials, which are then decoded and checked once.
    static LATEST: RefCell<[Option<Credential>; 64]> = const { RefCell::new([const { None }; _]) };
}

pub(super) fn is_a_role(role: &str) -> bool {
    (1..=MAX_ROLE_BYTES).contains(&role.len()) && !role.contains('@')
}

impl Warrant {
    fn write(&self, w: &mut Writer<'_>) {
        w.put(&self.key).put(&self.person).put(&self.roles).put(&self.from).put(&self.until);
    }

    fn digest(&self, fleet: FleetId, issuer: &PublicKey) -> [u8; 32] {
        let mut body = Vec::new();
        self.write(Writer::new(&mut body).array(7).put(&fleet).put(issuer));
        Domain::Warrant.hash(&body)
    }

    pub fn has_role(&self, role: &str) -> bool {
        self.roles.iter().any(|own| own == role)
    }

    /// In lower-case hexadecimal.
    pub fn key_text(&self) -> String {
        hex::encode(self.key)
    }
}

impl Codec for SignedWarrant {
    fn encode(&self, w: &mut Writer<'_>) {
        self.warrant.write(w.array(6));
        w.put(&self.signature);
    }

    fn decode(r: &mut Reader<'_>) -> Result<Self, Malformed> {
        r.array_of(6)?;
        let (key, person, roles) = (r.fixed()?, String::decode(r)?, set::<String>(r, MAX_ROLES)?);
        if !(1..=MAX_PERSON_BYTES).contains(&person.len()) {
            return Err(r.expected("a person's name of 1 to 128 bytes"));
        }
        if roles.is_empty() || !roles.iter().all(|role| is_a_role(role)) {
            return Err(r.expected("1 to 16 roles, each of 1 to 64 bytes with no @"));
        }
        let warrant = Warrant { key, person, roles, from: Time::decode(r)?, until: Time::decode(r)? };
        Ok(SignedWarrant { warrant, signature: r.fixed()? })
    }
}

impl Credential {
    /// A root's warrant for a person. It fails only past a limit of the format.
    pub fn from_root(root: &Identity, warrant: Warrant) -> Result<Credential, Malformed> {
        Chain { root: root.enrolment().clone(), warrants: Vec::new() }.with(root.secret(), warrant)
    }

    /// The warrant that this credential's holder, whose key is `key`, gives another person. [`Credential::check`] says whether they may.
    pub fn grant(&self, key: &SecretKey, warrant: Warrant) -> Result<Credential, Malformed> {
        self.0.chain.clone().with(key, warrant)
    }

    /// A registrar's comes first.
    pub fn warrants(&self) -> impl DoubleEndedIterator<Item = &Warrant> {
        self.0.chain.warrants.iter().map(|signed| &signed.warrant)
    }

    /// The holder's own warrant.
    pub fn holder(&self) -> &Warrant {
        self.warrants().next_back().expect("a credential has a warrant")
    }

    /// When its first warrant runs out.
    pub fn until(&self) -> Time {
        self.warrants().map(|warrant| warrant.until).fold(self.holder().until, Time::min)
    }

    /// The fleet that it claims. Only [`Credential::check`] shows that the claim is true.
    pub fn fleet(&self) -> FleetId {
        self.0.chain.root.fleet()
    }

    /// Checks each signature, from the founding key of `fleet` down.
    pub fn check(&self, fleet: FleetId) -> Result<(), Unsound> {
        if self.fleet() != fleet {
            return Err(Unsound::OtherFleet(self.fleet()));
        }
        if *self.0.is_linked.get_or_init(|| self.0.chain.is_linked()) { Ok(()) } else { Err(Unsound::ForgedWarrant) }
    }

    /// Checks that it lets its holder act in `role` at this time.
    pub fn allows(&self, fleet: FleetId, role: &str, at: Time) -> Result<(), Unsound> {
        self.check(fleet)?;
        if !self.holder().has_role(role) {
            return Err(Unsound::MissingRole { person: self.holder().person.clone(), role: role.to_owned() });
        }
        let lapsed = self.warrants().find(|warrant| !(warrant.from..=warrant.until).contains(&at));
        lapsed.map_or(Ok(()), |warrant| Err(Unsound::OutOfDate(warrant.clone())))
    }

    pub(super) fn has_signed(&self, digest: &[u8; 32], signature: &[u8; 64]) -> bool {
        self.0.checker.is_valid(digest, signature)
    }
}

impl Chain {
    fn with(mut self, issuer: &SecretKey, warrant: Warrant) -> Result<Credential, Malformed> {
        let signature = issuer.sign(&warrant.digest(self.root.fleet(), &issuer.public()));
        self.warrants.push(SignedWarrant { warrant, signature });
        Credential::from_cbor(&self.to_cbor())
    }

    fn is_linked(&self) -> bool {
        let (fleet, issuers) = (self.root.fleet(), &self.warrants[..self.warrants.len() - 1]);
        let keys = [self.root.key()].into_iter().chain(issuers.iter().map(|issuer| &issuer.warrant.key));
        let is_signed = |(key, it): (&PublicKey, &SignedWarrant)| {
            verify_grant((*key, it.warrant.digest(fleet, key), it.signature)).is_ok()
        };
        self.root.role() == Role::Root
            && issuers.iter().all(|issuer| issuer.warrant.has_role(REGISTRAR))
            && self.root.check(fleet).is_ok()
            && keys.zip(&self.warrants).all(is_signed)
    }
}

impl PartialEq for Credential {
    fn eq(&self, other: &Credential) -> bool {
        self.0.bytes == other.0.bytes
    }
}

impl Eq for Credential {}

impl Codec for Credential {
    fn encode(&self, w: &mut Writer<'_>) {
        w.encoded(&self.0.bytes);
    }

    fn decode(r: &mut Reader<'_>) -> Result<Self, Malformed> {
        let mut after = r.clone();
        let bytes = after.skip_over()?;
        LATEST.with_borrow_mut(|latest| {
            let slot = &mut latest[usize::from(bytes[bytes.len().saturating_sub(64)]) % 64];
            if let Some(known) = slot.as_ref().filter(|known| *known.0.bytes == *bytes) {
                *r = after;
                return Ok(known.clone());
            }
            let chain = Chain::decode(r)?;
            let ([last] | [_, last]) = &chain.warrants[..] else { return Err(r.expected("1 or 2 warrants")) };
            let checker = Checker::new(last.warrant.key);
            let checked = Checked { bytes: bytes.into(), chain, checker, is_linked: OnceLock::new() };
            Ok(slot.insert(Credential(Arc::new(checked))).clone())
        })
    }
}
