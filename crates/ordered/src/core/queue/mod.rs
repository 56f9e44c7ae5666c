//! Orders on their way to a tick.
//!
//! Holds go first and the rest in turn, but no order passes an earlier one that names the same part. Most orders go
//! straight to a tick, which loads their lanes. One that needs much loading is *cold*: a job of its own warms it first,
//! by a trial run, so that it holds up no other.
//!
//! An order that a tick cannot decide yet is *parked*. It stays first in its parts' lines until something wakes it.
//!
//! The orders of [streams](streams) go last.

mod aside;
mod easing;
mod gathering;
mod joins;
mod pressure;
mod streams;
#[cfg(test)]
mod tests;
mod warming;

pub(super) use aside::has_lanes_in_memory;
pub(super) use easing::Easing;
pub(super) use gathering::{Gathering, Next};
pub(super) use joins::Joins;
pub(super) use pressure::Pressure;
pub(super) use streams::telling_its_stream;
pub(super) use warming::preload;

use super::{OrderAnswer, Reply};
use crate::plant::Authorities;
use crate::{WaitingOrder, Warmed};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use twinlaw_replica::Result;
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

/// How often parked orders are searched for those whose clients have gone.
const PARKED_LOOK_MS: u64 = 1_000;

/// Numbers orders as they come.
pub(super) type Ticket = u64;

pub(super) struct Submitted {
    pub order: WaitingOrder,
    /// None for an order that the plant made itself.
    pub reply: Option<Reply<OrderAnswer>>,
    pub warmed: Option<Arc<Warmed>>,
    pub waited: bool,
    /// Its receipt is that of an earlier tick.
    pub is_repeat: bool,
    pub since_ms: u64,
    /// It is a release, and the plant was out of touch while it waited.
    pub was_out_of_touch: bool,
    /// It has waited for history, or behind an order that did or was warmed, and the machine may have been paused meanwhile.
    pub must_ask_again: bool,
    /// Another order, which needs no touch, has waited too long behind it.
    pub is_in_the_way: bool,
    /// The spreading suffixes that were last hurried for it.
    pub hurried: Vec<LogPosition>,
    /// What has been fetched for it from the archive.
    pub pins: twinlaw_archive::Pins,
    /// It is a stream's, and no other client's order waits behind it.
    goes_last: bool,
    ticket: Ticket,
}

impl Submitted {
    pub fn answer(self, result: Result<OrderAnswer>) {
        if let Some(reply) = self.reply {
            reply(result);
        }
    }

    fn first_stage(&self, warms_all: bool) -> Stage {
        match self.warmed {
            None if self.is_large() || warms_all => Stage::Cold,
            None if self.goes_last => Stage::Unloaded,
            _ => Stage::Ready,
        }
    }

    /// True if its trial had judged it.
    fn drop_trial(&mut self) -> bool {
        self.warmed.take_if(|warmed| warmed.has_judged(&self.order)).is_some()
    }

    pub fn is_large(&self) -> bool {
        self.order.size_bytes() >= LARGE_ORDER_BYTES
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// It goes last, and a job is to load its lanes as far as a tick would.
    Unloaded,
    Cold,
    Warming,
    Ready,
    Parked,
}

struct Entry {
    submitted: Submitted,
    stage: Stage,
    /// On how many of its parts an earlier order is queued.
    behind: usize,
    /// It came in behind a parked order, so its wait says nothing of the plant's load.
    is_stuck: bool,
}

impl Entry {
    fn is_held_up(&self) -> bool {
        self.stage == Stage::Parked || self.is_stuck
    }

    /// A large order is warm only at the front. Behind another, it could take up the room that the other needs.
    fn settle(&mut self) {
        self.is_stuck &= self.behind > 0;
        if self.stage == Stage::Ready && self.behind > 0 && self.submitted.is_large() {
            (self.stage, self.submitted.warmed) = (Stage::Cold, None);
        }
    }
}

#[derive(Default)]
pub(super) struct Queue {
    entries: BTreeMap<Ticket, Box<Entry>>,
    /// Each part that a queued order names, with that order.
    lines: BTreeSet<(u64, Ticket)>,
    /// Those that a tick can take now and that do not go last, and the holds among them.
    due: BTreeSet<Ticket>,
    due_holds: BTreeSet<Ticket>,
    streamed: streams::Streamed,
    /// The small orders that are cold and are no holds, and the large ones.
    cold: [BTreeSet<Ticket>; 2],
    /// These share a job with no other order, since even a small one can take seconds to judge.
    cold_holds: BTreeSet<Ticket>,
    held_up: BTreeSet<Ticket>,
    look_ms: u64,
    warm_large_bytes: usize,
    tickets: Ticket,
    size_bytes: usize,
    /// How many have a client, and are neither held up nor go last.
    asked: usize,
    /// Until then loading is slow, so it is done side by side and not by the tick.
    all_cold_until_ms: u64,
    warming_jobs: usize,
    aside: aside::Aside,
}

impl Queue {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// How many orders are not held up.
    pub fn moving(&self) -> usize {
        self.entries.len() - self.held_up.len()
    }

    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// How many orders from clients wait only for ticks to get to them.
    pub fn asked(&self) -> usize {
        self.asked
    }

