//! A part that a tablet has let go of is neither new nor absent. It is *gone* until it is followed, and a node with the whole
//! history has served all of it again. Meanwhile it takes patches, and is not shown.

use super::SERVED_KEY;
use super::names::{Loads, Names, Trace};
use crate::Tablet;
use std::sync::Arc;
use twinlaw_exchange::WorkList;
use twinlaw_laws::Round;
use twinlaw_replica::read::Joined;
use twinlaw_replica::{Code, Error, Result};
use twinlaw_store::Snapshot;

pub(super) fn served_key(part: &str) -> Vec<u8> {
    [SERVED_KEY, part.as_bytes()].concat()
}

/// The parts that are gone as of one snapshot.
#[derive(Default)]
pub(crate) struct Gone(Option<(Arc<Names>, Snapshot, Arc<WorkList>, Joined)>);

impl Gone {
    /// None unless the part is gone.
    pub fn loads(&self, part: &str) -> twinlaw_store::Result<Option<Loads>> {
        Ok(self.trace(part)?.map(|trace| trace.loads))
    }

    pub fn trace(&self, part: &str) -> twinlaw_store::Result<Option<Trace>> {
        let Some((names, log, list, joined)) = &self.0 else { return Ok(None) };
        let is_served = list.follows(part) && joined.as_ref().is_none_or(|growth| growth.settled.contains(part));
        if is_served && names.is_whole(log, part)? { Ok(None) } else { self.by_the_log(part) }
    }

    /// The same, whatever the work list says.
    fn by_the_log(&self, part: &str) -> twinlaw_store::Result<Option<Trace>> {
        let Some((names, log, ..)) = &self.0 else { return Ok(None) };
        let Some(trace) = names.get(log, part)? else { return Ok(None) };
        Ok(log.memo(&served_key(part))?.is_none().then_some(trace))
    }

    /// By name, the parts that are gone or once were. None if damage has taken some of them.
    pub fn names_from(&self, from: &str, limit: usize) -> twinlaw_store::Result<Option<Vec<String>>> {
        self.0.as_ref().map_or(Ok(Some(Vec::new())), |(_, log, ..)| super::names::names_from(log, from, limit))
    }

    /// A new patch on a part that is gone cannot build on what went, so its round must be above all of that.
    pub fn least_round(&self, part: &str) -> twinlaw_store::Result<Round> {
        match &self.0 {
            Some((_, log, ..)) if self.trace(part)?.is_some() => Ok(super::names::greatest_round(log)?.next(0)),
            _ => Ok(Round::default()),
        }
    }

    /// Fails if the part is gone. `what` is what the tablet then cannot do.
    pub fn refuse(&self, part: &str, what: &str) -> Result<()> {
        let detail = || {
            format!(
                "this tablet has let go of the history of part {part:?} to stay within its disk budget, so it cannot {what}. \
                 Plants have that history: follow the part, and sync with one that is not cut off from the others"
            )
        };
        self.loads(part)?.map_or(Ok(()), |_| Err(Error::new(Code::Deferred, detail())))
    }
}

impl Tablet {
    pub(crate) fn gone(&self, log: &Snapshot) -> Gone {
        Gone(Some(self.state()).filter(|tablet| !tablet.budget.names.is_known_empty(log)).map(|tablet| {
            let joined = tablet.joined.lock();
            (tablet.budget.names.clone(), log.clone(), self.work_list(), joined.clone())
        }))
    }

    /// Must succeed before the work list becomes `new`. A part that has been served again stays readable when it leaves.
    pub(in crate::tablet) fn prepare_budget_for(&self, new: &WorkList) -> Result<()> {
        let (log, old) = (self.store().snapshot(), self.work_list());
        if *new == WorkList::All && log.succeeded_at().is_some() {
            let detail = "this tablet has let go of history to stay within its disk budget, so it cannot follow the whole \
                          history. Enrol a new tablet for that, with a budget to match";
            return Err(Error::new(Code::BadInput, detail));
        }
        let (WorkList::Parts(old), gone @ Gone(Some(_))) = (&*old, self.gone(&log)) else { return Ok(()) };
        let mut served = Vec::new();
        for part in old.iter().filter(|part| !new.follows(part)) {
            served.extend(
                (gone.by_the_log(part)?.is_some() && gone.loads(part)?.is_none()).then(|| (served_key(part), [])),
            );
        }
        if served.is_empty() { Ok(()) } else { self.set_memos(served) }
    }
}
