//! One checker for each promise. They see what clients are told, and each node's log and shelf after every step.
//!
//! | module | promise |
//! | --- | --- |
//! | `saved` | P1: what was acknowledged is durable, and is never lost |
//! | `agreement` | P2: equal frontiers give equal hashes and readings |
//! | `whole` | P3: suffixes are admitted whole, in causal order |
//! | `basis` | P4: a read shows its basis and nothing beyond it |
//! | `refusal` | P5: invalid history is refused with a reason, and valid history never is |
//! | `position` | P6: positions come from causes |
//! | `cost` | P7: an exchange costs what is missing |
//! | `answers`, `keepers` | P8: faults cost time, never a right answer |
//! | `once` | P3 and P8: a call is saved whole, and once on each disk |
//! | `blind` | P9: a release is judged against what most plants held 5 s before |
//! | `releases` | a plant never releases a part while it holds a failure or a hold for it |
//! | `recalls` | no value counts that was taken before its gauge's recall ended |
//! | `lots` | each part of a recalled lot is held, and none is released |
//! | `stamps` | a release rests on a fresh stamp that is not withdrawn, and a withdrawal holds each stamped part |
//! | `feed` | a follower of a plant's feed ends with each part's basis, or is refused for a reason |
//! | `stated` | a result counts whole, by its last correction, and only for its own operation |
//! | `pieces` | no piece of a shift or an order is shown until the whole is gone for good |
//! | `delivery` | a status claims no delivery that has not happened, and a backup restores |
//! | `eras` | a plant drops only what attested eras have, in enough places |
//! | `budget` | a tablet lets go only of what two sites have, and never shows it as new |
//! | `convergence` | in the end every node has all that it should |

mod agreement;
mod answers;
mod basis;
mod blind;
mod budget;
mod convergence;
pub(crate) mod cost;
mod delivery;
pub(crate) mod eras;
mod facts;
pub(crate) mod feed;
mod holdings;
mod keepers;
mod lots;
mod once;
pub(crate) mod photos;
mod pieces;
mod position;
mod reach;
mod recalls;
mod refusal;
mod releases;
mod saved;
pub(crate) mod stamps;
pub(crate) mod stated;
mod trail;
mod whole;

pub(crate) use keepers::Age;
pub(crate) use saved::{Kept, Saved};

use crate::{NodeId, Tally, World};
use facts::Catalogue;
use holdings::Holdings;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use twinlaw_history::{EntryId, Role, SealId, WriterId};
use twinlaw_runtime::Roles;
use twinlaw_runtime::WorkList;

/// Panics with the name of the promise that is broken.
macro_rules! demand {
    ($promise:literal, $holds:expr, $($why:tt)+) => {
        assert!($holds, "{}: {}", $promise, format_args!($($why)+))
    };
}
pub(crate) use demand;

/// A healthy node has written a note within this long, even if it is overloaded.
const NOTED_MS: u64 = 8_000;

/// What is known of one node, whether it is running or not.
struct Machine {
    writer: WriterId,
    role: Role,
    is_whole: bool,
    /// It last went back to a list with a run that lacked its pack, and no start since has found that list served.
    went_back_waiting: bool,
    holdings: Holdings,
    /// The photos that a plant's present disk has in files of their own.
    photo_files: BTreeSet<facts::Thing>,
    floor: eras::Floor,
    /// All that its log or its photos' files have had, on any disk.
    ever_logged: foldhash::HashSet<facts::Thing>,
    /// Since when its disk has had each pack without a break, in the log or on the shelf.
    held_from_ms: BTreeMap<SealId, u64>,
    /// The same for its log alone.
    logged_from_ms: BTreeMap<SealId, u64>,
    /// The calls that this disk acknowledged.
    saved: Vec<Rc<Saved>>,
    /// How often its disk has been replaced.
    losses: u32,
    /// How often that was with a disk that had no history.
    wipes: u32,
    /// The start, and the count of its disk's operations, at the last look.
    seen: (u64, u64),
    started_ms: u64,
    /// When it was last seen running.
    ran_ms: u64,
    ready_ms: Option<u64>,
    /// It has been ready since its disk was last replaced, for long enough to note that there.
    is_established: bool,
    /// Since when it must have its seat. A copy or a replaced disk has none at first.
    knew_fleet_ms: Option<u64>,
    /// It has been destroyed, and will never start again.
    has_left: bool,
}

impl Machine {
    fn forget_what_is_gone(&mut self) {
        self.held_from_ms.retain(|id, _| self.holdings.has_on_disk(*id));
        self.logged_from_ms.retain(|id, _| self.holdings.seals.contains(id));
    }
}

