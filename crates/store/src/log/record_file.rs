use super::frame::MAX_PAYLOAD_BYTES;
use super::{Appender, End, Ending, Kind, Log, Scan};
use crate::{Disk, Error, Loss, Result};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

const CANCELLED_BYTES_MAX: u64 = 32 << 10;
/// Before the name of a loss at the file's end, it names an empty file that stands for that gap once it has been cut off.
const GAP_PREFIX: &str = "gap-of-";

/// A durable list of records, such as a tablet's journal. Its files' names start with its own and a dot.
pub struct RecordFile {
    appender: Appender,
    size_bytes: u64,
    gaps: Vec<Gap>,
    batch_ends: Vec<usize>,
    /// Where the file of the last replacement since the opening starts.
    replaced_at: u64,
}

/// Batches that were acknowledged and cannot be read.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Gap {
    /// How many of the readable records come before it.
    pub after_records: usize,
    /// The file that keeps its bytes.
    pub copy: String,
    /// The most that was ever written to the file before its end, and is not among the readable records.
    pub unseen_bytes: u64,
}

impl RecordFile {
    /// Opens or makes the file, and returns its records. A batch that was cut short is dropped. One that was
    /// acknowledged, and is damaged beyond a flipped bit, is left out and listed in [`RecordFile::gaps`].
    pub fn open(disk: Arc<dyn Disk>, name: &str) -> Result<(RecordFile, Vec<Vec<u8>>)> {
        let damaged = || Error::DamagedFile(name.to_owned());
        let (log, copies) = Log::open_past_losses(&disk, name, None, true)?;
        let mut gaps =
            Vec::from_iter(copies.into_iter().map(|copy| Gap { after_records: 0, copy, unseen_bytes: u64::MAX }));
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
            let (is_last, copy) = (range.start >= scan.end.position, log.set_aside(range.clone())?);
            let unseen_bytes = range.end - size_of_all(&records[..after_records])?;
            log.keep_unread(range);
            // Damage at the end is cut off below, and the caller may get no further. Each later opening must find the same
            // gap, also if an operator has accepted the loss.
            if is_last && !records.is_empty() {
                disk.create(&format!("{GAP_PREFIX}{copy}")).and_then(|_| disk.sync_folder())?;
            }
            gaps.push(Gap { after_records, copy, unseen_bytes });
        }
        if !records.is_empty() && gaps.last().is_none_or(|gap| gap.after_records < records.len()) {
            let files = disk.list()?;
            let mut losses = files.iter().filter_map(|file| Loss::of_file(file.trim_start_matches(GAP_PREFIX)));
            let here = losses.find(|loss| (loss.place(), loss.position()) == (name, scan.end.position));
            gaps.extend(here.map(|loss| Gap { after_records: records.len(), copy: loss.file, unseen_bytes: u64::MAX }));
        }
        log.keep_tail(scan.end)?;
        let mut appender = Appender::recover(log.clone(), &scan)?;
        let _ = appender.drop_before(cancelled_end);
        let mut file = RecordFile { appender, size_bytes: size_of_all(&records)?, gaps, batch_ends, replaced_at: 0 };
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

    /// As [`Store::look_for_cuts`](crate::Store::look_for_cuts).
    pub fn look_for_cut(&self) -> Result<()> {
        self.appender.log().look_for_cut()
    }

    /// Whether a look or a write has found it cut short since it was last replaced.
    pub fn is_cut_short(&self) -> bool {
        self.appender.log().cut_end.load(SeqCst) > self.replaced_at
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
        (self.size_bytes, self.replaced_at) = (size_bytes, start);
        // The note has already cancelled the old files. Any that stay are dropped next time.
        let _ = self.appender.drop_before(start);
        self.gaps.iter().for_each(|gap| drop(self.appender.log().disk.remove(&format!("{GAP_PREFIX}{}", gap.copy))));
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

fn append_all(appender: &mut Appender, records: &[impl AsRef<[u8]>]) -> Result<()> {
    records.iter().try_for_each(|record| appender.append(Kind::Data, record.as_ref()).map(drop))
}

fn size_of_all(records: &[impl AsRef<[u8]>]) -> Result<u64> {
    let lengths = records.iter().map(|record| record.as_ref().len() as u64);
    Error::check_limit("bytes in a record", lengths.clone().max().unwrap_or(0), MAX_PAYLOAD_BYTES as u64)?;
    Ok(lengths.sum())
}
