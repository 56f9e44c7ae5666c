//! The keys of the orders in the latest eras, in memory, so that a new key costs no fetch.

use crate::rows::ORDER_KEY_BYTES;
use crate::{Archive, Blocks, Eras, Manifest, Result, gather};
use parking_lot::RwLock;
use std::collections::BTreeMap;
use std::sync::Arc;
use twinlaw_history::KeyId;

/// So many eras' side tables are fetched at once.
const STEP_ERAS: usize = 32;
/// A row has 16 bits for its era.
const ERAS_MAX: u32 = 1 << 16;

/// How far back keys are known: through the era that reaches either number.
#[derive(Debug, Clone, Copy)]
pub struct KeyReach {
    pub eras: u32,
    pub keys: usize,
}

#[derive(Clone, Default)]
struct Rows {
    /// The start of a key's id, and then the low bits of its era, ascending.
    sorted: Vec<u64>,
    /// How many rows each era has.
    counts: BTreeMap<u32, usize>,
    /// The last era that has not been read, below the latest that has.
    last_unread: u32,
}

/// All manifests that it is given must be of one line, unless it is first given one on which their lines agree.
#[derive(Default)]
pub struct OrderKeys(RwLock<Arc<Rows>>);

fn row(key: &[u8], era: u32) -> u64 {
    key.iter().take(ORDER_KEY_BYTES).fold(0, |row, byte| row << 8 | u64::from(*byte)) << 16 | u64::from(era % ERAS_MAX)
}

impl Rows {
    /// The eras that are within reach if those yet to be read have no key, the latest first.
    fn wanted(&self, latest: u32, reach: KeyReach) -> impl Iterator<Item = u32> {
        let mut keys = 0;
        (1..=latest).rev().take(reach.eras.min(ERAS_MAX) as usize).take_while(move |era| {
            let has_room = keys < reach.keys;
            keys += self.counts.get(era).unwrap_or(&0);
            has_room
        })
    }

    fn unread(&self, latest: u32, reach: KeyReach) -> impl Iterator<Item = u32> {
        self.wanted(latest, reach).filter(|era| !self.counts.contains_key(era))
    }

    fn eras_with(&self, key: KeyId) -> impl Iterator<Item = u32> {
        let first = row(&key.0, 0);
        let later = self.sorted[self.sorted.partition_point(|row| *row < first)..].iter();
        later.take_while(move |row| **row - first < ERAS_MAX.into()).map(|row| self.era_of(*row))
    }

    fn era_of(&self, row: u64) -> u32 {
        let latest = self.counts.last_key_value().map_or(0, |(era, _)| *era);
        latest - u32::from((latest as u16).wrapping_sub(row as u16))
    }
}

impl OrderKeys {
    /// The eras, among those that it has read, that may have an order under this key.
    pub fn eras_with(&self, key: KeyId) -> Vec<u32> {
        self.0.read().eras_with(key).collect()
    }

    /// The last of the eras through `latest` that may have an order under this key, or 0. Any era may that has not been read.
    pub fn last_era_that_may_have(&self, key: KeyId, latest: u32) -> u32 {
        let rows = self.0.read();
        let unread = if rows.counts.contains_key(&latest) { rows.last_unread.min(latest) } else { latest };
        rows.eras_with(key).filter(|era| *era <= latest).fold(unread, u32::max)
    }

    /// Reads some more eras, the latest first, and forgets those out of reach. True once none is left. It waits for the archive.
    pub fn read(&self, archive: &Archive, latest: &Manifest, reach: KeyReach) -> Result<bool> {
        let known = self.0.read().clone();
        let unread = Vec::from_iter(known.unread(latest.era(), reach).take(STEP_ERAS));
        if unread.is_empty() && known.counts.keys().all(|era| *era <= latest.era()) {
            return Ok(true);
        }
        // These blocks are read once, and must not push others out of the plant's caches.
        let blocks = Arc::new(Blocks::new(latest.fleet(), 0, 0));
        let eras = Eras::new(latest.clone(), blocks.clone());
        let found =
            blocks.warm(archive, || gather(unread.iter().map(|era| eras.order_keys(*era, |key| row(key, *era)))))?;

        let (mut rows, oldest) =
            (Rows::clone(&known), known.wanted(latest.era(), reach).last().expect("the latest is wanted"));
        rows.counts.retain(|era, _| (oldest..=latest.era()).contains(era));
        rows.sorted.retain(|row| (oldest..=latest.era()).contains(&known.era_of(*row)));
        for (era, mut keys) in unread.into_iter().zip(found) {
            keys.dedup();
            rows.counts.insert(era, keys.len());
            rows.sorted.append(&mut keys);
        }
        // A stable sort only merges the stretches that ascend already.
        rows.sorted.sort();
        rows.sorted.shrink_to_fit();
        rows.last_unread = (1..=latest.era()).rev().find(|era| !rows.counts.contains_key(era)).unwrap_or(0);
        let is_done = rows.unread(latest.era(), reach).next().is_none();
        *self.0.write() = Arc::new(rows);
        Ok(is_done)
    }
}
