//! What is kept in step with the durable log.

use super::Replica;
use crate::overlay::Overlay;
use foldhash::HashSet;
use parking_lot::MutexGuard;
use std::collections::{BTreeMap, VecDeque};
use twinlaw_exchange::Commit;
use twinlaw_history::{ChainFrontier, Hash, Role, SealNumber, Tip, WriterId};
use twinlaw_store::Snapshot;

/// A batch that has been appended.
pub(super) struct Entry {
    pub commits: Vec<Commit>,
    pub moved: Vec<WriterId>,
    /// The seal that this node has just made, if it has.
    pub own_tip: Option<Tip>,
    pub snapshot: Snapshot,
}

pub(super) struct Ledger {
    /// The batches that were not durable at the last look, oldest first. The other fields know nothing of them.
    pending: VecDeque<Entry>,
    own_tip: Option<Tip>,
    chains: ChainFrontier,
    /// The highest seal number of each root.
    roots: BTreeMap<WriterId, u64>,
    /// The writers for whom `chains` is behind. A plant's chain moves many times between two looks at it.
    moved: HashSet<WriterId>,
    /// Those since the last [`Replica::take_commits`], if anyone wants them.
    commits: Option<Vec<Commit>>,
    snapshot: Snapshot,
}

impl Ledger {
    pub fn new(snapshot: Snapshot) -> Ledger {
        let moved = snapshot.all_tips().map(|(writer, _)| writer).collect();
        let roots = snapshot.enrolments().filter(|enrolment| enrolment.role() == Role::Root);
        let roots = roots.filter_map(|root| Some((root.id(), snapshot.tips(root.id()).last()?.number.0))).collect();
        let (pending, chains) = Default::default();
        Ledger { pending, own_tip: None, chains, roots, moved, commits: None, snapshot }
    }

    fn settle(&mut self, overlay: &dyn Overlay) {
        let is_decided = |entry: &mut Entry| {
            let appended = entry.snapshot.appended();
            appended.is_durable() || appended.is_undone()
        };
        while let Some(entry) = self.pending.pop_front_if(is_decided) {
            if entry.snapshot.appended().is_durable() {
                entry.commits.iter().for_each(|commit| overlay.on_durable(commit, &entry.snapshot));
                self.take_in(entry);
            }
        }
    }

    fn take_in(&mut self, Entry { commits, moved, own_tip, snapshot }: Entry) {
        assert!(snapshot.appended().is_durable(), "the exchange is told only of what is durable");
        (self.snapshot, self.own_tip) = (snapshot, own_tip.or(self.own_tip));
        let is_root = |id: &&WriterId| self.snapshot.enrolment(**id).is_some_and(|it| it.role() == Role::Root);
        for root in moved.iter().filter(is_root) {
            self.roots.extend(self.snapshot.tips(*root).last().map(|tip| (*root, tip.number.0)));
        }
        self.moved.extend(moved);
        if let Some(kept) = &mut self.commits {
            kept.extend(commits);
        }
    }

    fn caught_up(&mut self) -> &mut Ledger {
        for writer in &std::mem::take(&mut self.moved) {
            self.chains.set(writer.0, self.snapshot.tips(*writer));
        }
        self
    }
}

impl Replica {
    /// It has taken in each batch that is durable.
    fn ledger(&self) -> MutexGuard<'_, Ledger> {
        let mut ledger = self.ledger.lock();
        ledger.settle(&*self.overlay);
        ledger
    }

    /// The store's writer is held, so batches come in the order of the log.
    pub(super) fn enter(&self, entry: Entry) {
        let mut ledger = self.ledger.lock();
        ledger.pending.push_back(entry);
        ledger.settle(&*self.overlay);
    }

    /// The last seal that was made in this life, durable or not, and has not been undone.
    pub fn last_own_tip(&self) -> Option<Tip> {
        let ledger = self.ledger();
        ledger.pending.iter().rev().find_map(|entry| entry.own_tip).or(ledger.own_tip)
    }

    pub fn is_syncing(&self, spool: &twinlaw_store::Spool) -> bool {
        let ledger = self.ledger.lock();
        ledger.pending.iter().flat_map(|entry| &entry.commits).any(|it| std::ptr::eq(&**it.suffix.spool(), spool))
    }

    /// Returns once the overlay has been [told](Overlay::on_durable) of each commit that is durable now.
    pub fn tell_overlay_of_commits(&self) {
        drop(self.ledger());
    }

    pub fn root_seal(&self) -> Option<SealNumber> {
        Some(self.ledger().roots.values().sum()).filter(|sum| *sum > 0).map(SealNumber)
    }

    /// Calls `work` on the tips of all chains. They are never behind a commit that has returned. Commits wait for it.
    pub fn with_chains<T>(&self, work: impl FnOnce(&mut ChainFrontier) -> T) -> T {
        work(&mut self.ledger().caught_up().chains)
    }

    /// The store as of the last commit that has returned, with the hash of its chains.
    pub(crate) fn named_snapshot(&self) -> (Snapshot, Hash) {
        let mut ledger = self.ledger();
        // The store's own may have a newer index of the same log.
        let latest = Some(self.store.snapshot()).filter(|latest| latest.position() == ledger.snapshot.position());
        (latest.unwrap_or_else(|| ledger.snapshot.clone()), ledger.caught_up().chains.history_hash())
    }

    /// From now on, keeps each commit until [`Replica::take_commits`] takes it.
    pub fn keep_commits(&self) {
        self.ledger().commits.get_or_insert_default();
    }

    /// The commits since the last call in the order of the log, and the store just after the last of them.
    pub fn take_commits(&self) -> (Vec<Commit>, Snapshot) {
        let (latest, mut ledger) = (self.store.snapshot(), self.ledger());
        // The index may have been rebuilt since the last commit.
        if latest.position() == ledger.snapshot.position() {
            ledger.snapshot = latest;
        }
        (ledger.commits.as_mut().map(std::mem::take).unwrap_or_default(), ledger.snapshot.clone())
    }
}
