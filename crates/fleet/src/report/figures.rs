//! The figures of a run, each beside its target.

use std::collections::BTreeMap;

use serde::Serialize;

use super::Faults;
use super::ageing::Tenths;
use super::check::pick;
use super::plants::{Costs, EraLag};
use super::targets::{self, NONE, Service, Target, limit};
use super::timings::{CatchUp, HEAVY_ENTRIES, Timings};
use crate::plan::Plan;
use crate::records::{Histogram, IN_TIME_US, Record};
use crate::workload::{Node, Shape};

const MIB: f64 = 1_048_576.0;

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Unit {
    Seconds,
    Bytes,
    Share,
    Count,
    PerSecond,
    Ratio,
}

#[derive(Debug, Serialize)]
pub struct Figure {
    /// A stable name for scripts.
    pub key: String,
    pub label: String,
    pub value: f64,
    pub unit: Unit,
    #[serde(flatten)]
    pub target: Target,
}

impl Figure {
    pub fn reaches(&self, target: f64) -> bool {
        match self.unit {
            Unit::Seconds | Unit::Bytes | Unit::Count | Unit::Ratio => self.value <= target,
            Unit::Share | Unit::PerSecond => self.value >= target,
        }
    }
}

#[derive(Default)]
struct Figures(Vec<Figure>);

impl Figures {
    /// No value gives no figure.
    fn add(&mut self, key: &str, label: &str, value: Option<f64>, unit: Unit, target: Target) {
        let figure = |value| Figure { key: key.into(), label: label.into(), value, unit, target };
        self.0.extend(value.filter(|value| value.is_finite()).map(figure));
    }

    fn time(&mut self, key: &str, label: &str, seconds: Option<f64>, target: Target) {
        self.add(key, label, seconds, Unit::Seconds, target);
    }

    fn share(&mut self, key: &str, label: &str, count: u64, of: u64, target: Target) {
        self.add(key, label, Some(count as f64 / of as f64), Unit::Share, target);
    }
}

/// What a run's figures are made from.
pub struct Measured<'a> {
    pub timings: &'a Timings,
    /// The plants that lost too much of their time or that the rough day struck, and the times without those.
    pub left_out: usize,
    pub others: &'a Timings,
    pub costs: &'a Costs,
    pub answered_orders: u64,
    pub unanswered_orders: u64,
    pub records: &'a [Record],
}

fn service(shape: &Shape, faults: &Faults) -> &'static Service {
    match shape {
        _ if faults.any() || shape.destroy_s.is_some() => &targets::UNDER_FAULTS,
        Shape { storm: true, .. } => &targets::IN_A_STORM,
        Shape { rough_day: true, .. } => &targets::ROUGH_DAY,
        Shape { working_day: true, reference: true, .. } => &targets::WORKING_DAY,
        Shape { working_day: true, .. } => &targets::SMALL_WORKING_DAY,
        _ => &targets::STEADY,
    }
}

pub fn figures(plan: &Plan, faults: &Faults, measured: &Measured<'_>) -> Vec<Figure> {
    let (shape, service, &Measured { timings, costs, records, .. }) =
        (&plan.shape, service(&plan.shape, faults), measured);
    let mut figures = Figures::default();
    tablets(&mut figures, shape, service, timings);
    orders(&mut figures, plan, service, timings, measured.unanswered_orders);
    other_plants(&mut figures, service, measured.left_out, measured.others);
    under_faults(&mut figures, faults, timings);
    replays(&mut figures, timings, records);
    disk(&mut figures, shape, measured.answered_orders as f64, records);
    eras(&mut figures, shape, costs);
    memory(&mut figures, shape, service, costs, records);
    figures.0
}

pub fn of_ageing(tenths: &Tenths, records: &[Record]) -> Vec<Figure> {
    let (mut figures, target) = (Figures::default(), targets::AGEING);
    let label = "last tenth over the second: catch-up, p99";
    figures.add("aged_catch_up", label, tenths.ratio(|it| it.catch_up_p99), Unit::Ratio, target);
    figures.add("aged_receipt", "  receipts, p99", tenths.ratio(|it| it.receipt_p99), Unit::Ratio, target);
    figures.add("aged_memory", "  memory", tenths.ratio(|it| Some(it.memory_bytes as f64)), Unit::Ratio, target);
    let ready_s = records.iter().find_map(|record| match record {
        Record::Wiped { ready_us } => Some(*ready_us as f64 / 1e6),
        _ => None,
    });
    figures.time("wiped", "a wiped plant is ready", ready_s, targets::WIPED);
    figures.0
}

