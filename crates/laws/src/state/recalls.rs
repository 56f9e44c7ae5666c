//! The recalls that one lane's orders began and ended. Plants keep them all in the lane [`RECALLS`].
//!
//! A part is read by its own lane, so plants copy each recall into the lanes that it covers, as a void or a hold. What is
//! known of a recall only grows, and it is copied both ways: a copy that has outlived its recall, or that recall's end, puts it back.

mod lots;
mod old_ends;
mod slow_clocks;

pub(super) use lots::HeldLots;

use super::decisions::update;
use super::evidence::NONE;
use super::register::unite;
use super::{BEHIND, Effect, Set, SortedMap, SortedSet, State, UNDATED, complement, longest_span_ms};
use crate::Laws;
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::entry::{Action, Fields, RecallEnd, Suspect, Time, Voided, is_same_gauge, plain_gauge};
use twinlaw_history::{Domain, EffectId};

/// The name of the lane that holds the fleet's recalls.
pub const RECALLS: &str = "twinlaw/recalls";

/// Names one copy of an `end-recall`, by its effect id and its time. A value that follows it lists this, and so stays good
/// if another plant that ended the same recall is revoked.
pub fn end_mark(end: EffectId, at: Time) -> EffectId {
    EffectId(Domain::Effect.hash(&[&end.0[..], &at.unix_ms().to_be_bytes()].concat()))
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Recall<'a> {
    pub id: EffectId,
    pub of: &'a Suspect,
    pub since: Option<Time>,
    pub text: &'a str,
    /// `None` while it is open.
    pub end: Option<RecallEnd>,
    /// It covers only its own spelling of a gauge, since it was ended before laws 5. Later values with another spelling were never
    /// told to list its id, and are not void for lacking that.
    pub is_exact: bool,
}

/// A recall's `since` and its end.
pub(crate) type Span = (Option<Time>, Option<RecallEnd>);

/// Whether a value with this date, in a run with `seen`, is known to be older than `since`.
pub(super) fn is_older(laws: Laws, at: Time, seen: &[EffectId], since: Time) -> bool {
    let span_ms = if laws >= Laws::Five { longest_span_ms(seen) } else { 0 };
    let at = Time::saturating_from_unix_ms(at.unix_ms().saturating_add_unsigned(span_ms));
    at < since && seen.binary_search(&BEHIND).is_err()
}

/// Whether a gauge's recall voids such a value.
pub(crate) fn covers(laws: Laws, recall: &EffectId, (since, end): Span, at: Time, seen: &[EffectId]) -> bool {
    let saw = |id: &EffectId| seen.binary_search(id).is_ok();
    !since.is_some_and(|since| is_older(laws, at, seen, since))
        && end.is_none_or(|end| at < end.at || saw(&UNDATED) || (end.must_be_seen && !saw(recall)))
}

/// All that two say of one recall's end. A person's last word holds. An end that must be seen needs no date to keep old values
/// void, so there the earliest holds, and a retry does not make it later.
pub(super) fn join(a: Option<RecallEnd>, b: Option<RecallEnd>) -> Option<RecallEnd> {
    let rank = |end: &RecallEnd| {
        (end.round, end.must_be_seen, if end.must_be_seen { -end.at.unix_ms() } else { end.at.unix_ms() })
    };
    a.into_iter().chain(b).max_by_key(rank)
}

/// Whether `said` of a recall's end adds to `known`, which is `None` where the recall itself is unknown.
fn is_news(said: Option<RecallEnd>, known: Option<Option<RecallEnd>>) -> bool {
    known.is_none_or(|known| join(said, known) != known)
}

#[derive(Debug, Clone, Default)]
pub(crate) struct Recalls {
    /// With `since` and the text. Where copies differ, the least wins.
    begun: SortedMap<EffectId, (Suspect, Option<Time>, String)>,
    /// Those that renew another, with that one.
    renewed: SortedMap<EffectId, EffectId>,
    lots: lots::RecalledLots,
    /// By the plain form of any copy's gauge.
    by_gauge: SortedMap<String, SortedSet<EffectId>>,
    ends: SortedMap<EffectId, RecallEnd>,
    /// Those that were ever given an end by its date alone.
    ended_by_date: Set<EffectId>,
    ended_before_laws_5: Set<EffectId>,
    /// The [`end_mark`]s of laws 3, by the plain form of their gauge.
    end_marks: SortedMap<String, SortedSet<EffectId>>,
    end_copies: SortedMap<EffectId, EndCopies>,
}

