//! What an order would do at one frontier. Nothing is written, and the scheduler is not involved.

use super::sweep::clue_of;
use crate::plant::voids::{expect_in_a_recalled_lot, rests_on_its_own_strike};
use crate::{Decision, Plant, WaitingOrder};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use twinlaw_history::entry::{Fields, Rejection, Time};
use twinlaw_history::{Basis, Hash};
use twinlaw_laws::{Lanes, RECALLS, Rehearsal, Since, State, Status, explain, rehearse, since};
use twinlaw_replica::recall::Moment;
use twinlaw_replica::recall::archived::BATCH_PARTS;
use twinlaw_replica::recall::bookmark::Anchor;
use twinlaw_replica::recall::has_a_hold;
use twinlaw_replica::recall::layers::Clue;
use twinlaw_replica::{At, Error, Result};

#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct DryRun {
    pub frontier: Hash,
    /// `accepted` or `rejected`.
    pub would_be: &'static str,
    /// The order has a receipt already, so it would only get that again.
    pub repeated: bool,
    pub blockers: Vec<Blocking>,
    /// By part. A rejected order has none.
    pub changes: Vec<StatusChange>,
    /// How many parts it would take effect on, whether or not their status changes.
    pub parts_reached: u64,
}

/// One reason why a step fails.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Blocking {
    pub step: u32,
    pub part: String,
    pub reason: &'static str,
    pub detail: &'static str,
    pub blocked_by: Vec<String>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct StatusChange {
    pub part: String,
    /// None for a part with no history.
    pub from: Option<Status>,
    pub to: Status,
}

/// The parts that a dry run of a recall has yet to look at.
#[derive(Clone)]
pub struct DryRunRest {
    anchor: Arc<Anchor>,
    from: String,
    recalling: Arc<Recalling>,
}

struct Recalling {
    /// As the order would leave them.
    recalls: State,
    clue: Clue,
    /// The order's own parts, which have been looked at.
    named: BTreeSet<String>,
    at: Time,
}

/// Some of those parts. Any number of threads can each look at one share.
pub struct DryRunShare {
    of: DryRunRest,
    parts: Vec<String>,
}

/// What it found in some of them.
#[derive(Default)]
pub struct Reached {
    changes: Vec<StatusChange>,
    parts: u64,
}

impl Blocking {
    fn new(part: String, Rejection { step, reason, blocked_by, .. }: Rejection) -> Blocking {
        let blocked_by = blocked_by.iter().map(ToString::to_string).collect();
        Blocking { step, part, reason: reason.name(), detail: explain(reason), blocked_by }
    }
}

impl Reached {
    fn add(&mut self, part: String, before: Option<&State>, after: &State) {
        let (from, to) = (before.map(State::status), after.status());
        self.changes.extend((from != Some(to)).then_some(StatusChange { part, from, to }));
        self.parts += 1;
    }
}

impl DryRun {
    fn new(frontier: Hash, blockers: Vec<Blocking>) -> DryRun {
        let would_be = if blockers.is_empty() { "accepted" } else { "rejected" };
        DryRun { frontier, would_be, repeated: false, blockers, changes: Vec::new(), parts_reached: 0 }
    }

    /// Adds what was found in its shares.
    pub fn with(mut self, shares: impl IntoIterator<Item = Reached>) -> DryRun {
        for Reached { changes, parts } in shares {
            self.changes.extend(changes);
            self.parts_reached += parts;
        }
        self.changes.sort_by(|a, b| a.part.cmp(&b.part));
        self
    }
}

impl Plant {
    /// All steps of a dry run, on a thread that may wait for the archive.
    pub fn dry_run(&self, order: &WaitingOrder, now_ms: i64) -> Result<DryRun> {
        let ((run, mut rest), mut reached) = (self.fetching(|| self.begin_dry_run(order, now_ms))?, Vec::new());
        while let Some(next) = rest {
            let share;
            (share, rest) = self.fetching(|| self.share_dry_run(&next))?;
            reached.push(self.fetching(|| self.continue_dry_run(&share))?);
        }
        Ok(run.with(reached))
    }

