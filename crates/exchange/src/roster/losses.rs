//! The times at which a plant left or lost its disk, and may have taken history with it.

use super::Roster;
use super::list::{Origin, Stage};
use super::membership::in_force;
use std::collections::BTreeSet;
use twinlaw_history::{WriterId, cbor_enum, cbor_struct};

/// Each number tells a loss from the earlier ones of its plant.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum LossKind {
    /// The plant was retired, revoked or replaced, after it had returned so many times.
    Left(u32),
    /// The forced retirement or founding that began this list left the plant out.
    ForcedOut(Origin),
    /// The disk with this number took the place of another.
    Disk(u64),
}
cbor_enum!(LossKind, "a kind of loss" { 0 => Left(returns), 1 => ForcedOut(origin), 2 => Disk(number) });

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Loss {
    pub plant: WriterId,
    pub kind: LossKind,
}
cbor_struct!(Loss { plant, kind });

impl Roster {
    /// The departure of each plant that is out now, and the last lost disk of each plant.
    pub fn losses(&self) -> BTreeSet<Loss> {
        let steps = in_force(&self.membership.listing)
            .flat_map(|(origin, list)| list.steps.iter().map(move |(plant, step)| (origin, *plant, *step)));
        let departures = steps.filter_map(|(origin, plant, step)| {
            let kind = match step.stage() {
                Stage::Joining | Stage::Entering | Stage::Counting => return None,
                Stage::Replaced | Stage::Leaving | Stage::Retired => LossKind::Left(step.returns()),
                Stage::ForcedOut => LossKind::ForcedOut(origin),
            };
            (self.is_gone(plant) || self.has_successor(plant)).then_some(Loss { plant, kind })
        });
        let disks = self.disks.numbers().map(|(plant, number)| Loss { plant, kind: LossKind::Disk(number) });
        departures.chain(disks).collect()
    }

    /// Whether a plant may have left or returned since the last call.
    pub fn take_news_of_losses(&mut self) -> bool {
        std::mem::take(&mut self.has_news_of_losses)
    }
}
