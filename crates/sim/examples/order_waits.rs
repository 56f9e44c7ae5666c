//! What the protocol's own waits add to receipts, releases and holds on the reference fleet, in virtual time.
//!
//! Computing takes no virtual time, so this also counts the work that shorter waits make, and the real time of each plant's code.

use clap::Parser;
use fastrand::Rng;
use serde_json::json;
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_sim::{NodeId, Timing, World};

const PLANTS: usize = 40;
const PLANTS_A_SITE: usize = 5;
/// Between the pairs of sites, and on the diagonal within a pair.
const ROUND_TRIPS_MS: [[u64; 4]; 4] = [[12, 65, 90, 210], [65, 12, 145, 150], [90, 145, 18, 180], [210, 150, 180, 30]];
const PARTS: f64 = 1e6;
const PROBE_GAP_MS: u64 = 10;

#[derive(Parser)]
struct Load {
    /// Orders a second
    #[arg(long, default_value_t = 4_000.0)]
    order_rate: f64,
    /// The most that a sync takes
    #[arg(long, default_value_t = 0)]
    sync_ms: u64,
    /// The same at every sixth plant
    #[arg(long, default_value_t = 0)]
    slow_sync_ms: u64,
    /// The first of those plants
    #[arg(long, default_value_t = 1)]
    first_slow: usize,
    /// Connected tablets
    #[arg(long, default_value_t = 0)]
    tablets: u64,
    /// The gap between the values of one tablet
    #[arg(long, default_value_t = 5_000)]
    value_gap_ms: u64,
    /// The values come with no limits, so they are not known to pass
    #[arg(long)]
    unjudged: bool,
    /// How long the load runs before anything is counted
    #[arg(long, default_value_t = 2_500)]
    settling_ms: u64,
    #[arg(long, default_value_t = 2_000)]
    measured_ms: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

fn fleet(seed: u64) -> (World, Vec<NodeId>) {
    let mut world = World::new(seed);
    world.timing = Timing { jitter_ms: 0, job_ms: 1, stall_ms: 1, bytes_per_ms: 125_000, ..Timing::default() };
    world.checks_invariants = false;
    let mut plants = Vec::new();
    for index in 0..PLANTS {
        let plant = world.add_plant(&format!("plant-{index}"), &plants[..index.min(1)]);
        for (earlier, other) in plants.iter().enumerate() {
            let (site, theirs) = (index / PLANTS_A_SITE, earlier / PLANTS_A_SITE);
            let round_trip_ms = if site == theirs { 0 } else { ROUND_TRIPS_MS[site / 2][theirs / 2] };
            world.set_distance(plant, *other, round_trip_ms / 2);
        }
        plants.push(plant);
    }
    world.run_for(12_000);
    (world, plants)
}

/// The first plant has a fifth of the orders and of the tablets.
fn draw_plant(plants: &[NodeId], rng: &mut Rng) -> NodeId {
    plants[if rng.u8(..5) == 0 { 0 } else { rng.usize(1..PLANTS) }]
}

fn order(key: u64, part: &str, releases: bool) -> String {
    let hold = json!({"kind": "hold", "part": part, "ref": key.to_string(), "text": "check"});
    let step = if releases { json!({"kind": "release", "part": part}) } else { hold };
    json!({"key": key.to_string(), "by": "quality", "steps": [step]}).to_string()
}

/// Connects the tablets, and has each deliver a first value, which brings its enrolment.
fn connect_tablets(world: &mut World, plants: &[NodeId], load: &Load, rng: &mut Rng) -> Vec<NodeId> {
    let connect = |number| {
        let (plant, part) = (draw_plant(plants, rng), format!("bench-{number}"));
        let tablet = world.add_tablet(&format!("tablet-{number}"), &[plant]);
        world.set_distance(tablet, plant, 0);
        world.follow(tablet, &[&part]).expect("a new tablet has room");
        record(world, tablet, &part, load, rng);
        world.run_for(1);
        tablet
    };
    (0..load.tablets).map(connect).collect()
}

fn record(world: &mut World, tablet: NodeId, part: &str, load: &Load, rng: &mut Rng) {
    let mut value = json!({"kind": "measure", "part": part, "by": "inspector", "unit": "mm", "gauge": "CMM-2"});
    value["characteristic"] = format!("bore-{}", rng.u8(..200)).into();
    value["value"] = format!("12.{:03}", rng.u16(..1_000)).into();
    if !load.unjudged {
        (value["lower"], value["upper"]) = ("12.000".into(), "13.000".into());
    }
    world.record(tablet, &value.to_string()).expect("the value is well formed");
}

/// What each plant has done: its ticks, syncs and bytes on disk so far, and all else since the last call.
fn work(world: &mut World, plants: &[NodeId]) -> Vec<BTreeMap<String, u64>> {
    let mut traffic = world.take_traffic();
    let of = |plant: &NodeId| {
        let log = world.replica(*plant).store().snapshot();
        let more = [
            ("own ticks", log.tips(world.identity(*plant).id())[0].number.0),
            ("syncs", world.disk(*plant).syncs()),
            ("disk: bytes of log", log.log_bytes()),
            ("disk: bytes of index", log.index_bytes()),
        ];
        traffic.remove(plant).into_iter().flatten().chain(more.map(|(what, count)| (what.to_owned(), count))).collect()
    };
    plants.iter().map(of).collect()
}

/// The plant with the most packets but for the largest is a hub.
fn print_work(before: &[BTreeMap<String, u64>], after: &[BTreeMap<String, u64>], span_ms: u64) {
    let count = |plant: usize, what: &str| {
        after[plant].get(what).unwrap_or(&0).saturating_sub(*before[plant].get(what).unwrap_or(&0))
    };
    let mut others = Vec::from_iter(1..PLANTS);
    others.sort_by_key(|plant| count(*plant, "packets with data"));
    println!("{:<24}{:>11}{:>11}{:>11}{:>11}", "a second, in and out", "median", "hub", "largest", "mean");
    for what in BTreeSet::from_iter(after.iter().flat_map(BTreeMap::keys)) {
        let counts = [others[PLANTS / 2], others[PLANTS - 2], 0].map(|plant| count(plant, what));
        let mean = (0..PLANTS).map(|plant| count(plant, what)).sum::<u64>() / PLANTS as u64;
        let cells = counts.into_iter().chain([mean]).map(|count| format!("{:>11}", count * 1_000 / span_ms));
        println!("{what:<24}{}", String::from_iter(cells));
    }
}

fn main() {
    let load = Load::parse();
    let ((mut world, plants), mut rng) = (fleet(load.seed), Rng::with_seed(load.seed));
    let tablets = connect_tablets(&mut world, &plants, &load, &mut rng);
    plants.iter().for_each(|plant| world.slow_syncs(*plant, load.sync_ms));
    for plant in plants.iter().skip(load.first_slow).step_by(6) {
        world.slow_syncs(*plant, load.sync_ms.max(load.slow_sync_ms));
    }
    let (mut orders, mut probes, mut times_ms) = (Vec::new(), Vec::new(), [const { Vec::new() }; 4]);
    let (mut works, end_ms) = (Vec::new(), load.settling_ms + load.measured_ms);
    for now_ms in 0.. {
        works.extend([load.settling_ms, end_ms].contains(&now_ms).then(|| work(&mut world, &plants)));
        if now_ms >= end_ms && orders.is_empty() && probes.is_empty() {
            break;
        }
        let is_measured = (load.settling_ms..end_ms).contains(&now_ms);
        for _ in 0..(load.order_rate / 1_000.0 + rng.f64()) as usize {
            // A part's popularity falls with its rank to the power of 0.8.
            let (part, releases) =
                (format!("P{}", (rng.f64().mul_add(0.94, 0.06).powi(5) * PARTS) as u64), rng.u8(..5) == 0);
            let pending = world.begin_order(draw_plant(&plants, &mut rng), &order(rng.u64(..), &part, releases));
            orders.extend(is_measured.then_some((now_ms, releases, pending)));
        }
        if is_measured && now_ms % PROBE_GAP_MS == 0 {
            let part = format!("H{now_ms}");
            world.begin_order(draw_plant(&plants, &mut rng), &order(rng.u64(..), &part, false));
            probes.push((now_ms, 2, part, plants.clone()));
        }
        let values_by = |time_ms| time_ms * load.tablets / load.value_gap_ms;
        for value in values_by(now_ms)..values_by(now_ms + 1) {
            let (number, is_probe) = (value % load.tablets, is_measured && value % 10 == 0);
            let part = if is_probe { format!("V{value}") } else { format!("bench-{number}") };
            record(&mut world, tablets[number as usize], &part, &load, &mut rng);
            probes.extend(is_probe.then(|| (now_ms, 3, part, plants.clone())));
        }
        world.run_for(1);
        for (sent_ms, releases, _) in
            orders.extract_if(.., |(.., pending)| pending.poll().map(Result::unwrap).is_some())
        {
            times_ms[usize::from(releases)].push(now_ms + 1 - sent_ms);
        }
        let is_everywhere = |(_, _, part, lacking): &mut (u64, usize, String, Vec<NodeId>)| {
            while lacking.pop_if(|plant| world.read(*plant, part).is_ok()).is_some() {}
            lacking.is_empty()
        };
        for (sent_ms, kind, ..) in probes.extract_if(.., is_everywhere) {
            times_ms[kind].push(now_ms + 1 - sent_ms);
        }
    }
    let names = ["receipts", "releases", "holds", "values"];
    for (name, mut times_ms) in names.into_iter().zip(times_ms).filter(|(_, times_ms)| !times_ms.is_empty()) {
        times_ms.sort_unstable();
        let [median, p90, p97, p99] = [50, 90, 97, 99].map(|percent| times_ms[times_ms.len() * percent / 100]);
        println!("{name:<9} median {median:>3}  p90 {p90:>3}  p97 {p97:>3}  p99 {p99:>3} ms");
    }
    print_work(&works[0], &works[1], load.measured_ms);
}
