//! An export of a part that is owed a void or a hold.

use crate::revocation::revoke_after;
use crate::site::*;
use serde_json::{Value, json};
use std::sync::Arc;
use twinlaw_audit::Dossier;
use twinlaw_runtime::*;

struct Offline;

impl Network for Offline {
    fn dial(&self, _: LinkId, _: &str) {}
    fn send(&self, _: LinkId, _: Channel, _: bytes::Bytes) {}
    fn close(&self, _: LinkId) {}
}

fn request(part: &str) -> ExportRequest {
    ExportRequest { part: part.into(), at: At::Latest, photos: false, as_held: false, known_at: None, now_ms: NOW_MS }
}

/// The status that a replay gives, or the code of the refusal.
fn replayed(export: Result<Vec<u8>>) -> String {
    let reading = export.map(|file| Dossier::open(file.into(), None).unwrap().as_exported().reading());
    let status =
        |reading: Vec<u8>| serde_json::from_slice::<Value>(&reading).unwrap()["status"].as_str().unwrap().to_owned();
    reading.map_or_else(|error| error.code().to_owned(), status)
}

pub fn exported(node: &Replica, part: &str) -> String {
    replayed(node.export(&request(part)))
}

pub fn exported_while_running(node: Node, part: &str) -> String {
    while_running(node, |runtime| replayed(runtime.export(&request(part))))
}

/// No catalogue runs, so no sweep finds a struck value.
pub fn while_running<T>(Node { disk, options, replica }: Node, work: impl FnOnce(&Runtime) -> T) -> T {
    let (identity, options) = (replica.identity().clone(), Options { catalogue_ahead: false, ..options });
    drop(replica);
    let replica = Arc::new(open_replica(Arc::new(disk), identity, 99, options).unwrap());
    let runtime = Runtime::start(replica, Config { start_alone: true, ..Config::default() }, Arc::new(Offline));
    while !runtime.replica().is_ready() {
        std::thread::sleep(std::time::Duration::from_millis(10));
    }
    let outcome = work(&runtime);
    runtime.stop();
    outcome
}

/// The released assembly E has the part P, whose value is by the gauge G and of the heat H.
fn released(site: &Site) -> (Node, Node) {
    let (plant, tablet, mut value) =
        (site.plant(), site.tablet(), with_fields(measure("P", "1.5"), json!({"heat": "H"})));
    value["gauge"] = "G".into();
    record(&tablet, &[value]);
    send(&tablet, &plant);
    let plan = json!({"kind": "revise", "part": "E", "revision": "A", "characteristics": []});
    site.accept(&plant, &[revise("P"), release("P"), plan, install("P", "E"), release("E")]);
    (plant, tablet)
}

#[test]
fn no_node_exports_a_part_or_its_assembly_ahead_of_a_recall() {
    for mut recall in [json!({"gauge": "G"}), json!({"having": {"heat": "H"}})] {
        let site = Site::new();
        let (plant, tablet) = released(&site);
        (recall["kind"], recall["text"]) = ("recall".into(), "bad".into());
        site.accept(&plant, &[recall, revise("other")]);
        send(&plant, &tablet);
        for node in [&plant, &tablet] {
            assert_eq!(["P", "E", "other"].map(|part| exported(node, part)), ["deferred", "deferred", "in-work"]);
        }
        assert_eq!(replayed(plant.export(&ExportRequest { as_held: true, ..request("P") })), "released");
        assert_eq!([plant, tablet].map(|node| exported_while_running(node, "P")), ["escape", "deferred"]);
    }
}

#[test]
fn a_plant_exports_no_part_ahead_of_a_revocation() {
    let site = Site::new();
    let (plant, tablet) = released(&site);
    revoke_after(&site, &plant, tablet.identity().id(), None);
    assert_eq!(exported(&plant, "P"), "deferred");
    assert_eq!(exported_while_running(plant, "P"), "escape");
}
