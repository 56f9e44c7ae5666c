//! One tick, from waiting orders to a committed pack.

use super::Copies;
use super::bench::{Bench, Handles, Judged, Trial};
use super::budget::is_cold;
use super::order::key_reused;
use super::{Answer, Authorities, Decision, WaitingOrder};
use crate::Plant;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use twinlaw_exchange::{Deferred, Lease, name_of};
use twinlaw_history::cbor::Codec;
use twinlaw_history::{Item, KeyId, OrderId, PlanId, Run, Tip, seal_suffix};
use twinlaw_replica::{Code, Error, Result, Sealed};
use twinlaw_store::{Appended, LogPosition, Missing, Snapshot, nonce_after};

/// A tick takes no further orders once its runs and plans have this many bytes.
const TICK_TARGET_BYTES: usize = 2 << 20;
/// The most cached lanes that are given a tick's runs before the next tick can start. The rest load them if they are used.
const HANDED_LANES_MAX: usize = 512;
const QUICKLY_FREED_LANES_MAX: usize = 4_096;

#[derive(Default)]
pub struct TickInput {
    pub orders: Vec<WaitingOrder>,
    /// Disjoint ranges of the log. Tablets' runs in them are still spreading, and the tick does not build on them.
    /// Once a run has been outside them all, it may be built on from then on.
    pub unsettled: Vec<Range<LogPosition>>,
    /// Suffixes that the plant holds and cannot admit yet.
    pub deferred: Deferred,
    /// Lanes that may have too many heads.
    pub joins: Vec<String>,
    /// Witnesses, keepers and adopted runs. They go first in the tick.
    pub extras: Vec<Item>,
    /// The fleet has switched on a schema that this build cannot read.
    pub releases_stopped: bool,
    /// If there is none, releases need not be in touch.
    pub touch: Option<Touch>,
    /// How many copies of the tick can be made now. If that is not given, no order is refused for that.
    pub possible: Option<Copies>,
    pub now_ms: i64,
    /// From [`Plant::warm`]. Any other lane that the tick reads is loaded while imports wait.
    pub warmed: Vec<Arc<Warmed>>,
}

/// What says whether a tick may judge releases.
pub struct Touch {
    pub lease: Lease,
    /// Reads the steady clock. It is asked once, when no import can come between this and the commit. To ask again would
    /// refuse for ever a release that takes seconds to judge.
    pub steady_ms: Box<dyn Fn() -> u64 + Send + Sync>,
}

/// Lanes that are loaded and folded. They stay in memory for as long as this does.
#[derive(Default)]
pub struct Warmed {
    handles: Handles,
    /// The keys under which the log had no order before this place.
    unused_keys: Vec<(KeyId, LogPosition)>,
    /// The orders that are past a limit. Finding that out can take seconds, for which no other order should wait.
    too_large: Vec<(OrderId, Error)>,
    /// Of the other orders that take long to judge.
    trials: BTreeMap<OrderId, Trial>,
    /// Those of the input's `joins` that have too many heads.
    pub joins: Vec<String>,
}

impl Warmed {
    /// Such a judgement serves for one tick only.
    pub(crate) fn has_judged(&self, order: &WaitingOrder) -> bool {
        self.trials.contains_key(&order.id())
    }

    /// Freeing it may take more than a few milliseconds.
    pub(crate) fn is_large(&self) -> bool {
        self.handles.len() > QUICKLY_FREED_LANES_MAX || !self.trials.is_empty()
    }
}

pub struct TickOutput {
    /// `None` if there was nothing to write.
    pub tick: Option<Sealed>,
    /// One for each order.
    pub answers: Vec<Answer>,
    /// The hashes of the parts on which an undecided order keeps its turn.
    pub put_off: BTreeSet<u64>,
}

/// An order's answer before the tick has a seal.
#[derive(Clone)]
enum Pending {
    Written(twinlaw_laws::Answer, Vec<Arc<Run>>),
    Final(Answer),
}

