//! Fetching what a comparison found, as one stream in the sender's log order, which is a causal order.

use super::backlog::{Left, awaits_nearer};
use super::lag::{all_seals_behind, are_far};
use super::pace::{gives_way, is_slow};
use super::probe::Respite;
use super::{Fetch, Haste, Pressure};
use crate::level::{FIRST_TIP, LAST_TIP};
use crate::message::ChainTip;
use crate::spread::holders::Holders;
use crate::transfer::Cargo;
use crate::{LinkId, Node};
use std::collections::BTreeSet;
use twinlaw_history::{Role, Tip, WriterId};

/// The tips from comparisons after a link's opening that are remembered. The rest are found again.
const SHOWN_MAX: usize = 100_000;
const RECOMPARES_MAX: u32 = 3;
/// Fewer than the comparisons, so that one is left to find the shifts that were left out.
const SHORT_STREAMS_MAX: u32 = RECOMPARES_MAX - 1;
const BACKOFF_MAX_MS: u64 = 30_000;

/// The tips that one peer has shown, and this node lacks.
#[derive(Debug, Default)]
pub(crate) struct Behind {
    tips: BTreeSet<ChainTip>,
    /// Tips that were not admitted. A plant has not caught up with this peer until they are, so none may be left out.
    unadmitted: BTreeSet<ChainTip>,
    streaming: bool,
    /// The last stream was a long catch-up, which makes this plant lag while it runs.
    is_far: bool,
    /// How many packs it was to bring.
    asked_seals: u64,
    left: Option<Left>,
    /// Since when a long catch-up has been put off for a nearer plant's sake.
    put_off_ms: Option<u64>,
    due_ms: u64,
    /// Streams in a row that did not bring all that they were for.
    failures: u32,
    /// Since when this link has counted as slow.
    pub(super) slow_since_ms: Option<u64>,
    /// This node has left the stream for a quicker link's, which is no failure.
    pub(super) is_broken_off: bool,
    pub(super) respite: Respite,
}

impl Behind {
    pub fn is_pending(&self) -> bool {
        self.streaming || !self.tips.is_empty()
    }

    pub fn is_catching_up(&self) -> bool {
        (self.streaming && self.is_far) || self.left_to().is_some() || (self.put_off_ms.is_some() && self.has_tips())
    }

    /// The mate from which this peer's backlog is expected.
    pub fn left_to(&self) -> Option<LinkId> {
        self.left.filter(|_| self.has_tips()).map(|left| left.mate)
    }

    pub fn unadmitted(&mut self, writer: WriterId, tip: Tip, mesh: bool) {
        self.unadmitted.extend(mesh.then_some((writer, tip)));
    }

    pub fn has_unadmitted(&self, writer: WriterId) -> bool {
        self.unadmitted.range((writer, FIRST_TIP)..=(writer, LAST_TIP)).next().is_some()
    }

    /// Whether the peer has shown tips that no stream has brought yet.
    pub fn has_tips(&self) -> bool {
        !self.tips.is_empty()
    }

    pub(super) fn tips(&self) -> &BTreeSet<ChainTip> {
        &self.tips
    }

    pub fn is_streaming(&self) -> bool {
        self.streaming
    }

    pub fn forget_admitted(&mut self, is_admitted: impl Fn(ChainTip) -> bool) {
        self.unadmitted.retain(|tip| !is_admitted(*tip));
    }

    pub fn is_admitted(&self) -> bool {
        self.unadmitted.is_empty()
    }
}

/// What to do about the tips that a peer has shown.
pub(crate) enum Next {
    Wait,
    /// These are here after all. Once they have been answered for, ask again.
    Held(Vec<ChainTip>),
    /// With `resends`, what waits here unadmitted is asked for again.
    Stream {
        tips: Vec<ChainTip>,
        everything: bool,
        shelve: bool,
        resends: bool,
    },
}

pub(crate) enum Streamed {
    /// It brought all that it was for, so the next may start.
    Whole,
    /// There will be another try.
    Short,
    /// These tips have failed.
    GivenUp(BTreeSet<ChainTip>),
}

