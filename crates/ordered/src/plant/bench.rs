//! The lanes of one tick, as its earlier orders left them.
//!
//! A tick works on its own clones of the cached states, which cost a few reference counts. So it holds no lane's lock
//! for long, readers never see an order that is not yet durable, and a tick that fails leaves nothing behind.

mod recalled;
mod stamped;
mod stated;
mod struck;
mod trial;
mod unsighted;

pub(super) use trial::Trial;

use super::culprit::Grounds;
use super::folded::{FoldedLane, Moment, Unsettled, in_causal_order};
use super::standing::Standing;
use super::{TickInput, WaitingOrder};
use crate::Plant;
use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use twinlaw_archive::gather;
use twinlaw_exchange::name_of;
use twinlaw_history::entry::{Action, Entry, Time};
use twinlaw_history::{
    Basis, EffectId, Hash, Header, LaneRun, Nonce, Run, RunBuilder, SealNumber, Tip, WriterId, limits,
};
use twinlaw_laws::{JudgeError, Judgement, Lanes, Order, RECALLS, Since, Sitting, State, judge_by, since};
use twinlaw_replica::replica::{Handle, load_in_batches};
use twinlaw_replica::{Error, Result};
use twinlaw_store::{RunPlace, Snapshot};

pub(super) type Handles = BTreeMap<String, Handle<FoldedLane>>;

/// A lane gets a join once it has more settled heads than this. Joins do not count, so none sets off another.
const HEADS_MAX: usize = 8;

/// How long an order that has not been warmed waits for a lane's lock.
const LOCK_WAIT: std::time::Duration = std::time::Duration::from_millis(1);

/// Checking a stamp's signature takes as long as this many reads of a lane.
const READS_PER_STAMP: usize = 40;

/// The lanes that are searched for the entry that an order waits for.
const SEARCHED_LANES_MAX: usize = 2;

pub(super) struct Bench<'a> {
    moment: Moment<'a>,
    input: &'a TickInput,
    /// Every lane that was opened. They stay in memory for the tick, even if the cache drops them.
    handles: Handles,
    lanes: BTreeMap<String, OpenLane>,
    /// The tick's runs, in a causal order.
    pub runs: Vec<Arc<Run>>,
    /// The seal before this tick.
    previous: Option<Tip>,
    /// The lanes in which the hold that is being judged builds on nothing, for want of the archive.
    unsighted: BTreeSet<String>,
    /// The lanes that have got such a hold, or a trial's runs. No later order of this tick reads them.
    closed: BTreeSet<String>,
    provisional: Option<stated::Provisional>,
    /// The lanes that its judgements have read, counted again for each step.
    reads: usize,
}

pub(super) enum Judged {
    Now(Judgement),
    /// By its trial.
    Already(trial::Written),
    /// For these of the tick's unsettled ranges and deferred suffixes.
    Waits {
        unsettled: Vec<usize>,
        deferred: Vec<Hash>,
    },
}

#[derive(Clone)]
struct OpenLane {
    settled: Standing,
    /// With the runs that are unsettled or deferred, if there are any.
    widest: Option<Standing>,
    unsettled: BTreeSet<usize>,
    deferred: Vec<Hash>,
    /// The deferred runs were not folded.
    is_unknown: bool,
    /// What they name and the lane lacks, if that could fail one of their values.
    missing_grounds: Vec<EffectId>,
    /// Runs that the standings lack, since no order that opened the lane has looked at patches.
    unread: Vec<RunPlace>,
    /// The settled heads before this tick.
    heads: Basis,
    /// This tick has accepted an order here.
    is_changed: bool,
    /// All that the plant holds beyond the settled lane is stuck.
    is_stuck: bool,
    /// This tick's runs that are not yet in the standings. Most lanes are not opened again, and never fold them.
    unfolded: Vec<(Arc<Run>, Option<Arc<Order>>)>,
}

