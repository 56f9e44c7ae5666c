//! A file of rows in the order of their parts' names. It never changes. `crates/store/README.md` gives the layout.

use super::row::{Row, Term};
use crate::{Code, Error, Result};
use bytes::Bytes;
use std::collections::BTreeSet;
use twinlaw_history::cbor::{Codec, Malformed, Reader, Writer};
use twinlaw_history::cbor_struct;
use twinlaw_history::entry::Time;
use twinlaw_store::{Disk, Error as StoreError};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub(super) const PREFIX: &str = "catalogue.segment.";
/// A block ends once its rows take this much, before compression.
const BLOCK_BYTES: usize = 32 << 10;
const LEVEL: i32 = 1;

/// What the catalogue's list knows of a segment.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Info {
    pub number: u64,
    pub rows: u64,
    pub size_bytes: u64,
}
cbor_struct!(Info { number, rows, size_bytes });

impl Info {
    pub fn name(&self) -> String {
        format!("{PREFIX}{}", self.number)
    }

    /// It ties bytes to their place in their segment.
    fn checksum(&self, offset: usize, bytes: &[u8]) -> u64 {
        xxh3_64_with_seed(bytes, self.number << 40 ^ offset as u64)
    }
}

#[derive(Clone)]
pub struct Segment {
    pub info: Info,
    bytes: Bytes,
}

/// A block whose head has passed its checksum. A search reads only the heads of most.
pub struct Block<'a> {
    pub last_part: &'a str,
    /// The greatest `last` of its rows.
    pub last: u64,
    /// The greatest `latest` of its rows.
    pub latest: Time,
    /// The low 32 bits of its rows' keys, ascending.
    prints: &'a [[u8; 4]],
    body: &'a [u8],
    body_checksum: u64,
    info: Info,
    offset: usize,
}

const DAMAGED: &str = "the catalogue of parts is damaged";

fn damaged<T>(_: T) -> Error {
    Error::new(Code::Damaged, DAMAGED)
}

pub(super) fn is_damage(error: &Error) -> bool {
    error.detail() == DAMAGED
}

fn print(key: Term) -> [u8; 4] {
    (key as u32).to_be_bytes()
}

impl Block<'_> {
    pub fn may_have(&self, key: Term) -> bool {
        self.prints.binary_search(&print(key)).is_ok()
    }

    pub fn rows(&self) -> Result<Vec<(String, Row)>> {
        if self.info.checksum(self.offset, self.body) != self.body_checksum {
            return Err(damaged(()));
        }
        let raw_len = zstd::zstd_safe::get_frame_content_size(self.body).map_err(damaged)?.unwrap_or_default();
        let raw = zstd::bulk::decompress(self.body, raw_len as usize).map_err(damaged)?;
        let mut r = Reader::new(&raw);
        std::iter::from_fn(|| (!r.is_done()).then(|| Codec::decode(&mut r).map_err(damaged))).collect()
    }
}

impl Segment {
    pub fn open(disk: &dyn Disk, info: Info) -> Result<Segment> {
        let bytes = disk.map(&info.name()).map_err(StoreError::from)?;
        if bytes.len() as u64 == info.size_bytes { Ok(Segment { info, bytes }) } else { Err(damaged(())) }
    }

    /// Makes the file durable. Its name is durable once the folder is synced.
    pub fn write(disk: &dyn Disk, number: u64, rows: impl Iterator<Item = Result<(String, Row)>>) -> Result<Segment> {
        let (mut info, mut rows) = (Info { number, rows: 0, size_bytes: 0 }, rows.peekable());
        let file = disk.create(&info.name()).map_err(StoreError::from)?;
        let mut zstd = zstd::bulk::Compressor::new(LEVEL).expect("the level exists");
        let (mut raw, mut prints, mut last, mut latest) = (Vec::new(), BTreeSet::new(), 0, None::<Time>);
        while let Some(row) = rows.next().transpose()? {
            row.encode(&mut Writer::new(&mut raw));
            prints.extend(row.1.keys().map(|key| key as u32));
            (last, info.rows) = (last.max(row.1.last), info.rows + 1);
            let block_latest = *latest.insert(latest.map_or(row.1.latest, |it| it.max(row.1.latest)));
            if raw.len() < BLOCK_BYTES && rows.peek().is_some() {
                continue;
            }
            let (offset, body) = (info.size_bytes as usize, zstd.compress(&raw).expect("compressing to memory"));
            let listed: Vec<u8> = prints.iter().flat_map(|key| print((*key).into())).collect();
            let (mut head, mut block) = (Vec::new(), Vec::new());
            let mut w = Writer::new(&mut head);
            w.text(&row.0).uint(last).bytes(&listed).uint(body.len() as u64).uint(info.checksum(offset, &body));
            block_latest.encode(&mut w);
            Writer::new(&mut block).bytes(&head).uint(info.checksum(offset, &head));
            block.extend(body);
            file.write_at(info.size_bytes, &block).map_err(StoreError::from)?;
            info.size_bytes += block.len() as u64;
            (raw, prints, last, latest) = Default::default();
        }
        file.sync().map_err(StoreError::from)?;
        Segment::open(disk, info)
    }

    /// It ends after an error.
    pub fn blocks(&self) -> impl Iterator<Item = Result<Block<'_>>> {
        let mut next = 0;
        std::iter::from_fn(move || {
            let offset = std::mem::replace(&mut next, self.bytes.len());
            let found = (offset < next).then(|| self.block_at(offset).map_err(damaged))?;
            Some(found.map(|(block, end)| {
                next = end;
                block
            }))
        })
    }

    fn block_at(&self, offset: usize) -> Result<(Block<'_>, usize), Malformed> {
        let mut r = Reader::new(&self.bytes[offset..]);
        let head = r.bytes()?;
        if r.uint()? != self.info.checksum(offset, head) {
            return Err(r.expected("the head's checksum"));
        }
        let mut h = Reader::new(head);
        let (last_part, last, prints) = (h.text()?, h.uint()?, h.bytes()?.as_chunks().0);
        let body = r.rest().get(..h.uint()? as usize).ok_or_else(|| r.expected("a whole block"))?;
        let (body_checksum, latest) = (h.uint()?, Time::decode(&mut h)?);
        let block = Block { last_part, last, latest, prints, body, body_checksum, info: self.info, offset };
        Ok((block, offset + r.offset() + body.len()))
    }
}
