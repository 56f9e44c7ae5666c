//! Every plant counts and releases again: unaided while over half of the seats are left, and else after `found --force`.
//!
//! A seat is a plant that counts. It is *left* if that plant has not departed, and has never lost its disk or has caught up since.

use super::Run;
use crate::NodeId;
use crate::check::demand;
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::Role;
use twinlaw_runtime::Status;

/// Long enough to notice dead links, dial again, and catch up.
const SETTLE_MS: u64 = 40_000;
const POLL_MS: u64 = 1_000;

type Statuses = BTreeMap<NodeId, Status>;

/// A plant that waits for a handover does not say whether it is in doubt too, so it is taken to be.
fn is_in_doubt(status: &Status) -> bool {
    status.counting_problem.is_some()
}

impl Run {
    fn is_harmed(&self, plant: NodeId) -> bool {
        self.has_left(plant) || self.check.losses(plant) > 0 || self.check.has_clone(plant)
    }

    /// How many of all the plants that the fleet has had are each. A plant and its clones are one.
    fn harmed_and_unharmed(&self) -> (usize, usize) {
        let plants = self.world.nodes().filter(|node| self.world.identity(*node).role() == Role::Plant);
        let states = BTreeMap::from_iter(plants.map(|plant| (self.world.identity(plant).id(), self.is_harmed(plant))));
        let harmed = states.values().filter(|is_harmed| **is_harmed).count();
        (harmed, states.len() - harmed)
    }

    pub(super) fn note_a_whole_fleet(&mut self) {
        // A disk that is lost before `found` has ended makes that need force.
        if self.world.is_being_founded() || self.harmed_and_unharmed().0 > 0 {
            return;
        }
        let counts_all = |plant: &NodeId| {
            let counted = || self.world.core(*plant).as_plant().counted_plants().len();
            self.world.is_running(*plant) && self.world.replica(*plant).is_ready() && counted() == self.plants.len()
        };
        self.check.have_all_counted |= self.plants.iter().all(counts_all);
        self.faults.was_whole |= self.check.reach.is_formed || self.check.have_all_counted;
    }

    pub(super) fn await_seats(&mut self) {
        let Some((trouble, statuses)) = self.lasting_trouble() else { return };
        let seats = BTreeSet::from_iter(statuses.values().flat_map(|status| &status.counted_plants));
        let is_left =
            |(plant, status): &(&NodeId, &Status)| status.counts && (!self.is_harmed(**plant) || !is_in_doubt(status));
        let left = BTreeSet::from_iter(statuses.iter().filter(is_left).map(|(plant, _)| self.name_of(*plant)));
        demand!("counting", 2 * left.len() <= seats.len(), "{trouble}, though {left:?} are left of {seats:?}");
        // Statuses could be wrong about who counts, so the faults must bear them out. A plant that was still joining has no seat.
        let (harmed, unharmed) = self.harmed_and_unharmed();
        let has_cause = harmed >= if self.faults.was_whole { unharmed } else { 1 };
        demand!("counting", has_cause, "{trouble}, though {unharmed} plants have their disks and {harmed} do not");
        let asks_for_it =
            |status: &Status| status.counting_problem.as_ref().is_some_and(|it| it.contains("found --force"));
        let plant = statuses.iter().find(|(_, status)| asks_for_it(status)).map(|(plant, _)| *plant);
        demand!("counting", plant.is_some(), "{trouble}, and no status names the remedy");
        self.found_by_force(plant.expect("that was demanded"));
        let trouble = self.lasting_trouble().map(|(trouble, _)| trouble);
        demand!("counting", trouble.is_none(), "after found --force, {}", trouble.unwrap_or_default());
        self.converge();
    }

    fn found_by_force(&mut self, plant: NodeId) {
        tracing::info!(ms = self.world.now_ms(), "the fleet is founded by force at {plant}");
        self.check.tally.add("fleets that needed found --force", 1);
        let pending = self.world.begin(plant, |core, reply| core.found(true, reply));
        let founded = self.wait(plant, pending);
        demand!("counting", founded.is_ok(), "{plant} answers found --force with {founded:?}");
        self.plants.iter().for_each(|other| self.check.reach.await_word(plant, *other));
    }

    fn name_of(&self, plant: NodeId) -> String {
        self.world.identity(plant).enrolment().name().to_owned()
    }

    /// Waits until each plant has a process that counts and is in touch. If that does not come, says what is wrong.
    fn lasting_trouble(&mut self) -> Option<(String, Statuses)> {
        let deadline_ms = self.world.now_ms() + SETTLE_MS;
        loop {
            let running = Vec::from_iter(self.plants.iter().copied().filter(|it| self.world.is_running(*it)));
            let answer = |plant| {
                let pending = self.world.begin(plant, twinlaw_runtime::core::Core::status);
                Some((plant, self.wait(plant, pending).ok()?))
            };
            let statuses = Statuses::from_iter(running.into_iter().filter_map(answer));
            let is_sound = |it: &Status| it.counts && it.counting_problem.is_none() && it.out_of_touch_with.is_empty();
            let sound = statuses.iter().filter(|(_, status)| is_sound(status));
            let sound = BTreeSet::from_iter(sound.map(|(plant, _)| self.name_of(*plant)));
            let Some(plant) = self.plants.iter().find(|plant| !sound.contains(&self.name_of(**plant))) else {
                self.check.on_all_seated(self.world.now_ms());
                return None;
            };
            if self.world.now_ms() >= deadline_ms {
                let says =
                    statuses.get(plant).map(|it| (&it.counting_problem, &it.joining_awaits, &it.out_of_touch_with));
                return Some((format!("{plant} does not count, and says {says:?}"), statuses));
            }
            self.repeat_departures();
            self.run_for(POLL_MS);
        }
    }
}
