//! Data folders and an export that an earlier build wrote. Every later build must open them: never make them again.

use crate::harness::{Site, hold, order};
use serde_json::json;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

/// Git keeps no modes, and a node wants its files private.
fn copy_privately(from: &Path, to: &Path) {
    if from.is_dir() {
        fs::create_dir_all(to).unwrap();
        for name in fs::read_dir(from).unwrap().map(|entry| entry.unwrap().file_name()) {
            copy_privately(&from.join(&name), &to.join(&name));
        }
    } else {
        fs::copy(from, to).unwrap();
    }
    fs::set_permissions(to, fs::Permissions::from_mode(if from.is_dir() { 0o700 } else { 0o600 })).unwrap();
}

/// A site with a copy of one folder of `vectors/`.
pub fn stored(folder: &str) -> Site {
    let mut site = Site::new();
    site.awaits_founding = false.into();
    copy_privately(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../vectors").join(folder), &site.path(""));
    site
}

#[test]
fn folders_and_an_export_of_format_version_1_still_open_and_go_on() {
    let site = stored("stored-v1");
    let replay = format!("replay rotor.export --fleet {}", site.read("fleet-id").trim());
    assert_eq!(site.run(&replay).ok(), site.read("plant-rotor.reading.json"));
    assert_eq!(site.run(&format!("{replay} --part blade")).ok(), site.read("plant-blade.reading.json"));

    let (plant, tablet) = (site.serve("plant", ""), site.serve("tablet", ""));
    for node in ["plant", "tablet"] {
        for part in ["blade", "rotor"] {
            let read = site.run(&format!("read --data {node} {part} --json --laws 1")).ok();
            assert_eq!(read, site.read(&format!("{node}-{part}.reading.json")));
        }
        site.run(&format!("verify --data {node}")).ok();
    }
    assert_eq!(site.run("read --data plant lot --json --laws 1").ok(), site.read("plant-lot.reading.json"));
    assert_eq!(plant.reading("blade")["status"], "escape");
    plant.call("POST", "/v1/orders", order("plan", hold("blade", "H-1"))).is_problem(409, "key-reused", &[]);

    assert_eq!(plant.reading("rotor")["tags"], json!([]));
    plant.call("GET", "/v1/reading?part=casing", "").is_problem(404, "no-such-part", &[]);
    assert_eq!(tablet.call("GET", "/v1/worklist", "").json()["parts"], json!(["blade", "rotor"]));
    plant.accept("later", hold("rotor", "H-1"));
    tablet.sync(&plant).json();
    assert_eq!(plant.reading("rotor")["tags"], json!(["unsealed"]));
    assert_eq!(plant.reading("casing")["tags"], json!(["carried"]));
    assert_eq!(plant.reading("rotor"), tablet.reading("rotor"));
}
