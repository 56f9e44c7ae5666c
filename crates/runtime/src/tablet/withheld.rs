//! The parts that a tablet does not show, because it may have half of an order or a shift.
//!
//! A fetched run does not say where else its tick or shift writes. The parts of one list were fetched together, so they agree. But
//! the whole history comes as packs from anywhere, and any other part may lack the rest of that run until its pack has come.
//!
//! A part that has joined a list is in the same doubt until it is served. If others have written to it, it is shown as
//! stale. If it has only the tablet's own patches, it would pass for a new part, so it is withheld.
//! So is a part that the tablet has let go of for its [budget](super::budget).

use super::joined::Growth;
use super::turns::Following;
use crate::read::Reader;
use crate::{Code, Error, Replica, Result, WorkList};
use std::collections::BTreeSet;
use std::sync::Arc;
use twinlaw_laws::{RECALLS, Status};
use twinlaw_store::Snapshot;

/// How a node shows a part. Every view goes by this.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Showing {
    /// This is a plant, or one has served the part since it last joined the work list.
    Current,
    /// What is held may be of any age, so it is never shown as plainly good.
    Stale,
    /// What is held may be a piece, so it is shown neither as whole nor as absent.
    Withheld,
}

/// As of one snapshot.
#[derive(Default)]
pub(crate) struct Withheld(Option<Wait>, super::budget::Gone, Option<Following>);

struct Wait {
    list: Arc<WorkList>,
    growth: Arc<Growth>,
    /// A part with a run that lacks its pack. None if the tablet has a list.
    cause: Option<String>,
    /// Withheld parts with patches of this tablet.
    own: BTreeSet<String>,
    /// The log, if each part that has joined is withheld once that has anything of it.
    log: Option<Snapshot>,
}

fn has_joined(list: &WorkList, growth: &Growth, part: &str) -> bool {
    part != RECALLS && !growth.settled.contains(part) && list.follows(part)
}

impl Withheld {
    pub fn showing(&self, part: &str) -> Result<Showing> {
        Ok(match (self.has(part)?, self.is_stale(part)) {
            (true, _) => Showing::Withheld,
            (false, true) => Showing::Stale,
            (false, false) => Showing::Current,
        })
    }

    pub fn is_let_go(&self, part: &str) -> Result<bool> {
        Ok(self.1.loads(part)?.is_some())
    }

    /// Of a part that is not withheld.
    pub fn is_stale(&self, part: &str) -> bool {
        self.2.as_ref().is_some_and(|following| following.is_stale(part))
    }

    /// No sync has brought a later hold on a stale part. So as a component it counts as not held, unless what is held of it
    /// already counts against it.
    pub fn is_stale_release(&self, part: &str, status: Status) -> bool {
        status == Status::Released && self.is_stale(part)
    }

    /// The only ones of these that a frontier can name, unless it can name all.
    pub fn only_shown<'a>(&self, parts: impl Iterator<Item = &'a String>) -> Result<Option<BTreeSet<String>>> {
        let (mut shown, mut gone) = (BTreeSet::new(), BTreeSet::new());
        for part in parts {
            if self.is_let_go(part)? { &mut gone } else { &mut shown }.insert(part.clone());
        }
        // While it waits, only the settled parts are known to agree with each other.
        Ok(self.0.as_ref().map(|wait| &wait.growth.settled - &gone).or((!gone.is_empty()).then_some(shown)))
    }

    pub fn is_waiting(&self) -> bool {
        self.0.is_some()
    }

    /// Whether the wait is for every part that has joined.
    pub fn is_of_all_joined(&self) -> bool {
        self.0.as_ref().is_some_and(|wait| wait.log.is_some())
    }

    pub fn has(&self, part: &str) -> Result<bool> {
        if self.1.loads(part)?.is_some() {
            return Ok(true);
        }
        let Some(Wait { list, growth, own, log, .. }) = &self.0 else { return Ok(false) };
        match log.as_ref().filter(|_| !own.contains(part) && has_joined(list, growth, part)) {
            Some(log) => Ok(!log.lane(part, Default::default())?.is_empty()),
            None => Ok(own.contains(part)),
        }
    }

    pub fn refuse(&self, part: &str) -> Result<()> {
        self.1.refuse(part, "show it")?;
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

    /// The parts that a listing of this prefix leaves out and names, ascending.
    pub fn left_out(&self, prefix: &str) -> Result<Vec<String>> {
        let Some(Wait { list, growth, own, log, .. }) = &self.0 else { return Ok(Vec::new()) };
        let logged = log.as_ref().map(Snapshot::all_parts).transpose()?.into_iter().flatten();
        let withheld = logged.filter(|part| has_joined(list, growth, part)).chain(own.iter().cloned());
        Ok(Vec::from_iter(BTreeSet::from_iter(withheld.filter(|part| part.starts_with(prefix)))))
    }
}

