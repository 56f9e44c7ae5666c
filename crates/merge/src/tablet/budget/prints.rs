//! What a tablet keeps of a lane's heads, by which it can tell that all of the lane has come back. A plant that is cut off
//! may serve an older lane, in which the part reads better than the tablet knew it to be.

use std::collections::BTreeSet;
use std::sync::Arc;
use twinlaw_history::{Lane, Position};
use twinlaw_store::{LogPosition, Result, Snapshot};

/// The start of an entry's id.
pub(super) type Print = [u8; 4];

fn print(position: Position) -> Print {
    *position.id.0.first_chunk().expect("an id has 32 bytes")
}

pub(super) fn lane(log: &Snapshot, part: &str) -> Result<Lane> {
    Ok(log.load(part, &log.lane(part, LogPosition::default())?)?.into_iter().map(Arc::new).collect())
}

/// Those of `prints` that no entry of the lane has.
pub(super) fn lacked(lane: &Lane, prints: &[Print]) -> BTreeSet<Print> {
    let mut lacked = BTreeSet::from_iter(prints.iter().copied());
    // A head is inside a run only if a restored writer has written a longer twin.
    let ends = lane.runs().iter().map(|held| held.run.last());
    let mut positions =
        ends.chain(lane.runs().iter().flat_map(|held| held.run.entries()).map(|(position, _)| position));
    while !lacked.is_empty()
        && let Some(position) = positions.next()
    {
        lacked.remove(&print(position));
    }
    lacked
}

/// They stand for a lane, and for the `earlier` ones of that part if it has not come back since.
pub(super) fn of(lane: &Lane, earlier: &[Print]) -> Vec<Print> {
    lacked(lane, earlier).into_iter().chain(lane.heads().positions().iter().copied().map(print)).collect()
}
