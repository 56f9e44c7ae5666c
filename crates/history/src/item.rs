//! What a pack holds.

use crate::cbor::{Codec, Reader, Writer};
use crate::entry::{Law, Plan};
use crate::sha_lanes::{hash_all_short, hash_short};
use crate::{
    Decree, Enrolment, EntryId, Hash, Header, Invalid, Keepers, PhotoId, Proof, Role, Run, Tip, WriterId, cbor_enum,
    limits, merkle,
};
use bytes::Bytes;

/// The second byte of an encoded item of these kinds.
pub(crate) const RUN: u8 = 0;
pub(crate) const FOREIGN: u8 = 1;
pub(crate) const WITNESS: u8 = 5;

#[derive(Debug, Clone)]
pub enum Item {
    /// A run by the pack's own writer.
    Run(Run),
    /// A run that travels without its pack. In a plant's sealed pack it is an adoption.
    Foreign {
        run: Run,
        proof: Option<Box<Proof>>,
    },
    /// An encoded inspection plan.
    Plan(Bytes),
    /// The bytes of an attachment. They travel outside sealed packs, since no reading needs them.
    Photo(Bytes),
    Enrolment(Enrolment),
    Witness(Witness),
    Keepers(Keepers),
    Decree(Decree),
    /// "I have read these photos back whole from the archives." Only a finalised fleet has this item.
    ArchivedPhotos(Vec<PhotoId>),
}

/// "I have durably admitted this." Times are claimed, in milliseconds since 1970.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Witness {
    /// A writer's chain through `tip`.
    Suffix { writer: WriterId, tip: Tip, at_ms: i64 },
    /// A whole history, with the tips of the other plants.
    History { hash: Hash, tips: Vec<(WriterId, Tip)>, at_ms: i64 },
}
cbor_enum!(Witness, "a kind of witness" { 0 => Suffix { writer, tip, at_ms }, 1 => History { hash, tips, at_ms } });

impl Item {
    /// The run in it, whoever wrote it.
    pub fn run(&self) -> Option<&Run> {
        match self {
            Item::Run(run) | Item::Foreign { run, .. } => Some(run),
            _ => None,
        }
    }

    pub fn into_run(self) -> Option<Run> {
        match self {
            Item::Run(run) | Item::Foreign { run, .. } => Some(run),
            _ => None,
        }
    }

    pub(crate) fn encode(&self, w: &mut Writer<'_>) {
        match self {
            Item::Run(run) => w.array(2).uint(0).bytes(run.bytes()),
            Item::Foreign { run, proof } => w.array(4).uint(1).put(&run.writer()).bytes(run.bytes()).put(proof),
            Item::Plan(bytes) => w.array(2).uint(2).bytes(bytes),
            Item::Photo(bytes) => w.array(2).uint(3).bytes(bytes),
            Item::Enrolment(enrolment) => w.array(2).uint(4).put(enrolment),
            Item::Witness(witness) => w.array(2).uint(5).put(witness),
            Item::Keepers(keepers) => w.array(2).uint(if keepers.is_plain() { 6 } else { 9 }).put(keepers),
            Item::Decree(decree) => w.array(2).uint(7).put(decree),
            Item::ArchivedPhotos(photos) => w.array(2).uint(10).put(photos),
        };
    }

    /// Decodes an item of a pack that `sealer` sealed, or of an unsealed one.
    pub(crate) fn decode(r: &mut Reader<'_>, sealer: Option<WriterId>) -> Result<Item, Invalid> {
        Ok(match (r.array()?, r.uint()?) {
            (2, 0) => {
                let writer = sealer.ok_or(Invalid::Misplaced("an unsealed pack has no runs of its own"))?;
                Item::Run(Run::parse(writer, Codec::decode(r)?)?)
            }
            (4, 1) => {
                Item::Foreign { run: Run::parse(Codec::decode(r)?, Codec::decode(r)?)?, proof: Codec::decode(r)? }
            }
            (2, 2) => {
                let bytes = Bytes::decode(r)?;
                Plan::from_cbor(&bytes)?;
                Item::Plan(bytes)
            }
            (2, 3) => {
                let bytes = Bytes::decode(r)?;
                Invalid::unless_within("a photo's size", bytes.len(), limits::PHOTO_BYTES)?;
                Item::Photo(bytes)
            }
            (2, 4) => Item::Enrolment(Codec::decode(r)?),
            (2, 5) => Item::Witness(Codec::decode(r)?),
            (2, 6) => Item::Keepers(Keepers::new(Codec::decode(r)?)),
            (2, 7) => Item::Decree(Codec::decode(r)?),
            (2, 9) => match Keepers::decode(r)? {
                keepers if keepers.is_plain() => return Err(r.expected("a quorum or a site").into()),
                keepers => Item::Keepers(keepers),
            },
            (2, 10) => {
                let photos = Vec::decode(r)?;
                Invalid::unless_within("the number of archived photos", photos.len(), limits::ARCHIVED_PHOTOS)?;
                Item::ArchivedPhotos(photos)
            }
            _ => return Err(r.expected("a kind of item").into()),
        })
    }

