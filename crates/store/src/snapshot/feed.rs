//! Reading the log itself, in order and with no cache.

use super::in_log;
use crate::index::{MAX_NUMBER, Topic};
use crate::log::{End, Header, ReadAhead};
use crate::{LogPosition, Result, Snapshot};
use bytes::Bytes;
use std::collections::BTreeSet;
use std::ops::Range;
use twinlaw_history::Pack;

/// A place in the feed of changes. It also names the log that it was taken from, by a hash.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Default)]
pub struct Cursor {
    next: LogPosition,
    log: End,
}

/// Text that is not a cursor.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("this is not a cursor: copy it whole from an earlier answer")]
pub struct NotACursor;

impl Cursor {
    pub fn position(&self) -> LogPosition {
        self.next
    }

    /// The end of the log when the cursor was given out.
    pub fn log_end(&self) -> LogPosition {
        LogPosition(self.log.position)
    }

    /// Ties the position to the rest, so that no edited cursor can point into the middle of a record.
    fn check(&self) -> u32 {
        crate::checksum::checksum(&[], [self.next.0, self.log.digest]) as u32
    }
}

impl std::fmt::Display for Cursor {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:x}-{:x}-{:x}-{:x}", self.next.0, self.log.position, self.log.digest, self.check())
    }
}

impl std::str::FromStr for Cursor {
    type Err = NotACursor;

    fn from_str(text: &str) -> Result<Cursor, NotACursor> {
        let fields: Result<Vec<u64>, _> = text.splitn(4, '-').map(|field| u64::from_str_radix(field, 16)).collect();
        let Ok(&[next, position, digest, check]) = fields.as_deref() else { return Err(NotACursor) };
        let cursor = Cursor { next: LogPosition(next), log: End { position, digest } };
        if next <= position && u64::from(cursor.check()) == check { Ok(cursor) } else { Err(NotACursor) }
    }
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Changes {
    /// In ascending order.
    pub parts: Vec<String>,
    pub next: Cursor,
}

impl Snapshot {
    pub(super) fn record(&self, position: LogPosition) -> Result<(Header, Vec<u8>)> {
        self.shared.packs.log.record(in_log(position)?.0)?.ok_or_else(|| self.damaged(position))
    }

    /// The same, for one who reads on through the log.
    pub(super) fn record_ahead(&self, ahead: &mut ReadAhead, position: LogPosition) -> Result<(Header, Vec<u8>)> {
        ahead.record(&self.shared.packs.log, in_log(position)?.0)?.ok_or_else(|| self.damaged(position))
    }

    /// The bytes of the pack at a position that this store gave out.
    pub fn pack_at(&self, position: LogPosition) -> Result<Bytes> {
        position.archived().map_or_else(|| Ok(self.record(position)?.1.into()), |at| self.old_pack(at))
    }

    /// Every pack in log order, read from disk and checked against the log's checksums. It begins at the start of
    /// history, so with a floor it gives [`Error::BelowFloor`](crate::Error::BelowFloor).
    pub fn scan(&self) -> impl Iterator<Item = Result<(LogPosition, Bytes)>> + Send + use<> {
        self.packs_between(LogPosition(0)..self.position())
    }

    /// As [`Snapshot::scan`], from one position that this store gave out up to another. It ends after an error.
    pub fn packs_between(
        &self,
        range: Range<LogPosition>,
    ) -> impl Iterator<Item = Result<(LogPosition, Bytes)>> + Send + use<> {
        let start = self.succeeded_at().filter(|_| range.start == LogPosition(0)).unwrap_or(range.start);
        let (held, mut next, end) = (self.clone(), start, range.end.min(self.position()));
        let mut ahead = ReadAhead::default();
        std::iter::from_fn(move || {
            while next < end {
                let position = std::mem::replace(&mut next, end);
                let (header, payload) = match held.record_ahead(&mut ahead, position) {
                    Ok(record) => record,
                    Err(error) => return Some(Err(error)),
                };
                next = LogPosition(position.0 + header.record_bytes());
                if header.kind.is_data() {
                    return Some(Ok((position, payload.into())));
                }
            }
            None
        })
    }

