//! Recalled gauges, at a plant whose sweep runs only when it is told to.

use crate::site::*;
use serde_json::{Value, json};
use twinlaw_runtime::*;

fn recall(kind: &str) -> Value {
    json!({ "kind": kind, "gauge": "G", "text": "dropped" })
}

fn by_gauge(part: &str, at: &str) -> Value {
    json!({ "kind": "measure", "part": part, "characteristic": "C1", "value": "1.5", "gauge": "G", "at": at })
}

const BEFORE: &str = "2020-01-01T00:00:00Z";
const AFTER: &str = "2030-01-01T00:00:00Z";

fn deliver(site: &Site, plant: &Replica, patches: &[Value]) -> std::ops::Range<twinlaw_store::LogPosition> {
    let tablet = site.tablet();
    record(&tablet, patches);
    send(&tablet, plant)
}

/// Runs a new sweep to its end, or through `orders_max` orders, and says how many it gave.
fn sweep(plant: &Replica, orders_max: usize) -> usize {
    let (mut sweep, mut orders) = (Sweep::default(), 0);
    while orders < orders_max {
        match sweep.step(plant).unwrap() {
            Swept { order: Some(order), .. } => orders += tick(plant, vec![order]).len(),
            Swept { more: false, .. } => break,
            _ => {}
        }
    }
    orders
}

#[test]
fn a_release_meets_a_recall_of_its_own_tick_also_in_a_component() {
    let site = Site::new();
    let plant = site.plant();
    let empty = json!({ "kind": "revise", "part": "top", "revision": "A", "characteristics": [] });
    site.accept(&plant, &[revise("A"), revise("B"), empty, install("B", "top")]);
    deliver(&site, &plant, &[by_gauge("A", BEFORE), by_gauge("B", BEFORE)]);
    site.accept(&plant, &[release("B")]);
    let orders = [recall("recall"), release("A"), release("top")].map(|step| site.order(&[step]));
    assert_eq!(gists(&tick(&plant, orders.into())), ["accepted", "missing-measurement", "component-not-released"]);
    assert_eq!(read(&plant, "B")["status"], "escape");

    deliver(&site, &plant, &[by_gauge("A", AFTER)]);
    assert_eq!(gists(&tick(&plant, vec![site.order(&[release("A")])])), ["missing-measurement"]);
    site.accept(&plant, &[recall("end-recall")]);
    site.accept(&plant, &[release("A")]);
    assert_eq!(read(&plant, "A")["measurements"]["C1"]["count"], 1);
    assert_sound(&plant);
}

#[test]
fn a_recalled_value_that_is_still_spreading_holds_up_a_release() {
    let site = Site::new();
    let plant = site.plant();
    site.accept(&plant, &[revise("A"), recall("recall")]);
    deliver(&site, &plant, &[measure("A", "1.5")]);
    let mut second = by_gauge("A", BEFORE);
    second["sample"] = 2.into();
    let unsettled = vec![deliver(&site, &plant, &[second])];
    let answers = plant.tick(TickInput { unsettled, ..input(vec![site.order(&[release("A")])]) }).unwrap().answers;
    assert_eq!(gists(&answers), ["waiting"]);
}

#[test]
fn a_sweep_goes_on_after_a_crash_and_finds_what_came_while_it_was_not_running() {
    let site = Site::new();
    let plant = site.plant();
    let values = |parts: std::ops::Range<u32>| parts.map(|n| by_gauge(&format!("P{n}"), BEFORE)).collect::<Vec<_>>();
    deliver(&site, &plant, &values(0..4_160));
    assert!(!Sweep::default().step(&plant).unwrap().has_recalls);
    site.accept(&plant, &[recall("recall")]);
    assert_eq!(sweep(&plant, 10), 10);
    assert!(!plant.recalls().unwrap()[0].applied);

    let plant = site.restart(plant);
    assert_eq!(sweep(&plant, usize::MAX), 55, "64 voids fill an order");
    assert!(plant.recalls().unwrap()[0].applied);
    deliver(&site, &plant, &values(4_100..4_224));
    let plant = site.restart(plant);
    assert_eq!(sweep(&plant, usize::MAX), 1);
    assert!((0..4_224).all(|n| read(&plant, &format!("P{n}"))["measurements"] == json!({})));
}

#[test]
fn a_release_waits_for_a_deferred_recall_only_if_the_part_rests_on_that_gauge() {
    let site = Site::new();
    let (plant, other) = (site.plant(), site.plant());
    site.accept(&plant, &[revise("A"), revise("B")]);
    deliver(&site, &plant, &[by_gauge("A", BEFORE), measure("B", "1.5")]);
    site.accept(&other, &[hold("C", "H")]);
    send(&other, &plant);
    site.accept(&other, &[hold("D", "H")]);
    let (writer, mut spool) = (other.identity().id(), plant.store().spool());
    let before = [(writer, other.store().snapshot().tips(writer))];
    site.accept(&other, &[recall("recall")]);
    other.store().snapshot().missing(&before).for_each(|pack| spool.append_pack(&pack.unwrap().bytes).unwrap());
    let early = vec![verified(&plant, spool)];
    assert!(matches!(plant.admit(&early).unwrap().outcomes[0], Admit::Deferred(_)));

    let orders = ["A", "B"].map(|part| site.order(&[release(part)]));
    let input = TickInput { deferred: early.iter().cloned().collect(), ..input(orders.to_vec()) };
    assert_eq!(gists(&plant.tick(input).unwrap().answers), ["waiting", "accepted"]);
    assert_eq!(read(&plant, "A")["measurements"]["C1"]["count"], 1, "no void names a recall that is only deferred");

    send(&other, &plant);
    assert_eq!(gists(&tick(&plant, orders[..1].to_vec())), ["missing-measurement"]);
}
