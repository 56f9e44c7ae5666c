//! The runs that a tablet serves without knowing that it has the rest of their ticks or shifts.
//!
//! A tablet has most runs without their packs, and a run does not say which other lanes its pack writes to. So unless the
//! tablet has fetched every lane on the asker's list together, it can answer only for packs that it has whole.
//!
//! An asker whose list has grown has such runs too. Any node that lacks them may be behind in the asker's other lanes. A plant
//! that has their ticks or shifts on its shelf knows which lanes those are, and can mostly add what the asker lacks of them.

use crate::held::{Deferred, Lanes};
use crate::{Deferral, Delay, Host, LaneRequest};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use twinlaw_history::compact::{self, Proven};
use twinlaw_history::{Item, Pack, Position};
use twinlaw_store::{Missing, Result, Snapshot, Store, Verified};

/// They go in one message, in which each run and each lane takes up to `ITEM_BYTES` besides the lane's name.
const BYTES_MAX: usize = crate::MESSAGE_BYTES_MAX / 2;
const ITEM_BYTES: usize = 48;
/// The most that an answer takes from the shelf, in all and for one run. It is held in memory, and sent with no fragments.
const REST_BYTES_MAX: usize = 48 << 20;
const REST_RUN_BYTES_MAX: usize = BYTES_MAX;

/// Runs, by their parts and ends.
type Ends<'a> = BTreeSet<(&'a str, Position)>;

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
    /// The ticks and shifts that a plant has deferred and that may have those runs, each with its parts on the list.
    pub shelved: Vec<(Arc<Verified>, Vec<String>)>,
}

/// Why a list is not served.
pub(super) struct Refusal {
    pub reason: Deferral,
    /// The only parts that could show half of something, if they are known.
    pub parts: Option<Vec<String>>,
}

impl Partial {
    pub fn at_plant(runs: Option<Lanes>, deferred: &Deferred, is_listed: impl Fn(&str) -> bool) -> Partial {
        let touching = runs.iter().flatten().flat_map(|(part, _)| deferred.touching(part));
        let sealed = BTreeMap::from_iter(touching.filter(|it| !it.seals().is_empty()).map(|it| (it.id(), it)));
        let listed = |suffix: &Verified| suffix.parts().filter(|part| is_listed(part)).map(str::to_owned).collect();
        let shelved = sealed.into_values().map(|suffix| (suffix.clone(), listed(&suffix))).collect();
        Partial { runs, listed: BTreeSet::new(), is_whole: true, is_covered: true, shelved }
    }

    /// Refuses an answer that could put an old lane beside part of a newer tick or shift. Otherwise the answer must end with
    /// the runs that this adds to `rest`.
    pub fn check(
        &self,
        host: &dyn Host,
        log: &Snapshot,
        lanes: &[LaneRequest],
        rest: &mut Vec<Proven>,
    ) -> Result<Option<Refusal>, Deferral> {
        let mut is_at_stake = self.is_whole;
        for lane in lanes.iter().filter(|lane| self.listed.contains(&lane.part)) {
            is_at_stake = is_at_stake || !host.wanted(log, lane)?.is_empty();
        }
        let (lacked, parts) = match &self.runs {
            _ if !is_at_stake => return Ok(None),
            Some(runs) => match self.halved(self.lacked(host, log, runs)?, log, rest)? {
                Some((part, parts)) => (format!("part {part:?}"), parts),
                None => return Ok(None),
            },
            None => ("its parts".to_owned(), None),
        };
        let peer = host.identity().enrolment().name();
        let reason = format!(
            "the work list has grown, and {peer} is not known to be as far on in {lacked} as the tablet that asks, so its \
             lanes could show half of an order or shift: sync again once {peer} has caught up, or with a plant that has. \
             If that part is deferred or stranded at every plant, have it adopted, or drop it from the list"
        );
        let fits = |parts: &Vec<String>| parts.iter().map(|part| part.len() + ITEM_BYTES).sum::<usize>() <= BYTES_MAX;
        Ok(Some(Refusal { reason: Deferral { delay: Delay::Other, reason }, parts: parts.filter(fits) }))
    }

