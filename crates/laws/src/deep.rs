//! Walks over the parts that installs connect.

use crate::{Laws, State, Status};
use std::collections::{BTreeMap, BTreeSet};

/// An assembly with all its components, at any depth.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Deep {
    /// The worst of `parts`. A part whose lane is not held counts as in work, so it is never taken for released.
    pub status: Status,
    /// The assembly and each component, with `None` where its lane is not held.
    pub parts: BTreeMap<String, Option<Status>>,
    /// The parts that installs across a split have put inside themselves, ascending. They count as contested. Laws 1
    /// do not look for them.
    pub cycle: Vec<String>,
    /// The parts that have an open finding, whatever their status is.
    pub with_findings: BTreeSet<String>,
}

impl Deep {
    /// The components of `assembly`, each with its status, in the order of [`Status::rank_of_component`].
    pub fn worst_first(&self, assembly: &str) -> Vec<(Option<Status>, String)> {
        let others = self.parts.iter().filter(|(part, _)| *part != assembly);
        let mut components = Vec::from_iter(others.map(|(part, status)| (*status, part.clone())));
        components.sort_by_key(|(status, part)| Status::rank_of_component(*status, self.with_findings.contains(part)));
        components
    }

    /// The parts that can be reached from a cycle, and can reach one. Each edge is an assembly and one of its components.
    pub fn on_cycles(edges: Vec<(&str, &str)>) -> Vec<String> {
        let reversed = below_cycles(edges).into_iter().map(|(above, below)| (below, above));
        let parts: BTreeSet<_> = below_cycles(reversed.collect()).into_iter().map(|(part, _)| part).collect();
        parts.into_iter().map(str::to_owned).collect()
    }
}

/// Reads `part` and its components. `lookup` gives a part's state, if it is held, and is asked once for each.
pub fn deep<E>(part: &str, mut lookup: impl FnMut(&str) -> Result<Option<State>, E>) -> Result<Deep, E> {
    let (mut edges, mut with_findings) = (Vec::new(), BTreeSet::new());
    let mut parts = walk([part.to_owned()], |part| {
        let state = lookup(part)?;
        with_findings.extend(state.as_ref().is_some_and(State::has_open_finding).then(|| part.to_owned()));
        let components: Vec<_> = state.iter().flat_map(State::components).map(str::to_owned).collect();
        if !components.is_empty() && state.as_ref().is_some_and(|state| state.laws() > Laws::One) {
            edges.push((part.to_owned(), components.clone()));
        }
        Ok((state.map(|state| state.status()), components))
    })?;
    let edges = edges.iter().flat_map(|(above, below)| below.iter().map(move |below| (&**above, &**below)));
    let cycle = Deep::on_cycles(edges.collect());
    for part in &cycle {
        parts.entry(part.clone()).and_modify(|status| *status = (*status).min(Some(Status::Contested)));
    }
    let status = parts.values().map(|status| status.unwrap_or(Status::InWork)).min().unwrap_or(Status::InWork);
    Ok(Deep { status, parts, cycle, with_findings })
}

/// The edges that are left after taking away, again and again, those of each part that no edge enters.
fn below_cycles<'a>(edges: Vec<(&'a str, &'a str)>) -> Vec<(&'a str, &'a str)> {
    let (mut leaving, mut entering) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, usize>::new());
    for (from, to) in edges {
        leaving.entry(from).or_default().push(to);
        *entering.entry(to).or_default() += 1;
    }
    let mut free: Vec<_> = leaving.keys().copied().filter(|part| !entering.contains_key(part)).collect();
    while let Some(part) = free.pop() {
        for to in leaving.remove(part).unwrap_or_default() {
            let count = entering.get_mut(to).expect("each edge was counted");
            *count -= 1;
            free.extend((*count == 0).then_some(to));
        }
    }
    leaving.into_iter().flat_map(|(from, all)| all.into_iter().map(move |to| (from, to))).collect()
}

/// Visits each part once, even where concurrent installs made a cycle. `visit` gives its result and where to go next.
pub(crate) fn walk<T, E>(
    starts: impl IntoIterator<Item = String>,
    mut visit: impl FnMut(&str) -> Result<(T, Vec<String>), E>,
) -> Result<BTreeMap<String, T>, E> {
    let (mut visited, mut stack) = (BTreeMap::new(), Vec::from_iter(starts));
    while let Some(part) = stack.pop() {
        if let std::collections::btree_map::Entry::Vacant(slot) = visited.entry(part) {
            let (result, next) = visit(slot.key())?;
            slot.insert(result);
            stack.extend(next);
        }
    }
    Ok(visited)
}
