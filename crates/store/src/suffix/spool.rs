use crate::disk::{Temporaries, Temporary};
use crate::{Error, Result, limits};
use bytes::Bytes;
use std::sync::Arc;
use twinlaw_history::{FleetId, Invalid, PackHead, Refusal};

pub(super) const LENGTH_BYTES: u64 = 4;

/// The bytes of one suffix: packs, each after its length in 4 big-endian bytes. They are in memory while few, and
/// otherwise in a temporary file, up to [`limits::SUFFIX_BYTES`]. A spool is not durable.
pub struct Spool {
    /// Where to spill, and past how many bytes in memory.
    spill: Option<(Arc<Temporaries>, u64)>,
    /// The most that stays in memory if the disk is full.
    overflow_bytes: u64,
    /// The first bytes, and how many they are.
    spilled: Option<(Temporary, u64)>,
    /// The rest.
    recent: Vec<u8>,
}

impl Spool {
    pub(crate) fn new(temporaries: Arc<Temporaries>, memory_limit_bytes: u64) -> Spool {
        Spool { spill: Some((temporaries, memory_limit_bytes)), ..Spool::in_memory() }
    }

    pub(crate) fn in_memory() -> Spool {
        Spool { spill: None, overflow_bytes: 0, spilled: None, recent: Vec::new() }
    }

    pub(crate) fn or_in_memory(self, overflow_bytes: u64) -> Spool {
        Spool { overflow_bytes, ..self }
    }

    fn spilled_bytes(&self) -> u64 {
        self.spilled.as_ref().map_or(0, |(_, size_bytes)| *size_bytes)
    }

    pub fn len(&self) -> u64 {
        self.spilled_bytes() + self.recent.len() as u64
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Whether so many more bytes can be added without using the disk.
    pub fn has_memory_for(&self, added_bytes: u64) -> bool {
        self.spill.as_ref().is_none_or(|(_, limit)| self.recent.len() as u64 + added_bytes <= *limit)
    }

    /// All of its bytes, unless some are on the disk.
    pub fn in_memory_bytes(&self) -> Option<&[u8]> {
        (self.spilled_bytes() == 0).then_some(&self.recent)
    }

    /// Adds the next bytes of the stream, cut anywhere. After an error, none of them has been added.
    pub fn append(&mut self, bytes: &[u8]) -> Result<()> {
        self.append_all(&[bytes])
    }

    /// Adds one pack's bytes, after their length.
    pub fn append_pack(&mut self, pack: &[u8]) -> Result<()> {
        self.append_all(&[&(pack.len() as u32).to_be_bytes(), pack])
    }

    fn append_all(&mut self, pieces: &[&[u8]]) -> Result<()> {
        let added_bytes: u64 = pieces.iter().map(|piece| piece.len() as u64).sum();
        Error::check_limit("bytes in a suffix", self.len() + added_bytes, limits::SUFFIX_BYTES)?;
        let memory_bytes = self.recent.len() as u64 + added_bytes;
        if let Some((temporaries, _)) = self.spill.clone().filter(|(_, limit)| memory_bytes > *limit) {
            match self.write_out(&temporaries, pieces) {
                Err(Error::Full(_)) if memory_bytes <= self.overflow_bytes => {
                    self.spill = Some((temporaries, self.overflow_bytes));
                }
                written => return written,
            }
        }
        // Growing by steps would copy a shift twice more. Room that is never written takes no memory.
        if let Some((_, limit)) = self.spill.as_ref().filter(|_| self.is_empty())
            && let Some(length) = pieces.first().and_then(|piece| piece.first_chunk())
        {
            let first_bytes = LENGTH_BYTES + u64::from(u32::from_be_bytes(*length));
            self.recent.reserve_exact((first_bytes + first_bytes / 64).min(*limit) as usize);
        }
        pieces.iter().for_each(|piece| self.recent.extend_from_slice(piece));
        Ok(())
    }

    /// Moves what is in memory to the file, and adds `pieces` there.
    fn write_out(&mut self, temporaries: &Arc<Temporaries>, pieces: &[&[u8]]) -> Result<()> {
        let (temporary, size_bytes) = match &mut self.spilled {
            Some(spilled) => spilled,
            none => none.insert((temporaries.create()?, 0)),
        };
        let mut end = *size_bytes;
        for piece in [&self.recent[..]].iter().chain(pieces).filter(|piece| !piece.is_empty()) {
            temporary.file.write_at(end, piece)?;
            end += piece.len() as u64;
        }
        *size_bytes = end;
        self.recent.clear();
        Ok(())
    }

    /// Up to `len` bytes from `offset`; fewer only at the end.
    pub fn read(&self, offset: u64, len: usize) -> Result<Bytes> {
        let end = offset.saturating_add(len as u64).min(self.len());
        let (start, split) = (offset.min(end), self.spilled_bytes());
        let mut bytes = Vec::with_capacity((end - start) as usize);
        if let Some((temporary, _)) = self.spilled.as_ref().filter(|_| start < split) {
            bytes.resize((end.min(split) - start) as usize, 0);
            temporary.file.read_at(start, &mut bytes)?;
        }
        bytes.extend_from_slice(&self.recent[start.saturating_sub(split) as usize..end.saturating_sub(split) as usize]);
        Ok(bytes.into())
    }

    /// As [`Spool::read`] within its length, but bytes that are in memory are not copied.
    pub(super) fn share(self: &Arc<Self>, offset: u64, len: usize) -> Result<Bytes> {
        struct Shared(Arc<Spool>);
        impl AsRef<[u8]> for Shared {
            fn as_ref(&self) -> &[u8] {
                &self.0.recent
            }
        }
        match self.spilled_bytes() {
            0 => Ok(Bytes::from_owner(Shared(self.clone())).slice(offset as usize..offset as usize + len)),
            _ => self.read(offset, len),
        }
    }

    /// All of its bytes. Those that are in memory are not copied.
    pub fn into_bytes(self) -> Result<Bytes> {
        let len = self.len() as usize;
        Arc::new(self).share(0, len)
    }

    /// As [`Spool::packs`], but bytes that are in memory are not copied.
    pub fn into_packs(self) -> impl Iterator<Item = Result<Bytes>> {
        let (spans, spool) = (Vec::from_iter(self.spans_from(0)), Arc::new(self));
        spans.into_iter().map(move |span| span.and_then(|(offset, len)| spool.share(offset, len)))
    }

    /// Each pack's bytes. It ends after the first error, which is a refusal if the stream is not whole packs.
    pub fn packs(&self) -> impl Iterator<Item = Result<Bytes>> + '_ {
        self.spans_from(0).map(|span| span.and_then(|(offset, len)| self.read(offset, len)))
    }

