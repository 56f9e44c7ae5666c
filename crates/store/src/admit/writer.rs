//! The commit lock, and the batch that its holder builds.

use super::plan::Member;
use super::prepared::Written;
use super::sampler::Sampler;
use super::{Outcome, Prepared};
use crate::floor::AMENDMENT_MEMO;
use crate::index::Topic;
use crate::log::{Kind, Log, OpenBatch, Staged};
use crate::{Error, LogPosition, Options, Result, Snapshot, Store, Verified, limits};
use bytes::Bytes;
use foldhash::HashMap;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use twinlaw_history::WriterId;
use twinlaw_history::cbor::Codec;

/// A dictionary is logged again in each stretch, if that takes no more than 3% of it.
const CARRYING_FILE_BYTES_MIN: u64 = 1 << 20;
/// Records of this size get a round of their own on a disk with less than that much room to spare, so that no tick fails with them.
const LONE_BYTES_MIN: u64 = 64 << 10;
const AMPLE_ROOM_BYTES: u64 = 16 << 20;

/// It is often contended. The other kind of lock then yields the processor several times before it sleeps, and on full cores
/// each of those gives a whole time slice to whatever else can run, however low its priority.
pub(crate) struct CommitLock(Mutex<Committer>);

impl CommitLock {
    pub fn new(log: &Log, options: &Options) -> CommitLock {
        CommitLock(Mutex::new(Committer::new(log, options)))
    }

    pub fn lock(&self) -> MutexGuard<'_, Committer> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// What the commit lock guards.
pub(crate) struct Committer {
    /// Where the last suffix with a seal or run by each writer ends. Only such a suffix can hold part of another by
    /// that writer, so a plan stays exact until one comes.
    touched: HashMap<WriterId, u64>,
    sampler: Sampler,
    /// Where the log was last closed.
    stretch_start: u64,
    /// No record after this names a dictionary before it.
    closed_at: u64,
    /// The dictionary that was in use then, which the next commit logs again.
    carried: Option<Vec<u8>>,
}

impl Committer {
    pub fn new(log: &Log, options: &Options) -> Committer {
        let (extent, sampler) = (log.extent(), Sampler::new(options.first_dictionary_packs));
        let closed_at = extent.closed.last().unwrap_or(&extent.floor).position;
        Committer { touched: HashMap::default(), sampler, stretch_start: closed_at, closed_at, carried: None }
    }

    /// Ends a stretch of the log that no later one depends on. No batch may be open or pending.
    pub fn close(&mut self, store: &Store) -> Result<LogPosition> {
        let (held, options, mut appender) = (store.snapshot(), store.options(), store.pipeline.appender.lock());
        let packs = &held.shared.packs;
        let closed = appender.close_stretch();
        if packs.log.last_start() < held.position().0 {
            return closed.map(|end| LogPosition(end.position));
        }
        // It may have failed, and yet have listed the place.
        self.closed_at = held.position().0;
        match packs.retire_dictionary() {
            Some(bytes) if options.file_bytes >= CARRYING_FILE_BYTES_MIN => self.carried = Some(bytes),
            Some(_) => self.sampler = Sampler::new(options.first_dictionary_packs),
            None => {}
        }
        self.stretch_start = closed?.position;
        Ok(LogPosition(self.stretch_start))
    }

    /// For when all that follows `held` has been undone. The next commit logs such a dictionary again.
    pub(super) fn forget_dictionary_after(&mut self, held: &Snapshot) {
        if held.shared.packs.dictionary_position() >= Some(held.position().0) {
            self.carried = held.shared.packs.retire_dictionary();
        }
    }
}

/// One suffix of a commit.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Admitted {
    /// The positions of the packs that were new.
    pub range: Range<LogPosition>,
    pub new_entries: u64,
}

/// A batch that has been appended.
#[derive(Debug, Clone)]
pub struct Commit {
    /// One for each suffix that was `Ready`, in the order of adding.
    pub suffixes: Vec<Admitted>,
    /// The writers whose tips changed, in ascending order.
    pub moved: Vec<WriterId>,
    pub snapshot: Snapshot,
}

/// The commit lock, and a batch of suffixes and memos that become durable together.
///
/// If a method fails, or the writer is dropped before [`Writer::append`], the whole batch is undone. The writer can
/// then start another.
pub struct Writer<'a> {
    store: &'a Store,
    committer: MutexGuard<'a, Committer>,
    working: Snapshot,
    open: Option<OpenBatch>,
    /// The appender has done something for the open batch.
    has_used_disk: bool,
    /// The open batch is to share no round.
    is_alone: bool,
    in_memory: bool,
    suffixes: Vec<Admitted>,
    moved: Vec<WriterId>,
}

