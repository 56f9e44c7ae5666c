//! How much room it takes to cut damage out of the log, and in which steps that is done.

use crate::log::{End, Ending, Header, Kind, Scan};
use crate::packs::Packs;
use crate::{LogPosition, Options, Result};

/// For a suffix's note on the shelf, with a commit and a mark.
const NOTE_BYTES: u64 = 80;
/// A step is on the disk this many times at most: in the log, twice on the shelf, in a spool, and as the record of its loss.
const STEP_COPIES: u64 = 5;
/// For parity, small files and the blocks that a file system rounds up to.
const SPARE_BYTES: u64 = 128 << 10;

/// Of the log from some damage on.
#[derive(Default)]
pub(crate) struct Survey {
    /// Where each step but the last ends. A mark is there, so a scan finds the next step even if this one is gone.
    pub ends: Vec<u64>,
    /// Where the dictionaries start. Later steps cannot be read without them.
    pub dictionaries: Vec<u64>,
    log_bytes: u64,
    /// That is more, since the shelf abridges nothing.
    shelf_bytes: u64,
    largest_step_bytes: u64,
    /// Of the sealed packs in large batches. While one waits for a cause, it is in a spool's file as well as on the shelf.
    pub spooled_bytes: u64,
}

impl Survey {
    pub fn new(packs: &Packs, from: u64, until: u64, options: &Options) -> Result<Survey> {
        let log = &*packs.log;
        let mut scan = Scan::new(log, End { position: from, digest: 0 }).until(until);
        let (mut survey, mut position, mut bytes) = (Survey::default(), from, 0);
        loop {
            let (before, mut added) = (position, NOTE_BYTES);
            match scan.next_batch()? {
                Ok(batch) => {
                    let is_large = scan.end.position - position > options.large_suffix_bytes;
                    for record in batch.records {
                        if is_large && record.kind == Kind::Data {
                            let is_sealed =
                                packs.open(LogPosition(record.position))?.is_some_and(|it| it.head.seal().is_some());
                            survey.spooled_bytes += if is_sealed { record.end - record.position } else { 0 };
                        }
                        survey.dictionaries.extend((record.kind == Kind::Dictionary).then_some(record.position));
                        added += match record.kind {
                            Kind::Abridged => record.payload(log)?.map_or(0, |pack| pack.len() as u64 + 16),
                            _ => record.end - record.position,
                        };
                    }
                    position = scan.end.position;
                }
                Err(Ending::Damage(range)) => {
                    for record in log.records_within(range.clone())? {
                        survey.dictionaries.extend((record.kind == Kind::Dictionary).then_some(record.position));
                    }
                    added += log.size_of(range.clone())?;
                    position = range.end;
                    scan.skip(&range);
                }
                Err(Ending::Tail) => return Ok(survey),
            }
            bytes += added;
            survey.log_bytes += added.min(position - before);
            survey.shelf_bytes += added;
            survey.largest_step_bytes = survey.largest_step_bytes.max(bytes);
            if bytes >= options.step_bytes() && log.head(position)?.is_some_and(|(header, _)| header == Header::MARK) {
                survey.ends.push(position);
                bytes = 0;
            }
        }
    }

    /// Where files must start, so that each step's can be removed once it is on the shelf.
    pub fn file_starts(&self) -> Vec<u64> {
        let around = self.dictionaries.iter().flat_map(|start| [*start, start + Header::DICTIONARY.record_bytes()]);
        let mut starts = Vec::from_iter(around.chain(self.ends.iter().copied()));
        starts.sort_unstable();
        starts
    }

    /// The free room that the cut needs if it goes step by step.
    pub fn needed_bytes(&self) -> u64 {
        let kept_bytes = self.dictionaries.len() as u64 * Header::DICTIONARY.record_bytes();
        let growth_bytes = self.shelf_bytes - self.log_bytes + self.shelf_bytes / 32;
        growth_bytes + kept_bytes + STEP_COPIES * self.largest_step_bytes + SPARE_BYTES
    }

    /// Whether the log can stay whole until all of this is on the shelf. On its way there it may all be in spools too.
    pub fn fits_twice(&self, free_bytes: u64) -> bool {
        free_bytes >= 2 * self.log_bytes + self.needed_bytes()
    }
}
