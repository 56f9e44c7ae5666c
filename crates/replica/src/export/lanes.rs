//! Which lanes an export carries.

use crate::read::Withheld;
use crate::{Code, Error, Replica, Result};
use std::collections::{BTreeSet, VecDeque};
use twinlaw_history::Lane;
use twinlaw_laws::order_of;
use twinlaw_store::{LogPosition, RunPlace, Snapshot};

/// The most entries, and the most runs, in the lanes of a part and its components. All are in memory at once.
const SUBJECT_ENTRIES_MAX: u64 = 8_000_000;
const SUBJECT_RUNS_MAX: usize = 1_250_000;
/// The most entries in lanes that are carried only so that receipts can be judged. A busy assembly would otherwise make
/// each of its components' exports as large as its own.
const CONTEXT_ENTRIES_MAX: u64 = 50_000;

pub(super) struct Chosen {
    pub part: String,
    pub lane: Lane,
    /// Of each of the lane's runs.
    pub places: Vec<RunPlace>,
    /// It is the part, or was at some time a component of it, at any depth.
    pub is_subject: bool,
}

/// The part, then its components, then the other lanes that their receipts name. Lanes that are not held or shown are left out.
pub(super) fn choose(replica: &Replica, snapshot: &Snapshot, part: &str, withheld: &Withheld) -> Result<Vec<Chosen>> {
    let (mut chosen, mut named, mut entries, mut runs) = (Vec::new(), Vec::new(), 0, 0);
    let (mut waiting, mut met) = (VecDeque::from([part.to_owned()]), BTreeSet::from([part.to_owned()]));
    while let Some(part) = waiting.pop_front() {
        replica.touch_with(snapshot, &part, waiting.iter().chain(&named))?;
        if withheld.has(&part)? {
            continue;
        }
        let places = snapshot.lane(&part, LogPosition::default())?;
        (entries, runs) = (entries + entries_in(&places), runs + places.len());
        if entries > SUBJECT_ENTRIES_MAX || runs > SUBJECT_RUNS_MAX {
            let limit = format!("{SUBJECT_ENTRIES_MAX} entries or {SUBJECT_RUNS_MAX} runs");
            let detail = format!("the part and its components are past an export's limit of {limit}");
            return Err(Error::new(Code::TooLarge, detail));
        }
        let subject = load(replica, snapshot, part, true)?;
        for run in subject.lane.runs().iter().map(|held| &held.run).filter(|run| !run.summary().named.is_empty()) {
            named.extend(run.summary().named.iter().map(|(other, _)| other.clone()));
            let accepted = order_of(run).filter(|(_, receipt)| receipt.rejection.is_none());
            // In an assembly's lane, the steps about other parts are the installs and removals of its components.
            let components =
                accepted.into_iter().flat_map(|(submission, _)| submission.steps).filter_map(|step| step.part);
            waiting.extend(components.filter(|component| met.insert(component.clone())));
        }
        chosen.push(subject);
    }
    let mut room = CONTEXT_ENTRIES_MAX;
    named.retain(|part| met.insert(part.clone()));
    snapshot.touch_lanes(named.iter().map(String::as_str))?;
    for part in named {
        if !withheld.has(&part)?
            && let Some(left) = room.checked_sub(entries_in(&snapshot.lane(&part, LogPosition::default())?))
        {
            room = left;
            chosen.push(load(replica, snapshot, part, false)?);
        }
    }
    chosen.retain(|chosen| chosen.lane.entries() > 0);
    Ok(chosen)
}

fn entries_in(places: &[RunPlace]) -> u64 {
    places.iter().map(|place| u64::from(place.entries)).sum()
}

fn load(replica: &Replica, snapshot: &Snapshot, part: String, is_subject: bool) -> Result<Chosen> {
    // The cached lane may be further than the snapshot, and ticks wait for its lock.
    let (runs, places): (Vec<_>, _) = replica.with_passing_lane(&part, snapshot, |cached| {
        let count = cached.runs_before(snapshot.position());
        let runs = cached.all.lane().runs()[..count].iter().map(|held| held.run.clone());
        Ok((runs.collect(), cached.places[..count].to_vec()))
    })?;
    Ok(Chosen { part, lane: runs.into_iter().collect(), places, is_subject })
}
