//! Reading records by position. Every byte that is returned has passed its checksum.

use super::frame::{CHUNK_BYTES, HEADER_BYTES, STRIDE_BYTES};
use super::{End, Header, Kind, Log};
use crate::Result;
use crate::disk::{is_unreadable, read_or_zeros, write_whole_pages};
use std::io::ErrorKind;
use std::ops::Range;
use std::sync::atomic::Ordering;

/// Holds a tick of a few orders, and costs little more to copy than a header alone.
const SMALL_RECORD_BYTES: u64 = 1536;
const FIRST_CHUNK_END: u64 = (HEADER_BYTES + STRIDE_BYTES) as u64;

impl Log {
    /// `None` if the log does not have all of these bytes in one file.
    pub(super) fn raw(&self, range: Range<u64>) -> Result<Option<Vec<u8>>> {
        self.tail.read(range.clone()).map_or_else(|| self.stored(range), |bytes| Ok(Some(bytes)))
    }

    /// The same from the file alone.
    pub(super) fn stored(&self, range: Range<u64>) -> Result<Option<Vec<u8>>> {
        let Some((start, file)) = self.file_at(range.start)? else { return Ok(None) };
        let mut bytes = vec![0; (range.end - range.start) as usize];
        match read_or_zeros(&*file, range.start - start, &mut bytes) {
            Ok(_) => Ok(Some(bytes)),
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => {
                self.note_short_read(start, &*file);
                Ok(None)
            }
            Err(error) => Err(error.into()),
        }
    }

    /// Durably writes bytes over what one file has. Readers may run meanwhile: they see the good bytes, or fail a checksum.
    pub(super) fn overwrite(&self, pieces: &[(u64, Vec<u8>)], lost_writes: &mut bool) -> Result<()> {
        let (start, file) = self.file_at(pieces[0].0)?.ok_or(std::io::Error::from(ErrorKind::NotFound))?;
        for (position, bytes) in pieces {
            if start == self.last_start() && file.size_bytes()? < position - start {
                self.note_shortened();
            }
            match file.write_at(position - start, bytes) {
                // The rest of a page that cannot be read may be an open batch's.
                Err(error) if is_unreadable(&error) => {
                    let is_in_tail = self.shares_syncs() && !self.tail.is_empty();
                    self.has_blanked_tail.fetch_or(is_in_tail, Ordering::SeqCst);
                    *lost_writes |= !is_in_tail;
                    write_whole_pages(&*file, position - start, bytes)?;
                }
                written => written?,
            }
        }
        Ok(file.sync().inspect_err(|_| *lost_writes = true)?)
    }

    pub(super) fn count_repair(&self, position: u64, changed_bits: u64) {
        self.repaired_bits.fetch_add(changed_bits, Ordering::Relaxed);
        let start = self.files.read().range(..=position).next_back().map_or(0, |(start, _)| *start);
        self.disk.note_mended(&self.file_name(start));
    }

    pub(super) fn note_repair(&self, position: u64, bytes: &[u8]) {
        // The reader has its answer even if a write here fails, and the next read would repair it again.
        let repair = [(position, bytes.to_vec())];
        let _ = self.correct_parity(&repair);
        // Two readers may have found the same bit, and the other been first.
        let mut lost_writes = self.lost_writes.lock();
        if self.raw(position..position + bytes.len() as u64).is_ok_and(|stored| stored.as_deref() == Some(bytes)) {
            return;
        }
        self.count_repair(position, 1);
        tracing::warn!(log = self.name, position, "repaired damaged bits");
        let _ = self.overwrite(&repair, &mut lost_writes);
    }

    /// Checks chunks as stored, from number `first` on, and closes them up into payload.
    fn unframe(
        &self,
        position: u64,
        header: Header,
        first: usize,
        mut stored: Vec<u8>,
        repair: bool,
    ) -> Option<Vec<u8>> {
        let mut filled = 0;
        for (chunk, from) in (first..).zip((0..stored.len()).step_by(STRIDE_BYTES)) {
            let to = stored.len().min(from + STRIDE_BYTES);
            let bytes = &mut stored[from..to];
            if !header.is_sound(position, chunk, bytes) {
                let at = repair.then(|| header.repair(position, chunk, bytes))??;
                self.note_repair(position + header.chunk_offset(chunk) + at as u64, &bytes[at..=at]);
            }
            stored.copy_within(from..to - header.checksum_bytes(), filled);
            filled += to - header.checksum_bytes() - from;
        }
        stored.truncate(filled);
        Some(stored)
    }

