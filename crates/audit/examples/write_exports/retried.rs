//! The stories behind the vectors of laws 3 and schema 3.

use crate::corrected::{install, released, with};
use crate::valid::{PART, measure};
use crate::world::*;
use serde_json::{Value, json};
use twinlaw_history::Item;
use twinlaw_laws::{Laws, RECALLS};

fn upgraded() -> World {
    released(World { laws: Laws::Three, ..World::new() })
}

fn sample(name: &str) -> Value {
    with(measure("bore", "12.702"), json!({"sample": name}))
}

/// Two samples are measured again after a recall has ended, one of them on a tablet that has not heard of that.
fn end_not_seen() -> World {
    let mut world = upgraded();
    for kind in ["recall", "end-recall"] {
        world.order(NORTH, kind, &[json!({"kind": kind, "gauge": "G-3", "text": "out of calibration"})]);
    }
    world.deliver(&[sample("1")]);
    world.record(BO, PART, &[sample("2")]);
    world.pass(BO, NORTH);
    world.carry_recalls("void");
    world
}

/// Values that saw two voids of their gauge, the second of which is retried afterwards.
fn voided_twice() -> World {
    let (mut world, void) = (upgraded(), [json!({"kind": "void", "part": PART, "gauge": "G-3", "text": "worn"})]);
    world.order(NORTH, "void-1", &void);
    world.pass(NORTH, SOUTH);
    world.order(NORTH, "void-2", &void);
    world.deliver(&[sample("1"), sample("2")]);
    world.order(SOUTH, "void-2", &void);
    world.pass(SOUTH, NORTH);
    world
}

/// A keyed call is saved, and saved again after a restore.
fn repeated_call() -> World {
    let mut world = upgraded();
    let call = [measure("bore", "13"), json!({"kind": "count", "counter": "cycles", "delta": 10})];
    let backup = world.nodes[ANA].clone();
    for _ in 0..2 {
        *world.node(ANA) = backup.clone();
        let run = world.run_of_call(ANA, PART, &call, Some(*b"some key"));
        world.seal(ANA, vec![Item::Run(run)], false);
        world.pass(ANA, NORTH);
    }
    world
}

/// One order lifts a hold and disposes of a flag by their `ref`s, which mean others at the plant that takes its retry.
fn split_refs() -> World {
    let mut world = upgraded();
    world.pass(NORTH, SOUTH);
    for (plant, tablet) in [(NORTH, ANA), (SOUTH, BO)] {
        world.record(tablet, PART, &[json!({"kind": "flag", "code": "dent", "text": plant, "ref": "N-1"})]);
        world.pass(tablet, plant);
        world.order(plant, plant, &[json!({"kind": "hold", "part": PART, "ref": "MRB", "text": plant})]);
        let dispose = json!({"kind": "dispose", "part": PART, "finding": "N-1", "verdict": "use-as-is"});
        world.order(plant, "retried", &[dispose, json!({"kind": "lift", "part": PART, "hold": "MRB"})]);
    }
    world.pass(SOUTH, NORTH);
    world
}

/// Two plants take an install and a remove in opposite orders.
fn retried_moves() -> World {
    let mut world = World { laws: Laws::Three, ..World::new() };
    let (fit, remove) = (install("B", "A"), with(install("B", "A"), json!({"kind": "remove"})));
    for (plant, keys) in [(NORTH, &["in", "out"][..]), (SOUTH, &["first", "out", "in"])] {
        keys.iter().for_each(|key| world.order(plant, key, &[if *key == "out" { &remove } else { &fit }.clone()]));
    }
    world.pass(SOUTH, NORTH);
    world
}

/// A tablet that never followed the part has a value that only the released plan fails. One that did has another. The last is
/// taken under the looser plan.
fn revised_after_an_escape() -> World {
    let mut world = upgraded();
    world.record(BO, PART, &[measure("bore", "12.8")]);
    world.pass(BO, NORTH);
    world.deliver(&[measure("bore", "12.85")]);
    let lines = json!([{"characteristic": "bore", "upper": "13.000"}, {"characteristic": "mass", "required": false}]);
    world.order(
        NORTH,
        "looser",
        &[json!({"kind": "revise", "part": PART, "revision": "looser", "characteristics": lines})],
    );
    world.deliver(&[measure("bore", "12.9")]);
    world
}

