//! Once the faults are over, every node comes to hold all that it should.
//!
//! A pack is an *orphan* if a fault destroyed one of its causes. No plant can admit it until the cause is adopted.

use super::facts::{PackFacts, RunFacts, Thing};
use super::holdings::Holdings;
use super::{Checker, Machine, demand};
use crate::{NodeId, World};
use foldhash::HashSet;
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::{Role, SealId};
use twinlaw_runtime::Roles;

type Packs<'a> = BTreeMap<SealId, &'a PackFacts>;

/// Whether a holder of `held` could admit the suffix that ends with `last`, given these other packs.
fn is_admissible(held: &Holdings, others: &Packs<'_>, last: &PackFacts) -> bool {
    let (mut suffix, mut next) = (Vec::new(), last.seal.as_ref().filter(|seal| !seal.more).map(|seal| seal.id));
    while let Some(id) = next.filter(|id| !held.seals.contains(id)) {
        let Some(pack) = others.get(&id) else { return false };
        suffix.push(*pack);
        next = pack.seal.as_ref().and_then(|seal| seal.previous);
    }
    let brought: HashSet<Thing> = suffix.iter().flat_map(|pack| pack.things()).collect();
    let mut causes = suffix.iter().flat_map(|pack| &pack.runs).flat_map(RunFacts::needs);
    !suffix.is_empty() && causes.all(|cause| held.things.contains(cause) || brought.contains(cause))
}

/// Whether a node has a copy that is not tied, in a deferred file, to packs that may be orphans.
fn can_pass_on(machine: &Machine, id: SealId) -> bool {
    let is_it = |pack: &&std::rc::Rc<PackFacts>| pack.id() == Some(id);
    let tied = machine.holdings.compounds().flatten().filter(|_| machine.is_whole).filter(is_it).count();
    machine.copies().filter(is_it).count() > tied
}

impl Checker {
    pub(super) fn first_plant(&self) -> &Holdings {
        &self.remaining_plants().next().expect("a fleet has a plant").1.holdings
    }

