//! Releases that wait until this plant has heard from enough others since they came.

use super::queue::{LARGE_ORDER_BYTES, Submitted, Ticket};
use super::start::listed;
use super::{OrderAnswer, PlantCore, Reply};
use crate::WaitingOrder;
use crate::plant::Touch;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use twinlaw_exchange::TOUCH_MS;
use twinlaw_replica::{Code, Error};
use twinlaw_store::Verified;

/// How long after it came a release is refused.
const WAIT_MS_MAX: u64 = 30_000;
/// How long a repeated release waits for the other plants. By then a plant has either heard them, or is out of touch.
const REPEAT_WAIT_MS_MAX: u64 = TOUCH_MS;
/// A new release goes to a tick after this long even if the others have not been heard, since it may have a receipt already.
const FIRST_WAIT_MS_MAX: u64 = 300;
/// While the plant is cut off, a release is refused early once another kind of order has waited so long behind it.
const IN_THE_WAY_MS_MAX: u64 = 1_000;
const IN_THE_WAY_LOOK_MS: u64 = 250;

/// Whether a plant has heard enough others since a repeated release came.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum RepeatHearing {
    Heard,
    Waits { asked_ms: u64 },
}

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

/// Their places in the queue, each with the time after which plants must be heard, and when it is given up.
#[derive(Default)]
pub(super) struct Releases {
    waiting: BTreeMap<Ticket, (u64, u64)>,
    asked: BTreeSet<(u64, Ticket)>,
    due: BTreeSet<(u64, Ticket)>,
    /// When the plant was last out of touch while one waited.
    out_of_touch_ms: Option<u64>,
    /// When to look again for those that are in the way.
    look_ms: Option<u64>,
}

impl Releases {
    pub fn wake_ms(&self) -> Option<u64> {
        self.due.first().map(|(due_ms, _)| self.look_ms.map_or(*due_ms, |look_ms| look_ms.min(*due_ms)))
    }
}

impl PlantCore {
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

    /// Whether too few plants answer for a release, even if this plant heard enough of them a moment ago.
    fn is_cut_off(&mut self) -> bool {
        let (me, counted) = (self.replica.identity().enrolment().name(), self.exchange.counted_plants());
        let answering = self.exchange.plants().filter(|plant| plant.responsive).map(|plant| plant.enrolment.name());
        let answering = BTreeSet::from_iter(answering.chain([me]).filter(|name| counted.contains(*name))).len();
        !self.is_in_touch() || (2 * answering <= counted.len() && self.exchange.plants().any(|plant| !plant.responsive))
    }

    /// The plants that have not been heard, while they are so many that releases wait.
    pub(super) fn out_of_touch_with(&mut self) -> Vec<String> {
        match self.is_in_touch() {
            true => Vec::new(),
            false if self.replica.is_ready() && self.exchange.quorums().is_empty() => vec!["its fleet".to_owned()],
            false => self.exchange.unheard_plants(),
        }
    }

    /// A tick could only send a new release back to wait, so it waits at once. A large one loads its lanes meanwhile.
    pub(super) fn submit_release(&mut self, order: WaitingOrder, reply: Reply<OrderAnswer>) {
        if let Err(error) = self.check_archives_heard() {
            return reply(Err(error));
        }
        let now_ms = self.now.steady_ms;
        self.exchange.hear_plants_after(now_ms);
        let must_wait = self.exchange.touch_lease().is_some_and(|it| it.covers(now_ms) && !it.is_newer_than(now_ms));
        if !must_wait || order.size_bytes() >= LARGE_ORDER_BYTES {
            return self.plant.queue.submit(order, Some(reply), now_ms);
        }
        let submitted = self.plant.queue.number(order, Some(reply), now_ms);
        self.park_release(submitted, now_ms + FIRST_WAIT_MS_MAX);
    }

    pub(super) fn await_touch(&mut self, mut submitted: Submitted) {
        let since_ms = submitted.since_ms;
        let is_overdue = self.now.steady_ms >= since_ms + WAIT_MS_MAX && !self.is_in_touch();
        if is_overdue || (submitted.is_in_the_way && self.is_cut_off()) {
            let detail = self.why_out_of_touch(
                "and has not decided the order: send it again under its key later, to another plant, or with \"allow_stale\": true",
            );
            return submitted.answer(Err(Error::new(Code::OutOfTouch, detail)));
        }
        // A plant that is in touch has either heard the others 5 s later, or is no longer.
        let (came_ms, limit_ms) = (submitted.order.came_ms, since_ms + WAIT_MS_MAX);
        let due_ms = if self.now.steady_ms < limit_ms { limit_ms } else { came_ms + TOUCH_MS };
        self.exchange.hear_plants_after(came_ms);
        submitted.warmed = submitted.warmed.take().filter(|_| self.is_in_touch());
        self.park_release(submitted, due_ms);
    }