    pub(super) fn chunks(
        &self,
        position: u64,
        header: Header,
        chunks: Range<usize>,
        repair: bool,
    ) -> Result<Option<Vec<u8>>> {
        let stored =
            self.raw(position + header.chunk_offset(chunks.start)..position + header.chunk_offset(chunks.end))?;
        Ok(stored.and_then(|stored| self.unframe(position, header, chunks.start, stored, repair)))
    }

    /// As [`Log::chunks`], with every means of repair.
    fn repaired_chunks(&self, position: u64, header: Header, chunks: Range<usize>) -> Result<Option<Vec<u8>>> {
        let stored = position + header.chunk_offset(chunks.start)..position + header.chunk_offset(chunks.end);
        self.or_restored(stored, || self.chunks(position, header, chunks.clone(), true))
    }

    /// A record's header and the first chunk of its payload, or `None` if there is no sound record here. An abridged
    /// record gives its whole pack, and so more bytes than its header says.
    pub fn head(&self, position: u64) -> Result<Option<(Header, Vec<u8>)>> {
        let found = match self.small_record(position) {
            None => self.or_restored(position..position + FIRST_CHUNK_END, || self.first_chunk(position))?,
            small => small,
        };
        let Some((header, first)) = found else { return Ok(None) };
        let first = if header.kind == Kind::Abridged { self.expand(&first)? } else { Some(first) };
        Ok(first.map(|first| (header, first)))
    }

    /// A sound record that one short read gives whole, as most ticks are. That read may fail on what lies after it.
    fn small_record(&self, position: u64) -> Option<(Header, Vec<u8>)> {
        let mut stored = self.raw(position..position + SMALL_RECORD_BYTES).ok()??;
        let header = Header::from_word(u32::from_le_bytes(*stored.first_chunk()?))?;
        stored.truncate(Some(header.record_bytes()).filter(|size| *size <= SMALL_RECORD_BYTES)? as usize);
        stored.drain(..HEADER_BYTES);
        Some((header, self.unframe(position, header, 0, stored, false)?))
    }

    fn first_chunk(&self, position: u64) -> Result<Option<(Header, Vec<u8>)>> {
        let Some(word) = self.raw(position..position + HEADER_BYTES as u64)? else { return Ok(None) };
        let word = u32::from_le_bytes(word.try_into().expect("a header's size"));
        let flips = (0..32).map(|bit| (word ^ 1 << bit, false));
        for (candidate, repair) in [(word, false)].into_iter().chain(flips).chain([(word, true)]) {
            if let Some(header) = Header::from_word(candidate)
                && let Some(first) = self.chunks(position, header, 0..1, repair)?
            {
                if candidate != word {
                    self.note_repair(position, &candidate.to_le_bytes());
                }
                return Ok(Some((header, first)));
            }
        }
        Ok(None)
    }

    /// Part of a record's payload, or `None` if it is damaged.
    pub fn range(&self, position: u64, header: Header, range: Range<usize>) -> Result<Option<Vec<u8>>> {
        assert!(range.end <= header.payload_bytes, "the range is within the record");
        let chunks = range.start / CHUNK_BYTES..range.end.div_ceil(CHUNK_BYTES);
        Ok(self.repaired_chunks(position, header, chunks)?.map(|mut bytes| {
            bytes.drain(..range.start % CHUNK_BYTES);
            bytes.truncate(range.len());
            bytes
        }))
    }

    /// A whole record, or `None` if there is no sound record here.
    pub fn record(&self, position: u64) -> Result<Option<(Header, Vec<u8>)>> {
        let dictionary = |bytes: Option<Vec<u8>>| bytes.map(|bytes| (Header::DICTIONARY, bytes));
        match self.head(position)? {
            Some((Header::DICTIONARY, _)) => self.read_dictionary(position).map(dictionary),
            // The damage may be to the first copy of a dictionary.
            None => self.heal(position, false).map(dictionary),
            Some((header, _)) if header.chunks() > 1 => {
                Ok(self.range(position, header, 0..header.payload_bytes)?.map(|payload| (header, payload)))
            }
            whole => Ok(whole),
        }
    }

    /// Whether a commit ends here with this digest: if so, this is the log that `end` was taken from, or grew from it.
    pub fn reaches(&self, end: End) -> Result<bool> {
        let floor = self.floor();
        let commit = end.position.checked_sub(Header::COMMIT.record_bytes());
        let Some(position) = commit.filter(|commit| *commit >= floor.position) else {
            return Ok(end == floor);
        };
        Ok(self
            .repaired_chunks(position, Header::COMMIT, 0..1)?
            .is_some_and(|digest| digest == end.digest.to_le_bytes()))
    }
}
