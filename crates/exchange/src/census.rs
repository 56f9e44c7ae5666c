//! Finding out whether this plant holds all that each other plant does. A revocation rests on that.
//!
//! In a *census* it asks every plant for its *inventory*, and waits until it holds what each names. Nothing that was
//! heard before the census began counts.
//!
//! What an inventory names may leave its giver's shelf and never come, and a question can be lost with its link. So the
//! census asks again, and any one of a plant's answers will do.

use crate::message::ChainTip;
use std::collections::BTreeMap;
use twinlaw_history::{Hash, WriterId, cbor_struct};

/// How long a plant is given to hear the others and to fetch what they have.
const WAIT_MS: u64 = 5_000;
const ASK_AGAIN_MS: u64 = 500;
const ANSWERS_MAX: usize = (WAIT_MS / ASK_AGAIN_MS) as usize + 1;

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
    pub of: Option<WriterId>,
    pub until_ms: u64,
    ask_ms: u64,
    /// What is still lacking here of each plant's answers.
    pub lacking: BTreeMap<WriterId, Vec<Inventory>>,
}

impl Census {
    pub fn has_heard(&self, plant: WriterId) -> bool {
        self.lacking.get(&plant).is_some_and(|answers| answers.iter().any(Inventory::is_empty))
    }

    /// Whether the plants that have not been heard are to be asked now.
    pub fn take_turn_to_ask(&mut self, now_ms: u64) -> bool {
        (now_ms >= self.ask_ms).then(|| self.ask_ms = now_ms + ASK_AGAIN_MS).is_some()
    }
}

#[derive(Default)]
pub(crate) struct Censuses {
    begun: u64,
    open: BTreeMap<u64, Census>,
}

impl Censuses {
    /// Returns its number.
    pub fn begin(&mut self, of: Option<WriterId>, now_ms: u64) -> u64 {
        self.begun += 1;
        self.open
            .insert(self.begun, Census { of, until_ms: now_ms + WAIT_MS, ask_ms: now_ms, lacking: BTreeMap::new() });
        self.begun
    }

    pub fn on_inventory(&mut self, number: u64, plant: WriterId, inventory: Inventory) {
        if let Some(answers) = self.get_mut(number).map(|census| census.lacking.entry(plant).or_default()) {
            answers.truncate(ANSWERS_MAX - 1);
            answers.push(inventory);
        }
    }

    pub fn get_mut(&mut self, number: u64) -> Option<&mut Census> {
        self.open.get_mut(&number)
    }

    pub fn end(&mut self, number: u64) {
        self.open.remove(&number);
    }
}
