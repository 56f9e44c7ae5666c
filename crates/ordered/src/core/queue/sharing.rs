//! A loaded plant shares the work of its orders with its site: mates load the lanes and judge, and the plant decides.
//!
//! Shortly before each tick, one *round* puts the orders that have gathered to the mates, each part always to the same one. The
//! tick takes an [opinion](crate::Opinion) only if it is what the plant would have found itself.
//!
//! # Invariants
//!
//! - An order keeps its place in the queue meanwhile, and only this plant's tick checks its token, its key and its touch.
//! - An order is put to a mate at most once, and is ready again when its round ends.
//! - A round ends in bounded time, and a tick waits only for a round that began before the tick was due.

use super::{Queue, Stage, Ticket};
use crate::Plant;
use crate::core::PlantCore;
use crate::plant::{OPINION_BYTES_MAX, SHARED_ORDER_BYTES_MAX};
use bytes::Bytes;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use twinlaw_exchange::{Class, Consultation, LinkId};
use twinlaw_history::WriterId;

/// A round begins this long before its tick, which is about what a mate takes. Orders gather for at least half as long.
const LEAD_MS: u64 = 6;
/// Once a mate has answered, the others get as long again, and at least this. While none has, it may be this plant that is slow.
const STRAGGLER_MS: u64 = 12;
const ROUND_MS_MAX: u64 = 100;
const ROUND_ORDERS_MAX: usize = 256;
/// A mate that was late, or had no time, is passed over for a while. That doubles each time, and halves with each answer.
const REST_MS: RangeInclusive<u64> = 100..=8_000;
/// A mate gives opinions while its cores are no fuller than this, or are emptier than the asker's by the margin.
const SPARE_LOAD_PERCENT: u64 = 75;
const MARGIN_PERCENT: u64 = 15;
/// Jobs in which a plant judges for its mates at once.
const OPINING_JOBS_MAX: usize = 3;
const VERSION: &str = env!("CARGO_PKG_VERSION");

/// When a plant asks its mates to judge its orders.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum ShareOrders {
    /// Sharing takes up to a fifth off a loaded plant's processor time. It is off since it costs a receipt 4 ms, and no run
    /// has yet shown a client any gain. See `journal/sharing-orders.md`.
    #[default]
    Never,
    /// While it has several times its share of the fleet's orders.
    WhenLoaded,
    /// Also where that gains nothing. It is for tests.
    Always,
}

struct Round {
    began_ms: u64,
    ends_ms: u64,
    at_ms: i64,
    /// The mates that have yet to answer, each with the orders that it was sent.
    awaited: BTreeMap<LinkId, (WriterId, Vec<Ticket>)>,
}

#[derive(Default)]
struct Rest {
    length_ms: u64,
    until_ms: u64,
}

#[derive(Default)]
pub(in crate::core) struct Sharing {
    rounds: u64,
    round: Option<Round>,
    /// When the next round begins, once an order waits for it.
    due_ms: Option<u64>,
    rests: BTreeMap<WriterId, Rest>,
    /// When to look again for mates, after a round has found none.
    look_ms: u64,
    opining_jobs: usize,
    /// Since the start, the orders that were decided by an opinion.
    pub shared_orders: u64,
}

impl Sharing {
    pub fn wake_ms(&self) -> Option<u64> {
        self.round.as_ref().map(|round| round.ends_ms).or(self.due_ms)
    }

    /// Whether a tick that is due at this time should wait for opinions.
    pub fn holds_up(&self, tick_ms: u64) -> bool {
        self.round.as_ref().is_some_and(|round| round.began_ms <= tick_ms)
    }

    fn pass_over(&mut self, mate: WriterId, now_ms: u64) {
        let rest = self.rests.entry(mate).or_default();
        rest.length_ms = (2 * rest.length_ms).clamp(*REST_MS.start(), *REST_MS.end());
        rest.until_ms = now_ms + rest.length_ms;
    }
}

