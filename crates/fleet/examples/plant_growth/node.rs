//! A plant that is driven by hand, and which holds shifts unsettled for as long as they take to spread.

use super::STEP_US;
use anyhow::{Result, bail, ensure};
use std::collections::VecDeque;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use tempfile::TempDir;
use twinlaw_fleet::copy_durably;
use twinlaw_fleet::keys::Keys;
use twinlaw_fleet::workload::orders::Order;
use twinlaw_fleet::workload::{self, EPOCH_MS, Workload};
use twinlaw_history::Role;
use twinlaw_runtime::Roles;
use twinlaw_runtime::{Admit, Answer, Options, Replica, TickInput, WaitingOrder};
use twinlaw_store::{LogPosition, RealDisk, Spool, Verified};

const SPREADING_US: i64 = 1_000_000;

pub struct Node<'a> {
    pub replica: Replica,
    workload: &'a Workload,
    /// By due time.
    orders: VecDeque<Order>,
    /// Orders that wait for a shift to settle.
    blocked: Vec<WaitingOrder>,
    pub ready: Vec<WaitingOrder>,
    spreading: VecDeque<(i64, Range<LogPosition>, Arc<Verified>)>,
    joins: Vec<String>,
    /// Its ticks send back the orders that need much loading, as those of a running plant do.
    has_budget: bool,
    _folder: TempDir,
}

impl<'a> Node<'a> {
    /// The first of `plants`, which takes the orders of them all.
    pub fn new(workload: &'a Workload, earlier: &Path, plants: Range<u32>) -> Result<Self> {
        let folder = tempfile::tempdir_in(earlier.join(".."))?;
        copy_durably(earlier, &folder.path().join("store"))?;
        let identity = Keys::new(workload).node(workload::Node::Plant(plants.start))?;
        let (disk, options) = (RealDisk::open(&folder.path().join("store"))?, Options::new(&identity, 1));
        let replica = twinlaw_runtime::open_replica(Arc::new(disk), identity, 1, options)?;
        replica.set_ready(true);
        let probes = workload.hold_probes(0).filter(|(plant, _)| plants.contains(plant)).map(|(_, order)| order);
        let mut orders: Vec<_> = plants.clone().flat_map(|plant| workload.orders(0, plant)).chain(probes).collect();
        orders.sort_by_key(|order| order.due_us);
        let (blocked, ready, spreading, joins) = Default::default();
        Ok(Node {
            replica,
            workload,
            orders: orders.into(),
            blocked,
            ready,
            spreading,
            joins,
            has_budget: plants.start == 0,
            _folder: folder,
        })
    }

    /// The bodies of the orders that fall due in a step.
    pub fn due(&mut self, now_us: i64) -> Vec<String> {
        let count = self.orders.partition_point(|order| order.due_us < now_us + STEP_US);
        self.orders.drain(..count).map(|order| self.workload.order_json(&order)).collect()
    }

    pub fn submit(&mut self, bodies: &[String]) -> Result<()> {
        for body in bodies {
            self.ready.push(WaitingOrder::parse(body.as_bytes(), "owner")?.for_tick(!self.has_budget));
        }
        Ok(())
    }

    pub fn input(&self, now_us: i64, orders: Vec<WaitingOrder>) -> TickInput {
        let unsettled = self.spreading.iter().map(|(_, range, _)| range.clone()).collect();
        TickInput { orders, unsettled, now_ms: EPOCH_MS + now_us / 1_000, ..TickInput::default() }
    }

    /// Settles the shifts that have spread, and looks through their lanes for joins.
    pub fn settle(&mut self, now_us: i64) {
        while let Some((.., shift)) = self.spreading.pop_front_if(|(since_us, ..)| *since_us + SPREADING_US <= now_us) {
            let joins = shift.parts().map(str::to_owned).collect();
            self.joins
                .extend(self.replica.as_plant().warm(&TickInput { joins, ..self.input(now_us, Vec::new()) }).joins);
            self.ready.append(&mut self.blocked);
        }
    }

    /// Returns the tick as it would be sent.
    pub fn tick(&mut self, input: TickInput) -> Result<Option<Vec<u8>>> {
        let orders = input.orders.clone();
        let output = self.replica.as_plant().tick(TickInput { joins: std::mem::take(&mut self.joins), ..input })?;
        for (order, answer) in orders.into_iter().zip(output.answers) {
            match answer {
                Answer::Decided(_) => {}
                Answer::Waiting { .. } | Answer::Later => self.blocked.push(order),
                Answer::Failed(error) => bail!(error),
                Answer::Cold => self.ready.push(order.for_tick(true)),
                Answer::OutOfTouch | Answer::Behind(_) => bail!("the core alone asks for {answer:?}"),
            }
        }
        let Some(tick) = output.tick else { return Ok(None) };
        Ok(Some(tick.suffix.spool().read(0, tick.suffix.spool().len() as usize)?.to_vec()))
    }

    /// Returns the tablets' shifts among them.
    pub fn import(&mut self, now_us: i64, suffixes: &[Vec<u8>]) -> Result<Vec<Arc<Verified>>> {
        let spools = suffixes.iter().map(|bytes| Arc::new(Spool::from(bytes.clone()))).collect();
        let verified = self.replica.store().verify_all(spools).into_iter().map(|it| it.map(Arc::new));
        let (verified, mut shifts) = (verified.collect::<Result<Vec<_>, _>>()?, Vec::new());
        for (outcome, suffix) in self.replica.admit(&verified)?.outcomes.into_iter().zip(verified) {
            ensure!(matches!(outcome, Admit::Admitted { .. }), "this plant is not the one on the tape: {outcome:?}");
            if let (Admit::Admitted { range, .. }, Role::Tablet) = (outcome, suffix.seals()[0].role) {
                self.spreading.push_back((now_us, range, suffix.clone()));
                shifts.push(suffix);
            }
        }
        while self.replica.store().needs_maintenance() {
            self.replica.store().maintain()?;
            self.replica.store().snapshot().filter_order_keys()?;
        }
        Ok(shifts)
    }
}
