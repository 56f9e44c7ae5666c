//! One machine: its disk, and the process that drives a [`Core`] as the threaded runtime would.

use super::disk_guard::{Guarded, on_core};
use super::fibre::Fibre;
use super::traffic::Traffic;
use super::{Event, Pending, Site, World, random_key};
use std::collections::BTreeMap;
use std::sync::Arc;
use twinlaw_exchange::{Done, Job, KnownPlant, LinkId, Now};
use twinlaw_history::{Identity, Role, SealId};
use twinlaw_runtime::Founded;
use twinlaw_runtime::core::{Core, Output};
use twinlaw_runtime::{Code, Config, Options, Replica, Result};
use twinlaw_store::MemoryDisk;

/// Every clock starts at 2027-01-01.
const EPOCH_MS: i64 = 1_798_761_600_000;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct NodeId(pub(crate) usize);

impl std::fmt::Display for NodeId {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "node {}", self.0)
    }
}

/// One start of a node.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Process {
    pub node: NodeId,
    pub life: u64,
}

pub(super) enum Task {
    Advance,
    Input(Done<Core>),
    /// With the time when it was handed out.
    Run(Job<Core>, u64),
    GoOn(Started),
    Apply(Done<Core>),
    Resume,
}

/// A job that has begun. It stops before each sync that it waits for.
pub(super) struct Started {
    work: Fibre<Done<Core>>,
    handed_out_ms: u64,
    /// How long it is until its result is applied, on a quick disk.
    left_ms: u64,
}

pub(super) struct Running {
    core: Core,
    started_ms: u64,
    /// When the one [`Task::Advance`] that counts is due.
    advance_ms: u64,
    pub paused_until_ms: u64,
    /// What fell due during a pause.
    backlog: Vec<Task>,
    /// Its disk hangs until then.
    pub hung_until_ms: u64,
    /// A job waits for that disk, and the later ones wait behind it.
    is_jammed: bool,
    /// Jobs that have run, and whose results the core has yet to see.
    unapplied: usize,
    /// Those, and the ones that have yet to run.
    jobs: usize,
    links_accepted: u64,
    founding: Option<Pending<Founded>>,
}

impl Running {
    pub fn new_link(&mut self) -> LinkId {
        self.links_accepted += 1;
        LinkId(2 * self.links_accepted)
    }
}

pub(super) struct Node {
    pub identity: Identity,
    pub disk: MemoryDisk,
    pub config: Config,
    pub options: Options,
    pub mounts: super::archive::Mounts,
    pub skew_ms: i64,
    pub slowed_ms: u64,
    pub sync_ms: u64,
    /// The power fails once the disk has been asked for more operations than this.
    pub doomed_after: Option<u64>,
    /// Bytes of its peers' messages that it takes for others.
    pub misreads: Option<(Vec<u8>, Vec<u8>)>,
    /// Its folder still has the mark that enrolment leaves, and that the first start uses up.
    pub is_new: bool,
    /// An operator runs `found` here, and again for as long as a silent peer or a fault keeps it from an answer.
    pub founds: bool,
    life: u64,
    /// It outlasts the process, since what a job wrote just before a crash is seen only at the next start.
    job_handed_out_ms: u64,
    /// The same for each job that has appended a tick.
    ticks_handed_out_ms: BTreeMap<SealId, u64>,
    pub running: Option<Running>,
}

impl World {
    /// Enrols and starts a plant that keeps in sync with `peers`. With none, it is told to found a fleet.
    pub fn add_plant(&mut self, name: &str, peers: &[NodeId]) -> NodeId {
        self.add_started(name, Role::Plant, peers)
    }

    /// Enrols and starts so many plants at each site. They are named `plant-0` and so on, and each is given the first
    /// as its peer, which is given the second.
    pub fn add_sites(&mut self, sites: &[(Site, usize)]) -> Vec<NodeId> {
        let mut plants = Vec::new();
        for site in sites.iter().flat_map(|(site, count)| std::iter::repeat_n(*site, *count)) {
            let plant = self.add_plant(&format!("plant-{}", plants.len()), &plants[..plants.len().min(1)]);
            self.place(&[plant], site);
            plants.push(plant);
        }
        if let [first, second, ..] = plants[..] {
            self.set_peers(first, &[second]);
        }
        plants
    }

