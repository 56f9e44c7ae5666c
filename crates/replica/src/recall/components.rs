//! What is wrong inside assemblies, so that a list never shows one as plainly sound.

use super::Moment;
use crate::{Replica, Result};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_laws::{Deep, State, Status};

/// The worst of an assembly's components that are not released, at any depth.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Component {
    pub part: String,
    /// None if its lane is not held here, or shows a release and is no longer followed.
    pub status: Option<Status>,
    /// The worst component that has an open finding. It may be the same one, and is left out if `status` says as much.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub open_finding_in: Option<String>,
}

impl Component {
    /// Itself, if an assembly with this status is to be shown with it.
    pub(super) fn marking(self, assembly: Status) -> Option<Self> {
        assembly.is_marked_by(self.status).then_some(self)
    }
}

impl Replica {
    /// As [`Moment::worst_components`], for all that is held now.
    pub fn worst_components(&self, assemblies: BTreeSet<String>) -> Result<BTreeMap<String, Component>> {
        self.reader().moment()?.worst_components(assemblies)
    }
}

impl Moment<'_> {
    /// For each of these parts that has one. It reads each lane once, however many of them it is in.
    pub(super) fn worst_components(&self, assemblies: BTreeSet<String>) -> Result<BTreeMap<String, Component>> {
        let (mut waiting, mut met) = (Vec::from_iter(assemblies.clone()), assemblies);
        let (mut above, mut unreleased) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        let mut faulty = BTreeSet::new();
        while let Some(part) = waiting.pop() {
            self.replica.touch_with(&self.snapshot, &part, waiting.iter().rev())?;
            let show = |state: &State| {
                ((state.status(), state.has_open_finding()), state.components().map(str::to_owned).collect::<Vec<_>>())
            };
            let (standing, components) = self.state(&part, show)?.unzip();
            let (status, has_finding) = standing.unzip();
            faulty.extend((has_finding == Some(true)).then(|| part.clone()));
            for component in components.into_iter().flatten() {
                waiting.extend(met.insert(component.clone()).then(|| component.clone()));
                above.entry(component).or_default().push(part.clone());
            }
            let status = status.filter(|status| !self.withheld.is_stale_release(&part, *status));
            unreleased.extend((status != Some(Status::Released)).then_some(Component {
                part,
                status,
                open_finding_in: None,
            }));
        }
        let edges = above.iter().flat_map(|(below, above)| above.iter().map(move |above| (&**above, &**below)));
        let cycle = Deep::on_cycles(edges.collect());
        unreleased.extend(cycle.into_iter().map(|part| Component {
            part,
            status: Some(Status::Contested),
            open_finding_in: None,
        }));
        unreleased.sort_by_cached_key(|it| {
            (Status::rank_of_component(it.status, faulty.contains(&it.part)), it.part.clone())
        });
        let faulty = unreleased.iter().map(|it| it.part.clone()).filter(|part| faulty.contains(part));
        let mut findings = match Vec::from_iter(faulty) {
            faulty if faulty.is_empty() => BTreeMap::new(),
            faulty => first_inside(above.clone(), faulty, |part| part),
        };
        let mut worst = first_inside(above, unreleased, |component| &component.part);
        for (assembly, component) in worst.iter_mut().filter(|(_, it)| it.status.is_some_and(Status::may_have_grounds))
        {
            component.open_finding_in = findings.remove(assembly);
        }
        Ok(worst)
    }
}

/// For each assembly, the first of these components that is in it at any depth. `above` has the assemblies of each part.
fn first_inside<T: Clone>(
    mut above: BTreeMap<String, Vec<String>>,
    components: impl IntoIterator<Item = T>,
    part_of: impl Fn(&T) -> &str,
) -> BTreeMap<String, T> {
    let mut firsts = BTreeMap::new();
    for component in components {
        let mut reached = above.remove(part_of(&component)).unwrap_or_default();
        while let Some(assembly) = reached.pop() {
            reached.extend(above.remove(&assembly).unwrap_or_default());
            firsts.entry(assembly).or_insert_with(|| component.clone());
        }
    }
    firsts
}
