//! Reading a log batch by batch, and telling a torn tail from damage.

use super::frame::{HEADER_BYTES, extend_digest, summary};
use super::{End, Header, Kind, Log, ReadAhead};
use crate::disk::{COPY_BYTES, SECTOR_BYTES};
use crate::{Error, Result};
use std::ops::Range;

/// A data record or note in a committed batch.
pub(crate) struct Record {
    pub position: u64,
    pub end: u64,
    pub kind: Kind,
    /// Left out once the batch has [`MAX_BATCH_BYTES`] in memory.
    payload: Option<Vec<u8>>,
}

const MAX_BATCH_BYTES: usize = 4 << 20;

impl Record {
    /// `None` if it is damaged.
    pub fn payload(self, log: &Log) -> Result<Option<Vec<u8>>> {
        match self.payload {
            Some(payload) => Ok(Some(payload)),
            None => Ok(log.record(self.position)?.map(|(_, payload)| payload)),
        }
    }
}

pub(crate) struct Batch {
    pub records: Vec<Record>,
}

/// Why a scan found no further batch.
pub(crate) enum Ending {
    /// Anything after the last commit was never acknowledged.
    Tail,
    /// A batch that was once durable cannot be read. The range runs from its start to the next mark, or with none
    /// to where the log was acknowledged.
    Damage(Range<u64>),
}

pub(crate) struct Scan<'a> {
    log: &'a Log,
    /// The last commit read.
    pub end: End,
    /// Where the next batch starts.
    next: u64,
    /// What is before this is known to be durable. The rest may only be in the page cache.
    pub durable: u64,
    /// The record that could not be read, once there is one.
    pub stopped_at: u64,
    limit: u64,
    /// A mark up to here shows that all before it is durable. In a file with a head, a mark is written with its batch.
    pub proving_end: u64,
    ahead: ReadAhead,
}

impl<'a> Scan<'a> {
    pub fn new(log: &'a Log, from: End) -> Scan<'a> {
        let last_start = log.last_start();
        Scan {
            proving_end: if log.has_head(last_start) { log.acknowledged.max(last_start) } else { u64::MAX },
            log,
            end: from,
            next: from.position,
            durable: from.position,
            stopped_at: 0,
            limit: u64::MAX,
            ahead: ReadAhead::default(),
        }
    }

    /// Ends the scan with the commit that ends at `limit`.
    pub fn until(self, limit: u64) -> Self {
        Scan { limit, proving_end: u64::MAX, ..self }
    }

    /// Goes on after damage, from the mark that ended it.
    pub fn skip(&mut self, damage: &Range<u64>) {
        self.next = damage.end;
    }

    /// Whether the next batch was written right after the last commit. None if it cannot be read.
    pub fn does_next_batch_follow(mut self) -> Result<Option<bool>> {
        let mut digest = self.end.digest;
        let Ok(batch) = self.next_batch()? else { return Ok(None) };
        for Record { position, kind, .. } in batch.records {
            let Some((_, payload)) = self.log.intact(position)? else { return Ok(None) };
            digest = extend_digest(digest, summary(kind, &payload));
        }
        Ok(Some(digest == self.end.digest))
    }

    pub fn next_batch(&mut self) -> Result<Result<Batch, Ending>> {
        if self.next >= self.limit {
            return Ok(Err(Ending::Tail));
        }
        let (mut position, mut records, mut held_bytes) = (self.next, Vec::new(), 0);
        while let Some((header, payload)) = self.ahead.record(self.log, position)? {
            let after = position + header.record_bytes();
            match header.kind {
                Kind::Mark => self.durable = self.durable.max(position.min(self.proving_end)),
                Kind::Commit => {
                    self.end =
                        End { position: after, digest: u64::from_le_bytes(payload.try_into().expect("8 bytes")) };
                    self.next = after;
                    return Ok(Ok(Batch { records }));
                }
                kind => {
                    held_bytes += payload.len();
                    records.push(Record {
                        position,
                        end: after,
                        kind,
                        payload: (held_bytes <= MAX_BATCH_BYTES).then_some(payload),
                    });
                }
            }
            position = after;
        }
        self.stopped_at = position;
        let acknowledged = Some(self.log.acknowledged).filter(|end| *end > self.next && self.limit == u64::MAX);
        let (mark, was_durable) = (self.log.mark_after(position)?, position < self.proving_end);
        let mut damage_end = mark.filter(|_| was_durable || acknowledged.is_some()).or(acknowledged);
        if damage_end.is_none() && self.log.has_unknown_end && self.limit == u64::MAX {
            let end = mark.map_or_else(|| self.log.doubtful_end(position, position > self.next), |at| Ok(Some(at)))?;
            damage_end = end.inspect(|_| _ = self.log.doubtful_from.set(self.next));
        }
        Ok(Err(damage_end.map_or(Ending::Tail, |end| Ending::Damage(self.next..end))))
    }
}

impl Log {
    /// A log's first record is durable before a second is written, so a longer log that has neither that record nor
    /// any mark is no torn tail, unless its head says so. It is another format or wholly damaged, and recovery must leave it alone.
    pub(super) fn check_readable(&self) -> Result<()> {
        let start = self.start();
        let is_noted_empty = self.has_head(start) && !self.has_unknown_end && self.acknowledged <= start;
        let is_readable = is_noted_empty
            || self.head(start)?.is_some()
            || self.size_of(start..u64::MAX)? <= Header::MARK.record_bytes()
            || self.mark_after(start)?.is_some();
        if is_readable { Ok(()) } else { Err(Error::Unreadable(self.file_name(start))) }
    }