    /// Judges the order's own steps. If it begins, ends or resolves a recall, there is a rest.
    pub fn begin_dry_run(&self, waiting: &WaitingOrder, now_ms: i64) -> Result<(DryRun, Option<DryRunRest>)> {
        waiting.check_key()?;
        let ((moment, bookmark), order) = (self.resume(None)?, waiting.order());
        self.touch_lanes(&moment.snapshot, order.parts().chain([RECALLS]).filter(|part| !self.is_folded(part)))?;
        if let Some(Decision { answer, .. }) = Decision::stored(&moment.snapshot, order)? {
            let part = |it: &Rejection| order.steps().nth(it.step as usize).map_or("", |(part, _)| part).to_owned();
            let blockers = Vec::from_iter(answer.rejection.map(|it| Blocking::new(part(&it), it)));
            return Ok((DryRun { repeated: true, ..DryRun::new(bookmark.frontier, blockers) }, None));
        }
        waiting.check_since(now_ms)?;
        let (at, recalls) =
            (Time::saturating_from_unix_ms(now_ms), moment.state(RECALLS, State::clone)?.unwrap_or_default());
        waiting.check_stamps(&moment.snapshot, &recalls, now_ms)?;
        let mut lanes = Source {
            moment: &moment,
            recalls: (waiting.releases() || recalls.has_withdrawals()).then_some((&recalls, at)),
            fields: waiting.fields_by_part(),
            expected: waiting.expected_parts(),
            before: BTreeMap::new(),
            paid: BTreeSet::new(),
        };
        let mut states = match rehearse(self.laws(), order, (moment.snapshot.fleet(), at), &mut lanes)? {
            Rehearsal::Accepted(states) => states,
            Rehearsal::Rejected(all) => {
                let blockers = all.into_iter().map(|(part, rejection)| Blocking::new(part, rejection));
                return Ok((DryRun::new(bookmark.frontier, blockers.collect()), None));
            }
        };
        if waiting.releases() {
            self.refuse_doubtful_answer()?;
            for (part, state) in states.iter().filter(|(_, state)| state.status() == Status::Released) {
                if has_a_hold(&moment.struck_steps(part, state)?) {
                    return Err(rests_on_its_own_strike(part));
                }
            }
        }
        let recalling = states.remove(RECALLS).and_then(|after| {
            let changed = Vec::from_iter(after.recalls().filter(|it| recalls.recall(&it.id) != Some(*it)));
            let clue = (!changed.is_empty()).then(|| clue_of(&changed))?;
            Some(Arc::new(Recalling { recalls: after, clue, named: states.keys().cloned().collect(), at }))
        });
        let mut reached = Reached::default();
        for (part, state) in states {
            let owed = moment.steps_owed(recalling.as_ref().map_or(&recalls, |it| &it.recalls), &part, &state, &[])?;
            let after = state.once_paid(&part, owed, at);
            reached.add(part.clone(), lanes.before.get(&part), &after);
        }
        let rest = recalling.map(|recalling| DryRunRest {
            anchor: Arc::new(Anchor::new(&moment, &bookmark)),
            from: String::new(),
            recalling,
        });
        Ok((DryRun::new(bookmark.frontier, Vec::new()).with([reached]), rest))
    }

    /// Finds the next parts that a recall may reach, and the rest after those.
    pub fn share_dry_run(&self, rest: &DryRunRest) -> Result<(DryRunShare, Option<DryRunRest>)> {
        let ((moment, _), clue) = (self.return_to(&rest.anchor)?, &rest.recalling.clue);
        let (parts, next) = self.mending_catalogue(|| {
            moment.names((&moment.layers()?.0, clue, clue.archived()), ("", &rest.from), BATCH_PARTS)
        })?;
        let later = |from| DryRunRest { from, ..rest.clone() };
        Ok((DryRunShare { of: rest.clone(), parts }, next.map(later)))
    }

    /// Looks at those parts. After an error it can be called again.
    pub fn continue_dry_run(&self, DryRunShare { of, parts }: &DryRunShare) -> Result<Reached> {
        let ((moment, began), Recalling { recalls, named, at, .. }) = (self.return_to(&of.anchor)?, &*of.recalling);
        self.touch_lanes(&moment.snapshot, parts.iter().map(String::as_str).filter(|part| !self.is_folded(part)))?;
        let mut reached = Reached::default();
        for part in parts.iter().filter(|part| !named.contains(*part) && *part != RECALLS) {
            let Some(before) = moment.state_at(part, began)? else { continue };
            let owed = moment.steps_owed(recalls, part, &before, &[])?;
            if !owed.is_empty() {
                let after = before.clone().once_paid(part, owed, *at);
                reached.add(part.clone(), Some(&before), &after);
            }
        }
        Ok(reached)
    }
}

/// A moment as the ordered law reads it.
struct Source<'a> {
    moment: &'a Moment<'a>,
    /// For an order that releases: each lane first gets what it is owed for these, as it does in a tick.
    recalls: Option<(&'a State, Time)>,
    fields: BTreeMap<&'a str, Vec<&'a Fields>>,
    /// The parts of the steps that have an `expect`. No other lane's heads matter.
    expected: BTreeSet<&'a str>,
    /// Each lane with any history that was read.
    before: BTreeMap<String, State>,
    /// The lanes that would first get a void or a hold, which no `expect` can know of.
    paid: BTreeSet<String>,
}

impl Lanes for Source<'_> {
    type Error = Error;

    fn lane(&mut self, part: &str) -> Result<(State, Basis)> {
        let held = self.moment.state(part, State::clone)?;
        self.before.extend(held.clone().map(|state| (part.to_owned(), state)));
        let mut state = held.unwrap_or_default();
        if let Some((recalls, at)) = self.recalls {
            self.moment.replica.touch_lanes(&self.moment.snapshot, state.components())?;
            let owed =
                self.moment.steps_owed(recalls, part, &state, self.fields.get(part).map_or(&[], Vec::as_slice))?;
            if self.expected.contains(part) && owed != self.moment.steps_owed(recalls, part, &state, &[])? {
                return Err(expect_in_a_recalled_lot(part));
            }
            let is_owed = !owed.is_empty();
            state = state.once_paid(part, owed, at);
            let doubts = recalls.doubts_owed(&state);
            let is_owed = is_owed || !doubts.is_empty();
            state = state.once_paid(part, doubts, at);
            let struck = self.moment.struck_steps(part, &state)?;
            self.paid.extend((is_owed || !struck.is_empty()).then(|| part.to_owned()));
            state = state.once_paid(part, struck, at);
        }
        let heads = self
            .expected
            .contains(part)
            .then(|| self.moment.lane(part, &At::Latest).map(|lane| lane.heads()))
            .transpose()?;
        Ok((state, heads.filter(|_| !self.paid.contains(part)).unwrap_or_default()))
    }

    fn since(&mut self, part: &str, basis: &Basis) -> Result<Since> {
        if self.paid.contains(part) {
            return Ok(Since::Changed);
        }
        self.moment.lane(part, &At::Latest).map(|lane| since(&lane, &lane.heads(), basis))
    }
}
