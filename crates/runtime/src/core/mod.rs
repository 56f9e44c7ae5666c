//! A node's whole behaviour as one state machine, with no threads, sockets or clock.
//!
//! [`Runtime`](crate::Runtime) drives it on threads, and the simulator drives the same code in virtual time.

mod adopt;
mod blocked;
mod budget;
mod cold;
mod eras;
mod founding;
mod host;
mod keepers;
mod plant;
mod queue;
mod releases;
mod rest;
mod retiring;
mod revoked;
mod start;
mod status;
mod strangers;
mod suffix_file;
mod sweeping;
mod under_way;

pub use adopt::Adoption;
pub use budget::BudgetStatus;
pub use eras::ArchiveStatus;
pub use founding::Founded;
pub use keepers::fold_site_name;
pub use plant::OrderAnswer;
pub use releases::RepeatHearing;
pub use status::{Fork, Recovery, Status};
pub use suffix_file::{Clocks, Contents};

use crate::{Code, Error, Replica, Result, WaitingOrder};
use std::collections::VecDeque;
use std::sync::Arc;
use twinlaw_exchange::{
    self as exchange, Class, Command, Deferral, Delay, Exchange, Imported, Job, Notice, Now, Problem, SyncCall,
    SyncWith, Synced,
};
use twinlaw_history::{PhotoId, Role};
use twinlaw_store::{Spool, Verified};

/// In a flood of shifts, a long merge of the index rests this long after each step. It would otherwise get as much time as verifying does.
const FLOODED_MERGE_REST_MS: u64 = 15_000;

/// Answers one call, once.
pub type Reply<T> = Box<dyn FnOnce(Result<T>) + Send>;

#[derive(Debug, Clone, Default)]
pub struct Config {
    /// Addresses to keep in sync with.
    pub peers: Vec<String>,
    /// Names of the only plants that may keep this one's ticks. If empty, the nearest do.
    pub keepers: Vec<String>,
    /// The name of this plant's site. If none, round trips show which plants share it.
    pub site: Option<String>,
    /// Take orders at once, without hearing from the keepers.
    pub start_alone: bool,
    /// Where other plants can reach this one.
    pub advertise: Option<String>,
    pub tuning: exchange::Tuning,
    /// Only a plant that has an [archive](crate::Options::archive) goes by it.
    pub archiving: crate::Archiving,
    /// The disk that a tablet stays within. With none it is [`TABLET_BUDGET_BYTES`](crate::TABLET_BUDGET_BYTES).
    pub disk_budget_bytes: Option<u64>,
    /// The filler that opens a long link's windows. A network that has no windows needs none.
    pub warming_bytes: usize,
}

pub enum Output {
    Network(Command),
    Job(Job<Core>),
    Committed(Readable),
}

/// What has just become readable.
pub enum Readable {
    Suffixes(Vec<Arc<Verified>>),
    /// It may be in any part.
    Anything,
}

pub struct Core {
    replica: Arc<Replica>,
    config: Config,
    exchange: Exchange,
    plant: plant::Plant,
    /// None with no archive.
    eras: Option<Box<eras::Eras>>,
    hearsay: eras::Hearsay,
    handings_on: revoked::HandingsOn,
    cold: cold::Awaited,
    budget: budget::Budget,
    /// When a plant became ready, and the size of its log then.
    ready_at: Option<(u64, u64)>,
    now: Now,
    clock: releases::Clock,
    out: VecDeque<Output>,
    /// For the store's short steps of upkeep and for its long merges. None while one is running.
    upkeep_due_ms: [Option<u64>; 2],
    rested_ms: u64,
}

impl From<Problem> for Error {
    fn from(problem: Problem) -> Error {
        let code = match problem {
            Problem::Deferred(_) => Code::Deferred,
            Problem::Refused(_) => Code::Refused,
            Problem::Unreachable(_) => Code::Unreachable,
        };
        Error::new(code, problem.to_string())
    }
}

fn relay<T: 'static>(reply: Reply<T>) -> exchange::Reply<T> {
    Box::new(move |result| reply(result.map_err(Error::from)))
}

