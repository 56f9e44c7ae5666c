//! Comparing with one peer after another.
//!
//! Pushes and announcements bring most history. Whatever those miss (a broken link, a dead writer, a dropped message) is
//! found in this way, and fetched from any node that has it.
//!
//! A comparison costs most just when one of its ends has fallen behind, and so has the least time. A plant that lags also probes
//! most often. So it does not probe a link that has a comparison under way, nor for a [`Respite`] afterwards.

use super::Fetch;
use crate::link::Link;
use crate::message::Message;
use crate::spread::holders::Holders;
use crate::{LinkId, Node};
use twinlaw_history::Role;

/// A comparison costs both ends about 200 bytes for each suffix that is still on its way, ahead of their ticks. So the
/// gap is at least this for each of those.
const PROBE_MS_PER_SUFFIX: u64 = 4;
const PROBE_MS_MAX: u64 = 15_000;
/// A busy tablet's chain costs a comparison more, since it lies deep among thousands. So the gap is also this for each tip that
/// the last one showed. Such a tip may be lost and not on its way, so only so many of them count.
const PROBE_MS_PER_TIP: u64 = 10;
const DIFFERING_MAX: u64 = 100;
/// A peer is favoured for this long after its last stream brought something. Every plant would otherwise go on favouring the
/// one that it first caught up with.
const FAVOURED_MS: u64 = 10_000;
/// The respite for each hash or tip that a comparison carried. Each end spends about a microsecond on one.
const RESPITE_US_PER_ITEM: u64 = 50;
/// Well below the patience with a mate, which brings a backlog only when it is probed.
const RESPITE_MS_MAX: u64 = 1_000;

/// The time in which a plant that lags does not probe a link.
#[derive(Debug, Default)]
pub(super) struct Respite {
    until_ms: u64,
    /// The hashes and tips of the comparison that is under way.
    items: u64,
}

impl Respite {
    fn is_over(&self, now_ms: u64) -> bool {
        now_ms >= self.until_ms
    }

    /// This node has taken a turn of a comparison, whichever end began it. Both ends see the last turn.
    pub fn on_turn(&mut self, now_ms: u64, items: usize, is_last: bool) {
        self.items += items as u64;
        self.until_ms = now_ms
            + match is_last {
                true => RESPITE_MS_MAX.min(std::mem::take(&mut self.items) * RESPITE_US_PER_ITEM / 1_000),
                false => PROBE_MS_MAX,
            };
    }
}

#[derive(Debug, Default)]
pub(super) struct Probes {
    looked_ms: u64,
    probed_ms: u64,
    count: u64,
    /// The peer whose last stream brought something, and when. It may be the only way to the rest of the fleet.
    fruitful: Option<(LinkId, u64)>,
    /// How many tips the latest comparison has shown that were not here. Nearly all of those were on their way.
    differing: u64,
}

impl Probes {
    pub fn on_fruitful(&mut self, link: LinkId, now_ms: u64) {
        self.fruitful = Some((link, now_ms));
    }

    pub fn on_shown(&mut self, tips: usize) {
        self.differing = self.differing.max(DIFFERING_MAX.min(tips as u64));
    }
}

fn can_probe(node: &Node, link: &Link) -> bool {
    let idle = link.greeted && !link.opening.comparing && !link.behind.is_streaming();
    // A plant leaves it to a tablet to keep asking, since it may have thousands of them.
    let is_ours_to_ask = node.role() == Role::Tablet || link.mesh;
    idle && link.peer_whole && !link.once && is_ours_to_ask && link.is_responsive(node.now_ms())
}

fn probe(node: &mut Node, id: LinkId) {
    // A peer that is level does not answer, and one that is slow must not find a heap of probes.
    let until_ms = node.now_ms() + node.tuning().probe_ms;
    node.behind_mut(id).into_iter().for_each(|behind| behind.respite.until_ms = until_ms);
    node.send(id, &Message::Probe(node.chains(|chains| chains.history_hash())));
}

impl Fetch {
    pub fn probe_due_ms(&self, node: &Node) -> Option<u64> {
        (node.is_whole() && !node.links().is_empty()).then(|| self.probes.looked_ms + node.tuning().probe_ms)
    }

    pub fn probe_if_due(&mut self, node: &mut Node, holders: &Holders) {
        let now_ms = node.now_ms();
        if let Some(mate) = node.mesh().iter().find_map(|id| node.link(*id)?.behind.left_to()) {
            if node.link(mate).is_some_and(|link| can_probe(node, link) && link.behind.respite.is_over(now_ms)) {
                probe(node, mate);
            }
            return;
        }
        if !node.is_whole() || now_ms < self.probes.looked_ms + node.tuning().probe_ms {
            return;
        }
        let tips_gap_ms = self.probes.differing * PROBE_MS_PER_TIP;
        let has_stream = || node.mesh().iter().any(|id| node.link(*id).is_some_and(|it| it.behind.is_streaming()));
        let is_lagging = self.is_lagging(node);
        let gap_ms = match is_lagging {
            // A plant that lags gets ticks in no other way. But while its stream runs, every peer only shows what that brings.
            true if has_stream() => tips_gap_ms,
            true => 0,
            false => tips_gap_ms.max(self.under_way(holders) * PROBE_MS_PER_SUFFIX),
        };
        let probes = &mut self.probes;
        probes.looked_ms = now_ms;
        if now_ms < probes.probed_ms + PROBE_MS_MAX.min(gap_ms) {
            return;
        }
        (probes.probed_ms, probes.count, probes.differing) = (now_ms, probes.count + 1, 0);
        let peers = node.link_ids(|link| can_probe(node, link) && (!is_lagging || link.behind.respite.is_over(now_ms)));
        let fruitful = probes.fruitful.filter(|(_, since_ms)| now_ms < since_ms + FAVOURED_MS).map(|(id, _)| id);
        let fruitful = fruitful.filter(|id| probes.count.is_multiple_of(2) && peers.contains(id));
        if let Some(id) = fruitful.or_else(|| node.rng().choice(peers)) {
            probe(node, id);
        }
    }
}
