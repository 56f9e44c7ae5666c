//! Where parts are used: the assemblies above them, at any height.

use super::Component;
use crate::read::no_such_part;
use crate::{Replica, Result};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::entry::Law;
use twinlaw_history::{Hash, Run};
use twinlaw_laws::{Ground, State, Status, order_of};

#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Use {
    pub part: String,
    /// None for an assembly whose lane is not held here. What it is installed in is then unknown.
    pub status: Option<Status>,
    /// More than one is a contest.
    pub installed_in: Vec<String>,
    /// What stands against the part that its status does not say.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub grounds: Vec<Ground>,
    /// See [`Status::is_marked_by`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unreleased_component: Option<Component>,
    /// As in a listing.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub stale: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Uses {
    /// The parts asked about and every assembly above them, by name.
    pub parts: Vec<Use>,
    /// The history hash of what it reflects.
    pub frontier: Hash,
}

impl Replica {
    /// Fails for the first of these parts that has no history here. Rejected orders are none, since they may have had the same
    /// mistake in the name. A part that a tablet has let go of passes. It folds no lane.
    pub fn require_parts(&self, parts: &BTreeSet<String>) -> Result<()> {
        self.require_ready()?;
        let require = |part: &String| {
            if self.has_effects(part)? || self.has_let_go_of(part)? { Ok(()) } else { Err(no_such_part(part)) }
        };
        twinlaw_archive::gather(parts.iter().map(require)).map(drop)
    }

    /// The opposite of [`State::is_blank`]. The first run nearly always settles it.
    fn has_effects(&self, part: &str) -> Result<bool> {
        let reader = self.reader();
        if reader.unsealed(part).is_some() {
            return Ok(true);
        }
        let places = reader.snapshot.lane(part, Default::default())?;
        // Only a tablet writes a longer run.
        if places.iter().any(|place| place.entries > 2) {
            return Ok(true);
        }
        let is_accepted = |run: &Run| order_of(run).is_some_and(|(_, receipt)| receipt.rejection.is_none());
        for place in places {
            if reader.snapshot.load(part, &[place])?.iter().any(|run| run.law() == Law::Merge || is_accepted(run)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// A part with no history is an error, since a mistyped name must not read as "used nowhere".
    pub fn uses(&self, asked: &BTreeSet<String>) -> Result<Uses> {
        let (moment, frontier, _) = self.moment()?;
        asked.iter().try_for_each(|part| moment.withheld.refuse(part))?;
        let (mut found, mut waiting, mut assemblies) = (BTreeMap::new(), asked.clone(), BTreeSet::new());
        while let Some(part) = waiting.pop_first() {
            self.touch_with(&moment.snapshot, &part, &waiting)?;
            let place = |state: &State| {
                let (status, has_components) = (state.status(), state.components().next().is_some());
                let is_typo = state.is_blank() && asked.contains(&part);
                (!is_typo).then(|| {
                    ((status, state.grounds(status), has_components), state.installed_in().map(str::to_owned).collect())
                })
            };
            let (standing, installed_in) = moment.state(&part, place)?.flatten().unzip();
            assemblies
                .extend(standing.as_ref().is_some_and(|(.., has_components)| *has_components).then(|| part.clone()));
            let (status, grounds) = standing.map_or((None, Vec::new()), |(status, grounds, _)| (Some(status), grounds));
            if status.is_none() && asked.contains(&part) {
                return Err(no_such_part(&part));
            }
            let installed_in: Vec<_> = installed_in.unwrap_or_default();
            waiting.extend(installed_in.iter().filter(|above| **above != part && !found.contains_key(*above)).cloned());
            let stale = moment.withheld.is_stale(&part);
            found.insert(part.clone(), Use { stale, part, status, grounds, installed_in, unreleased_component: None });
        }
        let mut worst = moment.worst_components(assemblies)?;
        drop(moment);
        self.refuse_doubtful_releases(
            found.values().filter(|it| it.status == Some(Status::Released)).map(|it| &it.part),
        )?;
        let mut awaiting = self.awaiting();
        for it in found.values_mut() {
            it.unreleased_component = worst.remove(&it.part).and_then(|worst| worst.marking(it.status?));
            it.stale = it.stale || awaiting.at_a_tablet(&it.part);
        }
        Ok(Uses { parts: found.into_values().collect(), frontier })
    }
}