#[derive(Default)]
pub(crate) struct Checker {
    /// A plant has lost its disk before all had met or counted, so the others may never have got their seats.
    has_lost_a_founder: bool,
    /// Each plant had counted all the others before any left, lost a disk or was cloned.
    pub have_all_counted: bool,
    pub tally: Tally,
    catalogue: Catalogue,
    machines: BTreeMap<NodeId, Machine>,
    /// The plants that have ever had each pack on their disks.
    copied_to: BTreeMap<SealId, BTreeSet<NodeId>>,
    /// The same for each entry and photo.
    ever_at_plants: foldhash::HashMap<facts::Thing, BTreeSet<NodeId>>,
    /// When each run, named by its first entry, was first on some plant's shelf.
    first_shelved_ms: foldhash::HashMap<EntryId, u64>,
    told_to_adopt: BTreeSet<NodeId>,
    pub reach: reach::Reach,
    ledger: saved::Ledger,
    hashes: agreement::Hashes,
    readings: basis::Readings,
    calls: answers::Calls,
    recorded: once::Recorded,
    keepers: keepers::Keepers,
    photos: photos::Photos,
    read_backs: eras::ReadBacks,
    releases: releases::Releases,
    pub recalls: recalls::Recalls,
    stamps: stamps::Stamps,
    /// The heats whose recall some order has been sent to end.
    cleared_heats: BTreeSet<String>,
    forgers: BTreeSet<WriterId>,
}

impl Checker {
    /// Call this before the node first starts.
    pub fn add(&mut self, world: &World, node: NodeId) {
        let (writer, role) = (world.identity(node).id(), world.identity(node).role());
        let machine = Machine {
            writer,
            role,
            is_whole: role == Role::Plant,
            went_back_waiting: false,
            holdings: Holdings::default(),
            photo_files: BTreeSet::new(),
            floor: Default::default(),
            ever_logged: Default::default(),
            held_from_ms: BTreeMap::new(),
            logged_from_ms: BTreeMap::new(),
            saved: Vec::new(),
            losses: 0,
            wipes: 0,
            seen: (0, 0),
            started_ms: 0,
            ran_ms: 0,
            ready_ms: None,
            is_established: false,
            knew_fleet_ms: self.machines.values().all(|it| it.writer != writer).then_some(0),
            has_left: false,
        };
        self.machines.insert(node, machine);
    }

    fn machine(&mut self, node: NodeId) -> &mut Machine {
        self.machines.get_mut(&node).expect("the node was added")
    }

    fn plants(&self) -> impl Iterator<Item = (NodeId, &Machine)> {
        self.machines.iter().filter(|(_, it)| it.role == Role::Plant).map(|(node, machine)| (*node, machine))
    }

    /// The nodes that have not left.
    fn remaining(&self) -> impl Iterator<Item = (&NodeId, &Machine)> {
        self.machines.iter().filter(|(_, it)| !it.has_left)
    }

    fn remaining_plants(&self) -> impl Iterator<Item = (NodeId, &Machine)> {
        self.plants().filter(|(_, it)| !it.has_left)
    }

    /// Call this once the node has lost its disk.
    pub fn on_left(&mut self, node: NodeId) {
        self.machine(node).has_left = true;
    }

    /// How often the node's disk has been replaced.
    pub fn losses(&self, node: NodeId) -> u32 {
        self.machines[&node].losses
    }

    /// Call this after each thing that the node does.
    pub fn observe(&mut self, world: &World, node: NodeId) {
        if !world.is_running(node) {
            return;
        }
        let seen = (world.life(node), world.disk(node).operations());
        let before = std::mem::replace(&mut self.machine(node).seen, seen);
        if before.0 != seen.0 {
            self.forget_an_unnoted_fleet(node);
        }
        self.machine(node).ran_ms = world.now_ms();
        if self.machines[&node].role == Role::Plant {
            self.look_at_photo_files(world, node);
        }
        if before != seen {
            self.note_lacking(node, world.now_ms());
            self.look_at_disk(world, node, before.0 != seen.0);
        }
        if world.replica(node).archive().is_some() {
            self.look_at_floor(world, node, before.0 != seen.0);
        }
        if self.machines[&node].role == Role::Plant {
            self.note_shelved_failures(world, node);
            if world.replica(node).is_ready() && self.machines[&node].ready_ms.is_none() {
                self.machine(node).ready_ms = Some(world.now_ms());
                self.on_ready(world, node);
            }
            let has_had_time = self.machines[&node].ready_ms.is_some_and(|ms| ms + NOTED_MS <= world.now_ms());
            self.machine(node).is_established |= has_had_time && !self.has_failed(node) && world.has_no_jobs(node);
        }
    }

