//! A node is destroyed and never comes back, and an operator revokes it or, if it is a plant, may retire it instead.
//!
//! Until then others may rightly wait for it. Afterwards nothing may, but for history that lacks a retired plant's pack.

use super::Run;
use crate::NodeId;
use std::collections::BTreeSet;
use twinlaw_history::{Decree, Role};
use twinlaw_runtime::Code;

const RETRIES: usize = 10;
const RETRY_MS: u64 = 1_000;

#[derive(Clone, Copy)]
pub(super) struct Departure {
    node: NodeId,
    is_retired: bool,
    /// Some plant has refused to retire it for want of a majority.
    is_forced: bool,
    /// The plant that has taken the operator's word, and how many disks it had lost by then.
    told: Option<(NodeId, u32)>,
}

impl Run {
    pub(super) fn has_left(&self, node: NodeId) -> bool {
        self.faults.departures.iter().any(|it| it.node == node)
    }

    /// All that have not left.
    pub(super) fn nodes(&self) -> Vec<NodeId> {
        self.world.nodes().filter(|node| !self.has_left(*node)).collect()
    }

    /// A fleet keeps a plant and a tablet. A plant leaves only once all have met it, since no other can be retired.
    pub(super) fn leave(&mut self) -> Option<()> {
        let node = self.victim();
        let is_plant = self.plants.contains(&node);
        let kind = if is_plant { &mut self.plants } else { &mut self.tablets };
        if kind.len() < 2 || self.check.has_clone(node) || (is_plant && !self.check.reach.is_formed) {
            return None;
        }
        kind.retain(|other| *other != node);
        self.lose_disk(node);
        self.check.on_left(node);
        self.faults.flipped.remove(&node);
        let (index, is_retired) = (self.faults.departures.len(), is_plant && self.rng.bool());
        self.faults.departures.push(Departure { node, is_retired, is_forced: false, told: None });
        self.end_later(move |run| {
            run.reconfigure_without(node);
            run.tell_of_departure(index);
        });
        Some(())
    }

    /// A plant that was given the node as a peer or as a keeper is given the other plants too.
    fn reconfigure_without(&mut self, node: NodeId) {
        let (address, name) = (self.world.address(node), self.world.identity(node).enrolment().name().to_owned());
        let others = Vec::from_iter(self.plants.iter().map(|plant| self.world.address(*plant)));
        for plant in self.plants.clone() {
            let is_waiting = self.world.is_running(plant) && !self.world.replica(plant).is_ready();
            let config = self.world.config(plant);
            let (was_peer, was_keeper) = (config.peers.contains(&address), config.keepers.contains(&name));
            if was_peer {
                config.peers.retain(|peer| *peer != address && !others.contains(peer));
                config.peers.extend(others.clone());
            }
            config.keepers.retain(|keeper| *keeper != name);
            if was_keeper || (was_peer && is_waiting) {
                self.world.kill(plant);
            }
        }
    }

    /// No plant has taken the operator's word, or the one that did has lost a disk since. Once a retirement
    /// was forced, each is repeated until every plant goes by it, as the manual says.
    fn is_untold(&self, departure: &Departure) -> bool {
        let is_unaware = |it: &NodeId| self.world.is_running(*it) && !self.world.knows_gone(*it, departure.node);
        departure.told.is_none_or(|(plant, losses)| self.check.losses(plant) > losses)
            || (departure.is_retired
                && self.faults.departures.iter().any(|it| it.is_forced)
                && self.plants.iter().any(is_unaware))
    }

    /// The plants that have left, and may still count.
    pub(super) fn missed_plants(&self) -> impl Iterator<Item = NodeId> {
        let untold = self.faults.departures.iter().filter(|it| self.is_untold(it)).map(|it| it.node);
        untold.filter(|node| self.world.identity(*node).role() == Role::Plant)
    }

    pub(super) fn repeat_departures(&mut self) {
        for (index, departure) in self.faults.departures.clone().iter().enumerate() {
            if self.is_untold(departure) {
                self.tell_of_departure(index);
            }
        }
    }

    /// A plant refuses to retire another until it has noticed that the link is dead.
    pub(super) fn settle_departures(&mut self) {
        for _ in 0..RETRIES {
            if self.faults.departures.iter().any(|it| self.is_untold(it)) {
                self.repeat_departures();
                self.run_for(RETRY_MS);
            }
        }
    }

