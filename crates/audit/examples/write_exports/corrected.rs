//! The stories behind the vectors of laws 2 and schema 2, and what those of laws 3 share with them.

use crate::draft::Draft;
use crate::valid::{PART, measure, release};
use crate::world::*;
use serde_json::{Value, json};
use twinlaw_history::entry::Action;
use twinlaw_history::*;
use twinlaw_laws::{Laws, Order, RECALLS};

fn revise(part: &str, lines: Value) -> Value {
    json!({"kind": "revise", "part": part, "revision": "A", "characteristics": lines})
}

pub fn install(part: &str, assembly: &str) -> Value {
    json!({"kind": "install", "part": part, "assembly": assembly})
}

pub fn with(mut patch: Value, more: Value) -> Value {
    patch.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
    patch
}

fn upgraded() -> World {
    World { laws: Laws::Two, ..World::new() }
}

impl World {
    pub fn deliver(&mut self, patches: &[Value]) -> String {
        self.pass(NORTH, ANA);
        let id = self.record(ANA, PART, patches);
        self.pass(ANA, NORTH);
        id
    }

    /// An order of the north plant, whatever its verdict.
    fn try_order(&mut self, order: Order) {
        let judgement = self.decide(NORTH, &order);
        self.commit(NORTH, judgement);
    }

    pub fn try_step(&mut self, key: &str, step: Value) {
        let order = json!({"key": key, "by": "quality-4", "steps": [step], "allow_stale": true});
        self.try_order(Order::parse(order.to_string().as_bytes()).unwrap());
    }

    pub fn carry_recalls(&mut self, key: &str) {
        let [recalls, state] = [RECALLS, PART].map(|part| self.state(&self.lane(NORTH, part)));
        let void = recalls.steps_owed(PART, &state).remove(0).1;
        self.try_order(Order::of_a_plant(key.into(), PART, void));
    }
}

/// Three samples of a bore, two of them by one gauge, and a value for reference.
pub fn released(mut world: World) -> World {
    let bore = json!({"characteristic": "bore", "lower": "12.690", "upper": "12.710", "unit": "mm"});
    world.order(NORTH, "plan", &[revise(PART, json!([bore, {"characteristic": "mass", "required": false}]))]);
    let sample = |sample, gauge| with(measure("bore", "12.700"), json!({"sample": sample, "gauge": gauge}));
    let mass = with(measure("mass", "80"), json!({"gauge": "scale"}));
    world.deliver(&[sample("1", "G-3"), sample("2", "G-3"), sample("3", "G-7"), mass]);
    world.order(NORTH, "ship", &[release(PART)]);
    world
}

/// Laws 1 release a part on a bare value. After the upgrade the same order is rejected.
fn bare_value(is_upgraded: bool) -> World {
    let mut world = World::new();
    world.order(NORTH, "plan", &[revise(PART, json!([{"characteristic": "finish", "requirement": "Ra 1.6 at most"}]))]);
    world.deliver(&[measure("finish", "6.3")]);
    world.order(NORTH, "ship", &[release(PART)]);
    if is_upgraded {
        world.laws = Laws::Two;
        world.try_step("ship-again", release(PART));
    }
    world
}

fn late_value() -> World {
    let mut world = released(upgraded());
    world.deliver(&[measure("Bore", "12.950")]);
    world
}

/// One voided sample is measured again, and the other only loaded again from an old file.
fn voided_samples() -> World {
    let mut world = released(upgraded());
    world.deliver(&[with(measure("runout", "0.01"), json!({"upper": "0.02"}))]);
    world.order(NORTH, "void", &[json!({"kind": "void", "part": PART, "gauge": "G-3", "text": "drifted"})]);
    let old = json!({"sample": "2", "at": "2020-12-01T08:00:00Z"});
    world.deliver(&[with(measure("bore", "12.701"), json!({"sample": "1"})), with(measure("bore", "12.700"), old)]);
    world.try_step("ship-again", release(PART));
    world
}

fn recalled(has_ended: bool) -> World {
    let mut world = released(upgraded());
    let step = |kind| json!({"kind": kind, "gauge": "G-3", "text": "out of calibration"});
    let again = ["1", "2"].map(|sample| with(measure("bore", "12.702"), json!({"sample": sample})));
    world.try_step("too-early", step("end-recall"));
    world.order(NORTH, "recall", &[step("recall")]);
    world.carry_recalls("void-1");
    world.deliver(&again);
    if has_ended {
        world.order(NORTH, "calibrated", &[step("end-recall")]);
        world.record(BO, PART, &again);
        world.pass(BO, NORTH);
        world.carry_recalls("void-2");
    }
    world
}

