//! The one way by which history becomes durable and visible.

use super::Replica;
use crate::plant::Revoking;
use crate::recall::Hearing;
use crate::{Admit, Code, Commit, Error, Result};
use foldhash::HashSet;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use twinlaw_history::{ChainFrontier, Hash, Pack, PhotoId, Role, SealNumber, Tip, WriterId};
use twinlaw_store::{Batch, LogPosition, Outcome, Snapshot, Source, Verified, Writer};

pub struct Admission {
    /// One for each suffix, in the order that they were given.
    pub outcomes: Vec<Admit>,
    /// The writers whose chains moved.
    pub moved: Vec<WriterId>,
    /// The store just after the commit.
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

/// What is kept in step with every commit.
pub(super) struct Ledger {
    chains: ChainFrontier,
    /// The highest seal number of each root.
    roots: BTreeMap<WriterId, u64>,
    /// The writers for whom those two are behind. A plant's chain moves many times between two looks at them.
    moved: HashSet<WriterId>,
    /// Those since the last [`Replica::take_commits`], if anyone wants them.
    commits: Option<Vec<Commit>>,
    snapshot: Snapshot,
    hearing: Arc<Hearing>,
    revoking: Arc<Revoking>,
}

impl Ledger {
    pub fn new(snapshot: Snapshot) -> Ledger {
        let moved = snapshot.all_tips().map(|(writer, _)| writer).collect();
        let (chains, roots, hearing, revoking) = Default::default();
        Ledger { chains, roots, moved, commits: None, snapshot, hearing, revoking }
    }

    fn caught_up(&mut self) -> &mut Ledger {
        for writer in &std::mem::take(&mut self.moved) {
            let tips = self.snapshot.tips(*writer);
            if self.snapshot.enrolment(*writer).is_some_and(|enrolment| enrolment.role() == Role::Root) {
                self.roots.extend(tips.last().map(|tip| (*writer, tip.number.0)));
            }
            self.chains.set(writer.0, tips);
        }
        self
    }
}

impl Replica {
    /// Admits each suffix whole or not at all, with one fsync for all of them. They may come in any order. After an
    /// error none is admitted.
    pub fn admit(&self, suffixes: &[Arc<Verified>]) -> Result<Admission> {
        let Batch { mut writer, outcomes, added } =
            self.store.batch(&Vec::from_iter(suffixes.iter().map(|it| &**it)))?;
        let (commits, moved) = self.commit(&mut writer, added.iter().map(|index| suffixes[*index].clone()), false)?;
        let snapshot = writer.snapshot().clone();
        drop(writer);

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
        Ok(Admission { outcomes, moved, snapshot })
    }

    /// Commits the writer's batch, which is `added`. The writer's guard is still held, so the ledger sees commits in
    /// the order of the log.
    fn commit(
        &self,
        writer: &mut Writer<'_>,
        added: impl IntoIterator<Item = Arc<Verified>>,
        is_fresh: bool,
    ) -> Result<(Vec<Commit>, Vec<WriterId>)> {
        let added = Vec::from_iter(added);
        if self.tablet.is_none() && added.iter().any(|suffix| suffix.has_voids_of_recalls()) {
            self.sweep_from(writer.snapshot());
        }
        let done = writer.commit()?;
        let commits: Vec<_> = (added.into_iter().zip(done.suffixes))
            .map(|(suffix, admitted)| Commit {
                suffix,
                range: admitted.range,
                new_entries: admitted.new_entries,
                is_fresh,
            })
            .collect();
        let mut ledger = self.ledger.lock();
        commits.iter().filter(|_| self.tablet.is_some()).for_each(|commit| ledger.hearing.on_commit(commit));
        commits.iter().for_each(|commit| ledger.revoking.on_commit(commit, &done.snapshot));
        ledger.snapshot = done.snapshot;
        ledger.moved.extend(&done.moved);
        if let Some(kept) = &mut ledger.commits {
            kept.extend(commits.iter().cloned());
        }
        Ok((commits, done.moved))
    }

    pub(crate) fn set_memo(&self, key: &[u8], value: &[u8]) -> Result<()> {
        self.set_memos([(key, value)])
    }

    pub(crate) fn set_memos(
        &self,
        memos: impl IntoIterator<Item = (impl AsRef<[u8]>, impl AsRef<[u8]>)>,
    ) -> Result<()> {
        let mut writer = self.store.writer();
        memos.into_iter().try_for_each(|(key, value)| writer.memo(key.as_ref(), value.as_ref()))?;
        self.commit(&mut writer, [], false).map(drop)
    }

    /// Stages packs that this node has just made.
    pub(crate) fn stage_own(&self, packs: &[Pack]) -> Result<Arc<Verified>> {
        Ok(Arc::new(self.store.verify_packs(packs, Source::Own)?))
    }

    /// Commits this node's own suffix, with any memos that the writer has.
    pub(crate) fn commit_own(&self, writer: &mut Writer<'_>, suffix: Arc<Verified>, tip: Tip) -> Result<Sealed> {
        let (range, entries) = match writer.add(&suffix)? {
            Outcome::Ready => {
                let commit = self.commit(writer, [suffix.clone()], true)?.0.pop().expect("one suffix was added");
                (commit.range, commit.new_entries)
            }
            // Another life of this node sealed the same items after the same seal.
            Outcome::Known => {
                self.commit(writer, [], false)?;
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
    pub(crate) fn best_own_tip(&self, snapshot: &Snapshot) -> Option<Tip> {
        snapshot.tips(self.identity.id()).pop()
    }

    pub(crate) fn hearing(&self) -> Arc<Hearing> {
        self.ledger.lock().hearing.clone()
    }

    pub(crate) fn revoking(&self) -> Arc<Revoking> {
        self.ledger.lock().revoking.clone()
    }

    pub(crate) fn root_seal(&self) -> Option<SealNumber> {
        Some(self.ledger.lock().caught_up().roots.values().sum()).filter(|sum| *sum > 0).map(SealNumber)
    }

    /// Calls `work` on the tips of all chains. They are never behind a commit that has returned. Commits wait for it.
    pub fn with_chains<T>(&self, work: impl FnOnce(&mut ChainFrontier) -> T) -> T {
        work(&mut self.ledger.lock().caught_up().chains)
    }

    /// The store as of the last commit that has returned, with the hash of its chains.
    pub(crate) fn named_snapshot(&self) -> (Snapshot, Hash) {
        let mut ledger = self.ledger.lock();
        // The store's own may have a newer index of the same log.
        let latest = Some(self.store.snapshot()).filter(|latest| latest.position() == ledger.snapshot.position());
        (latest.unwrap_or_else(|| ledger.snapshot.clone()), ledger.caught_up().chains.history_hash())
    }

    /// From now on, keeps each commit until [`Replica::take_commits`] takes it.
    pub fn keep_commits(&self) {
        self.ledger.lock().commits.get_or_insert_default();
    }

    /// The commits since the last call in the order of the log, and the store just after the last of them.
    pub fn take_commits(&self) -> (Vec<Commit>, Snapshot) {
        let (latest, mut ledger) = (self.store.snapshot(), self.ledger.lock());
        // The index may have been rebuilt since the last commit.
        if latest.position() == ledger.snapshot.position() {
            ledger.snapshot = latest;
        }
        (ledger.commits.as_mut().map(std::mem::take).unwrap_or_default(), ledger.snapshot.clone())
    }
}
