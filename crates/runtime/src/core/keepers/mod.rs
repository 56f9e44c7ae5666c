//! Getting each tick onto other plants' disks before its orders are answered.
//!
//! A plant declares up to four keepers in its chain. A tick counts as copied once two of them have it, or one of a list
//! of fewer than three, and a plant that starts hears from enough of them to meet any such quorum. A keeper may have only
//! shelved the tick, so its causes must be in some other plant's log as well.

mod lists;

pub(super) use lists::{Declaration, majority, quorum};

use super::queue::Submitted;
use super::{Core, OrderAnswer};
use crate::{Code, Decision, Error, Result, WaitingOrder};
use lists::{KEEPERS_MAX, Lists};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use twinlaw_history::{Tip, WriterId};

/// A keeper that has not answered for this long, beyond its round trip, is passed over if there are others.
const LATE_MS: u64 = 250;
/// The longest that an answer waits for copies.
const COPY_MS_MAX: u64 = 2_000;
/// How often a keeper that has not answered is asked again, in case it missed the tick.
const ASK_MS: u64 = 100;
/// How often answers that wait are looked at while no keeper says anything.
const LOOK_MS: u64 = 10;
const KEPT_TIPS_MAX: usize = 4;

/// A plant, and the seal of one of its ticks.
type Tick = (WriterId, Tip);

/// How a keeper has a tick.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Depth {
    OnDisk,
    /// In its log, and so with all its causes.
    Admitted,
}

/// What the declared keepers have of one tick.
struct Holders {
    on_disk: Vec<WriterId>,
    /// How many plants are known to have both it and its causes. They need not be the same plants.
    copies: usize,
}

struct Uncopied {
    submitted: Submitted,
    decision: Decision,
    since_ms: u64,
}

#[derive(Default)]
pub(super) struct Keepers {
    lists: Lists,
    /// When this plant became ready.
    ready_ms: u64,
    /// The latest tips that each plant has said it has, by keeper and writer.
    kept: BTreeMap<(WriterId, WriterId, Depth), VecDeque<Tip>>,
    /// Keepers that were late, and those that never answered, until they next do.
    late: BTreeSet<WriterId>,
    failed: BTreeSet<WriterId>,
    uncopied: VecDeque<Uncopied>,
    latest: Option<Tip>,
    asked_ms: u64,
    look_ms: u64,
}

impl Keepers {
    /// The plants that should say when they have a tick.
    pub fn answering(&self) -> Vec<WriterId> {
        let Declaration { outgoing, keepers } = &self.lists.now;
        outgoing.iter().flat_map(|list| self.lists.members(list)).chain(keepers).copied().collect()
    }

    pub fn uncopied(&self) -> usize {
        self.uncopied.len()
    }

    /// Whether an answer waits for a tick by this writer.
    pub fn awaits(&self, writer: WriterId) -> bool {
        self.uncopied.iter().any(|uncopied| uncopied.decision.writer == writer)
    }

    pub fn kept(&mut self, keeper: WriterId, (writer, tip): Tick, admitted: bool) {
        for depth in std::iter::once(Depth::OnDisk).chain(admitted.then_some(Depth::Admitted)) {
            let tips = self.kept.entry((keeper, writer, depth)).or_default();
            tips.push_front(tip);
            tips.truncate(KEPT_TIPS_MAX);
        }
        self.look_ms = 0;
        self.late.remove(&keeper);
        self.failed.remove(&keeper);
    }

    pub fn on_tick(&mut self, tip: Tip, declared: Option<Declaration>, now_ms: u64) {
        self.latest = Some(tip);
        declared.into_iter().for_each(|declared| self.lists.on_declared(declared, tip, now_ms));
    }
}

impl Core {
    /// How many plants could keep a tick now, or are about to vouch for this one, as after a first meeting.
    fn possible_keepers(&self) -> usize {
        if !self.quorums_in_reach() {
            return 0;
        }
        let keepers = &self.plant.keepers;
        let is_new = |greeted_ms: u64| self.now.steady_ms < greeted_ms.max(keepers.ready_ms) + COPY_MS_MAX;
        let possible = (self.exchange.plants())
            .filter(|plant| plant.responsive && !keepers.failed.contains(&plant.enrolment.id()))
            .filter(|plant| self.may_keep(plant.enrolment.name()))
            .filter(|plant| plant.standing.vouches || is_new(plant.greeted_ms));
        possible.map(|plant| plant.enrolment.id()).collect::<BTreeSet<_>>().len().min(KEEPERS_MAX)
    }

