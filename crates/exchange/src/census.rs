//! Finding out whether this plant holds all that each other plant does. A revocation rests on that.
//!
//! In a *census* it asks every plant for its *inventory*, and waits until it holds what each names. Nothing that was
//! heard before the census began counts.

use crate::message::ChainTip;
use std::collections::BTreeMap;
use twinlaw_history::{Hash, WriterId, cbor_struct};

/// How long a plant is given to hear the others and to fetch what they have.
const WAIT_MS: u64 = 5_000;

/// What one plant holds.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Inventory {
    pub admitted: Vec<ChainTip>,
    pub deferred: Vec<ChainTip>,
    /// The names of its loose lanes.
    pub bundles: Vec<Hash>,
}
cbor_struct!(Inventory { admitted, deferred, bundles });

impl Inventory {
    pub fn is_empty(&self) -> bool {
        self.admitted.is_empty() && self.deferred.is_empty() && self.bundles.is_empty()
    }
}

pub(crate) struct Census {
    pub until_ms: u64,
    /// The plants that were asked, with what is still lacking here of each one's answer.
    pub lacking: BTreeMap<WriterId, Option<Inventory>>,
}

#[derive(Default)]
pub(crate) struct Censuses {
    begun: u64,
    open: BTreeMap<u64, Census>,
}

impl Censuses {
    /// Returns its number.
    pub fn begin(&mut self, asked: impl Iterator<Item = WriterId>, now_ms: u64) -> u64 {
        self.begun += 1;
        let lacking = asked.map(|plant| (plant, None)).collect();
        self.open.insert(self.begun, Census { until_ms: now_ms + WAIT_MS, lacking });
        self.begun
    }

    pub fn on_inventory(&mut self, number: u64, plant: WriterId, inventory: Inventory) {
        if let Some(lacking) = self.get_mut(number).and_then(|census| census.lacking.get_mut(&plant)) {
            lacking.get_or_insert(inventory);
        }
    }

    pub fn get_mut(&mut self, number: u64) -> Option<&mut Census> {
        self.open.get_mut(&number)
    }

    pub fn end(&mut self, number: u64) {
        self.open.remove(&number);
    }
}
