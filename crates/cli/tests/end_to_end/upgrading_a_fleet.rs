//! The release that had laws 3 left three plants and a tablet, as a crash does. A fourth plant had been retired.

use crate::harness::{Node, Site, converge, eventually};
use crate::stored::stored;
use serde_json::json;

const PARTS: [&str; 10] =
    ["good", "again", "open", "corrected", "withdrawn", "loaded", "rotor", "keyed", "lot", "twinlaw/recalls"];

/// No plant starts alone, so they must find each other.
fn start_plants(site: &Site, first: &str) -> [Node; 3] {
    let first = site.launch(first, "", &[]);
    let peer = format!("--peer {}", first.address);
    let plants = [first, site.launch("second", &peer, &[]), site.launch("third", &peer, &[])];
    for plant in &plants {
        eventually("the plant was ready", || (plant.status()["ready"] == true).then_some(()));
    }
    plants
}

fn go_on(site: &Site, plant_name: &str, tablet_name: &str) {
    let [plant, second, third] = start_plants(site, plant_name);
    let (plant, second, third) = (&plant, &second, &third);
    for part in PARTS {
        let old = site.read(&format!("{}.reading.json", part.replace('/', "-")));
        let old_status = serde_json::from_str::<serde_json::Value>(&old).unwrap()["status"].clone();
        for node in [plant, second, third] {
            assert_eq!(node.get(&format!("/v1/reading?part={part}&laws=3")).text(), old);
            assert_eq!(node.reading(part)["status"], old_status, "{part}");
        }
    }

    let tablet = site.serve(tablet_name, "");
    tablet.sync(plant).json();
    assert_eq!(tablet.status()["unsent"], 0);
    let keyed = plant.reading("keyed");
    assert_eq!((&keyed["counters"]["cycles"], &keyed["tags"]), (&json!("11"), &json!(["sealed"])));
    assert_eq!(plant.reading("casing")["tags"], json!(["carried"]));

    // Every folder is a copy, so an operator must say that the fleet has not grown since.
    assert_eq!(second.status()["out_of_touch_with"], json!(["its fleet"]));
    let founded = site.run("found --data third --force --json").json();
    assert_eq!(founded["plants"], json!(["plant", "second", "third"]));
    let receipt = second.accept("ship-once-more", json!({"kind": "release", "part": "again"}));
    assert!(receipt["copies"].as_u64().unwrap() >= 2);
    converge(&[plant, second, third]);
    for node in [plant_name, "second", "third", tablet_name] {
        let report = site.run(&format!("verify --data {node} --json")).json();
        assert_eq!([&report["false_receipt_count"], &report["unchecked_receipt_count"]], [0, 0]);
    }
    assert_eq!(
        [plant, second, third, &tablet].map(|node| node.status()["recovery"]["losses"].clone()),
        [(); 4].map(|()| json!([]))
    );
}

#[test]
fn folders_of_laws_3_read_as_they_did_and_go_on() {
    go_on(&stored("before-laws-4"), "plant", "tablet");
}

#[test]
fn backups_of_laws_3_restore_and_go_on() {
    let site = stored("before-laws-4");
    for node in ["plant", "tablet"] {
        site.run(&format!("restore {node}-backup --data restored-{node}")).ok();
    }
    go_on(&site, "restored-plant", "restored-tablet");
}

#[test]
fn exports_and_a_suffix_file_of_laws_3_are_read() {
    let site = stored("before-laws-4");
    for part in ["again", "open", "corrected", "rotor"] {
        assert_eq!(site.run(&format!("replay {part}.export")).ok(), site.read(&format!("{part}.reading.json")));
    }
    let [plant, ..] = &start_plants(&site, "plant");
    assert_eq!(plant.reading("keyed")["tags"], json!([]));
    site.run("receive --data plant tablet.suffix").ok();
    assert_eq!(plant.reading("keyed")["tags"], json!(["sealed"]));
}
