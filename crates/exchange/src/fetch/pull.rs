//! The choice of which wanted suffix to fetch next, and from whom.

use super::wants::{Haste, Holder, Pull};
use crate::link::Link;
use crate::message::{ChainTip, TransferId};
use crate::transfer::Cargo;
use crate::transfer::Purpose;
use crate::{Exchange, LinkId, Problem};
use bytes::Bytes;
use std::collections::BTreeMap;
use twinlaw_history::{Role, Tip, WriterId};
use twinlaw_store::Spool;

/// Hand-overs from one tablet at once.
const PER_TABLET_MAX: usize = 16;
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
/// The latest of the suffixes held unadmitted that a locator names.
const UNADMITTED_MAX: usize = 8;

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

impl Exchange {
    /// The peer on `link` offers a suffix that this node lacks.
    pub(crate) fn want(&mut self, link: LinkId, tip: ChainTip, haste: Haste) {
        // A route may name a link that has just ended. Nothing would remove that want, and streams leave its chain to it.
        if !self.node.links.contains_key(&link) {
            return;
        }
        let (holder, now_ms) =
            (if haste == Haste::Spare { Holder::Has } else { Holder::Offers }, self.node.now.steady_ms);
        let haste = if haste > Haste::Handed && self.holders.is_hurried(tip) { Haste::Awaited } else { haste };
        let rank = match haste {
            Haste::Spare => now_ms + self.node.config.tuning.spare_ms,
            // So that the head of a long line has many holders.
            Haste::Duty | Haste::Routed => self.node.rng.u64(..),
            Haste::Cause | Haste::Awaited | Haste::Handed => now_ms,
        };
        self.pulls.want(tip, link, holder, haste, rank);
    }

    fn load(&self) -> Load {
        let (mut load, mut slow) = (Load::default(), 0);
        for (transfer, Pull { link, haste, began_ms }) in self.pulls.pulls() {
            let tablet = self.node.tablet_at(link);
            let is_on_wire = self.intake.backlog_bytes(crate::intake::Source::Transfer(transfer)).is_none();
            let is_slow = tablet.is_some() && self.node.now.steady_ms >= began_ms + SLOW_MS && is_on_wire;
            if let Some(on) = self.node.links.get(&link).filter(|_| is_on_wire) {
                load.add_on_wire(link, on, haste);
            }
            slow += usize::from(is_slow);
            load.add(tablet, haste, !is_slow || slow > SLOW_MAX);
        }
        load
    }

    pub(crate) fn start_pulls(&mut self) {
        if !self.pulls.take_stirred() {
            return;
        }
        let mut load = self.load();
        for haste in Haste::ALL {
            let is_due = |(rank, _): &(u64, ChainTip)| {
                haste != Haste::Spare || (*rank <= self.node.now.steady_ms && !self.intake.inbox.is_behind())
            };
            let ahead = if !load.has_slot(haste) {
                0
            } else if haste <= Haste::Handed {
                usize::MAX
            } else {
                LOOK_AHEAD
            };
            for (_, tip) in Vec::from_iter(self.pulls.line(haste).take_while(is_due).take(ahead)) {
                if !load.has_slot(haste) {
                    break;
                }
                if let Some(link) = self.choose_holder(tip, haste, &load) {
                    load.add(self.node.tablet_at(link), haste, true);
                    load.add_on_wire(link, &self.node.links[&link], haste);
                    self.pull(link, tip.0, haste);
                }
            }
        }
    }

    fn choose_holder(&self, tip: ChainTip, haste: Haste, load: &Load) -> Option<LinkId> {
        let claim = self.pulls.claim_of(tip.0).map(|transfer| self.tablet_sending(transfer));
        if self.is_set_aside(tip.0) || claim.is_some_and(|sender| sender.is_none_or(|sender| sender == tip.0)) {
            return None;
        }
        let has_choice = || self.pulls.offerers(tip.0).any(|(_, holder)| holder != Holder::Doubted);
        let holders = self.pulls.holders(tip).filter(|(_, holder)| *holder != Holder::Doubted || !has_choice());
        let usable = holders.filter_map(|(id, holder)| {
            let link = self.node.links.get(&id)?;
            // What a whole-history tablet hands over may rest on other history that only it has. That comes first.
            let usable = link.is_responsive(self.node.now.steady_ms)
                && !self.rests.is_resting(&self.node, Cargo::Chain(tip.0), id)
                && (link.mesh || !(link.opening.comparing || link.behind.is_pending()))
                // A tablet that is slow with another's chain must not keep a plant or the writer from sending it.
                && (claim.is_none() || link.mesh || link.peer.id() == tip.0)
                && load.tablets.get(&link.peer.id()).is_none_or(|count| *count < PER_TABLET_MAX);
            // Only what is awaited leaves its route for a nearer holder, which is most often the hub.
            let holder = if haste == Haste::Awaited { Holder::Offers } else { holder };
            usable.then_some((holder, load.is_full(id, link, haste), link.pulse.round_trip_ms(), id))
        });
        usable.min().filter(|(_, is_full, ..)| !is_full).map(|(.., id)| id)
    }