    /// Enrols and starts a tablet. With no peers it is offline, and exchanges only in [`World::sync`].
    pub fn add_tablet(&mut self, name: &str, peers: &[NodeId]) -> NodeId {
        self.add_started(name, Role::Tablet, peers)
    }

    fn add_started(&mut self, name: &str, role: Role, peers: &[NodeId]) -> NodeId {
        let node = self.enrol(name, role);
        self.set_peers(node, peers);
        self.nodes[node.0].founds |= role == Role::Plant && peers.is_empty();
        self.start(node).expect("a new disk opens");
        node
    }

    /// Adds a node with a new key and an empty disk, and does not start it.
    pub fn enrol(&mut self, name: &str, role: Role) -> NodeId {
        let identity = self.root.enrol_with_secret(random_key(&mut self.rng), name, role).expect("the name is valid");
        self.add_machine(identity)
    }

    /// Adds a node with an empty disk, and does not start it. The first plant will be told to found the fleet.
    pub fn add_machine(&mut self, identity: Identity) -> NodeId {
        let node = NodeId(self.nodes.len());
        let founds = identity.role() == Role::Plant && self.nodes.iter().all(|it| it.identity.role() != Role::Plant);
        self.nodes.push(Node {
            config: Config { advertise: Some(self.address(node)), tuning: self.tuning, ..Config::default() },
            // Photos and disks are small here, so the room for holds is too.
            options: Options { hold_reserve_bytes: 320 << 10, ..Options::new(&identity, self.rng.u64(..)) },
            disk: MemoryDisk::new(self.rng.u64(..)),
            identity,
            mounts: Default::default(),
            skew_ms: 0,
            slowed_ms: 0,
            sync_ms: 0,
            doomed_after: None,
            misreads: None,
            is_new: true,
            founds,
            life: 0,
            job_handed_out_ms: 0,
            ticks_handed_out_ms: BTreeMap::new(),
            running: None,
        });
        node
    }

    pub fn nodes(&self) -> impl DoubleEndedIterator<Item = NodeId> + use<> {
        (0..self.nodes.len()).map(NodeId)
    }

    pub fn identity(&self, node: NodeId) -> &Identity {
        &self.nodes[node.0].identity
    }

    /// For disk faults: failed writes and syncs, a limit on size, flipped bits.
    pub fn disk(&self, node: NodeId) -> &MemoryDisk {
        &self.nodes[node.0].disk
    }

    /// For the node's next start.
    pub fn config(&mut self, node: NodeId) -> &mut Config {
        &mut self.nodes[node.0].config
    }

    /// For the node's next start.
    pub fn options(&mut self, node: NodeId) -> &mut Options {
        &mut self.nodes[node.0].options
    }

    pub(crate) fn options_of(&self, node: NodeId) -> &Options {
        &self.nodes[node.0].options
    }

    /// For the node's next start.
    pub fn set_peers(&mut self, node: NodeId, peers: &[NodeId]) {
        self.config(node).peers = peers.iter().map(|peer| self.address(*peer)).collect();
    }

    pub fn is_running(&self, node: NodeId) -> bool {
        self.nodes[node.0].running.is_some()
    }

    pub fn is_paused(&self, node: NodeId) -> bool {
        self.nodes[node.0].running.as_ref().is_some_and(|running| self.now_ms < running.paused_until_ms)
    }

    /// What SIGTERM begins: a running plant gives its roles to the others. True once that is done.
    pub fn hand_over(&mut self, plant: NodeId) -> bool {
        self.advance_at(plant, self.now_ms);
        self.nodes[plant.0].running.as_mut().expect("the plant is running").core.exchange().hand_over()
    }

    /// Why a running plant leaves its roles to the others, if it does.
    pub fn unfit(&mut self, plant: NodeId) -> Option<twinlaw_exchange::Unfit> {
        self.nodes[plant.0].running.as_mut()?.core.exchange().unfit()
    }

