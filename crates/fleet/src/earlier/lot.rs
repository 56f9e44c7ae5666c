//! The earlier history of one lot of parts: a revision, one tablet's measurements, and the orders that followed.

use std::convert::Infallible;
use std::sync::Arc;

use anyhow::{Context, Result};
use twinlaw_history::entry::{Action, Body, Disposition, Entry, Flag, Patch, Plan, Step, Time};
use twinlaw_history::{
    Basis, EntryId, Header, Item, Nonce, Pack, PlanId, Role, Run, RunBuilder, Tip, WriterId, seal_suffix,
};
use twinlaw_laws::{Lanes, Order, Since, Sitting, State, judge};

use super::Earlier;
use crate::workload::inspection::Inspector;
use crate::workload::orders::{OPEN_FLAG, REVISIONS};
use crate::workload::{EPOCH_MS, Part};

/// Lots were inspected this far apart, the last of them a day before the first shift.
const LOT_INTERVAL_MS: i64 = 600_000;
const DAY_MS: i64 = 86_400_000;

/// Each field builds on those before it. Runs are sorted by part, as in any pack.
pub struct Lot {
    pub plant: u32,
    pub families: Vec<u32>,
    pub revisions: Vec<Run>,
    pub shift: Vec<Pack>,
    pub orders: Vec<Run>,
}

/// One part's lane while it is being written. Each run builds on the one before.
struct Lane<'a> {
    part: String,
    plan: &'a (PlanId, Arc<Plan>),
    nonce: Nonce,
    state: State,
    heads: Basis,
}

impl Lanes for Lane<'_> {
    type Error = Infallible;

    fn lane(&mut self, part: &str) -> Result<(State, Basis), Infallible> {
        assert_eq!(part, self.part, "an earlier order reads only its own lane");
        Ok((self.state.clone(), self.heads.clone()))
    }

    fn since(&mut self, _: &str, _: &Basis) -> Result<Since, Infallible> {
        unreachable!("no earlier order expects a basis")
    }
}

impl Lane<'_> {
    fn add(&mut self, run: Run) -> Result<Run> {
        self.state.fold(&run, 0..run.count(), &|_: &PlanId| Some(self.plan.1.clone()))?;
        self.heads = Basis::from_iter([run.last()]);
        Ok(run)
    }

    /// Judges an order by the ordered law, as a plant would have.
    fn order(&mut self, plant: WriterId, key: String, at_ms: i64, actions: Vec<Action>) -> Result<Run> {
        let plan = matches!(actions[0], Action::Revise { .. }).then(|| self.plan.clone());
        let steps = actions.into_iter().map(|action| (self.part.clone(), Step::new(action)));
        let order = Order::new(key, "quality-4".into(), steps.collect(), plan);
        let sitting =
            Sitting { fleet: Default::default(), at: Time::saturating_from_unix_ms(at_ms), token: "owner", root: None };
        let write = judge(&order, &sitting, self)?.writes.pop().context("an order writes to its lane")?;
        self.add(write.into_run(plant, self.nonce)?)
    }
}

