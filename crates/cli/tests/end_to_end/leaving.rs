//! A plant that has left the fleet, and one that has lost its store.

use crate::harness::{Site, converge, eventually, hold, order, revise};
use serde_json::json;

#[test]
fn a_plant_that_is_left_alone_releases_only_when_told_to_or_once_the_others_are_retired() {
    let site = Site::new();
    let lyon = site.plant("lyon", &[]);
    let others = ["graz", "turin"].map(|name| site.plant(name, &[&lyon]));
    ["P", "Q"].into_iter().for_each(|part| _ = lyon.accept(part, revise(part)));
    converge(&[&lyon, &others[0], &others[1]]);
    site.run("retire --data lyon graz").fails(&["is linked"]);
    drop(others);
    eventually("it fell out of touch", || {
        (lyon.status()["out_of_touch_with"] == json!(["graz", "turin"])).then_some(())
    });
    let stale =
        json!({"key": "stale", "by": "quality", "allow_stale": true, "steps": [{"kind": "release", "part": "P"}]});
    assert_eq!(lyon.call("POST", "/v1/orders", stale.to_string()).json()["waited_for_touch"], false);
    assert!(lyon.get("/v1/trail?part=P").text().contains(r#""allow_stale":true"#));

    std::thread::scope(|scope| {
        let release = order("release", json!({"kind": "release", "part": "Q"}));
        let waiting = scope.spawn(|| lyon.call("POST", "/v1/orders", release).json());
        eventually("the release came", || (lyon.status()["orders_waiting"] == 1).then_some(()));
        lyon.accept("hold", hold("R", "H-1"));
        site.run("retire --data lyon graz turin").fails(&["no link to graz, turin", "--force"]);
        assert_eq!(site.run("retire --data lyon graz turin --force --json").json(), json!({"plants": ["lyon"]}));
        assert_eq!(waiting.join().unwrap()["waited_for_touch"], true);
    });
}

#[test]
fn a_plant_with_no_peer_does_not_found_a_fleet_again_after_it_has_lost_its_store() {
    let site = Site::new();
    site.plant("lyon", &[]).accept("hold", hold("P", "H-1"));
    std::fs::remove_dir_all(site.path("lyon/store")).unwrap();
    let mut serve = site.command("serve --data lyon --listen 127.0.0.1:0 --log off").spawn().unwrap();
    let waits = eventually("it said why it waits", || {
        let status = site.command("status --data lyon --json").output().unwrap();
        let status: serde_json::Value = serde_json::from_slice(&status.stdout).ok()?;
        let waits = status["waiting_for"].as_str().is_some_and(|reason| reason.contains("has lost its store"));
        (waits || status["ready"] == true).then_some(waits)
    });
    serve.kill().and_then(|()| serve.wait()).unwrap();
    assert!(waits);
    site.serve("lyon", "--start-alone").accept("again", hold("P", "H-1"));
}

/// It follows "Replace a site" in docs/operating.md.
#[test]
fn a_destroyed_site_loses_no_order_and_is_replaced_as_the_manual_says() {
    let site = Site::new();
    let enrol =
        |name: &str, folder: &str| site.run(&format!("enrol fleet --role plant --name {name} --data {folder}")).ok();
    enrol("west-0", "west-0");
    let first = site.serve("west-0", "--site west");
    let options = |name: &str| format!("--site {} --peer {}", &name[..4], first.address);
    let start = |name: &str| (enrol(name, name), site.serve(name, &options(name))).1;
    let (lost_names, west) =
        (["east-0", "east-1", "east-2", "east-3"], ["west-1", "west-2", "west-3", "west-4"].map(start));
    let east = lost_names.map(start);
    let has_local_keepers =
        |plant: &crate::harness::Node| plant.status()["keepers"].to_string().matches("east").count() == 3;
    eventually("the site had its own keepers", || east.iter().all(has_local_keepers).then_some(()));
    first.accept("plan", json!({"kind": "revise", "part": "P", "revision": "1", "characteristics": []}));
    assert_eq!(east[0].accept("hold", hold("Q", "H-1"))["sites"], 2);
    drop(east);

    assert_eq!(first.accept("release", json!({"kind": "release", "part": "P"}))["sites"], 1);
    west[3].await_status("Q", "held");
    eventually("the links had ended", || {
        site.command("retire --data west-0 east-0 east-1 east-2 east-3").output().ok()?.status.success().then_some(())
    });
    site.run("revoke fleet --name east-0 --data west-0").fails(&[
        "no --archive",
        "could have made eras",
        "revoke them with --allow-stale",
    ]);
    // Two plants could have made no era.
    for (name, option) in lost_names.into_iter().zip(["--allow-stale", "--allow-stale", "", ""]) {
        site.run(&format!("revoke fleet --name {name} --data west-0 {option}")).ok();
    }
    let new = lost_names.map(|name| {
        let folder = format!("new-{name}");
        enrol(name, &folder);
        site.serve(&folder, &options(name))
    });
    eventually("nine plants counted", || (first.status()["counted_plants"].as_array()?.len() == 9).then_some(()));
    eventually("the site had its own keepers again", || new.iter().all(has_local_keepers).then_some(()));
    let receipt = new[0].accept("again", hold("Q", "H-2"));
    assert!(receipt["sites"] == 2 && receipt["copies"].as_u64() >= Some(2), "{receipt}");
    assert_eq!(new[3].reading("Q")["status"], "held");
}
