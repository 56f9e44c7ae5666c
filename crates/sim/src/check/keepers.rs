//! An order that is acknowledged with two copies has them, and so have its causes. Its plant never answers without it.
//!
//! The second half rests on a few assumptions. Each is an exact excuse here, and each use of one is counted.

mod sites;

use super::facts::{PackFacts, RunFacts, Thing};
use super::{Checker, Machine, demand};
use crate::{NodeId, World};
use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use twinlaw_history::{Keepers as List, SealId, WriterId};
use twinlaw_runtime::OrderAnswer;

/// A tick that its own plant said was on other plants.
struct Copied {
    plant: NodeId,
    tick: SealId,
    holders: BTreeSet<NodeId>,
    /// The keepers that it was answered under.
    keepers: List,
    /// Each list of keepers up to it in its chain, with the plants that had had that list by the answer.
    lists: Vec<(SealId, BTreeSet<NodeId>)>,
    /// Each cause, with the other plants whose logs had it then, and how many disks each had lost.
    causes: Vec<(Thing, Vec<(NodeId, u32)>)>,
    /// The last time that each of them was without it.
    lacked_ms: BTreeMap<NodeId, u64>,
    /// Its plant has once started while none of them had it. A backup may have brought it back to some since.
    was_destroyed: Cell<bool>,
    /// Its plant has once been ready without it. Keepers that lack it may have come to vouch for that plant since.
    was_missed: Cell<bool>,
}

/// When a copy of a plant's disk was made.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Age {
    /// The plant had no peer, and had not long been linked with any other.
    Alone,
    /// The same, but it had peers, and the copy is an image.
    Founding,
    #[default]
    Later,
}

/// An image on which a plant ran, and that has been replaced too.
struct PastImage {
    plant: NodeId,
    ran_ms: u64,
    held_from_ms: BTreeMap<SealId, u64>,
}

#[derive(Default)]
pub(super) struct Keepers {
    sites: sites::Sites,
    copied: Vec<Copied>,
    /// When each disk was last replaced, and whether by an image.
    rolled_back: BTreeMap<NodeId, (u64, bool)>,
    past_images: Vec<PastImage>,
    /// That of the copy which last replaced each disk.
    ages: BTreeMap<NodeId, Age>,
    /// The plants that `--keeper` limits to fewer than three keepers.
    with_named_keepers: BTreeSet<WriterId>,
}

impl Checker {
    /// An operator is needed only once no plant has a disk on which it was ready. A clone's cannot speak for its twin.
    pub fn on_founded_again(&mut self) {
        let established = self.plants().find(|(node, it)| it.is_established && !self.has_clone(*node)).map(|it| it.0);
        demand!("P8", established.is_none(), "the plants wait for an operator, though {established:?} has its disk");
        // It may now count fewer plants than there are.
        self.reach.is_formed = false;
        self.tally.add("fleets that an operator founds again", 1);
    }

    /// A tick, and those before it.
    fn chain_to(&self, tick: SealId) -> impl Iterator<Item = &Rc<PackFacts>> + Clone {
        let previous = |pack: &&Rc<PackFacts>| self.catalogue.sealed.get(&pack.seal.as_ref()?.previous?);
        std::iter::successors(self.catalogue.sealed.get(&tick), previous)
    }

    /// Whether the plant's disk is an image, or it has run on one without the pack since `since_ms`. A start may have heard that.
    fn is_image(&self, plant: NodeId, pack: SealId, since_ms: u64) -> bool {
        let has_lacked = |it: &PastImage| it.held_from_ms.get(&pack).is_none_or(|ms| *ms >= since_ms);
        self.keepers.rolled_back.get(&plant).is_some_and(|(_, is_image)| *is_image)
            || self.keepers.past_images.iter().any(|it| it.plant == plant && it.ran_ms >= since_ms && has_lacked(it))
    }