impl OpenLane {
    /// After an error it is as it was.
    fn read_unread(&mut self, part: &str, moment: &Moment<'_>) -> Result<()> {
        moment.budget.spend_on(&self.unread)?;
        let (mut settled, mut widest) = (self.settled.clone(), self.widest.clone());
        load_in_batches(&moment.snapshot, part, &self.unread, |_, run| {
            let run = LaneRun { run, held: 0, parents: Box::default() };
            [&mut settled].into_iter().chain(&mut widest).try_for_each(|it| moment.replica.fold(&mut it.state, &run))
        })?;
        (self.settled, self.widest, self.unread) = (settled, widest, Vec::new());
        Ok(())
    }

    fn catch_up(&mut self) -> &OpenLane {
        for (run, order) in self.unfolded.drain(..) {
            [&mut self.settled].into_iter().chain(&mut self.widest).for_each(|it| it.add_own(&run, order.as_deref()));
        }
        self
    }
}

impl<'a> Bench<'a> {
    pub fn new(replica: &'a Plant, input: &'a TickInput, snapshot: Snapshot, handles: Handles) -> Self {
        let moment = Moment {
            replica,
            snapshot,
            unsettled: Unsettled::new(&input.unsettled),
            budget: Default::default(),
            skips_patches: false,
        };
        Bench {
            moment,
            input,
            handles,
            lanes: BTreeMap::new(),
            runs: Vec::new(),
            previous: None,
            unsighted: BTreeSet::new(),
            closed: BTreeSet::new(),
            provisional: None,
            reads: 0,
        }
    }

    /// Lets go of the states. While a clone is held, a patch that lands copies its lane's measurements.
    pub fn finish(self) -> (Vec<Arc<Run>>, Handles) {
        (self.runs, self.handles)
    }

    /// Calls `work` on a lane that is up to date, with the ranges that its unsettled runs wait for.
    fn with_lane<T>(
        &mut self,
        part: &str,
        work: impl FnOnce(&mut FoldedLane, &Moment<'_>, BTreeSet<usize>) -> Result<T>,
    ) -> Result<T> {
        let (moment, cache) = (&self.moment, &self.moment.replica.state().folded);
        let handle = self.handles.entry(part.to_owned()).or_insert_with(|| cache.handle(part));
        // Whoever has the lane's lock may be loading it.
        let is_busy = moment.budget.is_limited() && handle.try_lock_for(LOCK_WAIT).is_none();
        if is_busy { moment.budget.spend_any() } else { moment.budget.spend(1) }?;
        cache.with(part, handle, |lane| lane.refresh(part, moment).and_then(|ranges| work(lane, moment, ranges)))
    }

    /// Brings lanes up to date, with no limit.
    pub fn preload<'p>(&mut self, mut parts: impl Iterator<Item = &'p str>) -> Result<()> {
        self.moment.budget.begin_order(false);
        self.moment.skips_patches = true;
        parts.try_for_each(|part| self.with_lane(part, |_, _, _| Ok(())))
    }

    /// Makes the lanes of an order that is not warmed ready for judging it, as far as its budget goes.
    pub fn prepare(&mut self, waiting: &WaitingOrder) -> Result<()> {
        self.moment.budget.begin_order(true);
        self.moment.skips_patches = !waiting.order.reads_patches();
        for (part, step) in waiting.order.steps() {
            let is_release = matches!(step.action, Action::Release { .. });
            let reads_patches = is_release || matches!(step.action, Action::Dispose { .. });
            self.with_lane(part, |lane, _, _| Ok(reads_patches.then(|| lane.prepare(is_release))))?;
            step.action.assembly().into_iter().try_for_each(|assembly| self.with_lane(assembly, |_, _, _| Ok(())))?;
        }
        Ok(())
    }

