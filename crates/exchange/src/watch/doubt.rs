//! The runs that a tablet serves without knowing that it has the rest of their ticks or shifts.
//!
//! A tablet has most runs without their packs, and a run does not say which other lanes its pack writes to. So unless the
//! tablet has fetched every lane on the asker's list together, it can answer only for packs that it has whole.
//!
//! An asker whose list has grown has such runs too. Any node that lacks them may be behind in the asker's other lanes.

use crate::held::Lanes;
use crate::{Deferral, Delay, Host, LaneRequest};
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::{Item, Pack, Position};
use twinlaw_store::{Result, Snapshot, Store};

/// They go in one message, in which each run and each lane takes up to `ITEM_BYTES` besides the lane's name.
const BYTES_MAX: usize = crate::MESSAGE_BYTES_MAX / 2;
const ITEM_BYTES: usize = 48;

/// The ends of the runs that these requests may get, and that are in no pack which this tablet has whole.
pub(crate) fn doubted<'a>(
    host: &dyn Host,
    log: &Snapshot,
    lanes: impl Iterator<Item = &'a LaneRequest>,
) -> Result<Lanes, Deferral> {
    let (store, mut doubted) = (host.store(), BTreeMap::new());
    for lane in lanes {
        let fetched = fetched_runs(host, log, lane)?;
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

/// An asker's own doubted runs, and what the node that answers has to go by.
pub(super) struct Partial {
    /// See [`Ask::doubted`](super::message::Ask::doubted).
    pub runs: Option<Lanes>,
    /// The requested lanes that are on the asker's list.
    pub listed: BTreeSet<String>,
    /// This node follows everything, so the asker takes its answer to complete every tick and shift.
    pub is_whole: bool,
    /// It has all that a tick or shift writes to the asker's list, if it has any of that.
    pub is_covered: bool,
}

impl Partial {
    pub fn at_plant(runs: Option<Lanes>) -> Partial {
        Partial { runs, listed: BTreeSet::new(), is_whole: true, is_covered: true }
    }

    /// Refuses an answer that could put an old lane beside part of a newer tick or shift.
    pub fn check(&self, host: &dyn Host, log: &Snapshot, lanes: &[LaneRequest]) -> Result<(), Deferral> {
        let mut is_at_stake = self.is_whole;
        for lane in lanes.iter().filter(|lane| self.listed.contains(&lane.part)) {
            is_at_stake = is_at_stake || !host.wanted(log, lane)?.is_empty();
        }
        let lacked = match &self.runs {
            _ if !is_at_stake => None,
            Some(runs) => self.first_lacked(host, log, runs)?.map(|part| format!("part {part:?}")),
            None => Some("its parts".to_owned()),
        };
        let Some(lacked) = lacked else { return Ok(()) };
        let peer = host.identity().enrolment().name();
        let reason = format!(
            "the work list has grown, and {peer} is not known to be as far on in {lacked} as the tablet that asks, so its \
             lanes could show half of an order or shift: sync again once {peer} has caught up, or with a plant that has. \
             If that part is deferred or stranded at every plant, have it adopted, or drop it from the list"
        );
        Err(Deferral { delay: Delay::Other, reason })
    }

    /// A part in which this node is not as far on as these runs. A tablet that follows everything must have their packs.
    fn first_lacked<'a>(&self, host: &dyn Host, log: &Snapshot, runs: &'a Lanes) -> Result<Option<&'a str>, Deferral> {
        for (part, ends) in runs {
            let lane = LaneRequest { part: part.clone(), ..LaneRequest::default() };
            let needs_packs = self.is_whole && !self.is_covered;
            let fetched = if needs_packs { fetched_runs(host, log, &lane)? } else { BTreeSet::new() };
            for end in ends {
                if fetched.contains(end) || log.run_ending_with(part, *end)?.is_none() {
                    return Ok(Some(part));
                }
            }
        }
        Ok(None)
    }
}

/// Those of a lane's wanted runs that are in no sealed pack of the log.
fn fetched_runs(host: &dyn Host, log: &Snapshot, lane: &LaneRequest) -> Result<BTreeSet<Position>, Deferral> {
    let (part, places) = (&lane.part, host.wanted(log, lane)?);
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
