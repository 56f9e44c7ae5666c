//! The figures of a run, each beside its target.

use std::collections::BTreeMap;

use serde::Serialize;

use super::Faults;
use super::check::pick;
use super::timings::{CatchUp, HEAVY_ENTRIES, Timings};
use crate::records::{Histogram, Record};
use crate::workload::{Node, Shape};

const MIB: f64 = 1_048_576.0;
/// A run does not know its tablets' links, so each is held to the fastest in the reference fleet.
const FASTEST_LINK_BITS_S: f64 = 200e6;

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Unit {
    Seconds,
    Bytes,
    Share,
    EntriesPerSecond,
    BitsPerSecond,
}

#[derive(Debug, Serialize)]
pub struct Figure {
    /// A stable name for scripts.
    pub key: String,
    pub label: String,
    pub value: f64,
    pub unit: Unit,
    pub must: Option<f64>,
    pub goal: Option<f64>,
}

impl Figure {
    pub fn reaches(&self, target: f64) -> bool {
        match self.unit {
            Unit::Seconds | Unit::Bytes => self.value <= target,
            Unit::Share | Unit::EntriesPerSecond | Unit::BitsPerSecond => self.value >= target,
        }
    }
}

#[derive(Default)]
struct Figures(Vec<Figure>);

impl Figures {
    /// `targets` is what must be reached and then the goal, as far as there are any. No value gives no figure.
    fn add(&mut self, key: &str, label: &str, value: Option<f64>, unit: Unit, targets: &[f64]) {
        let (must, goal) = (targets.first().copied(), targets.get(1).copied());
        let figure = |value| Figure { key: key.into(), label: label.into(), value, unit, must, goal };
        self.0.extend(value.filter(|value| value.is_finite()).map(figure));
    }

    fn time(&mut self, key: &str, label: &str, seconds: Option<f64>, targets: &[f64]) {
        self.add(key, label, seconds, Unit::Seconds, targets);
    }
}

pub fn figures(shape: &Shape, faults: &Faults, timings: &Timings, all_orders: u64, records: &[Record]) -> Vec<Figure> {
    let mut figures = Figures::default();
    tablets(&mut figures, shape, timings);
    orders(&mut figures, timings);
    under_faults(&mut figures, faults, timings);
    replays(&mut figures, timings, records);
    disk(&mut figures, shape, all_orders as f64, records);
    memory(&mut figures, shape, records);
    figures.0
}

