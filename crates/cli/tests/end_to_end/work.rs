//! Verdicts, and what is left to do at a tablet.

use crate::harness::*;
use serde_json::{Value, json};

fn with(mut patch: Value, more: Value) -> Value {
    patch.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
    patch
}

fn plan() -> Value {
    let sized = |name| json!({ "characteristic": name, "lower": "9.9", "upper": "10.1", "unit": "mm" });
    let lines = [
        sized("C10"),
        sized("C2"),
        json!({ "characteristic": "finish" }),
        json!({ "characteristic": "mass", "required": false }),
    ];
    json!({ "kind": "revise", "part": "A", "revision": "B", "characteristics": lines, "demands": { "operation": "60" } })
}

fn work(tablet: &Node) -> Value {
    tablet.call("POST", "/v1/work", r#"{"parts":["A"]}"#).json()["parts"][0].take()
}

fn to_do(tablet: &Node) -> Value {
    let row = |it: &Value| json!([it["characteristic"], it["sample"], it["why"]]);
    work(tablet)["to_do"].as_array().unwrap().iter().map(row).collect()
}

#[test]
fn each_value_has_its_verdict_and_a_part_can_be_released_once_nothing_is_left_to_do() {
    let site = Site::new();
    let (plant, tablet) = (site.plant("lyon", &[]), site.tablet("bay", &[]));
    plant.accept("plan", plan());
    site.run("follow --data bay A").ok();
    assert_eq!((&work(&tablet)["status"], &work(&tablet)["revisions"]), (&Value::Null, &json!([])));
    tablet.sync(&plant).json();
    assert_eq!(
        to_do(&tablet),
        json!([["C2", null, "unmeasured"], ["C10", null, "unmeasured"], ["finish", null, "unmeasured"]])
    );

    let patches = json_lines(&[
        with(measure("A", "C2", "10.2"), json!({ "sample": "3" })),
        with(measure("A", "C10", "10.0"), json!({ "fields": { "operation": "20" } })),
        note("A", "burr"),
        measure("A", "finish", "1.6"),
        measure("A", "mass", "7"),
        with(measure("A", "C2", "10.0"), json!({ "sample": "4", "gauge": "G" })),
    ]);
    let bearer = format!("Bearer {}", site.read("bay/api-token").trim());
    let headers = [("Authorization", &*bearer), ("Idempotency-Key", "k")];
    let [first, repeat] =
        [(); 2].map(|()| tablet.call_with("POST", "/v1/patches", &headers, patches.as_bytes()).json());
    assert_eq!(first["verdicts"], json!(["fail", "mismatched", null, "unjudged", "reference", "pass"]));
    let failure = json!({
        "index": 0, "verdict": "fail", "part": "A", "characteristic": "C2", "sample": "3", "value": "10.2", "lower": "9.9",
        "upper": "10.1", "detail": r#"part "A": "C2", sample "3", fails: 10.2 is above the plan's upper limit of 10.1"#,
    });
    assert_eq!((&first["concerns"][0], &first["concerns"][1]["index"]), (&failure, &json!(1)));
    assert_eq!(repeat, with(first.clone(), json!({ "repeated": true })));

    tablet.sync(&plant).json();
    plant.accept("rework", json!({ "kind": "dispose", "part": "A", "finding": first["ids"][0], "verdict": "rework" }));
    plant.accept("void", json!({ "kind": "void", "part": "A", "gauge": "G", "text": "dropped" }));
    tablet.sync(&plant).json();
    assert_eq!(
        site.run("work --data bay").ok().split_whitespace().collect::<Vec<_>>().join(" "),
        "A nonconforming to measure: C2 sample 3 (rework), C2 sample 4 (voided), C10 (mismatched), finish (unjudged) \
         1 part, 1 with something to measure, no stamps required"
    );
    let fix = |index: usize| json!({ "kind": "correct", "part": "A", "target": first["ids"][index], "text": "seen", "verdict": "pass" });
    let in_vain = [
        with(measure("A", "C2", "10.0"), json!({ "sample": "3", "at": "unknown" })),
        with(measure("A", "C2", "10.0"), json!({ "sample": "4", "gauge": "G", "at": "unknown" })),
        fix(5),
        fix(1),
    ];
    let before = to_do(&tablet);
    assert_eq!(tablet.record(&in_vain)["verdicts"], json!(["early", "void", "void", "mismatched"]));
    assert_eq!(to_do(&tablet), before);

    let sample = |sample| with(measure("A", "C2", "10.0"), json!({ "sample": sample }));
    for (key, patch) in [sample("3"), sample("4"), measure("A", "C10", "10.0"), fix(3)].into_iter().enumerate() {
        assert_eq!(tablet.record(&[patch])["verdicts"], json!(["pass"]));
        assert_eq!(to_do(&tablet).as_array().unwrap()[..], before.as_array().unwrap()[key + 1..]);
        tablet.sync(&plant).json();
        let release = order(&key.to_string(), json!({ "kind": "release", "part": "A" }));
        assert_eq!(plant.call("POST", "/v1/orders", release).json()["verdict"] == "accepted", key == 3);
    }
}

#[test]
fn what_is_to_measure_comes_in_the_order_of_the_plans_file() {
    let site = Site::new();
    let (plant, tablet) = (site.plant("lyon", &[]), site.tablet("bay", &[]));
    let names = Vec::from_iter((1..12).rev().map(|number| format!("C{number}")));
    site.write("plan.csv", format!("Characteristic,Upper\n{},2\n", names.join(",2\n")));
    let order = site.run("plan plan.csv --part A --revision B --key plan --by ana").ok();
    site.run_with_input("order --data lyon -", &order).ok();
    site.run("follow --data bay A").ok();
    tablet.sync(&plant).json();
    assert_eq!(to_do(&tablet), Value::from_iter(names.iter().map(|name| json!([name, null, "unmeasured"]))));
}

#[test]
fn each_part_shows_what_is_unsent_also_when_that_is_sealed_carried_or_off_the_list() {
    let site = Site::new();
    let (plant, tablet, carrier) = (site.plant("lyon", &[]), site.tablet("bay", &[]), site.tablet("van", &[]));
    site.run("follow --data bay A C").ok();
    let photo =
        with(note("A", "burr"), json!({ "attachment": { "name": "p", "type": "image/png", "base64": "AAAA" } }));
    tablet.record(&[photo, note("A", "dent"), note("B", "not on the list")]);
    let unsent = |name: &str| -> Value {
        let listed = site.run(&format!("work --json --data {name}")).json();
        listed["parts"].as_array().unwrap().iter().map(|it| json!([it["part"], it["unsent"], it["stale"]])).collect()
    };
    assert_eq!(unsent("bay"), json!([["A", 3, true], ["B", 1, true], ["C", 0, true]]));
    let page = |after: &str| tablet.get(&format!("/v1/work?limit=1&after={after}")).json();
    assert_eq!(
        [page("")["next"].take(), page("A")["next"].take(), page("B")["next"].take()],
        [json!("A"), json!("B"), Value::Null]
    );

    tablet.sync(&carrier).json();
    assert_eq!(unsent("bay"), json!([["A", 3, true], ["B", 1, true], ["C", 0, true]]));
    assert_eq!(unsent("van"), json!([["A", 3, true], ["B", 1, true]]));
    tablet.sync(&plant).json();
    assert_eq!(unsent("bay"), json!([["A", 0, false], ["C", 0, false]]));
    plant.get("/v1/work").is_problem(400, "wrong-role", &["work list"]);
}
