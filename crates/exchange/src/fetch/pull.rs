//! The choice of which wanted suffix to fetch next, and from whom.

use super::pace::{gives_way, is_slow};
use super::wants::{Haste, Holder, Pull};
use super::{Fetch, Pressure};
use crate::intake::{Intake, Source};
use crate::link::Link;
use crate::message::{ChainTip, TransferId};
use crate::spread::holders::Holders;
use crate::transfer::Cargo;
use crate::{LinkId, Node};
use std::collections::BTreeMap;
use twinlaw_history::{Tip, WriterId};

/// Hand-overs from one tablet at once.
pub(super) const PER_TABLET_MAX: usize = 16;
/// A hand-over does not say how large it is. One that still waits for its sender after this long gives up its place to
/// the next, and goes on as one of at most this many.
const SLOW_MS: u64 = 1_000;
const SLOW_MAX: usize = 256;
/// Whatever is asked for beyond what a link can carry waits in the network, and ticks wait behind it. So a plant has one
/// large suffix on its way from another, and one more for each of these in their round trip, up to a limit.
const TRIP_MS_PER_SUFFIX: u64 = 25;
const PER_LINK_MAX: usize = 8;
/// From all plants that are nearer than that.
const NEAR_MAX: usize = 2;
/// How far down one line a node looks for a want whose holder is free.
const LOOK_AHEAD: usize = 256;

/// How many pulls may be under way at once. Each pool serves its own kinds, so that none starves another.
const SLOTS: [usize; 4] = [64, 16, 48, 24];

fn pool(haste: Haste) -> usize {
    (haste as usize).min(SLOTS.len() - 1)
}

fn is_large(haste: Haste) -> bool {
    !matches!(haste, Haste::Cause | Haste::Handed)
}

fn window(link: &Link) -> usize {
    PER_LINK_MAX.min(1 + (link.pulse.least_round_trip_ms().unwrap_or(0) / TRIP_MS_PER_SUFFIX) as usize)
}

/// What the pulls that are under way take up.
#[derive(Default)]
struct Load {
    pools: [usize; SLOTS.len()],
    /// Large suffixes that are still on their way, by link and from all near plants.
    links: BTreeMap<LinkId, usize>,
    near: usize,
    tablets: BTreeMap<WriterId, usize>,
}

impl Load {
    fn add(&mut self, tablet: Option<WriterId>, haste: Haste, takes_slot: bool) {
        self.pools[pool(haste)] += usize::from(takes_slot);
        tablet.into_iter().for_each(|tablet| *self.tablets.entry(tablet).or_default() += 1);
    }

    fn add_on_wire(&mut self, id: LinkId, link: &Link, haste: Haste) {
        if is_large(haste) {
            *self.links.entry(id).or_default() += 1;
            self.near += usize::from(window(link) == 1);
        }
    }

    fn is_full(&self, id: LinkId, link: &Link, haste: Haste) -> bool {
        // What is awaited does not wait for what is on its way already.
        let (on_wire, more) = (self.links.get(&id).copied().unwrap_or(0), usize::from(haste == Haste::Awaited));
        is_large(haste) && (on_wire >= window(link) + more || (window(link) == 1 && self.near >= NEAR_MAX + more))
    }

    fn has_slot(&self, haste: Haste) -> bool {
        self.pools[pool(haste)] < SLOTS[pool(haste)]
    }
}

impl Fetch {
    /// The peer on `link` offers a suffix that this node lacks.
    pub fn want(&mut self, node: &mut Node, holders: &Holders, link: LinkId, tip: ChainTip, haste: Haste) {
        // A route may name a link that has just ended. Nothing would remove that want, and streams leave its chain to it.
        if !node.links().contains_key(&link) {
            return;
        }
        let (holder, now_ms) = (if haste == Haste::Spare { Holder::Has } else { Holder::Offers }, node.now_ms());
        let haste = if haste > Haste::Handed && holders.is_hurried(tip) { Haste::Awaited } else { haste };
        let rank = match haste {
            Haste::Spare => now_ms + node.tuning().spare_ms,
            // So that the head of a long line has many holders.
            Haste::Duty | Haste::Routed => node.rng().u64(..),
            Haste::Cause | Haste::Awaited | Haste::Handed => now_ms,
        };
        self.wants.want(tip, link, holder, haste, rank);
    }

