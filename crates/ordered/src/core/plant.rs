//! A plant's queue of orders, and when to commit a tick.

use super::PlantCore;
use super::blocked::Blocked;
use super::keepers::{Declaration, Keepers};
use super::queue::{
    Easing, Gathering, Joins, LARGE_ORDER_BYTES, Next, ORDERS_MAX, Pressure, QUEUED_BYTES_MAX, Queue, Submitted,
    has_lanes_in_memory, preload,
};
use super::releases::Releases;
use super::retiring::Retirements;
use super::start::Start;
use super::under_way::UnderWay;
use crate::plant::Revoking;
use crate::{Answer, Decision, Plant, TickInput, TickOutput, WaitingOrder, Warmed};
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use twinlaw_exchange::{Class, Notice, Now};
use twinlaw_history::{Hash, Item, Witness, WriterId};
use twinlaw_replica::{Code, Error, Result};
use twinlaw_store::LogPosition;

/// Imports wait for a tick.
const TICK_ORDERS_MAX: usize = 128;
const TICK_JOINS_MAX: usize = 1_000;
/// This many orders are worth a signature, and do not wait for more.
const TICK_WORTHY_ORDERS: usize = TICK_ORDERS_MAX / 2;
/// This many are worth a job that loads their lanes while they wait.
const LOAD_WORTHY_ORDERS: usize = 6;
/// Blocked orders that one tick judges again, so that they cannot make it long for the others.
const TICK_REJUDGED_MAX: usize = 32;
/// A blocked order is given up after so long.
const SPREADING_WAIT_MS_MAX: u64 = 330_000;
const DEFERRED_WAIT_MS_MAX: u64 = 30_000;
/// The deferred suffixes that a refusal names, so that an operator can clear them.
const NAMED_SUFFIXES_MAX: usize = 20;
const WITNESS_MS: u64 = 60_000;
/// After a tick fails, the plant's own work rests for this long.
pub(super) const FAILURE_REST_MS: u64 = 1_000;

/// The answer to an order that has a receipt.
#[derive(Debug, Clone, serde::Serialize)]
pub struct OrderAnswer {
    #[serde(flatten)]
    pub decision: Decision,
    /// How many plants are known to have the receipt on disk.
    pub copies: u32,
    /// How many sites are known to have it and its causes.
    pub sites: u32,
    /// The same, with the sites that only round trips tell apart. The answer has waited for those too.
    #[serde(skip)]
    pub likely_sites: u32,
    /// It had to wait for patches that were still spreading.
    pub waited: bool,
    /// It is a release that had to wait until this plant had heard from enough others.
    pub waited_for_touch: bool,
    /// The receipt is that of an earlier tick, so later history may have [undone](crate::Runtime::undone) the order.
    #[serde(skip)]
    pub is_repeat: bool,
}

#[derive(Default)]
pub(super) struct Scheduler {
    pub keepers: Keepers,
    pub start: Start,
    pub queue: Queue,
    pub joins: Joins,
    pressure: Pressure,
    easing: Easing,
    blocked: Blocked,
    pub releases: Releases,
    pub foundings: super::founding::Foundings,
    pub retirements: Retirements,
    pub censuses: super::revoked::Censuses,
    pub adoptions: super::adopt::Adoptions,
    pub is_adopting: bool,
    under_way: UnderWay<(Given, Result<TickOutput>)>,
    /// How many of those ticks have witnesses of tablets' suffixes.
    witnessing: usize,
    wake_ms: Option<u64>,
    pub gathering: Gathering,
    pub rest_until_ms: u64,
    witnessed_ms: u64,
    /// Entries have come since the last witness of the whole history.
    moved: bool,
    /// A revocation, or a revoked writer's history, has come since the last search for entries to void.
    pub revocations_due: bool,
    pub revoking: bool,
    pub sweeping: super::sweeping::Sweeping,
    pub strangers: super::strangers::Strangers,
}

impl Scheduler {
    pub fn new(now: Now) -> Self {
        Scheduler {
            start: Start::new(now.steady_ms),
            witnessed_ms: now.steady_ms,
            revocations_due: true,
            ..Scheduler::default()
        }
    }

