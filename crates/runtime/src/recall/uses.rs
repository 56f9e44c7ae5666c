//! Where parts are used: the assemblies above them, at any height.

use super::Component;
use crate::read::no_such_part;
use crate::{Replica, Result};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::Hash;
use twinlaw_laws::{State, Status};

#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Use {
    pub part: String,
    /// None for an assembly whose lane is not held here. What it is installed in is then unknown.
    pub status: Option<Status>,
    /// More than one is a contest.
    pub installed_in: Vec<String>,
    /// Only for a released part.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unreleased_component: Option<Component>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Uses {
    /// The parts asked about and every assembly above them, by name.
    pub parts: Vec<Use>,
    /// The history hash of what it reflects.
    pub frontier: Hash,
}

impl Replica {
    /// Fails for the first of these parts that has no history here. It loads no lane.
    pub fn require_parts(&self, parts: &BTreeSet<String>) -> Result<()> {
        self.require_ready()?;
        parts.iter().try_for_each(|part| if self.has_part(part)? { Ok(()) } else { Err(no_such_part(part)) })
    }

    /// A part with no history is an error, since a mistyped name must not read as "used nowhere".
    pub fn uses(&self, asked: &BTreeSet<String>) -> Result<Uses> {
        let (moment, frontier) = self.moment()?;
        let (mut found, mut waiting, mut assemblies) = (BTreeMap::new(), asked.clone(), BTreeSet::new());
        while let Some(part) = waiting.pop_first() {
            let place = |state: &State| {
                let has_components = state.components().next().is_some();
                ((state.status(), has_components), state.installed_in().map(str::to_owned).collect())
            };
            let (standing, installed_in) = moment.state(&part, place)?.unzip();
            assemblies.extend((standing == Some((Status::Released, true))).then(|| part.clone()));
            let status = standing.map(|(status, _)| status);
            if status.is_none() && asked.contains(&part) {
                return Err(no_such_part(&part));
            }
            let installed_in: Vec<_> = installed_in.unwrap_or_default();
            waiting.extend(installed_in.iter().filter(|above| **above != part && !found.contains_key(*above)).cloned());
            found.insert(part.clone(), Use { part, status, installed_in, unreleased_component: None });
        }
        let is_released = |it: &Use| it.status == Some(Status::Released);
        let mut worst = moment.worst_components(assemblies)?;
        found.values_mut().filter(|it| is_released(it)).for_each(|it| it.unreleased_component = worst.remove(&it.part));
        Ok(Uses { parts: found.into_values().collect(), frontier })
    }
}
