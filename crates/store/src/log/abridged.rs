//! Dictionaries in the log, and the abridged records that name them.
//!
//! Thousands of records need one dictionary, so its record has it twice, further apart than a sector is long.

use super::dictionary::{self, DICTIONARY_BYTES};
use super::frame::{self, CHUNK_BYTES};
use super::{Header, Kind, Log};
use crate::Result;
use std::sync::Arc;

/// The chunks of one copy.
const CHUNKS: usize = DICTIONARY_BYTES / CHUNK_BYTES;
/// 8 MiB, for some 4 GB of small ticks.
const CACHED_MAX: usize = 512;

impl Log {
    /// The pack that an abridged record stands for, or none if its dictionary is lost.
    pub(super) fn expand(&self, payload: &[u8]) -> Result<Option<Vec<u8>>> {
        let Some(position) = dictionary::position_in(payload) else { return Ok(None) };
        Ok(self.dictionary(position)?.as_deref().and_then(|bytes| dictionary::expand(payload, bytes)))
    }

    /// Must be called before any record names this one. A dictionary that was cut from the log may have had its position.
    pub fn cache_dictionary(&self, position: u64, bytes: Option<Vec<u8>>) -> Arc<Option<Vec<u8>>> {
        let (mut cached, bytes) = (self.dictionaries.write(), Arc::new(bytes));
        if cached.len() >= CACHED_MAX {
            cached.pop_first();
        }
        cached.insert(position, bytes.clone());
        bytes
    }

    /// A loss is remembered too, since finding it takes a search for flipped bits.
    pub fn dictionary(&self, position: u64) -> Result<Arc<Option<Vec<u8>>>> {
        let cached = self.dictionaries.read().get(&position).cloned();
        cached.map_or_else(|| Ok(self.cache_dictionary(position, self.read_dictionary(position)?)), Ok)
    }

    pub(super) fn read_dictionary(&self, position: u64) -> Result<Option<Vec<u8>>> {
        self.or_restored(position..position + Header::DICTIONARY.record_bytes(), || self.heal(position, true))
    }

    /// Reads the dictionary whose record starts here, if one does, and writes a damaged chunk again from its twin.
    pub(super) fn heal(&self, position: u64, repair: bool) -> Result<Option<Vec<u8>>> {
        let header = Header::DICTIONARY;
        let Some(stored) = self.raw(position..position + header.record_bytes())? else { return Ok(None) };
        // Searching for a flipped bit is dear, but one sound chunk shows that a dictionary is here.
        let span = |chunk| header.chunk_offset(chunk) as usize..header.chunk_offset(chunk + 1) as usize;
        let repair = repair || (0..header.chunks()).any(|chunk| header.is_sound(position, chunk, &stored[span(chunk)]));
        let mut bytes = Vec::with_capacity(DICTIONARY_BYTES);
        for chunk in 0..CHUNKS {
            let twin = chunk + CHUNKS;
            let tries = [(chunk, false), (twin, false), (chunk, true), (twin, true)];
            let read = |(chunk, repair)| self.chunks(position, header, chunk..chunk + 1, repair).transpose();
            let Some(found) = tries.into_iter().take(if repair { 4 } else { 2 }).find_map(read) else {
                return Ok(None);
            };
            bytes.extend(found?);
        }
        let mut sound = Vec::new();
        frame::encode(Kind::Dictionary, position, &bytes.repeat(2), &mut sound);
        // Only what differs is written, so that a power loss meanwhile cannot take the good copy.
        for chunk in 0..header.chunks() {
            let start = if chunk == 0 { 0 } else { header.chunk_offset(chunk) as usize };
            let differs = |at: &usize| stored[*at] != sound[*at];
            let span = start..header.chunk_offset(chunk + 1) as usize;
            if stored[span.clone()] != sound[span.clone()]
                && let (Some(first), Some(last)) = (span.clone().find(differs), span.rev().find(differs))
            {
                self.note_repair(position + first as u64, &sound[first..=last]);
            }
        }
        Ok(Some(bytes))
    }
}
