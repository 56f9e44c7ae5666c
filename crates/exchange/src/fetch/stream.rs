//! Fetching what a comparison found, as one stream in the sender's log order, which is a causal order.
//!
//! Pushes and announcements bring most history. Plants also keep comparing with one peer after another, so whatever
//! those miss (a broken link, a dead writer, a dropped message) is found and fetched from any node that has it.

use crate::link::Link;
use crate::message::{ChainTip, Message, TransferId};
use crate::transfer::Cargo;
use crate::transfer::Purpose;
use crate::{Exchange, LinkId, Problem};
use std::collections::BTreeSet;
use twinlaw_history::{Role, Tip, WriterId};

/// A comparison costs both ends about 200 bytes for each suffix that is still on its way, ahead of their ticks. So the
/// gap is at least this for each of those.
const PROBE_MS_PER_SUFFIX: u64 = 4;
const PROBE_MS_MAX: u64 = 15_000;
const RECOMPARES_MAX: u32 = 3;
const BACKOFF_MAX_MS: u64 = 30_000;

/// The tips that one peer has shown, and this node lacks.
#[derive(Debug, Default)]
pub(crate) struct Behind {
    tips: BTreeSet<ChainTip>,
    /// Tips from the opening that were not admitted. A plant has not caught up with this peer until they are.
    unadmitted: BTreeSet<ChainTip>,
    streaming: bool,
    /// The last stream was a long catch-up, which makes this plant lag while it runs.
    is_far: bool,
    due_ms: u64,
    /// Streams in a row that did not bring all that they were for.
    failures: u32,
}

impl Behind {
    pub fn is_pending(&self) -> bool {
        self.streaming || !self.tips.is_empty()
    }

    pub fn is_streaming_far(&self) -> bool {
        self.streaming && self.is_far
    }

    pub fn unadmitted(&mut self, writer: WriterId, tip: Tip, mesh: bool) {
        if mesh && self.unadmitted.len() < 1_000 {
            self.unadmitted.insert((writer, tip));
        }
    }

    pub fn has_unadmitted(&self, writer: WriterId) -> bool {
        self.unadmitted.iter().any(|(of, _)| *of == writer)
    }

    pub fn is_admitted(&self) -> bool {
        self.unadmitted.is_empty()
    }
}

#[derive(Debug, Default)]
pub(crate) struct Repair {
    looked_ms: u64,
    probed_ms: u64,
    probes: u64,
    /// The peer whose last stream brought something. It may be the only way to the rest of the fleet.
    fruitful: Option<LinkId>,
}

impl Exchange {
    pub(crate) fn on_shown(&mut self, id: LinkId, tips: Vec<ChainTip>, opening: bool) {
        let (snapshot, lagging) = (self.node.host.store().snapshot(), self.is_lagging());
        for (writer, tip) in tips {
            if (!opening && self.is_left_to_queue(writer, lagging)) || snapshot.holds_seal(writer, tip).unwrap_or(false)
            {
                continue;
            }
            // In a flood, a shift that is not yet in the queue is on its route.
            if !opening && self.is_flooded() && !self.node.is_plant(writer) {
                self.want(id, (writer, tip), super::Haste::Spare);
                continue;
            }
            if opening && !self.owe(id, (writer, tip), false) {
                return;
            }
            let Some(link) = self.node.links.get_mut(&id) else { return };
            if link.behind.tips.is_empty() && link.mesh && !opening && !lagging {
                link.behind.due_ms = link.behind.due_ms.max(self.node.now.steady_ms + self.node.config.tuning.grace_ms);
            }
            if opening || link.behind.tips.len() < 100_000 {
                link.behind.tips.insert((writer, tip));
            }
        }
    }

    /// Suffixes that are in the queue are left to it, so that missing ticks do not wait behind them. If a stream is to
    /// be `thorough`, that goes only for a flood of shifts.
    fn is_left_to_queue(&self, writer: WriterId, thorough: bool) -> bool {
        (!thorough || (self.is_flooded() && !self.node.is_plant(writer))) && self.pulls.is_coming(writer)
    }

    pub(crate) fn is_flooded(&self) -> bool {
        (self.pulls.len() + self.holders.len()) as u64 > self.node.config.tuning.flood_suffixes
    }

    pub(crate) fn on_compared(&mut self, id: LinkId, opening: bool) {
        self.node.links.entry(id).and_modify(|link| link.opening.comparing &= !opening);
        self.start_stream(id);
        self.pulls.stir();
        self.node.stir(id);
    }

