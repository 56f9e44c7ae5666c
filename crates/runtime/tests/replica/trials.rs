//! An order that takes long to judge is judged by its trial alone, since holds would wait for a tick that did so.

use crate::site::*;
use serde_json::{Value, json};
use std::ops::Range;
use std::sync::Arc;
use twinlaw_runtime::*;
use twinlaw_store::LogPosition;

/// A plant at which the assembly A has the released components C0 to C999, each with a value from the gauge G.
fn built(site: &Site) -> (Node, Node) {
    let (plant, tablet) = (site.plant(), site.tablet());
    let parts = Vec::from_iter((0..1_000).map(|number| format!("C{number}")).chain(["A".to_owned()]));
    site.accept(&plant, &Vec::from_iter(parts.iter().map(|part| revise(part))));
    let value = |part| json!({"kind": "measure", "part": part, "characteristic": "C1", "value": "1.5", "gauge": "G"});
    record(&tablet, &Vec::from_iter(parts.iter().map(value)));
    send(&tablet, &plant);
    site.accept(&plant, &Vec::from_iter(parts[..1_000].iter().flat_map(|part| [install(part, "A"), release(part)])));
    (plant, tablet)
}

/// It reads 300,000 lanes.
fn heavy(site: &Site) -> WaitingOrder {
    site.order(&vec![release("A"); 300])
}

fn tried(plant: &Replica, order: &WaitingOrder, unsettled: &[Range<LogPosition>]) -> TickInput {
    let input = TickInput { unsettled: unsettled.to_vec(), ..input(vec![order.clone()]) };
    TickInput { warmed: vec![Arc::new(plant.as_plant().warm(&input))], ..input }
}

fn run(plant: &Replica, input: TickInput) -> Vec<&'static str> {
    gists(&plant.as_plant().tick(input).unwrap().answers)
}

fn note(part: &str) -> Value {
    json!({"kind": "note", "part": part, "text": "seen"})
}

#[test]
fn a_tick_writes_the_trials_receipt_and_the_next_order_on_its_part_builds_on_that() {
    let site = Site::new();
    let (plant, _) = built(&site);
    let mut input = TickInput { now_ms: NOW_MS + 60_000, ..tried(&plant, &heavy(&site), &[]) };
    site.accept(&plant, &[hold("other", "H")]);
    input.orders.extend([site.order(&[hold("another", "H")]), site.order(&[hold("A", "H")])]);
    let later = input.orders[2].clone();
    assert_eq!(run(&plant, input), ["accepted", "accepted", "cold"]);
    let last_time = |part| trail(&plant, part).pop().unwrap()["at"].as_str().unwrap().to_owned();
    assert!(last_time("A") < last_time("another"));
    assert_eq!(gists(&tick(&plant, vec![later])), ["accepted"]);
    assert_eq!(plant.sealed_heads("A").unwrap().positions().len(), 1);
    assert_sound(&plant);
}

#[test]
fn a_trial_is_made_again_after_any_change_to_what_it_read() {
    let recall = json!({"kind": "recall", "gauge": "G", "text": "worn"});
    for (change, verdict) in
        ["component-not-released", "component-not-released", "component-not-released", "missing-measurement"]
            .into_iter()
            .enumerate()
    {
        let site = Site::new();
        let ((plant, tablet), order) = (built(&site), heavy(&site));
        let mut input = tried(&plant, &order, &[]);
        match change {
            0 => _ = site.accept(&plant, &[hold("C7", "H")]),
            1 => input.orders.insert(0, site.order(&[hold("C7", "H")])),
            2 => _ = (record(&tablet, &[measure("C7", "9")]), send(&tablet, &plant)),
            _ => _ = site.accept(&plant, std::slice::from_ref(&recall)),
        }
        assert_eq!(run(&plant, input).pop(), Some("cold"), "change {change}");
        assert_eq!(run(&plant, tried(&plant, &order, &[])), [verdict], "change {change}");
        assert_sound(&plant);
    }
}

#[test]
fn a_trial_waits_for_a_failure_that_is_spreading_and_is_made_again_once_that_has_settled() {
    let site = Site::new();
    let ((plant, tablet), order) = (built(&site), heavy(&site));
    record(&tablet, &[measure("C7", "9")]);
    let spreading = [send(&tablet, &plant)];
    assert_eq!(run(&plant, tried(&plant, &order, &spreading)), ["waiting"]);
    assert_eq!(run(&plant, TickInput { unsettled: Vec::new(), ..tried(&plant, &order, &spreading) }), ["cold"]);
}

#[test]
fn an_order_whose_parts_change_during_each_trial_is_refused_with_no_receipt() {
    let site = Site::new();
    let ((plant, tablet), mut order) = (built(&site), heavy(&site));
    order.lost_trials = 2;
    let input = tried(&plant, &order, &[]);
    record(&tablet, &[note("C7")]);
    send(&tablet, &plant);
    assert_eq!(run(&plant, input), ["deferred"]);
    assert_eq!(run(&plant, tried(&plant, &order, &[])), ["accepted"]);
}

#[test]
fn an_order_that_ends_a_release_is_written_by_its_tick() {
    let site = Site::new();
    let (plant, _) = built(&site);
    let order = site.order(&[vec![release("A"); 300], vec![revise("C7")]].concat());
    let mut input = TickInput { now_ms: NOW_MS + 60_000, ..tried(&plant, &order, &[]) };
    input.orders.push(site.order(&[hold("other", "H")]));
    assert_eq!(run(&plant, input), ["accepted"; 2]);
    let last_time = |part| trail(&plant, part).pop().unwrap()["at"].take();
    assert_eq!(last_time("C7"), last_time("other"));
}