    pub fn wake_ms(&self) -> Option<u64> {
        [self.wake_ms, self.keepers.wake_ms(), self.joins.wake_ms(), self.releases.wake_ms()]
            .into_iter()
            .flatten()
            .min()
    }

    pub fn unanswered(&self) -> usize {
        self.queue.len() + self.keepers.uncopied()
    }
}

/// What a tick was given, to make sense of its answers.
struct Given {
    orders: Vec<Submitted>,
    unsettled: Vec<Range<LogPosition>>,
    keepers: Option<Declaration>,
    has_witnesses: bool,
    due_ms: u64,
}

impl Given {
    fn warmed(&self) -> Vec<Arc<Warmed>> {
        let mut warmed: Vec<_> = self.orders.iter().filter_map(|submitted| submitted.warmed.clone()).collect();
        warmed.dedup_by(|a, b| Arc::ptr_eq(a, b));
        warmed
    }
}

/// From when the order came until it is given up. So an order's waits do not add up, and nor do those of a line.
fn longest_wait(submitted: &Submitted, deferred: &[Hash]) -> Range<u64> {
    let wait_ms = if deferred.is_empty() { SPREADING_WAIT_MS_MAX } else { DEFERRED_WAIT_MS_MAX };
    submitted.since_ms..submitted.since_ms + wait_ms
}

impl PlantCore {
    pub(super) fn check_room(&mut self, order: &WaitingOrder) -> Result<()> {
        if self.exchange.turns_callers_away() {
            let detail = format!("{}: send this order to another plant", twinlaw_exchange::Unfit::Stalled);
            return Err(Error::new(Code::Storage, detail));
        }
        let size_bytes = self.plant.queue.size_bytes();
        // Other orders leave room for ordinary holds.
        let share = if order.is_hold() && order.size_bytes() < LARGE_ORDER_BYTES { 2 } else { 1 };
        if self.plant.unanswered() >= share * ORDERS_MAX || size_bytes > share * QUEUED_BYTES_MAX {
            return Err(Error::new(Code::Busy, "too many orders are waiting at this plant"));
        }
        let (plant, now_ms) = (&mut self.plant, self.now.steady_ms);
        plant.pressure.observe(plant.queue.asked(), 0, now_ms);
        // A stream's orders are few at a time, and go last.
        let may_be_refused = !order.is_hold() && order.stream_line.is_none();
        let refuse = || plant.pressure.refuse(now_ms, has_lanes_in_memory(&self.replica, order));
        if let Some(wait_ms) = may_be_refused.then(refuse).flatten() {
            let detail = "this plant gets more orders than it can decide: send this one again under its key";
            return Err(Error::new(Code::Busy, detail).lasting(wait_ms));
        }
        Ok(())
    }

    /// How many orders can come before the core would do anything sooner than [`PlantCore::wake_ms`] or a job's end.
    pub fn orders_that_can_wait(&self) -> usize {
        let plant = &self.plant;
        let is_gathering = plant.wake_ms.is_some() && plant.wake_ms == plant.gathering.wake_ms();
        let is_held_up = !plant.under_way.is_empty() && (plant.wake_ms.is_some() || !plant.under_way.has_room());
        match (is_held_up || plant.is_adopting || plant.gathering.is_loading(), is_gathering) {
            _ if plant.queue.warms_all(self.now.steady_ms) => 0,
            (true, _) => TICK_ORDERS_MAX,
            (false, true) => TICK_WORTHY_ORDERS.saturating_sub(plant.queue.moving() + 1),
            (false, false) => 0,
        }
    }

    /// Whether more orders are queued than refusing some would leave.
    pub fn is_swamped(&self) -> bool {
        self.plant.pressure.is_swamped()
    }

