//! The jobs that load cold orders' lanes while ticks go on.

use crate::core::Core;
use crate::core::releases::Clock;
use crate::{Replica, TickInput, WaitingOrder, Warmed};
use std::sync::Arc;
use twinlaw_exchange::Class;

/// Jobs that warm orders at once.
const WARMING_MAX: usize = 5;
/// A tick that spent longer than this on loading, and half a millisecond for each order, may have waited for the disk.
const SLOW_LOADING_MS: u64 = 10;
/// How long all orders are then warmed side by side.
const ALL_COLD_MS: u64 = 2_000;

/// Loads a tick's lanes, and says whether that waited long for the disk.
pub(in crate::core) fn preload(replica: &Replica, input: &TickInput, clock: &Clock) -> (Warmed, bool) {
    let (began_ms, warmed) = (clock.steady_ms(), replica.preload(input));
    (warmed, was_slow_disk(input.orders.len(), clock.steady_ms() - began_ms))
}

/// Whether loading, which has just ended on this thread, waited long for the disk. Waiting for a core takes as
/// long, but more jobs would only make that worse.
fn was_slow_disk(orders: usize, loading_ms: u64) -> bool {
    loading_ms > SLOW_LOADING_MS + orders as u64 / 2 && may_have_read_the_disk()
}

/// Since the last call on this thread.
#[cfg(target_os = "linux")]
fn may_have_read_the_disk() -> bool {
    use nix::sys::resource::{UsageWho, getrusage};
    use std::cell::Cell;
    thread_local!(static READ_BLOCKS: Cell<std::ffi::c_long> = const { Cell::new(0) });
    let has_read = |now| READ_BLOCKS.replace(now) < now;
    getrusage(UsageWho::RUSAGE_THREAD).ok().is_none_or(|usage| has_read(usage.block_reads()))
}

#[cfg(not(target_os = "linux"))]
fn may_have_read_the_disk() -> bool {
    true
}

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

    pub(in crate::core) fn note_loading(&mut self, was_slow_disk: bool) {
        if was_slow_disk {
            self.plant.queue.all_cold_until_ms = self.now.steady_ms + ALL_COLD_MS;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_loading_that_read_nothing_is_not_blamed_on_the_disk() {
        // The first calls may follow this thread's reading of its own program.
        assert!((0..10).any(|_| !was_slow_disk(1, 1_000)));
    }
}
