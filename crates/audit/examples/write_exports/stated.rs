//! The stories behind the vectors of what schema 4 states: fields, demands, ties, numbers and loads.

use crate::corrected::{released, with};
use crate::valid::{PART, measure, release};
use crate::world::*;
use serde_json::{Value, json};
use twinlaw_history::Item;
use twinlaw_laws::Laws;

fn upgraded() -> World {
    released(World { laws: Laws::Four, ..World::new() })
}

fn bore(more: Value) -> Value {
    with(measure("bore", "12.702"), more)
}

fn withdraw(target: impl ToString) -> Value {
    json!({"kind": "correct", "target": target.to_string(), "text": "another piece"})
}

/// A value on two gauges, and its greatest.
pub fn result(characteristic: &str, value: &str) -> Vec<Value> {
    let tied = [
        json!({"further": "gauge", "gauge": "G-4", "sample": "a"}),
        json!({}),
        json!({"further": "value", "sample": "b"}),
    ];
    tied.map(|more| with(measure(characteristic, value), more)).into()
}

/// The plan wants the bore at operation 60. Its values state another operation, part number and revision.
fn mismatched() -> World {
    let mut world = World { laws: Laws::Four, ..World::new() };
    let line =
        json!({"characteristic": "bore", "upper": "13", "fields": {"balloon": "7"}, "demands": {"operation": "60"}});
    let revise = json!({
        "kind": "revise", "part": PART, "revision": "C", "characteristics": [line],
        "fields": {"work_order": "WO-1"}, "demands": {"part_number": "PN-48213"},
    });
    world.order(NORTH, "plan", &[revise]);
    let stated =
        [json!({"operation": "20", "heat": "H-9"}), json!({"part_number": " PN-2 "}), json!({"revision": "A"})];
    world.deliver(&stated.map(|fields| bore(json!({"fields": fields}))));
    world.try_step("ship", release(PART));
    world
}

fn matched() -> World {
    let mut world = mismatched();
    world.deliver(&[bore(json!({"fields": {"operation": "60 ", "revision": "C", "heat": "H-10"}}))]);
    world.order(NORTH, "ship-again", &[with(release(PART), json!({"fields": {"customer": "Corvane"}}))]);
    world
}

/// Two results are withdrawn. One states its further values, and the other is followed by a sample that is named `max`.
fn withdrawn_results() -> World {
    let mut world = upgraded();
    for (patches, place) in [(result("bore", "12.702"), 1), (vec![bore(json!({})), bore(json!({"sample": "max"}))], 0)]
    {
        let run = world.run(ANA, PART, &patches);
        let target = run.entries().nth(place).expect("that is the result").0.id;
        world.seal(ANA, vec![Item::Run(run)], false);
        world.deliver(&[withdraw(target)]);
    }
    world
}

fn incomplete_result() -> World {
    let mut world = upgraded();
    let run = world.run(ANA, PART, &result("bore", "12.702")).prefix(2).expect("it has patches");
    world.seal(ANA, vec![Item::Run(run)], false);
    world.pass(ANA, NORTH);
    world
}

/// An earlier release wrote a flag between a value and its `overall`. The value is withdrawn after the upgrade.
fn extreme_after_a_flag() -> World {
    let mut world = released(World { laws: Laws::Two, ..World::new() });
    let flag = json!({"kind": "flag", "code": "described", "text": "burr found"});
    let patches = [bore(json!({})), flag, bore(json!({"sample": "overall"}))];
    let run = world.run(ANA, PART, &patches.map(|patch| with(patch, json!({"source": "S1.qif:40"}))));
    let target = run.entries().next().expect("that is the value").0.id;
    world.seal(ANA, vec![Item::Run(run)], false);
    world.laws = Laws::Four;
    world.deliver(&[withdraw(target)]);
    world
}

