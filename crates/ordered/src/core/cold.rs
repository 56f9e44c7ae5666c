//! Orders, reads and jobs that need history from the archive. None holds a thread while it waits.

use super::PlantCore;
use super::queue::{Submitted, Ticket};
use crate::{Plant, WaitingOrder};
use std::collections::BTreeMap;
use std::sync::mpsc::{Receiver, Sender, channel};
use twinlaw_archive::{Cold, Pins};
use twinlaw_exchange::{Class, Done, Patience};
use twinlaw_replica::{Code, Error, Result};
use twinlaw_store::LogPosition;

/// How often waiting orders are searched for those that a hold is behind.
const LOOK_MS: u64 = 20;
/// A hold that does without the archive still fails with its tick, if a cache lets go of a block that another order needs.
const UNSIGHTED_TRIES_MAX: u32 = 20;

pub(super) struct Awaited {
    /// What the exchange has fetched or read for the core.
    results: (Sender<Done<PlantCore>>, Receiver<Done<PlantCore>>),
    /// The orders that are parked for a fetch, and since when.
    orders: BTreeMap<Ticket, u64>,
    /// The holds among them that do not wait for a long fetch, and when each stops waiting.
    holds: BTreeMap<Ticket, u64>,
    look_ms: u64,
    /// The floor under which all that holds need was last fetched.
    warm_floor: LogPosition,
    is_warming: bool,
}

impl Default for Awaited {
    fn default() -> Self {
        let (orders, holds, look_ms, warm_floor, is_warming) = Default::default();
        Awaited { results: channel(), orders, holds, look_ms, warm_floor, is_warming }
    }
}

impl PlantCore {
    fn later<R: Send + 'static, F: FnOnce(&mut PlantCore, R) + Send + 'static>(
        &self,
        then: F,
    ) -> impl FnOnce(R) + use<R, F> {
        let results = self.cold.results.0.clone();
        move |result| _ = results.send(Box::new(move |core| then(core, result)))
    }

    pub(super) fn fetch_then(
        &mut self,
        cold: Cold,
        patience: Patience,
        then: impl FnOnce(&mut PlantCore, Result<Pins>) + Send + 'static,
    ) {
        let then = self.later(then);
        self.exchange.fetch_cold(cold, patience, |_, fetched| then(fetched.map_err(Error::archive_stalled)));
    }

    /// As [`PlantCore::job`], for work that is done again after all that it found cold has been fetched.
    pub(super) fn read<R: Send + 'static>(
        &mut self,
        class: Class,
        mut work: impl FnMut(&Plant) -> R + Send + 'static,
        then: impl FnOnce(&mut PlantCore, R) + Send + 'static,
    ) {
        let (replica, then) = (self.replica.clone(), self.later(then));
        self.exchange.read(class, move || work(&replica), then);
    }

    pub(super) fn fetch_for_order(&mut self, order: &WaitingOrder) {
        if self.exchange.floor_position() > LogPosition(0) {
            self.exchange.fetch_for_order(order.order().parts().filter(|part| !self.replica.is_folded(part)));
        }
    }

    /// Parks an order until these blocks are at hand. A hold that has waited for a moment is written without them.
    pub(super) fn await_archive(&mut self, submitted: Submitted, cold: Cold) {
        let can_do_without = submitted.order.is_plain_hold() && submitted.order.unsighted_tries < UNSIGHTED_TRIES_MAX;
        let (now_ms, slow_ms) = (self.now.steady_ms, self.config.tuning.archive_slow_ms);
        // Blocks may keep coming, from a slow archive or for a part that is in thousands of eras.
        let until_ms = (submitted.since_ms + 2 * slow_ms).max(now_ms + slow_ms / 2);
        let is_urgent = can_do_without && !submitted.is_large();
        let ticket = self.plant.queue.park(submitted);
        self.cold.orders.insert(ticket, now_ms);
        self.cold.holds.extend(is_urgent.then_some((ticket, until_ms)));
        self.fetch_then(cold, if can_do_without { Patience::Short } else { Patience::Long }, move |core, fetched| {
            // A hold that has stopped waiting for these blocks may be parked again, for others.
            if !is_urgent || core.cold.holds.contains_key(&ticket) {
                core.end_wait(ticket, if can_do_without { Ok(fetched.ok()) } else { fetched.map(Some) });
            }
        });
    }

    /// With no pins, the order is a hold that is to do without the archive.
    fn end_wait(&mut self, ticket: Ticket, fetched: Result<Option<Pins>>) {
        let queue = &mut self.plant.queue;
        self.cold.holds.remove(&ticket);
        let Some(mut submitted) = self.cold.orders.remove(&ticket).and_then(|_| queue.unpark(ticket)) else { return };
        match fetched {
            Ok(Some(pins)) => submitted.pins.add(&pins),
            Ok(None) => submitted.order.unsighted_tries += 1,
            Err(error) if submitted.order.is_hold() && !submitted.order.is_plain_hold() => {
                let detail = format!("{error}. A hold needs no archive if it has no `expect`, so send it without that");
                return submitted.answer(Err(Error::new(error.kind(), detail)));
            }
            Err(error) => return submitted.answer(Err(error)),
        }
        // Its lanes have yet to be loaded, and it has waited for company once already.
        submitted.warmed = None;
        submitted.must_ask_again = true;
        let is_large = submitted.is_large();
        queue.put_back(submitted, is_large);
        self.plant.gathering.cut_short(self.now.steady_ms);
    }

    pub(super) fn advance_cold(&mut self) {
        self.let_holds_pass();
        self.warm_for_holds();
        loop {
            self.exchange.advance_cold();
            let Ok(done) = self.cold.results.1.try_recv() else { return };
            done(self);
        }
    }

    pub(super) fn allow_for_pause(&mut self, gap_ms: u64) {
        if self.exchange.is_pause(gap_ms) {
            self.cold.orders.values_mut().for_each(|since_ms| *since_ms += gap_ms);
        }
    }

    /// No order passes an earlier one on its part, so one that keeps a hold waiting for a slow archive is refused.
    fn let_holds_pass(&mut self) {
        let now_ms = self.now.steady_ms;
        if self.cold.orders.is_empty() || now_ms < self.cold.look_ms {
            return;
        }
        self.cold.look_ms = now_ms + LOOK_MS;
        let wait_ms = if self.exchange.is_archive_down() { 0 } else { self.config.tuning.archive_slow_ms };
        let waiting = self.cold.orders.iter().filter(|(_, since_ms)| now_ms >= **since_ms + wait_ms);
        for ticket in Vec::from_iter(waiting.map(|(it, _)| *it).filter(|it| self.plant.queue.delays_a_hold(*it))) {
            let detail = "this order needs history from the archive, which is slow, and a hold on its part cannot wait";
            self.end_wait(ticket, Err(Error::new(Code::ArchiveStalled, detail)));
        }
        for (ticket, _) in Vec::from_iter(self.cold.holds.extract_if(.., |_, until_ms| now_ms >= *until_ms)) {
            self.end_wait(ticket, Ok(None));
        }
    }

    fn warm_for_holds(&mut self) {
        let floor = self.exchange.floor_position();
        if floor == self.cold.warm_floor || std::mem::replace(&mut self.cold.is_warming, true) {
            return;
        }
        self.plant.sweeping.on_rise();
        self.read(Class::Bulk, Plant::touch_essentials, move |core, touched| {
            core.cold.is_warming = false;
            // Any other error is met again, and reported, by whatever needs that history.
            if touched.is_ok() || touched.is_err_and(|error| error.unfetched().is_none()) {
                core.cold.warm_floor = floor;
            }
        });
    }
}
