use fastrand::Rng;
use sha2::{Digest, Sha256};
use twinlaw_history::cbor::Writer;
use twinlaw_history::entry::{Body, Entry, Patch, Time};
use twinlaw_history::*;

pub struct Fleet {
    pub root: Identity,
    pub plant: Identity,
    pub tablet: Identity,
}

pub fn key(seed: u8) -> SecretKey {
    SecretKey::from_seed([seed; 32])
}

impl Fleet {
    pub fn new(seed: u8) -> Fleet {
        let root = Identity::found(key(seed));
        let plant = root.enrol_with_secret(key(seed + 1), "plant", Role::Plant).unwrap();
        let tablet = root.enrol_with_secret(key(seed + 2), "tablet", Role::Tablet).unwrap();
        Fleet { root, plant, tablet }
    }

    pub fn id(&self) -> FleetId {
        self.root.fleet()
    }

    /// Parses and verifies a pack as a node that knows these three writers would.
    pub fn receive(&self, bytes: &[u8]) -> Result<(Option<Seal>, Vec<Item>), Refusal> {
        let pack = Pack::parse(bytes.to_vec().into(), self.id())?;
        let writers = [&self.root, &self.plant, &self.tablet].map(Identity::enrolment);
        let author = |seal: &Seal| writers.into_iter().find(|writer| writer.id() == seal.writer);
        let author = pack.seal().map(|seal| author(seal).ok_or(Invalid::Misplaced("a stranger"))).transpose()?;
        let mut items = Vec::new();
        pack.verify::<Refusal>(author, |index, item| {
            assert_eq!(index as usize, items.len());
            items.push(item);
            Ok(())
        })?;
        Ok((pack.seal().cloned(), items))
    }
}

/// Stands for an earlier seal, so that a pack need not start with an enrolment.
pub const EARLIER: Option<Tip> = Some(Tip { number: SealNumber(6), id: SealId([6; 32]) });

pub fn sealed(writer: &Identity, items: impl IntoIterator<Item = Item>) -> Pack {
    builder(items).seal(writer, EARLIER, false).unwrap()
}

pub fn builder(items: impl IntoIterator<Item = Item>) -> PackBuilder {
    let mut builder = PackBuilder::default();
    items.into_iter().for_each(|item| builder.push(&item));
    builder
}

pub fn header(parents: &[Position]) -> Header {
    Header { part: "SN-1".into(), nonce: [7; 8], parents: parents.iter().copied().collect(), seen: Vec::new() }
}

pub fn note(text: &str) -> Entry<'_> {
    Entry::Patch(Patch::new(Time::default(), Body::Note { text, attachment: None }))
}

pub fn run_of(writer: WriterId, header: &Header, entries: &[Entry<'_>]) -> Result<Run, Invalid> {
    let mut run = RunBuilder::new(writer, header);
    entries.iter().for_each(|entry| _ = run.push(entry));
    run.finish()
}

pub fn notes(writer: WriterId, parents: &[Position], texts: &[&str]) -> Run {
    run_of(writer, &header(parents), &texts.iter().map(|text| note(text)).collect::<Vec<_>>()).unwrap()
}

pub fn text(rng: &mut Rng, len: usize) -> String {
    (0..len).map(|_| rng.alphanumeric()).collect()
}

pub fn cbor(write: impl FnOnce(&mut Writer<'_>)) -> Vec<u8> {
    let mut bytes = Vec::new();
    write(&mut Writer::new(&mut bytes));
    bytes
}

pub fn sha256(pieces: &[&[u8]]) -> [u8; 32] {
    Sha256::digest(pieces.concat()).into()
}

/// Every copy of `bytes` with one bit flipped.
pub fn flips(bytes: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    (0..bytes.len() * 8).map(|bit| {
        let mut flipped = bytes.to_vec();
        flipped[bit / 8] ^= 1 << (bit % 8);
        flipped
    })
}
