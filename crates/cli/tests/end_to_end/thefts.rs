//! `revoke --since`: trusting only what plants had witnessed before a theft.

use crate::archiving::{ARCHIVES, age, make_archives};
use crate::harness::{Node, Site, converge, eventually, hold, measure, revise};
use serde_json::json;
use std::time::{Duration, SystemTime};
use twinlaw_history::entry::Time;

/// A time after all that has happened, and before all that is to come.
fn now() -> String {
    std::thread::sleep(Duration::from_millis(2));
    let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as i64;
    std::thread::sleep(Duration::from_millis(2));
    twinlaw_laws::time_text(Time::saturating_from_unix_ms(now_ms))
}

fn measure_and_release(tablet: &Node, plant: &Node, part: &str) {
    plant.accept(&format!("plan-{part}"), revise(part));
    tablet.record(&[measure(part, "bore", "10.00")]);
    tablet.sync(plant).json();
    plant.accept(&format!("release-{part}"), json!({"kind": "release", "part": part}));
}

#[test]
fn a_thiefs_part_is_an_escape_and_earlier_work_stands_though_its_witnesses_are_archived() {
    let site = Site::new();
    make_archives(&site);
    site.run("enrol fleet --role plant --name lyon --data lyon").ok();
    let (lyon, stolen, unused) = (site.serve("lyon", ARCHIVES), site.tablet("stolen", &[]), now());
    measure_and_release(&stolen, &lyon, "FIRST");
    let earlier = now();
    measure_and_release(&stolen, &lyon, "SOUND");
    let theft = now();
    (0..5).for_each(|index| measure_and_release(&stolen, &lyon, &format!("FORGED-{index}")));
    age(&lyon, &site.tablet("bay", &[]));

    let revoke = |since: &str| site.run(&format!("revoke fleet --name stolen --data lyon --since {since}"));
    revoke(&unused).fails(&["no plant witnessed", "--last-seal none"]);
    assert!(revoke("9000-01-01").stderr.contains("in the future"));
    assert!(revoke(&theft).ok().contains("through number 2"));
    (0..5).for_each(|index| lyon.await_status(&format!("FORGED-{index}"), "escape"));
    assert_eq!(lyon.reading("SOUND")["status"], "released");
    revoke(&now()).fails(&["cannot trust more"]);
    revoke(&earlier).ok();
    lyon.await_status("SOUND", "escape");
    assert_eq!(lyon.reading("FIRST")["status"], "released");
}

#[test]
fn only_the_witness_of_a_trusted_plant_counts() {
    let site = Site::new();
    let lyon = site.plant("lyon", &[]);
    let (graz, stolen, carrier) =
        (site.plant("graz", &[&lyon]), site.tablet("stolen", &[]), site.tablet("carrier", &[]));
    graz.accept("hold", hold("other", "H-1"));
    let deliver = |to: &Node| {
        stolen.record(&[measure("P", "bore", "10.00")]);
        stolen.sync(to).json();
    };
    let last_witnessed = |before: &str| {
        let writer = stolen.status()["writer"].take();
        let chain = lyon.get(&format!("/v1/chain?writer={}&witnessed_before={before}", writer.as_str().unwrap()));
        chain.json()["tips"][0]["number"].as_u64()
    };
    deliver(&graz);
    eventually("the first seal had a witness", || last_witnessed(&now()));
    let tips = lyon.get(&format!("/v1/chain?writer={}", graz.status()["writer"].as_str().unwrap())).json();
    deliver(&graz);
    deliver(&carrier);
    carrier.record(&[measure("Q", "bore", "10.00")]);
    let theft = now();
    carrier.sync(&lyon).json();
    converge(&[&lyon, &graz]);
    eventually("the second seal had a witness", || (last_witnessed(&theft) == Some(2)).then_some(()));
    site.run(&format!("revoke fleet --name graz --data lyon --last-seal {}", tips["tips"][0]["id"].as_str().unwrap()))
        .ok();
    assert_eq!(last_witnessed(&theft), Some(1));
}

#[test]
fn history_that_no_witness_dates_is_left_to_the_operator() {
    let site = Site::new();
    let _nodes = crate::roaming::chain_with_a_gap(&site);
    site.run(&format!("revoke fleet --name bay-1 --data graz --since {}", now()))
        .fails(&["no witness dates", "--last-seal"]);
}
