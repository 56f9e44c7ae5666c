use crate::cbor::{Codec, Malformed, Reader, Writer};
use crate::{Domain, Enrolment, FleetId, Hash, Invalid, SealId, SealNumber, Tip, WriterId};

/// The only version of seals that this build reads.
pub const FORMAT_VERSION: u64 = 1;

/// A writer's signed commitment to one pack, and through `previous` to all its earlier ones.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Seal {
    pub fleet: FleetId,
    pub writer: WriterId,
    pub number: SealNumber,
    /// None for number 1 only.
    pub previous: Option<SealId>,
    /// More of this suffix follows, so no node may admit the chain only this far.
    pub more: bool,
    pub count: u32,
    pub root: Hash,
    pub signature: [u8; 64],
}

impl Seal {
    fn encode_unsigned(&self, w: &mut Writer<'_>) {
        w.array(8).uint(FORMAT_VERSION).put(&self.fleet).put(&self.writer).put(&self.number);
        w.put(&self.previous).put(&self.more).put(&self.count).put(&self.root);
    }

    pub fn id(&self) -> SealId {
        let mut unsigned = Vec::with_capacity(160);
        self.encode_unsigned(&mut Writer::new(&mut unsigned));
        SealId(Domain::Seal.hash(&unsigned))
    }

    pub fn tip(&self) -> Tip {
        Tip { number: self.number, id: self.id() }
    }

    /// The seal before this one in its chain.
    pub fn previous_tip(&self) -> Option<Tip> {
        self.previous.map(|id| Tip { number: SealNumber(self.number.0 - 1), id })
    }

    /// Checks that `author`, whose enrolment has been checked, made this seal.
    pub fn check(&self, author: &Enrolment) -> Result<(), Invalid> {
        self.check_all_but_signature(author)?;
        author.verify(&self.id().0, &self.signature, "the seal")
    }

    pub(crate) fn check_all_but_signature(&self, author: &Enrolment) -> Result<(), Invalid> {
        if self.fleet != author.fleet() {
            return Err(Invalid::OtherFleet(self.fleet));
        }
        if self.writer != author.id() {
            return Err(Invalid::Broken("the seal is another writer's"));
        }
        if self.previous.is_none() != (self.number == SealNumber(1)) {
            return Err(Invalid::Broken("seal 1, and no other, has no previous seal"));
        }
        Ok(())
    }
}

impl Codec for Seal {
    fn encode(&self, w: &mut Writer<'_>) {
        self.encode_unsigned(w.array(2));
        w.put(&self.signature);
    }

    fn decode(r: &mut Reader<'_>) -> Result<Self, Malformed> {
        r.array_of(2)?;
        if r.array()? != 8 || r.uint()? != FORMAT_VERSION {
            return Err(r.expected("a seal of format version 1"));
        }
        Ok(Seal {
            fleet: Codec::decode(r)?,
            writer: Codec::decode(r)?,
            number: Codec::decode(r)?,
            previous: Codec::decode(r)?,
            more: Codec::decode(r)?,
            count: Codec::decode(r)?,
            root: Codec::decode(r)?,
            signature: Codec::decode(r)?,
        })
    }
}
