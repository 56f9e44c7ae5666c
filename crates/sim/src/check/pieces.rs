//! P3 and P5: no plant by itself shows a piece of a shift or an order, or steps over a gap in a chain, until the whole is
//! gone for good. It is gone once its writer and every plant have turned out to lack it.

use super::facts::{PackFacts, RunFacts, Thing};
use super::{Checker, Machine, demand};
use crate::{NodeId, World};
use std::collections::BTreeSet;
use std::rc::Rc;
use twinlaw_history::{EntryId, Role, SealId};

impl Checker {
    /// From now on an operator may have told this plant that any pack is gone.
    pub fn on_operator_adopts(&mut self, plant: NodeId) {
        self.told_to_adopt.insert(plant);
    }

    fn previous(&self, pack: &PackFacts) -> Option<&Rc<PackFacts>> {
        self.catalogue.sealed.get(&pack.seal.as_ref()?.previous?)
    }

    /// The pack, those before it in its chain, and those after it in its shift.
    fn owed_with<'a>(&'a self, pack: &'a Rc<PackFacts>) -> Vec<&'a Rc<PackFacts>> {
        let next = |pack: &&'a Rc<PackFacts>| {
            let id = pack.seal.as_ref().filter(|seal| seal.more)?.id;
            self.catalogue.sealed.values().find(|it| it.seal.as_ref().is_some_and(|seal| seal.previous == Some(id)))
        };
        let earlier = std::iter::successors(self.previous(pack), |pack| self.previous(pack));
        earlier.chain(std::iter::successors(Some(pack), next)).collect()
    }

    /// A node that was bound to be asked for the pack, and that has had it all the time since `since_ms`.
    fn holder_of(&self, is_known: impl Fn(NodeId) -> bool, id: SealId, since_ms: u64) -> Option<NodeId> {
        let writer = self.catalogue.sealed[&id].writer();
        let is_asked = |node, it: &Machine| Some(it.writer) == writer || (it.role == Role::Plant && is_known(node));
        let has_had = |node: &NodeId| self.machines[node].held_from_ms.get(&id).is_some_and(|ms| *ms <= since_ms);
        self.machines.iter().filter(|(node, it)| is_asked(**node, it)).find_map(|(node, machine)| {
            let mut lives = self.machines.iter().filter(|(_, it)| it.writer == machine.writer);
            lives.all(|(life, _)| has_had(life)).then_some(*node)
        })
    }

    /// Whether the entry is only on the plant's shelf, and rests on something of which a fault has destroyed every pack,
    /// and of which the plant has not even the run. Only an operator can have it shown.
    pub(super) fn is_stranded_at(&self, plant: NodeId, entry: EntryId) -> bool {
        let held = &self.machines[&plant].holdings;
        let has = |pack: &PackFacts, thing: &Thing| pack.things().any(|it| it == *thing);
        let is_destroyed = |thing: &Thing| {
            let mut sources = self.catalogue.sealed.iter().filter(|(_, pack)| has(pack, thing));
            sources.all(|(id, _)| self.ledger.destroyed_packs.contains(id))
        };
        let (mut open, mut seen) = (vec![entry.0], BTreeSet::new());
        while let Some(thing) = open.pop() {
            if held.things.contains(&thing) || !seen.insert(thing) {
                continue;
            }
            let holders = Vec::from_iter(held.shelved_with_causes().filter(|pack| has(pack, &thing)));
            if holders.is_empty() && thing != entry.0 && is_destroyed(&thing) {
                return true;
            }
            let packs = holders.into_iter().flat_map(|pack| self.owed_with(pack));
            let packs = packs.filter(|pack| pack.id().is_none_or(|id| held.has_on_disk(id)));
            for run in packs.flat_map(|pack| &pack.runs) {
                open.extend(run.needs().copied().chain([run.ids[0].0]));
            }
        }
        false
    }

    /// Why the run may not be shown yet, if it was sealed in `source`.
    fn objection(&self, world: &World, plant: NodeId, run: &RunFacts, source: &Rc<PackFacts>) -> Option<String> {
        let held = &self.machines[&plant].holdings;
        let since_ms = self.first_shelved_ms.get(&run.ids[0]).copied().unwrap_or(world.now_ms());
        // A plant that has never been linked with this fleet cannot be asked, since nobody here can know that it exists.
        let is_known = |other| self.reach.is_formed || other == plant || world.knows_of(plant, other);
        let is_unshown = |pack: &&Rc<PackFacts>| pack.ids().any(|id| !held.things.contains(&id.0));
        self.owed_with(source).into_iter().filter(is_unshown).filter_map(|pack| pack.id()).find_map(|id| {
            // What is on this plant's own shelf waits for a cause, and is not what has to be gone.
            let holder = self.holder_of(is_known, id, since_ms).filter(|_| !held.has_on_disk(id))?;
            Some(format!("{holder} still has the pack {id:?}"))
        })
    }

    /// `tick` is the plant's own and is new, and is among its holdings, as is the rest of its commit.
    pub(super) fn check_adoptions(&mut self, world: &World, plant: NodeId, tick: &PackFacts) {
        for run in tick.runs.iter().filter(|run| run.is_adopted) {
            let has_run = |pack: &&Rc<PackFacts>| pack.runs.iter().any(|it| !it.is_adopted && it.ids == run.ids);
            // A tablet that was restored can have sealed one run twice.
            let sources = self.catalogue.sealed.values().filter(has_run);
            let objections: Option<Vec<_>> = sources.map(|it| self.objection(world, plant, run, it)).collect();
            let objection = objections.and_then(|mut all| all.pop()).filter(|_| !self.told_to_adopt.contains(&plant));
            demand!("pieces", objection.is_none(), "{plant} adopted {:?} of {}: {objection:?}", run.ids[0], run.part);
            self.tally.add("runs adopted", 1);
        }
    }
}
