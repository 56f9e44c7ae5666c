//! Where a plant logged its latest orders. So an order that has been dropped keeps its exact age, and needs no archive.

use std::collections::BTreeMap;
use twinlaw_history::EntryId;
use twinlaw_store::LogPosition;

/// It knows between this many orders and twice as many, which take about 5 MiB.
const ORDERS_MIN: usize = 65_536;

/// By the first half of the id of each order's last entry.
#[derive(Default)]
pub(super) struct Recent {
    newer: BTreeMap<u128, LogPosition>,
    older: BTreeMap<u128, LogPosition>,
}

fn key_of(order: &EntryId) -> u128 {
    u128::from_be_bytes(*order.0.first_chunk().expect("an id has 32 bytes"))
}

impl Recent {
    pub fn add(&mut self, order: &EntryId, position: LogPosition) {
        if self.newer.len() >= ORDERS_MIN {
            self.older = std::mem::take(&mut self.newer);
        }
        self.newer.insert(key_of(order), position);
    }

    pub fn position(&self, order: &EntryId) -> Option<LogPosition> {
        self.older.get(&key_of(order)).or_else(|| self.newer.get(&key_of(order))).copied()
    }
}
