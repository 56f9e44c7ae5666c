//! Carries a plant's requests for opinions on its orders to its mates, and their answers. Only the ordered runtime reads them.

use crate::message::Message;
use crate::spread::sites::Plant;
use crate::{Exchange, LinkId};
use bytes::Bytes;
use twinlaw_history::{WriterId, cbor_struct};

/// Asks a mate to judge some orders, and to write nothing.
#[derive(Debug, Clone)]
pub struct Consultation {
    /// The answer repeats it.
    pub number: u64,
    /// Of the asker's program. Another program may owe a lane other steps before an order.
    pub version: String,
    /// The time at which the orders are to be judged.
    pub at_ms: i64,
    /// A mate whose cores are fuller than this gives no opinions.
    pub load_percent_max: u64,
    /// Each as the JSON that its client sent.
    pub orders: Vec<Bytes>,
}
cbor_struct!(Consultation { number, version, at_ms, load_percent_max, orders });

impl Exchange {
    /// Whether this plant has lately had several times its share of the fleet's orders.
    pub fn has_most_orders(&self) -> bool {
        self.spread.is_large(self.node.now_ms())
    }

    /// How full this plant's cores have been.
    pub fn load_percent(&self) -> u64 {
        self.loads.percent()
    }

    /// The mates that are fit, level and not busy. Every tick of the site waits for its hub, so the hub is one only if no other is.
    pub fn mates_with_time(&self) -> Vec<(LinkId, WriterId)> {
        let has_time = |(id, mate): &(LinkId, &Plant)| {
            let is_able = self.node.link(*id).is_some_and(|link| !link.ends.is_old && !link.ends.is_brokered);
            is_able && mate.writer != self.node.me && !mate.place.busy && !mate.place.lagging
        };
        let (hubs, others): (Vec<_>, Vec<_>) =
            self.spread.sites().mates().filter(has_time).partition(|(_, mate)| mate.place.parent.is_none());
        if others.is_empty() { hubs } else { others }.into_iter().map(|(id, mate)| (id, mate.writer)).collect()
    }

    /// [`Notice::Opined`](crate::Notice::Opined) may follow.
    pub fn consult(&mut self, mate: LinkId, consultation: Consultation) {
        self.node.send(mate, &Message::Consult(consultation));
    }

    /// Answers [`Notice::Consulted`](crate::Notice::Consulted).
    pub fn opine(&mut self, asker: LinkId, number: u64, opinions: Vec<Option<Bytes>>) {
        self.node.send(asker, &Message::Opinions { number, opinions });
    }
}