impl Fetch {
    /// Whether a tip that a comparison has found missing is for a stream to fetch.
    pub fn is_for_stream(
        &mut self,
        node: &mut Node,
        holders: &Holders,
        id: LinkId,
        tip: ChainTip,
        opening: bool,
    ) -> bool {
        if opening {
            return true;
        }
        if self.is_left_to_queue(node, holders, id, tip.0, self.is_lagging(node)) {
            return false;
        }
        // In a flood, a shift that is not yet in the queue is on its route.
        let is_routed = self.leaves_shifts_to_routes(node, holders) && !node.is_plant(tip.0);
        if is_routed {
            self.want(node, holders, id, tip, Haste::Spare, None);
        }
        !is_routed
    }

    pub fn on_shown(&self, node: &mut Node, id: LinkId, tip: ChainTip, opening: bool) {
        let has_grace = !opening && !self.is_lagging(node) && node.link(id).is_some_and(|link| link.mesh);
        let grace_ms = node.now_ms() + node.tuning().grace_ms;
        let Some(behind) = node.behind_mut(id) else { return };
        if !behind.has_tips() {
            (behind.left, behind.put_off_ms) = (None, None);
        }
        if behind.tips.is_empty() && has_grace {
            behind.due_ms = behind.due_ms.max(grace_ms);
        }
        if opening || behind.tips.len() < SHOWN_MAX {
            behind.tips.insert(tip);
        }
    }

    /// In a flood, ticks must not wait in a stream behind shifts that they do not need. But the shifts of a backlog also
    /// spread for a while once they are here, and its ticks do need the rest. So a plant that lags counts only
    /// the shifts that it wants.
    fn leaves_shifts_to_routes(&self, node: &Node, holders: &Holders) -> bool {
        match self.is_lagging(node) {
            true => self.wants.shifts() as u64 > node.tuning().flood_suffixes,
            false => self.is_flooded(node, holders),
        }
    }

    /// Suffixes that are in the queue are left to it, so that missing ticks do not wait behind them. If a stream is to
    /// be `thorough`, that goes only for a flood of shifts. Nothing is left to slow links alone.
    fn is_left_to_queue(&self, node: &Node, holders: &Holders, id: LinkId, writer: WriterId, thorough: bool) -> bool {
        (!thorough || (self.leaves_shifts_to_routes(node, holders) && !node.is_plant(writer)))
            && self.wants.sources(writer).any(|source| !gives_way(node, source, id))
    }

    pub fn next_stream(
        &mut self,
        node: &mut Node,
        Pressure { holders, intake, rests }: Pressure<'_>,
        id: LinkId,
        upstream: Option<LinkId>,
    ) -> Next {
        let (now_ms, grace_ms) = (node.now_ms(), node.tuning().grace_ms);
        let Some(link) = node.link(id) else { return Next::Wait };
        let (behind, mesh, shelve) = (&link.behind, link.mesh, link.peer.role() == Role::Tablet);
        if behind.tips.is_empty() {
            self.wants.stir();
            return Next::Wait;
        }
        // What a comparison found is most likely among the ticks that have come and wait their turn.
        let is_early = now_ms < behind.due_ms || (mesh && intake.inbox().is_behind());
        if link.opening.comparing || behind.streaming || is_early || rests.is_resting(node, Cargo::Stream, id) {
            return Next::Wait;
        }
        let upstream = upstream.filter(|mate| !is_slow(node, *mate));
        let (has_waited, left) = (behind.left.is_some(), behind.left.zip(upstream));
        if let Some(left) = left.and_then(|(left, mate)| left.go_on(node, mate)) {
            node.behind_mut(id).expect("it was just found").left = Some(left);
            return Next::Wait;
        }
        // A plant's stream does not wait for a tablet's, which may be slow.
        let comes_first = |(by, on)| {
            self.wants.pull(by).is_none() && (!mesh || node.tablet_at(on).is_none()) && !gives_way(node, on, id)
        };
        if behind.tips.iter().any(|(writer, _)| self.wants.claim_of(*writer).is_some_and(comes_first)) {
            return Next::Wait;
        }
        let snapshot = node.snapshot();
        let tips = &mut node.behind_mut(id).expect("it was just found").tips;
        let held: Vec<_> = tips.extract_if(.., |(writer, tip)| snapshot.holds_seal(*writer, *tip).is_yes()).collect();
        if !held.is_empty() {
            // No commit settles a tip that only seemed to be missing, while the index was damaged.
            return Next::Held(held);
        }
        let behind = &node.links()[&id].behind;
        let is_far = mesh && are_far(node, &behind.tips);
        if let Some(mate) = upstream.filter(|_| is_far && !has_waited) {
            let left = Left::begin(node, mate, &behind.tips);
            node.behind_mut(id).expect("it was just found").left = left;
            return Next::Wait;
        }
        let since_ms = behind.put_off_ms.unwrap_or(now_ms);
        if is_far && awaits_nearer(node, id, now_ms - since_ms) {
            node.behind_mut(id).expect("it was just found").put_off_ms = Some(since_ms);
            return Next::Wait;
        }
        let lagging = is_far || self.is_lagging(node);
        let thorough = lagging || behind.failures > 0;
        // Whatever keeps the shifts from coming, the ticks that rest on them must not be fetched in vain for ever.
        let is_stuck = lagging && behind.failures >= SHORT_STREAMS_MAX;
        let everything =
            !mesh || !node.host().is_ready() || is_stuck || (thorough && !self.leaves_shifts_to_routes(node, holders));
        let mut tips = Vec::from_iter(behind.tips.iter().copied());
        tips.retain(|(writer, _)| everything || !self.is_left_to_queue(node, holders, id, *writer, thorough));
        // A peer that is far behind shows seals that were dropped here. They are being looked up.
        tips.retain(|(writer, tip)| !snapshot.holds_seal(*writer, *tip).is_cold());
        let asked_seals = all_seals_behind(node, &tips);
        let behind = node.behind_mut(id).expect("it was just found");
        self.wants.stir();
        (behind.left, behind.put_off_ms) = (None, None);
        if tips.is_empty() {
            behind.due_ms = now_ms + grace_ms;
            return Next::Wait;
        }
        (behind.streaming, behind.is_far, behind.asked_seals) = (true, is_far, asked_seals);
        // What waits here is sent again to a plant that lags, or all that builds on it would wait too.
        Next::Stream { tips, everything, shelve, resends: lagging && !shelve }
    }

