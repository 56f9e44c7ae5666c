//! Which plants could talk to each other, and since when. Several promises hold only for plants in reach.

use crate::{NodeId, World};
use std::collections::{BTreeMap, BTreeSet};

/// Plants find each other again within this long of a fault's end.
const RECONNECT_MS: u64 = 12_000;
/// Two plants that have both become ready have greeted each other, and noted that on their disks, within this long.
const GREETING_MS: u64 = 3_000;

#[derive(Default)]
pub(crate) struct Reach {
    /// For each pair of plants that is in reach, the time from which they surely know so. The lower node comes first.
    linked_from_ms: BTreeMap<(NodeId, NodeId), u64>,
    /// The same, from when nothing stood between them. One of them may still be starting.
    clear_from_ms: BTreeMap<(NodeId, NodeId), u64>,
    /// The same, but only a fault ends it, and no pause for an operator's word.
    faultless_from_ms: BTreeMap<(NodeId, NodeId), u64>,
    /// The pairs that a fault has ever come between.
    struck: BTreeSet<(NodeId, NodeId)>,
    plants: Vec<NodeId>,
    /// The plants that have been linked with another.
    met: BTreeSet<NodeId>,
    /// Every plant has been linked with every other, so all count the same fleet.
    pub is_formed: bool,
    /// Some node's jobs were slowed until then.
    pub overloaded_until_ms: u64,
}

impl Reach {
    /// `failing` are the nodes whose disks fail. Call this whenever a fault starts or ends, and now and then besides.
    pub fn look(&mut self, world: &World, plants: &[NodeId], failing: &BTreeSet<NodeId>) {
        let is_up = |plant: NodeId| world.is_running(plant) && !world.is_paused(plant) && !failing.contains(&plant);
        self.plants = plants.to_vec();
        for (a, b) in self.pairs() {
            if !is_up(a) || !is_up(b) || world.is_cut(a, b) {
                self.part(a, b);
                continue;
            }
            self.clear_from_ms.entry((a, b)).or_insert(world.now_ms());
            self.faultless_from_ms.entry((a, b)).or_insert(world.now_ms());
            if world.bytes_sent_between(a, b).min(world.bytes_sent_between(b, a)) > 0
                && [a, b].iter().all(|plant| world.replica(*plant).is_ready())
            {
                let wait_ms = if self.struck.contains(&(a, b)) { RECONNECT_MS } else { GREETING_MS };
                self.linked_from_ms.entry((a, b)).or_insert(world.now_ms() + wait_ms);
            }
        }
        let linked = self.linked_from_ms.iter().filter(|(_, from_ms)| **from_ms <= world.now_ms());
        self.met.extend(linked.flat_map(|((a, b), _)| [*a, *b]));
        self.is_formed |= self.are_all_linked_since(world.now_ms());
    }

    fn pairs(&self) -> Vec<(NodeId, NodeId)> {
        let pairs = self.plants.iter().flat_map(|a| self.plants.iter().map(move |b| (*a, *b)));
        pairs.filter(|(a, b)| a < b).collect()
    }

    pub fn part(&mut self, a: NodeId, b: NodeId) {
        self.faultless_from_ms.remove(&(a.min(b), a.max(b)));
        self.await_word(a, b);
    }

    /// An operator's word needs as long to spread as plants do to find each other again.
    pub fn await_word(&mut self, a: NodeId, b: NodeId) {
        self.linked_from_ms.remove(&(a.min(b), a.max(b)));
        self.clear_from_ms.remove(&(a.min(b), a.max(b)));
        self.struck.insert((a.min(b), a.max(b)));
    }

    pub fn has_met_any(&self, plant: NodeId) -> bool {
        self.met.contains(&plant)
    }

    /// Whether no fault has come between two plants since then.
    pub fn is_faultless_since(&self, a: NodeId, b: NodeId, since_ms: u64) -> bool {
        self.faultless_from_ms.get(&(a.min(b), a.max(b))).is_some_and(|from_ms| *from_ms <= since_ms)
    }

    /// The same, and neither has taken an operator's word.
    pub fn is_unparted_since(&self, a: NodeId, b: NodeId, since_ms: u64) -> bool {
        self.clear_from_ms.get(&(a.min(b), a.max(b))).is_some_and(|from_ms| *from_ms <= since_ms)
    }

    /// The same, and none has slowed any node.
    pub fn is_clear_since(&self, a: NodeId, b: NodeId, since_ms: u64) -> bool {
        self.is_unparted_since(a, b, since_ms) && self.overloaded_until_ms <= since_ms
    }

    pub fn are_linked_since(&self, a: NodeId, b: NodeId, since_ms: u64) -> bool {
        self.linked_from_ms.get(&(a.min(b), a.max(b))).is_some_and(|from_ms| *from_ms <= since_ms)
    }

    /// Whether at most one plant, which is not `plant`, has been in trouble since then.
    pub fn are_all_but_one_linked_since(&self, plant: NodeId, since_ms: u64) -> bool {
        let is_calm_without = |lost: &NodeId| {
            self.pairs().into_iter().all(|(a, b)| [a, b].contains(lost) || self.are_linked_since(a, b, since_ms))
        };
        self.plants.iter().filter(|lost| **lost != plant).any(is_calm_without)
    }

    pub fn are_all_linked_since(&self, since_ms: u64) -> bool {
        self.pairs().into_iter().all(|(a, b)| self.are_linked_since(a, b, since_ms))
    }
}