    /// Those of these runs that this node lacks. A tablet that follows everything must have their packs.
    fn lacked<'a>(&self, host: &dyn Host, log: &Snapshot, runs: &'a Lanes) -> Result<Ends<'a>, Deferral> {
        let mut lacked = Ends::new();
        for (part, ends) in runs {
            let lane = LaneRequest { part: part.clone(), ..LaneRequest::default() };
            let needs_packs = self.is_whole && !self.is_covered;
            let fetched = if needs_packs { fetched_runs(host, log, &lane)? } else { BTreeSet::new() };
            for end in ends {
                if fetched.contains(end) || log.run_ending_with(part, *end)?.is_none() {
                    lacked.insert((part, *end));
                }
            }
        }
        Ok(lacked)
    }

    /// None if, with `rest`, the asker has all that the ticks and shifts of these runs write to its list. Otherwise the part of one run for
    /// which that may not be so, and the parts that all such write to, if they are known.
    fn halved(
        &self,
        lacked: Ends<'_>,
        log: &Snapshot,
        rest: &mut Vec<Proven>,
    ) -> Result<Option<(String, Option<Vec<String>>)>> {
        let (mut unknown, mut first, mut halved) = (lacked.clone(), None, BTreeSet::new());
        for (suffix, parts) in &self.shelved {
            let (mut shown, mut others) = (None, Ends::new());
            for (part, end) in suffix.run_ends(parts)? {
                if lacked.contains(&(part, end)) {
                    unknown.remove(&(part, end));
                    shown = Some(part);
                } else if log.run_ending_with(part, end)?.is_none() {
                    others.insert((part, end));
                }
            }
            if shown.is_some() && !add_rest(suffix, others, &lacked, log, rest)? {
                first = first.or(shown);
                halved.extend(parts.iter().cloned());
            }
        }
        // No rest goes with a refusal.
        halved.extend(rest.iter().map(|(run, _)| run.part().to_owned()));
        Ok(match unknown.first() {
            Some((part, _)) => Some(((*part).to_owned(), None)),
            None => first.map(|part| (part.to_owned(), Some(Vec::from_iter(halved)))),
        })
    }
}

/// Adds these runs of a deferred suffix to `rest`. False if the asker, which has the `shown` runs and gets this log's lanes,
/// would lack a cause of one.
fn add_rest(
    suffix: &Verified,
    mut ends: Ends<'_>,
    shown: &Ends<'_>,
    log: &Snapshot,
    rest: &mut Vec<Proven>,
) -> Result<bool> {
    let added = Ends::from_iter(rest.iter().map(|(run, _)| (run.part(), run.last())));
    ends.retain(|end| !added.contains(end));
    if ends.is_empty() {
        return Ok(true);
    }
    let room_bytes = REST_BYTES_MAX.saturating_sub(rest.iter().map(compact::size_bytes).sum());
    let Some(runs) = suffix.proven_runs(&ends, room_bytes)?.filter(|runs| runs.len() == ends.len()) else {
        return Ok(false);
    };
    for proven @ (run, _) in &runs {
        let mut can_go = log.enrolment(run.writer()).is_some() && compact::size_bytes(proven) <= REST_RUN_BYTES_MAX;
        for end @ (part, parent) in run.parents().iter().map(|parent| (run.part(), *parent)) {
            can_go = can_go
                && ([shown, &added, &ends].iter().any(|it| it.contains(&end)) || log.find(part, parent)?.is_some());
        }
        for plan in &run.summary().plans {
            can_go = can_go && log.holds(&Missing::Plan(*plan)).known()?;
        }
        if !can_go {
            return Ok(false);
        }
    }
    rest.extend(runs);
    Ok(true)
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
