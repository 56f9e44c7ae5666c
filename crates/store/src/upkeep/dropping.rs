//! Dropping the oldest stretches of the log, whose history is kept elsewhere.

use crate::log::{End, Ending, Kind, Log, Scan};
use crate::{LogPosition, Result, Store};
use bytes::Bytes;
use std::collections::BTreeMap;
use std::ops::Range;
use twinlaw_history::cbor::Codec;

/// The last sound memo of each key between two commits.
fn memos_between(log: &Log, from: End, until: End) -> Result<BTreeMap<Bytes, Bytes>> {
    let (mut scan, mut memos) = (Scan::new(log, from).until(until.position), BTreeMap::new());
    loop {
        let records = match scan.next_batch()? {
            Ok(batch) => batch.records,
            Err(Ending::Damage(range)) => {
                scan.skip(&range);
                log.records_within(range)?
            }
            Err(Ending::Tail) => return Ok(memos),
        };
        for record in records.into_iter().filter(|record| record.kind == Kind::Note) {
            memos.extend(record.payload(log)?.and_then(|memo| <(Bytes, Bytes)>::from_cbor(&memo).ok()));
        }
    }
}

impl Store {
    /// All of the log before this has been dropped, and to read it gives [`Error::BelowFloor`](crate::Error::BelowFloor).
    /// It comes with the value that [`Store::drop_below`] was given.
    pub fn floor(&self) -> (LogPosition, Bytes) {
        let extent = self.snapshot().shared.packs.log.extent();
        (LogPosition(extent.floor.position), extent.floor_value)
    }

    /// The stretches of the log that are no longer appended to, from the floor up. Each is whole files and whole batches.
    pub fn closed(&self) -> Vec<Range<LogPosition>> {
        let extent = self.snapshot().shared.packs.log.extent();
        let starts = [&extent.floor].into_iter().chain(&extent.closed);
        starts.zip(&extent.closed).map(|(start, end)| LogPosition(start.position)..LogPosition(end.position)).collect()
    }

    /// A start replays the log from here on, so no floor can be higher.
    pub fn replayed_from(&self) -> LogPosition {
        LogPosition(self.snapshot().state().flushed.0)
    }

    /// Ends a stretch where the log ends now. Never call it while holding a [`Writer`](crate::Writer).
    pub fn close(&self) -> Result<LogPosition> {
        self.between_commits().close(self)
    }

    /// Raises the floor to the end of a closed stretch, and frees the files below. Their memos are logged again first.
    /// `value` is saved with the floor, atomically. Never call it while holding a [`Writer`](crate::Writer).
    ///
    /// False if no closed stretch ends there, or if the saved checkpoint does not yet cover it, so that a start needs it.
    pub fn drop_below(&self, floor: LogPosition, value: Bytes) -> Result<bool> {
        let log = self.snapshot().shared.packs.log.clone();
        let find = || log.extent().closed.into_iter().find(|end| end.position == floor.0);
        let is_covered = |saved: Option<u64>| saved.is_some_and(|saved| saved >= floor.0);
        let Some(end) = find().filter(|_| is_covered(self.maintainer.lock().saved_position())) else {
            return Ok(false);
        };
        let memos = memos_between(&log, log.floor(), end)?;
        let mut writer = self.writer();
        for (key, memo) in memos {
            if writer.snapshot().memo(&key)?.as_ref() == Some(&memo) {
                writer.memo(&key, &memo)?;
            }
        }
        writer.commit()?;
        drop(writer);
        let maintainer = self.maintainer.lock();
        let _between_commits = self.between_commits();
        if find().is_none() || !is_covered(maintainer.saved_position()) {
            return Ok(false);
        }
        self.pipeline.appender.lock().drop_below(end, value).map(|()| true)
    }
}
