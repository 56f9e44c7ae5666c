//! Orders on their way to a tick.
//!
//! Holds go first and the rest in turn, but no order passes an earlier one that names the same part. Most orders go
//! straight to a tick, which loads their lanes. One that needs much loading is *cold*: a job of its own warms it first,
//! by a trial run, so that it holds up no other.

mod gathering;
mod joins;
mod pressure;
#[cfg(test)]
mod tests;
mod warming;

pub(super) use gathering::{Gathering, Next};
pub(super) use joins::Joins;
pub(super) use pressure::Pressure;
pub(super) use warming::preload;

use super::{OrderAnswer, Reply};
use crate::{Result, WaitingOrder, Warmed};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use twinlaw_store::LogPosition;

/// Orders that may be in the plant unanswered. Past either limit the answer is "retry later".
pub(super) const ORDERS_MAX: usize = 20_000;
pub(super) const QUEUED_BYTES_MAX: usize = 256 << 20;
/// The orders that one job warms.
const WARM_ORDERS_MAX: usize = 16;
/// An order this large may have hundreds of lanes. It is always cold, and shares its job with no other.
pub(super) const LARGE_ORDER_BYTES: usize = 32 << 10;
/// Lanes in memory take up to a hundred times the bytes of the order that names them. So only this many bytes of large
/// orders are warm at once, or else one such order.
const WARM_LARGE_BYTES_MAX: usize = 4 << 20;

/// Numbers orders as they come.
type Ticket = u64;

pub(super) struct Submitted {
    pub order: WaitingOrder,
    /// None for an order that the plant made itself.
    pub reply: Option<Reply<OrderAnswer>>,
    pub warmed: Option<Arc<Warmed>>,
    pub waited: bool,
    pub since_ms: u64,
    /// When it first had to wait for other plants to be heard.
    pub unheard_ms: Option<u64>,
    /// The plant was out of touch during that wait.
    pub was_out_of_touch: bool,
    /// The spreading suffixes that were last hurried for it.
    pub hurried: Vec<LogPosition>,
    ticket: Ticket,
}

impl Submitted {
    pub fn answer(self, result: Result<OrderAnswer>) {
        if let Some(reply) = self.reply {
            reply(result);
        }
    }

    pub fn is_large(&self) -> bool {
        self.order.size_bytes() >= LARGE_ORDER_BYTES
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Cold,
    Warming,
    Ready,
}

struct Entry {
    submitted: Submitted,
    stage: Stage,
    /// On how many of its parts an earlier order is queued.
    behind: usize,
}

#[derive(Default)]
pub(super) struct Queue {
    entries: BTreeMap<Ticket, Entry>,
    /// Each part that a queued order names, with that order.
    lines: BTreeSet<(u64, Ticket)>,
    /// Those that a tick can take now, and the holds among them.
    due: BTreeSet<Ticket>,
    due_holds: BTreeSet<Ticket>,
    /// The small orders that are cold, and the large ones.
    cold: [BTreeSet<Ticket>; 2],
    warm_large_bytes: usize,
    tickets: Ticket,
    size_bytes: usize,
    /// How many have a client.
    asked: usize,
    /// Until then loading is slow, so it is done side by side and not by the tick.
    all_cold_until_ms: u64,
    warming_jobs: usize,
}

impl Queue {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// How many of the orders came from clients.
    pub fn asked(&self) -> usize {
        self.asked
    }

    pub fn has_due(&self) -> bool {
        !self.due.is_empty()
    }

    pub fn warms_all(&self, now_ms: u64) -> bool {
        now_ms < self.all_cold_until_ms
    }

    pub fn submit(&mut self, order: WaitingOrder, reply: Option<Reply<OrderAnswer>>, now_ms: u64) {
        let submitted = Submitted {
            order: order.came_at(now_ms),
            reply,
            warmed: None,
            waited: false,
            since_ms: now_ms,
            unheard_ms: None,
            was_out_of_touch: false,
            hurried: Vec::new(),
            ticket: 0,
        };
        self.resubmit(submitted, now_ms);
    }

    /// For an order that has waited elsewhere. It goes last.
    pub fn resubmit(&mut self, submitted: Submitted, now_ms: u64) {
        self.tickets += 1;
        let is_cold = submitted.warmed.is_none() && (submitted.is_large() || self.warms_all(now_ms));
        self.put_back(Submitted { ticket: self.tickets, ..submitted }, is_cold);
    }

