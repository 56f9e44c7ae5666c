//! The jobs that load cold orders' lanes while ticks go on.

use crate::core::Core;
use crate::{TickInput, WaitingOrder};
use std::sync::Arc;
use twinlaw_exchange::Class;

/// Jobs that warm orders at once.
const WARMING_MAX: usize = 5;
/// A tick that spent longer than this on loading, and half a millisecond for each order, has waited for the disk.
const SLOW_LOADING_MS: u64 = 10;
/// How long all orders are then warmed side by side.
const ALL_COLD_MS: u64 = 2_000;

impl Core {
    pub(super) fn trial(&mut self, orders: Vec<WaitingOrder>, joins: Vec<String>) -> TickInput {
        let (unsettled, deferred) = (self.exchange.unsettled(), self.exchange.deferred_by_part());
        TickInput { orders, joins, unsettled, deferred, now_ms: self.now.wall_ms, ..TickInput::default() }
    }

    pub(in crate::core) fn warm_queue(&mut self) {
        while self.plant.queue.warming_jobs < WARMING_MAX {
            let (tickets, orders): (Vec<_>, Vec<_>) = self.plant.queue.take_cold().into_iter().unzip();
            if tickets.is_empty() {
                return;
            }
            self.plant.queue.warming_jobs += 1;
            let trial = self.trial(orders, Vec::new());
            self.job(
                Class::Urgent,
                move |replica| Arc::new(replica.warm(&trial)),
                move |core, warmed| {
                    core.plant.queue.warming_jobs -= 1;
                    core.plant.queue.on_warmed(&tickets, &warmed);
                },
            );
        }
    }

    pub(in crate::core) fn note_loading(&mut self, orders: usize, loading_ms: u64) {
        if loading_ms > SLOW_LOADING_MS + orders as u64 / 2 {
            self.plant.queue.all_cold_until_ms = self.now.steady_ms + ALL_COLD_MS;
        }
    }
}
