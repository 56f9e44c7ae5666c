//! A plant never releases a part while it holds a failure or a hold for it, admitted or not.
//!
//! This does not use the laws: a failure is certainly open while nobody has asked any plant to dispose of it, and so is a
//! hold while nobody has asked to lift one on that part.

use super::facts::{PackFacts, RunFacts};
use super::{Checker, demand};
use crate::{NodeId, World};
use serde_json::Value;
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::{EntryId, KeyId};

struct Order {
    releases: Vec<String>,
    holds: Vec<String>,
    /// It has been sent with `allow_stale`.
    may_be_stale: bool,
    first_sent_ms: u64,
}

#[derive(Default)]
pub(super) struct Releases {
    /// Each failure and accepted hold, with its part, and the names that an order can end it by.
    stops: BTreeMap<EntryId, (String, Vec<String>)>,
    ended: BTreeSet<String>,
    orders: BTreeMap<KeyId, Order>,
    /// The entries that some order has been asked to clear. They stop a release again once they are in the log.
    cleared: BTreeSet<EntryId>,
    /// Since when a start of a plant has known that one of them is on its shelf.
    shelved_ms: BTreeMap<(NodeId, u64, EntryId), u64>,
}

fn holds_on(part: &str) -> String {
    format!("the holds on {part}")
}

/// A disposition of one copy of a patch ends them all.
fn copies_of(part: &str, (call, place): (usize, usize)) -> String {
    format!("patch {place} of call {call} on {part}")
}

impl Releases {
    fn accepted(&self, run: &RunFacts) -> Option<&Order> {
        run.order.and_then(|(key, accepted)| self.orders.get(&key).filter(|_| accepted && !run.is_adopted))
    }

    pub fn may_have_lifted(&self, part: &str) -> bool {
        self.ended.contains(&holds_on(part))
    }

    /// Those that are certainly open.
    pub fn open(&self) -> impl Iterator<Item = (EntryId, &str)> {
        let open = self.stops.iter().filter(|(_, (_, names))| !names.iter().any(|name| self.ended.contains(name)));
        open.map(|(id, (part, _))| (*id, part.as_str()))
    }
}

impl Checker {
    /// `place` is its call, and its place among that call's patches on the part.
    pub fn add_failure(&mut self, id: EntryId, part: &str, place: (usize, usize), reference: Option<String>) {
        let names = reference.into_iter().chain([id.to_string(), copies_of(part, place)]).collect();
        self.releases.stops.insert(id, (part.to_owned(), names));
    }

    /// Call this before an order is sent to clear, for one part, the suffix that has this name on the plant's shelf.
    pub fn add_clear(&mut self, plant: NodeId, name: &str, part: &str) {
        let runs = self.machines[&plant].holdings.shelved_as(name).flat_map(|pack| &pack.runs);
        self.releases.cleared.extend(runs.filter(|run| run.part == part).flat_map(|run| &run.ids));
        self.tally.add("suffixes cleared", 1);
    }

    /// Call this each time before the order is sent.
    pub fn add_order(&mut self, key: KeyId, order: &Value, now_ms: u64) {
        let of_kind = |kind: &str, field: &str| -> Vec<String> {
            let steps = order["steps"].as_array().into_iter().flatten().filter(|step| step["kind"] == kind);
            steps.filter_map(|step| step[field].as_str().map(str::to_owned)).collect()
        };
        self.releases.ended.extend(of_kind("dispose", "finding"));
        for (part, finding) in of_kind("dispose", "part").iter().zip(of_kind("dispose", "finding")) {
            let place = finding.parse().ok().and_then(|id| self.recorded.place_of(id));
            self.releases.ended.extend(place.map(|place| copies_of(part, place)));
        }
        let steps = || order["steps"].as_array().into_iter().flatten();
        if steps().all(|step| step["since"].is_null()) {
            self.recalls.add_order(key, of_kind("recall", "gauge"), of_kind("end-recall", "gauge"));
        }
        self.stamps.asked_to_withdraw.extend(of_kind("recall", "stamp"));
        let ends = steps().filter(|step| step["kind"] == "end-recall");
        self.cleared_heats.extend(ends.filter_map(|step| step["having"]["heat"].as_str().map(str::to_owned)));
        self.releases.ended.extend(of_kind("lift", "part").iter().map(|part| holds_on(part)));
        let (releases, holds) = (of_kind("release", "part"), of_kind("hold", "part"));
        let new = Order { releases, holds, may_be_stale: false, first_sent_ms: now_ms };
        self.releases.orders.entry(key).or_insert(new).may_be_stale |= order["allow_stale"] == true;
    }

    pub(super) fn first_sent_ms_of_release(&self, key: KeyId) -> Option<u64> {
        self.releases.orders.get(&key).filter(|order| !order.releases.is_empty()).map(|order| order.first_sent_ms)
    }

    /// The parts with a failure or a hold that is certainly open, and that is on some plant's shelf.
    pub fn parts_stopped_from_shelves(&self) -> BTreeSet<String> {
        let shelves = self.plants().flat_map(|(_, plant)| plant.holdings.shelved_with_causes());
        let shelved: BTreeSet<_> = shelves.flat_map(|pack| pack.ids()).collect();
        self.releases.open().filter(|(id, _)| shelved.contains(id)).map(|(_, part)| part.to_owned()).collect()
    }

    pub(super) fn note_shelved_failures(&mut self, world: &World, node: NodeId) {
        let machine = &self.machines[&node];
        let shelved = machine.holdings.shelved_with_causes().flat_map(|pack| pack.ids());
        for id in shelved.filter(|id| world.has_applied_its_jobs(node) && self.releases.stops.contains_key(id)) {
            self.releases.shelved_ms.entry((node, machine.seen.0, id)).or_insert(world.now_ms());
        }
    }

    /// `tick` is the plant's own, and is not among its holdings yet. The job that made it was handed out at `decided_ms`.
    pub(super) fn check_releases(&mut self, world: &World, node: NodeId, tick: &PackFacts, decided_ms: u64) {
        for (index, run) in tick.runs.iter().enumerate() {
            let (machine, releases, part) = (&self.machines[&node], &self.releases, &run.part);
            let Some(order) = releases.accepted(run).filter(|order| order.releases.contains(part)) else { continue };
            for (id, _) in releases.open().filter(|(_, of)| of == part) {
                let shelved_ms =
                    releases.shelved_ms.get(&(node, machine.seen.0, id)).filter(|_| !releases.cleared.contains(&id));
                let is_held =
                    shelved_ms.is_some_and(|ms| *ms < order.first_sent_ms) || machine.holdings.things.contains(&id.0);
                demand!("releases", !is_held, "{node} released {part} while it held the failure or hold {id:?}");
            }
            self.check_release_of_a_lot(node, &tick.runs[..=index]);
            let is_stamped = self.check_stamps_of_a_release(node, &tick.runs[..=index]);
            if !order.may_be_stale {
                self.check_not_blind(world, node, part, decided_ms);
            }
            self.tally.add("releases accepted", 1);
            self.tally.add("stamps: releases checked", is_stamped.into());
        }
        for run in &tick.runs {
            if self.releases.accepted(run).is_some_and(|order| order.holds.contains(&run.part)) {
                self.releases.stops.insert(run.ids[0], (run.part.clone(), vec![holds_on(&run.part)]));
            }
        }
    }
}
