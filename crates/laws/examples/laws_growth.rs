//! Times many shapes of history at two sizes, to show a cost that grows faster than the work:
//! `cargo run --release -p twinlaw-laws --example laws_growth [SHAPE]`.

use serde_json::{Value, json};
use std::time::Instant;
use twinlaw_history::{EntryId, WriterId};
use twinlaw_laws::testing::Site;
use twinlaw_laws::{Archive, Check, Rejudge, reading, replay, turn_of};

const SIZES: [usize; 2] = [1_000, 10_000];

/// Does the work of one round, given its number.
type Shape = fn(&mut Site, usize);

const SHAPES: &[(&str, Shape)] = &[
    ("revisions", |site, round| {
        accept(site, revise("P", round));
        record(site, measure(round, "5"));
    }),
    ("revisions, each released", |site, round| {
        accept(site, revise("P", round));
        record(site, measure(round, "5"));
        accept(site, release("P"));
    }),
    ("revisions, each with a failure that is disposed of", |site, round| {
        accept(site, revise("P", round));
        let finding = record(site, measure(round, "-1"));
        accept(site, json!({"kind": "dispose", "part": "P", "finding": finding, "verdict": "use-as-is"}));
        accept(site, release("P"));
    }),
    ("revisions that drop a line and bring it back", |site, round| {
        let lines = if round % 2 == 0 { revise("P", round)["characteristics"].take() } else { json!([]) };
        accept(site, with(revise("P", round), "characteristics", lines));
        record(site, with(measure(round, "5"), "verdict", "pass"));
        accept(site, release("P"));
    }),
    ("reworks of one sample after another", |site, round| {
        once(site, round);
        let finding = record(site, with(measure(round, "-1"), "sample", round));
        accept(site, json!({"kind": "dispose", "part": "P", "finding": finding, "verdict": "rework"}));
        record(site, with(measure(round, "5"), "sample", round));
        accept(site, release("P"));
    }),
    ("voids of one gauge", |site, round| {
        once(site, round);
        accept(site, json!({"kind": "void", "part": "P", "gauge": "G", "text": "drift"}));
        record(site, with(with(measure(round, "5"), "gauge", "G"), "sample", 1));
        accept(site, release("P"));
    }),
    ("voids of many gauges", |site, round| {
        once(site, round);
        record(site, with(measure(round, "5"), "gauge", format!("G-{round}")));
        accept(site, release("P"));
        accept(site, json!({"kind": "void", "part": "P", "gauge": format!("G-{}", round / 2), "text": "drift"}));
    }),
    ("characteristics outside the plan, on a released part", |site, round| {
        once(site, round);
        record(site, measure(round, "5"));
        record(site, with(with(measure(round, "5"), "verdict", "pass"), "characteristic", format!("X{round}")));
        accept(site, release("P"));
    }),
    ("tags", |site, round| {
        record(site, json!({"kind": "tag", "part": "P", "tag": format!("t{round}")}));
        record(site, json!({"kind": "untag", "part": "P", "tag": format!("t{round}")}));
        site.state("P").status_and_tags();
    }),
    ("components of an assembly that is measured meanwhile", |site, round| {
        record(site, measure(round, "5"));
        accept(site, json!({"kind": "install", "part": shuffled(round), "assembly": "P"}));
    }),
    ("one part that moves through many assemblies", |site, round| {
        for kind in ["install", "remove"] {
            accept(site, json!({"kind": kind, "part": "P", "assembly": shuffled(round)}));
        }
        record(site, measure(round, "5"));
    }),
    ("one part that is released in many assemblies", |site, round| {
        once(site, round);
        record(site, measure(round, "5"));
        in_assembly(site, round, &["P"]);
    }),
    ("two parts that are released together in many assemblies", |site, round| {
        once(site, round);
        if round == 0 {
            accept(site, with(revise("Q", 0), "characteristics", json!([])));
        }
        record(site, with(measure(round, "5"), "verdict", "pass"));
        record(site, json!({"kind": "note", "part": "Q", "text": "seen"}));
        in_assembly(site, round, &["P", "Q"]);
    }),
    ("holds that pile up, and are lifted late", |site, round| {
        accept(site, json!({"kind": "hold", "part": "P", "ref": format!("H{round}"), "text": "check"}));
        if round % 2 == 1 {
            accept(site, json!({"kind": "lift", "part": "P", "hold": format!("H{}", round / 2)}));
        }
    }),
    ("corrections of one measurement", |site, round| {
        once(site, round);
        if round == 0 {
            record(site, measure(0, "5"));
        }
        let target = site.log[1].last().id;
        record(
            site,
            json!({"kind": "correct", "part": "P", "target": target, "value": format!("5.{round}"), "text": "typo"}),
        );
        accept(site, release("P"));
    }),
    ("flags with one reference, each disposed of", |site, round| {
        once(site, round);
        record(site, measure(round, "5"));
        let finding = record(site, json!({"kind": "flag", "part": "P", "code": "dent", "text": "dent", "ref": "F"}));
        accept(site, json!({"kind": "dispose", "part": "P", "finding": finding, "verdict": "use-as-is"}));
        accept(site, release("P"));
    }),
    ("voids of single measurements", |site, round| {
        once(site, round);
        let wrong = record(site, measure(round, "5"));
        accept(site, json!({"kind": "void", "part": "P", "measurements": [wrong], "text": "slip"}));
        record(site, measure(round, "6"));
        accept(site, release("P"));
    }),
    ("an assembly whose one component is swapped, and that is released each time", |site, round| {
        once(site, round);
        record(site, measure(round, "5"));
        let part = shuffled(round);
        accept(site, with(revise(&part, 0), "characteristics", json!([])));
        accept(site, json!({"kind": "install", "part": part, "assembly": "P"}));
        [release(&part), release("P")].into_iter().for_each(|step| accept(site, step));
        accept(site, json!({"kind": "remove", "part": part, "assembly": "P"}));
    }),
];

