//! P3: each suffix is admitted whole or not at all, and in causal order.

use super::facts::{PackFacts, RunFacts};
use super::{Checker, Machine, demand};
use crate::{NodeId, World};
use foldhash::HashSet;
use twinlaw_history::Role;
use twinlaw_laws::RECALLS;
use twinlaw_runtime::WorkList;

/// `pack` is the next in the node's log.
pub(super) fn check_causes(node: NodeId, machine: &Machine, pack: &PackFacts) {
    let held = &machine.holdings;
    if let Some(previous) = pack.seal.as_ref().and_then(|seal| seal.previous) {
        let is_own_stump = pack.writer() == Some(machine.writer) && held.let_go.seals.contains(&previous);
        demand!(
            "P3",
            held.seals.contains(&previous) || is_own_stump,
            "{node} admitted a pack before its previous seal {previous:?}"
        );
    }
    let mut earlier: HashSet<_> = pack.blobs.iter().copied().collect();
    for run in &pack.runs {
        let complete = run.causes.iter().all(|cause| held.things.contains(cause) || earlier.contains(cause));
        demand!("P3", complete, "{node} admitted {:?} of {} before one of its causes", run.ids[0], run.part);
        earlier.extend(run.ids.iter().map(|id| id.0));
    }
    // The format does not make those causes of an adopted receipt.
    for run in pack.runs.iter().filter(|run| machine.role == Role::Plant && !run.is_adopted) {
        let complete = run.named.iter().all(|named| held.things.contains(named) || earlier.contains(named));
        demand!("P3", complete, "{node} admitted a receipt of {} before a basis that it names", run.part);
    }
}

/// Only its writer may show the first packs of a shift without the rest.
pub(super) fn check_tips(node: NodeId, machine: &Machine) {
    for (id, pack) in &machine.holdings.open {
        let is_own = machine.role == Role::Tablet && pack.writer() == Some(machine.writer);
        demand!("P3", is_own, "{node} shows half a shift, which ends at {id:?}");
    }
}

impl Machine {
    pub(super) fn has_run_without_pack(&self) -> bool {
        let sealed = self.holdings.log.iter().filter(|pack| pack.seal.is_some());
        let sealed: HashSet<_> = sealed.flat_map(|pack| pack.ids()).collect();
        self.holdings.runs().flat_map(|run| &run.ids).any(|id| !sealed.contains(id))
    }

    fn has_more_than_own_patches(&self, part: &str) -> bool {
        let mut others = self.holdings.log.iter().filter(|pack| pack.writer() != Some(self.writer));
        others.any(|pack| pack.runs.iter().any(|run| run.part == part))
    }
}

impl Checker {
    /// A tablet that follows everything may refuse a part that has joined, if it has a run without its pack. If it goes back to a
    /// list then, it may until a plant has served that. With any list it may if the lane has only its own patches, and another
    /// on the list has more.
    pub(super) fn may_withhold(&self, world: &World, node: NodeId, part: &str) -> bool {
        let (machine, replica) = (&self.machines[&node], world.replica(node));
        let waits = match &*replica.work_list() {
            WorkList::All => machine.has_run_without_pack(),
            WorkList::Parts(list) => {
                let has_more = |part: &str| machine.has_more_than_own_patches(part);
                machine.went_back_waiting || (!has_more(part) && list.iter().any(|other| has_more(other)))
            }
        };
        let has_joined = replica.work_list().follows(part)
            && super::list_before_growth(replica).is_some_and(|old| !old.follows(part));
        let has_all = machine.holdings.runs().any(|run| run.part == part) && !self.lacks_what_went(node, node, part);
        let is_back = replica.work_list().follows(part) && !has_joined && has_all;
        (machine.role == Role::Tablet && waits && has_joined) || (self.has_let_go_of(node, part) && !is_back)
    }

    /// A tablet has just shown this part. If it follows everything, or the part is on its list with only its own patches, it must
    /// have the part's runs of each pack of which it shows another, unless that one is a piece or was sealed twice.
    pub(super) fn check_no_half(&self, world: &World, node: NodeId, part: &str) {
        let (machine @ Machine { holdings, role, is_whole, .. }, replica) =
            (&self.machines[&node], world.replica(node));
        let list = replica.work_list();
        let has_joined = list.follows(part) && super::list_before_growth(replica).is_some_and(|old| !old.follows(part));
        if *role != Role::Tablet || !(*is_whole || (has_joined && !machine.has_more_than_own_patches(part))) {
            return;
        }
        let has = |run: &RunFacts| run.ids.iter().all(|id| holdings.things.contains(&id.0));
        let packs = || self.catalogue.sealed.values();
        let is_only_there = |run: &RunFacts| !run.is_adopted && packs().filter(|it| it.has(&run.ids[0].0)).count() == 1;
        for pack in packs().filter(|pack| pack.runs.iter().any(|run| run.part == part && !has(run))) {
            let others =
                pack.runs.iter().filter(|run| run.part != part && run.part != RECALLS && list.follows(&run.part));
            let mut held = others.filter(|run| has(run) && is_only_there(run));
            let shown = held.find(|run| world.read(node, &run.part).is_ok()).map(|run| &run.part);
            demand!("P3", shown.is_none(), "{node} shows {:?} on {shown:?} and not on {part}", pack.id());
        }
    }
}
