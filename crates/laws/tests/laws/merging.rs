//! How patches of tablets that did not see each other combine.

use crate::*;
use std::sync::Arc;

#[test]
fn an_add_wins_over_a_remove_that_did_not_see_it() {
    let (mut a, tag) = (site(1), json!({"kind": "tag", "tag": "rush"}));
    let untag = with(tag.clone(), "kind", "untag");
    a.patch(tag.clone());
    let mut b = peer(&a, 2);
    a.patch(untag.clone());
    assert_eq!(a.reading(P)["tags"], json!([]));
    b.patch(tag);
    a.learn(&b);
    assert_eq!(a.reading(P)["tags"], json!(["rush"]));
    a.patch(untag);
    assert_eq!(a.reading(P)["tags"], json!([]));
}

#[test]
fn the_value_shown_is_the_last_by_position_whatever_the_clocks_say() {
    let (mut a, mut b) = (site(1), site(2));
    a.patch(measure("0.50"));
    let last = a.patch(with(measure("0.7"), "at", "2001-01-01T00:00:00Z"));
    b.patch(with(measure("0.5"), "at", "2099-01-01T00:00:00Z"));
    a.learn(&b);
    let shown =
        json!({"count": 3, "id": last, "value": "0.7", "min": "0.5", "max": "0.7", "unit": null, "verdict": null});
    assert_eq!(by_laws_1(&a).reading(P)["measurements"]["C1"], shown);
}

#[test]
fn counters_add_each_entry_once_and_a_clones_entries_too() {
    let count = about_p(json!({"kind": "count", "counter": "cycles", "delta": (1_i64 << 53) - 1})).to_string();
    let (mut tablet, mut clone, mut plant) = (site(1), site(1), site(2));
    clone.nonce = [1; 8];
    tablet.record(&[count.as_str(); 1500].join("\n"));
    clone.record(&count);
    plant.admit(Arc::new(tablet.log[0].prefix(700).unwrap()));
    plant.learn(&tablet);
    plant.admit(Arc::new(tablet.log[0].prefix(2).unwrap()));
    plant.learn(&clone);
    let reading = plant.reading(P);
    assert_eq!(
        (&reading["entries"], &reading["counters"]["cycles"]),
        (&json!(1501), &json!((1501 * ((1_i128 << 53) - 1)).to_string()))
    );
}
