//! Commands take the short ids that `why` prints.

use crate::harness::{Site, hold, measure, order, revise};
use serde_json::{Value, json};

/// The id under the first line of `why` that says this.
fn printed_id(site: &Site, says: &str) -> String {
    let why = site.run("why --data lyon P").ok();
    let (_, after) = why.split_once(says).unwrap_or_else(|| panic!("{says} is not in {why}"));
    after.split_once("entry ").unwrap().1.split(' ').next().unwrap().to_owned()
}

#[test]
fn what_why_names_can_be_lifted_disposed_of_voided_and_corrected() {
    let site = Site::new();
    let (plant, tablet) = (site.plant("lyon", &[]), site.tablet("bay-1", &[]));
    plant.accept("plan", revise("P"));
    plant.accept("one", hold("P", "H-1"));
    tablet.record(&["11.1", "12.2", "13.3"].map(|value| measure("P", "bore", value)));
    tablet.sync(&plant).json();
    let [held, disposed, voided, corrected] = ["\"one\"", "11.1", "12.2", "13.3"].map(|it| printed_id(&site, it));
    assert_eq!(held.len(), 12);
    let submit = |key: &str, step: Value| site.run_with_input("order --data lyon --json -", &order(key, step));

    let lift = json!({ "kind": "lift", "part": "P", "hold": held });
    let receipt = submit("k1", lift.clone()).json();
    assert_eq!(submit("k1", lift).json(), receipt);
    submit("k2", json!({ "kind": "dispose", "part": "P", "finding": disposed, "verdict": "use-as-is" })).ok();
    submit("k3", json!({ "kind": "void", "part": "P", "measurements": [voided], "text": "dirt" })).ok();
    let correct = json!({ "kind": "correct", "part": "P", "target": corrected, "value": "10.0", "text": "typo" });
    site.run_with_input("record --data bay-1 -", &correct.to_string()).ok();
    tablet.sync(&plant).json();
    let reading = plant.reading("P");
    assert_eq!((&reading["holds"], &reading["measurements"]["bore"]["count"]), (&json!([]), &json!(2)));
    assert!(plant.get("/v1/trail?part=P").text().contains(&format!(r#""target":"{corrected}"#)));

    let two = json!({ "key": "two", "by": "quality", "steps": [hold("P", "H-2"), hold("P", "H-3")] });
    plant.call("POST", "/v1/orders", two.to_string()).json();
    let ids = [0, 1].map(|index| plant.reading("P")["holds"][index]["id"].as_str().unwrap().to_owned());
    let lift = |hold: &str| submit("k4", json!({ "kind": "lift", "part": "P", "hold": hold }));
    lift(&printed_id(&site, "\"two\"")).fails(&["ambiguous", &ids[0], &ids[1]]);
    lift(&ids[0][..12]).ok();
    assert_eq!(plant.reading("P")["holds"][0]["id"], ids[1]);
}
