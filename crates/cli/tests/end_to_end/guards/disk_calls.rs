//! What a node asks of the file system at a start, and a sector that cannot be read.

use super::noise;
use crate::harness::{Site, eventually};
use std::fs;
use std::process::Command;

/// Builds the library that a node is to preload.
fn shim(site: &Site) -> (&'static str, std::path::PathBuf) {
    site.write("shim.c", include_str!("disk_calls.c"));
    let built =
        Command::new("cc").args(["-shared", "-fPIC", "-o", "shim.so", "shim.c"]).current_dir(site.path("")).status();
    assert!(built.unwrap().success());
    ("LD_PRELOAD", site.path("shim.so"))
}

/// The second time, a process was killed after it had made the folder.
#[test]
fn a_start_makes_the_name_of_its_store_durable() {
    for exists in [false, true] {
        let site = Site::new();
        site.run("enrol fleet --role tablet --name bay-1 --data bay-1").ok();
        exists.then(|| fs::create_dir(site.path("bay-1/store")).unwrap());
        let _tablet = site.serve_with("bay-1", "", &[shim(&site), ("SYNCED", site.path("synced"))]);
        let (synced, folder) = (site.read("synced"), site.path("bay-1").canonicalize().unwrap());
        let first_of_the_store = synced.lines().position(|path| path.contains("/bay-1/store")).unwrap();
        assert!(synced.lines().take(first_of_the_store).any(|path| folder.as_os_str() == path), "{synced}");
    }
}

#[test]
fn a_sector_of_the_index_that_cannot_be_read_stops_a_plant_only_once() {
    let site = Site::new();
    let (plant, tablet) = (site.plant("lyon", &[]), site.tablet("bay-1", &[]));
    // More than a checkpoint's worth of log.
    tablet.record(&(0..100).flat_map(|number| noise(&format!("P-{number}"), 120)).collect::<Vec<_>>());
    tablet.sync(&plant).json();
    eventually("there was an index", || site.path("lyon/store/index.checkpoint").exists().then_some(()));
    let reading = plant.reading("P-0");
    plant.stop();
    let files = fs::read_dir(site.path("lyon/store")).unwrap().map(|entry| entry.unwrap().path());
    let segments = files.filter(|path| path.to_str().unwrap().contains("index.segment"));
    // The link keeps a new file from getting the bad one's number.
    fs::hard_link(segments.max_by_key(|path| path.metadata().unwrap().len()).unwrap(), site.path("bad")).unwrap();

    let environment = [shim(&site), ("UNREADABLE", site.path("bad"))];
    let died = site.command("serve --data lyon --listen 127.0.0.1:0").envs(environment.clone()).output().unwrap();
    assert!(String::from_utf8_lossy(&died.stderr).contains("the next start rebuilds the indexes"), "{died:?}");
    let plant = site.serve_with("lyon", "", &environment);
    assert_eq!(plant.reading("P-0"), reading);
    assert_eq!(plant.call("POST", "/v1/verify", "").json()["fault_count"], 0);
}