    /// For an order that a tick did not decide. It gets its old place.
    pub fn put_back(&mut self, submitted: Submitted, is_cold: bool) {
        let (ticket, mut behind) = (submitted.ticket, 0);
        for part in submitted.order.part_hashes().iter().copied() {
            match self.first_in_line(part) {
                Some(first) if first < ticket => behind += 1,
                Some(first) => self.change(first, |entry| entry.behind += 1),
                None => {}
            }
            self.lines.insert((part, ticket));
        }
        self.size_bytes += submitted.order.size_bytes();
        self.asked += usize::from(submitted.reply.is_some());
        let entry = Entry { submitted, stage: if is_cold { Stage::Cold } else { Stage::Ready }, behind };
        self.list(ticket, &entry, true);
        self.entries.insert(ticket, entry);
    }

    fn first_in_line(&self, part: u64) -> Option<Ticket> {
        self.lines.range((part, 0)..=(part, Ticket::MAX)).next().map(|(_, ticket)| *ticket)
    }

    /// Adds an entry to the sets that it belongs in, or takes it out of them.
    fn list(&mut self, ticket: Ticket, entry: &Entry, is_added: bool) {
        let mark = |set: &mut BTreeSet<Ticket>| _ = if is_added { set.insert(ticket) } else { set.remove(&ticket) };
        let (order, is_large) = (&entry.submitted.order, entry.submitted.is_large());
        if entry.stage == Stage::Cold {
            return mark(&mut self.cold[usize::from(is_large)]);
        }
        if is_large && is_added {
            self.warm_large_bytes += order.size_bytes();
        } else if is_large {
            self.warm_large_bytes -= order.size_bytes();
        }
        if entry.stage == Stage::Ready && entry.behind == 0 {
            mark(&mut self.due);
            if order.is_hold() {
                mark(&mut self.due_holds);
            }
        }
    }

    fn change(&mut self, ticket: Ticket, change: impl FnOnce(&mut Entry)) {
        let mut entry = self.entries.remove(&ticket).expect("the sets follow the map");
        self.list(ticket, &entry, false);
        change(&mut entry);
        self.list(ticket, &entry, true);
        self.entries.insert(ticket, entry);
    }

    fn remove(&mut self, ticket: Ticket) -> Submitted {
        let entry = self.entries.remove(&ticket).expect("the sets follow the map");
        self.list(ticket, &entry, false);
        for part in entry.submitted.order.part_hashes().iter().copied() {
            self.lines.remove(&(part, ticket));
            if let Some(next) = self.first_in_line(part).filter(|next| *next > ticket) {
                self.change(next, |entry| entry.behind -= 1);
            }
        }
        self.size_bytes -= entry.submitted.order.size_bytes();
        self.asked -= usize::from(entry.submitted.reply.is_some());
        entry.submitted
    }

    /// Nobody waits for its answer. A hold is still carried out while the plant has time to spare.
    fn is_unwanted(&self, ticket: Ticket) -> bool {
        let order = &self.entries[&ticket].submitted.order;
        order.is_abandoned() && (!order.is_hold() || self.asked > pressure::SHORT_QUEUE)
    }

    /// The orders for one tick. An eighth of it is kept for the oldest, so that a flood of holds starves none.
    pub fn take(&mut self, orders_max: usize) -> Vec<Submitted> {
        let mut orders = Vec::new();
        while orders.len() < orders_max {
            let hold = self.due_holds.first().filter(|_| orders.len() < orders_max - orders_max / 8);
            let Some(ticket) = hold.or(self.due.first()).copied() else { break };
            let is_unwanted = self.is_unwanted(ticket);
            orders.extend(Some(self.remove(ticket)).filter(|_| !is_unwanted));
        }
        orders
    }

    /// The orders for one job to warm. [`Queue::on_warmed`] must follow, unless there are none.
    fn take_cold(&mut self) -> Vec<(Ticket, WaitingOrder)> {
        let mut orders = Vec::new();
        while orders.len() < WARM_ORDERS_MAX {
            let has_room = |ticket: &&Ticket| {
                let size_bytes = self.entries[*ticket].submitted.order.size_bytes();
                self.warm_large_bytes == 0 || self.warm_large_bytes + size_bytes <= WARM_LARGE_BYTES_MAX
            };
            let large = || self.cold[1].first().filter(|_| orders.is_empty()).filter(has_room);
            let Some(ticket) = self.cold[0].first().or_else(large).copied() else { break };
            if self.is_unwanted(ticket) {
                self.remove(ticket);
                continue;
            }
            self.change(ticket, |entry| entry.stage = Stage::Warming);
            orders.push((ticket, self.entries[&ticket].submitted.order.clone()));
        }
        orders
    }

    fn on_warmed(&mut self, tickets: &[Ticket], warmed: &Arc<Warmed>) {
        for ticket in tickets {
            self.change(*ticket, |entry| (entry.stage, entry.submitted.warmed) = (Stage::Ready, Some(warmed.clone())));
        }
    }
}
