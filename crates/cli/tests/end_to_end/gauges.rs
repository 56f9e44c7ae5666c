//! Recalling a lot, and recalling and voiding a gauge.

use crate::harness::*;
use serde_json::{Value, json};

fn release(plant: &Node, key: &str, part: &str) -> Value {
    plant.call("POST", "/v1/orders", order(key, json!({ "kind": "release", "part": part }))).json()["reason"].take()
}

fn file(site: &Site, name: &str, rows: &str) {
    site.write(name, format!("part,characteristic,sample,value,unit,gauge,time\n{rows}"));
}

#[test]
fn a_recall_reaches_released_parts_offline_values_and_old_files_and_can_be_ended() {
    let site = Site::new();
    let lyon = site.plant("lyon", &[]);
    let (graz, tablet) = (site.plant("graz", &[&lyon]), site.tablet("bay", &[]));
    for part in ["early", "offline", "reloaded"] {
        lyon.accept(part, revise(part));
        file(&site, &format!("{part}.csv"), &format!("{part},bore,1,10.0,mm,M-1,2024-05-02T08:00:00Z\n"));
    }
    site.run("record --data bay early.csv").ok();
    tablet.sync(&lyon).json();
    assert_eq!(release(&lyon, "first", "early"), Value::Null);
    site.run("record --data bay offline.csv").ok();
    converge(&[&lyon, &graz]);

    let recall = "recall --data graz --gauge M-1 --key R-1 --by ana --text dropped";
    assert_eq!(site.run(recall).stderr, "");
    assert_eq!(graz.reading("early")["status"], "escape");
    assert!(site.run("recalls --data graz").ok().contains("M-1           open    written         dropped"));
    tablet.sync(&lyon).json();
    assert_eq!(release(&lyon, "second", "offline"), "missing-measurement");

    site.run("recall --data lyon --gauge M-1 --key R-2 --by ana --text calibrated --end").ok();
    assert!(lyon.get("/v1/recalls").json()["recalls"][0]["ended"].is_string());
    tablet.sync(&lyon).json();
    site.run("record --data bay reloaded.csv").ok();
    let mut again = measure("offline", "bore", "10.0");
    (again["gauge"], again["sample"]) = ("M-1".into(), 1.into());
    tablet.record(&[again]);
    tablet.sync(&lyon).json();
    eventually("the old file was voided", || graz.reading("reloaded")["voided"].get("bore").map(drop));
    assert_eq!(release(&lyon, "third", "offline"), Value::Null);
    let repeated = site.run(recall);
    assert!(repeated.code == Some(3) && repeated.stderr.contains("not recalled"), "{repeated:?}");
}

#[test]
fn a_file_of_json_lines_with_no_dates_does_not_follow_a_recalls_end() {
    let site = Site::new();
    let (plant, tablet) = (site.plant("lyon", &[]), site.tablet("bay", &[]));
    plant.accept("plan", revise("P"));
    site.run("recall --data lyon --gauge M-1 --key R-1 --by ana --text dropped").ok();
    site.run("recall --data lyon --gauge M-1 --key R-2 --by ana --text calibrated --end").ok();
    tablet.sync(&plant).json();
    let mut value = measure("P", "bore", "10.0");
    value["gauge"] = "M-1".into();
    let mut with_null = value.clone();
    with_null["at"] = Value::Null;
    site.write("old.jsonl", format!("{value}\n{with_null}\n"));
    let recorded = site.run("record --data bay old.jsonl");
    assert!(recorded.stderr.contains("this value has no date"), "{recorded:?}");
    site.run_with_input("record --data bay -", &site.read("old.jsonl")).ok();
    tablet.sync(&plant).json();
    assert_eq!(release(&plant, "first", "P"), "missing-measurement");

    tablet.record(&[value]);
    tablet.sync(&plant).json();
    assert_eq!(release(&plant, "second", "P"), Value::Null);
}

#[test]
fn a_recall_that_could_not_do_what_was_meant_says_so() {
    let site = Site::new();
    let (plant, tablet) = (site.plant("lyon", &[]), site.tablet("bay", &[]));
    assert!(site.run("recall --data lyon --gauge typo --key a --by ana --text t").stderr.contains("check its name"));
    assert_eq!(site.run("recall --data lyon --gauge other --key b --by ana --text t --end").code, Some(3));
    site.run(&format!("recall --data lyon --gauge G --key c --by ana --text {}", "x".repeat(1025))).fails(&["1024"]);
    site.run(&format!("recall --data lyon --gauge typo --key c --by ana --end --text {}", "x".repeat(1025)))
        .fails(&["1024"]);
    for kind in ["recall", "end-recall"] {
        let steps = json!([{ "kind": kind, "gauge": "typo", "text": "t" }, { "kind": "release", "part": "P" }]);
        let both = json!({ "key": "d", "by": "ana", "steps": steps }).to_string();
        plant.call("POST", "/v1/orders", both).is_problem(400, "bad-input", &["recall first"]);
    }
    for key in ["twinlaw/recall/sweep/1", "twinlaw/recall/1"] {
        plant.call("POST", "/v1/orders", order(key, hold("P", "H"))).is_problem(400, "bad-input", &[]);
    }
    site.run("recalls --data bay").fails(&["ask a plant"]);
    drop(tablet);
}

