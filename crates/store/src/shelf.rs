//! Suffixes that are durable and verified, but not admitted.

use crate::disk::Temporaries;
use crate::log::{Appender, End, Ending, Header, Kind, Layout, Log, Scan, Staged};
use crate::suffix::SuffixId;
use crate::{Disk, Error, Options, Result, Spool, Verified, limits};
use bytes::Bytes;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use twinlaw_history::cbor::Codec;
use twinlaw_history::{Hash, cbor_enum};

const NAME: &str = "shelf";
/// A cut or a compaction copies this much in one batch, or one suffix.
const SHARED_BATCH_BYTES_MAX: u64 = 16 << 10;
/// The same at a tablet, which may have the only copy of its shifts.
const TABLET_BATCH_BYTES_MAX: u64 = 2 << 10;
/// More than a new file's first parity, and the zeros after its end.
const SPARE_BYTES: u64 = 192 << 10;
/// More than a suffix's note, commit and mark take.
const OVERHEAD_BYTES: u64 = 128;

/// What the shelf's log has besides packs.
enum Note {
    /// The packs since the last note or commit are one suffix.
    Put(Hash),
    Remove(Vec<Hash>),
}
cbor_enum!(Note, "a note of the shelf" { 0 => Put(id), 1 => Remove(ids) });

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Shelved {
    /// Its [`Verified::id`].
    pub id: Hash,
    /// What it takes on disk.
    pub size_bytes: u64,
}

#[derive(Default)]
struct Contents {
    /// Where each suffix's packs are.
    suffixes: BTreeMap<Hash, Range<u64>>,
    live_bytes: u64,
}

impl Contents {
    fn insert(&mut self, id: Hash, packs: Range<u64>) {
        self.remove(id);
        self.live_bytes += packs.end - packs.start;
        self.suffixes.insert(id, packs);
    }

    fn extend(&mut self, placed: Vec<(Hash, Range<u64>)>) {
        placed.into_iter().for_each(|(id, packs)| self.insert(id, packs));
    }

    fn remove(&mut self, id: Hash) {
        self.live_bytes -= self.suffixes.remove(&id).map_or(0, |packs| packs.end - packs.start);
    }

    fn oldest_first(&self) -> Vec<(Hash, Range<u64>)> {
        let mut all: Vec<_> = self.suffixes.iter().map(|(id, packs)| (*id, packs.clone())).collect();
        all.sort_unstable_by_key(|(_, packs)| packs.start);
        all
    }
}

/// Holds deferred suffixes, packs carried for others and a keeper's ticks, up to [`Options::shelf_bytes`] and
/// [`limits::SHELF_SUFFIXES`]. It has a lock of its own, so it never waits for a commit.
pub struct Shelf {
    log: Arc<Log>,
    /// Held through each change, and taken before `contents`, which is never held while waiting for the disk.
    appender: Mutex<Appender>,
    contents: Mutex<Contents>,
    temporaries: Arc<Temporaries>,
    options: Options,
    disk: Arc<dyn Disk>,
    wasteful: AtomicBool,
    /// What has been removed takes room that the log may need for the rest.
    crowding: AtomicBool,
}

fn append(appender: &mut Appender, id: Hash, packs: impl Iterator<Item = Result<Bytes>>) -> Result<(Hash, Range<u64>)> {
    let start = appender.position()?;
    for pack in packs {
        appender.append(Kind::Data, &pack?)?;
    }
    Ok((id, start..appender.append(Kind::Note, &Note::Put(id).to_cbor())?))
}

fn packs_of(suffix: &Verified) -> impl Iterator<Item = Result<Bytes>> {
    (0..suffix.facts().packs.len()).map(|pack| suffix.pack_bytes(pack))
}