/// One tablet corrects a value twice. Another corrects it once, at a greater height.
fn numbered_fixes() -> World {
    let mut world = upgraded();
    let target = world.deliver(&[bore(json!({}))]);
    world.pass(NORTH, BO);
    let fix = |value| json!({"kind": "correct", "target": target, "text": "misread", "value": value});
    world.record(BO, PART, &[vec![crate::valid::note("other work"); 4], vec![fix("12.705")]].concat());
    ["12.703", "12.704"].into_iter().for_each(|value| _ = world.deliver(&[fix(value)]));
    world.pass(BO, NORTH);
    world
}

/// One tablet loads a log and withdraws its result. Another loads it with a further row on top.
fn grown_log() -> World {
    let mut world = upgraded();
    let row = |value, at, first_mark: u64| {
        (first_mark..).zip(result("bore", value).into_iter().map(move |patch| with(patch, json!({"at": at}))))
    };
    let (old, new) = (row("12.702", "2026-12-31T08:00:01Z", 100), row("12.701", "2026-12-31T09:00:01Z", 200));
    for (tablet, nonce, rows) in [(ANA, b"one row.", vec![old.clone()]), (BO, b"two rows", vec![new, old])] {
        let (marks, file): (Vec<_>, Vec<_>) = rows.into_iter().flatten().unzip();
        let run = world.run_of_rows(tablet, PART, &file, *nonce, &marks);
        let target = run.entries().nth(1).expect("that is the result").0.id;
        world.seal(tablet, vec![Item::Run(run)], false);
        (tablet == ANA).then(|| world.record(ANA, PART, &[withdraw(target)]));
        world.pass(tablet, NORTH);
    }
    world
}

/// Two tablets load one dated file under different names, and one of them withdraws its result.
fn loaded_twice() -> World {
    let mut world = upgraded();
    for (tablet, name) in [(ANA, "a.csv:2"), (BO, "copy of a.csv:2")] {
        let dated = json!({"at": "2026-12-31T08:00:01Z", "source": name});
        let file = Vec::from_iter(result("bore", "12.702").into_iter().map(|patch| with(patch, dated.clone())));
        let run = world.run_of_load(tablet, PART, &file, *b"the text", true);
        let target = run.entries().nth(1).expect("that is the result").0.id;
        world.seal(tablet, vec![Item::Run(run)], false);
        (tablet == ANA).then(|| world.record(ANA, PART, &[withdraw(target)]));
        world.pass(tablet, NORTH);
    }
    world
}

pub fn valid() -> Vec<(&'static str, Vec<u8>)> {
    let stories = [
        ("mismatched", mismatched()),
        ("matched", matched()),
        ("withdrawn-results", withdrawn_results()),
        ("incomplete-result", incomplete_result()),
        ("extreme-after-a-flag", extreme_after_a_flag()),
        ("numbered-fixes", numbered_fixes()),
        ("loaded-twice", loaded_twice()),
        ("grown-log", grown_log()),
    ];
    stories.map(|(name, world)| (name, world.draft(NORTH, &[PART]).sign())).into()
}

pub fn invalid() -> Vec<(&'static str, Vec<u8>)> {
    let draft = matched().draft(NORTH, &[PART]);
    let in_version = |digit: u8| {
        let mut file = draft.sign();
        file["twinlaw export ".len()] = digit;
        file
    };
    let site = twinlaw_history::Site { name: Some("lyon".to_owned()), ..Default::default() };
    let keepers =
        twinlaw_history::Keepers { plants: vec![draft.runs[0].0.writer()], quorum: 1, site: Some(site.into()) };
    let mut with_site = Vec::new();
    twinlaw_history::cbor::Writer::new(&mut with_site).array(2).uint(9).put(&keepers);
    vec![
        ("unsealed-site", crate::invalid::with_item(&draft, &with_site)),
        ("first-line-changed", in_version(b'3')),
        ("unknown-version", in_version(b'5')),
        ("fields-in-schema-3", crate::corrected::in_schema(&draft, 3)),
        ("unknown-schema", crate::corrected::in_schema(&draft, 5)),
    ]
}
