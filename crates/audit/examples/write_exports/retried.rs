//! The stories behind the vectors of laws 3 and schema 3.

use crate::corrected::{install, released, with};
use crate::valid::{PART, measure};
use crate::world::*;
use serde_json::{Value, json};
use twinlaw_history::Item;
use twinlaw_laws::Laws;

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

pub fn valid() -> Vec<(&'static str, Vec<u8>)> {
    let plain = |world: World| world.draft(NORTH, &[PART]).sign();
    vec![
        ("end-not-seen", plain(end_not_seen())),
        ("voided-twice", plain(voided_twice())),
        ("repeated-call", plain(repeated_call())),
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
