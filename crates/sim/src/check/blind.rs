//! P9: unless its order says otherwise, a release is judged against every order that a majority of the plants held 5 s
//! before. If they had admitted the order, its receipt also builds on it.
//!
//! The 5 s are counted back from when the core handed out the job that committed the release. That is the last moment at
//! which it could have refused, so a pause before then is no excuse.

use super::facts::PackFacts;
use super::{Checker, Machine, NOTED_MS, demand};
use crate::{NodeId, World};
use std::collections::BTreeSet;
use std::rc::Rc;
use twinlaw_history::{KeyId, SealId, WriterId};

const BEFORE_MS: u64 = 5_000;
const WAIT_MS: u64 = 30_000;

impl Checker {
    fn plant_writers(&self) -> BTreeSet<WriterId> {
        self.plants().map(|(_, plant)| plant.writer).collect()
    }

    /// Whether a majority of the plants have held a tick from that time on. A plant counts only with all its clones.
    fn has_majority_since(&self, from_ms: impl Fn(&Machine) -> Option<u64>, since_ms: u64) -> bool {
        let all = self.plant_writers();
        let lacking = self.plants().filter(|(_, it)| from_ms(it).is_none_or(|ms| ms > since_ms));
        let lacking: BTreeSet<WriterId> = lacking.map(|(_, plant)| plant.writer).collect();
        2 * (all.len() - lacking.len()) > all.len()
    }

    /// The plant has been seen to count with no doubt, or it has released a part.
    pub fn on_fleet_known(&mut self, plant: NodeId, now_ms: u64) {
        self.machine(plant).knew_fleet_ms.get_or_insert(now_ms);
    }

    /// The plant has started again, and may not have saved what it had just learned.
    pub(super) fn forget_an_unnoted_fleet(&mut self, plant: NodeId) {
        let (has_failed, ran_ms) = (self.has_failed(plant), self.machines[&plant].ran_ms);
        self.machine(plant).knew_fleet_ms.take_if(|ms| *ms > 0 && (has_failed || ran_ms < *ms + NOTED_MS));
    }

    /// Every plant counts, with no doubt.
    pub fn on_all_seated(&mut self, now_ms: u64) {
        Vec::from_iter(self.remaining_plants().map(|it| it.0))
            .into_iter()
            .for_each(|it| self.on_fleet_known(it, now_ms));
        self.has_lost_a_founder = false;
    }

    /// Whether half of the plants may have had no seat at that time. A plant that has yet to join has none either.
    fn may_await_an_operator(&self, since_ms: u64) -> bool {
        let is_seated = |(plant, it): &(NodeId, &Machine)| {
            !self.has_clone(*plant) && it.knew_fleet_ms.is_some_and(|ms| ms <= since_ms)
        };
        self.has_lost_a_founder || 2 * self.remaining_plants().filter(is_seated).count() <= self.plant_writers().len()
    }

    /// Only a release is refused for being out of touch, only after its wait or to let another order by, and only if a
    /// fault is behind it.
    pub fn check_out_of_touch(
        &mut self,
        plant: NodeId,
        key: KeyId,
        sent_ms: u64,
        now_ms: u64,
        is_in_the_way: bool,
        detail: &str,
    ) {
        let (writers, first_sent_ms) = (self.plant_writers().len(), self.first_sent_ms_of_release(key));
        let has_waited = first_sent_ms.is_some_and(|first_ms| is_in_the_way || first_ms + WAIT_MS <= now_ms);
        // The refusal's words excuse nothing by themselves, but they must say what ends the wait.
        let names_remedy =
            detail.contains("`twinlaw found") || (self.has_clone(plant) && detail.contains("Stop one of the two"));
        let awaits_an_operator = self.may_await_an_operator(sent_ms) && names_remedy;
        let may_wait = writers > 1 || awaits_an_operator;
        demand!("P9", has_waited && may_wait, "{plant} refused the order with key {key:?} as out of touch");
        let is_calm = self.reach.are_all_linked_since(sent_ms) && self.reach.overloaded_until_ms <= sent_ms;
        demand!(
            "P9",
            !is_calm || awaits_an_operator,
            "{plant} is out of touch, though every plant has been in reach since {sent_ms} ms"
        );
        self.tally.add("releases refused as out of touch", 1);
    }

    /// The plant has accepted a release of the part, in a job that it handed out at `decided_ms`.
    pub(super) fn check_not_blind(&mut self, world: &World, plant: NodeId, part: &str, decided_ms: u64) {
        self.on_fleet_known(plant, world.now_ms());
        let Some(before_ms) = decided_ms.checked_sub(BEFORE_MS) else { return };
        let held = &self.machines[&plant].holdings;
        let at_hand = held.shelved_with_causes().flat_map(|pack| pack.things()).collect::<BTreeSet<_>>();
        let is_missed = |(id, tick): &(&SealId, &Rc<PackFacts>)| {
            let orders = tick.runs.iter().filter(|run| run.part == part && run.order.is_some());
            let unread = Vec::from_iter(orders.flat_map(|run| &run.ids).filter(|id| !held.things.contains(&id.0)));
            // A tick may wait only in memory. That excuses no release past a hold in it that nobody has asked to lift.
            let is_in_memory = || {
                world.is_deferred_on(plant, part, **id)
                    && !self.releases.open().any(|(hold, _)| unread.contains(&&hold))
            };
            let is_unseen = || !unread.iter().all(|id| at_hand.contains(&id.0)) && !is_in_memory();
            !unread.is_empty()
                && (self.has_majority_since(|it| it.logged_from_ms.get(id).copied(), before_ms)
                    || (is_unseen() && self.has_majority_since(|it| it.held_from_ms.get(id).copied(), before_ms)))
        };
        let missed = self.catalogue.sealed.iter().find(is_missed).map(|(id, _)| *id);
        if self.reach.is_formed {
            demand!("P9", missed.is_none(), "{plant} released {part} at {decided_ms} ms without the tick {missed:?}");
        } else if missed.is_some() {
            self.tally.add("excused: blind releases before all plants had met", 1);
        }
    }
}
