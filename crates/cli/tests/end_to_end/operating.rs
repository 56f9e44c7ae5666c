//! Backups and metrics.

use crate::harness::{Site, hold, note};
use serde_json::json;
use std::fs;

#[test]
fn a_running_node_is_backed_up_and_restored() {
    let site = Site::new();
    let (plant, tablet) = (site.plant("lyon", &[]), site.tablet("bay-1", &[]));
    plant.accept("k1", hold("P", "H-1"));
    site.run("follow --data bay-1 P").ok();
    tablet.sync(&plant).json();
    tablet.record(&[note("P", "only in the journal")]);
    site.run("token add --data lyon erp").ok();
    let readings = [plant.reading("P"), tablet.reading("P")];
    plant.call("POST", "/v1/backup", json!({ "path": site.path("lyon.backup") }).to_string()).json();
    site.run("backup --data bay-1 --output bay-1.backup").ok();
    site.run("backup --data lyon --output bay-1.backup").fails(&["already exists"]);
    plant.accept("k2", hold("P", "H-2"));
    let cursor = plant.get("/v1/changes").json()["cursor"].take();
    drop((plant, tablet));

    site.run("restore lyon.backup --data lyon").fails(&["already exists"]);
    let [plant, tablet] = ["lyon", "bay-1"].map(|name| {
        site.run(&format!("restore {name}.backup --data {name}.again")).ok();
        site.serve(&format!("{name}.again"), "")
    });
    assert_eq!([plant.reading("P"), tablet.reading("P")], readings);
    assert_eq!(tablet.get("/v1/worklist").json()["parts"], json!(["P"]));
    assert!(site.run("token list --data lyon.again").ok().contains("erp"));
    plant.get(&format!("/v1/changes?after={}", cursor.as_str().unwrap())).is_problem(409, "stale-cursor", &[]);
    assert_eq!(tablet.sync(&plant).json()["sent"], 1);
}

#[test]
fn a_backup_with_any_file_changed_or_missing_is_not_restored() {
    let site = Site::new();
    site.tablet("bay-1", &[]).record(&[note("P", "t")]);
    let manifest = site.run("backup --data bay-1 --output copy --json").json();
    let files = manifest["files"].as_object().unwrap();
    assert!(files.keys().any(|name| name.starts_with("store/")));
    for name in files.keys() {
        let path = site.path("copy/data").join(name);
        let good = fs::read(&path).unwrap();
        fs::write(&path, [&good[..], b"x"].concat()).unwrap();
        site.run("restore copy --data again").fails(&[name, "has changed"]);
        fs::remove_file(&path).unwrap();
        site.run("restore copy --data again").fails(&[name]);
        fs::write(&path, good).unwrap();
        assert_eq!(fs::read_dir(site.path("again")).map_or(0, Iterator::count), 0);
    }
    site.run("restore copy --data again").ok();
}

#[test]
fn metrics_follow_the_node() {
    let site = Site::new();
    let plant = site.plant("lyon", &[]);
    let tablet = site.tablet("bay-1", &[&plant]);
    plant.accept("k", hold("P", "H-1"));
    tablet.sync(&plant).json();
    plant.get("/whatever-a-client-makes-up");
    let metrics = plant.get("/metrics");
    for line in [
        "twinlaw_ready 1",
        "twinlaw_entries 2",
        r#"twinlaw_http_request_duration_seconds_count{route="/v1/orders",status="200"} 1"#,
        r#"twinlaw_http_request_duration_seconds_count{route="unknown",status="404"} 1"#,
    ] {
        assert!(metrics.text().lines().any(|have| have == line), "{line} is not in {}", metrics.text());
    }
    assert!(plant.get("/v1/progress").json()["bytes_received"].as_u64() > Some(0));
}

#[test]
fn a_restored_plant_gives_no_backup_until_it_has_caught_up() {
    let site = Site::new();
    site.plant("lyon", &[]).accept("k", hold("P", "H-1"));
    site.run("backup --data lyon --output old").ok();
    site.run("restore old --data again").ok();
    site.run("backup --data again --output new").fails(&["has not caught up"]);
    site.serve("again", "").accept("later", hold("P", "H-2"));
    site.run("backup --data again --output new").ok();
}
