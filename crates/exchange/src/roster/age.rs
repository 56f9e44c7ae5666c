//! Whether a plant's list may be from before its fleet grew. Nothing here has a clock or a link.
//!
//! Plants that were all restored agree with each other, and may still be a small part of the fleet. So one of them needs the
//! word of somebody who has lived through the time since: a plant that counts, or an operator. No join waits for a tablet, and
//! a copy of the fleet's folder can enrol plants too, so the words of those two count only together.

use super::list::Stage;
use super::membership::Membership;
use twinlaw_history::{WriterId, cbor_enum};

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Age {
    #[default]
    Current,
    Unknown,
    /// A tablet has named a plant that is not in it, so no other tablet is believed.
    Outdated,
}
cbor_enum!(Age, "a list's age" { 0 => Current, 1 => Unknown, 2 => Outdated });

/// Whether each of these plants counts, or has left for good.
pub(super) fn are_settled<'a>(membership: &Membership, plants: impl IntoIterator<Item = &'a WriterId>) -> bool {
    let Some((_, list)) = membership.longest() else { return false };
    let succeeded = membership.succeeded();
    plants.into_iter().all(|id| list.counts(*id) || membership.revoked.contains(id) || succeeded.contains(id))
}

impl Age {
    /// What follows from the plants that a tablet was last told of. If it differs on who counts, either may be the older.
    pub fn by_tablet(membership: &Membership, told: &[WriterId]) -> Age {
        let Some((_, list)) = membership.longest() else { return Age::Unknown };
        if told.iter().any(|id| !membership.listing.names.contains_key(id)) {
            Age::Outdated
        } else if list.at(Stage::Counting).all(|id| told.contains(&id)) && are_settled(membership, told) {
            Age::Current
        } else {
            Age::Unknown
        }
    }

    pub fn trouble(self, would_a_tablet_do: bool) -> Option<&'static str> {
        match self {
            Age::Current => None,
            Age::Unknown if !would_a_tablet_do => Some(
                "this plant was restored, copied or wiped, and its fleet may have grown since. It counts for no release until \
                 it meets a plant that has kept its disk, so give it a --peer that reaches one. If the plants that it counts \
                 are the whole fleet, start it once with --start-alone and with no silent --peer",
            ),
            Age::Unknown => Some(
                "this plant was restored, copied or wiped, and its fleet may have grown since. It counts for no release until \
                 it meets a plant that has kept its disk, or a tablet that knew the fleet syncs with it. If the plants that it \
                 counts are the whole fleet, you can also start it once with --start-alone and with no silent --peer",
            ),
            Age::Outdated => Some(
                "a tablet knows of a plant that this one has forgotten, so this one counts for no release. Give it a --peer \
                 that reaches its fleet. If the other plants are gone for good, start it once with --start-alone and with no \
                 silent --peer",
            ),
        }
    }
}
