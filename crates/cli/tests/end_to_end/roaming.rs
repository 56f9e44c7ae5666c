//! Tablets that change plants, suffixes whose cause is missing, and causes that never come.

use crate::harness::{Node, Site, converge, eventually, hold, measure, note, order, revise};
use serde_json::json;

/// A tablet whose failing measurement of P builds on a revision that only lyon has, and graz, which has deferred it.
fn stranded(site: &Site) -> (Node, Node, Node) {
    let (lyon, graz, tablet) = (site.plant("lyon", &[]), site.lone_plant("graz"), site.tablet("bay-1", &[]));
    lyon.accept("k1", revise("P"));
    site.run("follow --data bay-1 P").ok();
    tablet.sync(&lyon).json();
    tablet.record(&[measure("P", "bore", "10.5"), note("Q", "in the same shift")]);
    tablet.sync(&graz).is_problem(503, "deferred", &["graz", "\"P\""]);
    (lyon, graz, tablet)
}

#[test]
fn a_tablet_roams_to_a_plant_that_is_behind_and_to_one_that_is_ahead() {
    let site = Site::new();
    let [home, behind, ahead] = ["home", "behind", "ahead"].map(|name| site.plant(name, &[]));
    let tablet = site.tablet("bay-1", &[]);
    site.run("follow --data bay-1 P").ok();
    home.accept("k0", revise("P"));
    behind.sync(&home).json();
    (1..20).for_each(|number| drop(home.accept(&format!("k{number}"), hold("P", &format!("H-{number}")))));
    ahead.sync(&home).json();
    ahead.accept("later", hold("P", "later"));
    behind.accept("aside", hold("P", "aside"));
    assert_eq!(tablet.sync(&home).json()["received"], 40);

    assert_eq!(tablet.sync(&behind).json()["received"], 2);
    let synced = tablet.sync(&ahead).json();
    assert_eq!(synced["received"], 2);
    assert!(synced["bytes_received"].as_u64() < Some(2_000), "it was sent what it had: {synced}");
    assert_eq!(tablet.sync(&home).json()["received"], 0);
    for plant in [&behind, &ahead] {
        home.sync(plant).json();
    }
    assert_eq!(tablet.sync(&home).json()["received"], 0);
    assert_eq!(tablet.reading("P"), home.reading("P"));
}

#[test]
fn a_deferred_suffix_outlives_a_crash_and_its_writer_and_is_admitted_when_its_cause_comes() {
    let site = Site::new();
    let (lyon, graz, tablet) = stranded(&site);
    let readings = ["P", "Q"].map(|part| tablet.reading(part));
    drop((graz, tablet));

    let graz = site.serve("graz", "");
    let deferred = graz.status()["deferred"][0].take();
    assert_eq!((&deferred["entries"], &deferred["durable"]), (&json!(2), &json!(true)));
    assert_eq!(deferred["writer"], "bay-1");
    assert_eq!(graz.get("/v1/reading?part=Q").status, 404, "a shift is all or nothing");
    lyon.sync(&graz).json();
    graz.await_status("P", "nonconforming");
    assert_eq!(["P", "Q"].map(|part| graz.reading(part)), readings);
    eventually("the shelf was empty", || (graz.status()["shelved"] == 0).then_some(()));
    // Loose lanes are not counted there, and go at the plant's next look at them.
    eventually("nothing was deferred", || (graz.status()["deferred"] == json!([])).then_some(()));
}

#[test]
fn a_deferred_suffix_does_not_spoil_a_plants_file() {
    let site = Site::new();
    let ((_lyon, graz, _tablet), island) = (stranded(&site), site.plant("island", &[]));
    graz.accept("k2", hold("R", "H-1"));
    site.run("send --data graz --output history").ok();
    site.run("receive --data island history").fails(&["a cause is missing", "lacked nothing and are admitted"]);
    assert_eq!(island.reading("R"), graz.reading("R"));
    assert_eq!(island.status()["shelved"], 1);
}

#[test]
fn a_deferred_file_does_not_hold_up_a_writer_whose_packs_are_in_it() {
    let site = Site::new();
    let ((lyon, _graz, tablet), island) = (stranded(&site), site.plant("island", &[]));
    let others = ["bay-2", "bay-3"].map(|name| site.tablet(name, &[]));
    for other in &others {
        other.record(&[note("R", "needs nothing")]);
    }
    site.run("send --data bay-2 --output second").ok();
    site.run("send --data bay-3 --output third").ok();
    site.run("receive --data bay-1 second").ok();
    site.run("receive --data bay-1 third").ok();
    site.run("send --data bay-1 --output all").ok();
    site.run("receive --data island all").fails(&["deferred", "2 entries"]);
    assert_eq!(island.status()["entries"], 2, "only the shifts that lack nothing are admitted");
    for other in &others {
        assert_eq!(other.sync(&island).json()["sent"], 0);
    }
    lyon.sync(&island).json();
    island.await_status("P", "nonconforming");
    assert_eq!(island.reading("P"), tablet.reading("P"));
}

