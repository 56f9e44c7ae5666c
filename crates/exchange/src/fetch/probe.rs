//! Comparing with one peer after another.
//!
//! Pushes and announcements bring most history. Whatever those miss (a broken link, a dead writer, a dropped message) is
//! found in this way, and fetched from any node that has it.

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

#[derive(Debug, Default)]
pub(super) struct Probes {
    looked_ms: u64,
    probed_ms: u64,
    count: u64,
    /// The peer whose last stream brought something. It may be the only way to the rest of the fleet.
    fruitful: Option<LinkId>,
}

impl Probes {
    pub fn on_fruitful(&mut self, link: LinkId) {
        self.fruitful = Some(link);
    }
}

fn can_probe(node: &Node, link: &Link) -> bool {
    let idle = link.greeted && !link.opening.comparing && !link.behind.is_streaming();
    // A plant leaves it to a tablet to keep asking, since it may have thousands of them.
    let is_ours_to_ask = node.role() == Role::Tablet || link.mesh;
    idle && link.peer_whole && !link.once && is_ours_to_ask && link.is_responsive(node.now_ms())
}

fn probe(node: &mut Node, id: LinkId) {
    node.send(id, &Message::Probe(node.chains(|chains| chains.history_hash())));
}

impl Fetch {
    pub fn probe_due_ms(&self, node: &Node) -> Option<u64> {
        (node.is_whole() && !node.links().is_empty()).then(|| self.probes.looked_ms + node.tuning().probe_ms)
    }

    pub fn probe_if_due(&mut self, node: &mut Node, holders: &Holders) {
        let now_ms = node.now_ms();
        if let Some(mate) = node.mesh().iter().find_map(|id| node.link(*id)?.behind.left_to()) {
            if node.link(mate).is_some_and(|link| can_probe(node, link)) {
                probe(node, mate);
            }
            return;
        }
        if !node.is_whole() || now_ms < self.probes.looked_ms + node.tuning().probe_ms {
            return;
        }
        // A plant that lags gets ticks in no other way.
        let under_way = if self.is_lagging(node) { 0 } else { self.under_way(holders) };
        let probes = &mut self.probes;
        probes.looked_ms = now_ms;
        if now_ms < probes.probed_ms + PROBE_MS_MAX.min(under_way * PROBE_MS_PER_SUFFIX) {
            return;
        }
        (probes.probed_ms, probes.count) = (now_ms, probes.count + 1);
        let peers = node.link_ids(|link| can_probe(node, link));
        let fruitful = probes.fruitful.filter(|id| probes.count.is_multiple_of(2) && peers.contains(id));
        if let Some(id) = fruitful.or_else(|| node.rng().choice(peers)) {
            probe(node, id);
        }
    }
}
