//! What the pulls that are under way take up, and whether there is room for another.
//!
//! A pull counts by its bytes, from its want until its commit. So a plant asks for shifts as fast as it imports them, and
//! many small ones share a round trip as one large one does.

use super::wants::{Haste, Pull};
use crate::intake::{Intake, Source};
use crate::link::Link;
use crate::message::TransferId;
use crate::{LinkId, Node};
use std::collections::BTreeMap;
use twinlaw_history::WriterId;

/// What a pull counts as if nobody has said its size, and the most that one counts as, so that others go on beside it.
pub(super) const GUESSED_BYTES: u64 = 256 << 10;
const COUNTED_BYTES_MAX: u64 = 1 << 20;
/// Ticks and their causes are counted, and not weighed.
const CAUSES_MAX: usize = 64;
/// Shifts from other plants. That keeps two cores busy at a round trip of 200 ms.
const SHIFT_BYTES: u64 = 8 << 20;
const SHIFTS_MAX: usize = 512;
/// Shifts that nobody waits for give way to all others, but for this many.
const SHIFTS_MIN: usize = 2;
/// To drop a shift that has come unasked only means fetching it again, so there is more room for those.
const UNASKED_BYTES: u64 = 32 << 20;
/// Hand-overs from all tablets, and from one.
const HANDED_BYTES: u64 = 4 << 20;
const HANDED_MAX: usize = 320;
pub(super) const PER_TABLET_MAX: usize = 16;
/// A hand-over that has not come after this long is on a slow link. It takes little of this node's line or time, and so
/// counts as no bytes until it has come.
const SLOW_MS: u64 = 50;
/// Whatever is asked for beyond what a link can carry waits in the network, and ticks wait behind it. So the bytes on their
/// way from one plant are at most these, and so many more for each millisecond of the round trip.
const LINK_BYTES: u64 = 1 << 20;
const LINK_BYTES_PER_MS: u64 = 16 << 10;
/// With the causes, this is below what a peer [accepts](crate::transfer::Uploads::accept).
const PER_LINK_MAX: usize = 160;
/// All plants that are nearer than this share one link's window.
const NEAR_MS: u64 = 25;

#[derive(Clone, Copy, Default)]
struct Tally {
    pulls: usize,
    bytes: u64,
}

impl Tally {
    fn add(&mut self, bytes: u64) {
        (self.pulls, self.bytes) = (self.pulls + 1, self.bytes + bytes);
    }

    fn is_under(self, pulls: usize, bytes: u64) -> bool {
        self.pulls < pulls && self.bytes < bytes
    }
}

#[derive(Default)]
pub(super) struct Load {
    causes: Tally,
    handed: Tally,
    awaited: Tally,
    others: Tally,
    /// Shifts that are still on their way, by link and from all near plants.
    links: BTreeMap<LinkId, Tally>,
    near_bytes: u64,
    tablets: BTreeMap<WriterId, usize>,
}

fn round_trip_ms(link: &Link) -> u64 {
    link.pulse.least_round_trip_ms().unwrap_or(0)
}

pub(super) fn is_shift(haste: Haste) -> bool {
    !matches!(haste, Haste::Cause | Haste::Handed)
}

impl Load {
    pub fn of(node: &Node, intake: &Intake, pulls: impl Iterator<Item = (TransferId, Pull)>) -> Load {
        let mut load = Load::default();
        pulls.for_each(|(transfer, pull)| load.add(node, pull, intake.work_bytes(Source::Transfer(transfer))));
        load
    }

    /// `arrived_bytes` is none while all of it is still on its way.
    pub fn add(&mut self, node: &Node, pull: Pull, arrived_bytes: Option<u64>) {
        let tablet = node.tablet_at(pull.link);
        let is_slow = tablet.is_some() && node.now_ms() >= pull.began_ms + SLOW_MS;
        let expected_bytes = if is_slow { 0 } else { pull.size_bytes.unwrap_or(GUESSED_BYTES) };
        let bytes = arrived_bytes.unwrap_or(expected_bytes).min(COUNTED_BYTES_MAX);
        match pull.counts_as {
            Haste::Cause => self.causes.add(bytes),
            Haste::Handed => self.handed.add(bytes),
            Haste::Awaited => self.awaited.add(bytes),
            Haste::Duty | Haste::Routed | Haste::Spare => self.others.add(bytes),
        }
        tablet.into_iter().for_each(|tablet| *self.tablets.entry(tablet).or_default() += 1);
        if let Some(link) = node.link(pull.link).filter(|_| arrived_bytes.is_none() && is_shift(pull.haste)) {
            self.links.entry(pull.link).or_default().add(bytes);
            self.near_bytes += if round_trip_ms(link) < NEAR_MS { bytes } else { 0 };
        }
    }

    pub fn has_room(&self, haste: Haste) -> bool {
        // Receiving a shift takes processor time that no priority can hold back, so the others are not even asked for.
        let left_bytes = SHIFT_BYTES.saturating_sub(self.awaited.bytes + self.handed.bytes);
        match haste {
            Haste::Cause => self.causes.pulls < CAUSES_MAX,
            Haste::Handed => self.handed.is_under(HANDED_MAX, HANDED_BYTES),
            Haste::Awaited => self.awaited.is_under(SHIFTS_MAX, SHIFT_BYTES),
            _ => self.others.is_under(SHIFTS_MAX, left_bytes) || self.others.pulls < SHIFTS_MIN,
        }
    }

    pub fn has_room_for_unasked(&self) -> bool {
        self.others.is_under(4 * SHIFTS_MAX, UNASKED_BYTES)
    }

    pub fn has_room_for(&self, peer: WriterId) -> bool {
        self.tablets.get(&peer).is_none_or(|pulls| *pulls < PER_TABLET_MAX)
    }

    pub fn is_full(&self, id: LinkId, link: &Link, haste: Haste) -> bool {
        let Tally { pulls, bytes } = self.links.get(&id).copied().unwrap_or_default();
        let on_wire = Tally { pulls, bytes: if round_trip_ms(link) < NEAR_MS { self.near_bytes } else { bytes } };
        // What is awaited does not wait for what is on its way already.
        let least_bytes = if haste == Haste::Awaited { 2 * LINK_BYTES } else { LINK_BYTES };
        is_shift(haste) && !on_wire.is_under(PER_LINK_MAX, least_bytes + round_trip_ms(link) * LINK_BYTES_PER_MS)
    }
}
