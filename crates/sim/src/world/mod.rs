//! The nodes, the clock, and the queue of what happens next.

mod archive;
mod calls;
mod decrees;
mod disk_guard;
mod faults;
mod fibre;
mod lags;
mod network;
mod node;
mod traffic;

pub use calls::Pending;
pub(crate) use decrees::Decrees;
pub use network::Site;
pub use node::NodeId;

use fastrand::Rng;
use network::Network;
use node::{Node, Process, Task};
use std::collections::BTreeMap;
use std::hash::Hash;
use twinlaw_exchange::Tuning;
use twinlaw_history::{Identity, SecretKey};
use xxhash_rust::xxh3::Xxh3Default;

/// [`World::run_until_quiet`] returns once nothing has been committed for this long. It is longer than it takes to
/// notice a dead plant and dial it again.
const QUIET_MS: u64 = 10_000;
/// The longest that a call waits before it panics.
const PATIENCE_MS: u64 = 900_000;
const EVENTS_PER_MS_MAX: u64 = 1_000_000;

/// How long things take. Each delay is drawn afresh, up to these.
#[derive(Debug, Clone, Copy)]
pub struct Timing {
    /// One way. Each pair of nodes has a distance of its own.
    pub latency_ms: u64,
    pub jitter_ms: u64,
    /// What one connection's bulk channel carries.
    pub bytes_per_ms: u64,
    /// Before a job runs, and again before its result is applied.
    pub job_ms: u64,
    /// One such wait in `stall_odds` lasts up to `stall_ms` instead.
    pub stall_odds: u32,
    pub stall_ms: u64,
}

impl Default for Timing {
    fn default() -> Self {
        Timing { latency_ms: 10, jitter_ms: 2, bytes_per_ms: 10_000, job_ms: 2, stall_odds: 100, stall_ms: 20 }
    }
}

enum Event {
    Task(Process, Task),
    Network(network::Event),
}

/// A fleet, its network and its clock.
///
/// A call that has an answer runs the world until the answer comes. Its `begin_` form returns at once, so that calls
/// can overlap. A call on a node that is down gets the error `stopping`.
pub struct World {
    pub timing: Timing,
    /// For the nodes that are added from now on.
    pub tuning: Tuning,
    /// After each turn of each core. That reads all that waits there, so a measurement of a large backlog turns it off.
    pub checks_invariants: bool,
    rng: Rng,
    /// For when a job's syncs end, so that their number changes no other draw.
    sync_rng: Rng,
    now_ms: u64,
    /// By time, and then in the order of scheduling.
    events: BTreeMap<(u64, u64), Event>,
    scheduled: u64,
    events_this_ms: u64,
    root: Identity,
    nodes: Vec<Node>,
    network: Network,
    places: archive::Places,
    traffic: Option<traffic::Traffic>,
    lags: lags::Lags,
    committed_ms: u64,
    digest: Xxh3Default,
}

impl World {
    pub fn new(seed: u64) -> World {
        if std::env::var_os("TWINLAW_TRACE").is_some() {
            crate::trace();
        }
        let mut rng = Rng::with_seed(seed);
        World {
            timing: Timing::default(),
            tuning: Tuning::default(),
            checks_invariants: true,
            root: Identity::found(random_key(&mut rng)),
            network: Network::new(rng.u64(..)),
            places: Default::default(),
            traffic: None,
            lags: Default::default(),
            rng,
            sync_rng: Rng::with_seed(!seed),
            now_ms: 0,
            events: BTreeMap::new(),
            scheduled: 0,
            events_this_ms: 0,
            nodes: Vec::new(),
            committed_ms: 0,
            digest: Xxh3Default::new(),
        }
    }

    pub fn now_ms(&self) -> u64 {
        self.now_ms
    }

    /// The fleet's root, to enrol outsiders and to seal decrees with.
    pub fn root(&self) -> &Identity {
        &self.root
    }

    /// A hash of every step so far, with its time, and of every byte sent.
    pub fn digest(&self) -> u64 {
        self.digest.digest()
    }

    fn schedule(&mut self, delay_ms: u64, event: Event) {
        self.scheduled += 1;
        self.events.insert((self.now_ms + delay_ms, self.scheduled), event);
    }

    /// Goes on until a node has done one thing, and says which. With nothing more to do by `deadline_ms`, it moves the
    /// clock there.
    pub fn step(&mut self, deadline_ms: u64) -> Option<NodeId> {
        while let Some(next) = self.events.first_entry().filter(|next| next.key().0 <= deadline_ms) {
            self.events_this_ms = if next.key().0 == self.now_ms { self.events_this_ms + 1 } else { 0 };
            assert!(self.events_this_ms < EVENTS_PER_MS_MAX, "some node is going round in circles");
            self.now_ms = next.key().0;
            match next.remove() {
                Event::Network(event) => self.on_network(event),
                Event::Task(process, task) => {
                    if self.perform(process, task) {
                        (self.now_ms, process.node.0 as u64).hash(&mut self.digest);
                        return Some(process.node);
                    }
                }
            }
        }
        self.now_ms = self.now_ms.max(deadline_ms);
        None
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        let deadline_ms = self.now_ms + duration_ms;
        while self.step(deadline_ms).is_some() {}
    }

    /// Runs until `done`, which is asked after each step. False if `limit_ms` passes first.
    #[must_use]
    pub fn run_until(&mut self, limit_ms: u64, mut done: impl FnMut(&World) -> bool) -> bool {
        let deadline_ms = self.now_ms + limit_ms;
        while !done(self) {
            if self.step(deadline_ms).is_none() {
                return false;
            }
        }
        true
    }

    /// Runs until no node has committed anything for ten seconds.
    pub fn run_until_quiet(&mut self) {
        let started_ms = self.now_ms;
        self.committed_ms = started_ms;
        while self.step(self.committed_ms + QUIET_MS).is_some() {
            assert!(self.now_ms < started_ms + PATIENCE_MS, "the fleet never stops committing");
        }
    }
}

/// Leaves about this share of the timers at their defaults. The others are as often at an end of their range as within it.
pub fn draw_tuning(rng: &mut Rng, kept_percent: u8) -> Tuning {
    Tuning::choose(|timer| {
        // Evenly on a logarithmic scale.
        let (start, span) = (*timer.sound.start(), timer.sound.end() - timer.sound.start());
        let longest = span >> rng.u32(..=span.max(1).ilog2());
        let within = start + rng.u64(..=longest);
        let drawn = [*timer.sound.start(), within, within, *timer.sound.end()][rng.usize(..4)];
        if rng.u8(..100) < kept_percent { timer.default } else { drawn }
    })
}

fn random_key(rng: &mut Rng) -> SecretKey {
    SecretKey::from_seed(std::array::from_fn(|_| rng.u8(..)))
}