    fn open(&mut self, part: &str) -> Result<&OpenLane> {
        if self.closed.contains(part) {
            return Err(super::budget::needs_warming());
        }
        if !self.lanes.contains_key(part) {
            let deferred = &self.input.deferred;
            let lane = self.with_lane(part, |lane, moment, unsettled| {
                let mut suffixes = deferred.touching(part);
                suffixes.retain(|suffix| !lane.settled().state.has_cleared(&name_of(suffix)));
                let is_stuck = suffixes.iter().all(|suffix| deferred.is_stuck(suffix));
                let differs = !unsettled.is_empty() || !suffixes.is_empty();
                let is_spreading = !unsettled.is_empty();
                let widest = lane.widest(part, moment, &suffixes)?.map(|widest| differs.then(|| widest.clone()));
                let settled = lane.settled().clone();
                Ok(OpenLane {
                    is_unknown: widest.is_none(),
                    missing_grounds: lane.missing_grounds(),
                    widest: widest.unwrap_or_else(|| differs.then(|| settled.clone())),
                    unread: lane.unread().to_vec(),
                    heads: settled.heads(),
                    settled,
                    unsettled,
                    deferred: suffixes.iter().map(|suffix| name_of(suffix)).collect(),
                    is_stuck: is_stuck && !is_spreading,
                    is_changed: false,
                    unfolded: Vec::new(),
                })
            })?;
            if lane.settled.head_count() > limits::RUN_PARENTS {
                self.moment.snapshot.touch_lanes([part])?;
            }
            self.lanes.insert(part.to_owned(), lane);
            while self.open(part)?.settled.head_count() > limits::RUN_PARENTS {
                let heads = self.lanes[part].settled.heads();
                self.write_join(part, heads.positions()[..limits::RUN_PARENTS].iter().copied().collect())?;
            }
        }
        let lane = self.lanes.get_mut(part).expect("it is open");
        if !self.moment.skips_patches && !lane.unread.is_empty() {
            lane.read_unread(part, &self.moment)?;
        }
        Ok(lane.catch_up())
    }

    /// Judges an order on the settled lanes, unless all that the plant holds would judge it otherwise.
    pub fn judge(&mut self, waiting: &WaitingOrder) -> Result<Judged> {
        self.moment.budget.begin_order(waiting.is_unwarmed);
        self.moment.skips_patches = self.may_skip_patches(&waiting.order)?;
        let at = Time::saturating_from_unix_ms(self.input.now_ms);
        let sitting = Sitting {
            fleet: self.moment.snapshot.fleet(),
            at,
            token: &waiting.token_name,
            root: self.moment.replica.root_seal(),
        };
        let laws = self.moment.replica.laws();
        let mut source = Source { bench: self, widest: false, read: BTreeSet::new() };
        let settled = judge_by(laws, &waiting.order, &sitting, &mut source);
        source.bench.reads += settled.as_ref().map_or(source.read.len() * waiting.order.steps().len(), |it| it.reads);
        source.bench.reads += settled.as_ref().map_or(0, |it| it.listed_stamps() * READS_PER_STAMP);
        if let Err(JudgeError::Lanes(error)) = &settled
            && error.unfetched().is_some()
            && waiting.releases()
        {
            gather([Err(error.clone()), source.bench.touch_components(source.read.iter())])?;
        }
        // A hold only makes a part safer, so nothing that is still spreading is a reason to delay it.
        if !waiting.is_plain_hold() && !waiting.is_voiding() && source.lanes().any(|lane| lane.widest.is_some()) {
            source.widest = true;
            let is_unknown = |source: &Source<'_, '_>| source.lanes().any(|lane| lane.is_unknown);
            let widest = judge_by(laws, &waiting.order, &sitting, &mut source);
            let grounds = widest.as_ref().map(Grounds::of).unwrap_or_default();
            let mut missing = Vec::from_iter(source.lanes().flat_map(|lane| &lane.missing_grounds).copied());
            if !missing.is_empty() && waiting.releases() {
                let recalls = source.bench.open(RECALLS)?.fullest();
                missing.retain(|id| !recalls.names_a_recall(id));
            }
            let agrees = match (&settled, widest) {
                (Err(JudgeError::Lanes(_)), _) => true,
                (_, Err(JudgeError::Lanes(error))) => return Err(error),
                (Ok(ours), _) if ours.answer.is_accepted() && waiting.releases() && !missing.is_empty() => false,
                // What may never be read stops only a release, and only if it may speak against it.
                (ours, widest) if source.lanes().all(|lane| lane.is_stuck) => {
                    let releases = ours.as_ref().is_ok_and(|it| it.answer.is_accepted() && waiting.releases());
                    !releases || (!is_unknown(&source) && widest.is_ok_and(|it| it.answer.is_accepted()))
                }
                _ if is_unknown(&source) => false,
                (Ok(ours), Ok(widest)) if waiting.is_hold() => ours.answer.is_accepted() == widest.answer.is_accepted(),
                (Ok(ours), Ok(widest)) => ours.agrees_with(&widest),
                (ours, widest) => ours.is_err() && widest.is_err(),
            };
            if !agrees {
                let unsettled = source.unsettled(&grounds);
                let deferred: BTreeSet<_> = source.lanes().flat_map(|lane| &lane.deferred).copied().collect();
                return Ok(Judged::Waits { unsettled: Vec::from_iter(unsettled), deferred: Vec::from_iter(deferred) });
            }
        }
        Ok(Judged::Now(settled?))
    }

