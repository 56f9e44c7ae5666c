//! Flooding ticks and other small things along [the tree](crate::sites::Tree).
//!
//! A packet costs its two ends more than the tick in it does. So all that a plant has for one neighbour within a few
//! milliseconds goes in one message, and nothing is checked on the way: each plant verifies what it admits.

use crate::LinkId;
use crate::message::{ChainTip, Message, Offer};
use crate::sites::{Member, Tree};
use bytes::Bytes;
use std::collections::BTreeMap;
use twinlaw_history::{cbor_enum, cbor_struct};

/// No tree is this deep. It ends a parcel's way while plants that are changing places form a loop.
const HOPS_MAX: u64 = 12;
const MESSAGE_BYTES: usize = 1 << 20;
const MESSAGE_ITEMS: usize = 10_000;

#[derive(Debug, Clone)]
pub(crate) enum Cargo {
    /// A suffix that `from` has in its log, and has sent straight to `keepers` as well.
    Suffix { from: Member, keepers: Vec<Member>, bytes: Bytes },
    /// An order waits for this suffix to reach every plant.
    Hurry(ChainTip),
}
cbor_enum!(Cargo, "a kind of cargo" { 0 => Suffix { from, keepers, bytes }, 1 => Hurry(tip) });

#[derive(Debug, Clone)]
pub(crate) struct Parcel {
    pub hops: u64,
    pub cargo: Cargo,
}
cbor_struct!(Parcel { hops, cargo });

/// What waits for one neighbour.
#[derive(Debug, Default)]
struct Bundle {
    parcels: Vec<Parcel>,
    offers: Vec<Offer>,
    bytes: usize,
}

#[derive(Debug, Default)]
pub(crate) struct Relay {
    /// By neighbour, and by whether that is this plant's parent.
    bundles: BTreeMap<(LinkId, bool), Vec<Bundle>>,
    due_ms: u64,
    /// A plant's own tick goes to its parent at once, in the packet that asks it to keep the tick.
    is_parent_due: bool,
}

impl Relay {
    fn bundle(&mut self, tree: &Tree, link: LinkId) -> &mut Bundle {
        let bundles = self.bundles.entry((link, tree.parent == Some(link))).or_default();
        let has_room = |it: &Bundle| it.bytes < MESSAGE_BYTES && it.parcels.len() + it.offers.len() < MESSAGE_ITEMS;
        if !bundles.last().is_some_and(has_room) {
            bundles.push(Bundle::default());
        }
        bundles.last_mut().expect("one was just made")
    }

    fn pack(&mut self, tree: &Tree, links: impl Iterator<Item = LinkId>, parcel: &Parcel) {
        for link in links {
            let bundle = self.bundle(tree, link);
            bundle.bytes += if let Cargo::Suffix { bytes, .. } = &parcel.cargo { bytes.len() } else { 0 };
            bundle.parcels.push(parcel.clone());
        }
    }

    /// Starts something on its way to every plant.
    pub fn publish(&mut self, tree: &Tree, cargo: Cargo) {
        self.pack(tree, tree.neighbours(), &Parcel { hops: 0, cargo });
        self.is_parent_due = true;
    }

    /// Passes on what came over `link`. It goes `up` as well as down if its sender hangs under this plant.
    pub fn forward(&mut self, tree: &Tree, link: LinkId, up: bool, parcel: &Parcel) {
        if parcel.hops < HOPS_MAX {
            let onward = tree.above().filter(|_| up).chain(tree.children.iter().copied()).filter(|it| *it != link);
            self.pack(tree, onward, &Parcel { hops: parcel.hops + 1, cargo: parcel.cargo.clone() });
        }
    }

    /// For one plant only, with whatever else goes there.
    pub fn tell(&mut self, tree: &Tree, link: LinkId, offer: Offer) {
        self.bundle(tree, link).offers.push(offer);
    }

    pub fn wake_ms(&self) -> Option<u64> {
        (!self.bundles.is_empty()).then_some(self.due_ms)
    }

    /// The messages that are due. After a quiet spell nothing waits, and then the next go `gather_ms` later.
    pub fn take_due(&mut self, now_ms: u64, gather_ms: u64) -> Vec<(LinkId, Message)> {
        let (all, parent) = (now_ms >= self.due_ms, std::mem::take(&mut self.is_parent_due));
        if self.bundles.is_empty() || !(all || parent) {
            return Vec::new();
        }
        if all {
            self.due_ms = now_ms + gather_ms;
        }
        let due = self.bundles.extract_if(.., |(_, up), _| all || *up);
        due.flat_map(|((link, up), bundles)| {
            bundles
                .into_iter()
                .map(move |Bundle { parcels, offers, .. }| (link, Message::Relayed { up, parcels, offers }))
        })
        .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sites::tests::fleet;

    fn cargo() -> Cargo {
        Cargo::Suffix { from: 0, keepers: Vec::new(), bytes: Bytes::from_static(b"tick") }
    }

    #[test]
    fn a_parcel_reaches_each_plant_once_and_crosses_to_each_site_once() {
        let (plants, site_of) = fleet(&[5, 1, 60, 5], &[]);
        for origin in 0..plants.len() {
            let mut relay = Relay::default();
            relay.publish(plants[origin].tree(), cargo());
            let (mut relays, mut copies, mut crossings) = (vec![(origin, relay)], vec![0; plants.len()], 0);
            while let Some((plant, mut relay)) = relays.pop() {
                copies[plant] += 1;
                for (LinkId(next), message) in relay.take_due(0, 10) {
                    let (Message::Relayed { up, parcels, .. }, next) = (message, next as usize) else { panic!() };
                    crossings += usize::from(site_of[plant] != site_of[next]);
                    let mut relay = Relay::default();
                    relay.forward(plants[next].tree(), LinkId(plant as u64), up, &parcels[0]);
                    relays.push((next, relay));
                }
            }
            assert_eq!((copies, crossings), (vec![1; plants.len()], 3), "from {origin}");
        }
    }

    #[test]
    fn a_steady_flow_makes_one_message_for_each_gathering() {
        let (tree, mut relay) = (Tree { hubs: vec![LinkId(1)], ..Tree::default() }, Relay::default());
        let send = |now_ms| {
            relay.publish(&tree, cargo());
            relay.take_due(now_ms, 10).len()
        };
        assert_eq!((0..100).map(send).sum::<usize>(), 10);
        assert_eq!(relay.wake_ms(), Some(100));
    }
}
