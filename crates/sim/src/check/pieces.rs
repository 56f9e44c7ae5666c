//! P3 and P5: no plant by itself shows a piece of a shift or an order, or steps over a gap in a chain, until the whole is
//! gone for good. It is gone once its writer and every plant have turned out to lack it.

use super::facts::{PackFacts, RunFacts, Thing};
use super::holdings::Holdings;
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

    /// How many adopted runs the plant's history has, whichever plant adopted them.
    pub fn runs_adopted_at(&self, plant: NodeId) -> usize {
        self.machines[&plant].holdings.log.iter().flat_map(|pack| &pack.runs).filter(|run| run.is_adopted).count()
    }

    /// The parts with a run in the plant's log since it had more than `adopted` adopted runs. An adoption changes its
    /// own lanes, lets deferred history in, and may bring voids and holds.
    pub fn parts_since_adoption(&self, plant: NodeId, adopted: usize) -> BTreeSet<String> {
        let mut count = 0;
        let runs = self.machines[&plant].holdings.log.iter().flat_map(|pack| &pack.runs);
        let later = runs.skip_while(|run| {
            count += usize::from(run.is_adopted);
            count <= adopted
        });
        later.map(|run| run.part.clone()).collect()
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

    /// Whether the plant has not even the run with this thing, and a fault has destroyed every pack with it.
    fn is_gone(&self, held: &Holdings, thing: &Thing) -> bool {
        let mut sources = self.catalogue.sealed.iter().filter(|(_, pack)| pack.has(thing));
        !held.things.contains(thing)
            && !held.shelved_with_causes().any(|pack| pack.has(thing))
            && sources.all(|(id, _)| self.ledger.destroyed_packs.contains(id))
    }

    /// The packs on the plant's shelf that must be admitted before these things can be, or with them.
    fn shelved_under<'a>(&'a self, held: &'a Holdings, mut open: Vec<Thing>) -> Vec<&'a Rc<PackFacts>> {
        let (mut under, mut seen) = (Vec::<&Rc<PackFacts>>::new(), BTreeSet::new());
        while let Some(thing) = open.pop() {
            if held.things.contains(&thing) || !seen.insert(thing) {
                continue;
            }
            let holders = held.shelved_with_causes().filter(|pack| pack.has(&thing));
            for pack in holders.flat_map(|pack| self.owed_with(pack)) {
                if pack.id().is_none_or(|id| held.has_on_disk(id)) && !under.iter().any(|it| Rc::ptr_eq(it, pack)) {
                    open.extend(pack.runs.iter().flat_map(|run| run.needs().copied().chain([run.ids[0].0])));
                    under.push(pack);
                }
            }
        }
        under
    }

    /// Whether the entry is only on the plant's shelf, and rests on something that is gone.
    pub(super) fn is_stranded_at(&self, plant: NodeId, entry: EntryId) -> bool {
        let held = &self.machines[&plant].holdings;
        let runs = self.shelved_under(held, vec![entry.0]).into_iter().flat_map(|pack| &pack.runs);
        runs.flat_map(RunFacts::needs).any(|thing| self.is_gone(held, thing))
    }

    /// Whether the run, or one that it descends from, has a cause that is gone. The rest of their packs is no matter.
    fn is_unreadable(&self, held: &Holdings, run: &RunFacts) -> bool {
        let (mut open, mut seen) = (run.causes.clone(), BTreeSet::new());
        while let Some(thing) = open.pop() {
            if self.is_gone(held, &thing) {
                return true;
            }
            if !held.things.contains(&thing) && seen.insert(thing) {
                let runs = held.shelved_with_causes().flat_map(|pack| &pack.runs);
                open.extend(runs.filter(|it| it.ids.contains(&EntryId(thing))).flat_map(|it| &it.causes));
            }
        }
        false
    }

    /// The other tablets with a shift that has an unreadable run, and on which this tablet's patches rest.
    pub fn unreadable_shifts_under(&self, plant: NodeId, tablet: NodeId) -> Vec<NodeId> {
        let (held, own) = (&self.machines[&plant].holdings, &self.machines[&tablet]);
        let mut under = self.shelved_under(held, own.saved.iter().flat_map(|saved| saved.things()).collect());
        under.retain(|pack| pack.runs.iter().any(|run| self.is_unreadable(held, run)));
        let others = self.machines.iter().filter(|(_, it)| it.role == Role::Tablet && it.writer != own.writer);
        let writers = others.filter(|(_, it)| under.iter().any(|pack| pack.writer() == Some(it.writer)));
        writers.map(|(node, _)| *node).collect()
    }

    /// Whether something on the plant's shelf follows, builds on or is a piece of a destroyed pack of this writer, or is a
    /// tick of this writer with a cause that is gone. The writer's own log would have that cause.
    pub fn needs_destroyed_pack_of(&self, plant: NodeId, writer: NodeId) -> bool {
        let (held, writer) = (&self.machines[&plant].holdings, Some(self.machines[&writer].writer));
        let own = held.shelved().filter(|pack| pack.writer() == writer).flat_map(|pack| &pack.runs);
        if own.flat_map(RunFacts::needs).any(|thing| self.is_gone(held, thing)) {
            return true;
        }
        let destroyed = self.ledger.destroyed_packs.iter().filter(|id| !held.has_on_disk(**id));
        destroyed.map(|id| &self.catalogue.sealed[id]).filter(|lost| lost.writer() == writer).any(|lost| {
            held.shelved_with_causes().any(|pack| {
                let mut things = pack.runs.iter().flat_map(|run| run.needs().chain([&run.ids[0].0]));
                things.any(|thing| lost.has(thing) && !held.things.contains(thing))
                    || self.previous(pack).is_some_and(|previous| previous.id() == lost.id())
            })
        })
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