    /// A retired plant may still have its own packs. If history awaits one that is destroyed, the operator revokes it.
    pub(super) fn revoke_awaited_plants(&mut self) {
        for (index, Departure { node, is_retired, .. }) in self.faults.departures.clone().into_iter().enumerate() {
            let name = self.world.identity(node).enrolment().name().to_owned();
            let plants = self.plants.clone();
            let is_awaited = |plant| {
                let deferred = self.status(plant).exchange.deferred;
                deferred.iter().any(|it| it.awaits.contains(&name)) && self.check.needs_destroyed_pack_of(plant, node)
            };
            if is_retired && plants.into_iter().any(is_awaited) {
                self.check.tally.add("retired plants revoked, since their packs were awaited", 1);
                self.faults.departures[index] = Departure { node, is_retired: false, is_forced: false, told: None };
            }
        }
        self.settle_departures();
    }

    /// Whether this is a plant, and over half of the plants have left.
    fn leaves_too_few(&self, node: NodeId) -> bool {
        let is_plant = |node: NodeId| self.world.identity(node).role() == Role::Plant;
        let staying = BTreeSet::from_iter(self.plants.iter().map(|plant| self.world.identity(*plant).id()));
        is_plant(node) && staying.len() < self.faults.departures.iter().filter(|it| is_plant(it.node)).count()
    }

    fn tell_of_departure(&mut self, index: usize) -> Option<()> {
        let (plant, Departure { node, is_retired, is_forced, .. }) =
            (self.awake(self.plants.clone())?, self.faults.departures[index]);
        let (writer, name) = (self.world.identity(node).id(), self.world.identity(node).enrolment().name().to_owned());
        let (told, verb) = (Some((plant, self.check.losses(plant))), if is_retired { "retired" } else { "revoked" });
        tracing::info!(ms = self.world.now_ms(), "{node} is {verb} at {plant}");
        let began_ms = self.world.now_ms();
        // A handover ends only once over half of the plants that stay have saved it.
        let lacked_a_majority = move |run: &Run| {
            let is_sound = |it: &&NodeId| **it == plant || run.check.reach.is_faultless_since(plant, **it, began_ms);
            2 * run.plants.iter().filter(is_sound).count() <= run.plants.len()
        };
        let answered = move |run: &mut Run, answer: twinlaw_runtime::Result<()>| match answer {
            Ok(()) => {
                // The manual has the operator retire revoked plants too, where fewer than half are left.
                match !is_retired && run.leaves_too_few(node) {
                    true => run.faults.departures[index] = Departure { node, is_retired: true, is_forced, told: None },
                    false => run.faults.departures[index].told = told,
                }
                run.plants.iter().for_each(|other| run.check.reach.await_word(plant, *other));
                run.check.tally.add(if is_retired { "plants retired" } else { "nodes revoked" }, 1);
            }
            Err(error) if is_retired && !is_forced && error.kind() == Code::NoMajority => {
                run.faults.departures[index].is_forced = true;
                run.check.tally.add("retirements that had to be forced", 1);
            }
            Err(error) if is_retired && !is_forced && error.kind() == Code::OutOfTouch && lacked_a_majority(run) => {
                run.check.tally.add("retirements whose handover a fault held up", 1);
            }
            // The plant may still have a link to it, or may have forgotten it with a disk.
            Err(error) if is_retired => run.check.check_error(plant, &error, &[Code::Stopping, Code::BadInput]),
            Err(error) => run.check.check_error(plant, &error, &[Code::Stopping]),
        };
        if is_retired {
            // A plant that has lost its disk may know it only by the start of its id.
            let name = if self.rng.bool() { name } else { format!("{writer:.12}") };
            let pending = self.world.begin(plant, move |core, reply| core.retire(&[name], is_forced, reply));
            self.when(plant, pending, move |run, answer| answered(run, answer.map(drop)));
        } else {
            let last = self.world.replica(plant).store().snapshot().tips(writer).last().copied();
            let last = last.filter(|_| !self.one_in(4));
            let file = self.seal_decree(Decree::Revoke { writer, last });
            let pending = self.world.begin_import(plant, &file);
            self.when(plant, pending, move |run, answer| answered(run, answer.map(drop)));
        }
        Some(())
    }
}