impl Shelf {
    pub(crate) fn open(
        disk: Arc<dyn Disk>,
        temporaries: Arc<Temporaries>,
        layout: Layout,
        options: &Options,
    ) -> Result<Shelf> {
        let (log, _) = Log::open_past_losses(&disk, NAME, Some(layout), true)?;
        let mut scan = Scan::new(&log, End { position: log.start(), digest: 0 });
        let (mut notes, mut damaged) = (Vec::new(), false);
        let lost_start = log.lost_start()?.map(|range| log.set_aside(range)).transpose()?;
        loop {
            match scan.next_batch()? {
                Ok(batch) => {
                    let mut first_pack = None;
                    for record in batch.records {
                        let (position, start) = (record.position, *first_pack.get_or_insert(record.position));
                        if record.kind == Kind::Note {
                            first_pack = None;
                            notes.extend(
                                record
                                    .payload(&log)?
                                    .and_then(|note| Note::from_cbor(&note).ok())
                                    .zip(Some(start..position)),
                            );
                        }
                    }
                }
                Err(Ending::Tail) => break,
                Err(Ending::Damage(range)) => {
                    tracing::error!(?range, "suffixes on the shelf are damaged, and must come from a peer again");
                    log.set_aside(range.clone())?;
                    scan.skip(&range);
                    damaged = true;
                }
            }
        }
        log.keep_tail(scan.end)?;
        let (mut appender, mut contents) = (Appender::recover(log.clone(), &scan)?, Contents::default());
        if lost_start.is_some() {
            // If this fails, the next start finds the same loss.
            let _ = appender.give_up_lost_start();
        }
        for (note, packs) in notes {
            match note {
                Note::Put(id) => contents.insert(id, packs),
                Note::Remove(ids) => ids.into_iter().for_each(|id| contents.remove(id)),
            }
        }
        let shelf = Shelf {
            log,
            appender: Mutex::new(appender),
            contents: Mutex::new(contents),
            temporaries,
            options: options.clone(),
            disk,
            wasteful: damaged.into(),
            crowding: false.into(),
        };
        shelf.note_crowding(&shelf.appender.lock());
        Ok(shelf)
    }

    /// Durably shelves all of the suffixes, with one sync, or none. Those already there are skipped.
    pub fn put(&self, suffixes: &[&Verified]) -> Result<()> {
        let mut new = Vec::new();
        for &suffix in suffixes.iter().filter(|suffix| !self.contains(suffix.id())) {
            let mut staged = None;
            if suffix.size_bytes() > self.options.large_suffix_bytes {
                let mut file = Staged::new(self.temporaries.create()?, &self.log)?;
                packs_of(suffix).try_for_each(|pack| file.push(Kind::Data, &pack?))?;
                staged = Some(file.finish()?);
            }
            new.push((suffix, staged));
        }
        if new.is_empty() {
            return Ok(());
        }
        let mut appender = self.appender.lock();
        let new_bytes: u64 = new.iter().map(|(suffix, _)| suffix.size_bytes()).sum();
        Error::check_limit("bytes on the shelf", self.size_bytes() + new_bytes, self.options.shelf_bytes)?;
        let count = self.contents.lock().suffixes.len() + new.len();
        Error::check_limit("suffixes on the shelf", count as u64, limits::SHELF_SUFFIXES)?;
        if self.log.is_due_to_close(appender.committed().position.saturating_sub(self.log.last_start())) {
            // The last file can go on, and the next batch tries again.
            let _ = appender.close();
        }
        let placed = appender.batch(|appender| {
            let place = |(suffix, staged): (&Verified, Option<Staged>)| {
                let Some(staged) = staged else { return append(appender, suffix.id(), packs_of(suffix)) };
                let start = appender.adopt(staged)?;
                append(appender, suffix.id(), std::iter::empty()).map(|(id, packs)| (id, start..packs.end))
            };
            new.into_iter().map(place).collect()
        })?;
        self.contents.lock().extend(placed);
        Ok(())
    }

