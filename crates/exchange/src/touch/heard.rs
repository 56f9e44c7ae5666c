//! When each other plant was last heard, and until when that is enough for a release.

use super::TOUCH_MS;
use crate::roster::Quorum;
use foldhash::HashMap;
use std::collections::BTreeSet;
use twinlaw_history::WriterId;

#[derive(Default)]
struct Plant {
    heard_ms: Option<u64>,
    /// As of when it has said that it has yet to be ready with its disk.
    waiting_ms: Option<u64>,
}

pub(super) struct Heard {
    me: WriterId,
    is_in_doubt: bool,
    quorums: Vec<Quorum>,
    /// The other plants that count or are joining.
    plants: HashMap<WriterId, Plant>,
    /// None while it must be worked out again.
    until_ms: Option<u64>,
}

impl Heard {
    pub fn new(me: WriterId) -> Heard {
        Heard { me, is_in_doubt: false, quorums: Vec::new(), plants: HashMap::default(), until_ms: None }
    }

    pub fn set_quorums(&mut self, quorums: Vec<Quorum>) {
        let ids = BTreeSet::from_iter(quorums.iter().flat_map(Quorum::plants).flat_map(|(_, ids)| ids));
        let others = ids.into_iter().filter(|id| **id != self.me);
        self.plants = others.map(|id| (*id, self.plants.remove(id).unwrap_or_default())).collect();
        (self.quorums, self.until_ms) = (quorums, None);
    }

    pub fn set_doubt(&mut self, is_in_doubt: bool) {
        (self.is_in_doubt, self.until_ms) = (is_in_doubt, None);
    }

    pub fn matters(&self, id: WriterId) -> bool {
        self.plants.contains_key(&id)
    }

    pub fn of(&self, id: WriterId) -> Option<u64> {
        self.plants.get(&id)?.heard_ms
    }

    pub fn on_heard(&mut self, id: WriterId, heard_ms: Option<u64>) {
        if let Some(plant) = self.plants.get_mut(&id).filter(|plant| plant.heard_ms < heard_ms) {
            (plant.heard_ms, self.until_ms) = (heard_ms, None);
        }
    }

    pub fn on_waiting(&mut self, id: WriterId, waiting_ms: u64) {
        if let Some(plant) = self.plants.get_mut(&id) {
            (plant.waiting_ms, self.until_ms) = (plant.waiting_ms.max(Some(waiting_ms)), None);
        }
    }

    pub fn forget(&mut self) {
        self.plants.values_mut().for_each(|plant| *plant = Plant::default());
        self.until_ms = None;
    }

    /// How many other plants are worth asking first. While the fleet is changing, that is all of them.
    pub fn needed(&self) -> usize {
        match &self.quorums[..] {
            [quorum] if quorum.names().count() == self.plants.len() + 1 => {
                quorum.majority() - usize::from(!self.is_in_doubt)
            }
            _ => self.plants.len(),
        }
    }

    /// Whether the plants that have been heard since this time allow a release.
    fn is_enough(&self, since_ms: u64) -> bool {
        let is_since = |id, time: fn(&Plant) -> Option<u64>| self.plants.get(&id).and_then(time) >= Some(since_ms);
        let is_heard = |id| if id == self.me { !self.is_in_doubt } else { is_since(id, |plant| plant.heard_ms) };
        let allows = |quorum: &Quorum| quorum.allows_release(is_heard, |id| is_since(id, |plant| plant.waiting_ms));
        !self.quorums.is_empty() && self.quorums.iter().all(allows)
    }

    /// The plant is in touch before this time.
    pub fn until_ms(&mut self) -> u64 {
        let until_ms = self.until_ms.unwrap_or_else(|| {
            let times = self.plants.values().flat_map(|plant| [plant.heard_ms, plant.waiting_ms]).flatten();
            let mut times = Vec::from_iter(times.chain([u64::MAX]));
            times.sort_unstable();
            times.dedup();
            let enough = &times[..times.partition_point(|since_ms| self.is_enough(*since_ms))];
            enough.last().map_or(0, |since_ms| since_ms.saturating_add(TOUCH_MS))
        });
        *self.until_ms.insert(until_ms)
    }

    /// The plants that have not been heard lately.
    pub fn unheard(&self, now_ms: u64) -> Vec<String> {
        let is_old = |id: &WriterId| {
            self.plants.get(id).is_some_and(|plant| plant.heard_ms.is_none_or(|heard_ms| heard_ms + TOUCH_MS <= now_ms))
        };
        let unheard = self.quorums.iter().flat_map(Quorum::plants).filter(|(_, ids)| ids.iter().all(is_old));
        BTreeSet::from_iter(unheard.map(|(name, _)| name.clone())).into_iter().collect()
    }
}
