//! Finding which of many short lanes differ between two nodes, without naming what each holds.
//!
//! A lane's fingerprint is a salted hash of its heads. The tablet sends only a sum for each group of lanes, and the peer
//! answers with its own fingerprints for the groups whose sums differ.

use std::sync::Arc;
use twinlaw_history::cbor::Codec;
use twinlaw_history::{Basis, Domain, Lane};
use twinlaw_store::{Result, RunPlace, Snapshot};

/// Larger groups make the first message shorter, and each difference dearer.
pub(crate) const GROUP_LANES: usize = 32;
/// The fingerprints of this many lanes fit in one message.
pub(crate) const SUMMED_LANES_MAX: usize = 500_000;
/// A lane with more runs has no fingerprint, since finding its heads could mean reading it all.
const RUNS_MAX: usize = 64;

/// It is 0 for a lane that is empty or long, which matches no lane that a tablet sums.
pub(crate) type Fingerprint = [u8; 8];
pub(crate) const NO_FINGERPRINT: Fingerprint = [0; 8];

fn short_hash(bytes: &[u8]) -> [u8; 8] {
    *Domain::Key.hash(bytes).first_chunk().expect("a hash has 32 bytes")
}

pub(crate) fn fingerprint(snapshot: &Snapshot, part: &str, salt: u64) -> Result<Fingerprint> {
    let places = snapshot.lane(part, Default::default())?;
    if places.is_empty() || places.len() > RUNS_MAX {
        return Ok(NO_FINGERPRINT);
    }
    // An entry has an ancestor at every lower height. So a lane with one entry at each height is a single line.
    let follows = |height: u64, place: &RunPlace| {
        Some(height + u64::from(place.entries)).filter(|next| *next == place.last_height.0)
    };
    let is_line = places.iter().try_fold(0, follows).is_some();
    let runs = snapshot.load(part, &places[if is_line { places.len() - 1 } else { 0 }..])?;
    let heads = match &runs[..] {
        [last] => Basis::from_iter([last.last()]),
        _ => runs.into_iter().map(Arc::new).collect::<Lane>().heads(),
    };
    Ok(short_hash(&(salt, heads).to_cbor()))
}

pub(crate) fn sum(group: &[Fingerprint]) -> u64 {
    u64::from_be_bytes(short_hash(group.as_flattened()))
}
