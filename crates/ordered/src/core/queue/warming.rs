//! The jobs that load cold orders' lanes while ticks go on.

use crate::core::PlantCore;
use crate::core::releases::Clock;
use crate::{Plant, TickInput, WaitingOrder, Warmed};
use std::sync::Arc;
use twinlaw_exchange::Class;

/// Jobs that warm orders at once. Holds may have one more.
const WARMING_MAX: usize = 5;
/// A tick that spent longer than this on loading, and half a millisecond for each order, may have waited for the disk.
const SLOW_LOADING_MS: u64 = 10;
/// How long all orders are then warmed side by side.
const ALL_COLD_MS: u64 = 2_000;
/// It must also have slept this often, and once more for each order. A few stray reads are not worth a job for every order.
const SLEEPS_MIN: u64 = 3;

/// What this thread has done so far.
#[derive(Clone, Copy)]
struct Usage {
    read_blocks: u64,
    sleeps: u64,
}

/// Loads a tick's lanes, and says whether that waited long for the disk.
pub(in crate::core) fn preload(replica: &Plant, input: &TickInput, clock: &Clock) -> (Warmed, bool) {
    let (began_ms, before, warmed) = (clock.steady_ms(), usage(), replica.preload(input));
    (warmed, was_slow_disk(input.orders.len() as u64, clock.steady_ms() - began_ms, || before.zip(usage())))
}

/// Waiting for a core takes as long, but more jobs would only make that worse.
fn was_slow_disk(orders: u64, loading_ms: u64, usages: impl FnOnce() -> Option<(Usage, Usage)>) -> bool {
    let has_waited = |(before, after): (Usage, Usage)| {
        after.read_blocks > before.read_blocks && after.sleeps >= before.sleeps + SLEEPS_MIN + orders
    };
    loading_ms > SLOW_LOADING_MS + orders / 2 && usages().is_none_or(has_waited)
}

#[cfg(target_os = "linux")]
fn usage() -> Option<Usage> {
    let usage = nix::sys::resource::getrusage(nix::sys::resource::UsageWho::RUSAGE_THREAD).ok()?;
    Some(Usage { read_blocks: usage.block_reads() as u64, sleeps: usage.voluntary_context_switches() as u64 })
}

#[cfg(not(target_os = "linux"))]
fn usage() -> Option<Usage> {
    None
}

impl PlantCore {
    pub(super) fn trial(&mut self, orders: Vec<WaitingOrder>, joins: Vec<String>) -> TickInput {
        let (unsettled, deferred) = (self.exchange.unsettled(), self.exchange.deferred_by_part());
        TickInput { orders, joins, unsettled, deferred, now_ms: self.now.wall_ms, ..TickInput::default() }
    }

    pub(in crate::core) fn warm_queue(&mut self) {
        while self.plant.queue.warming_jobs <= WARMING_MAX {
            let is_last = self.plant.queue.warming_jobs == WARMING_MAX;
            let (tickets, orders): (Vec<_>, Vec<_>) = self.plant.queue.take_cold(is_last).into_iter().unzip();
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
                    // Unless all orders come this way, these are large or have waited for company once already.
                    if !core.plant.queue.warms_all(core.now.steady_ms) {
                        core.plant.gathering.cut_short(core.now.steady_ms);
                    }
                },
            );
        }
    }

    /// Every order would wait while the core freed a large order's lanes.
    pub(in crate::core) fn free_apart(&mut self, mut warmed: Vec<Arc<Warmed>>) {
        warmed.retain(|it| it.is_large());
        if !warmed.is_empty() {
            self.job(Class::Urgent, move |_| drop(warmed), |_, ()| {});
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
    fn slow_loading_that_read_nothing_or_seldom_slept_is_not_blamed_on_the_disk() {
        let is_blamed = |(read_blocks, sleeps)| {
            was_slow_disk(16, 1_000, || Some((Usage { read_blocks: 0, sleeps: 0 }, Usage { read_blocks, sleeps })))
        };
        assert_eq!([(0, 50), (64, 5), (400, 50)].map(is_blamed), [false, false, true]);
    }
}
