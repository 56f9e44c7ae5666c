//! What the state machines of a plant and of a tablet share: their outputs, and the chores that keep a store in shape.

use crate::{Replica, Result};
use std::collections::VecDeque;
use std::sync::Arc;
use twinlaw_exchange::{self as exchange, Class, Command, Exchange, Job, Notice, Now, Tuning};
use twinlaw_history::Role;
use twinlaw_store::Verified;

/// In a flood of shifts, a long merge of the index rests this long after each step. It would otherwise get as much time as verifying does.
const FLOODED_MERGE_REST_MS: u64 = 15_000;
/// What has not been used for between one and two of these times is let go.
const REST_MS: u64 = 1_000;

/// Answers one call, once.
pub type Reply<T> = Box<dyn FnOnce(Result<T>) + Send>;

/// What the state machine `M` asks of its driver.
pub enum Output<M> {
    Network(Command),
    Job(Job<M>),
    Committed(Readable),
}

/// What has just become readable.
pub enum Readable {
    Suffixes(Vec<Arc<Verified>>),
    /// It may be in any part.
    Anything,
}

/// When a node next tends its store, and next rests.
pub struct Chores {
    /// For the store's short steps of upkeep and for its long merges. None while one is running.
    upkeep_due_ms: [Option<u64>; 2],
    upkeep_retry_ms: u64,
    rested_ms: u64,
}

impl Chores {
    pub fn new(tuning: &Tuning) -> Chores {
        Chores { upkeep_due_ms: [Some(0); 2], upkeep_retry_ms: tuning.upkeep_retry_ms, rested_ms: 0 }
    }

    /// An idle tablet sleeps for seconds, and a rest or an upkeep that has failed may need another soon.
    pub fn wake_ms(&self, now: Now) -> Option<u64> {
        let due = self.upkeep_due_ms.into_iter().flatten().chain([self.rested_ms + REST_MS]);
        due.filter(|due_ms| *due_ms > now.steady_ms).min()
    }
}

/// A role's whole behaviour as one state machine, with no threads, sockets or clock.
pub trait Machine: Sized + 'static {
    fn replica(&self) -> &Arc<Replica>;

    fn now(&self) -> Now;

    fn exchange(&mut self) -> &mut Exchange;

    /// What the driver has yet to take.
    fn outputs(&mut self) -> &mut VecDeque<Output<Self>>;

    fn chores(&mut self) -> &mut Chores;

    fn on_notice(&mut self, notice: Notice);

    /// Passes on what the exchange asks of the driver, and acts on its notices.
    fn take_from_exchange(&mut self) {
        let mut committed = Vec::new();
        while let Some(output) = self.exchange().poll() {
            match output {
                exchange::Output::Network(command) => self.outputs().push_back(Output::Network(command)),
                exchange::Output::Job(Job { class, run }) => {
                    let job = Job::new(class, run, |machine: &mut Self, done| done(machine.exchange()));
                    self.outputs().push_back(Output::Job(job));
                }
                exchange::Output::Notice(notice) => {
                    if let Notice::Committed(commit) = &notice {
                        committed.push(commit.suffix.clone());
                    }
                    self.on_notice(notice);
                }
            }
        }
        if !committed.is_empty() {
            self.outputs().push_back(Output::Committed(Readable::Suffixes(committed)));
        }
    }

    fn advance_chores(&mut self) {
        advance_upkeep(self);
        advance_rest(self);
    }
}

/// Commits wait for upkeep once it is far behind. So a long merge has a job of its own, and holds up no other step.
fn advance_upkeep<M: Machine>(machine: &mut M) {
    let (is_long, now_ms) = (machine.replica().store().is_merging_long(), machine.now().steady_ms);
    let is_due = machine.chores().upkeep_due_ms[usize::from(is_long)].is_some_and(|due_ms| due_ms <= now_ms);
    if !is_due || !machine.replica().store().needs_maintenance() {
        return;
    }
    machine.chores().upkeep_due_ms[usize::from(is_long)] = None;
    let replica = machine.replica().clone();
    let tend = move || {
        let store = replica.store();
        if is_long { store.merge_at_leisure() } else { store.maintain() }?;
        // The thread that makes these at a start may get no time on a busy plant.
        if replica.role() == Role::Plant { store.snapshot().filter_order_keys() } else { Ok(()) }
    };
    let job = Job::new(if is_long { Class::Upkeep } else { Class::Commit }, tend, move |machine: &mut M, result| {
        let rest_ms = match result {
            Ok(()) if is_long && machine.exchange().is_pressed() => FLOODED_MERGE_REST_MS,
            Ok(()) => 0,
            Err(error) => {
                tracing::warn!(%error, "the store's upkeep failed");
                machine.chores().upkeep_retry_ms
            }
        };
        machine.chores().upkeep_due_ms[usize::from(is_long)] = Some(machine.now().steady_ms + rest_ms);
    });
    machine.outputs().push_back(Output::Job(job));
}

/// In a pause, a tablet gives back the memory that it took while it was busy, and seals ahead. A plant grows its reserve.
fn advance_rest<M: Machine>(machine: &mut M) {
    let now_ms = machine.now().steady_ms;
    if now_ms >= machine.chores().rested_ms + REST_MS && machine.replica().can_rest() {
        machine.chores().rested_ms = now_ms;
        let replica = machine.replica().clone();
        machine.outputs().push_back(Output::Job(Job::new(Class::Heavy, move || replica.rest(), |_, ()| {})));
    }
}
