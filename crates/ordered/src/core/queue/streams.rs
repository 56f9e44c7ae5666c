//! How the orders of streams give way to all others.
//!
//! A stream keeps thousands of orders in the queue, so they go last and say nothing of the plant's load. One that another
//! client's order waits for becomes an ordinary order. Jobs load their lanes beside the ticks, since loading is most of the work.

use super::{Queue, Stage, Ticket};
use crate::core::{OrderAnswer, PlantCore, Reply};
use crate::{Plant, WaitingOrder};
use std::collections::BTreeSet;
use twinlaw_exchange::Class;

/// Streams start a job to warm their orders only while fewer jobs than this do so.
pub(super) const WARMING_MAX: usize = 2;
const LOADING_JOBS_MAX: usize = 2;
/// The orders of one job.
const LOADED_ORDERS_MAX: usize = 64;
/// No more are loaded while so many are due, or the cache might let go of their lanes before their tick.
const DUE_MAX: usize = 256;
/// While other plants' ticks wait longer than this to be imported, holds are late here, and loading jobs are this far apart.
const IMPORT_LAG_MS_MAX: u64 = 250;

/// The orders that go last.
#[derive(Default)]
pub(super) struct Streamed {
    pub count: usize,
    pub unloaded: BTreeSet<Ticket>,
    /// Those that are small, and need more loading than a tick does.
    pub cold: BTreeSet<Ticket>,
    pub due: BTreeSet<Ticket>,
    loading_jobs: usize,
    loaded_ms: u64,
}

impl Streamed {
    /// A tick costs as much as a few dozen orders, so it waits to be filled while jobs are loading more.
    pub fn is_worth_a_tick(&self) -> bool {
        self.due.len() >= DUE_MAX / 2 || self.loading_jobs == 0
    }
}

/// Makes any refusal of a stream's order known to the lines after it.
pub(in crate::core) fn telling_its_stream(order: &WaitingOrder, reply: Reply<OrderAnswer>) -> Reply<OrderAnswer> {
    let Some(line) = order.stream_line.clone() else { return reply };
    Box::new(move |answer| {
        answer.as_ref().err().into_iter().for_each(|refusal| line.close(Some(refusal)));
        reply(answer);
    })
}

impl Queue {
    /// For an order that has just got its place. No order goes last if one that does not waits for it, at any remove.
    pub(super) fn hurry_for_other_clients(&mut self, ticket: Ticket) {
        if self.streamed.count == 0 {
            return;
        }
        let goes_last = |queue: &Queue, ticket: &Ticket| queue.entries[ticket].submitted.goes_last;
        let (mut hurried, parts) = (vec![ticket], self.entries[&ticket].submitted.order.lines());
        let next_in_line = |part: &u64| self.lines.range((*part, ticket + 1)..=(*part, Ticket::MAX)).next();
        if goes_last(self, &ticket) && parts.iter().filter_map(next_in_line).all(|(_, next)| goes_last(self, next)) {
            return;
        }
        while let Some(ticket) = hurried.pop() {
            self.change(ticket, |entry| {
                entry.submitted.goes_last = false;
                entry.stage = if entry.stage == Stage::Unloaded { Stage::Ready } else { entry.stage };
            });
            let before = |part: &u64| self.lines.range((*part, 0)..(*part, ticket)).next_back().map(|(_, it)| *it);
            let parts = self.entries[&ticket].submitted.order.lines();
            hurried.extend(parts.iter().filter_map(before).filter(|before| goes_last(self, before)));
        }
    }

    /// The orders for one job to load. [`Queue::on_loaded`] must follow, unless there are none.
    pub(super) fn take_unloaded(&mut self) -> Vec<(Ticket, WaitingOrder)> {
        let tickets = Vec::from_iter(self.streamed.unloaded.iter().copied().take(LOADED_ORDERS_MAX));
        let take = |ticket| {
            self.change(ticket, |entry| entry.stage = Stage::Warming);
            (ticket, self.entries[&ticket].submitted.order.for_tick(false))
        };
        tickets.into_iter().map(take).collect()
    }

    pub(super) fn on_loaded(&mut self, tickets: &[Ticket]) {
        tickets.iter().for_each(|ticket| self.change(*ticket, |entry| entry.stage = Stage::Ready));
    }
}

impl PlantCore {
    pub(in crate::core) fn load_for_streams(&mut self) {
        loop {
            let (streamed, now_ms) = (&mut self.plant.queue.streamed, self.now.steady_ms);
            if streamed.unloaded.is_empty()
                || streamed.loading_jobs == LOADING_JOBS_MAX
                || streamed.due.len() >= DUE_MAX
                || (self.exchange.import_lag_ms() > IMPORT_LAG_MS_MAX
                    && now_ms < streamed.loaded_ms + IMPORT_LAG_MS_MAX)
            {
                return;
            }
            (streamed.loading_jobs, streamed.loaded_ms) = (streamed.loading_jobs + 1, now_ms);
            let (tickets, orders): (Vec<_>, Vec<_>) = self.plant.queue.take_unloaded().into_iter().unzip();
            let trial = self.trial(orders, Vec::new());
            self.job(
                Class::Urgent,
                move |replica: &Plant| drop(replica.preload(&trial)),
                move |core, ()| {
                    core.plant.queue.streamed.loading_jobs -= 1;
                    core.plant.queue.on_loaded(&tickets);
                },
            );
        }
    }
}
