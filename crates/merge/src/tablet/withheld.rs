//! The parts that a tablet does not show, because it may have half of an order or a shift.
//!
//! A fetched run does not say where else its tick or shift writes. The parts of one list were fetched together, so they agree. But
//! the whole history comes as packs from anywhere, and any other part may lack the rest of that run until its pack has come.
//!
//! A part that has joined a list is in the same doubt until it is served. If others have written to it, it is shown as
//! stale. If it has only the tablet's own patches, it would pass for a new part, so it is withheld.
//! So is a part that the tablet has let go of for its [budget](super::budget).

use crate::Tablet;
use std::collections::BTreeSet;
use std::sync::Arc;
use twinlaw_exchange::WorkList;
use twinlaw_laws::RECALLS;
use twinlaw_replica::read::{Following, Growth, Reader, Withheld, Withholding};
use twinlaw_replica::{Code, Error, Result};
use twinlaw_store::Snapshot;

/// As of one snapshot.
struct Withholds(Option<Wait>, super::budget::Gone);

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

impl Withholding for Withholds {
    fn is_let_go(&self, part: &str) -> Result<bool> {
        Ok(self.1.loads(part)?.is_some())
    }

    fn settled(&self) -> Option<&BTreeSet<String>> {
        self.0.as_ref().map(|wait| &wait.growth.settled)
    }

    fn is_of_all_joined(&self) -> bool {
        self.0.as_ref().is_some_and(|wait| wait.log.is_some())
    }

    fn has(&self, part: &str) -> Result<bool> {
        if self.1.loads(part)?.is_some() {
            return Ok(true);
        }
        let Some(Wait { list, growth, own, log, .. }) = &self.0 else { return Ok(false) };
        match log.as_ref().filter(|_| !own.contains(part) && has_joined(list, growth, part)) {
            Some(log) => Ok(!log.lane(part, Default::default())?.is_empty()),
            None => Ok(own.contains(part)),
        }
    }

    fn refuse(&self, part: &str) -> Result<()> {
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

    fn left_out(&self, prefix: &str) -> Result<Vec<String>> {
        let Some(Wait { list, growth, own, log, .. }) = &self.0 else { return Ok(Vec::new()) };
        let logged = log.as_ref().map(Snapshot::all_parts).transpose()?.into_iter().flatten();
        let withheld = logged.filter(|part| has_joined(list, growth, part)).chain(own.iter().cloned());
        Ok(Vec::from_iter(BTreeSet::from_iter(withheld.filter(|part| part.starts_with(prefix)))))
    }
}

/// A tablet's reader.
struct Look<'a>(&'a Tablet, &'a Reader<'a>);

impl Look<'_> {
    fn wait_among(&self, only: Option<&str>) -> Result<Option<Wait>> {
        let Look(replica, reader) = *self;
        let Some(Following { joined: growth, list, served }) = reader.following.clone() else { return Ok(None) };
        let is_whole = *list == WorkList::All;
        let cause = if is_whole { replica.part_without_pack(reader)? } else { None };
        let growth = match (growth, &cause) {
            (Some(growth), _) => growth,
            // The first releases kept no note of the list that they gave up.
            (None, Some(_)) => {
                let listed = replica.parts_last_fetched(reader)?.into_iter();
                Arc::new(Growth::beyond(listed.filter(|part| served.is_stale(&list, part)).collect()))
            }
            (None, None) => return Ok(None),
        };
        let is_new = |part: &&str| has_joined(&list, &growth, part);
        if cause.is_some() || (!is_whole && growth.may_be_halved) {
            let unsealed = match only {
                Some(part) => Vec::from_iter(reader.unsealed(part).map(|_| part)),
                None => reader.unsealed_parts(0).collect(),
            };
            let own = unsealed.into_iter().filter(is_new).map(str::to_owned).collect();
            return Ok(Some(Wait { own, list, growth, cause, log: Some(reader.snapshot.clone()) }));
        }
        let (WorkList::Parts(parts), mut own) = (&*list, BTreeSet::new()) else { return Ok(None) };
        let asked = only.map_or_else(|| parts.iter().map(String::as_str).collect(), |part| vec![part]);
        for part in asked.into_iter().filter(is_new) {
            let is_held =
                reader.unsealed(part).is_some() || !reader.snapshot.lane(part, Default::default())?.is_empty();
            own.extend((is_held && !self.has_others_runs(part)?).then(|| part.to_owned()));
        }
        let waits = !own.is_empty() && self.shows_others_runs(parts)?;
        Ok(waits.then_some(Wait { own, list, growth, cause, log: None }))
    }

    /// With none, there is nothing that a part could lack the other half of.
    fn shows_others_runs(&self, parts: &BTreeSet<String>) -> Result<bool> {
        let knows_others = self.1.snapshot.enrolments().any(|writer| writer.id() != self.0.identity().id());
        for part in parts.iter().take_while(|_| knows_others).filter(|part| *part != RECALLS) {
            if self.has_others_runs(part)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn has_others_runs(&self, part: &str) -> Result<bool> {
        for place in self.1.snapshot.lane(part, Default::default())? {
            if self.1.snapshot.seal_at(place.position)?.is_none_or(|seal| seal.writer != self.0.identity().id()) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

impl Tablet {
    pub(super) fn withheld_among(&self, reader: &Reader<'_>, only: Option<&str>) -> Result<Withheld> {
        let parts = Withholds(Look(self, reader).wait_among(only)?, self.gone(&reader.snapshot));
        Ok(Withheld { parts: Box::new(parts), following: reader.following.clone() })
    }

    /// Fails if it does not show some part that it follows.
    pub fn require_all_shown(&self) -> Result<()> {
        let withheld = self.reader().withheld()?;
        withheld.left_out("")?.iter().try_for_each(|part| withheld.refuse(part))?;
        self.require_none_gone()
    }

    /// Fails if a node has served a part that this tablet had let go of, and lacked some of what the tablet once had.
    pub fn require_none_gone(&self) -> Result<()> {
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
