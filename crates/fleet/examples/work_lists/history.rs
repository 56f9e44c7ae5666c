//! A plant's history part of the way through a shift change, cut down to what some tablets' work lists need.
//!
//! It has every shift, and each tick with an order on a listed part, sealed by the plant that took it. The other
//! runs in those packs have the usual size, but no history before them.

use anyhow::{Result, ensure};
use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::convert::Infallible;
use std::sync::Arc;
use twinlaw_fleet::keys::Keys;
use twinlaw_fleet::workload::inspection::Inspector;
use twinlaw_fleet::workload::{EPOCH_MS, Node, Part, Workload, orders};
use twinlaw_history::cbor::Codec;
use twinlaw_history::entry::{Entry, Patch, Plan, Time};
use twinlaw_history::*;
use twinlaw_laws::{Lanes, Order, Since, Sitting, State, judge};
use twinlaw_store::{LogPosition, Outcome, Source, Store};

/// How long it takes until other plants build on a tick, and on a shift.
const TICK_DELAY_US: i64 = 100_000;
const SHIFT_DELAY_US: i64 = 1_000_000;
/// The largest plant ticks in every step, and the others in every second one.
const STEP_US: i64 = 20_000;

#[derive(Default)]
struct Growing {
    state: State,
    /// The heads that every plant builds on.
    settled: BTreeSet<Position>,
    /// Later runs, each with the time at which it settles.
    recent: VecDeque<(i64, Run)>,
}

fn extend(heads: &mut BTreeSet<Position>, run: &Run) {
    run.parents().iter().for_each(|parent| _ = heads.remove(parent));
    heads.insert(run.last());
}

#[derive(Default)]
struct Fleet {
    lanes: HashMap<String, Growing>,
    plans: HashMap<PlanId, Arc<Plan>>,
    /// Who is judging an order, and when.
    plant: WriterId,
    now_us: i64,
}

impl Lanes for Fleet {
    type Error = Infallible;

    fn lane(&mut self, part: &str) -> Result<(State, Basis), Infallible> {
        let Some(Growing { state, settled, recent }) = self.lanes.get_mut(part) else { return Ok(Default::default()) };
        recent.iter().filter(|(due_us, _)| *due_us <= self.now_us).for_each(|(_, run)| extend(settled, run));
        recent.retain(|(due_us, _)| *due_us > self.now_us);
        let mut heads = settled.clone();
        recent.iter().filter(|(_, run)| run.writer() == self.plant).for_each(|(_, run)| extend(&mut heads, run));
        Ok((state.clone(), heads.into_iter().collect()))
    }

    fn since(&mut self, _: &str, _: &Basis) -> Result<Since, Infallible> {
        unreachable!("no order of the workload expects a basis")
    }
}

impl Fleet {
    fn add(&mut self, run: &Run, delay_us: i64) -> Result<()> {
        let Some(lane) = self.lanes.get_mut(run.part()) else { return Ok(()) };
        lane.recent.push_back((self.now_us + delay_us, run.clone()));
        Ok(lane.state.fold(run, 0..run.count(), &|id: &PlanId| self.plans.get(id).cloned())?)
    }

    fn tick(&mut self, workload: &Workload, orders: &[orders::Order]) -> Result<Vec<Item>> {
        let mut items = Vec::new();
        for due in orders {
            let assemblies = due.lanes().into_iter().filter(|part| matches!(part, Part::Assembly(_)));
            assemblies.for_each(|part| _ = self.lanes.entry(part.to_string()).or_default());
            let order = Order::parse(workload.order_json(due).as_bytes())?;
            for (id, plan) in order.plans() {
                items.extend(self.plans.insert(*id, plan.clone()).is_none().then(|| Item::Plan(plan.to_cbor().into())));
            }
            let at = Time::saturating_from_unix_ms(EPOCH_MS + self.now_us / 1_000);
            for write in
                judge(&order, &Sitting { fleet: Default::default(), at, token: "owner", root: None }, self)?.writes
            {
                let run = write.into_run(self.plant, *self.plant.0.first_chunk().expect("an id has 32 bytes"))?;
                self.add(&run, TICK_DELAY_US)?;
                items.push(Item::Run(run));
            }
        }
        Ok(items)
    }
}

/// What a tablet that has been offline all shift knew of a part: its heads, and the effects in force.
pub type Known = HashMap<String, (Basis, Vec<EffectId>)>;