/// Each plant accepts part of a cycle of installs.
fn cycle(north: &[Value], south: &[Value]) -> World {
    let mut world = upgraded();
    world.order(NORTH, "north", north);
    world.order(SOUTH, "south", south);
    world.pass(SOUTH, NORTH);
    world
}

/// Two chains are joined in the middle, so the search for a cycle reads lanes on both sides.
fn chain() -> World {
    let mut world = upgraded();
    let links = [("B", "A"), ("C", "B"), ("D", "C"), ("F", "E"), ("G", "F"), ("E", "D")];
    world.order(NORTH, "build", &links.map(|(part, assembly)| install(part, assembly)));
    world.try_step("loop", install("A", "G"));
    world
}

/// The untag lists only the last of forty adds.
fn untagged() -> World {
    let mut world = upgraded();
    world.deliver(&vec![json!({"kind": "tag", "tag": "wip"}); 40]);
    world.deliver(&[json!({"kind": "untag", "tag": "wip"})]);
    world
}

/// Findings that break limits of their own and of the plan, a piece of a lost shift, and a cleared suffix.
fn grounds() -> World {
    let mut world = released(upgraded());
    let inches =
        world.deliver(&[with(measure("bore", "0.5"), json!({"unit": "in", "lower": "0.51", "upper": "0.52"}))]);
    let last = world.deliver(&[json!({"kind": "correct", "target": inches, "value": "13", "text": "misread"})]);
    world.order(NORTH, "mrb", &[json!({"kind": "dispose", "part": PART, "finding": inches, "verdict": "scrap"})]);
    let (writer, runs) = (world.identity(ANA).id(), vec![last.parse().unwrap()]);
    world.try_order(Order::of_a_plant("piece".into(), PART, Action::Piece { writer, runs, text: "lost".into() }));
    world.try_step("clear", json!({"kind": "clear", "part": PART, "suffix": Hash([7; 32]), "text": "unreadable"}));
    world
}

pub fn valid() -> Vec<(&'static str, Vec<u8>)> {
    let plain = |world: World| world.draft(NORTH, &[PART]).sign();
    let (pair, three) = ([install("A", "B")], [install("A", "C"), install("C", "B")]);
    vec![
        ("released", plain(released(upgraded()))),
        ("bare-value-before-the-upgrade", plain(bare_value(false))),
        ("bare-value-after-the-upgrade", plain(bare_value(true))),
        ("late-value", plain(late_value())),
        ("voided-samples", plain(voided_samples())),
        ("recall-open", plain(recalled(false))),
        ("recall-ended", plain(recalled(true))),
        ("recalls", recalled(true).draft(NORTH, &[RECALLS]).sign()),
        ("cycle", cycle(&pair, &[install("B", "A")]).draft(NORTH, &["A", "B"]).sign()),
        ("longer-cycle", cycle(&three, &[install("B", "A")]).draft(NORTH, &["A", "B", "C"]).sign()),
        ("chain", chain().draft(NORTH, &["A", "B", "C", "D", "E", "F", "G"]).sign()),
        ("untagged", plain(untagged())),
        ("grounds", plain(grounds())),
    ]
}

/// With a copy of its last run that claims another schema.
pub fn in_schema(draft: &Draft, schema: u8) -> Vec<u8> {
    let (run, _) = draft.runs.last().unwrap();
    let mut changed = run.bytes().to_vec();
    changed[1] = schema;
    let mut item = Vec::new();
    cbor::Writer::new(&mut item).array(4).uint(1).put(&run.writer()).bytes(&changed).null();
    crate::invalid::with_item(draft, &item)
}

pub fn invalid() -> Vec<(&'static str, Vec<u8>)> {
    let mut downgraded = late_value().draft(NORTH, &[PART]).sign();
    downgraded["twinlaw export ".len()] = b'1';
    let mut later = downgraded.clone();
    later["twinlaw export ".len()] = b'3';

    // Laws 1 would accept this release, but its run says that it was judged by laws 2.
    let mut world = bare_value(false);
    let mut judgement = world.judge(NORTH, "ship-again", &[release(PART)]);
    judgement.writes[0].laws = Laws::Two;
    world.commit(NORTH, judgement);

    let grounds = grounds().draft(NORTH, &[PART]);
    vec![
        ("first-line-changed", downgraded),
        ("unknown-version", later),
        ("release-on-a-bare-value", world.draft(NORTH, &[PART]).sign()),
        ("new-step-in-schema-1", in_schema(&grounds, 1)),
        ("unknown-schema", in_schema(&grounds, 3)),
    ]
}
