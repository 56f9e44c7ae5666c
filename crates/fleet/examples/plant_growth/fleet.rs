//! The rest of the fleet: the tablets, and one plant that stands for all the smaller ones.

use super::STEP_US;
use super::node::Node;
use anyhow::Result;
use std::collections::HashMap;
use std::iter::Peekable;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{IntoIter, sync_channel};
use std::thread::Scope;
use twinlaw_fleet::keys::Keys;
use twinlaw_fleet::workload::inspection::Inspector;
use twinlaw_fleet::workload::{self, EPOCH_MS, Workload};
use twinlaw_history::cbor::Codec;
use twinlaw_history::entry::{Entry, Patch, Plan, Time};
use twinlaw_history::{Header, Item, Lane, PlanId, RunBuilder, seal_suffix};
use twinlaw_store::{LogPosition, Snapshot};

/// As in the reference fleet, where 39 plants each tick every 40 ms.
const TICK_ORDERS: usize = 3;
const SHIFTS_AHEAD_MAX: usize = 64;

pub struct Fleet<'a> {
    node: Node<'a>,
    /// By due time.
    shifts: Peekable<IntoIter<(i64, Vec<u8>)>>,
}

impl<'a> Fleet<'a> {
    pub fn new<'scope>(workload: &'a Workload, earlier: &Path, scope: &'scope Scope<'scope, '_>) -> Result<Self>
    where
        'a: 'scope,
    {
        let node = Node::new(workload, earlier, 1..workload.shape.plants)?;
        let (snapshot, (sender, shifts)) = (node.replica.store().snapshot(), sync_channel(SHIFTS_AHEAD_MAX));
        let mut tablets: Vec<_> = (0..workload.shape.tablets).map(|n| (workload.reconnect_due_us(0, n), n)).collect();
        tablets.sort_unstable();
        scope.spawn(move || {
            let mut plans = HashMap::new();
            let mut shift = |tablet| shift(workload, &snapshot, tablet, &mut plans).expect("the history is sound");
            tablets.into_iter().all(|(due_us, tablet)| sender.send((due_us, shift(tablet))).is_ok())
        });
        Ok(Fleet { node, shifts: shifts.into_iter().peekable() })
    }

    /// Takes in the largest plant's ticks, and returns what the fleet sends it in one step.
    pub fn step(&mut self, now_us: i64, ticks: &[Vec<u8>]) -> Result<Vec<Vec<u8>>> {
        let (node, is_due) = (&mut self.node, |(due_us, _): &(i64, _)| *due_us < now_us + STEP_US);
        let mut sent: Vec<_> = std::iter::from_fn(|| self.shifts.next_if(is_due)).map(|(_, shift)| shift).collect();
        node.import(now_us, &[ticks, &sent].concat())?;
        node.settle(now_us);
        let bodies = node.due(now_us);
        node.submit(&bodies)?;
        for orders in std::mem::take(&mut node.ready).chunks(TICK_ORDERS) {
            sent.extend(node.tick(node.input(now_us, orders.to_vec()))?);
        }
        Ok(sent)
    }
}

/// A tablet's measurements, on its parts as they stood in `snapshot`.
fn shift(
    workload: &Workload,
    snapshot: &Snapshot,
    tablet: u32,
    plans: &mut HashMap<PlanId, Arc<Plan>>,
) -> Result<Vec<u8>> {
    let identity = Keys::new(workload).node(workload::Node::Tablet(tablet))?;
    let rng = workload.stream("inspector", &[0, tablet]);
    let mut inspector = Inspector::new(rng, tablet, EPOCH_MS, workload.shape.failure_rate);
    let (mut visits, mut items) = (workload.visits(0, tablet), Vec::new());
    visits.sort_by_cached_key(|visit| visit.part.to_string());
    for visit in visits {
        let part = visit.part.to_string();
        let runs = snapshot.load(&part, &snapshot.lane(&part, LogPosition::default())?)?;
        for id in runs.iter().flat_map(|run| &run.summary().plans) {
            if !plans.contains_key(id) {
                plans.insert(*id, Arc::new(Plan::from_cbor(&snapshot.plan(*id)?.unwrap_or_default())?));
            }
        }
        let lane: Lane = runs.into_iter().map(Arc::new).collect();
        let seen = twinlaw_laws::replay(&lane, &|id: &PlanId| plans.get(id).cloned())?.seen();
        let mut run = RunBuilder::new(identity.id(), &Header { part, nonce: [1; 8], parents: lane.heads(), seen });
        for index in 0..visit.measurements {
            let taken = inspector.measure(workload.drawing(visit.part), index);
            let at = Time::saturating_from_unix_ms(taken.at_ms);
            run.push(&Entry::Patch(Patch { by: Some(&inspector.name), ..Patch::new(at, taken.body()) }));
        }
        items.push(Item::Run(run.finish()?));
    }
    let mut suffix = Vec::new();
    seal_suffix(&identity, None, items, false)?.iter().for_each(|pack| pack.append_to(&mut suffix));
    Ok(suffix)
}