/// The copies of one `end-recall`.
#[derive(Debug, Clone)]
struct EndCopies {
    /// The recalls that they list, ascending.
    by_any: Vec<EffectId>,
    by_all: Vec<EffectId>,
    /// With the text.
    least: (Suspect, String),
    has_laws_3: bool,
}

impl Recalls {
    pub fn begin(&mut self, id: EffectId, of: Suspect, since: Option<Time>, text: &str) {
        match &of {
            Suspect::Gauge(gauge) => update(&mut self.by_gauge, &plain_gauge(gauge), |ids| ids.insert(id)),
            Suspect::Lot(lot) => self.lots.begin(id, lot, !self.ends.contains_key(&id)),
        }
        let new = (of, since, text.to_owned());
        if self.begun.get(&id).is_none_or(|known| new < *known) {
            self.begun.insert(id, new);
        }
    }

    /// Takes in a void or a hold that carries a recall.
    pub fn put_back(&mut self, id: EffectId, of: Suspect, (since, end): Span, text: &str) {
        self.begin(id, of, since, text);
        end.into_iter().for_each(|end| self.end(id, end));
    }

    pub fn end(&mut self, id: EffectId, end: RecallEnd) {
        if !end.must_be_seen {
            self.ended_by_date.insert(id);
        }
        self.begun.get(&id).and_then(|(of, ..)| of.lot()).into_iter().for_each(|lot| self.lots.end(&id, lot));
        self.ends.insert(id, join(Some(end), self.ends.get(&id).copied()).unwrap_or(end));
    }

    pub fn note_end_under(&mut self, laws: Laws, id: EffectId) {
        if laws < Laws::Five {
            self.ended_before_laws_5.insert(id);
        }
    }

    /// Takes in a copy of an `end-recall`. A recall that only some copies list may be one that the order never meant, and a
    /// retry ended. Lanes may have that end by now, and cannot lose it, so it is begun anew.
    pub fn compare_copy(&mut self, end: &Effect, recalls: &[EffectId], of: &Suspect, text: &str) {
        recalls.iter().for_each(|id| self.note_end_under(end.laws, *id));
        let (pair, by_all) = ((of.clone(), text.to_owned()), recalls.to_vec());
        if let (Suspect::Gauge(gauge), true) = (of, end.laws >= Laws::Three) {
            update(&mut self.end_marks, &plain_gauge(gauge), |marks| marks.insert(end_mark(end.id, end.at)));
        }
        let first = || EndCopies { by_any: Vec::new(), by_all, least: pair.clone(), has_laws_3: false };
        let mut copies = self.end_copies.get(&end.id).cloned().unwrap_or_else(first);
        unite(&mut copies.by_any, recalls);
        copies.by_all.retain(|id| recalls.binary_search(id).is_ok());
        (copies.least, copies.has_laws_3) = (copies.least.min(pair), copies.has_laws_3 || end.laws >= Laws::Three);
        for doubtful in copies.by_any.iter().filter(|id| copies.has_laws_3 && copies.by_all.binary_search(id).is_err())
        {
            let renewal = EffectId(Domain::Effect.hash(&[end.id.0, doubtful.0].concat()));
            self.begin(renewal, copies.least.0.clone(), None, &copies.least.1);
            self.renewed.insert(renewal, *doubtful);
        }
        self.end_copies.insert(end.id, copies);
    }

