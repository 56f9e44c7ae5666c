//! The commit lock, and the batch that its holder builds.

use super::sampler::Sampler;
use super::{Outcome, Plan};
use crate::index::Topic;
use crate::log::{Appender, Header, Kind, Staged};
use crate::{Error, LogPosition, Options, Result, Snapshot, Store, Verified, limits};
use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::MutexGuard;
use std::ops::Range;
use twinlaw_history::WriterId;
use twinlaw_history::cbor::Codec;

/// What the commit lock guards.
pub(crate) struct Committer {
    appender: Appender,
    /// Where the last suffix with a seal or run by each writer ends. Only such a suffix can hold part of another by
    /// that writer, so a plan stays exact until one comes.
    touched: HashMap<WriterId, u64>,
    sampler: Sampler,
}

impl Committer {
    pub fn new(appender: Appender, options: &Options) -> Committer {
        Committer { appender, touched: HashMap::default(), sampler: Sampler::new(options.first_dictionary_packs) }
    }
}

/// A suffix whose causes were checked, and whose bytes if many were written, outside the commit lock.
pub struct Prepared {
    suffix: Verified,
    as_of: LogPosition,
    plan: Result<(Plan, Option<(Staged, Records)>), Outcome>,
}

/// The bytes that each of a plan's packs takes, counted from the first.
type Records = Vec<Range<u64>>;

fn write_packs(held: &Snapshot, plan: &Plan, mut write: impl FnMut(Kind, &[u8]) -> Result<()>) -> Result<Records> {
    let (mut records, mut start) = (Vec::with_capacity(plan.packs.len()), 0);
    for &pack in &plan.packs {
        let (kind, payload) = held.shared.packs.record_for(plan.suffix.pack_bytes(pack)?);
        write(kind, &payload)?;
        let end = start + Header { kind, payload_bytes: payload.len() }.record_bytes();
        records.push(std::mem::replace(&mut start, end)..end);
    }
    Ok(records)
}

impl Prepared {
    pub(crate) fn new(store: &Store, held: &Snapshot, suffix: &Verified) -> Result<Prepared> {
        held.mend(suffix)?;
        let plan = match Plan::checked(held, suffix, held.holding())? {
            Ok(plan) if plan.size_bytes > store.options().large_suffix_bytes => {
                let mut staged = Staged::new(store.temporary()?);
                let records = write_packs(held, &plan, |kind, payload| staged.push(kind, payload))?;
                Ok((plan, Some((staged.finish()?, records))))
            }
            plan => plan.map(|plan| (plan, None)),
        };
        Ok(Prepared { suffix: suffix.clone(), as_of: held.position(), plan })
    }

    /// As of the snapshot that it was prepared against.
    pub fn outcome(&self) -> Outcome {
        self.plan.as_ref().map_or_else(Outcome::clone, |_| Outcome::Ready)
    }

    pub fn suffix(&self) -> &Verified {
        &self.suffix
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
    suffixes: Vec<Admitted>,
    moved: Vec<WriterId>,
}

impl<'a> Writer<'a> {
    pub(crate) fn new(store: &'a Store, committer: MutexGuard<'a, Committer>) -> Writer<'a> {
        Writer { store, committer, working: store.snapshot(), open: false, suffixes: Vec::new(), moved: Vec::new() }
    }

    /// All that is committed, with the batch so far. If the batch is undone, so is anything learnt from it: a clone
    /// must not be used after that.
    pub fn snapshot(&self) -> &Snapshot {
        &self.working
    }

    /// Checks a suffix against all that is held or in the batch, and adds it if it is `Ready`. For a large one, use
    /// [`Store::prepare`] first, so as not to hold the lock long.
    pub fn add(&mut self, suffix: &Verified) -> Result<Outcome> {
        self.or_undo(|writer| writer.append(Prepared::new(writer.store, &writer.working, suffix)?))
    }

    /// As [`Writer::add`], but does the work again only if later history could change its result.
    pub fn add_prepared(&mut self, prepared: Prepared) -> Result<Outcome> {
        match self.or_undo(|writer| writer.is_current(&prepared))? {
            true => self.or_undo(|writer| writer.append(prepared)),
            false => self.add(&prepared.suffix),
        }
    }

    /// Whether [`Writer::add_prepared`] would be quick. If not, and the suffix is large, it is better to let go of
    /// the lock and prepare it again.
    pub fn is_current(&self, prepared: &Prepared) -> Result<bool> {
        let moved_since = |author| self.committer.touched.get(author).is_some_and(|&end| end > prepared.as_of.0);
        Ok(match &prepared.plan {
            Ok(_) => !prepared.suffix.facts().authors.iter().any(moved_since),
            Err(Outcome::Deferred(missing)) => !self.working.holds(missing)?,
            Err(_) => true,
        })
    }

    fn append(&mut self, prepared: Prepared) -> Result<Outcome> {
        let (plan, staged) = match prepared.plan {
            Ok(ready) => ready,
            Err(outcome) => return Ok(outcome),
        };
        self.open = true;
        let Committer { appender, touched, sampler } = &mut *self.committer;
        let start = appender.position()?;
        let mut records = match staged {
            Some((staged, records)) => appender.adopt(staged).map(|()| records)?,
            None => write_packs(&self.working, &plan, |kind, payload| appender.append(kind, payload).map(drop))?,
        };
        records.iter_mut().for_each(|record| *record = start + record.start..start + record.end);
        let end = appender.position()?;
        sampler.add(&plan)?;
        touched.extend(plan.suffix.facts().authors.iter().map(|&author| (author, end)));
        self.suffixes.push(Admitted { range: LogPosition(start)..LogPosition(end), new_entries: plan.new_entries });
        self.moved.extend(plan.apply(&mut self.working, &records)?);
        Ok(Outcome::Ready)
    }

    /// Adds a note to self, in place of any with this key. Memos are never exchanged.
    pub fn memo(&mut self, key: &[u8], value: &[u8]) -> Result<()> {
        self.or_undo(|writer| {
            Error::check_limit("bytes in a memo", (key.len() + value.len()) as u64, limits::MEMO_BYTES)?;
            writer.open = true;
            let appender = &mut writer.committer.appender;
            let start =
                appender.append(Kind::Note, &(Bytes::copy_from_slice(key), Bytes::copy_from_slice(value)).to_cbor())?;
            writer.working.apply_record(Topic::Memo, key, start..appender.position()?);
            Ok(())
        })
    }

    /// Adds a dictionary if one is due, and returns it with its position.
    fn append_dictionary(&mut self) -> Result<Option<(u64, Vec<u8>)>> {
        let Committer { appender, sampler, .. } = &mut *self.committer;
        let Some(bytes) = sampler.take() else { return Ok(None) };
        let start = appender.append(Kind::Dictionary, &bytes.repeat(2))?;
        self.working.apply_record(Topic::Dictionary, &[], start..appender.position()?);
        Ok(Some((start, bytes)))
    }

    /// Makes the batch durable, and only then visible. An empty batch costs nothing. The lock stays held.
    pub fn commit(&mut self) -> Result<Commit> {
        if self.open {
            let dictionary = self.or_undo(Writer::append_dictionary)?;
            let end = self.or_undo(|writer| writer.committer.appender.commit())?;
            if let Some((position, bytes)) = dictionary {
                self.working.shared.packs.use_dictionary(position, bytes);
            }
            self.working.state_mut().committed(end);
            self.store.publish(self.working.clone());
            self.open = false;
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
