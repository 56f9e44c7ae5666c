//! Releases that wait until this plant has heard from enough others since they came.

use super::Core;
use super::queue::Submitted;
use super::start::listed;
use crate::plant::Touch;
use crate::{Code, Error};
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use twinlaw_store::Verified;

/// How long a release waits before it is refused.
const WAIT_MS_MAX: u64 = 30_000;

/// Reads the steady clock from inside a job, which may run long after the core has started it.
#[derive(Clone)]
pub(super) enum Clock {
    /// As the core was last told.
    Told(Arc<AtomicU64>),
    Since(std::time::Instant),
}

impl Clock {
    pub fn tell(&self, steady_ms: u64) {
        if let Clock::Told(told) = self {
            told.store(steady_ms, Relaxed);
        }
    }

    pub fn steady_ms(&self) -> u64 {
        match self {
            Clock::Told(told) => told.load(Relaxed),
            Clock::Since(zero) => zero.elapsed().as_millis() as u64,
        }
    }
}

/// With when each is given up, the earliest first.
#[derive(Default)]
pub(super) struct Releases {
    waiting: VecDeque<(u64, Submitted)>,
    size_bytes: usize,
    /// When the plant was last out of touch while one waited.
    out_of_touch_ms: Option<u64>,
}

impl Releases {
    pub fn len(&self) -> usize {
        self.waiting.len()
    }

    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub fn wake_ms(&self) -> Option<u64> {
        self.waiting.front().map(|(due_ms, _)| *due_ms)
    }
}

impl Core {
    /// The held suffixes that an order on this part would be judged against now.
    pub fn deferred_on(&self, part: &str) -> Vec<Arc<Verified>> {
        self.exchange.deferred_by_part().touching(part)
    }

    pub(super) fn touch_for_tick(&mut self) -> Option<Touch> {
        let (lease, clock) = (self.exchange.touch_lease()?, self.clock.clone());
        Some(Touch { lease, steady_ms: Box::new(move || clock.steady_ms()) })
    }

    fn is_in_touch(&mut self) -> bool {
        self.exchange.touch_lease().is_none_or(|lease| lease.covers(self.now.steady_ms))
    }

    /// The plants that have not been heard, while they are so many that releases wait.
    pub(super) fn out_of_touch_with(&mut self) -> Vec<String> {
        if self.is_in_touch() { Vec::new() } else { self.exchange.unheard_plants() }
    }

    pub(super) fn await_touch(&mut self, mut submitted: Submitted) {
        let now_ms = self.now.steady_ms;
        let due_ms = *submitted.unheard_ms.get_or_insert(now_ms) + WAIT_MS_MAX;
        if now_ms >= due_ms
            && let unheard @ [_, ..] = &self.out_of_touch_with()[..]
        {
            let detail = format!(
                "this plant has not heard from {} in the last 5 s, so it may lack a hold, and nothing was written: send \
                 the order again later, to another plant, or with \"allow_stale\": true",
                listed(unheard)
            );
            let detail = self.exchange.with_dial_trouble(detail);
            return submitted.answer(Err(Error::new(Code::OutOfTouch, detail)));
        }
        self.exchange.hear_plants_after(submitted.since_ms);
        submitted.warmed = submitted.warmed.take().filter(|_| !submitted.is_large() && self.is_in_touch());
        let releases = &mut self.plant.releases;
        releases.size_bytes += submitted.order.size_bytes();
        let place = releases.waiting.partition_point(|(earlier_ms, _)| *earlier_ms <= due_ms);
        releases.waiting.insert(place, (due_ms, submitted));
    }

    /// One whose time is up goes to a tick too, since it may have got a receipt meanwhile under the same key.
    pub(super) fn resume_releases(&mut self) {
        if self.plant.releases.waiting.is_empty() {
            return;
        }
        let now_ms = self.now.steady_ms;
        let (is_in_touch, lease, plant) = (self.is_in_touch(), self.exchange.touch_lease(), &mut self.plant);
        plant.releases.out_of_touch_ms = plant.releases.out_of_touch_ms.max((!is_in_touch).then_some(now_ms));
        let is_heard =
            |it: &Submitted| is_in_touch && lease.as_ref().is_none_or(|lease| lease.is_newer_than(it.since_ms));
        while let Some((_, mut submitted)) = plant.releases.waiting.pop_front_if(|it| is_heard(&it.1) || it.0 <= now_ms)
        {
            submitted.was_out_of_touch |= plant.releases.out_of_touch_ms >= submitted.unheard_ms;
            plant.releases.size_bytes -= submitted.order.size_bytes();
            plant.queue.resubmit(submitted, now_ms);
        }
    }
}