/// The mate for the part with this hash. When a mate comes or goes, only its own parts move.
fn mate_for(part: u64, mates: &[(LinkId, WriterId)]) -> Option<(LinkId, WriterId)> {
    mates.iter().copied().max_by_key(|(_, mate)| xxhash_rust::xxh3::xxh3_64_with_seed(&mate.0, part))
}

impl Queue {
    /// An order may have been dropped while its mate was judging it.
    fn end_consultation(&mut self, ticket: Ticket, opinion: Option<(i64, Bytes)>) {
        if self.entries.get(&ticket).is_some_and(|entry| entry.stage == Stage::Consulting) {
            self.change(ticket, |entry| (entry.stage, entry.submitted.opinion) = (Stage::Ready, opinion));
        }
    }
}

impl PlantCore {
    /// How many of this plant's orders its mates have judged since its start.
    pub fn shared_orders(&self) -> u64 {
        self.plant.sharing.shared_orders
    }

    pub(in crate::core) fn advance_sharing(&mut self) {
        let (now_ms, sharing, queue) = (self.now.steady_ms, &mut self.plant.sharing, &mut self.plant.queue);
        queue.is_sharing = match self.config.share_orders {
            ShareOrders::Never => return,
            ShareOrders::WhenLoaded => self.exchange.has_most_orders() && now_ms >= sharing.look_ms,
            ShareOrders::Always => now_ms >= sharing.look_ms,
        };
        let ended = sharing.round.take_if(|round| round.awaited.is_empty() || now_ms >= round.ends_ms);
        for (mate, tickets) in ended.into_iter().flat_map(|round| round.awaited.into_values()) {
            sharing.pass_over(mate, now_ms);
            tickets.into_iter().for_each(|ticket| queue.end_consultation(ticket, None));
        }
        if queue.unshared.is_empty() {
            return sharing.due_ms = None;
        }
        let wait_ms = || match self.exchange.wait_ms_ahead_of_tick(LEAD_MS) {
            wait_ms if self.exchange.is_on_a_beat() => wait_ms,
            wait_ms => wait_ms.max(LEAD_MS / 2),
        };
        let due_ms = *sharing.due_ms.get_or_insert_with(|| now_ms + wait_ms());
        if sharing.round.is_none() && (now_ms >= due_ms || queue.unshared.len() >= ROUND_ORDERS_MAX) {
            self.begin_round();
        }
    }

    fn begin_round(&mut self) {
        let (now_ms, is_always) = (self.now.steady_ms, self.config.share_orders == ShareOrders::Always);
        let (sharing, queue) = (&mut self.plant.sharing, &mut self.plant.queue);
        let mut mates = self.exchange.mates_with_time();
        mates.retain(|(_, mate)| sharing.rests.get(mate).is_none_or(|rest| now_ms >= rest.until_ms));
        if mates.is_empty() {
            sharing.look_ms = now_ms + REST_MS.start();
        }
        let (mut shares, mut room) = (BTreeMap::<_, (Vec<_>, Vec<_>)>::new(), ROUND_ORDERS_MAX);
        while let Some(ticket) = queue.unshared.first().copied().filter(|_| room > 0) {
            let order = &queue.entries[&ticket].submitted.order;
            // A lane that is in memory here costs little, and is likely to be so busy that an opinion would be outdated.
            let is_worth_it = is_always || !order.order().parts().all(|part| self.replica.is_folded(part));
            let share = mate_for(order.part_hashes()[0], &mates).filter(|_| is_worth_it).zip(order.json.clone());
            let stage = if share.is_some() { Stage::Consulting } else { Stage::Ready };
            queue.change(ticket, |entry| (entry.stage, entry.submitted.order.json) = (stage, None));
            if let Some((mate, json)) = share {
                shares.entry(mate).or_default().extend([(ticket, json)]);
                room -= 1;
            }
        }
        sharing.rounds += 1;
        let (number, at_ms, mut awaited) = (sharing.rounds, self.now.wall_ms, BTreeMap::new());
        let spare_percent = SPARE_LOAD_PERCENT.max(self.exchange.load_percent().saturating_sub(MARGIN_PERCENT));
        let load_percent_max = if is_always { u64::MAX } else { spare_percent };
        for ((link, mate), (tickets, orders)) in shares {
            let version = VERSION.to_owned();
            self.exchange.consult(link, Consultation { number, version, at_ms, load_percent_max, orders });
            awaited.insert(link, (mate, tickets));
        }
        let ends_ms = now_ms + ROUND_MS_MAX;
        sharing.round = (!awaited.is_empty()).then_some(Round { began_ms: now_ms, ends_ms, at_ms, awaited });
        sharing.due_ms = (!queue.unshared.is_empty()).then_some(now_ms);
        let wait_ms = if self.exchange.is_on_a_beat() { self.exchange.tick_wait_ms().min(LEAD_MS) } else { 0 };
        self.plant.gathering.load_now(now_ms, wait_ms);
    }

