//! The parts that a tablet does not show, because it may have half of an order or a shift.
//!
//! A fetched run does not say where else its tick or shift writes. The parts of one list were fetched together, so they agree. But
//! the whole history comes as packs from anywhere, and any other part may lack the rest of that run until its pack has come.

use super::joined::Growth;
use crate::read::Reader;
use crate::{Code, Error, Replica, Result, WorkList};
use std::collections::BTreeSet;
use std::sync::Arc;
use twinlaw_history::WriterId;
use twinlaw_store::Snapshot;

/// As of one snapshot.
#[derive(Default)]
pub(crate) struct Withheld(Option<Wait>);

struct Wait {
    list: Arc<WorkList>,
    growth: Arc<Growth>,
    /// A part with a run that lacks its pack. None once the tablet has gone back to a list.
    cause: Option<String>,
    log: Snapshot,
    me: WriterId,
}

impl Withheld {
    pub fn is_waiting(&self) -> bool {
        self.0.is_some()
    }

    /// While it waits, the parts that are known to agree with each other.
    pub fn old_list(&self) -> Option<&BTreeSet<String>> {
        self.0.as_ref().map(|wait| &wait.growth.settled)
    }

    /// A lane with only this tablet's own patches has never been served, so it is shown as on any list.
    pub fn has(&self, part: &str) -> Result<bool> {
        let Some(Wait { list, growth, log, me, .. }) = &self.0 else { return Ok(false) };
        if part == twinlaw_laws::RECALLS || growth.settled.contains(part) || !list.follows(part) {
            return Ok(false);
        }
        for place in log.lane(part, Default::default())? {
            if log.seal_at(place.position)?.is_none_or(|seal| seal.writer != *me) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub fn refuse(&self, part: &str) -> Result<()> {
        let Some(wait) = &self.0 else { return Ok(()) };
        if !self.has(part)? {
            return Ok(());
        }
        let end = match &wait.cause {
            Some(cause) => format!(
                "part {cause:?} has a run from the earlier work list, and the rest of it has not come. Sync with a plant \
                 that has it. If none ever will, the wait ends when a plant adopts it, or follow a list without {cause:?}"
            ),
            None => "the work list has changed. A sync with a plant ends the wait".to_owned(),
        };
        let detail =
            format!("this tablet does not show part {part:?}, which may lack half of an order or a shift: {end}");
        Err(Error::new(Code::Deferred, detail))
    }

    /// Fails if it has any part whose name starts with this.
    pub fn refuse_any(&self, prefix: &str) -> Result<()> {
        let Some(wait) = &self.0 else { return Ok(()) };
        wait.log
            .all_parts()?
            .into_iter()
            .filter(|part| part.starts_with(prefix))
            .try_for_each(|part| self.refuse(&part))
    }
}

impl Reader<'_> {
    pub fn withheld(&self) -> Result<Withheld> {
        let replica = self.replica;
        let Some(tablet) = &replica.tablet else { return Ok(Withheld(None)) };
        let (growth, list) = {
            let joined = tablet.joined.lock();
            (joined.clone().unwrap_or_default(), replica.work_list())
        };
        let is_whole = *list == WorkList::All;
        let cause = if is_whole { replica.part_without_pack(self)? } else { None };
        let waits = cause.is_some() || (!is_whole && growth.may_be_halved);
        let me = replica.identity().id();
        Ok(Withheld(waits.then(|| Wait { list, growth, cause, log: self.snapshot.clone(), me })))
    }
}

impl Replica {
    /// Fails if it does not show some part that it follows.
    pub fn require_all_shown(&self) -> Result<()> {
        let withheld = self.reader().withheld()?;
        withheld.refuse_any("")
    }
}
