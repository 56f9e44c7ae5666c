//! A repeated order gets its old receipt, and says whether that still holds.

use crate::harness::{Ran, Site, hold, measure, order, revise};
use serde_json::{Value, json};

fn is_undone(ran: Ran, says: &str) {
    assert!(ran.code == Some(3) && ran.stdout.contains("accepted") && ran.stderr.contains(says), "{ran:?}");
}

#[test]
fn a_repeated_release_fails_once_its_part_or_a_component_is_not_released() {
    let site = Site::new();
    let (plant, tablet) = (site.plant("lyon", &[]), site.tablet("bay-1", &[]));
    let release = |part: &str| {
        let step = json!({ "kind": "release", "part": part });
        site.run_with_input("order --data lyon -", &order(&format!("release {part}"), step))
    };
    let parts = ["bolt", "pump", "revised"];
    for part in parts {
        plant.accept(part, revise(part));
        tablet.record(&[measure(part, "bore", "10.0")]);
    }
    tablet.sync(&plant).json();
    plant.accept("install", json!({ "kind": "install", "part": "bolt", "assembly": "pump" }));
    for part in parts.iter().chain(&parts) {
        release(part).ok();
    }
    tablet.record(&[measure("bolt", "bore", "11.1")]);
    tablet.sync(&plant).json();
    plant.accept("again", revise("revised"));
    is_undone(release("bolt"), "part \"bolt\" now reads escape");
    is_undone(release("pump"), "a component of part \"pump\" now reads escape");
    is_undone(release("revised"), "part \"revised\" now reads in-work");
}

#[test]
fn a_repeated_hold_or_recall_fails_once_it_is_undone() {
    let site = Site::new();
    let plant = site.plant("lyon", &[]);
    let submit = |key: &str, steps: Value| {
        site.run_with_input("order --data lyon -", &json!({ "key": key, "by": "ana", "steps": steps }).to_string())
    };
    let holds = || submit("holds", Value::from_iter((0..300).map(|it| hold(&format!("P{it}"), "H"))));
    holds().ok();
    holds().ok();
    plant.accept("lift", json!({ "kind": "lift", "part": "P299", "hold": "H" }));
    is_undone(holds(), "order, and the hold \"H\" on part \"P299\" has been lifted: use");

    let recall =
        |options: &str| site.run(&format!("recall --data lyon --gauge G --by ana --text t --no-wait {options}"));
    for options in ["--key a", "--key a", "--key b --end", "--key b --end"] {
        recall(options).ok();
    }
    is_undone(recall("--key a"), "has ended");
    recall("--key c").ok();
    is_undone(recall("--key b --end"), "recalled again");
    let anew = ["end-recall", "recall"].map(|kind| json!({ "kind": kind, "gauge": "G", "text": "t" }));
    submit("anew", json!(anew)).ok();
    is_undone(submit("anew", json!(anew)), "recalled again");
}

#[test]
fn a_repeat_is_undone_by_a_later_step_of_its_own_too() {
    let site = Site::new();
    let _plant = site.plant("lyon", &[]);
    let plan = |revision| json!({ "kind": "revise", "part": "P", "revision": revision, "characteristics": [] });
    let recall = |kind| json!({ "kind": kind, "gauge": "G", "text": "t" });
    let orders = [
        json!([plan("A"), { "kind": "release", "part": "P" }, plan("B")]),
        json!([hold("Q", "H"), { "kind": "lift", "part": "Q", "hold": "H" }]),
        json!([recall("recall"), recall("end-recall")]),
    ];
    for (steps, says) in orders.iter().zip(["now reads in-work", "has been lifted", "has ended"]) {
        let order = json!({ "key": says, "by": "ana", "steps": steps }).to_string();
        site.run_with_input("order --data lyon -", &order).ok();
        is_undone(site.run_with_input("order --data lyon -", &order), says);
    }
}