    fn why_out_of_touch(&mut self, consequence: &str) -> String {
        let unheard = Some(listed(&self.out_of_touch_with())).filter(|names| !names.is_empty());
        let unheard = unheard.as_deref().unwrap_or("enough plants");
        let span = if self.is_in_touch() { "since the order came" } else { "in the last 5 s" };
        let detail = format!("this plant has not heard from {unheard} {span}, so it may lack a hold, {consequence}");
        let trouble = self.exchange.counting_trouble().map(|trouble| format!(". Note that {trouble}"));
        self.exchange.with_dial_trouble(detail + &trouble.unwrap_or_default())
    }

    /// A repeated release answers for now, so its plant must hear the others as it does for a new release. The first call asks
    /// them, and gives the `asked_ms` for the later calls.
    pub fn hear_for_repeat(
        &mut self,
        order: &WaitingOrder,
        asked_ms: Option<u64>,
    ) -> twinlaw_replica::Result<RepeatHearing> {
        let now_ms = self.now.steady_ms;
        if order.releases() && self.replica.releases_stopped() {
            self.require_able(order)?;
        }
        let Some(lease) = self.exchange.touch_lease().filter(|_| order.needs_touch()) else {
            return Ok(RepeatHearing::Heard);
        };
        let asked_ms = asked_ms.unwrap_or(now_ms);
        if lease.covers(now_ms) && lease.is_newer_than(asked_ms) {
            return Ok(RepeatHearing::Heard);
        }
        if now_ms >= asked_ms + REPEAT_WAIT_MS_MAX {
            return Err(Error::new(Code::OutOfTouch, self.why_out_of_touch("which another plant may have")));
        }
        self.exchange.hear_plants_after(asked_ms);
        Ok(RepeatHearing::Waits { asked_ms })
    }

    fn park_release(&mut self, submitted: Submitted, due_ms: u64) {
        let came_ms = submitted.order.came_ms;
        let (ticket, releases) = (self.plant.queue.park(submitted), &mut self.plant.releases);
        releases.waiting.insert(ticket, (came_ms, due_ms));
        releases.asked.insert((came_ms, ticket));
        releases.due.insert((due_ms, ticket));
    }

    /// One whose time is up goes to a tick too, since it may have got a receipt meanwhile under the same key.
    pub(super) fn resume_releases(&mut self) {
        if self.plant.releases.waiting.is_empty() {
            return;
        }
        let (now_ms, is_in_touch, lease) = (self.now.steady_ms, self.is_in_touch(), self.exchange.touch_lease());
        let may_look = self.plant.releases.look_ms <= Some(now_ms);
        let is_cut_off = may_look && self.is_cut_off();
        let (releases, queue) = (&mut self.plant.releases, &mut self.plant.queue);
        releases.out_of_touch_ms = releases.out_of_touch_ms.max((!is_in_touch).then_some(now_ms));
        let mut in_the_way = Vec::new();
        if may_look {
            releases.look_ms = Some(now_ms + IN_THE_WAY_LOOK_MS);
        }
        if is_cut_off {
            in_the_way = queue.mark_in_the_way(now_ms.saturating_sub(IN_THE_WAY_MS_MAX));
        }
        let is_heard = |(came_ms, _): &&(u64, Ticket)| {
            is_in_touch && lease.as_ref().is_none_or(|lease| lease.is_newer_than(*came_ms))
        };
        loop {
            let is_due = |(due_ms, _): &&(u64, Ticket)| *due_ms <= now_ms;
            let next = releases.asked.first().filter(is_heard).or(releases.due.first().filter(is_due));
            let Some(ticket) = next.map(|(_, ticket)| *ticket).or_else(|| in_the_way.pop()) else { return };
            let Some((came_ms, due_ms)) = releases.waiting.remove(&ticket) else { continue };
            releases.asked.remove(&(came_ms, ticket));
            releases.due.remove(&(due_ms, ticket));
            if let Some(submitted) = queue.wake(ticket, now_ms) {
                submitted.was_out_of_touch |= releases.out_of_touch_ms >= Some(submitted.since_ms);
            }
        }
    }
}
