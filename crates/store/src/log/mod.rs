//! An append-only log of checksummed records, committed in batches. The pack log, the shelf and a
//! [`RecordFile`] are each one of these.
//!
//! A log is a row of files, each named for the position of its first byte. No record spans two files.

mod abridged;
mod acknowledged;
mod ahead;
mod append;
mod dictionary;
mod frame;
mod parity;
mod protect;
mod read;
mod record_file;
mod scan;
mod split;
mod unsaved;

pub(crate) use ahead::ReadAhead;
pub(crate) use append::{Appender, Framed, Staged};
pub(crate) use dictionary::{DICTIONARY_BYTES, Dictionary, text_of};
pub(crate) use frame::{Header, Kind};
pub use record_file::{Gap, RecordFile};
pub(crate) use scan::{Batch, Ending, Record, Scan};

use crate::disk::{self, Disk, File};
use crate::{Error, Loss, Result};
use parking_lot::{Mutex, RwLock};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

/// Stands in each file's name, where no damage to the bytes can change it.
const FORMAT: &str = "v1";
const MAX_OPEN_FILES: usize = 64;

/// A byte offset in a node's pack log. It means nothing at another node. Log order is a causal order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Default)]
pub struct LogPosition(pub u64);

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
    disk: Arc<dyn Disk>,
    name: String,
    /// By first position; with a handle, if it is open.
    files: RwLock<BTreeMap<u64, Option<Arc<dyn File>>>>,
    /// Held while a file is opened or removed, so that a reader cannot list one again that has gone. It is taken before `files`.
    listing: Mutex<()>,
    /// The files that were opened, oldest first. It is taken inside `files`.
    opened: Mutex<VecDeque<u64>>,
    /// Held during each sync. It is set when a repair's sync fails, since that may have lost the open batch's writes
    /// to the same file, and the appender's own sync would not say so.
    lost_writes: Mutex<bool>,
    /// Held while parity is written or used. It is taken before `lost_writes`.
    protecting: Mutex<()>,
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

impl Log {
    fn open(disk: Arc<dyn Disk>, name: &str) -> Result<Arc<Log>> {
        let mut files = BTreeMap::new();
        for file in disk.list()? {
            let Some((format, start)) = file.strip_prefix(&format!("{name}.")).and_then(|rest| rest.split_once('.'))
            else {
                continue;
            };
            match u64::from_str_radix(start, 16) {
                Ok(start) if format == FORMAT => files.insert(start, None),
                Ok(_) => return Err(Error::Format(file)),
                Err(_) => continue,
            };
        }
        let note = acknowledged::Note::read(&*disk, name)?;
        let mut log = Log {
            acknowledged: note.position,
            has_unknown_end: !note.is_synced,
            doubtful_from: OnceLock::new(),
            saved_end: AtomicU64::new(u64::MAX),
            disk,
            name: name.to_owned(),
            files: RwLock::new(files),
            listing: Mutex::default(),
            opened: Mutex::default(),
            lost_writes: Mutex::new(false),
            protecting: Mutex::default(),
            repaired_bits: AtomicU64::new(0),
            losses: AtomicU64::new(0),
            has_refused_batch: Arc::default(),
            dictionaries: RwLock::default(),
        };
        log.acknowledged = log.acknowledged.max(log.protected_end(u64::MAX)?);
        log.check_readable().map(|()| Arc::new(log))
    }

    /// As [`Log::open`], but a file in which nothing can be read becomes the record of its own loss, if `may_lose`.
    /// Also gives the names of those records.
    pub fn open_past_losses(disk: &Arc<dyn Disk>, name: &str, may_lose: bool) -> Result<(Arc<Log>, Vec<String>)> {
        let mut copies = Vec::new();
        loop {
            match Log::open(disk.clone(), name) {
                Err(Error::Unreadable(file)) if may_lose => {
                    let loss = Loss::named(&format!("{file}-{:016x}", digest_of(&*disk.open(&file)?)?));
                    loss.record(&**disk)?;
                    disk.rename(&file, &loss.file).and_then(|()| disk.sync_folder())?;
                    copies.push(loss.file);
                }
                log => return Ok((log?, copies)),
            }
        }
    }

    fn file_name(&self, start: u64) -> String {
        format!("{}.{FORMAT}.{start:012x}", self.name)
    }