    pub fn has_due(&self, put_off: &BTreeSet<u64>) -> bool {
        let has_one = |due| self.first_apart(due, put_off).is_some();
        has_one(&self.due) || (self.streamed.is_worth_a_tick() && has_one(&self.streamed.due))
    }

    fn oldest_due(&self, put_off: &BTreeSet<u64>) -> Option<Ticket> {
        [&self.due, &self.streamed.due].into_iter().filter_map(|due| self.first_apart(due, put_off)).min()
    }

    /// The first of these orders that names none of those parts.
    fn first_apart(&self, tickets: &BTreeSet<Ticket>, parts: &BTreeSet<u64>) -> Option<Ticket> {
        let names_one = |ticket| self.entries[ticket].submitted.order.lines().iter().any(|part| parts.contains(part));
        tickets.iter().find(|ticket| parts.is_empty() || !names_one(*ticket)).copied()
    }

    pub fn warms_all(&self, now_ms: u64) -> bool {
        now_ms < self.all_cold_until_ms
    }

    pub fn submit(&mut self, order: WaitingOrder, reply: Option<Reply<OrderAnswer>>, now_ms: u64) {
        let submitted = self.number(order, reply, now_ms);
        let stage = submitted.first_stage(self.warms_all(now_ms));
        self.insert(submitted, stage);
    }

    /// Gives a new order its place, which it has yet to be put in.
    pub fn number(&mut self, order: WaitingOrder, reply: Option<Reply<OrderAnswer>>, now_ms: u64) -> Submitted {
        self.tickets += 1;
        Submitted {
            goes_last: order.stream_line.is_some(),
            order: order.came_at(now_ms),
            reply,
            warmed: None,
            waited: false,
            since_ms: now_ms,
            is_repeat: false,
            was_out_of_touch: false,
            must_ask_again: false,
            is_in_the_way: false,
            hurried: Vec::new(),
            pins: Default::default(),
            ticket: self.tickets,
        }
    }

    /// For an order that must wait. It gets its old place, and no tick takes it before [`Queue::wake`].
    pub fn park(&mut self, mut submitted: Submitted) -> Ticket {
        submitted.drop_trial();
        submitted.warmed = submitted.warmed.take().filter(|_| !submitted.is_large());
        let ticket = submitted.ticket;
        self.insert(submitted, Stage::Parked);
        ticket
    }

    /// Gives the order, unless it has been dropped meanwhile.
    pub fn wake(&mut self, ticket: Ticket, now_ms: u64) -> Option<&mut Submitted> {
        let stage = self.entries.get(&ticket)?.submitted.first_stage(self.warms_all(now_ms));
        self.change(ticket, |entry| entry.stage = stage);
        self.entries.get_mut(&ticket).map(|entry| &mut entry.submitted)
    }

    /// Takes a parked order out, unless it has been dropped meanwhile.
    pub fn unpark(&mut self, ticket: Ticket) -> Option<Submitted> {
        self.entries.contains_key(&ticket).then(|| self.remove(ticket))
    }

    /// Whether this order is no hold, and one waits behind it.
    pub fn delays_a_hold(&self, ticket: Ticket) -> bool {
        let order = self.entries.get(&ticket).map(|entry| &entry.submitted.order).filter(|order| !order.is_hold());
        let parts = order.into_iter().flat_map(WaitingOrder::lines);
        let mut behind = parts.flat_map(|part| self.lines.range((*part, ticket)..=(*part, Ticket::MAX)));
        behind.any(|(_, other)| self.entries[other].submitted.order.is_hold())
    }

