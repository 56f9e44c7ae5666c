//! A release meets every hold that a majority had.
//!
//! This goes by what users see. A hold is *binding* once a plant that has it, and counts, lists plants of which over half
//! have it too. A plant that the operator has retired, revoked or replaced is not among those. Each plant that lacks a binding
//! hold is asked again and again to release the part.

use super::{Fate, Run};
use crate::check::demand;
use crate::{NodeId, Pending};
use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_exchange::TOUCH_MS;
use twinlaw_runtime::{OrderAnswer, Status};

const BACKLOG_ORDER_BYTES: usize = 30_000;

#[derive(Debug, Default)]
struct Hold {
    holders: BTreeSet<NodeId>,
    binding_from_ms: Option<u64>,
}

#[derive(Default)]
pub(super) struct Holds {
    by_part: BTreeMap<String, Hold>,
    /// The plants that counted when they were last looked at.
    counting: BTreeSet<NodeId>,
    /// The release that each plant has yet to answer, with its part.
    releases: BTreeMap<NodeId, (String, Pending<OrderAnswer>)>,
}

impl Run {
    fn begin_order(&mut self, plant: NodeId, steps: Value) -> Pending<OrderAnswer> {
        self.orders += 1;
        let order = json!({"key": self.orders.to_string(), "by": "quality", "steps": steps});
        self.world.begin_order(plant, &order.to_string())
    }

    pub(super) fn begin_release(&mut self, plant: NodeId, part: &str) -> Pending<OrderAnswer> {
        let plan = json!({"kind": "revise", "part": part, "revision": self.orders.to_string(), "characteristics": []});
        self.begin_order(plant, json!([plan, {"kind": "release", "part": part}]))
    }

    /// Most come behind a backlog, which a slow link takes many seconds over.
    pub(super) fn place_hold_at(&mut self, plant: NodeId) -> Option<()> {
        for _ in 0..self.pick(&[0, 3, 6, 12])? {
            let text = String::from_iter(std::iter::repeat_with(|| self.rng.alphanumeric()).take(BACKLOG_ORDER_BYTES));
            let part = format!("other-{}", self.orders);
            self.begin_order(plant, json!([{"kind": "hold", "part": part, "ref": "H", "text": text}]));
        }
        let part = format!("part-{}", self.orders);
        tracing::info!("{plant} holds {part}");
        self.begin_order(plant, json!([{"kind": "hold", "part": part, "ref": "H", "text": "crack"}]));
        self.holds.by_part.insert(part, Hold::default());
        Some(())
    }

    pub(super) fn find_holders(&mut self) {
        for plant in self.ready() {
            for (part, hold) in self.holds.by_part.iter_mut().filter(|(_, hold)| !hold.holders.contains(&plant)) {
                let has_hold = |reading: Value| reading["holds"].as_array().is_some_and(|holds| !holds.is_empty());
                if self.world.read(plant, part).is_ok_and(has_hold) {
                    tracing::info!(ms = self.world.now_ms(), "{plant} has the hold on {part}");
                    hold.holders.insert(plant);
                }
            }
        }
    }

    pub(super) fn note_majorities(&mut self, statuses: &BTreeMap<NodeId, Status>) {
        self.holds.counting.retain(|plant| !statuses.contains_key(plant));
        self.holds.counting.extend(statuses.iter().filter(|(_, status)| status.counts).map(|(plant, _)| *plant));
        let members = self.plants_that(|run, plant| run.plants[&plant].fate == Fate::Member);
        let members = BTreeMap::from_iter(members.into_iter().map(|plant| (plant, self.name(plant))));
        for (part, hold) in self.holds.by_part.iter_mut().filter(|(_, hold)| hold.binding_from_ms.is_none()) {
            let names = BTreeSet::from_iter(hold.holders.iter().filter_map(|plant| members.get(plant).cloned()));
            let is_majority =
                |it: &Status| 2 * names.intersection(&it.counted_plants).count() > it.counted_plants.len();
            let mut views = hold.holders.iter().filter(|it| members.contains_key(it)).filter_map(|it| statuses.get(it));
            if views.any(|status| status.counts && is_majority(status)) {
                tracing::info!(ms = self.world.now_ms(), "a majority has the hold on {part}: {names:?}");
                hold.binding_from_ms = Some(self.world.now_ms() + TOUCH_MS);
                self.tally.add("members: holds that a majority had", 1);
            }
        }
    }

    /// Those that lack the binding hold which the fewest have.
    pub(super) fn plants_lacking_a_hold(&self) -> Option<Vec<NodeId>> {
        let binding = self.holds.by_part.values().filter(|hold| hold.binding_from_ms.is_some());
        let lacking = |hold: &Hold| self.plants_that(|run, it| run.world.is_running(it) && !hold.holders.contains(&it));
        binding.map(lacking).max_by_key(Vec::len).filter(|plants| !plants.is_empty())
    }

    /// A hold binds no more if this was its last copy at a member that counts.
    pub(super) fn lose_holds_of(&mut self, plant: NodeId) {
        let Holds { by_part, counting, .. } = &mut self.holds;
        for hold in by_part.values_mut() {
            let keeps = |holder: &NodeId| counting.contains(holder) && self.plants[holder].fate == Fate::Member;
            if hold.holders.remove(&plant) && !hold.holders.iter().any(keeps) && hold.binding_from_ms.take().is_some() {
                self.tally.add("excused: holds that every plant which counts has lost", 1);
            }
        }
    }

    pub(super) fn try_releases(&mut self) {
        let now_ms = self.world.now_ms();
        let is_binding = |hold: &Hold| hold.binding_from_ms.is_some_and(|from_ms| from_ms <= now_ms);
        for (plant, (part, pending)) in std::mem::take(&mut self.holds.releases) {
            let Some(answer) = pending.poll() else {
                self.holds.releases.insert(plant, (part, pending));
                continue;
            };
            let is_accepted = answer.is_ok_and(|it| it.decision.answer.is_accepted());
            let hold = &self.holds.by_part[&part];
            demand!("P9", !(is_accepted && is_binding(hold)), "{plant} released {part} by {now_ms} ms over {hold:?}");
            self.tally.add("members: releases tried at a plant that lacked the hold", 1);
        }
        for plant in self.ready() {
            let lacked = self.holds.by_part.iter().filter(|(_, it)| is_binding(it) && !it.holders.contains(&plant));
            let rarest = lacked.min_by_key(|(_, hold)| hold.holders.len()).map(|(part, _)| part.clone());
            if let Some(part) = rarest.filter(|_| !self.holds.releases.contains_key(&plant)) {
                let pending = self.begin_release(plant, &part);
                self.holds.releases.insert(plant, (part, pending));
            }
        }
    }
}
