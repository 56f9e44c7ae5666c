//! Recalls that a node holds, and that a part's lane does not have yet. A reading goes by the lane alone, so views say this beside it.

use crate::{Replica, Result};
use std::collections::BTreeSet;
use twinlaw_history::entry::{PlainField, Time};
use twinlaw_laws::{RECALLS, State, Status};

/// A part's state with the holds and voids that it is owed for these recalls. None if it is owed nothing.
pub fn once_recalled(recalls: &State, part: &str, state: &State) -> Option<State> {
    let owed = recalls.steps_owed(part, state).into_iter().filter(|(lane, _)| *lane == part);
    let owed = Vec::from_iter(owed.map(|(_, step)| step));
    (!owed.is_empty()).then(|| state.clone().once_paid(part, owed, Time::default()))
}

/// A part that stays released does not rest on the values that it loses.
pub(super) fn is_worse(then: &State, now: &State) -> bool {
    then.status() < now.status()
        || (then.status() != Status::Released && then.voided_measurements() > now.voided_measurements())
}

impl Replica {
    /// Whether the holds and voids that plants have yet to write will make this part [worse](is_worse), or if `deep`, any
    /// of its components. Ask before reading the part, since they may be written at any time. A lane that cannot be read without a
    /// fetch is passed over, so ask again whenever that read is tried again.
    pub fn awaits_a_recall(&self, part: &str, deep: bool) -> bool {
        twinlaw_archive::noting(|| self.find_awaited(part, deep)).0.unwrap_or(false)
    }

    /// The same, for a list of parts. A plant's lists say instead that a recall is not yet applied.
    pub(crate) fn tablet_awaits_a_recall(&self, part: &str) -> bool {
        self.is_tablet() && self.awaits_a_recall(part, true)
    }

    /// Whether this node holds any recall, open or ended.
    pub(crate) fn holds_a_recall(&self) -> Result<bool> {
        Ok(self.reader().state(RECALLS, None, |recalls, _| recalls.recalls().next().is_some())?.unwrap_or(false))
    }

    /// Those of these parts that may have awaited a recall until its end came, which leaves no trace in their lanes.
    pub(crate) fn near_an_ended_recall(&self, parts: &BTreeSet<String>) -> Result<BTreeSet<String>> {
        let recalls = self.reader().state(RECALLS, None, |state, _| state.clone())?;
        let ended = Vec::from_iter(recalls.iter().flat_map(State::recalls).filter(|recall| recall.end.is_some()));
        let Some(recalls) = recalls.as_ref().filter(|_| !ended.is_empty()) else { return Ok(BTreeSet::new()) };
        let lots = ended.iter().filter_map(|recall| recall.of.lot());
        let fields = BTreeSet::from_iter(lots.flat_map(|lot| lot.iter()).map(PlainField::of));
        let is_near = |state: &State, _: &_| {
            let mut own = state.sought_field_sets().flat_map(|set| set.iter());
            state.gauges().flat_map(|gauge| recalls.recalls_of(gauge)).any(|recall| recall.end.is_some())
                || (!fields.is_empty() && own.any(|field| fields.contains(&PlainField::of(field))))
        };
        // A tablet's reader holds the journal's lock, so each part has its own.
        let look = |part: &&String| {
            let mut reader = self.reader();
            reader.passing = true;
            matches!(reader.state(part, None, is_near), Ok(Some(true)))
        };
        Ok(parts.iter().filter(look).cloned().collect())
    }

    pub fn find_awaited(&self, part: &str, deep: bool) -> Result<bool> {
        let mut reader = self.reader();
        let Some(recalls) = reader.state(RECALLS, None, |state, _| state.clone())? else { return Ok(false) };
        reader.passing = self.is_tablet();
        let (mut waiting, mut met) = (vec![part.to_owned()], BTreeSet::new());
        while let Some(part) = waiting.pop() {
            let look = |state: &State, _: &_| {
                let is_worse = once_recalled(&recalls, &part, state).is_some_and(|then| is_worse(&then, state));
                (is_worse, Vec::from_iter(state.components().take_while(|_| deep).map(str::to_owned)))
            };
            let (is_worse, components) = reader.state(&part, None, look).ok().flatten().unwrap_or_default();
            if is_worse {
                return Ok(true);
            }
            waiting.extend(components.into_iter().filter(|it| met.insert(it.clone())));
        }
        Ok(false)
    }
}
