//! What the protocol's own waits add to receipts, releases and holds on the reference fleet, in virtual time.
//!
//! Computing takes no time here, so it also counts the work that shorter waits make. The arguments are the orders a
//! second, the most milliseconds that a sync takes, and the same at every sixth plant from the one that the last names.

use fastrand::Rng;
use serde_json::json;
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_sim::{NodeId, Timing, World};

const PLANTS: usize = 40;
const PLANTS_A_SITE: usize = 5;
/// Between the pairs of sites, and on the diagonal within a pair.
const ROUND_TRIPS_MS: [[u64; 4]; 4] = [[12, 65, 90, 210], [65, 12, 145, 150], [90, 145, 18, 180], [210, 150, 180, 30]];
const PARTS: f64 = 1e6;
const SETTLING_MS: u64 = 2_500;
const MEASURED_MS: u64 = 2_000;
const PROBE_GAP_MS: u64 = 10;

fn fleet() -> (World, Vec<NodeId>) {
    let mut world = World::new(1);
    world.timing = Timing { jitter_ms: 0, job_ms: 1, stall_ms: 1, bytes_per_ms: 125_000, ..Timing::default() };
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

/// The first plant has a fifth of the orders.
fn draw_plant(plants: &[NodeId], rng: &mut Rng) -> NodeId {
    plants[if rng.u8(..5) == 0 { 0 } else { rng.usize(1..PLANTS) }]
}

fn order(key: u64, part: &str, releases: bool) -> String {
    let hold = json!({"kind": "hold", "part": part, "ref": key.to_string(), "text": "check"});
    let step = if releases { json!({"kind": "release", "part": part}) } else { hold };
    json!({"key": key.to_string(), "by": "quality", "steps": [step]}).to_string()
}

/// What each plant has done: its ticks and syncs so far, and all else since the last call.
fn work(world: &mut World) -> Vec<BTreeMap<String, u64>> {
    let mut traffic = world.take_traffic();
    let of = |plant| {
        let ticks = world.replica(plant).store().snapshot().tips(world.identity(plant).id())[0].number.0;
        let more = [("own ticks".to_owned(), ticks), ("syncs".to_owned(), world.disk(plant).syncs())];
        traffic.remove(&plant).into_iter().flatten().chain(more).collect()
    };
    world.nodes().map(of).collect()
}

/// The plant with the most packets but for the largest is a hub.
fn print_work(before: &[BTreeMap<String, u64>], after: &[BTreeMap<String, u64>]) {
    let count = |plant: usize, what| after[plant].get(what).unwrap_or(&0) - before[plant].get(what).unwrap_or(&0);
    let mut others = Vec::from_iter(1..PLANTS);
    others.sort_by_key(|plant| count(*plant, "packets with data"));
    println!("{:<24} median     hub largest    mean", "a second, in and out");
    for what in BTreeSet::from_iter(after.iter().flat_map(BTreeMap::keys)) {
        let counts = [others[PLANTS / 2], others[PLANTS - 2], 0].map(|plant| count(plant, what));
        let mean = (0..PLANTS).map(|plant| count(plant, what)).sum::<u64>() / PLANTS as u64;
        let cells = counts.into_iter().chain([mean]).map(|count| format!("{:>8}", count * 1_000 / MEASURED_MS));
        println!("{what:<23}{}", String::from_iter(cells));
    }
}

fn main() {
    let argument =
        |place, default: u32| std::env::args().nth(place).map_or(default, |it| it.parse().expect("a number"));
    let (rate, sync_ms) = (f64::from(argument(1, 4_000)), u64::from(argument(2, 0)));
    let ((mut world, plants), mut rng) = (fleet(), Rng::with_seed(1));
    plants.iter().for_each(|plant| world.slow_syncs(*plant, sync_ms));
    for plant in plants.iter().skip(argument(4, 1) as usize).step_by(6) {
        world.slow_syncs(*plant, sync_ms.max(argument(3, 0).into()));
    }
    let (mut orders, mut probes, mut times_ms) = (Vec::new(), Vec::new(), [const { Vec::new() }; 3]);
    let (mut works, end_ms) = (Vec::new(), SETTLING_MS + MEASURED_MS);
    for now_ms in 0.. {
        works.extend([SETTLING_MS, end_ms].contains(&now_ms).then(|| work(&mut world)));
        if now_ms >= end_ms && orders.is_empty() && probes.is_empty() {
            break;
        }
        let is_measured = (SETTLING_MS..end_ms).contains(&now_ms);
        for _ in 0..(rate / 1_000.0 + rng.f64()) as usize {
            // A part's popularity falls with its rank to the power of 0.8.
            let (part, releases) =
                (format!("P{}", (rng.f64().mul_add(0.94, 0.06).powi(5) * PARTS) as u64), rng.u8(..5) == 0);
            let pending = world.begin_order(draw_plant(&plants, &mut rng), &order(rng.u64(..), &part, releases));
            orders.extend(is_measured.then_some((now_ms, releases, pending)));
        }
        if is_measured && now_ms % PROBE_GAP_MS == 0 {
            world.begin_order(draw_plant(&plants, &mut rng), &order(rng.u64(..), &format!("H{now_ms}"), false));
            probes.push((now_ms, plants.clone()));
        }
        world.run_for(1);
        for (sent_ms, releases, _) in
            orders.extract_if(.., |(.., pending)| pending.poll().map(Result::unwrap).is_some())
        {
            times_ms[usize::from(releases)].push(now_ms + 1 - sent_ms);
        }
        let is_everywhere = |(sent_ms, lacking): &mut (u64, Vec<NodeId>)| {
            while lacking.pop_if(|plant| world.read(*plant, &format!("H{sent_ms}")).is_ok()).is_some() {}
            lacking.is_empty()
        };
        times_ms[2].extend(probes.extract_if(.., is_everywhere).map(|(sent_ms, _)| now_ms + 1 - sent_ms));
    }
    for (name, mut times_ms) in ["receipts", "releases", "holds"].into_iter().zip(times_ms) {
        times_ms.sort_unstable();
        let [median, p90, p97, p99] = [50, 90, 97, 99].map(|percent| times_ms[times_ms.len() * percent / 100]);
        println!("{name:<9} median {median:>3}  p90 {p90:>3}  p97 {p97:>3}  p99 {p99:>3} ms");
    }
    print_work(&works[0], &works[1]);
}
