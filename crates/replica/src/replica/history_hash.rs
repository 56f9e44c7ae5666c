//! One hash and one count for all that a node holds.

use super::Replica;
use super::lane_heads::key;
use crate::Result;
use crate::read::Reader;
use sha2::Digest;
use std::collections::BTreeMap;
use twinlaw_exchange::WorkList;
use twinlaw_history::{Basis, Domain, Hash, LaneFrontier};

/// Follows the chains' hash in that of a node that holds more. No node of the trie starts with it.
const UNSEALED: u8 = 0xff;

impl Replica {
    /// How many entries it holds, sealed or not.
    pub fn entries(&self) -> u64 {
        count_entries(&self.reader())
    }

    /// [`Replica::entries`] and [`Replica::history_hash`], both at one frontier.
    pub fn entries_and_hash(&self) -> Result<(u64, Hash)> {
        let mut reader = self.reader();
        let hash = self.name_frontier(&mut reader)?;
        Ok((count_entries(&reader), hash))
    }

    /// Equal on two nodes of one kind, whole-history or work-list, exactly when they hold the same frontier.
    pub fn history_hash(&self) -> Result<Hash> {
        self.name_frontier(&mut self.reader())
    }

    /// Fixes a new reader at one frontier for all lanes, and gives its history hash.
    pub(crate) fn name_frontier(&self, reader: &mut Reader<'_>) -> Result<Hash> {
        reader.exact = true;
        if *self.work_list() != WorkList::All {
            // The reader holds the journal's lock, so callers come one at a time, each with a later snapshot.
            return self.lane_heads.lock().history_hash(reader);
        }
        let chains;
        (reader.snapshot, chains) = self.named_snapshot();
        Ok(with_lanes(chains, self.beyond_chains(reader)?))
    }

    /// By part, the entries that a whole-history node's chains do not name: loose heads, and the ends of unsealed runs.
    pub(crate) fn beyond_chains(&self, reader: &Reader<'_>) -> Result<BTreeMap<String, Basis>> {
        let mut lanes = self.offline().map(|tablet| tablet.loose_heads(reader)).transpose()?.unwrap_or_default();
        for part in reader.unsealed_parts(0) {
            let mut ends = lanes.remove(part).map_or(Vec::new(), |loose: Basis| loose.positions().to_vec());
            for end in reader.unsealed_ends(part)?.positions() {
                // A clone may have sealed the same run. The next start then drops it from the journal.
                ends.extend(reader.snapshot.find(part, *end)?.is_none().then_some(*end));
            }
            lanes.extend((!ends.is_empty()).then(|| (part.to_owned(), Basis::from_iter(ends))));
        }
        Ok(lanes)
    }
}

fn count_entries(reader: &Reader<'_>) -> u64 {
    // A lane that cannot be read is reported by whoever reads it. It must not keep a node from giving its status.
    let twice = reader.journal().and_then(|journal| journal.entries_in(&reader.snapshot).ok());
    reader.snapshot.entries() + reader.unsealed_entries() - twice.unwrap_or(0)
}

/// The history hash of a whole-history node, from that of its chains and what it holds beyond them.
fn with_lanes(chains: Hash, beyond: BTreeMap<String, Basis>) -> Hash {
    if beyond.is_empty() {
        return chains;
    }
    let mut lanes = LaneFrontier::default();
    beyond.into_iter().for_each(|(part, ends)| lanes.set(key(&part), ends));
    let hasher = Domain::ChainFrontier.hasher().chain_update([UNSEALED]).chain_update(chains.0);
    Hash(hasher.chain_update(lanes.history_hash().0).finalize().into())
}
