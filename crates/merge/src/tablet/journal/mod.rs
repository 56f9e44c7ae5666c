//! The file that makes a patch durable before it is sealed.

mod batches;

use self::batches::Batches;
use super::recover::{Recovered, recover};
use super::rescue;
use super::reserve::Reserve;
use super::unsealed::{Record, Unsealed};
use std::cell::Cell;
use std::sync::Arc;
use twinlaw_history::Identity;
use twinlaw_history::cbor::Codec;
use twinlaw_replica::replica::possible_twins;
use twinlaw_replica::{Code, Error, Result};
use twinlaw_store::{Disk, LogPosition, Loss, Manifest, Overlay, RecordFile, Sign, Snapshot, Store};

const FILE: &str = "journal";
/// With this, no shift can pass the limits of a suffix. One call of the greatest size fits in an empty journal.
const SIZE_BYTES_MAX: u64 = 384 << 20;
/// A run's header costs as much disk as 300 bytes of patches do.
const EARLY_RUN_BYTES: u64 = 4 << 10;

pub(crate) struct Journal {
    pub(super) file: RecordFile,
    pub(super) reserve: Reserve,
    manifest: Arc<Manifest>,
    pub unsealed: Unsealed,
    batches: Batches,
    entries: u64,
    /// The bytes of the file's records that the store does not have yet.
    size_bytes: u64,
    /// Whether the file may have others too.
    has_sealed: bool,
    /// Counts the writes of this life. What was recovered is the first.
    pub writes: u64,
    /// The entries that it and the store had when it was opened, some of them perhaps twice.
    pub opened_entries: u64,
    /// Whether it had lost records when it was opened, or gave patches new ids.
    pub was_damaged: bool,
    /// `writes` at the last rest.
    pub(super) rested_writes: u64,
    /// The end of the log when it was last seen to have no twin of an unsealed run.
    no_twins_at: Cell<LogPosition>,
}

fn encoded(batches: &Batches, records: &[Record]) -> Vec<Vec<u8>> {
    [batches.start()].into_iter().chain(records.iter().map(Record::to_cbor)).collect()
}

/// A later seal drops them, and until then a start passes over them.
fn warn_if_kept(dropped: twinlaw_store::Result<()>) {
    if let Err(error) = dropped {
        tracing::warn!(%error, "the journal keeps records that are already sealed");
    }
}

impl Journal {
    /// Unless it `may_move` patches to new ids, it fails as on a full disk where it would have to.
    pub(super) fn open(
        disk: Arc<dyn Disk>,
        identity: &Identity,
        store: &Store,
        may_move: bool,
    ) -> Result<(Journal, Vec<String>)> {
        let mut reserve = Reserve::new(disk.clone());
        let is_offered = store.manifest().has_sign(Sign::Offered);
        let is_log_whole = Loss::all(&*disk)?.iter().all(|loss| loss.place() != "log");
        let read = || {
            let (mut file, records) = RecordFile::open(disk.clone(), FILE)?;
            let batches = Batches::read(identity.id(), &file.batches(&records));
            let Recovered { unsealed, changes, has_sealed, to_shelve } =
                recover(identity.id(), records, file.gaps(), store, (is_offered, is_log_whole))?;
            let batches =
                if unsealed.is_empty() { Batches::after(store.snapshot().tips(identity.id()).pop()) } else { batches };
            if !changes.is_empty() && !may_move {
                return Err(Error::new(Code::DiskFull, rescue::NO_ROOM));
            }
            let was_damaged = !changes.is_empty() || !to_shelve.is_empty() || !file.gaps().is_empty();
            rescue::shelve(store, identity, to_shelve)?;
            let mut keeps_sealed = false;
            if was_damaged {
                // The new ids must be the same at every later start, since patches will build on them.
                file.replace(&batches.encode(&unsealed)?)?;
            } else if has_sealed {
                warn_if_kept(file.replace(&batches.encode(&unsealed)?).inspect_err(|_| keeps_sealed = true));
            }
            Result::<_>::Ok((file, unsealed, batches, changes, was_damaged, keeps_sealed))
        };
        let (file, unsealed, batches, changes, was_damaged, has_sealed) = match read() {
            Err(error) if error.kind() == Code::DiskFull => {
                reserve.release();
                read()?
            }
            read => read?,
        };
        changes.iter().for_each(|change| tracing::error!("{change}"));
        let entries = unsealed.lanes.values().map(|lane| lane.entries()).sum();
        let size_bytes = if unsealed.is_empty() { 0 } else { file.size_bytes() };
        reserve.fit(size_bytes);
        Ok((
            Journal {
                file,
                reserve,
                manifest: store.manifest().clone(),
                unsealed,
                batches,
                entries,
                size_bytes,
                has_sealed,
                writes: 1,
                opened_entries: store.snapshot().entries() + entries,
                was_damaged,
                rested_writes: 0,
                no_twins_at: Cell::default(),
            },
            changes,
        ))
    }

    /// Whether sealing it would take a noticeable time, and ending its runs early would cost little beside their size.
    pub(super) fn is_worth_sealing_early(&self, limit_bytes: u64) -> bool {
        self.size_bytes > (limit_bytes / 16).max(self.unsealed.lanes.len() as u64 * EARLY_RUN_BYTES)
    }

    pub(super) fn fit_reserve(&mut self) {
        self.reserve.fit(self.size_bytes);
    }

    pub fn entries(&self) -> u64 {
        self.entries
    }

