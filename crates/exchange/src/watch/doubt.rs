//! The runs that a tablet serves without knowing that it has the rest of their ticks or shifts.
//!
//! A tablet has most runs without their packs, and a run does not say which other lanes its pack writes to. So unless the
//! tablet has fetched every lane on the asker's list together, it can answer only for packs that it has whole.

use crate::held::Lanes;
use crate::{Deferral, Delay, LaneRequest};
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::{Item, Pack, Position};
use twinlaw_store::{LogPosition, Result, Snapshot, Store};

/// They go in one message, in which each run and each lane takes up to `ITEM_BYTES` besides the lane's name.
const BYTES_MAX: usize = crate::MESSAGE_BYTES_MAX / 2;
const ITEM_BYTES: usize = 48;

/// The ends of the runs that these requests may get, and that are in no pack which this tablet has whole.
pub(super) fn doubted<'a>(
    store: &Store,
    log: &Snapshot,
    lanes: impl Iterator<Item = &'a LaneRequest>,
) -> Result<Lanes, Deferral> {
    let mut doubted = BTreeMap::new();
    for lane in lanes {
        let fetched = fetched_runs(log, lane)?;
        doubted.extend((!fetched.is_empty()).then(|| (lane.part.clone(), fetched)));
    }
    for shelved in store.shelf().list().iter().rev() {
        if doubted.is_empty() {
            break;
        }
        // One that cannot be read answers for nothing.
        for (part, end) in carried_runs(store, log, shelved.id).unwrap_or_default() {
            if doubted.get_mut(&part).is_some_and(|ends| ends.remove(&end) && ends.is_empty()) {
                doubted.remove(&part);
            }
        }
    }
    if doubted.iter().map(|(part, ends)| part.len() + ITEM_BYTES * (1 + ends.len())).sum::<usize>() > BYTES_MAX {
        let reason = "this tablet cannot show that it has whole orders for so many parts: sync with a plant first";
        return Err(Deferral { delay: Delay::Other, reason: reason.to_owned() });
    }
    Ok(doubted.into_iter().map(|(part, ends)| (part, Vec::from_iter(ends))).collect())
}

/// Those of a lane's wanted runs that are in no sealed pack of the log.
fn fetched_runs(log: &Snapshot, LaneRequest { part, after, theirs }: &LaneRequest) -> Result<BTreeSet<Position>> {
    let is_first = *after == LogPosition::default() && !theirs.is_empty();
    let places = if is_first { log.lane_beyond(part, theirs)? } else { log.lane(part, *after)? };
    let (mut sealed, mut fetched) = (Vec::new(), Vec::new());
    for pack in places.chunk_by(|a, b| a.position == b.position) {
        if log.seal_at(pack[0].position)?.is_some() { &mut sealed } else { &mut fetched }.extend_from_slice(pack);
    }
    let mut ends = BTreeSet::from_iter(log.load(part, &fetched)?.iter().map(|run| run.last()));
    if !ends.is_empty() {
        log.load(part, &sealed)?.iter().for_each(|run| _ = ends.remove(&run.last()));
    }
    Ok(ends)
}

/// The runs of a suffix on the shelf, if it has them under their own seals and the log has them all.
fn carried_runs(store: &Store, log: &Snapshot, id: twinlaw_history::Hash) -> Result<Vec<(String, Position)>> {
    let mut runs = Vec::new();
    for pack in store.shelf().load(id)?.iter().flat_map(|spool| spool.packs()) {
        let pack = Pack::parse(pack?, log.fleet())?;
        for run in if pack.seal().is_some() { pack.items()? } else { Vec::new() }.iter().filter_map(Item::run) {
            if log.run_ending_with(run.part(), run.last())?.is_none() {
                return Ok(Vec::new());
            }
            runs.push((run.part().to_owned(), run.last()));
        }
    }
    Ok(runs)
}