/// What a tick has decided so far.
struct Batch<'a> {
    room: twinlaw_replica::replica::room::Room,
    bench: Bench<'a>,
    authorities: Authorities,
    snapshot: &'a Snapshot,
    unused_keys: BTreeMap<KeyId, LogPosition>,
    warmed: &'a [Arc<Warmed>],
    releases_stopped: bool,
    possible: Option<Copies>,
    deferred: &'a Deferred,
    /// With the time by the steady clock.
    lease: Option<(&'a Lease, u64)>,
    /// The parts of orders that must wait for a later tick.
    put_off: BTreeSet<u64>,
    written: BTreeMap<KeyId, (twinlaw_laws::Answer, Vec<Arc<Run>>)>,
    plans: BTreeMap<PlanId, Item>,
    size_bytes: usize,
    /// The seal before this tick.
    previous: Option<Tip>,
}

impl Batch<'_> {
    fn answer(&mut self, waiting: &WaitingOrder) -> Pending {
        let answer = match waiting.lines().iter().any(|part| self.put_off.contains(part)) {
            true => Answer::Later,
            false => match self.decide_sighted(waiting).or_else(|error| self.decide_unsighted(waiting, error)) {
                Ok(Pending::Final(Answer::Failed(error))) => return refuse(waiting, error),
                Ok(Pending::Final(answer)) if !matches!(answer, Answer::Decided(_)) => answer,
                Ok(pending) => {
                    waiting.close_line(None);
                    return pending;
                }
                Err(error) if is_cold(&error) => Answer::Cold,
                Err(error) if error.unfetched().is_some() => Answer::Failed(error),
                Err(error) => return refuse(waiting, error),
            },
        };
        self.put_off.extend(waiting.lines());
        Pending::Final(answer)
    }

    fn decide_sighted(&mut self, waiting: &WaitingOrder) -> Result<Pending> {
        let decided = self.decide(waiting, None);
        self.bench.undo_provisional();
        decided
    }

    /// The name of a suffix that waits for a cause, and has an order under this one's key.
    fn deferred_receipt(&self, order: &twinlaw_laws::Order) -> Result<Option<twinlaw_history::Hash>> {
        let has_key = |run: &Run| twinlaw_laws::order_of(run).is_some_and(|(it, _)| it.key == order.key());
        for part in order.parts() {
            for suffix in self.deferred.touching(part) {
                if suffix.has_orders() && suffix.runs(part)?.iter().any(has_key) {
                    return Ok(Some(name_of(&suffix)));
                }
            }
        }
        Ok(None)
    }

    fn decide_unsighted(&mut self, waiting: &WaitingOrder, error: Error) -> Result<Pending> {
        if waiting.unsighted_tries == 0 || error.unfetched().is_none() {
            return Err(error);
        }
        let parts = BTreeSet::from_iter(waiting.order.parts());
        if self.bench.runs.iter().any(|run| parts.contains(run.part())) {
            return Ok(Pending::Final(Answer::Later));
        }
        self.decide(waiting, Some(error))
    }

    /// With the error of a `cold` try, it does without the archive. A dropped hold's retry is then written again, and the
    /// laws take the two for one.
    fn decide(&mut self, waiting: &WaitingOrder, cold: Option<Error>) -> Result<Pending> {
        if let Err(refusal) = self.authorities.check(waiting).and_then(|()| waiting.check_line()) {
            return Ok(Pending::Final(Answer::Failed(refusal)));
        }
        let order = &waiting.order;
        if let Some((answer, runs)) = self.written.get(&order.key_id()) {
            let is_same = answer.order == order.id();
            return if is_same { Ok(Pending::Written(answer.clone(), runs.clone())) } else { Err(key_reused(order)) };
        }
        let unused_before = self.unused_keys.get(&order.key_id()).copied().unwrap_or_default();
        if cold.is_none() {
            self.bench.require_few_pages(waiting)?;
        }
        let log = cold.is_some().then(|| self.snapshot.log_alone());
        let snapshot = log.as_ref().unwrap_or(self.snapshot);
        if snapshot.may_have_order(order.key_id(), old_lanes_of(order, &self.bench), unused_before).known()?
            && let Some(decision) = Decision::stored(snapshot, order)?
        {
            return Ok(Pending::Final(Answer::Decided(decision)));
        }
        // A plain hold is accepted anywhere, and must not wait to take effect here.
        if !waiting.is_plain_hold()
            && !waiting.lines().is_empty()
            && let Some(suffix) = self.deferred_receipt(order)?
        {
            return Ok(Pending::Final(Answer::Waiting { unsettled: Vec::new(), deferred: vec![suffix] }));
        }
        if let Some((_, refusal)) = self.warmed.iter().flat_map(|it| &it.too_large).find(|(id, _)| *id == order.id()) {
            return Err(refusal.clone());
        }
        if !waiting.is_hold() {
            self.room.require_all()?;
        }
        waiting.require_able(self.possible, self.releases_stopped)?;
        let lease = self.lease.filter(|_| waiting.needs_touch());
        let is_out_of_touch = || {
            lease.is_some_and(|(lease, steady_ms)| !lease.covers(steady_ms) || !lease.is_newer_than(waiting.came_ms))
        };
        if is_out_of_touch() {
            return Ok(Pending::Final(Answer::OutOfTouch));
        }
        // Its receipt must build on the orders that other plants can read, or it would show as made without them.
        if let Some((lease, _)) = lease {
            let held = order.parts().flat_map(|part| self.deferred.touching(part));
            let deferred =
                BTreeSet::from_iter(held.filter(|it| lease.is_admitted_elsewhere(it)).map(|it| name_of(&it)));
            if !deferred.is_empty() {
                return Ok(Pending::Final(Answer::Waiting {
                    unsettled: Vec::new(),
                    deferred: Vec::from_iter(deferred),
                }));
            }
        }
        if self.size_bytes >= TICK_TARGET_BYTES {
            return Ok(Pending::Final(Answer::Later));
        }
        let trial = self.warmed.iter().find_map(|it| it.trials.get(&order.id()));
        let judged = match (&cold, trial) {
            (None, None) => self.bench.judge_after_recalls(waiting)?,
            (None, Some(trial)) => self.bench.judge_by(trial, waiting)?,
            (Some(cold), _) => self.bench.judge_unsighted(waiting)?.ok_or_else(|| cold.clone())?,
        };
        if let Judged::Waits { unsettled, deferred } = judged {
            return Ok(Pending::Final(Answer::Waiting { unsettled, deferred }));
        }
        if let Some(answer) = wait_for_earlier_lines(waiting, &judged, trial) {
            return Ok(Pending::Final(answer));
        }
        // A held tick that it should have been judged against may have been dropped just now.
        if is_out_of_touch() {
            return Ok(Pending::Final(Answer::OutOfTouch));
        }
        let mut plans = Vec::new();
        for (id, plan) in order.plans().filter(|(id, _)| !self.plans.contains_key(id)) {
            if !self.snapshot.holds(&Missing::Plan(*id)).known()? {
                plans.push((*id, plan.to_cbor()));
            }
        }
        let (answer, runs) = match (judged, cold) {
            (Judged::Now(it), None) => (it.answer.clone(), self.bench.write(order, it)?),
            (Judged::Now(it), Some(_)) => {
                (it.answer.clone(), self.bench.write_unsighted(nonce_after(self.previous), order, it)?)
            }
            (Judged::Already(written), _) => self.bench.write_tried(written),
            (Judged::Waits { .. }, _) => unreachable!("it has had its answer"),
        };
        self.bench.settle_provisional();
        let sizes = runs.iter().map(|run| run.bytes().len()).chain(plans.iter().map(|(_, bytes)| bytes.len()));
        self.size_bytes += sizes.sum::<usize>();
        self.plans.extend(plans.into_iter().map(|(id, bytes)| (id, Item::Plan(bytes.into()))));
        self.written.insert(order.key_id(), (answer.clone(), runs.clone()));
        Ok(Pending::Written(answer, runs))
    }
}