    pub(crate) fn tablet_sending(&self, transfer: TransferId) -> Option<WriterId> {
        self.node.tablet_at(self.downloads.get(transfer)?.0)
    }

    fn pull(&mut self, link: LinkId, writer: WriterId, haste: Haste) {
        let tips = self.pulls.tips_at(writer, link);
        let shelve =
            self.node.links[&link].peer.role() == Role::Tablet || !self.node.is_whole() || writer == self.node.me;
        // All else that comes from a plant is taken to be in its log.
        let shelf = haste == Haste::Handed && (writer == self.node.me || !self.node.links[&link].mesh);
        let chains = vec![(writer, self.unadmitted(writer, shelve))];
        let transfer =
            self.downloads.open_chains(&mut self.node, link, chains, shelf, Purpose::Chain { writer, tips, shelve });
        self.pulls.claim([writer], transfer, Some(Pull { link, haste, began_ms: self.node.now.steady_ms }));
    }

    /// Takes a suffix that came unasked as if it had been pulled over `link`. False if there is no room for it.
    pub(crate) fn take_unasked(&mut self, link: LinkId, (writer, tip): ChainTip, suffix: &Bytes) -> bool {
        let haste = Haste::Routed;
        if self.pulls.claim_of(writer).is_some() || !self.load().has_slot(haste) {
            return false;
        }
        let spool = Spool::from(suffix.to_vec());
        let transfer = self.downloaded(link, Purpose::Chain { writer, tips: vec![tip], shelve: false }, spool);
        self.pulls.claim([writer], transfer, Some(Pull { link, haste, began_ms: self.node.now.steady_ms }));
        true
    }

    /// What this node holds unadmitted of a chain, next after its log. With
    /// `durable`, what it holds only in memory is asked for again.
    pub(crate) fn unadmitted(&self, writer: WriterId, durable: bool) -> Vec<Tip> {
        // The root's chain is admitted and not carried, so a pack after a gap says nothing of those before it.
        if self.node.is_whole() || self.node.roots.contains(&writer) || self.held.has_writer(writer) {
            self.gapless(writer, durable).tips().rev().take(UNADMITTED_MAX).collect()
        } else {
            let shelved = self.held.shelf().tips(Some(writer)).into_iter().map(|(_, tip)| tip);
            self.held.shelf().released(writer).chain(shelved).rev().take(UNADMITTED_MAX).collect()
        }
    }

    /// A pull has ended, and all that it brought has been dealt with. `tips` are those that the peer had offered.
    pub(crate) fn on_pulled(&mut self, link: LinkId, writer: WriterId, tips: Vec<Tip>, problem: Option<Problem>) {
        if problem.is_none() {
            self.note_unfilled(link, writer, &tips);
        }
        self.settle_owed(writer);
        if matches!(problem, Some(Problem::Unreachable(_))) {
            return;
        }
        for tip in tips {
            let waits = self.held.missing(writer, tip).map(Problem::missing);
            if self.outcome_of(writer, tip).is_some() || self.gapless(writer, false).contains(tip) {
                self.pulls.forget(writer, |wanted| wanted == tip);
            }
            self.pulls.forget_holder((writer, tip), link);
            let unsent = || Problem::deferred("the peer did not send what it offered");
            self.fail_owed(link, (writer, tip), &problem.clone().or(waits).unwrap_or_else(unsent));
        }
        // A tip that waits here is no longer wanted, but others that handed it over have yet to be asked about its gap.
        for (tip, other) in Vec::from_iter(self.owed.handed(writer)) {
            if self.held.missing(writer, tip).is_some() && self.outcome_of(writer, tip).is_some() {
                self.want(other, (writer, tip), Haste::Handed);
            }
        }
    }
}
