//! Histories with recalls of lots, and of a gauge since a time.

use crate::corrected::with;
use crate::doubted::sealed;
use crate::world::*;
use fastrand::Rng;
use serde_json::{Value, json};
use twinlaw_laws::testing::Site;
use twinlaw_laws::{Order, RECALLS};

const DATES: [&str; 4] =
    ["2026-01-01T00:00:00Z", "2026-06-01T00:00:00Z", "2027-01-15T07:30:00Z", "2027-01-15T08:00:03Z"];

fn sites() -> [Site; 3] {
    [NORTH, SOUTH, ANA].map(|name| Site::new(World::new().identity(name).id()))
}

fn order(site: &mut Site, key: &str, step: Value) {
    site.order(&json!({"key": key, "by": "quality-4", "steps": [step]}).to_string());
}

fn revise() -> Value {
    json!({"kind": "revise", "part": "P", "revision": "A", "characteristics": [{"characteristic": "bore", "upper": "2"}]})
}

fn value(more: Value) -> String {
    with(json!({"kind": "measure", "part": "P", "characteristic": "bore", "value": "1.5", "gauge": "G-3"}), more)
        .to_string()
}

fn carry_recalls(plant: &mut Site) {
    for (lane, step) in plant.state(RECALLS).steps_owed("P", &plant.state("P")) {
        plant.decide(&Order::of_a_plant(format!("{:.4}-{}", plant.writer, plant.log.len()), lane, step));
    }
}

pub fn export(seed: u64) -> Vec<u8> {
    let (rng, [north, south, tablet], mut whole) = (&mut Rng::with_seed(seed), sites(), Site::default());
    let (mut plants, mut lives, mut last) = ([north, south], vec![tablet], None);
    order(&mut plants[0], "plan", revise());
    for turn in 0..rng.u8(5..50) {
        plants.iter().for_each(|plant| whole.learn(plant));
        let (at, date) = (usize::from(rng.u8(..4) == 0), rng.choice(DATES).filter(|_| rng.u8(..3) > 0));
        let plant = &mut plants[at];
        let lot = json!({"heat": rng.choice(["H-9", " H-9", "H-10"]), "lot": 7});
        let lot = if rng.bool() { lot } else { json!({"heat": lot["heat"]}) };
        let suspect = if rng.bool() { json!({"gauge": "G-3"}) } else { json!({"having": lot}) };
        let since = date.filter(|_| suspect["having"].is_null());
        let recall = with(suspect.clone(), json!({"kind": "recall", "since": since, "text": "suspect"}));
        if at == 1
            && let Some((key, step)) = last.take()
        {
            order(plant, &format!("south-{turn}"), recall);
            order(plant, &format!("north-{key}"), step);
            continue;
        }
        rng.bool().then(|| plant.learn(&whole));
        let step = match rng.u8(..14) {
            0..4 => {
                let mut life = lives[rng.usize(..lives.len())].clone();
                rng.bool().then(|| life.learn(plant));
                life.ahead_ms = [0, 0, -3_600_000, 60_000][rng.usize(..4)];
                let is_keyed = rng.u8(..3) == 0;
                let until = [None, DATES.last(), Some(&"unknown")][usize::from(turn) % 3].filter(|_| date.is_some());
                let more = if is_keyed {
                    json!({})
                } else {
                    json!({"at": date, "until": until, "fields": rng.bool().then_some(lot)})
                };
                // As one row of a file, which tablets read with different dates.
                life.row_mark = u64::from(seed % 2 == 1 && !is_keyed && date.is_some());
                let more = with(more, json!({"source": (turn % 4 > 0).then_some("a.csv:2 (08:00)")}));
                life.record_call(&value(more), is_keyed.then_some(*b"some key"));
                whole.learn(&life);
                lives.push(life);
                continue;
            }
            4..7 => {
                carry_recalls(plant);
                json!({"kind": "release", "part": "P"})
            }
            7..10 => recall,
            10 | 11 => with(suspect, json!({"kind": "end-recall", "text": "sound"})),
            12 => json!({"kind": "lift", "part": "P", "hold": "heat=H-9"}),
            _ if rng.bool() => with(revise(), json!({"fields": lot})),
            _ => json!({"kind": "void", "part": "P", "gauge": "G-3", "text": "dropped"}),
        };
        order(plant, &format!("{}-{turn}", ["north", "south"][at]), step.clone());
        last = (at == 0).then_some((turn, step));
    }
    plants.iter().for_each(|plant| whole.learn(plant));
    sealed(World::new(), &whole, if seed % 3 == 2 { &[RECALLS, "P"] } else { &["P", RECALLS] })
}

/// P is released on these values, of which a tablet with a slow clock dates the last, and then recalled.
fn recalled(values: &[Value], recall: Value) -> Site {
    let [mut plant, _, mut tablet] = sites();
    order(&mut plant, "plan", revise());
    tablet.learn(&plant);
    tablet.ahead_ms = -3_600_000;
    values.iter().for_each(|more| _ = tablet.record(&value(more.clone())));
    plant.learn(&tablet);
    order(&mut plant, "ship", json!({"kind": "release", "part": "P"}));
    order(&mut plant, "recall", with(recall, json!({"kind": "recall", "text": "suspect"})));
    carry_recalls(&mut plant);
    plant
}

pub fn valid() -> Vec<(&'static str, Vec<u8>)> {
    let lot = || recalled(&[json!({"fields": {"heat": "H-9", "lot": 7}})], json!({"having": {"heat": "H-9"}}));
    let after = |step: Value| {
        let mut plant = lot();
        order(&mut plant, "answer", step);
        carry_recalls(&mut plant);
        plant
    };
    let [_, mut restored, _] = sites();
    restored.plans = lot().plans;
    lot().log.into_iter().filter(|run| run.part() == "P").for_each(|run| restored.admit(run));
    carry_recalls(&mut restored);
    let dated = [json!({"at": DATES[1]}), json!({"at": DATES[2]}), json!({})];
    let stories = [
        ("lot-recalled", lot()),
        ("lot-lifted", after(json!({"kind": "lift", "part": "P", "hold": "heat=H-9"}))),
        ("lot-cleared", after(json!({"kind": "end-recall", "having": {"heat": "H-9"}, "text": "sound"}))),
        ("lot-put-back", restored),
        ("recalled-since", recalled(&dated, json!({"gauge": "G-3", "since": DATES[2]}))),
    ];
    stories
        .map(|(name, site)| {
            (name, sealed(World::new(), &site, if name == "lot-put-back" { &[RECALLS, "P"] } else { &["P", RECALLS] }))
        })
        .into()
}
