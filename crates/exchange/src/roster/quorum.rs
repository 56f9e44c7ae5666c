//! The rules that count plants: who is enough for a release, for a retirement, and for a plant to count.

use std::collections::BTreeMap;
use twinlaw_history::WriterId;

/// The plants of one list, by name. A plant and its replacement have one name, and count once.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Quorum {
    pub(super) counting: BTreeMap<String, Vec<WriterId>>,
    /// These have asked to count. Any of them may do so already, unknown to this plant.
    pub(super) joining: BTreeMap<String, Vec<WriterId>>,
}

fn passing(plants: &BTreeMap<String, Vec<WriterId>>, test: impl Fn(WriterId) -> bool) -> usize {
    plants.values().filter(|ids| ids.iter().copied().any(&test)).count()
}

impl Quorum {
    /// The names of the plants that count.
    pub fn names(&self) -> impl Iterator<Item = &String> {
        self.counting.keys()
    }

    /// The plants that count or have asked to.
    pub(crate) fn plants(&self) -> impl Iterator<Item = (&String, &[WriterId])> {
        self.counting.iter().chain(&self.joining).map(|(name, ids)| (name, &ids[..]))
    }

    /// How many plants are over half of those that count.
    pub(crate) fn majority(&self) -> usize {
        self.counting.len() / 2 + 1
    }

    pub(crate) fn is_majority(&self, is_among: impl Fn(WriterId) -> bool) -> bool {
        passing(&self.counting, is_among) >= self.majority()
    }

    /// Whether each majority has a plant that `is_heard`, whichever of the joining plants count by now. A joining plant
    /// that `is_waiting` has said that it is not ready, so it does not count.
    pub fn meets_each_majority(
        &self,
        is_heard: impl Fn(WriterId) -> bool,
        is_waiting: impl Fn(WriterId) -> bool,
    ) -> bool {
        let silent = self.joining.len() - passing(&self.joining, |id| is_heard(id) || is_waiting(id));
        2 * passing(&self.counting, is_heard) >= self.counting.len() + silent
    }

    /// Whether a plant that has lost its disk has met enough others to know the fleet again. `met` says of each that it has
    /// met whether that one is in doubt too. Those are no witnesses, unless there is nobody else to ask.
    pub(super) fn ends_doubt(&self, me: WriterId, met: impl Fn(WriterId) -> Option<bool>) -> bool {
        let others = self.counting.len() - passing(&self.counting, |id| id == me);
        let count = |test: fn(bool) -> bool| passing(&self.counting, |id| id != me && met(id).is_some_and(test));
        2 * count(|is_in_doubt| !is_in_doubt) > others || count(|_| true) >= others
    }

    pub(crate) fn allows_release(
        &self,
        is_heard: impl Fn(WriterId) -> bool,
        is_waiting: impl Fn(WriterId) -> bool,
    ) -> bool {
        self.is_majority(&is_heard) && self.meets_each_majority(is_heard, is_waiting)
    }
}

#[cfg(test)]
impl Quorum {
    pub(crate) fn of(counting: impl IntoIterator<Item = WriterId>) -> Quorum {
        Quorum { counting: counting.into_iter().map(|id| (id.to_string(), vec![id])).collect(), ..Quorum::default() }
    }
}
