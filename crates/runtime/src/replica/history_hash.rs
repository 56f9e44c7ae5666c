//! One hash and one count for all that a node holds.

use super::Replica;
use crate::read::Reader;
use crate::{Result, WorkList};
use sha2::{Digest, Sha256};
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::cbor::Codec;
use twinlaw_history::{Basis, Domain, Hash, LaneFrontier, Prefix};
use twinlaw_store::{Cursor, LogPosition, read_file, replace_file};

/// Follows the chains' hash in that of a node that holds more. No node of the trie starts with it.
const UNSEALED: u8 = 0xff;

/// Saves a start from loading every lane that was ever held. It is derived from the log, and may be lost.
const HEADS_FILE: &str = "lane-heads";
/// It is written again once this many lanes have been loaded since, and an eighth of those in it.
const UNSAVED_LANES_LEAST: usize = 1_000;

/// The log's cursor, the parts that had unsealed runs, and the heads of all other lanes.
type SavedHeads = (String, (Vec<String>, Vec<(Hash, Basis)>));

/// The heads of every lane of a work-list node, brought up to date when they are asked for.
#[derive(Default)]
pub(super) struct LaneHeads {
    frontier: LaneFrontier,
    through: LogPosition,
    /// The journal's writes up to this one are in it.
    write: u64,
    saved_lanes: usize,
    unsaved_lanes: usize,
}

impl LaneHeads {
    /// None unless a file can be read that is from this very log.
    fn load(reader: &Reader<'_>) -> Option<LaneHeads> {
        let bytes = read_file(&*reader.replica.disk, HEADS_FILE).ok()??;
        let (cursor, (unsealed, lanes)) = SavedHeads::from_cbor(&bytes).ok()?;
        let cursor =
            cursor.parse::<Cursor>().ok().filter(|cursor| reader.snapshot.continues(cursor).unwrap_or(false))?;
        let mut heads = LaneHeads { through: cursor.position(), saved_lanes: lanes.len(), ..LaneHeads::default() };
        lanes.into_iter().for_each(|(key, lane)| heads.frontier.set(key.0, lane));
        for part in unsealed {
            let lane = reader.heads(&part).ok()?;
            // The journal may have been lost since.
            if !lane.positions().is_empty() {
                heads.frontier.set(key(&part), lane);
            }
        }
        Some(heads)
    }

    fn save(&mut self, reader: &Reader<'_>) {
        let unsealed: Vec<_> = reader.unsealed_parts(0).map(str::to_owned).collect();
        let left_out: BTreeSet<_> = unsealed.iter().map(|part| key(part)).collect();
        let lanes = self.frontier.under(Prefix::default()).filter(|(key, _)| !left_out.contains(*key));
        let lanes: Vec<_> = lanes.map(|(key, lane)| (Hash(*key), lane.clone())).collect();
        (self.saved_lanes, self.unsaved_lanes) = (lanes.len(), 0);
        let saved: SavedHeads = (reader.snapshot.cursor().to_string(), (unsealed, lanes));
        if let Err(error) = replace_file(&*reader.replica.disk, HEADS_FILE, &saved.to_cbor()) {
            tracing::warn!(%error, "could not save the heads of the lanes");
        }
    }
}

fn key(part: &str) -> [u8; 32] {
    Sha256::digest(part).into()
}

impl Replica {
    /// How many entries it holds, sealed or not.
    pub fn entries(&self) -> u64 {
        let reader = self.reader();
        // A lane that cannot be read is reported by whoever reads it. It must not keep a node from giving its status.
        let twice = reader.journal().and_then(|journal| journal.entries_in(&reader.snapshot).ok());
        reader.snapshot.entries() + reader.unsealed_entries() - twice.unwrap_or(0)
    }

    /// Equal on two nodes of one kind, whole-history or work-list, exactly when they hold the same frontier.
    pub fn history_hash(&self) -> Result<Hash> {
        self.name_frontier(&mut self.reader())
    }

    /// Fixes a new reader at one frontier for all lanes, and gives its history hash.
    pub(crate) fn name_frontier(&self, reader: &mut Reader<'_>) -> Result<Hash> {
        reader.exact = true;
        if *self.work_list() != WorkList::All {
            return self.hash_of_lanes(reader);
        }
        let chains;
        (reader.snapshot, chains) = self.named_snapshot();
        Ok(with_lanes(chains, self.beyond_chains(reader)?))
    }

    fn hash_of_lanes(&self, reader: &Reader<'_>) -> Result<Hash> {
        // The reader holds the journal's lock, so callers come one at a time, each with a later snapshot.
        let mut heads = self.lane_heads.lock();
        if heads.through == LogPosition::default()
            && let Some(saved) = LaneHeads::load(reader)
        {
            *heads = saved;
        }
        let stored = reader.snapshot.parts_between(heads.through..reader.snapshot.position())?;
        for part in stored.iter().map(String::as_str).chain(reader.unsealed_parts(heads.write)) {
            heads.frontier.set(key(part), reader.heads(part)?);
        }
        (heads.through, heads.write) = (reader.snapshot.position(), reader.writes());
        heads.unsaved_lanes += stored.len();
        if heads.unsaved_lanes >= UNSAVED_LANES_LEAST.max(heads.saved_lanes / 8) {
            heads.save(reader);
        }
        Ok(heads.frontier.history_hash())
    }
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
