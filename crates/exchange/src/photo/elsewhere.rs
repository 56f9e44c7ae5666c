//! What a plant knows of the copies at other sites. A carrier lets go of a pack on that word.

use super::copies::Copies;
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::{PhotoId, Tip, WriterId};
use twinlaw_store::Snapshot;

#[derive(Debug, Default)]
pub(super) struct Elsewhere {
    /// The plants that are known to stand apart, and what any of them has said.
    apart: BTreeSet<WriterId>,
    copies: Copies,
    /// While there are none, the plants whose distance is unknown. Any of them may be the only other site, so all must answer.
    unplaced: BTreeMap<WriterId, Copies>,
}

impl Elsewhere {
    pub fn set(&mut self, apart: BTreeSet<WriterId>, unplaced: BTreeSet<WriterId>) {
        let awaited = unplaced.into_iter().filter(|_| apart.is_empty());
        self.unplaced = awaited.map(|plant| (plant, self.unplaced.remove(&plant).unwrap_or_default())).collect();
        self.apart = apart;
    }

    /// False if every other plant is known to be a mate.
    pub fn may_exist(&self) -> bool {
        !self.apart.is_empty() || !self.unplaced.is_empty()
    }

    pub fn is_apart(&self, plant: WriterId) -> bool {
        self.apart.contains(&plant)
    }

    /// Whether this plant is unplaced, and has not said that it has all of a chain.
    pub fn awaits(&self, plant: WriterId, (writer, tip): (WriterId, Tip), held: &Snapshot) -> bool {
        self.unplaced.get(&plant).is_some_and(|copies| copies.through(writer, tip, held) != Some(tip))
    }

    pub fn on_answer(
        &mut self,
        plant: WriterId,
        (writer, tip): (WriterId, Tip),
        lacked: Vec<PhotoId>,
        held: &Snapshot,
    ) {
        let copies = if self.is_apart(plant) { Some(&mut self.copies) } else { self.unplaced.get_mut(&plant) };
        if let Some(copies) = copies {
            copies.on_answer(writer, tip, lacked, held);
        }
    }

    /// As [`Copies::through`], for another site.
    pub fn through(&self, writer: WriterId, tip: Tip, held: &Snapshot) -> Option<Tip> {
        let by_all = self.unplaced.values().map(|copies| copies.through(writer, tip, held)).min();
        by_all.unwrap_or_else(|| self.copies.through(writer, tip, held))
    }
}
