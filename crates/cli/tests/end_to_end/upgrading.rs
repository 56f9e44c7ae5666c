//! Fleets of earlier releases are upgraded. That of version 0.1.0 has history that laws 2 read worse than laws 1 did.

use crate::harness::{Node, Site, order};
use crate::stored::stored;
use serde_json::{Value, json};

const PARTS: [&str; 6] = ["good", "bare", "samples", "late", "unsent", "left"];

fn listed(plant: &Node, status: &str) -> Vec<Value> {
    let listing = plant.get(&format!("/v1/parts?status={status}")).json();
    listing["parts"].as_array().unwrap().iter().map(|row| row["part"].clone()).collect()
}

fn assert_all_receipts_true(site: &Site, node: &str) {
    let report = site.run(&format!("verify --data {node} --json")).json();
    assert_eq!([&report["false_receipt_count"], &report["unchecked_receipt_count"]], [0, 0]);
    assert_ne!(report["receipts"], 0);
}

/// The other plant of the fixture is gone, so nobody is there to catch up with.
fn upgrade_and_go_on(site: &Site, plant_name: &str, tablet_name: &str) {
    let (plant, tablet) = (site.serve(plant_name, "--start-alone"), site.serve(tablet_name, ""));
    site.run(&format!("found --data {plant_name} --force")).ok();
    let statuses = PARTS.map(|part| plant.reading(part)["status"].clone());
    assert_eq!(statuses, ["released", "escape", "escape", "escape", "released", "contested"]);
    assert_eq!(listed(&plant, "released"), ["good", "unsent"]);
    assert_eq!(listed(&plant, "escape,contested"), ["bare", "late", "left", "right", "samples"]);
    for part in PARTS {
        let old = site.read(&format!("{part}.reading.json"));
        assert_eq!(plant.get(&format!("/v1/reading?part={part}&laws=1")).text(), old);
        assert_eq!(site.run(&format!("read --data {plant_name} {part} --laws 1 --json")).ok(), old);
    }
    let [mut deep, mut old]: [Value; 2] =
        [plant.get("/v1/reading?part=left&deep=true&laws=1").json(), site.read("left.deep.json").parse().unwrap()];
    (deep["frontier"], old["frontier"]) = (Value::Null, Value::Null);
    assert_eq!(deep, old);
    plant.call("GET", "/v1/reading?part=good&laws=7", "").is_problem(400, "bad-input", &["laws 1 to 6"]);

    // An old key keeps its old receipt, and a new order gets the new laws.
    let release = |key| {
        let order = json!({"key": key, "by": "quality", "steps": [{"kind": "release", "part": "bare"}]});
        plant.call("POST", "/v1/orders", order.to_string()).json()
    };
    assert_eq!(release("ship-bare")["verdict"], "accepted");
    assert_eq!(release("again")["reason"], "unjudged-value");

    assert_eq!(tablet.status()["unsent"], 2);
    tablet.sync(&plant).json();
    let unsent = plant.reading("unsent");
    assert_eq!((&unsent["status"], &unsent["tags"]), (&json!("escape"), &json!(["sealed"])));
    assert_eq!((tablet.reading("unsent"), tablet.reading("bare")), (unsent, plant.reading("bare")));
    [plant_name, tablet_name].into_iter().for_each(|node| assert_all_receipts_true(site, node));

    site.run(&format!("export --data {plant_name} bare --output new.export")).ok();
    assert_eq!(site.run("replay new.export").json(), plant.reading("bare"));
    assert_eq!(site.run("replay new.export --laws 1").json()["status"], "released");
}

#[test]
fn old_folders_are_read_by_the_newest_laws_and_their_catalogue_is_made_again() {
    let site = stored("before-laws-2");
    assert!(site.path("plant/store/catalogue").exists());
    upgrade_and_go_on(&site, "plant", "tablet");
}