fn refuse(waiting: &WaitingOrder, error: Error) -> Pending {
    waiting.close_line(Some(&error));
    Pending::Final(Answer::Failed(error))
}

/// The answer to a stream's order whose verdict rests on a lane that an earlier line has yet to write to.
fn wait_for_earlier_lines(waiting: &WaitingOrder, judged: &Judged, trial: Option<&Trial>) -> Option<Answer> {
    let (line, recalls) = (waiting.stream_line.as_ref()?, waiting.releases().then_some(twinlaw_laws::RECALLS));
    let awaited = match judged {
        Judged::Now(judgement) => line.awaited_lanes(judgement.read.iter().map(String::as_str).chain(recalls)),
        _ => line.awaited_lanes(trial?.lanes()),
    };
    awaited.map_or_else(|it| Some(Answer::Failed(it)), |parts| (!parts.is_empty()).then_some(Answer::Behind(parts)))
}

impl Plant {
    /// Judges each order on what the earlier ones left, and commits all receipts at once. After an error nothing was
    /// written.
    pub fn tick(&self, input: TickInput) -> Result<TickOutput> {
        let (output, appended) = self.append_tick(input)?;
        self.await_durable(&appended).map(|()| output)
    }

    /// The first half of [`Plant::tick`], after which the next tick may be judged. Nobody may be told of the tick or of a
    /// verdict before [`Plant::await_durable`] has succeeded, also if nothing was written.
    pub fn append_tick(&self, mut input: TickInput) -> Result<(TickOutput, Appended)> {
        self.require_ready()?;
        let mut items = std::mem::take(&mut input.extras);
        let handles = input.warmed.iter().flat_map(|warmed| warmed.handles.clone()).collect();
        let joins: BTreeSet<_> = input.joins.iter().map(String::as_str).collect();

        let room = self.room();
        // From here to the commit no import is appended.
        let mut writer = self.store().prompt_writer();
        let snapshot = writer.snapshot().clone();
        let previous = self.last_own_tip().or_else(|| self.best_own_tip(&snapshot));
        let mut batch = Batch {
            previous,
            bench: Bench::new(self, &input, snapshot.clone(), handles).after(previous),
            snapshot: &snapshot,
            authorities: Authorities::default(),
            unused_keys: input.warmed.iter().flat_map(|warmed| &warmed.unused_keys).copied().collect(),
            warmed: &input.warmed,
            releases_stopped: input.releases_stopped,
            possible: input.possible,
            room,
            deferred: &input.deferred,
            lease: input.touch.as_ref().map(|touch| (&touch.lease, (touch.steady_ms)())),
            put_off: BTreeSet::new(),
            written: BTreeMap::new(),
            plans: BTreeMap::new(),
            size_bytes: 0,
        };
        let pending: Vec<_> = input.orders.iter().map(|order| batch.answer(order)).collect();
        let Batch { mut bench, plans, put_off, .. } = batch;
        let merged: BTreeSet<_> = bench.runs.iter().map(|run| run.part().to_owned()).collect();
        for part in joins.into_iter().filter(|part| !merged.contains(*part)) {
            // A lane that cannot be read must not stop the tick.
            if let Some(error) = bench.consider_join(part).err().filter(|error| error.unfetched().is_none()) {
                tracing::warn!(part, %error, "a lane cannot be considered for a join");
            }
        }
        let (runs, handles) = bench.finish();
        items.extend(plans.into_values().chain(runs.iter().map(|run| Item::Run(Run::clone(run)))));

        let mut tick = None;
        if !items.is_empty() {
            let packs = seal_suffix(&self.identity, previous, items, false)?;
            if input.orders.iter().zip(&pending).any(|(it, got)| !it.is_hold() && matches!(got, Pending::Written(..))) {
                self.require_room_for_orders(packs.iter().map(|pack| pack.bytes().len() as u64).sum())?;
            }
            let tip = packs.last().and_then(|pack| pack.seal()).expect("a suffix has a sealed pack").tip();
            assert!(previous.is_none_or(|it| it.number < tip.number), "a tick extends the last one");
            tick = Some(self.commit_own(&mut writer, self.stage_own(&packs)?, tip)?);
        }
        let appended = writer.snapshot().appended();
        drop(writer);
        tick.iter().for_each(|tick| hand_over(&runs, &handles, &tick.range, &appended));

        let answers = pending.into_iter().map(|pending| match pending {
            Pending::Written(answer, runs) => {
                let tip = tick.as_ref().expect("a written order is in the tick").tip;
                Answer::Decided(Decision::new(answer, runs.iter().map(|run| &**run), self.identity.id(), tip))
            }
            Pending::Final(answer) => answer,
        });
        Ok((TickOutput { answers: answers.collect(), tick, put_off }, appended))
    }

