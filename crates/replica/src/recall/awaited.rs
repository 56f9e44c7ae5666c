//! The voids and holds that a node knows a part to be owed, for a recall or a struck value. A reading goes by the lane alone, so views
//! say this beside it.

use super::has_a_hold;
use crate::read::Reader;
use crate::{Replica, Result};
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::entry::{PlainField, Time};
use twinlaw_laws::{RECALLS, State, Status};

/// Why a part is worse than its reading.
#[derive(Clone)]
pub enum Awaited {
    Recall,
    /// The named part reads `released`, and is owed the hold for struck values or for missing stamps.
    StruckHold(String),
}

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
        twinlaw_archive::noting(|| self.find_awaited(part, deep)).0.is_ok_and(|it| it.is_some())
    }

    /// For asking the same of each part of one list.
    pub fn awaiting(&self) -> Awaiting<'_> {
        Awaiting { replica: self, deep: true, looked: BTreeMap::new() }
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

    pub fn find_awaited(&self, part: &str, deep: bool) -> Result<Option<Awaited>> {
        Awaiting { deep, ..self.awaiting() }.find(part)
    }
}

/// Looks at each lane once, however many of a list's parts it is in. It serves one answer, since it does not see later changes.
pub struct Awaiting<'a> {
    replica: &'a Replica,
    deep: bool,
    /// What each part awaits by itself, and those of its components that may await something.
    looked: BTreeMap<String, (Option<Awaited>, Vec<String>)>,
}

impl Awaiting<'_> {
    /// As [`Replica::awaits_a_recall`], with components. A plant's lists say instead that a recall is not yet applied.
    pub fn at_a_tablet(&mut self, part: &str) -> bool {
        self.replica.is_tablet() && twinlaw_archive::noting(|| self.find(part)).0.is_ok_and(|it| it.is_some())
    }

    fn find(&mut self, part: &str) -> Result<Option<Awaited>> {
        let mut reader = self.replica.reader();
        let recalls = reader.state(RECALLS, None, |state, _| state.clone())?;
        reader.passing = self.replica.is_tablet();
        let (mut waiting, mut met) = (vec![part.to_owned()], BTreeSet::from([part.to_owned()]));
        while let Some(part) = waiting.pop() {
            if !self.looked.contains_key(&part) {
                let look = Look::at(&reader, recalls.as_ref(), &part, self.deep);
                self.looked.insert(part.clone(), (look.awaited(&reader, &part)?, look.components));
            }
            match &self.looked[&part] {
                (Some(awaited), _) => return Ok(Some(awaited.clone())),
                (None, components) => waiting.extend(components.iter().filter(|it| met.insert((*it).clone())).cloned()),
            }
        }
        // Nothing below these awaits anything, so no later search need go down from them.
        self.looked.extend(met.into_iter().map(|part| (part, (None, Vec::new()))));
        Ok(None)
    }
}

/// What one part's state says, with the steps that recalls owe it.
#[derive(Default)]
struct Look {
    is_worse: bool,
    is_owed_a_void: bool,
    /// The state, if it is released and only its lane's runs can tell whether it is owed the hold for struck values.
    may_be_held: Option<State>,
    components: Vec<String>,
}

impl Look {
    fn at(reader: &Reader<'_>, recalls: Option<&State>, part: &str, deep: bool) -> Look {
        let look = |state: &State, _: &_| {
            let recalled = recalls.and_then(|recalls| once_recalled(recalls, part, state));
            let then = recalled.as_ref().unwrap_or(state);
            let may_be_held = then.may_be_owed_alone() && then.status() == Status::Released;
            Look {
                is_worse: recalled.as_ref().is_some_and(|then| is_worse(then, state)),
                is_owed_a_void: recalled.is_some(),
                may_be_held: may_be_held.then(|| then.clone()),
                components: state.components().take_while(|_| deep).map(str::to_owned).collect(),
            }
        };
        reader.state(part, None, look).ok().flatten().unwrap_or_default()
    }

    fn awaited(&self, reader: &Reader<'_>, part: &str) -> Result<Option<Awaited>> {
        if self.is_worse {
            return Ok(Some(Awaited::Recall));
        }
        Ok(self.awaits_a_struck_hold(reader, part)?.then(|| Awaited::StruckHold(part.to_owned())))
    }

    fn awaits_a_struck_hold(&self, reader: &Reader<'_>, part: &str) -> Result<bool> {
        let Some(state) = &self.may_be_held else { return Ok(false) };
        let is_due = self.is_owed_a_void
            || reader.replica.moment_of(reader.snapshot.clone()).has_changed_since_the_upgrade(part, false)?;
        Ok(is_due && has_a_hold(&state.steps_owed_alone(&reader.lane(part, None)?)))
    }
}