    /// Whether an operator's first `found` has yet to be answered.
    pub(crate) fn is_being_founded(&self) -> bool {
        self.nodes.iter().any(|node| node.founds)
    }

    /// How often the node has been started.
    pub fn life(&self, node: NodeId) -> u64 {
        self.nodes[node.0].life
    }

    /// Whether the node's core has seen the result of every job that has run.
    pub fn has_applied_its_jobs(&self, node: NodeId) -> bool {
        self.nodes[node.0].running.as_ref().is_some_and(|running| running.unapplied == 0)
    }

    /// Whether the node is running, and every job that it has handed out has ended.
    pub fn has_no_jobs(&self, node: NodeId) -> bool {
        self.nodes[node.0].running.as_ref().is_some_and(|running| running.jobs == 0)
    }

    /// Whether a plant may be between its last look at the archive and a drop.
    pub(crate) fn may_be_dropping(&self, plant: NodeId) -> bool {
        self.is_running(plant)
            && (!self.has_no_jobs(plant) || self.is_paused(plant) || self.core(plant).as_plant().is_dropping())
    }

    pub(crate) fn core(&self, node: NodeId) -> &Core {
        &self.nodes[node.0].running.as_ref().expect("the node is running").core
    }

    /// When the core of a plant handed out the job that made this tick, which has just become visible.
    pub fn tick_handed_out_ms(&self, node: NodeId, tick: Option<SealId>) -> u64 {
        let machine = &self.nodes[node.0];
        tick.and_then(|tick| machine.ticks_handed_out_ms.get(&tick).copied()).unwrap_or(machine.job_handed_out_ms)
    }

    /// Whether the node is running, and has appended a batch that is not yet durable.
    pub fn has_pending_batches(&self, node: NodeId) -> bool {
        self.is_running(node) && !self.replica(node).store().ahead().appended().is_durable()
    }

    /// The data of a node that is running. Do not keep it past a crash.
    pub fn replica(&self, node: NodeId) -> &Arc<Replica> {
        self.nodes[node.0].running.as_ref().expect("the node is running").core.replica()
    }

    /// Whether this tick waits at a running plant, if only in memory, so that orders on the part are judged against it.
    pub fn is_deferred_on(&self, plant: NodeId, part: &str, tick: twinlaw_history::SealId) -> bool {
        let deferred =
            self.nodes[plant.0].running.as_ref().expect("the node is running").core.as_plant().deferred_on(part);
        deferred.iter().flat_map(|suffix| suffix.seals()).any(|seal| seal.tip.id == tick)
    }

    /// Whether a running plant was given the other as a peer, or has heard that it exists.
    pub fn knows_of(&self, node: NodeId, other: NodeId) -> bool {
        self.knows_by_key(node, other) || self.nodes[node.0].config.peers.contains(&self.address(other))
    }

    /// The same, where an address at which nobody has answered is not enough.
    pub fn knows_by_key(&self, node: NodeId, other: NodeId) -> bool {
        let known = self.nodes[node.0].running.as_ref().expect("the node is running").core.as_plant().known_plants();
        known.contains(&KnownPlant::Writer(self.identity(other).id()))
    }

    /// Whether a running plant knows that the other has been linked to the fleet, though it may have left since.
    pub(crate) fn has_met(&self, node: NodeId, other: NodeId) -> bool {
        self.knows_by_key(node, other) || self.core(node).as_plant().has_met(self.identity(other).id())
    }

    /// Whether a running plant has heard that the other is revoked or retired.
    pub fn knows_gone(&self, node: NodeId, other: NodeId) -> bool {
        let running = self.nodes[node.0].running.as_ref().expect("the node is running");
        running.core.as_plant().is_known_gone(self.identity(other).id())
    }