    pub(super) fn check_copies_in_reach(&self, order: &WaitingOrder) -> Result<()> {
        let Some(wanted) = order.min_copies().filter(|wanted| *wanted > 1) else { return Ok(()) };
        let possible = 1 + self.possible_keepers();
        if wanted as usize <= possible {
            return Ok(());
        }
        let detail =
            format!("{wanted} copies were asked for, and only {possible} can be made now; the order was not taken");
        Err(Error::new(Code::TooFewCopies, detail))
    }

    pub(super) fn await_copies(&mut self, submitted: Submitted, decision: Decision) {
        if submitted.reply.is_none() {
            return;
        }
        self.plant.keepers.look_ms = 0;
        // A retry may have its receipt in another plant's tick. This plant must not start without that one either.
        self.plant.keepers.uncopied.push_back(Uncopied { submitted, decision, since_ms: self.now.steady_ms });
    }

    fn own(&self, tip: Tip) -> Tick {
        (self.replica.identity().id(), tip)
    }

    fn has(&self, keeper: WriterId, tick: Tick) -> bool {
        self.has_at(Depth::OnDisk, keeper, tick)
    }

    fn has_at(&self, depth: Depth, keeper: WriterId, (writer, wanted): Tick) -> bool {
        let descends = |kept: Tip| self.replica.store().snapshot().descends(writer, kept, wanted);
        let covers = |kept: &Tip| *kept == wanted || (kept.number > wanted.number && descends(*kept).unwrap_or(false));
        self.plant.keepers.kept.get(&(keeper, writer, depth)).is_some_and(|kept| kept.iter().any(covers))
    }

    /// A keeper counts only if it also has the tick that declared it.
    fn holders(&self, tick: Tick) -> Holders {
        let lists = &self.plant.keepers.lists;
        let is_declared = |keeper: WriterId| lists.declared_in.is_some_and(|tip| self.has(keeper, self.own(tip)));
        let on_disk: Vec<_> = lists
            .now
            .keepers
            .iter()
            .copied()
            .filter(|keeper| self.has(*keeper, tick) && is_declared(*keeper))
            .collect();
        let copies = match on_disk.iter().filter(|keeper| self.has_at(Depth::Admitted, **keeper, tick)).count() {
            0 => 1 + usize::from(!on_disk.is_empty() && self.exchange.has_shared_causes(tick.1)),
            admitted => 1 + admitted,
        };
        Holders { on_disk, copies }
    }

    fn retire_outgoing(&mut self) {
        let lists = &self.plant.keepers.lists;
        let Some(declared_in) = lists.declared_in.filter(|_| !lists.now.outgoing.is_empty()) else { return };
        let mut outgoing = lists.now.outgoing.clone();
        outgoing.retain(|list| !self.has_quorum(list, |keeper| self.has(keeper, self.own(declared_in))));
        self.plant.keepers.lists.now.outgoing = outgoing;
    }

