//! What no longer holds of an accepted order. A repeat gets the first receipt whatever has happened since, so this goes beside it.

use super::no_such_part;
use crate::{Replica, Result, WaitingOrder};
use std::ops::Range;
use twinlaw_history::entry::{Action, Suspect, effect_id};
use twinlaw_laws::{RECALLS, State, Status};

impl Replica {
    /// A sentence for each of these steps that is a release, a hold, a recall or its end, and that has since been undone.
    pub fn undone(&self, waiting: &WaitingOrder, steps: Range<usize>) -> Result<Vec<String>> {
        let (order, mut undone) = (waiting.order(), Vec::new());
        let is_recalled = |of: &Suspect| {
            let is_open = |state: &State, _: &_| state.recalls_of_suspect(of).iter().any(|it| it.end.is_none());
            self.reader().state(RECALLS, None, is_open).map(|is_open| is_open == Some(true))
        };
        let recalls_anew =
            |it: &Suspect| order.steps().any(|(_, step)| matches!(&step.action, Action::Recall { of, .. } if of == it));
        for (index, (part, step)) in order.steps().enumerate().take(steps.end).skip(steps.start) {
            undone.extend(match &step.action {
                Action::Release { .. } => self.why_unreleased(part)?,
                Action::Hold { reference, .. } => {
                    let id = effect_id(&order.id(), index as u32);
                    let is_open = self.reader().state(part, None, |state, _| state.has_open_hold(&id))?;
                    (is_open != Some(true)).then(|| format!("the hold {reference:?} on part {part:?} has been lifted"))
                }
                Action::Recall { of, .. } if !is_recalled(of)? => {
                    Some(format!("the recall of {:?} has ended", of.label()))
                }
                Action::EndRecall { of, .. } if is_recalled(of)? && !recalls_anew(of) => {
                    Some(format!("{:?} has been recalled again", of.label()))
                }
                _ => None,
            });
        }
        Ok(undone)
    }

    fn why_unreleased(&self, part: &str) -> Result<Option<String>> {
        // The voids and holds may be written at any time, so this comes before the read.
        let is_recalled = self.find_awaited(part, true)?;
        let reader = self.reader();
        let deep = twinlaw_laws::deep(part, |name| reader.state(name, None, |state, _| state.clone()))?;
        let own = deep.parts.get(part).copied().flatten().ok_or_else(|| no_such_part(part))?;
        Ok(match (own, deep.status) {
            (Status::Released, Status::Released) => is_recalled.then(|| format!("a recall now covers part {part:?}")),
            (Status::Released, worst) => Some(format!("a component of part {part:?} now reads {}", worst.name())),
            _ => Some(format!("part {part:?} now reads {}", own.name())),
        })
    }
}
