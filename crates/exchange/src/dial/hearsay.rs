//! Where other plants say that a plant listens.
//!
//! Nobody can tell which of two addresses is the newer, and a list may come before the old address has failed here. So
//! each is remembered, and is tried whenever the plant cannot be found at the address that this node has for it.

use std::collections::{BTreeMap, VecDeque};
use twinlaw_history::WriterId;

/// For each plant. The one that was last told longest ago makes room.
const ADDRESSES_MAX: usize = 4;

#[derive(Debug, Default)]
pub(super) struct Hearsay(BTreeMap<WriterId, VecDeque<String>>);

impl Hearsay {
    pub fn tell(&mut self, plant: WriterId, address: String) {
        if self.0.len() < super::PLANTS_MAX || self.0.contains_key(&plant) {
            let addresses = self.0.entry(plant).or_default();
            addresses.retain(|known| *known != address);
            addresses.truncate(ADDRESSES_MAX - 1);
            addresses.push_front(address);
        }
    }

    /// The plant itself has shown where it is.
    pub fn forget(&mut self, plant: WriterId) {
        self.0.remove(&plant);
    }

    pub fn has(&self, plant: WriterId, address: &str) -> bool {
        self.0.get(&plant).is_some_and(|addresses| addresses.iter().any(|known| known == address))
    }

    pub fn all(&self) -> impl Iterator<Item = (WriterId, &String)> {
        self.0.iter().flat_map(|(plant, addresses)| addresses.iter().map(|address| (*plant, address)))
    }
}
