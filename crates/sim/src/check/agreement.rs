//! P2: two nodes of one kind have the same history hash exactly when they hold the same history. Their readings are
//! compared as they are made, in `basis`.

use super::{Checker, demand};
use crate::{NodeId, World};
use foldhash::HashSet;
use std::collections::BTreeMap;
use twinlaw_history::Hash;

/// Whether the node holds the whole history, and a sum over the ids of its entries, and if so of its packs too.
type Frontier = (bool, u128);

#[derive(Default)]
pub(super) struct Hashes {
    of_frontier: BTreeMap<Frontier, Hash>,
    frontiers: BTreeMap<(bool, Hash), Frontier>,
}

fn sum(ids: impl Iterator<Item = [u8; 32]>) -> u128 {
    ids.fold(0, |sum, id| sum.wrapping_add(u128::from_le_bytes(*id.first_chunk().expect("an id has 32 bytes"))))
}

impl Checker {
    pub fn check_history_hash(&mut self, world: &World, node: NodeId) {
        let (replica, machine) = (world.replica(node), &self.machines[&node]);
        if replica.unsealed_entries() > 0 {
            return;
        }
        let hash = match replica.history_hash() {
            Ok(hash) => hash,
            Err(error) => return self.check_read_error(world, node, &error),
        };
        let entries: HashSet<_> = machine.holdings.runs().flat_map(|run| &run.ids).map(|id| id.0).collect();
        let counted = replica.entries();
        demand!("P8", counted == entries.len() as u64, "{node} counts {counted} entries and has {}", entries.len());
        let frontier = match machine.is_whole {
            true => (true, sum(machine.holdings.seals.iter().map(|id| id.0).chain(entries))),
            false => (false, sum(entries.into_iter())),
        };
        let Hashes { of_frontier, frontiers } = &mut self.hashes;
        demand!("P2", *of_frontier.entry(frontier).or_insert(hash) == hash, "{node} has another hash for one frontier");
        let first = *frontiers.entry((machine.is_whole, hash)).or_insert(frontier);
        demand!("P2", first == frontier, "{node} has the hash of another frontier");
    }
}