impl Core {
    /// `seed` must be fresh at each start.
    pub fn new(replica: Arc<Replica>, config: Config, seed: u64, now: Now) -> Core {
        replica.keep_commits();
        let peers = exchange::Config {
            warming_bytes: config.warming_bytes,
            peers: config.peers.clone(),
            advertise: config.advertise.clone(),
            site: config.site.clone(),
            tuning: config.tuning,
            provenance: replica.provenance(),
            start_alone: config.start_alone,
        };
        let exchange = Exchange::new(Arc::new(host::Host(replica.clone())), peers, seed, now);
        let plant = plant::Plant::new(now);
        let clock = releases::Clock::Told(Arc::new(now.steady_ms.into()));
        Core {
            eras: eras::Eras::new(&replica, config.archiving, seed, now.steady_ms),
            handings_on: Vec::new(),
            hearsay: eras::Hearsay::new(&replica),
            replica,
            config,
            exchange,
            plant,
            ready_at: None,
            cold: Default::default(),
            budget: Default::default(),
            now,
            clock,
            out: VecDeque::new(),
            upkeep_due_ms: [Some(0); 2],
            rested_ms: 0,
        }
    }

    pub fn replica(&self) -> &Arc<Replica> {
        &self.replica
    }

    /// For the events of links: `link_up`, `received` and `link_down`.
    pub fn exchange(&mut self) -> &mut Exchange {
        &mut self.exchange
    }

    /// Call this before each batch of other calls.
    pub fn set_time(&mut self, now: Now) {
        self.allow_for_pause(now.steady_ms.saturating_sub(self.now.steady_ms));
        self.now = now;
        self.clock.tell(now.steady_ms);
        self.exchange.set_time(now);
    }

    /// Lets jobs read the real steady clock, which stood at 0 at `zero`.
    pub fn set_clock(&mut self, zero: std::time::Instant) {
        self.clock = releases::Clock::Since(zero);
    }

    /// Submits an order to a plant.
    pub fn order(&mut self, order: WaitingOrder, reply: Reply<OrderAnswer>) {
        let checked = self.check_ready_plant("orders").and_then(|()| self.replica.check_order(&order));
        match checked.and_then(|()| self.check_room(&order)) {
            Ok(()) => {
                self.eras.iter_mut().for_each(|eras| eras.on_order());
                self.fetch_for_order(&order);
                match order.needs_touch() {
                    true => self.submit_release(order, reply),
                    false => self.plant.queue.submit(order, Some(reply), self.now.steady_ms),
                }
            }
            Err(error) => match error.unfetched() {
                Some(cold) => self.fetch_then(cold.clone(), exchange::Patience::Long, |core, pins| match pins {
                    Ok(_) => core.order(order, reply),
                    Err(error) => reply(Err(error)),
                }),
                None => reply(Err(error)),
            },
        }
    }

    /// One exchange with one node, both ways and to its end.
    pub fn sync(&mut self, peer: impl Into<SyncCall>, reply: Reply<Synced>) {
        let peer = peer.into();
        if matches!(peer.with(), SyncWith::Any) && !self.exchange.has_peers() {
            return reply(Err(Error::new(
                Code::BadInput,
                "no peer was named, and this node has no --peer and knows no plant",
            )));
        }
        self.exchange.sync(peer, relay(reply));
    }

    /// Admits a suffix from a file.
    pub fn import(&mut self, suffix: Spool, reply: Reply<Imported>) {
        // No peer is involved, so trouble with a disk is this node's own.
        let own = |problem| match problem {
            Problem::Deferred(Deferral { delay: Delay::DiskFull, reason }) => Error::new(Code::DiskFull, reason),
            Problem::Deferred(Deferral { delay: Delay::DiskFailed, reason }) => Error::new(Code::Storage, reason),
            problem => problem.into(),
        };
        self.exchange.import(suffix, Box::new(move |imported| reply(imported.map_err(own))));
    }

    pub fn note_clocks(&mut self, Clocks { shown_ms, lags }: Clocks, reply: Reply<()>) {
        self.exchange.note_lags(shown_ms, lags, relay(reply));
    }

    /// Asks a connected peer for a photo. The reply does not say that the peer had it.
    pub fn fetch_photo(&mut self, id: PhotoId, reply: Reply<()>) {
        self.exchange.fetch_photo(id, relay(reply));
    }

    /// A plant that is catching up may not know of every other.
    pub fn roll_call(&mut self, reply: Reply<exchange::RollCall>) {
        match self.check_ready_plant("roll call") {
            Ok(()) => self.exchange.roll_call(relay(reply)),
            Err(error) => reply(Err(error)),
        }
    }