    /// This node's own disk took none of a stream. Its rest then says when to try again, and the plant that sent it is not to blame.
    pub fn end_backoff(&self, node: &mut Node, id: LinkId) {
        let due_ms = node.now_ms() + node.tuning().grace_ms;
        node.behind_mut(id).into_iter().for_each(|behind| behind.due_ms = behind.due_ms.min(due_ms));
    }

    /// A stream has ended, and all that it brought has been dealt with.
    pub fn on_streamed(
        &mut self,
        node: &mut Node,
        id: LinkId,
        tips: &[ChainTip],
        everything: bool,
        has_failed: bool,
    ) -> Streamed {
        self.wants.stir();
        let (now_ms, grace_ms) = (node.now_ms(), node.tuning().grace_ms);
        let lacking = tips.iter().filter(|(writer, tip)| !node.holds(*writer, *tip).is_yes()).count();
        let (left_seals, is_lagging) = (all_seals_behind(node, tips), self.is_lagging(node));
        let Some(behind) = node.behind_mut(id) else { return Streamed::Short };
        behind.streaming = false;
        if std::mem::take(&mut behind.is_broken_off) && lacking > 0 {
            behind.due_ms = now_ms + grace_ms;
            return Streamed::Short;
        }
        if lacking < tips.len() {
            self.probes.on_fruitful(id, now_ms);
        }
        behind.failures = if lacking == 0 { 0 } else { behind.failures + 1 };
        if lacking == 0 {
            return Streamed::Whole;
        }
        // A mate that is catching up itself moves during every comparison, so each of its streams may fall a little short.
        if is_lagging && everything && left_seals < behind.asked_seals / 2 {
            behind.failures = behind.failures.min(SHORT_STREAMS_MAX);
        }
        behind.due_ms = now_ms + (grace_ms << (behind.failures - 1).min(10)).min(BACKOFF_MAX_MS);
        if everything && !has_failed && behind.failures <= RECOMPARES_MAX {
            // The peer's history moved during the comparison, so what it showed may rest on a chain that it did not.
            behind.due_ms = 0;
            node.opening_mut(id).expect("it was just found").comparing = true;
            self.compare_again(node, id);
        } else if everything {
            // Tips that were shown during the stream fail with it, or nothing would ever answer for them.
            return Streamed::GivenUp(std::mem::take(&mut behind.tips));
        }
        Streamed::Short
    }
}
