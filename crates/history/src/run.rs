//! Consecutive entries by one writer in one lane.

use crate::cbor::{Codec, Reader, Writer};
use crate::entry::{self, Entry, Known, Law, Summary};
use crate::{Basis, Domain, EffectId, EntryId, Formats, Height, Invalid, Position, WriterId, limits};
use bytes::Bytes;
use sha2::{Digest, Sha256};
use std::sync::OnceLock;

/// The newest schema that this build reads. Schemas 2 and 3 are for orders alone, and joins are still written in schema 1.
pub const NEWEST_SCHEMA: u64 = Formats::FINALISED.schema();
/// The schema of each new order and patch that says nothing which only a later schema can state. Every node reads it, also a
/// tablet that has yet to be upgraded.
pub const PLAIN_SCHEMA: u64 = Formats::EARLIER.schema();

/// Drawn at each start of a node, so that a clone's entries get ids of their own.
pub type Nonce = [u8; 8];

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Header {
    pub part: String,
    pub nonce: Nonce,
    /// The lane's heads that the writer built on.
    pub parents: Basis,
    /// The effects of orders that the writer saw in force, in ascending order.
    pub seen: Vec<EffectId>,
}

impl Header {
    fn encode(&self, schema: u64, w: &mut Writer<'_>) {
        w.array(5).uint(schema).put(&self.part).put(&self.nonce).put(&self.parents).put(&self.seen);
    }

    pub(crate) fn decode(r: &mut Reader<'_>) -> Result<Self, Invalid> {
        let fields = r.array()?;
        let schema = r.uint()?;
        if !(1..=NEWEST_SCHEMA).contains(&schema) {
            return Err(Invalid::UnknownSchema(schema));
        }
        if fields != 5 {
            return Err(r.expected("a header of 5 fields").into());
        }
        let header =
            Header { part: Codec::decode(r)?, nonce: r.fixed()?, parents: Codec::decode(r)?, seen: Codec::decode(r)? };
        Invalid::unless_within("a part's name", header.part.len(), limits::PART_BYTES)?;
        Invalid::unless_within("the number of parents", header.parents.positions().len(), limits::RUN_PARENTS)?;
        if header.part.is_empty() {
            return Err(r.expected("a part's name").into());
        }
        if !header.seen.is_sorted_by(|a, b| a < b) {
            return Err(r.expected("ascending effects").into());
        }
        if !(entry::is_order(r.rest()) || schema >= 4 && entry::law_of(r.rest()) == Law::Merge) {
            Invalid::unless_version_1("schema", schema)?;
        }
        Ok(header)
    }
}

/// A run whose bytes are canonical and whose entries are well formed.
#[derive(Debug, Clone)]
pub struct Run {
    writer: WriterId,
    header: Header,
    bytes: Bytes,
    header_len: usize,
    /// Empty only in a run that was [verified earlier](Run::verified_earlier), until it is asked for.
    summary: OnceLock<Summary>,
    count: u32,
    last: Position,
}

fn hasher(writer: WriterId) -> Sha256 {
    Domain::Entry.hasher().chain_update(writer.0)
}

/// The id of the entry that `bytes`, a header and entries, end with.
pub(crate) fn last_id(writer: WriterId, bytes: &[u8]) -> EntryId {
    EntryId(hasher(writer).chain_update(bytes).finalize().into())
}

/// [`last_id`] of each. Many are much quicker together.
pub(crate) fn last_ids(writer: WriterId, runs: &[&[u8]]) -> impl Iterator<Item = EntryId> + use<> {
    let mut prefix = [0; 36];
    prefix[..4].copy_from_slice(&Domain::Entry.prefix());
    prefix[4..].copy_from_slice(&writer.0);
    crate::sha_lanes::hash_all(&prefix, runs).into_iter().map(EntryId)
}

/// The schema of a well-formed header, which is its second byte.
fn schema_of(bytes: &[u8]) -> u64 {
    bytes[1].into()
}

impl Run {
    /// Checks and hashes `bytes`, which are a header and then entries.
    pub fn parse(writer: WriterId, bytes: Bytes) -> Result<Run, Invalid> {
        Run::parse_hashed(writer, bytes, None)
    }