    /// Marks and lists the orders that hold up, at any remove, one that needs no touch and came by `came_ms`.
    pub fn mark_in_the_way(&mut self, came_ms: u64) -> Vec<Ticket> {
        let (mut wanted, mut marked) = (BTreeSet::<u64>::new(), Vec::new());
        for (ticket, submitted) in self.entries.iter_mut().rev().map(|(ticket, it)| (ticket, &mut it.submitted)) {
            submitted.is_in_the_way = submitted.order.lines().iter().any(|part| wanted.contains(part));
            marked.extend(submitted.is_in_the_way.then_some(*ticket));
            if submitted.is_in_the_way || (!submitted.order.needs_touch() && submitted.since_ms <= came_ms) {
                wanted.extend(submitted.order.lines());
            }
        }
        marked
    }

    /// Makes room for others, and lets those behind them go on. A hold is kept, unless its token has been removed.
    pub fn drop_abandoned(&mut self, now_ms: u64) {
        if now_ms >= self.look_ms {
            self.look_ms = now_ms + PARKED_LOOK_MS;
            let mut authorities = Authorities::default();
            for ticket in self.held_up.clone() {
                let Entry { submitted: Submitted { order, .. }, stage, .. } = &*self.entries[&ticket];
                if *stage == Stage::Warming {
                    continue;
                }
                if order.is_abandoned() && !order.is_hold() {
                    self.remove(ticket);
                } else if let Err(error) = authorities.check(order) {
                    self.remove(ticket).answer(Err(error));
                }
            }
        }
    }

    /// For an order that a tick did not decide. It gets its old place.
    pub fn put_back(&mut self, mut submitted: Submitted, is_cold: bool) {
        submitted.order.lost_trials += u32::from(is_cold && submitted.drop_trial());
        self.insert(submitted, if is_cold { Stage::Cold } else { Stage::Ready });
    }

    fn insert(&mut self, submitted: Submitted, stage: Stage) {
        let (ticket, mut behind, mut is_stuck) = (submitted.ticket, 0, false);
        submitted.order.stream_line.iter().for_each(|line| line.open());
        for part in submitted.order.lines().iter().copied() {
            match self.first_in_line(part) {
                Some(first) if first < ticket => {
                    let before = self.lines.range(..(part, ticket)).next_back();
                    is_stuck |= before.is_some_and(|(_, before)| self.held_up.contains(before));
                    behind += 1;
                }
                Some(first) => self.change(first, |entry| entry.behind += 1),
                None => {}
            }
            self.lines.insert((part, ticket));
        }
        self.size_bytes += submitted.order.size_bytes();
        let mut entry = Box::new(Entry { submitted, stage, behind, is_stuck });
        entry.settle();
        self.list(ticket, &entry, true);
        self.entries.insert(ticket, entry);
        self.hurry_for_other_clients(ticket);
    }

    fn first_in_line(&self, part: u64) -> Option<Ticket> {
        self.lines.range((part, 0)..).next().filter(|(of, _)| *of == part).map(|(_, ticket)| *ticket)
    }

    /// Adds an entry to the sets that it belongs in, or takes it out of them.
    fn list(&mut self, ticket: Ticket, entry: &Entry, is_added: bool) {
        let mark = |set: &mut BTreeSet<Ticket>| _ = if is_added { set.insert(ticket) } else { set.remove(&ticket) };
        let (order, is_large) = (&entry.submitted.order, entry.submitted.is_large());
        let goes_last = entry.submitted.goes_last;
        if goes_last {
            self.streamed.count = if is_added { self.streamed.count + 1 } else { self.streamed.count - 1 };
        }
        if entry.is_held_up() {
            mark(&mut self.held_up);
        } else if entry.submitted.reply.is_some() && !goes_last {
            self.asked = if is_added { self.asked + 1 } else { self.asked - 1 };
        }
        match entry.stage {
            Stage::Unloaded => return mark(&mut self.streamed.unloaded),
            Stage::Cold if goes_last && !is_large => return mark(&mut self.streamed.cold),
            Stage::Cold if order.is_hold() && !is_large => return mark(&mut self.cold_holds),
            Stage::Cold if entry.behind == 0 || !is_large => return mark(&mut self.cold[usize::from(is_large)]),
            Stage::Cold | Stage::Parked => return,
            Stage::Warming | Stage::Ready => {}
        }
        if is_large && is_added {
            self.warm_large_bytes += order.size_bytes();
        } else if is_large {
            self.warm_large_bytes -= order.size_bytes();
        }
        if entry.stage == Stage::Ready && entry.behind == 0 {
            mark(if goes_last { &mut self.streamed.due } else { &mut self.due });
            if order.is_hold() && !goes_last {
                mark(&mut self.due_holds);
            }
        }
    }

