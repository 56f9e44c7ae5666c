//! Finds the measurements of one characteristic that a revision can judge otherwise, without a look at the others.
//!
//! It is made when a revision first changes the characteristic's line, and brought up to date at each such revision.

use super::decisions::Decisions;
use super::evidence::{Evidence, NONE};
use super::trial::{has_limits, has_other_unit};
use super::{SortedSet, ascending};
use crate::Laws;
use std::sync::Arc;
use twinlaw_history::entry::{Characteristic, Decimal};

/// The values from one number to another, both included. `None` is no bound.
type Span = (Option<Decimal>, Option<Decimal>);

#[derive(Debug, Clone, Default)]
pub(super) struct Values {
    /// Sorted lists of a value, a measurement's or a fix's, and its row. Each is over twice as long as the next, so
    /// there are few, and clones share them.
    lists: Vec<Arc<[(Decimal, u32)]>>,
    units: SortedSet<u32>,
    /// The rows that may be judged by the plans in force alone, or lack a value that those ask for, or have a fix.
    dependent: rpds::ListSync<u32>,
    /// How many of the lane's rows and fixes it has looked at.
    rows: u32,
    fixes: usize,
}

impl Values {
    /// Takes in the characteristic's new measurements and fixes.
    pub fn catch_up(&mut self, evidence: &Evidence, decisions: &Decisions, characteristic: u32) {
        let (name, mut new, mut named) = (evidence.name(characteristic), Vec::new(), (NONE, false));
        for index in evidence.rows_of(characteristic).take_while(|row| *row >= self.rows) {
            let row = evidence.row(index);
            if named.0 != row.view {
                let plans = decisions.plans_of(&evidence.views[row.view as usize]);
                named = (row.view, plans.iter().filter_map(|plan| plan.get(name)).any(has_limits));
            }
            if row.value.is_none() || !(named.1 || row.verdict.is_some() || row.limits != NONE) {
                self.dependent.push_front_mut(index);
            }
            if !self.units.contains(&row.unit) {
                self.units.insert(row.unit);
            }
            new.extend(row.value.map(|value| (value, index)));
        }
        for fix in evidence.fixes[self.fixes..].values() {
            if let Some(row) =
                evidence.row_of(&fix.target).filter(|it| evidence.row(*it).characteristic == characteristic)
            {
                self.dependent.push_front_mut(row);
                new.extend(fix.value.map(|value| (value, row)));
            }
        }
        (self.rows, self.fixes) = (evidence.rows.len() as u32, evidence.fixes.len());
        if !new.is_empty() {
            while let Some(list) = self.lists.pop_if(|list| list.len() <= 2 * new.len()) {
                new.extend_from_slice(&list);
            }
            new.sort();
            self.lists.push(new.into());
        }
    }

    /// The rows whose meaning may change when the lines in force go from `old` to `new`. `None` if any may.
    pub fn affected(&self, evidence: &Evidence, old: &[&Characteristic], new: &[&Characteristic]) -> Option<Vec<u32>> {
        if let Some(spans) = moved_limits(old, new) {
            return Some(ascending(spans.into_iter().flat_map(|span| self.within(span))).collect());
        }
        let lines = || old.iter().chain(new);
        let mut units = self.units.iter().map(|unit| evidence.label(*unit).map(str::as_bytes));
        // No laws tell more units apart than laws 1.
        if units.any(|unit| lines().any(|line| has_other_unit(Laws::One, line, unit))) {
            return None;
        }
        let beyond =
            lines().flat_map(|line| [line.lower.map(|_| (None, line.lower)), line.upper.map(|_| (line.upper, None))]);
        Some(
            ascending(beyond.flatten().flat_map(|span| self.within(span)).chain(self.dependent.iter().copied()))
                .collect(),
        )
    }

    /// One row may come more than once.
    fn within(&self, (low, high): Span) -> impl Iterator<Item = u32> {
        self.lists.iter().flat_map(move |list| {
            let from = list.partition_point(|(value, _)| value.is_outside((low, None)));
            list[from..].iter().take_while(move |(value, _)| !value.is_outside((None, high))).map(|(_, row)| *row)
        })
    }

    pub fn size_bytes(&self) -> usize {
        self.lists.iter().map(|list| size_of_val(&**list)).sum::<usize>() + self.dependent.len() * 64
    }
}

/// What each limit passes over between two lists of lines. `None` if they differ in anything else that judges a value.
pub(super) fn moved_limits(old: &[&Characteristic], new: &[&Characteristic]) -> Option<Vec<Span>> {
    fn rest<'a>(line: &&'a Characteristic) -> (&'a Option<String>, [bool; 3]) {
        (&line.unit, [line.lower.is_some(), line.upper.is_some(), line.required && !has_limits(line)])
    }
    let limits = old.iter().zip(new).flat_map(|(old, new)| [old.lower.zip(new.lower), old.upper.zip(new.upper)]);
    let moves =
        limits.flatten().filter(|(old, new)| old != new).map(|(old, new)| (Some(old.min(new)), Some(old.max(new))));
    old.iter().map(rest).eq(new.iter().map(rest)).then(|| moves.collect())
}
