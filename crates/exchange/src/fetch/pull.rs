//! The choice of which wanted suffix to fetch next, and from whom.

use super::lag::is_peers_backlog;
use super::load::{GUESSED_BYTES, Load, is_shift};
use super::pace::{gives_way, is_slow};
use super::wants::{Haste, Holder, Kind, Pull};
use super::{Fetch, Pressure};
use crate::intake::Intake;
use crate::message::{ChainTip, TransferId};
use crate::spread::Waybill;
use crate::spread::holders::Holders;
use crate::transfer::Cargo;
use crate::{LinkId, Node};
use twinlaw_history::{Tip, WriterId};

/// How far down one line a node looks for a want whose holder is free, beyond the pulls that are under way.
const LOOK_AHEAD: usize = 256;

impl Fetch {
    /// The peer on `link` offers a suffix that this node lacks. One that is routed here has a `waybill`.
    pub fn want(
        &mut self,
        node: &Node,
        holders: &Holders,
        link: LinkId,
        tip: ChainTip,
        haste: Haste,
        waybill: Option<Waybill>,
    ) {
        // A route may name a link that has just ended. Nothing would remove that want, and streams leave its chain to it.
        if !node.links().contains_key(&link) {
            return;
        }
        let (holder, now_ms) = (if haste == Haste::Spare { Holder::Has } else { Holder::Offers }, node.now_ms());
        let haste = if haste > Haste::Handed && holders.is_hurried(tip) { Haste::Awaited } else { haste };
        // After a split, a writer asks its keeper about its last tick before their comparison has shown that the keeper lags.
        let haste = if haste == Haste::Handed && is_peers_backlog(node, link, tip) { Haste::Spare } else { haste };
        let rank = match haste {
            Haste::Spare => now_ms + node.tuning().spare_ms,
            // All plants go by one order. With an order for each, nearly every shift would be last at some plant.
            Haste::Duty | Haste::Routed => waybill.map_or(0, |it| it.saved_at_ms),
            Haste::Cause | Haste::Awaited | Haste::Handed => now_ms,
        };
        let kind = if node.is_plant(tip.0) { Kind::Tick } else { Kind::Shift };
        self.wants.want(tip, kind, link, holder, haste, rank);
        waybill.into_iter().for_each(|it| self.wants.set_size(tip, it.size_bytes));
    }

    /// Whether this chain is being pulled because its route did not come.
    pub fn is_pulling_unrouted(&self, writer: WriterId) -> bool {
        let pull = self.wants.claim_of(writer).and_then(|(transfer, _)| self.wants.pull(transfer));
        pull.is_some_and(|pull| pull.haste == Haste::Spare)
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
        let mut load = Load::of(node, pressure.intake, self.wants.pulls());
        let now_ms = node.now_ms();
        let has_room = |fetch: &Fetch, load: &Load, haste| {
            load.has_room(haste) && (!is_shift(haste) || fetch.spacing.allows(now_ms))
        };
        let kinds: &[Kind] = if self.is_lagging(node) { &[Kind::Shift] } else { &[Kind::Tick, Kind::Shift] };
        for (haste, kind) in Haste::ALL.into_iter().flat_map(|haste| kinds.iter().map(move |kind| (haste, *kind))) {
            let is_due = |(rank, _): &(u64, ChainTip)| {
                haste != Haste::Spare || (*rank <= node.now_ms() && !pressure.intake.inbox().is_behind())
            };
            let ahead = match haste {
                Haste::Handed => usize::MAX,
                _ if !has_room(self, &load, haste) => 0,
                Haste::Cause => usize::MAX,
                _ => LOOK_AHEAD + self.wants.pulls().len(),
            };
            for (_, tip) in Vec::from_iter(self.wants.line(haste, kind).take_while(is_due).take(ahead)) {
                // A tick that is to be kept does not wait behind tablets.
                let counts_as = if haste == Haste::Handed && node.is_plant(tip.0) { Haste::Cause } else { haste };
                if has_room(self, &load, counts_as)
                    && let Some(link) = self.choose_holder(node, pressure, tip, haste, &load)
                {
                    let size_bytes = self.wants.size_bytes(tip);
                    let pull = Pull { link, haste, counts_as, size_bytes, began_ms: node.now_ms() };
                    load.add(node, pull, None);
                    if is_shift(haste) {
                        self.spacing.on_pull(now_ms, size_bytes.unwrap_or(GUESSED_BYTES));
                    }
                    let transfer = download(node, link, tip.0, self.wants.tips_at(tip.0, link), haste);
                    self.wants.claim([tip.0], transfer, link, Some(pull));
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
                && load.has_room_for(link.peer.id());
            // Only what is awaited leaves its route for a nearer holder, which is most often the hub.
            let holder = if haste == Haste::Awaited { Holder::Offers } else { holder };
            let cost = (is_shift(haste) && link.place.is_some_and(|place| place.busy), link.pulse.round_trip_ms());
            usable.then_some((is_slow(node, id), holder, load.is_full(id, link, haste), cost, id))
        });
        usable.min().filter(|(_, _, is_full, ..)| !is_full).map(|(.., id)| id)
    }

    /// Whether there is room for a suffix of this writer that came unasked.
    pub fn can_take(&self, node: &Node, intake: &Intake, writer: WriterId) -> bool {
        self.wants.claim_of(writer).is_none() && Load::of(node, intake, self.wants.pulls()).has_room_for_unasked()
    }

    /// A suffix that came unasked counts as a pull that has arrived.
    pub fn claim(&mut self, node: &Node, link: LinkId, writer: WriterId, transfer: TransferId, haste: Haste) {
        let pull = Pull { link, haste, counts_as: haste, size_bytes: None, began_ms: node.now_ms() };
        self.wants.claim([writer], transfer, link, Some(pull));
    }
}
