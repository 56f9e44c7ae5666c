use super::frame::{CHECKSUM_BYTES, HEADER_BYTES, MAX_PAYLOAD_BYTES};
use super::{Appender, End, Ending, Header, Kind, Log, Record, Scan};
use crate::disk::SECTOR_BYTES;
use crate::{Disk, Error, Loss, Result};
use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

const CANCELLED_BYTES_MAX: u64 = 32 << 10;
/// A sector with so many different bytes is neither blank nor noise, which has 221, give or take 5.
const WRITTEN_VALUES: RangeInclusive<usize> = 9..=160;

/// A durable list of records, such as a tablet's journal. Its files' names start with its own and a dot.
pub struct RecordFile {
    appender: Appender,
    size_bytes: u64,
    gaps: Vec<Gap>,
    batch_ends: Vec<usize>,
}

/// Batches that were acknowledged and cannot be read.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Gap {
    /// How many of the readable records come before it.
    pub after_records: usize,
    /// The file that keeps its bytes.
    pub copy: String,
    /// The first bytes of its records, as far as they can be found. No checksum vouches for them.
    pub beginnings: Vec<Vec<u8>>,
    /// The last bytes of its last record, as far as they cannot be a lost sector's.
    pub ending: Vec<u8>,
    /// Its records had no more than this.
    pub size_bytes: u64,
    /// It may have had the note that drops all earlier records.
    pub may_cancel: bool,
}

impl Gap {
    /// Of which nothing is known.
    fn new(after_records: usize, copy: String) -> Gap {
        Gap { after_records, copy, beginnings: Vec::new(), ending: Vec::new(), size_bytes: u64::MAX, may_cancel: true }
    }

    /// Whether its last record may have ended with these bytes. The checksum of a chunk may lie among them.
    pub fn may_end_with(&self, bytes: &[u8]) -> bool {
        let agrees = |own: &[u8], other: &[u8]| own.ends_with(other) || other.ends_with(own);
        let same = self.ending.iter().rev().zip(bytes.iter().rev()).take_while(|(own, other)| own == other).count();
        let before = |last: usize| &self.ending[..self.ending.len().saturating_sub(last + CHECKSUM_BYTES)];
        agrees(&self.ending, bytes) || (1..=same).any(|last| agrees(before(last), &bytes[..bytes.len() - last]))
    }

    fn set_aside(after_records: usize, log: &Log, damage: Range<u64>) -> Result<Gap> {
        let (copy, records) = (log.set_aside(damage.clone())?, log.records_within(damage.clone())?);
        let data = records.iter().filter(|record| record.kind == Kind::Data);
        Ok(Gap {
            beginnings: data.map(|record| beginning(log, record)).collect::<Result<_>>()?,
            ending: ending(log, &damage)?,
            size_bytes: damage.end - damage.start,
            may_cancel: records.last().is_none_or(|last| last.end != damage.end)
                || records.iter().any(|record| record.kind == Kind::Note),
            ..Gap::new(after_records, copy)
        })
    }
}

impl RecordFile {
    /// Opens or makes the file, and returns its records. A batch that was cut short is dropped. One that was
    /// acknowledged, and is damaged beyond a flipped bit, is left out and listed in [`RecordFile::gaps`].
    pub fn open(disk: Arc<dyn Disk>, name: &str) -> Result<(RecordFile, Vec<Vec<u8>>)> {
        let damaged = || Error::DamagedFile(name.to_owned());
        let (log, copies) = Log::open_past_losses(&disk, name, None, true)?;
        let mut gaps = Vec::from_iter(copies.into_iter().map(|copy| Gap::new(0, copy)));
        let mut scan = Scan::new(&log, End { position: log.start(), digest: 0 });
        let (mut records, mut cancelled_end, mut damage, mut is_damaged) = (Vec::new(), 0, Vec::new(), false);
        let mut batch_ends = Vec::new();
        loop {
            match scan.next_batch()? {
                Ok(batch) => {
                    for record in batch.records {
                        match record.kind {
                            // Damage to what it cancels is no loss.
                            Kind::Note => {
                                batch_ends.clear();
                                (records, gaps, damage, cancelled_end) =
                                    (Vec::new(), Vec::new(), Vec::new(), record.position)
                            }
                            _ => records.push(record.payload(&log)?.ok_or_else(damaged)?),
                        }
                    }
                    batch_ends.extend((batch_ends.last().unwrap_or(&0) < &records.len()).then_some(records.len()));
                }
                Err(Ending::Tail) => break,
                Err(Ending::Damage(range)) => {
                    scan.skip(&range);
                    damage.push((records.len(), range));
                    is_damaged = true;
                }
            }
        }
        for (after_records, range) in damage {
            let is_last = range.start >= scan.end.position;
            let gap = Gap::set_aside(after_records, &log, range)?;
            gaps.push(if is_last { Gap::new(after_records, gap.copy) } else { gap });
        }
        // Damage at the end is cut off below, and the caller may get no further. Each later opening must find the same gap.
        if !records.is_empty() && gaps.last().is_none_or(|gap| gap.after_records < records.len()) {
            let is_here = |loss: &Loss| (loss.place(), loss.position()) == (name, scan.end.position);
            gaps.extend(Loss::all(&*disk)?.into_iter().find(is_here).map(|loss| Gap::new(records.len(), loss.file)));
        }
        log.keep_tail(scan.end)?;
        let mut appender = Appender::recover(log.clone(), &scan)?;
        let _ = appender.drop_before(cancelled_end);
        let mut file = RecordFile { appender, size_bytes: size_of_all(&records)?, gaps, batch_ends };
        if is_damaged && file.gaps.is_empty() {
            // If this fails, the next start passes over the damage again.
            let _ = file.replace(&file.batches(&records));
        }
        Ok((file, records))
    }

