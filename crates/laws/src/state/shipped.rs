//! The plans that a part was released under, once others are in force.
//!
//! A revision cannot change what was shipped. So under laws 3 the plans of a standing release can still fail a value,
//! unless that value's writer saw the release end. They judge nothing else, and require nothing.

use super::decisions::{Decisions, Revision, one_for_each_plan};
use crate::Laws;
use twinlaw_history::{EffectId, PlanId};

/// A standing release, whether it has ended, and a plan of its that is not in force.
pub(super) type Shipment = (EffectId, bool, PlanId);

impl Decisions {
    pub fn is_in_force(&self, plan: PlanId) -> bool {
        self.revisions.groups().flatten().any(|(_, revision)| revision.plan_id == plan)
    }

    pub(super) fn shipments(&self) -> impl Iterator<Item = (Shipment, &Revision)> {
        let releases = self.releases.groups().flatten().filter(|_| self.laws >= Laws::Three);
        releases.flat_map(move |(id, release)| {
            let named = release.revisions.iter().filter_map(|revision| self.revisions.get(revision));
            let replaced = named.filter(|revision| !self.is_in_force(revision.plan_id));
            replaced.map(move |revision| ((id, self.ended.contains(&id), revision.plan_id), revision))
        })
    }

    /// Those that bind a run with `seen`.
    pub fn revisions_shipped(&self, seen: &[EffectId]) -> impl Iterator<Item = &Revision> {
        let binds = |((release, has_ended, _), _): &(Shipment, _)| !has_ended || seen.binary_search(release).is_err();
        self.shipments().filter(binds).map(|(_, revision)| revision)
    }

    /// A revision for each plan that can fail a value in a run with `seen`, by the plan's id. It saw the ends of the
    /// releases in `ended`.
    pub fn revisions_that_can_fail(&self, seen: &[EffectId], ended: &[EffectId]) -> impl Iterator<Item = &Revision> {
        one_for_each_plan(self.revisions_that_judge(seen).chain(self.revisions_shipped(ended)))
    }
}
