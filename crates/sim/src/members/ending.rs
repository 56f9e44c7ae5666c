//! The faults end, and the operator does what the manual says. Every wait must then end.

use super::{Fate, Run};
use crate::NodeId;
use crate::check::demand;
use std::collections::BTreeSet;

/// Long enough to notice dead links, dial again, and catch up.
const SETTLE_MS: u64 = 40_000;

impl Run {
    pub(super) fn end(&mut self) {
        tracing::info!(ms = self.world.now_ms(), "members: the ending");
        let (staying, gone) = (self.staying(), self.plants_that(|run, it| run.plants[&it].fate > Fate::Retired));
        gone.iter().for_each(|plant| self.world.kill(*plant));
        self.is_ending = true;
        self.mend_links();
        // What is queued on a connection would keep its slow rate.
        staying.iter().for_each(|one| staying.iter().for_each(|other| self.world.drop_connections(*one, *other)));
        // The plants that are gone are taken out of each `--peer`.
        self.restart_waiting();
        if !self.decrees.file().is_empty() {
            self.world.import(staying[0], self.decrees.file()).expect("a plant takes decrees at any time");
        }
        self.run_for(SETTLE_MS);
        self.retire_at_each(&gone);
        if self.trouble().is_some() && self.may_need_force(&gone) {
            self.tally.add("members: fleets that needed force", 1);
            self.holds = Default::default();
            let founded = self.world.found(staying[0], true);
            demand!("counting", founded.is_ok(), "{} answers {founded:?}", staying[0]);
            self.run_for(SETTLE_MS);
        }
        let trouble = self.trouble();
        demand!("counting", trouble.is_none(), "{}", trouble.unwrap_or_default());
        for plant in staying {
            let pending = self.begin_release(plant, &format!("sound-{}", self.orders));
            let answer = self.world.wait(pending).map(|it| it.decision.answer);
            demand!("counting", answer.as_ref().is_ok_and(|it| it.is_accepted()), "{plant} answers {answer:?}");
        }
    }

    /// Whether the plants that are gone or have lost a disk are half of any fleet that there may have been.
    fn may_need_force(&self, gone: &[NodeId]) -> bool {
        let harmed = self.plants_that(|run, it| gone.contains(&it) || run.plants[&it].has_lost_a_disk);
        let steady = self.plants_that(|run, it| !harmed.contains(&it) && run.plants[&it].has_always_counted);
        !harmed.is_empty() && harmed.len() >= steady.len()
    }

    fn restart_waiting(&mut self) {
        for plant in self.staying() {
            if !self.ready().contains(&plant) || self.status(plant).counted_plants.is_empty() {
                self.world.kill(plant);
                self.start(plant);
            }
        }
    }

    /// Retires those of the plants that each still knows of.
    fn retire_at_each(&mut self, gone: &[NodeId]) {
        for at in self.staying() {
            if self.trouble().is_none() {
                return;
            }
            let known = Vec::from_iter(gone.iter().copied().filter(|plant| self.world.has_met(at, *plant)));
            let pending = self.begin_retirement(at, &known);
            let answer = self.world.wait(pending);
            tracing::info!(ms = self.world.now_ms(), "{at} retires {gone:?}: {answer:?}");
            self.run_for(SETTLE_MS / 4);
        }
    }

    /// What is wrong at the first plant that does not count just those which stay.
    fn trouble(&mut self) -> Option<String> {
        let names = BTreeSet::from_iter(self.staying().into_iter().map(|plant| self.name(plant)));
        self.staying().into_iter().find_map(|plant| {
            let it = self.status(plant);
            let is_whole = it.ready && it.counts && it.counted_plants == names && it.out_of_touch_with.is_empty();
            let waits = (&it.waiting_for, &it.joining_awaits, &it.counting_problem, &it.out_of_touch_with);
            (!is_whole || it.counting_problem.is_some())
                .then(|| format!("{plant} counts {:?} of {names:?}, and says {waits:?}", it.counted_plants))
        })
    }
}
