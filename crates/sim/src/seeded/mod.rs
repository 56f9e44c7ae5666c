//! One seed's run: a fleet, a spell of work and faults, and then an ending in which everything must come right.

mod beats;
mod between_syncs;
mod blind;
mod budgets;
mod ending;
mod eras;
mod fallback;
mod faults;
mod filling;
mod followers;
mod forgery;
mod leaving;
mod loads;
mod long_lists;
mod lost_cause;
mod lots;
mod mending;
mod orders;
mod overflow;
mod patches;
mod prompt;
mod recalls;
mod results;
mod returning;
mod seats;
mod shape;
mod sick;
mod sites;
mod stamps;
mod suspending;
mod theme;
mod work;

use crate::check::Checker;
use crate::{NodeId, Tally, World};
use fastrand::Rng;
use shape::Shape;
use std::collections::{BTreeMap, BTreeSet};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
pub use theme::Theme;

/// What a run that kept every promise did.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Report {
    /// See [`World::digest`].
    pub digest: u64,
    pub tally: Tally,
}

/// Something to do later, such as ending a fault.
type Deed = Box<dyn FnOnce(&mut Run)>;
/// Looks for the answer to a call, and says whether it has come and been checked.
type Call = Box<dyn FnMut(&mut Run) -> bool>;

struct Run {
    world: World,
    check: Checker,
    rng: Rng,
    shape: Shape,
    plants: Vec<NodeId>,
    tablets: Vec<NodeId>,
    /// By time, and then in the order of planning.
    agenda: BTreeMap<(u64, usize), Deed>,
    planned: usize,
    calls: Vec<(NodeId, Call)>,
    /// The nodes that are down, and whose start is on the agenda.
    starting: BTreeSet<NodeId>,
    /// How many of the run's actions have been taken.
    progress: usize,
    faults: faults::Faults,
    work: work::Work,
}

/// Runs one seed. It panics with the name of the first promise that is broken.
pub fn run(seed: u64, theme: Option<Theme>) -> Report {
    if theme == Some(Theme::Members) {
        return crate::members::run(seed);
    }
    let mut rng = Rng::with_seed(seed);
    let mut run = Run {
        world: World::new(rng.u64(..)),
        check: Checker::default(),
        shape: Shape::draw(&mut rng, theme),
        rng,
        plants: Vec::new(),
        tablets: Vec::new(),
        agenda: BTreeMap::new(),
        planned: 0,
        calls: Vec::new(),
        starting: BTreeSet::new(),
        progress: 0,
        faults: Default::default(),
        work: Default::default(),
    };
    if let Err(panic) = catch_unwind(AssertUnwindSafe(|| run.play())) {
        run.trace_statuses();
        resume_unwind(panic);
    }
    Report { digest: run.world.digest(), tally: run.check.tally }
}

impl Run {
    fn play(&mut self) {
        self.build_fleet();
        while self.progress < self.shape.actions {
            let gap_ms = self.shape.draw_gap_ms(&mut self.rng);
            self.run_for(gap_ms);
            self.note_a_whole_fleet();
            let (name, action) = self.shape.draw_action(&mut self.rng);
            tracing::info!(ms = self.world.now_ms(), "{name}");
            if action(self).is_some() {
                self.check.tally.add(name, 1);
            }
            self.progress += 1;
            self.look_at_all();
        }
        self.end();
    }

    fn trace_statuses(&mut self) {
        for node in self.nodes().into_iter().filter(|_| tracing::enabled!(tracing::Level::INFO)) {
            let status = self.world.status(node);
            tracing::info!("{node}: {status:?}");
        }
    }

    fn later(&mut self, delay_ms: u64, deed: impl FnOnce(&mut Run) + 'static) {
        self.planned += 1;
        self.agenda.insert((self.world.now_ms() + delay_ms, self.planned), Box::new(deed));
    }

    /// Calls `answered` once the call has its answer.
    fn when<T: 'static>(
        &mut self,
        node: NodeId,
        pending: crate::Pending<T>,
        answered: impl FnOnce(&mut Run, twinlaw_runtime::Result<T>) + 'static,
    ) {
        let mut answered = Some(answered);
        let poll =
            move |run: &mut Run| pending.poll().map(|answer| answered.take().map(|it| it(run, answer))).is_some();
        self.calls.push((node, Box::new(poll)));
    }

    fn run_for(&mut self, duration_ms: u64) {
        let deadline_ms = self.world.now_ms() + duration_ms;
        loop {
            let due_ms = self.agenda.first_key_value().map(|((due_ms, _), _)| *due_ms).filter(|it| *it <= deadline_ms);
            if let Some(node) = self.world.step(due_ms.unwrap_or(deadline_ms)) {
                self.look_at(node);
            } else if let Some((_, deed)) = due_ms.and_then(|_| self.agenda.pop_first()) {
                deed(self);
                self.look_at_all();
            } else {
                return;
            }
        }
    }

    fn look_at(&mut self, node: NodeId) {
        self.check.observe(&self.world, node);
        if self.calls.iter().any(|(at, _)| *at == node) {
            for (at, mut call) in std::mem::take(&mut self.calls) {
                if at != node || !call(self) {
                    self.calls.push((at, call));
                }
            }
        }
        self.look_between_syncs(node);
        // A real node opens its store again by itself.
        if self.world.is_running(node) && self.world.replica(node).store().is_stuck() {
            let is_leap = self.world.replica(node).store().is_to_leap();
            self.world.kill(node);
            if is_leap && (self.faults.over || self.rng.bool()) {
                self.start(node);
                return self.look_at(node);
            }
        }
        if !self.world.is_running(node) && !self.has_left(node) && self.starting.insert(node) {
            self.plan_start(node);
        }
    }

    fn look_at_all(&mut self) {
        self.world.nodes().for_each(|node| self.look_at(node));
        self.note_splits();
    }

    fn pick<T: Clone>(&mut self, choices: &[T]) -> Option<T> {
        self.rng.choice(choices).cloned()
    }

    fn one_in(&mut self, odds: u32) -> bool {
        self.rng.u32(..odds) == 0
    }

    /// One of these nodes that can take a call.
    fn awake(&mut self, nodes: impl IntoIterator<Item = NodeId>) -> Option<NodeId> {
        let is_awake = |node: &NodeId| self.world.is_running(*node) && !self.world.is_paused(*node);
        self.rng.choice(nodes.into_iter().filter(is_awake).collect::<Vec<_>>())
    }

    fn any_node(&mut self) -> NodeId {
        self.rng.choice(self.nodes()).expect("a fleet has nodes")
    }
}