    pub(crate) fn start_stream(&mut self, id: LinkId) {
        let now_ms = self.node.now.steady_ms;
        let Some(link) = self.node.links.get(&id) else { return };
        let behind = &link.behind;
        // What a comparison found is most likely among the ticks that have come and wait their turn.
        let is_early = now_ms < behind.due_ms || (link.mesh && self.intake.inbox.is_behind());
        if link.opening.comparing
            || behind.streaming
            || behind.tips.is_empty()
            || is_early
            || self.rests.is_resting(&self.node, Cargo::Stream, id)
        {
            if behind.tips.is_empty() {
                self.pulls.stir();
            }
            return;
        }
        let pulls = &self.pulls;
        // A plant's stream does not wait for a tablet's, which may be slow.
        let comes_first =
            |by: TransferId| pulls.pull(by).is_none() && (!link.mesh || self.tablet_sending(by).is_none());
        if behind.tips.iter().any(|(writer, _)| pulls.claim_of(*writer).is_some_and(comes_first)) {
            return;
        }
        let link = self.node.links.get_mut(&id).expect("it was just found");
        let behind = &mut link.behind;
        let snapshot = self.node.host.store().snapshot();
        let held = behind.tips.extract_if(.., |(writer, tip)| snapshot.holds_seal(*writer, *tip).unwrap_or(false));
        let held: Vec<_> = held.collect();
        if !held.is_empty() {
            // No commit settles a tip that only seemed to be missing, while the index was damaged.
            held.into_iter().for_each(|(writer, _)| self.settle_owed(writer));
            return self.start_stream(id);
        }
        let Link { behind, mesh, .. } = &self.node.links[&id];
        let is_far = *mesh && self.are_far(&behind.tips);
        let lagging = is_far || self.is_lagging();
        let thorough = lagging || behind.failures > 0;
        let everything = !mesh || !self.node.host.is_ready() || (thorough && !self.is_flooded());
        let mut tips = Vec::from_iter(behind.tips.iter().copied());
        tips.retain(|(writer, _)| everything || !self.is_left_to_queue(*writer, thorough));
        let link = self.node.links.get_mut(&id).expect("it was just found");
        let behind = &mut link.behind;
        self.pulls.stir();
        if tips.is_empty() {
            behind.due_ms = now_ms + if behind.tips.is_empty() { 0 } else { self.node.config.tuning.grace_ms };
            return;
        }
        (behind.streaming, behind.is_far) = (true, is_far);
        let shelve = link.peer.role() == Role::Tablet;
        let writers: BTreeSet<_> = tips.iter().map(|(writer, _)| *writer).collect();
        // What waits here is sent again to a plant that lags, or all that builds on it would wait too.
        let unadmitted = |writer| if lagging && !shelve { Vec::new() } else { self.unadmitted(writer, shelve) };
        let chains = writers.iter().map(|writer| (*writer, unadmitted(*writer))).collect();
        let transfer =
            self.downloads.open_chains(&mut self.node, id, chains, false, Purpose::Stream { tips, everything, shelve });
        self.pulls.claim(writers, transfer, None);
    }

    /// A stream has ended, and all that it brought has been dealt with.
    pub(crate) fn on_streamed(&mut self, id: LinkId, tips: Vec<ChainTip>, everything: bool, problem: Option<Problem>) {
        self.pulls.stir();
        let lacking: Vec<_> = tips.iter().copied().filter(|(writer, tip)| !self.node.holds(*writer, *tip)).collect();
        let Some(link) = self.node.links.get_mut(&id) else { return };
        let behind = &mut link.behind;
        behind.streaming = false;
        if lacking.len() < tips.len() {
            self.repair.fruitful = Some(id);
        }
        behind.failures = if lacking.is_empty() { 0 } else { behind.failures + 1 };
        if lacking.is_empty() {
            return self.start_stream(id);
        }
        behind.due_ms = self.node.now.steady_ms
            + (self.node.config.tuning.grace_ms << (behind.failures - 1).min(10)).min(BACKOFF_MAX_MS);
        if everything && problem.is_none() && behind.failures <= RECOMPARES_MAX {
            // The peer's history moved during the comparison, so what it showed may rest on a chain that it did not.
            (behind.due_ms, link.opening.comparing) = (0, true);
            self.compare_again(id);
        } else if everything {
            // Tips that were shown during the stream fail with it, or nothing would ever answer for them.
            let lacking = std::mem::take(&mut behind.tips);
            let unsent = || Problem::deferred("the peer did not send what it showed");
            for (writer, tip) in lacking {
                let waits = self.held.missing(writer, tip).map(Problem::missing);
                self.fail_owed(id, (writer, tip), &problem.clone().or(waits).unwrap_or_else(unsent));
            }
        }
    }

    pub(crate) fn sweep_streams(&mut self) {
        self.pulls.stir();
        for id in self.node.link_ids(|link| !link.behind.tips.is_empty()) {
            self.start_stream(id);
        }
        for id in self.node.link_ids(|link| !link.behind.is_admitted()) {
            let kept = Vec::from_iter(self.gapless(self.node.me, true).tips());
            let (view, link) = (&self.node.view, self.node.links.get_mut(&id).expect("the link was just listed"));
            // A start looks for its own ticks on the shelf too.
            let is_kept = |(writer, tip): ChainTip| writer == self.node.me && kept.binary_search(&tip).is_ok();
            link.behind.unadmitted.retain(|it| !(is_kept(*it) || view.holds_seal(it.0, it.1).unwrap_or(false)));
            self.node.stir(id);
        }
        let now_ms = self.node.now.steady_ms;
        if !self.node.is_whole() || now_ms < self.repair.looked_ms + self.node.config.tuning.probe_ms {
            return;
        }
        self.repair.looked_ms = now_ms;
        // A plant that lags gets ticks in no other way.
        let under_way = if self.is_lagging() { 0 } else { (self.pulls.len() + self.holders.len()) as u64 };
        if now_ms < self.repair.probed_ms + PROBE_MS_MAX.min(under_way * PROBE_MS_PER_SUFFIX) {
            return;
        }
        self.repair.probed_ms = now_ms;
        let peers = self.node.link_ids(|link| self.can_probe(link));
        self.repair.probes += 1;
        let fruitful = self.repair.fruitful.filter(|id| self.repair.probes.is_multiple_of(2) && peers.contains(id));
        if let Some(id) = fruitful.or_else(|| self.node.rng.choice(peers)) {
            let hash = self.node.chains(|chains| chains.history_hash());
            self.node.send(id, &Message::Probe(hash));
        }
    }

    fn can_probe(&self, link: &Link) -> bool {
        let idle = link.greeted && !link.opening.comparing && !link.behind.streaming;
        // A plant leaves it to a tablet to keep asking, since it may have thousands of them.
        let is_ours_to_ask = self.node.role == Role::Tablet || link.mesh;
        idle && link.peer_whole && !link.once && is_ours_to_ask && link.is_responsive(self.node.now.steady_ms)
    }
}