    /// The same, with the [`last_id`] of these very bytes if that is known.
    pub(crate) fn parse_hashed(writer: WriterId, bytes: Bytes, id: Option<EntryId>) -> Result<Run, Invalid> {
        Run::parse_knowing(writer, bytes, id, Known::default())
    }

    /// The same, with what is `known` of these very bytes.
    pub(crate) fn parse_knowing(
        writer: WriterId,
        bytes: Bytes,
        id: Option<EntryId>,
        known: Known<'_>,
    ) -> Result<Run, Invalid> {
        let mut r = Reader::new(&bytes);
        let header = Header::decode(&mut r)?;
        let is_later_order = schema_of(&bytes) > 1 && entry::is_order(r.rest());
        let limit = if is_later_order { limits::ORDER_RUN_BYTES } else { limits::RUN_BYTES };
        Invalid::unless_within("a run's size", bytes.len(), limit)?;
        let header_len = r.offset();
        let summary = entry::scan_knowing(schema_of(&bytes), r.rest(), known)?;
        Invalid::unless_within("the number of entries in a run", summary.count as usize, limits::RUN_ENTRIES)?;
        let height = Height(header.parents.next_height().0 + u64::from(summary.count) - 1);
        Invalid::unless_within("a height, in units of 2^20,", (height.0 >> 20) as usize, (1 << 20) - 1)?;
        let last = Position { height, id: id.unwrap_or_else(|| last_id(writer, &bytes)) };
        Ok(Run { writer, header, bytes, header_len, count: summary.count, summary: summary.into(), last })
    }

    /// A run of `count` entries, whose very bytes have passed [`Run::parse`] before. Its entries are not read here.
    pub(crate) fn verified_earlier(
        writer: WriterId,
        bytes: Bytes,
        count: u32,
        id: Option<EntryId>,
    ) -> Result<Run, Invalid> {
        let mut r = Reader::new(&bytes);
        let (header, header_len) = (Header::decode(&mut r)?, r.offset());
        let height = Height(header.parents.next_height().0 + u64::from(count) - 1);
        let last = Position { height, id: id.unwrap_or_else(|| last_id(writer, &bytes)) };
        Ok(Run { writer, header, bytes, header_len, count, summary: OnceLock::new(), last })
    }

    pub fn writer(&self) -> WriterId {
        self.writer
    }

    /// For an order, it is also the number of the laws that its receipt was made under.
    pub fn schema(&self) -> u64 {
        schema_of(&self.bytes)
    }

    pub fn header(&self) -> &Header {
        &self.header
    }

    pub fn part(&self) -> &str {
        &self.header.part
    }

    pub fn parents(&self) -> &[Position] {
        self.header.parents.positions()
    }

    pub fn summary(&self) -> &Summary {
        let scan = || entry::scan_in(schema_of(&self.bytes), self.entry_bytes());
        self.summary.get_or_init(|| scan().expect("the run was verified earlier"))
    }

    /// As in its summary, which this does not need.
    pub fn law(&self) -> Law {
        entry::law_of(self.entry_bytes())
    }

    /// Whether it is a submission and its receipt.
    pub fn is_order(&self) -> bool {
        entry::is_order(self.entry_bytes())
    }

    /// How many entries it has: at least one.
    pub fn count(&self) -> u32 {
        self.count
    }

    pub fn first_height(&self) -> Height {
        self.header.parents.next_height()
    }

    /// The position of the last entry, whose id commits to the whole run.
    pub fn last(&self) -> Position {
        self.last
    }