/// Puts parts in a new assembly, releases that, and takes them out again.
fn in_assembly(site: &mut Site, round: usize, parts: &[&str]) {
    let assembly = shuffled(round);
    accept(site, with(revise(&assembly, 0), "characteristics", json!([])));
    for part in parts {
        accept(site, json!({"kind": "install", "part": part, "assembly": assembly}));
        accept(site, release(part));
    }
    accept(site, release(&assembly));
    parts.iter().for_each(|part| accept(site, json!({"kind": "remove", "part": part, "assembly": assembly})));
}

fn main() {
    let wanted = std::env::args().nth(1).unwrap_or_default();
    println!("Microseconds a round, at {SIZES:?} rounds: to write, to replay, to judge again; and bytes a round");
    for (name, shape) in SHAPES.iter().filter(|(name, _)| name.contains(&wanted)) {
        let [small, large] = SIZES.map(|rounds| costs(*shape, rounds));
        let pairs: Vec<_> = small.iter().zip(large).map(|(small, large)| format!("{small:7.0} {large:7.0}")).collect();
        println!("{} | {name}", pairs.join(" | "));
    }
}

fn costs(shape: Shape, rounds: usize) -> [f64; 4] {
    let timed = |work: &mut dyn FnMut()| {
        let start = Instant::now();
        work();
        start.elapsed().as_secs_f64() * 1e6
    };
    let mut site = Site::new(WriterId([1; 32]));
    let writing = timed(&mut || (0..rounds).for_each(|round| shape(&mut site, round)));
    let lane = site.lane("P").unwrap();
    let replaying = timed(&mut || drop(reading(&replay(&lane, &|id: &_| site.plan(id)).unwrap(), "P", &lane.heads())));
    // Lane by lane, as `verify` and `replay` do.
    let judging = timed(&mut || {
        let mut rejudge = Rejudge::default();
        let lanes = Vec::from_iter(site.parts().filter_map(|part| site.lane(part)));
        let mut runs = Vec::from_iter(lanes.iter().flat_map(|lane| lane.runs()).map(|held| &held.run));
        runs.sort_by_cached_key(|run| turn_of(run));
        assert!(runs.iter().all(|run| rejudge.check(run, &site) == Check::True));
    });
    let bytes = site.log.iter().map(|run| run.bytes().len()).sum::<usize>() as f64;
    [writing, replaying, judging, bytes].map(|cost| cost / rounds as f64)
}

fn accept(site: &mut Site, step: Value) {
    let order = json!({"key": format!("k{}", site.log.len()), "by": "quality", "steps": [step]});
    assert_eq!(site.order(&order.to_string()).rejection, None, "{order}");
}

fn record(site: &mut Site, patch: Value) -> EntryId {
    site.record(&patch.to_string())[0]
}

fn with(mut object: Value, key: &str, field: impl Into<Value>) -> Value {
    object[key] = field.into();
    object
}

/// Gives the part its plan in the first round.
fn once(site: &mut Site, round: usize) {
    if round == 0 {
        accept(site, revise("P", 0));
    }
}

fn revise(part: &str, round: usize) -> Value {
    let line = json!({"characteristic": "C1", "lower": "0", "upper": (10 + round).to_string()});
    json!({"kind": "revise", "part": part, "revision": round.to_string(), "characteristics": [line]})
}

fn release(part: &str) -> Value {
    json!({"kind": "release", "part": part})
}

fn measure(round: usize, whole: &str) -> Value {
    json!({"kind": "measure", "part": "P", "characteristic": "C1", "value": format!("{whole}.{round}")})
}

/// A name that sorts in no relation to its round.
fn shuffled(round: usize) -> String {
    format!("S{:08x}", (round as u32).wrapping_mul(0x9e37_79b9))
}