    pub(super) fn act_on_notice(&mut self, notice: Notice) {
        let plant = &mut self.plant;
        match notice {
            Notice::Kept { plant: keeper, writer, tip, admitted } => {
                if writer == self.replica.identity().id() || plant.keepers.awaits(writer) {
                    plant.keepers.kept(keeper, (writer, tip), admitted);
                }
            }
            Notice::Eras(plant, word) => self.on_word_of_eras(plant, &word),
            Notice::ReadBack(era, places) => self.on_read_back(era, places),
            Notice::SuretiesWanted => self.ask_sureties(),
            Notice::Assured(_) => {}
            Notice::CannotKeep(keeper) => plant.keepers.cannot_keep(keeper),
            Notice::Settled { start, parts } => {
                start.into_iter().for_each(|start| plant.blocked.settled(start));
                plant.joins.consider(parts);
            }
            Notice::Linked(peer) => plant.moved |= plant.strangers.on_linked(*peer, &self.replica.store().snapshot()),
            Notice::Committed(commit) => {
                let snapshot = self.replica.store().snapshot();
                plant.strangers.on_commit(&snapshot);
                plant.sweeping.on_commit(&commit);
                plant.moved |= commit.new_entries > 0;
                plant.revocations_due |= Revoking::is_news(&commit.suffix, &snapshot);
            }
        }
    }

    pub(super) fn advance_plant(&mut self) {
        let now_ms = self.now.steady_ms;
        self.plant.wake_ms = None;
        self.advance_keepers();
        self.stop_if_revoked();
        if !self.replica.is_ready() {
            return;
        }
        self.look_for_revoked_entries();
        self.sweep_for_recalls();
        self.plant.queue.drop_abandoned(now_ms);
        self.resume_releases();
        self.warm_queue();
        self.load_for_streams();
        if !self.plant.under_way.is_empty() && self.plant.queue.asked() >= TICK_WORTHY_ORDERS {
            self.load_aside();
        }
        self.sift_joins();
        let plant = &mut self.plant;
        plant.pressure.observe_keepers(
            plant.keepers.uncopied(),
            plant.keepers.lag_ms(now_ms),
            self.exchange.is_pressed(),
        );
        plant.pressure.observe_imports(self.exchange.import_lag_ms());
        plant.pressure.observe(plant.queue.asked(), 0, now_ms);
        self.exchange.space_shifts(plant.easing.ms_per_mib(now_ms, plant.pressure.is_rising()));
        let witness_due = plant.moved && now_ms >= plant.witnessed_ms + WITNESS_MS;
        let own_work = witness_due
            || plant.joins.has_due()
            || plant.strangers.is_due()
            || self.exchange.has_due_witnesses()
            || self.exchange.has_due_archived_photos();
        let put_off = plant.under_way.put_off();
        let has_orders = plant.queue.has_due(&put_off) || plant.blocked.due_ms().is_some_and(|due_ms| due_ms <= now_ms);
        let wanted = has_orders || (own_work && now_ms >= plant.rest_until_ms);
        if wanted {
            plant.gathering.begin(now_ms, self.exchange.tick_wait_ms());
        }
        let has_room = plant.under_way.is_empty() || (plant.under_way.has_room() && plant.adoptions.is_empty());
        if !has_room || plant.is_adopting || plant.gathering.is_loading() {
            return;
        }
        let is_worth_loading = plant.queue.has_due(&put_off) && plant.queue.moving() >= LOAD_WORTHY_ORDERS;
        if !(plant.under_way.is_empty() || (wanted && plant.under_way.may_start(now_ms))) {
            if is_worth_loading && plant.queue.moving() < TICK_WORTHY_ORDERS && plant.gathering.takes_load(now_ms) {
                return self.load_ahead();
            }
            return plant.wake_ms = wanted.then(|| plant.under_way.look_ms(now_ms, self.config.tuning.overlap_ms));
        }
        if let Some(adoption) = plant.adoptions.pop_front() {
            plant.is_adopting = true;
            return self.commit_adoption(adoption);
        }
        if wanted && !(has_orders && plant.queue.moving() >= TICK_WORTHY_ORDERS) {
            match plant.gathering.next(now_ms, is_worth_loading) {
                Next::WaitUntil(wake_ms) => return plant.wake_ms = Some(wake_ms),
                Next::Load => return self.load_ahead(),
                Next::Tick => {}
            }
        }
        match self.keepers_to_declare(has_orders) {
            None if !wanted => self.plant.wake_ms = self.plant.blocked.due_ms(),
            keepers => self.start_tick(witness_due, keepers),
        }
    }