    /// Whether an image has taken the pack from each plant in `list` that has had it. A wipe or a restore leaves a trace,
    /// until the plant has been ready without the order. With a quorum of three, images at two hide it if the start could wait for no holder.
    fn is_taken_by_images(&self, copied: &Copied, pack: SealId, had: &BTreeSet<NodeId>, list: &List) -> bool {
        let Machine { writer, started_ms, .. } = self.machines[&copied.plant];
        // With no list, all other plants stand for one.
        let is_listed = |it: &WriterId| list.plants.contains(it) || (list.plants.is_empty() && *it != writer);
        let keepers = had.iter().filter(|it| is_listed(&self.machines[it].writer));
        let has_lacked = |it: &NodeId| self.machines[it].held_from_ms.get(&pack).is_none_or(|ms| *ms >= started_ms);
        let is_image = |it: &NodeId| self.is_image(*it, pack, started_ms);
        let (taken, left): (Vec<NodeId>, Vec<_>) =
            keepers.partition(|it| has_lacked(it) && (is_image(it) || copied.was_missed.get()));
        let is_one_left = list.quorum > 2 && left.len() == 1 && taken.len() >= 2;
        let holders = self
            .remaining_plants()
            .map(|(it, _)| it)
            .filter(|it| self.has_logged_throughout(&self.machines[it], pack, copied.plant));
        let holders = BTreeSet::from_iter(holders.chain(left.iter().copied()));
        let is_beyond_waiting =
            holders.len() == 1 || holders.iter().all(|it| self.count_sites([copied.plant, *it].into_iter()) > 1);
        taken.iter().any(is_image) && (left.is_empty() || (is_one_left && is_beyond_waiting))
    }

    /// Whether that is so of the tick and its own keepers, or of a later list and the keepers that this start believes in.
    fn is_hidden_by_images(&self, world: &World, node: NodeId, copied: &Copied) -> bool {
        let (machine, log) = (&self.machines[&node], world.replica(node).store().snapshot());
        let believed = log.declarations(machine.writer).last().and_then(|(_, lists)| lists.last());
        let believed = &believed.cloned().unwrap_or_default();
        let mut later = copied.lists.iter().filter(|(id, _)| !machine.holdings.seals.contains(id));
        // A keeper that got the list after the answer leads to the order too, if it has had it since before this start.
        let kept = |id: SealId| {
            let has_kept = move |it: &Machine| it.held_from_ms.get(&id).is_some_and(|ms| *ms < machine.started_ms);
            self.plants().filter(move |(_, it)| has_kept(it)).map(|(plant, _)| plant)
        };
        self.is_taken_by_images(copied, copied.tick, &copied.holders, &copied.keepers)
            || later.any(|(id, had)| self.is_taken_by_images(copied, *id, &(had | &kept(*id).collect()), believed))
    }

    /// The last list up to this tick. A tick from before its plant's first list is answered under the first that follows.
    fn keepers_of(&self, plant: NodeId, tick: SealId) -> List {
        let first_after = || {
            let held = self.machines[&plant].holdings.seals.iter().copied();
            let lists = held.filter(|id| self.catalogue.sealed[id].keepers.is_some());
            let later = lists.filter_map(|id| Some((self.chain_to(id).position(|it| it.id() == Some(tick))?, id)));
            self.catalogue.sealed[&later.min()?.1].keepers.clone()
        };
        self.chain_to(tick).find_map(|pack| pack.keepers.clone()).or_else(first_after).unwrap_or_default()
    }

    /// What a tick and those before it in its chain build on, and do not bring.
    fn causes_of(&self, tick: SealId) -> BTreeSet<Thing> {
        let chain = self.chain_to(tick);
        let brought: BTreeSet<_> = chain.clone().flat_map(|pack| pack.things()).collect();
        let causes = chain.flat_map(|pack| &pack.runs).flat_map(RunFacts::needs);
        causes.copied().filter(|cause| !brought.contains(cause)).collect()
    }

    pub(super) fn check_copies(&mut self, plant: NodeId, answer: &OrderAnswer) {
        let (tick, copies) = (answer.decision.tip.id, answer.copies as usize);
        let holders = &self.copied_to[&tick];
        demand!("keepers", holders.len() >= copies, "{plant} said {copies} copies, and only {holders:?} have had one");
        let may_count = |holder: &&NodeId| {
            let machine = &self.machines[*holder];
            machine.losses > 0 || machine.holdings.has_without_gap(tick)
        };
        let whole = holders.iter().filter(may_count).count();
        demand!(
            "keepers",
            whole >= copies,
            "{plant} said {copies} copies, and some of {holders:?} have a gap before it"
        );
        if copies >= 2 && answer.decision.writer == self.machines[&plant].writer {
            let holders = holders.iter().copied().filter(|holder| *holder != plant).collect();
            let mut causes = Vec::new();
            for cause in self.causes_of(tick) {
                let others = || self.plants().filter(|(other, _)| *other != plant);
                let count = 1 + others().filter(|(_, it)| it.ever_logged.contains(&cause)).count();
                demand!(
                    "keepers",
                    count >= copies,
                    "{plant} said {copies} copies of {tick:?}, and a cause has had {count}"
                );
                let holders = others().filter(|(_, it)| it.holdings.things.contains(&cause));
                causes.push((cause, holders.map(|(node, it)| (node, it.losses)).collect()));
            }
            let lists = self.chain_to(tick).filter(|pack| pack.keepers.is_some()).filter_map(|pack| pack.id());
            let lists = lists.map(|id| (id, self.copied_to[&id].clone())).collect();
            self.keepers.copied.push(Copied {
                keepers: self.keepers_of(plant, tick),
                lists,
                causes,
                plant,
                tick,
                holders,
                lacked_ms: BTreeMap::new(),
                was_destroyed: false.into(),
                was_missed: false.into(),
            });
            self.tally.add("orders acknowledged with copies", 1);
        }
    }

