//! A person's signed word about one part, and a revision's list of the words that it needs. `spec/stamp-laws.md` has the layouts.

use super::limits::{MAX_NEED_BYTES, MAX_NEEDS, MAX_ROLE_BYTES};
use super::record::{owned_name, set};
use super::warrant::is_a_role;
use super::{Credential, Disposition, Time, Unsound};
use crate::cbor::{Codec, Malformed, Reader, Writer};
use crate::{Domain, EntryId, FleetId, Hash, PlanId, SecretKey, StampId};

/// The field by which a listing finds a key's stamps, and by which the recall of a lot withdraws them. Its text is the key.
pub const STAMP_FIELD: &str = "twinlaw/stamp";
/// The field that holds a withdrawal's time.
pub const STAMP_SINCE_FIELD: &str = "twinlaw/stamp-since";

/// The roles that must stamp each kind of step while a revision stands. Each list ascends.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Needs {
    /// A role may be followed by `@` and an operation.
    pub release: Vec<String>,
    pub dispose: Vec<String>,
    /// It is not empty, or anyone could shed the others.
    pub revise: Vec<String>,
}

/// What a stamp agrees to.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Meaning {
    Release { operation: Option<String> },
    Dispose { finding: EntryId, verdict: Disposition },
    Revise { revision: String, plan: PlanId, needs: Option<Box<Needs>> },
}

/// All of a stamp but its signature.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Unsigned {
    pub credential: Credential,
    pub role: String,
    pub meaning: Meaning,
    pub at: Time,
    /// The hash of what the signer was shown.
    pub evidence: Hash,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Stamp {
    pub says: Unsigned,
    pub signature: [u8; 64],
}

impl std::fmt::Display for Needs {
    /// Such as `release: inspector, engineer; dispose: none; revise: engineer`.
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let [release, dispose, revise] = [&self.release, &self.dispose, &self.revise]
            .map(|all| if all.is_empty() { "none".into() } else { all.join(", ") });
        write!(f, "release: {release}; dispose: {dispose}; revise: {revise}")
    }
}

impl Codec for Needs {
    fn encode(&self, w: &mut Writer<'_>) {
        w.array(3).put(&self.release).put(&self.dispose).put(&self.revise);
    }

    fn decode(r: &mut Reader<'_>) -> Result<Self, Malformed> {
        r.array_of(3)?;
        let needs = Needs { release: set(r, MAX_NEEDS)?, dispose: set(r, MAX_NEEDS)?, revise: set(r, MAX_NEEDS)? };
        let mut all = needs.release.iter().chain(&needs.dispose).chain(&needs.revise);
        if needs.revise.is_empty() || !all.all(|need| (1..=MAX_NEED_BYTES).contains(&need.len())) {
            return Err(r.expected("needs of 1 to 129 bytes, with at least one for a revise"));
        }
        Ok(needs)
    }
}

impl Meaning {
    /// The kind of step that it agrees to.
    pub fn kind(&self) -> &'static str {
        match self {
            Meaning::Release { .. } => "release",
            Meaning::Dispose { .. } => "dispose",
            Meaning::Revise { .. } => "revise",
        }
    }
}

impl Codec for Meaning {
    fn encode(&self, w: &mut Writer<'_>) {
        match self {
            Meaning::Release { operation } => w.array(2).uint(0).put(operation),
            Meaning::Dispose { finding, verdict } => w.array(3).uint(1).put(finding).put(verdict),
            Meaning::Revise { revision, plan, needs } => w.array(4).uint(2).put(revision).put(plan).put(needs),
        };
    }

    fn decode(r: &mut Reader<'_>) -> Result<Self, Malformed> {
        Ok(match (r.array()?, r.uint()?) {
            (2, 0) => match Option::<String>::decode(r)? {
                Some(text) if !(1..=MAX_ROLE_BYTES).contains(&text.len()) => {
                    return Err(r.expected("an operation of 1 to 64 bytes"));
                }
                operation => Meaning::Release { operation },
            },
            (3, 1) => Meaning::Dispose { finding: Codec::decode(r)?, verdict: Codec::decode(r)? },
            (4, 2) => Meaning::Revise { revision: owned_name(r)?, plan: Codec::decode(r)?, needs: Codec::decode(r)? },
            _ => return Err(r.expected("a known meaning")),
        })
    }
}

impl Unsigned {
    fn write(&self, w: &mut Writer<'_>) {
        w.put(&self.credential).put(&self.role).put(&self.meaning).put(&self.at).put(&self.evidence);
    }

    fn read(r: &mut Reader<'_>) -> Result<Self, Malformed> {
        let (credential, role) = (Credential::decode(r)?, String::decode(r)?);
        if !is_a_role(&role) {
            return Err(r.expected("a role of 1 to 64 bytes with no @"));
        }
        Ok(Unsigned {
            credential,
            role,
            meaning: Codec::decode(r)?,
            at: Codec::decode(r)?,
            evidence: Codec::decode(r)?,
        })
    }

    /// What the person signs, to say this of `part`.
    pub fn digest(&self, part: &str) -> [u8; 32] {
        let mut body = Vec::with_capacity(640);
        self.write(Writer::new(&mut body).array(6).text(part));
        Domain::StampDigest.hash(&body)
    }

    pub fn sign(self, part: &str, key: &SecretKey) -> Stamp {
        Stamp { signature: key.sign(&self.digest(part)), says: self }
    }

    /// The need that it can meet, as a plan lists that.
    pub fn need(&self) -> String {
        match &self.meaning {
            Meaning::Release { operation: Some(operation) } => format!("{}@{operation}", self.role),
            _ => self.role.clone(),
        }
    }
}

impl Codec for Unsigned {
    fn encode(&self, w: &mut Writer<'_>) {
        self.write(w.array(5));
    }

    fn decode(r: &mut Reader<'_>) -> Result<Self, Malformed> {
        r.array_of(5).and_then(|()| Unsigned::read(r))
    }
}

impl Stamp {
    pub fn id(&self) -> StampId {
        StampId(Domain::Stamp.hash(&self.to_cbor()))
    }

    /// Checks that it is sound in the lane of `part`.
    pub fn check(&self, fleet: FleetId, part: &str) -> Result<(), Unsound> {
        let Stamp { says, signature } = self;
        says.credential.allows(fleet, &says.role, says.at)?;
        if says.credential.has_signed(&says.digest(part), signature) { Ok(()) } else { Err(Unsound::Signature) }
    }
}

impl Codec for Stamp {
    fn encode(&self, w: &mut Writer<'_>) {
        self.says.write(w.array(6));
        w.put(&self.signature);
    }

    fn decode(r: &mut Reader<'_>) -> Result<Self, Malformed> {
        r.array_of(6)?;
        Ok(Stamp { says: Unsigned::read(r)?, signature: r.fixed()? })
    }
}