impl<'a> Writer<'a> {
    pub(crate) fn new(store: &'a Store, mut committer: MutexGuard<'a, Committer>) -> Writer<'a> {
        store.undo_failed(&mut committer);
        Writer {
            store,
            committer,
            working: store.last_appended(),
            open: None,
            has_used_disk: false,
            is_alone: false,
            in_memory: false,
            suffixes: Vec::new(),
            moved: Vec::new(),
        }
    }

    /// All that has been appended, durable or not, with the batch so far. If a batch is undone, so is anything learnt
    /// from it: a clone must not be used after that.
    pub fn snapshot(&self) -> &Snapshot {
        &self.working
    }

    /// Keeps the batch that is about to begin in memory, where it needs no room, until [`Store::save`] or another batch
    /// writes it. It is visible and not durable, so the caller must keep a durable copy for as long as [`Store::has_unsaved`].
    pub fn begin_in_memory(&mut self) -> Result<()> {
        assert!(self.open.is_none(), "no batch has begun");
        self.store.require_one_log()?;
        self.or_undo(Writer::settle)?;
        self.store.pipeline.appender.lock().begin_in_memory()?;
        (self.has_used_disk, self.in_memory) = (true, true);
        self.or_undo(|writer| writer.batch().map(drop))
    }

    fn log(&self) -> &Arc<Log> {
        &self.working.shared.packs.log
    }

    /// The open batch, or else a new one.
    fn batch(&mut self) -> Result<&mut OpenBatch> {
        if self.open.is_none() {
            self.store.require_one_log()?;
            let start = match self.working.appended().is_durable() {
                true => self.store.pipeline.appender.lock().begin().inspect_err(|_| self.has_used_disk = true)?,
                false => self.working.state().commit.after_mark(),
            };
            self.open = Some(OpenBatch::new(self.log().clone(), start));
        }
        Ok(self.open.as_mut().expect("it was just opened"))
    }

    /// Waits, with the lock held, until all earlier batches are durable.
    fn settle(&mut self) -> Result<()> {
        self.store.settle(&mut self.committer)
    }

    /// Checks a suffix against all that is held or in the batch, and adds it if it is `Ready`. For a large one, use
    /// [`Store::prepare`] first, so as not to hold the lock long.
    pub fn add(&mut self, suffix: &Verified) -> Result<Outcome> {
        let prepared = self.or_undo(|writer| Prepared::new(writer.store, &writer.working, suffix, writer.in_memory))?;
        self.add_prepared(prepared)
    }

    /// As [`Writer::add`], but does the work again only if later history could change its result.
    pub fn add_prepared(&mut self, prepared: Prepared) -> Result<Outcome> {
        Ok(self.add_members(prepared)?.0.remove(0))
    }

    /// Each member's outcome, and those that were added in the order of the log.
    pub(super) fn add_members(&mut self, prepared: Prepared) -> Result<(Vec<Outcome>, Vec<usize>)> {
        if prepared.plan.is_some() {
            self.close_if_due()?;
        }
        self.or_undo(|writer| match writer.is_current(&prepared)? {
            true => writer.add_current(prepared),
            false => {
                writer.add_current(Prepared::new(writer.store, &writer.working, &prepared.suffix, writer.in_memory)?)
            }
        })
    }

    /// If the disk refuses, the last file goes on, and the next batch tries again.
    fn close_if_due(&mut self) -> Result<()> {
        self.store.require_one_log()?;
        let stretch_bytes = self.working.position().0.saturating_sub(self.committer.stretch_start);
        if self.open.is_none() && self.log().is_due_to_close(stretch_bytes) {
            self.or_undo(Writer::settle)?;
            if let Err(error) = self.committer.close(self.store) {
                tracing::debug!(%error, "the log's last file cannot be closed");
            }
        }
        Ok(())
    }

    /// Whether [`Writer::add_prepared`] would be quick. If not, and the suffix is large, it is better to let go of
    /// the lock and prepare it again. Whoever joins suffixes must look again at the members that were deferred.
    pub(super) fn is_current(&self, prepared: &Prepared) -> Result<bool> {
        let moved_since = |author| self.committer.touched.get(author).is_some_and(|&end| end > prepared.as_of.0);
        Ok(match (&prepared.plan, &prepared.outcomes[..]) {
            _ if !Arc::ptr_eq(&prepared.epoch, &self.working.epoch) => false,
            _ if prepared.is_abridged && prepared.as_of.0 <= self.committer.closed_at => false,
            _ if prepared.floor != self.working.floor_position() => false,
            _ if prepared.as_of == self.working.position() => true,
            (Some(_), _) => !prepared.suffix.facts().authors.iter().any(moved_since),
            (None, [Outcome::Deferred(missing)]) => !self.working.holds(missing).known()?,
            (None, _) => true,
        })
    }

    fn add_current(&mut self, Prepared { plan, outcomes, .. }: Prepared) -> Result<(Vec<Outcome>, Vec<usize>)> {
        let Some((plan, written, mut records)) = plan else { return Ok((outcomes, Vec::new())) };
        if !self.store.manifest().is_marked_finalised()
            && (self.working.is_finalised() || plan.suffix.facts().shows_a_finalised_fleet())
        {
            self.store.manifest().mark_finalised()?;
        }
        let Range { start, end } = match written {
            Written::InMemory(framed) => {
                self.keep_apart_if_short_of_room(framed.size_bytes())?;
                self.batch()?.append_all(framed)
            }
            Written::InFile(staged) => self.adopt(staged)?,
        };
        records.iter_mut().for_each(|record| *record = start + record.start..start + record.end);
        let Committer { touched, sampler, .. } = &mut *self.committer;
        sampler.add(&plan, &self.working)?;
        touched.extend(plan.suffix.facts().authors.iter().map(|&author| (author, end)));
        let mut order = Vec::with_capacity(plan.members.len());
        for Member { index, places, new_entries } in &plan.members {
            let range = LogPosition(records[places.start].start)..LogPosition(records[places.end - 1].end);
            self.suffixes.push(Admitted { range, new_entries: *new_entries });
            order.push(*index);
        }
        self.moved.extend(plan.apply(&mut self.working, &records)?);
        Ok((outcomes, order))
    }

    fn keep_apart_if_short_of_room(&mut self, size_bytes: u64) -> Result<()> {
        let is_short = |free_bytes| free_bytes < size_bytes + AMPLE_ROOM_BYTES;
        self.is_alone |= size_bytes >= LONE_BYTES_MIN && self.store.disk_free_bytes().is_some_and(is_short);
        if self.is_alone { self.settle() } else { Ok(()) }
    }

    fn adopt(&mut self, staged: Staged) -> Result<Range<u64>> {
        self.settle()?;
        let (store, end) = (self.store, self.batch()?.end);
        self.has_used_disk = true;
        let mut appender = store.pipeline.appender.lock();
        appender.write_tail(end)?;
        let start = appender.adopt(staged)?;
        self.batch()?.end = appender.end();
        Ok(start..appender.end().position)
    }

    /// Adds a note to self, in place of any with this key. Memos are never exchanged.
    pub fn memo(&mut self, key: &[u8], value: &[u8]) -> Result<()> {
        self.close_if_due()?;
        self.or_undo(|writer| {
            Error::check_limit("bytes in a memo", (key.len() + value.len()) as u64, limits::MEMO_BYTES)?;
            let note = (Bytes::copy_from_slice(key), Bytes::copy_from_slice(value)).to_cbor();
            let record = writer.batch()?.append(Kind::Note, &note);
            writer.working.apply_record(Topic::Memo, key, record)
        })
    }

    /// Adds the state as it now is, for a replay that cannot work it out without the archive.
    pub(crate) fn amend(&mut self) -> Result<()> {
        self.close_if_due()?;
        self.working.needs_amendment = false;
        let position = self.or_undo(|writer| Ok(writer.batch()?.end.position))?;
        self.memo(AMENDMENT_MEMO, &self.working.amendment(position))
    }

    /// Adds a dictionary if one is due, and returns it with its position.
    fn append_dictionary(&mut self) -> Result<Option<(u64, Vec<u8>)>> {
        let Committer { sampler, carried, .. } = &mut *self.committer;
        let Some(bytes) = sampler.take().or_else(|| carried.clone()) else { return Ok(None) };
        let record = self.batch()?.append(Kind::Dictionary, &bytes.repeat(2));
        self.working.apply_record(Topic::Dictionary, &[], record.clone())?;
        Ok(Some((record.start, bytes)))
    }

    /// Makes the batch and all earlier ones durable, and only then visible. The lock stays held, so others wait.
    pub fn commit(&mut self) -> Result<Commit> {
        self.is_alone = true;
        self.append()
    }

    /// Ends the batch. The next writer builds on it, but readers see it only once it is durable, which takes a call of
    /// [`Store::await_durable`]. A caller that has added nothing must wait too, before it tells what it has seen.
    pub fn append(&mut self) -> Result<Commit> {
        if self.open.is_some() {
            if self.working.needs_amendment {
                self.amend()?;
            }
            if let Some((position, bytes)) = self.or_undo(Writer::append_dictionary)? {
                self.working.shared.packs.use_dictionary(position, bytes);
                self.committer.carried = None;
            }
            let end = self.open.take().expect("it is open").finish();
            self.working.state_mut().committed(end);
            self.store.enqueue(self.working.clone());
            (self.has_used_disk, self.in_memory) = (false, false);
        }
        if std::mem::take(&mut self.is_alone) || !self.log().shares_syncs() {
            self.or_undo(Writer::settle)?;
        }
        let (suffixes, mut moved) = (std::mem::take(&mut self.suffixes), std::mem::take(&mut self.moved));
        moved.sort_unstable();
        moved.dedup();
        Ok(Commit { suffixes, moved, snapshot: self.working.clone() })
    }

    fn or_undo<T>(&mut self, step: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        step(self).inspect_err(|_| self.undo())
    }

    fn undo(&mut self) {
        self.abandon();
        self.working = self.store.last_appended();
        (self.in_memory, self.is_alone) = (false, false);
        self.suffixes.clear();
        self.moved.clear();
    }

    fn abandon(&mut self) {
        if let Some(batch) = self.open.take() {
            batch.abandon();
            self.working.forget_cached();
        }
        if std::mem::take(&mut self.has_used_disk) {
            self.store.pipeline.appender.lock().abort();
        }
    }
}

impl Drop for Writer<'_> {
    fn drop(&mut self) {
        self.abandon();
    }
}