    /// Shelves what a recovery saves from the log, whatever the limits. It goes in small files, which can be freed one by one.
    /// After an error the first of them may be there.
    pub(crate) fn put_salvaged(&self, suffixes: &[(Hash, Spool)]) -> Result<()> {
        let mut appender = self.appender.lock();
        for (index, batch) in self.batches(suffixes, |(_, spool)| spool.len()).into_iter().enumerate() {
            let placed = appender.batch(|appender| {
                if index == 0 && appender.file_bytes()? >= self.options.step_bytes() {
                    appender.roll()?;
                }
                batch.iter().map(|(id, spool)| append(appender, *id, spool.packs())).collect()
            })?;
            self.contents.lock().extend(placed);
        }
        Ok(())
    }

    /// How much of a copy of this size may share a batch. Damage costs a whole batch, so that is little. But a copy that may not
    /// fit is one batch, since only that gives all of its room back if it fails.
    pub(crate) fn shared_batch_bytes(&self, copy_bytes: u64) -> u64 {
        if self.disk.free_bytes().is_some_and(|free| free < copy_bytes + copy_bytes / 16 + SPARE_BYTES) {
            return u64::MAX;
        }
        if self.options.is_tablet { TABLET_BATCH_BYTES_MAX } else { SHARED_BATCH_BYTES_MAX }
    }