    /// The packs that some node is bound to pass on, and that the plants lack.
    fn unadmitted(&self) -> Packs<'_> {
        let packs = self.machines.values().flat_map(Machine::copies).filter_map(|pack| Some((pack.id()?, &**pack)));
        packs.filter(|(id, _)| !self.first_plant().seals.contains(id)).collect()
    }

    /// The first thing that still has to happen, if any does.
    pub fn unconverged(&self, world: &World) -> Option<String> {
        let plant = self.first_plant();
        for (node, machine) in self.remaining() {
            let (replica, held) = (world.replica(*node), &machine.holdings);
            if !replica.is_ready() || replica.tablet().is_some_and(|tablet| tablet.needs_seal()) {
                return Some(format!("{node} is not ready, or has not sealed its patches"));
            }
            if let Some(id) = plant.seals.difference(&held.seals).next().filter(|_| machine.is_whole) {
                return Some(format!("{node} lacks the pack {id:?}"));
            }
            if machine.role == Role::Plant
                && world.fetching(*node, |it| it.as_plant().recalls()).is_ok_and(|all| all.iter().any(|it| !it.applied))
            {
                return Some(format!("{node} has not applied a recall"));
            }
            let list = replica.work_list();
            let mut followed = plant.runs().filter(|run| !machine.is_whole && list.follows(&run.part));
            if let Some(run) = followed.find(|run| !run.ids.iter().all(|id| held.things.contains(&id.0))) {
                return Some(format!("{node} lacks {:?} of {}", run.ids[0], run.part));
            }
        }
        if let Some(plant) = self.plant_that_must_leap(world) {
            return Some(format!("{plant} has yet to go on from the latest era"));
        }
        let mut others = self.unadmitted();
        if let Some(id) = others.keys().next().filter(|_| self.ledger.destroyed_packs.is_empty()) {
            return Some(format!("a plant lacks the pack {id:?}, which {:?} have", self.holders(*id)));
        }
        others.retain(|id, _| self.machines.values().any(|machine| can_pass_on(machine, *id)));
        if let Some((id, _)) = others.iter().find(|(_, pack)| is_admissible(plant, &others, pack)) {
            return Some(format!("a plant lacks the pack {id:?}, which {:?} have", self.holders(*id)));
        }
        self.unsettled_photo().or_else(|| self.left_behind())
    }

    /// The parts for which plants refuse this tablet's grown list. It shows a run there that they have only on their shelves,
    /// and either they lack that run's pack, or its tick or shift has a run for the list whose cause they lack. Only parts
    /// that have joined may wait, and if the pack is there, only those that it writes to.
    pub fn parts_that_hold_back(&self, world: &World, tablet: NodeId) -> BTreeSet<String> {
        let (replica, held, plant) = (world.replica(tablet), &self.machines[&tablet].holdings, self.first_plant());
        let (Some(before), list) = (super::list_before_growth(replica), replica.work_list()) else {
            return BTreeSet::new();
        };
        let lacks = |holdings: &Holdings, run: &RunFacts| run.ids.iter().any(|id| !holdings.things.contains(&id.0));
        let shelved: HashSet<_> = plant.shelved_with_causes().flat_map(|pack| pack.ids()).collect();
        let is_shelved = |run: &RunFacts| lacks(plant, run) && run.ids.iter().any(|id| shelved.contains(id));
        let (mut parts, mut halved, mut is_unknown) = (BTreeSet::new(), BTreeSet::new(), false);
        for run in held.runs().filter(|run| list.follows(&run.part) && is_shelved(run)) {
            let shift = plant.shift_on_shelf_with(run);
            let listed = || shift.iter().flatten().filter(|run| list.follows(&run.part));
            let rest = Vec::from_iter(listed().filter(|run| lacks(plant, run) && lacks(held, run)));
            let is_served = |cause: &_| {
                plant.things.contains(cause) || listed().any(|run| run.ids.last().is_some_and(|id| id.0 == *cause))
            };
            if shift.is_none() || rest.iter().any(|run| run.is_adopted || !run.causes.iter().all(is_served)) {
                parts.insert(run.part.clone());
            }
            if shift.is_none() || !rest.is_empty() {
                halved.extend(listed().map(|run| run.part.clone()));
                is_unknown |= shift.is_none();
            }
        }
        let is_due =
            |part: &String| before.follows(part) || (list.follows(part) && !is_unknown && !halved.contains(part));
        let lacked = plant.runs().find(|run| !parts.is_empty() && is_due(&run.part) && lacks(held, run));
        let lacked = lacked.map(|run| &run.part);
        demand!("convergence", lacked.is_none(), "{tablet} has a grown list, and is not served even {lacked:?}");
        parts
    }

    /// A run that some plant lacks even on its shelf, though another plant has it there, or a tablet shows it.
    fn left_behind(&self) -> Option<String> {
        let shelved =
            self.remaining_plants().flat_map(|(node, it)| it.holdings.shelved_with_causes().map(move |it| (node, it)));
        let shelved = shelved.flat_map(|(node, pack)| pack.runs.iter().map(move |run| (node, run)));
        let tablets = self.remaining().filter(|(_, it)| it.role == Role::Tablet);
        let shown = tablets.flat_map(|(node, tablet)| tablet.holdings.runs().map(|run| (*node, run)));
        let runs: Vec<_> = shelved.chain(shown).collect();
        self.remaining_plants().find_map(|(plant, Machine { holdings, .. })| {
            let shelved: HashSet<_> = holdings.shelved_with_causes().flat_map(|pack| pack.ids()).collect();
            let lacks =
                |run: &RunFacts| run.ids.iter().any(|id| !holdings.things.contains(&id.0) && !shelved.contains(id));
            let (holder, run) = runs.iter().find(|(_, run)| lacks(run))?;
            Some(format!("{plant} has not saved {:?} of {}, which {holder} has", run.ids[0], run.part))
        })
    }

    fn holders(&self, pack: SealId) -> Vec<NodeId> {
        self.machines.iter().filter(|(_, it)| it.holdings.has_on_disk(pack)).map(|(node, _)| *node).collect()
    }

    pub fn has_orphans(&self) -> bool {
        !self.unadmitted().is_empty()
    }

    /// Whether the tablet has acknowledged patches that the plants lack, and that it is bound to bring them.
    pub fn is_stranded(&self, tablet: NodeId) -> bool {
        let mut patches = self.machines[&tablet].saved.iter().flat_map(|saved| &saved.patches);
        patches.any(|(_, id)| !self.first_plant().things.contains(&id.0) && !self.is_past_bringing(tablet, &id.0))
    }

    /// Whether the node has a clone, or has lost a disk.
    pub fn has_other_lives(&self, node: NodeId) -> bool {
        self.machines[&node].losses > 0 || self.has_clone(node)
    }

    pub fn has_clone(&self, node: NodeId) -> bool {
        self.machines.values().filter(|it| it.writer == self.machines[&node].writer).count() > 1
    }

    /// How many sealed packs there have been, and how many of them have entries.
    pub fn packs(&self) -> (usize, usize) {
        (self.catalogue.sealed.len(), self.catalogue.sealed.values().filter(|pack| !pack.runs.is_empty()).count())
    }

    pub fn parts_at(&self, node: NodeId) -> BTreeSet<String> {
        self.machines[&node].holdings.runs().map(|run| run.part.clone()).collect()
    }

    /// Reads every part at the node.
    pub fn check_reads(&mut self, world: &World, node: NodeId) {
        for part in self.parts_at(node) {
            let plants = world.nodes().filter(|it| world.is_running(*it) && self.machines[it].role == Role::Plant);
            let is_lost = plants.map(|plant| self.lacks_what_went(plant, node, &part)).min() == Some(true);
            let is_gone =
                self.has_let_go_of(node, &part) && (is_lost || !world.replica(node).work_list().follows(&part));
            demand!("P8", self.read_latest(world, node, &part) || is_gone, "{node} still cannot read {part}");
        }
        self.check_history_hash(world, node);
    }

    pub fn check_log(&self, world: &World, node: NodeId) {
        let report = world.fetching(node, |it| it.verify(&mut |_| {})).expect("a healthy disk can be verified");
        // An adoption brings the lanes that a tablet had, which may be one side of an order.
        let Machine { role, holdings, .. } = &self.machines[&node];
        let is_complete = *role == Role::Plant && !holdings.runs().any(|run| run.is_adopted);
        let unchecked = is_complete && report.unchecked_receipt_count > 0;
        demand!("verify", report.is_sound() && !unchecked, "{node}: {report:?}");
    }
}