/// The keys of the figures by which service was not sound. On the rough day, the times are those of the other plants.
pub fn unsound(shape: &Shape, figures: &[Figure]) -> Vec<String> {
    let prefix = if shape.rough_day { "others_" } else { "" };
    // Holds that are not watched are refused too, and each is a miss.
    let limits = || {
        targets::SOUND
            .map(|(key, most)| (format!("{prefix}{key}"), most))
            .into_iter()
            .chain([("refused_holds_share".into(), 0.01)])
    };
    let is_over = |figure: &&Figure| limits().any(|(key, most)| figure.key == key && figure.value > most);
    figures.iter().filter(is_over).map(|figure| figure.key.clone()).collect()
}

fn tablets(figures: &mut Figures, shape: &Shape, service: &Service, timings: &Timings) {
    let all = &timings.catch_ups;
    let times = |of: fn(&CatchUp) -> i64| all.iter().map(of).collect::<Histogram>();
    let delays = times(CatchUp::delay_us);
    figures.time("catch_up_p99", "catch-up time, p99", delays.percentile_s(99), service.all_plants.catch_up);
    figures.time("catch_up_max", "  maximum", delays.percentile_s(100), NONE);
    figures.time("catch_up_p50", "  median", delays.percentile_s(50), NONE);
    let (spread, readable) = (times(|c| c.spread.last_us), times(|c| c.sync.readable_us));
    figures.time("spread_p99", "  until every plant shows the shift, p99", spread.percentile_s(99), NONE);
    figures.time("worklist_p99", "  until the tablet reads its work list, p99", readable.percentile_s(99), NONE);
    let heavy: Histogram = all.iter().filter(|c| c.is_heavy()).map(CatchUp::delay_us).collect();
    let label = format!("  tablets with over {HEAVY_ENTRIES} entries to fetch");
    figures.share("heavy_share", &label, heavy.count(), delays.count(), NONE);
    figures.time("heavy_catch_up_p99", "  among those alone, p99", heavy.percentile_s(99), NONE);
    let mut rates = Vec::from_iter(
        all.iter().filter(|c| c.is_heavy()).map(|c| c.sync.received * 1_000_000 / c.sync.readable_us.max(1) as u64),
    );
    rates.sort_unstable();
    let rate = rates.get(rates.len() / 2).map(|rate| *rate as f64);
    figures.add("heavy_entry_rate", "  their entries over the whole sync, median", rate, Unit::PerSecond, NONE);
    for shift in (0..shape.shifts).filter(|_| shape.shifts > 1 && !shape.is_long()) {
        let delays: Histogram = all.iter().filter(|c| c.sync.shift == shift).map(CatchUp::delay_us).collect();
        let label = format!("  in shift change {}, p99", shift + 1);
        figures.time(&format!("catch_up_p99_shift_{}", shift + 1), &label, delays.percentile_s(99), NONE);
    }
    if shape.storm {
        let shift_us = i64::from(shape.duration_s + shape.gap_s) * 1_000_000;
        let last_us = all.iter().map(|catch_up| catch_up.due_us % shift_us + catch_up.delay_us()).max();
        figures.time("storm", "storm, until all are caught up", last_us.map(|us| us as f64 / 1e6), targets::STORM);
    }
    let saved = times(|catch_up| catch_up.sync.saved_us);
    figures.time("saved_p99", "reconnect until a plant has saved, p99", saved.percentile_s(99), service.saved);
    let trickles = timings.trickles.percentile_s(99);
    figures.time("trickle_p99", "connected tablet's patch at every plant, p99", trickles, NONE);
    let photos = &timings.photos;
    let label = "reconnect until a photo is at two sites, p99";
    figures.time("photos_p99", label, photos.at_two_sites_p99_s(), service.photos);
    if photos.only_archived > 0 {
        let label = "photos that were seen archived, but never at two sites";
        figures.share("photos_only_archived", label, photos.only_archived, photos.safe.count(), NONE);
        figures.time("photos_safe_p99", "  reconnect until either, p99", photos.safe.percentile_s(99), NONE);
    }
}