    /// How many of its entries the store has too. Another life of this tablet, from a backup, may have sealed them.
    pub fn entries_in(&self, snapshot: &Snapshot) -> Result<u64> {
        if self.no_twins_at.get() == snapshot.position() {
            return Ok(0);
        }
        let mut shared = 0;
        for (part, lane) in &self.unsealed.lanes {
            let places = snapshot.lane(part, LogPosition::default())?;
            for run in if places.is_empty() { Vec::new() } else { lane.runs()? } {
                let twins = snapshot.load(part, &possible_twins(&places, &run))?;
                shared += u64::from(twins.iter().map(|twin| run.shared_entries(twin)).max().unwrap_or(0));
            }
        }
        if shared == 0 {
            self.no_twins_at.set(snapshot.position());
        }
        Ok(shared)
    }

    pub(super) fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    /// Makes a change durable, and then takes it in. After an error nothing has changed.
    pub(super) fn append(&mut self, mut change: Unsealed, records: &[Record]) -> Result<()> {
        if records.is_empty() {
            return Ok(());
        }
        let (batch, records) = (records, encoded(&self.batches, records));
        let size_bytes = self.size_bytes + records.iter().map(|record| record.len() as u64).sum::<u64>();
        if size_bytes > SIZE_BYTES_MAX {
            let detail =
                format!("at most {SIZE_BYTES_MAX} bytes of patches may wait to be sealed: send fewer at a time");
            return Err(Error::new(Code::TooLarge, detail));
        }
        // Nothing is acknowledged that could not also be sealed.
        self.reserve.grow(size_bytes)?;
        self.file.append(&records).inspect_err(|_| self.fit_reserve())?;
        self.size_bytes = size_bytes;
        self.writes += 1;
        let entries = change.lanes.iter_mut().map(|(part, lane)| {
            lane.write = self.writes;
            (part, lane.entries() - self.unsealed.lanes.get(part).map_or(0, |earlier| earlier.entries()))
        });
        self.batches.push(entries.inspect(|(_, count)| self.entries += count), batch);
        self.unsealed.absorb(change);
        // The change is saved in any case, and the status tries again.
        let _ = self.undo_cut();
        Ok(())
    }

    /// Fails if another program has cut the file short, and it cannot be written again.
    pub(super) fn look_for_cut(&mut self) -> Result<()> {
        if let Err(error) = self.file.look_for_cut() {
            tracing::warn!(%error, "cannot check that the journal is whole");
        }
        self.undo_cut().map_err(|error| {
            let detail =
                "the journal has been cut short, so sync this tablet before it stops. It cannot be written again";
            Error::new(Code::Storage, format!("{detail}: {error}"))
        })
    }

    fn undo_cut(&mut self) -> Result<()> {
        if !self.file.is_cut_short() {
            return Ok(());
        }
        // A new file would hide the loss of those, if the log lacks them too.
        if self.has_sealed {
            return Err(Error::new(Code::DiskFull, "it has sealed patches that wait for room on the disk"));
        }
        self.file.replace(&self.batches.encode(&self.unsealed)?)?;
        tracing::warn!("another program had cut the journal short, and it has been written again from memory");
        Ok(())
    }

    /// For a seal that is only in memory. The patches must be delivered even if the disk has no room for the sign.
    pub(super) fn note_offered(&mut self) {
        let _ = self.manifest.set_sign(Sign::Offered, true);
    }

    /// Forgets everything, now that the store has it. The file keeps it until [`Journal::drop_sealed`].
    pub(super) fn forget(&mut self, seal: twinlaw_history::Tip) {
        (self.unsealed, self.entries, self.size_bytes) = Default::default();
        (self.batches, self.has_sealed) = (Batches::after(Some(seal)), self.has_sealed || self.file.size_bytes() > 0);
    }

    /// Empties the file, unless it has something unsealed. The store must have made the rest durable.
    pub(super) fn drop_sealed(&mut self) {
        if self.file.size_bytes() == 0 || !self.unsealed.is_empty() {
            return;
        }
        let mut emptied = self.file.clear();
        if matches!(emptied, Err(twinlaw_store::Error::Full(_))) {
            self.reserve.release();
            emptied = self.file.clear();
        }
        if emptied.is_ok() {
            self.has_sealed = false;
            let _ = self.manifest.set_sign(Sign::Offered, false);
        }
        warn_if_kept(emptied);
    }

    /// Tries [`Journal::drop_sealed`] again if that is due, and says whether the file is now free of sealed records.
    pub(super) fn has_only_unsealed(&mut self) -> bool {
        if self.has_sealed {
            self.drop_sealed();
        }
        !self.has_sealed
    }

    /// Returns what writes all that is unsealed now as a new journal on another disk.
    pub fn copy(&self) -> Result<impl FnOnce(Arc<dyn Disk>) -> Result<()> + use<>> {
        let batches = self.batches.encode(&self.unsealed)?;
        Ok(move |disk: Arc<dyn Disk>| {
            // This life goes on, and may deliver them.
            Manifest::read(disk.clone())?.set_sign(Sign::Offered, !batches.is_empty())?;
            Ok(RecordFile::open(disk, FILE)?.0.replace(&batches)?)
        })
    }

    /// Mends what can be mended of its file, and then reads that as the next start would.
    pub fn check(&self, disk: &Arc<dyn Disk>) -> Result<()> {
        if let Err(error) = self.file.mend() {
            tracing::warn!(%error, "the journal or its parity could not be mended");
        }
        match RecordFile::open(Arc::new(Overlay::new(disk.clone())), FILE) {
            Err(twinlaw_store::Error::Lost(_)) => {
                Err(Error::new(Code::Damaged, "its file is damaged past repair: sync this tablet before it stops"))
            }
            opened => Ok(opened.map(drop)?),
        }
    }
}
