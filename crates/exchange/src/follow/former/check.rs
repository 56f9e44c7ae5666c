//! The check of a tablet's former lanes on each link to a plant. It runs beside the rest of the exchange.

use super::log::{FEW_BYTES, Fetched, lacking_parts};
use super::{Fate, Lacking, NAMED_MAX, Named, fates};
use crate::follow::Follower;
use crate::held::{Lanes, Talk, tell, tell_heads};
use crate::link::Link;
use crate::{Class, Deferral, Host, LinkId, Node, Problem, WorkList};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, PoisonError};
use twinlaw_history::Role;
use twinlaw_store::LogPosition;

/// New history is read ahead of the next sync once it has been in the log for this long.
const READ_AHEAD_MS: u64 = 30_000;

/// How far one check has come.
struct Check {
    /// Which start of the plant it is with.
    start: u64,
    /// The plant has been asked about all the seals up to this round.
    round: u64,
    lacking: Lacking,
    /// [`Checks::changes`] when it began.
    changes: u64,
    /// The log's end at that time. It does not wait to read the answer that this very sync brings.
    until: LogPosition,
    /// The plant could not look up some seal, so the next sync asks again.
    is_partial: bool,
}

enum Stage {
    InJob,
    Asked(Check, Named),
    Stated(Check),
    /// The plant has the heads, but may forget them until it has saved their lanes.
    Noted(Check),
    /// With the changes that it has covered.
    Done(u64),
}

enum Next {
    Ask(Named),
    State(Lanes),
}

/// It is loaded by the first job that needs it.
#[derive(Default, Clone)]
struct Shared(Arc<Mutex<Option<Fetched>>>);

impl Shared {
    fn with<T>(&self, host: &dyn Host, work: impl FnOnce(&mut Fetched) -> T) -> T {
        work(self.0.lock().unwrap_or_else(PoisonError::into_inner).get_or_insert_with(|| Fetched::load(host)))
    }
}

#[derive(Default)]
pub(in crate::follow) struct Checks {
    fetched: Shared,
    links: BTreeMap<LinkId, Stage>,
    /// Counts the times that the former lanes may have got more.
    changes: u64,
    /// The start with which a check last passed, and the changes that it covered.
    passed: Option<(u64, u64)>,
    /// The links whose question this plant is answering.
    answering: BTreeSet<LinkId>,
    /// The end of the log at the last reading ahead, and when the next is due.
    read_ahead: (u64, Option<u64>),
}

impl Checks {
    pub fn note_change(&mut self) {
        self.changes += 1;
    }
}

impl Check {
    fn go_on(&mut self, host: &dyn Host, fetched: &mut Fetched, list: &Arc<WorkList>) -> Result<Next, Deferral> {
        self.round = self.round.max(fetched.summary.told(self.start));
        loop {
            let has_more = fetched.step(host, list, self.until)?;
            let named = fetched.summary.name(self.round, &mut self.lacking);
            self.round = fetched.summary.round;
            if !named.is_empty() {
                return Ok(Next::Ask(named));
            } else if !has_more {
                break;
            }
        }
        let parts = lacking_parts(&host.store().snapshot(), &self.lacking)?;
        let located = parts.into_iter().map(|part| host.locator(&part).map(|held| (part, held)));
        located.collect::<Result<_, _>>().map(Next::State)
    }
}

impl Follower {
    /// Whether this tablet has yet to tell the plant on this link of all that it lacks in the former lanes.
    pub fn awaits_former_lanes(&mut self, node: &mut Node, id: LinkId) -> bool {
        let (checks, link) = (&self.former, &node.links()[&id]);
        let (start, changes) = (link.peer_start, checks.changes);
        match checks.links.get(&id) {
            Some(Stage::Done(covered) | Stage::Noted(Check { changes: covered, .. }))
                if *covered == changes || link.once =>
            {
                return false;
            }
            Some(Stage::Done(_) | Stage::Noted(_)) | None if checks.passed == Some((start, changes)) => return false,
            Some(Stage::Done(_) | Stage::Noted(_)) | None => {}
            Some(_) => return true,
        }
        let until = node.host().store().snapshot().position();
        self.advance_check(
            node,
            id,
            Check { start, round: 0, lacking: Lacking::new(), changes, until, is_partial: false },
            None,
        );
        true
    }

    /// A lane has left the list, or one that is not on it has got entries.
    pub(in crate::follow) fn on_former_lanes_changed(&mut self, node: &mut Node) {
        self.former.note_change();
        node.link_ids(|link| !link.once).into_iter().for_each(|id| node.stir(id));
    }