    fn look_at_disk(&mut self, world: &World, node: NodeId, restarted: bool) {
        let (replica, machine) = (world.replica(node), self.machines.get_mut(&node).expect("the node was added"));
        let was_whole = std::mem::replace(&mut machine.is_whole, *replica.work_list() == WorkList::All);
        let went_back = was_whole && !machine.is_whole;
        let was_waiting = went_back && machine.has_run_without_pack();
        let floor = replica.store().snapshot().succeeded_at();
        let has_new_log = floor != machine.holdings.let_go.floor;
        let mut earlier = (restarted || has_new_log).then(|| std::mem::take(&mut machine.holdings));
        if let Some(Holdings { let_go, seals, .. }) = earlier.as_ref().filter(|_| floor.is_some()) {
            machine.holdings.let_go = holdings::LetGo { floor, seals: &let_go.seals | seals, ..let_go.clone() };
        }
        machine.holdings.let_go.unlisted.retain(|part| !replica.work_list().follows(part));
        if restarted {
            (machine.started_ms, machine.ready_ms) = (world.now_ms(), None);
        }
        let mut unshelved = machine.holdings.read_shelf(replica, world.disk(node), &mut self.catalogue);
        let (mut new_packs, is_tablet) = (Vec::new(), machine.role == Role::Tablet);
        for (pack, is_new) in machine.holdings.read_log(world, replica, world.disk(node), &mut self.catalogue) {
            if is_new {
                self.check_new_pack(world, node, &pack);
                new_packs.extend((pack.seal.is_some() && !is_tablet).then(|| pack.clone()));
            }
            whole::check_causes(node, &self.machines[&node], &pack);
            self.note_copy(node, &pack, world.now_ms());
            self.machine(node).ever_logged.extend(pack.things());
            pack.id().map(|id| self.machine(node).logged_from_ms.entry(id).or_insert(world.now_ms()));
            self.machine(node).holdings.add(pack);
        }
        for pack in self.machines[&node].holdings.shelved_with_causes().cloned().collect::<Vec<_>>() {
            self.note_copy(node, &pack, world.now_ms());
            for run in pack.runs.iter().filter(|_| self.machines[&node].role == Role::Plant) {
                self.first_shelved_ms.entry(run.ids[0]).or_insert(world.now_ms());
            }
        }
        if restarted || has_new_log || !unshelved.is_empty() {
            self.machine(node).forget_what_is_gone();
        }
        if went_back {
            self.machine(node).went_back_waiting = was_waiting || self.machines[&node].has_run_without_pack();
        }
        new_packs.iter().for_each(|pack| self.check_adoptions(world, node, pack));
        whole::check_tips(node, &self.machines[&node]);
        if let Some(earlier) = earlier.as_mut().filter(|_| has_new_log) {
            self.check_let_go(world, node, earlier);
        }
        self.check_calls_sealed_whole(node);
        if let Some(earlier) = earlier {
            if restarted {
                self.check_recovery(world, node, &earlier);
            }
            unshelved.extend(earlier.shelved().cloned());
        }
        self.check_unshelved(node, &unshelved);
        if restarted && list_before_growth(replica).is_none() {
            self.machine(node).went_back_waiting = false;
        }
        if went_back {
            self.note_losses();
        }
    }

    fn check_new_pack(&mut self, world: &World, node: NodeId, pack: &facts::PackFacts) {
        self.count_calls(node, pack);
        let machine = &self.machines[&node];
        if machine.role == Role::Plant && pack.writer() == Some(machine.writer) {
            self.check_decided_once(world, node, pack);
            self.check_archived_photos(world, node, pack);
            self.check_releases(world, node, pack, world.tick_handed_out_ms(node, pack.id()));
        }
    }

    fn note_copy(&mut self, node: NodeId, pack: &facts::PackFacts, now_ms: u64) {
        if self.machines[&node].role == Role::Plant {
            pack.things().for_each(|thing| _ = self.ever_at_plants.entry(thing).or_default().insert(node));
        }
        let Some(seal) = &pack.seal else { return };
        self.machine(node).held_from_ms.entry(seal.id).or_insert(now_ms);
        demand!("P5", !self.forgers.contains(&seal.writer), "{node} kept a pack of an invalid suffix");
        if self.machines[&node].role == Role::Plant {
            self.copied_to.entry(seal.id).or_default().insert(node);
        }
    }
}

/// The lanes that a tablet followed before its list grew. None if the list has not grown, or the node is a plant.
fn list_before_growth(node: &twinlaw_runtime::Replica) -> Option<twinlaw_runtime::WorkList> {
    node.tablet()?.list_before_growth()
}