    /// For a bench whose runs are to be sealed.
    pub fn after(self, previous: Option<Tip>) -> Self {
        Bench { previous, ..self }
    }

    /// Adds a judged order's runs to the tick: all, or on an error none.
    pub fn write(&mut self, order: &Arc<Order>, judgement: Judgement) -> Result<Vec<Arc<Run>>> {
        self.touch_causes(&judgement)?;
        self.write_under(self.moment.replica.nonce, order, judgement, &[])
    }

    fn write_under(
        &mut self,
        nonce: Nonce,
        order: &Arc<Order>,
        judgement: Judgement,
        held: &[(WriterId, SealNumber)],
    ) -> Result<Vec<Arc<Run>>> {
        let tick = (self.moment.replica.identity.id(), self.previous.map(|tip| tip.number));
        let runs = judgement.writes.into_iter().map(|write| write.into_run_of_tick(tick, nonce, held).map(Arc::new));
        let runs = runs.collect::<Result<Vec<_>, _>>()?;
        for run in &runs {
            self.add(
                run.clone(),
                Some(order),
                judgement.answer.is_accepted() && !order.key().starts_with(twinlaw_laws::PASSING_KEY),
            );
        }
        Ok(runs)
    }

    /// Writes a join if the lane has too many settled heads.
    pub fn consider_join(&mut self, part: &str) -> Result<()> {
        self.moment.budget.begin_order(false);
        self.moment.skips_patches = true;
        let heads = self.with_lane(part, |lane, _, _| {
            Ok((lane.settled().heads_but_joins() > HEADS_MAX).then(|| lane.settled().heads()))
        })?;
        let Some(heads) = heads else { return Ok(()) };
        heads
            .positions()
            .chunks(limits::RUN_PARENTS)
            .try_for_each(|heads| self.write_join(part, heads.iter().copied().collect()))
    }

    fn write_join(&mut self, part: &str, parents: Basis) -> Result<()> {
        self.moment.snapshot.touch_basis(part, &parents)?;
        let header = Header { part: part.to_owned(), nonce: self.moment.replica.nonce, parents, seen: Vec::new() };
        let mut run = RunBuilder::new(self.moment.replica.identity.id(), &header);
        run.push(&Entry::Join);
        self.add(Arc::new(run.finish()?), None, false);
        Ok(())
    }

    fn add(&mut self, run: Arc<Run>, order: Option<&Arc<Order>>, has_effect: bool) {
        if let Some(lane) = self.lanes.get_mut(run.part()) {
            lane.unfolded.push((run.clone(), order.cloned()));
            lane.is_changed |= has_effect;
        }
        self.runs.push(run);
    }
}

/// One of a bench's two views, as the ordered law reads it.
struct Source<'b, 'a> {
    bench: &'b mut Bench<'a>,
    widest: bool,
    read: BTreeSet<String>,
}

impl Plant {
    /// Those of these lanes that [may need a join](Plant::may_need_join). Most of a shift's have too few runs for that.
    pub(crate) fn screen_for_joins(&self, parts: Vec<String>) -> Vec<String> {
        let snapshot = self.store().snapshot();
        let Ok(counts) = snapshot.logged_runs_max(&parts) else { return parts };
        let is_suspect = |(part, runs_max): &(String, usize)| {
            (*runs_max > HEADS_MAX || self.state().folded.peek(part).is_some())
                && self.may_need_join(&snapshot, part).unwrap_or(false)
        };
        parts.into_iter().zip(counts).filter(is_suspect).map(|(part, _)| part).collect()
    }

