//! The history that plants hold before the first shift change.
//!
//! It is real history: every pack is signed, every receipt is judged by the ordered law, and a store verifies and
//! admits it like any other. It is a function of the seed, so each host makes the same. The plants of the run wrote
//! its orders, and tablets that have since retired wrote its patches.

mod lot;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::sync_channel;

use anyhow::{Context, Result, ensure};
use twinlaw_history::cbor::Codec;
use twinlaw_history::entry::Plan;
use twinlaw_history::{Identity, Item, Pack, PlanId, Run, Tip, seal_suffix};
use twinlaw_laws::Order;
use twinlaw_store::{Options, Outcome, RealDisk, Source, Store};

use self::lot::Lot;
use crate::keys::Keys;
use crate::workload::orders::REVISIONS;
use crate::workload::{FAMILIES, Node, Workload};

/// A lot has at most about this many entries, as a tablet's shift does.
const LOT_ENTRIES: u64 = 50_000;
/// Lots that each thread may have made ahead of the one being admitted.
const LOTS_AHEAD_MAX: usize = 2;

pub struct Earlier<'a> {
    workload: &'a Workload,
    keys: Keys<'a>,
    plants: Vec<Identity>,
    /// Each family's first revision.
    plans: Vec<(PlanId, Arc<Plan>)>,
    /// There are as many as the fleet has tablets, or more.
    pub lots: u32,
    /// The retired tablets, which take turns to write the lots. Unless this is lowered, each lot has its own.
    pub writers: u32,
    /// The most orders in a tick. Unless this is lowered, a lot has two ticks.
    pub tick_orders: usize,
    /// Lots that are not made, for a history that needs only some parts.
    pub left_out: BTreeSet<u32>,
}

/// A plant's chain as far as it is sealed, and the families whose plans it holds.
#[derive(Clone, Default)]
struct Chain {
    tip: Option<Tip>,
    families: BTreeSet<u32>,
}

impl<'a> Earlier<'a> {
    pub fn new(workload: &'a Workload) -> Result<Earlier<'a>> {
        let (shape, keys) = (&workload.shape, Keys::new(workload));
        let entries = shape.earlier_entries();
        let lots = entries.div_ceil(LOT_ENTRIES).max(shape.all_tablets().into()).min(shape.parts().into()).min(entries);
        let first_plan = |family| {
            let plan = workload.plan_json(family, 0);
            let step =
                format!(r#"{{"kind":"revise","part":"-","revision":"{}","characteristics":{plan}}}"#, REVISIONS[0]);
            let order = Order::parse(format!(r#"{{"key":"-","by":"-","steps":[{step}]}}"#).as_bytes())?;
            order.plans().map(|(id, plan)| (*id, plan.clone())).next().context("a revision has a plan")
        };
        Ok(Earlier {
            plants: (0..shape.plants).map(|plant| keys.node(Node::Plant(plant))).collect::<Result<_>>()?,
            plans: (0..FAMILIES).map(first_plan).collect::<Result<_>>()?,
            lots: lots as u32,
            writers: lots as u32,
            tick_orders: usize::MAX,
            left_out: BTreeSet::new(),
            workload,
            keys,
        })
    }

    /// Makes a plant's store at `path`. `progress` hears of each lot admitted, and can stop the work with an error.
    pub fn fill_store(&self, path: &Path, threads: usize, mut progress: impl FnMut(u32) -> Result<()>) -> Result<()> {
        let options = Options::plant(self.plants[0].fleet(), self.workload.stream("index salt", &[]).u64(..));
        let store = Store::open(Arc::new(RealDisk::open(path)?), options)?;
        if let Some(decree) = self.keys.first_decree()? {
            store.admit(&store.verify_packs([&decree], Source::Peer)?)?;
        }
        let mut admitted = 0;
        self.make(threads, |packs| {
            let (outcome, _) = store.admit(&store.verify_packs(&packs, Source::Peer)?)?;
            ensure!(outcome == Outcome::Ready, "the store did not admit lot {admitted}: {outcome:?}");
            while store.needs_maintenance() {
                store.maintain()?;
            }
            admitted += 1;
            progress(admitted)
        })
    }

    /// Makes the lots on `threads` threads, and hands each one's packs to `admit`, in causal order.
    pub fn make(&self, threads: usize, mut admit: impl FnMut(Vec<Pack>) -> Result<()>) -> Result<()> {
        std::thread::scope(|scope| {
            // All of one writer's lots are made on one thread, which so knows the tip of its chain.
            let maker_of = move |number: u32| (number % self.writers) as usize % threads;
            let made = || (0..self.lots).filter(|number| !self.left_out.contains(number));
            let start = |maker: usize| {
                let (sender, lots) = sync_channel(LOTS_AHEAD_MAX);
                let (numbers, mut tips) = (made().filter(move |n| maker_of(*n) == maker), BTreeMap::new());
                let make = move |number| self.lot(number, tips.entry(number % self.writers).or_default());
                scope.spawn(move || numbers.map(make).all(|lot| sender.send(lot).is_ok()));
                lots
            };
            let makers: Vec<_> = (0..threads).map(start).collect();
            let mut chains = vec![Chain::default(); self.plants.len()];
            for number in made() {
                admit(self.seal(makers[maker_of(number)].recv()??, &mut chains)?)?;
            }
            Ok(())
        })
    }

    /// Puts a lot's orders into ticks of its plant, on each side of the tablet's shift.
    fn seal(&self, lot: Lot, chains: &mut [Chain]) -> Result<Vec<Pack>> {
        let (plant, Chain { tip, families }) = (&self.plants[lot.plant as usize], &mut chains[lot.plant as usize]);
        let mut tick = |mut items: Vec<Item>, runs: Vec<Run>| -> Result<Vec<Pack>> {
            let (mut runs, mut packs) = (runs.into_iter().map(Item::Run), Vec::new());
            while runs.len() > 0 {
                items.extend(runs.by_ref().take(self.tick_orders));
                packs.extend(seal_suffix(plant, *tip, std::mem::take(&mut items), false)?);
                *tip = packs.last().and_then(Pack::seal).map(|seal| seal.tip());
            }
            Ok(packs)
        };
        let new_families = lot.families.into_iter().filter(|&family| families.insert(family));
        let plans = new_families.map(|family| Item::Plan(self.plans[family as usize].1.to_cbor().into())).collect();
        Ok([tick(plans, lot.revisions)?, lot.shift, tick(Vec::new(), lot.orders)?].concat())
    }
}