    fn load(&self, node: &Node, intake: &Intake) -> Load {
        let (mut load, mut slow) = (Load::default(), 0);
        for (transfer, Pull { link, haste, began_ms }) in self.wants.pulls() {
            let tablet = node.tablet_at(link);
            let is_on_wire = intake.backlog_bytes(Source::Transfer(transfer)).is_none();
            let is_slow = tablet.is_some() && node.now_ms() >= began_ms + SLOW_MS && is_on_wire;
            if let Some(on) = node.link(link).filter(|_| is_on_wire) {
                load.add_on_wire(link, on, haste);
            }
            slow += usize::from(is_slow);
            load.add(tablet, haste, !is_slow || slow > SLOW_MAX);
        }
        load
    }

    /// `download` begins to fetch these tips of one chain.
    pub fn start_pulls(
        &mut self,
        node: &mut Node,
        pressure: Pressure<'_>,
        mut download: impl FnMut(&mut Node, LinkId, WriterId, Vec<Tip>, Haste) -> TransferId,
    ) {
        if !self.wants.take_stirred() {
            return;
        }
        let mut load = self.load(node, pressure.intake);
        for haste in Haste::ALL {
            let is_due = |(rank, _): &(u64, ChainTip)| {
                haste != Haste::Spare || (*rank <= node.now_ms() && !pressure.intake.inbox().is_behind())
            };
            let ahead = if !load.has_slot(haste) {
                0
            } else if haste <= Haste::Handed {
                usize::MAX
            } else {
                LOOK_AHEAD
            };
            for (_, tip) in Vec::from_iter(self.wants.line(haste).take_while(is_due).take(ahead)) {
                if !load.has_slot(haste) {
                    break;
                }
                if let Some(link) = self.choose_holder(node, pressure, tip, haste, &load) {
                    load.add(node.tablet_at(link), haste, true);
                    load.add_on_wire(link, &node.links()[&link], haste);
                    let transfer = download(node, link, tip.0, self.wants.tips_at(tip.0, link), haste);
                    self.claim(node, link, tip.0, transfer, haste);
                }
            }
        }
    }

    fn choose_holder(
        &self,
        node: &Node,
        pressure: Pressure<'_>,
        tip: ChainTip,
        haste: Haste,
        load: &Load,
    ) -> Option<LinkId> {
        let claim = self.wants.claim_of(tip.0).map(|(_, link)| link);
        let is_firm = |on| !is_slow(node, on) && node.tablet_at(on).is_none_or(|sender| sender == tip.0);
        if self.is_set_aside(node, tip.0) || claim.is_some_and(is_firm) {
            return None;
        }
        let has_choice = || self.wants.offerers(tip.0).any(|(_, holder)| holder != Holder::Doubted);
        let holders = self.wants.holders(tip).filter(|(_, holder)| *holder != Holder::Doubted || !has_choice());
        let usable = holders.filter_map(|(id, holder)| {
            let link = node.link(id)?;
            // A tick that is to be kept may also be the cause of a later one.
            let is_to_keep = link.mesh && link.peer.id() == tip.0 && matches!(haste, Haste::Handed | Haste::Cause);
            let is_due_to_keep = || is_to_keep && pressure.rests.is_due_to_keep(tip.0, node.now_ms());
            // What a whole-history tablet hands over may rest on other history that only it has. That comes first.
            let usable = link.is_responsive(node.now_ms())
                && (!pressure.rests.is_resting(node, Cargo::Chain(tip.0), id) || is_due_to_keep())
                && (link.mesh || !(link.opening.comparing || link.behind.is_pending()))
                // A tablet that is slow with another's chain must not keep a plant or the writer from sending it.
                && (claim.is_none() || link.mesh || link.peer.id() == tip.0)
                && claim.is_none_or(|on| !is_slow(node, on) || gives_way(node, on, id) || !link.mesh)
                && load.tablets.get(&link.peer.id()).is_none_or(|count| *count < PER_TABLET_MAX);
            // Only what is awaited leaves its route for a nearer holder, which is most often the hub.
            let holder = if haste == Haste::Awaited { Holder::Offers } else { holder };
            usable.then_some((is_slow(node, id), holder, load.is_full(id, link, haste), link.pulse.round_trip_ms(), id))
        });
        usable.min().filter(|(_, _, is_full, ..)| !is_full).map(|(.., id)| id)
    }

    /// Whether there is room for a suffix of this writer that came unasked.
    pub fn can_take(&self, node: &Node, intake: &Intake, writer: WriterId) -> bool {
        self.wants.claim_of(writer).is_none() && self.load(node, intake).has_slot(Haste::Routed)
    }

    pub fn claim(&mut self, node: &Node, link: LinkId, writer: WriterId, transfer: TransferId, haste: Haste) {
        self.wants.claim([writer], transfer, link, Some(Pull { link, haste, began_ms: node.now_ms() }));
    }
}
