//! Counting what costs a real node time however little it carries: messages, packets, turns of its core and jobs.
//!
//! The real time that a node's code takes is counted too. No node sees that time, so a seed still replays.

use super::{NodeId, World};
use std::collections::BTreeMap;
use std::time::Instant;
use twinlaw_exchange::{Channel, kind_of_message};

/// How long Linux holds an acknowledgement back, for data to carry it. A second packet ends that wait.
const DELAYED_ACK_MS: u64 = 40;

#[derive(Default)]
pub(super) struct Traffic {
    counts: BTreeMap<NodeId, BTreeMap<String, u64>>,
    /// By sender, receiver and whether it is for bulk: when a socket's last packet went, and whether it is unacknowledged.
    sockets: BTreeMap<(NodeId, NodeId, bool), (u64, bool)>,
}

impl Traffic {
    pub fn count(&mut self, nodes: &[NodeId], what: &str) {
        nodes.iter().for_each(|node| self.add(*node, what, 1));
    }

    fn add(&mut self, node: NodeId, what: &str, amount: u64) {
        *self.counts.entry(node).or_default().entry(what.to_owned()).or_default() += amount;
    }

    /// Adds the nanoseconds that `work` takes to `what`, if traffic is being counted.
    pub fn time<T>(traffic: &mut Option<Traffic>, node: NodeId, what: &str, work: impl FnOnce() -> T) -> T {
        let Some(traffic) = traffic else { return work() };
        let (began, result) = (Instant::now(), work());
        traffic.add(node, what, began.elapsed().as_nanos() as u64);
        result
    }

    /// Messages of one millisecond share a packet, whatever their size.
    pub fn on_message(&mut self, [from, to]: [NodeId; 2], channel: Channel, message: &[u8], now_ms: u64) {
        let kind = kind_of_message(message);
        self.count(&[from, to], &kind);
        [from, to].into_iter().for_each(|node| self.add(node, &format!("bytes of {kind}"), message.len() as u64));
        let is_bulk = channel == Channel::Bulk;
        let (last_ms, was_unacked) = self.sockets.get(&(from, to, is_bulk)).copied().unwrap_or_default();
        if last_ms == now_ms {
            return;
        }
        let is_second = was_unacked && now_ms < last_ms + DELAYED_ACK_MS;
        self.sockets.insert((from, to, is_bulk), (now_ms, !is_second));
        let (theirs_ms, is_unacked) = self.sockets.entry((to, from, is_bulk)).or_default();
        let comes_late = std::mem::take(is_unacked) && now_ms >= *theirs_ms + DELAYED_ACK_MS;
        self.count(&[from, to], "packets with data");
        (0..u8::from(was_unacked) + u8::from(comes_late)).for_each(|_| self.count(&[from, to], "packets with no data"));
    }
}

impl World {
    /// What each node has sent, been sent and done since the last call. Nothing is counted before the first.
    pub fn take_traffic(&mut self) -> BTreeMap<NodeId, BTreeMap<String, u64>> {
        std::mem::take(&mut self.traffic.get_or_insert_default().counts)
    }
}