    /// One or more.
    fn batches<'a, T>(&self, mut suffixes: &'a [T], size_bytes: impl Fn(&T) -> u64) -> Vec<&'a [T]> {
        let copy_bytes: u64 = suffixes.iter().map(|suffix| size_bytes(suffix) + OVERHEAD_BYTES).sum();
        let (bytes_max, mut batches) = (self.shared_batch_bytes(copy_bytes), Vec::new());
        while batches.is_empty() || !suffixes.is_empty() {
            let sizes = suffixes.iter().scan(0, |sum, suffix| {
                *sum += size_bytes(suffix);
                Some(*sum)
            });
            let count = sizes.take_while(|sum| *sum <= bytes_max).count().max(1);
            batches.extend(suffixes.split_off(..count.min(suffixes.len())));
        }
        batches
    }

    /// Durably puts these suffixes in place of one whose packs they share out, whatever the limits. Returns their ids.
    pub fn divide(&self, id: Hash, parts: Vec<Spool>) -> Result<Vec<Hash>> {
        let named = |spool: Spool| {
            let mut id = SuffixId::default();
            spool.heads(self.options.fleet).try_for_each(|head| head.map(|head| id.add(&head)))?;
            Ok((id.finish(), spool))
        };
        let parts = parts.into_iter().map(named).collect::<Result<Vec<_>>>()?;
        self.put_salvaged(&parts)?;
        self.remove(&[id])?;
        Ok(parts.into_iter().map(|(id, _)| id).collect())
    }

    /// A suffix's packs, with no spool and so no need for room. Nothing else may be changing the shelf.
    pub fn packs_of(&self, id: Hash) -> impl Iterator<Item = Result<Bytes>> {
        let range = self.contents.lock().suffixes.get(&id).cloned();
        self.packs(range.unwrap_or_default())
    }

    /// Durably shelves a suffix as another shelf has it. False if that has it no more.
    pub fn copy_from(&self, other: &Shelf, id: Hash) -> Result<bool> {
        other
            .read(id, || self.new_spool(), Spool::append_pack)?
            .map_or(Ok(false), |spool| self.put_salvaged(&[(id, spool)]).map(|()| true))
    }

    pub(crate) fn log(&self) -> &Log {
        &self.log
    }

    pub(crate) fn undo_refused(&self) -> Result<()> {
        self.appender.lock().undo_refused()
    }

    pub fn contains(&self, id: Hash) -> bool {
        self.contents.lock().suffixes.contains_key(&id)
    }

    /// In the order in which they were put.
    pub fn list(&self) -> Vec<Shelved> {
        let all = self.contents.lock().oldest_first();
        all.into_iter().map(|(id, packs)| Shelved { id, size_bytes: packs.end - packs.start }).collect()
    }

    pub fn size_bytes(&self) -> u64 {
        self.contents.lock().live_bytes
    }

    fn packs(&self, mut range: Range<u64>) -> impl Iterator<Item = Result<Bytes>> {
        std::iter::from_fn(move || {
            let record = (!range.is_empty()).then(|| self.log.record(range.start))?;
            let record: Result<(Header, _)> = record.and_then(|record| record.ok_or(Error::DamagedFile(NAME.into())));
            range.start = record.as_ref().map_or(range.end, |(header, _)| range.start + header.record_bytes());
            Some(record.map(|(_, payload)| payload.into()))
        })
    }

    /// A suffix's bytes, to be verified again. One that is found damaged gives an error once, and is then gone, so
    /// that a good copy can be put.
    pub fn load(&self, id: Hash) -> Result<Option<Spool>> {
        self.read(id, || self.new_spool(), Spool::append_pack)
    }

    /// As [`Shelf::load`], but it needs no room for a copy.
    pub fn check(&self, id: Hash) -> Result<()> {
        self.read(id, || (), |(), _| Ok(())).map(drop)
    }

    fn new_spool(&self) -> Spool {
        let spool = Spool::new(self.temporaries.clone(), self.options.large_suffix_bytes);
        spool.or_in_memory(crate::limits::OUTGOING_MEMORY_BYTES)
    }

    fn read<T>(&self, id: Hash, new: impl Fn() -> T, add: impl Fn(&mut T, &[u8]) -> Result<()>) -> Result<Option<T>> {
        loop {
            let Some(range) = self.contents.lock().suffixes.get(&id).cloned() else { return Ok(None) };
            let mut copy = new();
            let Err(error) = self.packs(range.clone()).try_for_each(|pack| add(&mut copy, &pack?)) else {
                return Ok(Some(copy));
            };
            // The lock was not held while reading, so a compaction may have moved it.
            let _no_change = self.appender.lock();
            if self.contents.lock().suffixes.get(&id) == Some(&range) {
                if matches!(error, Error::DamagedFile(_)) {
                    self.log.set_aside(range)?;
                    self.contents.lock().remove(id);
                }
                return Err(error);
            }
        }
    }

    /// As [`Shelf::load`], for a caller that wants all that is left. A suffix that is found damaged is on record as lost.
    pub fn load_if_sound(&self, id: Hash) -> Result<Option<Spool>> {
        match self.load(id) {
            Err(Error::DamagedFile(_)) if !self.contains(id) => Ok(None),
            loaded => loaded,
        }
    }

    /// Durably removes those of the suffixes that are there, with one sync.
    pub fn remove(&self, ids: &[Hash]) -> Result<()> {
        let mut appender = self.appender.lock();
        let ids: Vec<Hash> = ids.iter().copied().filter(|id| self.contains(*id)).collect();
        if !ids.is_empty() {
            let end = appender.batch(|appender| appender.append(Kind::Note, &Note::Remove(ids.clone()).to_cbor()))?;
            let mut contents = self.contents.lock();
            ids.into_iter().for_each(|id| contents.remove(id));
            // A compaction copies at most a third of what it frees, and the log that a start reads stays short.
            if end - self.log.start() > 4 * contents.live_bytes + self.options.checkpoint_bytes / 2 {
                self.wasteful.store(true, Ordering::Relaxed);
            }
            drop(contents);
            self.note_crowding(&appender);
        }
        Ok(())
    }

    /// Whether the disk lacks room for a second copy of what is shelved.
    fn is_tight(&self) -> bool {
        let live_bytes = self.size_bytes();
        self.disk.free_bytes().is_some_and(|free| free < live_bytes + live_bytes / 8 + 4 * self.options.step_bytes())
    }

    fn note_crowding(&self, appender: &Appender) {
        let contents = self.contents.lock();
        let used_bytes = contents.live_bytes + contents.suffixes.len() as u64 * OVERHEAD_BYTES;
        drop(contents);
        // A long shelf is not moved for every step that leaves it, while there is room to wait.
        let is_much = |dead_bytes| self.disk.free_bytes().is_some_and(|free| dead_bytes > free / 4);
        let dead_bytes = appender.log_bytes().saturating_sub(used_bytes + OVERHEAD_BYTES);
        let crowds = dead_bytes > self.options.step_bytes() && is_much(dead_bytes) && self.is_tight();
        self.crowding.store(crowds, Ordering::Relaxed);
    }

    pub(crate) fn crowds_disk(&self) -> bool {
        self.crowding.load(Ordering::Relaxed)
    }

    pub(crate) fn needs_compaction(&self) -> bool {
        self.wasteful.load(Ordering::Relaxed) || self.crowds_disk()
    }

    /// Copies what is still shelved to a new file, and drops the older ones. With little room it takes them one at a time.
    pub(crate) fn compact(&self) -> Result<()> {
        let mut appender = self.appender.lock();
        let (last, live) = (self.log.start() + appender.log_bytes(), self.contents.lock().oldest_first());
        let mut live = &live[..];
        self.note_crowding(&appender);
        while self.log.start() < last && self.needs_compaction() {
            let end = self.log.next_start(self.log.start()).filter(|_| self.is_tight());
            let moved = live.split_off(..live.partition_point(|(_, packs)| packs.start < end.unwrap_or(last)));
            let moved = moved.expect("it is a part of the list");
            let moved_bytes: u64 = moved.iter().map(|(_, packs)| packs.end - packs.start).sum();
            // To fill the disk in vain would fail other writes. The next removal asks again.
            if !self.wasteful.load(Ordering::Relaxed) && self.disk.free_bytes().is_some_and(|free| free <= moved_bytes)
            {
                break;
            }
            let end = match end {
                Some(end) if moved.is_empty() => end,
                Some(end) => self.copy_to_new_file(&mut appender, moved).map(|_| end)?,
                // The files that this call has made are kept.
                None => {
                    let start = self.copy_to_new_file(&mut appender, moved)?;
                    self.log.next_start(last - 1).unwrap_or(start)
                }
            };
            appender.drop_before(end)?;
            self.note_crowding(&appender);
        }
        [&self.wasteful, &self.crowding].into_iter().for_each(|flag| flag.store(false, Ordering::Relaxed));
        Ok(())
    }

    /// Returns where that file starts.
    fn copy_to_new_file(&self, appender: &mut Appender, suffixes: &[(Hash, Range<u64>)]) -> Result<u64> {
        let mut start = None;
        for batch in self.batches(suffixes, |(_, packs)| packs.end - packs.start) {
            start = Some(self.copy_batch(appender, batch, start)?);
        }
        Ok(start.expect("there is a batch"))
    }

    /// It begins a new file unless given the `start` of one. Returns that start.
    fn copy_batch(&self, appender: &mut Appender, suffixes: &[(Hash, Range<u64>)], start: Option<u64>) -> Result<u64> {
        let mut damaged = None;
        let copied = appender.batch(|appender| {
            let start = start.map_or_else(|| appender.roll(), Ok)?;
            let copy = |(id, packs): (Hash, Range<u64>)| {
                damaged = Some((id, packs.clone()));
                append(appender, id, self.packs(packs))
            };
            Ok((start, suffixes.iter().cloned().map(copy).collect::<Result<Vec<_>>>()?))
        });
        if let (Err(Error::DamagedFile(_)), Some((id, packs))) = (&copied, damaged) {
            self.log.set_aside(packs)?;
            self.contents.lock().remove(id);
        }
        let (start, placed) = copied?;
        self.contents.lock().extend(placed);
        Ok(start)
    }
}
