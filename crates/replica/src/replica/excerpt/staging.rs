//! The file in which a tablet keeps the chunks of an answer until it has them all.
//!
//! It is never synced. Each record's checksum covers all before it, so whatever a crash leaves of the file is a true start
//! of it. Nothing in it counts as held, and all of it is verified when it is read again.

use super::chunk;
use super::mark::Mark;
use bytes::Bytes;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use twinlaw_history::WriterId;
use twinlaw_history::cbor::Codec;
use twinlaw_store::{Cursor, Disk, File, Snapshot, limits};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const PREFIX: &str = "incoming.";
/// A record is its payload's length, its kind and its checksum, and then the payload.
const HEAD_BYTES: usize = 4 + 1 + 8;
/// Starts an answer. Its payload is a digest of what was asked for, and the cursor of this node's own log at that time.
const ANSWER: u8 = 0;
const CHUNK: u8 = 1;
/// A shorter answer never touches the disk.
const UNWRITTEN_BYTES_MAX: usize = 16 << 10;

/// A record of an earlier download.
pub(super) enum Staged {
    Answer,
    Chunk(Range<u64>),
}

pub(super) struct Staging {
    disk: Arc<dyn Disk>,
    name: String,
    file: Option<Arc<dyn File>>,
    /// The bytes in the file, and the checksum of the last record.
    size_bytes: u64,
    checksum: u64,
    unwritten: Vec<u8>,
}

fn checksum(earlier: u64, kind: u8, payload: &[u8]) -> u64 {
    xxh3_64_with_seed(payload, earlier.wrapping_add(1 + u64::from(kind)))
}

impl Staging {
    /// Begins an answer from `peer`. With it come the records that it can go on from, and how far they reach.
    pub fn open(disk: Arc<dyn Disk>, held: &Snapshot, peer: WriterId, asked: u64) -> (Staging, Vec<Staged>, Vec<Mark>) {
        let name = format!("{PREFIX}{peer:.16}");
        let file = disk.open(&name).ok();
        let mut staging = Staging { disk, name, file, size_bytes: 0, checksum: 0, unwritten: Vec::new() };
        let (mut records, mut kept, mut whole) = (Vec::new(), Vec::<Mark>::new(), (0, 0, 0));
        while let Some((kind, payload)) = staging.next_record() {
            if kind == ANSWER {
                // An answer leaves out what this node held, which a restore or damage may have taken since.
                let is_still_held = |cursor: Cursor| held.continues(&cursor).unwrap_or(false);
                match <(u64, String)>::from_cbor(&payload) {
                    Ok((digest, cursor)) if digest == asked && cursor.parse().is_ok_and(is_still_held) => {}
                    _ => break,
                }
                records.push(Staged::Answer);
                continue;
            }
            records.push(Staged::Chunk(staging.size_bytes - payload.len() as u64..staging.size_bytes));
            if let Some(further) = chunk::mark_of(&payload) {
                kept.retain(|earlier| !further.replaces(earlier));
                kept.push(further);
                whole = (records.len(), staging.size_bytes, staging.checksum);
            }
        }
        records.truncate(whole.0);
        (_, staging.size_bytes, staging.checksum) = whole;
        staging.add(ANSWER, &(asked, held.cursor().to_string()).to_cbor());
        (staging, records, kept)
    }

    fn next_record(&mut self) -> Option<(u8, Vec<u8>)> {
        let (file, mut head) = (self.file.as_ref()?, [0; HEAD_BYTES]);
        file.read_at(self.size_bytes, &mut head).ok()?;
        let (len, kind) = (u32::from_le_bytes(*head.first_chunk()?), head[4]);
        let start = self.size_bytes + HEAD_BYTES as u64;
        let end = Some(start + u64::from(len)).filter(|end| file.size_bytes().is_ok_and(|size| *end <= size))?;
        let payload = self.read(start..end).ok()?;
        let sum = Some(checksum(self.checksum, kind, &payload)).filter(|sum| head.ends_with(&sum.to_le_bytes()))?;
        (self.size_bytes, self.checksum) = (end, sum);
        Some((kind, payload))
    }

    fn add(&mut self, kind: u8, payload: &[u8]) {
        self.checksum = checksum(self.checksum, kind, payload);
        let fields = [&(payload.len() as u32).to_le_bytes()[..], &[kind], &self.checksum.to_le_bytes(), payload];
        fields.into_iter().for_each(|field| self.unwritten.extend_from_slice(field));
    }

    /// Keeps chunks, and says where they are.
    pub fn keep(&mut self, chunks: &[Bytes]) -> twinlaw_store::Result<Vec<Staged>> {
        let mut staged = Vec::new();
        self.unwritten.reserve(chunks.iter().map(|chunk| HEAD_BYTES + chunk.len()).sum());
        for chunk in chunks {
            self.add(CHUNK, chunk);
            let end = self.size_bytes + self.unwritten.len() as u64;
            twinlaw_store::Error::check_limit("bytes in an answer", end, limits::SUFFIX_BYTES)?;
            staged.push(Staged::Chunk(end - chunk.len() as u64..end));
        }
        if self.file.is_some() || self.unwritten.len() > UNWRITTEN_BYTES_MAX {
            let file = match &self.file {
                Some(file) => file,
                None => self.file.insert(self.disk.create(&self.name)?),
            };
            file.write_at(self.size_bytes, &self.unwritten)?;
            self.size_bytes += std::mem::take(&mut self.unwritten).len() as u64;
        }
        Ok(staged)
    }

    pub fn read(&self, place: Range<u64>) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; (place.end - place.start) as usize];
        match &self.file {
            Some(file) => file.read_at(place.start, &mut bytes)?,
            None => bytes.copy_from_slice(&self.unwritten[place.start as usize..place.end as usize]),
        }
        Ok(bytes)
    }

    /// Removes the file, and with `all` those of other peers too. One that is left behind only takes room.
    pub fn remove(&self, all: bool) {
        let names = if self.file.is_some() { self.disk.list().unwrap_or_default() } else { Vec::new() };
        for name in names.iter().filter(|name| **name == self.name || (all && name.starts_with(PREFIX))) {
            let _ = self.disk.remove(name);
        }
    }
}
