//! What no longer holds of an accepted order. A repeat gets the first receipt whatever has happened since, so this goes beside it.

use crate::{Plant, WaitingOrder};
use std::collections::BTreeSet;
use std::ops::Range;
use twinlaw_exchange::{Deferred, name_of};
use twinlaw_history::entry::{Action, Suspect, effect_id};
use twinlaw_laws::{RECALLS, State, Status};
use twinlaw_replica::Result;
use twinlaw_replica::read::no_such_part;
use twinlaw_replica::recall::awaited::Awaited;

impl Plant {
    /// A sentence for each of these steps that is a release, a hold, a recall or its end, and that does not hold now.
    /// A later step of the same order undoes it as any other history does.
    pub fn undone(&self, waiting: &WaitingOrder, steps: Range<usize>, deferred: &Deferred) -> Result<Vec<String>> {
        let (order, mut undone) = (waiting.order(), Vec::new());
        let is_recalled = |of: &Suspect| {
            let is_open = |state: &State, _: &_| state.recalls_of_suspect(of).iter().any(|it| it.end.is_none());
            self.reader().state(RECALLS, None, is_open).map(|is_open| is_open == Some(true))
        };
        for (index, (part, step)) in order.steps().enumerate().take(steps.end).skip(steps.start) {
            undone.extend(match &step.action {
                Action::Release { .. } => self.why_unreleased(part, deferred)?,
                Action::Hold { reference, .. } => {
                    let id = effect_id(&order.id(), index as u32);
                    let is_open = self.reader().state(part, None, |state, _| state.has_open_hold(&id))?;
                    (is_open != Some(true)).then(|| format!("the hold {reference:?} on part {part:?} has been lifted"))
                }
                Action::Recall { of, .. } if !is_recalled(of)? => {
                    Some(format!("the recall of {:?} has ended", of.label()))
                }
                Action::EndRecall { of, .. } if is_recalled(of)? => {
                    Some(format!("{:?} has been recalled again", of.label()))
                }
                _ => None,
            });
        }
        Ok(undone)
    }

    fn why_unreleased(&self, part: &str, deferred: &Deferred) -> Result<Option<String>> {
        self.refuse_doubtful_answer()?;
        // Voids, holds and deferred history may be written at any time, so they are looked for before each read.
        let (awaited, mut unread) = (self.find_awaited(part, true)?, BTreeSet::new());
        let deep = twinlaw_laws::deep(part, |name| {
            let suffixes = deferred.touching(name);
            let state = self.reader().state(name, None, |state, _| state.clone())?;
            let is_cleared = |suffix| state.as_ref().is_some_and(|state| state.has_cleared(&name_of(suffix)));
            unread.extend((!suffixes.iter().all(|it| is_cleared(it))).then(|| name.to_owned()));
            Result::<_>::Ok(state)
        })?;
        let own = deep.parts.get(part).copied().flatten().ok_or_else(|| no_such_part(part))?;
        Ok(if own != Status::Released {
            Some(format!("part {part:?} now reads {}", own.name()))
        } else if deep.status < own {
            Some(format!("a component of part {part:?} now reads {}", deep.status.name()))
        } else if let Some(Awaited::Recall) = awaited {
            Some(format!("a recall now covers part {part:?}"))
        } else if let Some(Awaited::StruckHold(name)) = awaited {
            Some(format!(
                "part {name:?} now rests on a value from a file that may be a struck one again, or lacks a stamp"
            ))
        } else {
            unread.first().map(|name| format!("this plant holds history of part {name:?} that it cannot read yet"))
        })
    }
}