#[test]
fn a_void_of_one_gauge_leaves_its_samples_unmeasured_even_if_the_file_is_loaded_again() {
    let site = Site::new();
    let (plant, tablets) = (site.plant("lyon", &[]), ["bay", "lab"].map(|name| site.tablet(name, &[])));
    file(&site, "old.csv", "P,bore,a,10.0,mm,M-1,2024-05-02T08:00:00Z\nP,bore,b,10.0,mm,M-2,2024-05-02T08:01:00Z\n");
    plant.accept("plan", revise("P"));
    site.run("record --data bay old.csv").ok();
    tablets[0].sync(&plant).json();
    assert_eq!(release(&plant, "first", "P"), Value::Null);
    plant.accept("void", json!({ "kind": "void", "part": "P", "gauge": "M-1", "text": "worn" }));
    assert_eq!(plant.reading("P")["status"], "escape");

    site.run("follow --data lab P").ok();
    tablets[1].sync(&plant).json();
    site.run("record --data lab old.csv").fails(&["already recorded", "--again"]);
    assert_eq!(site.run("record --data lab old.csv --again").ok(), "saved 2 patches\n");
    tablets[1].sync(&plant).json();
    assert_eq!(release(&plant, "second", "P"), "missing-measurement");
}

#[test]
fn the_lane_of_recalls_is_not_listed_as_a_part() {
    let site = Site::new();
    let plant = site.plant("lyon", &[]);
    plant.accept("plan", revise("P"));
    site.run("recall --data lyon --gauge G --key R-1 --by ana --text dropped").ok();
    assert_eq!(plant.get("/v1/parts?status=in-work").json()["parts"], json!([{ "part": "P", "status": "in-work" }]));
}

#[test]
fn a_lot_is_listed_tried_recalled_and_cleared() {
    let site = Site::new();
    let (plant, tablet) = (site.plant("lyon", &[]), site.tablet("bay", &[]));
    let load = |name: &str, rows: &str| {
        site.write(name, format!("part,characteristic,value,unit,heat\n{rows}"));
        site.run(&format!("record --data bay {name}")).ok();
        tablet.sync(&plant).json();
    };
    ["A", "B", "late"].into_iter().for_each(|part| _ = plant.accept(part, revise(part)));
    load("early.csv", "A,bore,10.0,mm,H-9\nB,bore,10.0,mm,H-10\n");
    assert_eq!(release(&plant, "first", "A"), Value::Null);
    let listed = || site.run("parts --data lyon --field heat=H-9 --json").json()["parts"].take();
    let step = json!({ "kind": "recall", "having": { "heat": "H-9" }, "text": "brittle" });
    let tried = plant.call("POST", "/v1/dry-run", order("try", step)).json();
    assert_eq!(tried["changes"], json!([{ "part": "A", "from": "released", "to": "escape" }]));
    assert!(site.run("recall --data lyon --field heat=H-9 --dry-run").ok().contains("released to escape  1 part"));
    assert_eq!(listed(), json!([{ "part": "A", "status": "released" }]));
    assert!(site.run("recall --data lyon --field heat=h-9 --dry-run").ok().contains("released to escape  1 part"));
    assert!(site.run("recall --data lyon --field heat=H-09 --dry-run").stderr.contains("no part with"));
    site.run("recall --data lyon --field heat= --dry-run").fails(&["has no text"]);

    assert_eq!(site.run("recall --data lyon --field heat=H-9 --key R-1 --by ana --text brittle").stderr, "");
    assert!(site.run("why --data lyon A").ok().contains("brittle"));
    load("late.csv", "late,bore,10.0,mm,H-9\n");
    plant.await_status("late", "held");
    let tried =
        site.run_with_input("order --data lyon - --dry-run", &order("k", json!({ "kind": "release", "part": "late" })));
    assert!(tried.code == Some(3) && tried.stdout.contains("late  steps[0]  open-hold"), "{tried:?}");

    site.run("recall --data lyon --field heat=H-9 --key R-2 --by ana --text sound --end").ok();
    assert_eq!(listed(), json!([{ "part": "A", "status": "released" }, { "part": "late", "status": "in-work" }]));
    site.run("recall --data lyon --gauge G --since 2024-05-02 --key R-3 --by ana --text worn").ok();
    assert_eq!(plant.get("/v1/recalls").json()["recalls"][1]["since"], "2024-05-02T00:00:00Z");
}