    /// Where the log ends, if lost sectors could hide a commit at or after `position`, where there is no record. A process
    /// that is killed leaves whole records, or a file that ends within one. A power loss can look like damage, and so can
    /// the room after a batch that happens to end with a sector. It `is_marked` if the last commit's mark has been read.
    fn doubtful_end(&self, position: u64, is_marked: bool) -> Result<Option<u64>> {
        let Some((start, _)) = self.file_at(position)? else { return Ok(None) };
        let (offset, rest_bytes) = (position - start, self.size_of(position..u64::MAX)?);
        let is_doubtful = if rest_bytes == self.room_bytes(position..u64::MAX)? {
            // The zeros before the next sector are sound, and would be the low bytes of a record's length. Only a mark has none.
            let zeros = offset.next_multiple_of(SECTOR_BYTES) - offset;
            zeros < HEADER_BYTES as u64 && (!is_marked || 1 << (8 * zeros) < rest_bytes)
        } else {
            self.records_within(position..position + 1)?.pop().is_none_or(|record| record.end - position <= rest_bytes)
        };
        Ok((is_doubtful && rest_bytes >= Header::COMMIT.record_bytes()).then_some(position + rest_bytes))
    }

    /// Searches byte by byte, since the lengths that lead from record to record cannot be trusted past damage.
    pub(super) fn mark_after(&self, position: u64) -> Result<Option<u64>> {
        let record_bytes = Header::MARK.record_bytes();
        let mut from = position + 1;
        loop {
            let end =
                self.file_at(from)?.map(|(start, file)| file.size_bytes().map(|size| start + size)).transpose()?;
            let to = end.unwrap_or(0).min(from + COPY_BYTES as u64);
            if to < from + record_bytes {
                let Some(next) = self.next_start(from) else { return Ok(None) };
                from = next;
                continue;
            }
            if let Some(at) = self.marks_in(from..to)?.next() {
                return Ok(Some(at));
            }
            from = to - record_bytes + 1;
        }
    }

    /// The sound marks that lie within these bytes of one file.
    pub(super) fn marks_in(&self, range: Range<u64>) -> Result<impl Iterator<Item = u64>> {
        let (bytes, word) = (self.raw(range.clone())?.unwrap_or_default(), Header::MARK.word().to_le_bytes());
        Ok(range.clone().filter(move |at| {
            let record =
                bytes.get((at - range.start) as usize..).and_then(|it| it.get(..Header::MARK.record_bytes() as usize));
            record.is_some_and(|it| it[..HEADER_BYTES] == word && Header::MARK.is_sound(*at, 0, &it[HEADER_BYTES..]))
        }))
    }

    /// The records within a damaged stretch, sound or not, as far as their headers lead.
    pub fn records_within(&self, damage: Range<u64>) -> Result<Vec<Record>> {
        let (mut position, mut records) = (damage.start, Vec::new());
        while position < damage.end {
            let header = match self.record(position)? {
                Some((header, _)) => Some(header),
                None => (self.raw(position..position + HEADER_BYTES as u64)?)
                    .and_then(|word| Header::from_word(u32::from_le_bytes(word.try_into().expect("a header's size")))),
            };
            let Some(header) = header else { break };
            let end = position + header.record_bytes();
            records.push(Record { position, end, kind: header.kind, payload: None });
            position = end;
        }
        Ok(records)
    }
}