    fn start_tick(&mut self, witness_due: bool, keepers: Option<Declaration>) {
        assert!(self.replica.is_ready(), "a plant starts no tick until it is ready");
        let mut extras: Vec<_> = keepers.iter().flat_map(Declaration::items).collect();
        // The next tick would repeat a declaration or an enrolment that it does not know to have been committed.
        let (is_plain, has_witnesses) =
            (keepers.is_none() && self.plant.strangers.items().next().is_none(), self.exchange.has_witnesses());
        extras.extend(self.exchange.take_witnesses().into_iter().map(Item::Witness));
        extras.extend(self.plant.strangers.items());
        extras.extend(self.exchange.take_archived_photos());
        if witness_due {
            (self.plant.moved, self.plant.witnessed_ms) = (false, self.now.steady_ms);
            extras.push(Item::Witness(self.history_witness()));
        }
        let plant = &mut self.plant;
        let baton = plant.under_way.start(self.now.steady_ms, self.config.tuning.overlap_ms);
        plant.witnessing += usize::from(has_witnesses);
        let due_ms = plant.gathering.end(self.now.steady_ms);
        let due = std::iter::from_fn(|| plant.blocked.take_due(self.now.steady_ms)).take(TICK_REJUDGED_MAX);
        due.for_each(|ticket| _ = plant.queue.wake(ticket, self.now.steady_ms));
        let (mut orders, joins) = (
            plant.queue.take(TICK_ORDERS_MAX, &plant.under_way.put_off()),
            plant.joins.take(TICK_JOINS_MAX, self.now.steady_ms),
        );
        if let Err(doubt) = self.replica.require_no_doubt() {
            // These releases came before the doubt did.
            orders.extract_if(.., |it| it.order.needs_touch()).for_each(|it| it.answer(Err(doubt.clone())));
        }
        for submitted in orders.iter_mut().filter(|submitted| submitted.must_ask_again) {
            (submitted.order.came_ms, submitted.must_ask_again) = (self.now.steady_ms, false);
        }
        plant.pressure.observe(plant.queue.asked(), orders.len(), self.now.steady_ms);
        let given = Given { orders, unsettled: self.exchange.unsettled(), keepers, has_witnesses, due_ms };
        let mut input = TickInput {
            orders: given.orders.iter().map(|it| it.order.for_tick(it.warmed.is_some())).collect(),
            unsettled: given.unsettled.clone(),
            deferred: self.exchange.deferred_by_part(),
            warmed: given.warmed(),
            touch: given.orders.iter().any(|it| it.order.releases()).then(|| self.touch_for_tick()).flatten(),
            possible: self.copies_in_reach(given.orders.iter().map(|it| &it.order)),
            joins,
            extras,
            releases_stopped: self.replica.releases_stopped(),
            now_ms: self.now.wall_ms,
        };
        let clock = self.clock.clone();
        let tick = move |replica: &Plant| {
            let (warmed, was_slow_disk) = preload(replica, &input, &clock);
            input.warmed.push(Arc::new(warmed));
            let output = replica.append_tick(input).and_then(|(output, appended)| {
                if is_plain {
                    baton.pass(&output.put_off);
                }
                replica.await_durable(&appended).map(|()| output)
            });
            (was_slow_disk, baton, output)
        };
        self.job(Class::Urgent, tick, |core, (was_slow_disk, baton, output)| {
            core.note_loading(was_slow_disk);
            core.plant.under_way.end(&baton, (given, output), core.now.steady_ms);
            while let Some((given, output)) = core.plant.under_way.take_ended() {
                let warmed = given.warmed();
                core.on_tick(given, output);
                core.free_apart(warmed);
            }
        });
    }

    fn history_witness(&self) -> Witness {
        let (me, snapshot) = (self.replica.identity().id(), self.replica.store().snapshot());
        let plants: BTreeSet<_> = snapshot.enrolled_plants().map(|it| it.id()).collect();
        self.replica.with_chains(|chains| {
            let tips_of = |plant: WriterId| chains.get(&plant.0).into_iter().flatten().map(move |tip| (plant, *tip));
            let tips = plants.into_iter().filter(|plant| *plant != me).flat_map(tips_of).collect();
            Witness::History { tips, hash: chains.history_hash(), at_ms: self.now.wall_ms }
        })
    }

