//! The first pages of a file of a plant's log: how far the log has been acknowledged, and the parity of the file's last stripe.
//!
//! Both may be written only once a batch is durable, and must be durable before it is acknowledged. Since they are in the
//! batch's own file, one sync does for both, and that can be the sync of the next batch.

use super::frame::{CHUNK_BYTES, HEADER_BYTES};
use super::parity::{GROUPS, SLOT_BYTES};
use super::{Header, Kind};
use crate::checksum::checksum;
use crate::disk::{File, PAGE_BYTES, is_unreadable, read_or_zeros, write_whole_pages};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

/// A file `*.v2.*` has this many bytes before its records. So a slot is further from each of its blocks than the longest
/// damage that parity undoes.
const HEAD_BYTES: u64 = 20 * PAGE_BYTES;
const SLOTS_OFFSET: u64 = PAGE_BYTES;
/// Each group has two places for its slot, and uses them in turn. So a power loss never tears the only one.
pub(super) const SIDES: usize = 2;
/// The same is true of the two notes. Each is within one sector, so no power loss tears it.
const NOTE_OFFSETS: [u64; 2] = [16, HEAD_BYTES - NOTE_BYTES as u64];
const NOTE_BYTES: usize = 16;
pub const SLOTS_IN_HEAD: Range<usize> = SLOTS_OFFSET as usize..slot_offset(GROUPS, 0) as usize;
const _: () = assert!(SLOTS_IN_HEAD.end as u64 <= NOTE_OFFSETS[1]);

/// A head begins as a mark of its length would, so a tool that goes from record to record steps over it.
const AS_RECORD: Header = Header {
    kind: Kind::Mark,
    payload_bytes: HEAD_BYTES as usize - HEADER_BYTES - 4 * (HEAD_BYTES as usize / CHUNK_BYTES),
};

const fn slot_offset(group: u64, side: usize) -> u64 {
    SLOTS_OFFSET + (group * SIDES as u64 + side as u64) * SLOT_BYTES
}

fn encode_note(end: u64) -> Vec<u8> {
    [end, checksum(&[], [end, 2])].map(u64::to_le_bytes).concat()
}

/// Where the records begin in the file of this name.
pub fn records_offset(name: &str) -> u64 {
    if name.split('.').nth(1) == Some("v2") && !name.starts_with("parity-") { HEAD_BYTES } else { 0 }
}

/// One file of a log.
#[derive(Clone)]
pub(super) struct LogFile {
    /// Offset 0 is the first record.
    pub records: Arc<dyn File>,
    pub head: Option<Head>,
}

impl LogFile {
    pub fn new(file: Arc<dyn File>, has_head: bool) -> LogFile {
        match has_head {
            true => LogFile { records: Arc::new(AfterHead(file.clone())), head: Some(Head(file)) },
            false => LogFile { records: file, head: None },
        }
    }

    /// Makes an empty file into one with no records. It must be synced before it is named.
    pub fn begin(file: Arc<dyn File>, has_head: bool) -> io::Result<LogFile> {
        let file = LogFile::new(file, has_head);
        file.head.as_ref().map_or(Ok(()), |head| head.rewrite(0, []))?;
        Ok(file)
    }
}

/// Nothing here syncs.
#[derive(Clone)]
pub(super) struct Head(Arc<dyn File>);

impl Head {
    /// What is lost, or past the file's end, is zeros.
    fn read(&self, offset: u64, size_bytes: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; size_bytes];
        match read_or_zeros(&*self.0, offset, &mut bytes) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => Ok(vec![0; size_bytes]),
            read => read.map(|_| bytes),
        }
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        match self.0.write_at(offset, bytes) {
            Err(error) if is_unreadable(&error) => write_whole_pages(&*self.0, offset, bytes),
            written => written,
        }
    }

    /// A file had all of its head before it had its name.
    pub fn is_cut_short(&self) -> io::Result<bool> {
        Ok(self.0.size_bytes()? < HEAD_BYTES)
    }

    /// Nothing past this position was acknowledged. It is 0 if no batch in this file was, and none if both notes are lost.
    pub fn noted_end(&self) -> io::Result<Option<u64>> {
        // They differ only if their sync never returned.
        Ok(self.notes()?.into_iter().flatten().min())
    }

    /// Each is none if it is lost.
    pub fn notes(&self) -> io::Result<[Option<u64>; 2]> {
        let decode =
            |bytes: Vec<u8>| Some(u64::from_le_bytes(*bytes.first_chunk()?)).filter(|end| encode_note(*end) == bytes);
        let [first, second] = NOTE_OFFSETS.map(|offset| self.read(offset, NOTE_BYTES).map(decode));
        Ok([first?, second?])
    }

    /// The log must be durable up to `end`.
    pub fn note(&self, end: u64) -> io::Result<()> {
        let note = encode_note(end);
        NOTE_OFFSETS.iter().try_for_each(|offset| self.write(*offset, &note))
    }

    /// Both sides, one after the other.
    pub fn slots(&self, group: u64) -> io::Result<Vec<u8>> {
        self.read(slot_offset(group, 0), SIDES * SLOT_BYTES as usize)
    }

    pub fn write_slot(&self, group: u64, side: usize, slot: &[u8]) -> io::Result<()> {
        self.write(slot_offset(group, side), slot)
    }

    /// Writes every byte of it, as is needed after a sync that may have failed.
    pub fn rewrite<'a>(&self, end: u64, slots: impl IntoIterator<Item = Option<&'a [u8]>>) -> io::Result<()> {
        let mut bytes = vec![0; HEAD_BYTES as usize];
        let mut put = |offset: u64, part: &[u8]| bytes[offset as usize..][..part.len()].copy_from_slice(part);
        put(0, &AS_RECORD.word().to_le_bytes());
        NOTE_OFFSETS.iter().for_each(|offset| put(*offset, &encode_note(end)));
        (0..).zip(slots).for_each(|(index, slot)| put(SLOTS_OFFSET + index * SLOT_BYTES, slot.unwrap_or_default()));
        self.0.write_at(0, &bytes)
    }
}

struct AfterHead(Arc<dyn File>);

impl File for AfterHead {
    fn size_bytes(&self) -> io::Result<u64> {
        Ok(self.0.size_bytes()?.saturating_sub(HEAD_BYTES))
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        // The file may have lost a part of its head.
        if buffer.is_empty() { Ok(()) } else { self.0.read_at(HEAD_BYTES + offset, buffer) }
    }

    fn can_read(&self, offset: u64) -> bool {
        self.0.can_read(HEAD_BYTES + offset)
    }

    fn rest(&self, duration: Duration) {
        self.0.rest(duration);
    }

    fn note_lost_sector(&self) {
        self.0.note_lost_sector();
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write_at(HEAD_BYTES + offset, bytes)
    }

    fn truncate(&self, size_bytes: u64) -> io::Result<()> {
        self.0.truncate(HEAD_BYTES + size_bytes)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }
}
