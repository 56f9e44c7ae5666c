//! An append-only log of checksummed records, committed in batches. The pack log, the shelf and a
//! [`RecordFile`] are each one of these.
//!
//! A log is a row of files, each named for the position of its first byte. No record spans two files.
//! Only the last is appended to.

mod abridged;
mod acknowledged;
mod ahead;
mod append;
mod dictionary;
mod files;
mod frame;
mod head;
mod hole;
mod parity;
mod protect;
mod read;
mod record_file;
mod roll;
mod round;
mod scan;
mod shortened;
mod split;
mod staged;
mod tail;
mod unread;
mod unsaved;

pub(crate) use ahead::ReadAhead;
pub(crate) use append::Appender;
pub(crate) use dictionary::{DICTIONARY_BYTES, Dictionary, text_of};
pub(crate) use files::{Layout, parse_name};
pub(crate) use frame::{Header, Kind};
pub(crate) use head::SLOTS_IN_HEAD;
pub use head::records_offset;
pub(crate) use hole::Mend;
pub use record_file::{Gap, RecordFile};
pub(crate) use scan::{Batch, Ending, Record, Scan};
pub(crate) use staged::{Framed, Staged};
pub(crate) use tail::OpenBatch;

use crate::disk::{self, Disk, File};
use crate::{Error, Loss, Result};
use parking_lot::{Mutex, RwLock};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

/// Where a commit ends, and a hash of all the records up to there.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Default)]
pub(crate) struct End {
    pub position: u64,
    pub digest: u64,
}

/// A file, and a range of its own offsets.
type Piece = (Arc<dyn File>, Range<u64>);

/// The reading side of a log, shared by threads.
pub(crate) struct Log {
    pub disk: Arc<dyn Disk>,
    name: String,
    layout: Option<Layout>,
    files: RwLock<files::Files>,
    tail: tail::Tail,
    /// As the manifest has it.
    floor_position: AtomicU64,
    /// Held while a file is opened or removed, so that a reader cannot list one again that has gone. It is taken before `files`.
    listing: Mutex<()>,
    /// The files that were opened, oldest first. It is taken inside `files`.
    opened: Mutex<VecDeque<u64>>,
    /// Held during each sync. It is set when a repair's sync fails, since that may have lost the open batch's writes
    /// to the same file, and the appender's own sync would not say so.
    lost_writes: Mutex<bool>,
    /// A repair has made zeros of the rest of an unreadable page, where the tail may have been written.
    has_blanked_tail: AtomicBool,
    is_shortened: AtomicBool,
    /// Where the appender's last commit on disk ends.
    committed_end: AtomicU64,
    /// The latest end that this process has saved in the sign of a cut.
    signed_end: AtomicU64,
    /// The end that it had when a cut was last noticed, whether or not the disk could take the sign.
    cut_end: AtomicU64,
    /// Held while parity is written or used. It is taken before `lost_writes`. It has what came with adopted files, by their starts.
    protecting: Mutex<BTreeMap<u64, staged::StagedParity>>,
    /// The latest end that parity has been asked to cover. It says which stripe the last file's head is for.
    newest_end: AtomicU64,
    pub repaired_bits: AtomicU64,
    /// How many stretches it has had to set aside.
    pub losses: AtomicU64,
    /// A batch has failed, and the disk may still have it whole. A start would take it for committed.
    pub has_refused_batch: Arc<AtomicBool>,
    /// How far an earlier process had acknowledged it, at least.
    acknowledged: u64,
    /// Nothing shows that it was no further, as in a folder of an earlier release.
    has_unknown_end: bool,
    /// Where a scan has found an end that may or may not have been acknowledged.
    doubtful_from: OnceLock<u64>,
    /// What is committed after this is only in memory. It is `u64::MAX` if the disk has all.
    saved_end: AtomicU64,
    /// By position; none for one that is lost. Readers share the lock, so that none waits for one of low priority.
    dictionaries: RwLock<BTreeMap<u64, Arc<Option<Vec<u8>>>>>,
}

/// Tells a lost file from an earlier one of the same name, by its size and its start.
fn digest_of(file: &dyn File) -> Result<u64> {
    let size_bytes = file.size_bytes()?;
    let mut start = vec![0; size_bytes.min(disk::COPY_BYTES as u64) as usize];
    disk::read_or_zeros(file, 0, &mut start)?;
    Ok(crate::checksum::checksum(&start, [size_bytes, 0]))
}

fn record(loss: &Loss, disk: &dyn Disk, layout: Option<&Layout>) -> Result<()> {
    layout.map_or_else(|| loss.record(disk), |layout| layout.manifest.record(loss))
}

impl Log {
    fn open(disk: Arc<dyn Disk>, name: &str, layout: Option<Layout>) -> Result<Arc<Log>> {
        let extent = layout.as_ref().and_then(|layout| layout.manifest.extent(name)).unwrap_or_default();
        let files = files::list(&*disk, name, extent.floor.position)?;
        let mut log = Log {
            acknowledged: 0,
            has_unknown_end: false,
            layout,
            floor_position: extent.floor.position.into(),
            newest_end: AtomicU64::new(0),
            doubtful_from: OnceLock::new(),
            saved_end: AtomicU64::new(u64::MAX),
            disk,
            name: name.to_owned(),
            files: RwLock::new(files),
            tail: tail::Tail::default(),
            listing: Mutex::default(),
            opened: Mutex::default(),
            lost_writes: Mutex::new(false),
            has_blanked_tail: AtomicBool::new(false),
            is_shortened: AtomicBool::new(false),
            committed_end: AtomicU64::new(0),
            signed_end: AtomicU64::new(0),
            cut_end: AtomicU64::new(0),
            protecting: Mutex::default(),
            repaired_bits: AtomicU64::new(0),
            losses: AtomicU64::new(0),
            has_refused_batch: Arc::default(),
            dictionaries: RwLock::default(),
        };
        let note = log.noted_end()?;
        let lost_file = extent.last_start.filter(|start| log.files.read().range(start..).next().is_none());
        log.acknowledged = note.position.max(log.protected_end(u64::MAX)?).max(lost_file.map_or(0, |start| start + 1));
        log.acknowledged = shortened::signs(&*log.disk, name)?.map(|(end, _)| end).fold(log.acknowledged, u64::max);
        log.has_unknown_end = !note.is_synced;
        log.check_readable().map(|()| Arc::new(log))
    }

