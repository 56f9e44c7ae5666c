//! What an operator is shown of the other nodes.

use crate::harness::{Node, Site, eventually, hold, note};
use rustix::process::{Signal, kill_process};
use serde_json::Value;

fn peer(node: &Node, name: &str) -> Value {
    let peers = node.status()["peers"].take();
    peers.as_array().unwrap().iter().find(|peer| peer["name"] == name).cloned().unwrap_or_default()
}

fn await_level(node: &Node, name: &str) {
    let level = eventually("the peer was level", || Some(peer(node, name)).filter(|peer| peer["level"] == true));
    assert_eq!((level["behind_s"].as_f64(), &level["behind_since_ms"]), (Some(0.0), &Value::Null));
}

fn metric(node: &Node, name: &str) -> f64 {
    let metrics = node.get("/metrics");
    let value = metrics.text().lines().find_map(|line| line.strip_prefix(&format!("twinlaw_{name} ")));
    value.unwrap_or_else(|| panic!("{name} is not in {}", metrics.text())).parse().unwrap()
}

#[test]
fn a_frozen_or_dead_plant_is_behind_by_what_it_lacks_until_it_has_caught_up() {
    let site = Site::new();
    let lyon = site.plant("lyon", &[]);
    let (_graz, oslo, tablet) = (site.plant("graz", &[&lyon]), site.plant("oslo", &[&lyon]), site.tablet("bay-1", &[]));
    lyon.accept("k1", hold("P", "H-1"));
    await_level(&lyon, "oslo");

    kill_process(oslo.pid(), Signal::STOP).unwrap();
    tablet.record(&[note("P", "a"), note("Q", "b"), note("R", "c")]);
    tablet.sync(&lyon).json();
    let frozen = peer(&lyon, "oslo");
    assert!(frozen["level"] == false && frozen["behind_s"].as_f64() > Some(0.0), "{frozen}");
    assert_eq!(frozen["behind_entries"], 3);
    await_level(&lyon, "graz");

    drop(oslo);
    let dead = eventually("the link ended", || Some(peer(&lyon, "oslo")).filter(|peer| peer["connected"] == false));
    assert!(dead["behind_s"].as_f64() > frozen["behind_s"].as_f64() && dead["behind_entries"] == 3, "{dead}");
    assert!(lyon.status()["spreading"].as_u64() > Some(0));
    assert!(metric(&lyon, r#"plant_behind_seconds{plant="oslo"}"#) > 0.0);
    assert!(site.run("status --data lyon").ok().contains("behind by 3 entries"));

    let oslo = site.serve("oslo", &format!("--peer {}", lyon.address));
    await_level(&lyon, "oslo");
    assert_eq!((oslo.reading("R"), &lyon.status()["spreading"]), (lyon.reading("R"), &0.into()));
}

#[test]
fn a_connected_tablet_and_its_plant_each_show_when_the_other_is_frozen() {
    let site = Site::new();
    let lyon = site.plant("lyon", &[]);
    let tablet = site.tablet("bay-1", &[&lyon]);
    site.run("follow --data bay-1 P").ok();
    lyon.accept("k1", hold("P", "H-1"));
    tablet.await_status("P", "held");
    let freeze = |frozen: &Node, name: &str, watcher: &Node, write: &dyn Fn() -> Value| {
        await_level(watcher, name);
        kill_process(frozen.pid(), Signal::STOP).unwrap();
        write();
        let is_behind = |peer: Value| peer["behind_s"].as_f64() > Some(0.5) && peer["level"] == false;
        eventually("the frozen node was behind", || is_behind(peer(watcher, name)).then_some(()));
        kill_process(frozen.pid(), Signal::CONT).unwrap();
        await_level(watcher, name);
    };
    freeze(&tablet, "bay-1", &lyon, &|| lyon.accept("k2", hold("P", "H-2")));
    freeze(&lyon, "lyon", &tablet, &|| tablet.record(&[note("P", "a")]));
}

#[test]
fn a_plant_shows_its_build_its_disk_and_its_tablets_deliveries() {
    let site = Site::new();
    let plant = site.plant("lyon", &[]);
    site.command("enrol fleet --role tablet --data bay --name").arg("bay \"1\"\\").output().unwrap();
    let tablet = site.serve("bay", "");
    tablet.record(&[note("P", "a")]);
    assert_eq!(plant.status()["catch_up"]["count"], 0);
    tablet.sync(&plant).json();
    eventually("the catch-up was timed", || (plant.status()["catch_up"]["count"] == 1).then_some(()));
    let delivered = eventually("the shift was witnessed", || {
        plant.get("/v1/writers").json()["writers"].as_array()?.iter().find_map(|it| it["witness"]["at_ms"].as_f64())
    });
    assert_eq!(metric(&plant, r#"tablet_delivered_timestamp_seconds{tablet="bay \"1\"\\"}"#), delivered / 1e3);
    assert!(site.run("status --data lyon --tablets").ok().contains("delivered to lyon"));

    let (status, disk) = (plant.status(), rustix::fs::statvfs(site.path("lyon")).unwrap());
    assert!(site.run("--version").ok().contains(status["version"].as_str().unwrap()));
    assert!((1..=disk.f_blocks * disk.f_frsize).contains(&status["disk_free_bytes"].as_u64().unwrap()));
    assert!(metric(&plant, "disk_free_bytes") > 0.0 && metric(&plant, "catch_ups_total") == 1.0);
}
