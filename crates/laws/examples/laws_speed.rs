//! Times the kernel on one core: `cargo run --release -p twinlaw-laws --example laws_speed`.

use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::hint::black_box;
use std::time::{Duration, Instant};
use twinlaw_history::{WriterId, entry};
use twinlaw_laws::testing::Site;
use twinlaw_laws::{Archive, Check, Order, Rejudge, Sitting, judge, parse_patches, reading, replay, trail_lines};

const CHARACTERISTICS: usize = 125;
const P: &str = "PN-48213/SN-0012345";

fn main() {
    let mut rng = fastrand::Rng::with_seed(1);
    let lines = measurements(50_000, &mut rng);
    best("parse 50,000 lines", 5, || parse_patches(lines.as_bytes()).unwrap());
    let mut site = Site::new(WriterId([1; 32]));
    site.record(&lines);
    best("scan 50,000 measurements", 50, || entry::scan(site.log[0].entry_bytes()).unwrap());

    for size in [2_000, 20_000] {
        one_order_installs(size);
        concurrent_plants(1, size * 5);
        concurrent_plants(40, size);
    }

    let mut site = Site::new(WriterId([1; 32]));
    order(&mut site, revise(0));
    site.record(&measurements(CHARACTERISTICS, &mut rng));
    time_replay("an ordinary part", &site, 1000);
    for _ in 1..8000 {
        site.record(&measurements(CHARACTERISTICS, &mut rng));
    }
    time_replay("a million measurements", &site, 3);
    best("  its trail", 1, || trail_lines(&site.lane(P).unwrap()).count());

    busy_orders(&mut site, &mut rng);
    best("status", 100, || site.status(P));
    best("seen", 100, || site.state(P).seen());
    time_replay("a million measurements and 100,000 orders", &site, 3);
    time_rejudging("them all", &site);
}

fn time_rejudging(what: &str, site: &Site) {
    best(&format!("judge again {what}"), 1, || {
        let mut rejudge = Rejudge::default();
        assert!(site.log.iter().all(|run| rejudge.check(run, site) == Check::True));
    });
}

/// In each round, every plant takes a hold on one part before it hears of the others' holds.
fn concurrent_plants(plants: u8, orders: usize) {
    let mut whole = Site::default();
    while whole.log.len() < orders {
        let round: Vec<_> = (0..plants).map(|plant| {
            let json = json!({"key": format!("{plant}-{}", whole.log.len()), "by": "q", "steps": [{"kind": "hold", "part": P, "ref": "H", "text": ""}]});
            let order = Order::parse(json.to_string().as_bytes()).unwrap();
            let mut judgement = judge(&order, &Sitting { fleet: Default::default(), at: Default::default(), token: "", root: None }, &mut &whole).unwrap();
            judgement.writes.remove(0).into_run(WriterId([plant; 32]), [0; 8]).unwrap()
        }).collect();
        round.into_iter().for_each(|run| whole.admit(run.into()));
    }
    time_rejudging(&format!("{orders} holds by {plants} plants"), &whole);
}

fn one_order_installs(parts: usize) {
    let steps: Vec<_> =
        (0..parts).map(|part| json!({"kind": "install", "part": format!("S{part}"), "assembly": P})).collect();
    let (json, mut site) = (json!({"key": "k", "by": "q", "steps": steps}).to_string(), Site::default());
    best(&format!("one order that installs {parts} parts"), 1, || site.order(&json));
    time_rejudging("its receipts", &site);
}

fn best<T>(what: &str, runs: usize, mut work: impl FnMut() -> T) {
    let times = (0..runs).map(|_| {
        let start = Instant::now();
        black_box(work());
        start.elapsed()
    });
    println!("{what}: {:.1?} (best of {runs})", times.min().unwrap());
}

fn time_replay(what: &str, site: &Site, runs: usize) {
    let lane = site.lane(P).unwrap();
    let cold = || replay(&lane, &|id: &_| site.plan(id)).unwrap();
    println!(
        "{what}: state of {} kB, reading of {} kB",
        cold().size_bytes() / 1000,
        site.reading_bytes(P).len() / 1000
    );
    best("  cold fold and status", runs, || cold().status());
    best("  cold fold and reading", runs, || reading(&cold(), P, &lane.heads()));
    best("  warm reading", runs, || site.reading_bytes(P));
}

/// One in a hundred fails.
fn measurements(count: usize, rng: &mut fastrand::Rng) -> String {
    let line = |index| {
        let value = format!("{}.{:04}", if rng.u8(..100) == 0 { 14 } else { 12 }, rng.u32(..10_000));
        let (name, gauge) = (format!("C{}", index % CHARACTERISTICS), format!("G-{}", index % 20));
        let at = "2027-01-05T14:30:00Z";
        json!({"kind": "measure", "part": P, "characteristic": name, "value": value, "gauge": gauge, "by": "inspector-17", "at": at}).to_string()
    };
    (0..count).map(line).collect::<Vec<_>>().join("\n")
}

/// Each revision moves one characteristic's limit, and puts the previous one's back.
fn revise(number: usize) -> Value {
    let line = |index| json!({"characteristic": format!("C{index}"), "lower": "12", "upper": if index == number % CHARACTERISTICS { "13.5" } else { "13" }});
    json!({"kind": "revise", "revision": number.to_string(), "characteristics": (0..CHARACTERISTICS).map(line).collect::<Vec<_>>()})
}

/// The time to parse, judge, encode and fold it.
fn order(site: &mut Site, mut step: Value) -> Duration {
    step.as_object_mut().unwrap().entry("part").or_insert(P.into());
    let json = json!({"key": format!("co-{}", site.log.len()), "by": "quality-4", "steps": [step]}).to_string();
    let start = Instant::now();
    site.order(&json);
    start.elapsed()
}

fn busy_orders(site: &mut Site, rng: &mut fastrand::Rng) {
    let findings = site.reading(P)["open_findings"].as_array().unwrap().clone();
    let mut times = BTreeMap::<_, Vec<_>>::new();
    for number in 0..100_000 {
        let finding = &findings[rng.usize(..findings.len())]["id"];
        let (kind, step) = match number % 10 {
            _ if number % 100 == 0 => ("revise", revise(number / 100)),
            _ if number % 1000 == 10 => {
                ("void a gauge", json!({"kind": "void", "gauge": format!("G-{}", rng.u8(..10)), "text": "drift"}))
            }
            0 | 1 => ("release", json!({"kind": "release"})),
            2 => (
                "hold",
                json!({"kind": "hold", "ref": format!("H{number}"), "text": "wait", "expect": site.heads(P).to_string()}),
            ),
            3 => ("lift", json!({"kind": "lift", "hold": format!("H{}", number - 1)})),
            4 => ("void", json!({"kind": "void", "measurements": [finding], "text": "slipped"})),
            5 => ("install", json!({"kind": "install", "part": format!("S{number}"), "assembly": P})),
            6 => ("rework", json!({"kind": "dispose", "finding": finding, "verdict": "rework"})),
            _ => ("use as is", json!({"kind": "dispose", "finding": finding, "verdict": "use-as-is"})),
        };
        times.entry(kind).or_default().push(order(site, step));
        if number % 1000 == 500 {
            let (lines, start) = (measurements(CHARACTERISTICS, rng), Instant::now());
            site.record(&lines);
            times.entry("125 more measurements").or_default().push(start.elapsed());
        }
    }
    for (kind, mut times) in times {
        times.sort();
        println!(
            "{kind}: median {:.1?}, slowest {:.1?} of {}",
            times[times.len() / 2],
            times[times.len() - 1],
            times.len()
        );
    }
}