    fn advance_check(&mut self, node: &mut Node, id: LinkId, mut check: Check, answer: Option<(Named, Vec<Fate>)>) {
        self.former.links.insert(id, Stage::InJob);
        let (fetched, list) = (self.former.fetched.clone(), node.list().clone());
        let work = move |host: &dyn Host| {
            let next = fetched.with(host, |fetched| {
                answer.inspect(|(named, fates)| fetched.summary.on_answer(named, fates, &mut check.lacking));
                check.go_on(host, fetched, &list)
            });
            (check, next)
        };
        node.job(Class::Saving, work, move |follower: &mut Self, node, (check, next)| match next {
            Ok(Next::Ask(named)) => {
                tell(node, id, Talk::Seals(named.clone()));
                follower.former.links.insert(id, Stage::Asked(check, named));
            }
            Ok(Next::State(heads)) if heads.is_empty() => follower.end_check(node, id, &check),
            Ok(Next::State(heads)) => {
                tell_heads(node, id, &heads);
                follower.former.links.insert(id, Stage::Stated(check));
            }
            // The next exchange checks again. Damage lasts until a restart, and the status reports it.
            Err(reason) => {
                if node.host().store().damage().is_empty() {
                    let reason = format!("the lanes that this tablet no longer follows were not compared: {reason}");
                    node.note_problem(id, &Problem::deferred(reason));
                }
                follower.former.links.insert(id, Stage::Done(check.changes));
                node.stir(id);
            }
        });
    }

    fn end_check(&mut self, node: &mut Node, id: LinkId, &Check { start, round, changes, is_partial, .. }: &Check) {
        self.former.links.insert(id, Stage::Done(changes));
        self.former.passed = (!is_partial).then_some((start, changes));
        node.stir(id);
        if round == 0 || is_partial {
            return;
        }
        let fetched = self.former.fetched.clone();
        let save = move |host: &dyn Host| {
            fetched.with(host, |fetched| {
                fetched.has_changed |= fetched.summary.told(start) < round;
                fetched.summary.on_told(start, round);
                fetched.save_if_due(host);
            });
        };
        node.job(Class::Bulk, save, |_: &mut Self, _, ()| {});
    }

    pub fn on_seals_named(&mut self, node: &mut Node, id: LinkId, named: Named) -> Result<(), &'static str> {
        if node.role() != Role::Plant || named.iter().map(|(_, tips)| tips.len()).sum::<usize>() > NAMED_MAX {
            return Err("seals were named to a tablet, or too many were");
        }
        if !self.former.answering.insert(id) {
            return Err("seals were named before the last ones were answered");
        }
        node.read_within(
            (Class::Saving, crate::Patience::Short),
            move |host| fates(&host.store().snapshot(), &named),
            move |follower: &mut Self, node, fates| {
                follower.former.answering.remove(&id);
                tell(node, id, Talk::Fates(fates));
            },
        );
        Ok(())
    }

    pub fn on_fates(&mut self, node: &mut Node, id: LinkId, fates: Vec<Fate>) -> Result<(), &'static str> {
        let Some(Stage::Asked(mut check, named)) = self.former.links.remove(&id) else {
            return Err("the fates of seals came unasked");
        };
        check.is_partial |= fates.contains(&Fate::Unknown);
        self.advance_check(node, id, check, Some((named, fates)));
        Ok(())
    }

    /// The plant asks for those lanes until it has them, or ends the link.
    pub fn on_former_lanes_noted(&mut self, node: &mut Node, id: LinkId) {
        let stated = self.former.links.extract_if(id..=id, |_, stage| matches!(stage, Stage::Stated(_))).next();
        if let Some((_, Stage::Stated(check))) = stated {
            self.former.links.insert(id, Stage::Noted(check));
            node.stir(id);
        }
    }

    /// Only a sync that has ended level shows that the plant has saved the lanes that were stated.
    pub(in crate::follow) fn end_former_lanes(&mut self, node: &mut Node, id: LinkId, ended: &Link) {
        if let Some(Stage::Noted(check)) = self.former.links.remove(&id)
            && ended.once
            && ended.opening.is_still_level()
        {
            self.end_check(node, id, &check);
        }
    }

    pub(in crate::follow) fn sweep_former_lanes(&mut self, node: &mut Node) {
        let (checks, now_ms, end) = (&mut self.former, node.now_ms(), node.view().position().0);
        checks.links.retain(|id, _| node.links().contains_key(id));
        let (read, due_ms) = &mut checks.read_ahead;
        let has_much = **node.list() != WorkList::All && end >= *read + FEW_BYTES;
        if !has_much || now_ms < *due_ms.get_or_insert(now_ms + READ_AHEAD_MS) {
            return;
        }
        checks.read_ahead = (end, None);
        let (fetched, list) = (checks.fetched.clone(), node.list().clone());
        let read = move |host: &dyn Host| {
            fetched.with(host, |fetched| {
                // The next check meets any error again, and reports it.
                let _ = fetched.step(host, &list, LogPosition(end));
                fetched.save_if_due(host);
            });
        };
        node.job(Class::Heavy, read, |_: &mut Self, _, ()| {});
    }
}
