//! Reading records in the order of the log, with one call for many small ones.

use super::frame::HEADER_BYTES;
use super::{Header, Kind, Log};
use crate::Result;

const WINDOW_BYTES_MIN: usize = 4 << 10;
const WINDOW_BYTES_MAX: usize = 128 << 10;

/// The bytes that follow the last record read. It takes more of them at a time for as long as they turn out to be
/// wanted. It is only for positions that were committed when it was made.
#[derive(Default)]
pub(crate) struct ReadAhead {
    start: u64,
    bytes: Vec<u8>,
    used_bytes: usize,
}

impl ReadAhead {
    /// As [`Log::record`], which it leaves all but small and sound records to.
    pub fn record(&mut self, log: &Log, position: u64) -> Result<Option<(Header, Vec<u8>)>> {
        if self.stored(position).is_none() && !self.is_large(position) {
            let is_dense = 4 * self.used_bytes >= self.bytes.len();
            let len = if is_dense { 2 * self.bytes.len() } else { 0 }.clamp(WINDOW_BYTES_MIN, WINDOW_BYTES_MAX);
            // This read may fail on what lies after the record.
            let bytes = log.raw(position..position + len as u64).ok().flatten().unwrap_or_default();
            *self = ReadAhead { start: position, bytes, used_bytes: 0 };
        }
        let Some((header, stored)) = self.stored(position).filter(|(header, it)| header.is_sound(position, 0, it))
        else {
            return log.record(position);
        };
        let payload = &stored[..header.payload_bytes];
        let payload = if header.kind == Kind::Abridged { log.expand(payload)? } else { Some(payload.to_vec()) };
        self.used_bytes += header.record_bytes() as usize;
        Ok(payload.map(|payload| (header, payload)))
    }

    fn header(&self, position: u64) -> Option<(Header, &[u8])> {
        let from = self.bytes.get(usize::try_from(position.checked_sub(self.start)?).ok()?..)?;
        Some((Header::from_word(u32::from_le_bytes(*from.first_chunk()?))?, from))
    }

    fn is_large(&self, position: u64) -> bool {
        self.header(position).is_some_and(|(header, _)| header.chunks() > 1)
    }

    /// The one chunk of a record that is here whole, with its checksum.
    fn stored(&self, position: u64) -> Option<(Header, &[u8])> {
        let (header, from) = self.header(position).filter(|(header, _)| header.chunks() == 1)?;
        Some((header, from.get(HEADER_BYTES..header.record_bytes() as usize)?))
    }
}