fn orders(figures: &mut Figures, plan: &Plan, service: &Service, timings: &Timings, unanswered: u64) {
    let (shape, answers, all) = (&plan.shape, &timings.answers, timings.answers.count());
    figures.time("receipt_p99", "order to receipt, p99", answers.prompt.percentile_s(99), service.all_plants.receipt);
    figures.time("receipt_max", "  maximum", answers.prompt.percentile_s(100), NONE);
    figures.time("receipt_p50", "  median", answers.prompt.percentile_s(50), NONE);
    figures.time("sent_late_p99", "  lost in the generator, p99", answers.sent_late.percentile_s(99), NONE);
    figures.share("two_copies", "  receipts on two plants", answers.two_copies, all, targets::TWO_COPIES);
    let target = if plan.has_several_sites() { targets::TWO_COPIES } else { NONE };
    figures.share("two_sites", "  receipts at two sites", answers.two_sites, all, target);
    let accepted = answers.kinds.values().map(|[accepted, _]| accepted).sum();
    figures.share("accepted", "  orders accepted", accepted, all, NONE);
    figures.share("refused_share", "  orders refused, and sent again", answers.refused, all, NONE);
    figures.add("refused", "  their number", Some(answers.refused as f64), Unit::Count, service.refused);
    let unanswered = (unanswered > 0).then_some(unanswered as f64);
    figures.add("unanswered", "  orders with no receipt when the run stopped", unanswered, Unit::Count, limit(0.0));
    let goodput = answers.in_time as f64 / f64::from(shape.duration_s * shape.shifts);
    let label = format!("  goodput: orders answered within {} s", IN_TIME_US / 1_000_000);
    figures.add("goodput", &label, Some(goodput), Unit::PerSecond, NONE);

    figures.time(
        "release_p99",
        "apart: orders that release, p99",
        answers.releases.percentile_s(99),
        service.all_plants.release,
    );
    figures.time("release_p50", "  median", answers.releases.percentile_s(50), NONE);
    let (waited, for_touch) = (&answers.waited, &answers.waited_for_touch);
    figures.share("waited_share", "apart: orders that waited for spreading patches", waited.count(), all, NONE);
    figures.time("waited_max", "  their longest time to a receipt", waited.percentile_s(100), service.waited);
    let label = "apart: releases that waited to hear from plants";
    figures.share("touch_share", label, for_touch.count(), answers.count_of("release"), NONE);
    figures.time("touch_max", "  their longest time to a receipt", for_touch.percentile_s(100), NONE);

    let label = format!("hold readable at every plant, p99 of {} probes", timings.holds.count());
    figures.time("hold_p99", &label, timings.holds.percentile_s(99), service.all_plants.hold);
    figures.time("hold_p50", "  median", timings.holds.percentile_s(50), NONE);
    let refused = answers.refused_holds;
    figures.add("refused_holds", "  holds refused, probes or not", Some(refused as f64), Unit::Count, limit(0.0));
    if refused > 0 {
        figures.share("refused_holds_share", "  their share of all holds", refused, answers.count_of("hold"), NONE);
    }
}

fn other_plants(figures: &mut Figures, service: &Service, left_out: usize, timings: &Timings) {
    let label = "plants that lost over 10% of their time, or had a fault";
    figures.add("left_out_plants", label, Some(left_out as f64), Unit::Count, NONE);
    let (targets, catch_ups) = (&service.other_plants, timings.catch_ups.iter().map(CatchUp::delay_us).collect());
    for (key, what, times, target) in [
        ("catch_up", "catch-up time", &catch_ups, targets.catch_up),
        ("receipt", "order to receipt", &timings.answers.prompt, targets.receipt),
        ("release", "orders that release", &timings.answers.releases, targets.release),
        ("hold", "hold readable", &timings.holds, targets.hold),
    ] {
        let (key, label) = (format!("others_{key}_p99"), format!("  without those: {what}, p99"));
        figures.time(&key, &label, Histogram::percentile_s(times, 99), target);
    }
}

fn eras(figures: &mut Figures, shape: &Shape, costs: &Costs) {
    let plants = || costs.plants.values().filter_map(|cost| Some((cost, cost.eras.as_ref()?)));
    let over_budget = plants().map(|(cost, eras)| cost.peak_disk_bytes as f64 / eras.budget_bytes as f64);
    let (label, target) = ("a plant's peak disk, as a multiple of its budget", targets::DISK_OVER_BUDGET);
    figures.add("disk_over_budget", label, over_budget.reduce(f64::max), Unit::Ratio, target);
    let most = |of: fn(&EraLag) -> f64| plants().map(|(_, eras)| of(eras)).reduce(f64::max);
    figures.time("era_lag", "lag of eras, at its greatest", most(|eras| eras.seconds), NONE);
    figures.add("era_lag_bytes", "  log that was in no era", most(|eras| eras.bytes as f64), Unit::Bytes, NONE);
    let dropped = plants().filter(|(_, eras)| eras.has_dropped).count() as u64;
    let (label, target) =
        ("  plants that dropped history in the measured time", if shape.working_day { limit(1.0) } else { NONE });
    figures.share("dropped_share", label, dropped, plants().count() as u64, target);
}

