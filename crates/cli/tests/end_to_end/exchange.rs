//! Moving history: work lists, peers and files.

use crate::harness::{Node, Site, converge, eventually, hold, note};
use serde_json::json;

#[test]
fn follow_adds_drops_and_replaces() {
    let site = Site::new();
    let tablet = site.tablet("bay-1", &[]);
    for (arguments, list) in [
        ("A B", json!({ "parts": ["A", "B"] })),
        ("C", json!({ "parts": ["A", "B", "C"] })),
        ("--drop A D", json!({ "parts": ["B", "C"] })),
        ("--all", json!({ "all": true })),
        ("E", json!({ "all": true })),
        ("--replace F", json!({ "parts": ["F"] })),
    ] {
        site.run(&format!("follow --data bay-1 {arguments}")).ok();
        assert_eq!(tablet.get("/v1/worklist").json(), list, "after {arguments}");
    }
    assert_eq!(site.run("follow --data bay-1").ok(), "F\n");
    assert_eq!(tablet.call("PATCH", "/v1/worklist", r#"{"add":["G"]}"#).json()["count"], 2);
}

#[test]
fn peers_keep_in_sync_by_themselves_also_across_a_restart() {
    let site = Site::new();
    let lyon = site.plant("lyon", &[]);
    let graz = site.plant("graz", &[&lyon]);
    let tablet = site.tablet("bay-1", &[&graz]);
    tablet.call("PUT", "/v1/worklist", r#"{"parts":["P"]}"#).json();
    lyon.accept("k1", hold("P", "H-1"));
    tablet.await_status("P", "held");

    lyon.stop();
    tablet.record(&[note("Q", "while lyon was down")]);
    let lyon = site.serve("lyon", &format!("--peer {}", graz.address));
    lyon.await_status("Q", "in-work");
    assert_eq!(site.run("sync --data bay-1 --json").json()["peer"], "graz");
    converge(&[&lyon, &graz]);
}

#[test]
fn a_tablet_delivers_another_tablets_patches() {
    let site = Site::new();
    let (plant, first, second) = (site.plant("lyon", &[]), site.tablet("bay-1", &[]), site.tablet("bay-2", &[]));
    first.record(&[note("P", "never online")]);
    let reading = first.reading("P");
    second.sync(&first).json();
    drop(first);
    second.sync(&plant).json();
    assert_eq!(plant.reading("P"), reading);
}

#[test]
fn a_suffix_travels_as_a_file() {
    let site = Site::new();
    let (lyon, island, tablet) = (site.plant("lyon", &[]), site.lone_plant("island"), site.tablet("bay-1", &[]));
    tablet.record(&[note("P", "on a stick"), note("Q", "on a stick")]);
    site.run("send --data bay-1 --output shift").ok();
    assert_eq!(site.run("receive --data lyon shift --json").json(), json!({ "outcome": "admitted", "entries": 2 }));
    assert_eq!(site.run("receive --data lyon shift --json").json()["outcome"], "known");
    assert_eq!(lyon.reading("P"), tablet.reading("P"));

    let mut after_census = island.get("/v1/frontier").json();
    after_census["unheard"] = json!({});
    assert_eq!(site.run("frontier --data island --output /dev/stdout").json(), after_census);
    let whole = site.run("send --data lyon --output all --json").json();
    site.run("receive --data island all").ok();
    lyon.accept("k", hold("P", "H-1"));
    site.run("frontier --data island --output theirs").ok();
    let rest = site.run("send --data lyon --after theirs --output rest --json").json();
    assert!(rest["bytes"].as_u64() < whole["bytes"].as_u64());
    site.run("receive --data island rest").ok();
    assert_eq!(island.reading("P"), lyon.reading("P"));
}

#[test]
fn a_revoked_tablet_cannot_connect_and_its_replacement_can() {
    let site = Site::new();
    let lyon = site.plant("lyon", &[]);
    let (graz, lost) = (site.plant("graz", &[&lyon]), site.tablet("bay-1", &[]));
    lost.record(&[note("P", "trusted")]);
    lost.sync(&lyon).json();
    site.run("revoke fleet --name bay-9 --data lyon").fails(&["bay-9"]);
    site.run("revoke fleet --name bay-1 --data bay-1").fails(&["whole history"]);
    let unknown = format!("revoke fleet --name bay-1 --data lyon --last-seal {}", "0".repeat(64));
    site.run(&unknown).fails(&["no such seal"]);

    site.run("init next --succeed fleet").ok();
    let revoked = site.run("revoke next --name bay-1 --data lyon --json").json();
    assert_eq!(revoked["last_seal"]["number"], 1);
    let named = format!(
        "revoke next --name bay-1 --data lyon --json --last-seal {}",
        revoked["last_seal"]["id"].as_str().unwrap()
    );
    assert_eq!(site.run(&named).json(), revoked);
    converge(&[&lyon, &graz]);
    site.run(&format!("sync --data bay-1 {}", graz.address)).fails(&["revoked"]);

    site.run("enrol next --role tablet --name bay-1 --data spare").ok();
    let spare = site.serve("spare", "");
    spare.record(&[note("P", "from the replacement")]);
    spare.sync(&graz).json();
    site.run("revoke next --name bay-1 --data lyon").fails(&["more than once", "--id"]);
    eventually("both notes were at lyon", || (lyon.reading("P")["entries"] == 2).then_some(()));
}

#[test]
fn each_node_of_a_new_fleet_is_finalised_before_it_has_met_another() {
    let site = Site::new();
    site.run("init next --succeed fleet").ok();
    let key = site.run("keygen --data bay-2").ok();
    site.run(&format!("enrol next --role tablet --name bay-2 --key {} --output enrolment", key.trim())).ok();
    site.run("accept --data bay-2 enrolment").ok();
    for tablet in [site.tablet("bay-1", &[]), site.serve("bay-2", "")] {
        tablet.record(&[note("P", "alone")]);
        assert_eq!((&tablet.status()["finalised"], &tablet.reading("P")["laws"]), (&json!(true), &json!(6)));
        assert!(tablet.get("/v1/trail?part=P").text().contains(r#""schema":5"#));
    }
}

#[test]
fn a_schema_is_switched_on_in_the_roots_chain() {
    let (site, other) = (Site::new(), Site::new());
    let plant = site.plant("lyon", &[]);
    other.run(&format!("schema fleet 6 --data {}", site.path("lyon").display())).fails(&["another fleet"]);
    site.run("schema fleet 6 --data lyon").ok();
    site.run("schema fleet 7 --data lyon").fails(&["cannot be undone", "--force"]);
    assert_eq!(plant.status()["releases_stopped"], false);
    site.run("schema fleet 7 --force --data lyon").ok();
    let root = twinlaw_runtime::folder::FleetFolder::open(&site.path("fleet")).unwrap().chain().unwrap();
    let seal = root[1].seal().unwrap();
    assert_eq!(plant.get(&format!("/v1/chain?writer={}", seal.writer)).json()["tips"], json!([seal.tip()]));
}

#[test]
fn an_embedded_tablets_patch_reads_the_same_at_a_plant() {
    let site = Site::new();
    let plant = site.plant("lyon", &[]);
    site.run("enrol fleet --role tablet --name gauge --data gauge").ok();
    let reading = crate::embedded_tablet::inspect(&site.path("gauge"), &site.path("shift")).unwrap();
    site.run("receive --data lyon shift").ok();
    assert!(reading.contains("nonconforming"));
    assert_eq!(plant.get("/v1/reading?part=PN-48213/SN-0012345").text(), reading);
}

/// A plant that has deferred a tablet's note, which builds on a hold whose own plant is gone. And that tablet.
fn with_a_lost_cause(site: &Site) -> (Node, Node) {
    let (burnt, graz, tablet) = (site.plant("lyon", &[]), site.plant("graz", &[]), site.tablet("bay-1", &[]));
    burnt.accept("k", hold("P", "H-1"));
    site.run("follow --data bay-1 P").ok();
    tablet.sync(&burnt).json();
    drop(burnt);
    tablet.record(&[note("P", "builds on the hold")]);
    tablet.sync(&graz).is_problem(503, "deferred", &[]);
    (graz, tablet)
}

#[test]
fn a_plant_adopts_a_cause_that_is_gone_for_good() {
    let site = Site::new();
    let (graz, tablet) = with_a_lost_cause(&site);
    assert!(site.run("status --data graz").ok().contains("has waited"));

    site.run("send --data bay-1 --causes --output causes").ok();
    site.run("adopt --data bay-1 causes").fails(&["wrong-role"]);
    graz.call("POST", "/v1/adopt", std::fs::read(site.path("causes")).unwrap()).json();
    assert_eq!(site.run("adopt --data graz causes --json").json()["outcome"], "known");
    tablet.sync(&graz).json();
    assert_eq!(graz.reading("P"), tablet.reading("P"));
    eventually("the loose lane was dropped", || (graz.status()["deferred"] == json!([])).then_some(()));
}

#[test]
fn a_plant_adopts_a_lost_cause_by_itself_after_the_tablet_is_gone_too() {
    let site = Site::new();
    let (graz, tablet) = with_a_lost_cause(&site);
    let mut before = tablet.reading("P");
    drop(tablet);
    eventually("lyon was awaited", || (graz.status()["deferred"][0]["awaits"] == json!(["lyon"])).then_some(()));
    assert!(site.run("status --data graz").ok().contains("awaits lyon"));

    std::fs::remove_dir_all(site.path("lyon")).unwrap();
    let rebuilt = site.plant("lyon", &[&graz]);
    eventually("the plant adopted", || (graz.status()["deferred"] == json!([])).then_some(()));
    converge(&[&graz, &rebuilt]);
    let mut reading = rebuilt.reading("P");
    assert_eq!(reading["entries"], 5, "the hold, its mark and the note");
    assert_eq!(reading["pieces"].as_array().unwrap().len(), 1);
    assert!([&graz, &rebuilt].iter().any(|plant| plant.status()["adopted"] == 2));
    for field in ["basis", "history_hash", "entries", "pieces"] {
        [&mut before, &mut reading].into_iter().for_each(|reading| _ = reading[field].take());
    }
    assert_eq!(reading, before, "the mark changes nothing else");
    site.run("export --data lyon P --output dossier").ok();
    for command in ["trail --data lyon P", "why --data lyon P", "replay dossier"] {
        assert!(site.run(command).ok().to_lowercase().contains("piece"), "{command}");
    }
}