    fn change(&mut self, ticket: Ticket, change: impl FnOnce(&mut Entry)) {
        let mut entry = self.entries.remove(&ticket).expect("the sets follow the map");
        self.list(ticket, &entry, false);
        change(&mut entry);
        entry.settle();
        self.list(ticket, &entry, true);
        self.entries.insert(ticket, entry);
    }

    fn remove(&mut self, ticket: Ticket) -> Submitted {
        let entry = self.entries.remove(&ticket).expect("the sets follow the map");
        self.list(ticket, &entry, false);
        // A wait behind a release needs no new question, since it ends with answers that have only just come.
        let was_long =
            entry.stage == Stage::Parked || entry.submitted.must_ask_again || entry.submitted.warmed.is_some();
        for part in entry.submitted.order.lines().iter().copied() {
            self.lines.remove(&(part, ticket));
            if let Some(next) = self.first_in_line(part).filter(|next| *next > ticket) {
                self.change(next, |entry| {
                    entry.behind -= 1;
                    entry.submitted.must_ask_again |= was_long;
                });
            }
        }
        self.size_bytes -= entry.submitted.order.size_bytes();
        entry.submitted
    }

    /// Nobody waits for its answer. A hold is still carried out while the plant has time to spare.
    fn is_unwanted(&self, ticket: Ticket) -> bool {
        let order = &self.entries[&ticket].submitted.order;
        order.is_abandoned() && (!order.is_hold() || self.asked > pressure::SHORT_QUEUE)
    }

    /// The orders for one tick. An eighth of it is kept for the oldest, so that a flood of holds starves none.
    ///
    /// None is on a part that is `put_off`, where an earlier order has yet to come back from a tick.
    pub fn take(&mut self, orders_max: usize, put_off: &BTreeSet<u64>) -> Vec<Submitted> {
        let mut orders = Vec::new();
        while orders.len() < orders_max {
            let first = |due| self.first_apart(due, put_off).filter(|_| orders.len() < orders_max - orders_max / 8);
            let pressing = first(&self.due_holds).or_else(|| first(&self.due));
            let Some(ticket) = pressing.or_else(|| self.oldest_due(put_off)) else { break };
            let is_unwanted = self.is_unwanted(ticket);
            orders.extend(Some(self.remove(ticket)).filter(|_| !is_unwanted));
        }
        orders
    }

    /// Every order but those that a job is warming.
    pub fn take_all(&mut self) -> Vec<Submitted> {
        let idle = self.entries.iter().filter(|(_, entry)| entry.stage != Stage::Warming);
        Vec::from_iter(idle.map(|(ticket, _)| *ticket)).into_iter().map(|ticket| self.remove(ticket)).collect()
    }

    /// The orders for one job to warm. [`Queue::on_warmed`] must follow, unless there are none.
    fn take_cold(&mut self, is_only_for_holds: bool) -> Vec<(Ticket, WaitingOrder)> {
        let is_oldest = |hold| self.cold[0].first().is_none_or(|other| hold < other);
        let (mut orders, takes_holds) =
            (Vec::new(), is_only_for_holds || self.cold_holds.first().is_some_and(is_oldest));
        while orders.len() < WARM_ORDERS_MAX {
            let has_room = |ticket: &&Ticket| {
                let size_bytes = self.entries[*ticket].submitted.order.size_bytes();
                self.warm_large_bytes == 0 || self.warm_large_bytes + size_bytes <= WARM_LARGE_BYTES_MAX
            };
            let large = || self.cold[1].first().filter(|_| orders.is_empty()).filter(has_room);
            let streamed = || self.streamed.cold.first().filter(|_| self.warming_jobs < streams::WARMING_MAX);
            let other = || self.cold[0].first().or_else(large);
            let next = if takes_holds { self.cold_holds.first() } else { other() };
            let are_streamed = orders.iter().all(|(_, order): &(_, WaitingOrder)| order.stream_line.is_some());
            let next = next.or_else(|| streamed().filter(|_| !is_only_for_holds && are_streamed));
            let Some(ticket) = next.copied() else { break };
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
