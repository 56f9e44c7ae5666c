//! The rules that count plants: who is enough for a release, for a retirement, and for a handover.

use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::WriterId;

/// A plant takes up to this many others for its keepers.
const ALL_KEEPERS_MAX: usize = 4;

type Plants = BTreeMap<String, Vec<WriterId>>;

/// The plants of one list, by name. A plant and its replacement have one name, and count once.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Quorum {
    pub(super) counting: Plants,
    /// These have asked to count. Any of them may do so already, unknown to this plant.
    pub(super) joining: Plants,
    /// Those of the joining ones that have caught up once. They may be among a majority that has a hold.
    pub(super) entering: Plants,
    /// These are retired or revoked. Any of them may have been handed over already, unknown to this plant.
    pub(super) leaving: Plants,
}

fn passing(plants: &Plants, test: impl Fn(WriterId) -> bool) -> usize {
    plants.values().filter(|ids| ids.iter().copied().any(&test)).count()
}

impl Quorum {
    /// The names of the plants that count and are not leaving.
    pub fn names(&self) -> impl Iterator<Item = &String> {
        self.counting.keys()
    }

    /// The names of the plants that count only until their handover.
    pub fn leaving_names(&self) -> impl Iterator<Item = &String> {
        self.leaving.keys().filter(|name| !self.counting.contains_key(*name))
    }

    /// The names of the plants that are about to count.
    pub fn entering_names(&self) -> impl Iterator<Item = &String> {
        self.entering.keys()
    }

    /// The plants that count or may do so.
    pub(crate) fn plants(&self) -> impl Iterator<Item = (&String, &[WriterId])> {
        self.counting.iter().chain(&self.joining).chain(&self.leaving).map(|(name, ids)| (name, &ids[..]))
    }

    pub(super) fn without_joining(self) -> Quorum {
        Quorum { joining: Plants::new(), entering: Plants::new(), ..self }
    }

    /// How many plants are over half of those that count.
    pub(crate) fn majority(&self) -> usize {
        self.counting.len() / 2 + 1
    }

    /// The most plants that may count and include those that are unheard.
    fn size_with_silent(&self, is_heard: impl Fn(WriterId) -> bool, is_waiting: impl Fn(WriterId) -> bool) -> usize {
        let joining = self.joining.iter().filter(|(_, ids)| ids.iter().any(|id| !is_heard(*id) && !is_waiting(*id)));
        let leaving = self.leaving.iter().filter(|(_, ids)| ids.iter().any(|id| !is_heard(*id)));
        let silent = joining.chain(leaving).map(|(name, _)| name).filter(|name| !self.counting.contains_key(*name));
        self.counting.len() + BTreeSet::from_iter(silent).len()
    }

    /// Whether these are over half of the plants that count, whichever of the joining and leaving ones do.
    pub(super) fn is_majority(&self, is_among: impl Fn(WriterId) -> bool) -> bool {
        2 * passing(&self.counting, &is_among) > self.size_with_silent(is_among, |_| false)
    }

    /// Whether each majority has a plant that `is_heard`, whichever of the joining and leaving plants count. A joining
    /// plant that `is_waiting` has said that it is not ready, so it does not count.
    pub fn meets_each_majority(
        &self,
        is_heard: impl Fn(WriterId) -> bool,
        is_waiting: impl Fn(WriterId) -> bool,
    ) -> bool {
        2 * passing(&self.counting, &is_heard) >= self.size_with_silent(is_heard, is_waiting)
    }

    /// Whether these plants can hand over for those that are unheard. `heard` says of each whether it is in doubt.
    ///
    /// Half would have every hold. But one of them could then be wiped, and learn from the other half that nothing has changed.
    pub(super) fn can_hand_over(&self, heard: impl Fn(WriterId) -> Option<bool>) -> bool {
        let is_intact = |id| heard(id) == Some(false);
        self.meets_each_majority(is_intact, |_| false) && self.clone().without_joining().is_majority(is_intact)
    }

    /// Whether a plant in doubt has heard over half of the plants that count, all with their disks. `heard` says of each
    /// that it has heard whether that one is in doubt too. The plant's own join is no silent one.
    pub(super) fn ends_doubt(&self, me: WriterId, heard: impl Fn(WriterId) -> Option<bool>) -> bool {
        let is_witness = |id| id != me && heard(id) == Some(false);
        2 * passing(&self.counting, is_witness) > self.size_with_silent(is_witness, |id| id == me)
    }

    /// Whether a start has been linked to so many that no other process of its plant can make a majority with the rest. A plant
    /// of a small fleet has usually heard that many as its keepers, unless the start has not waited for them.
    pub(super) fn would_notice_a_clone(
        &self,
        me: WriterId,
        is_linked: impl Fn(WriterId) -> bool,
        started_alone: bool,
    ) -> bool {
        let (others, rest) = (
            self.counting.len() - passing(&self.counting, |id| id == me),
            self.counting.len() - passing(&self.counting, |id| id == me || is_linked(id)),
        );
        others == self.counting.len() || rest == 0 || 2 * rest < others || (others <= ALL_KEEPERS_MAX && !started_alone)
    }

    /// Whether each plant that counts is among these, with those that are entering or leaving.
    pub(super) fn are_all(&self, is_among: impl Fn(WriterId) -> bool) -> bool {
        let changing = self.entering.iter().chain(&self.leaving).filter(|(name, _)| !self.counting.contains_key(*name));
        self.counting.iter().chain(changing).all(|(_, ids)| ids.iter().copied().any(&is_among))
    }

    /// A plant does not speak for its name while a replacement is silent, since that may have taken its place.
    pub(crate) fn allows_release(
        &self,
        is_heard: impl Fn(WriterId) -> bool,
        is_waiting: impl Fn(WriterId) -> bool,
    ) -> bool {
        let is_waiting = |id| is_waiting(id) && !self.entering.values().any(|ids| ids.contains(&id));
        let silent = self.joining.iter().filter(|(_, ids)| ids.iter().any(|id| !is_heard(*id) && !is_waiting(*id)));
        let displaced = Vec::from_iter(silent.filter_map(|(name, _)| self.counting.get(name)).flatten().copied());
        let is_heard = |id| is_heard(id) && !displaced.contains(&id);
        passing(&self.counting, is_heard) >= self.majority() && self.meets_each_majority(is_heard, is_waiting)
    }
}

#[cfg(test)]
impl Quorum {
    pub(crate) fn of(counting: impl IntoIterator<Item = WriterId>) -> Quorum {
        Quorum { counting: counting.into_iter().map(|id| (id.to_string(), vec![id])).collect(), ..Quorum::default() }
    }
}
