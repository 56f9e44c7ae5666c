//! When a plant looks for lanes that are owed a recall's void, and whether it is the one to write them.
//!
//! Every plant looks, and one writes. The plant in reach with the least id writes at once. Each other waits its turn for
//! as long as any plant's voids keep coming, so it takes over from one that has died, is cut off or cannot write.

use super::PlantCore;
use super::plant::FAILURE_REST_MS;
use crate::{OrderAnswer, Sweep, Swept, WaitingOrder};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use twinlaw_exchange::{Class, Commit};
use twinlaw_history::OrderId;
use twinlaw_laws::RECALLS;
use twinlaw_replica::{Reply, Result};

/// How long a plant sees no voids come before it writes them, for each plant ahead of it.
const TURN_MS: u64 = 2_000;
/// The pause after a step that left nothing to do but wait.
const PAUSE_MS: u64 = 50;
/// The same while the archive is down.
const COLD_PAUSE_MS: u64 = 200;

pub(super) struct Sweeping {
    /// None while a job has it.
    sweep: Option<Sweep>,
    is_due: bool,
    has_recalls: bool,
    next_ms: u64,
    /// Its order's reply holds a clone. Only one is ever in the queue, so a recall of any size holds up no other. The
    /// reply sets it if the order failed.
    in_flight: Arc<AtomicBool>,
    /// Since when voids have been owed, and no other plant was seen to write any.
    neglected_ms: Option<u64>,
    is_writer: bool,
    last_order: Option<OrderId>,
}

impl Default for Sweeping {
    fn default() -> Self {
        let (has_recalls, next_ms, in_flight, neglected_ms, is_writer, last_order) = Default::default();
        Sweeping {
            sweep: Some(Sweep::default()),
            is_due: true,
            has_recalls,
            next_ms,
            in_flight,
            neglected_ms,
            is_writer,
            last_order,
        }
    }
}

impl Sweeping {
    /// Until the fleet has had a recall, this look-up in memory is all that a commit costs.
    pub fn on_commit(&mut self, commit: &Commit) {
        self.has_recalls |= commit.suffix.touches(RECALLS) || commit.suffix.has_voids_of_recalls();
        self.is_due |= self.has_recalls;
    }

    pub fn on_rise(&mut self) {
        self.is_due |= self.has_recalls;
    }

    /// When the next step is due, if nothing else is awaited.
    pub fn wake_ms(&self) -> Option<u64> {
        (self.is_due && self.sweep.is_some() && Arc::strong_count(&self.in_flight) == 1).then_some(self.next_ms)
    }
}

impl PlantCore {
    /// Says that the catalogue has marked parts that may be owed a step for struck values.
    pub fn on_marked_parts(&mut self) {
        self.plant.sweeping.is_due = true;
    }

    /// Queues one of the plant's own orders out of its turn.
    pub fn write_owed(&mut self, order: WaitingOrder, reply: Reply<OrderAnswer>) {
        self.plant.queue.submit(order, Some(reply), self.now.steady_ms);
    }

    pub(super) fn sweep_for_recalls(&mut self) {
        let sweeping = &mut self.plant.sweeping;
        sweeping.is_due |= self.exchange.take_news_of_lags() && sweeping.has_recalls;
        let is_due = sweeping.wake_ms().is_some_and(|due_ms| due_ms <= self.now.steady_ms);
        let Some(mut sweep) = sweeping.sweep.take_if(|_| is_due) else { return };
        if sweeping.in_flight.swap(false, Ordering::AcqRel) {
            sweep.on_order_failed();
            (sweeping.sweep, sweeping.next_ms) = (Some(sweep), self.now.steady_ms + FAILURE_REST_MS);
            return;
        }
        sweeping.is_due = false;
        self.job(
            Class::Bulk,
            move |replica| (twinlaw_archive::noting(|| sweep.step(replica)), sweep),
            |core, ((swept, missed), mut sweep)| {
                let has_order = swept.as_ref().is_ok_and(|swept| swept.order.is_some());
                core.on_swept(swept);
                let Some(cold) = missed else { return core.plant.sweeping.sweep = Some(sweep) };
                core.fetch_then(cold, twinlaw_exchange::Patience::Short, move |core, fetched| {
                    let sweeping = &mut core.plant.sweeping;
                    if fetched.is_err() {
                        sweep.on_fetch_failed();
                        sweeping.next_ms =
                            sweeping.next_ms.max(core.now.steady_ms + if has_order { 0 } else { COLD_PAUSE_MS });
                    }
                    (sweeping.sweep, sweeping.is_due) = (Some(sweep), true);
                });
            },
        );
    }

    fn on_swept(&mut self, swept: Result<Swept>) {
        let (now_ms, me, sweeping) = (self.now.steady_ms, self.replica.identity().id(), &mut self.plant.sweeping);
        let swept = match swept {
            Ok(swept) => swept,
            Err(error) if error.unfetched().is_some() || error.is_below_floor() => return sweeping.is_due = true,
            Err(error) => {
                tracing::warn!(%error, "cannot look for values of recalled gauges");
                (sweeping.is_due, sweeping.next_ms) = (true, now_ms + FAILURE_REST_MS);
                return;
            }
        };
        // What was committed while the job ran may have been after its snapshot.
        sweeping.is_due |= swept.more || swept.has_recalls && !sweeping.has_recalls;
        sweeping.has_recalls |= swept.has_recalls;
        let Some(order) = swept.order else {
            (sweeping.neglected_ms, sweeping.is_writer) = (None, sweeping.is_writer && swept.more);
            sweeping.is_due |= swept.is_stalled;
            let pause_ms = if swept.is_stalled { FAILURE_REST_MS } else { PAUSE_MS };
            sweeping.next_ms = now_ms + if swept.more { 0 } else { pause_ms };
            return;
        };
        if let Some(other) = swept.other_writer {
            (sweeping.neglected_ms, sweeping.is_writer) = (None, sweeping.is_writer && me < other);
        }
        let ahead = self.exchange.plants().filter(|it| it.responsive && it.ready && it.enrolment.id() < me).count();
        sweeping.is_writer |= now_ms >= *sweeping.neglected_ms.get_or_insert(now_ms) + ahead as u64 * TURN_MS;
        // An order that left the same voids owed is not sent again at once.
        let is_repeat = sweeping.is_writer && sweeping.last_order.replace(order.id()) == Some(order.id());
        let pause_ms = if !sweeping.is_writer { PAUSE_MS } else { u64::from(is_repeat) * FAILURE_REST_MS };
        (sweeping.is_due, sweeping.next_ms) = (true, now_ms + pause_ms);
        if sweeping.is_writer {
            let in_flight = sweeping.in_flight.clone();
            let reply = move |answer: Result<_>| in_flight.store(answer.is_err(), Ordering::Release);
            self.plant.queue.submit(order, Some(Box::new(reply)), now_ms);
        }
    }
}