    pub fn on_keepers_named(&mut self, plant: WriterId) {
        self.keepers.with_named_keepers.insert(plant);
    }

    /// Slow keepers cost time and not copies, nor does one lost plant of four or more, and with no quorum in reach a tick still goes to any plant that is.
    pub(super) fn check_not_hurried(&mut self, plant: NodeId, sent_ms: u64, answer: &OrderAnswer) {
        let (tick, writer) = (answer.decision.tip.id, self.machines[&plant].writer);
        let others: Vec<_> =
            self.remaining_plants().filter(|(_, it)| it.writer != writer).map(|(node, _)| node).collect();
        if answer.copies >= 2 || others.is_empty() {
            return;
        }
        let is_calm = self.reach.are_all_linked_since(sent_ms);
        demand!("copies", !is_calm, "{plant} answered with one copy of {tick:?}, though every plant was in reach");
        let writers = BTreeSet::from_iter(self.remaining_plants().map(|(_, it)| it.writer));
        let has_spare =
            writers.len() >= 4 && !self.keepers.with_named_keepers.contains(&writer) && self.reach.is_formed;
        let has_quorum = has_spare && self.reach.are_all_but_one_linked_since(plant, sent_ms);
        demand!("copies", !has_quorum, "{plant} answered with one copy of {tick:?}, though only one plant was away");
        let near = others.iter().find(|other| self.reach.are_linked_since(plant, **other, sent_ms));
        let is_copied = self.copied_to[&tick].len() >= 2;
        demand!("copies", is_copied || near.is_none(), "{plant} answered before {near:?} or any other had {tick:?}");
    }

    /// The node's disk has been replaced by a copy, which may be one that it cannot tell from a disk that is current.
    pub fn on_rolled_back(&mut self, node: NodeId, unawares: bool, age: Age, now_ms: u64) {
        self.keepers.ages.insert(node, age);
        let Machine { started_ms, ran_ms, held_from_ms, .. } = &self.machines[&node];
        let earlier = self.keepers.rolled_back.insert(node, (now_ms, unawares));
        if earlier.is_some_and(|(ms, is_image)| is_image && ms <= *started_ms) {
            let image = PastImage { plant: node, ran_ms: *ran_ms, held_from_ms: held_from_ms.clone() };
            self.keepers.past_images.push(image);
        }
    }

    /// Call this before looking at what the node has gained.
    pub(super) fn note_lacking(&mut self, node: NodeId, now_ms: u64) {
        let (held, copied) = (&self.machines[&node].holdings, self.keepers.copied.iter_mut());
        for copied in copied.filter(|copied| copied.holders.contains(&node) && !held.has_on_disk(copied.tick)) {
            copied.lacked_ms.insert(node, now_ms);
        }
    }

    /// Whether the plant's log has had the tick since before this start of `node`.
    fn has_logged_throughout(&self, plant: &Machine, tick: SealId, node: NodeId) -> bool {
        plant.logged_from_ms.get(&tick).is_some_and(|ms| *ms <= self.machines[&node].started_ms)
    }

    /// A plant that this start knows of, that has had the tick all along, and that no fault has kept from saying so.
    fn overlooked_holder(&self, world: &World, node: NodeId, tick: SealId) -> Option<NodeId> {
        let is_in_reach = |other: NodeId| {
            self.reach.is_clear_since(node, other, self.machines[&node].started_ms) && world.knows_of(node, other)
        };
        let holders = self.plants().filter(|(_, it)| self.has_logged_throughout(it, tick, node));
        holders.map(|(other, _)| other).find(|other| is_in_reach(*other) && !self.has_clone_without(*other, tick, node))
    }

