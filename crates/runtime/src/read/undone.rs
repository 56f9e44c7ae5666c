//! What no longer holds of an accepted order. A repeat gets the first receipt whatever has happened since, so this goes beside it.

use super::no_such_part;
use crate::{Replica, Result, WaitingOrder};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use twinlaw_exchange::{Deferred, name_of};
use twinlaw_history::entry::{Action, Suspect, effect_id};
use twinlaw_laws::{Order, RECALLS, State, Status};

/// A kind of step that can undo an earlier one of its own order, with what it names.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Reversal<'a> {
    Change(&'a str),
    Hold(&'a str),
    Lift(&'a str, &'a str),
    Recall(&'a Suspect),
    EndRecall(&'a Suspect),
}

/// The index of the last step of each.
fn reversals(order: &Order) -> BTreeMap<Reversal<'_>, usize> {
    let each = order.steps().enumerate().filter_map(|(index, (part, step))| {
        let reversal = match &step.action {
            Action::Revise { .. } => Reversal::Change(part),
            Action::Install { assembly } | Action::Remove { assembly } => Reversal::Change(assembly),
            Action::Hold { .. } => Reversal::Hold(part),
            Action::Lift { hold } => Reversal::Lift(part, hold),
            Action::Recall { of, .. } => Reversal::Recall(of),
            Action::EndRecall { of, .. } => Reversal::EndRecall(of),
            _ => return None,
        };
        Some((reversal, index))
    });
    let mut last = BTreeMap::new();
    last.extend(each);
    last
}

impl Replica {
    /// A sentence for each of these steps that is a release, a hold, a recall or its end, and that other history has undone.
    pub(crate) fn undone(
        &self,
        waiting: &WaitingOrder,
        steps: Range<usize>,
        deferred: &Deferred,
    ) -> Result<Vec<String>> {
        let (order, mut undone) = (waiting.order(), Vec::new());
        let is_recalled = |of: &Suspect| {
            let is_open = |state: &State, _: &_| state.recalls_of_suspect(of).iter().any(|it| it.end.is_none());
            self.reader().state(RECALLS, None, is_open).map(|is_open| is_open == Some(true))
        };
        let reversals = std::cell::LazyCell::new(|| reversals(order));
        for (index, (part, step)) in order.steps().enumerate().take(steps.end).skip(steps.start) {
            let follows = |reversal| reversals.get(&reversal).is_some_and(|last| *last > index);
            undone.extend(match &step.action {
                Action::Release { .. } => {
                    let is_own_doing = |status| match status {
                        Status::InWork => follows(Reversal::Change(part)),
                        Status::Held | Status::Escape => follows(Reversal::Hold(part)),
                        _ => false,
                    };
                    self.why_unreleased(part, deferred, is_own_doing)?
                }
                Action::Hold { reference, .. } => {
                    let id = effect_id(&order.id(), index as u32);
                    let is_open = self.reader().state(part, None, |state, _| state.has_open_hold(&id))?;
                    (is_open != Some(true) && !follows(Reversal::Lift(part, reference)))
                        .then(|| format!("the hold {reference:?} on part {part:?} has been lifted"))
                }
                Action::Recall { of, .. } if !is_recalled(of)? && !follows(Reversal::EndRecall(of)) => {
                    Some(format!("the recall of {:?} has ended", of.label()))
                }
                Action::EndRecall { of, .. } if is_recalled(of)? && !follows(Reversal::Recall(of)) => {
                    Some(format!("{:?} has been recalled again", of.label()))
                }
                _ => None,
            });
        }
        Ok(undone)
    }

    /// `is_own_doing` says whether the order itself left the part with such a status.
    fn why_unreleased(
        &self,
        part: &str,
        deferred: &Deferred,
        is_own_doing: impl Fn(Status) -> bool,
    ) -> Result<Option<String>> {
        self.refuse_doubtful_answer()?;
        // Voids, holds and deferred history may be written at any time, so they are looked for before each read.
        let (is_recalled, mut unread) = (self.find_awaited(part, true)?, BTreeSet::new());
        let deep = twinlaw_laws::deep(part, |name| {
            let suffixes = deferred.touching(name);
            let state = self.reader().state(name, None, |state, _| state.clone())?;
            let is_cleared = |suffix| state.as_ref().is_some_and(|state| state.has_cleared(&name_of(suffix)));
            unread.extend((!suffixes.iter().all(|it| is_cleared(it))).then(|| name.to_owned()));
            Result::<_>::Ok(state)
        })?;
        let own = deep.parts.get(part).copied().flatten().ok_or_else(|| no_such_part(part))?;
        Ok(if own != Status::Released && !is_own_doing(own) {
            Some(format!("part {part:?} now reads {}", own.name()))
        } else if deep.status < own {
            Some(format!("a component of part {part:?} now reads {}", deep.status.name()))
        } else if is_recalled {
            Some(format!("a recall now covers part {part:?}"))
        } else {
            unread.first().map(|name| format!("this plant holds history of part {name:?} that it cannot read yet"))
        })
    }
}