    /// Passes over an item. If it is a run, tells its writer, its part and the bytes of its entries. Only a pack's own
    /// runs are common enough for a short cut.
    pub(crate) fn skim(
        r: &mut Reader<'_>,
        sealer: Option<WriterId>,
        visit: impl FnOnce(WriterId, &Header, &[u8]),
    ) -> Result<(), Invalid> {
        let mut own = r.clone();
        if let (2, 0, Some(writer)) = (own.array()?, own.uint()?, sealer) {
            let mut run = Reader::new(own.bytes()?);
            visit(writer, &Header::decode(&mut run)?, run.rest());
            *r = own;
        } else if let Some(run) = Item::decode(r, None)?.run() {
            visit(run.writer(), run.header(), run.entry_bytes());
        }
        Ok(())
    }

    /// Its Merkle leaf, given its own encoding.
    pub(crate) fn leaf(&self, encoded: &[u8]) -> Hash {
        match self {
            Item::Run(run) => run_leaf(run.last().id),
            _ => merkle::leaf(encoded),
        }
    }

    /// Checks that a writer of role `sealer` may seal this item, or that an unsealed pack may carry it.
    pub fn check_sealer(&self, sealer: Option<Role>) -> Result<(), Invalid> {
        let (allowed, what) = match (self, sealer) {
            (Item::Enrolment(_), _) | (Item::Foreign { .. } | Item::Plan(_) | Item::Photo(_), None) => return Ok(()),
            (_, None) => return Err(Invalid::Misplaced("this kind of item needs a seal")),
            (Item::Photo(_), Some(_)) => return Err(Invalid::Misplaced("a photo travels outside sealed packs")),
            (Item::Run(run), Some(role)) => return check_author(run, role),
            (Item::Foreign { .. }, Some(role)) => (role == Role::Plant, "an adoption"),
            (Item::Plan(_), Some(role)) => (role == Role::Plant, "a plan"),
            (Item::Keepers(_), Some(role)) => (role == Role::Plant, "a list of keepers"),
            (Item::ArchivedPhotos(_), Some(role)) => (role == Role::Plant, "a list of archived photos"),
            (Item::Witness(_), Some(role)) => (role != Role::Root, "a witness"),
            (Item::Decree(_), Some(role)) => (role == Role::Root, "a decree"),
        };
        sealer.filter(|_| !allowed).map_or(Ok(()), |role| Err(Invalid::Role { role, what }))
    }
}

/// The bytes of the run in an encoded item, if it is one of the sealer's own.
pub(crate) fn own_run(encoded: &[u8]) -> Option<&[u8]> {
    encoded.strip_prefix(&[0x82, RUN]).and_then(|rest| Reader::new(rest).bytes().ok())
}

/// What follows the head of the run's bytes, if these bytes start one of the sealer's own runs. The run need not be whole.
pub(crate) fn in_own_run(encoded: &[u8]) -> Option<&[u8]> {
    match encoded.strip_prefix(&[0x82, RUN])? {
        [0x40..=0x57, run @ ..] | [0x58, _, run @ ..] | [0x59, _, _, run @ ..] | [0x5a, _, _, _, _, run @ ..] => {
            Some(run)
        }
        _ => None,
    }
}

/// A run's leaf is the item `[0, last id]`, so the run's bytes are hashed only once.
pub(crate) fn run_leaf(last: EntryId) -> Hash {
    Hash(hash_short(run_leaf_message(last)))
}

/// The leaf of each encoded item of a pack that `sealer` sealed, and the last id of each of the sealer's own runs.
pub(crate) fn leaves_and_ids(sealer: Option<WriterId>, items: &[&[u8]]) -> (Vec<Hash>, Vec<EntryId>) {
    let mut runs = Vec::with_capacity(items.len());
    runs.extend(items.iter().copied().filter_map(own_run));
    let ids = Vec::from_iter(sealer.map(|writer| crate::run::last_ids(writer, &runs)).into_iter().flatten());
    let mut of_runs = hash_all_short(ids.len(), |index| run_leaf_message(ids[index])).into_iter().map(Hash);
    if ids.len() == items.len() {
        return (of_runs.collect(), ids);
    }
    let leaf = |item: &&[u8]| own_run(item).and_then(|_| of_runs.next()).unwrap_or_else(|| merkle::leaf(item));
    (items.iter().map(leaf).collect(), ids)
}

/// With the byte that marks a leaf before it.
fn run_leaf_message(last: EntryId) -> [u8; 37] {
    let mut message = [0; 37];
    message[1..5].copy_from_slice(&[0x82, RUN, 0x58, 0x20]);
    message[5..].copy_from_slice(&last.0);
    message
}

/// Only plants write orders, and only tablets write patches.
pub(crate) fn check_author(run: &Run, role: Role) -> Result<(), Invalid> {
    match (run.summary().law, role) {
        (Law::Merge, Role::Tablet) | (Law::Ordered, Role::Plant) => Ok(()),
        (Law::Merge, _) => Err(Invalid::Role { role, what: "patches" }),
        (Law::Ordered, _) => Err(Invalid::Role { role, what: "orders" }),
    }
}
