//! Records that are made ready with no lock held, before they have a position.

use super::Log;
use super::frame::{self, CHECKSUM_BYTES, CHUNK_BYTES, HEADER_BYTES, Kind};
use super::head::LogFile;
use super::parity::{Extension, Parity, Place, STRIPE_BYTES};
use super::tail::Stretch;
use crate::Result;
use crate::disk::{COPY_BYTES, File, Temporary};
use std::io;
use std::sync::Arc;

#[derive(Default)]
pub(crate) struct Framed {
    pub(super) bytes: Vec<u8>,
    pub(super) summaries: Vec<u64>,
    is_abridged: bool,
}

impl Framed {
    pub fn for_payloads(size_bytes: usize, count: usize) -> Framed {
        let size_bytes = size_bytes + (size_bytes / CHUNK_BYTES + count) * (HEADER_BYTES + CHECKSUM_BYTES);
        Framed { bytes: Vec::with_capacity(size_bytes), ..Framed::default() }
    }

    pub fn push(&mut self, kind: Kind, payload: &[u8]) {
        frame::encode(kind, 0, payload, &mut self.bytes);
        self.summaries.push(frame::summary(kind, payload));
        self.is_abridged |= kind == Kind::Abridged;
    }

    pub fn size_bytes(&self) -> u64 {
        self.bytes.len() as u64
    }

    /// Whether any of them names a dictionary.
    pub fn is_abridged(&self) -> bool {
        self.is_abridged
    }
}

/// Records that are written and synced in a file of their own.
pub(crate) struct Staged {
    pub(super) temporary: Temporary,
    pub(super) file: LogFile,
    pub(super) written_bytes: u64,
    /// With only the bytes that are not yet written.
    pub(super) framed: Framed,
    /// None if the disk has refused it. The file stands without it.
    pub(super) parity: Option<StagedParity>,
}

impl Staged {
    pub fn new(temporary: Temporary, log: &Log) -> Result<Staged> {
        let file = LogFile::begin(temporary.file.clone(), log.wants_head())?;
        // Nothing waits behind the commit of a plain file, and a tablet has little memory.
        let parity = file.head.is_some().then(StagedParity::default);
        Ok(Staged { temporary, file, written_bytes: 0, framed: Framed::default(), parity })
    }

    pub fn push(&mut self, kind: Kind, payload: &[u8]) -> Result<()> {
        self.framed.push(kind, payload);
        if self.framed.bytes.len() >= COPY_BYTES { self.write() } else { Ok(()) }
    }

    pub fn is_abridged(&self) -> bool {
        self.framed.is_abridged
    }

    /// Its file, and the bytes that are in that so far.
    pub fn written(&self) -> (&Arc<dyn File>, u64) {
        (&self.temporary.file, self.written_bytes)
    }

    pub fn write(&mut self) -> Result<()> {
        self.file.records.write_at(self.written_bytes, &self.framed.bytes)?;
        let written: Stretch = (self.written_bytes, std::mem::take(&mut self.framed.bytes).into());
        self.written_bytes += written.1.len() as u64;
        self.parity.take_if(|parity| parity.add(written, &self.file.records, &self.temporary).is_err());
        Ok(())
    }

    pub fn finish(mut self) -> Result<Staged> {
        self.write()?;
        self.parity.take_if(|parity| parity.slots.as_ref().is_some_and(|slots| slots.file.sync().is_err()));
        self.temporary.file.sync()?;
        Ok(self)
    }
}

/// The parity of a staged file's full stripes, made from memory, so that no round has to read the file.
///
/// It gets its name once its batch is durable, since a start takes all that parity covers for committed.
#[derive(Default)]
pub(super) struct StagedParity {
    pub slots: Option<Temporary>,
    pub covered_bytes: u64,
    /// They have all of the file's later bytes, by offset.
    pub rest: Vec<Stretch>,
}

impl StagedParity {
    fn add(&mut self, written: Stretch, data: &Arc<dyn File>, beside: &Temporary) -> io::Result<()> {
        let full_bytes = (written.0 + written.1.len() as u64) / STRIPE_BYTES * STRIPE_BYTES;
        self.rest.push(written);
        if full_bytes > self.covered_bytes {
            let slots = self.slots.take().map_or_else(|| beside.another(), Ok)?;
            let parity = Parity { data: data.clone(), head: None, beside: Some(self.slots.insert(slots).file.clone()) };
            let how =
                Extension { place: Place::Beside, has_room: &|| false, written: &self.rest, write_back: &|_| Ok(()) };
            parity.extend(self.covered_bytes..full_bytes, &how)?;
            self.covered_bytes = full_bytes;
            self.rest.retain(|(offset, bytes)| offset + bytes.len() as u64 > full_bytes);
        }
        Ok(())
    }
}
