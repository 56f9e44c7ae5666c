//! How far a tablet's clock has been behind the clocks of the nodes that could know of that.

use super::{NodeId, World};
use std::collections::BTreeMap;
use twinlaw_history::{Role, WriterId};

#[derive(Default)]
pub(super) struct Lags {
    /// By the node that could know, and then by the tablet. A clone counts as its origin, since it has a copy of its notes.
    known: BTreeMap<WriterId, BTreeMap<WriterId, i64>>,
    overlooked: Option<NodeId>,
}

impl World {
    /// A message has passed between these two. A tablet also passes on what it has seen of other tablets' clocks.
    pub(super) fn note_lags(&mut self, from: NodeId, to: NodeId) {
        let (tablet, other) = if self.is_tablet(from) { (from, to) } else { (to, from) };
        if self.is_tablet(tablet) {
            let behind_ms = self.wall_ms(other) - self.wall_ms(tablet);
            let (id, observer) = (self.identity(tablet).id(), self.identity(other).id());
            let carried = self.lags.known.get(&id).filter(|_| tablet == from).cloned().unwrap_or_default();
            let own = (self.lags.overlooked != Some(tablet)).then_some((id, 0));
            let known = self.lags.known.entry(observer).or_default();
            for (tablet, lag_ms) in carried.into_iter().chain(own).filter(|(it, _)| *it != observer) {
                let known_ms = known.entry(tablet).or_insert(i64::MIN);
                *known_ms = lag_ms.saturating_add(behind_ms).max(*known_ms);
            }
        }
    }

    /// What this tablet's clock shows from now on is not noted. What it has shown still spreads through carriers.
    pub fn overlook_clock_of(&mut self, tablet: NodeId) {
        self.lags.overlooked = Some(tablet);
    }

    /// The furthest that any plant can have found this tablet's clock to be behind its own.
    pub fn lag_ms_max(&self, tablet: NodeId) -> i64 {
        let plants = self.nodes().filter(|it| !self.is_tablet(*it)).map(|it| self.identity(it).id());
        plants
            .filter_map(|plant| self.lags.known.get(&plant)?.get(&self.identity(tablet).id()).copied())
            .fold(0, i64::max)
    }

    fn is_tablet(&self, node: NodeId) -> bool {
        self.identity(node).enrolment().role() == Role::Tablet
    }
}
