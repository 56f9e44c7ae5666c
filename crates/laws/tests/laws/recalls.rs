//! Recalls of a gauge across the fleet, carried into a lane as a plant would.

use crate::*;
use twinlaw_laws::{Order, RECALLS};

fn recall(kind: &str) -> Value {
    json!({"kind": kind, "part": null, "gauge": "G", "text": "out of calibration"})
}

/// Writes the voids that P is owed, and says how many there were.
fn settle(site: &mut Site) -> usize {
    let (recalls, state) = (site.state(RECALLS), site.state(P));
    let owed: Vec<_> = recalls.recalls().filter_map(|recall| recall.void_owed(&state)).collect();
    for action in &owed {
        assert!(site.decide(&Order::of_a_plant(format!("void-{}", site.log.len()), P, action.clone())).is_accepted());
    }
    owed.len()
}

#[test]
fn a_recall_voids_every_value_until_it_ends_and_then_those_dated_before_its_end() {
    let mut site = released();
    site.accept(recall("recall"));
    assert_eq!([settle(&mut site), settle(&mut site)], [1, 0]);
    site.patch(with(measure("1.5"), "gauge", "G"));
    assert_eq!((site.status(P), &site.reading(P)["voided_gauges"][0]["recalled"]), (Status::Escape, &json!(true)));

    site.accept(recall("end-recall"));
    assert_eq!(site.reject(recall("end-recall"), Reason::NoSuchRecall), ["G"]);
    let mut tablet = peer(&site, 2);
    tablet.patch(with(measure("1.25"), "gauge", "G"));
    assert_eq!([settle(&mut site), settle(&mut site)], [1, 0]);
    site.patch(with(with(measure("1.5"), "gauge", "G"), "at", "2020-12-01T08:00:00Z"));
    assert_eq!(site.status(P), Status::Escape);
    site.learn(&tablet);
    assert_eq!((site.status(P), &site.reading(P)["measurements"]["C1"]["count"]), (Status::Released, &json!(1)));
}

#[test]
fn a_lane_is_owed_a_void_only_once_it_has_a_value_from_the_gauge() {
    let mut site = revised();
    site.accept(recall("recall"));
    site.patch(with(measure("1.5"), "gauge", "other"));
    assert_eq!(settle(&mut site), 0);
    site.patch(with(measure("1.5"), "gauge", "G"));
    assert_eq!(settle(&mut site), 1);
}

#[test]
fn an_ended_recall_leaves_a_lane_alone_until_it_gets_a_value_dated_before_the_end() {
    let mut site = revised();
    site.accept(recall("recall"));
    site.accept(recall("end-recall"));
    site.patch(with(with(measure("1.5"), "gauge", "G"), "at", "2999-01-01T08:00:00Z"));
    assert_eq!(settle(&mut site), 0);
    site.patch(with(with(measure("1.5"), "gauge", "G"), "at", "2020-12-01T08:00:00Z"));
    assert_eq!(settle(&mut site), 1);
}

#[test]
fn users_cannot_write_what_only_a_plant_may() {
    let void = json!({"kind": "void", "gauge": "G", "text": "t", "recall": "0".repeat(64)});
    for step in [void, json!({"kind": "piece", "text": "t"}), with(recall("recall"), "part", P)] {
        assert!(Order::parse(order_json("k", [step]).as_bytes()).is_err());
    }
}
