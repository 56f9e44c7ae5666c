//! Batches on their way from the commit lock to the disk, and the threads that wait for them.
//!
//! One waiting thread at a time *leads*: it makes a round of the log for all, and publishes what that has committed. A round
//! that fails ends the epoch, and undoes every batch that is not yet published.

use super::{Ahead, Appended, Committer, Epoch};
use crate::log::Appender;
use crate::state::State;
use crate::{Result, Snapshot, Store};
use parking_lot::{Mutex, MutexGuard, RecursiveRwLock};
use std::collections::VecDeque;
use std::thread::{self, Thread};
use std::time::Duration;

/// [`Store::is_durable_soon`] sleeps this often for up to this long.
const NAPS: (usize, Duration) = (4, Duration::from_millis(25));

/// Its locks are taken in this order, after the commit lock. Only the first is held with another.
pub(crate) struct Pipeline {
    /// Each [`Ahead`] shares it.
    undoing: RecursiveRwLock<()>,
    /// Held through each round. The holder of the commit lock takes it only while no batch is pending.
    pub appender: Mutex<Appender>,
    line: Mutex<Line>,
}

#[derive(Default)]
struct Line {
    /// The store after each batch that is not yet published, oldest first.
    pending: VecDeque<Snapshot>,
    has_leader: bool,
    sleepers: Vec<Sleeper>,
}

struct Sleeper {
    awaited: Appended,
    thread: Thread,
    can_lead: bool,
}

impl Line {
    fn add_sleeper(&mut self, awaited: &Appended, can_lead: bool) {
        self.sleepers.push(Sleeper { awaited: awaited.clone(), thread: thread::current(), can_lead });
    }

    /// Those who have their outcome, and if the leader leaves, the one who can lead for longest.
    fn take_woken(&mut self, leader_leaves: bool) -> Vec<Sleeper> {
        let mut woken = Vec::from_iter(self.sleepers.extract_if(.., |it| it.awaited.outcome().is_some()));
        let able = self.sleepers.iter().enumerate().filter(|(_, it)| leader_leaves && it.can_lead);
        let successor = able.max_by_key(|(_, it)| it.awaited.end).map(|(index, _)| index);
        woken.extend(successor.map(|index| self.sleepers.swap_remove(index)));
        woken
    }
}

impl Pipeline {
    pub fn new(appender: Appender) -> Pipeline {
        Pipeline { undoing: RecursiveRwLock::default(), appender: Mutex::new(appender), line: Mutex::default() }
    }
}

impl Store {
    pub fn ahead(&self) -> Ahead<'_> {
        let no_undoing = self.pipeline.undoing.read();
        Ahead { snapshot: self.last_appended(), _no_undoing: no_undoing }
    }

    /// As [`Disk::standstill`](crate::Disk::standstill).
    pub fn standstill(&self) -> Option<crate::Standstill> {
        self.disk.standstill()
    }

    pub(crate) fn last_appended(&self) -> Snapshot {
        let line = self.pipeline.line.lock();
        line.pending.back().cloned().unwrap_or_else(|| self.snapshot())
    }

    /// Only the holder of the commit lock may call this.
    pub(super) fn enqueue(&self, appended: Snapshot) {
        self.pipeline.line.lock().pending.push_back(appended);
    }

    /// Returns once this is durable and visible, or else has been undone. All who wait share their syncs, and one of them makes
    /// each. Never call it while holding a [`Writer`](crate::Writer).
    pub fn await_durable(&self, appended: &Appended) -> Result<()> {
        self.wait(appended, || self.disk.give_way()).inspect_err(|_| self.undo_failed(&mut self.committer.lock()))
    }

    /// Waits a little for others to make this durable. It never touches the disk.
    pub fn is_durable_soon(&self, appended: &Appended) -> bool {
        for _ in 0..NAPS.0 {
            let mut line = self.pipeline.line.lock();
            if appended.outcome().is_some() {
                break;
            }
            line.add_sleeper(appended, false);
            MutexGuard::unlocked(&mut line, || self.disk.park(NAPS.1));
            line.sleepers.retain(|sleeper| sleeper.thread.id() != thread::current().id());
        }
        appended.is_durable()
    }

    fn wait(&self, appended: &Appended, before_round: impl Fn()) -> Result<()> {
        loop {
            if let Some(outcome) = appended.outcome() {
                return outcome;
            }
            before_round();
            let mut line = self.pipeline.line.lock();
            match appended.outcome() {
                Some(outcome) => return outcome,
                None if line.has_leader => {
                    line.add_sleeper(appended, true);
                    drop(line);
                    thread::park();
                }
                None => self.lead(line, appended),
            }
        }
    }

    fn lead(&self, mut line: MutexGuard<'_, Line>, own: &Appended) {
        let last = line.pending.back().expect("what has no outcome is pending").state().commit;
        line.has_leader = true;
        let committed = MutexGuard::unlocked(&mut line, || self.pipeline.appender.lock().round(last));
        line.has_leader = false;
        let mut outdated = Vec::new();
        match committed {
            Ok(end) => {
                while let Some(snapshot) = line.pending.pop_front_if(|it| it.position().0 <= end.position) {
                    outdated.push(self.publish(snapshot));
                }
                own.epoch.reach(end.position);
            }
            Err(error) => own.epoch.fail(&error),
        }
        let woken = line.take_woken(own.outcome().is_some());
        drop(line);
        // The successor is last in the list, and the disk is idle until it runs.
        woken.iter().rev().for_each(|sleeper| sleeper.thread.unpark());
    }

    /// Leaves no batch pending. If they have been undone, it fails.
    pub(super) fn settle(&self, committer: &mut Committer) -> Result<()> {
        self.wait(&self.last_appended().appended(), || {}).inspect_err(|_| self.undo_failed(committer))
    }

    /// Takes the commit lock, and leaves no batch pending. Never call it while holding a [`Writer`](crate::Writer).
    pub(crate) fn between_commits(&self) -> std::sync::MutexGuard<'_, Committer> {
        let mut committer = self.committer.lock();
        // The batches' own writers hear of a failure.
        let _ = self.settle(&mut committer);
        committer
    }

    /// Takes the pending batches off the log, if a round has failed.
    pub(super) fn undo_failed(&self, committer: &mut Committer) {
        let is_undone = |first: &&Snapshot| first.appended().is_undone();
        let first = self.pipeline.line.lock().pending.front().filter(is_undone).map(|it| it.state().commit);
        let Some(first) = first else { return };
        let _no_reading_ahead = self.pipeline.undoing.write();
        let mut appender = self.pipeline.appender.lock();
        appender.erase_commit(first);
        appender.abort();
        drop(appender);
        let mut held = self.snapshot();
        held.forget_cached();
        committer.forget_dictionary_after(&held);
        held.epoch = Epoch::new(held.position().0);
        self.publish(held);
        self.pipeline.line.lock().pending.clear();
    }

    /// Changes what is derived from the log, and returns a durable snapshot with that change. The change rides with the last
    /// pending batch, so that no commit waits for it.
    pub(crate) fn edit(&self, change: &dyn Fn(&mut State)) -> Snapshot {
        let mut committer = self.committer.lock();
        let ride = |last: &mut Snapshot| {
            change(last.state_mut());
            last.clone()
        };
        let edited = self.pipeline.line.lock().pending.back_mut().map(ride);
        if let Some(edited) = edited {
            drop(committer);
            if self.wait(&edited.appended(), || {}).is_ok() {
                return edited;
            }
            committer = self.between_commits();
        }
        let edited = ride(&mut self.snapshot());
        self.publish(edited.clone());
        drop(committer);
        edited
    }
}