    /// Divides the records that [`RecordFile::open`] returned into the batches that they were saved in.
    pub fn batches<'a>(&self, records: &'a [Vec<u8>]) -> Vec<&'a [Vec<u8>]> {
        let starts = [&0].into_iter().chain(&self.batch_ends);
        starts.zip(&self.batch_ends).map(|(start, end)| &records[*start..*end]).collect()
    }

    /// What could not be read when the file was opened. Each opening finds it until [`RecordFile::replace`].
    pub fn gaps(&self) -> &[Gap] {
        &self.gaps
    }

    /// Reads all of it, which mends what can be mended, and then its parity.
    pub fn mend(&self) -> Result<()> {
        let (log, end) = (self.appender.log(), self.appender.committed().position);
        let mut scan = Scan::new(log, End { position: log.start(), digest: 0 }).until(end);
        self.appender.mend_note()?;
        while scan.next_batch()?.is_ok() {}
        if scan.end.position == end { log.renew_parity(end) } else { Ok(()) }
    }

    /// It is set while the disk may still have records that were refused.
    pub fn has_refused_batch(&self) -> Arc<AtomicBool> {
        self.appender.log().has_refused_batch.clone()
    }

    pub fn undo_refused(&mut self) -> Result<()> {
        self.appender.undo_refused()
    }

    /// Durably adds all of the records, or none. After an error it can be called again.
    pub fn append(&mut self, records: &[impl AsRef<[u8]>]) -> Result<()> {
        let size_bytes = size_of_all(records)?;
        self.appender.batch(|appender| append_all(appender, records))?;
        self.size_bytes += size_bytes;
        Ok(())
    }

    /// Durably and atomically puts these batches in place of all earlier ones, and frees their space. They stay apart, so
    /// that damage to one costs no other.
    pub fn replace(&mut self, batches: &[impl AsRef<[Vec<u8>]>]) -> Result<()> {
        let size_bytes = batches.iter().map(|batch| size_of_all(batch.as_ref())).sum::<Result<u64>>()?;
        let start = self.appender.batch(|appender| {
            if batches.len() > 1 {
                return appender.roll_with(batches.iter().enumerate().map(|(index, batch)| {
                    let note = (index == 0).then_some((Kind::Note, &[][..]));
                    note.into_iter().chain(batch.as_ref().iter().map(|record| (Kind::Data, &record[..]))).collect()
                }));
            }
            let start = appender.roll()?;
            appender.append(Kind::Note, &[])?;
            batches.iter().try_for_each(|batch| append_all(appender, batch.as_ref())).map(|()| start)
        })?;
        self.size_bytes = size_bytes;
        // The note has already cancelled the old files. Any that stay are dropped next time.
        let _ = self.appender.drop_before(start);
        Ok(())
    }

    /// Durably drops all records. A new file costs several syncs more, so a short one goes on after a note.
    pub fn clear(&mut self) -> Result<()> {
        if self.appender.log_bytes() > CANCELLED_BYTES_MAX {
            return self.replace(&[[]]);
        }
        // The room after a log's end could not be told from the start of an empty record.
        self.appender.batch(|appender| appender.append(Kind::Note, &[1]))?;
        self.size_bytes = 0;
        Ok(())
    }

    /// The sum of the records' lengths.
    pub fn size_bytes(&self) -> u64 {
        self.size_bytes
    }
}

/// It is shorter than a sector, so the zeros of a lost one can only be at its end, and are left out.
fn beginning(log: &Log, record: &Record) -> Result<Vec<u8>> {
    let start = record.position + HEADER_BYTES as u64;
    let mut bytes = log.raw(start..record.end.min(start + SECTOR_BYTES - 1))?.unwrap_or_default();
    bytes.truncate(bytes.iter().rposition(|byte| *byte != 0).map_or(0, |last| last + 1));
    Ok(bytes)
}

fn ending(log: &Log, damage: &Range<u64>) -> Result<Vec<u8>> {
    let commit = damage.end.saturating_sub(Header::COMMIT.record_bytes());
    let is_sound = log.record(commit)?.is_some_and(|(header, _)| header == Header::COMMIT);
    let Some((start, _)) = log.file_at(commit)?.filter(|_| is_sound) else { return Ok(Vec::new()) };
    let mut sector = commit - (commit - start) % SECTOR_BYTES;
    if let Some(before) = sector.checked_sub(SECTOR_BYTES).filter(|before| *before >= start) {
        let values = BTreeSet::from_iter(log.raw(before..sector)?.unwrap_or_default()).len();
        sector = if WRITTEN_VALUES.contains(&values) { before } else { sector };
    }
    let mut bytes = log.raw(sector.max(damage.start).min(commit)..commit)?.unwrap_or_default();
    bytes.truncate(bytes.len().saturating_sub(CHECKSUM_BYTES));
    // Damage need not end with a sector.
    let lost = bytes.windows(4).rposition(|window| window == [0; 4]).map_or(0, |at| at + 4);
    Ok(bytes.split_off(lost))
}

fn append_all(appender: &mut Appender, records: &[impl AsRef<[u8]>]) -> Result<()> {
    records.iter().try_for_each(|record| appender.append(Kind::Data, record.as_ref()).map(drop))
}

fn size_of_all(records: &[impl AsRef<[u8]>]) -> Result<u64> {
    let lengths = records.iter().map(|record| record.as_ref().len() as u64);
    Error::check_limit("bytes in a record", lengths.clone().max().unwrap_or(0), MAX_PAYLOAD_BYTES as u64)?;
    Ok(lengths.sum())
}
