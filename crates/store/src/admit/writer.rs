//! The commit lock, and the batch that its holder builds.

use super::plan::Member;
use super::prepared::Written;
use super::sampler::Sampler;
use super::{Outcome, Prepared};
use crate::floor::AMENDMENT_MEMO;
use crate::index::Topic;
use crate::log::{Appender, Kind};
use crate::packs::Packs;
use crate::{Error, LogPosition, Options, Result, Snapshot, Store, Verified, limits};
use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::MutexGuard;
use std::ops::Range;
use twinlaw_history::WriterId;
use twinlaw_history::cbor::Codec;

/// A dictionary is logged again in each stretch, if that takes no more than 3% of it.
const CARRYING_FILE_BYTES_MIN: u64 = 1 << 20;

/// What the commit lock guards.
pub(crate) struct Committer {
    pub appender: Appender,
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
    pub fn new(appender: Appender, options: &Options) -> Committer {
        let (extent, sampler) = (appender.log().extent(), Sampler::new(options.first_dictionary_packs));
        let closed_at = extent.closed.last().unwrap_or(&extent.floor).position;
        Committer { appender, touched: HashMap::default(), sampler, stretch_start: closed_at, closed_at, carried: None }
    }

    /// Ends a stretch of the log that no later one depends on. No batch may be open.
    pub fn close(&mut self, packs: &Packs, options: &Options) -> Result<LogPosition> {
        self.appender.close()?;
        // What follows may fail, and yet have listed the place.
        self.closed_at = self.appender.committed().position;
        match packs.retire_dictionary() {
            Some(bytes) if options.file_bytes >= CARRYING_FILE_BYTES_MIN => self.carried = Some(bytes),
            Some(_) => self.sampler = Sampler::new(options.first_dictionary_packs),
            None => {}
        }
        self.stretch_start = self.appender.close_stretch()?.position;
        Ok(LogPosition(self.stretch_start))
    }
}

/// One suffix of a commit.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Admitted {
    /// The positions of the packs that were new.
    pub range: Range<LogPosition>,
    pub new_entries: u64,
}

/// A batch that is durable and visible.
#[derive(Debug, Clone)]
pub struct Commit {
    /// One for each suffix that was `Ready`, in the order of adding.
    pub suffixes: Vec<Admitted>,
    /// The writers whose tips changed, in ascending order.
    pub moved: Vec<WriterId>,
    pub snapshot: Snapshot,
}

/// The commit lock, and a batch of suffixes and memos that one sync will make durable.
///
/// If a method fails, or the writer is dropped before [`Writer::commit`], the whole batch is undone. The writer can
/// then start another.
pub struct Writer<'a> {
    store: &'a Store,
    committer: MutexGuard<'a, Committer>,
    working: Snapshot,
    /// Something may have been written since the last commit.
    open: bool,
    in_memory: bool,
    suffixes: Vec<Admitted>,
    moved: Vec<WriterId>,
}