impl Earlier<'_> {
    /// `tip` is that of the lot's writer.
    pub(super) fn lot(&self, number: u32, tip: &mut Option<Tip>) -> Result<Lot> {
        let shape = &self.workload.shape;
        let plant = self.workload.home(number);
        let plant_id = self.plants[plant as usize].id();
        let tablet = self.keys.enrol(&format!("retired-{:04}", number % self.writers), Role::Tablet)?;
        let mut rng = self.workload.stream("earlier lot", &[number]);
        let nonce = rng.u64(..).to_le_bytes();
        let start_ms = EPOCH_MS - DAY_MS - i64::from(self.lots - number) * LOT_INTERVAL_MS;
        let mut inspector = Inspector::new(rng, number, start_ms, shape.failure_rate);

        let serial_at = |lot: u32| (u64::from(lot) * u64::from(shape.parts()) / u64::from(self.lots)) as u32;
        let mut serials: Vec<u32> = (serial_at(number)..serial_at(number + 1)).collect();
        serials.sort_by_cached_key(|&serial| Part::Serial(serial).to_string());
        let mut lot = Lot { plant, families: Vec::new(), revisions: Vec::new(), shift: Vec::new(), orders: Vec::new() };
        let mut measured = Vec::new();
        for serial in serials {
            let part = Part::Serial(serial);
            let plan = &self.plans[part.family() as usize];
            let mut lane =
                Lane { part: part.to_string(), plan, nonce, state: State::default(), heads: Basis::default() };
            let key = |index: u32| format!("eo-{serial}-{index}");
            if shape.earlier_orders > 0 {
                let revise = Action::Revise { revision: REVISIONS[0].into(), plan: plan.0, needs: None };
                lot.revisions.push(lane.order(plant_id, key(0), inspector.clock_ms, vec![revise])?);
                lot.families.push(part.family());
            }
            let mut failures = Vec::new();
            if shape.earlier_patches > 0 {
                let run = self.inspect(&lane, part, tablet.id(), &mut inspector, &mut failures)?;
                measured.push(Item::Run(lane.add(run)?));
            }
            for index in 1..shape.earlier_orders {
                let at_ms = inspector.clock_ms + inspector.rng.i64(0..DAY_MS / 2);
                lot.orders.push(lane.order(plant_id, key(index), at_ms, follow_up(serial, index, &failures))?);
            }
        }
        lot.families.dedup();
        if !measured.is_empty() {
            lot.shift = seal_suffix(&tablet, *tip, measured, false)?;
            *tip = lot.shift.last().and_then(Pack::seal).map(|seal| seal.tip());
        }
        Ok(lot)
    }

    /// A tablet's run on one part: measurements and, last, a flag for the shift change's orders to dispose of.
    fn inspect(
        &self,
        lane: &Lane<'_>,
        part: Part,
        tablet: WriterId,
        inspector: &mut Inspector,
        failures: &mut Vec<EntryId>,
    ) -> Result<Run> {
        let (nonce, parents, seen) = (lane.nonce, lane.heads.clone(), lane.state.seen());
        let mut run = RunBuilder::new(tablet, &Header { part: lane.part.clone(), nonce, parents, seen });
        let by = inspector.name.clone();
        let mut push = |at_ms, body| {
            let at = Time::saturating_from_unix_ms(at_ms);
            run.push(&Entry::Patch(Patch { by: Some(&by), ..Patch::new(at, body) })).id
        };
        let patches = self.workload.shape.earlier_patches;
        for index in 0..(patches - 1).max(1) {
            let taken = inspector.measure(self.workload.drawing(part), index);
            let id = push(taken.at_ms, taken.body());
            failures.extend((!taken.characteristic.admits(taken.value)).then_some(id));
        }
        if patches > 1 {
            let flag = Flag { code: "burr", text: "burr on the flange", reference: Some(OPEN_FLAG), ..Flag::default() };
            push(inspector.clock_ms, Body::Flag(flag));
        }
        Ok(run.finish()?)
    }
}

/// The steps of a part's orders after its revision: hold, lift, dispose and release, over and over. Every fourth
/// part with failures keeps its flag open, and so has its release rejected.
fn follow_up(serial: u32, index: u32, failures: &[EntryId]) -> Vec<Action> {
    let reference = format!("H-{}", index.div_ceil(4));
    match index % 4 {
        1 => vec![Action::Hold { reference, text: "awaiting inspection".into() }],
        2 => vec![Action::Lift { hold: reference }],
        3 => {
            let flag = (failures.is_empty() || !serial.is_multiple_of(4)).then(|| OPEN_FLAG.to_owned());
            let findings = failures.iter().map(EntryId::to_string).chain(flag);
            findings.map(|finding| Action::Dispose { finding, verdict: Disposition::UseAsIs, text: None }).collect()
        }
        _ => vec![Action::Release { certificate: None }],
    }
}