#[test]
fn old_backups_restore() {
    let site = stored("before-laws-2");
    for node in ["plant", "tablet"] {
        site.run(&format!("restore {node}-backup --data restored-{node}")).ok();
    }
    upgrade_and_go_on(&site, "restored-plant", "restored-tablet");
}

#[test]
fn an_old_suffix_file_is_received() {
    let site = stored("before-laws-2");
    let plant = site.serve("plant", "--start-alone");
    assert_eq!(plant.reading("unsent")["tags"], json!([]));
    site.run("receive --data plant tablet.suffix").ok();
    assert_eq!(plant.reading("unsent")["tags"], json!(["sealed"]));
}

#[test]
fn an_old_export_replays_to_its_old_bytes_with_a_remark_if_laws_2_read_it_worse() {
    let site = stored("before-laws-2");
    for (part, is_worse) in [("good", false), ("bare", true)] {
        let replayed = site.command(&format!("replay {part}.export")).output().unwrap();
        assert_eq!(String::from_utf8(replayed.stdout).unwrap(), site.read(&format!("{part}.reading.json")));
        assert_eq!(String::from_utf8(replayed.stderr).unwrap().contains("the part reads worse: escape"), is_worse);
    }
    assert_eq!(site.run("replay bare.export --laws 2").json()["status"], "escape");
}

const PARTS_OF_LAWS_2: [&str; 7] = ["good", "again", "open", "voided", "keyed", "rotor", "twinlaw/recalls"];

fn go_on_from_laws_2(site: &Site, plant_name: &str, tablet_name: &str) {
    let (plant, tablet) = (site.serve(plant_name, "--start-alone"), site.serve(tablet_name, ""));
    site.run(&format!("found --data {plant_name} --force")).ok();
    for part in PARTS_OF_LAWS_2 {
        let old = site.read(&format!("{}.reading.json", part.replace('/', "-")));
        assert_eq!(plant.get(&format!("/v1/reading?part={part}&laws=2")).text(), old);
        assert_eq!(plant.reading(part).to_string().replace("\"laws\":5", "\"laws\":2"), old);
    }
    assert_eq!(tablet.status()["unsent"], 2);
    tablet.sync(&plant).json();
    let keyed = plant.reading("keyed");
    assert_eq!((&keyed["counters"]["cycles"], &keyed["tags"]), (&json!("11"), &json!(["sealed"])));
    // A value that was taken after a recall had ended under laws 2 supports a release once that end is confirmed.
    let release = json!({"kind": "release", "part": "again"});
    let rejected = plant.call("POST", "/v1/orders", order("too-soon", release.clone())).json();
    let recall = rejected["blocked_by"][0].as_str().unwrap();
    assert_eq!(rejected["reason"], "recall-in-doubt");
    let is_listed = || site.run(&format!("recalls --data {plant_name}")).ok().contains(&format!("--recall {recall}"));
    assert!(is_listed());
    site.run(&format!("resolve --data {plant_name} --recall {recall} --key fine --by ana --text checked")).ok();
    assert!(!is_listed());
    plant.accept("ship-once-more", release);
    [plant_name, tablet_name].into_iter().for_each(|node| assert_all_receipts_true(site, node));
}

#[test]
fn folders_and_backups_of_laws_2_read_as_they_did_and_go_on() {
    let site = stored("before-laws-3");
    for node in ["plant", "tablet"] {
        site.run(&format!("restore {node}-backup --data restored-{node}")).ok();
    }
    go_on_from_laws_2(&site, "plant", "tablet");
    go_on_from_laws_2(&site, "restored-plant", "restored-tablet");
}

#[test]
fn exports_and_a_suffix_file_of_laws_2_are_read() {
    let site = stored("before-laws-3");
    for part in ["again", "open", "voided", "rotor"] {
        assert_eq!(site.run(&format!("replay {part}.export")).ok(), site.read(&format!("{part}.reading.json")));
    }
    let plant = site.serve("plant", "--start-alone");
    site.run("receive --data plant tablet.suffix").ok();
    assert_eq!(plant.reading("keyed")["tags"], json!(["sealed"]));
}