fn tablets(figures: &mut Figures, shape: &Shape, timings: &Timings) {
    let all = &timings.catch_ups;
    let (heavy, usual): (Vec<&CatchUp>, Vec<&CatchUp>) = all.iter().partition(|catch_up| catch_up.is_heavy());
    // In a storm only the time until all have caught up has a target.
    let calm = |targets: &'static [f64]| if shape.storm { &[] } else { targets };

    let delays: Histogram = usual.iter().map(|catch_up| catch_up.delay_us()).collect();
    figures.time("catch_up_p99", "catch-up time, p99", delays.percentile_s(99), calm(&[3.0, 1.5]));
    figures.time("catch_up_max", "  maximum", delays.percentile_s(100), calm(&[30.0, 5.0]));
    figures.time("catch_up_p50", "  median", delays.percentile_s(50), &[]);
    let spread: Histogram = all.iter().map(|catch_up| catch_up.spread_us).collect();
    figures.time("spread_p99", "  until every plant shows the shift, p99", spread.percentile_s(99), &[]);
    let readable: Histogram = usual.iter().map(|catch_up| catch_up.sync.readable_us).collect();
    figures.time("worklist_p99", "  until the tablet reads its work list, p99", readable.percentile_s(99), &[]);
    for shift in (0..shape.shifts).filter(|_| shape.shifts > 1) {
        let delays: Histogram = usual.iter().filter(|c| c.sync.shift == shift).map(|c| c.delay_us()).collect();
        let label = format!("  in shift change {}, p99", shift + 1);
        figures.time(&format!("catch_up_p99_shift_{}", shift + 1), &label, delays.percentile_s(99), &[]);
    }
    if shape.storm {
        let shift_us = i64::from(shape.duration_s + shape.gap_s) * 1_000_000;
        let last_us = all.iter().map(|catch_up| catch_up.due_us % shift_us + catch_up.delay_us()).max();
        figures.time("storm", "storm, until all are caught up", last_us.map(|us| us as f64 / 1e6), &[180.0, 60.0]);
    }
    let saved: Histogram = all.iter().map(|catch_up| catch_up.sync.saved_us).collect();
    figures.time("saved_p99", "reconnect until a plant has saved, p99", saved.percentile_s(99), calm(&[1.0, 0.5]));

    let label = format!("apart: tablets with over {HEAVY_ENTRIES} entries to fetch");
    figures.add("heavy_share", &label, Some(heavy.len() as f64 / all.len() as f64), Unit::Share, &[]);
    let delays: Histogram = heavy.iter().map(|catch_up| catch_up.delay_us()).collect();
    figures.time("heavy_catch_up_p99", "  their catch-up time, p99", delays.percentile_s(99), &[]);
    let rate = |amount: u64, c: &CatchUp| amount as f64 / (c.sync.readable_us as f64 / 1e6);
    let rates = || heavy.iter().map(|c| (rate(c.sync.received, c), rate(8 * c.sync.bytes_received, c)));
    let mut entries: Vec<f64> = rates().map(|(entries, _)| entries).collect();
    entries.sort_by(f64::total_cmp);
    let (median, slowest) = (entries.get(entries.len() / 2).copied(), entries.first().copied());
    let bits = rates().map(|(_, bits)| bits).min_by(f64::total_cmp);
    figures.add("heavy_entries_rate", "  the slowest one's entries", slowest, Unit::EntriesPerSecond, calm(&[1e6]));
    figures.add("heavy_link_rate", "  the slowest one's use of its link", bits, Unit::BitsPerSecond, &[]);
    figures.add("heavy_entries_median", "  the median one's entries", median, Unit::EntriesPerSecond, &[]);
    let quick = rates().filter(|(entries, bits)| *entries >= 1e6 || *bits >= 0.8 * FASTEST_LINK_BITS_S).count();
    let label = "  those with 1 M/s, or 80% of 200 Mbit/s";
    figures.add("heavy_on_target", label, Some(quick as f64 / heavy.len() as f64), Unit::Share, calm(&[1.0]));
    let trickles = timings.trickles.percentile_s(99);
    figures.time("trickle_p99", "connected tablet's patch at every plant, p99", trickles, &[]);
}

fn orders(figures: &mut Figures, timings: &Timings) {
    let answers = &timings.answers;
    let share = |count: u64| Some(count as f64 / (answers.prompt.count() + answers.waited.count()) as f64);
    figures.time("receipt_p99", "order to receipt, p99", answers.prompt.percentile_s(99), &[0.1, 0.05]);
    figures.time("receipt_max", "  maximum", answers.prompt.percentile_s(100), &[]);
    figures.time("receipt_p50", "  median", answers.prompt.percentile_s(50), &[]);
    figures.add("two_copies", "  receipts on two plants", share(answers.two_copies), Unit::Share, &[0.999]);
    let accepted = answers.kinds.values().map(|[accepted, _]| accepted).sum();
    figures.add("accepted", "  orders accepted", share(accepted), Unit::Share, &[]);
    let label = "apart: orders that waited for spreading patches";
    figures.add("waited_share", label, share(answers.waited.count()), Unit::Share, &[]);
    figures.time("waited_max", "  their longest time to a receipt", answers.waited.percentile_s(100), &[]);
    let label = format!("hold readable at every plant, p99 of {} probes", timings.holds.count());
    figures.time("hold_p99", &label, timings.holds.percentile_s(99), &[1.0, 0.3]);
}

fn under_faults(figures: &mut Figures, faults: &Faults, timings: &Timings) {
    let seconds = |us: i64| us as f64 / 1e6;
    let longest_us = timings.catch_ups.iter().map(CatchUp::delay_us).max().filter(|_| faults.lost_plant.is_some());
    figures.time("lost_catch_up_max", "with a plant lost, the longest catch-up", longest_us.map(seconds), &[30.0, 5.0]);
    if let Some((from_us, to_us)) = faults.split_us() {
        let targets = [10.0, 50.0].map(|share| 10.0 + seconds(to_us - from_us) / share);
        figures.time("converged", "converging after the split", timings.converged_us.map(seconds), &targets);
    }
}