    pub(super) fn answer_copied(&mut self) {
        let now_ms = self.now.steady_ms;
        self.count_fleet();
        self.retire_outgoing();
        if now_ms >= self.plant.keepers.asked_ms + ASK_MS {
            self.plant.keepers.asked_ms = now_ms;
            self.ask_silent_keepers();
        }
        if self.plant.keepers.uncopied.is_empty() || now_ms < self.plant.keepers.look_ms {
            return;
        }
        self.plant.keepers.look_ms = now_ms + LOOK_MS;
        let candidates: BTreeMap<_, _> =
            self.candidates().iter().map(|it| (it.enrolment.id(), it.round_trip_ms.unwrap_or(0))).collect();
        let hopeless = self.possible_keepers() == 0;
        let mut known: Option<(Tick, Holders)> = None;
        for uncopied in std::mem::take(&mut self.plant.keepers.uncopied) {
            let tip = (uncopied.decision.writer, uncopied.decision.tip);
            let holders =
                known.take().filter(|(of, _)| *of == tip).map_or_else(|| self.holders(tip), |(_, holders)| holders);
            let keepers = &mut self.plant.keepers;
            let asked = uncopied.submitted.order.min_copies().unwrap_or(0) as usize;
            let Holders { on_disk, copies } = &holders;
            let quorate =
                keepers.lists.now.outgoing.is_empty() && on_disk.len() >= quorum(keepers.lists.now.keepers.len());
            let copied = quorate && *copies >= asked.max(2);
            let timed_out = now_ms >= uncopied.since_ms + COPY_MS_MAX;
            let waited_ms = now_ms - uncopied.since_ms.max(keepers.lists.declared_ms);
            for keeper in keepers.lists.now.keepers.iter().filter(|keeper| !copied && !on_disk.contains(keeper)) {
                if waited_ms >= LATE_MS + candidates.get(keeper).unwrap_or(&0) {
                    keepers.late.insert(*keeper);
                }
                if timed_out && keepers.late.contains(keeper) {
                    keepers.failed.insert(*keeper);
                }
            }
            if copied || timed_out || hopeless {
                // A start without its disk might miss a tick that fewer than a quorum have, so theirs do not count.
                finish(uncopied.submitted, uncopied.decision, if quorate { *copies as u32 } else { 1 });
            } else {
                keepers.uncopied.push_back(uncopied);
            }
            known = Some((tip, holders));
        }
    }

    fn ask_silent_keepers(&mut self) {
        let (now_ms, linked) =
            (self.now.steady_ms, self.exchange.plants().map(|it| it.enrolment.id()).collect::<BTreeSet<_>>());
        let keepers = &mut self.plant.keepers;
        // A keeper that comes back may have lost its disk, so what it said before no longer counts.
        keepers.kept.retain(|(keeper, ..), _| linked.contains(keeper));
        keepers.late.retain(|keeper| linked.contains(keeper));
        keepers.failed.retain(|keeper| linked.contains(keeper));
        let keepers = &self.plant.keepers;
        let (latest, declared_in) =
            (keepers.latest.map(|tip| self.own(tip)), keepers.lists.declared_in.map(|tip| self.own(tip)));
        let mut asks: BTreeSet<_> = keepers.late.iter().filter_map(|keeper| Some((*keeper, latest?))).collect();
        let outgoing = keepers.lists.now.outgoing.iter().flat_map(|list| keepers.lists.members(list));
        let unanswered = |(keeper, tick): &(WriterId, Tick)| !self.has(*keeper, *tick);
        asks.extend(outgoing.filter_map(|keeper| Some((*keeper, declared_in?))).filter(unanswered));
        let overdue = keepers.uncopied.iter().filter(|uncopied| now_ms >= uncopied.since_ms + ASK_MS / 2);
        let ticks: BTreeSet<_> = overdue.map(|uncopied| (uncopied.decision.writer, uncopied.decision.tip)).collect();
        // A chain's last tick answers for those before it, unless it has forked.
        for chain in Vec::from_iter(ticks).chunk_by(|a, b| a.0 == b.0) {
            for tick in [chain[0], chain[chain.len() - 1]] {
                let holders = self.holders(tick).on_disk;
                let is_done =
                    |keeper: &WriterId| holders.contains(keeper) && self.has_at(Depth::Admitted, *keeper, tick);
                for keeper in keepers.lists.now.keepers.iter().filter(|keeper| !is_done(keeper)) {
                    asks.extend([Some(tick), declared_in].into_iter().flatten().map(|tick| (*keeper, tick)));
                }
            }
        }
        asks.into_iter().for_each(|(keeper, tip)| self.exchange.ask_keeper(keeper, tip));
    }
}

fn finish(submitted: Submitted, decision: Decision, copies: u32) {
    let result = match submitted.order.min_copies() {
        Some(wanted) if copies < wanted => Err(Error::new(
            Code::TooFewCopies,
            format!(
                "the order has a receipt, but on {copies} of the {wanted} plants asked for; retry it with the same key"
            ),
        )),
        _ => Ok(OrderAnswer { decision, copies, waited: submitted.waited }),
    };
    submitted.answer(result);
}