    /// The header and the entries.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn header_bytes(&self) -> &[u8] {
        &self.bytes[..self.header_len]
    }

    pub fn entry_bytes(&self) -> &[u8] {
        &self.bytes[self.header_len..]
    }

    /// Each entry with its bytes. This hashes nothing.
    pub fn decoded(&self) -> impl Iterator<Item = (Entry<'_>, &[u8])> {
        let mut r = Reader::new(self.entry_bytes());
        (0..self.count()).map(move |_| {
            let rest = r.rest();
            let entry = Entry::decode(&mut r).expect("a run's entries were checked when it was parsed");
            (entry, &rest[..rest.len() - r.rest().len()])
        })
    }

    /// Each entry with its position.
    pub fn entries(&self) -> impl Iterator<Item = (Position, Entry<'_>)> {
        let mut positions = self.positions();
        self.decoded().map(move |(entry, bytes)| {
            positions.pass(bytes.len());
            (positions.last(), entry)
        })
    }

    /// For one who walks [`Run::entry_bytes`] and wants the positions of only some entries.
    pub fn positions(&self) -> Positions<'_> {
        let height = Height(self.first_height().0 - 1);
        Positions { run: self, hasher: hasher(self.writer), hashed_len: 0, passed_len: self.header_len, height }
    }

    /// How many entries lead up to and include `position`, if it is in this run.
    pub fn count_through(&self, position: Position) -> Option<u32> {
        if position.height >= self.last.height {
            return (position == self.last).then_some(self.count());
        }
        let count = (position.height.0.checked_sub(self.first_height().0)? + 1) as u32;
        (last_id(self.writer, &self.bytes[..self.prefix_len(count)]) == position.id).then_some(count)
    }

    /// The run of the first `count` entries. An order's run cannot be cut before its receipt.
    pub fn prefix(&self, count: u32) -> Result<Run, Invalid> {
        Run::parse(self.writer, self.bytes.slice(..self.prefix_len(count)))
    }

    fn prefix_len(&self, count: u32) -> usize {
        self.header_len + self.decoded().take(count as usize).map(|(_, bytes)| bytes.len()).sum::<usize>()
    }

    /// How many leading entries have the same ids in both runs.
    pub fn shared_entries(&self, other: &Run) -> u32 {
        if self.writer != other.writer || self.header_bytes() != other.header_bytes() {
            return 0;
        }
        self.decoded().zip(other.decoded()).take_while(|((_, ours), (_, theirs))| ours == theirs).count() as u32
    }
}

/// A place among a run's entries. Nothing is hashed until an id is asked for.
pub struct Positions<'a> {
    run: &'a Run,
    hasher: Sha256,
    hashed_len: usize,
    passed_len: usize,
    height: Height,
}

impl Positions<'_> {
    /// Moves over the next entry, given its size.
    #[inline]
    pub fn pass(&mut self, entry_len: usize) {
        self.passed_len += entry_len;
        self.height.0 += 1;
    }

    /// Of the entry that was passed last.
    #[inline]
    pub fn last(&mut self) -> Position {
        if self.height == self.run.last.height {
            return self.run.last;
        }
        self.hasher.update(&self.run.bytes[self.hashed_len..self.passed_len]);
        self.hashed_len = self.passed_len;
        Position { height: self.height, id: EntryId(self.hasher.clone().finalize().into()) }
    }
}

/// A run that is still being written. Each entry has its final id as soon as it is pushed.
#[derive(Debug, Clone)]
pub struct RunBuilder {
    writer: WriterId,
    bytes: Vec<u8>,
    hasher: Sha256,
    first_height: Height,
    count: u32,
}

impl RunBuilder {
    /// Begins a run of schema 1.
    pub fn new(writer: WriterId, header: &Header) -> Self {
        RunBuilder::in_schema(1, writer, header)
    }

    pub fn in_schema(schema: u64, writer: WriterId, header: &Header) -> Self {
        let mut bytes = Vec::new();
        header.encode(schema, &mut Writer::new(&mut bytes));
        let hasher = hasher(writer).chain_update(&bytes);
        RunBuilder { writer, bytes, hasher, first_height: header.parents.next_height(), count: 0 }
    }

    pub fn push(&mut self, entry: &Entry<'_>) -> Position {
        let start = self.bytes.len();
        entry.encode(&mut Writer::new(&mut self.bytes));
        self.hasher.update(&self.bytes[start..]);
        let height = Height(self.first_height.0 + u64::from(self.count));
        self.count += 1;
        Position { height, id: EntryId(self.hasher.clone().finalize().into()) }
    }

    pub fn count(&self) -> u32 {
        self.count
    }

    /// The header and the entries so far.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Checks the run as any importer would.
    pub fn finish(self) -> Result<Run, Invalid> {
        Run::parse_hashed(self.writer, self.bytes.into(), Some(EntryId(self.hasher.finalize().into())))
    }
}