    /// Whether another process has the plant's key, and could have spoken for it without the tick during this start.
    fn has_clone_without(&self, plant: NodeId, tick: SealId, node: NodeId) -> bool {
        let mut clones =
            self.plants().filter(|(other, it)| *other != plant && it.writer == self.machines[&plant].writer);
        clones.any(|(_, clone)| !self.has_logged_throughout(clone, tick, node))
    }

    /// Whether the plant lacks an earlier pack of the tick's chain, which none of the tick's holders has kept either.
    fn is_behind_a_lost_pack(&self, node: NodeId, copied: &Copied) -> bool {
        let machine = &self.machines[&node];
        let has_kept = |holder: &NodeId, id: &SealId| {
            self.machines[holder].held_from_ms.get(id).is_some_and(|ms| *ms <= machine.started_ms)
        };
        let mut earlier = self.chain_to(copied.tick).skip(1).filter_map(|pack| pack.id());
        earlier.any(|id| !machine.holdings.has_on_disk(id) && !copied.holders.iter().any(|it| has_kept(it, &id)))
    }

    /// Whether an image has put the plant back to the fleet's founding, and nothing that it can reach tells it of a holder.
    fn is_founding_again(&self, world: &World, node: NodeId, holders: &[&NodeId]) -> bool {
        let is_in_reach = |other: NodeId| self.reach.is_clear_since(node, other, self.machines[&node].started_ms);
        let knows_a_holder = |plant: NodeId| holders.iter().any(|holder| world.knows_of(plant, **holder));
        let could_tell = |plant: NodeId| {
            holders.iter().any(|holder| world.knows_by_key(plant, **holder))
                || (world.replica(plant).is_ready() && knows_a_holder(plant))
        };
        let mut heard = self.plants().map(|(it, _)| it).filter(|it| is_in_reach(*it) && world.knows_of(node, *it));
        self.keepers.ages.get(&node) == Some(&Age::Founding)
            && !knows_a_holder(node)
            && !holders.iter().any(|holder| is_in_reach(**holder))
            && !heard.any(|it| world.is_running(it) && could_tell(it))
    }

