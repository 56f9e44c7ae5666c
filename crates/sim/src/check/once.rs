//! P3 and P8: a disk saves all of a call's patches or none, and none that it holds already.

use super::facts::PackFacts;
use super::{Checker, demand};
use crate::NodeId;
use foldhash::HashMap;
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::EntryId;

/// A call that recorded patches, or may have.
struct Call {
    /// For each of its patches on each part, the entries that it became.
    copies: BTreeMap<String, Vec<Vec<EntryId>>>,
    /// How many disks may each have saved it without knowing of the others.
    disks: usize,
}

#[derive(Default)]
pub(super) struct Recorded {
    calls: Vec<Call>,
    /// The call of each patch, and its place among that call's patches on its part.
    places: HashMap<EntryId, (usize, usize)>,
    /// The calls that each tablet has sealed since the last look at its log.
    sealing: BTreeMap<NodeId, BTreeSet<usize>>,
}

impl Recorded {
    /// What a patch has in common with its copies alone.
    pub fn place_of(&self, id: EntryId) -> Option<(usize, usize)> {
        self.places.get(&id).copied()
    }
}

impl Checker {
    /// Numbers a call whose patches are on these parts. Each carries the number as its `by`.
    pub fn number_call<'a>(&mut self, parts: impl Iterator<Item = &'a str>) -> usize {
        let mut call = Call { copies: BTreeMap::new(), disks: 1 };
        parts.for_each(|part| call.copies.entry(part.to_owned()).or_default().push(Vec::new()));
        self.recorded.calls.push(call);
        self.recorded.calls.len() - 1
    }

    /// One more disk may save the call under ids of its own. It must still count once.
    pub fn allow_copy_of_call(&mut self, call: usize) {
        self.recorded.calls[call].disks += 1;
    }

    pub fn may_have_copies(&self, call: usize) -> bool {
        self.recorded.calls[call].disks > 1
    }

    /// `node` is the first to have the pack in its log.
    pub(super) fn count_calls(&mut self, node: NodeId, pack: &PackFacts) {
        let (Recorded { calls, places, sealing }, writer) = (&mut self.recorded, self.machines[&node].writer);
        for run in &pack.runs {
            let mut parents = Vec::from_iter(run.causes.iter().map(|cause| EntryId(*cause)));
            for (call, id) in run.calls.iter().copied().zip(run.ids.iter().copied()) {
                let earlier = parents.drain(..).filter_map(|it| places.get(&it)).filter(|(of, _)| *of == call);
                let place = earlier.map(|(_, place)| place + 1).max().unwrap_or(0);
                parents.push(id);
                if places.insert(id, (call, place)).is_some() {
                    continue;
                }
                let Call { copies, disks } = &mut calls[call];
                let copies = copies.get_mut(&run.part).and_then(|patches| patches.get_mut(place));
                let copies = copies.filter(|copies| copies.len() < *disks);
                demand!("P8", copies.is_some(), "a patch of call {call} on {} was saved twice", run.part);
                copies.into_iter().for_each(|copies| copies.push(id));
                sealing.entry(node).or_default().extend((pack.writer() == Some(writer)).then_some(call));
            }
        }
    }

    /// A tablet that has sealed a patch of a call holds each of that call's patches, or a copy from another disk.
    pub(super) fn check_calls_sealed_whole(&mut self, node: NodeId) {
        let held = &self.machines[&node].holdings;
        for call in self.recorded.sealing.remove(&node).unwrap_or_default() {
            for (part, patches) in &self.recorded.calls[call].copies {
                let is_whole = patches.iter().all(|copies| copies.iter().any(|id| held.things.contains(&id.0)));
                demand!("P3", is_whole, "{node} sealed some of call {call}, without all its patches on {part}");
            }
        }
    }

    /// Each part has the call's patches equally often, and some part has them only if all do.
    pub fn check_calls_whole(&mut self) {
        for (number, call) in self.recorded.calls.iter().enumerate() {
            let is_saved = call.copies.values().any(|patches| !patches[0].is_empty());
            for (part, patches) in &call.copies {
                let counts = Vec::from_iter(patches.iter().map(Vec::len));
                let is_whole = counts.iter().all(|count| *count == counts[0] && (*count > 0) == is_saved);
                demand!("P3", is_whole, "the patches of call {number} on {part} were saved {counts:?} times");
            }
            let is_copied = call.copies.values().any(|patches| patches[0].len() > 1);
            self.tally.add("calls that were saved on two disks", is_copied.into());
        }
    }
}