    /// Whether the index alone leaves it possible that a lane has too many heads. Runs that start at different heights
    /// have different parents, and each parent is nearly always a run's end, which is then no head.
    pub(crate) fn may_need_join(&self, snapshot: &Snapshot, part: &str) -> Result<bool> {
        if self.state().folded.peek(part).is_some() {
            return Ok(true);
        }
        // Heads that were dropped wait for the lane's next order, or each old part of a shift would be fetched whole.
        let places = snapshot.lane(part, snapshot.floor_position())?;
        let starts: BTreeSet<_> = places.iter().map(|it| it.last_height.0 + 1 - u64::from(it.entries)).collect();
        Ok(places.len() + 1 > starts.len() + HEADS_MAX)
    }
}

impl Source<'_, '_> {
    fn lanes(&self) -> impl Iterator<Item = &OpenLane> {
        self.read.iter().map(|part| &self.bench.lanes[part])
    }

    /// The ranges of the lanes that were read, or as few of them as these grounds point to.
    fn unsettled(&self, grounds: &Grounds) -> BTreeSet<usize> {
        let Bench { lanes, handles, moment, .. } = &*self.bench;
        let mut parts: Vec<_> = self.read.iter().filter(|part| !lanes[*part].unsettled.is_empty()).collect();
        if parts.iter().any(|part| grounds.names.contains(*part)) {
            parts.retain(|part| grounds.names.contains(*part));
        }
        let all: BTreeSet<_> = parts.iter().flat_map(|part| &lanes[*part].unsettled).copied().collect();
        let searched =
            parts.iter().take(if all.len() > 1 && !grounds.entries.is_empty() { SEARCHED_LANES_MAX } else { 0 });
        let find = |part: &&String| handles[*part].try_lock()?.unsettled_with(&grounds.entries, &moment.unsettled);
        searched.filter_map(find).next().map_or(all, |range| BTreeSet::from([range]))
    }
}

impl Lanes for Source<'_, '_> {
    type Error = Error;

    fn lane(&mut self, part: &str) -> Result<(State, Basis)> {
        if self.bench.unsighted.contains(part) {
            return Ok(Default::default());
        }
        let lane = self.bench.open(part)?;
        let standing = lane.widest.as_ref().filter(|_| self.widest).unwrap_or(&lane.settled);
        let found = (standing.state.clone(), standing.heads());
        self.read.insert(part.to_owned());
        Ok(found)
    }

    fn since(&mut self, part: &str, basis: &Basis) -> Result<Since> {
        let (lane, Moment { replica, snapshot, budget, .. }) = (&self.bench.lanes[part], &self.bench.moment);
        if *basis != lane.heads || self.widest {
            budget.spend_any()?;
        }
        // This tick's runs are left out, but then no caller can have named them.
        let found = match self.widest && lane.widest.is_some() && !lane.is_stuck {
            false if *basis == lane.heads => Since::Unchanged,
            false => replica.with_lane(part, snapshot, |cached| Ok(since(cached.all.lane(), &lane.heads, basis)))?,
            true => {
                // Not the folded lane's own: a trial run may have given it other suffixes since this tick opened it.
                let mut deferred = Vec::new();
                for suffix in self.bench.input.deferred.touching(part) {
                    deferred.extend(suffix.runs(part)?.into_iter().map(Arc::new));
                }
                replica.with_lane(part, snapshot, |cached| {
                    let mut widest = Cow::Borrowed(cached.all.lane());
                    in_causal_order(deferred).into_iter().for_each(|run| _ = widest.to_mut().add(run));
                    Ok(since(&widest, &widest.heads(), basis))
                })?
            }
        };
        Ok(match found {
            Since::Unchanged if lane.is_changed => Since::Changed,
            other => other,
        })
    }
}