    /// What its packs' heads say that they hold before compression. Nothing else is read.
    pub fn raw_bytes(&self, fleet: FleetId) -> Result<u64> {
        self.heads(fleet).map(|head| Ok(raw_bytes_of(&head?))).sum()
    }

    pub fn heads(&self, fleet: FleetId) -> impl Iterator<Item = Result<PackHead>> {
        self.spans_from(0).map(move |span| {
            let (offset, len) = span?;
            let head_len = PackHead::len_from(&self.read(offset, len.min(9))?, len).map_err(Refusal::from)?;
            Ok(PackHead::parse(&self.read(offset, len.min(head_len))?, fleet).map_err(Refusal::from)?)
        })
    }

    /// Where each pack starts, and its length. `offset` is 0 or the end of a pack.
    pub(super) fn spans_from(&self, mut offset: u64) -> impl Iterator<Item = Result<(u64, usize)>> + '_ {
        std::iter::from_fn(move || {
            let span = (offset < self.len()).then(|| self.span_at(offset))?;
            offset = span.as_ref().map_or(u64::MAX, |(start, len)| start + *len as u64);
            Some(span)
        })
    }

    fn span_at(&self, offset: u64) -> Result<(u64, usize)> {
        let cut_short = || Refusal::from(Invalid::Broken("the suffix ends inside a pack"));
        let length = match self.in_memory_bytes() {
            Some(bytes) => bytes[offset as usize..].first_chunk().copied(),
            None => self.read(offset, LENGTH_BYTES as usize)?.first_chunk().copied(),
        };
        let len = u32::from_be_bytes(length.ok_or_else(cut_short)?) as usize;
        let limit = twinlaw_history::limits::PACK_BYTES;
        if len > limit {
            return Err(Refusal::from(Invalid::TooLarge { what: "a pack's size", limit }).into());
        }
        if offset + LENGTH_BYTES + len as u64 > self.len() {
            return Err(cut_short().into());
        }
        Ok((offset + LENGTH_BYTES, len))
    }
}

pub(crate) fn raw_bytes_of(head: &PackHead) -> u64 {
    head.spans().iter().map(|span| span.raw_len as u64).sum()
}

/// A spool that never uses the disk, for a suffix that came in one message.
impl From<Vec<u8>> for Spool {
    fn from(recent: Vec<u8>) -> Spool {
        Spool { recent, ..Spool::in_memory() }
    }
}

impl std::fmt::Debug for Spool {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Spool({} bytes)", self.len())
    }
}
