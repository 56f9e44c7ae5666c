//! The outer layout of an export: a first line, the exporter's statement, sightings, and a suffix.

use crate::{Fault, Place, Sighting, limits};
use bytes::Bytes;
use sha2::{Digest, Sha256};
use twinlaw_history::cbor::Codec;
use twinlaw_history::{Basis, Domain, Enrolment, Hash, Identity, Invalid, Role, cbor_struct, take_pack};
use twinlaw_laws::Laws;

/// An export's version is the number of the laws that it is read by. Versions before 6 cannot say that one was made as held.
fn first_line(laws: Laws, is_as_held: bool) -> Vec<u8> {
    let mark = if is_as_held && laws >= Laws::Six { " as held" } else { "" };
    format!("twinlaw export {laws}{mark}\n").into()
}

/// What an exporter puts its name to.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Claim {
    /// What the export is to be read by.
    pub laws: Laws,
    /// The exporter did not make sure that the file has each void and hold that its parts are owed.
    pub is_as_held: bool,
    /// A claimed time, in milliseconds since 1970.
    pub at_ms: i64,
    pub part: String,
    /// Where the export is to be read.
    pub basis: Basis,
    /// All the heads that it holds of each lane in the file, ascending by part.
    pub lanes: Vec<(String, Basis)>,
}

#[derive(Debug, Clone)]
struct Body {
    exporter: Enrolment,
    at_ms: i64,
    part: String,
    basis: Basis,
    lanes: Vec<(String, Basis)>,
    /// Of all bytes after the statement, so that nobody else can take out a revocation or a witness.
    rest: Hash,
}
cbor_struct!(Body { exporter, at_ms, part, basis, lanes, rest });

impl Body {
    /// From version 2 on it covers the first line, so that nobody else can have the file read by earlier laws, or take off its mark.
    fn id(&self, laws: Laws, is_as_held: bool) -> [u8; 32] {
        let line = if laws == Laws::One { Vec::new() } else { first_line(laws, is_as_held) };
        Domain::Statement.hash(&[line, self.to_cbor()].concat())
    }
}

/// Signs `claim` over these contents, and lays out the file. It checks only their size.
pub fn write_export(
    exporter: &Identity,
    claim: Claim,
    sightings: &[Sighting],
    suffix: &[u8],
) -> Result<Vec<u8>, Fault> {
    let sightings = section(&sightings.to_vec())?;
    let rest = Hash(Sha256::new_with_prefix(&sightings).chain_update(suffix).finalize().into());
    let Claim { laws, is_as_held, at_ms, part, basis, lanes } = claim;
    let body = Body { exporter: exporter.enrolment().clone(), at_ms, part, basis, lanes, rest };
    let signature = exporter.sign(&body.id(laws, is_as_held));
    let file = [&first_line(laws, is_as_held)[..], &section(&(body, signature))?, &sightings, suffix].concat();
    Fault::unless_within("the file's size in bytes", file.len() as u64, limits::FILE_BYTES)?;
    Ok(file)
}

fn section(value: &impl Codec) -> Result<Vec<u8>, Fault> {
    let bytes = value.to_cbor();
    Fault::unless_within("a section's size in bytes", bytes.len() as u64, limits::SECTION_BYTES)?;
    Ok([&(bytes.len() as u32).to_be_bytes()[..], &bytes].concat())
}

fn take_section<T: Codec>(file: &mut Bytes, place: Place) -> Result<T, Fault> {
    // A section is framed as a pack is.
    let bytes = take_pack(file).map_err(|_| place.clone().breaks("the file is cut short here"))?;
    Fault::unless_within("a section's size in bytes", bytes.len() as u64, limits::SECTION_BYTES)?;
    T::from_cbor(&bytes).map_err(|malformed| place.invalid(malformed))
}

/// A file whose statement is sound and signed. Nothing after the statement has been checked.
pub(crate) struct Sections {
    pub exporter: Enrolment,
    pub claim: Claim,
    pub sightings: Vec<Sighting>,
    pub suffix: Bytes,
    /// Whether the rest of the file is what the exporter signed.
    pub is_intact: bool,
}

impl Sections {
    pub fn split(mut file: Bytes) -> Result<Sections, Fault> {
        let mut kinds = Laws::ALL.into_iter().flat_map(|laws| [(laws, false), (laws, true)]);
        let Some((laws, is_as_held)) =
            kinds.find(|(laws, is_as_held)| file.starts_with(&first_line(*laws, *is_as_held)))
        else {
            return Err(if file.starts_with(b"twinlaw export ") { Fault::UnknownVersion } else { Fault::NotAnExport });
        };
        Fault::unless_within("the file's size in bytes", file.len() as u64, limits::FILE_BYTES)?;
        let mut file = file.split_off(first_line(laws, is_as_held).len());
        let (body, signature): (Body, [u8; 64]) = take_section(&mut file, Place::Statement)?;
        check_statement(&body, &body.id(laws, is_as_held), &signature)
            .map_err(|reason| Place::Statement.invalid(reason))?;
        let Body { exporter, at_ms, part, basis, lanes, rest } = body;
        let is_intact = Sha256::digest(&file) == rest.0;
        let sightings = take_section(&mut file, Place::Sightings)?;
        let claim = Claim { laws, is_as_held, at_ms, part, basis, lanes };
        Ok(Sections { exporter, claim, sightings, suffix: file, is_intact })
    }
}

fn check_statement(body: &Body, id: &[u8; 32], signature: &[u8; 64]) -> Result<(), Invalid> {
    let Body { exporter, part, basis, lanes, .. } = body;
    exporter.check(exporter.fleet())?;
    exporter.verify(id, signature, "the statement")?;
    if exporter.role() == Role::Root {
        return Err(Invalid::Role { role: Role::Root, what: "an export" });
    }
    if !lanes.is_sorted_by(|a, b| a.0 < b.0) || lanes.iter().all(|(lane, _)| lane != part) {
        return Err(Invalid::Misplaced("its lanes must ascend, and include its part"));
    }
    if lanes.iter().map(|(_, heads)| heads).chain([basis]).any(|basis| basis.positions().is_empty()) {
        return Err(Invalid::Misplaced("it names an empty basis"));
    }
    Ok(())
}

/// What an export's exporter has signed. Nothing else in the file is checked.
pub fn claim_of(file: Bytes) -> Result<Claim, Fault> {
    Ok(Sections::split(file)?.claim)
}

/// The suffix in an export, unchecked: the roots' sealed packs, and unsealed packs of whole lanes.
pub fn suffix_of(file: Bytes) -> Result<Bytes, Fault> {
    Ok(Sections::split(file)?.suffix)
}