fn under_faults(figures: &mut Figures, faults: &Faults, timings: &Timings) {
    let seconds = |us: i64| us as f64 / 1e6;
    let longest_us = timings.catch_ups.iter().map(CatchUp::delay_us).max().filter(|_| faults.lost_plant.is_some());
    let label = "with a plant lost, the longest catch-up";
    figures.time("lost_catch_up_max", label, longest_us.map(seconds), targets::LOST_CATCH_UP);
    figures.time("converged", "converging after the split", timings.converged_us.map(seconds), targets::CONVERGED);
    let (displaced, target) = (&timings.displaced, targets::SERVED_ELSEWHERE);
    figures.time(
        "displaced_max",
        "a destroyed site's tablets served elsewhere, longest",
        displaced.percentile_s(100),
        target,
    );
    figures.time("displaced_p50", "  median", displaced.percentile_s(50), NONE);
    let nearest = timings.nearest_sites_receipts.percentile_s(99);
    figures.time("nearest_receipt_p99", "  apart: the nearest site's later receipts, p99", nearest, NONE);
    if displaced.count() > 0 {
        let mut releases = timings.answers.releases.clone();
        releases.merge(&timings.answers.waited_for_touch);
        figures.time("release_max", "  the longest release of the run", releases.percentile_s(100), target);
    }
}

fn replays(figures: &mut Figures, timings: &Timings, records: &[Record]) {
    figures.time("replay_p99", "reading of an ordinary part, p99", timings.replays.percentile_s(99), limit(0.05));
    let restarts: Vec<_> = pick(records, |record| match *record {
        Record::Restarted { recovery_us, cold_entries, cold_read_us, .. } => {
            Some((cold_read_us, cold_entries, recovery_us))
        }
        _ => None,
    });
    if let Some(&(cold_read_us, entries, _)) = restarts.iter().max() {
        // The target is for a million entries, and says nothing of a part with fewer.
        let target = if entries >= 1_000_000 { limit(2.0) } else { NONE };
        let label = format!("first reading of {entries} entries after a restart");
        figures.time("cold_replay", &label, Some(cold_read_us as f64 / 1e6), target);
    }
    let recovery_s = restarts.iter().map(|restart| restart.2).max().map(|us| us as f64 / 1e6);
    figures.time("recovery", "recovery after SIGKILL, slowest plant", recovery_s, limit(1.0));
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
    let has_reference_patches = !shape.file_rows && shape.notes == 0;
    let target = if has_reference_patches { limit(each(10.0 * patches + 350.0 * orders)) } else { NONE };
    let label = "disk for a patch or an order, in this run's mix";
    figures.add("disk_each", label, growth.map(|bytes| each(bytes as f64)), Unit::Bytes, target);
    if let Some(&(bytes, entries)) = after.values().max() {
        figures.add("disk", &format!("  a plant's disk at {entries} entries"), Some(bytes as f64), Unit::Bytes, NONE);
    }
}

fn memory(figures: &mut Figures, shape: &Shape, service: &Service, costs: &Costs, records: &[Record]) {
    let most = |wanted: &dyn Fn(Node, u32) -> bool| {
        let sizes: Vec<u64> = pick(records, |record| match *record {
            Record::Memory { node, shift, bytes } if bytes > 0 && wanted(node, shift) => Some(bytes),
            _ => None,
        });
        sizes.into_iter().max().map(|bytes| bytes as f64)
    };
    // A run that stopped midway has only its samples.
    let sampled = costs.plants.values().map(|cost| cost.peak_memory_bytes as f64).filter(|bytes| *bytes > 0.0);
    let plants = sampled.chain(most(&|node, _| matches!(node, Node::Plant(_)))).reduce(f64::max);
    let label = "memory apart from page cache, a plant's peak";
    figures.add("plant_memory", label, plants, Unit::Bytes, service.memory);
    for number in (0..shape.shifts).filter(|_| shape.shifts > 1 && !shape.is_long()) {
        let plants = most(&|node, shift| matches!(node, Node::Plant(_)) && shift == number);
        let label = format!("  in shift change {}", number + 1);
        figures.add(&format!("plant_memory_shift_{}", number + 1), &label, plants, Unit::Bytes, NONE);
    }
    let tablets = most(&|node, _| matches!(node, Node::Tablet(_)));
    figures.add("tablet_memory", "  the largest tablet, idle afterwards", tablets, Unit::Bytes, limit(30.0 * MIB));
}