    /// Sends a tick out.
    pub(super) fn end_tick(&mut self, output: &Result<TickOutput>, declared: Option<Declaration>) {
        match output {
            Ok(TickOutput { tick: Some(tick), .. }) => {
                self.plant.keepers.on_tick(tick.tip, declared, self.now.steady_ms);
                let by_letter = self.exchange.is_on_a_beat() && self.has_several_sites();
                self.exchange.publish(&tick.suffix, &self.plant.keepers.answering(by_letter));
            }
            Ok(_) => {}
            Err(error) => {
                tracing::warn!(%error, "a tick could not be committed");
                self.plant.rest_until_ms = self.now.steady_ms + FAILURE_REST_MS;
            }
        }
    }

    fn on_tick(&mut self, given: Given, output: Result<TickOutput>) {
        self.end_tick(&output, given.keepers);
        if output.as_ref().is_ok_and(|output| output.tick.is_some()) {
            self.plant.easing.on_tick(self.now.steady_ms - given.due_ms);
        }
        self.plant.witnessing -= usize::from(given.has_witnesses);
        if self.plant.witnessing == 0 {
            self.exchange.witnesses_sealed();
        }
        let tip = output.as_ref().ok().and_then(|output| Some(output.tick.as_ref()?.tip));
        let answers = match output {
            Ok(output) => output.answers,
            // The caches let go of a block between an order's judgement and the commit.
            Err(error) if error.unfetched().is_some() => vec![Answer::Failed(error); given.orders.len()],
            Err(error) => return given.orders.into_iter().for_each(|submitted| submitted.answer(Err(error.clone()))),
        };
        let now_ms = self.now.steady_ms;
        for (mut submitted, answer) in given.orders.into_iter().zip(answers) {
            match answer {
                Answer::Decided(decision) => {
                    (submitted.warmed, submitted.pins) = Default::default();
                    submitted.is_repeat = tip != Some(decision.tip);
                    self.await_copies(submitted, decision);
                }
                Answer::Failed(error) => {
                    if let Some(cold) = error.unfetched() {
                        self.await_archive(submitted, cold.clone());
                        continue;
                    }
                    if error.kind() == Code::Damaged {
                        self.exchange.reread_deferred();
                    }
                    submitted.answer(Err(error));
                }
                Answer::OutOfTouch => self.await_touch(submitted),
                Answer::Later => self.plant.queue.put_back(submitted, false),
                Answer::Behind(parts) => {
                    submitted.order.take_turns_on(parts);
                    self.plant.queue.put_back(submitted, false);
                }
                Answer::Cold => self.plant.queue.put_back(submitted, true),
                Answer::Waiting { deferred, .. } if now_ms >= longest_wait(&submitted, &deferred).end => {
                    let what = if deferred.is_empty() { "still spreading" } else { "deferred (see the status)" };
                    let ids: String = deferred.iter().take(NAMED_SUFFIXES_MAX).map(|id| format!(", {id}")).collect();
                    let what = format!("{what}{}", ids.replacen(", ", ", in suffix ", 1));
                    let detail = format!(
                        "this order's verdict depends on history that is {what}, so this plant has not decided it"
                    );
                    submitted.answer(Err(Error::new(Code::Deferred, detail)));
                }
                Answer::Waiting { unsettled, deferred } => {
                    let starts = unsettled.iter().map(|index| given.unsettled[*index].start);
                    // Some may have settled during the tick, and the last range is not a suffix's.
                    let spreading: Vec<_> = starts.filter(|start| self.exchange.is_spreading(*start)).collect();
                    let others = !deferred.is_empty() || spreading.len() < unsettled.len();
                    // One shift is often enough, so the oldest jumps the queue, and twice as many if that was not.
                    if !submitted.hurried.iter().any(|start| spreading.contains(start)) {
                        submitted.hurried =
                            spreading.iter().copied().take((2 * submitted.hurried.len()).max(1)).collect();
                        self.exchange.hurry(&submitted.hurried);
                    }
                    self.exchange.hurry_deferred(&deferred);
                    (submitted.waited, submitted.must_ask_again) = (true, true);
                    let watched = submitted.hurried.iter().copied().filter(|start| spreading.contains(start)).collect();
                    let wait = longest_wait(&submitted, &deferred);
                    self.plant.blocked.add(self.plant.queue.park(submitted), wait, watched, others, now_ms);
                }
            }
        }
    }
}
