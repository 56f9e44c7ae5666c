//! Which disk stands for each plant. Nothing here has a clock or a link.
//!
//! A plant is often restored on a new machine, and the old machine is switched on again later. No plant need ever be linked
//! to both. So a doubt ends only once most plants have heard that the new disk stands for the plant. Each majority then has
//! one that knows the old disk for what it is.

use std::collections::BTreeMap;
use twinlaw_history::{WriterId, cbor_struct};

/// The greater of two is the later. The default is a plant's first.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Disk {
    number: u64,
    /// Tells apart two that took the same number.
    start: u64,
}
cbor_struct!(Disk { number, start });

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(super) struct Disks {
    pub own: Disk,
    latest: BTreeMap<WriterId, Disk>,
}
cbor_struct!(Disks { own, latest });

impl Disks {
    pub fn latest(&self, plant: WriterId) -> Disk {
        self.latest.get(&plant).copied().unwrap_or_default()
    }

    /// The number of the latest disk of each plant that has had several.
    pub fn numbers(&self) -> impl Iterator<Item = (WriterId, u64)> {
        self.latest.iter().map(|(plant, disk)| (*plant, disk.number))
    }

    /// Takes in what another plant knows of the plants that `is_known`, and says whether that was news.
    pub fn merge(&mut self, theirs: &Disks, is_known: impl Fn(WriterId) -> bool) -> bool {
        let news = theirs.latest.iter().filter(|(plant, disk)| **disk > self.latest(**plant) && is_known(**plant));
        let news = Vec::from_iter(news);
        self.latest.extend(news.iter().copied());
        !news.is_empty()
    }

    /// Says on an operator's word that the disk of this start stands for the plant. It outranks a claim that the start is
    /// making at the same moment.
    pub fn give_seat(&mut self, plant: WriterId, start: u64) {
        self.latest.insert(plant, Disk { number: self.latest(plant).number.saturating_add(2), start });
    }

    /// Whether this start has just been given its plant's seat.
    pub fn take_seat(&mut self, me: WriterId, start: u64) -> bool {
        let latest = self.latest(me);
        let is_given = latest > self.own && latest.start == start;
        if is_given {
            self.own = latest;
        }
        is_given
    }

    /// From now on this disk stands for the plant.
    pub fn claim(&mut self, me: WriterId, start: u64) {
        self.own = Disk { number: self.latest(me).number.saturating_add(1), start };
        self.latest.insert(me, self.own);
    }
}