    pub fn start(&mut self, node: NodeId) -> Result<()> {
        assert!(!self.is_running(node), "the node is running already");
        let (now, seed) = (Now { steady_ms: 0, wall_ms: self.wall_ms(node) }, self.rng.u64(..));
        let machine = &mut self.nodes[node.0];
        let opened = twinlaw_runtime::open_replica(
            Arc::new(Guarded(machine.disk.clone())),
            machine.identity.clone(),
            seed,
            machine.options.clone(),
        );
        let opened = opened.inspect(Replica::save_feed_lives);
        let mark = machine.is_new.then_some(twinlaw_runtime::Provenance::New);
        let opened = opened.and_then(|replica| replica.settle_provenance(mark).map(|()| replica));
        let started = opened.map(|replica| {
            (machine.life, machine.is_new) = (machine.life + 1, false);
            machine.running = Some(Running {
                core: Core::new(Arc::new(replica), machine.config.clone(), self.rng.u64(..), now),
                started_ms: self.now_ms,
                advance_ms: u64::MAX,
                paused_until_ms: 0,
                backlog: Vec::new(),
                hung_until_ms: 0,
                is_jammed: false,
                unapplied: 0,
                jobs: 0,
                links_accepted: 0,
                founding: None,
            });
        });
        self.advance_at(node, self.now_ms);
        self.fail_if_doomed(node);
        started
    }

    pub fn wall_ms(&self, node: NodeId) -> i64 {
        EPOCH_MS + self.now_ms as i64 + self.nodes[node.0].skew_ms
    }

    pub(super) fn process(&self, node: NodeId) -> Option<Process> {
        self.is_running(node).then(|| Process { node, life: self.life(node) })
    }

    pub(super) fn is_alive(&self, process: Process) -> bool {
        self.process(process.node) == Some(process)
    }

    /// Queues a call on the core, behind those that are due now.
    pub(super) fn input(&mut self, process: Process, call: impl FnOnce(&mut Core) + Send + 'static) {
        self.schedule(0, Event::Task(process, Task::Input(Box::new(call))));
    }

    pub(super) fn advance_at(&mut self, node: NodeId, at_ms: u64) {
        let life = self.life(node);
        if let Some(running) = self.nodes[node.0].running.as_mut().filter(|running| at_ms < running.advance_ms) {
            running.advance_ms = at_ms;
            self.schedule(at_ms - self.now_ms, Event::Task(Process { node, life }, Task::Advance));
        }
    }

    fn job_delay_ms(&mut self, node: NodeId) -> u64 {
        let stalls = self.rng.u32(..self.timing.stall_odds) == 0;
        self.rng.u64(..=if stalls { self.timing.stall_ms } else { self.timing.job_ms } + self.nodes[node.0].slowed_ms)
    }

    /// False if the task came to nothing.
    pub(super) fn perform(&mut self, process: Process, task: Task) -> bool {
        let Process { node, life } = process;
        let (now_ms, wall_ms, machine) = (self.now_ms, self.wall_ms(node), &mut self.nodes[node.0]);
        let Some(running) = machine.running.as_mut().filter(|_| machine.life == life) else { return false };
        let _span = tracing::error_span!("", ms = now_ms, node = node.0).entered();
        if matches!(task, Task::Resume) && now_ms >= running.paused_until_ms {
            running.paused_until_ms = 0;
            let backlog = std::mem::take(&mut running.backlog);
            backlog.into_iter().for_each(|task| _ = self.perform(process, task));
            return true;
        }
        if running.paused_until_ms > 0 {
            running.backlog.extend((!matches!(task, Task::Resume)).then_some(task));
            return false;
        }
        running.is_jammed = now_ms < running.hung_until_ms && (running.is_jammed || matches!(task, Task::GoOn(_)));
        if running.is_jammed && matches!(task, Task::Run(..) | Task::GoOn(_)) {
            let left_ms = running.hung_until_ms - now_ms;
            self.schedule(left_ms, Event::Task(process, task));
            return false;
        }
        running.core.set_time(Now { steady_ms: now_ms - running.started_ms, wall_ms });
        running.unapplied -= usize::from(matches!(task, Task::Apply(_)));
        running.jobs -= usize::from(matches!(task, Task::Apply(_)));
        match task {
            Task::Advance if now_ms >= running.advance_ms => self.advance(process),
            Task::Advance | Task::Resume => return false,
            Task::Input(call) | Task::Apply(call) => {
                Traffic::time(&mut self.traffic, node, "ns in the core", || on_core(|| call(&mut running.core)));
                // Whatever else is due now comes first, as in one of the threaded driver's batches.
                self.advance_at(node, now_ms);
            }
            Task::Run(job, handed_out_ms) => {
                running.unapplied += 1;
                let left_ms = self.job_delay_ms(node);
                self.run(process, Started { work: Fibre::new(job.run), handed_out_ms, left_ms });
            }
            Task::GoOn(job) => self.run(process, job),
        }
        self.fail_if_doomed(node);
        true
    }