    pub(super) fn on_ready(&mut self, world: &World, node: NodeId) {
        world.nodes().for_each(|holder| self.note_lacking(holder, world.now_ms()));
        let machine = &self.machines[&node];
        let (held, mut excuses, since_ms) = (&machine.holdings, BTreeSet::new(), Some(machine.started_ms));
        let own = self.keepers.copied.iter().filter(|copied| copied.plant == node);
        for copied in own.filter(|copied| !held.seals.contains(&copied.tick)) {
            let has_lost = |holder: &NodeId| copied.lacked_ms.get(holder).copied() >= since_ms;
            let (tick, left): (_, Vec<_>) = (copied.tick, copied.holders.iter().filter(|it| !has_lost(it)).collect());
            let (now_ms, overlooked) = (world.now_ms(), self.overlooked_holder(world, node, tick));
            demand!(
                "keepers",
                overlooked.is_none(),
                "{node} is ready at {now_ms} ms without {tick:?}, which {overlooked:?} has in reach"
            );
            copied.was_destroyed.set(copied.was_destroyed.get() || left.is_empty());
            let is_cloned = |plant: &NodeId| self.has_clone_without(*plant, tick, node);
            let is_lost = |(cause, holders): &(Thing, Vec<(NodeId, u32)>)| {
                let is_unheard = |(it, losses): &(NodeId, u32)| self.machines[it].losses > *losses || is_cloned(it);
                !held.things.contains(cause) && holders.iter().all(is_unheard)
            };
            let known: Vec<_> = left.iter().filter(|holder| world.knows_of(node, ***holder)).collect();
            excuses.insert(if copied.was_destroyed.get() && left.len() < copied.holders.len() {
                "excused: starts without an order, since every copy was destroyed"
            } else if self.is_behind_a_lost_pack(node, copied) {
                "excused: starts without an order, since every holder lost an earlier tick of its chain"
            } else if copied.causes.iter().any(is_lost) {
                "excused: starts without an order, since every plant with one of its causes lost a disk or has a clone"
            } else if self.is_hidden_by_images(world, node, copied) {
                "excused: starts without an order, since images took it or its list from every keeper"
            } else if self.keepers.ages.get(&node) == Some(&Age::Alone) && known.is_empty() {
                "excused: starts without an order, since its disk was put back to when it was a fleet of one"
            } else if self.is_founding_again(world, node, &left) {
                "excused: starts without an order, since images put it back to before it had met any holder"
            } else {
                let cloned = is_cloned(&node) || copied.holders.iter().any(is_cloned);
                demand!(
                    "keepers",
                    cloned,
                    "{node} is ready at {now_ms} ms without {tick:?}, which {left:?} keep. It knows of {known:?}"
                );
                "excused: starts without an order, since the plant or a keeper has a clone"
            });
            copied.was_missed.set(true);
        }
        let had_copied = self.keepers.copied.iter().any(|copied| copied.plant == node);
        self.tally.add(
            "starts of a plant that had copied orders and has lost a disk",
            (had_copied && machine.losses > 0).into(),
        );
        excuses.into_iter().for_each(|excuse| self.tally.add(excuse, 1));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOLD: &str = r#"{"key":"k","by":"quality","steps":[{"kind":"hold","part":"A","ref":"H","text":"check"}]}"#;

    /// What has become of the plant's one peer.
    #[derive(Debug, Clone, Copy)]
    enum Peer {
        RolledBack,
        Running,
        Restarted,
    }

    #[test]
    fn a_wiped_keeper_counts_as_an_image_only_if_it_ran_on_one_without_the_pack_during_the_start() {
        let pack = SealId([1; 32]);
        // The image comes at 100 ms and the wipe at 300 ms. The keeper runs for 20 ms.
        let cases =
            [(200, false, 150, true), (50, false, 150, false), (200, true, 150, false), (200, false, 250, false)];
        for case @ (ran_ms, has_pack, since_ms, counts) in cases {
            let (mut world, mut check) = (World::new(1), Checker::default());
            let keeper = world.add_plant("keeper", &[]);
            check.add(&world, keeper);
            check.on_rolled_back(keeper, true, Age::Later, 100);
            (check.machine(keeper).started_ms, check.machine(keeper).ran_ms) = (ran_ms, ran_ms + 20);
            check.machine(keeper).held_from_ms.extend(has_pack.then_some((pack, 10)));
            check.on_rolled_back(keeper, false, Age::Later, 300);
            assert_eq!(check.is_image(keeper, pack, since_ms), counts, "{case:?}");
        }
    }

    #[test]
    fn a_start_from_the_founding_is_excused_only_where_the_plant_cannot_hear_of_a_holder() {
        let cases = [
            (Peer::RolledBack, true, true),
            (Peer::RolledBack, false, false),
            (Peer::Running, true, false),
            (Peer::Restarted, true, false),
        ];
        for (age_ms, (case, is_cut, is_hidden)) in [98, 500].into_iter().flat_map(|ms| cases.map(|it| (ms, it))) {
            let (mut world, mut check) = (World::new(1), Checker::default());
            let peer = world.add_plant("peer", &[]);
            let plant = world.add_plant("plant", &[peer]);
            world.run_for(age_ms);
            let images = [plant, peer].map(|it| world.backup(it));
            let holders = ["h0", "h1", "h2"].map(|name| world.add_plant(name, &[peer]));
            world.run_until_quiet();
            world.isolate(&[peer]);
            assert!(world.order(plant, HOLD).unwrap().copies >= 3);
            world.restore(plant, &images[0]);
            match case {
                Peer::RolledBack => world.restore(peer, &images[1]),
                Peer::Running => {}
                Peer::Restarted => world.kill(peer),
            }
            world.heal();
            if is_cut {
                world.isolate(&holders);
            }
            if !world.is_running(peer) {
                world.start(peer).unwrap();
            }
            world.start(plant).unwrap();

            let plants = Vec::from_iter(world.nodes());
            plants.iter().for_each(|it| check.add(&world, *it));
            check.machine(plant).started_ms = world.now_ms();
            check.reach.look(&world, &plants, &BTreeSet::new());
            for age in [Age::Founding, Age::Later] {
                check.on_rolled_back(plant, true, age, world.now_ms());
                let is_excused = check.is_founding_again(&world, plant, &holders.each_ref());
                assert_eq!(is_excused, is_hidden && age == Age::Founding, "{case:?} at {age_ms} ms");
            }

            world.run_for(20_000);
            let has_order = |world: &World| world.read(plant, "A").is_ok_and(|it| it["status"] == "held");
            assert_eq!(world.replica(plant).is_ready() && !has_order(&world), is_hidden, "{case:?} at {age_ms} ms");
            world.heal();
            assert!(world.run_until(60_000, has_order));
        }
    }
}