    /// As [`Log::open`], but a file in which nothing can be read becomes the record of its own loss, if `may_lose`.
    /// Also gives the names of those records.
    pub fn open_past_losses(
        disk: &Arc<dyn Disk>,
        name: &str,
        layout: Option<Layout>,
        may_lose: bool,
    ) -> Result<(Arc<Log>, Vec<String>)> {
        let mut copies = Vec::new();
        loop {
            match Log::open(disk.clone(), name, layout.clone()) {
                Err(Error::Unreadable(file)) if may_lose => {
                    let loss = Loss::named(&format!("{file}-{:016x}", digest_of(&*disk.open(&file)?)?));
                    record(&loss, &**disk, layout.as_ref())?;
                    disk.rename(&file, &loss.file).and_then(|()| disk.sync_folder())?;
                    copies.push(loss.file);
                }
                log => return Ok((log?, copies)),
            }
        }
    }

    /// The parts of `range` in each file. Bytes that no file holds are left out.
    fn pieces(&self, range: Range<u64>) -> Result<Vec<Piece>> {
        let mut pieces = Vec::new();
        for start in self.starts().into_iter().filter(|&start| start < range.end) {
            if self.next_start(start).is_none_or(|next| next > range.start) {
                let (_, file) = self.file_at(start)?.expect("it was listed");
                let end = file.size_bytes()?.min(range.end - start);
                pieces.push((file, range.start.saturating_sub(start).min(end)..end));
            }
        }
        Ok(pieces)
    }

    pub fn loss_at(&self, position: u64) -> Loss {
        let loss = Loss::at(&self.name, position);
        if self.doubtful_from.get() == Some(&position) { loss.in_doubt() } else { loss }
    }

    pub fn record_loss(&self, loss: &Loss) -> Result<()> {
        record(loss, &*self.disk, self.layout.as_ref())
    }

    /// Puts a stretch that could not be read on record as lost, with a copy for a person to look at, and names that file.
    pub fn set_aside(&self, range: Range<u64>) -> Result<String> {
        let loss = self.loss_at(range.start);
        self.losses.fetch_add(1, Ordering::SeqCst);
        self.record_loss(&loss)?;
        match self.copy_out(&loss.file, range) {
            // The copy is only for a person, and a full disk must not keep the node from starting.
            Err(Error::Full(_)) => {
                self.record_loss(&loss)?;
                self.disk.open(&loss.file)?.truncate(0)?;
            }
            copied => copied?,
        }
        Ok(loss.file)
    }

    /// Copies what follows the last commit, in place of any earlier such copy, and returns its size. A full disk
    /// must not stop a recovery, so the copy may fail.
    pub fn keep_tail(&self, last: End) -> Result<u64> {
        if self.has_unknown_end {
            // The note of the end may be among what cannot be read.
            self.disk.check_losses()?;
        }
        let (name, tail) = (format!("torn-{}", self.name), last.position..u64::MAX);
        let written_bytes = self.size_of(tail.clone())? - self.room_bytes(tail.clone())?;
        let size_bytes = written_bytes.saturating_sub(Header::MARK.record_bytes());
        if size_bytes > 0 {
            tracing::warn!(log = self.name, size_bytes, copy = name, "dropping bytes after the last readable commit");
            if self.copy_out(&name, tail).is_err() {
                let _ = self.disk.remove(&name);
            }
        }
        Ok(size_bytes)
    }

    /// How many zeros end this range, of those that an appender may have written ahead.
    fn room_bytes(&self, range: Range<u64>) -> Result<u64> {
        let Some((file, piece)) = self.pieces(range)?.pop() else { return Ok(0) };
        let mut last = vec![0; (piece.end - piece.start).min(round::ROOM_BYTES_MAX) as usize];
        disk::read_or_zeros(&*file, piece.end - last.len() as u64, &mut last)?;
        Ok(last.iter().rev().take_while(|byte| **byte == 0).count() as u64)
    }

    pub fn size_of(&self, range: Range<u64>) -> Result<u64> {
        Ok(self.pieces(range)?.iter().map(|(_, piece)| piece.end - piece.start).sum())
    }

    fn copy_out(&self, name: &str, range: Range<u64>) -> Result<()> {
        let copy = self.disk.create(name)?;
        let mut written = 0;
        for (file, piece) in self.pieces(range)? {
            for offset in piece.clone().step_by(disk::COPY_BYTES) {
                let mut bytes = vec![0; (piece.end - offset).min(disk::COPY_BYTES as u64) as usize];
                disk::read_or_zeros(&*file, offset, &mut bytes)?;
                copy.write_at(written, &bytes)?;
                written += bytes.len() as u64;
            }
        }
        copy.sync()?;
        Ok(self.disk.sync_folder()?)
    }
}
