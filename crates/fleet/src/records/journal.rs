//! A host's records as they are made, kept on disk so that a run can be started again after a power loss.

use std::fs::{File, OpenOptions};
use std::io::{Read, Write};
use std::path::Path;

use anyhow::{Context, Result};
use parking_lot::Mutex;

use super::{Record, line};

pub struct Journal {
    records: Mutex<Vec<Record>>,
    /// The file, and how many of the records it holds. `None` once a write has failed.
    saved: Mutex<Option<(File, usize)>>,
}

impl Journal {
    /// Opens or creates the file, and cuts it at the first line that a power loss tore.
    pub fn open(path: &Path) -> Result<Journal> {
        let open = || -> std::io::Result<Journal> {
            let mut file = OpenOptions::new().create(true).read(true).append(true).open(path)?;
            let mut bytes = Vec::new();
            file.read_to_end(&mut bytes)?;
            let (mut records, mut whole_bytes) = (Vec::new(), 0);
            for line in bytes.split_inclusive(|byte| *byte == b'\n').take_while(|line| line.ends_with(b"\n")) {
                let Ok(record) = serde_json::from_slice(line) else { break };
                records.push(record);
                whole_bytes += line.len() as u64;
            }
            file.set_len(whole_bytes)?;
            Ok(Journal { saved: Mutex::new(Some((file, records.len()))), records: Mutex::new(records) })
        };
        open().with_context(|| format!("cannot open {}", path.display()))
    }

    /// Does no I/O, so that it can be called between timed requests.
    pub fn add(&self, record: Record) {
        self.records.lock().push(record);
    }

    /// Makes every record so far durable. After one failure it saves nothing more, so the file stays what a power loss
    /// at that moment would have left. The records in memory stay whole.
    pub fn save(&self) -> Result<()> {
        let mut state = self.saved.lock();
        let Some((mut file, saved)) = state.take() else { return Ok(()) };
        let fresh = self.records.lock()[saved..].to_vec();
        if !fresh.is_empty() {
            let bytes: Vec<u8> = fresh.iter().flat_map(line).collect();
            file.write_all(&bytes).and_then(|()| file.sync_data()).context("cannot save the run's journal")?;
        }
        *state = Some((file, saved + fresh.len()));
        Ok(())
    }

    /// Visits the records after the first `skipped`, and returns how many there are in all.
    pub fn visit_from(&self, skipped: usize, visit: impl FnMut(&Record)) -> usize {
        let records = self.records.lock();
        records[skipped..].iter().for_each(visit);
        records.len()
    }

    pub fn collect<T, C: FromIterator<T>>(&self, pick: impl FnMut(&Record) -> Option<T>) -> C {
        self.records.lock().iter().filter_map(pick).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_journal_that_cannot_be_written_fails_once_and_keeps_its_records() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let read_only = File::open(file.path()).unwrap();
        let journal = Journal { records: Mutex::default(), saved: Mutex::new(Some((read_only, 0))) };
        let failures = [(); 2].map(|()| {
            journal.add(Record::Finished { host: "a".into() });
            journal.save().is_err()
        });
        assert_eq!((failures, journal.visit_from(0, |_| {})), ([true, false], 2));
    }

    #[test]
    fn saved_records_outlive_a_torn_tail() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("journal");
        let record = |host: &str| Record::Finished { host: host.into() };
        let journal = Journal::open(&path).unwrap();
        journal.add(record("a"));
        journal.save().unwrap();
        OpenOptions::new().append(true).open(&path).unwrap().write_all(b"{\"fini\0\0\0").unwrap();

        let journal = Journal::open(&path).unwrap();
        journal.add(record("b"));
        journal.save().unwrap();
        let records: Vec<Record> = Journal::open(&path).unwrap().collect(|record| Some(record.clone()));
        assert_eq!(records, [record("a"), record("b")]);
    }
}