    fn check_ready_plant(&self, what: &str) -> Result<()> {
        if self.replica.role() != Role::Plant {
            return Err(Error::new(Code::WrongRole, format!("a tablet takes no {what}: send it to a plant")));
        }
        self.replica.require_ready()
    }

    /// Acts on all that happened since the last call. Call it after each batch of other calls, after recording patches
    /// or changing the work list, and at [`Core::wake_ms`].
    pub fn advance(&mut self) {
        self.exchange.advance();
        self.take_from_exchange();
        if self.replica.role() == Role::Plant {
            self.replica
                .set_unsaved_history(self.exchange.unsaved_history().cloned(), self.exchange.lags_for_its_disk());
            self.answer_foundings();
            self.answer_retirements();
            self.answer_censuses();
            self.answer_handings_on();
            self.advance_eras();
            self.advance_start();
            self.adopt_orphans();
            self.advance_cold();
            self.advance_plant();
            self.take_from_exchange();
        } else {
            self.advance_budget();
        }
        self.advance_upkeep();
        self.advance_rest();
        self.listen_for_recalls();
    }

    /// When to call [`Core::advance`] if nothing else happens.
    pub fn wake_ms(&self) -> u64 {
        let sweep_ms =
            self.plant.sweeping.wake_ms().filter(|_| self.replica.role() == Role::Plant && self.replica.is_ready());
        let eras_ms = self.eras.as_ref().map(|eras| eras.wake_ms());
        [self.plant.wake_ms(), sweep_ms, eras_ms, self.chores_wake_ms()]
            .into_iter()
            .flatten()
            .fold(self.exchange.wake_ms(), u64::min)
    }

    pub fn poll(&mut self) -> Option<Output> {
        self.out.pop_front()
    }

    fn take_from_exchange(&mut self) {
        let mut committed = Vec::new();
        while let Some(output) = self.exchange.poll() {
            match output {
                exchange::Output::Network(command) => self.out.push_back(Output::Network(command)),
                exchange::Output::Job(Job { class, run }) => {
                    self.out
                        .push_back(Output::Job(Job::new(class, run, |core: &mut Core, done| done(&mut core.exchange))));
                }
                exchange::Output::Notice(notice) => {
                    if let Notice::Committed(commit) = &notice {
                        committed.push(commit.suffix.clone());
                    }
                    if self.replica.role() == Role::Plant {
                        self.on_notice(notice);
                    } else if let Notice::Assured(things) = notice {
                        self.budget.assured.extend(things);
                    }
                }
            }
        }
        if !committed.is_empty() {
            self.out.push_back(Output::Committed(Readable::Suffixes(committed)));
        }
    }

    /// Commits wait for upkeep once it is far behind. So a long merge has a job of its own, and holds up no other step.
    fn advance_upkeep(&mut self) {
        let store = self.replica.store();
        let is_long = store.is_merging_long();
        let due = |due_ms: &mut u64| *due_ms <= self.now.steady_ms && store.needs_maintenance();
        if self.upkeep_due_ms[usize::from(is_long)].take_if(due).is_none() {
            return;
        }
        self.job(
            if is_long { Class::Upkeep } else { Class::Commit },
            move |replica| {
                let store = replica.store();
                if is_long { store.merge_at_leisure() } else { store.maintain() }?;
                // The thread that makes these at a start may get no time on a busy plant.
                if replica.role() == Role::Plant { store.snapshot().filter_order_keys() } else { Ok(()) }
            },
            move |core, result| {
                let rest_ms = result.map_or_else(
                    |error| {
                        tracing::warn!(%error, "the store's upkeep failed");
                        core.config.tuning.upkeep_retry_ms
                    },
                    |()| if is_long && core.exchange.is_pressed() { FLOODED_MERGE_REST_MS } else { 0 },
                );
                core.upkeep_due_ms[usize::from(is_long)] = Some(core.now.steady_ms + rest_ms);
            },
        );
    }

    fn job<R: Send + 'static>(
        &mut self,
        class: Class,
        work: impl FnOnce(&Replica) -> R + Send + 'static,
        then: impl FnOnce(&mut Core, R) + Send + 'static,
    ) {
        let replica = self.replica.clone();
        self.out.push_back(Output::Job(Job::new(class, move || work(&replica), then)));
    }
}