/// A tablet's runs of measurements on these parts.
pub fn measure(
    workload: &Workload,
    tablet: u32,
    visits: &[(Part, u32)],
    known: &Known,
) -> Result<(Identity, Vec<Run>)> {
    let identity = Keys::new(workload).node(Node::Tablet(tablet))?;
    let rng = workload.stream("inspector", &[0, tablet]);
    let mut inspector = Inspector::new(rng, tablet, EPOCH_MS, workload.shape.failure_rate);
    let (nonce, mut runs) = (inspector.rng.u64(..).to_le_bytes(), Vec::new());
    for (part, measurements) in visits {
        let (parents, seen) = known.get(&part.to_string()).cloned().unwrap_or_default();
        let mut run = RunBuilder::new(identity.id(), &Header { part: part.to_string(), nonce, parents, seen });
        for index in 0..*measurements {
            let taken = inspector.measure(workload.drawing(*part), index);
            let at = Time::saturating_from_unix_ms(taken.at_ms);
            run.push(&Entry::Patch(Patch { by: Some(&inspector.name), ..Patch::new(at, taken.body()) }));
        }
        runs.push(run.finish()?);
    }
    runs.sort_by(|a, b| a.part().cmp(b.part()));
    Ok((identity, runs))
}

/// In one commit. A large suffix would get a file of its own, which a tick or a reference shift does not.
pub fn admit(store: &Store, suffixes: &[Vec<Pack>]) -> Result<()> {
    let mut writer = store.writer();
    for packs in suffixes {
        let outcome = writer.add(&store.verify_packs(packs, Source::Own)?)?;
        ensure!(outcome == Outcome::Ready, "the store did not admit the history: {outcome:?}");
    }
    writer.commit()?;
    drop(writer);
    while store.needs_maintenance() {
        store.maintain()?;
    }
    Ok(())
}

/// Adds the first `until_s` seconds to a store that has the earlier history of the `listed` parts.
pub fn play(workload: &Workload, store: &Store, listed: &BTreeSet<Part>, until_s: u32) -> Result<()> {
    let (held, keys, mut fleet, mut known) = (store.snapshot(), Keys::new(workload), Fleet::default(), Known::new());
    for part in listed.iter().map(Part::to_string) {
        fleet.lanes.insert(part.clone(), Growing::default());
        for run in held.load(&part, &held.lane(&part, LogPosition::default())?)? {
            for id in &run.summary().plans {
                fleet.plans.insert(*id, Arc::new(Plan::from_cbor(&held.plan(*id)?.unwrap_or_default())?));
            }
            fleet.add(&run, 0)?;
        }
        let Ok((state, heads)) = fleet.lane(&part);
        known.insert(part, (heads, state.seen()));
    }
    let mut plants = Vec::new();
    for number in 0..workload.shape.plants {
        let identity = keys.node(Node::Plant(number))?;
        plants.push((held.tips(identity.id()).pop(), identity, workload.orders(0, number).peekable()));
    }
    let due_us = |tablet| (workload.reconnect_due_us(0, tablet), tablet);
    let mut tablets: BTreeMap<_, _> = (0..workload.shape.tablets).map(|tablet| (due_us(tablet), ())).collect();
    let mut suffixes = Vec::new();
    for step in 1..=i64::from(until_s) * 1_000_000 / STEP_US {
        fleet.now_us = step * STEP_US;
        for (_, (tip, plant, orders)) in (0..).zip(&mut plants).filter(|(n, _)| *n == 0 || (n + step) % 2 == 0) {
            let due = Vec::from_iter(std::iter::from_fn(|| orders.next_if(|order| order.due_us < fleet.now_us)));
            if due.iter().flat_map(|order| &order.steps).any(|step| listed.contains(&step.part)) {
                fleet.plant = plant.id();
                let packs = seal_suffix(plant, *tip, fleet.tick(workload, &due)?, false)?;
                *tip = packs.last().and_then(Pack::seal).map(Seal::tip);
                suffixes.push(packs);
            }
        }
        while let Some(first) = tablets.first_entry().filter(|first| first.key().0 < fleet.now_us) {
            let ((_, tablet), ()) = first.remove_entry();
            let visits = Vec::from_iter(workload.visits(0, tablet).iter().map(|it| (it.part, it.measurements)));
            let (identity, runs) = measure(workload, tablet, &visits, &known)?;
            runs.iter().try_for_each(|run| fleet.add(run, SHIFT_DELAY_US))?;
            suffixes.push(seal_suffix(&identity, None, runs.into_iter().map(Item::Run), false)?);
        }
        if step * STEP_US % 1_000_000 == 0 {
            admit(store, &std::mem::take(&mut suffixes))?;
        }
    }
    Ok(())
}
