//! The one way by which history becomes durable and visible.

use super::Replica;
use super::ledger::Entry;
use crate::{Code, Error, Result};
use std::ops::Range;
use std::sync::Arc;
use twinlaw_exchange::{Admit, Commit};
use twinlaw_history::{Pack, PhotoId, Tip, WriterId};
use twinlaw_store::{Appended, Batch, LogPosition, Outcome, Snapshot, Source, Verified, Writer};

pub struct Admission {
    /// One for each suffix, in the order that they were given.
    pub outcomes: Vec<Admit>,
    /// The writers whose chains moved.
    pub moved: Vec<WriterId>,
    /// The store, with the commit.
    pub snapshot: Snapshot,
}

/// A suffix that this node wrote and committed: a tick, or a tablet's shift.
#[derive(Clone)]
pub struct Sealed {
    /// Its own packs, and then unsealed ones with a tablet's photos.
    pub suffix: Arc<Verified>,
    pub tip: Tip,
    pub range: Range<LogPosition>,
    pub entries: u64,
    pub photos: Vec<PhotoId>,
}

impl Replica {
    /// Admits each suffix whole or not at all, in one batch. They may come in any order. After an
    /// error none is admitted.
    pub fn admit(&self, suffixes: &[Arc<Verified>]) -> Result<Admission> {
        self.keep_attached_photos(suffixes)?;
        let _room = self.promise_room(suffixes)?;
        let Batch { mut writer, outcomes, added } =
            self.store.batch(&Vec::from_iter(suffixes.iter().map(|it| &**it)))?;
        let (commits, moved) = self.append(&mut writer, added.iter().map(|index| suffixes[*index].clone()), None)?;
        let appended = writer.snapshot().appended();
        drop(writer);
        // A cause that is missing stays so if a pending batch is undone. Any other outcome may rest on such a batch.
        if !outcomes.iter().all(|outcome| matches!(outcome, Outcome::Deferred(_))) {
            self.await_durable(&appended)?;
        }

        let mut outcomes: Vec<_> = (outcomes.into_iter())
            .map(|outcome| match outcome {
                Outcome::Ready | Outcome::Known => Admit::Known,
                Outcome::Deferred(missing) => Admit::Deferred(missing),
                Outcome::Refused(refusal) => Admit::Refused(refusal),
            })
            .collect();
        for (index, Commit { range, new_entries, .. }) in added.into_iter().zip(commits) {
            outcomes[index] = Admit::Admitted { range, new_entries };
        }
        Ok(Admission { outcomes, moved, snapshot: self.store.snapshot() })
    }

    /// Returns once this is durable and visible. After an error it has been undone.
    pub fn await_durable(&self, appended: &Appended) -> Result<()> {
        self.store.await_durable(appended)?;
        assert!(appended.is_durable(), "nothing is acknowledged before it is durable");
        Ok(())
    }

    /// Ends the writer's batch, which is `added`. It is durable at once unless it is a plant's ordinary history.
    fn append(
        &self,
        writer: &mut Writer<'_>,
        added: impl IntoIterator<Item = Arc<Verified>>,
        own_tip: Option<Tip>,
    ) -> Result<(Vec<Commit>, Vec<WriterId>)> {
        let added = Vec::from_iter(added);
        let must_sync = self.overlay.prepare_commit(self, &added, writer.snapshot());
        let done = if must_sync { writer.commit() } else { writer.append() }?;
        let commits: Vec<_> = (added.into_iter().zip(done.suffixes))
            .map(|(suffix, admitted)| Commit {
                suffix,
                range: admitted.range,
                new_entries: admitted.new_entries,
                is_fresh: own_tip.is_some(),
            })
            .collect();
        assert!(commits.is_sorted_by_key(|commit| commit.range.start), "commits are in the order of the log");
        self.enter(Entry { commits: commits.clone(), moved: done.moved.clone(), own_tip, snapshot: done.snapshot });
        Ok((commits, done.moved))
    }

    pub fn set_memo(&self, key: &[u8], value: &[u8]) -> Result<()> {
        self.set_memos([(key, value)])
    }

    pub fn set_memos(&self, memos: impl IntoIterator<Item = (impl AsRef<[u8]>, impl AsRef<[u8]>)>) -> Result<()> {
        let mut writer = self.store.writer();
        memos.into_iter().try_for_each(|(key, value)| writer.memo(key.as_ref(), value.as_ref()))?;
        self.commit_memos(writer)
    }

    fn commit_memos(&self, mut writer: Writer<'_>) -> Result<()> {
        writer.commit()?;
        self.append(&mut writer, [], None).map(drop)
    }

    /// Stages packs that this node has just made.
    pub fn stage_own(&self, packs: &[Pack]) -> Result<Arc<Verified>> {
        let suffix = self.store.verify_packs(packs, Source::Own)?;
        suffix.require_decree(&self.store.snapshot())?;
        Ok(Arc::new(suffix))
    }

    /// Appends this node's own suffix, with any memos that the writer has. A plant must then [wait](Replica::await_durable).
    pub fn commit_own(&self, writer: &mut Writer<'_>, suffix: Arc<Verified>, tip: Tip) -> Result<Sealed> {
        assert!(suffix.seals().iter().all(|seal| seal.writer == self.identity.id()), "a node seals only its own chain");
        let (range, entries) = match writer.add(&suffix)? {
            Outcome::Ready => {
                let commit = self.append(writer, [suffix.clone()], Some(tip))?.0.pop().expect("one suffix was added");
                (commit.range, commit.new_entries)
            }
            // Another life of this node sealed the same items after the same seal.
            Outcome::Known => {
                self.append(writer, [], Some(tip))?;
                let end = writer.snapshot().position();
                (end..end, 0)
            }
            Outcome::Deferred(missing) => {
                return Err(Error::new(Code::Deferred, format!("this node's own pack lacks a cause: {missing}")));
            }
            Outcome::Refused(refusal) => return Err(refusal.into()),
        };
        Ok(Sealed { suffix, tip, range, entries, photos: Vec::new() })
    }

    /// The tip that this node's first seal of a life extends: its highest, where its chain has forked.
    pub fn best_own_tip(&self, snapshot: &Snapshot) -> Option<Tip> {
        snapshot.tips(self.identity.id()).pop()
    }
}