fn replays(figures: &mut Figures, timings: &Timings, records: &[Record]) {
    figures.time("replay_p99", "reading of an ordinary part, p99", timings.replays.percentile_s(99), &[0.05, 0.005]);
    let restarts: Vec<_> = pick(records, |record| match *record {
        Record::Restarted { recovery_us, cold_entries, cold_read_us, .. } => {
            Some((cold_read_us, cold_entries, recovery_us))
        }
        _ => None,
    });
    if let Some(&(cold_read_us, entries, _)) = restarts.iter().max() {
        // The target is for a million entries, and says nothing of a part with fewer.
        let targets: &[f64] = if entries >= 1_000_000 { &[2.0, 0.3] } else { &[] };
        let label = format!("first reading of {entries} entries after a restart");
        figures.time("cold_replay", &label, Some(cold_read_us as f64 / 1e6), targets);
    }
    let recovery_s = restarts.iter().map(|restart| restart.2).max().map(|us| us as f64 / 1e6);
    figures.time("recovery", "recovery after SIGKILL, slowest plant", recovery_s, &[10.0, 1.0]);
}

/// Patches and orders share a log, so the two targets are summed over what the run added. With `--order-rate 0
/// --hold-probe-rate 0` or `--tablets 0`, the figure is the one for a patch or for an order.
fn disk(figures: &mut Figures, shape: &Shape, orders: f64, records: &[Record]) {
    let sizes = |wanted: bool| -> BTreeMap<u32, (u64, u64)> {
        pick(records, |record| match *record {
            Record::Sized { plant, at_end, entries, disk_bytes } if at_end == wanted => {
                Some((plant, (disk_bytes, entries)))
            }
            _ => None,
        })
    };
    let (before, after) = (sizes(false), sizes(true));
    let growth = after.iter().filter_map(|(plant, size)| Some(size.0.saturating_sub(before.get(plant)?.0))).max();
    let patches = (shape.shift_patches() * u64::from(shape.shifts)) as f64;
    let each = |bytes: f64| bytes / (patches + orders);
    let targets = [each(16.0 * patches + 350.0 * orders), each(10.0 * patches + 200.0 * orders)];
    let label = "disk for a patch or an order, in this run's mix";
    figures.add("disk_each", label, growth.map(|bytes| each(bytes as f64)), Unit::Bytes, &targets);
    if let Some(&(bytes, entries)) = after.values().max() {
        figures.add("disk", &format!("  a plant's disk at {entries} entries"), Some(bytes as f64), Unit::Bytes, &[]);
    }
}

fn memory(figures: &mut Figures, shape: &Shape, records: &[Record]) {
    let most = |wanted: &dyn Fn(Node, u32) -> bool| {
        let sizes: Vec<u64> = pick(records, |record| match *record {
            Record::Memory { node, shift, bytes } if bytes > 0 && wanted(node, shift) => Some(bytes),
            _ => None,
        });
        sizes.into_iter().max().map(|bytes| bytes as f64)
    };
    let plants = most(&|node, _| matches!(node, Node::Plant(_)));
    let label = "memory apart from page cache, a plant's peak";
    figures.add("plant_memory", label, plants, Unit::Bytes, &[2048.0 * MIB, 1024.0 * MIB]);
    for number in (0..shape.shifts).filter(|_| shape.shifts > 1) {
        let plants = most(&|node, shift| matches!(node, Node::Plant(_)) && shift == number);
        let label = format!("  in shift change {}", number + 1);
        figures.add(&format!("plant_memory_shift_{}", number + 1), &label, plants, Unit::Bytes, &[]);
    }
    let tablets = most(&|node, _| matches!(node, Node::Tablet(_)));
    figures.add(
        "tablet_memory",
        "  the largest tablet, idle afterwards",
        tablets,
        Unit::Bytes,
        &[30.0 * MIB, 15.0 * MIB],
    );
}