    pub(in crate::core) fn on_opinions(&mut self, link: LinkId, number: u64, opinions: Vec<Option<Bytes>>) {
        let (sharing, queue) = (&mut self.plant.sharing, &mut self.plant.queue);
        let Some(round) = sharing.round.as_mut().filter(|_| number == sharing.rounds) else { return };
        let (Some((mate, tickets)), at_ms) = (round.awaited.remove(&link), round.at_ms) else { return };
        if opinions.len() == tickets.len() {
            let now_ms = self.now.steady_ms;
            round.ends_ms = round.ends_ms.min(now_ms + STRAGGLER_MS.max(now_ms - round.began_ms));
            sharing.rests.entry(mate).and_modify(|rest| rest.length_ms /= 2);
        } else {
            sharing.pass_over(mate, self.now.steady_ms);
        }
        for (ticket, opinion) in tickets.into_iter().zip(opinions.into_iter().chain(std::iter::repeat(None))) {
            queue.end_consultation(ticket, opinion.filter(|it| it.len() <= OPINION_BYTES_MAX).map(|it| (at_ms, it)));
        }
    }

    pub(in crate::core) fn on_consulted(&mut self, asker: LinkId, asked: Consultation) {
        let Consultation { number, version, at_ms, load_percent_max, orders } = asked;
        let is_in_bounds =
            orders.len() <= ROUND_ORDERS_MAX && orders.iter().all(|it| it.len() <= SHARED_ORDER_BYTES_MAX);
        let has_time = self.plant.sharing.opining_jobs < OPINING_JOBS_MAX
            && self.exchange.load_percent() <= load_percent_max
            && !self.plant.is_pressed();
        if !(is_in_bounds && has_time && version == VERSION && self.replica.is_ready()) {
            return self.exchange.opine(asker, number, Vec::new());
        }
        self.plant.sharing.opining_jobs += 1;
        let input = crate::TickInput { now_ms: at_ms, ..self.trial(Vec::new(), Vec::new()) };
        self.job(
            Class::Urgent,
            move |replica: &Plant| replica.opinions_on(&orders, &input),
            move |core, opinions| {
                core.plant.sharing.opining_jobs -= 1;
                core.exchange.opine(asker, number, opinions);
            },
        );
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_are_shared_evenly_and_only_those_of_a_mate_that_goes_move() {
        let mates = Vec::from_iter((0..3).map(|n| (LinkId(n), WriterId([n as u8; 32]))));
        let chosen = |mates: &[_]| Vec::from_iter((0..3_000).map(|part| mate_for(part, mates).unwrap()));
        let (before, after) = (chosen(&mates), chosen(&mates[..2]));
        assert!(mates.iter().all(|mate| (900..1_100).contains(&before.iter().filter(|it| *it == mate).count())));
        assert!(before.iter().zip(&after).all(|(was, is)| was == is || *was == mates[2]));
    }
}