    fn run(&mut self, process: Process, Started { work, handed_out_ms, left_ms }: Started) {
        let (replica, machine) = (self.replica(process.node).clone(), &mut self.nodes[process.node.0]);
        let own_tips = || replica.store().ahead().tips(replica.identity().id());
        let before = own_tips();
        let (delay_ms, next) = match Traffic::time(&mut self.traffic, process.node, "ns in jobs", || work.resume()) {
            Ok(done) => (left_ms, Task::Apply(done)),
            Err(work) => {
                let share_ms = self.sync_rng.u64(..=left_ms);
                let job = Started { work, handed_out_ms, left_ms: left_ms - share_ms };
                (share_ms + self.sync_rng.u64(..=machine.sync_ms) + machine.mounts.take_wait_ms(), Task::GoOn(job))
            }
        };
        let new_tips = own_tips().into_iter().filter(|tip| !before.contains(tip));
        machine.ticks_handed_out_ms.extend(new_tips.map(|tip| (tip.id, handed_out_ms)));
        machine.job_handed_out_ms = handed_out_ms;
        self.schedule(delay_ms, Event::Task(process, next));
    }

    fn found_if_told(&mut self, node: NodeId) {
        let Node { founds: founds @ true, running: Some(running), .. } = &mut self.nodes[node.0] else { return };
        match running.founding.as_ref().map(Pending::poll) {
            Some(None) => return,
            Some(Some(Err(error))) => *founds = error.kind() != Code::NeedsForce && error.kind() != Code::Forbidden,
            Some(Some(Ok(_))) => *founds = false,
            None => {}
        }
        let founding = founds.then_some(()).map(|()| self.begin(node, |core, reply| core.found(false, reply)));
        self.nodes[node.0].running.iter_mut().zip([founding]).for_each(|(running, it)| running.founding = it);
    }

    fn advance(&mut self, process: Process) {
        self.found_if_told(process.node);
        let is_slowed = self.is_slowed(process.node);
        self.traffic.iter_mut().for_each(|traffic| traffic.count(&[process.node], "turns of the core"));
        let running = self.nodes[process.node.0].running.as_mut().expect("only a running node has tasks");
        running.core.exchange().set_load_percent(if is_slowed { 90 } else { 20 });
        Traffic::time(&mut self.traffic, process.node, "ns in the core", || on_core(|| running.core.advance()));
        if self.checks_invariants {
            running.core.exchange().check_invariants();
        }
        running.advance_ms = u64::MAX;
        let wake_ms = running.started_ms + running.core.wake_ms();
        let outputs: Vec<_> = std::iter::from_fn(|| running.core.poll()).collect();
        running.jobs += outputs.iter().filter(|output| matches!(output, Output::Job(_))).count();
        for output in outputs {
            match output {
                Output::Network(command) => self.carry_out(process, command),
                Output::Committed(_) => self.committed_ms = self.now_ms,
                Output::Job(job) => {
                    self.traffic.iter_mut().for_each(|traffic| traffic.count(&[process.node], "jobs"));
                    let far_ms = self.nodes[process.node.0].mounts.delay_ms
                        * u64::from(job.class == twinlaw_exchange::Class::Fetch);
                    let delay_ms = self.job_delay_ms(process.node) + far_ms;
                    self.schedule(delay_ms, Event::Task(process, Task::Run(job, self.now_ms)));
                }
            }
        }
        self.advance_at(process.node, wake_ms.max(self.now_ms + 1));
    }
}
