//! Damage that is too wide for parity, and making its commits and marks again once its packs are back.

use super::frame::{self, HEADER_BYTES};
use super::{End, Header, Kind, Log};
use crate::Result;
use crate::disk::COPY_BYTES;
use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

/// One follows each commit, and one more may begin a file.
const MARKS_IN_A_ROW_MAX: usize = 2;

/// A record to write in place of a damaged one.
pub(crate) struct Mend {
    pub position: u64,
    pub kind: Kind,
    pub payload: Vec<u8>,
}

impl Log {
    /// A record as it is stored, if it is sound as it stands. Trying to repair each of thousands would take minutes.
    pub fn intact(&self, position: u64) -> Result<Option<(Header, Vec<u8>)>> {
        let word = self.raw(position..position + HEADER_BYTES as u64)?;
        let header = word.and_then(|word| Header::from_word(u32::from_le_bytes(*word.first_chunk()?)));
        // Noise may claim any length, so the first chunk must bear it out.
        let Some(header) = header else { return Ok(None) };
        Ok(match self.chunks(position, header, 0..1, false)? {
            Some(_) if header.chunks() > 1 => self.chunks(position, header, 0..header.chunks(), false)?,
            first => first,
        }
        .map(|payload| (header, payload)))
    }

    fn commit_ending_at(&self, position: u64) -> Result<Option<End>> {
        let start = position.checked_sub(Header::COMMIT.record_bytes()).filter(|start| *start >= self.start());
        let commit = start.map(|start| self.intact(start)).transpose()?.flatten();
        let digest = commit.filter(|(header, _)| *header == Header::COMMIT).and_then(|(_, it)| it.try_into().ok());
        Ok(digest.map(|digest| End { position, digest: u64::from_le_bytes(digest) }))
    }

    /// The last sound commit that ends at or before `position` and has a sound mark, or else the floor.
    fn commit_before(&self, position: u64) -> Result<End> {
        let (mut to, mark_bytes) = (position + Header::MARK.record_bytes(), Header::MARK.record_bytes());
        while to > self.start() {
            let (start, file) = self.file_at(to - 1)?.expect("it is past the first file's start");
            to = to.min(start + file.size_bytes()?);
            let from = to.saturating_sub(COPY_BYTES as u64).max(start);
            let marks = Vec::from_iter(self.marks_in(from..to)?);
            for mark in marks.into_iter().rev() {
                if let Some(end) = self.commit_ending_at(mark)? {
                    return Ok(end);
                }
            }
            to = if from == start { from } else { from + mark_bytes - 1 };
        }
        Ok(self.floor())
    }

    /// The sound commits on both sides of these positions, in a log that ends at `last`.
    pub fn commits_around(&self, damage: RangeInclusive<u64>, last: End) -> Result<Range<End>> {
        let (start, mut from) = (self.commit_before(*damage.start())?, *damage.end());
        while let Some(mark) = self.mark_after(from)?.filter(|mark| *mark < last.position) {
            if let Some(end) = self.commit_ending_at(mark)? {
                return Ok(start..end);
            }
            from = mark;
        }
        Ok(start..last)
    }

    /// The commits and marks that are lost between two commits, if nothing else is but these packs, given by position and size.
    ///
    /// With no such packs the answer is proved: the records' digest must come to that of the last commit.
    pub fn lost_framing(&self, commits: &Range<End>, packs: &BTreeMap<u64, u64>) -> Result<Option<Vec<Mend>>> {
        let (End { mut position, mut digest }, mut mends) = (commits.start, Vec::new());
        let (mut has_records, mut marks) = (false, 0);
        while position < commits.end.position {
            if let Some(size_bytes) = packs.get(&position) {
                (position, has_records, marks) = (position + size_bytes, true, 0);
                continue;
            }
            let (header, payload) = self.intact(position)?.unwrap_or_else(|| {
                let (header, payload) = if has_records {
                    (Header::COMMIT, digest.to_le_bytes().into())
                } else {
                    (Header::MARK, Vec::new())
                };
                mends.push(Mend { position, kind: header.kind, payload });
                (header, Vec::new())
            });
            match header.kind {
                Kind::Mark if marks == MARKS_IN_A_ROW_MAX => return Ok(None),
                Kind::Mark => marks += 1,
                Kind::Commit => (has_records, marks) = (false, 0),
                kind => {
                    (digest, has_records, marks) =
                        (frame::extend_digest(digest, frame::summary(kind, &payload)), true, 0)
                }
            }
            position += header.record_bytes();
        }
        let fits = position == commits.end.position && !has_records;
        Ok((fits && (digest == commits.end.digest || !packs.is_empty())).then_some(mends))
    }

    /// Durably puts good copies of damaged records in their places, with one sync for each file.
    pub fn mend(&self, mends: &[Mend]) -> Result<()> {
        let records = Vec::from_iter(mends.iter().map(|Mend { position, kind, payload }| {
            let mut record = Vec::new();
            frame::encode(*kind, *position, payload, &mut record);
            (*position, record)
        }));
        for in_file in records.chunk_by(|a, b| self.next_start(a.0) == self.next_start(b.0)) {
            self.correct_parity(in_file)?;
            self.overwrite(in_file, &mut self.lost_writes.lock())?;
        }
        Ok(())
    }
}
