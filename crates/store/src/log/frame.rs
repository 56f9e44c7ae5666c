//! The bytes of one record: a 4-byte header, then the payload in chunks, each followed by a checksum.

use super::DICTIONARY_BYTES;
use crate::checksum::checksum;

pub const HEADER_BYTES: usize = 4;
pub const CHECKSUM_BYTES: usize = 8;
/// For a commit or a mark. They hold no history, all of their header is known, and a quiet plant writes both for each tick.
const SHORT_CHECKSUM_BYTES: usize = 4;
/// The unit of checking, so that reading one frame of a pack does not cost the whole pack.
pub const CHUNK_BYTES: usize = 8 << 10;
pub const STRIDE_BYTES: usize = CHUNK_BYTES + CHECKSUM_BYTES;
pub const MAX_PAYLOAD_BYTES: usize = (1 << 28) - 1;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// A pack, or one of a [`RecordFile`](crate::RecordFile)'s records.
    Data = 1,
    /// What the log's owner says to itself.
    Note = 2,
    /// Ends a batch. Its payload is the digest of the log so far.
    Commit = 3,
    /// Written only once everything before it is durable. It is empty, and valid at one position alone.
    Mark = 4,
    /// A dictionary, twice.
    Dictionary = 5,
    /// A bare pack, told by what it shares with a dictionary. Readers of the log are given the pack.
    Abridged = 6,
}

impl Kind {
    pub fn is_data(self) -> bool {
        matches!(self, Kind::Data | Kind::Abridged)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Header {
    pub kind: Kind,
    pub payload_bytes: usize,
}

impl Header {
    pub const COMMIT: Header = Header { kind: Kind::Commit, payload_bytes: 8 };
    pub const MARK: Header = Header { kind: Kind::Mark, payload_bytes: 0 };
    pub const DICTIONARY: Header = Header { kind: Kind::Dictionary, payload_bytes: 2 * DICTIONARY_BYTES };

    pub fn from_word(word: u32) -> Option<Header> {
        let kinds = [Kind::Data, Kind::Note, Kind::Commit, Kind::Mark, Kind::Dictionary, Kind::Abridged];
        let kind = kinds.into_iter().find(|&k| k as u32 == word >> 28)?;
        let header = Header { kind, payload_bytes: word as usize & MAX_PAYLOAD_BYTES };
        (kind.is_data() || kind == Kind::Note || [Header::COMMIT, Header::MARK, Header::DICTIONARY].contains(&header))
            .then_some(header)
    }

    pub fn word(self) -> u32 {
        (self.kind as u32) << 28 | self.payload_bytes as u32
    }

    pub fn chunks(self) -> usize {
        self.payload_bytes.div_ceil(CHUNK_BYTES).max(1)
    }

    pub fn checksum_bytes(self) -> usize {
        if matches!(self.kind, Kind::Commit | Kind::Mark) { SHORT_CHECKSUM_BYTES } else { CHECKSUM_BYTES }
    }

    pub fn record_bytes(self) -> u64 {
        (HEADER_BYTES + self.payload_bytes + self.chunks() * self.checksum_bytes()) as u64
    }

    /// Where a chunk starts within the record; for the one after the last, where the record ends.
    pub fn chunk_offset(self, chunk: usize) -> u64 {
        ((HEADER_BYTES + chunk * STRIDE_BYTES) as u64).min(self.record_bytes())
    }

    /// Covers the header too. Only a mark's depends on its position, so other records can be framed before they have one.
    fn checksum(self, position: u64, chunk: usize, bytes: &[u8]) -> u64 {
        let place = if self.kind == Kind::Mark { position } else { chunk as u64 };
        checksum(bytes, [self.word().into(), place])
    }

    /// Checks a chunk with its checksum, as stored.
    pub fn is_sound(self, position: u64, chunk: usize, stored: &[u8]) -> bool {
        let (bytes, checksum) = stored.split_at(stored.len() - self.checksum_bytes());
        self.checksum(position, chunk, bytes).to_le_bytes().starts_with(checksum)
    }

    /// Finds and undoes a single flipped bit by trying each, and returns the offset of its byte. A wrong repair needs
    /// one of 2^16 tries to hit a 64-bit checksum, or one of 96 a 32-bit one.
    pub fn repair(self, position: u64, chunk: usize, stored: &mut [u8]) -> Option<usize> {
        for bit in 0..stored.len() * 8 {
            stored[bit / 8] ^= 1 << (bit % 8);
            if self.is_sound(position, chunk, stored) {
                return Some(bit / 8);
            }
            stored[bit / 8] ^= 1 << (bit % 8);
        }
        None
    }
}

/// Appends a record to `out`.
pub fn encode(kind: Kind, position: u64, payload: &[u8], out: &mut Vec<u8>) {
    assert!(payload.len() <= MAX_PAYLOAD_BYTES, "callers limit their records");
    let header = Header { kind, payload_bytes: payload.len() };
    out.reserve(header.record_bytes() as usize);
    out.extend(header.word().to_le_bytes());
    for chunk in 0..header.chunks() {
        let bytes = &payload[chunk * CHUNK_BYTES..payload.len().min((chunk + 1) * CHUNK_BYTES)];
        out.extend_from_slice(bytes);
        out.extend(&header.checksum(position, chunk, bytes).to_le_bytes()[..header.checksum_bytes()]);
    }
}

/// What a record adds to the log's digest.
pub fn summary(kind: Kind, payload: &[u8]) -> u64 {
    checksum(payload, [kind as u64, 0])
}

pub fn extend_digest(digest: u64, summary: u64) -> u64 {
    checksum(&[], [digest, summary])
}
