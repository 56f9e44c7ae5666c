//! Orders and joins on their way to a tick.
//!
//! Each has its lanes loaded first, by a job of its own. So a tick is short, and an order on a long lane that is not in
//! memory holds up no other.

use super::{Core, OrderAnswer, Reply};
use crate::{Result, TickInput, WaitingOrder, Warmed};
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use twinlaw_exchange::Class;

/// Orders that may be in the plant unanswered. Past either limit the answer is "retry later".
pub(super) const ORDERS_MAX: usize = 20_000;
pub(super) const QUEUED_BYTES_MAX: usize = 256 << 20;
/// Jobs that load orders' lanes at once, and the orders that one takes.
const WARMING_MAX: usize = 5;
const WARM_ORDERS_MAX: usize = 16;
/// An order this large may have hundreds of lanes, and shares its job with no other.
const LARGE_ORDER_BYTES: usize = 32 << 10;
/// Lanes that one job considers for a join, and that may wait for that.
const WARM_JOINS_MAX: usize = 50;
const JOINS_MAX: usize = 500_000;
/// Each plant may leave a busy lane with a few heads that the others have yet to see, so it is looked at again.
const REJOIN_MS: u64 = 100;

pub(super) struct Submitted {
    pub order: WaitingOrder,
    /// None for an order that the plant made itself.
    pub reply: Option<Reply<OrderAnswer>>,
    pub warmed: Option<Arc<Warmed>>,
    pub waited: bool,
    pub since_ms: u64,
    /// When it was first found to be a release at a plant that is out of touch.
    pub out_of_touch_ms: Option<u64>,
}

impl Submitted {
    pub fn answer(self, result: Result<OrderAnswer>) {
        if let Some(reply) = self.reply {
            reply(result);
        }
    }
}

#[derive(Default)]
pub(super) struct Queue {
    cold: VecDeque<Submitted>,
    warm: VecDeque<Submitted>,
    /// Of all orders here and in jobs.
    orders: usize,
    size_bytes: usize,
    warming: usize,
    /// Lanes that may have too many heads, and those that do.
    suspects: BTreeSet<String>,
    joins: BTreeSet<String>,
    sifting: bool,
    /// Lanes that were joined lately, and when to look at them again.
    joined: BTreeSet<String>,
    rejoin_ms: u64,
}

impl Queue {
    pub fn len(&self) -> usize {
        self.orders
    }

    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// How many orders are ready for a tick.
    pub fn ready_orders(&self) -> usize {
        self.warm.len()
    }

    pub fn has_joins(&self) -> bool {
        !self.joins.is_empty()
    }

    fn count(&mut self, order: &WaitingOrder) {
        (self.orders, self.size_bytes) = (self.orders + 1, self.size_bytes + order.size_bytes());
    }

    pub fn submit(&mut self, order: WaitingOrder, reply: Option<Reply<OrderAnswer>>, now_ms: u64) {
        self.resubmit(Submitted { order, reply, warmed: None, waited: false, since_ms: now_ms, out_of_touch_ms: None });
    }

    pub fn resubmit(&mut self, submitted: Submitted) {
        self.count(&submitted.order);
        self.cold.push_back(submitted);
    }

    /// For an order that a tick did not decide. It goes first in the next.
    pub fn put_back(&mut self, submitted: Submitted) {
        self.count(&submitted.order);
        self.warm.push_front(submitted);
    }

    pub fn consider_joins(&mut self, parts: Vec<String>) {
        self.suspects.extend(parts.into_iter().take(JOINS_MAX.saturating_sub(self.suspects.len() + self.joins.len())));
    }

    /// When lanes that were joined should be looked at again.
    pub fn wake_ms(&self) -> Option<u64> {
        (!self.joined.is_empty()).then_some(self.rejoin_ms)
    }

    pub fn take(&mut self, orders_max: usize, joins_max: usize, now_ms: u64) -> (Vec<Submitted>, Vec<String>) {
        let orders: Vec<_> = self.warm.drain(..self.warm.len().min(orders_max)).collect();
        self.orders -= orders.len();
        self.size_bytes -= orders.iter().map(|submitted| submitted.order.size_bytes()).sum::<usize>();
        let joins: Vec<_> = std::iter::from_fn(|| self.joins.pop_first()).take(joins_max).collect();
        if !joins.is_empty() {
            self.joined.extend(joins.iter().cloned());
            self.rejoin_ms = now_ms + REJOIN_MS;
        }
        (orders, joins)
    }
}

impl Core {
    fn trial(&mut self, orders: Vec<WaitingOrder>, joins: Vec<String>) -> TickInput {
        let (unsettled, deferred) = (self.exchange.unsettled(), self.exchange.deferred_by_part());
        TickInput { orders, joins, unsettled, deferred, now_ms: self.now.wall_ms, ..TickInput::default() }
    }

    pub(super) fn warm_queue(&mut self) {
        while self.plant.queue.warming < WARMING_MAX && !self.plant.queue.cold.is_empty() {
            let queue = &mut self.plant.queue;
            queue.warming += 1;
            let small =
                queue.cold.iter().take(WARM_ORDERS_MAX).take_while(|it| it.order.size_bytes() < LARGE_ORDER_BYTES);
            let orders: Vec<_> = queue.cold.drain(..small.count().max(1)).collect();
            let trial = self.trial(orders.iter().map(|submitted| submitted.order.clone()).collect(), Vec::new());
            self.job(
                Class::Urgent,
                move |replica| Arc::new(replica.warm(&trial)),
                |core, warmed| {
                    let queue = &mut core.plant.queue;
                    queue.warming -= 1;
                    queue
                        .warm
                        .extend(orders.into_iter().map(|cold| Submitted { warmed: Some(warmed.clone()), ..cold }));
                },
            );
        }
        let queue = &mut self.plant.queue;
        if self.now.steady_ms >= queue.rejoin_ms {
            queue.suspects.extend(std::mem::take(&mut queue.joined));
        }
        if !queue.suspects.is_empty() && !std::mem::replace(&mut queue.sifting, true) {
            let suspects = std::iter::from_fn(|| queue.suspects.pop_first()).take(WARM_JOINS_MAX).collect();
            let trial = self.trial(Vec::new(), suspects);
            self.job(
                // It takes the locks of lanes that ticks need.
                Class::Urgent,
                move |replica| replica.warm(&trial).joins,
                |core, joins| {
                    core.plant.queue.sifting = false;
                    core.plant.queue.joins.extend(joins);
                },
            );
        }
    }
}