#[test]
fn a_deferred_failure_stops_the_release_at_another_plant_until_it_is_cleared() {
    let site = Site::new();
    let (_lyon, graz, _tablet) = stranded(&site);
    let turin = site.plant("turin", &[&graz]);
    turin.accept("plan", json!({ "kind": "revise", "part": "P", "revision": "B", "characteristics": [] }));
    let deferred = eventually("turin had copied the shift and its cause", || {
        turin.status()["deferred"].as_array().filter(|deferred| deferred.len() == 2).cloned()
    });
    let release = json!({ "kind": "release", "part": "P" });
    let refusal = turin.call("POST", "/v1/orders", crate::harness::order("release", release.clone()));
    refusal.is_problem(503, "deferred", &Vec::from_iter(deferred.iter().map(|suffix| suffix["id"].as_str().unwrap())));
    for (key, suffix) in ["first", "second"].into_iter().zip(&deferred) {
        turin.accept(key, json!({ "kind": "clear", "part": "P", "suffix": suffix["id"], "text": "measured again" }));
    }
    turin.accept("release", release);
}

#[test]
fn an_adopted_cause_reaches_every_node_and_counts_once_if_its_pack_turns_up() {
    let site = Site::new();
    let (lyon, graz, tablet) = stranded(&site);
    let (turin, reader) = (site.plant("turin", &[&graz]), site.tablet("bay-2", &[]));
    site.run("send --data bay-1 --causes --output causes").ok();
    site.run("adopt --data graz causes").ok();
    eventually("the suffix was admitted", || (graz.status()["deferred"] == json!([])).then_some(()));
    converge(&[&graz, &turin]);
    site.run("follow --data bay-2 P").ok();
    reader.sync(&turin).json();
    tablet.sync(&turin).json();
    assert_eq!(reader.reading("P"), tablet.reading("P"));
    let release = turin.call("POST", "/v1/orders", order("k2", json!({ "kind": "release", "part": "P" }))).json();
    assert_eq!(release["verdict"], "rejected");

    lyon.sync(&turin).json();
    assert_eq!([&lyon, &turin].map(|plant| plant.status()["entries"].take()), [8, 8]);
    assert_eq!(turin.reading("Q")["pieces"], json!([]), "the shift was whole");
    assert_eq!(lyon.reading("P"), turin.reading("P"));
    for name in ["lyon", "turin", "bay-2"] {
        site.run(&format!("verify --data {name}")).ok();
    }
}

#[test]
fn a_receipt_is_adopted_though_the_other_lane_of_its_order_is_lost() {
    let site = Site::new();
    let (lyon, graz, tablet) = (site.plant("lyon", &[]), site.lone_plant("graz"), site.tablet("bay-1", &[]));
    lyon.accept("k1", hold("wing", "H-1"));
    lyon.accept("k2", json!({ "kind": "install", "part": "P", "assembly": "wing" }));
    site.run("follow --data bay-1 P").ok();
    tablet.sync(&lyon).json();
    drop(lyon);
    tablet.record(&[note("P", "builds on the install")]);
    tablet.sync(&graz).is_problem(503, "deferred", &["\"P\""]);
    site.run("send --data bay-1 --causes --output causes").ok();
    site.run("adopt --data graz causes").ok();
    eventually("the suffix was admitted", || (graz.status()["deferred"] == json!([])).then_some(()));
    tablet.sync(&graz).json();
    assert_eq!(graz.reading("P"), tablet.reading("P"));
    assert_eq!(site.run("verify --data graz --json").json()["unchecked_receipt_count"], 1);
}

/// Graz has deferred a second shift of bay-1, which a tablet carried there. The first is only at two lost plants.
pub fn chain_with_a_gap(site: &Site) -> (Node, Node) {
    let lyon = site.plant("lyon", &[]);
    let (_turin, graz) = (site.plant("turin", &[&lyon]), site.lone_plant("graz"));
    let (writer, carrier) = (site.tablet("bay-1", &[]), site.tablet("bay-2", &[]));
    writer.record(&[measure("P", "bore", "10.0"), note("lost", "nothing builds on this")]);
    eventually("two plants had the first shift", || {
        writer.sync(&lyon).json();
        (!writer.status()["at_two_plants"].is_null()).then_some(())
    });
    writer.record(&[measure("P", "bore", "10.1"), note("Q", "second shift")]);
    carrier.sync(&writer).json();
    carrier.sync(&graz).json();
    assert!(graz.status()["deferred"][0]["missing"].as_str().unwrap().starts_with("pack 1"));
    site.run("send --data bay-2 --causes --output causes").ok();
    (graz, carrier)
}

#[test]
fn a_chain_with_a_gap_is_adopted_and_its_writer_enrols_again() {
    let site = Site::new();
    let (graz, carrier) = chain_with_a_gap(&site);
    site.run("adopt --data graz --name bay-9").fails(&["bay-9"]);
    assert_eq!(site.run("adopt --data graz --name bay-1 --json").json()["entries"], 3);
    assert_eq!(graz.status()["deferred"], json!([]));
    site.run("follow --data bay-2 P Q").ok();
    carrier.sync(&graz).json();
    assert_eq!(["P", "Q"].map(|part| graz.reading(part)), ["P", "Q"].map(|part| carrier.reading(part)));

    // The carrier still has the pack. That must not fail its every sync, or bring the deferral back.
    carrier.record(&[note("P", "builds on the adopted runs")]);
    assert_eq!(carrier.sync(&graz).json()["sent"], 1);
    drop(graz);
    let graz = site.serve("graz", "");
    eventually("the suffix was seen to be adopted", || (graz.status()["deferred"] == json!([])).then_some(()));

    site.run("enrol fleet --role tablet --name bay-1 --data again").ok();
    let again = site.serve("again", "");
    site.run("follow --data again P").ok();
    again.sync(&graz).json();
    again.record(&[note("P", "a new life")]);
    again.sync(&graz).json();
    assert_eq!(graz.reading("P")["entries"], 6);
    site.run("verify --data graz").ok();
}