impl Reader<'_> {
    pub fn withheld(&self) -> Result<Withheld> {
        self.withheld_among(None)
    }

    /// Fails if it withholds this part. That costs no more for a long list of parts that have joined.
    pub fn refuse_withheld(&self, part: &str) -> Result<()> {
        self.withheld_among(Some(part))?.refuse(part)
    }

    fn withheld_among(&self, only: Option<&str>) -> Result<Withheld> {
        Ok(Withheld(self.wait_among(only)?, self.replica.gone(&self.snapshot), self.following.clone()))
    }

    fn wait_among(&self, only: Option<&str>) -> Result<Option<Wait>> {
        let replica = self.replica;
        let Some(Following { joined: growth, list, served }) = self.following.clone() else { return Ok(None) };
        let is_whole = *list == WorkList::All;
        let cause = if is_whole { replica.part_without_pack(self)? } else { None };
        let growth = match (growth, &cause) {
            (Some(growth), _) => growth,
            // The first releases kept no note of the list that they gave up.
            (None, Some(_)) => {
                let listed = replica.parts_last_fetched(self)?.into_iter();
                Arc::new(Growth::beyond(listed.filter(|part| served.is_stale(&list, part)).collect()))
            }
            (None, None) => return Ok(None),
        };
        let is_new = |part: &&str| has_joined(&list, &growth, part);
        if cause.is_some() || (!is_whole && growth.may_be_halved) {
            let unsealed = match only {
                Some(part) => Vec::from_iter(self.unsealed(part).map(|_| part)),
                None => self.unsealed_parts(0).collect(),
            };
            let own = unsealed.into_iter().filter(is_new).map(str::to_owned).collect();
            return Ok(Some(Wait { own, list, growth, cause, log: Some(self.snapshot.clone()) }));
        }
        let (WorkList::Parts(parts), mut own) = (&*list, BTreeSet::new()) else { return Ok(None) };
        let asked = only.map_or_else(|| parts.iter().map(String::as_str).collect(), |part| vec![part]);
        for part in asked.into_iter().filter(is_new) {
            let is_held = self.unsealed(part).is_some() || !self.snapshot.lane(part, Default::default())?.is_empty();
            own.extend((is_held && !self.has_others_runs(part)?).then(|| part.to_owned()));
        }
        let waits = !own.is_empty() && self.shows_others_runs(parts)?;
        Ok(waits.then_some(Wait { own, list, growth, cause, log: None }))
    }

    /// With none, there is nothing that a part could lack the other half of.
    fn shows_others_runs(&self, parts: &BTreeSet<String>) -> Result<bool> {
        let knows_others = self.snapshot.enrolments().any(|writer| writer.id() != self.replica.identity().id());
        for part in parts.iter().take_while(|_| knows_others).filter(|part| *part != RECALLS) {
            if self.has_others_runs(part)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn has_others_runs(&self, part: &str) -> Result<bool> {
        for place in self.snapshot.lane(part, Default::default())? {
            if self.snapshot.seal_at(place.position)?.is_none_or(|seal| seal.writer != self.replica.identity().id()) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

impl Replica {
    pub fn showing(&self, part: &str) -> Result<Showing> {
        self.reader().withheld_among(Some(part))?.showing(part)
    }

    /// Ask before reading the part, since a sync may end meanwhile.
    pub fn is_stale(&self, part: &str) -> bool {
        self.tablet.is_some() && self.following().is_stale(part)
    }

    /// Fails if it does not show some part that it follows.
    pub fn require_all_shown(&self) -> Result<()> {
        let withheld = self.reader().withheld()?;
        withheld.left_out("")?.iter().try_for_each(|part| withheld.refuse(part))?;
        self.require_none_gone()
    }

    /// Fails if a node has served a part that this tablet had let go of, and lacked some of what the tablet once had.
    pub(crate) fn require_none_gone(&self) -> Result<()> {
        // The log must have all that was fetched before the parts were settled, so it is taken after them.
        let Following { list, joined, .. } = self.following();
        let (WorkList::Parts(parts), gone) = (&*list, self.gone(&self.store().snapshot())) else { return Ok(()) };
        let latest = self.work_list();
        let is_settled = |part: &&String| joined.as_ref().is_none_or(|growth| growth.settled.contains(*part));
        parts
            .iter()
            .filter(|part| is_settled(part) && latest.follows(part))
            .try_for_each(|it| gone.refuse(it, "show it"))
    }
}
