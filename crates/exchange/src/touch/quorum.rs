//! Which plants must have been heard for this one to be in touch.
//!
//! It is half of the plants that count. While some are joining or have just returned, it is also half of those that
//! counted without them, since the other side of a split may not know of them.

use super::TOUCH_MS;
use std::collections::{BTreeMap, BTreeSet};

/// How long news of a return may wait before it is sent, with time to spare.
const TOLD_MS: u64 = 1_000;

#[derive(Default)]
struct Plant {
    heard_ms: Option<u64>,
    /// As of when it has said that it has yet to be ready with its disk.
    waiting_ms: Option<u64>,
    /// No tick of it is known, or no list says that it has been ready, so it may still be waiting to join.
    is_joining: bool,
}

#[derive(Default)]
pub(super) struct Quorum {
    own_name: String,
    /// The other plants that count, by name.
    plants: BTreeMap<String, Plant>,
    /// The sets of plants that counted before a return. This one may be in them.
    earlier: Vec<BTreeSet<String>>,
    /// None while it must be worked out again.
    until_ms: Option<u64>,
}

/// Until when half of these plants have been heard. One that `has_self` among them needs one fewer.
fn half_until_ms(mut heard: Vec<Option<u64>>, has_self: bool) -> u64 {
    let own = usize::from(has_self);
    let Some(place) = (heard.len() + own).div_ceil(2).checked_sub(own + 1) else { return u64::MAX };
    heard.select_nth_unstable_by(place, |a, b| b.cmp(a)).1.map_or(0, |heard_ms| heard_ms + TOUCH_MS)
}

impl Quorum {
    pub fn new(own_name: &str) -> Quorum {
        Quorum { own_name: own_name.to_owned(), ..Quorum::default() }
    }

    pub fn set_plants<'a>(&mut self, names: impl Iterator<Item = (&'a String, bool)>, earlier: Vec<BTreeSet<String>>) {
        let mut before = std::mem::take(&mut self.plants);
        for (name, is_joining) in names {
            self.plants.entry(name.clone()).or_insert(Plant { is_joining, ..before.remove(name).unwrap_or_default() });
        }
        (self.earlier, self.until_ms) = (earlier, None);
    }

    pub fn has_told_half(&self, names: &BTreeSet<String>, since_ms: u64) -> bool {
        self.until_ms_among(|name| names.contains(name)) > since_ms + TOLD_MS + TOUCH_MS
    }

    pub fn counts(&self, name: &str) -> bool {
        self.plants.contains_key(name)
    }

    pub fn on_heard(&mut self, name: &str, heard_ms: Option<u64>) {
        if let Some(plant) = self.plants.get_mut(name).filter(|plant| plant.heard_ms < heard_ms) {
            (plant.heard_ms, self.until_ms) = (heard_ms, None);
        }
    }

    pub fn on_waiting(&mut self, name: &str, waiting_ms: u64) {
        if let Some(plant) = self.plants.get_mut(name) {
            (plant.waiting_ms, self.until_ms) = (plant.waiting_ms.max(Some(waiting_ms)), None);
        }
    }

    pub fn forget_heard(&mut self) {
        self.plants.values_mut().for_each(|plant| (plant.heard_ms, plant.waiting_ms) = (None, None));
        self.until_ms = None;
    }

    /// How many other plants make half of all, with this one.
    pub fn needed(&self) -> usize {
        (self.plants.len() + 1).div_ceil(2) - 1
    }

    /// The plant is in touch before this time.
    pub fn until_ms(&mut self) -> u64 {
        let until_ms = self.until_ms.unwrap_or_else(|| {
            let joined = self.plants.values().filter(|plant| !plant.is_joining).map(|plant| plant.heard_ms);
            let earlier = self.earlier.iter().map(|names| self.until_ms_among(|name| names.contains(name)));
            earlier.fold(self.until_ms_among(|_| true).min(half_until_ms(joined.collect(), true)), u64::min)
        });
        *self.until_ms.insert(until_ms)
    }

    /// A plant that says that it is still joining is in no majority. One that is silent may be, though no tick of it is known.
    fn until_ms_among(&self, is_among: impl Fn(&str) -> bool) -> u64 {
        let among = self.plants.iter().filter(|(name, _)| is_among(name));
        let heard = among.map(|(_, it)| it.heard_ms.max(it.waiting_ms.filter(|_| it.is_joining)));
        half_until_ms(heard.collect(), is_among(&self.own_name))
    }

    /// The plants that have not been heard lately.
    pub fn unheard(&self, now_ms: u64) -> Vec<String> {
        let is_old = |plant: &Plant| plant.heard_ms.is_none_or(|heard_ms| heard_ms + TOUCH_MS <= now_ms);
        self.plants.iter().filter(|(_, plant)| is_old(plant)).map(|(name, _)| name.clone()).collect()
    }
}