    fn starts(&self) -> Vec<u64> {
        self.files.read().keys().copied().collect()
    }

    /// The first position that has not been dropped.
    pub fn start(&self) -> u64 {
        self.files.read().first_key_value().map_or(0, |(&start, _)| start)
    }

    pub fn next_start(&self, position: u64) -> Option<u64> {
        self.files.read().range(position + 1..).next().map(|(&start, _)| start)
    }

    /// The last file that starts at or before `position`, with its start.
    fn file_at(&self, position: u64) -> Result<Option<(u64, Arc<dyn File>)>> {
        match self.files.read().range(..=position).next_back() {
            None => return Ok(None),
            Some((&start, Some(file))) => return Ok(Some((start, file.clone()))),
            Some((_, None)) => {}
        }
        let _no_change = self.listing.lock();
        let found = self.files.read().range(..=position).next_back().map(|(start, file)| (*start, file.clone()));
        let Some((start, file)) = found else { return Ok(None) };
        let file = file.map_or_else(|| self.disk.open(&self.file_name(start)), Ok)?;
        self.keep_open(start, file.clone());
        Ok(Some((start, file)))
    }

    fn remove_file(&self, start: u64) -> Result<()> {
        let _no_opening = self.listing.lock();
        self.disk.remove(&self.file_name(start))?;
        self.files.write().remove(&start);
        Ok(())
    }

    fn remember(&self, start: u64, file: Arc<dyn File>) {
        let _no_opening = self.listing.lock();
        self.keep_open(start, file);
    }

    fn keep_open(&self, start: u64, file: Arc<dyn File>) {
        let (mut files, mut opened) = (self.files.write(), self.opened.lock());
        files.insert(start, Some(file));
        opened.retain(|other| *other != start);
        opened.push_back(start);
        if opened.len() > MAX_OPEN_FILES {
            // The last stays open: only a handle that was open during a failed write-back is sure to report it.
            let is_last = files.last_key_value().is_some_and(|(last, _)| *last == opened[0]);
            let oldest = opened.remove(usize::from(is_last)).expect("there are many");
            files.entry(oldest).and_modify(|file| *file = None);
        }
    }

    /// Copies the log up to `end` into a folder that holds no log of this name.
    pub fn copy_to(&self, target: &dyn Disk, End { position: end, .. }: End) -> Result<()> {
        if target.list()?.iter().any(|name| name.starts_with(&format!("{}.", self.name))) {
            return Err(std::io::Error::new(std::io::ErrorKind::AlreadyExists, "the folder already holds a log").into());
        }
        for start in self.starts().into_iter().filter(|&start| start < end) {
            let (_, file) = self.file_at(start)?.expect("committed files stay");
            let copy = target.create(&self.file_name(start))?;
            let file_end = self.next_start(start).map_or(end, |next| next.min(end));
            // The copy gets a parity of its own, which could not undo damage that came with it.
            for from in (start..file_end).step_by(disk::COPY_BYTES) {
                let to = file_end.min(from + disk::COPY_BYTES as u64);
                self.restore(from..to)?;
                disk::copy(&*file, &*copy, from - start..to - start)?;
            }
            copy.sync()?;
        }
        Ok(target.sync_folder()?)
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

    /// Puts a stretch that could not be read on record as lost, with a copy for a person to look at, and names that file.
    pub fn set_aside(&self, range: Range<u64>) -> Result<String> {
        let loss = self.loss_at(range.start);
        self.losses.fetch_add(1, Ordering::SeqCst);
        loss.record(&*self.disk)?;
        match self.copy_out(&loss.file, range) {
            // The copy is only for a person, and a full disk must not keep the node from starting.
            Err(Error::Full(_)) => {
                loss.record(&*self.disk)?;
                self.disk.open(&loss.file)?.truncate(0)?;
            }
            copied => copied?,
        }
        Ok(loss.file)
    }

    /// Copies what follows the last commit, in place of any earlier such copy, and returns its size. A full disk
    /// must not stop a recovery, so the copy may fail.
    pub fn keep_tail(&self, last: End) -> Result<u64> {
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
        let mut last = vec![0; (piece.end - piece.start).min(append::ROOM_BYTES_MAX) as usize];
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