    /// Calls `visit` with the key and value of each memo between two positions that this store gave out, in log order.
    pub fn visit_memos(
        &self,
        range: Range<LogPosition>,
        mut visit: impl FnMut(&[u8], &[u8]) -> Result<()>,
    ) -> Result<()> {
        let (mut ahead, mut at) = (ReadAhead::default(), range.start);
        while at < range.end {
            let (header, payload) = self.record_ahead(&mut ahead, at)?;
            if header.kind == crate::log::Kind::Note {
                let (key, value): (Bytes, Bytes) =
                    twinlaw_history::cbor::Codec::from_cbor(&payload).map_err(|_| self.damaged(at))?;
                visit(&key, &value)?;
            }
            at.0 += header.record_bytes();
        }
        Ok(())
    }

    /// The packs after the one at `position` that were committed with it. It ends after an error.
    pub fn rest_of_commit(&self, position: LogPosition) -> impl Iterator<Item = Result<Bytes>> + use<'_> {
        let mut next = Some(position);
        std::iter::from_fn(move || {
            while let Some(at) = next.take().filter(|at| *at < self.position()) {
                let (header, payload) = match self.record(at) {
                    Ok(record) => record,
                    Err(error) => return Some(Err(error)),
                };
                next = (header != Header::COMMIT).then(|| LogPosition(at.0 + header.record_bytes()));
                if header.kind.is_data() && at != position {
                    return Some(Ok(payload.into()));
                }
            }
            None
        })
    }

    /// Where the first sealed pack after `position` is, or else the log's end. The index tells, so it leads past damage.
    pub fn next_sealed_after(&self, position: LogPosition) -> Result<LogPosition> {
        let mut next = self.position();
        for writer in self.state.chains.keys() {
            let rows = self.rows(Topic::Seal, &writer.0, 1..=MAX_NUMBER, position)?;
            next = rows.iter().map(|row| row.position()).find(|at| *at > position).map_or(next, |at| at.min(next));
        }
        Ok(next)
    }

    /// Collects parts until there are `limit` and a pack ends, and returns them with the position to go on from.
    fn collect_parts(&self, range: Range<LogPosition>, limit: usize) -> Result<(Vec<String>, LogPosition)> {
        let (mut parts, mut next) = (BTreeSet::new(), range.end);
        for pack in self.packs_between(range) {
            let (position, bytes) = pack?;
            if parts.len() >= limit.max(1) {
                next = position;
                break;
            }
            Pack::parse(bytes, self.fleet())?.skim(|_, part, _| {
                if !parts.contains(part) {
                    parts.insert(part.to_owned());
                }
            })?;
        }
        Ok((parts.into_iter().collect(), next))
    }

    /// The parts with runs between two positions that this store gave out, in ascending order.
    pub fn parts_between(&self, range: Range<LogPosition>) -> Result<Vec<String>> {
        Ok(self.collect_parts(range, usize::MAX)?.0)
    }

    /// In ascending order. This reads the whole log.
    pub fn all_parts(&self) -> Result<Vec<String>> {
        self.parts_between(LogPosition(0)..self.position())
    }

    /// The cursor after the last commit. [`Cursor::default`] is the one before the first.
    pub fn cursor(&self) -> Cursor {
        Cursor { next: LogPosition(self.state.commit.position), log: self.state.commit }
    }

    /// The cursor at a position that this store gave out.
    pub fn cursor_at(&self, next: LogPosition) -> Cursor {
        Cursor { next, ..self.cursor() }
    }

    /// Whether this log is the one that a cursor was taken from, or grew from it.
    pub fn continues(&self, cursor: &Cursor) -> Result<bool> {
        if *cursor == Cursor::default() && self.succeeded_at().is_some() {
            return Ok(true);
        }
        Ok(cursor.log.position <= self.state.commit.position && self.shared.packs.log.reaches(cursor.log)?)
    }

    /// The parts touched after a cursor: `limit` of them, or all there are, and the rest of the last one's pack.
    /// None if the cursor is from a log that this one does not continue, as after a restore.
    pub fn changes(&self, after: &Cursor, limit: usize) -> Result<Option<Changes>> {
        let now = self.cursor();
        if !self.continues(after)? {
            return Ok(None);
        }
        let (parts, next) = self.collect_parts(after.next..now.next, limit)?;
        Ok(Some(Changes { parts, next: self.cursor_at(next) }))
    }
}
