//! Loading queued orders' lanes beside the ticks, once ticks have fallen behind.
//!
//! Ticks come one after another and most of their time is loading, so they can be full while a core is idle. One job then loads
//! the lanes that are not in memory at all, since a tick seldom wants the same ones at that moment. No order waits for the job.

use super::{LARGE_ORDER_BYTES, Queue, Stage, Ticket};
use crate::core::PlantCore;
use crate::{Plant, WaitingOrder};
use twinlaw_exchange::Class;

/// A job looks at the orders that have come since the last one: at least and at most this many.
const NEW_ORDERS_MIN: u64 = 16;
const NEW_ORDERS_MAX: usize = 128;

#[derive(Default)]
pub(super) struct Aside {
    /// The newest order that has been looked at.
    seen: Ticket,
    pub is_loading: bool,
}

/// False for a large order, whose parts are too many to look up.
pub(in crate::core) fn has_lanes_in_memory(replica: &Plant, order: &WaitingOrder) -> bool {
    order.size_bytes() < LARGE_ORDER_BYTES && order.order().parts().all(|part| replica.is_folded(part))
}

impl Queue {
    /// The orders for a job to load. The newest come first, so that the job does not keep step with a tick's own loading.
    pub(super) fn take_aside(&mut self, is_in_memory: impl Fn(&WaitingOrder) -> bool) -> Vec<WaitingOrder> {
        if self.aside.is_loading || self.tickets < self.aside.seen + NEW_ORDERS_MIN {
            return Vec::new();
        }
        let seen = std::mem::replace(&mut self.aside.seen, self.tickets);
        let new = self.entries.range(seen + 1..).rev().take(NEW_ORDERS_MAX).map(|(_, entry)| entry);
        let queued = new.filter(|entry| entry.stage == Stage::Ready).map(|entry| &entry.submitted);
        let unwarmed = queued.filter(|it| it.warmed.is_none() && !it.goes_last && !it.order.is_abandoned());
        let orders = Vec::from_iter(unwarmed.filter(|it| !is_in_memory(&it.order)).map(|it| it.order.for_tick(false)));
        self.aside.is_loading = !orders.is_empty();
        orders
    }
}

impl PlantCore {
    pub(in crate::core) fn load_aside(&mut self) {
        let orders = self.plant.queue.take_aside(|order| has_lanes_in_memory(&self.replica, order));
        if !orders.is_empty() {
            let trial = self.trial(orders, Vec::new());
            let load = move |replica: &Plant| drop(replica.preload(&trial));
            self.job(Class::Urgent, load, |core, ()| core.plant.queue.aside.is_loading = false);
        }
    }
}