    /// Loads and folds what a tick will read, by a trial run, while imports and other ticks go on. An order that fails
    /// here will fail again where it can be answered.
    pub fn warm(&self, input: &TickInput) -> Warmed {
        let snapshot = self.store().ahead();
        let mut bench = Bench::new(self, input, snapshot.clone(), BTreeMap::new());
        let (mut too_large, mut trials) = (Vec::new(), BTreeMap::new());
        for order in &input.orders {
            match bench.judge_after_recalls(order) {
                Err(error) if error.kind() == Code::TooLarge => too_large.push((order.id(), error)),
                judged => trials.extend(bench.end_trial(order, judged).map(|trial| (order.id(), trial))),
            }
            bench = Bench::new(self, input, snapshot.clone(), bench.finish().1);
        }
        let wants_join = |part: &&String| {
            let before = bench.runs.len();
            self.may_need_join(&snapshot, part).unwrap_or(false)
                && bench.consider_join(part).is_ok()
                && bench.runs.len() > before
        };
        let joins = input.joins.iter().filter(wants_join).cloned().collect();
        Warmed {
            unused_keys: unused_keys(&snapshot, &bench, input.orders.iter()),
            handles: bench.finish().1,
            too_large,
            trials,
            joins,
        }
    }

    /// Brings a tick's lanes up to date just before it, so that imports wait only while the last few runs are folded.
    pub fn preload(&self, input: &TickInput) -> Warmed {
        let (snapshot, orders) = (self.store().ahead(), input.orders.iter().filter(|order| order.is_unwarmed));
        let warmed = input.warmed.iter().map(|warmed| &warmed.handles).filter(|it| it.len() <= HANDED_LANES_MAX);
        let mut bench = Bench::new(self, input, snapshot.clone(), warmed.clone().flat_map(Handles::clone).collect());
        let orders = Vec::from_iter(orders.filter(|order| bench.require_few_pages(order).is_ok())).into_iter();
        orders.clone().for_each(|order| drop(bench.prepare(order)));
        let warmed_parts =
            input.orders.iter().filter(|it| !it.is_unwarmed && it.part_hashes().len() <= HANDED_LANES_MAX);
        let parts = warmed_parts.flat_map(|it| it.order.parts()).chain(input.joins.iter().map(String::as_str));
        drop(bench.preload(BTreeSet::from_iter(parts).into_iter()));
        Warmed { unused_keys: unused_keys(&snapshot, &bench, orders), handles: bench.finish().1, ..Warmed::default() }
    }
}