impl<'a> Writer<'a> {
    pub(crate) fn new(store: &'a Store, committer: MutexGuard<'a, Committer>) -> Writer<'a> {
        Writer {
            store,
            committer,
            working: store.snapshot(),
            open: false,
            in_memory: false,
            suffixes: Vec::new(),
            moved: Vec::new(),
        }
    }

    /// All that is committed, with the batch so far. If the batch is undone, so is anything learnt from it: a clone
    /// must not be used after that.
    pub fn snapshot(&self) -> &Snapshot {
        &self.working
    }

    /// Keeps the batch that is about to begin in memory, where it needs no room, until [`Store::save`] or another batch
    /// writes it. It is visible and not durable, so the caller must keep a durable copy for as long as [`Store::has_unsaved`].
    pub fn begin_in_memory(&mut self) -> Result<()> {
        assert!(!self.open, "no batch has begun");
        self.committer.appender.begin_in_memory()?;
        (self.open, self.in_memory) = (true, true);
        Ok(())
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
            self.close_if_due();
        }
        self.or_undo(|writer| match writer.is_current(&prepared)? {
            true => writer.append(prepared),
            false => writer.append(Prepared::new(writer.store, &writer.working, &prepared.suffix, writer.in_memory)?),
        })
    }

    /// If the disk refuses, the last file goes on, and the next batch tries again.
    fn close_if_due(&mut self) {
        if !self.open
            && self.committer.appender.is_due_to_close(self.committer.stretch_start)
            && let Err(error) = self.committer.close(&self.working.shared.packs, self.store.options())
        {
            tracing::debug!(%error, "the log's last file cannot be closed");
        }
    }

    /// Whether [`Writer::add_prepared`] would be quick. If not, and the suffix is large, it is better to let go of
    /// the lock and prepare it again. Whoever joins suffixes must look again at the members that were deferred.
    pub(super) fn is_current(&self, prepared: &Prepared) -> Result<bool> {
        let moved_since = |author| self.committer.touched.get(author).is_some_and(|&end| end > prepared.as_of.0);
        Ok(match (&prepared.plan, &prepared.outcomes[..]) {
            _ if prepared.is_abridged && prepared.as_of.0 <= self.committer.closed_at => false,
            _ if prepared.floor != self.working.floor_position() => false,
            _ if prepared.as_of == self.working.position() => true,
            (Some(_), _) => !prepared.suffix.facts().authors.iter().any(moved_since),
            (None, [Outcome::Deferred(missing)]) => !self.working.holds(missing).known()?,
            (None, _) => true,
        })
    }

    fn append(&mut self, Prepared { plan, outcomes, .. }: Prepared) -> Result<(Vec<Outcome>, Vec<usize>)> {
        let Some((plan, written, mut records)) = plan else { return Ok((outcomes, Vec::new())) };
        self.open = true;
        let Committer { appender, touched, sampler, .. } = &mut *self.committer;
        let start = match written {
            Written::InMemory(framed) => appender.append_all(framed)?,
            Written::InFile(staged) => appender.adopt(staged)?,
        };
        records.iter_mut().for_each(|record| *record = start + record.start..start + record.end);
        let end = appender.position()?;
        sampler.add(&plan)?;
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

    /// Adds a note to self, in place of any with this key. Memos are never exchanged.
    pub fn memo(&mut self, key: &[u8], value: &[u8]) -> Result<()> {
        self.close_if_due();
        self.or_undo(|writer| {
            Error::check_limit("bytes in a memo", (key.len() + value.len()) as u64, limits::MEMO_BYTES)?;
            writer.open = true;
            let appender = &mut writer.committer.appender;
            let start =
                appender.append(Kind::Note, &(Bytes::copy_from_slice(key), Bytes::copy_from_slice(value)).to_cbor())?;
            writer.working.apply_record(Topic::Memo, key, start..appender.position()?)
        })
    }

    /// Adds the state as it now is, for a replay that cannot work it out without the archive.
    pub(crate) fn amend(&mut self) -> Result<()> {
        self.close_if_due();
        (self.open, self.working.needs_amendment) = (true, false);
        let position = self.or_undo(|writer| writer.committer.appender.position())?;
        self.memo(AMENDMENT_MEMO, &self.working.amendment(position))
    }

    /// Adds a dictionary if one is due, and returns it with its position.
    fn append_dictionary(&mut self) -> Result<Option<(u64, Vec<u8>)>> {
        let Committer { appender, sampler, carried, .. } = &mut *self.committer;
        let Some(bytes) = sampler.take().or_else(|| carried.clone()) else { return Ok(None) };
        let start = appender.append(Kind::Dictionary, &bytes.repeat(2))?;
        self.working.apply_record(Topic::Dictionary, &[], start..appender.position()?)?;
        Ok(Some((start, bytes)))
    }

    /// Makes the batch durable, and only then visible. An empty batch costs nothing. The lock stays held.
    pub fn commit(&mut self) -> Result<Commit> {
        if self.open {
            if self.working.needs_amendment {
                self.amend()?;
            }
            let dictionary = self.or_undo(Writer::append_dictionary)?;
            let end = self.or_undo(|writer| writer.committer.appender.commit())?;
            if let Some((position, bytes)) = dictionary {
                self.working.shared.packs.use_dictionary(position, bytes);
                self.committer.carried = None;
            }
            self.working.state_mut().committed(end);
            self.store.publish(self.working.clone());
            (self.open, self.in_memory) = (false, false);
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
        if std::mem::take(&mut self.open) {
            self.in_memory = false;
            self.committer.appender.abort();
            self.working = self.store.snapshot();
            self.working.forget_cached();
            self.suffixes.clear();
            self.moved.clear();
        }
    }
}

impl Drop for Writer<'_> {
    fn drop(&mut self) {
        self.undo();
    }
}