    fn get(&self, id: &EffectId) -> Option<Recall<'_>> {
        let ((of, _, text), end) = (self.begun.get(id)?, self.ends.get(id).copied());
        let first = std::iter::successors(Some(id), |id| self.renewed.get(id)).last()?;
        let since = self.begun.get(first).filter(|(own, ..)| own == of).and_then(|(_, since, _)| *since);
        Some(Recall {
            id: *id,
            of,
            since,
            text,
            end,
            is_exact: self.ended_before_laws_5.contains(id) || self.ended_by_date.contains(id),
        })
    }

    fn has_old_ends(&self) -> bool {
        !self.ended_by_date.is_empty()
    }

    /// A recall that some order or void has given an end that need not be seen, whether or not that one holds.
    pub fn resolvable(&self, id: &EffectId) -> Option<(&str, RecallEnd)> {
        let recall = self.get(id).filter(|_| self.ended_by_date.contains(id))?;
        Some((recall.of.gauge()?, recall.end?))
    }

    pub fn end_marks(&self, gauge: &str) -> impl Iterator<Item = EffectId> {
        self.end_marks.get(&plain_gauge(gauge)).into_iter().flat_map(SortedSet::iter).copied()
    }
}

impl State {
    /// The recalls that this lane began, open or ended, by id.
    pub fn recalls(&self) -> impl Iterator<Item = Recall<'_>> {
        self.decisions.recalls.begun.keys().filter_map(|id| self.recall(id))
    }

    pub fn recall(&self, id: &EffectId) -> Option<Recall<'_>> {
        self.decisions.recalls.get(id)
    }

    /// Whether `id` is that of one of its recalls or the complement of that, or the mark of an end.
    pub fn names_a_recall(&self, id: &EffectId) -> bool {
        let recalls = &self.decisions.recalls;
        [*id, complement(id)].iter().any(|id| recalls.begun.contains_key(id))
            || recalls.end_marks.values().any(|marks| marks.contains(id))
    }

    /// Those that cover a gauge with this spelling, by id.
    pub fn recalls_of<'a>(&'a self, gauge: &str) -> impl Iterator<Item = Recall<'a>> {
        let by_gauge = Some(&self.decisions.recalls.by_gauge).filter(|all| !all.is_empty());
        let ids = by_gauge.and_then(|all| all.get(&plain_gauge(gauge))).into_iter().flat_map(SortedSet::iter);
        ids.filter_map(|id| self.recall(id)).filter(move |recall| recall.is_of(gauge))
    }

    /// Those of exactly this gauge or lot, by id.
    pub fn recalls_of_suspect<'a>(&'a self, of: &'a Suspect) -> Vec<Recall<'a>> {
        match of {
            Suspect::Gauge(gauge) => self.recalls_of(gauge).filter(|it| it.of == of).collect(),
            Suspect::Lot(lot) => {
                self.decisions.recalls.lots.of(lot).filter_map(|id| self.recall(&id)).filter(|it| it.of == of).collect()
            }
        }
    }

    /// For the state of [`RECALLS`]: the voids and holds that it and `part`, whose state is `lane`, owe each other, each with the
    /// lane that must get it.
    ///
    /// A lane with no value that a recall covers needs no void for it yet, so ask again when it gets more patches.
    pub fn steps_owed<'a>(&self, part: &'a str, lane: &State) -> Vec<(&'a str, Action)> {
        self.steps_owed_before(part, lane, &[])
    }

    /// The same before an order whose own steps give the part these fields.
    pub fn steps_owed_before<'a>(&self, part: &'a str, lane: &State, fields: &[&Fields]) -> Vec<(&'a str, Action)> {
        let mut owed = Vec::new();
        let mut compare = |carried: Recall<'_>| {
            let listed = self.recall(&carried.id);
            // Each side keeps its own spelling of a gauge, and is owed the end even if that has made the recall exact.
            let same = listed.filter(|it| {
                it.of == carried.of || carried.of.gauge().zip(it.of.gauge()).is_some_and(|(a, b)| is_same_gauge(a, b))
            });
            if is_news(carried.end, listed.map(|listed| listed.end)) {
                owed.push((RECALLS, Recall { of: same.unwrap_or(carried).of, ..carried }.step()));
            }
            let behind = same.filter(|listed| is_news(listed.end, Some(carried.end)));
            owed.extend(behind.map(|listed| (part, Recall { of: carried.of, ..listed }.step())));
        };
        for (gauge, voids) in lane.decisions.voided_gauges.iter() {
            let of = &Suspect::Gauge(gauge.clone());
            voids
                .recalls()
                .for_each(|(id, (since, end), text)| compare(Recall { id, of, since, text, end, is_exact: false }));
        }
        lane.decisions.held_lots.iter().for_each(compare);
        if !self.decisions.recalls.by_gauge.is_empty() {
            owed.extend(self.voids_that_reach(lane).into_iter().map(|void| (part, void)));
        }
        if self.has_recalled_lots() && part != RECALLS {
            owed.extend(self.lots_that_reach(lane, fields).into_iter().map(|recall| (part, recall.step())));
            // Only a plant's store can show that no plant had a patch, so that is left to `voids_of_early_values`.
            owed.extend(self.holds_for_withdrawals(lane, |_, _| true).into_iter().map(|hold| (part, hold)));
        }
        owed
    }

    /// For each spelling of a gauge in `lane`, the voids of the recalls that cover a value of it, and that no void of it names.
    fn voids_that_reach<'a>(&'a self, lane: &'a State) -> Vec<Action> {
        let evidence = &*lane.evidence;
        let unnamed = |gauge: &'a str| {
            let voids = lane.decisions.voided_gauges.get(gauge);
            self.recalls_of(gauge).filter(move |it| voids.and_then(|voids| voids.of_recall(&it.id)).is_none())
        };
        let gauges = evidence.gauges.iter().zip(0..).filter(|(gauge, _)| unnamed(gauge).next().is_some());
        // The earliest date and the views of each such gauge's values.
        let mut values: BTreeMap<u32, (Option<Time>, BTreeSet<u32>)> =
            gauges.map(|(_, index)| (index, Default::default())).collect();
        let rows = if values.is_empty() { &[][..] } else { &evidence.rows };
        for row in rows.iter().filter(|row| row.gauge != NONE) {
            if let Some((earliest, views)) = values.get_mut(&row.gauge) {
                *earliest = Some(earliest.map_or(row.at, |at| at.min(row.at)));
                views.insert(row.view);
            }
        }
        let reached = values.into_iter().flat_map(|(gauge, (earliest, views))| {
            let covers = move |recall: &Recall<'_>| {
                let covers = |at, view: u32| recall.covers(at, &evidence.views[view as usize]);
                let mut rows = evidence.gauge_uses[gauge as usize].rows.iter().rev().map(|row| evidence.row(*row));
                match recall.since {
                    Some(_) => rows.any(|row| covers(row.at, row.view)),
                    None => earliest.is_some_and(|at| views.iter().any(|view| covers(at, *view))),
                }
            };
            let spelled = &*evidence.gauges[gauge as usize];
            unnamed(spelled)
                .filter(covers)
                .map(move |recall| Recall { of: &Suspect::Gauge(spelled.into()), ..recall }.step())
        });
        reached.collect()
    }
}

impl Recall<'_> {
    fn is_of(&self, gauge: &str) -> bool {
        self.of.gauge().is_some_and(|own| own == gauge || (!self.is_exact && plain_gauge(own) == plain_gauge(gauge)))
    }

    /// Whether it voids a value of its gauge that has this date, in a run with `seen`.
    pub fn covers(&self, at: Time, seen: &[EffectId]) -> bool {
        covers(Laws::NEWEST, &self.id, (self.since, self.end), at, seen)
    }

    /// What carries it into a lane.
    pub(super) fn step(&self) -> Action {
        let (recall, end, text) = (self.id, self.end, self.text.to_owned());
        match self.of {
            Suspect::Gauge(gauge) => {
                let since = self.since.filter(|_| end.is_none_or(|end| end.must_be_seen));
                Action::Void { what: Voided::Recalled { gauge: gauge.clone(), recall, since, end }, text }
            }
            Suspect::Lot(lot) => Action::HoldLot { lot: lot.clone(), recall, ended: end.map(|end| end.at), text },
        }
    }
}