/// The lanes that may have a dropped order under its key. They are listed only if they are asked for, which takes a floor.
fn old_lanes_of<'a>(order: &'a twinlaw_laws::Order, bench: &Bench<'_>) -> impl Iterator<Item = &'a str> {
    let parts = [order].into_iter().flat_map(twinlaw_laws::Order::parts);
    parts.filter(|part| bench.may_have_dropped_order(part, order.key_id()))
}

fn unused_keys<'a>(
    snapshot: &Snapshot,
    bench: &Bench<'_>,
    orders: impl Iterator<Item = &'a WaitingOrder>,
) -> Vec<(KeyId, LogPosition)> {
    let if_unused = |WaitingOrder { order, .. }: &WaitingOrder| {
        let key = order.key_id();
        snapshot
            .may_have_order(key, old_lanes_of(order, bench), LogPosition::default())
            .is_no()
            .then(|| (key, snapshot.durable_position()))
    };
    orders.filter_map(if_unused).collect()
}

/// Gives the cached lanes a tick's runs, which saves each of them decoding the tick again.
fn hand_over(runs: &[Arc<Run>], handles: &Handles, tick: &Range<LogPosition>, appended: &Appended) {
    let mut by_part = BTreeMap::<_, Vec<_>>::new();
    runs.iter().for_each(|run| by_part.entry(run.part()).or_default().push(run.clone()));
    for (part, runs) in by_part.into_iter().take(HANDED_LANES_MAX) {
        // A lane that is busy loads them when it is next used.
        if let Some(mut lane) = handles[part].try_lock() {
            lane.keep_own(tick, appended, runs);
        }
    }
}