/// A keyed correction is replaced by a second, and then saved again, higher in the lane, after a restore.
fn repeated_correction() -> World {
    let mut world = upgraded();
    let target = world.deliver(&[sample("4")]);
    let fix = |value| json!({"kind": "correct", "target": target, "text": "misread", "value": value});
    let backup = world.nodes[ANA].clone();
    for is_restored in [false, true] {
        if is_restored {
            *world.node(ANA) = backup.clone();
            world.record(ANA, PART, &vec![json!({"kind": "note", "text": "restored"}); 3]);
        }
        let run = world.run_of_call(ANA, PART, &[fix("12.703")], Some(*b"some key"));
        world.seal(ANA, vec![Item::Run(run)], false);
        if !is_restored {
            world.record(ANA, PART, &[fix("12.704")]);
        }
        world.pass(ANA, NORTH);
    }
    world
}

/// A keyed call is saved as the release with laws 2 did, with no mark. It is saved again after a restore and a new tag.
fn repeated_after_an_upgrade() -> World {
    let (mut world, tag) = (upgraded(), |kind| json!({"kind": kind, "tag": "quarantine"}));
    world.deliver(&[tag("tag")]);
    let call = [measure("bore", "13"), json!({"kind": "count", "counter": "cycles", "delta": 10}), tag("untag")];
    let backup = world.nodes[ANA].clone();
    world.node(ANA).nonce = *b"some key";
    world.deliver(&call);
    *world.node(ANA) = backup;
    world.record(ANA, PART, &[tag("tag")]);
    let run = world.run_of_call(ANA, PART, &call, Some(*b"some key"));
    world.seal(ANA, vec![Item::Run(run)], false);
    world.pass(ANA, NORTH);
    world
}

/// A recall ends under laws 2. Then a tablet that has not heard of it loads a value with no date, and one with a false date.
fn undated_after_an_old_end() -> World {
    let mut world = released(World { laws: Laws::Two, ..World::new() });
    for kind in ["recall", "end-recall"] {
        world.order(NORTH, kind, &[json!({"kind": kind, "gauge": "G-3", "text": "out of calibration"})]);
    }
    world.carry_recalls("void");
    world.laws = Laws::Three;
    let dated = |name, at| with(sample(name), json!({"at": at}));
    world.record(BO, PART, &[dated("1", "unknown"), dated("2", "2030-01-01T00:00:00Z")]);
    world.record(BO, PART, &[sample("4")]);
    world.pass(BO, NORTH);
    world
}

/// An end is retried at a plant that holds a second recall of the gauge.
fn retried_end() -> World {
    let (mut world, step) = (upgraded(), |kind| [json!({"kind": kind, "gauge": "G-3", "text": kind})]);
    world.order(NORTH, "first", &step("recall"));
    world.pass(NORTH, SOUTH);
    world.order(SOUTH, "second", &step("recall"));
    [NORTH, SOUTH].iter().for_each(|plant| world.order(plant, "retried", &step("end-recall")));
    world.pass(SOUTH, NORTH);
    world
}

pub fn valid() -> Vec<(&'static str, Vec<u8>)> {
    let plain = |world: World| world.draft(NORTH, &[PART]).sign();
    vec![
        ("end-not-seen", plain(end_not_seen())),
        ("voided-twice", plain(voided_twice())),
        ("repeated-call", plain(repeated_call())),
        ("repeated-after-an-upgrade", plain(repeated_after_an_upgrade())),
        ("repeated-correction", plain(repeated_correction())),
        ("revised-after-an-escape", plain(revised_after_an_escape())),
        ("undated-after-an-old-end", plain(undated_after_an_old_end())),
        ("retried-end", retried_end().draft(NORTH, &[RECALLS]).sign()),
        ("split-refs", plain(split_refs())),
        ("retried-moves-assembly", retried_moves().draft(NORTH, &["A", "B"]).sign()),
        ("retried-moves-part", retried_moves().draft(NORTH, &["B", "A"]).sign()),
    ]
}

pub fn invalid() -> Vec<(&'static str, Vec<u8>)> {
    let draft = end_not_seen().draft(NORTH, &[PART]);
    let in_version = |digit: u8| {
        let mut file = draft.sign();
        file["twinlaw export ".len()] = digit;
        file
    };
    vec![
        ("first-line-changed", in_version(b'2')),
        ("unknown-version", in_version(b'4')),
        ("new-step-in-schema-2", crate::corrected::in_schema(&draft, 2)),
        ("unknown-schema", crate::corrected::in_schema(&draft, 4)),
    ]
}
